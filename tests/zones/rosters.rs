//! Routers and guards, each of which belongs to one zone.

use std::sync::atomic::Ordering;
use std::thread;

use serde_json::{Value, json};

use crate::fleet::{EU, Fleet, HUBS, US, column};
use crate::support::{eventually, wait_for};

/// Whether eu and us have router 20.
fn homes(fleet: &Fleet) -> [bool; 2] {
    [EU, US].map(|zone| {
        let check = || fleet.post(zone, "routers?dry_run=true", json!({"remove": [20]}));
        eventually("the roster", || Some(check()).filter(|it| it.0 == 200)).1["changes"] != json!([])
    })
}

#[test]
fn a_zone_that_is_cut_off_holds_up_no_change_of_anothers_routers() {
    let mut fleet = Fleet::start();
    HUBS.iter().for_each(|hub| _ = fleet.list(hub, "/v1/prefixes"));
    (0..2).for_each(|hub| fleet.cut(hub, 1, true));
    assert!(fleet.insist("routers add 21 region=fra").contains("cannot reach these zones"));
    fleet.run("routers add 22 region=par zone=eu", 2);
    fleet.kill("h1");
    for (command, is_in) in
        [("add 20 region=ams --dry-run", false), ("add 20 region=ams", true), ("remove 20", false)]
    {
        fleet.insist(&format!("routers {command}"));
        assert_eq!(homes(&fleet), [is_in, false]);
    }
    for command in ["remove 12", "remove 30", "add 22 region=sfo zone=eu", "add 12 region=ams"] {
        assert!(fleet.run(&format!("routers {command}"), 2).contains("zone us"));
    }
}

#[test]
fn a_hub_with_an_old_roster_makes_no_part_of_what_a_zone_would_refuse() {
    let fleet = Fleet::start();
    fleet.insist("routers add 20 region=ams");
    fleet.cut(0, 1, true);
    fleet.run("routers add 20 region=nyc exporter=127.0.0.1 collectors=127.0.0.1:6399", 2);
    assert_eq!(homes(&fleet), [true, false]);
    fleet.insist("routers add 20 region=sfo zone=us");
    fleet.run("routers add 20 region=sfo zone=eu", 2);
    assert_eq!(homes(&fleet), [false, true]);
    fleet.insist("routers add 21 region=sfo");
}

#[test]
fn changes_that_cross_leave_a_router_or_a_guard_in_one_zone() {
    let fleet = Fleet::start();
    (0..2).for_each(|hub| fleet.links[hub][1 - hub].is_far.store(true, Ordering::Relaxed));
    let cross = |what: &str, rows: [Value; 2], first: usize| {
        let add = |hub: usize| {
            wait_for(what, || fleet.post(HUBS[hub], what, json!({"add": [rows[hub ^ first]]})).0 == 200)
        };
        thread::scope(|scope| {
            scope.spawn(|| add(0));
            add(1);
        });
    };
    for first in [0, 1, 0, 1] {
        cross("routers", ["ams", "nyc"].map(|region| json!({"vantage": 20, "region": region})), first);
        assert!(matches!(homes(&fleet), [true, false] | [false, true]));
        cross(
            "prefixes",
            ["1-2", "9-10"].map(|guard| json!({"prefix": "10.9.0.0/16", "vantages": guard})),
            first,
        );
        let row = &fleet.list(HUBS[0], "/v1/prefixes")["prefixes"][0];
        assert_eq!(row["guards"].as_array().map(Vec::len), Some(1), "{row}");
    }
}

#[test]
fn a_request_with_several_routers_that_another_overtakes_in_one_zone_loses_none() {
    let fleet = Fleet::start();
    let (link, row) = (&fleet.links[0][1], |vantage, region| json!({"vantage": vantage, "region": region}));
    let change = |hub: usize, body: Value| {
        wait_for("the change", || fleet.post(HUBS[hub], "routers", body.clone()).0 == 200)
    };
    change(0, json!({"add": [row(21, "fra")]}));
    link.holds_moves.store(true, Ordering::Relaxed);
    thread::scope(|scope| {
        scope.spawn(|| change(0, json!({"add": [row(20, "ams")], "remove": [21]})));
        wait_for("its first half", || homes(&fleet)[0]);
        change(1, json!({"add": [row(20, "nyc"), row(21, "ams")]}));
        link.holds_moves.store(false, Ordering::Relaxed);
    });
    assert!(matches!(homes(&fleet), [true, false] | [false, true]));
}

