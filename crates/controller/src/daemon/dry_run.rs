//! A dry run: rules that print instead of acting, and the report of what they would have done.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use floodwatch_client::{table, words};
use floodwatch_model::attack::{AttackId, Rate, Vector};
use floodwatch_model::mitigation::Action;
use serde::Serialize;
use smol_str::SmolStr;

use crate::event::Target;
use crate::plan::Plan;
use crate::rules::{Profile, Rules, Verdicts};
use crate::state::{AttackState, Fact, Victim};

/// A real service can look like these.
const LIKE_A_SERVICE: [Vector; 3] = [Vector::Udp, Vector::Tcp, Vector::Volume];

/// Keeps one output of each sort that would act differently. Only the first prints the verdicts.
pub fn printing(mut rules: Rules) -> Rules {
    let mut kept: BTreeMap<SmolStr, Profile> = BTreeMap::new();
    for (name, profile) in
        std::mem::take(&mut rules.profiles).into_iter().filter(|(_, own)| !own.actions.is_empty())
    {
        let Profile { actions, blackholes_diversions, max_routes, max_rules, .. } = profile;
        let plain = Profile { verdicts: Verdicts::None, max_parallel: 1, ..rules.plain.clone() };
        let profile = Profile { actions, blackholes_diversions, max_routes, max_rules, ..plain };
        if !kept.values().any(|other| *other == profile) {
            kept.insert(name, profile);
        }
    }
    if kept.is_empty() {
        kept.insert("dry-run".into(), Profile { max_parallel: 1, ..rules.plain.clone() });
    }
    kept.values_mut().take(1).for_each(|first| first.verdicts = Verdicts::Every);
    Rules { profiles: kept, ..rules }
}

#[derive(Debug, Default)]
pub struct Tally {
    customers: BTreeMap<Option<SmolStr>, Customer>,
    /// Each victim's attack, and whether it has been counted as waiting for a person.
    attacks: BTreeMap<Victim, (Option<AttackId>, bool)>,
    /// The outputs that have each route.
    routes: BTreeMap<Target, BTreeSet<(SmolStr, Action)>>,
}

#[derive(Clone, Debug, Default, Serialize)]
struct Customer {
    customer: Option<SmolStr>,
    attacks: u64,
    diversions: u64,
    blackholes: u64,
    rules: u64,
    proposed: u64,
    peak_pps: u64,
    peak_bps: u64,
    /// What would have let pass, with room to spare, all its floods that may have been a real service.
    /// A ceiling would not: some shapes are attacks from the floor, and all traffic is above a ceiling that is set.
    floor: Option<Rate>,
}

impl Tally {
    pub fn take(&mut self, facts: Vec<Fact>, plan: &Plan) {
        for fact in facts {
            match fact {
                Fact::Victim(victim, Some(state)) => {
                    let is_proposed = plan.is_proposed(&victim);
                    self.on_attack(victim, &state.latest, is_proposed);
                }
                Fact::Victim(victim, None) => _ = self.attacks.remove(&victim),
                Fact::Route(output, target, Some(sent)) => {
                    let (outputs, action) =
                        (self.routes.entry(target).or_default(), sent.route.measure.action);
                    let is_new = outputs.iter().all(|&(_, other)| other != action);
                    outputs.insert((output, action));
                    let customer = self.customer(sent.route.customer);
                    *match action {
                        Action::Divert => &mut customer.diversions,
                        Action::Blackhole => &mut customer.blackholes,
                        Action::Flowspec => &mut customer.rules,
                    } += u64::from(is_new);
                }
                Fact::Route(output, target, _) => {
                    let mut outputs = self.routes.remove(&target).unwrap_or_default();
                    outputs.retain(|(other, _)| *other != output);
                    self.routes.extend((!outputs.is_empty()).then_some((target, outputs)));
                }
                _ => {}
            }
        }
    }

    fn customer(&mut self, name: Option<SmolStr>) -> &mut Customer {
        self.customers
            .entry(name.clone())
            .or_insert_with(|| Customer { customer: name, ..Customer::default() })
    }

    fn on_attack(&mut self, victim: Victim, attack: &AttackState, is_proposed: bool) {
        let counted = self.attacks.remove(&victim).filter(|(id, _)| *id == attack.id);
        let was_proposed = counted.as_ref().is_some_and(|&(_, was)| was);
        self.attacks.insert(victim, (attack.id.clone(), was_proposed || is_proposed));
        let customer = self.customer(attack.customer.clone());
        customer.attacks += u64::from(counted.is_none() && attack.id.is_some());
        customer.proposed += u64::from(is_proposed && !was_proposed);
        customer.peak_pps = customer.peak_pps.max(attack.peak.pps);
        customer.peak_bps = customer.peak_bps.max(attack.peak.bps);
        if attack.id.is_some() && attack.vectors.iter().all(|vector| LIKE_A_SERVICE.contains(vector)) {
            let floor = customer.floor.get_or_insert_default();
            floor.pps = floor.pps.max(with_room(attack.peak.pps));
            floor.bps = floor.bps.max(with_room(attack.peak.bps));
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::json!({"event": "report", "customers": Vec::from_iter(self.customers.values())})
            .to_string()
            + "\n"
    }
}

/// Twice the peak, rounded up to one digit.
fn with_room(peak: u64) -> u64 {
    let twice = peak.saturating_mul(2);
    let unit = 10_u64.pow(twice.max(1).ilog10());
    twice.div_ceil(unit).saturating_mul(unit)
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.customers.is_empty() {
            return writeln!(f, "\nThere was no attack, so nothing would have been done.");
        }
        let row = |own: &Customer| {
            let counts = [own.attacks, own.diversions, own.blackholes, own.rules, own.proposed];
            let [attacks, diversions, blackholes, rules, proposed] = counts.map(|count| count.to_string());
            let floor = own.floor.map_or("-".into(), |Rate { pps, bps }| words::size(pps, bps));
            let (name, peak) =
                (own.customer.as_deref().unwrap_or("-").into(), words::size(own.peak_pps, own.peak_bps));
            [name, attacks, diversions, blackholes, rules, proposed, peak, floor]
        };
        let heading =
            ["CUSTOMER", "ATTACKS", "DIVERTED", "BLACKHOLED", "RULES", "TO CONFIRM", "PEAK", "FLOOR"];
        write!(f, "\n{}", table::columns(heading, self.customers.values().map(row)))?;
        if self.customers.values().any(|customer| customer.floor.is_some()) {
            writeln!(
                f,
                "\nFloods with a floor may have been real traffic. If so, set it in the prefix list."
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
#[test]
fn what_may_be_a_service_is_advised_a_floor_and_no_ceiling() {
    let region: floodwatch_model::names::RegionName = "r0".parse().unwrap();
    let cause = crate::event::Cause { epoch: Default::default(), region: region.clone(), seq: 1, kind: None };
    let (id, peak) = ("r0-1-1".parse().ok(), Rate { pps: 8_500, bps: 100_000_000 });
    let attack = AttackState { id, vectors: vec![Vector::Udp], peak, ..AttackState::bare(cause) };
    let mut tally = Tally::default();
    tally.on_attack(Victim { region, net: Default::default(), is_confirmed: true }, &attack, false);
    assert!(tally.to_json().contains(r#""floor":{"#) && tally.to_string().contains("FLOOR"));
    assert!(!(tally.to_json() + &tally.to_string()).to_lowercase().contains("ceiling"));
}
