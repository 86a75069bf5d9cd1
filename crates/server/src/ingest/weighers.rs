//! The threads that run the judges' owners. Weighing a large cell takes many milliseconds, and neither its links nor any
//! collector's runs may wait for that.
//!
//! Each region has its own queue, and any free thread takes the region that has been due longest. One thread has a region
//! at a time, so its runs reach the node in order.

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem, thread};

use floodwatch_judge::{Owners, PageQueue, RelayedPage};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Mono;
use floodwatch_model::wire::DropReason;
use floodwatch_udp::Origin;
use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;

use super::RHYTHM;
use super::reader::Shared;
use crate::input::Input;

#[derive(Default)]
pub struct Weighers {
    regions: Mutex<FxHashMap<RegionName, RegionWork>>,
    calls: Condvar,
}

/// Where each sender's last page came from. Only the configuration's senders get here, so a fast hash is safe.
type Origins = FxHashMap<Sender, Origin>;

#[derive(Default)]
struct RegionWork {
    pages: PageQueue<Origin>,
    /// None until a reader's step has found its judge.
    owners: Option<Owners>,
    origins: Origins,
    due: Mono,
    /// A large cell's turn costs much the same for one page as for many, so pages gather for as long as the last took.
    rests_until: Mono,
    is_taken: bool,
}

impl RegionWork {
    fn next_turn(&self) -> Option<Mono> {
        (self.owners.is_some() && !self.is_taken).then_some(self.due.max(self.rests_until))
    }
}

impl Weighers {
    /// From now on these are the owners to be run. Of two for one region, the first counts.
    pub fn set_owners(&self, all: Vec<Owners>) {
        let mut regions = self.regions.lock();
        let before = regions.values().filter(|work| work.owners.is_some()).count();
        regions.values_mut().for_each(|work| work.owners = None);
        for owners in all {
            regions.entry(owners.region().clone()).or_default().owners.get_or_insert(owners);
        }
        regions.retain(|_, work| work.owners.is_some() || work.is_taken);
        if regions.values().filter(|work| work.owners.is_some()).count() > before {
            self.calls.notify_all();
        }
    }

    pub fn owners(&self) -> Vec<Owners> {
        self.regions.lock().values().filter_map(|work| work.owners.clone()).collect()
    }
}

impl Shared {
    pub fn start_weighers(self: &Arc<Self>, count: usize) -> io::Result<()> {
        (0..count).try_for_each(|rank| {
            let (shared, builder) = (self.clone(), thread::Builder::new().name(format!("weigher-{rank}")));
            builder.spawn(move || shared.keep_weighing(rank)).map(drop)
        })
    }

    /// Takes the pages of one sweep together, so that a weigher finds each sender's in order, and is woken once.
    pub fn queue(&self, pages: &mut Vec<(RelayedPage, Origin)>) {
        if pages.is_empty() {
            return;
        }
        let (now, mut regions) = (self.clock.now().mono, self.weighers.regions.lock());
        let (mut dropped, mut calls) = (0, 0);
        for (page, origin) in pages.drain(..) {
            let work = match regions.get_mut(page.region()) {
                Some(work) => work,
                None => regions.entry(page.region().clone()).or_default(),
            };
            if page.is_urgent() && work.due > now {
                work.due = now;
                calls += usize::from(work.next_turn().is_some());
            }
            dropped += work.pages.push(page, origin);
        }
        drop(regions);
        (0..calls).for_each(|_| _ = self.weighers.calls.notify_one());
        self.metrics.dropped[DropReason::Excess as usize].inc_by(dropped as u64);
    }

    /// An owner weighs nothing while it takes a revision's prefixes. So most of a long change is taken before, in steps
    /// with as much time between them.
    pub fn approach(&self, prefixes: &PrefixList) {
        let (running, all) = (self.judges.read().topology.prefixes().clone(), self.weighers.owners());
        if all.is_empty() {
            return;
        }
        for step in running.steps_towards(prefixes, PrefixList::ROWS_IN_A_STEP).map(Arc::new) {
            let began = self.clock.now();
            all.iter().for_each(|owners| owners.take_prefixes(began, &step));
            thread::sleep(self.clock.now().mono.since(began.mono));
        }
    }

    fn keep_weighing(&self, rank: usize) {
        let mut regions = self.weighers.regions.lock();
        loop {
            let now = self.clock.now().mono;
            let next =
                regions.values_mut().filter_map(|it| Some((it.next_turn()?, it))).min_by_key(|it| it.0);
            let due = next.as_ref().map_or(now + RHYTHM.step, |(due, _)| *due);
            let Some((_, work)) = next.filter(|_| due <= now) else {
                // As many threads as there are regions keep the time. The others wake only if they are called.
                match rank < regions.len() {
                    true => _ = self.weighers.calls.wait_for(&mut regions, due.since(now)),
                    false => self.weighers.calls.wait(&mut regions),
                }
                continue;
            };
            (work.is_taken, work.due) = (true, next_step(now));
            let (pages, mut origins) = (mem::take(&mut work.pages), mem::take(&mut work.origins));
            let owners = work.owners.clone().expect("it is due");
            drop(regions);
            self.deliver(pages, &mut origins);
            let (began, has_backlog, ended) =
                (self.clock.now().mono, self.weigh(&owners, &origins), self.clock.now().mono);
            regions = self.weighers.regions.lock();
            let work = regions.get_mut(owners.region()).expect("a region is kept while it is taken");
            (work.is_taken, work.origins) = (false, origins);
            match has_backlog {
                true => work.due = ended,
                false => work.rests_until = ended + ended.since(began).clamp(RHYTHM.gather / 4, RHYTHM.step),
            }
        }
    }

    fn deliver(&self, pages: PageQueue<Origin>, origins: &mut Origins) {
        let now = self.clock.now();
        for (page, origin) in pages.sorted() {
            let sender = page.sender();
            match page.deliver(now, |ack| self.answer(Some(origin), ack)) {
                Ok(()) => _ = origins.insert(sender, origin),
                Err(reason) => _ = self.metrics.dropped[reason as usize].inc(),
            }
        }
    }

    /// It holds no judge's lock while the owners work. Says whether they have work left.
    fn weigh(&self, owners: &Owners, origins: &Origins) -> bool {
        let recall = |sender, datagram: &[u8]| self.answer(origins.get(&sender).copied(), datagram);
        let mut turn = owners.weigh(self.clock.now(), recall);
        self.baselines.keep(owners.region(), mem::take(&mut turn.outcome.saved));
        self.metrics.thinned.inc_by(turn.outcome.thinned);
        let (has_backlog, judges) = (turn.outcome.has_backlog, self.judges.read());
        let judge = judges.judges_of(owners.region()).find(|judge| judge.awaits_turn(&turn));
        if let Some(mut judge) = judge
            && let Some(news) = judge.on_turn(self.clock.now(), turn)
        {
            _ = self.inputs.blocking_send(Input::Tracked(news));
        }
        has_backlog
    }
}

/// All regions' steps fall together, so that they share a wake-up.
fn next_step(now: Mono) -> Mono {
    now + (RHYTHM.step - Duration::from_nanos((now.0.as_nanos() % RHYTHM.step.as_nanos()) as u64))
}
