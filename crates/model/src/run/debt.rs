//! Time that an owner has missed of some routers, and means to weigh from their senders' rings.
//!
//! The runs of that time may yet change an attack's dates and sizes. So its end waits for them, and its begin does not.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Period;
use crate::ids::CellId;
use crate::names::VantageId;
use crate::time::{LEASE, UnixMs};
use crate::wire::runs::encoded_len;

/// How many of its routers a debt names.
const MOST_NAMED: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Debt {
    /// As in a [`Watch`](super::Watch). None if the owner owes time in too many cells to list, so that it may be any.
    pub cell: Option<CellId>,
    /// Whether the senders are still unheard. The debt then has no end yet, and cannot be paid.
    pub is_away: bool,
    period: Period,
    /// How many routers it is of.
    pub routers: u32,
    /// The first of them, sorted.
    pub named: Vec<VantageId>,
}

impl Debt {
    pub fn new(
        cell: CellId,
        period: Period,
        is_away: bool,
        routers: impl IntoIterator<Item = VantageId>,
    ) -> Self {
        let period = Period { until: if is_away { period.from } else { period.until }, ..period };
        Self { cell: Some(cell), is_away, period, routers: 0, named: routers.into_iter().collect() }.counted()
    }

    pub fn period(&self) -> Period {
        Period { until: if self.is_away { UnixMs(u64::MAX) } else { self.period.until }, ..self.period }
    }

    fn counted(mut self) -> Self {
        self.named.sort_unstable();
        self.named.dedup();
        Self { routers: self.routers.max(self.named.len() as u32), ..self }
    }

    fn with_few_names(&self) -> Self {
        Self { named: self.named.iter().take(MOST_NAMED).copied().collect(), ..*self }
    }

    /// By how much their times differ. None unless both are of one cell, and both are away or neither is.
    fn distance(&self, other: &Self) -> Option<Duration> {
        let (one, next) = (self.period, other.period);
        let ms = one.from.0.abs_diff(next.from.0).max(one.until.0.abs_diff(next.until.0));
        ((self.cell, self.is_away) == (other.cell, other.is_away)).then(|| Duration::from_millis(ms))
    }

    /// Call [`Self::counted`] afterwards.
    fn absorb(&mut self, other: &Self) {
        self.period = self.period.hull(other.period);
        self.routers = self.routers.max(other.routers);
        self.named.extend(&other.named);
    }
}

/// All that one owner owes in one region. It fits any heartbeat: where there is too much to list, it claims more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Debts(Vec<Debt>);

impl Debts {
    /// The most that they take in a page.
    pub const MOST_BYTES: usize = 320;

    pub fn iter(&self) -> impl Iterator<Item = &Debt> + Clone {
        self.0.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn redated(mut self, redate: impl Fn(UnixMs) -> UnixMs) -> Self {
        self.0.iter_mut().for_each(|debt| debt.period = debt.period.map(&redate));
        self
    }
}

impl FromIterator<Debt> for Debts {
    /// Senders that were missed at about the same time share a debt. While the list is too long, "about" gets wider.
    fn from_iter<I: IntoIterator<Item = Debt>>(all: I) -> Self {
        let (mut all, mut near) = (Vec::from_iter(all), LEASE);
        all.sort();
        loop {
            all.dedup_by(|next, kept| {
                kept.distance(next).is_some_and(|it| it <= near).then(|| kept.absorb(next)).is_some()
            });
            all = all.into_iter().map(Debt::counted).collect();
            let listed = Self(all.iter().map(Debt::with_few_names).collect());
            if encoded_len(&listed) <= Self::MOST_BYTES {
                return listed;
            }
            match all.windows(2).filter_map(|pair| pair[0].distance(&pair[1])).min() {
                Some(nearest) => near = nearest.max(near.saturating_mul(2)),
                None => {
                    all.iter_mut().for_each(|debt| debt.cell = None);
                    all.sort();
                }
            }
        }
    }
}

/// An owner's debts as one of its heartbeats lists them. Heartbeats overtake each other, so each new list has a number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Owed {
    /// Zero until the owner has had a debt.
    pub number: u64,
    pub debts: Debts,
}

#[test]
fn any_number_of_debts_fit_a_heartbeat_and_lose_no_time_or_router() {
    for (cells, senders, apart_ms) in [(1, 3, 60_000), (1, 2000, 0), (3, 500, 7000), (200, 4, 1500)] {
        let debt = |(cell, sender): (u8, u32)| {
            let from = UnixMs(1_800_000_000_000 + apart_ms * u64::from(sender));
            let routers = [VantageId(u32::MAX - 10_000 * u32::from(cell) - sender)];
            Debt::new(CellId([cell; 8]), Period { from, until: from + LEASE }, sender % 3 == 0, routers)
        };
        let all = Vec::from_iter((0..cells).flat_map(|cell| (0..senders).map(move |it| debt((cell, it)))));
        let debts = Debts::from_iter(all.clone());
        assert!(encoded_len(&debts) <= Debts::MOST_BYTES);
        assert_eq!(debts.iter().map(|it| it.routers as usize).sum::<usize>(), all.len());
        assert!(senders > 3 || debts.iter().count() == 3, "those that fit stay apart");
        for told in all {
            let holds_it = |kept: &Debt| {
                kept.cell.is_none_or(|cell| told.cell == Some(cell))
                    && kept.is_away == told.is_away
                    && kept.period().hull(told.period()) == kept.period()
            };
            assert!(debts.iter().any(holds_it), "{told:?}");
        }
    }
}
