//! Plays a capture file through a vantage in virtual time, and prints when it would have been a witness.
//! The rest of its cell is taken to be calm.
//!
//! `cargo run --release -p floodwatch-vantage --example replay -- uplink.pcap --sampling 100`

use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use floodwatch_detect::Reporter;
use floodwatch_model::counters::{Counters, SLOT};
use floodwatch_model::names::VantageId;
use floodwatch_model::note::{Hearing, Note, Relearn};
use floodwatch_model::report::{Axes, Report, Stance};
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_vantage::capture_file;
use floodwatch_vantage::packet::Packet;
use floodwatch_vantage::source::Exporter;
use floodwatch_vantage::timeline::Timeline;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[derive(Parser)]
struct Options {
    file: PathBuf,
    /// The file holds sFlow datagrams, as they reached the collector
    #[arg(long)]
    sflow: bool,
    /// Look at one packet in this many
    #[arg(long, default_value_t = 1, conflicts_with = "sflow", value_parser = clap::value_parser!(u32).range(1..))]
    sampling: u32,
    /// Print each slot's counters too, as CSV
    #[arg(long)]
    counters: bool,
}

struct Vantage {
    timeline: Timeline,
    reporter: Reporter,
    print_counters: bool,
    anomalous: Axes,
    /// Time spent calm, as a witness, and abstaining.
    spent: [Duration; 3],
    state: usize,
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let mut vantage = Vantage {
        timeline: Timeline::new(Mono::default()),
        reporter: Reporter::new(VantageId(0), 1, Duration::ZERO, None),
        print_counters: options.counters,
        anomalous: Axes::NONE,
        spent: Default::default(),
        state: 2,
    };
    if options.counters {
        println!("end_ms,samples,packets,bytes,tcp,udp,icmp,syn,reflected,sources,busiest");
    }
    let (mut exporter, mut random) = (Exporter::default(), SmallRng::seed_from_u64(1));
    let (mut first, mut now) = (None, Mono::default());
    capture_file::read(File::open(&options.file)?, |frame| {
        let time = Mono(frame.time.saturating_sub(*first.get_or_insert(frame.time)));
        while now + Duration::from_millis(1) <= time {
            now = now + Duration::from_millis(1);
            if !options.sflow {
                vantage.timeline.deliver(now, 0, &[], 0);
            }
            vantage.report(now);
        }
        if options.sflow {
            exporter.on_datagram(now, frame.udp_payload().unwrap_or_default(), &mut vantage.timeline);
        } else if random.random_ratio(1, options.sampling) {
            vantage.timeline.deliver(now, 0, &[Packet { weight: options.sampling, ..frame.packet() }], 0);
        }
    })?;
    let [calm, witness, abstaining] = vantage.spent;
    eprintln!("calm {calm:.2?}, a witness {witness:.2?}, abstaining {abstaining:.2?}");
    Ok(())
}

impl Vantage {
    fn report(&mut self, now: Mono) {
        while let Some(slot) = self.timeline.next_slot(now) {
            let end = UnixMs(0) + slot.end.0;
            if let Some(it) = slot.counters.filter(|_| self.print_counters) {
                let Counters { samples, packets, bytes, tcp, udp, icmp, syn, reflected, sources, .. } = it;
                let busiest = it.top[0].map_or(0, |(_, packets)| packets);
                let fields =
                    [end.0, samples, packets, bytes, tcp, udp, icmp, syn, reflected, sources, busiest];
                println!("{}", fields.map(|field| field.to_string()).join(","));
            }
            if let Some(outgoing) = self.reporter.on_slot(end, slot.counters.as_ref()) {
                self.record(now, &outgoing.report);
                let (hearing, relearn) = (Hearing::Enough, Relearn::IfLasting);
                self.reporter.on_note(
                    0,
                    &Note {
                        vantage: VantageId(0),
                        generation: 0,
                        newest: end,
                        hearing,
                        relearn,
                        cell_is_quiet: true,
                    },
                );
            }
            self.spent[self.state] += SLOT;
        }
    }

    fn record(&mut self, now: Mono, report: &Report) {
        self.state =
            if report.stance == Stance::Abstaining { 2 } else { (!report.anomalous.is_empty()).into() };
        if std::mem::replace(&mut self.anomalous, report.anomalous) != report.anomalous {
            let targets: Vec<ipnet::IpNet> = report.targets.iter().flatten().map(|&it| it.into()).collect();
            eprintln!(
                "{:8.3} s  axes {:08b}  {:?} {targets:?}",
                now.0.as_secs_f64(),
                report.anomalous.0,
                report.kind
            );
        }
    }
}
