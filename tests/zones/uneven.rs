//! Hubs that reach different zones, or reach them at different times, and zones whose servers differ.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::verdict::Verdict;
use floodwatch_store::SavedVersions;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::fleet::{EU, Fleet, HUBS, US, column};
use crate::support::{eventually, wait_for};

fn row(customer: &str) -> Value {
    json!({"add": [{"prefix": "192.0.2.0/24", "customer": customer}]})
}

#[test]
fn changes_of_one_row_that_cross_leave_the_zones_alike() {
    let fleet = Fleet::start();
    (0..2).for_each(|hub| fleet.links[hub][1 - hub].is_far.store(true, Ordering::Relaxed));
    let change = |hub: usize, body: Value| {
        wait_for("the change", || fleet.post(HUBS[hub], "prefixes", body.clone()).0 == 200)
    };
    for other in [row("b"), json!({"remove": ["192.0.2.0/24"]}), row("c")] {
        change(0, row("old"));
        thread::scope(|scope| {
            scope.spawn(|| change(0, row("a")));
            change(1, other);
        });
        let [eu, us] = [EU, US].map(|zone| column(&fleet.list(zone, "/v1/prefixes")["prefixes"], "customer"));
        assert_eq!(eu, us);
    }
}

#[test]
fn a_prefix_list_says_so_if_a_zone_has_other_terms_or_no_quorum() {
    let mut fleet = Fleet::start();
    for (zone, customer) in [(EU, "a"), (US, "b")] {
        wait_for("the change", || fleet.post(zone, "prefixes", row(customer)).0 == 200);
    }
    let page = eventually("a word of the difference", || {
        Some(fleet.get(HUBS[0], "/v1/prefixes").1).filter(|page| page["missed"] == json!(["us"]))
    });
    // So it is for a reader that had the same revision before a zone was removed.
    let other = fleet.list(US, "/v1/prefixes")["digest"].as_str().unwrap().to_owned();
    let path = format!("/v1/prefixes?after={}&since={other}", page["revision"]);
    wait_for("the list", || fleet.get(HUBS[0], &path).1["prefixes"].is_array());

    ["us-s1", "us-s2"].into_iter().for_each(|server| fleet.kill(server));
    assert!(fleet.run("prefixes list --config us/reader.toml", 2).contains("503"));
    assert!(fleet.insist("prefixes list").contains("no server can vouch"));
}

#[test]
fn a_hub_with_an_old_roster_drops_no_removal_and_lists_no_removed_prefix() {
    let fleet = Fleet::start();
    let homes = |wanted: [bool; 2]| {
        let has = |zone| column(&fleet.list(zone, "/v1/vantages")["vantages"], "vantage").contains("20");
        wait_for("the router's place", || [EU, US].map(has) == wanted);
    };
    fleet.cut(0, 1, true);
    for (command, after) in [("add 20 region=sfo zone=us", [false, true]), ("remove 20", [false; 2])] {
        fleet.insist(&format!("routers {command}"));
        homes(after);
    }
    fleet.insist("routers add 20 region=sfo zone=us");
    fleet.insist("routers add 20 region=par zone=eu");
    homes([true, false]);
    fleet.insist("prefixes remove 198.51.100.0/24");
    wait_for("the other hub's list", || !fleet.insist("prefixes list").contains("198.51.100.0"));
}

#[test]
fn commands_take_each_zone_from_the_hub_that_reaches_it() {
    let fleet = Fleet::start();
    (0..2).for_each(|hub| fleet.cut(hub, 1 - hub, true));
    let victims = ["203.0.113.1", "203.0.113.2"];
    fleet.flood("ams", victims[0]);
    fleet.flood("nyc", victims[1]);
    for hub in HUBS {
        wait_for("the attack", || {
            fleet.get(hub, "/v1/attacks?open=true").1["attacks"][0]["victim"].is_string()
        });
    }
    let has_both = |command| {
        let text = fleet.insist(command);
        victims.iter().all(|victim| text.contains(victim))
    };
    assert!(has_both("history"));
    wait_for("both attacks", || has_both("attacks") && has_both("attacks --all"));

    // Both hubs give an order one rank, and so one key.
    let text = fleet.run("divert 203.0.113.0/24", 2);
    let keys = Vec::from_iter(text.split("with the key ").skip(1).map(|rest| rest.split(':').next()));
    assert!(keys.len() == 2 && keys[0] == keys[1], "{text}");
}

#[test]
fn a_change_passes_a_server_that_stands_still() {
    let fleet = Fleet::start();
    fleet.freeze("us-s0");
    wait_for("the change", || fleet.post(HUBS[0], "prefixes", row("a")).0 == 200);
}

