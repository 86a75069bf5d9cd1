//! Samples that a router chose but could not send, as when a flood meets its limit on samples a second.
//!
//! An agent should count them, but sFlow lets one that cannot detect drops report none. Then only the port's
//! pool of packets shows them, by growing faster than the samples account for.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::time::Mono;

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
    /// When the present window may end, and the counts at its start.
    window: (Mono, Sampler),
    /// For each of the last windows, how many samples were due for each that was made or said to be dropped.
    shortfalls: [f64; WINDOWS],
    /// The least of them, and at least 1.
    lasting: f64,
}

impl Samplers {
    /// How many samples this one stands for: 1, unless others were dropped.
    #[inline]
    pub fn stands_for(&mut self, now: Mono, sampler: Sampler, rate: u32) -> f64 {
        let has_room = self.0.len() < MAX_SAMPLERS;
        let Some(followed) = self.0.get_mut(&sampler.id) else {
            if has_room {
                let shortfalls = [1.0; WINDOWS];
                self.0.insert(
                    sampler.id,
                    Followed { latest: sampler, window: (now + WINDOW, sampler), shortfalls, lasting: 1.0 },
                );
            }
            return 1.0;
        };
        f64::from(1 + followed.declared(sampler, rate)) * followed.undeclared(now, sampler, rate)
    }
}

impl Followed {
    /// The drops just before this sample. Some agents repeat one count of drops on all their ports, so it
    /// is believed only as far as the pool bears it out.
    fn declared(&mut self, sampler: Sampler, rate: u32) -> u32 {
        let earlier = std::mem::replace(&mut self.latest, sampler);
        if sampler.drops == earlier.drops {
            return 0;
        }
        let due = growth(sampler.pool, earlier.pool).div_ceil(rate);
        growth(sampler.drops, earlier.drops).min(due.saturating_sub(1))
    }

    fn undeclared(&mut self, now: Mono, sampler: Sampler, rate: u32) -> f64 {
        let (ends, first) = self.window;
        if now >= ends && sampler.pool != first.pool {
            let due = f64::from(growth(sampler.pool, first.pool)) / f64::from(rate);
            let made = f64::from(growth(sampler.sequence, first.sequence));
            let known = made + f64::from(growth(sampler.drops, first.drops));
            self.shortfalls.rotate_left(1);
            // An agent that does not number its samples shows no shortfall.
            self.shortfalls[0] = if made > 0.0 { due / (known + DEVIATIONS * known.sqrt()) } else { 1.0 };
            self.window = (now + WINDOW, sampler);
            self.lasting = self.shortfalls.into_iter().fold(f64::MAX, f64::min).max(1.0);
        }
        self.lasting
    }
}

/// Of a counter that wraps. One that was reset has not grown.
fn growth(now: u32, then: u32) -> u32 {
    now.wrapping_sub(then).cast_signed().max(0).cast_unsigned()
}
