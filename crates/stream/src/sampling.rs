//! How closely each class of packet is followed.
//!
//! Most packets are downloads, which only serve to explain others. Those are sampled again, more coarsely. How
//! coarsely depends only on the sample and on its own prefix's limits, so neither a liar nor another customer can
//! change it.

use floodwatch_model::shape::Class::{self, *};
use floodwatch_rule::tiers::FLOOR;

/// No flood needs finer samples than this: the floor is 75 of them in a quarter of a second.
pub const FINEST_WEIGHT: f32 = 64.0;

/// What a key stands for. A carpet has a higher floor than a host, so blocks are followed less closely.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breadth {
    Host,
    Block,
}

/// Samples are thinned up to a weight, but by no more than a factor.
#[derive(Clone, Copy)]
struct Thinning {
    up_to_weight: f32,
    most_factor: f32,
}

/// The figures for one class, on a host with the default limits.
struct ClassPolicy {
    /// For a host, and for a block.
    thinning: [Thinning; 2],
    /// A host is followed once it has lately had this many seconds' worth of the floor,
    pick_floor_s: f32,
    /// and this many samples.
    pick_samples: f32,
    /// A usual length, for when no sample is at hand.
    usual_length: u16,
    /// A rise of fewer samples is not weighed, since no shape of the class could pass.
    least_rise: f32,
}

const fn thinning(up_to_weight: f32, most_factor: f32) -> Thinning {
    Thinning { up_to_weight, most_factor }
}

const RARE: [Thinning; 2] = [thinning(0.0, 1.0), thinning(4096.0, 4.0)];
const COMMON: [Thinning; 2] = [thinning(2048.0, 4.0), thinning(16_384.0, 16.0)];
const ABUNDANT: [Thinning; 2] = [thinning(16_384.0, 16.0), thinning(65_536.0, 64.0)];

#[rustfmt::skip]
const fn policy_of(class: Class) -> ClassPolicy {
    match class {
        Amplified | Tail =>
            ClassPolicy { thinning: RARE, pick_floor_s: 1.0, pick_samples: 1.0, usual_length: 1000, least_rise: 2.5 },
        Syn | SynAck | Rst | OddFlags | Icmp =>
            ClassPolicy { thinning: RARE, pick_floor_s: 2.0, pick_samples: 2.5, usual_length: 64, least_rise: 6.0 },
        Udp | Head | Gre =>
            ClassPolicy { thinning: RARE, pick_floor_s: 2.5, pick_samples: 1.7, usual_length: 1000, least_rise: 4.5 },
        Service | Other =>
            ClassPolicy { thinning: RARE, pick_floor_s: 4.0, pick_samples: 6.0, usual_length: 500, least_rise: 12.0 },
        Request =>
            ClassPolicy { thinning: COMMON, pick_floor_s: 6.0, pick_samples: 3.5, usual_length: 1000, least_rise: 7.0 },
        Ack =>
            ClassPolicy { thinning: COMMON, pick_floor_s: 6.0, pick_samples: 8.0, usual_length: 64, least_rise: 32.0 },
        Bulk =>
            ClassPolicy { thinning: COMMON, pick_floor_s: 12.0, pick_samples: 8.0, usual_length: 1500, least_rise: 12.0 },
        Quic =>
            ClassPolicy { thinning: ABUNDANT, pick_floor_s: 32.0, pick_samples: 4.0, usual_length: 1500, least_rise: 24.0 },
        Download =>
            ClassPolicy { thinning: ABUNDANT, pick_floor_s: 32.0, pick_samples: 4.0, usual_length: 1500, least_rise: 96.0 },
    }
}

/// A table, since a branch on each sample's class would be mispredicted.
static POLICIES: [ClassPolicy; Class::ALL.len()] = {
    let (mut policies, mut place) = ([const { policy_of(Syn) }; _], 0);
    while place < Class::ALL.len() {
        policies[place] = policy_of(Class::ALL[place]);
        place += 1;
    }
    policies
};

/// Only downloads are capped by a ceiling's weight.
static LEAST_CAPS: [f32; Class::ALL.len()] = {
    let mut caps = [f32::INFINITY; _];
    (caps[Download as usize], caps[Quic as usize]) = (0.0, 0.0);
    caps
};

