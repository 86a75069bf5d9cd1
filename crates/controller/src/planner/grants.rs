//! What a victim asks for: all that its open attack earns, and what the grants of its ended attacks keep.
//!
//! A grant is made when a budget admits a route, whether or not the route is ever delivered. Once its attack has
//! ended, a grant can only shrink. So a hold announces nothing new, and what a release or a budget took stays away.
//! The exception is a host under another attack: a full budget may merge the diversion that it keeps into its block.

use std::collections::BTreeSet;

use floodwatch_model::flowspec::cover;
use floodwatch_model::mitigation::Action;
use smol_str::SmolStr;

use super::earned::{Earned, Earning, Role};
use super::holds::stretched_hold;
use super::orders::Orders;
use super::request::{Class, Rank, Reason, Request, Standing};
use super::steps::{Case, Note};
use crate::event::{Route, Target};
use crate::rules::Rules;
use crate::state::{AttackState, Grant, Grants, Phase, Victim, VictimState};

#[derive(Debug, Default)]
pub struct Decision {
    pub requests: Vec<Request>,
    pub notes: BTreeSet<Note>,
    /// The order that keeps something from an output.
    pub overruled: Option<Reason>,
    /// Whether its open attack asks for more if its rules do not fit.
    pub has_fallback: bool,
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
    let mut requests = Vec::new();
    let dismissals = state.dismissals();
    for (age, attack) in state.attacks_mut().enumerate() {
        let is_asking = is_acting && age == 0;
        if !is_asking && attack.is_spent() {
            continue;
        }
        let mut releases = orders.releases(victim, attack, is_open && age == 0);
        releases.extend(&dismissals[age]);
        releases.extend(orders.dismissals_around(victim, attack, is_open && age == 0));
        let Earned { mut earnings, notes, overruled, has_fallback } =
            Case { victim, attack, rules }.earned(&releases);
        earnings.retain(|own| {
            own.measure.action != Action::Blackhole || !orders.divert_beside(&own.output, own.target, rules)
        });
        let at_worst = match attack.suspected.is_empty() {
            true => Earned::default(),
            false => Case { victim, attack, rules }.earned_at_worst(&releases),
        };
        decision.overruled = decision.overruled.or(overruled).or(at_worst.overruled);
        if is_asking {
            (decision.notes, decision.has_fallback) = (notes, has_fallback);
        }

        let asker = Asker { victim, latest: &latest, attack, is_open, rules };
        let merged = Vec::from_iter(earnings.iter().map(|earning| merged_rule(earning, &attack.grants)));
        let is_merged_at = |output: &SmolStr| {
            earnings.iter().zip(&merged).any(|(earning, rule)| earning.output == *output && rule.is_some())
        };
        let mut counted = Vec::with_capacity(earnings.len());
        for (earning, &merged) in earnings.iter().zip(&merged) {
            let is_granted = merged.is_some() || attack.grants.contains(&earning.grant());
            let is_needed = match earning.role {
                Role::Within(block) if block != earning.target.prefix => {
                    !attack.grants.contains(&Grant { target: Target::route(block), ..earning.grant() })
                }
                Role::Merged => is_granted,
                Role::Spare => !is_merged_at(&earning.output),
                _ => true,
            };
            if !is_needed || (is_asking && earning.is_standby) {
                continue;
            }
            let standing = match is_asking && !earning.needs_prefix_list {
                true => Standing::Asks { is_granted },
                false => Standing::Keeps { is_held: !is_open },
            };
            match (merged, standing) {
                (None, Standing::Asks { .. }) => {
                    counted.push(asker.request(earning, earning.target, standing))
                }
                _ => counted.extend(asker.within(earning, &attack.grants, standing)),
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
        requests.reserve_exact(counted.len() + suspected.len());
        requests
            .extend(counted.into_iter().chain(suspected).map(|request| Request { held_until, ..request }));
    }
    // Of like requests, that of the newest attack stays.
    requests.sort_by(|a, b| likeness(a).cmp(&likeness(b)));
    requests.dedup_by(|a, b| likeness(a) == likeness(b));
    for undercutting in take_undercutting(&mut requests, rules) {
        state.revoke(&undercutting.grant());
    }
    mark_partial(&mut requests, rules);
    state.earlier.retain(|attack| !attack.is_spent());
    Decision { requests, ..decision }
}

fn likeness(request: &Request) -> impl Ord {
    let suspicion = Some(request.standing).filter(|_| !request.counts());
    (&request.output, &request.route.target, request.route.measure, suspicion)
}

/// The wider rule among `grants` that stands for this one, if the rules still permit that.
fn merged_rule(earning: &Earning, grants: &Grants) -> Option<Target> {
    let Earning { output, target, role: Role::Mergeable(limit), .. } = earning else { return None };
    let alike = grants.iter().filter(|grant| (&grant.output, grant.target.filter) == (output, target.filter));
    alike
        .map(|grant| grant.target)
        .find(|wide| wide != target && wide.prefix.contains(&target.prefix) && limit.contains(&wide.prefix))
}

/// If it is a diversion whose length is adapted, that of its blocks.
fn block_length(request: &Request, rules: &Rules) -> Option<u8> {
    let length = rules.profiles[&request.output].block_length(request.route.target.prefix);
    length.filter(|_| request.action() == Action::Divert)
}

/// A router takes the longest prefix, so a diversion that nobody asked to be narrower must not lie in a blackhole.
fn take_undercutting(requests: &mut Vec<Request>, rules: &Rules) -> Vec<Request> {
    let blackholes = requests.iter().filter(|own| own.action() == Action::Blackhole && own.counts());
    let blackholes =
        Vec::from_iter(blackholes.map(|own| (&rules.profiles[&own.output], own.route.target.prefix)));
    let undercuts = |request: &mut Request| {
        let prefix = request.route.target.prefix;
        block_length(request, rules).is_some()
            && blackholes.iter().any(|(profile, wide)| {
                *wide != prefix
                    && wide.contains(&prefix)
                    && profile.reaches_every_router_of(&rules.profiles[&request.output])
            })
    };
    requests.extract_if(.., undercuts).collect()
}

/// Marks each wide diversion that lacks the route of a block inside it.
fn mark_partial(requests: &mut [Request], rules: &Rules) {
    for place in 0..requests.len() {
        let (wide, prefix) = (&requests[place], requests[place].route.target.prefix);
        let Some(length) = block_length(wide, rules).filter(|&length| prefix.prefix_len() < length) else {
            continue;
        };
        let is_its_block = |own: &&Request| {
            let block = own.route.target.prefix;
            (&own.output, own.action(), block.prefix_len()) == (&wide.output, Action::Divert, length)
                && prefix.contains(&block)
        };
        let granted = requests.iter().filter(is_its_block).filter(|own| own.is_granted()).count();
        requests[place].is_partial = (granted as u64) < 1 << (length - prefix.prefix_len());
    }
}

/// All that a controller with these rules can have announced for the attack, by output.
pub fn possible_routes(victim: &Victim, attack: &AttackState, rules: &Rules) -> Vec<(SmolStr, Route)> {
    let earned = Case { victim, attack, rules }.earned_at_worst(&[]);
    let asker = Asker { victim, latest: attack, attack, is_open: false, rules };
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
    rules: &'a Rules,
}

impl Asker<'_> {
    /// The parts of `earning` that lie within `grants`. New rules can narrow a diversion or a rule, but they cut no
    /// blackhole into new ones.
    fn within(&self, earning: &Earning, grants: &Grants, standing: Standing) -> Vec<Request> {
        let Earning { output, target, measure, .. } = earning;
        if let Some(merged) = merged_rule(earning, grants) {
            let merged_for = Some(self.attack.vectors.iter().copied().collect());
            return vec![Request { merged_for, ..self.request(earning, merged, standing) }];
        }
        if grants.contains(&earning.grant()) {
            return vec![self.request(earning, *target, standing)];
        }
        if matches!(earning.role, Role::Merged | Role::MoreSpecific) {
            return Vec::new();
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
        let Self { victim, latest, attack, is_open, rules } = *self;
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
        let rank = match earning.role {
            Role::MoreSpecific | Role::Spare => {
                Rank { class: Class::Spare, weight: if is_open { latest.peak.bps } else { 0 } }
            }
            _ => Rank { class, weight: latest.peak.bps },
        };
        let block = match earning.role {
            Role::Plain | Role::Spare => None,
            Role::Mergeable(limit) => rules.merge_limits.rows.is_some().then_some(limit),
            // A hold announces nothing new, so only a host that is under attack is merged.
            Role::Within(block) => Some(block).filter(|&block| {
                block == target.prefix
                    || matches!(standing, Standing::Asks { .. } | Standing::Keeps { is_held: false })
            }),
            Role::Merged | Role::MoreSpecific => Some(target.prefix),
        };
        let mut request = Request { block, ..Request::new(earning.output.clone(), route, rank, standing) };

        // A route serves any flood, but a rule serves only the kind that it was made for.
        let Some(filter) = target.filter else { return request };
        let is_alike = latest.vectors.iter().all(|vector| attack.vectors.contains(vector))
            && latest.source_ports.iter().all(|port| attack.source_ports.contains(port));
        let covers =
            |is_broad| cover(&latest.vectors, &latest.source_ports, is_broad).matches.contains(&filter);
        let serves_latest =
            attack.is_same(latest) || latest.mining.rules.contains(&filter) || covers(false) || covers(true);
        if !is_alike || !serves_latest {
            request.unmatched = request.route.attacks.pop();
            if let Standing::Keeps { is_held } = &mut request.standing {
                *is_held = true;
            }
        }
        // It may be hiding a part of this flood, so it stays until its place is needed.
        if !serves_latest || latest.mining.idle.contains(&filter) {
            request.rank.class = rank.class.min(Class::Held);
        }
        request
    }
}
