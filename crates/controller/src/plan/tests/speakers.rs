//! Outputs that are tables.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::Vector;
use floodwatch_model::mitigation::DiversionState::{Announced, Sending};
use floodwatch_model::mitigation::OrderKind::{Blackhole, Divert, Pause, Release};
use floodwatch_routes::{Family, PeerAddress, Route, Target};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::model::sweep;
use super::rig::{Rig, net, rules};
use super::speaker::FakeSpeaker;
use super::{A, B};
use crate::event::Measure;
use crate::rules::{Rules, Speaker};
use crate::state::State;

pub const SPEAKER: &str = "[output.out]\nkind = 'bgp'\nneighbor = '192.0.2.20'\nlocal_as = 1\npeer_as = 1
    router_id = '192.0.2.21'\nnext_hop_v4 = '192.0.2.1'\nblackhole.next_hop_v4 = '192.0.2.2'\nflowspec = {}
    divert.length_v4 = 24\n";

pub fn speaker(rig: &mut Rig) -> &mut FakeSpeaker {
    rig.speakers.entry(Speaker::Own).or_default()
}

/// One output diverts and another blackholes, to one peer.
fn split(keys_of_second: &str) -> String {
    let second = SPEAKER.replace(".out", ".second");
    format!("{SPEAKER}actions = ['divert', 'flowspec']\n{second}actions = ['blackhole']\n{keys_of_second}")
}

#[test]
fn a_speaker_that_has_lost_its_routes_has_none_listed_and_gets_them_at_once() {
    let mut rig = Rig::new(SPEAKER);
    let attacks = [rig.begin("10.0.1.7"), rig.begin("10.0.2.7")];
    rig.end(&attacks[0]);
    speaker(&mut rig).crash();
    speaker(&mut rig).is_stopped = true;
    rig.settle();
    assert_eq!(
        (rig.reasons(Sending).len(), rig.plan.outputs()[0].error.as_deref()),
        (2, Some("it has hung up"))
    );
    speaker(&mut rig).is_stopped = false;
    rig.settle();
    rig.has(&[A, B]);
}

#[test]
fn a_route_that_a_speaker_took_but_never_sent_is_not_listed_and_outlasts_its_crash() {
    let mut rig = Rig::new(SPEAKER);
    rig.begin("10.0.1.7");
    speaker(&mut rig).is_backlogged = true;
    rig.begin("10.0.2.7");
    assert_eq!([Announced, Sending].map(|state| rig.reasons(state).len()), [1, 1]);
    speaker(&mut rig).crash();
    speaker(&mut rig).is_backlogged = false;
    rig.settle();
    rig.has(&[A, B]);
    assert_eq!(rig.reasons(Announced).len(), 2);
}

#[test]
fn no_route_reads_announced_until_a_new_speaker_has_sent_it_again() {
    let mut rig = Rig::new(SPEAKER);
    rig.begin("10.0.1.7");
    speaker(&mut rig).crash();
    speaker(&mut rig).is_backlogged = true;
    rig.settle();
    assert_eq!([Announced, Sending].map(|state| rig.reasons(state).len()), [0, 1]);
}

#[test]
fn routes_that_no_session_carries_hold_up_no_other() {
    let mut rig = Rig::new(&format!("[[policy]]\n[[policy]]\naction = 'flowspec'\n{SPEAKER}"));
    speaker(&mut rig).lacks = vec![Family::Ipv4Flowspec];
    rig.begin_with("r0", "10.0.1.7", |began| began.vectors = vec![Vector::Ntp]);
    rig.begin("10.0.2.7");
    assert_eq!([Announced, Sending].map(|state| rig.reasons(state).len()), [2, 2]);
    assert!(rig.plan.outputs()[0].error.is_some());
}

#[test]
fn a_blackhole_that_comes_and_goes_while_the_speaker_hangs_never_reaches_it() {
    let mut rig = Rig::new(SPEAKER);
    speaker(&mut rig).is_paused = true;
    rig.begin("10.0.1.7");
    rig.order(Blackhole, B);
    rig.order(Release, B);
    speaker(&mut rig).is_paused = false;
    rig.settle();
    assert_eq!(rig.told, [format!("divert {A}")]);
}

