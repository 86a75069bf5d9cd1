//! What can be done to a server, and what that forbids and excuses.

use std::time::Duration;

use floodwatch_audit::{Span, Truth};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::time::{draw_ms, ms, pick};

/// A server that comes back needs its peers for this long, so another fault by then is a second fault.
pub const REJOIN: Duration = ms(600);

/// A machine that is set back by less than a fifth of a second and a round trip is not promised to notice.
pub const YOUNGEST_SNAPSHOT: Duration = ms(1100);
/// How long after a pause or a restore NTP puts a machine's wall clock right.
pub const RESYNC: Duration = ms(400);

/// What a crashed server finds on its disk. A write in flight is there whole or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    None,
    Emptied,
    /// As it was after any earlier write.
    RolledBack,
    /// Its checkpoint cannot be read.
    NoCheckpoint,
    /// A slot cannot be read.
    Rot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Crash(Damage),
    /// A restart into the next revision of the configuration.
    Upgrade,
    /// It stays down until an operator has replaced it, or for over a minute.
    Death,
    /// The process stands still.
    Pause,
    /// The machine stands still, clocks and all.
    Freeze,
    /// The machine goes back to a snapshot of its memory and disk, which was taken up to this long before.
    Restore(Duration),
    /// A slot on its disk goes bad while it runs.
    Rot,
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
    /// Full datagrams do not leave it, so it sends each message in pieces, and on the stream too.
    Strained,
    /// Its links carry this many bytes a second, and drop what has queued for too long.
    Narrow(u32),
    SlowDisk(Duration),
    /// The next sync fails, which stops the process.
    FailingSync,
    ClockStep {
        ms: i64,
    },
}

pub const HOUR_MS: i64 = 3_600_000;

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

    pub fn draw_rare(rng: &mut impl Rng) -> Self {
        match rng.random_range(0..12) {
            0 | 1 => Self::Freeze,
            2..5 => Self::Restore(YOUNGEST_SNAPSHOT + draw_ms(rng, 0..1500)),
            5 | 6 => Self::Rot,
            7 => Self::Crash(Damage::Rot),
            8 => Self::Crash(Damage::NoCheckpoint),
            9 => Self::Strained,
            10 => Self::Narrow(pick(rng, &[10_000, 30_000, 100_000])),
            _ => {
                Self::ClockStep { ms: pick(rng, &[800, -800, 300, -300, HOUR_MS, -HOUR_MS, 8760 * HOUR_MS]) }
            }
        }
    }

    pub fn stops_the_process(self) -> bool {
        matches!(self, Self::Crash(_) | Self::Upgrade | Self::Death)
    }

    pub fn halts_the_process(self) -> bool {
        matches!(self, Self::Pause | Self::Freeze | Self::Restore(_))
    }

    pub fn moves_clocks(self) -> bool {
        matches!(self, Self::ClockStep { .. } | Self::Freeze | Self::Restore(_))
    }

    /// Whether the member must afterwards hear from its peers before it votes.
    fn needs_recovery(self) -> bool {
        self.stops_the_process() || matches!(self, Self::Freeze | Self::Restore(_) | Self::FailingSync)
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
pub fn add_to_truth(faults: &[Fault], members: usize, truth: &mut Truth) {
    let failed: Vec<_> = faults.iter().map(|fault| failed_during(fault, faults)).collect();
    for fault in faults {
        let Fault { server, harm, span } = *fault;
        truth.faulty.push(span);
        if harm.cuts_all_links() && !(members == 1 && server == 0) {
            truth.cut_off.push((server, span));
        }
        if harm.stops_the_process()
            || harm.halts_the_process()
            || matches!(harm, Harm::Isolate | Harm::FailingSync)
        {
            truth.absent.push((server, span));
        }
        let meets = |(other, failed): (&Fault, &Span)| {
            other.server != server && failed.extended(REJOIN).overlaps(span.extended(REJOIN))
        };
        let is_met = faults.iter().zip(&failed).any(meets);
        if harm != Harm::Death && (members <= 2 || is_met) {
            truth.outages.push(span);
        }
    }
}

/// A restarted member counts as failed until it has heard its peers, which their own faults put off.
fn failed_during(fault: &Fault, faults: &[Fault]) -> Span {
    let stands_in_the_way = |other: &&Fault| {
        fault.harm.needs_recovery()
            && other.server != fault.server
            && !matches!(other.harm, Harm::Deaf | Harm::ClockStep { .. } | Harm::Rot | Harm::Death)
    };
    let mut others: Vec<_> = faults.iter().filter(stands_in_the_way).map(|other| other.span).collect();
    others.sort_unstable();
    others.into_iter().fold(fault.span, |span, other| match other.start < span.end + REJOIN {
        true => Span { end: span.end.max(other.end), ..span },
        false => span,
    })
}
