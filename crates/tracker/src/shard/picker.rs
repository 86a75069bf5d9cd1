//! Counters by destination and class, which all routers share, and which pick the keys that are worth following.
//!
//! A key is picked at a fixed count. It is never picked by its rank or against a baseline, which a liar could raise
//! to hide a flood. Collisions and liars can only add, so they can only get more keys picked. Each class has its own
//! table, so that the common classes do not blur the rare ones, in which a few samples are a flood.

use floodwatch_model::shape::{CLASSES, Class};

use crate::chance::Digest;
use crate::prefetch::Wanted;
use crate::routers::MEMORY_MS;
use crate::sampling::{larger, smaller};

/// The recent count fades in this many seconds. A key is picked when that count reaches one.
pub const RECENT_S: f32 = 8.0;
const LASTING_S: f32 = MEMORY_MS as f32 / 1e3;

/// With this many counters for each count a second, collisions add 3% of the rate that picks a key.
const COUNTERS_PER_COUNT: f32 = 256.0;
/// Four of an amplifier's answers can be a flood, so one collision there can give twins different dates.
const SPARSER_FOR_AMPLIFIERS: f32 = 16.0;
/// A table that is larger than this has only as many as keep collisions from picking keys. Those seldom do if a count
/// takes many samples, so the counters for each count go by a sample's share of it.
const SMALL_TABLE: f32 = 65_536.0;
const COUNTERS_PER_SHARE: f32 = 400.0;
const LEAST_PER_COUNT: f32 = 48.0;
const FEWEST_COUNTERS: usize = 16;
/// Shares that should add up to one may fall short by this.
const ROUNDING: f32 = 1e-3;
/// How often a table is walked. Its unit grows by e^32 meanwhile, which a float can hold.
const RENEW_EVERY_S: u32 = 256;

/// No counter is touched to make it fade. Its table's unit grows instead (forward decay: Cormode and others, 2009).
#[derive(Clone, Copy, Default)]
struct Counter {
    recent: f32,
    lasting: f32,
}

impl Counter {
    const ONE: Self = Self { recent: 1.0, lasting: 1.0 };

    #[inline]
    fn with(self, other: Self, join: impl Fn(f32, f32) -> f32) -> Self {
        Self { recent: join(self.recent, other.recent), lasting: join(self.lasting, other.lasting) }
    }
}

/// It grows and shrinks with its traffic.
struct Table {
    counters: Vec<Counter>,
    /// The counters for each count a second, while it is small.
    sparseness: f32,
    /// What one count is now.
    unit: Counter,
    /// The counts of this second, and the counters that a large table needs for those.
    added: f32,
    needed: f32,
    /// The most counters that any second has wanted since it was last walked.
    most_wanted: f32,
}

impl Table {
    #[inline]
    fn place(&self, key: Digest) -> usize {
        key as usize & (self.counters.len() - 1)
    }

    #[inline]
    fn wanted(&self, small: f32) -> f32 {
        larger(smaller(self.added * self.sparseness, small), self.needed)
    }

    /// Beyond its `quota` of counters, it takes from the `spare` ones.
    #[cold]
    fn grow(&mut self, small: f32, quota: usize, spare: &mut usize) {
        while self.wanted(small) > self.counters.len() as f32 {
            let beyond_quota = (2 * self.counters.len()).saturating_sub(quota.max(self.counters.len()));
            let Some(left) = spare.checked_sub(beyond_quota) else { break };
            *spare = left;
            self.counters.extend_from_within(..);
        }
    }

    /// Sets its unit back to one, and gives back the room that a storm has left. No key's count is lowered by that.
    fn renew(&mut self) {
        let wanted = (2 * std::mem::take(&mut self.most_wanted) as usize).max(FEWEST_COUNTERS);
        let size = wanted.next_power_of_two().min(self.counters.len());
        let (kept, others) = self.counters.split_at_mut(size);
        for other in others.chunks(size) {
            kept.iter_mut().zip(other).for_each(|(own, &other)| *own = own.with(other, f32::max));
        }
        let unit = std::mem::replace(&mut self.unit, Counter::ONE);
        kept.iter_mut().for_each(|it| {
            *it = it.with(unit, |count, unit| if count > ROUNDING { count / unit } else { 0.0 })
        });
        self.counters.truncate(size);
        self.counters.shrink_to_fit();
    }
}

pub struct Picker {
    tables: [Table; CLASSES],
    /// Each class's even share of half of the counters.
    quota: usize,
    /// What is left of the other half.
    spare: usize,
    /// Its part of a [`SMALL_TABLE`].
    small: f32,
    second: u32,
}

