//! What an owner says of the time in which it would have seen a flood, and what that claim rests on.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Period;
use crate::ids::CellId;
use crate::names::VantageId;
use crate::time::UnixMs;

/// How many pieces of one cell's time are kept apart.
const MOST_PIECES: usize = 256;

/// The owner has weighed this time for all but f of the cell's routers, and has given out the runs that it found there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Watch {
    /// The default stands for the guards that span a region's cells.
    pub cell: CellId,
    pub period: Period,
    /// When the owner had weighed it all. Behind flow caches, that is a timeout after its end.
    pub weighed_at: UnixMs,
    /// The oldest version of the configuration that the owner went by.
    pub config: u64,
    /// Whether the owner was live, had the newest baselines, and doubted no traffic. Only then does its lack of a run
    /// count against another owner's.
    pub is_current: bool,
    /// The most routers whose samples it lost or thinned at one time.
    pub missed_routers: u32,
    /// The routers that it took to be in maintenance, and so did not weigh.
    pub left_out: LeftOut,
}

/// Names a set of routers. The default is the empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeftOut {
    pub routers: u32,
    digest: u32,
}

impl FromIterator<VantageId> for LeftOut {
    /// Their order does not matter.
    fn from_iter<I: IntoIterator<Item = VantageId>>(all: I) -> Self {
        all.into_iter().fold(Self::default(), |Self { routers, digest }, vantage| {
            let [a, b, c, d, ..] = *blake3::hash(&vantage.0.to_le_bytes()).as_bytes();
            Self { routers: routers + 1, digest: digest ^ u32::from_le_bytes([a, b, c, d]) }
        })
    }
}

impl Watch {
    /// A shorter hole or change is too short for a flood to be named in it.
    pub const GRAIN: Duration = Duration::from_millis(250);

    /// Of an owner that has just weighed that time, and claims no more than to have heard it.
    pub fn new(cell: CellId, period: Period, config: u64) -> Self {
        let (is_current, missed_routers, left_out) = Default::default();
        Self { cell, period, weighed_at: period.until, config, is_current, missed_routers, left_out }
    }

    /// For time in which the routers that it left out were in service.
    pub fn missing_those_left_out(self) -> Self {
        let missed_routers = self.missed_routers.saturating_add(self.left_out.routers);
        Self { missed_routers, left_out: LeftOut::default(), ..self }
    }

    pub fn redated(self, redate: impl Fn(UnixMs) -> UnixMs) -> Self {
        Self { period: self.period.map(&redate), weighed_at: redate(self.weighed_at), ..self }
    }

    /// The same time in one or two pieces, of which none is current after that date.
    pub fn current_until(self, date: UnixMs) -> impl Iterator<Item = Self> {
        let Period { from, until } = self.period;
        let is_cut = self.is_current && from < date && date < until;
        let before = is_cut.then_some(Self { period: Period { from, until: date }, ..self });
        let period = Period { from: if is_cut { date } else { from }, until };
        before.into_iter().chain([Self { period, is_current: self.is_current && until <= date, ..self }])
    }

    fn adjoins(&self, other: &Self) -> bool {
        self.period.from <= other.period.until + Self::GRAIN
            && other.period.from <= self.period.until + Self::GRAIN
    }

    fn is_like(&self, other: &Self) -> bool {
        (self.config, self.is_current, self.missed_routers, self.left_out)
            == (other.config, other.is_current, other.missed_routers, other.left_out)
    }

    /// It claims only what both do.
    fn joined(self, other: Self) -> Self {
        if self.left_out != other.left_out {
            return self.missing_those_left_out().joined(other.missing_those_left_out());
        }
        Self {
            cell: self.cell,
            period: self.period.hull(other.period),
            weighed_at: self.weighed_at.max(other.weighed_at),
            config: self.config.min(other.config),
            is_current: self.is_current && other.is_current,
            missed_routers: self.missed_routers.max(other.missed_routers),
            left_out: self.left_out,
        }
    }
}

/// One owner's watch over one cell, in a bounded number of pieces. They are in the order in which they were added.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Watches(Vec<Watch>);

impl Watches {
    pub fn add(&mut self, new: Watch) {
        let takes_it = |old: &&mut Watch| {
            old.adjoins(&new) && (old.is_like(&new) || old.period.hull(new.period).length() <= Watch::GRAIN)
        };
        match self.0.iter_mut().rev().find(takes_it) {
            Some(old) => *old = old.joined(new),
            None => self.0.push(new),
        }
        if self.0.len() > MOST_PIECES {
            self.make_room();
        }
    }

    /// Joins the oldest two that adjoin. If none do, the shortest counts as unwatched, which errs safely.
    fn make_room(&mut self) {
        let pieces = &mut self.0;
        if let Some(place) = pieces.windows(2).position(|pair| pair[0].adjoins(&pair[1])) {
            let second = pieces.remove(place + 1);
            pieces[place] = pieces[place].joined(second);
        } else if let Some(shortest) = (0..pieces.len() - 1).min_by_key(|&it| pieces[it].period.length()) {
            pieces.remove(shortest);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Watch> + Clone {
        self.0.iter().copied()
    }

    /// The piece that reaches furthest.
    pub fn latest(&self) -> Option<Watch> {
        self.iter().max_by_key(|it| it.period.until)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn retain(&mut self, keeps: impl FnMut(&Watch) -> bool) {
        self.0.retain(keeps);
    }
}

impl Extend<Watch> for Watches {
    fn extend<I: IntoIterator<Item = Watch>>(&mut self, all: I) {
        all.into_iter().for_each(|it| self.add(it));
    }
}

#[test]
fn however_it_changes_a_watch_stays_short_loses_no_time_and_claims_no_more() {
    let piece = |tick: u64| Watch {
        is_current: !(tick / 7).is_multiple_of(5),
        missed_routers: (tick / 11 % 3) as u32,
        ..Watch::new(
            CellId::default(),
            Period { from: UnixMs(50 * tick), until: UnixMs(50 * tick + 50) },
            tick / 13,
        )
    };
    let mut watches = Watches::default();
    watches.extend((0..10_000).map(piece));
    assert!(watches.iter().count() <= MOST_PIECES);
    for told in (0..10_000).map(piece) {
        let kept = watches.iter().find(|it| it.period.hull(told.period) == it.period).unwrap();
        assert_eq!(kept.joined(told), kept);
    }
}
