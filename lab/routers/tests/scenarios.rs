//! Scenario files with routers.

use std::path::Path;

use floodwatch_routers::Script;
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
