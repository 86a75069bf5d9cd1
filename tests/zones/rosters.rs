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
    // Zone us may be confirming a router 21 of its own.
    assert!(fleet.run("routers add 21 region=fra", 2).contains("from 1000000 to 1999999"));
    assert!(fleet.insist("routers add 1000021 region=fra").contains("cannot reach these zones"));
    fleet.run("routers add 22 region=par zone=eu", 2);
    fleet.kill("h1");
    wait_for("the refusal", || {
        fleet.attempt("routers add 20 region=ams --dry-run").1.contains("from 1000000 to 1999999")
    });
    fleet.insist("routers add 1000000 region=ams");
    fleet.insist("routers add 20 region=fra --config eu/admin.toml");
    for (command, is_in) in [("remove 20 --dry-run", true), ("add 20 region=ams", true), ("remove 20", false)]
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

/// Waits until that zone, which has the router, lists it in that state.
fn until_in_maintenance(fleet: &Fleet, zone: &str, vantage: u32, is_out: bool) {
    wait_for("the router's maintenance", || {
        let page = fleet.list(zone, "/v1/vantages");
        let row = page["vantages"].as_array().unwrap().iter().find(|row| row["vantage"] == vantage);
        row.is_some_and(|row| (row["state"] == "maintenance") == is_out)
    });
}

fn move_router_8_to_us_by_apply(fleet: &Fleet) {
    let rows = ["8,fra,eu,127.0.0.1,10.0.0.8,127.0.0.1:6343", "8,nyc,us,127.0.0.1,10.0.0.8,127.0.0.1:6344"];
    let roster = std::fs::read_to_string(fleet.path("roster.csv")).unwrap();
    fleet.write("roster.csv", &roster.replace(rows[0], rows[1]));
    fleet.run("init . --update --roster roster.csv", 0);
    fleet.insist("apply .");
}

#[test]
fn maintenance_follows_a_router_that_apply_moves_to_another_zone() {
    let fleet = Fleet::start();
    fleet.cut(0, 0, true);
    fleet.insist("maintenance start 1,8 --for 2h --config eu/admin.toml");
    move_router_8_to_us_by_apply(&fleet);
    until_in_maintenance(&fleet, US, 8, true);
    assert_eq!(column(&fleet.list(HUBS[1], "/v1/maintenance")["windows"], "vantages"), "1, 8");
}

#[test]
fn a_window_that_has_ended_stays_so_in_the_routers_new_zone_whatever_a_hubs_old_copy_says() {
    let fleet = Fleet::start();
    let windows = |at| column(&fleet.list(at, "/v1/maintenance")["windows"], "vantages");
    fleet.insist("maintenance start 8 --for 2h");
    wait_for("the window in the other zone", || windows(US) == "8");
    (0..2).for_each(|hub| fleet.cut(hub, 0, true));
    fleet.insist("maintenance end 8 --config eu/admin.toml");
    fleet.insist("routers remove 8 --config eu/admin.toml");
    fleet.insist("routers add 8 region=nyc --config us/admin.toml");
    fleet.cut(1, 0, false);
    until_in_maintenance(&fleet, US, 8, false);
    assert_eq!(
        [windows(EU), windows(US), column(&fleet.get(HUBS[0], "/v1/maintenance").1["windows"], "vantages")],
        [""; 3]
    );
}

#[test]
fn maintenance_follows_a_router_that_a_provisioner_moves_and_ends_in_all_zones() {
    let fleet = Fleet::start();
    let windows = || [EU, US].map(|zone| column(&fleet.list(zone, "/v1/maintenance")["windows"], "note"));
    fleet.run("token add . billing --role provisioner", 0);
    fleet.insist("apply .");
    fleet.insist("routers add 20 region=ams");
    fleet.insist("maintenance start 20 --for 2h --note card");
    fleet.insist("routers add 20 region=nyc --config tokens/billing.toml");
    until_in_maintenance(&fleet, US, 20, true);
    fleet.insist("maintenance end 20");
    wait_for("its end", || windows() == ["", ""]);
}

#[test]
fn a_move_that_misses_the_routers_old_zone_is_forwarded_and_one_that_misses_the_new_loses_nothing() {
    let fleet = Fleet::start();
    fleet.insist("routers add 20 region=nyc");
    HUBS.iter().for_each(|hub| _ = fleet.list(hub, "/v1/prefixes"));
    (0..2).for_each(|hub| fleet.cut(hub, 1, true));
    wait_for("its first half", || {
        fleet.attempt("routers add 20 region=ams").0 == 2 && homes(&fleet) == [true; 2]
    });
    fleet.cut(0, 1, false);
    wait_for("its second half", || homes(&fleet) == [true, false]);

    // The new zone passes the check, and then takes nothing.
    fleet.links[0][1].holds_moves.store(true, Ordering::Relaxed);
    thread::scope(|scope| {
        scope.spawn(|| {
            wait_for("the held move", || {
                fleet.post(HUBS[0], "routers", json!({"add": [{"vantage": 20, "region": "nyc"}]}));
                fleet.links[0][1].has_held.load(Ordering::Relaxed)
            })
        });
        wait_for("the held move", || fleet.links[0][1].has_held.load(Ordering::Relaxed));
        fleet.cut(0, 1, true);
    });
    assert_eq!(homes(&fleet), [true, false]);
}

#[test]
fn a_list_of_routers_says_so_if_a_zone_has_no_quorum() {
    let mut fleet = Fleet::start();
    ["us-s1", "us-s2"].into_iter().for_each(|server| fleet.kill(server));
    wait_for("word of that", || fleet.get(HUBS[0], "/v1/vantages").1["missed"] == json!(["us"]));
}

