//! Scenario files with routers, and the shipping detector's answers to a short one.

use std::path::Path;

use floodwatch_routers::Script;
use floodwatch_routers::trial::Trial;
use floodwatch_synth::Scenario;

const FLEET: &str = "duration_s = 20\nfleet = { regions = 1, vantages = 12, max_liars = 1 }\n";

fn table(name: &str, keys: &str) -> String {
    format!("[[{name}]]\nregions = 'all'\nat_s = 1\nfor_s = 8\n{keys}\n")
}

#[test]
fn every_kept_scenario_has_a_script() {
    for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("../scenarios/routers").read_dir().unwrap() {
        let path = entry.unwrap().path();
        assert!(!Script::new(&Scenario::load(&path).unwrap()).unwrap().events.is_empty(), "{path:?}");
    }
}

#[test]
fn what_cannot_be_played_is_refused_by_key_and_line() {
    let attack = |keys: &str| table("attack", &format!("vectors = ['syn']\ngbps = 1\n{keys}"));
    let fault = |keys: &str| format!("[[fault]]\nat_s = 1\nfor_s = 1\n{keys}");
    for (text, cause) in [
        (attack(""), "attack needs a [routers] table"),
        (fault("action = 'kill'\ncollectors = [0]"), "fault.collectors needs a [routers] table"),
        ("[routers]\nstandby = 1".into(), "line 4: routers.standby is 1"),
        ("[routers]\nformats = []".into(), "line 4: routers.formats is empty"),
        (format!("[routers]\n{}", table("surge", "intensity = 1")), "use [[service]]"),
        (format!("[routers]\n{}", attack("victim = '10.4.0.1/32'")), "line 10: attack.victim is 10.4.0.1/32"),
        (format!("[routers]\n{}", attack("victim = '10.0.0.1/32'\nbusy = 'vpn'")), "two ways"),
        (format!("[routers]\n{}", attack("hop_s = 0")), "attack.hop_s is 0"),
        (format!("[routers]\n{}", attack("prefix_len = 8")), "attack.prefix_len is 8"),
        (format!("[routers]\n{}", fault("action = 'kill'\ncollectors = [2]")), "the last one is 1"),
        (format!("[routers]\n{}", fault("action = 'deaf'\ncollectors = [0]")), "fault.action must be"),
    ] {
        let error = format!("{:#}", Scenario::parse(&format!("{FLEET}{text}")).unwrap_err());
        assert!(error.contains(cause), "{text}: {error}");
    }
}

#[test]
fn a_flood_is_named_within_the_deadline_and_a_vpn_and_a_forgery_are_not() {
    let tables = [
        table("attack", "vectors = ['ntp']\ngbps = 20\nlie = 'hide'"),
        table("service", "role = 'vpn'\ngbps = 1.5"),
        table("forgery", "vector = 'syn'\ngbps = 20"),
    ];
    let text = format!("{FLEET}routers = {{ liars = 0.25, warm_up_s = 15 }}\n{}", tables.concat());
    let trial = Trial::run(&Scenario::parse(&text).unwrap()).unwrap();
    let [flood, vpn, forgery] = &trial.outcomes[..] else { panic!("{:?}", trial.outcomes) };
    let victims = trial.attacks.iter().filter(|attack| attack.victim.is_some());
    assert!(trial.flaws.is_empty() && victims.count() == 1, "{:?} in {:?}", trial.flaws, trial.attacks);
    assert!(flood.took.unwrap().as_millis() <= 150, "{flood:?}");
    assert_eq!((vpn.was_listed, forgery.was_listed, trial.known), (false, true, 1.0));
}

#[test]
fn a_liar_that_keeps_a_flood_up_holds_no_attack_open() {
    let attack = |tenth| {
        let keys = "for_s = 2\nvectors = ['syn']\ngbps = 5\nentrances = 20\nlie = 'hold'";
        format!("[[attack]]\nregions = 'all'\nat_s = 0.{tenth}13\n{keys}\n")
    };
    let fleet = "seed = 1\nduration_s = 8\nfleet = { regions = 1, vantages = 100, max_liars = 1 }\n";
    let routers = "routers = { samples_per_s = 30, liars = 0.25, warm_up_s = 20 }\n";
    let text = format!("{fleet}{routers}{}", (0..8).map(attack).collect::<String>());
    let trial = Trial::run(&Scenario::parse(&text).unwrap()).unwrap();
    assert!(trial.attacks.len() == 8 && trial.flaws.is_empty(), "{:?}", trial.flaws);
}
