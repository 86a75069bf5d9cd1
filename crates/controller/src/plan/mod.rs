//! The controller without its I/O. It is handed the time and the cluster's news, and is polled for what to send.
//!
//! News goes to the planner (`inputs`), and the planner's changes go to the `outlets`. Nothing flows back. After a
//! start, the plan finds out from the ledger what its state folder cannot tell (`recovery`).

mod backlog;
mod escalation;
mod inputs;
mod mining;
mod outlets;
mod recovery;
mod reported;
mod trials;
mod twins;

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_client::Seen;
use floodwatch_model::controller_report::ListRow;
use floodwatch_model::listed::Listed;
use floodwatch_model::mitigation::DiversionState;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::update::OrderProgress;
use floodwatch_routes::Update;
use smol_str::SmolStr;

pub use self::backlog::Backlog;
pub use self::escalation::Asked;
use self::escalation::Escalation;
use self::recovery::Recovery;
pub use self::trials::Trial;
use self::trials::Trials;
use self::twins::Obeyed;
pub use self::twins::WantedTwins;
use crate::delivery::{Delivery, Link, Outlet, Stage, Told, Trail};
use crate::effects::Effects;
use crate::event::{Ending, MAX_VICTIMS_NAMED, News};
use crate::listing::ReportedRoute;
use crate::mining::{Schedule, Signatures};
use crate::planner::{Change, Planner, Reason, Settled, Source};
use crate::rules::{Customers, Rows, Rules, Speaker, Verdicts};
use crate::state::{Fact, Phase, Victim};

#[derive(Debug)]
pub struct Plan {
    planner: Planner,
    /// By name: the outputs of the rules, and former ones whose routes are still being withdrawn.
    outlets: BTreeMap<SmolStr, Outlet>,
    /// By a former output's name, the routes that cannot be withdrawn. No list is empty.
    stranded: BTreeMap<SmolStr, Vec<ReportedRoute>>,
    links: BTreeMap<Speaker, Link>,
    /// Whether a speaker runs in the state folder. It may have routes of which nothing else tells.
    has_own_speaker: bool,
    stage: Stage,
    recovery: Recovery,
    customers: Customers,
    /// As it was last saved. No hub that knows less can bring an order back.
    order_progress: OrderProgress,
    /// When each recent order was seen to have run out, by its id and date. A list that was held up has an earlier time,
    /// and a zone that took the order late has a later expiry. Neither may bring the order back.
    expired_orders: BTreeMap<(u64, UnixMs), Mono>,
    /// The cluster's time, when the monotonic clock read so.
    cluster_time: Option<(UnixMs, Mono)>,
    /// By how much the cluster's time is ahead, as it was last saved.
    skew_ms: Option<i64>,
    /// When each region was last known, by the cluster's clock.
    watched: BTreeMap<RegionName, UnixMs>,
    /// Those that the cluster last listed.
    regions: BTreeSet<RegionName>,
    obeyed_for_twins: Obeyed,
    /// The regions that are no longer listed, and when their last verdicts were looked for.
    removed: BTreeMap<RegionName, Told>,
    /// The plan's own way through the verdicts that came while it was not listening.
    history: Trail,
    /// Holds stand still until `history` has caught up, or until then.
    catches_up_until: Option<Mono>,
    /// Since when the cluster has told of verdicts that the plan has not acted on.
    behind_since: Option<Mono>,
    /// Until then a replayed attack may be waiting for its end, and its verdict must not pass its route.
    history_from: Mono,
    holds_ran_at: Option<Mono>,
    mining: Schedule,
    escalation: Escalation,
    trials: Trials,
    signatures: Signatures,
    tickets: u64,
    effects: Effects,
}

/// What can be sent now.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Outgoing {
    pub deliveries: Vec<Delivery>,
    pub updates: Vec<(Speaker, Update)>,
    /// For the log: what BGP peers have been sent, by the output's name.
    pub delivered: Vec<(SmolStr, News)>,
}

impl Plan {
    /// Call it before each batch of inputs.
    pub fn set_time(&mut self, now: Now) {
        self.effects.now = now;
    }

    pub fn rules(&self) -> &Rules {
        self.planner.rules()
    }

    /// What the new rules no longer permit is withdrawn at once, even in a flood.
    pub fn set_rules(&mut self, mut rules: Rules) {
        self.settle();
        rules.policies.set_list(&self.customers);
        rules.policies.list_read_at = self.rules().policies.list_read_at;
        rules.merge_limits.clone_from(&self.rules().merge_limits);
        let added = self.added_outputs(&rules);
        let renamed = self.replace_outlets(&rules);
        for victim in self.planner.victims().select(|_, _| !added.is_empty() || !renamed.is_empty()) {
            self.planner.edit(&victim, |state| {
                state.rename_outputs(&renamed);
                state.share_grants(&added);
            });
        }
        self.planner.set_rules(rules, &renamed, &Reason::own("the rules have changed"), &mut self.effects);
        self.alert_all();
        self.schedule_all_mining();
        self.withdraw_forbidden();
        self.review_stranded();
        self.save_rules();
    }

