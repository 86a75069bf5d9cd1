//! Traffic that a test writes out by hand, on top of what its scenario draws.

use std::ops::{Range, RangeInclusive};

use floodwatch_model::attack::Vector;
use floodwatch_synth::Spell;
use floodwatch_synth::scenario::{Owed, Role};
use ipnet::IpNet;

use crate::shape::Blend;
use crate::stream::ALWAYS;

/// Packets on their way to an address or a prefix. Unless it is told otherwise, it runs all the time, and the
/// entrances of the first region share it evenly.
#[derive(Clone, Debug)]
pub struct Traffic {
    pub(crate) nature: Nature,
    pub(crate) target: IpNet,
    pub(crate) pps: f64,
    pub(crate) spell: Spell,
    pub(crate) ramp_s: f64,
    pub(crate) doubling_s: Option<f64>,
    pub(crate) pulse_s: Option<[f64; 2]>,
    pub(crate) fall: Option<Fall>,
    /// Places in the carrier's routers, each with its part.
    pub(crate) parts: Option<Vec<(usize, f64)>>,
    pub(crate) scatter: Option<Scatter>,
    pub(crate) blend: Option<Blend>,
    pub(crate) changes: Changes,
    pub(crate) coarseness: u32,
    pub(crate) is_discarded: bool,
    pub(crate) expect: Owed,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Nature {
    Flood(Vector),
    Forgery(Vector),
    Service(Role),
}

/// This many prefixes of one length, one in each equal slice of a wider prefix.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Scatter {
    pub count: u32,
    pub prefix_len: u8,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Fall {
    pub at_s: f64,
    pub share: f64,
}

/// What is stated about packets, in place of what the seed would draw.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Changes {
    pub bytes: Option<[u16; 2]>,
    pub port: Option<u16>,
    pub source_port: Option<u16>,
    pub sources: Option<u32>,
}

/// Reads an address or a prefix. It panics on anything else, since only tests' own text comes here.
#[track_caller]
pub fn net(text: &str) -> IpNet {
    text.parse().unwrap_or_else(|_| text.parse::<std::net::IpAddr>().expect("an address or a prefix").into())
}

/// A real flood. The seed draws its ports, sizes and sources from those that the vector has in the wild.
pub fn flood(vector: Vector, victim: &str, pps: f64) -> Traffic {
    Traffic::new(Nature::Flood(vector), net(victim), pps)
}

/// Samples of a flood that does not exist. [`Traffic::through`] names the liars.
pub fn forgery(vector: Vector, victim: &str, pps: f64) -> Traffic {
    Traffic::new(Nature::Forgery(vector), net(victim), pps)
}

/// Harmless traffic.
pub fn service(role: Role, host: &str, pps: f64) -> Traffic {
    Traffic::new(Nature::Service(role), net(host), pps)
}

impl Traffic {
    fn new(nature: Nature, target: IpNet, pps: f64) -> Self {
        Self {
            nature,
            target,
            pps,
            spell: ALWAYS,
            ramp_s: 0.0,
            doubling_s: None,
            pulse_s: None,
            fall: None,
            parts: None,
            scatter: None,
            blend: None,
            changes: Changes::default(),
            coarseness: 1,
            is_discarded: false,
            expect: Owed::Named,
        }
    }

    pub fn during(self, seconds: Range<f64>) -> Self {
        Self { spell: Spell { start_s: seconds.start, end_s: seconds.end }, ..self }
    }

    /// These routers share it evenly.
    pub fn through(self, routers: impl IntoIterator<Item = usize>) -> Self {
        self.split(routers.into_iter().map(|router| (router, 1.0)))
    }

    /// These routers share it by their weights.
    pub fn split(self, weights: impl IntoIterator<Item = (usize, f64)>) -> Self {
        let mut parts: Vec<_> = weights.into_iter().collect();
        let total: f64 = parts.iter().map(|(_, weight)| weight).sum();
        parts.iter_mut().for_each(|(_, weight)| *weight /= total);
        Self { parts: Some(parts), ..self }
    }

    /// It grows in a line, from nothing to its full rate.
    pub fn ramp(self, ramp_s: f64) -> Self {
        Self { ramp_s, ..self }
    }

    /// It starts at `first_pps`, and doubles every `doubling_s` until it has its full rate.
    pub fn doubling(self, first_pps: f64, doubling_s: f64) -> Self {
        Self { ramp_s: doubling_s * (self.pps / first_pps).log2(), doubling_s: Some(doubling_s), ..self }
    }

    /// From `at_s` on, it has only this share of its full rate.
    pub fn falling(self, at_s: f64, share: f64) -> Self {
        Self { fall: Some(Fall { at_s, share }), ..self }
    }

    /// It is on and off in turn.
    pub fn pulsed(self, on_s: f64, off_s: f64) -> Self {
        Self { pulse_s: Some([on_s, off_s]), ..self }
    }

    /// A campaign: `count` prefixes of this length share its rate. Each lies in its own slice of the target.
    pub fn scattered(self, count: u32, prefix_len: u8) -> Self {
        Self { scatter: Some(Scatter { count, prefix_len }), ..self }
    }

    /// Exactly these packets, in place of the catalogue's.
    pub fn packets(self, blend: Blend) -> Self {
        Self { blend: Some(blend), ..self }
    }

    /// The IP length, as it would be in IPv4.
    pub fn bytes(self, lengths: RangeInclusive<u16>) -> Self {
        Self { changes: Changes { bytes: Some([*lengths.start(), *lengths.end()]), ..self.changes }, ..self }
    }

    pub fn port(self, port: u16) -> Self {
        Self { changes: Changes { port: Some(port), ..self.changes }, ..self }
    }

    pub fn source_port(self, port: u16) -> Self {
        Self { changes: Changes { source_port: Some(port), ..self.changes }, ..self }
    }

    pub fn sources(self, count: u32) -> Self {
        Self { changes: Changes { sources: Some(count), ..self.changes }, ..self }
    }

    /// Routers sample it this many times less often than their other traffic, and say so.
    pub fn coarser(self, times: u32) -> Self {
        Self { coarseness: times, ..self }
    }

    /// Routers mark it as dropped.
    pub fn discarded(self) -> Self {
        Self { is_discarded: true, ..self }
    }
}
