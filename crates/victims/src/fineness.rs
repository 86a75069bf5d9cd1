//! How much more finely the routers sample than they did while the normals were learned.
//!
//! A router's own normal is in packets, but the shared ones and those of each length are in samples.

use crate::classes::{FINEST, most};
use crate::routers::MEMORY_MS;

/// One router's samples for each packet.
#[derive(Clone, Copy, Default)]
pub struct Fineness {
    now: f32,
    /// It follows the first as slowly as a normal does.
    learned: f32,
}

impl Fineness {
    pub fn of(weight: f32) -> Self {
        let now = if weight > 0.0 { 1.0 / most(weight, FINEST) } else { 0.0 };
        Self { now, learned: now }
    }

    #[inline]
    pub fn on_sample(&mut self, weight: f32) {
        let new = Self::of(weight);
        if self.learned == 0.0 {
            *self = new;
        }
        self.now += (new.now - self.now) / 16.0;
    }

    pub fn on_second(&mut self, heard_ms: u64) {
        self.learned += (self.now - self.learned) * 1e3 / heard_ms.clamp(1000, MEMORY_MS) as f32;
    }
}

/// The most that more routers show than can be lying, and 1 at least.
pub fn growth(routers: impl ExactSizeIterator<Item = Fineness>, liars: usize) -> f32 {
    let liars = liars.min(routers.len().saturating_sub(1));
    let mut finer: Vec<_> = routers.filter(|it| it.now > it.learned).map(|it| it.now / it.learned).collect();
    if finer.len() > liars { *finer.select_nth_unstable_by(liars, |a, b| b.total_cmp(a)).1 } else { 1.0 }
}