/// Whether calm traffic has so much of the class that its samples are thinned even for a host.
#[inline]
pub fn is_common(class: Class) -> bool {
    POLICIES[class as usize].thinning[Breadth::Host as usize].most_factor > 1.0
}

/// How one key's samples are thinned and counted.
#[derive(Clone, Copy, Debug)]
pub struct SamplingPolicy {
    pub breadth: Breadth,
    /// The lowest limit of the key's prefix, as a share of the default.
    pub fineness: f32,
    /// No download to a host is thinned beyond this weight, so that a ceiling which is set can be told precisely.
    pub ceiling_weight: f32,
}

impl SamplingPolicy {
    /// The weight to which a sample is thinned.
    #[inline]
    pub fn thinned(self, class: Class, weight: f32) -> f32 {
        let Thinning { up_to_weight, most_factor } = POLICIES[class as usize].thinning[self.breadth as usize];
        let weight = larger(weight, FINEST_WEIGHT);
        let thinned = smaller(weight * most_factor, up_to_weight * self.fineness);
        let cap = larger(self.ceiling_weight, LEAST_CAPS[class as usize]);
        larger(if self.breadth == Breadth::Host { smaller(thinned, cap) } else { thinned }, weight)
    }

    /// How much one sample is of the count at which a key is picked to be followed.
    #[inline]
    pub fn pick_share(self, class: Class, weight: f32, length: u16) -> f32 {
        // A block keeps few of its ACKs until it is followed, so it must not wait for many.
        let policy =
            &POLICIES[if class == Ack && self.breadth == Breadth::Block { Syn } else { class } as usize];
        let (floors, more_samples) = if self.breadth == Breadth::Host { (1.0, 0.0) } else { (2.5, 2.0) };
        let by_volume = floor_seconds(weight, length) / (policy.pick_floor_s * self.fineness * floors);
        // Where samples are fine, a quarter of the volume will do once it has four times the samples. So a modest
        // flood is not picked late.
        let early = smaller(4.0 * by_volume, 0.25 / (policy.pick_samples + 2.0 * more_samples + 0.5));
        smaller(larger(by_volume, early), 1.0 / (policy.pick_samples + more_samples))
    }

    /// The same for a usual packet, from a router that samples one in `router_weight`.
    pub fn usual_pick_share(self, class: Class, router_weight: f32) -> f32 {
        self.pick_share(class, self.thinned(class, router_weight), POLICIES[class as usize].usual_length)
    }

    pub fn usual_length(self, class: Class) -> u16 {
        POLICIES[class as usize].usual_length
    }

    /// The fewest samples above the baseline that are worth weighing.
    #[inline]
    pub fn least_rise(self, class: Class) -> f32 {
        // A block that shows a few ACKs gets finer samples.
        let class = if class == Ack && self.breadth == Breadth::Block { Bulk } else { class };
        POLICIES[class as usize].least_rise
    }

    /// The least volume that is worth weighing, in seconds at the default floor. QUIC needs the ceiling.
    #[inline]
    pub fn least_floor_s(self, class: Class) -> f32 {
        self.fineness * if class == Quic { 8.0 } else { 0.4 }
    }

    /// Whether a rise in the class could be a flood by its shape. A live stream is QUIC to a whole prefix.
    #[inline]
    pub fn can_flood(self, class: Class) -> bool {
        class != Download && (class != Quic || self.breadth == Breadth::Host)
    }
}

/// Weights are never NaN, so this takes one instruction where [`f32::min`] takes five.
#[inline(always)]
pub fn smaller(one: f32, other: f32) -> f32 {
    if other < one { other } else { one }
}

#[inline(always)]
pub fn larger(one: f32, other: f32) -> f32 {
    if other > one { other } else { one }
}

/// For how long a host at the default floor takes to receive what a sample stands for.
#[inline]
pub fn floor_seconds(weight: f32, length: u16) -> f32 {
    weight * larger(f32::from(length) * (8.0 / FLOOR.bps), 1.0 / FLOOR.pps)
}
