//! Counters by destination and class, shared by all the routers, which pick the keys worth following.
//!
//! A key is picked by a fixed count: never by rank or against a normal, which a liar could raise to hide a flood.
//! Collisions and liars can only add, so they can only get more keys picked. Each class has its own table, so that
//! the rare ones, in which a few samples are a flood, are not blurred by the common ones.

use branches::prefetch_read_data;
use floodwatch_model::claim::{CLASSES, Class};

/// The count that picks a key.
const PICK: u16 = 256;
pub const LEAST_SHARE: f32 = 1.0 / 32.0;
/// The recent count loses an eighth each second.
pub const RECENT_S: f32 = 8.0;
/// The lasting count loses a 32nd at every eighth second.
const LASTING_S: f32 = 256.0;
/// With this many counters for each count a second, collisions add 3% of the rate that picks a key.
const ROOM: usize = 256;
const LEAST: usize = 16;
const MOST: usize = 1 << 17;

#[derive(Clone, Copy, Default)]
struct Counter {
    recent: u16,
    lasting: u16,
}

/// It grows with its traffic.
struct Table {
    counters: Vec<Counter>,
    /// In this second.
    added: usize,
}

pub struct Counters {
    tables: [Table; CLASSES],
    seconds: u32,
    /// What [`Self::unseen_ms`] was before a restart.
    inherited_ms: u64,
}

impl Default for Counters {
    fn default() -> Self {
        let table = |_| Table { counters: vec![Counter::default(); LEAST], added: 0 };
        Self { tables: std::array::from_fn(table), seconds: 0, inherited_ms: 0 }
    }
}

impl Table {
    #[inline]
    fn place(&self, key: u64) -> usize {
        key as usize & (self.counters.len() - 1)
    }
}

impl Counters {
    #[inline]
    pub fn prefetch(&self, key: u64, class: Class) {
        let table = &self.tables[class as usize];
        prefetch_read_data::<_, 0>(&table.counters[table.place(key)]);
    }

    /// Whether the key is now above the count.
    #[inline]
    pub fn add(&mut self, key: u64, class: Class, share: f32) -> bool {
        let (table, amount) = (&mut self.tables[class as usize], (share * f32::from(PICK)) as u16);
        table.added += usize::from(amount);
        while table.added * ROOM > table.counters.len() * usize::from(PICK) && table.counters.len() < MOST {
            table.counters.extend_from_within(..);
        }
        let place = table.place(key);
        let counter = &mut table.counters[place];
        counter.recent = counter.recent.saturating_add(amount).min(2 * PICK);
        counter.lasting = counter.lasting.saturating_add(amount);
        counter.recent >= PICK
    }

    /// The normal of a key that has not been followed, in samples a second that are each `share` of the count.
    ///
    /// At any higher rate than the bound here it would have been picked before, so a liar can raise it no further.
    pub fn prior(&self, key: u64, class: Class, share: f32) -> f32 {
        let table = &self.tables[class as usize];
        let counter = table.counters[table.place(key)];
        let counts = f32::from(counter.lasting.saturating_sub(counter.recent)) / f32::from(PICK);
        (counts / self.watched_s()).min(1.0 / RECENT_S) / share
    }

    /// Takes back the normal of a key that is no longer followed, in counts a second.
    pub fn remember(&mut self, key: u64, class: Class, rate: f32) {
        let amount = (rate * self.watched_s() * f32::from(PICK)) as u16;
        let table = &mut self.tables[class as usize];
        let place = table.place(key);
        table.counters[place].lasting = table.counters[place].lasting.max(amount);
    }

    /// For how long a key that is picked now is known to have stayed under the count.
    pub fn unseen_ms(&self) -> u64 {
        self.inherited_ms + u64::from(self.seconds.saturating_sub(RECENT_S as u32)) * 1000
    }

    pub fn inherit(&mut self, unseen_ms: u64) {
        self.inherited_ms = unseen_ms;
    }

    /// How much time the lasting counts stand for.
    pub fn watched_s(&self) -> f32 {
        -LASTING_S * (-(self.seconds as f32 + 1.0) / LASTING_S).exp_m1()
    }

    pub fn on_second(&mut self) {
        self.seconds = self.seconds.saturating_add(1);
        let is_due = u16::from(self.seconds.is_multiple_of(8));
        for table in &mut self.tables {
            table.added = 0;
            for counter in &mut table.counters {
                counter.recent -= (counter.recent + 7) >> 3;
                counter.lasting -= is_due * ((counter.lasting >> 5) + u16::from(counter.lasting != 0));
            }
        }
    }
}
