//! Each victim's life: its attack, the hold after it, and its release.
//!
//! A hold runs on its region's clock, which stands still while the region is unknown. That clock is saved, so
//! a restart neither starts a hold again nor cuts it short. A server that was just cut off still says `clear`, so a
//! hold ends only once a read has shown that no attack was recorded within it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::is_confirmed;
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

type Heads = Arc<[(RegionName, Option<u64>)]>;
pub type Clocks = Vec<(RegionName, Duration)>;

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
    /// Once each region has reached its `seq`, every attack is known that was recorded until the clock read so.
    awaited: Option<(Duration, Heads)>,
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

    /// The regions with a phase that is over unless an attack has been recorded, and what their clocks read.
    pub fn unproven(&self) -> Clocks {
        let is_due = |region: &Region| {
            let is_over = region.ends.first().is_some_and(|(end, _)| *end <= region.calm.seen);
            is_over && region.was_calm && region.awaited.is_none()
        };
        let due = self.regions.iter().filter(|(_, region)| is_due(region));
        due.map(|(name, region)| (name.clone(), region.calm.seen)).collect()
    }

    /// `statuses` are of a read that began after `unproven` gave `clocks`.
    pub fn on_proof(&mut self, clocks: Clocks, statuses: &[RegionStatus]) {
        let heads = Arc::from_iter(statuses.iter().map(|status| (status.region.clone(), status.seq)));
        for (name, clock) in clocks {
            let status = statuses.iter().find(|status| status.region == name);
            if status.is_none_or(is_confirmed) {
                self.regions.entry(name).or_default().awaited = Some((clock, Arc::clone(&heads)));
            }
        }
    }

    /// The verdicts that it waits for may never come.
    pub fn rewind(&mut self) {
        self.regions.values_mut().for_each(|region| region.awaited = None);
    }

    /// Runs the clocks, and returns the victims whose phase has ended. Only time between two sights of a known
    /// region counts.
    pub fn run_holds(
        &mut self,
        statuses: &[RegionStatus],
        passed: Duration,
        effects: &mut Effects,
    ) -> Vec<Victim> {
        let listed: BTreeMap<_, _> = statuses.iter().map(|status| (&status.region, status)).collect();
        for &name in listed.keys() {
            self.regions.entry(name.clone()).or_default().calm.unlisted = Duration::ZERO;
        }
        let mut due = Vec::new();
        for (name, region) in &mut self.regions {
            if !listed.contains_key(name) && statuses.iter().any(is_watched) {
                region.calm.unlisted = (region.calm.unlisted + passed).min(DROPPED_AFTER);
            }
            let is_dropped = region.calm.unlisted >= DROPPED_AFTER && !statuses.is_empty();
            let is_calm = listed.get(name).map_or(is_dropped, |status| is_watched(status));
            if is_calm && region.was_calm && !region.ends.is_empty() {
                region.calm.seen += passed;
            }
            region.was_calm = is_calm;
            let (Calm { seen, unlisted }, saved) = (region.calm, region.saved);
            if seen.abs_diff(saved.seen).max(unlisted.abs_diff(saved.unlisted)) >= SAVE_EVERY {
                region.saved = region.calm;
                effects.facts.push(Fact::Calm(name.clone(), region.calm));
            }
            let has_come = |(name, seq): &(RegionName, _)| listed.get(name).is_none_or(|own| own.seq >= *seq);
            let proven = region.awaited.take_if(|(_, heads)| is_calm && heads.iter().all(has_come));
            let proven = proven.map(|(clock, _)| clock);
            let ended = region.ends.iter().take_while(|(end, _)| Some(*end) <= proven);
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
