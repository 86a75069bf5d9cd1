//! Traffic is timed by the monotonic clock, so a step of the wall clock changes stamps but no count.

use std::time::SystemTime;

use floodwatch_model::time::{Mono, Now};
use floodwatch_runs::MachineBoot;
use nix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy)]
pub(super) struct Reading {
    wall: SystemTime,
    pub(super) now: Now,
}

/// The wall clock comes first, so a pause between the two makes every report older, and none fresher.
pub(super) fn read() -> Reading {
    let wall = SystemTime::now();
    // It runs on while the machine is suspended.
    let mono = clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has this clock");
    Reading { wall, now: Now { wall: wall.into(), mono: Mono(mono.into()) } }
}

/// By the clocks that time a collector's traffic.
pub fn now() -> Now {
    read().now
}

/// None where `/proc` is hidden.
pub(super) fn machine_boot() -> Option<MachineBoot> {
    let id = std::fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    Some(MachineBoot(u64::from_le_bytes(*blake3::hash(&id).as_bytes().first_chunk()?)))
}

impl Reading {
    /// When a datagram arrived, from the kernel's stamp. One that waited out a stall is as old as it is.
    pub(super) fn arrival(&self, stamp: Option<SystemTime>) -> Mono {
        let waited = stamp.and_then(|stamp| self.wall.duration_since(stamp).ok()).unwrap_or_default();
        Mono(self.now.mono.0.saturating_sub(waited))
    }
}
