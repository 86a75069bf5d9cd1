//! The scenario format: what it accepts, and how it words what it refuses.

use std::path::Path;

use floodwatch_synth::scenario::{Expect, Servers};
use floodwatch_synth::{Scenario, Spell, World};
use proptest::prelude::*;

const EVERY_KEY: &str = include_str!("fixtures/every-key.toml");

#[test]
fn a_file_reads_the_same_however_it_was_saved() {
    let plain = Scenario::parse(EVERY_KEY).unwrap();
    let saved = format!("\u{feff}{}", EVERY_KEY.replace("at_s = 2\n", "at_s = 2.0\n").replace('\n', "\r\n"));
    assert_eq!(Scenario::parse(&saved).unwrap(), plain);
    assert_eq!((plain.floods[0].expect, plain.liars[0].for_s), (Expect::Eventually, f64::INFINITY));
}

#[test]
fn a_refusal_names_the_key_and_its_line() {
    let cases = [
        ("noise = 0.1", "nois = 0.1"),
        ("duration_s = 30", "duration_s = nan"),
        ("vantages = 100", "vantages = 5"),
        ("vantages = 100", "vantages = 3000000"),
        ("tolerated_liars = 0.2", "tolerated_liars = 0.5"),
        ("members = 3", "members = 4"),
        ("members = 3", "members = 5"),
        ("to = [1, 2]", "to = [4]"),
        ("to = [1, 2]", "to = [0]"),
        ("from = \"all\"", "from = \"busiest\""),
        ("action = \"slow-disk\"", "action = \"cut\""),
        ("every_s = 3", "to = [1]\nevery_s = 3"),
        ("sampling = 64", "sampling = 0"),
        ("sampling = 64", "sampling = -1"),
        ("regions = [\"r1\", \"r2\"]", "regions = [\"r1\", \"r3\"]"),
        ("regions = [\"r1\", \"r2\"]", "regions = [\"r1\", \"r1\"]"),
        ("regions = [\"r1\", \"r2\"]", "regions = [\"r01\"]"),
        ("regions = [\"r1\", \"r2\"]", "regions = 7"),
        ("cells = [1]", "cells = [2]"),
        ("targets = [\"192.0.2.0/24\",", "targets = [\"192.0.2.9/24\","),
        ("kind = \"carpet\"", "kind = \"rug\""),
        ("seen_by = 0.9", "seen_by = 1.5"),
        ("every_s = 10", "every_s = 0"),
        ("ramp_s = 10", "ramp_s = 13"),
        ("delay_ms = [10, 90]", "delay_ms = [90, 10]"),
        ("servers = [3]", "servers = [4]"),
        ("servers = [3]", "servers = \"busiest\""),
        ("at_s = 20", "at_s = -20"),
        ("servers = \"busiest\"", "regions = \"all\""),
    ];
    for (good, bad) in cases {
        let line = 1 + EVERY_KEY[..EVERY_KEY.find(good).unwrap()].matches('\n').count();
        for start in ["", "\u{feff}"] {
            let text = start.to_owned() + &EVERY_KEY.replacen(good, bad, 1);
            let error = format!("{:#}", Scenario::parse(&text).unwrap_err());
            let key = bad.split(' ').next().unwrap();
            assert!(error.contains(key) && error.contains(&format!("line {line}")), "{bad}: {error}");
        }
    }
}

#[test]
fn a_world_splits_its_vantages_and_lists_its_floods() {
    let world = World::new(&Scenario::parse(EVERY_KEY).unwrap());
    let sizes: Vec<_> = world.cells().iter().map(|cell| cell.roster.len()).collect();
    assert_eq!(sizes, [22, 22, 15, 16, 12, 13]);
    let floods: Vec<_> = world.floods().map(|f| format!("{} {}", f.cells[0], f.spell.start_s)).collect();
    assert_eq!(floods, ["r1-c1 2", "r1-c1 12", "r2-c1 2", "r2-c1 12"]);
}

#[test]
fn the_busiest_server_judges_the_flooded_cells() {
    let world = World::new(&Scenario::parse(EVERY_KEY).unwrap());
    let topology = world.topology(3).unwrap();
    let hit = world.servers_hit(&Servers::Busiest, Spell { start_s: 2.0, end_s: 3.0 }, &topology);
    let server = &topology.servers()[hit[0]];
    assert!(server.member && [3, 5].iter().all(|&k| topology.cells()[k].judges.contains(&server.name)));
}

proptest! {
    #[test]
    fn no_value_panics(line in 0..EVERY_KEY.lines().count(), value in r#"-?[0-9]{1,19}|-?inf|nan|[0-9]e-?[0-9]{1,3}|\[\]|\PC{0,8}"#) {
        let mut lines: Vec<_> = EVERY_KEY.lines().map(String::from).collect();
        lines[line] = format!("{}= {value}", lines[line].split('=').next().unwrap());
        if let Ok(scenario) = Scenario::parse(&lines.join("\n")) {
            let seats: usize = World::new(&scenario).cells().iter().map(|cell| cell.roster.len()).sum();
            prop_assert_eq!(seats, scenario.fleet.vantages);
        }
    }
}

/// Loads the scenario at `path`, or all of those under it, and counts them.
fn load_all(path: &Path) -> usize {
    if path.is_dir() {
        return path.read_dir().unwrap().map(|entry| load_all(&entry.unwrap().path())).sum();
    }
    Scenario::load(path).unwrap();
    1
}

#[test]
fn the_shipped_scenarios_load() {
    assert!(load_all(concat!(env!("CARGO_MANIFEST_DIR"), "/../scenarios").as_ref()) >= 4);
}
