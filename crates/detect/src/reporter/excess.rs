//! What the traffic above normal is made of and where it goes. Kept only while something is stirring.
//!
//! Liars can add their votes to any mistake that more than the margin of honest vantages make, so a
//! vantage names a kind or a prefix only when its own samples leave little doubt.

use floodwatch_model::counters::{Counters, SLOT};
use floodwatch_model::report::{Axis, NAMED_TARGETS, Report};
use floodwatch_model::target::Target;
use floodwatch_model::verdict::FloodKind;

use super::busiest::{Busiest, Spread};
use super::gauge::Gauge;
use super::shares::Shares;
use super::traffic::Traffic;

/// Counts are halved when they cover this many slots, so that they follow a flood that changes.
const MEMORY_SLOTS: f32 = 100.0;
/// A class or a prefix has grown if it rises by this, and by this many sampling deviations.
const LEAST_RISE: f32 = 0.06;
const SAMPLING_DEVIATIONS: f32 = 2.5;
/// A prefix that takes less of the excess is a bystander.
const LEAST_PART: f32 = 1.0 / 12.0;
/// A wide prefix is named only if this many prefixes inside it leave a good part of its excess unexplained.
const FEW: usize = 4;
const UNEXPLAINED: f32 = 0.35;
const SMALLEST_PACKET_BYTES: f32 = 28.0;

#[derive(Clone, Debug, Default)]
pub(super) struct Excess {
    traffic: Traffic,
    busiest: Busiest,
}

impl Excess {
    pub fn add(&mut self, traffic: Traffic, counters: &Counters) {
        if self.traffic.slots >= MEMORY_SLOTS {
            self.traffic = self.traffic.scaled(0.5);
            self.busiest.halve();
        }
        self.traffic += traffic;
        self.busiest.add(counters);
    }

    /// Fills in the report's evidence. `usual` comes from the baseline.
    pub fn describe(&self, gauge: &Gauge, usual: &Shares, report: &mut Report) {
        let above = (self.traffic.counts / self.traffic.slots - gauge.usual).to_array();
        report.excess_pps = (above[Axis::Packets as usize] / SLOT.as_secs_f32()) as u32;
        // The swings of normal traffic in large packets can hide all the bytes of a flood of small ones.
        let bytes = above[Axis::Bits as usize].max(above[Axis::Packets as usize] * SMALLEST_PACKET_BYTES);
        report.excess_kbps = (bytes * 8e-3 / SLOT.as_secs_f32()) as u32;
        report.kind = self.kind(gauge);
        report.targets =
            Destinations { excess: self, gauge, usual, mix_changed: report.kind.is_some() }.targets();
    }

    fn kind(&self, gauge: &Gauge) -> Option<FloodKind> {
        let reading = gauge.read(&self.traffic);
        let doubt = (reading.sampling * SAMPLING_DEVIATIONS).max(LEAST_RISE.into()) + reading.excused;
        let sure = (reading.rise - doubt).to_array();
        let above = (self.traffic.counts - gauge.usual * self.traffic.slots).to_array();
        let grown = |axis: Axis| if sure[axis as usize] > 0.0 { above[axis as usize] } else { 0.0 };
        let (syn, reflected, udp) = (grown(Axis::Syn), grown(Axis::Reflected), grown(Axis::Udp));
        if syn > udp.max(reflected) {
            Some(FloodKind::Syn)
        } else if reflected > udp / 2.0 {
            Some(FloodKind::Amplification)
        } else {
            (udp > 0.0).then_some(FloodKind::Udp)
        }
    }
}

struct Destinations<'a> {
    excess: &'a Excess,
    gauge: &'a Gauge,
    usual: &'a Shares,
    mix_changed: bool,
}

impl Destinations<'_> {
    /// Those that grew most.
    fn targets(&self) -> [Option<Target>; NAMED_TARGETS] {
        let least = (self.packets() - self.usual_packets()).max(0.0) * LEAST_PART;
        let mut named = [(None, 0.0); NAMED_TARGETS];
        for (target, packets, spread) in self.excess.busiest.iter().filter(|listed| listed.1 > least) {
            let above = self.above(target, packets);
            if above > least
                && self.has_grown(target, packets)
                && spread.is_none_or(|spread| self.is_spread(spread, above))
            {
                keep_largest(&mut named, Some(target), above);
            }
        }
        named.map(|(target, _)| target)
    }

    fn packets(&self) -> f32 {
        self.excess.traffic.on(Axis::Packets)
    }

    fn usual_packets(&self) -> f32 {
        self.gauge.packets * self.excess.traffic.slots
    }

    /// In the root of a count of packets.
    fn sampling_doubt(&self) -> f32 {
        SAMPLING_DEVIATIONS * 0.5 * self.gauge.weight.max(self.excess.traffic.weight()).sqrt()
    }

    fn above(&self, target: Target, packets: f32) -> f32 {
        packets - self.usual.of(target) * self.usual_packets()
    }

    /// Either its share grew, measured as the gauge measures a class, or it holds most of a doubling.
    fn has_grown(&self, target: Target, packets: f32) -> bool {
        let (share, usual_packets) = (self.usual.of(target), self.usual_packets());
        let others = (self.packets() - packets).max((1.0 - share) * usual_packets);
        let unit = others.max(usual_packets).sqrt();
        let baseline_doubt = self.gauge.doubt.as_array_ref()[Axis::Destination as usize];
        let doubt = self.sampling_doubt().max(LEAST_RISE * unit) + baseline_doubt * unit;
        // A wide prefix may hold all of a link's customers, and so most of any burst of normal traffic.
        let took_most = (self.mix_changed || !target.is_wide())
            && self.above(target, packets) > 0.75 * (self.packets() - usual_packets);
        ((1.0 - share) * packets).sqrt() - (share * others).sqrt() > doubt
            || took_most && packets.sqrt() - (1.6 * usual_packets).sqrt() > doubt
    }

    /// Whether the excess is shown to be spread over `wide`. If a few narrower prefixes might hold it,
    /// naming `wide` would divert bystanders.
    fn is_spread(&self, spread: Spread<'_>, above: f32) -> bool {
        let mut children = *spread.children;
        children.sort_unstable_by(|a, b| b.total_cmp(a));
        let unexplained = above - children[..FEW].iter().sum::<f32>();
        let too_many_to_name = children[NAMED_TARGETS] > children[0] / 8.0;
        let hidden = if too_many_to_name { 0.0 } else { FEW as f32 * spread.unlisted };
        unexplained - hidden > (UNEXPLAINED * above).max(self.sampling_doubt().powi(2))
    }
}

/// `largest` stays sorted, largest first.
fn keep_largest<T>(largest: &mut [(T, f32)], item: T, size: f32) {
    if let Some(place) = largest.iter().position(|&(_, kept)| size > kept) {
        largest[place..].rotate_right(1);
        largest[place] = (item, size);
    }
}
