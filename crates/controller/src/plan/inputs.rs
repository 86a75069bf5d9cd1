//! What the plan makes of the cluster's news: attacks, orders, statuses and history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::{StandingOrders, begun, is_confirmed};
use floodwatch_model::attack::{Attack, AttackId, Rate};
use floodwatch_model::growth::Growth;
use floodwatch_model::mitigation::{Action, Order, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, VerdictPage};
use floodwatch_model::time::{Epoch, LEASE, UnixMs};
use floodwatch_model::unconfirmed::SIGHTING_LIFE;
use floodwatch_model::update::OrderProgress;
use floodwatch_model::verdict::{Began, Changed, Ended, FloodKind, Verdict};
use ipnet::IpNet;

use super::Plan;
use crate::delivery::{Stage, Start, Told, Trail};
use crate::effects::Effects;
use crate::event::Cause;
use crate::planner::{Awaited, Case, Clocks, Wait, is_fully_watched, is_watched};
use crate::state::{AttackState, Fact, Phase, Victim, larger};

/// The floods that came and went unseen are read only while fewer victims than this are waiting out a hold.
const MAX_ENDED_VICTIMS: usize = 200_000;
/// A verdict that is older than this on arrival was held up, and its floods may be over.
const HELD_UP_AFTER: Duration = Duration::from_secs(2);
/// If they are, their ends follow within this.
const WAIT_FOR_END: Duration = Duration::from_secs(3);
/// An attack from a snapshot waits so long for the verdict that began it.
const WAIT_FOR_VERDICT: Duration = Duration::from_secs(1);
/// Verdicts wait so long for the plan to catch up, so that the routes which they ask for come first.
const WAIT_FOR_PLAN: Duration = Duration::from_secs(3);
/// Holds wait so long for the floods that were missed. A history that has lost verdicts must not keep routes for ever.
const WAIT_FOR_HISTORY: Duration = Duration::from_secs(60);
/// The longest pause between two looks for the last verdicts of a region that is no longer listed.
const LOOK_AT_REMOVED_EVERY: Duration = Duration::from_secs(600);
/// Far longer than a list of orders can be held up.
const REMEMBER_EXPIRY_FOR: Duration = Duration::from_hours(1);
/// Less is the jitter of a request.
const SKEW_WORTH_SAVING_MS: u64 = 500;