    /// The cluster's prefix list: the rows that the policies' customers need, and the prefixes of all.
    pub fn on_prefixes(&mut self, prefixes: Vec<Listed>, rows: Rows) {
        self.planner.set_rows(rows);
        let customers = self.rules().policies.select(prefixes, &self.customers);
        if customers != self.customers {
            let mut rules = self.rules().clone();
            rules.policies.set_list(&customers);
            self.customers = customers;
            let reason = Reason::own("the prefix list has changed");
            self.planner.set_rules(rules, &BTreeMap::new(), &reason, &mut self.effects);
            self.schedule_all_mining();
            self.save_rules();
        }
    }

    /// The prefix list is known as it was at this time of the cluster's.
    pub fn on_prefixes_read(&mut self, time: UnixMs) {
        self.planner.on_list_read(time);
    }

    /// That a policy is for nobody, whose victims then get another's.
    pub fn misnamed(&self) -> Option<String> {
        let strangers = self.rules().policies.strangers(&self.customers);
        let words = |(name, namesake)| match namesake {
            Some(own) if self.customers.meant.get(name) == Some(own) => {
                format!("{name:?} (it holds for {own:?} as before the upgrade, but write that)")
            }
            Some(own) => format!("{name:?} (for {own:?} it drops nothing unconfirmed, until you write that)"),
            None => format!("{name:?}"),
        };
        let names = Vec::from_iter(strangers.map(words));
        (!names.is_empty()).then(|| {
            format!("a policy is for {}, but the prefix list has no such customer", names.join(", "))
        })
    }

    /// Hands the outlets all that the planner has made of the inputs so far.
    fn settle(&mut self) {
        let Settled { changes, victims, unseen } = self.planner.settle(&mut self.effects);
        for (victim, attack) in &unseen {
            self.add_strays(|rules| crate::planner::possible_routes(victim, attack, rules));
        }
        for Change { output, target, desired, mut reason } in changes {
            let Some(outlet) = self.outlets.get_mut(&output) else { continue };
            // The plain key of a cause is kept for its last withdrawal.
            if let Some(Reason { ending: ending @ Some(Ending::Over), .. }) = &mut reason
                && desired.wanted.is_none()
                && outlet
                    .register
                    .causes(target)
                    .any(|cause| self.planner.may_ask_again(target.prefix, cause))
            {
                *ending = None;
            }
            outlet.register.set_desired(target, desired, reason, &mut self.effects);
        }
        self.alert(&victims);
        self.schedule_mining(&victims);
        self.schedule_escalation(&victims);
    }

