//! The threads that help a cell's weigher in a storm. They are started when the first storm comes.

use std::cell::{Cell, OnceCell};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use floodwatch_tracker::Job;

/// The readers' load is a mean over this long. They work in bursts, so their number at one moment says little.
const LOAD_SPAN: Duration = Duration::from_millis(50);

/// For how long threads have been at work on datagrams, all together.
static READ_NANOS: AtomicU64 = AtomicU64::new(0);

/// Crews leave the readers as many cores as those keep busy. A datagram that waits too long is lost, and a weighing is
/// only late.
pub(super) fn with_own_core(read: impl FnOnce()) {
    let began = Instant::now();
    read();
    READ_NANOS.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
}

/// How many whole cores the readers have lately kept busy.
fn cores_of_readers() -> usize {
    thread_local! {
        static LAST: Cell<(Instant, u64, usize)> = Cell::new((Instant::now(), READ_NANOS.load(Relaxed), 0));
    }
    let (since, before, _) = LAST.get();
    let (span, nanos) = (since.elapsed(), READ_NANOS.load(Relaxed));
    if span >= LOAD_SPAN {
        LAST.set((since + span, nanos, (u128::from(nanos - before) / span.as_nanos()) as usize));
    }
    LAST.get().2
}

/// Each weigher has its own crew, so the kernel shares the cores fairly between two storms.
pub(super) fn spread(jobs: Vec<Job>) {
    thread_local! {
        static CREW: OnceCell<rayon::ThreadPool> = const { OnceCell::new() };
    }
    let (helpers, jobs) = (jobs.len() - 1, parking_lot::Mutex::new(jobs));
    let unfinished = AtomicUsize::new(helpers + 1);
    let work = || {
        let mut busy = Vec::new();
        for mut job in std::iter::from_fn(|| jobs.lock().pop()) {
            busy.extend(job().then_some(job));
            unfinished.fetch_sub(1, Relaxed);
        }
        busy.iter_mut().for_each(|job| while unfinished.load(Relaxed) > 0 && job() {});
    };
    let start = || {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(helpers);
        builder.thread_name(|rank| format!("crew-{rank}")).build().expect("threads can be started")
    };
    CREW.with(|crew| {
        crew.get_or_init(start).in_place_scope(|scope| {
            (cores_of_readers()..helpers).for_each(|_| scope.spawn(|_| work()));
            work();
        })
    });
}
