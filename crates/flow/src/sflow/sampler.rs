//! What one port's samples stand for, by its own running counts.
//!
//! The stated rate is believed unless the pool refutes it. Samples that were lost on the way, or dropped at
//! the router's limit, are added to those that came.

use super::own_pool::OwnPool;
use super::shortfall::{SLOWEST_COUNT, Shortfall, Tally};
use super::sides::{KnownSides, Sides};
use super::ways::Ways;
use super::wire::{Counts, Origin};
use crate::quality::MAX_PLAIN_RATE;
use crate::timing::{Micros, SECOND, TICK, seconds};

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
    pub ways: Ways,
    pub weight: Weight,
    /// Before the present datagram.
    settled: Counts,
    pub heard: Micros,
    drops_grew: Micros,
    pool: Pool,
    pub shortfall: Shortfall,
    pub own_pool: OwnPool,
    /// The packets that its samples have stood for. It wraps, as a port's own count does.
    pub packets: u32,
}

/// What the pool says of the rate.
#[derive(Default)]
struct Pool {
    /// Samples made and dropped since it last grew.
    made: u32,
    dropped: u32,
    /// Packets a sample when it last did, or 0 if it is no pool.
    rate: f32,
    /// The highest stated rate that this bears out.
    most: f32,
}

/// What a datagram's header and its other samples say.
pub struct Context<'a> {
    pub now: Micros,
    /// The time since the stream's datagram before.
    pub gap: Micros,
    /// The stream's [`cut_at`](super::stream::Stream::cut_at).
    pub cut_at: Micros,
    /// The part of the declared drops that are this sampler's, as opposed to a count repeated on all ports.
    pub dropped: f32,
    /// Samples that the stream's missing datagrams can explain.
    pub missing: &'a mut f32,
    /// Takes the lost ones that are not counted here.
    pub owed: &'a mut f32,
}

impl Sampler {
    pub fn new(now: Micros, key: (u32, u32), origin: Origin, first: Counts) -> Self {
        let settled = Counts { sequence: first.sequence.wrapping_sub(1), ..first };
        let (homes, shortfall) = ([origin.input, origin.output], Shortfall::new(now));
        Self { key, homes, settled, heard: now, shortfall, ..Self::default() }
    }

    /// Takes its own out of those that are `known`.
    pub fn recall_sides(&mut self, known: &mut Vec<KnownSides>) {
        for own in known.extract_if(.., |known| known.port == self.key.1) {
            self.ways.sides = Sides::recalled(own, self.homes);
        }
    }

    /// The drops that it declares in the present datagram.
    #[inline]
    pub fn declared(&self) -> u32 {
        growth(self.newest.drops, self.settled.drops)
    }

    /// Whether its samples in the present datagram follow straight on from earlier ones.
    pub fn is_unbroken(&self) -> bool {
        self.packets > 0 && growth(self.newest.sequence, self.settled.sequence) == self.count
    }

    /// For a datagram that was overtaken: its samples count as themselves, and its running counts are old.
    pub fn settle_late(&mut self) {
        self.shortfall.add(Tally { made: self.count as f32, ..Tally::default() }, 0, false);
        self.weight = Weight { rate: self.pool.in_place_of(self.stated), factor: 1.0 };
    }

