//! What the plan makes of the cluster's news: attacks, statuses, orders and history.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::begun;
use floodwatch_model::attack::{Attack, AttackId, Rate};
use floodwatch_model::mitigation::{Order, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::{Epoch, LEASE};
use floodwatch_model::verdict::{FloodKind, Verdict};
use ipnet::IpNet;

use super::Plan;
use super::claims::{absorb, larger};
use super::decide::{self, Decision};
use super::effects::Effects;
use super::route::Source;
use super::trail::Trail;
use crate::event::{Cause, Route};
use crate::rules::overlaps;
use crate::state::{Claim, Fact, Phase, Victim};

/// Of the floods that came and went unseen, at most so many wait out their hold. The history keeps the rest.
const MOST_MISSED: usize = 20_000;
/// A verdict that is older than this on arrival was held up, and its floods may be over.
const HELD_UP_AFTER: Duration = Duration::from_secs(2);
/// If they are, their ends follow within this.
const WAIT_FOR_END: Duration = Duration::from_secs(3);

impl Plan {
    /// All the open attacks. Any other has ended.
    pub fn on_open_attacks<'a>(&mut self, open: impl Iterator<Item = &'a Attack>, statuses: &[RegionStatus]) {
        self.waits_until = None;
        let heads: BTreeMap<_, _> =
            statuses.iter().filter_map(|own| Some((&own.region, own.seq.zip(own.epoch)?))).collect();
        let open: BTreeMap<_, _> =
            open.filter_map(|attack| Some((victim_of(&attack.id, attack.victim)?, attack))).collect();
        let is_gone = |victim: &Victim, claim: &Claim| {
            claim.phase == Phase::Open && victim.is_confirmed && !open.contains_key(victim)
        };
        let gone = self.claims.iter().filter(|(victim, claim)| is_gone(victim, claim));
        for victim in gone.map(|(victim, _)| victim.clone()).collect::<Vec<_>>() {
            self.end(&victim, None);
        }
        for (victim, attack) in open {
            // The verdict that began it is not at hand, but the region's newest names it too.
            let head = heads.get(&attack.region).copied().filter(|&(seq, _)| seq >= attack.id.seq);
            let claim = claim_of(attack, head.unwrap_or((attack.id.seq, attack.began_ms.epoch())));
            self.begin(&victim, claim);
        }
    }

    /// Newer figures for attacks that are open. The ledger records a peak only when it doubles.
    pub fn on_sizes(&mut self, attacks: &[Attack]) {
        for attack in attacks {
            let peak = Rate { pps: attack.peak_pps.max(attack.pps), bps: attack.peak_bps.max(attack.bps) };
            let Some((victim, claim)) = self.open_claim(&attack.id, attack.victim) else { continue };
            let (peak, routers) = (larger(peak, claim.peak), attack.routers.max(claim.routers));
            // Sizes come each second, so only a step that matters is saved.
            if self.small.contains(&victim)
                || peak.bps > claim.peak.bps + claim.peak.bps / 8
                || routers > claim.routers
            {
                self.set_claim(&victim, Some(Claim { peak, routers, ..claim.clone() }), "");
            }
        }
    }

    /// A verdict as it happens, `age` after its decision.
    pub fn on_verdict(&mut self, verdict: Verdict, age: Duration) {
        let (now, is_late) = (self.effects.now, age > HELD_UP_AFTER);
        for began in verdict.began.iter().filter(|began| !ends(&verdict, &began.id)) {
            if let Some(victim) = victim_of(&began.id, began.victim) {
                // What is in force for the victim stays so.
                if is_late && !self.claims.get(&victim).is_some_and(Claim::is_live) {
                    self.held_up.insert(victim.clone(), now.mono + WAIT_FOR_END);
                }
                self.begin(&victim, claim_of(&begun(began.clone()), (verdict.seq, verdict.epoch)));
            }
        }
        self.take_changes(&verdict);
        for ended in &verdict.ended {
            if let Some((victim, _)) = self.open_claim(&ended.id, ended.victim) {
                self.end(&victim, Some(Rate { pps: ended.peak_pps, bps: ended.peak_bps }));
            }
        }
        let verdict = Arc::new(verdict);
        self.each_trail(|trail, effects| trail.offer(&verdict, effects));
        self.sweep.pass(&verdict, &mut self.effects);
    }

    /// A page that `missing` asked for.
    pub fn on_history(&mut self, page: Vec<Verdict>) {
        for verdict in page.into_iter().map(Arc::new) {
            self.each_trail(|trail, effects| trail.offer(&verdict, effects));
        }
    }

    /// The ledger no longer holds what was read of this region. Its claims stay until their attacks are seen gone.
    pub fn on_rewound(&mut self, region: &RegionName) {
        self.sweep.rewind(region, &mut self.effects);
        let reports = self.outlets.values_mut().filter_map(|outlet| outlet.reports.as_mut());
        reports.for_each(|reports| reports.rewind(region, &mut self.effects));
    }

    /// What the regions read now. Call it at least once a second, for the holds to run at full speed. They stand
    /// still unless the plan `is_current` with the open attacks, since one that it has not heard of may be on any victim.
    pub fn on_statuses(&mut self, statuses: &[RegionStatus], is_current: bool) {
        for status in
            statuses.iter().filter(|status| status.seq.is_some() || status.alarm_open == Some(false))
        {
            self.each_trail(|trail, effects| {
                trail.on_head(&status.region, status.seq.zip(status.epoch), effects)
            });
        }
        let reports = self.outlets.values_mut().filter_map(|outlet| outlet.reports.as_mut());
        reports.for_each(|reports| reports.review(statuses, |region| self.claims.is_dropped(region)));
        let statuses = if is_current { statuses } else { &[] };
        self.take_unconfirmed(statuses);
        let now = self.effects.now.mono;
        for (victim, _) in self.held_up.extract_if(.., |_, until| *until <= now).collect::<Vec<_>>() {
            self.decide(&victim, "");
        }
        let passed = self.reviewed.replace(now).map(|then| now.since(then).min(LEASE)).unwrap_or_default();
        for victim in self.claims.run_holds(statuses, passed, &mut self.effects) {
            self.end_phase(&victim);
        }
    }

    /// The orders that stand.
    pub fn on_orders(&mut self, mut orders: Vec<Order>) {
        self.note_orders(&orders);
        orders.retain(|order| order.kind != OrderKind::Acknowledge);
        if orders == self.orders {
            return;
        }
        self.effects.facts.push(Fact::Orders(orders.clone()));
        let old = std::mem::replace(&mut self.orders, orders.clone());
        let gone: Vec<_> = old.iter().filter(|order| !orders.contains(order)).collect();
        let new: Vec<_> = orders.iter().filter(|order| !old.contains(order)).collect();
        for (order, prefix) in gone.iter().filter_map(|order| Some((order, order.prefix?))) {
            let ender = new
                .iter()
                .find(|new| new.attack.is_none() && new.prefix.is_none_or(|own| own.contains(&prefix)));
            let reason = ender.map_or("its order has ended".into(), |new| {
                format!("ended by {} (order {})", new.by, new.id)
            });
            self.ask(Source::Order(order.id), Decision::default(), &self.blank(prefix), &reason);
        }
        for order in &new {
            tracing::info!("obeying order {} of {}", order.id, order.by);
            self.obey(order, "");
        }
        let touches = |victim: &Victim| {
            let changed = gone.iter().chain(&new).filter(|order| decide::ordered_action(order).is_none());
            changed.into_iter().any(|order| order.prefix.is_none_or(|prefix| overlaps(prefix, victim.net)))
        };
        let touched = self.claims.iter().filter(|(victim, _)| touches(victim));
        for (victim, claim) in
            touched.map(|(victim, claim)| (victim.clone(), claim.clone())).collect::<Vec<_>>()
        {
            let confirmed = self.confirmation(claim.attack.as_ref()).or(claim.confirmed.clone());
            self.set_claim(&victim, Some(Claim { confirmed, ..claim }), "");
            self.decide(&victim, "");
        }
    }

    /// All the recent orders, once after a start. Those that came and went unseen are treated as missed floods are.
    pub fn on_past_orders(&mut self, orders: &[Order]) {
        let after = self.unswept_after.take().unwrap_or(u64::MAX);
        // The servers' clocks say which have expired, and ours may be wrong.
        let standing = self.orders.clone();
        let is_over = |order: &Order| {
            order.ended_by.is_some() || order.expires_ms.is_some() && !standing.contains(order)
        };
        for order in orders.iter().filter(|order| order.id > after && is_over(order)) {
            self.withdraw_unless_wanted(decide::for_order(order, &self.rules));
        }
        self.note_orders(orders);
    }

    /// Takes in one verdict that came while the controller was away, and returns whether there was one. Its floods
    /// are withdrawn after their hold, since a second controller, or this one on a full disk, may have acted on them.
    /// Call it only while the plan is current.
    pub fn sweep_one(&mut self) -> bool {
        let next = self.sweep.next().next().filter(|_| self.claims.missed() < MOST_MISSED).cloned();
        let Some(verdict) = next else { return false };
        let since = self.claims.clock(&verdict.region);
        for began in verdict.began.iter().filter(|began| !ends(&verdict, &began.id)) {
            let Some(victim) = victim_of(&began.id, began.victim) else { continue };
            let mut claim = claim_of(&begun(began.clone()), (verdict.seq, verdict.epoch));
            claim.phase = Phase::Missed(since);
            match self.claims.get(&victim) {
                Some(old) if old.phase == Phase::Open || old.cause >= claim.cause => continue,
                Some(old) if matches!(old.phase, Phase::Held(_)) => {
                    claim = Claim { cause: claim.cause, phase: Phase::Held(since), ..old.clone() };
                }
                Some(old) => absorb(&mut claim, old),
                None => {}
            }
            self.set_claim(&victim, Some(claim), "");
        }
        self.take_changes(&verdict);
        self.sweep.pass(&verdict, &mut self.effects);
        true
    }

    fn each_trail(&mut self, mut call: impl FnMut(&mut Trail, &mut Effects)) {
        let reports =
            self.outlets.values_mut().filter_map(|outlet| Some(&mut outlet.reports.as_mut()?.trail));
        reports.chain([&mut self.sweep]).for_each(|trail| call(trail, &mut self.effects));
    }

    fn open_claim(&self, id: &AttackId, net: Option<IpNet>) -> Option<(Victim, &Claim)> {
        let victim = victim_of(id, net)?;
        let claim = self
            .claims
            .get(&victim)
            .filter(|own| own.phase == Phase::Open && own.attack.as_ref() == Some(id))?;
        Some((victim, claim))
    }

    fn confirmation(&self, attack: Option<&AttackId>) -> Option<(u64, smol_str::SmolStr)> {
        let confirms = |order: &&Order| {
            order.kind == OrderKind::Confirm && attack.is_some() && order.attack.as_ref() == attack
        };
        self.orders.iter().rfind(confirms).map(|order| (order.id, order.by.clone()))
    }

    fn begin(&mut self, victim: &Victim, mut claim: Claim) {
        match self.claims.get(victim) {
            Some(old) if old.phase == Phase::Open && old.attack == claim.attack => {
                let news = std::mem::replace(&mut claim, old.clone());
                absorb(&mut claim, &news);
            }
            Some(old) if self.orders.iter().any(|order| decide::releases(order, victim, old)) => {}
            // What is in force stays so, whatever the new attack shows at first.
            Some(old @ Claim { phase: Phase::Open | Phase::Held(_), .. }) => {
                absorb(&mut claim, old);
                (claim.returns, claim.confirmed) = (old.returns, old.confirmed.clone());
            }
            Some(Claim { phase: Phase::Released(_), returns, .. }) => {
                claim.returns = returns.saturating_add(1)
            }
            _ => {}
        }
        claim.confirmed = self.confirmation(claim.attack.as_ref()).or(claim.confirmed);
        self.set_claim(victim, Some(claim), "its attack has ended");
    }

    fn take_changes(&mut self, verdict: &Verdict) {
        for changed in &verdict.changed {
            let Some(victim) = victim_of(&changed.id, changed.victim) else { continue };
            let Some(old) = self.claims.get(&victim).filter(|old| old.attack.as_ref() == Some(&changed.id))
            else {
                continue;
            };
            let (vectors, source_ports) = (changed.vectors.clone(), changed.source_ports.clone());
            let peak = Rate { pps: changed.peak_pps, bps: changed.peak_bps };
            let mut claim = Claim { vectors, source_ports, routers: changed.routers, peak, ..old.clone() };
            absorb(&mut claim, old);
            self.set_claim(&victim, Some(claim), "");
        }
    }

    /// With no `peak`, the verdict that ended it was not seen.
    fn end(&mut self, victim: &Victim, peak: Option<Rate>) {
        let (ended_unseen, peak) = (peak.is_none(), peak.unwrap_or_default());
        let since = self.claims.clock(&victim.region);
        let phase =
            if self.held_up.remove(victim).is_some() { Phase::Missed(since) } else { Phase::Held(since) };
        let claim = self.claims.get(victim).map(|old| Claim {
            phase,
            ended_unseen,
            peak: larger(peak, old.peak),
            ..old.clone()
        });
        self.set_claim(victim, claim, "");
    }

    fn end_phase(&mut self, victim: &Victim) {
        let Some(claim) = self.claims.get(victim).cloned() else { return };
        if matches!((claim.phase, claim.ended_unseen), (Phase::Missed(_), _) | (Phase::Held(_), true)) {
            // Whatever any size or person would have brought about.
            let (peak, confirmed) = (Rate { pps: u64::MAX, bps: u64::MAX }, Some((0, "".into())));
            let decision =
                decide::for_claim(victim, &Claim { peak, confirmed, ..claim.clone() }, &self.rules, &[]);
            self.withdraw_unless_wanted(decision);
        }
        let phase = Phase::Released(self.claims.clock(&victim.region));
        let next = matches!(claim.phase, Phase::Held(_)).then_some(Claim { phase, ..claim });
        self.set_claim(victim, next, "its hold has ended");
    }

    fn withdraw_unless_wanted(&mut self, decision: Decision) {
        for ((output, target), want) in decision.wants {
            let (attacks, customer) = (want.attack.into_iter().collect(), want.customer);
            let route =
                Route { target, measure: want.measure, cause: want.cause, attacks, customer, by: None };
            if let Some(outlet) = self.outlets.get_mut(&output) {
                outlet.table.sweep(route, &mut self.effects);
            }
        }
    }

    fn note_orders(&mut self, orders: &[Order]) {
        let last = orders.iter().map(|order| order.id).max().unwrap_or(0);
        if self.last_order < Some(last) {
            self.last_order = Some(last);
            self.effects.facts.push(Fact::LastOrder(last));
        }
    }

    /// Only a policy that asks for them makes a claim of these.
    fn take_unconfirmed(&mut self, statuses: &[RegionStatus]) {
        if self.unconfirmed.is_empty()
            && !self.rules.policies.written().iter().any(|policy| policy.unconfirmed)
        {
            return;
        }
        for status in statuses {
            let lists = |victim: &Victim| status.unconfirmed.iter().any(|flood| flood.victim == victim.net);
            let is_over = |victim: &&Victim| {
                victim.region == status.region && status.status != Status::Unknown && !lists(victim)
            };
            for victim in self.unconfirmed.iter().filter(is_over).cloned().collect::<Vec<_>>() {
                self.end(&victim, Some(Rate::default()));
            }
            for flood in &status.unconfirmed {
                // A lease dates it by the cluster's clock, as attacks and orders are dated.
                let began_ms = status.valid_until_ms.map_or(self.effects.now.wall, |until| until - LEASE);
                let region = status.region.clone();
                let victim =
                    Victim { region: region.clone(), net: flood.victim.trunc(), is_confirmed: false };
                let claim = Claim {
                    routers: flood.vantages,
                    peak: Rate { pps: 0, bps: flood.bps },
                    ..Claim::bare(Cause {
                        epoch: began_ms.epoch(),
                        region,
                        seq: status.seq.unwrap_or(0),
                        kind: None,
                    })
                };
                if decide::policies(&victim, &claim, &self.rules).next().is_some() {
                    self.begin(&victim, claim);
                }
            }
        }
    }
}

fn victim_of(id: &AttackId, net: Option<IpNet>) -> Option<Victim> {
    Some(Victim { region: id.region.clone(), net: net?.trunc(), is_confirmed: true })
}

/// Such an attack was over before it could be recorded, and was never open.
fn ends(verdict: &Verdict, id: &AttackId) -> bool {
    verdict.ended.iter().any(|ended| ended.id == *id)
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
