//! Gets the threads that carry verdicts a core sooner on a busy host.
//!
//! An alarm passes through about ten wake-ups, and each may wait out another thread's time slice. Since
//! Linux 6.12 a thread that asks for a short slice goes first when it wakes. It gets no more CPU time
//! for that, so it needs no privilege. Older kernels ignore the request.

use nix::libc::{self, sched_attr};

const SLICE_NS: u64 = 200_000;

/// Threads that the caller starts afterwards inherit it. Its policy and niceness stay as they are.
#[expect(unsafe_code, reason = "no library wraps these calls")]
pub fn wake_promptly() {
    // SAFETY: all zeros is a valid `sched_attr`, the kernel is told its size, and it outlives both calls.
    unsafe {
        let mut attributes: sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of::<sched_attr>(), 0) == 0 {
            attributes.sched_runtime = SLICE_NS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
