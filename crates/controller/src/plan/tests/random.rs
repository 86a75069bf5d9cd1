//! Floods, orders, faults and crashes in any order.

use std::collections::BTreeSet;

use floodwatch_model::attack::Vector;
use floodwatch_model::flowspec::cover;
use floodwatch_model::mitigation::OrderKind;
use ipnet::IpNet;
use proptest::prelude::*;

use super::lengths::ibgp;
use super::rig::{Rig, net};
use crate::delivery::Failure;

#[derive(Clone, Debug)]
enum Step {
    /// Begins that victim's attack, or ends it.
    Toggle(&'static str, u8, u64),
    Order(OrderKind, u8),
    EndOrders,
    Wait(u32),
    Unknown,
    Fail(&'static str),
    Hang(&'static str),
    /// The oldest delivery that hangs: whether it took effect, and whether it says so.
    Answer(bool, bool),
    Stop,
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let words =
        || prop::sample::select(vec!["divert", "release", " 10.0.1.", "verdict", "nothing", "nothing"]);
    let kind = prop::sample::select(vec![OrderKind::Divert, OrderKind::Blackhole, OrderKind::Release]);
    prop_oneof![
        6 => (prop::sample::select(vec!["r0", "r1"]), 0..10_u8, 1..9_u64).prop_map(|(r, v, s)| Step::Toggle(r, v, s)),
        1 => (kind, 0..5_u8).prop_map(|(kind, prefix)| Step::Order(kind, prefix)),
        1 => Just(Step::EndOrders),
        4 => (1..40_u32).prop_map(Step::Wait),
        1 => Just(Step::Unknown),
        1 => words().prop_map(Step::Fail),
        1 => words().prop_map(Step::Hang),
        2 => any::<(bool, bool)>().prop_map(|(acts, says)| Step::Answer(acts, acts && says)),
        1 => Just(Step::Stop),
        2 => Just(Step::Restart),
    ]
}

fn play(rig: &mut Rig, step: Step) {
    match step {
        Step::Toggle(region, host, size) => {
            let victim = match host {
                0..10 => format!("10.0.{}.{}", host / 2, host % 2),
                _ => format!("10.0.{}.0/23", 2 * (host - 10)),
            };
            let open = rig
                .open
                .values()
                .find(|own| own.region.as_str() == region && own.victim == Some(net(&victim)));
            match open.map(|attack| attack.id.clone()) {
                Some(id) => rig.end(&id),
                None => {
                    _ = rig.begin_with(region, &victim, |began| {
                        (began.bps, began.vectors) =
                            (1 << size, vec![[Vector::Cldap, Vector::Ntp][size as usize % 2]])
                    })
                }
            }
        }
        Step::Order(kind, prefix) => rig.order(kind, &format!("10.0.{prefix}.0/24")),
        Step::EndOrders => rig.orders.clear(),
        Step::Wait(tenths) => rig.wait_ms(100 * tenths),
        Step::Unknown => _ = rig.unknown.remove("r0") || rig.unknown.insert("r0"),
        Step::Fail(words) => rig.fails = vec![words],
        Step::Hang(words) => rig.hangs = vec![words],
        Step::Answer(acts, says) if !rig.hung.is_empty() => {
            let delivery = rig.hung.remove(0);
            acts.then(|| rig.obey(&delivery));
            rig.plan.on_outcome(&delivery, says.then_some(()).ok_or(Failure::default()));
        }
        Step::Answer(..) => {}
        Step::Stop => rig.is_up = false,
        Step::Restart => {
            rig.hung.clone().iter().step_by(2).for_each(|delivery| rig.obey(delivery));
            rig.restart();
        }
    }
}

/// The host 10.0.3.1 has rules for its second flood, and keeps the diversion of its first.
#[test]
fn a_diversion_that_a_later_flood_keeps_is_merged_to_make_room() {
    let policy = "[[policy]]\naction = 'flowspec'\notherwise = 'divert'";
    let mut rig =
        Rig::new(&ibgp(&format!("hold_s = 2\nmax_hold_s = 4\nmax_routes = 7\nmax_rules = 3\n{policy}")));
    rig.list(&[]);
    let hosts = [6, 10, 7, 12, 10, 6, 1, 6, 10, 2, 0, 7, 12, 7, 4, 1, 8, 12];
    let sizes = [1, 1, 1, 1, 1, 1, 8, 1, 2, 2, 6, 1, 1, 7, 1, 1, 1, 8];
    for (host, size) in hosts.into_iter().zip(sizes) {
        play(&mut rig, Step::Toggle(if host == 7 { "r1" } else { "r0" }, host, size));
    }
    rig.wait(8);
    let routes = Vec::from_iter(rig.in_force.keys().filter(|own| own.filter.is_none()));
    assert!(routes.iter().any(|own| own.prefix.contains(&net("10.0.2.0"))), "{routes:?}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_000))]

    #[test]
    fn the_budget_holds_and_there_is_no_orphan_and_no_miss(
        steps in prop::collection::vec(step(), 0..60),
        budget in 1..7_usize,
        is_bgp: bool,
    ) {
        let bgp = "[output.out]\nkind = 'exabgp'\nsocket = 's'\nnext_hop_v4 = '192.0.2.1'\nblackhole.next_hop_v4 = '192.0.2.2'";
        let mut rig = Rig::new(&format!("hold_s = 2\nmax_hold_s = 4\nmax_routes = {budget}\n{}", if is_bgp { bgp } else { "" }));
        for step in steps {
            play(&mut rig, step);
            prop_assert!(rig.in_force.len() <= budget);
        }
        (rig.fails, rig.hangs, rig.unknown, rig.orders) = Default::default();
        while !rig.hung.is_empty() {
            play(&mut rig, Step::Answer(true, false));
        }
        if !rig.is_up {
            rig.restart();
        }
        rig.wait(8);
        let routes = rig.open.values().map(|attack| attack.victim.unwrap());
        let attacked: BTreeSet<_> = routes.map(|victim| IpNet::new_assert(victim.addr(), 24).trunc()).collect();
        prop_assert!(rig.in_force.keys().all(|target| attacked.contains(&target.prefix)));
        prop_assert_eq!(rig.in_force.len(), attacked.len().min(budget));

        rig.open.clone().keys().for_each(|id| rig.end(id));
        rig.wait(16);
        prop_assert!(rig.in_force.is_empty() && rig.saved.routes.is_empty() && rig.saved.victims.is_empty());
        let reported = rig.saved.marks.iter().filter(|((reader, _), _)| reader.is_some()).map(|(_, mark)| mark.done);
        prop_assert_eq!(reported.sum::<u64>(), if is_bgp { 0 } else { rig.ledger.len() as u64 });
    }

    #[test]
    fn at_an_ibgp_peer_no_victim_goes_without_while_one_route_for_each_block_would_fit(
        steps in prop::collection::vec(prop_oneof![5 => step(), 1 => (10..13_u8, 1..9_u64).prop_map(|(v, s)| Step::Toggle("r0", v, s))], 0..60),
        budget in 1..9_usize,
        filters: bool,
        rows in prop::sample::subsequence(vec![("10.0.0.0/21", "a"), ("10.0.2.0/23", "b")], 0..=2),
    ) {
        let policy = if filters { "[[policy]]\naction = 'flowspec'\notherwise = 'divert'" } else { "" };
        let mut rig = Rig::new(&ibgp(&format!("hold_s = 2\nmax_hold_s = 4\nmax_routes = {budget}\nmax_rules = 3\n{policy}")));
        rig.list(&rows);
        for step in steps {
            play(&mut rig, step);
            prop_assert!(rig.in_force.keys().filter(|own| own.filter.is_none()).count() <= budget);
            let rules = Vec::from_iter(rig.in_force.keys().filter(|own| own.filter.is_some()));
            let is_in_one_row = |rule: IpNet| {
                let covers = |row: &(&str, &str)| rule.contains(&net(row.0)) && rule != net(row.0);
                rule.prefix_len() >= 23 || !rows.iter().any(covers) && rows.iter().any(|row| net(row.0).contains(&rule))
            };
            prop_assert!(rules.len() <= 3 && rules.iter().all(|own| is_in_one_row(own.prefix)));
        }
        (rig.unknown, rig.orders) = Default::default();
        if !rig.is_up {
            rig.restart();
        }
        rig.wait(8);
        let victims = BTreeSet::from_iter(rig.open.values().map(|attack| attack.victim.unwrap()));
        let blocks = victims.iter().map(|own| IpNet::new_assert(own.addr(), own.prefix_len().min(24)).trunc());
        if BTreeSet::from_iter(blocks).len() <= budget {
            for attack in rig.open.values() {
                let victim = &attack.victim.unwrap();
                let is_diverted = rig.in_force.keys().any(|own| own.filter.is_none() && own.prefix.contains(victim));
                let mut needed = cover(&attack.vectors, &[], false).matches;
                needed.retain(|rule| !rule.fragment || attack.vectors == [Vector::Cldap]);
                let has = |rule| rig.in_force.keys().any(|own| own.filter == Some(rule) && own.prefix.contains(victim));
                prop_assert!(is_diverted || needed.into_iter().all(has), "{victim} in {:?}", rig.in_force.keys());
            }
        }
        prop_assert!(rig.in_force.keys().all(|own| victims.iter().any(|&victim| crate::rules::overlaps(victim, own.prefix))));
        rig.open.clone().keys().for_each(|id| rig.end(id));
        rig.wait(16);
        prop_assert!(rig.in_force.is_empty() && rig.saved.routes.is_empty() && rig.saved.victims.is_empty());
    }
}