    /// Weighs its samples in the present datagram, and gives the number that were lost before them.
    #[inline]
    pub fn settle(&mut self, Context { now, gap, cut_at, dropped, missing, owed }: Context) -> f32 {
        let (count, numbered) = (self.count as f32, growth(self.newest.sequence, self.settled.sequence));
        let packets = growth(self.newest.pool, self.settled.pool);
        let is_pool_fresh = self.pool.made == 0 && packets > 0;
        self.pool.add(packets, numbered.max(self.count), dropped as u32);
        let rate = self.pool.in_place_of(self.stated);
        let mut due = if rate.is_none() { packets as f32 / self.stated as f32 } else { 0.0 };
        if cut_at > self.heard && numbered > self.count {
            // The pool also grew in the time that is left out, which must not pass for drops at the router.
            due *= count / numbered as f32;
        }
        // What went missing over a longer time than this datagram's span would be heaped into a spike.
        let share = |since: Micros| (seconds(gap.max(TICK)) / seconds((now - since).min(SECOND))).min(1.0);
        let (mut part, mut counted) = (Tally { made: count, declared: dropped, believed: 0.0, due }, count);
        if numbered > self.count && *missing > 0.0 {
            let by_pool =
                if is_pool_fresh && self.pool.rate > 0.0 && due > 0.0 { due - count } else { f32::MAX };
            let lost = ((numbered - self.count) as f32).min(*missing).min(by_pool).max(0.0);
            *missing -= lost;
            part.made += lost;
            counted += lost * share(self.heard);
            *owed += lost * (1.0 - share(self.heard));
        }
        if dropped > 0.0 {
            part.believed = dropped * share(std::mem::replace(&mut self.drops_grew, now));
            counted += part.believed;
        }
        if is_pool_fresh && numbered as f32 <= part.made && self.shortfall.is_plain(&part) {
            counted = counted.max(due * share(self.heard));
        }
        self.own_pool.on_step(packets, self.stated);
        self.own_pool.add(self.heard..now, part.made + part.declared, due);
        counted = counted.max(self.shortfall.add(part, now - self.heard, is_pool_fresh));
        (self.settled, self.heard) = (self.newest, now);
        self.weight = Weight { rate, factor: if counted > count { counted / count } else { 1.0 } };
        part.made - count
    }

    #[inline]
    pub fn is_window_over(&self, now: Micros) -> bool {
        let awaits_drops = self.drops_grew + SLOWEST_COUNT > now
            && !self.shortfall.is_by_pool
            && self.shortfall.excess_due().is_none();
        self.shortfall
            .is_window_over(now, if awaits_drops { self.drops_grew == now } else { self.pool.made == 0 })
    }

    /// Whether the other's pool lies within a few windows' growth of this one's, as when threads share one.
    /// So do those of two ports that carry the same, but each has then been seen to count only its own packets.
    pub fn may_share_pool(&self, other: &Self, due: f32) -> bool {
        let distance = other.settled.pool.wrapping_sub(self.settled.pool).cast_signed().unsigned_abs();
        distance as f32 <= 2.0 * due * self.stated as f32 && !self.own_pool.is_apart_from(&other.own_pool)
    }
}

impl Pool {
    #[inline]
    fn add(&mut self, packets: u32, made: u32, dropped: u32) {
        (self.made, self.dropped) = (self.made.saturating_add(made), self.dropped.saturating_add(dropped));
        if packets == 0 {
            return;
        }
        let (packets, made) = (packets as f32, self.made as f32);
        // A few samples can come close together by chance. Some pools leave the drops out, and some only count samples.
        let most = packets / made * if self.made < 4 { 64.0 } else { 8.0 };
        // One lone sample in 64 still does, so what the steps before have borne out fades only by quarters.
        let most = most.max(self.most / 4.0);
        let rate = if packets < 2.0 * made { 0.0 } else { packets / (made + self.dropped as f32) };
        *self = Self { made: 0, dropped: 0, rate, most };
    }

    /// The rate to use if the stated one will not do, or 0 if there is none.
    #[inline]
    fn in_place_of(&self, stated: u32) -> Option<u32> {
        if self.rate > 0.0 {
            (stated == 0 || stated as f32 > self.most).then(|| (self.rate as u32).max(1))
        } else {
            (!(1..=MAX_PLAIN_RATE).contains(&stated)).then_some(0)
        }
    }
}

/// Of a counter that wraps. One that was reset has not grown.
#[inline]
pub fn growth(now: u32, then: u32) -> u32 {
    now.wrapping_sub(then).cast_signed().max(0).cast_unsigned()
}

#[test]
fn a_lone_sample_that_closely_follows_another_keeps_its_rate() {
    let mut pool = Pool::default();
    let rates = [900, 3, 1200, 1, 2, 700].map(|packets| {
        pool.add(2 * packets, 1, 0);
        pool.in_place_of(2048)
    });
    assert_eq!(rates, [None; 6]);
}
