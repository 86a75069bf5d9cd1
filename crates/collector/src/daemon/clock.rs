//! Traffic is timed by the monotonic clock, so a step of the wall clock changes stamps but no count.

use std::ops::Range;
use std::time::{Duration, SystemTime};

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

/// Notices that a time daemon slews the monotonic clock forward. Every router's datagrams then seem to fall behind.
#[derive(Default)]
pub(super) struct Slew {
    /// The latest readings of the clock that is slewed, and of the bare crystal.
    latest: Option<[Duration; 2]>,
}

impl Slew {
    /// What the clock has gained since the last call, if that is more than a correction of its frequency.
    pub(super) fn gain(&mut self) -> Option<Duration> {
        let read = |clock| Duration::from(clock_gettime(clock).expect("Linux has this clock"));
        let [before, slewed, after] =
            [ClockId::CLOCK_MONOTONIC_RAW, ClockId::CLOCK_MONOTONIC, ClockId::CLOCK_MONOTONIC_RAW].map(read);
        self.on_reading(slewed, before..after)
    }

    /// The crystal is read on both sides, so that a pause between the readings is never taken for a gain.
    fn on_reading(&mut self, slewed: Duration, crystal: Range<Duration>) -> Option<Duration> {
        let [slewed_then, crystal_then] = self.latest.replace([slewed, crystal.start])?;
        let elapsed = crystal.end - crystal_then;
        // The kernel corrects a frequency by one part in 2,000 at most.
        (slewed - slewed_then).checked_sub(elapsed).filter(|&gain| gain > elapsed / 1000)
    }
}

#[test]
fn only_a_forward_slew_is_a_gain() {
    let (mut slew, ms) = (Slew::default(), Duration::from_millis);
    let mut gain = |slewed, before, after| slew.on_reading(ms(slewed), ms(before)..ms(after));
    assert_eq!([gain(5000, 0, 0), gain(6080, 1000, 1000)], [None, Some(ms(80))]);
    // A slew back, a pause on either side of the reading, and a correction of the frequency.
    assert_eq!([gain(7000, 2000, 2000), gain(8500, 3000, 3500), gain(9500, 4500, 5000)], [None; 3]);
    assert_eq!(gain(19_505, 14_500, 14_500), None);
}
