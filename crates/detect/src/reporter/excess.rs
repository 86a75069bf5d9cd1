//! How much traffic lies above normal, and where it goes. Kept only while something is stirring.
//!
//! Liars can add their votes to any mistake that more than the margin of honest vantages make, so a
//! vantage names a prefix only when its own samples leave little doubt.

use floodwatch_model::counters::{Counters, SLOT};
use floodwatch_model::report::{Axis, NAMED_TARGETS, Report};
use floodwatch_model::target::Target;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::FloodKind;

use super::busiest::Busiest;
use super::gauge::Gauge;
use super::picked::{OTHER_UDP, Picked, REFLECTED, SYN};
use super::shares::Shares;
use super::survey::{Survey, Swollen};
use super::traffic::{Traffic, on};

/// Counts are halved when they cover this many slots, so that they follow a flood that changes.
const MEMORY_SLOTS: f32 = 100.0;
/// That is too slow for a flood far larger than what follows it. It is over once the packets have been below
/// this part of their mean for so many blocks, by when it has no witnesses left to describe it.
const FALLEN: f32 = 0.25;
const FALLEN_BLOCKS: u8 = 3;
/// With fewer samples to a block, chance could feign such a fall.
const FALL_SAMPLES: f32 = 40.0;
/// A class or a prefix has grown if it rises by this, and by this many sampling deviations.
const LEAST_RISE: f32 = 0.06;
const SAMPLING_DEVIATIONS: f32 = 2.5;
/// A class must pass more of them, since one that grew by chance would hide the flood's targets.
const CLASS_DEVIATIONS: f32 = 4.0;
/// A busy prefix that takes less of the excess is left to the survey.
const LEAST_PART: f32 = 1.0 / 12.0;
/// The survey is spared while busy prefixes explain this much of the excess.
const EXPLAINED: f32 = 0.9;
/// UDP that they explain less of may be a carpet.
const SCATTERED: f32 = 0.7;
const MOST_PICKS: usize = 1024;
/// Far longer than honest clocks differ, so that vantages spend most of it naming the same targets.
const TURN_MS: u64 = 200;
/// 2^64 over the golden ratio. Its multiples are spread as evenly as can be.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
const SMALLEST_PACKET_BYTES: f32 = 28.0;

#[derive(Clone, Debug, Default)]
pub(super) struct Excess {
    traffic: Traffic,
    busiest: Busiest,
    /// Oldest first.
    picks: Vec<Picked>,
    /// What the last survey found, and the picks that have come since.
    surveyed: Vec<Target>,
    unsurveyed: usize,
    fallen_blocks: u8,
    /// Room for a report's candidates, kept so that reports do not allocate.
    named: Vec<Target>,
}

impl Excess {
    pub fn add(&mut self, traffic: Traffic, counters: &Counters) {
        if self.traffic.slots >= MEMORY_SLOTS {
            self.traffic = self.traffic.scaled(0.5);
            self.busiest.halve();
            self.picks.drain(..self.picks.len() / 2);
        }
        self.traffic += traffic;
        for &(target, packets) in counters.top.iter().flatten() {
            self.busiest.add(target, packets as f32);
        }
        if self.picks.len() + counters.picks.len() > MOST_PICKS {
            self.picks.drain(..MOST_PICKS / 4);
        }
        let before = self.picks.len();
        self.picks.extend(counters.picks.iter().flatten().map(Picked::new));
        self.unsurveyed += self.picks.len() - before;
    }

    /// Call it with each block. Returns whether these counts are mostly of a flood that is over.
    pub fn is_outdated_by(&mut self, block: &Traffic) -> bool {
        let expected = self.traffic.scaled(block.slots / self.traffic.slots.max(1.0));
        let has_fallen =
            expected.samples >= FALL_SAMPLES && block.on(Axis::Packets) < FALLEN * expected.on(Axis::Packets);
        self.fallen_blocks = if has_fallen { self.fallen_blocks + 1 } else { 0 };
        self.fallen_blocks >= FALLEN_BLOCKS
    }

