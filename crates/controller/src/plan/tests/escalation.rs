//! Rules that are shown to have failed. The evidence's own tests have the liars.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::attack::Vector::{Cldap, Ntp, Ssdp};
use floodwatch_model::effect::{Passage, Passing};
use floodwatch_model::mitigation::DiversionState::{Proposed, Refused};
use floodwatch_routes::Family;

use super::A;
use super::merging::{flood, with_budget};
use super::rig::{Rig, STEP};
use super::speakers::speaker;

const HOST: &str = "10.0.1.7";
const DIVERT: &str = "otherwise = 'divert'";
const FAILED: &str = "the flood still passes the routers that have its rules";

/// The cluster gives that answer for every attack, from the last 3 s. Returns what each read was about.
fn answer(rig: &mut Rig, seconds: u32, passes: Option<bool>) -> Vec<Vec<AttackId>> {
    let mut reads = Vec::new();
    for _ in 0..10 * seconds {
        if let Some(asked) = rig.plan.start_passing_read() {
            let since_ms = rig.now.wall - Duration::from_secs(3);
            let attacks = asked.keys().map(|id| Passage { id: id.clone(), passes, since_ms }).collect();
            rig.plan.on_passing(&asked, Passing { attacks });
            reads.push(asked.into_keys().collect());
        }
        rig.leap(STEP);
    }
    reads
}

fn routes(rig: &Rig) -> Vec<String> {
    rig.in_force.keys().filter(|own| own.filter.is_none()).map(|own| own.prefix.to_string()).collect()
}

#[test]
fn a_flood_that_passes_its_rules_is_diverted_until_its_hold_ends_whatever_routers_then_say() {
    let mut rig = with_budget(9, "", DIVERT);
    let attack = flood(&mut rig, Ntp, &[HOST]).remove(0);
    rig.restart();
    answer(&mut rig, 4, Some(true));
    assert!(routes(&rig).is_empty());
    answer(&mut rig, 2, Some(true));
    for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
        step(&mut rig);
        answer(&mut rig, 20, Some(false));
        assert_eq!((routes(&rig), rig.in_force.len()), (vec![A.into()], 3));
    }
    rig.end(&attack);
    rig.wait(11);
    rig.has(&[]);
}

#[test]
fn a_failure_only_proposes_a_blackhole_and_is_listed_where_there_is_no_otherwise() {
    for (policy, state) in [("otherwise = 'blackhole'", Proposed), ("", Refused)] {
        let mut rig = with_budget(9, "", policy);
        flood(&mut rig, Ntp, &[HOST]);
        answer(&mut rig, 6, Some(true));
        assert_eq!((routes(&rig), rig.reasons(state)), (vec![], vec![FAILED.into()]));
    }
}

#[test]
fn an_unknown_or_passing_effect_escalates_nothing() {
    for other in [None, Some(false)] {
        let mut rig = with_budget(9, "", DIVERT);
        flood(&mut rig, Ntp, &[HOST]);
        for _ in 0..5 {
            answer(&mut rig, 1, Some(true));
            answer(&mut rig, 5, other);
        }
        assert!(routes(&rig).is_empty());
    }
}

#[test]
fn a_rule_that_limits_is_not_at_the_router_or_was_released_has_not_failed() {
    let release = |rig: &mut Rig| rig.release_only(HOST, "discard udp from port 389");
    let cut_off = |rig: &mut Rig| {
        speaker(rig).lacks = Family::ALL.into();
        speaker(rig).hang_up();
    };
    for (policy, change) in [("rate_bps = 1e6", Rig::settle as fn(&mut Rig)), ("", release), ("", cut_off)] {
        let mut rig = with_budget(9, "", &format!("{DIVERT}\n{policy}"));
        flood(&mut rig, Cldap, &[HOST]);
        answer(&mut rig, 1, Some(true));
        change(&mut rig);
        answer(&mut rig, 20, Some(true));
        assert!(routes(&rig).is_empty());
    }
}

#[test]
fn a_new_rule_gets_its_own_time_to_work() {
    let mut rig = with_budget(9, "", DIVERT);
    flood(&mut rig, Ntp, &[HOST]);
    answer(&mut rig, 4, Some(true));
    rig.open.values_mut().for_each(|attack| attack.vectors.push(Ssdp));
    rig.list_open_attacks();
    answer(&mut rig, 5, Some(true));
    assert!(routes(&rig).is_empty());
    answer(&mut rig, 2, Some(true));
    assert_eq!(routes(&rig), [A]);
}

#[test]
fn a_campaign_takes_turns_in_reads_of_one_size_and_its_largest_is_in_each() {
    let mut rig = with_budget(9, "max_routes = 500", DIVERT);
    rig.checks_invariants = false;
    let mut begin = |number: u64| {
        rig.now.wall.0 += 50;
        rig.begin_with("r0", &format!("10.0.{number}.7"), |began| {
            (began.vectors, began.bps) = (vec![Ntp], number)
        })
    };
    let attacks = Vec::from_iter((0..240).map(&mut begin));
    let reads = answer(&mut rig, 10, Some(false));
    assert!(reads.len() == 10 && reads.iter().all(|ids| ids.len() <= 32 && ids.contains(&attacks[239])));
    assert_eq!(BTreeSet::from_iter(reads.iter().flatten()).len(), attacks.len());

    assert!(answer(&mut rig, 15, Some(true)).iter().all(|ids| ids.len() <= 32));
    assert_eq!(rig.count("divert"), attacks.len());
}
