//! Times detection's hot paths on one cell of 1,250, calm and then flooded, and checks the rulings.

use std::time::{Duration, Instant};

use floodwatch_detect::{Judge, Reporter, phase_of};
use floodwatch_model::counters::{Counters, Pick, SLOT};
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::VantageId;
use floodwatch_model::report::Authenticator;
use floodwatch_model::target::Target;
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::topology::{Cell, Seat};
use floodwatch_model::verdict::{FloodKind, Ruling};

const ROSTER: u32 = 1250;
const SLOTS: u32 = 1000;

/// 2,000 normal packets, and so many SYNs to one more prefix.
fn slot(flood: u64) -> Counters {
    let busiest = [(4, flood), (1, 400), (2, 200), (3, 100)];
    let top = busiest.map(|(k, packets)| Some((Target::of([10, k, 0, 0].into()), packets)));
    let picks = std::array::from_fn(|k| {
        let kind = (flood * 16 > k as u64 * (2000 + flood)).then_some(FloodKind::Syn);
        Some(Pick { target: top[if kind.is_some() { 0 } else { 1 + k % 3 }]?.0, kind })
    });
    let (packets, bytes, syn) = (2000 + flood, 1_500_000 + 64 * flood, 60 + flood);
    Counters {
        samples: packets,
        packets,
        bytes,
        syn,
        udp: 500,
        sources: 300,
        top,
        picks,
        ..Counters::default()
    }
}

fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let (start, outcome) = (Instant::now(), work());
    *spent += start.elapsed();
    outcome
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let ids = (0..ROSTER).map(VantageId);
    let roster = ids.clone().map(Seat::new).collect();
    let cell = Cell { name: "c".parse()?, region: "r".parse()?, roster, judges: Vec::new() };
    let secret = FleetSecret([0; 32]);
    let (authenticator, mut judge) = (Authenticator::new([&cell], &secret), Judge::new(&cell, 0.25));
    let mut vantages: Vec<_> =
        ids.map(|id| (secret.key(id, 0), Reporter::new(id, 1, phase_of(id), None))).collect();
    let mut now = Now { wall: UnixMs(1_800_000_000_000), ..Now::default() };
    for (name, flood, expected) in
        [("warm-up", 0, Ruling::Clear), ("calm", 0, Ruling::Clear), ("flood", 10_000, Ruling::Attack)]
    {
        let (counters, mut ruling, mut reports) = (slot(flood), None, 0);
        let [mut scoring, mut opening, mut judging] = [Duration::ZERO; 3];
        for _ in 0..SLOTS {
            now = now + SLOT;
            let sent: Vec<_> = timed(&mut scoring, || {
                let sent = vantages
                    .iter_mut()
                    .map(|(key, reporter)| (key, reporter.on_slot(now.wall, Some(&counters))));
                sent.filter_map(|(key, outgoing)| Some(outgoing?.report.seal(key))).collect()
            });
            let verified: Vec<_> =
                timed(&mut opening, || sent.iter().flat_map(|bytes| authenticator.open(bytes)).collect());
            reports += verified.len() as u32;
            timed(&mut judging, || {
                verified.iter().try_for_each(|report| judge.on_report(now, report))?;
                ruling = judge.poll(now).map(|finding| finding.ruling).or(ruling);
                Ok::<_, Box<dyn std::error::Error>>(())
            })?;
        }
        assert_eq!(ruling, Some(expected));
        let (slot, open, judge) = (scoring / (SLOTS * ROSTER), opening / reports, judging / reports);
        println!(
            "{name}: {slot:?} to score and seal a slot; {open:?} to open and {judge:?} to judge a report"
        );
    }
    println!("{} bytes of state in a vantage", size_of::<Reporter>());
    Ok(())
}
