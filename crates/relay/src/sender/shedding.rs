//! Makes room for more repeats while heavy loss keeps most records from every owner.
//!
//! Repeating some samples more often than others would make their destinations seem busier than they are. So the samples
//! whose destination does not recur are thinned instead, with known weights, and all that stays is repeated alike. It goes
//! by counts alone. The ring keeps every sample.
//!
//! journal/repeats-under-heavy-loss.md has what this gains and costs.

use floodwatch_model::shape::Class;
use floodwatch_stream::Survivor;
use floodwatch_stream::chance::{Dice, Digester, mix};
use floodwatch_stream::prefix::Prefix;
use floodwatch_stream::sampling::is_common;
use floodwatch_stream::time::{LONG_AGO, Ms};

/// In this long, the thinning changes by one step at most, and the counts lose a tenth.
const STEP_MS: Ms = 500;
/// After so many, the marks and the samples that recur take most of the room.
const MOST_DOUBLINGS: u8 = 4;
/// It sheds more while no owner has this share of the records, and less once one has twice as much.
const STARVED_SHARE: f32 = 1.0 / 3.0;
/// So many copies of a record get it through 95% loss nine times in ten.
const ENOUGH_COPIES: f32 = 45.0;
/// Silence is an outage, which no repeat can help, unless there has been heavy loss within this long.
const LOSSY_FOR_MS: Ms = 60_000;
/// From these faded counts of earlier samples of a class, a host, a narrow block and a wide block recur. A flood of a
/// common class needs many more samples than one of a rare class.
const RECURRING_RARE: [f32; 3] = [0.25, 2.0, 32.0];
const RECURRING_COMMON: [f32; 3] = [16.0, 32.0, 512.0];
/// Several times the keys of a busy router's 5 s. Keys that share a counter are only kept more often.
const COUNTERS_EACH: usize = 8192;
const MOST_COUNTERS: usize = 1 << 22;

pub struct Shedding {
    doublings: u8,
    stepped_at: Ms,
    lossy_until: Ms,
    /// They are there only while it sheds.
    counts: Vec<f32>,
    counters: usize,
    digester: Digester,
    dice: Dice,
}

impl Shedding {
    pub fn new(routers: usize, seed: u64) -> Self {
        Self {
            doublings: 0,
            stepped_at: LONG_AGO,
            lossy_until: LONG_AGO,
            counts: Vec::new(),
            counters: (COUNTERS_EACH * routers).min(MOST_COUNTERS).next_power_of_two(),
            digester: Digester { seed },
            dice: Dice { state: !seed },
        }
    }

    /// An ack has shown that most pages are lost, but not all.
    pub fn on_heavy_loss(&mut self) {
        self.lossy_until = self.stepped_at + LOSSY_FOR_MS;
    }

    /// `measure` gives the largest share of the held records that an owner has, and how many copies of each the budget
    /// has room for.
    pub fn poll(&mut self, now: Ms, measure: impl FnOnce() -> (f32, f32)) {
        if now < self.stepped_at + STEP_MS {
            return;
        }
        let (heard_share, copies) = measure();
        self.stepped_at = now;
        if heard_share > 2.0 * STARVED_SHARE {
            self.doublings /= 4;
        } else if heard_share < STARVED_SHARE && copies < ENOUGH_COPIES && now < self.lossy_until {
            (self.doublings, self.lossy_until) = (MOST_DOUBLINGS.min(self.doublings + 1), now + LOSSY_FOR_MS);
        }
        match self.is_on() {
            true => self.counts.resize(self.counters, 0.0),
            false => self.counts = Vec::new(),
        }
        self.counts.iter_mut().for_each(|count| *count = if *count > 0.1 { *count * 0.9 } else { 0.0 });
    }

    pub fn is_on(&self) -> bool {
        self.doublings > 0
    }

    /// Each chance follows only from the samples before, so no sum is biased.
    pub fn thin(&mut self, samples: &mut Vec<Survivor>) {
        samples.retain_mut(|sample| {
            if self.count(sample) {
                return true;
            }
            *sample = sample.doubled(self.doublings);
            self.dice.roll() * f32::from(1_u16 << self.doublings) < 1.0
        });
    }

    /// Says whether its destination recurs.
    fn count(&mut self, sample: &Survivor) -> bool {
        let (host, class) = (Prefix::host(sample.destination()), sample.entry.class);
        let narrow = Prefix::narrow_block(host.first());
        let least = if is_common(class) { RECURRING_COMMON } else { RECURRING_RARE };
        let keys = [host, narrow, host.widest_block()].into_iter().zip(least);
        // Downloads flood no block, and would keep most of a calm router's samples.
        let levels = if matches!(class, Class::Download | Class::Quic) { 1 } else { least.len() };
        keys.take(levels).fold(false, |recurs, (key, least)| {
            let digest = mix(self.digester.of(key), 0x9e37_79b9_7f4a_7c15 + 2 * class as u64);
            let count = &mut self.counts[digest as usize & (self.counters - 1)];
            std::mem::replace(count, *count + 1.0) >= least || recurs
        })
    }
}
