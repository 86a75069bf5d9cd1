//! The machine's clocks, as a reader needs them.

use std::time::SystemTime;

use floodwatch_model::time::{Mono, Now};
use nix::time::ClockId;

/// `Instant` stands still while a laptop sleeps, which would stretch a lease, so this reads boot time.
pub fn now() -> Now {
    let since_boot = ClockId::CLOCK_BOOTTIME.now().expect("Linux has had this clock since 2.6.39");
    Now { wall: SystemTime::now().into(), mono: Mono(since_boot.into()) }
}
