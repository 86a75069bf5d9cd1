//! What can be done to a server, and what that forbids and excuses.

use std::time::Duration;

use floodwatch_audit::{Span, Truth};
use floodwatch_model::topology::Topology;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::time::{draw_ms, ms};

/// A server that comes back needs its peers for this long, so another fault by then is a second fault.
pub const REJOIN: Duration = ms(600);

/// What a crashed server finds on its disk. A write in flight is there whole or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    None,
    /// A new disk, or one torn so badly that the store sets it aside.
    Emptied,
    /// As it was after any earlier write.
    RolledBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Crash(Damage),
    /// A restart into the next revision of the configuration.
    Upgrade,
    Pause,
    /// Cuts the links to and from the servers in these bit sets. A link that `stalls` delivers
    /// everything when it heals, as TCP may.
    Cut {
        to: u8,
        from: u8,
        stalls: bool,
    },
    /// Its links open and close as a siege has it.
    Besieged,
    /// Cut from servers, vantages and readers.
    Isolate,
    /// Hears no reports.
    Deaf,
    /// What it sends to servers is lost at this percentage, repeated, reordered, and up to this late.
    Rough {
        loss: u32,
        delay: Duration,
    },
    SlowDisk(Duration),
    /// The next sync fails, which stops the process.
    FailingSync,
    ClockStep {
        ms: i64,
    },
}

impl Harm {
    pub const SPLIT: Self = Self::Cut { to: u8::MAX, from: u8::MAX, stalls: false };

    pub fn draw(rng: &mut impl Rng) -> Self {
        let peers = |rng: &mut _| *[0, u8::MAX, u8::MAX, Rng::random(rng)].choose(rng).expect("not empty");
        match rng.random_range(0..14) {
            0 => Self::Crash(Damage::None),
            1 => Self::Crash(Damage::Emptied),
            2 => Self::Crash(Damage::RolledBack),
            3 => Self::Pause,
            4 => Self::SPLIT,
            5..8 => Self::Cut { to: peers(rng), from: peers(rng), stalls: rng.random() },
            8 => *[Self::Isolate, Self::Deaf].choose(rng).expect("not empty"),
            9 => Self::Rough { loss: rng.random_range(0..60), delay: draw_ms(rng, 0..400) },
            10 => Self::SlowDisk(draw_ms(rng, 20..600)),
            11 => Self::FailingSync,
            _ => Self::ClockStep {
                ms: *[5000, -5000, rng.random_range(-3000..3000)].choose(rng).expect("not empty"),
            },
        }
    }

    pub fn stops_the_process(self) -> bool {
        matches!(self, Self::Crash(_) | Self::Upgrade)
    }

    fn cuts_all_links(self) -> bool {
        matches!(self, Self::Isolate | Self::Cut { to: u8::MAX, .. } | Self::Cut { from: u8::MAX, .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    pub server: usize,
    pub harm: Harm,
    pub span: Span,
}

/// One server at a time may suffer anything. While two do, only the safety promises bind.
pub fn add_to_truth(faults: &[Fault], topology: &Topology, truth: &mut Truth) {
    let members = topology.members().count();
    for fault in faults {
        let Fault { server, harm, span } = *fault;
        truth.faulty.push(span);
        if harm.cuts_all_links() && !(members == 1 && server == 0) {
            truth.cut_off.push((server, span));
        }
        if harm.stops_the_process() || matches!(harm, Harm::Pause | Harm::Isolate | Harm::FailingSync) {
            truth.absent.push((server, span));
        }
        let meets = |other: &Fault| {
            other.server != server && other.span.extended(REJOIN).overlaps(span.extended(REJOIN))
        };
        if members <= 2 || faults.iter().any(meets) {
            truth.outages.push(span);
        }
    }
}
