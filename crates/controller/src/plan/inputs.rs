//! What the plan makes of the cluster's news: attacks, statuses and history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::{begun, is_confirmed};
use floodwatch_model::attack::{Attack, AttackId, Rate};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, VerdictPage};
use floodwatch_model::time::{Epoch, LEASE, UnixMs};
use floodwatch_model::verdict::{Began, FloodKind, Verdict};
use ipnet::IpNet;

use super::claims::{Clocks, absorb, is_watched, larger};
use super::decide;
use super::effects::Effects;
use super::route::{Reason, Told};
use super::trail::Trail;
use super::{Plan, Wait};
use crate::event::Cause;
use crate::state::{Claim, Phase, Victim};

/// Of the floods that came and went unseen, at most so many wait out their hold. The history keeps the rest.
const MOST_MISSED: usize = 20_000;
/// A verdict that is older than this on arrival was held up, and its floods may be over.
const HELD_UP_AFTER: Duration = Duration::from_secs(2);
/// If they are, their ends follow within this.
const WAIT_FOR_END: Duration = Duration::from_secs(3);
/// An attack from a snapshot waits so long for the verdict that began it, whose epoch every controller puts in its keys.
const WAIT_FOR_VERDICT: Duration = Duration::from_secs(1);
/// Verdicts wait so long for the plan to catch up, so that the routes which they ask for come first.
const WAIT_FOR_PLAN: Duration = Duration::from_secs(3);
/// Holds wait so long for the floods that were missed. A history that has lost verdicts must not keep routes for ever.
const WAIT_FOR_HISTORY: Duration = Duration::from_secs(60);
/// The longest pause between two looks for the last verdicts of a region that is no longer listed.
const LOOK_AT_REMOVED_EVERY: Duration = Duration::from_secs(600);

