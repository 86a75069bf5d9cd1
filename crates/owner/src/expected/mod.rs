//! Keeps expected traffic from the tracker for as long as it is under its ceiling.
//!
//! So the tracker neither names nor learns it, and weighs the prefix's other traffic as if it were not there. Above the
//! ceiling all of it passes. Each cell and guard is added up without its f loudest routers, so liars cannot lift a row.
//! A router that passes the ceiling by itself loses the excuse for its own samples, which then show an unconfirmed flood.

mod meter;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::expected::{Expectation, ExpectedList, PacketTraits};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::ids::GuardId;
use floodwatch_model::time::UnixMs;
use floodwatch_stream::prefix::Prefix;
use floodwatch_stream::time::Ms;
use floodwatch_stream::{Summary, Survivor};
use floodwatch_tracker::{Roster, Tracker};

use self::meter::{Level, Load, Meter, has_stayed, period_for, window_of_rise};

const LATEST: Duration = Duration::from_millis(Tracker::LATEST_SAMPLE_MS as u64);
/// A row's routers are added up this often,
const REVIEW_EVERY_MS: Ms = 20;
/// and whenever it has excused as much as its ceiling gives in so many seconds, as it does in a flow cache's sweep.
const REVIEW_AFTER_S: f32 = 0.02;
/// Of each row's excused samples. No shape but a connection's needs more to be named.
const MOST_KEPT: usize = 256;

#[derive(Default)]
pub(crate) struct ExpectedFilter {
    list: ExpectedList,
    /// In the order of the list.
    rows: Vec<RowState>,
    /// None until the owner has been revised.
    roster: Option<Roster>,
    prefixes: Arc<PrefixList>,
    passed: Vec<Survivor>,
    overdue: Vec<(Origin, Survivor)>,
}

#[derive(Default)]
struct RowState {
    /// By the router's place in the roster.
    routers: BTreeMap<usize, RouterState>,
    level: Level,
    period_began: Ms,
    reviewed_at: Ms,
    excused_s: f32,
    /// The last samples that it has excused. If they turn out to begin a flood, that is named no later for it.
    excused: VecDeque<(Origin, Survivor)>,
}

struct RouterState {
    meter: Meter,
    /// A guard sees again what has entered through the other routers, so each is added up apart. None is the cell.
    guard: Option<GuardId>,
    liars: usize,
    level: Level,
}

/// Where some samples come from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub now: Ms,
    pub date: UnixMs,
    pub router: usize,
    pub summary: Summary,
}

impl ExpectedFilter {
    /// A row that stays as it is keeps its meters. One that is gone ends `now`, and still excuses the cached flows from before.
    pub fn set_list(&mut self, now: UnixMs, list: &ExpectedList) {
        let kept = BTreeSet::from_iter(list.rows().iter().map(Expectation::key));
        let gone =
            self.list.rows().iter().filter(|row| !kept.contains(&row.key()) && now < row.expires_ms + LATEST);
        let ended = Vec::from_iter(
            gone.map(|row| Expectation { expires_ms: row.expires_ms.min(now), ..row.clone() }),
        );
        let list = &if ended.is_empty() { list.clone() } else { [list.rows(), &ended].concat().into() };
        let keys = self.list.rows().iter().map(Expectation::key);
        let mut former = BTreeMap::from_iter(keys.zip(self.list.rows().iter().zip(self.rows.drain(..))));
        let state =
            |row: &Expectation| former.remove(&row.key()).filter(|(old, _)| *old == row).map(|it| it.1);
        self.rows = list.rows().iter().map(state).map(Option::unwrap_or_default).collect();
        self.list = list.clone();
    }

    /// Routers that change their places are measured anew. A row that is above its ceiling stays so meanwhile.
    pub fn set_roster(&mut self, now: Ms, roster: &Roster) {
        if self.roster.replace(roster.clone()).as_ref() != Some(roster) {
            for row in &mut self.rows {
                row.routers.clear();
                row.excused.clear();
                row.period_began = now;
            }
        }
    }