#[test]
fn a_table_changes_at_its_pace_with_the_largest_first() {
    let mut rig = Rig::new(&format!("{SPEAKER}pace = 10"));
    (0..50).for_each(|k| _ = rig.begin_with("r0", &format!("10.1.{k}.7"), |began| began.bps = k));
    rig.wait(1);
    assert_eq!((rig.count("divert"), rig.count("divert 10.1.4")), (20, 11));
}

#[test]
fn a_diversion_gives_way_to_a_wide_blackhole_whose_own_output_is_full() {
    let mut rig = Rig::new(&split("max_routes = 1"));
    rig.begin("10.0.1.7");
    rig.give(Blackhole, "10.0.0.0/23", Some(Duration::from_secs(2)));
    rig.wait(1);
    rig.has(&["10.0.0.0/23 blackhole"]);
    rig.wait(2);
    rig.has(&[A]);
}

#[test]
fn removing_one_output_of_a_peer_takes_its_routes_and_touches_no_other() {
    for give_up in ["", "give_up = ['second']\n"] {
        let mut rig = Rig::new(&split(""));
        rig.begin("10.0.1.7");
        rig.order(Blackhole, B);
        rig.reload(&format!("{give_up}{SPEAKER}actions = ['divert']"));
        rig.has(&[A]);
        assert_eq!((speaker(&mut rig).withdrawals, rig.plan.outputs().len()), (1, 1));
    }
}

#[test]
fn a_new_attack_changes_as_little_among_thousands_as_alone() {
    let [alone, among_many] = [0, 3_000].map(|count| {
        let mut rig = Rig::new(&format!("max_routes = 10000\n{SPEAKER}"));
        rig.checks_invariants = false;
        (0..count).for_each(|k| _ = rig.begin(&format!("10.{}.{}.7", 1 + k / 256, k % 256)));
        let before = (rig.plan.effects.fact_count(), rig.reported_changes);
        rig.begin("10.0.1.7");
        rig.order(Release, A);
        rig.wait(5);
        (rig.plan.effects.fact_count() - before.0, rig.reported_changes - before.1)
    });
    assert_eq!(alone, among_many);
}

const MAX_ROUTES: usize = 3;

fn random_rules(random: &mut StdRng) -> String {
    let limits = ["", "never = ['10.0.1.200/32']", "never = ['10.0.2.0/24']"].choose(random).unwrap();
    let ladder =
        "[[policy]]\n[[policy]]\naction = 'flowspec'\n[[policy]]\naction = 'blackhole'\nfrom_bps = 30";
    let outputs = [
        SPEAKER.into(),
        SPEAKER.replace("192.0.2.1'", "192.0.2.9'"),
        SPEAKER.replace("192.0.2.20", "192.0.2.30"),
        format!("{SPEAKER}pace = 2"),
        split(""),
        split("max_routes = 1"),
        format!("{}{}", SPEAKER.replace("192.0.2.20", "192.0.2.30"), SPEAKER.replace(".out", ".second")),
    ];
    let (policies, outputs) = (*["", ladder].choose(random).unwrap(), outputs.choose(random).unwrap());
    format!(
        "hold_s = 3\nmax_hold_s = 3\nmax_routes = {MAX_ROUTES}\nmax_rules = 1\n{limits}\n{policies}\n{outputs}"
    )
}

/// Each peer has all that its outputs want, with their attributes, and nothing that none of them wants or tolerates.
fn assert_tables_are_desired(rig: &mut Rig, history: &[String]) {
    let mut found = BTreeMap::<(PeerAddress, Target), Route>::new();
    for (&peer, table) in &speaker(rig).tables {
        found.extend(table.routes().map(|route| ((peer, route.target()), route.clone())));
    }
    let (mut wanted, mut tolerated) = (BTreeMap::<_, Route>::new(), Vec::new());
    for ((output, target), desired) in rig.plan.planner.check_invariants() {
        let peering = rig.plan.rules().profiles[&output].peering.as_ref().unwrap();
        let key = (peering.endpoint.peer, target);
        if let Some(own) = desired.wanted.filter(|_| !wanted.get(&key).is_some_and(Route::is_blackhole)) {
            wanted.insert(key, peering.route(target, own.route.measure));
        }
        tolerated.extend(desired.tolerated.iter().map(|route| (key, route.measure.action)));
    }
    for (key, action) in tolerated {
        let kept = found.get(&key).filter(|route| Measure::of(route).action == action);
        if let Some(kept) = kept.filter(|kept| kept.is_blackhole() || !wanted.contains_key(&key)) {
            wanted.insert(key, kept.clone());
        }
    }
    assert_eq!(found, wanted, "after\n{}", history.join("\n"));
}

