//! How closely each class of packet is followed.
//!
//! Most packets are downloads, which only serve to explain others. Those are sampled again, more coarsely. It
//! depends on nothing but the sample and its prefix's limits, so no liar can change it for another router.

use floodwatch_judge::victims::tiers::FLOOR;
use floodwatch_model::claim::Class::{self, *};

/// No flood needs finer samples than this: the floor is 75 of them in a quarter of a second.
pub const FINEST: f32 = 64.0;

#[derive(Clone, Copy)]
pub struct Care {
    /// For a host and then for a block: samples are thinned up to this weight, but by no more than this factor.
    thinning: [(f32, f32); 2],
    /// A key is picked when it has had this many seconds' worth of the floor,
    seconds: f32,
    /// and this many samples.
    samples: f32,
    /// A usual length, for when no sample is at hand.
    length: u16,
    /// A rise of fewer samples than this is not weighed: no shape of the class could pass.
    pub least_rise: f32,
    /// Nor is one under this share of the floor.
    pub least_floor: f32,
}

impl Care {
    /// For the default limits. `part` is this tracker's share of its cell.
    pub fn of(class: Class, part: f32) -> Self {
        let (rare, common, bulk) = (
            [(0.0, 1.0), (4096.0, 4.0)],
            [(2048.0, 4.0), (16384.0, 16.0)],
            [(16384.0, 16.0), (65536.0, 64.0)],
        );
        let (thinning, seconds, samples, length, least_rise) = match class {
            Amplified | Tail => (rare, 1.0, 1.0, 1000, 2.5),
            Syn | SynAck | Rst | OddFlags | Icmp => (rare, 2.0, 2.5, 64, 6.0),
            Udp | Head | Gre => (rare, 2.5, 1.7, 1000, 4.5),
            Service | Other => (rare, 4.0, 6.0, 500, 12.0),
            Request => (common, 6.0, 3.5, 1000, 7.0),
            Ack => (common, 6.0, 8.0, 64, 32.0),
            Quic => (bulk, 32.0, 4.0, 1500, 24.0),
            Bulk => (common, 12.0, 8.0, 1500, 12.0),
            Download => (bulk, 32.0, 4.0, 1500, 96.0),
        };
        Self {
            thinning,
            seconds: seconds * part.max(0.125),
            samples,
            length,
            least_rise: least_rise * part.max(0.25),
            least_floor: part.max(1.0 / 16.0) * if class == Quic { 8.0 } else { 0.4 },
        }
    }

    /// For a prefix whose limits are `fineness` times the default.
    #[inline]
    pub fn scaled(&self, fineness: f32) -> Self {
        Self {
            thinning: self.thinning.map(|(up_to, factor)| (up_to * fineness, factor)),
            seconds: self.seconds * fineness,
            least_floor: self.least_floor * fineness,
            ..*self
        }
    }

    /// Whether so many packets a second of a usual length would be weighed, if they were a rise.
    pub fn is_worth_weighing(&self, pps: f32) -> bool {
        floor_seconds(pps, self.length) >= self.least_floor
    }

    /// The weight to which a sample is thinned, for a host or a block.
    #[inline]
    pub fn thinned(&self, weight: f32, is_host: bool) -> f32 {
        let (up_to, factor) = self.thinning[usize::from(!is_host)];
        let weight = most(weight, FINEST);
        most(least(weight * factor, up_to), weight)
    }

    /// How much of the count that picks a key one sample is.
    #[inline]
    pub fn share(&self, weight: f32, length: u16, is_host: bool) -> f32 {
        // A carpet needs more of both.
        let (times, more) = if is_host { (1.0, 0.0) } else { (2.5, 2.0) };
        let share = floor_seconds(weight, length) / (self.seconds * times);
        // Where samples are fine, fewer of them will do, so that a modest flood is not picked late.
        least(
            most(share, least(4.0 * share, 0.25 / (self.samples + 2.0 * more + 0.5))),
            1.0 / (self.samples + more),
        )
    }

    pub fn usual_share(&self, weight: f32, is_host: bool) -> f32 {
        self.share(weight, self.length, is_host)
    }

    /// How much of that count one usual packet is, at a router that samples one in `weight`.
    pub fn count_of_packet(&self, weight: f32, is_host: bool) -> f32 {
        let thinned = self.thinned(weight, is_host);
        self.usual_share(thinned, is_host) / thinned
    }
}

/// For how long a host at the default floor takes to receive what a sample stands for.
#[inline]
pub fn floor_seconds(weight: f32, length: u16) -> f32 {
    weight * most(f32::from(length) * (8.0 / FLOOR.bps), 1.0 / FLOOR.pps)
}

/// One instruction each, where `f32::min` and `max` take several to look for a NaN.
#[inline]
pub fn least(one: f32, other: f32) -> f32 {
    if one < other { one } else { other }
}

#[inline]
pub fn most(one: f32, other: f32) -> f32 {
    if one > other { one } else { other }
}

/// A xorshift generator, for thinning.
pub struct Dice(u64);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1)
    }

    /// In [0, 1).
    #[inline]
    pub fn roll(&mut self) -> f32 {
        self.0 ^= self.0 << 13;
        self.0 ^= self.0 >> 7;
        self.0 ^= self.0 << 17;
        (self.0 >> 40) as i32 as f32 / (1 << 24) as f32
    }
}
