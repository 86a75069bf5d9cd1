//! Which of an attack's two sizes counts for what.

use floodwatch_model::attack::{AttackId, Basis, Rate, Vector};
use floodwatch_model::mitigation::DiversionState::Proposed;
use floodwatch_model::mitigation::OrderKind::Confirm;

use super::rig::Rig;
use super::{A, B};

/// An NTP and SYN flood that reads 2 bit/s for sure, and 12 in its plain sum.
fn begin_unevenly(rig: &mut Rig) -> AttackId {
    rig.begin_with("r0", "10.0.1.7", |began| {
        (began.bps, began.reported_bps, began.vectors) = (2, Some(12), vec![Vector::Syn, Vector::Ntp]);
    })
}

#[test]
fn a_diversion_goes_by_the_plain_sum_unless_its_policy_asks_for_the_sure_size() {
    for (keys, expected) in [("", &[A][..]), ("size = 'sure'", &[])] {
        let mut rig = Rig::new(&format!("[[policy]]\nfrom_bps = 10\n{keys}"));
        begin_unevenly(&mut rig);
        rig.has(expected);
    }
}

#[test]
fn the_plain_sum_only_proposes_a_blackhole_however_that_is_reached() {
    let by_output =
        "[output.out]\nkind = 'exabgp'\nsocket = 's'\nnext_hop_v4 = '192.0.2.66'\nblackhole = true";
    for keys in ["action = 'blackhole'", "action = 'flowspec'\notherwise = 'blackhole'", by_output] {
        let mut rig = Rig::new(&format!("[[policy]]\nfrom_bps = 10\n{keys}"));
        let attack = begin_unevenly(&mut rig);
        let has_route = |rig: &Rig| rig.in_force.keys().any(|target| target.filter.is_none());
        assert!(!has_route(&rig));
        assert_eq!(rig.reasons(Proposed), ["too few routers vouch for its size"]);
        rig.order(Confirm, &attack.to_string());
        assert!(has_route(&rig));
    }
}

#[test]
fn what_drops_ordinary_traffic_waits_for_the_trimmed_size_and_stays_while_it_hides_its_flood() {
    for (keys, route) in [
        ("action = 'blackhole'", "10.0.1.7/32 blackhole"),
        ("action = 'flowspec'\notherwise = 'blackhole'", "10.0.1.7/32 blackhole"),
        ("action = 'flowspec'\nbroad = true", "10.0.1.7/32 discard tcp syn"),
    ] {
        let mut rig = Rig::new(&format!("[[policy]]\nfrom_bps = 30\n{keys}"));
        // Three routers carry 8 bit/s each, and a fourth claims as much.
        rig.trimmed = Some(Rate { pps: 0, bps: 24 });
        rig.begin_with("r0", "10.0.1.7", |began| began.bps = 32);
        for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
            step(&mut rig);
            rig.has(&[]);
            assert_eq!(rig.reasons(Proposed), ["too few routers vouch for its size"]);
        }
        rig.trimmed = Some(Rate { pps: 0, bps: 30 });
        rig.read_growth();
        rig.settle();
        rig.has(&[route]);

        rig.trimmed = Some(Rate::default());
        rig.saved.victims.values_mut().for_each(|state| state.latest.trimmed_peak = Rate::default());
        for step in [Rig::restart, Rig::restart_empty] {
            step(&mut rig);
            rig.wait(20);
            rig.has(&[route]);
        }
    }
}

#[test]
fn narrow_rules_go_by_the_plain_sum_and_broad_ones_by_the_trimmed_size() {
    let mut rig = Rig::new("[[policy]]\nfrom_bps = 10\naction = 'flowspec'\nbroad = true");
    let attack = begin_unevenly(&mut rig);
    let ntp = "10.0.1.7/32 discard udp from port 123 over 300 bytes";
    rig.has(&[ntp, "10.0.1.7/32 discard udp fragments over 900 bytes"]);
    rig.open.get_mut(&attack).unwrap().bps = 10;
    rig.read_growth();
    rig.settle();
    rig.has(&["10.0.1.7/32 discard tcp syn", ntp, "10.0.1.7/32 discard udp fragments"]);
}

#[test]
fn regions_add_up_only_while_both_are_flooded_and_never_with_a_guard() {
    for (basis, has_ended, expected) in
        [(Basis::Cell, false, &[A][..]), (Basis::Cell, true, &[]), (Basis::Guard, false, &[])]
    {
        let mut rig = Rig::new("[[policy]]\nfrom_bps = 10");
        let first = rig.begin_with("r0", "10.0.1.7", |began| began.bps = 6);
        has_ended.then(|| rig.end(&first));
        rig.begin_with("r1", "10.0.1.7", |began| (began.bps, began.basis) = (6, basis));
        rig.has(expected);
        rig.open.clone().keys().for_each(|id| rig.end(id));
        rig.restart();
        rig.wait(9);
        rig.has(expected);
    }
}

#[test]
fn one_routers_word_wins_no_place_in_a_budget() {
    let mut rig = Rig::new("max_routes = 1");
    rig.begin_with("r0", "10.0.2.7", |began| began.bps = 2);
    begin_unevenly(&mut rig);
    rig.has(&[B]);
}

#[test]
fn only_growth_that_passes_a_threshold_goes_before_a_backlog() {
    let mut rig = Rig::new("[[policy]]\nfrom_bps = 4e9\nmin_routers = 4");
    let id = rig.begin("10.0.1.7");
    let passes = |(gbps, routers): (u64, _)| {
        let (victim, peak) =
            (super::rig::net("10.0.1.7"), floodwatch_model::attack::Rate { pps: 0, bps: gbps << 30 });
        let growth = floodwatch_model::growth::Growth {
            id: id.clone(),
            victim,
            routers,
            peak,
            trimmed_peak: peak,
            reported_peak: peak,
        };
        rig.plan.passes_threshold(&growth)
    };
    assert_eq!([(3, 3), (4, 2), (1, 4)].map(passes), [false, true, true]);
}
