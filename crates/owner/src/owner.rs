//! One group's tracker, on its stream's clock. Its work depends on the floods, so it takes its samples in turns.
//!
//! While it plays a backlog, what it finds is not news yet: a flood that it sees may have ended long ago. So it gives
//! nothing out, and vouches for no calm, until it has caught up.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use floodwatch_model::expected::ExpectedList;
use floodwatch_model::explain::GroupTrials;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Handover, NextLook, OwnerClock, RunIds, Versions, Watches};
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::widenings::ListStamp;
use floodwatch_stream::time::millis;
use floodwatch_stream::{Event, Playback, Stream, Summary, Told};
use floodwatch_tracker::{Decided, Haste, Report, Roster, Settings, Snapshot, Spread, Tracker};

use crate::baselines::Ages;
use crate::expected::{ExpectedFilter, Origin};
use crate::maintenance::Maintenance;
use crate::watcher::Watcher;

/// An owner's part of one version of the configuration.
#[derive(Clone)]
pub struct Charge {
    pub cell: CellId,
    /// The stream names a router by its place in here.
    pub roster: Roster,
    pub decided: Decided,
    pub version: u64,
    pub prefixes: Arc<PrefixList>,
    pub expected: ExpectedList,
    /// So many threads can weigh at once, if there is a `spread`.
    pub shards: usize,
    pub spread: Option<Spread>,
}

/// What an owner has for its outbox.
#[derive(Default)]
pub struct Findings {
    pub reports: Vec<Report>,
    pub watched: Watches,
    /// As of the end of these.
    pub next_look: NextLook,
}

impl Findings {
    pub fn append(&mut self, mut later: Self) {
        self.reports.append(&mut later.reports);
        self.watched.extend(later.watched.iter());
        self.next_look = later.next_look;
    }
}

pub struct Owner {
    /// None from when it is abandoned until the next revision.
    pub tracker: Option<Tracker>,
    playback: Playback,
    clock: OwnerClock,
    /// Unlike `clock`, it follows a wall clock that is set right. Expected traffic expires by it.
    wall_clock: OwnerClock,
    expected: ExpectedFilter,
    ids: RunIds,
    ages: Ages,
    maintenance: Maintenance,
    /// Whether it weighs the past, for a live owner that has missed it.
    is_replaying: bool,
    /// Whether a replay may yet teach it what has become normal in an outage.
    pub(crate) awaits_replay: bool,
    list: ListStamp,
    watcher: Watcher,
    watch_due: Mono,
    held: Findings,
}

impl Owner {
    /// It has no routers until it is revised.
    pub fn new(now: Mono, ids: RunIds, clock: OwnerClock) -> Self {
        Self {
            tracker: None,
            playback: Playback::new(now),
            clock,
            wall_clock: clock,
            expected: ExpectedFilter::default(),
            ids,
            ages: Ages::default(),
            maintenance: Maintenance::default(),
            is_replaying: false,
            awaits_replay: false,
            list: ListStamp::default(),
            watcher: Watcher::default(),
            watch_due: now,
            held: Findings::default(),
        }
    }

    /// The routers that stay keep all that is known of them. It must have weighed all that it was given, since their
    /// places change. `seed` must be secret.
    pub fn revise(&mut self, charge: Charge, seed: u64) {
        let Charge { cell, roster, decided, version, prefixes, expected, shards, spread } = charge;
        let tracker = self.tracker.get_or_insert_with(|| {
            self.ages.set_routers(&[]);
            let (roster, prefixes, memory_bytes) =
                (roster.clone(), prefixes.clone(), Tracker::DEFAULT_MEMORY_BYTES);
            Tracker::with_shards(
                Settings { cell, roster, prefixes, memory_bytes, seed, clock: self.clock },
                shards,
            )
        });
        tracker.set_groups(self.playback.clock(), &roster, decided);
        tracker.set_spread(spread);
        self.watcher.cell = cell;
        self.watcher.set_routers(roster.routers.len());
        self.ages.set_routers(&roster.routers);
        self.follow_maintenance();
        self.expected.set_roster(millis(self.playback.clock()), &roster);
        self.set_expected(&expected);
        self.set_prefixes(version, prefixes);
    }

