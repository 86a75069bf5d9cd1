//! Counters by destination and class, which all routers share, and which pick the keys that are worth following.
//!
//! A key is picked at a fixed count. It is never picked by its rank or against a baseline, which a liar could raise
//! to hide a flood. Collisions and liars can only add, so they can only get more keys picked. Each class has its own
//! table, so that the common classes do not blur the rare ones, in which a few samples are a flood.

use branches::prefetch_read_data;
use floodwatch_model::claim::{CLASSES, Class};

use crate::chance::Digest;
use crate::routers::MEMORY_MS;

/// The recent count fades in this many seconds. A key is picked when that count reaches one.
pub const RECENT_S: f32 = 8.0;
const LASTING_S: f32 = MEMORY_MS as f32 / 1e3;

/// With this many counters for each count a second, collisions add 3% of the rate that picks a key.
const COUNTERS_PER_COUNT: f32 = 256.0;
const FEWEST_COUNTERS: usize = 16;
/// Shares that should add up to one may fall short by this.
const ROUNDING: f32 = 1e-3;

/// It fades only when it is touched, so nothing ever walks a table.
#[derive(Clone, Copy, Default)]
struct Counter {
    recent: f32,
    lasting: f32,
    /// The second in which it was last touched.
    second: u32,
}

impl Counter {
    /// The recent and the lasting count now. Squares of `1 / (1 + x / 2)` stand in for the exponential.
    #[inline]
    fn counts(self, second: u32) -> (f32, f32) {
        let idle_s = (second - self.second) as f32;
        let [recent, lasting] = [RECENT_S, LASTING_S].map(|fade_s| (1.0 + idle_s * (0.5 / fade_s)).powi(-2));
        (self.recent * recent, self.lasting * lasting)
    }
}

/// It grows with its traffic.
struct Table {
    counters: Vec<Counter>,
    added_this_second: f32,
}

impl Table {
    #[inline]
    fn place(&self, key: Digest) -> usize {
        key as usize & (self.counters.len() - 1)
    }
}

pub struct Picker {
    tables: [Table; CLASSES],
    /// Each class's even share of half of the counters.
    quota: usize,
    /// What is left of the other half.
    spare: usize,
    second: u32,
}

impl Picker {
    pub fn new(memory_bytes: usize) -> Self {
        let table = |_| Table { counters: vec![Counter::default(); FEWEST_COUNTERS], added_this_second: 0.0 };
        let spare = memory_bytes / 2 / size_of::<Counter>();
        Self { tables: std::array::from_fn(table), quota: spare / CLASSES, spare, second: 0 }
    }

    pub fn set_second(&mut self, second: u32) {
        if std::mem::replace(&mut self.second, second) != second {
            self.tables.iter_mut().for_each(|table| table.added_this_second = 0.0);
        }
    }

    #[inline]
    pub fn prefetch(&self, key: Digest, class: Class) {
        let table = &self.tables[class as usize];
        prefetch_read_data::<_, 0>(&table.counters[table.place(key)]);
    }

    /// Adds a sample that is `share` of the count, and returns the recent count if that is now one or more.
    #[inline]
    pub fn add(&mut self, key: Digest, class: Class, share: f32) -> Option<f32> {
        let table = &mut self.tables[class as usize];
        table.added_this_second += share;
        while table.added_this_second * COUNTERS_PER_COUNT > table.counters.len() as f32 {
            let beyond_quota = if 2 * table.counters.len() > self.quota { table.counters.len() } else { 0 };
            let Some(spare) = self.spare.checked_sub(beyond_quota) else { break };
            self.spare = spare;
            table.counters.extend_from_within(..);
        }
        let place = table.place(key);
        let (recent, lasting) = table.counters[place].counts(self.second);
        table.counters[place] =
            Counter { recent: recent + share, lasting: lasting + share, second: self.second };
        Some(recent + share).filter(|&count| count >= 1.0 - ROUNDING)
    }

    /// What a key has had before its last few seconds, in counts a second.
    pub fn usual_counts_per_s(&self, key: Digest, class: Class) -> f32 {
        let table = &self.tables[class as usize];
        let (recent, lasting) = table.counters[table.place(key)].counts(self.second);
        (lasting - recent).max(0.0) / self.watched_s()
    }

    /// Takes back the baseline of a key that is no longer followed.
    pub fn remember(&mut self, key: Digest, class: Class, counts_per_s: f32) {
        let remembered = counts_per_s * self.watched_s();
        let table = &mut self.tables[class as usize];
        let place = table.place(key);
        let (recent, lasting) = table.counters[place].counts(self.second);
        table.counters[place] = Counter { recent, lasting: lasting.max(remembered), second: self.second };
    }

    /// How much time the lasting counts stand for.
    fn watched_s(&self) -> f32 {
        -LASTING_S * (-(self.second as f32 + 1.0) / LASTING_S).exp_m1()
    }
}
