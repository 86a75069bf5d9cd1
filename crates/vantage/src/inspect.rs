//! Counts a whole capture file with the code that counts live traffic.

use std::fmt;
use std::io::Read;

use anyhow::{Context, bail};
use floodwatch_model::counters::Counters;
use ipnet::IpNet;
use serde::Serialize;

use crate::capture_file;
use crate::meter::Meter;
use crate::sflow::{Datagram, Malformed};

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    pub packets: u64,
    pub bytes: u64,
    pub tcp: u64,
    pub udp: u64,
    pub icmp: u64,
    pub syn: u64,
    pub reflected: u64,
    pub samples: u64,
    pub sources: u64,
    /// Frames that hold no sFlow, when sFlow was asked for.
    pub ignored: u64,
    /// sFlow datagrams with a bad sample. Their good samples count.
    pub malformed: u64,
    pub top: Vec<Destination>,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Destination {
    pub prefix: IpNet,
    pub packets: u64,
}

/// With `sflow`, counts the traffic that the file's sFlow datagrams stand for.
pub fn inspect(file: impl Read, sflow: bool) -> anyhow::Result<Summary> {
    let mut meter = Meter::default();
    let (mut frames, mut ignored, mut malformed) = (0, 0, 0);
    let read = capture_file::read(file, |frame| {
        frames += 1;
        if !sflow {
            return meter.add(&frame.packet());
        }
        let datagram = Datagram::open(frame.udp_payload().unwrap_or_default());
        match datagram.and_then(|datagram| datagram.packets(|packet| meter.add(&packet))) {
            Ok(()) => {}
            Err(Malformed::Version) => ignored += 1,
            Err(_) => malformed += 1,
        }
    });
    if frames == 0 {
        read?;
    } else {
        read.with_context(|| format!("after frame {frames}"))?;
        if ignored == frames {
            bail!("none of its {frames} frames holds sFlow version 5: leave out --sflow for plain traffic");
        }
    }
    let Counters { samples, packets, bytes, tcp, udp, icmp, syn, reflected, sources, top, .. } =
        meter.counters();
    let top = top.iter().flatten().map(|&(target, packets)| Destination { prefix: target.into(), packets });
    let top = top.collect();
    Ok(Summary { packets, bytes, tcp, udp, icmp, syn, reflected, samples, sources, ignored, malformed, top })
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = [
            (self.packets, "packets"),
            (self.bytes, "bytes"),
            (self.tcp, "TCP"),
            (self.udp, "UDP"),
            (self.icmp, "ICMP"),
            (self.syn, "SYN without ACK"),
            (self.reflected, "from reflector ports, or fragments"),
            (self.samples, "samples"),
            (self.sources, "source addresses (estimated)"),
        ];
        let problems = [(self.ignored, "frames without sFlow"), (self.malformed, "malformed datagrams")];
        for (count, what) in rows.into_iter().chain(problems.into_iter().filter(|(count, _)| *count > 0)) {
            writeln!(f, "{count:>16}  {what}")?;
        }
        self.top
            .iter()
            .try_for_each(|top| writeln!(f, "{:>16}  packets or more to {}", top.packets, top.prefix))
    }
}
