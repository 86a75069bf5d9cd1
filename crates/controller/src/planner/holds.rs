//! When each victim's hold is over.
//!
//! A hold runs on its region's clock, which stands still while the region is unknown. That clock is saved, so
//! a restart neither starts a hold again nor cuts it short. A server that was just cut off still says `clear`, so a
//! hold ends only once a read has shown that no attack was recorded within it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::is_confirmed;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::UnixMs;
use foldhash::HashMap;

use super::steps::Case;
use crate::effects::Effects;
use crate::rules::Rules;
use crate::state::{AttackState, Calm, Fact, Phase, Victim, VictimState};

/// Mitigation can hide a flood, so that it seems to end. Each return stretches the next hold by this factor.
const STRETCH: u32 = 4;
/// A flood that is back within its hold, or within this, has returned. Cached flows show it later.
const RETURN_WITHIN: Duration = Duration::from_secs(10);
const SLOW_RETURN_WITHIN: Duration = Duration::from_secs(120);
/// Longer than a rolling change of the configuration. After it, no server will ever call the region clear.
const DROPPED_AFTER: Duration = Duration::from_hours(1);
/// A restart loses less than this of a hold.
const SAVE_EVERY: Duration = Duration::from_millis(200);

/// What some regions' clocks read.
pub type Clocks = Vec<(RegionName, Duration)>;

#[derive(Debug, Default)]
pub struct Holds {
    regions: BTreeMap<RegionName, Region>,
    ends: HashMap<Victim, Duration>,
    /// By the cluster's clock, when the first grant lapses that a victim has only from an earlier attack.
    lapses: HashMap<Victim, UnixMs>,
    lapses_by_time: BTreeSet<(UnixMs, Victim)>,
}

#[derive(Debug, Default)]
struct Region {
    calm: Calm,
    saved: Calm,
    was_watched: bool,
    proof: Option<Proof>,
    ends: BTreeSet<(Duration, Victim)>,
}

/// Once each region has reached its head, every attack is known that was recorded until the clock read `clock`.
#[derive(Debug)]
struct Proof {
    clock: Duration,
    heads: Arc<[(RegionName, Option<u64>)]>,
}

impl Holds {
    pub fn new(calms: BTreeMap<RegionName, Calm>) -> Self {
        let region = |(name, calm)| (name, Region { calm, saved: calm, ..Region::default() });
        Self { regions: calms.into_iter().map(region).collect(), ..Self::default() }
    }

    pub fn clock(&self, region: &RegionName) -> Duration {
        self.regions.get(region).map_or(Duration::ZERO, |region| region.calm.seen)
    }

    /// How much of the victim's phase has yet to run.
    pub fn left(&self, victim: &Victim) -> Duration {
        self.ends.get(victim).map_or(Duration::ZERO, |end| end.saturating_sub(self.clock(&victim.region)))
    }

    pub fn is_running(&self, region: &RegionName) -> bool {
        self.regions.get(region).is_some_and(|region| region.was_watched)
    }

    pub fn is_dropped(&self, region: &RegionName) -> bool {
        self.regions.get(region).is_some_and(|region| region.calm.unlisted >= DROPPED_AFTER)
    }

    /// Call it whenever the victim's state or the rules change.
    pub fn schedule(&mut self, victim: &Victim, state: Option<&VictimState>, rules: &Rules) {
        let region = self.regions.entry(victim.region.clone()).or_default();
        if let Some(end) = self.ends.remove(victim) {
            region.ends.remove(&(end, victim.clone()));
        }
        if let Some(lapse) = self.lapses.remove(victim) {
            self.lapses_by_time.remove(&(lapse, victim.clone()));
        }
        let Some(state) = state else { return };
        let has_lapsing = |own: &&AttackState| own.grants.iter().chain(&own.suspected).any(state.lapses());
        if let Some(ended) = state.earlier.iter().filter(has_lapsing).filter_map(|own| own.ended).min() {
            let lapse = ended.start() + longest_hold(victim, state, rules);
            self.lapses.insert(victim.clone(), lapse);
            self.lapses_by_time.insert((lapse, victim.clone()));
        }
        let end = match state.phase {
            Phase::Open => return,
            Phase::Held(since) => since + stretched_hold(victim, state, rules),
            Phase::Released(since) => {
                let least = if state.latest.is_slow { SLOW_RETURN_WITHIN } else { RETURN_WITHIN };
                since + plain_hold(victim, state, rules).max(least)
            }
        };
        region.ends.insert((end, victim.clone()));
        self.ends.insert(victim.clone(), end);
    }