    pub fn set_expected(&mut self, list: &ExpectedList) {
        self.expected.set_list(self.wall_clock.date(self.playback.clock()), list);
    }

    pub fn set_wall_clock(&mut self, now: Now) {
        self.wall_clock = OwnerClock::new(now);
    }

    pub fn set_prefixes(&mut self, version: u64, prefixes: Arc<PrefixList>) {
        self.expected.set_prefixes(prefixes.clone());
        self.list = ListStamp::of(version, &prefixes);
        self.watcher.set_config(self.playback.clock(), version);
        if let Some(tracker) = &mut self.tracker {
            tracker.set_prefixes(self.playback.clock(), prefixes);
            tracker.take_gained_routers().into_iter().for_each(|vantage| self.ages.ask_its_cell(vantage));
            // Notes do not number the maintenance that they tell of, so the fold holds each run against all of it.
            tracker.set_versions(Versions { config: version, maintenance: 0 });
        }
    }

    /// The prefix list that it goes by.
    pub fn list(&self) -> ListStamp {
        self.list
    }

    /// The routers at these places are read from senders whose lists lack addresses.
    pub(crate) fn on_stale_senders(&mut self, now: Mono, routers: &[usize]) {
        self.watcher.on_stale_senders(now, routers);
        if let Some(tracker) = &mut self.tracker {
            routers.iter().for_each(|&router| tracker.on_stale_list(now, router));
        }
    }

    /// It weighs the past, from baselines that were right at that time. It is never current.
    pub(crate) fn replay_from(&mut self, baselines: &Snapshot) {
        self.is_replaying = true;
        self.tracker.iter_mut().for_each(|tracker| tracker.restore(self.playback.clock(), baselines));
    }

    /// Takes these routers out of service, and brings all others back. They must be sorted.
    pub fn set_maintenance(&mut self, out: impl Iterator<Item = VantageId> + Clone) {
        if self.maintenance.set(millis(self.playback.clock()), out) {
            self.follow_maintenance();
        }
    }

    fn follow_maintenance(&mut self) {
        let (now, place_of) = (self.playback.clock(), |vantage| self.ages.place_of(vantage));
        self.tracker.iter_mut().for_each(|tracker| self.maintenance.apply(now, place_of, tracker));
        self.watcher.set_left_out(now, self.maintenance.all().filter(|&it| place_of(it).is_some()).collect());
    }

    /// A handover tells of the present, so keep it while the owner [is behind](Self::is_behind).
    pub fn adopt(&mut self, handover: &Handover) {
        self.tracker.iter_mut().for_each(|tracker| tracker.adopt(self.playback.clock(), handover));
    }

    /// Empties `stream`, for the next turns.
    pub fn take(&mut self, stream: &mut Stream) {
        self.playback.take(stream);
    }

    /// Begins a turn. `on_flooded` is given a cold link's place, and the packets that it has carried to victims.
    pub fn count(&mut self, now: Mono, mut on_flooded: impl FnMut(usize, f32)) {
        let Self { playback, tracker, expected, wall_clock, maintenance, .. } = self;
        let is_busy = tracker.as_ref().is_some_and(|it| it.has_backlog() || it.is_working());
        playback.turn(now, is_busy, |now, Told { router, event, .. }, samples, soon| {
            let Some(tracker) = tracker else { return };
            tracker.prefetch(soon);
            match event {
                Event::Delivery { summary, is_link_cold } => {
                    let origin = || Origin { now: millis(now), date: wall_clock.date(now), router, summary };
                    let samples = maintenance.in_service(router, samples);
                    let samples =
                        if expected.is_empty() { samples } else { expected.unexcused(origin(), samples) };
                    tracker.on_thinned(now, router, summary, samples);
                    if is_link_cold {
                        let to_victims = samples.iter().filter(|it| tracker.is_flooded(it.destination()));
                        on_flooded(router, to_victims.map(|sample| sample.packets()).sum());
                    }
                }
                Event::Coverage(coverage) => tracker.on_coverage(router, coverage),
                Event::Grown => tracker.make_cold(router),
            }
        });
        while let Some((tracker, (Origin { router, summary, .. }, sample))) =
            tracker.as_mut().zip(expected.pop_overdue())
        {
            tracker.on_thinned(playback.clock(), router, Summary { packets: 0.0, ..summary }, &[sample]);
        }
    }