#[test]
fn a_chart_comes_from_a_server_that_has_it() {
    let mut fleet = Fleet::start();
    fleet.kill("us-s0");
    fleet.flood("nyc", "203.0.113.1");
    fleet.until_reading(HUBS[0], "clear clear attack");
    let id = fleet.list(HUBS[0], "/v1/attacks")["attacks"][0]["id"].clone();
    let path = format!("/v1/attacks/{}/sizes", id.as_str().unwrap());
    let has_chart = |fleet: &Fleet| fleet.list(HUBS[0], &path)["pps"] != json!([]);
    wait_for("a chart", || has_chart(&fleet));
    fleet.calm();
    fleet.until_reading(HUBS[0], "clear clear clear");
    fleet.spawn("us-s0", "server --config us/server-s0.toml");
    fleet.until_reading(US, "clear");
    // The hub then knows that the server is back.
    (0..3).for_each(|_| _ = fleet.list(HUBS[0], "/v1/history"));
    wait_for("the chart again", || has_chart(&fleet));
}

#[test]
fn a_release_that_is_sent_again_keeps_the_length_and_the_attacks_of_its_first_try() {
    let fleet = Fleet::start();
    // The second hub never copies the first try.
    fleet.cut(1, 0, true);
    for (hub, victim) in HUBS.into_iter().zip(["203.0.113.1", "203.0.113.2"]) {
        fleet.flood("nyc", victim);
        wait_for("the attack", || {
            column(&fleet.list(US, "/v1/attacks")["attacks"], "victim").contains(victim)
        });
        fleet.cut(0, 1, true);
        let first = json!({"kind": "release", "prefix": victim, "for_s": 900});
        let key = fleet.post(HUBS[0], "orders", first).1["resend_key"].clone();
        fleet.cut(0, 1, false);
        let again = json!({"kind": "release", "prefix": victim, "key": key});
        wait_for("the second try", || {
            fleet.post(hub, "orders", again.clone());
            column(&fleet.list(US, "/v1/orders")["orders"], "prefix").contains(victim)
        });
        let order = fleet.list(US, "/v1/orders")["orders"].as_array().unwrap().last().unwrap().clone();
        let [given, end] = ["given_ms", "expires_ms"].map(|field| order[field].as_u64().unwrap());
        assert!(end - given < 1_000_000 && order["up_to"]["nyc"].as_u64() > Some(0), "{order}");
    }
}

#[test]
fn a_release_that_is_sent_again_covers_only_the_attacks_that_were_named_at_its_first_try() {
    let mut fleet = Fleet::start();
    fleet.kill("us-s");
    fleet.flood("nyc", "203.0.113.1");
    thread::sleep(Duration::from_secs(2));
    fleet.start_servers("us");
    fleet.until_reading(US, "attack");
    let attack = fleet.list(US, "/v1/attacks?open=true")["attacks"][0].clone();
    let id: AttackId = serde_json::from_value(attack["id"].clone()).unwrap();
    let verdict: Verdict =
        serde_json::from_value(fleet.history(US, "nyc").remove(id.seq as usize - 1)).unwrap();
    let (began, named) = (attack["began_ms"].as_u64().unwrap(), verdict.epoch.start().0);
    for (first_try, covers) in [(began - 2000, false), (named - 200, false), (named, true)] {
        let order = json!({"kind": "release", "prefix": "203.0.113.1", "for_s": 900});
        let given: Value = eventually("the order", || {
            let request =
                fleet.http.post(format!("{US}/v1/admin/orders")).bearer_auth(&fleet.token).json(&order);
            request
                .header("floodwatch-order-expires", first_try + 900_000)
                .send()
                .ok()?
                .error_for_status()
                .ok()?
                .json()
                .ok()
        });
        assert_eq!(given["up_to"]["nyc"].as_u64() >= Some(id.seq), covers, "{given}");
    }
}

#[test]
fn a_change_that_is_still_being_checked_does_not_undo_a_later_one() {
    let fleet = Fleet::start();
    fleet.links[0].iter().for_each(|link| link.is_far.store(true, Ordering::Relaxed));
    let has = |zone| column(&fleet.list(zone, "/v1/prefixes")["prefixes"], "prefix").contains("192.0.2.0");
    let add = |base| wait_for("the row", || fleet.post(base, "prefixes", row("a")).0 == 200);
    add(HUBS[1]);
    let hold = |is_held| fleet.links[0].iter().for_each(|link| link.is_cut.store(is_held, Ordering::Relaxed));
    thread::scope(|scope| {
        let remove = || fleet.post(HUBS[0], "prefixes", json!({"remove": ["192.0.2.0/24"]}));
        let mut removal = scope.spawn(remove);
        wait_for("the removal", || {
            let (has_answered, is_gone) = (removal.is_finished(), !has(EU) && !has(US));
            if has_answered && !is_gone {
                removal = scope.spawn(remove);
            }
            is_gone
        });
        hold(true);
        add(HUBS[1]);
        hold(false);
    });
    assert!(has(EU) && has(US));
}

