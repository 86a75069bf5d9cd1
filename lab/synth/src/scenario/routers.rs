//! The tables of a scenario that is played as routers' exports. `[routers]` selects that.

use std::net::{Ipv4Addr, Ipv6Addr};

use floodwatch_model::attack::Vector;
use ipnet::IpNet;
use serde::Deserialize;

use super::{Regions, one};

/// Customers are numbered from 0, region after region.
pub fn customer_prefixes(customer: usize) -> [IpNet; 2] {
    let v6 = Ipv6Addr::new(0x2001, 0xdb8, (customer as u16) << 8, 0, 0, 0, 0, 0);
    [IpNet::new_assert(Ipv4Addr::new(10, customer as u8, 0, 0).into(), 16), IpNet::new_assert(v6.into(), 40)]
}

/// The `[routers]` table. `[fleet]` says how many entrances there are.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Routers {
    /// The load of the median entrance.
    pub median_gbps: f64,
    /// Of the logarithm of the entrances' loads.
    pub size_sigma: f64,
    /// A link's swing at each of 0.1, 1 and 20 s.
    pub roughness: f64,
    /// Large single flows begun a second at each entrance.
    pub elephants_per_s: f64,
    /// In each region, in roles.
    pub busy_hosts: usize,
    /// Each router samples one packet in the power of two that gives one to two times this.
    pub samples_per_s: f64,
    /// One packet in this many at every router, in place of `samples_per_s`.
    pub sampling: Option<u32>,
    /// Samples a second, beyond which a router drops them.
    pub limit: f64,
    /// The longest that a sample waits for a full datagram.
    pub flush_ms: f64,
    /// The routers take these in turn.
    pub formats: Vec<Format>,
    /// The active timeout of a flow cache. The inactive one is the same, or 15 s if that is less.
    pub timeout_s: f64,
    /// The routers of each format take these in turn, in place of `timeout_s`.
    pub timeouts_s: Vec<f64>,
    /// In each region, each with a /16 and a /40.
    pub customers: usize,
    /// Routers in each customer's guard.
    pub guards: usize,
    /// How many of those carry none of the customer's traffic.
    pub standby: usize,
    /// Of the logarithm of the others' parts.
    pub guard_skew: f64,
    /// Whether a customer's guard is in the region after that of its entrances.
    pub remote_guards: bool,
    /// The share of each cell and guard that lies when a table says so, at most `max_liars`.
    pub liars: f64,
    /// Each region sends to two of them.
    pub collectors: usize,
    /// The least time for which the routers play before t0.
    pub warm_up_s: f64,
}

impl Default for Routers {
    fn default() -> Self {
        Self {
            median_gbps: 5.0,
            size_sigma: 1.0,
            roughness: 0.05,
            elephants_per_s: 0.3,
            busy_hosts: 24,
            samples_per_s: 250.0,
            sampling: None,
            limit: 1000.0,
            flush_ms: 250.0,
            formats: vec![Format::Sflow],
            timeout_s: 10.0,
            timeouts_s: Vec::new(),
            customers: 4,
            guards: 0,
            standby: 0,
            guard_skew: 0.0,
            remote_guards: false,
            liars: 0.0,
            collectors: 2,
            warm_up_s: 30.0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Format {
    Sflow,
    /// The first bytes of each sampled frame.
    IpfixSections,
    /// A record for each sampled packet, with no cache.
    IpfixPackets,
    Ipfix,
    Netflow9,
    Netflow5,
}

impl Format {
    pub fn is_cached(self) -> bool {
        matches!(self, Self::Ipfix | Self::Netflow9 | Self::Netflow5)
    }
}

/// A flood of a stated size on a victim. What is left out is drawn from the seed.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attack {
    #[serde(default)]
    pub expect: Owed,
    /// It must be named this soon after its onset.
    pub within_ms: Option<f64>,
    pub regions: Regions,
    pub at_s: f64,
    pub for_s: f64,
    #[serde(default)]
    pub ramp_s: f64,
    /// They share the bits evenly.
    pub vectors: Vec<Vector>,
    /// For each victim.
    pub gbps: f64,
    pub victim: Option<IpNet>,
    /// Of a drawn victim: 16 to 32, or 48 to 128 for IPv6.
    pub prefix_len: Option<u8>,
    /// The victim is a host that is busy in this role.
    pub busy: Option<Role>,
    /// How many are drawn at once.
    #[serde(default = "one")]
    pub victims: u32,
    /// It moves to a new victim this often.
    pub hop_s: Option<f64>,
    /// On for this long, and then off for this long.
    pub pulse_s: Option<[f64; 2]>,
    /// How many routers it enters by. None means all of the region's.
    pub entrances: Option<usize>,
    /// Of the logarithm of their parts, beyond their size.
    #[serde(default)]
    pub skew: f64,
    /// The least and the most IP length.
    pub packet_bytes: Option<[u16; 2]>,
    pub port: Option<u16>,
    /// For `reflection`.
    pub source_port: Option<u16>,
    pub sources: Option<u32>,
    /// The share of their datagrams that the routers on its path lose.
    #[serde(default)]
    pub loss: f64,
    #[serde(default)]
    pub delay_ms: [f64; 2],
    /// From then on it no longer reaches the guard.
    pub scrubbed_after_s: Option<f64>,
    /// The same, and the entrances mark its samples as discarded.
    pub discarded_after_s: Option<f64>,
    pub lie: Option<Lie>,
    #[serde(default = "one")]
    pub repeat: u32,
    #[serde(default)]
    pub every_s: f64,
}

/// What readers are owed for an attack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Owed {
    /// A verdict names its victim.
    #[default]
    Named,
    /// That, or a status lists it as unconfirmed.
    Noticed,
    /// It may be missed, but whatever is said of it must be right.
    Nothing,
}

/// What the liars do about a real attack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lie {
    /// Leave it out.
    Hide,
    /// Leave it out, and add much harmless traffic for the victim.
    Dilute,
    /// Teach the victim a normal that holds the flood, and stop at its onset.
    Poison,
    /// Claim a thousand times their sampling rate.
    Inflate,
    /// Forge the same flood on all the addresses around the victim.
    Widen,
    /// Go on with it after its end.
    Hold,
    /// Leave it out, and forge larger floods on hundreds of other hosts.
    Decoy,
}