    /// Ends the turn. None while it is behind.
    pub fn weigh(&mut self) -> Option<Findings> {
        let now = self.playback.clock();
        let is_tick = now >= self.watch_due;
        if is_tick {
            self.watch_due = now + TICK;
            self.date_baselines(now);
            if self.maintenance.has_leaving_routers() {
                self.follow_maintenance();
            }
        }
        let has_newest = self.has_newest_baselines(now);
        if let Some(tracker) = &mut self.tracker {
            let are_old = !has_newest && !self.is_replaying;
            tracker.set_old_baselines(are_old, are_old || self.awaits_replay);
            tracker.poll(now, &mut self.ids, |report| self.held.reports.push(report));
            if self.playback.is_behind() {
                tracker.help(&mut self.ids, |report| self.held.reports.push(report));
            }
            if !has_newest || !tracker.is_warm() || self.is_replaying {
                self.watcher.on_outdated(now);
            }
            if is_tick {
                self.watcher.poll(now, self.clock, tracker, &mut self.held.watched);
            }
            self.held.next_look =
                tracker.next_look().map_or(NextLook::Never, |at| NextLook::At(self.clock.date(at)));
        }
        (!self.is_behind()).then(|| std::mem::take(&mut self.held))
    }

    /// Drops its tracker, and reports that its floods are no longer heard here.
    pub fn abandon(&mut self) -> Findings {
        let findings = self.lapse();
        self.tracker = None;
        findings
    }

    /// Reports its active runs as unheard. They go on if it sees their floods again.
    pub fn lapse(&mut self) -> Findings {
        if let Some(tracker) = &mut self.tracker {
            tracker.abandon(self.playback.clock(), &mut self.ids, |report| self.held.reports.push(report));
        }
        Findings { next_look: NextLook::Never, ..std::mem::take(&mut self.held) }
    }

    /// It has weighed what had come by then. Those findings are out unless it [is behind](Self::is_behind).
    pub(crate) fn weighed_at(&self) -> Mono {
        self.watcher.weighed_at
    }

    /// Whether it is playing a backlog.
    pub fn is_behind(&self) -> bool {
        self.playback.is_behind()
    }

    /// Whether work is left for another turn at once.
    pub fn has_backlog(&self) -> bool {
        self.is_behind() || self.tracker.as_ref().is_some_and(Tracker::has_backlog)
    }

    /// As [`Tracker::unnamed_block`].
    pub fn unnamed_block(&self) -> Option<floodwatch_stream::prefix::Prefix> {
        self.tracker.as_ref()?.unnamed_block()
    }

    /// As [`Tracker::calm_until`].
    pub fn calm_until(&self) -> Option<Mono> {
        self.tracker.as_ref().filter(|_| !self.is_behind())?.calm_until()
    }

    /// Whether it gets anything to learn from.
    pub fn hears_any_router(&self) -> bool {
        self.are_heard().any(|is_heard| is_heard)
    }

    /// Empty while it hears no router, since it cannot tell then.
    pub fn explain(&self, address: IpAddr) -> Vec<GroupTrials> {
        self.tracker.iter().filter(|_| self.hears_any_router()).flat_map(|it| it.explain(address)).collect()
    }

