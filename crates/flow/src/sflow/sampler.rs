//! What one port's samples stand for, by its own running counts.
//!
//! The stated rate is believed unless the pool refutes it. Samples that were lost on the way, or dropped at
//! the router's limit, are added to those that came. An agent may drop without saying so, and then only a
//! pool that lastingly outgrows the samples shows it.

use super::wire::FlowSample;
use crate::timing::{MILLISECOND, Micros, SECOND, TICK, seconds};

/// A higher rate needs the pool's word.
const MAX_PLAIN_RATE: u32 = 1 << 17;
/// A shortfall counts once it has lasted `WINDOWS` windows. A short burst touches two at most.
const WINDOW: Micros = 100 * MILLISECOND;
const WINDOWS: usize = 3;
const WINDOW_SAMPLES: f32 = 16.0;
/// Deviations of sampling noise that are not taken for a shortfall.
const DEVIATIONS: f32 = 3.0;

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub sequence: u32,
    pub pool: u32,
    pub drops: u32,
}

impl Counts {
    #[inline(always)]
    pub fn of(flow: &FlowSample) -> Self {
        Self { sequence: flow.sequence, pool: flow.pool, drops: flow.drops }
    }
}

/// How a datagram's samples from one sampler are weighed.
#[derive(Clone, Copy, Default)]
pub struct Weight {
    /// In place of the stated rate. Zero if there is no credible one.
    pub rate: Option<u32>,
    /// The samples that each stands for.
    pub factor: f32,
}

#[derive(Default)]
pub struct Sampler {
    /// Its stream and its own number.
    pub key: (u32, u32),
    /// In the present datagram: its samples, their highest stated rate, and the last one's counts.
    pub count: u32,
    pub stated: u32,
    pub newest: Counts,
    /// The interfaces that all its samples came or left by. One is its own, or that of its LAG.
    pub homes: [u32; 2],
    pub weight: Weight,
    /// Before the present datagram.
    settled: Counts,
    pub heard: Micros,
    drops_grew: Micros,
    /// Samples chosen since the pool last grew, and whether it grew in the datagram before.
    chosen: u32,
    is_pool_fresh: bool,
    /// Packets a sample by the pool, while that refutes the stated rate.
    measured: Option<u32>,
    has_pool: bool,
    window: Window,
    /// For each of the last windows, the samples due for each that was counted.
    shortfalls: [f32; WINDOWS],
    /// Samples a second in the last window.
    pub per_second: f32,
    /// The packets that its samples have stood for. It wraps, as a port's own count does.
    pub packets: u32,
}

#[derive(Default)]
struct Window {
    from: Micros,
    pool: u32,
    /// Samples that came or are known to be lost, the drops declared, and those of them believed at once.
    made: f32,
    declared: f32,
    believed: f32,
}

/// What a datagram's header and its other samples say.
pub struct Context<'a> {
    pub now: Micros,
    /// The time since the stream's datagram before.
    pub gap: Micros,
    /// The part of the declared drops that are this sampler's, as opposed to a count repeated on all ports.
    pub dropped: f32,
    /// Samples that the stream's missing datagrams can explain.
    pub missing: &'a mut f32,
}

impl Sampler {
    pub fn new(now: Micros, key: (u32, u32), first: &FlowSample) -> Self {
        let settled = Counts { sequence: first.sequence.wrapping_sub(1), ..Counts::of(first) };
        let window = Window { from: now, pool: first.pool, ..Window::default() };
        let homes = [first.input, first.output];
        Self { key, homes, settled, heard: now, drops_grew: now, window, ..Self::default() }
    }

    /// The drops that it declares in the present datagram.
    #[inline]
    pub fn declared(&self) -> u32 {
        growth(self.newest.drops, self.settled.drops)
    }

    /// For a datagram that was overtaken: its samples count as themselves, and its running counts are old.
    pub fn settle_late(&mut self) {
        self.window.made += self.count as f32;
        self.weight = Weight { rate: self.rate(), factor: 1.0 };
    }

