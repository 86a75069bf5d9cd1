//! A hub whose copy of a zone is older than what its callers know.

use std::fs;
use std::sync::atomic::Ordering;

use floodwatch_config::ClientFile;
use serde_json::json;

use crate::administration::start_controller_of;
use crate::fleet::{EU, Fleet, HUBS, US, column};
use crate::support::{eventually, wait_for};

fn routes(fleet: &Fleet) -> String {
    column(&fleet.list(EU, "/v1/diversions")["diversions"], "prefix")
}

/// The first hub misses the `end` of the route's cause. Then the controller restarts, and only that hub answers.
fn route_stays_withdrawn(begin: impl Fn(&Fleet), end: impl Fn(&Fleet)) {
    let mut fleet = Fleet::start();
    start_controller_of(&mut fleet, ".");
    begin(&fleet);
    wait_for("the route", || routes(&fleet) == "203.0.113.0/24");
    fleet.list(HUBS[0], "/v1/history");
    fleet.cut(0, 1, true);
    end(&fleet);
    wait_for("its withdrawal", || routes(&fleet).is_empty());
    fleet.insist("divert 198.51.100.0/25 --json --config eu/admin.toml");
    wait_for("all that to be saved", || {
        fs::read_to_string(fleet.path("controller/state.jsonl")).unwrap().contains("198.51.100.0/25")
    });
    fleet.kill("h1");
    start_controller_of(&mut fleet, ".");
    // A whole flood takes longer than the controller waits for the end of an attack that has no size.
    fleet.flood("ams", "198.51.100.200");
    wait_for("the other zone's route", || routes(&fleet).contains("198.51.100.0/24"));
    fleet.calm();
    wait_for("its end", || !routes(&fleet).contains("198.51.100.0/24"));
    assert_eq!(routes(&fleet), "198.51.100.0/25");

    begin(&fleet);
    fleet.cut(0, 1, false);
    wait_for("the zone's news", || routes(&fleet).contains("203.0.113.0/24"));
}

#[test]
fn a_restarted_controller_takes_up_no_attack_that_it_has_seen_end() {
    route_stays_withdrawn(|fleet| fleet.flood("nyc", "203.0.113.1"), Fleet::calm);
}

#[test]
fn a_restarted_controller_takes_up_no_order_that_it_has_seen_released() {
    let give = |fleet: &Fleet, order| {
        _ = fleet.insist(&format!("{order} 203.0.113.0/24 --json --config us/admin.toml"))
    };
    route_stays_withdrawn(
        |fleet| give(fleet, "divert"),
        |fleet| {
            give(fleet, "release --for 1s");
            wait_for("the release to run out", || {
                fleet.list(HUBS[1], "/v1/orders?all=true")["orders"][1]["zones"].is_null()
            });
        },
    );
}

#[test]
fn a_hub_that_has_heard_no_zones_time_dates_no_order() {
    let mut fleet = Fleet::start();
    let resend_key = |fleet: &Fleet| {
        (0..2).for_each(|zone| fleet.cut(0, zone, true));
        fleet.post(HUBS[0], "orders", json!({"kind": "pause", "key": "k"})).1["resend_key"].clone()
    };
    assert!(resend_key(&fleet).is_string());
    fleet.start_hub(0);
    wait_for("the other hub's time", || resend_key(&fleet).is_string());
    fleet.kill("h1");
    fleet.start_hub(0);
    assert!(resend_key(&fleet).is_null());
}

#[test]
fn only_fresh_copies_say_that_there_is_no_such_region() {
    let fleet = Fleet::start();
    let paths = ["/v1/attacks/sfo-2-1", "/v1/regions/sfo/verdicts", "/v1/attacks?region=sfo"];
    paths.iter().for_each(|path| wait_for(path, || fleet.get(HUBS[0], path).0 == 404));
    fleet.cut(0, 1, true);
    assert_eq!(paths.map(|path| fleet.get(HUBS[0], path).0), [503; 3]);
}