    pub fn is_warm(&self) -> bool {
        self.tracker.as_ref().is_some_and(Tracker::is_warm)
    }

    pub fn haste(&self) -> Haste {
        self.tracker.as_ref().map_or(Haste::Calm, Tracker::haste)
    }

    /// How many samples overload has thinned out since the last call.
    pub fn take_thinned(&mut self) -> u64 {
        self.playback.take_thinned()
    }

    /// For each router that is not in maintenance, whether it is heard. A silence shows only after some seconds.
    fn are_heard(&self) -> impl Iterator<Item = bool> {
        let routers = self.tracker.iter().flat_map(|tracker| tracker.coverage(self.playback.clock()));
        routers.map(|(_, coverage, _)| coverage.is_heard())
    }

    /// Its baselines keep up while it hears most of its routers.
    fn date_baselines(&mut self, now: Mono) {
        if self.are_heard().map(|is_heard| if is_heard { 1 } else { -1 }).sum::<isize>() > 0 {
            let date = self.clock.date(now);
            let before = std::mem::replace(&mut self.ages.watched_until, date);
            if date.since(before) > LEASE {
                self.ages.interrupt(before);
            }
        }
    }
}

/// Its baselines. [`Tracker::begin_snapshot`] copies them.
impl Owner {
    /// How new they are, for each router. With no tracker they are as new as whatever is saved beside them.
    pub fn baseline_dates(&self, now: Mono) -> Vec<(VantageId, UnixMs)> {
        self.ages.dates(if self.tracker.is_some() { self.ages.watched_until } else { self.clock.date(now) })
    }

    /// Whether nobody's are newer.
    pub fn has_newest_baselines(&self, now: Mono) -> bool {
        self.clock.date(now).since(self.ages.watched_until) <= LEASE && self.ages.lacking().next().is_none()
    }

    /// The routers whose baselines the servers should be asked for, each with the date of those that it has.
    pub fn lacking_baselines(&self) -> Vec<(VantageId, UnixMs)> {
        self.ages.lacking().collect()
    }

    /// It has been offered all that the servers hold of this router.
    pub fn on_asked_for(&mut self, vantage: VantageId) {
        self.ages.set_current(vantage);
    }

    /// For the guards' owner: whether the router takes its cell's baselines, or else another guards' owner's.
    pub(crate) fn takes_baselines(&self, vantage: VantageId, are_cells: bool) -> bool {
        self.ages.takes(vantage, are_cells)
    }

    /// Gives the routers that take these baselines. `snapshot` is read only if there are any.
    pub fn offer(
        &mut self,
        dates: &[(VantageId, UnixMs)],
        snapshot: impl FnOnce() -> Option<Snapshot>,
    ) -> BTreeSet<VantageId> {
        let taken = self.ages.choose(dates);
        if let Some(tracker) = self.tracker.as_mut().filter(|_| !taken.is_empty())
            && let Some(snapshot) = snapshot()
        {
            tracker.restore(self.playback.clock(), &snapshot.of_routers(|vantage| taken.contains(&vantage)));
        }
        taken
    }

    /// Takes the baselines of the routers that a replay has heard to its end.
    pub(crate) fn learn_from(&mut self, replay: &Self) {
        let Some((own, other)) = self.tracker.as_mut().zip(replay.tracker.as_ref()) else { return };
        let heard = other.coverage(replay.playback.clock()).filter(|(_, coverage, _)| coverage.is_heard());
        let heard = BTreeSet::from_iter(heard.map(|(place, ..)| place));
        let is_heard = |vantage| replay.ages.place_of(vantage).is_some_and(|place| heard.contains(&place));
        own.restore(self.playback.clock(), &other.snapshot().of_routers(is_heard));
    }

    pub fn clock(&self) -> OwnerClock {
        self.clock
    }
}
