//! How far a judge's trackers have come, which is as far as its senders' calm may count.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwatch_model::groups::{Guard, PrefixList};
use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_rule::trim::honest_most;
use rustc_hash::FxHashMap;

use crate::Assignment;
use crate::run_lease::RunLease;
use crate::weighing::Advance;

/// Every link report looks its router up, and a page lists routers in order. So this many lie together in memory.
const NEIGHBOURS: u32 = 32;

/// Their monotonic times, in nanoseconds.
type Neighbours = [u64; NEIGHBOURS as usize];

#[derive(Default)]
pub(crate) struct Reach {
    /// None stands for the guards that span cells.
    all: BTreeMap<Option<CellId>, Progress>,
    /// Every guard that the list has had, as of this version of it. They are only listed once they are needed.
    guards: Option<(Arc<PrefixList>, BTreeSet<Guard>)>,
    /// When the judge last looked at which rises it lacks, and since when those were too many.
    pub lack: (Mono, Option<UnixMs>),
    pub has_victims_to_come: bool,
    pub lease: Box<RunLease>,
}

#[derive(Default)]
struct Progress {
    weighed_until: Mono,
    forwarded_until: FxHashMap<u32, Neighbours>,
}

/// Up to when the rises of a cell's routers have arrived. It is quickest when asked in their order.
pub(crate) struct Arrivals<'a> {
    wall: UnixMs,
    mono_ns: u64,
    progress: Option<&'a Progress>,
    /// Those that were last looked up, and their key.
    near: (u32, Option<&'a Neighbours>),
}

impl<'a> Arrivals<'a> {
    pub fn new(reach: Option<&'a Reach>, now: Now, cell: CellId) -> Self {
        let progress = reach.and_then(|reach| reach.of(cell).next());
        Self { wall: now.wall, mono_ns: now.mono.0.as_nanos() as u64, progress, near: (u32::MAX, None) }
    }

    /// How far a router's calm counts while its sender has a key that rose at `risen_at`. Once that rise has arrived,
    /// one more lease may pass before the next of its pages must.
    #[inline]
    pub fn calm_until(&mut self, VantageId(number): VantageId, risen_at: UnixMs) -> UnixMs {
        let key = number / NEIGHBOURS;
        if self.near.0 != key {
            self.near = (key, self.progress.and_then(|it| it.forwarded_until.get(&key)));
        }
        let until_ns = self.near.1.map_or(0, |it| it[(number % NEIGHBOURS) as usize]);
        let until = UnixMs(self.wall.0.saturating_sub(self.mono_ns.saturating_sub(until_ns) / 1_000_000));
        if until >= risen_at { until + LEASE } else { until }
    }
}

impl Reach {
    /// There is one advance for each tracker.
    pub fn follow(&mut self, advances: Vec<Advance>) {
        self.all.retain(|cell, _| advances.binary_search_by_key(cell, |it| it.cell).is_ok());
        self.has_victims_to_come = advances.iter().any(|it| it.has_victims_to_come);
        for Advance { cell, weighed_until, forwarded_until, .. } in advances {
            let progress = self.all.entry(cell).or_default();
            progress.weighed_until = weighed_until;
            for (VantageId(number), until) in forwarded_until {
                progress.forwarded_until.entry(number / NEIGHBOURS).or_default()
                    [(number % NEIGHBOURS) as usize] = until.0.as_nanos() as u64;
            }
        }
    }

    pub fn forget_guards(&mut self) {
        self.guards = None;
    }

    /// Up to when all that has come from the cell has been weighed, and nothing is in doubt.
    pub fn weighed_until(&self, now: Mono, cell: CellId) -> Mono {
        self.of(cell).map(|it| it.weighed_until).fold(now, Mono::min)
    }

    fn of(&self, cell: CellId) -> impl Iterator<Item = &Progress> {
        [Some(cell), None].into_iter().filter_map(|key| self.all.get(&key))
    }

    /// Each of the routers has a time. Gives the first by which they are more of some cell or guard than may lie.
    pub fn could_confirm_since(
        &mut self,
        assignment: &Assignment,
        routers: &FxHashMap<VantageId, UnixMs>,
    ) -> Option<UnixMs> {
        if routers.is_empty() {
            return None;
        }
        let (listed, guards) = self.guards.get_or_insert_default();
        let former = std::mem::replace(listed, assignment.prefixes.clone());
        let differences = former.diff(listed);
        for guard in differences.iter().filter_map(|it| listed.get(it.net)).flat_map(|row| &row.guards) {
            if !guards.contains(guard) {
                guards.insert(guard.clone());
            }
        }
        let since = |members: &mut dyn ExactSizeIterator<Item = VantageId>| {
            let liars = assignment.tolerance.liars(members.len());
            honest_most(members.filter_map(|member| routers.get(&member)).map(Reverse), liars).map(|it| *it.0)
        };
        let cells =
            assignment.cells.iter().map(|cell| since(&mut cell.roster.iter().map(|seat| seat.vantage)));
        cells.chain(guards.iter().map(|guard| since(&mut guard.vantages.iter().copied()))).flatten().min()
    }
}
