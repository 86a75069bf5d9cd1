//! What a tracker gives out.

use floodwatch_model::attack::{Entrance, Rate};
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::run::{MAX_WITNESSES, OwnerClock, Period, Run, RunIds, SizeNow, VectorSet, Versions};
use floodwatch_model::shape::Size;
use floodwatch_model::time::UnixMs;
use floodwatch_model::unconfirmed::{UnconfirmedSighting, main_entrances};
use ipnet::IpNet;

use crate::time::{Ms, mono};

#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "each is handed on at once, and none is stored")]
pub enum Report {
    /// A run has begun or changed. A steady flood gives none.
    Run(Run),
    /// An active run's size, about once a second.
    Size(SizeNow),
    /// A flood that passes only with its group's loudest routers, about once a second while it lasts.
    Unconfirmed(UnconfirmedFlood),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnconfirmedFlood {
    pub group: GroupId,
    pub victim: IpNet,
    pub vectors: VectorSet,
    /// The loudest first.
    pub entrances: Vec<Entrance>,
    pub since: UnixMs,
    pub seen: UnixMs,
}

impl From<UnconfirmedFlood> for UnconfirmedSighting {
    fn from(UnconfirmedFlood { victim, vectors, entrances, since, seen, .. }: UnconfirmedFlood) -> Self {
        let sum = |part: fn(&Entrance) -> u64| entrances.iter().map(part).fold(0, u64::saturating_add);
        Self {
            victim,
            entrances: entrances.iter().take(MAX_WITNESSES).map(|entrance| entrance.vantage).collect(),
            main_entrances: main_entrances(&entrances),
            vectors,
            reported: Rate { pps: sum(|it| it.pps), bps: sum(|it| it.bps) },
            first_seen_at: since,
            last_seen_at: seen,
        }
    }
}

/// Names and dates the reports of one poll.
pub struct Reporter<'a> {
    pub cell: CellId,
    pub clock: OwnerClock,
    pub versions: Versions,
    pub has_old_baselines: bool,
    pub awaits_baselines: bool,
    pub ids: &'a mut RunIds,
    pub emit: &'a mut dyn FnMut(Report),
}

impl Reporter<'_> {
    /// A late sample can be from before the monotonic clock began.
    pub fn date(&self, time: Ms) -> UnixMs {
        UnixMs(self.clock.date(mono(time)).0.saturating_add_signed(time.min(0)))
    }

    pub fn period(&self, span: std::ops::Range<Ms>) -> Period {
        Period { from: self.date(span.start), until: self.date(span.end) }
    }
}

pub fn rate_of(size: Size) -> Rate {
    Rate { pps: size.pps as u64, bps: size.bps as u64 }
}
