//! Gives freed memory back to the system.
//!
//! glibc keeps an arena for each thread, and an arena keeps every page that it has ever touched. Left
//! alone, a server's size creeps towards the sum of each thread's worst moment, such as the backlog after
//! a pause or the copy of a long history, though what it holds stays the same.

use std::time::Duration;
use std::{io, thread};

const TRIM_EVERY: Duration = Duration::from_secs(5);

pub fn keep_trimming() -> io::Result<()> {
    let trim = || {
        loop {
            thread::sleep(TRIM_EVERY);
            #[cfg(target_env = "gnu")]
            #[expect(unsafe_code, reason = "no library wraps it")]
            // SAFETY: it takes no pointer, locks each arena in turn, and touches only free chunks.
            unsafe {
                nix::libc::malloc_trim(0);
            }
        }
    };
    thread::Builder::new().name("trim".into()).spawn(trim).map(drop)
}