    /// Only in regions that are known, since an attack that earns the route may be unseen in any other.
    pub fn with_lapsed_grants(&self, now: UnixMs) -> Vec<Victim> {
        let lapsed =
            self.lapses_by_time.iter().take_while(|(lapse, _)| *lapse <= now).map(|(_, victim)| victim);
        lapsed.filter(|victim| self.is_running(&victim.region)).cloned().collect()
    }

    /// The regions with a phase that is over unless an attack has been recorded.
    pub fn unproven(&self) -> Clocks {
        let is_due = |region: &Region| {
            let is_over = region.ends.first().is_some_and(|(end, _)| *end <= region.calm.seen);
            is_over && region.was_watched && region.proof.is_none()
        };
        let due = self.regions.iter().filter(|(_, region)| is_due(region));
        due.map(|(name, region)| (name.clone(), region.calm.seen)).collect()
    }

    /// `statuses` are of a read that began after `unproven` gave `clocks`.
    pub fn on_proof(&mut self, clocks: Clocks, statuses: &[RegionStatus]) {
        let heads = Arc::from_iter(statuses.iter().map(|status| (status.region.clone(), status.seq)));
        for (name, clock) in clocks {
            if statuses.iter().find(|status| status.region == name).is_none_or(is_confirmed) {
                self.regions.entry(name).or_default().proof =
                    Some(Proof { clock, heads: Arc::clone(&heads) });
            }
        }
    }

    /// The ledger was restored, so the verdicts that a proof waits for may never come.
    pub fn forget_proofs(&mut self) {
        for region in self.regions.values_mut() {
            region.proof = None;
        }
    }

    /// Runs the clocks, and returns the victims whose phase has ended. Only time between two sights of a known
    /// region counts.
    pub fn run(&mut self, statuses: &[RegionStatus], passed: Duration, effects: &mut Effects) -> Vec<Victim> {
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
            let is_watched = listed.get(name).map_or(is_dropped, |status| is_fully_watched(status));
            if is_watched && region.was_watched && !region.ends.is_empty() {
                region.calm.seen += passed;
            }
            region.was_watched = is_watched;
            let (Calm { seen, unlisted }, saved) = (region.calm, region.saved);
            if seen.abs_diff(saved.seen).max(unlisted.abs_diff(saved.unlisted)) >= SAVE_EVERY {
                region.saved = region.calm;
                effects.facts.push(Fact::Calm(name.clone(), region.calm));
            }
            let has_come = |(name, seq): &(RegionName, _)| listed.get(name).is_none_or(|own| own.seq >= *seq);
            if let Some(proof) = region.proof.take_if(|proof| is_watched && proof.heads.iter().all(has_come))
            {
                let ended = region.ends.iter().take_while(|(end, _)| *end <= proof.clock);
                due.extend(ended.map(|(_, victim)| victim.clone()));
            }
        }
        due
    }
}

/// Whether a flood in the region would be seen. Cached flows show it as late as they showed the last one's end.
pub fn is_watched(status: &RegionStatus) -> bool {
    status.status != Status::Unknown || status.cached_only
}

/// An open attack makes a region known, however many of its other routers are unheard.
pub fn is_fully_watched(status: &RegionStatus) -> bool {
    is_watched(status) && !status.partly_watched
}

fn plain_hold(victim: &Victim, state: &VictimState, rules: &Rules) -> Duration {
    Case { victim, attack: &state.latest, rules }.hold()
}

pub fn stretched_hold(victim: &Victim, state: &VictimState, rules: &Rules) -> Duration {
    let hold = plain_hold(victim, state, rules);
    hold.saturating_mul(STRETCH.saturating_pow(state.returns.into())).min(rules.max_hold).max(hold)
}

pub fn longest_hold(victim: &Victim, state: &VictimState, rules: &Rules) -> Duration {
    plain_hold(victim, state, rules).max(rules.max_hold)
}
