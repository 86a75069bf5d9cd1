//! The answer, as JSON and as text.

use std::fmt;

use ipnet::IpNet;
use serde::Serialize;

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    pub packets: u64,
    pub bytes: u64,
    pub tcp: u64,
    pub udp: u64,
    pub icmp: u64,
    pub syn: u64,
    pub reflected: u64,
    /// Frames, samples or flow records.
    pub samples: u64,
    pub sources: u64,
    /// Frames that hold no export of the kind that was asked for.
    pub ignored: u64,
    /// Datagrams with a bad part. Their good parts count.
    pub malformed: u64,
    /// Datagrams with records whose template is not in the file.
    pub no_template: u64,
    /// Samples whose headers give no destination.
    pub unreadable: u64,
    /// Samples with no rate in the file. A flow record then counts once, and an sFlow sample not at all.
    pub unrated: u64,
    pub top: Vec<Destination>,
    /// The busiest VRFs that flow records name, if any names another than 0.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub vrfs: Vec<Vrf>,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Destination {
    pub prefix: IpNet,
    pub packets: u64,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Vrf {
    pub vrf: u32,
    /// Those that came or left by it.
    pub packets: u64,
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
        let problems = [
            (self.ignored, "frames of another kind"),
            (self.malformed, "malformed datagrams"),
            (self.no_template, "datagrams whose template is not in the file"),
            (self.unreadable, "samples with no readable destination"),
            (self.unrated, "samples whose sampling rate is not in the file"),
        ];
        for (count, what) in rows.into_iter().chain(problems.into_iter().filter(|(count, _)| *count > 0)) {
            writeln!(f, "{count:>16}  {what}")?;
        }
        for top in &self.top {
            writeln!(f, "{:>16}  packets or more to {}", top.packets, top.prefix)?;
        }
        self.vrfs.iter().try_for_each(|it| writeln!(f, "{:>16}  packets in VRF {}", it.packets, it.vrf))
    }
}
