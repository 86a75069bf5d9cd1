//! The half of a cell that weighs: its tracker. Its work depends on the floods, so it takes its samples in turns.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Handover, OwnerClock, Period, Receipt, Run, RunId, RunIds, Versions};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::wire::note::Maintenance;
use floodwatch_model::wire::{self, Header, Kind};
use floodwatch_rule::trim::honest_most;
use floodwatch_tracker::{Duty, Forwarder, Haste, Outgoing, Report, Roster, Settings, Tracker, WeighedPage};
use parking_lot::Mutex;

use super::baselines::Knowledge;
use super::queue::{Event, Queue};
use super::{CellPlan, Plan};
use crate::channel::Channel;

/// What the weigher is told, apart from traffic.
pub(super) enum Notice {
    /// The watermarks were moved on at this time.
    Tick(Mono),
    Maintenance(Maintenance),
    /// The list of this version of the configuration.
    Prefixes(u64, Arc<PrefixList>),
    Receipt(RegionName, Receipt),
    Handover(Handover),
    Weighed(WeighedPage),
    TapeNotSaved,
}

pub(super) struct Weigher {
    /// None from when it is abandoned until the next revision.
    pub tracker: Option<Tracker>,
    /// False if the sender hears only a part of the cell, or is a lone vantage. The judges then decide.
    pub decides: bool,
    pub forwarder: Forwarder,
    /// In the order of the plan.
    pub routers: Vec<WatchedRouter>,
    pub clock: OwnerClock,
    /// The last time at which the tracker would have seen a flood.
    pub watched_until: UnixMs,
    /// The end of the last period that it has reported as watched.
    heard_until: UnixMs,
    /// These three pass between the halves, and are empty between turns.
    pub queue: Queue,
    pub notices: Vec<Notice>,
    /// The packets that cold links have carried to victims.
    pub flooded: Vec<(usize, f32)>,
    /// The runs that wait to learn their region.
    pub unplaced: BTreeMap<RunId, Run>,
    ids: RunIds,
    maintenance: BTreeSet<VantageId>,
}

#[derive(Clone, Copy)]
pub(super) struct WatchedRouter {
    pub vantage: VantageId,
    pub knowledge: Knowledge,
    /// How far its baselines reached before the last interruption.
    pub known_as_of: UnixMs,
    /// When its watermark last moved, if any of that time had arrived.
    heard_at: Option<Mono>,
}

/// What a turn has for the outboxes.
#[derive(Default)]
pub(super) struct Outcome {
    pub reports: Vec<Report>,
    pub watched: Vec<Period>,
    pub receipts: Vec<(RegionName, Receipt)>,
}

impl Weigher {
    /// It has no routers until it is revised.
    pub fn new(ids: RunIds, clock: OwnerClock, seed: u64) -> Self {
        Self {
            tracker: None,
            decides: false,
            forwarder: Forwarder::new(seed),
            routers: Vec::new(),
            clock,
            watched_until: UnixMs(0),
            heard_until: UnixMs(0),
            queue: Queue::default(),
            notices: Vec::new(),
            flooded: Vec::new(),
            unplaced: BTreeMap::new(),
            ids,
            maintenance: BTreeSet::new(),
        }
    }

    /// The routers that stay keep all that is known of them. A tracker that no longer decides must be abandoned first.
    pub fn revise(&mut self, now: Mono, plan: &Plan, cell: &CellPlan, seed: u64) {
        let roster = Roster { routers: cell.routers.clone(), tolerance: plan.tolerance };
        let (prefixes, memory_bytes, clock) =
            (plan.prefixes.clone(), Tracker::DEFAULT_MEMORY_BYTES, self.clock);
        let mut former = std::mem::take(&mut self.routers);
        let tracker = self.tracker.get_or_insert_with(|| {
            former.clear();
            self.forwarder = Forwarder::new(seed);
            Tracker::with_shards(
                Settings { cell: cell.id, roster: roster.clone(), prefixes, memory_bytes, seed, clock },
                plan.threads.count,
            )
        });
        self.decides = plan.decides(cell);
        let duty = if self.decides { Duty::Decide } else { Duty::Forward { cell_routers: cell.roster } };
        tracker.set_duty(&roster, duty);
        tracker.set_spread(plan.threads.spread);
        let router = |&vantage| match former.binary_search_by_key(&vantage, |it| it.vantage) {
            Ok(place) => former[place],
            Err(_) => WatchedRouter {
                vantage,
                knowledge: Knowledge::Interrupted,
                known_as_of: UnixMs(0),
                heard_at: None,
            },
        };
        self.routers = cell.routers.iter().map(router).collect();
        self.tracker.iter_mut().for_each(|tracker| tracker.set_maintenance(&self.maintenance));
        self.set_prefixes(now, plan.version, plan.prefixes.clone());
    }

    pub fn set_prefixes(&mut self, now: Mono, version: u64, prefixes: Arc<PrefixList>) {
        if let Some(tracker) = &mut self.tracker {
            tracker.set_prefixes(now, prefixes);
            // Notes do not number the maintenance that they tell of, so the fold holds each run against all of it.
            tracker.set_versions(Versions { config: version, maintenance: 0 });
        }
    }

