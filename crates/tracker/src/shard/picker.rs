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
/// The recent count is stored in these parts of one.
const PARTS: f32 = 16_384.0;
/// With this many counters for each count a second, collisions add 3% of the rate that picks a key.
const COUNTERS_PER_COUNT: f32 = 256.0;
const FEWEST_COUNTERS: usize = 16;

/// It fades only when it is touched, so nothing ever walks a table.
#[derive(Clone, Copy, Default)]
struct Counter {
    recent_parts: u16,
    /// The low bits of the second in which it was last touched.
    second: u16,
    lasting: f32,
}

impl Counter {
    /// The recent and the lasting count now. Squares of `1 / (1 + x / 2)` stand in for the exponential.
    #[inline]
    fn counts(self, second: u32) -> (f32, f32) {
        let idle_s = f32::from((second as u16).wrapping_sub(self.second));
        let [recent, lasting] = [RECENT_S, LASTING_S].map(|fade_s| (1.0 + idle_s * (0.5 / fade_s)).powi(-2));
        (f32::from(self.recent_parts) * (recent / PARTS), self.lasting * lasting)
    }

    #[inline]
    fn new(second: u32, recent: f32, lasting: f32) -> Self {
        Self { recent_parts: (recent * PARTS) as u16, second: second as u16, lasting }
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
    most_counters: usize,
    second: u32,
}

impl Picker {
    pub fn new(memory_bytes: usize) -> Self {
        let table = |_| Table { counters: vec![Counter::default(); FEWEST_COUNTERS], added_this_second: 0.0 };
        let most_counters = memory_bytes / CLASSES / size_of::<Counter>();
        Self { tables: std::array::from_fn(table), most_counters, second: 0 }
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
        while table.added_this_second * COUNTERS_PER_COUNT > table.counters.len() as f32
            && 2 * table.counters.len() <= self.most_counters
        {
            table.counters.extend_from_within(..);
        }
        let place = table.place(key);
        let (recent, lasting) = table.counters[place].counts(self.second);
        table.counters[place] = Counter::new(self.second, recent + share, lasting + share);
        Some(recent + share).filter(|&count| count >= 1.0 - 16.0 / PARTS)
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
        table.counters[place] = Counter::new(self.second, recent, lasting.max(remembered));
    }

    /// How much time the lasting counts stand for.
    fn watched_s(&self) -> f32 {
        -LASTING_S * (-(self.second as f32 + 1.0) / LASTING_S).exp_m1()
    }
}