impl Picker {
    /// It is one of so many, which share the memory.
    pub fn new(memory_bytes: usize, pickers: usize) -> Self {
        let table = |class| Table {
            sparseness: match class {
                Class::Amplified | Class::Tail => SPARSER_FOR_AMPLIFIERS * COUNTERS_PER_COUNT,
                _ => COUNTERS_PER_COUNT,
            },
            counters: vec![Counter::default(); FEWEST_COUNTERS],
            unit: Counter::ONE,
            added: 0.0,
            needed: 0.0,
            most_wanted: 0.0,
        };
        let spare = memory_bytes / pickers / 2 / size_of::<Counter>();
        Self {
            tables: Class::ALL.map(table),
            quota: spare / CLASSES,
            spare,
            small: SMALL_TABLE / pickers as f32,
            second: 0,
        }
    }

    pub fn set_second(&mut self, second: u32) {
        let growth = Counter { recent: RECENT_S.recip().exp(), lasting: LASTING_S.recip().exp() };
        while self.second < second {
            self.second += 1;
            for (turn, table) in (0..).zip(&mut self.tables) {
                table.unit = table.unit.with(growth, |unit, growth| unit * growth);
                (table.most_wanted, table.added, table.needed) =
                    (table.most_wanted.max(table.wanted(self.small)), 0.0, 0.0);
                if (self.second + turn).is_multiple_of(RENEW_EVERY_S) {
                    self.spare += table.counters.len().saturating_sub(self.quota);
                    table.renew();
                    self.spare -= table.counters.len().saturating_sub(self.quota);
                }
            }
        }
    }

    #[inline]
    pub fn prefetch(&self, key: Digest, class: Class, wanted: &mut Wanted) {
        let table = &self.tables[class as usize];
        wanted.line(table.counters.as_ptr().wrapping_add(table.place(key)));
    }

    /// Adds a sample that is `share` of the count, and returns the recent count if that is now one or more.
    #[inline(always)]
    pub fn add(&mut self, key: Digest, class: Class, share: f32) -> Option<f32> {
        let table = &mut self.tables[class as usize];
        table.added += share;
        table.needed += share * (share * COUNTERS_PER_SHARE).clamp(LEAST_PER_COUNT, COUNTERS_PER_COUNT);
        if table.wanted(self.small) > table.counters.len() as u32 as f32 {
            table.grow(self.small, self.quota, &mut self.spare);
        }
        let place = table.place(key);
        let counter = &mut table.counters[place];
        *counter = counter.with(table.unit, |count, unit| count + share * unit);
        (counter.recent >= (1.0 - ROUNDING) * table.unit.recent).then(|| counter.recent / table.unit.recent)
    }

    /// What a key has had before its last few seconds, in counts a second.
    pub fn usual_counts_per_s(&self, key: Digest, class: Class) -> f32 {
        let table = &self.tables[class as usize];
        let Counter { recent, lasting } =
            table.counters[table.place(key)].with(table.unit, |count, unit| count / unit);
        (lasting - recent).max(0.0) / self.watched_s()
    }

    /// Takes back the baseline of a key that is no longer followed.
    pub fn remember(&mut self, key: Digest, class: Class, counts_per_s: f32) {
        let remembered = counts_per_s * self.watched_s();
        let table = &mut self.tables[class as usize];
        let place = table.place(key);
        let lasting = &mut table.counters[place].lasting;
        *lasting = lasting.max(remembered * table.unit.lasting);
    }

    /// How much more time the lasting counts stand for than the recent ones.
    fn watched_s(&self) -> f32 {
        let [lasting_s, recent_s] =
            [LASTING_S, RECENT_S].map(|fade_s| -fade_s * (-(self.second as f32 + 1.0) / fade_s).exp_m1());
        lasting_s - recent_s
    }
}

#[test]
fn a_steady_key_keeps_its_rate_for_an_hour_and_a_storm_gives_its_room_back() {
    let mut picker = Picker::new(1 << 24, 1);
    let spare = picker.spare;
    (1..4000).for_each(|key| _ = picker.add(2 * key, Class::Syn, 0.4));
    assert!(picker.spare < spare);
    for second in 1..3600 {
        picker.set_second(second);
        assert_eq!(picker.add(1, Class::Syn, 0.1), None);
        assert!(second < 200 || (picker.usual_counts_per_s(1, Class::Syn) - 0.1).abs() < 0.01);
    }
    assert_eq!(picker.spare, spare);
}