    /// Weighs its samples in the present datagram, and gives the number that were lost before them.
    #[inline]
    pub fn settle(&mut self, Context { now, gap, dropped, missing }: Context) -> f32 {
        let (count, numbered) = (self.count as f32, growth(self.newest.sequence, self.settled.sequence));
        let pool = growth(self.newest.pool, self.settled.pool);
        let lost = (numbered.saturating_sub(self.count) as f32).min(*missing);
        *missing -= lost;
        let made = count + lost;
        let was_fresh = self.measure(pool, numbered.max(self.count), dropped as u32);
        let rate = self.rate();
        // What went missing over a longer time than this datagram's span would be heaped into a spike.
        let share =
            |since: Micros| (seconds(gap.max(TICK)) / seconds(now - since).min(seconds(SECOND))).min(1.0);
        let mut counted = count;
        if lost > 0.0 {
            counted += lost * share(self.heard);
        }
        if dropped > 0.0 {
            let believed = dropped * share(std::mem::replace(&mut self.drops_grew, now));
            counted += believed;
            self.window.believed += believed;
            self.window.declared += dropped;
        }
        self.window.made += made;
        let shortfall = self.shortfalls.into_iter().fold(f32::MAX, f32::min);
        if shortfall > 1.0 {
            // A pool that is up to date shows at once that the flood has ended.
            let due = if was_fresh && pool > 0 {
                1.5 * pool as f32 / self.stated as f32 + dropped
            } else {
                f32::MAX
            };
            counted = (counted * shortfall).min(due.max(counted));
        }
        (self.settled, self.heard) = (self.newest, now);
        self.weight = Weight { rate, factor: counted / count };
        lost
    }

    /// Compares the stated rate with the pool. Says whether the pool also grew in the datagram before.
    #[inline]
    fn measure(&mut self, pool: u32, made: u32, dropped: u32) -> bool {
        self.chosen = self.chosen.saturating_add(made).saturating_add(dropped);
        if pool > 0 {
            let chosen = u64::from(std::mem::take(&mut self.chosen));
            // A few samples can come close together by chance. A pool that counts samples is no pool.
            let margin = if chosen < 4 { 64 } else { 8 };
            let is_refuted = u64::from(pool) < u64::from(self.stated) * chosen.min(1 << 24) / margin;
            self.has_pool = u64::from(pool) >= 2 * chosen;
            self.measured = (self.has_pool && (is_refuted || self.stated == 0)).then(|| pool / chosen as u32);
        }
        std::mem::replace(&mut self.is_pool_fresh, pool > 0)
    }

    #[inline]
    fn rate(&self) -> Option<u32> {
        let is_plain = (1..=MAX_PLAIN_RATE).contains(&self.stated);
        let is_borne_out = self.has_pool && self.stated > 0;
        self.measured.or((!is_plain && !is_borne_out).then_some(0))
    }

    /// Many agents update their counts only now and then, so a window ends when the pool has moved.
    #[inline]
    pub fn is_window_over(&self, now: Micros) -> bool {
        let Window { from, made, .. } = self.window;
        now >= from + WINDOW && made >= WINDOW_SAMPLES && (self.is_pool_fresh || now > from + 2 * SECOND)
    }

    /// Whether the pool outgrew the samples in this window.
    pub fn is_short(&self) -> bool {
        self.due_by_pool() > self.window.made + self.window.declared
    }

    /// Whether the other's pool lies so near that the two may be one count, as threads of one agent share it.
    pub fn may_share_pool(&self, other: &Self) -> bool {
        let distance = other.settled.pool.wrapping_sub(self.settled.pool).cast_signed().unsigned_abs();
        distance <= growth(self.settled.pool, self.window.pool).saturating_mul(2)
    }

    /// `others` is the samples a second of those that share its pool.
    pub fn end_window(&mut self, now: Micros, others: f32) {
        let Window { from, made, declared, believed, .. } = self.window;
        let length = seconds(now - from);
        let due = (self.due_by_pool() - others * length * 1.25).max(made + declared);
        self.shortfalls.rotate_left(1);
        self.shortfalls[0] = due / (made + believed);
        self.per_second = (made + declared) / length;
        self.window = Window { from: now, pool: self.settled.pool, ..Window::default() };
    }

    /// The fewest samples that the pool's growth calls for, given sampling noise.
    fn due_by_pool(&self) -> f32 {
        if self.weight.rate.is_some() {
            return 0.0;
        }
        let due = growth(self.settled.pool, self.window.pool) as f32 / self.stated as f32;
        due / (1.0 + DEVIATIONS / (self.window.made + self.window.declared).sqrt())
    }
}

/// Of a counter that wraps. One that was reset has not grown.
#[inline]
pub fn growth(now: u32, then: u32) -> u32 {
    now.wrapping_sub(then).cast_signed().max(0).cast_unsigned()
}
