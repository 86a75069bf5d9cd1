//! Samples that a router chose but could not send, as when a flood meets its limit on samples a second.
//!
//! An agent should count them, but sFlow lets one that cannot detect drops report none. Then only the port's
//! pool of packets shows them, by growing faster than the samples account for.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::time::{Mono, TICK};

use crate::sflow::Sampler;

const MAX_SAMPLERS: usize = 1024;
/// Many agents update the pool only now and then, so it is compared over at least this long.
const WINDOW: Duration = Duration::from_millis(500);
/// A shortfall counts once it has lasted this many windows. A short burst touches two at most.
const WINDOWS: usize = 3;
/// Deviations of sampling noise that are not taken for a shortfall.
const DEVIATIONS: f64 = 3.0;

/// One agent's samplers.
#[derive(Default)]
pub struct Samplers(BTreeMap<u64, Followed>);

struct Followed {
    latest: Sampler,
    /// When the pool last grew, and whether that was at the latest sample.
    pool_grew: (Mono, bool),
    /// When the present window may end, and the counts at its start.
    window: (Mono, Sampler),
    /// The drops that were counted in this window.
    believed: f64,
    /// For each of the last windows, how many samples went uncounted for each that was made.
    shortfalls: [f64; WINDOWS],
    /// The least of them, and at least 0.
    lasting: f64,
}

impl Samplers {
    /// How many samples this one stands for: 1, unless others were dropped.
    #[inline]
    pub fn stands_for(&mut self, now: Mono, sampler: Sampler, rate: u32) -> f64 {
        let has_room = self.0.len() < MAX_SAMPLERS;
        let Some(followed) = self.0.get_mut(&sampler.id) else {
            if has_room {
                self.0.insert(sampler.id, Followed::new(now, sampler));
            }
            return 1.0;
        };
        1.0 + followed.declared(now, sampler, rate) + followed.undeclared(now, sampler, rate)
    }
}

impl Followed {
    fn new(now: Mono, latest: Sampler) -> Self {
        let (window, shortfalls) = ((now + WINDOW, latest), [0.0; WINDOWS]);
        Self { latest, pool_grew: (now, false), window, believed: 0.0, shortfalls, lasting: 0.0 }
    }

    /// The drops just before this sample. Some agents repeat one count of drops on all their ports, so it
    /// is believed only as far as the pool bears it out. What is not believed here shows as a shortfall.
    fn declared(&mut self, now: Mono, sampler: Sampler, rate: u32) -> f64 {
        let earlier = std::mem::replace(&mut self.latest, sampler);
        let (grew, at_latest) = self.pool_grew;
        self.pool_grew = if sampler.pool == earlier.pool { (grew, false) } else { (now, true) };
        // A pool that stood still for long would heap a lasting flood on one sample, as if it were a burst.
        if sampler.drops == earlier.drops || !at_latest && now.since(grew) > TICK {
            return 0.0;
        }
        let made = growth(sampler.sequence, earlier.sequence).max(1);
        let due = growth(sampler.pool, earlier.pool).div_ceil(rate);
        let dropped = f64::from(growth(sampler.drops, earlier.drops).min(due.saturating_sub(made)));
        self.believed += dropped;
        // Samples in lost datagrams have their share, which the timeline makes up for.
        dropped / f64::from(made)
    }

    fn undeclared(&mut self, now: Mono, sampler: Sampler, rate: u32) -> f64 {
        let (ends, first) = self.window;
        if now >= ends && sampler.pool != first.pool {
            let due = f64::from(growth(sampler.pool, first.pool)) / f64::from(rate);
            let made = f64::from(growth(sampler.sequence, first.sequence));
            let known = made + std::mem::take(&mut self.believed);
            let surely_due = due / (1.0 + DEVIATIONS / known.sqrt());
            self.shortfalls.rotate_left(1);
            // An agent that does not number its samples shows no shortfall.
            self.shortfalls[0] = if made > 0.0 { (surely_due - known) / made } else { 0.0 };
            self.window = (now + WINDOW, sampler);
            self.lasting = self.shortfalls.into_iter().fold(f64::MAX, f64::min).max(0.0);
        }
        self.lasting
    }
}

/// Of a counter that wraps. One that was reset has not grown.
fn growth(now: u32, then: u32) -> u32 {
    now.wrapping_sub(then).cast_signed().max(0).cast_unsigned()
}
