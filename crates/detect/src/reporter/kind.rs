//! Which kind of flood a vantage sees, if its samples leave little doubt.
//!
//! Normal traffic grows too, in a burst or a crowd, and brings its share of every class. The *plain* packets,
//! which are neither UDP nor SYNs, measure that: no kind but `volume` adds any. So a burst is left out, and
//! a class is credited only with what it has beyond its share.

use floodwatch_model::report::{Axes, Axis};
use floodwatch_model::verdict::FloodKind;
use wide::f32x8;

use super::fast::BURST_SLOTS;
use super::gauge::{CROWD, Gauge, LEAST_RISE, LEAST_SHARE, Reading};
use super::slow::BLOCK_SLOTS;
use super::traffic::{Traffic, on};

/// A slot whose plain packets have doubled, by so many sampling deviations, may be part of a burst.
const SWOLLEN_RISE: f32 = 0.41;
const SWOLLEN_DEVIATIONS: f32 = 2.0;
/// Fewer slots may be a link's own jitter.
const STEP_SLOTS: f32 = 3.0;
/// Fewer plain packets than this share say nothing about the rest.
const LEAST_PLAIN: f32 = 0.05;
/// Counts are halved at this many slots, so that they follow a flood that changes. Sparse samples take longer.
const MEMORY_SLOTS: [f32; 2] = [40.0, 200.0];
const ENOUGH_SAMPLES: f32 = 1000.0;
/// What is kept of the time before a lasting step. Only sparse samples need it.
const FEW_SAMPLES: f32 = 100.0;
const FAINTEST_RISE: f32 = 0.06;
/// Every report is a new chance, and one mistake stays on record. A witness has passed a test already.
const SAMPLING_DEVIATIONS: [f32; 2] = [4.0, 3.0];
const VOLUME_DEVIATIONS: f32 = 2.5;
/// A link's own swings weigh more in fewer blocks than this.
const SWING_BLOCKS: f32 = 2.0;
/// Volume that rises by less is no flood by itself.
const LOOK_ALIKE_RISE: f32 = 0.45;
/// Added packets whose size differs from the usual by this share are not just more of the same.
const OTHER_SIZE: f32 = 0.5;

/// The traffic since a vantage was stirred, without its bursts.
#[derive(Clone, Debug, Default)]
pub(super) struct Mix {
    kept: Traffic,
    /// Swollen slots that one burst could still account for.
    aside: Traffic,
    /// Slots since the first swollen one of a run, and since the last.
    run_slots: usize,
    calm_slots: usize,
}

impl Mix {
    pub fn add(&mut self, slot: Traffic, gauge: &Gauge) {
        if self.kept.slots >= MEMORY_SLOTS[usize::from(self.kept.samples < ENOUGH_SAMPLES)] {
            self.kept = self.kept.scaled(0.5);
        }
        let is_swollen = Plain::of(&slot, gauge).exceeds(SWOLLEN_RISE, SWOLLEN_DEVIATIONS);
        self.calm_slots = if is_swollen { 0 } else { self.calm_slots.saturating_add(1) };
        if self.calm_slots > BURST_SLOTS {
            (self.aside, self.run_slots) = Default::default();
        } else if is_swollen || self.run_slots > 0 {
            self.run_slots = self.run_slots.saturating_add(1);
        }
        if is_swollen && self.run_slots <= BURST_SLOTS {
            self.aside += slot;
            return;
        }
        if is_swollen {
            if self.is_in_step() {
                // It is no burst, and the calm before it would only dilute it.
                self.kept = self.kept.scaled((FEW_SAMPLES / self.kept.samples).min(1.0));
            }
            self.kept += std::mem::take(&mut self.aside);
        }
        self.kept += slot;
    }

    /// Whether a burst or a flood with the normal mix is under way, and it is too soon to tell which.
    fn is_in_step(&self) -> bool {
        self.calm_slots == 0 && self.aside.slots >= STEP_SLOTS
    }

