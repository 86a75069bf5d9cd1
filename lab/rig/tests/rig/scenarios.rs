//! Scenes that come from scenario files, as those of `rig evaluate` do.

use floodwatch_rig::prelude::*;
use floodwatch_synth::Scenario;

fn play(text: &str) -> Outcome {
    Scene::of(Scenario::parse(text).unwrap()).unwrap().checked_every(199).run()
}

#[test]
fn a_flood_is_named_within_the_deadline_and_a_vpn_and_a_forgery_are_not() {
    let outcome = play(
        "duration_s = 20
        fleet = { regions = 1, vantages = 12, max_liars = 1 }
        routers = { liars = 0.25, warm_up_s = 15 }
        attack = [{ regions = 'all', at_s = 1, for_s = 8, vectors = ['ntp'], gbps = 20, lie = 'hide' }]
        service = [{ regions = 'all', at_s = 1, for_s = 8, role = 'vpn', gbps = 1.5 }]
        forgery = [{ regions = 'all', at_s = 1, for_s = 8, vector = 'syn', gbps = 20 }]",
    );
    let [_, vpn, forgery] = &outcome.assert_right().script.events[..] else { panic!("{outcome}") };
    assert!(outcome.attacks().len() == 1 && outcome.attacks()[0].shown.start <= 1.15, "{outcome}");
    let listed = [vpn, forgery].map(|event| outcome.history.unconfirmed.contains_key(&event.target.unwrap()));
    assert_eq!((listed, outcome.unknown_s(0.0..20.0)), ([false, true], 0.0));
}

#[test]
fn a_liar_that_keeps_a_flood_up_holds_no_attack_open() {
    let attack = |tenth| {
        let keys = "for_s = 2\nvectors = ['syn']\ngbps = 5\nentrances = 20\nlie = 'hold'";
        format!("[[attack]]\nregions = 'all'\nat_s = 0.{tenth}13\n{keys}\n")
    };
    let fleet = "seed = 1\nduration_s = 8\nfleet = { regions = 1, vantages = 100, max_liars = 1 }\n";
    let routers = "routers = { samples_per_s = 30, liars = 0.25, warm_up_s = 20 }\n";
    let outcome = play(&format!("{fleet}{routers}{}", (0..8).map(attack).collect::<String>()));
    assert_eq!(outcome.assert_right().attacks().len(), 8, "{outcome}");
}