impl Plan {
    /// All the open attacks, and the `age` at which each one's size arrived. Any other has ended.
    pub fn on_open_attacks<'a>(
        &mut self,
        open: impl Iterator<Item = &'a Attack>,
        age: impl Fn(&AttackId) -> Duration,
    ) {
        let now = self.effects.now.mono;
        self.catches_up_until = Some(now + WAIT_FOR_HISTORY);
        let open: BTreeMap<_, _> =
            open.filter_map(|attack| Some((victim_of(&attack.id, attack.victim)?, attack))).collect();
        let is_gone = |victim: &Victim, claim: &Claim| {
            let is_listed = open.get(victim).is_some_and(|own| claim.attack.as_ref() == Some(&own.id));
            claim.phase == Phase::Open && victim.is_confirmed && !is_listed
        };
        let gone = self.claims.iter().filter(|(victim, claim)| is_gone(victim, claim));
        for victim in gone.map(|(victim, _)| victim.clone()).collect::<Vec<_>>() {
            self.end(&victim, None);
        }
        for (victim, attack) in open {
            let claim = claim_of(attack, (attack.id.seq, attack.began_ms.epoch()));
            let claim = Claim { is_undated: true, is_unseen: self.is_starting, ..claim };
            if self.is_news(&victim, &claim) {
                // One that no judge sees may be long over, as in a ledger that was restored from a backup.
                let wait = match (attack.pps, attack.bps) == (0, 0) || age(&attack.id) > HELD_UP_AFTER {
                    true => Wait::ForEnd(now + WAIT_FOR_END),
                    false => Wait::ForNews(now + WAIT_FOR_VERDICT),
                };
                if age(&attack.id) > HELD_UP_AFTER {
                    self.history_from = now + WAIT_FOR_END;
                }
                self.held_up.insert(victim.clone(), wait);
            }
            self.begin(&victim, claim);
            if self.is_starting && self.claims.get(&victim).is_some_and(|own| !own.is_undated) {
                self.act_on(&victim);
            }
        }
    }

    fn act_on(&mut self, victim: &Victim) {
        if let Some(Wait::ForNews(_)) = self.held_up.get(victim) {
            self.held_up.remove(victim);
            self.decide(victim, &Reason::default());
        }
    }

    /// Newer figures for attacks that are open. The ledger records a peak only when it doubles, and no new router.
    pub fn on_sizes(&mut self, attacks: &[Attack]) {
        for attack in attacks {
            let peak = Rate { pps: attack.peak_pps.max(attack.pps), bps: attack.peak_bps.max(attack.bps) };
            let open =
                self.claim_by_id(&attack.id, attack.victim).filter(|(_, own)| own.phase == Phase::Open);
            let Some((victim, claim)) = open else { continue };
            let (peak, routers) = (larger(peak, claim.peak), attack.routers.max(claim.routers));
            self.set_claim(&victim, Some(Claim { peak, routers, ..claim.clone() }), &Reason::default());
        }
    }

    /// A verdict as it happens, `age` after its decision.
    pub fn on_verdict(&mut self, verdict: Verdict, age: Duration) {
        for began in &verdict.began {
            let Some((victim, claim)) = begun_by(&verdict, began) else { continue };
            if claim.ended.is_some() {
                self.come_and_go(&victim, claim);
                continue;
            }
            if age > HELD_UP_AFTER && self.is_news(&victim, &claim) {
                self.held_up.insert(victim.clone(), Wait::ForEnd(self.effects.now.mono + WAIT_FOR_END));
            } else if self.is_news(&victim, &claim)
                || self.claims.get(&victim).is_some_and(|own| own.is_undated)
            {
                self.held_up.remove(&victim);
            }
            self.begin(&victim, claim);
        }
        self.take_changes(&verdict);
        for ended in &verdict.ended {
            if let Some((victim, Claim { phase: Phase::Open, .. })) =
                self.claim_by_id(&ended.id, ended.victim)
            {
                self.end(&victim, Some((verdict.epoch, Rate { pps: ended.peak_pps, bps: ended.peak_bps })));
            }
        }
        let verdict = Arc::new(verdict);
        self.each_trail(|trail, effects| trail.offer(&verdict, effects));
        self.sweep.pass(&verdict, &mut self.effects);
    }

    /// The regions whose history must be read, and after which `seq`.
    pub fn missing(&self) -> BTreeSet<(RegionName, u64)> {
        let mut missing: BTreeSet<_> =
            self.claims.undated().map(|id| (id.region.clone(), id.seq - 1)).collect();
        if self.follows_history() {
            let lacking = self.trails().flat_map(Trail::missing);
            let is_due = |region| {
                self.removed
                    .get(region)
                    .is_some_and(|looked| looked.due(LOOK_AT_REMOVED_EVERY) <= self.effects.now.mono)
            };
            // From its last known verdict, which an output that gets only the latest may not have had.
            let removed = self.sweep.marks().filter(|(region, _)| is_due(*region));
            let removed = removed.filter_map(|(region, mark)| Some((region, mark.head?.0.saturating_sub(1))));
            missing.extend(lacking.chain(removed).map(|(region, after)| (region.clone(), after)));
        }
        missing
    }

    /// A page that `missing` asked for.
    pub fn on_history(&mut self, region: &RegionName, after: u64, page: VerdictPage) {
        if let Some(looked) = self.removed.get_mut(region) {
            *looked = Told::again(Some(*looked), self.effects.now.mono);
        }
        let lost = after.saturating_add(1)..=after.saturating_add(page.lost.unwrap_or(0));
        if !lost.is_empty() {
            let began_there = |claim: &Claim| {
                claim.attack.as_ref().is_some_and(|id| id.region == *region && lost.contains(&id.seq))
            };
            // Every controller is left with the same date for them.
            for (victim, claim) in self.claims.to_vec().into_iter().filter(|(_, own)| began_there(own)) {
                self.set_claim(&victim, Some(Claim { is_undated: false, ..claim }), &Reason::default());
                self.act_on(&victim);
            }
            self.each_trail(|trail, effects| trail.skip(region, &lost, effects));
        }
        for verdict in &page.verdicts {
            for began in &verdict.began {
                let undated = self.claim_by_id(&began.id, began.victim).filter(|(_, claim)| claim.is_undated);
                let (Some((victim, claim)), Some((_, Claim { cause, .. }))) =
                    (undated, begun_by(verdict, began))
                else {
                    continue;
                };
                let claim = Claim { cause, is_undated: false, ..claim.clone() };
                self.set_claim(&victim, Some(claim), &Reason::default());
                self.act_on(&victim);
            }
        }
        if self.follows_history() {
            for verdict in page.verdicts.into_iter().map(Arc::new) {
                self.each_trail(|trail, effects| trail.offer_old(&verdict, effects));
            }
        }
    }

    fn follows_history(&self) -> bool {
        let now = self.effects.now.mono;
        self.history_from <= now && self.behind_since.is_none_or(|since| now.since(since) >= WAIT_FOR_PLAN)
    }

    /// The ledger no longer holds what was read of this region. Its claims stay until their attacks are seen gone.
    pub fn on_rewound(&mut self, region: &RegionName) {
        self.sweep.rewind(region, &mut self.effects);
        self.claims.rewind();
        let reports = self.outlets.values_mut().filter_map(|outlet| outlet.reports.as_mut());
        reports.for_each(|reports| reports.rewind(region, &mut self.effects));
        // Orders may be numbered again too, and any release from now on is newer than these confirmations.
        self.last_order = None;
        for (victim, mut claim) in self.claims.to_vec() {
            let earlier = claim.earlier.iter_mut().map(|own| &mut own.confirmed);
            earlier.chain([&mut claim.confirmed]).flatten().for_each(|(id, _)| *id = 0);
            claim.is_undated &= victim.region != *region;
            claim.is_of_old_ledger |= victim.region == *region;
            self.set_claim(&victim, Some(claim), &Reason::default());
        }
        self.outlets.values_mut().for_each(|outlet| outlet.table.forget_attacks(region, &mut self.effects));
        self.effects.forget_attacks(region);
    }

    /// What the regions read now. Call it at least once a second, for the holds to run at full speed. They stand
    /// still unless the plan `is_current` with the open attacks, since one that it has not heard of may be on any victim.
    pub fn on_statuses(&mut self, statuses: &[RegionStatus], is_current: bool) {
        let now = self.effects.now.mono;
        self.expire_orders();
        for (victim, _) in self
            .held_up
            .extract_if(.., |_, (Wait::ForEnd(until) | Wait::ForNews(until))| *until <= now)
            .collect::<Vec<_>>()
        {
            self.decide(&victim, &Reason::default());
        }
        // A reader's board keeps a region's last `seq` through an outage.
        let is_in_touch =
            statuses.iter().any(|status| is_watched(status) || status.alarm_open == Some(false));
        let is_dating =
            self.held_up.keys().any(|victim| self.claims.get(victim).is_some_and(|own| own.is_undated));
        self.behind_since =
            (!is_current || is_dating).then(|| self.behind_since.filter(|_| is_in_touch).unwrap_or(now));
        self.each_trail(|trail, effects| {
            trail.on_regions(statuses.iter().map(|status| &status.region), effects);
            for status in statuses.iter().filter(|own| is_confirmed(own)) {
                trail.on_head(&status.region, status.seq.zip(status.epoch), effects);
            }
        });
        let reports = self.outlets.values_mut().filter_map(|outlet| outlet.reports.as_mut());
        reports.for_each(|reports| reports.review(statuses, |region| self.claims.is_dropped(region)));
        if is_in_touch {
            self.note_removed(statuses);
        }
        let has_caught_up =
            |until| until <= now || (is_current && !statuses.is_empty() && !self.sweep.is_behind());
        if self.catches_up_until.is_some_and(has_caught_up) {
            self.catch_up();
        }
        let statuses = if is_current { statuses } else { &[] };
        self.take_unconfirmed(statuses);
        let statuses = if self.catches_up_until.is_none() { statuses } else { &[] };
        let passed = self.reviewed.replace(now).map(|then| now.since(then).min(LEASE)).unwrap_or_default();
        for victim in self.claims.run_holds(statuses, passed, &mut self.effects) {
            self.end_phase(&victim);
        }
    }

    /// Unless this is empty, holds wait for a read of the statuses that begins now.
    pub fn unproven(&self) -> Clocks {
        self.claims.unproven()
    }

    /// That read's answer.
    pub fn on_proof(&mut self, clocks: Clocks, statuses: &[RegionStatus]) {
        self.claims.on_proof(clocks, statuses);
    }

    fn note_removed(&mut self, statuses: &[RegionStatus]) {
        let listed = BTreeSet::from_iter(statuses.iter().map(|status| &status.region));
        self.removed.retain(|region, _| !listed.contains(region));
        for (region, _) in self.sweep.marks().filter(|(region, _)| !listed.contains(region)) {
            self.removed.entry(region.clone()).or_insert(Told::again(None, self.effects.now.mono));
        }
    }

    /// The plan knows of every flood that came while it was away.
    fn catch_up(&mut self) {
        (self.catches_up_until, self.waits_until) = (None, None);
        if std::mem::take(&mut self.is_starting) {
            for (victim, claim) in self.claims.to_vec() {
                match claim.phase {
                    Phase::Released(_) => self.decide(&victim, &Reason::over("its hold has ended")),
                    _ => self.sweep_released(&victim),
                }
            }
            self.former_rules.clone().iter().for_each(|former| self.sweep_former(former));
            self.save_rules();
            self.give_up_unclaimed();
        }
    }

    /// Takes in one verdict that came while the controller was away, and returns whether there was one. Its floods
    /// are withdrawn after their hold, since a second controller, or this one on a full disk, may have acted on them.
    /// Call it only while the plan is current.
    pub fn sweep_one(&mut self) -> bool {
        let Some(verdict) = self.sweep.next().next().cloned() else { return false };
        if self.claims.missed() >= MOST_MISSED {
            self.catch_up();
            return false;
        }
        for (victim, claim) in verdict.began.iter().filter_map(|began| begun_by(&verdict, began)) {
            self.come_and_go(&victim, Claim { is_unseen: claim.ended.is_none(), ..claim });
        }
        self.take_changes(&verdict);
        for ended in &verdict.ended {
            let known = self.claim_by_id(&ended.id, ended.victim).filter(|(_, own)| own.phase != Phase::Open);
            let Some((victim, old)) = known else { continue };
            let peak = larger(old.peak, Rate { pps: ended.peak_pps, bps: ended.peak_bps });
            let claim = Claim { peak, ended: Some(verdict.epoch), ..old.clone() };
            self.set_claim(&victim, Some(claim), &Reason::default());
        }
        self.sweep.pass(&verdict, &mut self.effects);
        true
    }

    fn each_trail(&mut self, mut call: impl FnMut(&mut Trail, &mut Effects)) {
        let reports =
            self.outlets.values_mut().filter_map(|outlet| Some(&mut outlet.reports.as_mut()?.trail));
        reports.chain([&mut self.sweep]).for_each(|trail| call(trail, &mut self.effects));
    }

    fn is_news(&self, victim: &Victim, claim: &Claim) -> bool {
        self.claims.get(victim).is_none_or(|old| !old.is_of_attack(claim))
    }

    fn claim_by_id(&self, id: &AttackId, net: Option<IpNet>) -> Option<(Victim, &Claim)> {
        let victim = victim_of(id, net)?;
        let claim = self.claims.get(&victim).filter(|own| own.attack.as_ref() == Some(id))?;
        Some((victim, claim))
    }

    fn take_changes(&mut self, verdict: &Verdict) {
        for changed in &verdict.changed {
            let Some((victim, old)) = self.claim_by_id(&changed.id, changed.victim) else { continue };
            let (vectors, source_ports) = (changed.vectors.clone(), changed.source_ports.clone());
            let peak = Rate { pps: changed.peak_pps, bps: changed.peak_bps };
            let mut claim = Claim { vectors, source_ports, routers: changed.routers, peak, ..old.clone() };
            absorb(&mut claim, old);
            self.set_claim(&victim, Some(claim), &Reason::default());
        }
    }

    /// Only a policy that asks for them makes a claim of these.
    fn take_unconfirmed(&mut self, statuses: &[RegionStatus]) {
        if self.unconfirmed.is_empty()
            && !self.rules.policies.written().iter().any(|policy| policy.unconfirmed)
        {
            return;
        }
        let is_unlisted = |victim: &&Victim| {
            statuses.iter().any(is_watched) && statuses.iter().all(|status| status.region != victim.region)
        };
        for victim in Vec::from_iter(self.unconfirmed.iter().filter(is_unlisted).cloned()) {
            self.end(&victim, None);
        }
        for status in statuses {
            let lists = |victim: &Victim| status.unconfirmed.iter().any(|flood| flood.victim == victim.net);
            let is_over =
                |victim: &&Victim| victim.region == status.region && is_watched(status) && !lists(victim);
            for victim in self.unconfirmed.iter().filter(is_over).cloned().collect::<Vec<_>>() {
                self.end(&victim, None);
            }
            // A lease dates it by the cluster's clock, as attacks and orders are dated.
            let time = status.valid_until_ms.map_or(self.effects.now.wall, |until| until - LEASE);
            for flood in &status.unconfirmed {
                let region = status.region.clone();
                let victim =
                    Victim { region: region.clone(), net: flood.victim.trunc(), is_confirmed: false };
                // Nothing says when it began, so it may be as old as the last status without it.
                let began_ms = match self.claims.get(&victim) {
                    Some(old) if old.phase == Phase::Open => old.began_ms,
                    _ => self.watched.get(&region).copied().unwrap_or(UnixMs(0)),
                };
                let cause = Cause { epoch: time.epoch(), region, seq: status.seq.unwrap_or(0), kind: None };
                let peak = Rate { pps: 0, bps: flood.bps };
                let claim = Claim { routers: flood.vantages, peak, began_ms, ..Claim::bare(cause) };
                if decide::policies(&victim, &claim, &self.rules).next().is_some() {
                    self.begin(&victim, claim);
                    self.act_on(&victim);
                }
            }
            if is_watched(status) {
                self.watched.insert(status.region.clone(), time);
            }
        }
    }
}

