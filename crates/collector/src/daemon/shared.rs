//! What the daemon's threads share.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use floodwatch_config::Address;
use floodwatch_daemon::parts::Answer;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::time::Mono;
use floodwatch_udp::Datagram;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::early_exports::{EarlyExports, Export};
use super::forward::Batch;
use super::plan::Plan;
use super::revision::Revision;
use super::state::State;
use super::tap::Tap;
use super::turns::Turns;
use super::weighers::Weighers;
use super::{clock, deposits};
use crate::tracking::{Baselines, Collector};

const MOST_STRANGERS: usize = 256;

pub(super) struct Shared {
    /// A revision waits here for long work on the cells, where the readers do not queue behind it.
    turns: Turns,
    /// These two are read once for each batch of datagrams, and written together, once for each revision.
    pub(super) revision: RwLock<Revision>,
    collector: RwLock<Collector>,
    /// The revision's plan, but with the prefix list and the version in use, which may be later.
    plan: Mutex<Arc<Plan>>,
    pub(super) weighers: Weighers,
    /// A weigher wakes it if its cell can no longer wait for the next sweep.
    pub(super) first_reader: OnceLock<Thread>,
    /// What was on disk at the start, for as long as the collector has no routers to give it to.
    pub(super) unrestored: Mutex<Option<State>>,
    /// Some until it has had routers. Those that it loses later are no longer its own to watch.
    early_exports: Mutex<Option<EarlyExports>>,
    /// The last server that has asked this collector to get in touch.
    pub(super) inviter: Mutex<Option<Address>>,
    /// Datagrams from each of the first senders that no roster names, with its sFlow agent.
    pub(super) strangers: Mutex<BTreeMap<(IpAddr, Option<IpAddr>), u64>>,
    pub(super) strange_datagrams: AtomicU64,
    /// Datagrams, or captured packets, that found the socket full.
    pub(super) overflowed: AtomicU64,
    pub(super) forwarder: Option<SyncSender<Batch>>,
    /// Datagrams that found the forwarder behind.
    pub(super) unforwarded: AtomicU64,
    pub(super) tap: Option<Arc<dyn Tap>>,
}

/// The revision in use, and its cells. No other takes its place meanwhile.
pub(super) struct Cells<'a> {
    pub(super) revision: RwLockReadGuard<'a, Revision>,
    pub(super) collector: RwLockReadGuard<'a, Collector>,
    _turn: Option<RwLockReadGuard<'a, ()>>,
}

impl Cells<'_> {
    /// Takes the judges' answers. The readers call it every few milliseconds, so that no thread wakes for those.
    pub(super) fn step(&self) {
        let Self { revision, collector, .. } = self;
        for (judge, uplink) in revision.uplinks.iter().enumerate() {
            uplink.read_notes(|it| collector.on_answer(clock::now(), judge, it).is_ok());
        }
    }

    /// The longest that a cell goes between asking for notes.
    pub(super) fn note_period(&self) -> Duration {
        self.collector.note_period()
    }
}

impl Shared {
    pub(super) fn new(
        revision: Revision,
        collector: Collector,
        forwarder: Option<SyncSender<Batch>>,
        tap: Option<Arc<dyn Tap>>,
    ) -> Self {
        Self {
            turns: Turns::default(),
            plan: revision.plan.clone().into(),
            early_exports: (!revision.plan.has_routers() && tap.is_none()).then(EarlyExports::default).into(),
            revision: revision.into(),
            collector: collector.into(),
            weighers: Weighers::default(),
            first_reader: OnceLock::new(),
            unrestored: Mutex::default(),
            inviter: Mutex::default(),
            strangers: Mutex::default(),
            strange_datagrams: 0.into(),
            overflowed: 0.into(),
            forwarder,
            tap,
            unforwarded: 0.into(),
        }
    }

    pub(super) fn plan(&self) -> Arc<Plan> {
        self.plan.lock().clone()
    }