    /// Fills in the report's rates and targets, and tells a carpet from other UDP. `usual` comes from the baseline.
    pub fn describe(&mut self, gauge: &Gauge, usual: &Shares, report: &mut Report) {
        let above = (self.traffic.counts / self.traffic.slots - gauge.usual).to_array();
        report.excess_pps = (above[Axis::Packets as usize] / SLOT.as_secs_f32()) as u32;
        // The swings of normal traffic in large packets can hide all the bytes of a flood of small ones.
        let bytes = above[Axis::Bits as usize].max(above[Axis::Packets as usize] * SMALLEST_PACKET_BYTES);
        report.excess_kbps = (bytes * 8e-3 / SLOT.as_secs_f32()) as u32;
        let swollen = self.swollen(gauge);
        let mut targets = std::mem::take(&mut self.named);
        let explained = Destinations { excess: self, gauge, usual, swollen }.list(&mut targets);
        if explained < SCATTERED && report.kind == Some(FloodKind::Udp) {
            report.kind = Some(FloodKind::Carpet);
        }
        if explained < EXPLAINED {
            self.survey(gauge, usual, swollen);
            targets.retain(|&busy| !self.surveyed.iter().any(|found| found.contains(busy)));
            targets.extend(&self.surveyed);
        }
        report.targets = in_turn(&mut targets, report.end);
        self.named = targets;
    }

    fn survey(&mut self, gauge: &Gauge, usual: &Shares, swollen: Swollen) {
        if self.unsurveyed * 4 > self.picks.len() {
            let baseline_doubt = gauge.doubt.as_array_ref()[Axis::Destination as usize];
            self.surveyed = Survey { usual, swollen, baseline_doubt, picks: &self.picks }.targets();
            self.unsurveyed = 0;
        }
    }

    fn swollen(&self, gauge: &Gauge) -> Swollen {
        let reading = gauge.read(&self.traffic);
        let doubt = (reading.sampling * CLASS_DEVIATIONS).max(LEAST_RISE.into()) + reading.excused;
        let sure = (reading.rise - doubt).to_array();
        let [syn, reflected, udp] = [Axis::Syn, Axis::Reflected, Axis::Udp].map(|it| sure[it as usize] > 0.0);
        let classes = [(syn, Axis::Syn), (reflected && !udp, Axis::Reflected), (udp, Axis::Udp)];
        let [usual, now] = [gauge.usual, self.traffic.counts].map(|counts| {
            let swollen = classes.iter().filter(|class| class.0).map(|class| on(counts, class.1));
            swollen.sum::<f32>() / on(counts, Axis::Packets).max(1.0)
        });
        let part = (now - usual).max(0.0) / (1.0 - usual).max(f32::EPSILON);
        let classes =
            (u8::from(syn) * SYN) | (u8::from(reflected || udp) * REFLECTED) | (u8::from(udp) * OTHER_UDP);
        Swollen { classes, usual, part: part.min(1.0) }
    }
}

/// A report has room for only a few targets. So all targets stand on a wheel that the clock turns, and
/// vantages that know the same ones name the same ones.
fn in_turn(targets: &mut [Target], now: UnixMs) -> [Option<Target>; NAMED_TARGETS] {
    let turn = now.0 / TURN_MS;
    let place = |target: &Target| target.to_bits().swap_bytes().wrapping_mul(GOLDEN).rotate_left(32);
    targets.sort_unstable_by_key(|target| place(target).wrapping_add(turn).wrapping_mul(GOLDEN));
    std::array::from_fn(|k| targets.get(k).copied())
}

struct Destinations<'a> {
    excess: &'a Excess,
    gauge: &'a Gauge,
    usual: &'a Shares,
    swollen: Swollen,
}

impl Destinations<'_> {
    /// Lists the busy prefixes that grew, and gives the part of the excess that they take.
    fn list(&self, named: &mut Vec<Target>) -> f32 {
        named.clear();
        let excess = (self.packets() - self.usual_packets()).max(0.0);
        let least = excess * LEAST_PART;
        let mut explained = 0.0;
        for (target, packets) in self.excess.busiest.iter().filter(|listed| listed.1 > least) {
            let above = self.above(target, packets);
            if above > least && self.has_grown(target, packets) && self.is_no_burst(target) {
                named.push(target);
                explained += above;
            }
        }
        explained / excess.max(1.0)
    }

    /// Whether its packets are of the flood's kind, or else have kept coming, as a second flood's would.
    fn is_no_burst(&self, target: Target) -> bool {
        let Excess { picks, traffic, .. } = self.excess;
        let is_for_it = |pick: Picked| pick.is_for(target);
        let has_its_part = |picks: &[Picked]| {
            picks.iter().filter(|&&pick| is_for_it(pick)).count() as f32
                > picks.len() as f32 * LEAST_PART / 2.0
        };
        self.swollen.dominates(&picks[picks.len().saturating_sub(MOST_PICKS / 4)..], is_for_it)
            || traffic.slots >= MEMORY_SLOTS / 2.0 && picks.chunks(picks.len() / 4 + 1).all(has_its_part)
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
        let took_most = self.above(target, packets) > 0.75 * (self.packets() - usual_packets);
        ((1.0 - share) * packets).sqrt() - (share * others).sqrt() > doubt
            || took_most && packets.sqrt() - (1.6 * usual_packets).sqrt() > doubt
    }
}