fn play(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut history = vec![random_rules(random)];
    let mut rig = Rig::with(rules(&history[0]));
    let mut backup = rig.saved.clone();
    for _ in 0..60 {
        let victim = *["10.0.1.7", "10.0.1.130", A, "10.0.2.7", "10.0.3.7", "10.0.4.7", "10.0.5.7"]
            .choose(random)
            .unwrap();
        let (step, new_rules) = (random.random_range(0..20), random_rules(random));
        history.push(format!(
            "step {step} on {victim} {}",
            if matches!(step, 9 | 10) { &new_rules } else { "" }
        ));
        match step {
            0..7 => match rig.open.values().find(|attack| attack.victim == Some(net(victim))) {
                Some(attack) => rig.end(&attack.id.clone()),
                None => {
                    let bps = 1 << random.random_range(0..8);
                    rig.begin_with("r0", victim, |began| {
                        (began.bps, began.vectors) = (bps, vec![Vector::Ntp])
                    });
                }
            },
            7 | 8 => {
                let kind = *[Divert, Blackhole, Blackhole, Release, Release, Pause].choose(random).unwrap();
                let prefix =
                    if kind == Pause { "" } else { *[victim, "10.0.0.0/22"].choose(random).unwrap() };
                rig.give(kind, prefix, Some(Duration::from_secs(random.random_range(1..9))));
                history.push(format!("{kind:?} {prefix}"));
            }
            9 if rig.is_up => rig.reload(&new_rules),
            9 | 10 => rig.restart_with(&new_rules),
            11 => backup = rig.saved.clone(),
            12 | 13 => {
                rig.saved = if step == 12 { backup.clone() } else { State::default() };
                (step == 13).then(|| rig.saved.note_loss());
                rig.restart();
            }
            14 => rig.is_up = false,
            15 => speaker(&mut rig).crash(),
            16 => speaker(&mut rig).hang_up(),
            17 => speaker(&mut rig).is_paused = true,
            18 => rig.is_disk_full = true,
            _ => {
                speaker(&mut rig).is_paused = false;
                (!rig.is_up).then(|| rig.restart());
            }
        }
        rig.leap(Duration::from_millis(random.random_range(100..1_000)));
        // Two outputs may lead to one peer, and one of them has rules.
        assert!(speaker(&mut rig).most_routes <= 2 * MAX_ROUTES + 1, "after\n{}", history.join("\n"));
        if rig.is_up && !speaker(&mut rig).is_paused && rig.plan.next_timer().is_none() {
            assert_tables_are_desired(&mut rig, &history);
        }
    }
    speaker(&mut rig).is_paused = false;
    (!rig.is_up).then(|| rig.restart());
    rig.open.clone().keys().for_each(|id| rig.end(id));
    (0..20).for_each(|_| rig.leap(Duration::from_secs(1)));
    assert!(speaker(&mut rig).tables.values().all(|table| table.is_empty()), "after\n{}", history.join("\n"));
}

#[test]
fn after_any_crash_or_reload_each_routers_table_is_the_desired_one() {
    sweep(500, play);
}

#[test]
fn an_order_to_divert_overrides_the_blackhole_of_the_peers_other_output() {
    let mut rig = Rig::new(&format!("[[policy]]\naction = 'blackhole'\n{}", split("")));
    rig.begin("10.0.1.7");
    rig.order(Divert, "10.0.1.7");
    rig.has(&["10.0.1.7/32"]);
    rig.orders.clear();
    rig.settle();
    rig.has(&["10.0.1.7/32 blackhole"]);
}

#[test]
fn with_no_cluster_a_fresh_speaker_is_told_at_once_that_nothing_is_allowed() {
    let mut rig = Rig::new(SPEAKER);
    rig.begin("10.0.1.7");
    speaker(&mut rig).crash();
    rig.restart_without_cluster();
    rig.is_up = false;
    rig.wait(4);
    rig.plan.set_rules(rules(&format!("allow = []\n{SPEAKER}")));
    rig.flush();
    assert!(speaker(&mut rig).tables.values().map(|table| table.len()).eq([0]));
}

