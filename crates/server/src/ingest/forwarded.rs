//! The threads that run the judges' own trackers. Weighing a large cell takes many milliseconds, and neither its links nor
//! any collector's runs may wait for that.
//!
//! Each region has its own queue, and any free thread takes the region that has been due longest. One thread has a region
//! at a time, so its runs reach the node in order.

use std::collections::HashMap;
use std::sync::Arc;
use std::{io, thread};

use floodwatch_judge::{SampleQueue, Samples, Turn};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Mono;
use floodwatch_model::wire::DropReason;
use floodwatch_udp::Origin;
use parking_lot::{Condvar, Mutex};

use super::RHYTHM;
use super::reader::Shared;
use crate::input::Input;

type Pages = Mutex<SampleQueue<Option<Origin>>>;

pub struct Job {
    pub region: RegionName,
    pub samples: Samples,
    pub is_urgent: bool,
    pub answer_to: Option<Origin>,
}

#[derive(Default)]
pub struct Weighers {
    regions: Mutex<HashMap<RegionName, RegionWork>>,
    calls: Condvar,
}

#[derive(Default)]
struct RegionWork {
    pages: Arc<Pages>,
    /// None until a reader's step has found its judge.
    turn: Option<Turn>,
    due: Mono,
    /// A large cell's turn costs much the same for one page as for many, so pages gather for as long as the last took.
    rests_until: Mono,
    is_taken: bool,
}

impl RegionWork {
    fn next_turn(&self) -> Option<Mono> {
        (self.turn.is_some() && !self.is_taken).then_some(self.due.max(self.rests_until))
    }
}

impl Weighers {
    /// From now on these are the trackers to be weighed. Of two for one region, the first counts.
    pub fn set_turns(&self, turns: Vec<Turn>) {
        let mut regions = self.regions.lock();
        regions.values_mut().for_each(|work| work.turn = None);
        for turn in turns {
            let work = regions.entry(turn.region().clone()).or_default();
            work.turn.get_or_insert(turn);
        }
        regions.retain(|_, work| work.turn.is_some() || work.is_taken);
    }
}

impl Shared {
    pub fn start_forwarded(self: &Arc<Self>, count: usize) -> io::Result<()> {
        (0..count).try_for_each(|rank| {
            let (shared, builder) = (self.clone(), thread::Builder::new().name(format!("weigher-{rank}")));
            builder.spawn(move || shared.keep_forwarded()).map(drop)
        })
    }

    pub fn queue_forwarded(&self, now: Mono, Job { region, samples, is_urgent, answer_to }: Job) {
        let pages = self.forwarded.regions.lock().entry(region.clone()).or_default().pages.clone();
        let dropped = pages.lock().push(now, samples, answer_to, |busy| self.answer(answer_to, busy));
        self.metrics.dropped[DropReason::Excess as usize].inc_by(dropped as u64);
        if is_urgent
            && let Some(work) = self.forwarded.regions.lock().get_mut(&region).filter(|it| it.due > now)
        {
            work.due = now;
            work.next_turn().inspect(|_| _ = self.forwarded.calls.notify_one());
        }
    }

    /// A revision stops all judges while their trackers take its prefixes. So most of a long change is taken before, in
    /// steps with as much time between them.
    pub fn approach_forwarded(&self, prefixes: &PrefixList) {
        let running = self.judges.read().topology.prefixes().clone();
        let mut turns =
            Vec::from_iter(self.forwarded.regions.lock().values().filter_map(|it| it.turn.clone()));
        turns.retain(Turn::has_trackers);
        if turns.is_empty() {
            return;
        }
        for step in running.steps_towards(prefixes, PrefixList::ROWS_IN_A_STEP).map(Arc::new) {
            let began = self.clock.now().mono;
            turns.iter().for_each(|turn| turn.take_prefixes(&step));
            thread::sleep(self.clock.now().mono.since(began));
        }
    }

    fn keep_forwarded(&self) {
        let mut regions = self.forwarded.regions.lock();
        loop {
            let now = self.clock.now().mono;
            let next =
                regions.values_mut().filter_map(|it| Some((it.next_turn()?, it))).min_by_key(|it| it.0);
            let due = next.as_ref().map_or(now + RHYTHM.step, |(due, _)| *due);
            let Some((_, work)) = next.filter(|_| due <= now) else {
                self.forwarded.calls.wait_for(&mut regions, due.since(now));
                continue;
            };
            (work.is_taken, work.due) = (true, next_step(now));
            let (pages, turn) = (work.pages.clone(), work.turn.clone().expect("it is due"));
            drop(regions);
            let region = turn.region().clone();
            self.deliver_forwarded(&pages, now);
            let (began, has_backlog, ended) =
                (self.clock.now().mono, self.weigh_forwarded(turn, &pages), self.clock.now().mono);
            regions = self.forwarded.regions.lock();
            let work = regions.get_mut(&region).expect("a region is kept while it is taken");
            work.is_taken = false;
            match has_backlog {
                true => work.due = ended,
                false => work.rests_until = ended + ended.since(began).clamp(RHYTHM.gather / 4, RHYTHM.step),
            }
        }
    }

    fn deliver_forwarded(&self, pages: &Pages, came_by: Mono) {
        loop {
            let now = self.clock.now().mono;
            let Some((samples, answer_to)) = pages.lock().pop(now, came_by) else { return };
            if let Err(reason) = samples.deliver(now, |answer| self.answer(answer_to, answer)) {
                self.metrics.dropped[reason as usize].inc();
            }
        }
    }

    /// It holds no judge's lock while the trackers work. Says whether they have work left.
    fn weigh_forwarded(&self, turn: Turn, pages: &Pages) -> bool {
        let now = self.clock.now().mono;
        let taken_until = pages.lock().taken_until(now);
        let (weighed, judges) = (turn.weigh(now, taken_until), self.judges.read());
        let has_backlog = weighed.has_backlog;
        let judge = judges.judges_of(weighed.region()).find(|judge| judge.awaits(&weighed));
        if let Some(mut judge) = judge
            && let Some(news) = judge.on_weighed(self.clock.now(), weighed)
        {
            _ = self.inputs.blocking_send(Input::Tracked(news));
        }
        has_backlog
    }
}

/// All regions' steps fall together, so that they share a wake-up.
fn next_step(now: Mono) -> Mono {
    now + (RHYTHM.step - std::time::Duration::from_nanos((now.0.as_nanos() % RHYTHM.step.as_nanos()) as u64))
}