impl Plan {
    /// All the open attacks, and the `age` at which each one's first verdict arrived. Any other has ended. The plan
    /// keeps what it knows of a region in which the list `is_outdated`.
    pub fn on_open_attacks<'a>(
        &mut self,
        open: impl Iterator<Item = &'a Attack>,
        age: impl Fn(&AttackId) -> Duration,
        is_outdated: impl Fn(&RegionName) -> bool,
    ) {
        let now = self.effects.now.mono;
        self.catches_up_until = Some(now + WAIT_FOR_HISTORY);
        let open = open.filter(|attack| !is_outdated(&attack.region));
        let open: BTreeMap<_, _> =
            open.filter_map(|attack| Some((victim_of(&attack.id, attack.victim)?, attack))).collect();
        let is_listed =
            |victim: &Victim| open.get(victim).is_some_and(|own| self.latest(&own.id, own.victim).is_some());
        for victim in Vec::from_iter(
            self.planner.victims().attacked().filter(|own| !is_listed(own) && !is_outdated(&own.region)),
        ) {
            self.planner.end(&victim, None);
        }
        for (victim, listed) in open {
            let attack = AttackState { is_undated: true, ..state_of(listed, listed.began_ms.epoch()) };
            let (is_news, is_old) = (self.is_news(&victim, &attack), age(&listed.id) > HELD_UP_AFTER);
            self.planner.begin(&victim, attack);
            if is_news && is_old {
                self.history_from = now + WAIT_FOR_END;
            }
            // An attack that no judge sees may be long over, as in a ledger that was restored from a backup.
            if is_news && (is_old || (listed.pps, listed.bps) == (0, 0)) {
                self.wait_for(&victim, Awaited::End, WAIT_FOR_END);
            } else if is_news {
                self.wait_for(&victim, Awaited::Verdict, WAIT_FOR_VERDICT);
            } else {
                self.stop_waiting(&victim, Awaited::Listing);
            }
            if is_news && self.stage != Stage::Current {
                self.planner.suspect(&victim);
            }
        }
        self.recovery.listed_at.get_or_insert(now);
        self.begin_reading();
    }

    /// Whether an attack that was open at the start is not acted on yet. An earlier run may have done so.
    pub(super) fn awaits_listed_attack(&self) -> bool {
        let first_end = self.planner.victims().first_end_of_wait();
        first_end.zip(self.recovery.listed_at).is_some_and(|(end, listed_at)| end <= listed_at + WAIT_FOR_END)
    }

    fn begin_reading(&mut self) {
        if self.stage < Stage::Reading && self.recovery.has_orders && self.recovery.listed_at.is_some() {
            self.stage = Stage::Reading;
            self.catches_up_until = Some(self.effects.now.mono + WAIT_FOR_HISTORY);
        }
    }

    fn wait_for(&mut self, victim: &Victim, awaited: Awaited, at_most: Duration) {
        self.planner.set_wait(victim, Some(Wait { awaited, until: self.effects.now.mono + at_most }));
    }

    fn stop_waiting(&mut self, victim: &Victim, arrived: Awaited) {
        if self.planner.victims().awaited(victim) == Some(arrived) {
            self.planner.set_wait(victim, None);
        }
    }

    /// Newer figures for attacks that are open. The ledger records a peak only when it doubles, and no new router.
    pub fn on_growth(&mut self, attacks: &[Growth]) {
        for Growth { id, victim, routers, peak, trimmed_peak, reported_peak } in attacks {
            let Some((victim, known)) = self.latest(id, Some(*victim)) else { continue };
            let has_grown = larger(known.peak, *peak) != known.peak
                || larger(known.reported_peak, *reported_peak) != known.reported_peak
                || larger(known.trimmed_peak, *trimmed_peak) != known.trimmed_peak
                || *routers > known.routers;
            if has_grown && self.planner.victims().is_open(&victim) {
                self.planner.edit(&victim, |state| {
                    state.latest.raise_peaks(*peak, *reported_peak);
                    state.latest.trimmed_peak = larger(state.latest.trimmed_peak, *trimmed_peak);
                    state.latest.routers = state.latest.routers.max(*routers);
                });
            }
        }
    }

    /// Whether the attack has newly passed some policy's size or number of routers.
    pub fn passes_threshold(
        &self,
        Growth { id, victim, routers, peak, trimmed_peak, reported_peak }: &Growth,
    ) -> bool {
        let Some((_, known)) = self.latest(id, Some(*victim)) else { return false };
        let sizes = [
            (known.peak, *peak),
            (known.trimmed_peak, *trimmed_peak),
            (known.reported_peak, larger(*peak, *reported_peak)),
        ];
        self.rules().policies.written().iter().any(|policy| {
            (known.routers + 1..=*routers).contains(&policy.min_routers(Action::Blackhole))
                || sizes.iter().any(|&(old, new)| !policy.is_reached_by(old) && policy.is_reached_by(new))
        })
    }

    /// Some of the attacks that a verdict begins and does not end, ahead of that verdict.
    pub fn on_began(&mut self, attacks: impl Iterator<Item = Began>, epoch: Epoch, age: Duration) {
        for attack in attacks.map(begun) {
            if let Some(victim) = victim_of(&attack.id, attack.victim) {
                self.begin(&victim, state_of(&attack, epoch), age);
            }
        }
    }

    fn begin(&mut self, victim: &Victim, attack: AttackState, age: Duration) {
        let is_news = self.is_news(victim, &attack);
        self.planner.begin(victim, attack);
        match is_news {
            true if age > HELD_UP_AFTER => self.wait_for(victim, Awaited::End, WAIT_FOR_END),
            true => self.planner.set_wait(victim, None),
            false => self.stop_waiting(victim, Awaited::Verdict),
        }
    }

    /// Some of a verdict's changes and ends. Taking them again does nothing.
    pub fn on_changes(&mut self, changed: &[Changed], ended: &[Ended], epoch: Epoch) {
        self.take_figures(changed, ended, epoch);
        for ended in ended {
            let known = self.latest(&ended.id, ended.victim).map(|(victim, _)| victim);
            if let Some(victim) = known.filter(|victim| self.planner.victims().is_open(victim)) {
                self.planner.end(&victim, Some(epoch));
            }
        }
    }

    /// A verdict whose changes, ends and open attacks have all been taken.
    pub fn on_rest_of_verdict(&mut self, verdict: Verdict) {
        let is_its_own = |id: &AttackId| id.seq == verdict.seq;
        let passed = Vec::from_iter(verdict.ended.iter().filter(|own| is_its_own(&own.id)).cloned());
        for (_, victim, attack) in begun_by(&verdict).take_while(|_| !passed.is_empty()) {
            if attack.ended.is_some() {
                self.planner.come_and_go(&victim, attack, false);
            }
        }
        let changed = Vec::from_iter(verdict.changed.iter().filter(|own| is_its_own(&own.id)).cloned());
        self.on_changes(&changed, &passed, verdict.epoch);
        let verdict = Arc::new(verdict);
        self.each_trail(|trail, effects| trail.offer(&verdict, effects));
        self.history.pass(&verdict, &mut self.effects);
    }

    pub fn orders(&self) -> &[Order] {
        self.planner.orders().all()
    }

    /// For a new stream.
    pub fn remembered_orders(&self) -> StandingOrders {
        StandingOrders::remembered(self.orders(), self.order_progress.clone())
    }

    /// Of the orders that were last given.
    pub fn on_order_progress(&mut self, progress: &OrderProgress) {
        if self.recovery.held_back.is_none() && *progress != self.order_progress {
            self.order_progress.clone_from(progress);
            self.effects.facts.push(Fact::Zones(progress.clone()));
        }
    }

    /// The orders that the ledger lists as standing, the oldest first, and the cluster's time.
    pub fn on_orders(&mut self, orders: &[Order], time: UnixMs) {
        self.set_cluster_time(time);
        self.check_numbering(orders);
        let must_wait = self.awaits_report(orders) || self.awaits_confirmations(orders);
        self.recovery.held_back = must_wait.then(|| orders.to_vec());
        if must_wait {
            return;
        }
        self.note_orders(orders);
        self.note_expiries(time);
        // After an outage the ledger lists an order for a moment before it records that the order has expired.
        let stands = |order: &&Order| {
            let is_obeyed = self.planner.orders().has(order.id);
            let has_expired = order.expires_ms.is_some_and(|expires| expires <= time)
                || self.expired_orders.contains_key(&(order.id, order.given_ms));
            order.kind != OrderKind::Acknowledge && (is_obeyed || !has_expired)
        };
        let standing = self.recovery.as_last_reported(orders.iter().filter(stands));
        self.planner.set_orders(standing, &mut self.effects);
        self.expire_orders();
        self.recovery.has_orders = true;
        self.begin_reading();
    }

    /// The stream of orders has broken off.
    pub fn on_gap(&mut self) {
        self.recovery.has_gap = true;
    }

    fn set_cluster_time(&mut self, time: UnixMs) {
        let now = self.effects.now;
        self.recovery.has_gap |= self.cluster_time.is_some() && !self.hears_orders();
        self.cluster_time = Some((time, now.mono));
        self.planner.cluster_time = time;
        let skew_ms = time.0.cast_signed() - now.wall.0.cast_signed();
        if self.skew_ms.is_none_or(|saved| saved.abs_diff(skew_ms) >= SKEW_WORTH_SAVING_MS) {
            self.skew_ms = Some(skew_ms);
            self.effects.facts.push(Fact::Skew(skew_ms));
        }
    }

    /// Whether the cluster has just vouched for its list of orders.
    pub(super) fn hears_orders(&self) -> bool {
        self.cluster_time.is_some_and(|(_, at)| self.effects.now.mono.since(at) <= 2 * LEASE)
    }

    pub fn cluster_now(&self) -> Option<UnixMs> {
        self.cluster_time.map(|(time, at)| time + self.effects.now.mono.since(at))
    }

    /// Until the first list, `time` rests on this machine's clock, which may be wrong.
    fn note_expiries(&mut self, time: UnixMs) {
        let now = self.effects.now.mono;
        let has_expired = |order: &&Order| order.expires_ms.is_some_and(|expires| expires <= time);
        let mut expired = self.planner.orders().all().iter().filter(has_expired).peekable();
        if self.recovery.has_orders && expired.peek().is_some() {
            self.expired_orders.retain(|_, seen_at| now.since(*seen_at) < REMEMBER_EXPIRY_FOR);
            self.expired_orders.extend(expired.map(|order| ((order.id, order.given_ms), now)));
        }
    }

    /// For when the cluster cannot say so. It waits a little, so that a list which is on its way revives none.
    pub(super) fn expire_orders(&mut self) {
        let Some(time) = self.cluster_now() else { return };
        self.note_expiries(time);
        let stands = |order: &&Order| order.expires_ms.is_none_or(|expires| time < expires + LEASE);
        let orders = self.planner.orders().all();
        if !orders.iter().all(|order| stands(&order)) {
            self.planner.set_orders(orders.iter().filter(stands).cloned().collect(), &mut self.effects);
        }
    }

    /// The regions whose history must be read, and after which `seq`.
    pub fn missing(&self) -> BTreeSet<(RegionName, u64)> {
        let undated = self.planner.victims().undated();
        let mut missing: BTreeSet<_> =
            undated.map(|id| (id.region.clone(), id.seq.saturating_sub(1))).collect();
        if self.follows_history() {
            let trails = self.outlets.values().filter_map(|outlet| Some(&outlet.reports.as_ref()?.trail));
            let lacking = trails.chain([&self.history]).flat_map(Trail::missing);
            let is_due = |looked: &Told| looked.due(LOOK_AT_REMOVED_EVERY) <= self.effects.now.mono;
            // From its last known verdict, which an output that gets only the latest may not have had.
            let removed =
                self.history.marks().filter(|(region, _)| self.removed.get(region).is_some_and(is_due));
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
            let is_lost = |id: &AttackId| id.region == *region && lost.contains(&id.seq);
            // Every controller is left with the same date for them.
            for victim in
                self.planner.victims().select(|_, state| state.latest.id.as_ref().is_some_and(is_lost))
            {
                self.planner.edit(&victim, |state| state.latest.is_undated = false);
                self.stop_waiting(&victim, Awaited::Verdict);
            }
            self.each_trail(|trail, effects| trail.skip(region, &lost, effects));
        }
        for (began, victim, dated) in page.verdicts.iter().flat_map(begun_by) {
            if self.latest(&began.id, began.victim).is_some_and(|(_, known)| known.is_undated) {
                self.planner.edit(&victim, |state| state.latest.absorb(&dated));
                self.stop_waiting(&victim, Awaited::Verdict);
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

    /// The ledger no longer holds what was read of this region. Its attacks stay until they are seen to be gone.
    /// `last_epoch` is the old ledger's. The new one's verdicts may have come before it was known to be another.
    pub fn on_rewound(&mut self, region: &RegionName, last_epoch: Epoch) {
        self.history.start = Start::Next;
        self.history.rewind(region, &mut self.effects);
        self.planner.holds.forget_proofs();
        // Hubs number orders by their stamps, whatever becomes of a zone.
        if self.orders().iter().all(|order| order.zones.is_empty()) {
            self.forget_order_ids();
        }
        for victim in self.planner.victims().select(|victim, _| victim.region == *region) {
            self.planner.edit(&victim, |state| {
                (state.latest.is_undated, state.latest.dismissal) = (false, None);
                state.attacks_mut().for_each(|attack| attack.is_of_old_ledger = true);
            });
        }
        self.settle();
        for outlet in self.outlets.values_mut() {
            outlet.register.forget_attacks(region, &mut self.effects);
            if let Some(reports) = &mut outlet.reports {
                reports.rewind(region, &mut self.effects);
                reports.trail.owe_after(region, last_epoch);
            }
        }
        self.effects.forget_attacks(region);
    }

    /// What the regions read now. Call it at least once a second, for the holds to run at full speed. They stand
    /// still unless the plan `is_current` with the open attacks, since one that it has not heard of may be on any victim.
    pub fn on_statuses(&mut self, statuses: &[RegionStatus], is_current: bool) {
        let now = self.effects.now.mono;
        self.expire_orders();
        for victim in self.planner.victims().overdue(now) {
            self.planner.set_wait(&victim, None);
        }
        // A reader's board keeps a region's last `seq` through an outage.
        let is_in_touch =
            statuses.iter().any(|status| is_watched(status) || status.alarm_open == Some(false));
        let is_behind = !is_current || self.planner.victims().is_dating();
        self.behind_since = is_behind.then(|| self.behind_since.filter(|_| is_in_touch).unwrap_or(now));
        self.each_trail(|trail, effects| {
            trail.on_regions(statuses.iter().map(|status| &status.region), effects);
            for status in statuses.iter().filter(|own| is_confirmed(own)) {
                trail.on_head(&status.region, status.seq.zip(status.epoch), effects);
            }
        });
        for reports in self.outlets.values_mut().filter_map(|outlet| outlet.reports.as_mut()) {
            reports.review(statuses, |region| self.planner.holds.is_dropped(region), now);
        }
        if is_in_touch {
            self.note_removed(statuses);
        }
        let has_read_all = is_current
            && !statuses.is_empty()
            && !self.history.is_behind(statuses.iter().map(|status| &status.region))
            && !self.needs_past_orders()
            && !self.needs_last_report();
        if self.catches_up_until.is_some_and(|until| has_read_all || until <= now) {
            let unknown = statuses.iter().filter(|status| !is_fully_watched(status));
            self.recovery.unknown = unknown.map(|status| status.region.clone()).collect();
            self.catch_up();
        }
        let statuses = if is_current { statuses } else { &[] };
        self.take_unconfirmed(statuses);
        let do_holds_run = self.stage == Stage::Current && self.catches_up_until.is_none();
        let statuses = if do_holds_run { statuses } else { &[] };
        let passed =
            self.holds_ran_at.replace(now).map(|then| now.since(then).min(LEASE)).unwrap_or_default();
        for victim in self.planner.holds.run(statuses, passed, &mut self.effects) {
            self.planner.end_phase(&victim);
        }
        if let Some(time) = self.cluster_now() {
            self.planner.end_lapsed_grants(time);
        }
    }

    /// Unless this is empty, holds wait for a read of the statuses that begins now.
    pub fn unproven(&self) -> Clocks {
        self.planner.holds.unproven()
    }

    /// That read's answer.
    pub fn on_proof(&mut self, clocks: Clocks, statuses: &[RegionStatus]) {
        self.planner.holds.on_proof(clocks, statuses);
    }

    fn note_removed(&mut self, statuses: &[RegionStatus]) {
        let listed = BTreeSet::from_iter(statuses.iter().map(|status| &status.region));
        if !self.regions.iter().eq(listed.iter().copied()) {
            self.regions = listed.iter().copied().cloned().collect();
        }
        self.removed.retain(|region, _| !listed.contains(region));
        for (region, _) in self.history.marks().filter(|(region, _)| !listed.contains(region)) {
            self.removed.entry(region.clone()).or_insert(Told::again(None, self.effects.now.mono));
        }
    }

    /// Takes in one verdict that came while the controller was not listening, and returns whether there was one.
    /// Call it only while the plan is current with the open attacks.
    pub fn read_missed_verdict(&mut self) -> bool {
        // What a missed attack keeps depends on its confirmations.
        let can_read = self.recovery.has_missed_orders || self.stage == Stage::Current;
        let Some(verdict) = self.history.next().next().filter(|_| can_read).cloned() else { return false };
        // A missed attack shares only in what is still granted.
        self.settle();
        let victims = self.planner.victims();
        if victims.iter().len() - victims.attacked_count() >= MAX_ENDED_VICTIMS {
            self.catch_up();
            return false;
        }
        for (_, victim, attack) in begun_by(&verdict) {
            let was_open = attack.ended.is_none();
            self.planner.come_and_go(&victim, attack, was_open);
        }
        self.take_figures(&verdict.changed, &verdict.ended, verdict.epoch);
        // A new vector may have brought more rules.
        for changed in &verdict.changed {
            if let Some(victim) = victim_of(&changed.id, changed.victim) {
                self.planner.suspect_one(&victim, |attack| attack.id.as_ref() == Some(&changed.id));
            }
        }
        self.history.pass(&verdict, &mut self.effects);
        true
    }

    fn each_trail(&mut self, mut call: impl FnMut(&mut Trail, &mut Effects)) {
        let may_get_places = self.needs_last_report() && self.stage != Stage::Current;
        let reports =
            self.outlets.values_mut().filter_map(|outlet| Some(&mut outlet.reports.as_mut()?.trail));
        for trail in reports.filter(|trail| !(may_get_places && trail.is_blank())).chain([&mut self.history])
        {
            call(trail, &mut self.effects);
        }
    }

    fn is_news(&self, victim: &Victim, attack: &AttackState) -> bool {
        self.planner.victims().get(victim).is_none_or(|state| !state.latest.is_same(attack))
    }

    /// The attack with that id, if it is its victim's latest.
    fn latest(&self, id: &AttackId, net: Option<IpNet>) -> Option<(Victim, &AttackState)> {
        let victim = victim_of(id, net)?;
        let latest = &self.planner.victims().get(&victim)?.latest;
        (latest.id.as_ref() == Some(id)).then_some((victim, latest))
    }

    fn edit_attack(&mut self, id: &AttackId, net: Option<IpNet>, change: impl FnOnce(&mut AttackState)) {
        if let Some(victim) = victim_of(id, net) {
            self.planner.edit(&victim, |state| {
                state.attacks_mut().find(|attack| attack.id.as_ref() == Some(id)).map(change);
            });
        }
    }

    /// Takes the vectors, the sizes and the dates of the ends.
    fn take_figures(&mut self, changed: &[Changed], ended: &[Ended], epoch: Epoch) {
        let rate = |pps: Option<u64>, bps: Option<u64>| Rate { pps: pps.unwrap_or(0), bps: bps.unwrap_or(0) };
        for changed in changed {
            self.edit_attack(&changed.id, changed.victim, |attack| {
                attack.set_recorded_vectors(&changed.vectors, &changed.source_ports);
                attack.routers = attack.routers.max(changed.routers);
                let peak = Rate { pps: changed.peak_pps, bps: changed.peak_bps };
                attack.raise_peaks(peak, rate(changed.peak_reported_pps, changed.peak_reported_bps));
            });
        }
        for ended in ended {
            self.edit_attack(&ended.id, ended.victim, |attack| {
                attack.ended = Some(epoch);
                let peak = Rate { pps: ended.peak_pps, bps: ended.peak_bps };
                attack.raise_peaks(peak, rate(ended.peak_reported_pps, ended.peak_reported_bps));
            });
        }
    }

    /// Only a policy that asks for unconfirmed floods makes anything of them.
    fn take_unconfirmed(&mut self, statuses: &[RegionStatus]) {
        let is_over = |victim: &&Victim| match statuses.iter().find(|status| status.region == victim.region) {
            Some(status) => {
                is_fully_watched(status) && status.unconfirmed.iter().all(|flood| flood.victim != victim.net)
            }
            None => statuses.iter().any(is_watched),
        };
        for victim in Vec::from_iter(self.planner.victims().unconfirmed().iter().filter(is_over).cloned()) {
            self.planner.end(&victim, Some(self.cluster_now().unwrap_or(self.effects.now.wall).epoch()));
        }
        if self.rules().policies.written().iter().any(|policy| policy.unconfirmed) {
            for status in statuses {
                self.begin_unconfirmed(status);
            }
        }
    }

    fn begin_unconfirmed(&mut self, status: &RegionStatus) {
        // A lease dates it by the cluster's clock, as attacks and orders are dated.
        let time = status.valid_until_ms.map_or(self.effects.now.wall, |until| until - LEASE);
        for flood in &status.unconfirmed {
            let region = status.region.clone();
            let victim = Victim { region: region.clone(), net: flood.victim.trunc(), is_confirmed: false };
            // A server that has just started lists no flood until its tracker next repeats it.
            let goes_on = |phase| match phase {
                Phase::Open => true,
                Phase::Held(since) => self.planner.holds.clock(&region) < since + SIGHTING_LIFE,
                Phase::Released(_) => false,
            };
            // Nothing says when it began, so it may be as old as the last status without it.
            let began_ms = match self.planner.victims().get(&victim) {
                Some(known) if goes_on(known.phase) => known.latest.began_ms,
                _ => self.watched.get(&region).copied().unwrap_or(UnixMs(0)),
            };
            let cause = Cause { epoch: time.epoch(), region, seq: status.seq.unwrap_or(0), kind: None };
            let attack = AttackState::unconfirmed(cause, began_ms, flood.vantages, flood.bps);
            if (Case { victim: &victim, attack: &attack, rules: self.rules() }).policies().next().is_some() {
                self.planner.begin(&victim, attack);
                self.stop_waiting(&victim, Awaited::Listing);
            }
        }
        if is_watched(status) {
            self.watched.insert(status.region.clone(), time);
        }
    }
}

fn victim_of(id: &AttackId, net: Option<IpNet>) -> Option<Victim> {
    Some(Victim { region: id.region.clone(), net: net?.trunc(), is_confirmed: true })
}

/// An attack that the same verdict ends was over before it could be recorded, and was never open.
fn begun_by(verdict: &Verdict) -> impl Iterator<Item = (&Began, Victim, AttackState)> {
    let ended = BTreeMap::from_iter(verdict.ended.iter().map(|ended| (&ended.id, ended)));
    verdict.began.iter().filter_map(move |began| {
        let mut attack = state_of(&begun(began.clone()), verdict.epoch);
        if let Some(ended) = ended.get(&began.id) {
            attack.raise_peaks(Rate { pps: ended.peak_pps, bps: ended.peak_bps }, Rate::default());
            attack.ended = Some(verdict.epoch);
        }
        Some((began, victim_of(&began.id, began.victim)?, attack))
    })
}

fn state_of(attack: &Attack, epoch: Epoch) -> AttackState {
    let kind = FloodKind::of(attack.victim, &attack.vectors);
    let (peak, size) = (attack.peak(), attack.size());
    let (peak, reported_peak) = (larger(peak.sure, size.sure), larger(peak.reported, size.reported));
    let mut state = AttackState {
        id: Some(attack.id.clone()),
        customer: attack.customer.clone(),
        routers: attack.routers,
        peak,
        reported_peak,
        began_ms: attack.began_ms,
        is_slow: attack.slow,
        ..AttackState::bare(Cause { epoch, region: attack.region.clone(), seq: attack.id.seq, kind })
    };
    state.add_vectors(&attack.vectors, &attack.source_ports);
    state
}