#[test]
fn a_new_token_works_at_the_hubs_once_it_is_applied() {
    let fleet = Fleet::start();
    fleet.links.iter().flatten().for_each(|link| link.is_far.store(true, Ordering::Relaxed));
    for name in ["alice", "bob", "carol", "dave"] {
        fleet.run(&format!("token add . {name} --role operator"), 0);
        let token = ClientFile::load(&fleet.path(&format!("tokens/{name}.toml"))).unwrap().token.unwrap();
        ["eu", "us"]
            .iter()
            .for_each(|zone| _ = fleet.insist(&format!("apply {zone} --config {zone}/admin.toml")));
        let request = fleet.http.post(format!("{}/v1/admin/orders", HUBS[1])).bearer_auth(token.expose());
        assert_ne!(request.body("{}").send().unwrap().status(), 401);
    }
}

#[test]
fn a_zone_takes_the_cursor_of_a_hub_that_had_no_copy_of_it() {
    let mut fleet = Fleet::start();
    fleet.flood("nyc", "203.0.113.1");
    fleet.until_reading(US, "attack");
    fleet.kill("h0");
    fleet.cut_us(true);
    fleet.until_reading(HUBS[1], "clear clear unknown");
    fs::remove_dir_all(fleet.path("data/h0")).unwrap();
    fleet.start_hub(0);
    let mut cursor = String::new();
    fleet.follow(HUBS[0], &mut cursor, "clear clear unknown");
    fleet.calm();
    fleet.until_reading(US, "clear");
    let (missed, all) = (fleet.follow(US, &mut cursor, "clear"), fleet.history(US, "nyc"));
    assert!(!missed.is_empty() && all.ends_with(&missed), "{missed:?}");
    assert!(missed.iter().all(|verdict| verdict["began"][0].is_null()), "{missed:?}");
}

#[test]
fn a_hub_learns_of_an_orders_first_try_from_the_other() {
    let fleet = Fleet::start();
    (0..2).for_each(|hub| fleet.cut(hub, 1 - hub, true));
    wait_for("the other hub", || fleet.get(HUBS[1], "/v1/cluster").1["servers"][0]["reachable"] == true);
    for (hub, zone, kind) in [(0, EU, "blackhole"), (1, US, "release"), (1, US, "blackhole")] {
        wait_for(kind, || {
            fleet.post(HUBS[hub], "orders", json!({"kind": kind, "prefix": "203.0.113.1", "key": "k"}));
            column(&fleet.list(zone, "/v1/orders?all=true")["orders"], "kind").contains(kind)
        });
    }
    assert_eq!(column(&fleet.list(US, "/v1/orders")["orders"], "kind"), "release");
}

#[test]
fn an_order_has_one_rank_in_all_zones_though_no_hub_has_a_fresh_copy_of_one() {
    let mut fleet = Fleet::start();
    let stamp = fleet.list(US, "/v1/orders")["now_ms"].as_u64().unwrap() + 3_600_000;
    fleet.kill("h1");
    fleet.link_to_us.is_uncopied.store(true, Ordering::Relaxed);
    fleet.start_hub(0);
    // Each try is on a host of its own, since one that has missed the zone cannot know of that stamp.
    let mut hosts = (1..).map(|host| format!("10.7.{}.{}", host / 256, host % 256));
    wait_for("a release that ends the blackhole in both zones", || {
        let host = hosts.next();
        let blackhole = |zone| {
            let order = json!({"kind": "blackhole", "prefix": host, "key": "k", "for_s": 30});
            let request =
                fleet.http.post(format!("{zone}/v1/admin/orders")).bearer_auth(&fleet.token).json(&order);
            request
                .header("floodwatch-order-stamp", stamp)
                .header("floodwatch-stamped-by", format!("Bearer {}", fleet.token))
                .send()
                .unwrap()
                .json::<serde_json::Value>()
                .unwrap()
        };
        blackhole(US);
        let is_released = fleet.post(HUBS[0], "orders", json!({"kind": "release", "prefix": host})).0 == 200
            && blackhole(US)["ended_by"].is_u64();
        let late = || eventually("the order", || Some(blackhole(EU)).filter(|it| it["id"].is_u64()));
        assert!(!is_released || late()["ended_by"].is_u64(), "the zones rank them differently");
        is_released
    });
}