/// Moves router 8 to us, or back. Gives the routers that are then in maintenance in eu and us, and all that
/// `apply` has said.
fn move_by_apply(fleet: &Fleet, to_us: bool) -> ([String; 2], String) {
    let rows = ["8,fra,eu,127.0.0.1,10.0.0.8,127.0.0.1:6343", "8,nyc,us,127.0.0.1,10.0.0.8,127.0.0.1:6344"];
    let roster = std::fs::read_to_string(fleet.path("roster.csv")).unwrap();
    fleet.write("roster.csv", &roster.replace(rows[usize::from(!to_us)], rows[usize::from(to_us)]));
    fleet.run("init . --update --roster roster.csv", 0);
    let mut said = String::new();
    wait_for("apply", || {
        let (exit, text) = fleet.attempt("apply .");
        said += &text;
        exit == 0
    });
    ([EU, US].map(|zone| column(&fleet.list(zone, "/v1/maintenance")["windows"], "vantages")), said)
}

#[test]
fn maintenance_follows_a_router_that_apply_moves_to_another_zone() {
    let fleet = Fleet::start();
    fleet.cut(0, 0, true);
    // An `apply` that misses a zone at its last step asks the operator to do that, and its repeat does not.
    wait_for("the window's move", || {
        move_by_apply(&fleet, false);
        fleet.insist("maintenance start 1,8 --for 2h --config eu/admin.toml");
        let (out, said) = move_by_apply(&fleet, true);
        let has_moved = out == ["1", "8"];
        assert!(has_moved || said.contains("start that again") || said.contains("error:"), "{out:?}: {said}");
        has_moved
    });
}

#[test]
fn apply_opens_no_ended_window_from_a_hubs_old_copy() {
    let fleet = Fleet::start();
    fleet.insist("maintenance start 8 --for 2h");
    fleet.list(HUBS[0], "/v1/maintenance");
    fleet.cut(0, 0, true);
    fleet.insist("maintenance end 8 --config eu/admin.toml");
    assert_eq!(move_by_apply(&fleet, true).0, ["", ""]);
}

#[test]
fn maintenance_follows_a_router_to_another_zone_and_ends_in_all() {
    let fleet = Fleet::start();
    let windows = || [EU, US].map(|zone| column(&fleet.list(zone, "/v1/maintenance")["windows"], "note"));
    fleet.run("token add . billing --role provisioner", 0);
    fleet.insist("apply .");
    fleet.insist("routers add 20 region=ams");
    fleet.insist("maintenance start 20 --for 2h --note card");
    wait_for("the refusal", || {
        fleet
            .run("routers add 20 region=nyc --config tokens/billing.toml", 2)
            .contains("end the maintenance of 20")
    });
    fleet.insist("routers add 20 region=nyc");
    assert_eq!(windows(), ["", "card"]);

    fleet.insist("routers remove 20 --config us/admin.toml");
    fleet.insist("routers add 20 region=ams --config eu/admin.toml");
    wait_for("its end", || {
        fleet.insist("maintenance end 20");
        windows() == ["", ""]
    });
}

#[test]
fn a_list_of_routers_says_so_if_a_zone_has_no_quorum() {
    let mut fleet = Fleet::start();
    ["us-s1", "us-s2"].into_iter().for_each(|server| fleet.kill(server));
    wait_for("word of that", || fleet.get(HUBS[0], "/v1/vantages").1["missed"] == json!(["us"]));
}

#[test]
#[should_panic(expected = "the window has stayed")]
fn known_bug_a_router_that_moves_at_the_zones_own_servers_leaves_its_maintenance() {
    let fleet = Fleet::start();
    fleet.insist("maintenance start 8 --for 2h");
    fleet.insist("routers remove 8 --config eu/admin.toml");
    fleet.insist("routers add 8 region=nyc --config us/admin.toml");
    assert_eq!(
        column(&fleet.list(US, "/v1/maintenance")["windows"], "vantages"),
        "8",
        "the window has stayed"
    );
}