    pub(super) fn cells(&self) -> Cells<'_> {
        Cells { revision: self.revision.read(), collector: self.collector.read(), _turn: None }
    }

    /// For work that weighs, or may wait for a weigher.
    pub(super) fn cells_for_long(&self) -> Cells<'_> {
        let long_work = self.turns.long_work();
        Cells { _turn: Some(long_work), ..self.cells() }
    }

    /// For copies of baselines or samples. A revision waits for those without holding up the weighers.
    pub(super) fn cells_for_copying(&self) -> Cells<'_> {
        let copying = self.turns.copying();
        Cells { _turn: Some(copying), ..self.cells() }
    }

    /// A tracker takes a microsecond for each row that changes, and weighs nothing meanwhile. So a long change is taken
    /// in steps, with as much time between them.
    pub(super) fn approach(&self, running: &Plan, prefixes: &PrefixList) {
        for step in running.prefixes.steps_towards(prefixes, PrefixList::ROWS_IN_A_STEP) {
            let began = Instant::now();
            self.cells_for_long().collector.take_prefixes(running.version, &step.into());
            std::thread::sleep(began.elapsed());
        }
    }

    /// For a plan that differs in nothing else. False if it needs a revision of its own all the same.
    pub(super) fn take_prefixes_of(&self, plan: &Arc<Plan>) -> bool {
        let Cells { revision, collector, .. } = self.cells();
        if revision.plan.lacks_prefixes {
            return false;
        }
        collector.set_prefixes(plan.version, &plan.prefixes);
        *self.plan.lock() = plan.clone();
        true
    }

    /// Whether it brings the routers for which exports have been kept.
    pub(super) fn is_first(&self, next: &Revision) -> bool {
        next.plan.has_routers() && self.early_exports.lock().is_some()
    }

    /// Returns for how long traffic waited. `baselines` are for [the first](Self::is_first).
    pub(super) fn put_in_use(&self, mut next: Revision, baselines: &[Baselines]) -> Duration {
        if self.is_first(&next) {
            return self.put_first_in_use(next, baselines);
        }
        let prepared = self.cells_for_copying().collector.prepare(clock::now().mono, &next.tracking);
        let _no_long_work = self.turns.revising();
        let (began, mut current) = (Instant::now(), self.revision.write());
        let (mut collector, now) = (self.collector.write(), clock::now().mono);
        let remains = collector.switch_to(now, &next.tracking, prepared);
        self.restore_into(&collector, now, &next);
        *self.plan.lock() = next.plan.clone();
        std::mem::swap(&mut next, &mut current);
        drop((collector, current));
        let pause = began.elapsed();
        self.cells().collector.settle(now, remains);
        pause
    }

    fn put_first_in_use(&self, mut first: Revision, baselines: &[Baselines]) -> Duration {
        let _no_long_work = self.turns.revising();
        let (collector, reached) = self.catch_up(&first, baselines);
        let (began, mut current) = (Instant::now(), self.revision.write());
        let rest = self.early_exports.lock().take().unwrap_or_default();
        rest.play(&collector, &first.directory, reached, clock::now());
        *self.collector.write() = collector;
        *self.plan.lock() = first.plan.clone();
        std::mem::swap(&mut first, &mut current);
        began.elapsed()
    }

    /// Takes the collector away from the readers, gives it its first routers, and plays it what those have sent. The
    /// readers go on keeping exports meanwhile, so it gives the time that it has reached.
    fn catch_up(&self, first: &Revision, baselines: &[Baselines]) -> (Collector, Mono) {
        let stand_in = Collector::new(&self.revision.read().tracking, clock::now(), rand::random());
        let mut collector = std::mem::replace(&mut *self.collector.write(), stand_in);
        let take =
            || (self.early_exports.lock().replace(EarlyExports::default()).unwrap_or_default(), clock::now());
        let (mut exports, mut now) = take();
        let mut reached = exports.begin_playing(now.mono);
        collector.revise(reached, &first.tracking);
        self.restore_into(&collector, reached, first);
        deposits::take(&collector, reached, &[], baselines);
        loop {
            let played = exports.len();
            exports.play(&collector, &first.directory, reached, now);
            reached = now.mono;
            // It goes on for as long as it gains on the routers.
            if self.early_exports.lock().as_ref().is_none_or(|waiting| waiting.len() >= played) {
                return (collector, reached);
            }
            (exports, now) = take();
        }
    }

    /// Call it before that revision has had any traffic.
    pub(super) fn restore_into(&self, collector: &Collector, now: Mono, revision: &Revision) {
        let state = self.unrestored.lock().take_if(|_| revision.plan.has_routers());
        if let Some(tap) = self.tap.as_ref().filter(|_| revision.plan.has_routers()) {
            let routers: Vec<_> = revision.plan.cells.iter().flat_map(|cell| &cell.routers).collect();
            let saved = state.as_ref().map(State::templates).unwrap_or_default();
            collector.restore_templates(&tap.on_roster(now, &routers, saved));
        }
        state.into_iter().for_each(|state| state.restore(collector, now));
    }

    /// A datagram from no router of the roster.
    pub(super) fn on_stranger(
        &self,
        plan: &Plan,
        at: Mono,
        &Datagram { bytes: datagram, origin, .. }: &Datagram,
    ) {
        let exporter = origin.ip();
        if let Some((_, Answer::Invitation(server))) = Answer::open(datagram, &plan.key) {
            return *self.inviter.lock() = server.parse().ok();
        }
        if !plan.has_routers() || self.tap.is_some() {
            let export = || Export { exporter, port: origin.port(), at, bytes: datagram.into() };
            return self.early_exports.lock().iter_mut().for_each(|kept| kept.push(export()));
        }
        self.strange_datagrams.fetch_add(1, Relaxed);
        let (mut strangers, sender) =
            (self.strangers.lock(), (exporter, floodwatch_flow::agent_of(datagram)));
        if strangers.len() < MOST_STRANGERS || strangers.contains_key(&sender) {
            *strangers.entry(sender).or_default() += 1;
        }
    }
}
