//! A controller that was away, or has lost its folder, leaves nothing behind and brings nothing back.

use floodwatch_model::mitigation::Action;
use floodwatch_model::mitigation::OrderKind::{Blackhole, Divert, Pause, Release, Resume};

use super::rig::{Rig, rules};
use super::speaker::FakeSpeaker;
use super::speakers::{SPEAKER, speaker};
use super::{A, B};

const BLACKHOLES: &str = "[[policy]]\naction = 'blackhole'";

#[test]
fn a_pause_that_came_and_went_unseen_ends_a_hold() {
    for is_stopped in [true, false] {
        let mut rig = Rig::new(BLACKHOLES);
        let attacks = [rig.begin("10.0.1.7"), rig.begin("10.0.2.7")];
        rig.end(&attacks[0]);
        rig.is_up = false;
        rig.order(Pause, "");
        rig.wait(3);
        rig.order(Resume, "");
        rig.is_up = true;
        is_stopped.then(|| rig.restart());
        rig.wait(1);
        rig.has(&["10.0.2.7/32 blackhole"]);
    }
}

#[test]
fn a_twin_that_was_down_revives_no_route_whose_hold_is_over() {
    for (policy, is_unknown) in [("", false), (BLACKHOLES, false), (BLACKHOLES, true), ("", true)] {
        let [mut first, mut twin] = [(); 2].map(|()| Rig::new(policy));
        for rig in [&mut first, &mut twin] {
            let attack = rig.begin("10.0.1.7");
            rig.end(&attack);
        }
        twin.is_up = false;
        twin.wait(8);
        twin.restart();
        twin.wait_ms(2_300);
        first.wait_ms(10_300);
        first.has(&[]);
        (twin.in_force_by_key, twin.keys) = (first.in_force_by_key, first.keys);
        twin.unknown.extend(is_unknown.then_some("r0"));
        twin.wait(7);
        assert_eq!(twin.in_force_by_key.len(), usize::from(is_unknown && policy.is_empty()));
        twin.unknown.clear();
        twin.wait(10);
        assert!(twin.in_force_by_key.is_empty());
    }
}

#[test]
fn a_new_relay_is_told_to_withdraw_what_only_the_last_report_names() {
    let mut rig =
        Rig::new("[output.out]\nkind = 'exabgp'\nsocket = 's'\nblackhole.next_hop_v4 = '192.0.2.2'");
    rig.order(Blackhole, A);
    rig.is_up = false;
    rig.speakers.values_mut().for_each(FakeSpeaker::crash);
    rig.order(Release, A);
    rig.restart_empty();
    assert_eq!(rig.count("unblackhole"), 1);
}

#[test]
fn a_blackhole_that_only_the_last_report_names_gives_way_to_a_diversion() {
    for has_old_folder in [false, true] {
        let mut rig = Rig::new("");
        rig.order(Divert, A);
        let old = rig.saved.clone();
        rig.order(Blackhole, A);
        rig.is_up = false;
        rig.order(Divert, A);
        rig.saved = old;
        if has_old_folder {
            rig.restart()
        } else {
            rig.restart_empty()
        }
        assert!(rig.in_force_by_word.iter().map(|own| own.1).eq([Action::Divert]));
    }
}

#[test]
fn a_route_that_only_the_last_report_names_takes_a_place_in_the_budget() {
    let mut rig = Rig::new("max_routes = 1");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.restart_empty();
    rig.begin("10.0.2.7");
    rig.has(&[B]);
}

#[test]
fn a_speaker_with_no_output_left_is_emptied() {
    let mut rig = Rig::new(SPEAKER);
    rig.order(Blackhole, A);
    rig.next_rules = Some(rules(""));
    rig.restart_empty();
    rig.plan.on_own_speaker_found();
    rig.settle();
    assert!(speaker(&mut rig).tables.is_empty());
}

#[test]
fn a_neighbours_attack_that_is_long_over_defeats_no_release() {
    for output in [SPEAKER, ""] {
        let mut rig = Rig::new(output);
        let old = rig.begin("10.0.1.200");
        rig.end(&old);
        rig.wait(15);
        rig.begin("10.0.1.9");
        rig.restart_empty();
        rig.order(Release, "10.0.1.9");
        rig.has(&[]);
    }
}
