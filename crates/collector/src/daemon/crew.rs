//! The threads that help a cell's weigher in a storm. They are started when the first storm comes.

/// Each weigher has its own crew, so the kernel shares the cores fairly between two storms.
pub(super) fn spread(jobs: Vec<Box<dyn FnOnce() + Send + '_>>) {
    thread_local! {
        static CREW: std::cell::OnceCell<rayon::ThreadPool> = const { std::cell::OnceCell::new() };
    }
    let (helpers, jobs) = (jobs.len() - 1, parking_lot::Mutex::new(jobs));
    let work = || std::iter::from_fn(|| jobs.lock().pop()).for_each(|job| job());
    let start = || {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(helpers);
        builder.thread_name(|rank| format!("crew-{rank}")).build().expect("threads can be started")
    };
    CREW.with(|crew| {
        crew.get_or_init(start).in_place_scope(|scope| {
            (0..helpers).for_each(|_| scope.spawn(|_| work()));
            work();
        })
    });
}
