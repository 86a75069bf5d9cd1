//! Each victim's life: its attack, the hold after it, and its release.
//!
//! A hold runs on its region's clock, which stands still while the region is unknown. That clock is saved, so
//! a restart neither starts a hold again nor cuts it short.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::attack::{AttackId, Rate};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status};

use super::decide::policies;
use super::effects::Effects;
use crate::rules::Rules;
use crate::state::{Calm, Claim, Fact, Phase, Victim};

/// Mitigation can hide a flood, so that it seems to end. Each return stretches the next hold by this much.
const STRETCH: u32 = 4;
/// A flood that is back within its hold, or within this, has returned. Cached flows show it later.
const RETURN_WITHIN: Duration = Duration::from_secs(10);
const SLOW_RETURN_WITHIN: Duration = Duration::from_secs(120);
/// Longer than a rolling change of the configuration. After it, no server will ever call the region clear.
const DROPPED_AFTER: Duration = Duration::from_hours(1);
/// A restart loses less than this of a hold.
const SAVE_EVERY: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct Claims {
    /// With when its phase ends.
    all: BTreeMap<Victim, (Claim, Option<Duration>)>,
    regions: BTreeMap<RegionName, Region>,
    missed: usize,
    undated: BTreeSet<AttackId>,
}

#[derive(Debug, Default)]
struct Region {
    calm: Calm,
    saved: Calm,
    was_calm: bool,
    ends: BTreeSet<(Duration, Victim)>,
}

impl Claims {
    pub fn restore_calm(&mut self, region: RegionName, calm: Calm) {
        self.regions.insert(region, Region { calm, saved: calm, ..Region::default() });
    }

    pub fn get(&self, victim: &Victim) -> Option<&Claim> {
        self.all.get(victim).map(|(claim, _)| claim)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Victim, &Claim)> {
        self.all.iter().map(|(victim, (claim, _))| (victim, claim))
    }

    pub fn to_vec(&self) -> Vec<(Victim, Claim)> {
        self.iter().map(|(victim, claim)| (victim.clone(), claim.clone())).collect()
    }

    /// Each region's first attack whose verdict must be read.
    pub fn undated(&self) -> impl Iterator<Item = &AttackId> {
        let mut last = None;
        self.undated.iter().filter(move |id| last.replace(&id.region) != Some(&id.region))
    }

    pub fn missed(&self) -> usize {
        self.missed
    }

    /// What the region's clock reads.
    pub fn clock(&self, region: &RegionName) -> Duration {
        self.regions.get(region).map_or(Duration::ZERO, |region| region.calm.seen)
    }

    pub fn is_dropped(&self, region: &RegionName) -> bool {
        self.regions.get(region).is_some_and(|region| region.calm.unlisted >= DROPPED_AFTER)
    }

    /// Returns the claim that it replaces.
    pub fn set(&mut self, victim: &Victim, claim: Option<Claim>, rules: &Rules) -> Option<Claim> {
        let (region, old) = (self.regions.entry(victim.region.clone()).or_default(), self.all.remove(victim));
        let is_missed = |claim: &Claim| usize::from(matches!(claim.phase, Phase::Missed(_)));
        if let Some((old, end)) = &old {
            self.missed -= is_missed(old);
            old.attack.iter().for_each(|id| _ = self.undated.remove(id));
            end.iter().for_each(|&end| _ = region.ends.remove(&(end, victim.clone())));
        }
        if let Some(claim) = claim {
            let end = end_of_phase(victim, &claim, rules);
            region.ends.extend(end.map(|end| (end, victim.clone())));
            self.missed += is_missed(&claim);
            self.undated.extend(claim.attack.clone().filter(|_| claim.is_undated));
            self.all.insert(victim.clone(), (claim, end));
        }
        old.map(|(claim, _)| claim)
    }

    /// Runs the clocks, and returns the victims whose phase has ended. Only time between two sights of a known
    /// region counts.
    pub fn run_holds(
        &mut self,
        statuses: &[RegionStatus],
        passed: Duration,
        effects: &mut Effects,
    ) -> Vec<Victim> {
        let listed: BTreeMap<_, _> =
            statuses.iter().map(|status| (&status.region, is_watched(status))).collect();
        for &name in listed.keys() {
            self.regions.entry(name.clone()).or_default().calm.unlisted = Duration::ZERO;
        }
        let mut due = Vec::new();
        for (name, region) in &mut self.regions {
            if !listed.contains_key(name) && statuses.iter().any(is_watched) {
                region.calm.unlisted = (region.calm.unlisted + passed).min(DROPPED_AFTER);
            }
            let is_dropped = region.calm.unlisted >= DROPPED_AFTER && !statuses.is_empty();
            let is_calm = listed.get(name).copied().unwrap_or(is_dropped);
            if is_calm && region.was_calm && !region.ends.is_empty() {
                region.calm.seen += passed;
            }
            region.was_calm = is_calm;
            let (Calm { seen, unlisted }, saved) = (region.calm, region.saved);
            if seen.abs_diff(saved.seen).max(unlisted.abs_diff(saved.unlisted)) >= SAVE_EVERY {
                region.saved = region.calm;
                effects.facts.push(Fact::Calm(name.clone(), region.calm));
            }
            let ended = region.ends.iter().take_while(|(end, _)| is_calm && *end <= seen);
            due.extend(ended.map(|(_, victim)| victim.clone()));
        }
        due
    }
}

/// Whether a flood in the region would be seen. Cached flows show it as late as they showed the last one's end.
pub fn is_watched(status: &RegionStatus) -> bool {
    status.status != Status::Unknown || status.cached_only
}

fn end_of_phase(victim: &Victim, claim: &Claim, rules: &Rules) -> Option<Duration> {
    let own = policies(victim, claim, rules).map(|policy| policy.hold().unwrap_or(rules.hold)).max();
    let hold = own.unwrap_or(rules.hold);
    let stretched =
        hold.saturating_mul(STRETCH.saturating_pow(claim.returns.into())).min(rules.max_hold).max(hold);
    match claim.phase {
        Phase::Open => None,
        Phase::Held(since) => Some(since + stretched),
        Phase::Missed(since) => Some(since + hold),
        Phase::Released(since) => {
            Some(since + hold.max(if claim.is_slow { SLOW_RETURN_WITHIN } else { RETURN_WITHIN }))
        }
    }
}

/// Adds what `other` shows of the same attack. Nothing is taken away, since a rule that is in force may be hiding its vector.
pub fn absorb(claim: &mut Claim, other: &Claim) {
    claim.vectors.extend(&other.vectors);
    claim.vectors.sort_unstable();
    claim.vectors.dedup();
    claim.source_ports.extend(&other.source_ports);
    claim.source_ports.sort_unstable();
    claim.source_ports.dedup();
    claim.routers = claim.routers.max(other.routers);
    claim.peak = larger(claim.peak, other.peak);
}

pub fn larger(a: Rate, b: Rate) -> Rate {
    Rate { pps: a.pps.max(b.pps), bps: a.bps.max(b.bps) }
}