    pub fn set_prefixes(&mut self, prefixes: Arc<PrefixList>) {
        self.prefixes = prefixes;
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Those of one delivery's samples that the tracker must weigh.
    pub fn unexcused<'a>(&'a mut self, origin: Origin, samples: &'a [Survivor]) -> &'a [Survivor] {
        let Self { list, rows, roster, prefixes, passed, overdue } = self;
        let earliest = if origin.summary.is_slow { origin.date - LATEST } else { origin.date };
        let Some(roster) = roster.as_ref().filter(|_| list.stands_at(earliest)) else { return samples };
        passed.clear();
        passed.extend(samples.iter().filter(|sample| {
            let (entry, packets) = (&sample.entry, sample.packets());
            let traits = PacketTraits {
                class: entry.class,
                length: entry.length,
                source_port: entry.source_port,
                destination_port: entry.destination_port,
            };
            // A cached flow goes by the rows of its own time.
            let age = Duration::from_millis((origin.now - entry.passed_at()).max(0) as u64);
            list.find(earliest.max(origin.date - age), entry.destination, traits).is_none_or(|place| {
                let Expectation { ceiling_pps, ceiling_bps, .. } = list.rows()[place];
                let bits = packets * 8.0 * f32::from(entry.length);
                let load = [packets / ceiling_pps as f32, bits / ceiling_bps as f32];
                let new = || RouterState::new(roster, prefixes, origin.router, entry.destination);
                if rows[place].is_due(origin.now) {
                    rows[place].review(origin.now, overdue);
                }
                rows[place].passes(origin, sample, load, new)
            })
        }));
        passed
    }

    /// Samples that were excused, and have since turned out to be above their ceiling.
    #[inline]
    pub fn pop_overdue(&mut self) -> Option<(Origin, Survivor)> {
        self.overdue.pop()
    }
}

impl RouterState {
    fn new(roster: &Roster, prefixes: &PrefixList, router: usize, destination: u128) -> Self {
        let row = prefixes.longest(Prefix::host(destination).into());
        let guard =
            row.iter().flat_map(|row| &row.guards).find(|it| it.vantages.contains(&roster.routers[router]));
        Self {
            meter: Meter::default(),
            guard: guard.map(|guard| guard.id()),
            liars: roster.tolerance.liars(guard.map_or(roster.routers.len(), |guard| guard.vantages.len())),
            level: Level::Under,
        }
    }
}

impl RowState {
    fn passes(
        &mut self,
        origin: Origin,
        sample: &Survivor,
        load: Load,
        new: impl FnOnce() -> RouterState,
    ) -> bool {
        let own = self.routers.entry(origin.router).or_insert_with(new);
        own.meter.add((origin.now - sample.entry.passed_at()).max(0), load, origin.summary.is_slow);
        let passes = self.level != Level::Under || own.level != Level::Under;
        if !passes {
            self.excused_s += load[0].max(load[1]);
            self.excused.drain(..usize::from(self.excused.len() == MOST_KEPT));
            self.excused.push_back((origin, *sample));
        }
        passes
    }

    fn is_due(&self, now: Ms) -> bool {
        now - self.reviewed_at >= REVIEW_EVERY_MS || self.excused_s >= REVIEW_AFTER_S
    }

    /// If the row has risen above its ceiling, the samples that show that are `overdue` at the tracker.
    fn review(&mut self, now: Ms, overdue: &mut Vec<(Origin, Survivor)>) {
        let (left, length) = (Meter::decay_in(now - self.reviewed_at), now - self.period_began);
        let mut groups = BTreeMap::<_, (usize, Vec<&Meter>)>::new();
        self.routers.values_mut().for_each(|router| router.meter.decay(left));
        for RouterState { meter, guard, liars, .. } in self.routers.values() {
            groups.entry(*guard).or_insert((*liars, Vec::new())).1.push(meter);
        }
        let ends = groups.values().all(|(liars, meters)| length >= period_for(meters, *liars));
        let windows = groups.values().filter(|_| self.level == Level::Under);
        let window = windows.filter_map(|(liars, meters)| window_of_rise(meters, *liars)).min();
        if let Some(window) = window {
            overdue.extend(self.excused.drain(..).rev().filter(|(origin, _)| now - origin.now <= window));
        }
        let level = self.level.next(
            || window.is_some(),
            ends.then_some(|| groups.values().any(|(liars, meters)| has_stayed(meters, *liars, length))),
        );
        let has_fallen = |before, after| before != Level::Under && after == Level::Under;
        for RouterState { meter, level: own, .. } in self.routers.values_mut() {
            let next = own.next(
                || window_of_rise(&[meter], 0).is_some(),
                ends.then_some(|| has_stayed(&[meter], 0, length)),
            );
            if has_fallen(std::mem::replace(own, next), next) || has_fallen(self.level, level) {
                *meter = Meter::default();
            } else if ends {
                meter.end_period();
            }
        }
        self.period_began = if ends { now } else { self.period_began };
        (self.level, self.reviewed_at, self.excused_s) = (level, now, 0.0);
    }
}