    fn alert<'a>(&mut self, victims: impl IntoIterator<Item = &'a Victim> + Copy) {
        for Outlet { alerts, profile, .. } in self.outlets.values_mut() {
            let Some(alerts) = alerts else { continue };
            for victim in victims {
                let open = self.planner.victims().get(victim).filter(|state| state.phase == Phase::Open);
                if alerts.set(victim, open.map(|state| &state.latest), self.effects.now.mono) {
                    let fact =
                        Fact::Alerted(profile.receiver.clone(), victim.clone(), alerts.alerted(victim));
                    self.effects.facts.push(fact);
                }
            }
        }
    }

    fn alert_all(&mut self) {
        self.alert(&Vec::from_iter(self.planner.victims().attacked()));
    }

    pub fn poll(&mut self) -> Outgoing {
        self.settle();
        self.stage = self.stage.max(self.recovery.stage_without_cluster(self.effects.now.mono, self.rules()));
        let (mut outgoing, cluster_time) = (Outgoing::default(), self.cluster_now());
        let hears_orders = self.hears_orders();
        for outlet in self.outlets.values_mut() {
            if let Some(reports) = &mut outlet.reports {
                reports.skip_idle_clears(cluster_time, &mut self.effects);
            }
            outlet.register.set_stage(self.stage, &mut self.effects);
            outlet.register.fill_places(&mut self.effects);
            while outlet.profile.peering.is_none()
                && let Some(mut delivery) = outlet.next(self.tickets, &mut self.effects)
            {
                if let (News::Verdict(verdict), Verdicts::Latest) =
                    (&delivery.event.news, outlet.profile.verdicts)
                {
                    let attacked = self.planner.victims().attacked_in(&verdict.region);
                    delivery.event.victim_count = attacked.len();
                    delivery.event.victims = attacked.take(MAX_VICTIMS_NAMED).collect();
                }
                delivery.event.cluster_time = cluster_time;
                self.tickets += 1;
                let is_running = |region: &_| self.planner.holds.is_running(region);
                if outlet.register.spare_overdue(
                    &mut delivery.event,
                    cluster_time.unwrap_or_default(),
                    hears_orders,
                    is_running,
                ) {
                    outlet.on_outcome(&delivery, &Ok(()), &mut self.effects);
                } else {
                    outgoing.deliveries.push(delivery);
                }
            }
        }
        outgoing.updates = self.updates();
        outgoing.delivered = std::mem::take(&mut self.effects.delivered);
        self.drop_drained_outlets();
        outgoing
    }

    /// When `poll` has more, unless an input comes first.
    pub fn next_timer(&self) -> Option<Mono> {
        let timer = |outlet: &Outlet| match &outlet.profile.peering {
            Some(peering) => {
                outlet.next_batch_at().filter(|_| self.links[&peering.endpoint.speaker].is_idle())
            }
            None => outlet.next_timer(),
        };
        self.outlets.values().filter_map(timer).chain(self.mining.next_read()).min()
    }

    /// What has changed since the last call. Save it before the deliveries that came with it are made, if that is quick.
    pub fn take_facts(&mut self) -> Vec<Fact> {
        self.effects.facts_taken = self.effects.fact_count();
        std::mem::take(&mut self.effects.facts)
    }

    /// So many of all the facts that `take_facts` has given are on the disk.
    pub fn on_saved(&mut self, facts: u64) {
        self.effects.facts_saved = self.effects.facts_saved.max(facts);
        for outlet in self.outlets.values_mut() {
            outlet.register.on_saved(&mut self.effects);
        }
    }

    /// The newest verdict of each region that is known to exist.
    pub fn seen(&self) -> Vec<Seen> {
        let trails = self.outlets.values().filter_map(|outlet| Some(&outlet.reports.as_ref()?.trail));
        let marks = trails.chain([&self.history]).flat_map(Trail::marks);
        let heads = marks.filter_map(|(region, mark)| Some((region, mark.head?)));
        heads.map(|(region, (seq, epoch))| Seen { region: region.clone(), seq, epoch }).collect()
    }

    /// Whether the sizes of the open attacks could change anything.
    pub fn needs_sizes(&self) -> bool {
        let has_alerts = self.outlets.values().any(|outlet| outlet.alerts.is_some());
        let may_act = self.rules().bounds.allowed().next().is_some();
        (has_alerts || may_act) && self.planner.victims().attacked_count() > 0
    }

    /// Up to `most` of the list's rows that have changed, by their numbers. A server has had those before `heard`.
    pub fn take_list_changes(
        &mut self,
        heard: u64,
        most: usize,
    ) -> impl Iterator<Item = (u64, Option<ListRow>)> + use<> {
        self.outlets.values_mut().for_each(|outlet| outlet.register.list(most, &mut self.effects));
        self.effects.facts.extend(self.effects.listing.forget_oldest(heard).map(Fact::Remembered));
        self.effects.listing.take_changes(most)
    }

    pub fn has_list_changes(&self) -> bool {
        self.effects.listing.has_changes() || self.outlets.values().any(|outlet| !outlet.register.is_listed())
    }

    pub fn may_mitigate(&self) -> bool {
        let Rules { bounds, profiles, .. } = self.rules();
        bounds.allowed().next().is_some() && profiles.values().any(|profile| !profile.actions.is_empty())
    }

    /// Whether it has read all that it had missed, so that its list has all that will be done.
    pub fn is_current(&self) -> bool {
        self.stage == Stage::Current
    }

    /// Whether its list says what the open attacks get. The history of a zone that is down does not hold that up.
    pub fn lists_open_attacks(&self) -> bool {
        self.is_current()
            || self.stage == Stage::Reading && self.recovery.has_waited_for_history(self.effects.now.mono)
    }

    #[cfg(test)]
    pub fn diversions(&self) -> Vec<std::sync::Arc<floodwatch_model::mitigation::Diversion>> {
        self.effects
            .listing
            .rows(self.outlets.values().flat_map(|outlet| outlet.register.unlisted_rows(&self.effects)))
    }

    /// Whether a person's word would have something done for the victim.
    pub fn is_proposed(&self, victim: &Victim) -> bool {
        self.effects
            .listing
            .notes(&Source::Victim(victim.clone()))
            .any(|own| own.state == DiversionState::Proposed)
    }
}

#[cfg(test)]
mod tests;