/// As behind a proxy, the first connection stays open.
#[test]
fn a_change_that_its_hub_has_held_up_does_not_undo_a_later_one() {
    let fleet = Fleet::start();
    let change =
        |body: Value| wait_for("the change", || fleet.post(HUBS[1], "prefixes", body.clone()).0 == 200);
    change(row("old"));
    let link = &fleet.links[0][1];
    link.holds_changes.store(true, Ordering::Relaxed);
    thread::scope(|scope| {
        let is_held = || link.has_held.load(Ordering::Relaxed);
        let remove = || fleet.post(HUBS[0], "prefixes", json!({"remove": ["192.0.2.0/24"]}));
        scope.spawn(move || {
            while !is_held() {
                remove();
            }
        });
        wait_for("the hub to read the removal", is_held);
        thread::sleep(Duration::from_secs(1));
        change(row("new"));
        link.holds_changes.store(false, Ordering::Relaxed);
    });
    for zone in [EU, US] {
        assert!(column(&fleet.list(zone, "/v1/prefixes")["prefixes"], "customer").contains("new"));
    }
}

/// The collector is frozen, with the flood's run still open.
fn fleet_with_a_kept_flood_on_a_removed_prefix() -> Fleet {
    let mut fleet = Fleet::start();
    fleet.kill("us-s");
    fleet.flood("nyc", "203.0.113.1");
    thread::sleep(Duration::from_secs(4));
    fleet.calm();
    fleet.freeze("us-collector");
    fleet.start_servers("us");
    fleet.list(US, "/v1/prefixes");
    wait_for("the removal", || fleet.post(US, "prefixes", json!({"remove": ["203.0.113.0/24"]})).0 == 200);
    for server in 0..3 {
        let data = fleet.path(&format!("us/data/s{server}"));
        wait_for("the saved list", || {
            SavedVersions::peek(&data).is_some_and(|it| it.in_force().prefixes.len() == 1)
        });
    }
    fleet
}

#[test]
fn a_kept_flood_outlasts_the_removal_of_its_prefix_and_a_restart_of_the_servers() {
    let mut fleet = fleet_with_a_kept_flood_on_a_removed_prefix();
    fleet.start_servers("us");
    fleet.signal("us-collector", Signal::SIGCONT);
    wait_for("the attack", || column(&fleet.list(US, "/v1/attacks")["attacks"], "customer") == "acme");
}

#[test]
fn also_if_the_collector_hears_of_the_removal_before_the_servers_have_a_quorum() {
    let mut fleet = fleet_with_a_kept_flood_on_a_removed_prefix();
    fleet.kill("us-s");
    fleet.spawn("us-s0", "server --config us/server-s0.toml");
    fleet.signal("us-collector", Signal::SIGCONT);
    thread::sleep(Duration::from_secs(4));
    fleet.start_servers("us");
    wait_for("the attack", || column(&fleet.list(US, "/v1/attacks")["attacks"], "customer") == "acme");
}

#[test]
fn a_hub_waits_for_the_long_list_of_an_attacks_routes_while_its_zone_answers() {
    let fleet = Fleet::start();
    fleet.flood("nyc", "203.0.113.1");
    let attack = eventually("the attack", || {
        fleet.list(HUBS[0], "/v1/attacks")["attacks"][0]["id"].as_str().map(String::from)
    });
    wait_for("a whole answer that took long", || {
        fleet.link_to_us.is_slow.store(true, Ordering::Relaxed);
        thread::scope(|scope| {
            let answer = scope.spawn(|| fleet.get(HUBS[0], &format!("/v1/diversions?attack={attack}")));
            thread::sleep(Duration::from_secs(3));
            fleet.link_to_us.is_slow.store(false, Ordering::Relaxed);
            matches!(answer.join().unwrap(), (200, page) if page["missed"].is_null())
        })
    });
}

#[test]
fn a_file_that_fits_one_request_goes_through_a_hub_though_its_rows_are_longer_as_json() {
    let (fleet, customer) = (Fleet::start(), "c".repeat(60));
    let rows = (0..70_000)
        .map(|k| format!("10.{}.{}.{}/32,{customer},9000,90000000\n", k >> 16, k >> 8 & 255, k & 255));
    let text = format!("prefix,customer,floor_pps,floor_bps\n{}", String::from_iter(rows));
    wait_for("the check", || {
        let request =
            fleet.http.post(format!("{}/v1/admin/prefixes?dry_run=true", HUBS[0])).bearer_auth(&fleet.token);
        let answer = request.header("content-type", "text/csv").body(text.clone()).send().unwrap();
        assert!(!answer.status().is_client_error(), "{}", answer.text().unwrap());
        answer.status() == 200
    });
}