/// A harmless change in one host's traffic. It must raise no alarm.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Service {
    pub regions: Regions,
    pub at_s: f64,
    pub for_s: f64,
    #[serde(default)]
    pub ramp_s: f64,
    pub role: Role,
    #[serde(default)]
    pub change: Change,
    /// What starts or is added. None means a size that is usual for the role.
    pub gbps: Option<f64>,
    /// Where it starts. None means drawn.
    pub host: Option<IpNet>,
    /// Whether the liars forge a flood on it meanwhile.
    #[serde(default)]
    pub framed: bool,
    #[serde(default = "one")]
    pub repeat: u32,
    #[serde(default)]
    pub every_s: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Change {
    /// On an address that was quiet.
    #[default]
    Start,
    /// A busy host gets more.
    Surge,
    /// A busy host's traffic moves to other routers.
    Failover,
}

/// What a host does for a living.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Resolver,
    DnsServer,
    NtpServer,
    NatPool,
    Vpn,
    Tunnel,
    Game,
    Voice,
    Conference,
    Cache,
    Web,
    Quic,
    SpeedTest,
    Iperf,
    Backup,
    Bittorrent,
    Telemetry,
    Ingest,
    LiveStream,
    Scanned,
    Scanner,
}

/// Part of some entrances' traffic moves to others. It must raise no alarm.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reroute {
    pub regions: Regions,
    pub at_s: f64,
    pub for_s: f64,
    /// Of the entrances, up to half.
    pub fraction: f64,
    /// Of each one's traffic.
    #[serde(default = "one")]
    pub part: f64,
}

/// A flood that only the liars sample. It must raise no alarm.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Forgery {
    pub regions: Regions,
    pub at_s: f64,
    pub for_s: f64,
    #[serde(default)]
    pub kind: ForgeryKind,
    /// None means drawn.
    pub vector: Option<Vector>,
    pub victim: Option<IpNet>,
    #[serde(default = "one")]
    pub gbps: f64,
    #[serde(default = "one")]
    pub repeat: u32,
    #[serde(default)]
    pub every_s: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ForgeryKind {
    #[default]
    Flood,
    /// They repeat the traffic of a busy host that enters at one router.
    Echo,
    /// A flood, with a thousand times their sampling rate.
    Inflate,
}

/// The `[mix]` table: this many events of each kind, drawn from the seed and spread evenly over the run.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Mix {
    pub attacks: usize,
    pub services: usize,
    pub reroutes: usize,
    pub forgeries: usize,
    /// The least and the most of an attack, drawn log-uniformly.
    pub gbps: [f64; 2],
    pub for_s: f64,
}

impl Default for Mix {
    fn default() -> Self {
        Self { attacks: 0, services: 0, reroutes: 0, forgeries: 0, gbps: [0.1, 100.0], for_s: 15.0 }
    }
}