#[test]
fn maintenance_follows_a_router_that_moves_at_the_zones_own_servers() {
    let fleet = Fleet::start();
    fleet.insist("maintenance start 8 --for 2h");
    fleet.insist("routers remove 8 --config eu/admin.toml");
    fleet.insist("routers add 8 region=nyc --config us/admin.toml");
    until_in_maintenance(&fleet, US, 8, true);
}

#[test]
fn a_new_zone_keeps_a_router_of_its_roster_that_a_hub_once_removed_from_another() {
    let mut fleet = Fleet::start();
    fleet.insist("routers remove 13");
    let roster = std::fs::read_to_string(fleet.path("roster.csv")).unwrap();
    let rows = (13..=16).map(|k| format!("{k},jnb,za,127.0.0.1,10.0.0.{k},127.0.0.1:6345\n"));
    fleet.write("roster.csv", &(roster + &String::from_iter(rows)));
    fleet.run("init . --update --roster roster.csv", 0);
    fleet.start_servers("za");
    (0..2).for_each(|hub| fleet.start_hub(hub));
    // A round of forwarding brings prefixes, and then takes routers. So the second prefix comes after a whole round.
    let has_its_router_after_a_round = |nets: [&str; 2]| {
        for net in nets {
            let stamped = fleet
                .http
                .post(format!("{EU}/v1/admin/prefixes"))
                .header("floodwatch-row-stamp", 1_u64 << 62)
                .header("floodwatch-stamped-by", format!("Bearer {}", fleet.token));
            let request = stamped.bearer_auth(&fleet.token).json(&json!({"add": [{"prefix": net}]}));
            wait_for(net, || {
                _ = request.try_clone().unwrap().send();
                fleet.insist("prefixes list --config za/admin.toml").contains(net)
            });
        }
        fleet.insist("routers remove 13 --dry-run --config za/admin.toml").contains("removes")
    };
    assert!(has_its_router_after_a_round(["10.1.0.0/16", "10.2.0.0/16"]));
    fleet.insist("apply .");
    assert!(has_its_router_after_a_round(["10.3.0.0/16", "10.4.0.0/16"]));
}

#[test]
fn maintenance_in_two_zones_begins_in_neither_if_its_base_is_too_old_in_one() {
    let fleet = Fleet::start();
    let path = format!("maintenance?base={}", fleet.list(HUBS[0], "/v1/base")["base"].as_str().unwrap());
    fleet.insist("maintenance end 9");
    fleet.list(HUBS[0], "/v1/maintenance");
    let (status, refusal) = fleet.post(HUBS[0], &path, json!({"vantages": "1, 9", "for_s": 600}));
    assert_eq!((status, &refusal["code"]), (409, &json!("stale-base")));
    assert_eq!(fleet.list(EU, "/v1/maintenance")["windows"], json!([]));
}

#[test]
fn only_a_hub_stamps_a_change_ahead_of_the_time() {
    let fleet = Fleet::start();
    let ahead = fleet.list(EU, "/v1/orders")["now_ms"].as_u64().unwrap() + 86_400_000;
    let order = json!({"kind": "blackhole", "prefix": "10.7.0.1"});
    for (path, header, stamp, body) in [
        ("orders", "floodwatch-order-stamp", ahead, order.clone()),
        ("prefixes", "floodwatch-row-stamp", ahead << 20, json!({"add": [{"prefix": "10.1.0.0/16"}]})),
    ] {
        let request = fleet.http.post(format!("{EU}/v1/admin/{path}")).bearer_auth(&fleet.token).json(&body);
        let request = request.header(header, stamp).header("floodwatch-stamped-by", "Bearer unknown");
        assert_eq!(request.send().unwrap().status(), 400, "{path}");
    }
    let issued = eventually("a key", || {
        Some(fleet.post(HUBS[0], "orders/key", order.clone())).filter(|it| it.0 == 200)
    });
    let (_, rest) = issued.1["key"].as_str().unwrap().split_once('-').unwrap();
    let redated = json!({"kind": "blackhole", "prefix": "10.7.0.1", "key": format!("{ahead}-{rest}")});
    assert_eq!(fleet.post(HUBS[0], "orders", redated).0, 400);
}

#[test]
fn no_stamp_that_a_client_sends_to_a_zone_blocks_later_changes_at_a_hub() {
    let fleet = Fleet::start();
    let send = |path: &str, header: &str, stamp: u64, body: serde_json::Value| {
        let request = fleet.http.post(format!("{EU}/v1/admin/{path}")).header(header, stamp);
        // The admin token has the hubs' role too.
        let request = request.header("floodwatch-stamped-by", format!("Bearer {}", fleet.token));
        request.bearer_auth(&fleet.token).json(&body).send().unwrap().status().as_u16()
    };
    let row = json!({"add": [{"prefix": "10.1.0.0/16"}]});
    let order = json!({"kind": "blackhole", "prefix": "10.7.0.1"});
    assert_eq!(send("prefixes", "floodwatch-row-stamp", u64::MAX >> 1, row.clone()), 400);
    assert_eq!(send("orders", "floodwatch-order-stamp", (1 << 46) - 1, order), 400);
    wait_for("a stamp from the far future", || {
        send("prefixes", "floodwatch-row-stamp", 1 << 62, row.clone()) == 200
    });
    fleet.insist("prefixes remove 10.1.0.0/16");
}
