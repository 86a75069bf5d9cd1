//! The threads on which shards work in a storm. They take the jobs of all cells in turn, a slice at a time.
//!
//! Only as many work at once as there are cores that the collector's other threads leave. A datagram that waits too long
//! is lost, and a weighing is only late. A lower priority is no cure, since a reader that meets a lock gives its core away.

use std::collections::VecDeque;
use std::sync::{Condvar, LazyLock, Mutex};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use floodwatch_tracker::{Job, Progress};
use nix::time::ClockId;

/// The other threads' load is a mean over this long. They work in bursts, so their number at one moment says little.
const LOAD_SPAN: Duration = Duration::from_millis(50);
/// They are left another core once they use this share of it.
const CLAIMED_SHARE: f64 = 0.25;

static CREW: LazyLock<Mutex<Crew>> = LazyLock::new(|| Crew::new().into());
static WANTED: Condvar = Condvar::new();
const NO_PANIC: &str = "a panic ends the process";

struct Crew {
    /// Each with the weigher that hands on its reports.
    jobs: VecDeque<(Job, Thread)>,
    threads: usize,
    working: usize,
    cores: usize,
    free_cores: usize,
    /// When that was worked out, the process's CPU time then, and the crew's since.
    measured_at: Instant,
    process_time: Duration,
    own_time: Duration,
}

/// The caller is woken whenever the job has named a flood.
pub(super) fn spread(job: Job) {
    let mut crew = CREW.lock().expect(NO_PANIC);
    crew.jobs.push_back((job, thread::current()));
    crew.call_another();
}

impl Crew {
    fn new() -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Self {
            jobs: VecDeque::new(),
            threads: 0,
            working: 0,
            cores,
            free_cores: free_cores(cores, 1.0),
            measured_at: Instant::now(),
            process_time: cpu_time(ClockId::CLOCK_PROCESS_CPUTIME_ID),
            own_time: Duration::ZERO,
        }
    }

    fn has_work_and_a_core(&self) -> bool {
        !self.jobs.is_empty() && self.working < self.free_cores
    }

    fn call_another(&mut self) {
        if self.has_work_and_a_core() && self.threads == self.working {
            let builder = thread::Builder::new().name(format!("crew-{}", self.threads));
            builder.spawn(keep_working).expect("a thread can be started");
            self.threads += 1;
        } else if self.has_work_and_a_core() {
            WANTED.notify_one();
        }
    }

    fn on_worked(&mut self, time: Duration) {
        self.own_time += time;
        let span = self.measured_at.elapsed();
        if span >= LOAD_SPAN {
            let before =
                std::mem::replace(&mut self.process_time, cpu_time(ClockId::CLOCK_PROCESS_CPUTIME_ID));
            let others = self.process_time.saturating_sub(before + std::mem::take(&mut self.own_time));
            self.free_cores = free_cores(self.cores, others.div_duration_f64(span));
            self.measured_at += span;
        }
    }
}

fn keep_working() {
    let (mut crew, mut used) = (CREW.lock().expect(NO_PANIC), Duration::ZERO);
    loop {
        crew = WANTED.wait_while(crew, |crew| !crew.has_work_and_a_core()).expect(NO_PANIC);
        let (mut job, weigher) = crew.jobs.pop_front().expect("there is work");
        crew.working += 1;
        crew.call_another();
        drop(crew);
        let Progress { has_named, has_more } = job();
        if has_named {
            weigher.unpark();
        }
        let before = std::mem::replace(&mut used, cpu_time(ClockId::CLOCK_THREAD_CPUTIME_ID));
        let unfinished = has_more.then_some((job, weigher));
        crew = CREW.lock().expect(NO_PANIC);
        crew.working -= 1;
        crew.jobs.extend(unfinished);
        crew.on_worked(used.saturating_sub(before));
    }
}

/// `load` is how many cores the other threads keep busy.
fn free_cores(cores: usize, load: f64) -> usize {
    cores.saturating_sub((load + 1.0 - CLAIMED_SHARE) as usize).max(1)
}

fn cpu_time(clock: ClockId) -> Duration {
    clock.now().map_or(Duration::ZERO, Duration::from)
}

#[test]
fn more_jobs_than_cores_all_get_their_slices_and_wake_their_caller() {
    let (done, all_done) = std::sync::mpsc::channel();
    for _ in 0..100 {
        let (done, mut left) = (done.clone(), 20);
        spread(Box::new(move || {
            left -= 1;
            done.send(()).unwrap();
            Progress { has_named: left == 10, has_more: left > 0 }
        }));
    }
    drop(done);
    thread::park();
    assert_eq!(all_done.iter().count(), 2000);
    assert_eq!(
        [(6, 0.2), (6, 0.3), (6, 2.2), (2, 3.0)].map(|(cores, load)| free_cores(cores, load)),
        [6, 5, 4, 1]
    );
}
