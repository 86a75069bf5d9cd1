//! What is remembered of a router's busy keys that have no room, so that a service is not taken for a flood when it
//! gets some, nor a flood for a service.
//!
//! Both bounds rest on that router's samples alone, so no liar can raise another's. Keys share the counts, which can
//! only add to a normal. Each router shares them out in its own way, so a key is seldom unlucky at several.

use floodwatch_model::claim::{Class, LONGEST_MS};
use serde::{Deserialize, Serialize};

use crate::classes::Care;
use crate::key::Key;
use crate::routers::{FOLD_MS, MEMORY_MS, Millis, PICKED_MS};

/// By then a key that had no room has been picked again, and has learned its normal.
const MISSED_MS: u64 = PICKED_MS + MEMORY_MS;
/// The counts that the routers of a tracker share evenly, and the least that each has.
const COUNTS_SHARED: usize = 1 << 22;
const COUNTS_EACH: usize = 2048;
/// What is left of a count after a second.
const KEPT: f32 = 1.0 - 1e3 / MEMORY_MS as f32;

/// A saved count is the top of its bits as a float, from this least one on. So it is good to an eighth.
const LEAST_SAVED: u32 = (1.0f32 / 128.0).to_bits();
const UNSAVED_BITS: u32 = 20;

/// The counts, as they outlast a restart.
#[derive(Serialize, Deserialize)]
pub struct Sketch {
    counts: Vec<u8>,
    weight: f32,
    seed: u64,
    watched_s: f32,
}

impl Sketch {
    pub fn is_sane(&self) -> bool {
        !self.counts.is_empty() && [self.weight, self.watched_s].iter().all(|it| (0.0..1e15).contains(it))
    }
}

pub struct Overrun {
    /// The first and last of the times at which a key had to go on trial, or lost its room.
    first: Millis,
    last: Millis,
    /// The most that it gave such a key, in this period of [`MISSED_MS`] and in the one before.
    busiest: [f32; 2],
    /// Its samples that no key has learned, as if it sampled one in `weight`. Each key and class has two places.
    counts: Box<[f32]>,
    weight: f32,
    seed: u64,
    /// How much time the counts stand for.
    watched_s: f32,
}

impl Overrun {
    /// For one of so many `routers`. `seed` must be secret, and its own.
    pub fn new(now: Millis, routers: usize, weight: f32, seed: u64) -> Self {
        let counts = vec![0.0; (COUNTS_SHARED / routers).max(COUNTS_EACH)].into();
        Self { first: now, last: now, busiest: [0.0; 2], counts, weight, seed, watched_s: 0.0 }
    }

    pub fn save(&self) -> Sketch {
        let byte = |count: &f32| {
            count.to_bits().saturating_sub(LEAST_SAVED).div_ceil(1 << UNSAVED_BITS).min(255) as u8
        };
        // The latest samples of a key that is followed are in neither the counts nor a normal.
        let watched_s = (self.watched_s - (u64::from(LONGEST_MS) + FOLD_MS) as f32 / 1e3).max(0.0);
        Sketch {
            counts: self.counts.iter().map(byte).collect(),
            weight: self.weight,
            seed: self.seed,
            watched_s,
        }
    }

    /// The keys that are taken up `now` may have waited for their room too.
    pub fn restore(&mut self, now: Millis, saved: &Sketch) {
        let count = |&byte: &u8| f32::from_bits(LEAST_SAVED + (u32::from(byte) << UNSAVED_BITS));
        self.counts = saved.counts.iter().map(count).collect();
        (self.weight, self.seed, self.watched_s) = (saved.weight, saved.seed, saved.watched_s);
        if self.watched_until(0).is_some() {
            self.first = now;
        }
    }

    /// There is no room for a key to which it gave `counts` a second, of the count that picks one.
    pub fn on_refused(&mut self, now: Millis, counts: f32) {
        if self.last / MISSED_MS != now / MISSED_MS {
            self.busiest = [0.0, self.busiest[0]];
        }
        (self.last, self.busiest[0]) = (now, self.busiest[0].max(counts));
    }

    pub fn is_over(&self, now: Millis) -> bool {
        now >= self.last + MISSED_MS
    }

    pub fn on_second(&mut self, is_heard: bool) {
        let fade = |count: f32| if count < 0.01 { 0.0 } else { count * KEPT };
        self.counts.iter_mut().for_each(|count| *count = fade(*count));
        self.watched_s = fade(self.watched_s) + f32::from(is_heard);
    }

    pub fn add(&mut self, key: Key, class: Class, care: &Care, packets: f32) {
        let samples = packets / care.thinned(self.weight, key.is_host());
        self.places(key, class).into_iter().for_each(|place| self.counts[place] += samples);
    }

    fn places(&self, key: Key, class: Class) -> [usize; 2] {
        let digest = key.digest(self.seed.wrapping_add(class as u64));
        [digest >> 32, digest & u64::from(u32::MAX)]
            .map(|half| ((half * self.counts.len() as u64) >> 32) as usize)
    }

    /// Whether a key that was `picked` then may have been busy before, with no room for its normal.
    pub fn has_missed(&self, picked: Millis, now: Millis) -> bool {
        now < picked + MEMORY_MS && (self.first..self.last + PICKED_MS).contains(&picked)
    }

    /// The most that any normal which it has missed can be, in counts a second. Busier keys are picked sooner, so
    /// one far above this is no service that had no room.
    pub fn busiest(&self) -> f32 {
        self.busiest[0].max(self.busiest[1])
    }

    /// Whether the key has had under `rate` samples a second. False while it is too soon to tell.
    pub fn is_under(&self, key: Key, class: Class, rate: f32) -> bool {
        self.watched_until(0).is_some_and(|seconds| self.count(key, class) < rate * seconds)
    }

    /// The most packets a second that the key had until it was picked, `age_ms` ago. None if too little was watched.
    pub fn most_pps(&self, key: Key, class: Class, care: &Care, age_ms: u64) -> Option<f32> {
        Some(
            (self.count(key, class) + 1.0) * care.thinned(self.weight, key.is_host())
                / self.watched_until(age_ms)?,
        )
    }

    fn count(&self, key: Key, class: Class) -> f32 {
        let [one, other] = self.places(key, class).map(|place| self.counts[place]);
        one.min(other)
    }

    /// The seconds from before that which the counts stand for.
    fn watched_until(&self, age_ms: u64) -> Option<f32> {
        let left = KEPT.powi(age_ms.div_ceil(1000) as i32);
        let seconds = self.watched_s - (1.0 - left) / (1.0 - KEPT);
        (seconds >= left * PICKED_MS as f32 / 1e3).then_some(seconds)
    }
}
