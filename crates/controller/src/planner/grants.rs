//! What a victim asks for: all that its open attack earns, and what the grants of its ended attacks keep.
//!
//! A grant is made when a budget admits a route, whether or not the route is ever delivered. Once its attack has
//! ended, a grant can only shrink. So a hold announces nothing new, and what a release or a budget took stays away.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::mitigation::Action;
use smol_str::SmolStr;

use super::earned::{Case, Earned, Earning, Note};
use super::holds::stretched_hold;
use super::orders::Orders;
use super::request::{Class, Rank, Reason, Request, Standing};
use crate::event::{Route, Target};
use crate::rules::Rules;
use crate::state::{AttackState, Grant, Phase, Victim, VictimState};

#[derive(Debug, Default)]
pub struct Decision {
    pub requests: Vec<Request>,
    pub notes: BTreeSet<Note>,
    /// The order that keeps something from an output.
    pub overruled: Option<Reason>,
}

/// It also cuts the grants in `state` down to those that still count. Unless the victim `is_acting`, its latest attack
/// only keeps what it was granted, as the earlier ones do.
pub fn decide(
    victim: &Victim,
    state: &mut VictimState,
    is_acting: bool,
    rules: &Rules,
    orders: &Orders,
) -> Decision {
    let mut decision = Decision::default();
    let (latest, is_open) = (state.latest.clone(), state.phase == Phase::Open);
    let held_until =
        latest.ended.filter(|_| !is_open).map(|ended| ended.start() + stretched_hold(victim, state, rules));
    let mut requests = BTreeMap::new();
    for (age, attack) in state.attacks_mut().enumerate() {
        let is_asking = is_acting && age == 0;
        if !is_asking && attack.is_spent() {
            continue;
        }
        let releases = orders.releases(victim, attack, is_open && age == 0);
        let Earned { mut earnings, notes, overruled } = Case { victim, attack, rules }.earned(&releases);
        earnings.retain(|own| {
            own.measure.action != Action::Blackhole || !orders.divert_beside(&own.output, own.target, rules)
        });
        let at_worst = match attack.suspected.is_empty() {
            true => Earned::default(),
            false => Case { victim, attack, rules }.earned_at_worst(&releases),
        };
        decision.overruled = decision.overruled.or(overruled).or(at_worst.overruled);
        if is_asking {
            decision.notes = notes;
        }

        let asker = Asker { victim, latest: &latest, attack, is_open };
        let mut counted = Vec::new();
        for earning in &earnings {
            if is_asking && !earning.needs_prefix_list {
                let is_granted = attack.grants.contains(&earning.grant());
                counted.push(asker.request(earning, earning.target, Standing::Asks { is_granted }));
            } else {
                counted.extend(asker.within(earning, &attack.grants, Standing::Keeps { is_held: !is_open }));
            }
        }
        let suspect =
            |earning, is_earned| asker.within(earning, &attack.suspected, Standing::Suspects { is_earned });
        let earned = earnings.iter().flat_map(|earning| suspect(earning, true));
        let suspected = Vec::from_iter(
            earned.chain(at_worst.earnings.iter().flat_map(|earning| suspect(earning, false))),
        );

        attack.grants = counted.iter().filter(|request| request.is_granted()).map(Request::grant).collect();
        attack.suspected = suspected.iter().map(Request::grant).collect();
        for request in counted.into_iter().chain(suspected) {
            let suspicion = Some(request.standing).filter(|_| !request.counts());
            let key = (request.output.clone(), request.route.target, request.route.measure, suspicion);
            requests.entry(key).or_insert(Request { held_until, ..request });
        }
    }
    state.earlier.retain(|attack| !attack.is_spent());
    Decision { requests: requests.into_values().collect(), ..decision }
}

/// All that a controller with these rules can have announced for the attack, by output.
pub fn possible_routes(victim: &Victim, attack: &AttackState, rules: &Rules) -> Vec<(SmolStr, Route)> {
    let earned = Case { victim, attack, rules }.earned_at_worst(&[]);
    let asker = Asker { victim, latest: attack, attack, is_open: false };
    let route = |earning: &Earning| {
        asker.request(earning, earning.target, Standing::Suspects { is_earned: false }).route
    };
    earned.earnings.iter().map(|earning| (earning.output.clone(), route(earning))).collect()
}

/// Makes the requests of one attack. They bear the name and the rank of the victim's latest, which they now serve.
struct Asker<'a> {
    victim: &'a Victim,
    latest: &'a AttackState,
    attack: &'a AttackState,
    is_open: bool,
}

impl Asker<'_> {
    /// The parts of `earning` that lie within `grants`. New rules can narrow a diversion or a rule, but they cut no
    /// blackhole into new ones.
    fn within(&self, earning: &Earning, grants: &BTreeSet<Grant>, standing: Standing) -> Vec<Request> {
        let Earning { output, target, measure, .. } = earning;
        if grants.contains(&earning.grant()) {
            return vec![self.request(earning, *target, standing)];
        }
        let is_alike = |grant: &&Grant| {
            (&grant.output, grant.target.filter, grant.action) == (output, target.filter, measure.action)
        };
        let overlap = |grant: &Grant| {
            if target.prefix.contains(&grant.target.prefix) {
                return Some(grant.target);
            }
            let can_narrow =
                measure.action != Action::Blackhole && !matches!(standing, Standing::Suspects { .. });
            (can_narrow && grant.target.prefix.contains(&target.prefix)).then_some(*target)
        };
        let parts = grants.iter().filter(is_alike).filter_map(overlap);
        parts.map(|part| self.request(earning, part, standing)).collect()
    }

    fn request(&self, earning: &Earning, target: Target, standing: Standing) -> Request {
        let Self { victim, latest, attack, is_open } = *self;
        let class = match (victim.is_confirmed, is_open) {
            (false, _) => Class::Unconfirmed,
            (true, false) => Class::Held,
            (true, true) => Class::Open,
        };
        let route = Route {
            target,
            measure: earning.measure,
            cause: latest.cause.clone(),
            attacks: latest.id.clone().filter(|_| !latest.is_of_old_ledger).into_iter().collect(),
            customer: latest.customer.clone(),
            by: earning.confirmed_by.clone().filter(|_| !matches!(standing, Standing::Suspects { .. })),
        };
        let rank = Rank { class, weight: latest.peak.bps };
        let mut request = Request {
            output: earning.output.clone(),
            route,
            rank,
            standing,
            unmatched: None,
            held_until: None,
        };

        // A route serves any flood, but a rule serves only the kind that it was made for.
        let is_alike = latest.vectors.iter().all(|vector| attack.vectors.contains(vector))
            && latest.source_ports.iter().all(|port| attack.source_ports.contains(port));
        if target.filter.is_some() && !is_alike {
            request.unmatched = request.route.attacks.pop();
            if let Standing::Keeps { is_held } = &mut request.standing {
                *is_held = true;
            }
            if !latest.vectors.iter().any(|vector| attack.vectors.contains(vector)) {
                request.rank.class = class.min(Class::Held);
            }
        }
        request
    }
}
