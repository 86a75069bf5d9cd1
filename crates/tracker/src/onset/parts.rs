//! The other parts of an attack.
//!
//! A mixed flood can have parts that are too small, or too like a service, to pass the rule by themselves. Their
//! vectors would be missing from the filters, and their packets from the size. So a class that has tripled together
//! with a flood, and has a tenth of the victim's excess, gets a track too. That track ends with the flood at the latest.

use floodwatch_model::run::VectorSet;
use floodwatch_model::shape::{Class, Shape, Size};
use floodwatch_rule::sieve::Sieve;
use floodwatch_rule::tiers::Demand;
use floodwatch_rule::trim;

use super::evidence::{Evidence, Trust};
use super::finding::Finding;
use super::timing::Timing;
use super::window::Window;
use crate::claim::Role;
use crate::classes::ClassSet;
use crate::prefix::Prefix;
use crate::thresholds::{PART_DEVIATIONS, PART_SHARE, TOGETHER_MS};
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// The floods that have passed the rule on one victim.
#[derive(Clone, Copy, Debug)]
pub struct VictimFloods {
    pub victim: Prefix,
    pub vectors: VectorSet,
    /// When the latest of them began.
    pub first_seen: Ms,
    /// The sum of their sure peaks.
    pub rate: Size,
    pub measured_until: Ms,
    /// What they have in the shortest window, without the loudest routers. A growing flood's peak lags behind that.
    pub latest_pps: f32,
}

impl VictimFloods {
    /// The best time as of which to seek its parts among late samples.
    pub fn anchor_at(&self) -> Option<Ms> {
        let at = self.measured_until.min(self.first_seen + LONGEST_WINDOW_MS / 2);
        (at >= self.first_seen + TOGETHER_MS).then_some(at)
    }

    pub fn absorb(&mut self, other: &Self) {
        self.vectors |= other.vectors;
        self.latest_pps += other.latest_pps;
        self.first_seen = self.first_seen.max(other.first_seen);
        self.measured_until = self.measured_until.min(other.measured_until);
        self.rate = Size { pps: self.rate.pps + other.rate.pps, bps: self.rate.bps + other.rate.bps };
    }
}

impl Window<'_> {
    pub fn find_part(&self, attack: &VictimFloods, risen: ClassSet) -> Option<Finding> {
        let age_ms = self.ends_at - attack.first_seen;
        // Until the flood's own late samples have been measured, any trickle would pass for a tenth of it.
        if self.ends_at > attack.measured_until && !self.of.key.log.late().is_empty() {
            return None;
        }
        // The window must show that the class was not there before.
        if !(TOGETHER_MS..self.length_ms - 2 * TOGETHER_MS).contains(&age_ms) {
            return None;
        }
        let is_counted =
            |class| self.of.key.claims.iter().any(|it| !it.is_exclusive() && it.selector.classes.has(class));
        risen.iter().filter(|&class| !is_counted(class)).find_map(|class| self.as_part(attack, class, age_ms))
    }

    fn as_part(&self, attack: &VictimFloods, class: Class, age_ms: Ms) -> Option<Finding> {
        let (shape, trust) = (Shape::Only(class), Trust { loudest: self.liars, liars: self.liars });
        let sieve = Sieve::new(shape, self);
        let evidence = Evidence::new(self, &sieve, attack.victim);
        if evidence.rise_nats(trust) < Demand::of(shape).nats || !self.of.key.policy().can_flood(class) {
            return None;
        }
        let timing = Timing::of(&evidence, trust.loudest)?;
        if timing.is_one_burst()
            || (timing.first_ms - age_ms).abs() > TOGETHER_MS
            || !evidence.fills_both_halves(trust)
        {
            return None;
        }
        let mut finding = evidence.describe(trust.loudest, timing)?;
        let figures = finding.entrances.iter().map(|&(_, size)| (false, size));
        let size = trim::size(figures, trust.liars, self.group.sharing(self.of.routers));
        let ratio = f32::max(size.pps / attack.rate.pps, size.bps / attack.rate.bps);
        finding.kind.role = Role::Part;
        (ratio * (1.0 - PART_DEVIATIONS / finding.samples.sqrt()) >= PART_SHARE / (1.0 - PART_SHARE))
            .then_some(finding)
    }
}

impl Evidence<'_> {
    /// A crowd at one host of a carpet is no part of it.
    fn fills_both_halves(&self, Trust { loudest, .. }: Trust) -> bool {
        let lower = Prefix::new(self.victim.first(), (self.victim.length() + 1).min(128));
        let [one, other] =
            [true, false].map(|side| self.count(loudest, |entry| lower.has(entry.destination) == side));
        self.victim.is_host() || 2.0 * one.min(other) >= one.max(other)
    }
}
