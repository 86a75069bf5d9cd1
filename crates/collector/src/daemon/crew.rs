//! The threads that help a cell's weigher in a storm. They are started when the first storm comes.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use floodwatch_tracker::Job;

/// How many threads are at work on datagrams.
static READERS: AtomicUsize = AtomicUsize::new(0);

/// No crew takes this thread's core meanwhile. A datagram that waits too long is lost, and a weighing is only late.
pub(super) fn with_own_core(read: impl FnOnce()) {
    READERS.fetch_add(1, Relaxed);
    read();
    READERS.fetch_sub(1, Relaxed);
}

/// Each weigher has its own crew, so the kernel shares the cores fairly between two storms.
pub(super) fn spread(jobs: Vec<Job>) {
    thread_local! {
        static CREW: std::cell::OnceCell<rayon::ThreadPool> = const { std::cell::OnceCell::new() };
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
            (READERS.load(Relaxed)..helpers).for_each(|_| scope.spawn(|_| work()));
            work();
        })
    });
}
