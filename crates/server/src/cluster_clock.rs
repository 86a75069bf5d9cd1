//! The judges' clock: the time that a majority of the members agree on, so that a server whose own clock is
//! wrong still hears its vantages. While there is no such time, it is the server's own.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use floodwatch_model::time::{Now, UnixMs};
use floodwatch_node::Time;

use crate::host::Clock;

/// The Unix time at which the monotonic clock read zero, or 0.
#[derive(Clone, Default)]
pub struct ClusterClock(Arc<AtomicU64>);

impl ClusterClock {
    pub fn set(&self, time: Time) {
        let origin = if time.is_known() { time.best - time.mono.0 } else { UnixMs(0) };
        self.0.store(origin.0, Ordering::Relaxed);
    }

    pub fn over(&self, own: Clock) -> Clock {
        let origin = self.0.clone();
        Clock::new(move || match (own.now(), origin.load(Ordering::Relaxed)) {
            (now, 0) => now,
            (now, origin) => Now { wall: UnixMs(origin) + now.mono.0, ..now },
        })
    }
}
