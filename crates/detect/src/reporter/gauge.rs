//! How far traffic lies above the baseline, and how much of that could be chance.
//!
//! Everything is measured in square roots of counts, where sampling noise is the same at every rate
//! and its upper tail is thinner than a Gaussian's, even at less than one sample a slot.
//!
//! A volume axis rises by `sqrt(count / usual) - 1`. A class of packets with the usual share `s` rises
//! by `sqrt((1 - s) class) - sqrt(s others)`, over the root of the usual packets. That is zero for any
//! amount of traffic with the normal mix. `others` counts as no less than usual, so a class does not
//! rise because the rest of the traffic went away.

use floodwatch_model::report::Axis;
use wide::f32x8;

use super::traffic::{Traffic, VOLUME};

/// The rise of a legitimate crowd of 60% and a little more, which the volume axes allow on top of noise.
pub(super) const CROWD: f32 = 0.3;
/// The least rise that the fast view counts, however precise the counters: 2.6 times the volume, or
/// SYNs up from 3% to 13% of normal packets. Sources and destinations shift most in normal traffic.
pub const LEAST_RISE: f32x8 = f32x8::new([0.32, 0.32, 0.18, 0.18, 0.17, 0.18, 0.26, 0.26]);
/// The deviation of the root of a count of samples. Packets differ in size, which adds to it for bits.
const SAMPLING: f32x8 = f32x8::new([0.5, 0.7, 0.5, 0.5, 0.5, 0.5, 0.5, 0.5]);
/// No class counts as rarer than this, so that a trickle of a new kind of packet is not a flood.
pub(super) const LEAST_SHARE: f32 = 0.02;
/// Variation beyond that of sampling may last for many slots, so it never averages out: a rise must
/// clear this many of its deviations outright.
const LASTING_DEVIATIONS: f32 = 3.0;
/// A class may rise this much for each rise of the volume. A flood on a link with little of it comes near that.
const CLASS_PER_VOLUME: f32 = 3.0;
/// The part of a class's rise that counts when nothing else marks it as a flood.
const ALONE: f32 = 0.5;

/// The baseline, in the form that each slot needs.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Gauge {
    /// Packets in a slot.
    pub packets: f32,
    /// The usual counts in a slot.
    pub usual: f32x8,
    /// The packets that one sample stands for.
    pub weight: f32,
    /// How far the packets other than UDP have lately given way, as a rise.
    pub receded: f32,
    /// How far the baseline itself may be too low, as a rise.
    pub doubt: f32x8,
    /// The learned deviation of a slot's rise.
    pub slot_spread: f32x8,
    own: f32x8,
    other: f32x8,
    usual_others: f32x8,
}

/// Traffic held against the gauge.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    pub rise: f32x8,
    /// The deviation of `rise` that sampling causes.
    pub sampling: f32x8,
    /// The part of `rise` that a crowd or an error in the baseline explains.
    pub excused: f32x8,
}

impl Gauge {
    /// `normal` holds a slot's packets and bytes, then each class's share.
    pub fn new(normal: f32x8, weight: f32, doubt: f32x8, slot_spread: f32x8) -> Self {
        let [packets, bytes, ..] = normal.to_array();
        let class = f32x8::ONE - VOLUME;
        let share = class * normal.max(LEAST_SHARE.into()).min(f32x8::ONE);
        let mut own = (f32x8::ONE - share).sqrt().to_array();
        own[Axis::Bits as usize] = (packets / bytes).sqrt();
        Self {
            packets,
            usual: normal * (VOLUME + class * packets),
            weight,
            receded: 0.0,
            doubt,
            slot_spread,
            own: own.into(),
            other: (share + VOLUME).sqrt(),
            usual_others: (f32x8::ONE - share) * packets,
        }
    }

    pub fn read(&self, traffic: &Traffic) -> Reading {
        let per_slot = traffic.slots.recip();
        let counts = traffic.counts * per_slot;
        let others = (f32x8::ONE - VOLUME) * (traffic.on(Axis::Packets) * per_slot - counts);
        let unit = f32x8::ONE / others.fast_max(self.packets.into()).sqrt();
        let rise = (self.own * counts.sqrt() - self.other * others.fast_max(self.usual_others).sqrt()) * unit;
        let sampling = unit * SAMPLING * (self.weight.max(traffic.weight()) * per_slot).sqrt();
        let unsure = sampling.to_array()[Axis::Packets as usize];
        // Once other packets have been giving way for a while, the doubt counts against a flood.
        let rise = corroborated(rise, (unsure - self.receded).max(-unsure));
        Reading { rise, sampling, excused: VOLUME * CROWD + self.doubt }
    }
}

/// A whole region's mix can shift at once, so a class's rise counts in full only with another sign of a
/// flood, as far as sampling (`unsure`) lets that be seen.
fn corroborated(rise: f32x8, unsure: f32) -> f32x8 {
    let [packets, bits, _, _, udp, _, _, destination] = rise.to_array();
    let volume = packets.max(bits).max(0.0);
    let added = CLASS_PER_VOLUME * (volume + unsure);
    let mut most = (rise * ALONE).fast_max(added.into()).to_array();
    // Normal traffic moves between TCP and QUIC, and a crowd may bring either. A flood adds packets of
    // another size, or for one target, or more than a crowd does.
    let unlike = (packets - bits).abs().max(destination).max(volume - CROWD) + unsure;
    most[Axis::Udp as usize] = added.min(unlike.max(ALONE * udp));
    // One large download moves the busiest prefix at any time, but brings as many bits as packets.
    most[Axis::Destination as usize] = packets - bits.max(0.0);
    rise.fast_min(most.into())
}

impl Reading {
    /// The rise that normal traffic with the learned deviation `spread` can keep up for a while.
    pub fn lasting(&self, spread: f32x8) -> f32x8 {
        (spread - self.sampling).fast_max(f32x8::ZERO) * LASTING_DEVIATIONS
    }
}