    /// `spread` is the learned deviation of a block's rise.
    pub fn kind(
        &self,
        gauge: &Gauge,
        spread: f32x8,
        anomalous: Axes,
        is_suspicious: bool,
    ) -> Option<FloodKind> {
        if self.kept.slots == 0.0 {
            return None;
        }
        let (reading, plain) = (gauge.read(&self.kept), Plain::of(&self.kept, gauge));
        let growth = Growth::of(&self.kept, gauge, reading.rise, &plain);
        let is_witness = anomalous.has(growth.axis as usize);
        let doubt = self.doubt(&reading, spread, SAMPLING_DEVIATIONS[usize::from(is_witness)]);
        let has_risen = on(reading.rise - doubt, growth.axis) > 0.0;
        if has_risen && growth.is_flood(reading.rise, self.kept.slots, is_witness) {
            return Some(growth.kind);
        }
        // A crowd's vote would still stand when a flood of another kind begins, so there must be more to it.
        let has_doubled = plain.exceeds(LOOK_ALIKE_RISE, VOLUME_DEVIATIONS)
            && growth.added < growth.crowd
            && (is_suspicious || self.run_slots > BURST_SLOTS);
        // Small plain packets for one prefix are a flood long before they outgrow a crowd.
        let allowed = if anomalous.has(Axis::Destination as usize) { 0.0 } else { CROWD };
        let is_alone = !has_risen && growth.added < growth.crowd / 2.0 && is_suspicious;
        (has_doubled || is_alone && plain.exceeds(allowed, VOLUME_DEVIATIONS)).then_some(FloodKind::Volume)
    }

    /// The rise that chance can give a class.
    fn doubt(&self, reading: &Reading, spread: f32x8, deviations: f32) -> f32x8 {
        let blocks = self.kept.slots / BLOCK_SLOTS;
        let of_block = Reading { sampling: reading.sampling * blocks.sqrt(), ..*reading };
        let swings = of_block.lasting(spread) * (SWING_BLOCKS / blocks).max(1.0).sqrt();
        // A faint vote from before a step must not be taken for the step's kind.
        let least = if self.is_in_step() { LEAST_RISE } else { FAINTEST_RISE.into() };
        (reading.sampling * deviations + swings).max(least) + reading.excused
    }
}

/// The class that has risen most. Amounts are multiples of the usual packets.
struct Growth {
    axis: Axis,
    kind: FloodKind,
    /// What traffic with the normal mix has added.
    crowd: f32,
    /// What that mix would give the class, and what it has beyond that.
    share: f32,
    added: f32,
}

impl Growth {
    /// By rise and not by count, or a swing in UDP would outweigh a faint flood of a rare class.
    fn of(traffic: &Traffic, gauge: &Gauge, rise: f32x8, plain: &Plain) -> Self {
        let crowd = ((1.0 + plain.rise).powi(2) - 1.0).max(0.0);
        let shares = gauge.usual * ((1.0 + crowd) / gauge.packets);
        let added = traffic.counts / (traffic.slots * gauge.packets) - shares;
        let reflected = (Axis::Reflected, FloodKind::Amplification);
        let is_reflected = on(added, Axis::Reflected) > on(added, Axis::Udp) / 2.0;
        let udp = if is_reflected { reflected } else { (Axis::Udp, FloodKind::Udp) };
        let (axis, kind) = [reflected, (Axis::Syn, FloodKind::Syn), (Axis::Icmp, FloodKind::Volume)]
            .into_iter()
            .fold(udp, |most, next| if on(rise, next.0) > on(rise, most.0) { next } else { most });
        Self { axis, kind, crowd, share: on(shares, axis).max(LEAST_SHARE), added: on(added, axis) }
    }

    /// A region's mix can shift during a flood with the normal mix, but hardly so far as to outweigh it or to
    /// double a class. A move between TCP and QUIC comes nearest, and it leaves the packets' size alone.
    fn is_flood(&self, rise: f32x8, slots: f32, is_witness: bool) -> bool {
        let (packets, bits) = (on(rise, Axis::Packets), on(rise, Axis::Bits));
        let has_other_size = 2.0 * (packets - bits).abs() * (1.0 + packets) > OTHER_SIZE * self.added;
        if self.axis == Axis::Udp && !has_other_size {
            return is_witness && self.added > 2.0 * self.crowd;
        }
        self.added > self.crowd.min(self.share) || slots >= BLOCK_SLOTS && packets < LOOK_ALIKE_RISE
    }
}

/// The rise of the plain packets, and its sampling deviation.
struct Plain {
    rise: f32,
    sampling: f32,
}

impl Plain {
    fn of(traffic: &Traffic, gauge: &Gauge) -> Self {
        let plain = |all| (on(all, Axis::Packets) - on(all, Axis::Udp) - on(all, Axis::Syn)).max(0.0);
        let usual = plain(gauge.usual).max(LEAST_PLAIN * gauge.packets) * traffic.slots;
        let weight = gauge.weight.max(traffic.weight());
        Self { rise: (plain(traffic.counts) / usual).sqrt() - 1.0, sampling: 0.5 * (weight / usual).sqrt() }
    }

    fn exceeds(&self, rise: f32, deviations: f32) -> bool {
        self.rise > rise + deviations * self.sampling
    }
}
