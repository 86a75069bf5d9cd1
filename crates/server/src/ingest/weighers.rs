//! The threads that run the judges' own trackers. Weighing a large cell takes many milliseconds, and neither its links nor
//! any collector's runs may wait for that.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};
use std::{io, thread};

use floodwatch_judge::Samples;
use floodwatch_model::names::RegionName;
use floodwatch_model::wire::DropReason;
use floodwatch_udp::Origin;
use parking_lot::Mutex;

use super::RHYTHM;
use super::reader::Shared;
use crate::input::Input;

/// Some tenths of a second of work. Senders repeat what is dropped.
const QUEUED_PAGES: usize = 8192;
/// So many pages are taken between two turns at most.
const PAGES_PER_TURN: usize = 2048;

pub struct Job {
    pub region: RegionName,
    pub samples: Samples,
    pub is_urgent: bool,
    pub answer_to: Option<Origin>,
}

/// A region is always weighed by the same thread, so that its runs reach the node in order.
pub struct Weighers(Vec<(SyncSender<Box<Job>>, SyncSender<()>)>);

/// Each thread's pages, and the calls that wake it before its next step.
pub struct Queues(Vec<(Receiver<Box<Job>>, Receiver<()>)>);

impl Weighers {
    pub fn new(count: usize) -> (Self, Queues) {
        let channels = |_| {
            let ((queue, jobs), (call, calls)) = (mpsc::sync_channel(QUEUED_PAGES), mpsc::sync_channel(1));
            ((queue, call), (jobs, calls))
        };
        let (senders, receivers) = (0..count).map(channels).unzip();
        (Self(senders), Queues(receivers))
    }

    pub fn queue(&self, job: Job) -> Result<(), DropReason> {
        let ((queue, call), is_urgent) = (&self.0[self.rank_of(&job.region)], job.is_urgent);
        queue.try_send(job.into()).or(Err(DropReason::Excess))?;
        if is_urgent {
            _ = call.try_send(());
        }
        Ok(())
    }

    fn rank_of(&self, region: &RegionName) -> usize {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(region) as usize % self.0.len()
    }
}

impl Queues {
    pub fn start(self, shared: &Arc<Shared>) -> io::Result<()> {
        self.0.into_iter().enumerate().try_for_each(|(rank, (jobs, calls))| {
            let (shared, builder) = (shared.clone(), thread::Builder::new().name(format!("weigher-{rank}")));
            builder.spawn(move || shared.keep_weighing(rank, &jobs, &calls)).map(drop)
        })
    }
}

impl Shared {
    fn keep_weighing(&self, rank: usize, jobs: &Receiver<Box<Job>>, calls: &Receiver<()>) {
        let (mut next_step, mut pressed) = (Instant::now(), Vec::new());
        loop {
            let wait =
                if pressed.is_empty() { next_step.duration_since(Instant::now()) } else { Duration::ZERO };
            _ = calls.recv_timeout(wait);
            let began = Instant::now();
            for job in jobs.try_iter().take(PAGES_PER_TURN) {
                let answer = |answer: &[u8]| self.answer(job.answer_to, answer);
                if let Err(reason) = job.samples.deliver(self.clock.now().mono, answer) {
                    self.metrics.dropped[reason as usize].inc();
                }
                pressed.extend((job.is_urgent && !pressed.contains(&job.region)).then_some(job.region));
            }
            let (is_step, turn_at) = (began >= next_step, Instant::now());
            next_step = if is_step { began + RHYTHM.step } else { next_step };
            pressed = self.weigh(|it| pressed.contains(it) || is_step && self.weighers.rank_of(it) == rank);
            // A large cell's turn costs much the same for one page as for many, so pages gather for as long as it took.
            if pressed.is_empty() {
                thread::sleep(turn_at.elapsed().clamp(RHYTHM.gather / 4, RHYTHM.step));
            }
        }
    }

    /// It holds no judge's lock while a tracker works. Gives the regions that have work left.
    fn weigh(&self, is_due: impl Fn(&RegionName) -> bool) -> Vec<RegionName> {
        let judges = self.judges.read();
        let due = judges.all().map(Mutex::lock).filter(|judge| is_due(&judge.assignment().region));
        let (turns, mut behind) = (Vec::from_iter(due.filter_map(|judge| judge.turn())), Vec::new());
        drop(judges);
        for turn in turns {
            let (weighed, judges) = (turn.weigh(self.clock.now().mono), self.judges.read());
            if let Some(mut judge) = judges.all().map(Mutex::lock).find(|judge| judge.awaits(&weighed)) {
                behind.extend(weighed.has_backlog.then(|| judge.assignment().region.clone()));
                if let Some(news) = judge.on_weighed(self.clock.now(), weighed) {
                    _ = self.inputs.blocking_send(Input::Tracked(news));
                }
            }
        }
        behind
    }
}