fn victim_of(id: &AttackId, net: Option<IpNet>) -> Option<Victim> {
    Some(Victim { region: id.region.clone(), net: net?.trunc(), is_confirmed: true })
}

/// An attack that the same verdict ends was over before it could be recorded, and was never open.
fn begun_by(verdict: &Verdict, began: &Began) -> Option<(Victim, Claim)> {
    let mut claim = claim_of(&begun(began.clone()), (verdict.seq, verdict.epoch));
    if let Some(ended) = verdict.ended.iter().find(|ended| ended.id == began.id) {
        claim.peak = larger(claim.peak, Rate { pps: ended.peak_pps, bps: ended.peak_bps });
        claim.ended = Some(verdict.epoch);
    }
    Some((victim_of(&began.id, began.victim)?, claim))
}

fn claim_of(attack: &Attack, (seq, epoch): (u64, Epoch)) -> Claim {
    let kind = FloodKind::of(attack.victim, &attack.vectors);
    Claim {
        attack: Some(attack.id.clone()),
        customer: attack.customer.clone(),
        vectors: attack.vectors.clone(),
        source_ports: attack.source_ports.clone(),
        routers: attack.routers,
        peak: Rate { pps: attack.peak_pps, bps: attack.peak_bps },
        began_ms: attack.began_ms,
        is_slow: attack.slow,
        ..Claim::bare(Cause { epoch, region: attack.region.clone(), seq, kind })
    }
}