    /// Weighs what has been handed over.
    pub fn turn(&mut self, now: Mono) -> Outcome {
        self.count(now);
        let mut outcome = Outcome::default();
        for notice in std::mem::take(&mut self.notices) {
            match notice {
                Notice::Tick(at) if let Some(heard_at) = self.most_heard_at() => {
                    outcome.watched.extend(Some(self.watch(at, heard_at)).filter(|_| self.decides))
                }
                Notice::Tick(_) => {}
                Notice::Maintenance(told) => {
                    told.update(&mut self.maintenance);
                    self.tracker.iter_mut().for_each(|tracker| tracker.set_maintenance(&self.maintenance));
                }
                Notice::Prefixes(version, prefixes) => self.set_prefixes(now, version, prefixes),
                Notice::Receipt(region, receipt) => outcome.receipts.push((region, receipt)),
                Notice::Handover(handover) => {
                    self.tracker.iter_mut().for_each(|it| self.forwarder.on_handover(it, &handover));
                    self.tracker.iter_mut().for_each(|it| it.adopt(now, &handover));
                }
                Notice::TapeNotSaved => self.forwarder.on_tape_not_saved(),
                Notice::Weighed(page) => {
                    self.tracker.iter_mut().for_each(|it| self.forwarder.on_answer(it, &page))
                }
            }
        }
        if let Some(tracker) = &mut self.tracker {
            tracker.poll(now, &mut self.ids, |report| outcome.reports.push(report));
        }
        outcome
    }

    pub fn count(&mut self, now: Mono) {
        let Self { queue, tracker, routers, flooded, .. } = self;
        queue.drain(|router, event, samples, soon| {
            let Some(tracker) = tracker else { return };
            tracker.prefetch(soon);
            match event {
                Event::Delivery { summary, is_link_cold, .. } => {
                    tracker.on_thinned(now, router, summary, samples);
                    if is_link_cold {
                        let to_victims = samples.iter().filter(|it| tracker.is_flooded(it.destination()));
                        flooded.push((router, to_victims.map(|sample| sample.packets()).sum()));
                    }
                }
                Event::Coverage(coverage) => {
                    routers[router].heard_at = (coverage.share > 0.0).then_some(now);
                    tracker.on_coverage(router, coverage);
                }
                Event::Grown => tracker.make_cold(router),
            }
        });
    }

    /// Sends the samples that the judges must weigh. Half of the burst is kept for new runs and new witnesses.
    pub fn forward(&mut self, now: Now, channel: &Mutex<Channel>, mut send: impl FnMut(&[u8])) {
        let Some(tracker) = &mut self.tracker else { return };
        let spare = channel.lock().spare.clone();
        let pages = spare.tokens(now.mono).saturating_sub(spare.size() / 2);
        self.forwarder.poll(
            now.mono,
            tracker,
            pages as usize,
            |Outgoing { body, is_urgent, asks_for_answer }| {
                let (mut channel, buffer) = (channel.lock(), &mut [0; wire::MAX_LEN]);
                channel.spare.spend(now.mono);
                buffer[wire::HEADER_LEN..][..body.len()].copy_from_slice(body);
                let header = Header {
                    is_urgent,
                    asks_for_note: asks_for_answer,
                    ..channel.header(Kind::Samples, now)
                };
                send(header.seal_in_place(&channel.key, buffer, body.len()));
            },
        );
    }

    /// Drops a tracker that decides, and reports that its floods are no longer heard here.
    pub fn abandon(&mut self, now: Mono) -> Outcome {
        let mut outcome = Outcome::default();
        if let Some(mut tracker) = self.tracker.take_if(|_| self.decides) {
            tracker.abandon(now, &mut self.ids, |report| outcome.reports.push(report));
        }
        outcome
    }

    pub fn calm_until(&self) -> Option<Mono> {
        self.tracker.as_ref()?.calm_until()
    }

    /// The judges weigh what is forwarded, so only they know how ripe it is.
    pub fn haste(&self) -> Haste {
        if !self.decides && self.tracker.as_ref().is_some_and(|it| self.forwarder.can_wait(it)) {
            return Haste::Calm;
        }
        let own = self.tracker.as_ref().map_or(Haste::Calm, Tracker::haste);
        if self.forwarder.risen_at().is_some() { own.max(Haste::Keen) } else { own }
    }

    pub fn has_backlog(&self) -> bool {
        self.tracker.as_ref().is_some_and(Tracker::has_backlog)
    }

    /// When most routers were last heard. None once they have been given up, which takes seconds.
    fn most_heard_at(&self) -> Option<Mono> {
        let serving = self.routers.iter().filter(|router| !self.maintenance.contains(&router.vantage));
        let minority = serving.clone().count() / 2;
        honest_most(serving.filter_map(|router| router.heard_at), minority).filter(|_| self.tracker.is_some())
    }

    /// Gives the time that has newly been watched.
    fn watch(&mut self, now: Mono, heard_at: Mono) -> Period {
        let (before, until) =
            (std::mem::replace(&mut self.watched_until, self.clock.date(now)), self.clock.date(heard_at));
        let from = std::mem::replace(&mut self.heard_until, until);
        if self.watched_until.since(before) <= LEASE {
            return Period { from: from.min(until), until };
        }
        // It has been stalled or deaf, and its twin may have learned more meanwhile.
        for router in self.routers.iter_mut().filter(|it| it.knowledge == Knowledge::Current) {
            (router.knowledge, router.known_as_of) = (Knowledge::Interrupted, router.known_as_of.max(before));
        }
        Period { from: until, until }
    }
}
