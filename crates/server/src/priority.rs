//! Ranks a server's threads, so that those which carry verdicts get a core first on a busy host.
//!
//! An alarm passes through about ten wake-ups, and each may wait out another thread's time slice. Since
//! Linux 6.12 a thread that asks for a short slice goes first when it wakes. It gets no more CPU time
//! for that, so it needs no privilege. Older kernels ignore the request. Nor does a thread need one to be nicer.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Barrier};

use nix::libc::{self, sched_attr};
use tokio::runtime::{Builder, Runtime};

const THIS_THREAD: u32 = 0;
const SLICE_NS: u64 = 200_000;
/// Such a thread has a third of another's claim on a busy core. With less, a lock that it holds would hold others up.
const NICER_BY: i32 = 5;

/// Threads that the caller starts afterwards inherit it. Its policy and niceness stay as they are.
pub fn wake_promptly() {
    change(THIS_THREAD, |attributes| attributes.sched_runtime = SLICE_NS);
}

/// For a thread that no alarm waits for. It cannot be undone.
pub fn give_way() {
    // By the main thread's, since this one may have inherited the niceness of a thread that has given way.
    change(std::process::id(), |attributes| {
        (attributes.sched_runtime, attributes.sched_nice) = (0, attributes.sched_nice + NICER_BY);
    });
}

/// A runtime whose workers keep the caller's rank, and whose threads for blocking work give way.
pub fn runtime(name: &str, workers: usize) -> io::Result<Runtime> {
    let (started, barrier) = (AtomicUsize::new(0), Arc::new(Barrier::new(workers + 1)));
    let all_started = barrier.clone();
    let on_start = move || match started.fetch_add(1, Ordering::Relaxed) < workers {
        true => _ = barrier.wait(),
        false => give_way(),
    };
    let mut builder = Builder::new_multi_thread();
    let runtime =
        builder.worker_threads(workers).thread_name(name).on_thread_start(on_start).enable_all().build()?;
    all_started.wait();
    Ok(runtime)
}

/// Gives this thread the attributes of the thread `from`, edited.
#[expect(unsafe_code, reason = "no library wraps these calls")]
fn change(from: u32, edit: impl FnOnce(&mut sched_attr)) {
    // SAFETY: all zeros is a valid `sched_attr`, the kernel is told its size, and it outlives both calls.
    unsafe {
        let mut attributes: sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, from, &raw mut attributes, size_of::<sched_attr>(), 0) == 0
        {
            edit(&mut attributes);
            libc::syscall(libc::SYS_sched_setattr, THIS_THREAD, &raw const attributes, 0);
        }
    }
}