#[test]
fn a_former_outputs_relative_socket_starts_at_the_rules_folder() {
    let mut rig = Rig::new("[output.out]\nkind = 'exabgp'\nsocket = 's'\nnext_hop_v4 = '192.0.2.2'");
    rig.order(Divert, A);
    rig.next_rules = Some(Rules { folder: Some("/rules".into()), ..rules("") });
    rig.restart();
    assert!(rig.speakers.contains_key(&Speaker::ExaBgp("/rules/s".into())));
}

#[test]
fn a_next_hop_that_no_router_takes_is_refused() {
    for bad in ["0.0.0.0", "224.0.0.1", "255.255.255.255", "127.0.0.1", "192.0.2.20"] {
        let error = Rules::parse(&SPEAKER.replace("192.0.2.2'", &format!("{bad}'"))).unwrap_err();
        assert!(format!("{error:#}").contains("next hop"), "{bad}");
    }
    assert!(Rules::parse(&format!("{SPEAKER}next_hop_v6 = '::'")).is_err());
}

#[test]
fn a_hold_outlasts_the_folder_though_the_speaker_stopped_first() {
    for (down_s, expected) in [(2, &[A][..]), (20, &[])] {
        let mut rig = Rig::new(SPEAKER);
        let attack = rig.begin("10.0.1.7");
        rig.end(&attack);
        speaker(&mut rig).is_stopped = true;
        speaker(&mut rig).crash();
        rig.wait(1);
        (rig.is_up, speaker(&mut rig).is_stopped) = (false, false);
        rig.wait(down_s);
        rig.restart_empty();
        rig.has(expected);
    }
}

#[test]
fn a_hold_outlasts_the_folder_and_a_new_neighbor_at_exabgp() {
    let every = "[output.out]\nkind = 'exabgp'\nsocket = 's'\nnext_hop_v4 = '192.0.2.66'\n";
    let named = &*format!("{every}neighbor = '192.0.2.20'");
    for (before, after) in [(every, named), (named, every)] {
        let mut rig = Rig::new(before);
        let attack = rig.begin("10.0.1.7");
        rig.end(&attack);
        rig.next_rules = Some(rules(after));
        let report = rig.report.clone();
        rig.restart_without_cluster();
        rig.is_up = false;
        rig.wait(4);
        rig.flush();
        rig.has(&[A]);
        rig.report = report;
        rig.restart_empty();
        rig.has(&[A]);
        rig.wait(11);
        rig.has(&[]);
    }
}

#[test]
fn a_withdrawal_at_one_output_says_nothing_of_the_same_route_at_another() {
    let edge = SPEAKER.replace(".out", ".edge");
    let mut rig = Rig::new(&edge);
    let first = rig.begin("10.0.1.7");
    rig.reload(&format!("{edge}[output.out]\nkind = 'command'\nprogram = 'y'"));
    let copy = rig.saved.clone();
    rig.is_up = false;
    rig.end(&first);
    rig.wait(1);
    rig.order(Release, A);
    rig.wait(1);
    let second = rig.begin("10.0.1.7");
    rig.restart();
    rig.end(&second);
    rig.saved = copy;
    speaker(&mut rig).crash();
    rig.restart();
    assert_eq!(speaker(&mut rig).tables.values().flat_map(|own| own.routes()).count(), 1);
}

#[test]
fn a_release_that_an_old_folder_lacks_does_not_interrupt_a_later_attacks_hold() {
    for is_released_again in [false, true] {
        let mut rig = Rig::new(SPEAKER);
        let first = rig.begin("10.0.1.7");
        let copy = rig.saved.clone();
        rig.end(&first);
        rig.wait(1);
        rig.order(Release, A);
        rig.wait(1);
        let second = rig.begin("10.0.1.7");
        rig.end(&second);
        rig.wait(1);
        if is_released_again {
            rig.give(Release, A, None);
        }
        rig.saved = copy;
        rig.restart_without_cluster();
        rig.read_orders();
        rig.list_open_attacks();
        rig.flush();
        rig.settle();
        assert_eq!(speaker(&mut rig).withdrawals, 1 + usize::from(is_released_again));
        assert_eq!(rig.in_force.is_empty(), is_released_again);
    }
}
