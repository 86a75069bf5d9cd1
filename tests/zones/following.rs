//! A zone's members change, and a reader goes between hubs and a zone.

use std::fs::{self, File};

use floodwatch_config::{ClusterFile, parse_toml, read_toml, write_toml};
use serde_json::Value;

use crate::fleet::{EU, Fleet, HUBS, US, column};
use crate::support::{Process, floodwatch, wait_for};

#[test]
fn the_hubs_follow_a_zone_to_its_new_members_with_no_new_file() {
    let mut fleet = Fleet::start();
    let revise = |fleet: &Fleet, edit: &dyn Fn(&mut ClusterFile)| {
        let mut file = read_toml(&fleet.path("eu/cluster.toml")).unwrap();
        edit(&mut file);
        write_toml(&fleet.path("eu/cluster.toml"), &file).unwrap();
        fleet.run("init eu --update", 0);
    };
    revise(&fleet, &|file| {
        let addresses = "reports = '127.0.0.1:7430'\napi = 'http://127.0.0.1:7431'\npeer = '127.0.0.1:7432'";
        file.servers.push(parse_toml(&format!("name = 's3'\nmember = true\n{addresses}")).unwrap());
    });
    fleet.spawn("successor", "server --config eu/server-s3.toml");
    fleet.insist("apply .");
    for _ in 0..3 {
        revise(&fleet, &|file| drop(file.servers.remove(0)));
        fleet.insist("apply .");
    }
    fleet.kill("eu-s");
    fleet.start_hub(1);
    fleet.flood("ams", "203.0.113.1");
    HUBS.iter().for_each(|hub| fleet.until_reading(hub, "attack clear clear"));
}

#[test]
fn watch_goes_from_a_hub_to_a_zone_and_back_and_prints_each_verdict_once() {
    let mut fleet = Fleet::start();
    let (path, command) =
        (fleet.path("watch.log"), format!("watch --json --server {} --server {US}", HUBS[0]));
    let _watch = Process::start(floodwatch(fleet.path("."), &command).stdout(File::create(&path).unwrap()));
    let events =
        || Vec::from_iter(fs::read_to_string(&path).unwrap().lines().flat_map(serde_json::from_str::<Value>));
    let until = |region: &str, status: &str| {
        let last = || events().into_iter().rfind(|it| it["event"] == "status" && it["region"] == region);
        wait_for(status, || last().is_some_and(|last| last["status"] == status));
    };
    until("ams", "clear");
    fleet.kill("h0");
    fleet.flood("ams", "203.0.113.1");
    fleet.flood("nyc", "203.0.113.2");
    until("nyc", "attack");
    fleet.until_reading(EU, "attack clear");
    fleet.calm();
    until("nyc", "clear");
    until("ams", "unknown");
    fleet.start_hub(0);
    for region in ["ams", "nyc"] {
        fleet.until_reading(HUBS[0], "clear clear clear");
        let printed = || events().into_iter().filter(|it| it["event"] == "verdict" && it["region"] == region);
        let recorded = column(&fleet.history(HUBS[0], region).into(), "seq");
        wait_for("every verdict", || column(&printed().collect(), "seq") == recorded);
    }
    assert!(events().iter().all(|it| it["event"] == "status" || it["event"] == "verdict"));
}

#[test]
fn the_server_that_the_hubs_ask_first_is_replaced_through_them() {
    let mut fleet = Fleet::start();
    let file = std::fs::read_to_string(fleet.path("eu/cluster.toml")).unwrap();
    fleet.write("eu/cluster.toml", &file.replace("\"s0\"", "\"s3\"").replace(":740", ":743"));
    fleet.run("init . --update", 0);
    fleet.spawn("successor", "server --config eu/server-s3.toml");
    assert!(fleet.insist("apply .").contains("members are s1, s2, s3"));
}

#[test]
fn a_hub_refuses_an_old_cursor_of_another_history_as_the_zone_does() {
    let fleet = Fleet::start();
    let cursor = fleet.list(US, "/v1/attacks")["cursor"].as_str().unwrap().to_owned();
    // More slots than a feed keeps.
    for k in 0..300 {
        let order = serde_json::json!({"kind": "release", "prefix": format!("10.7.9.{}/32", k % 200)});
        wait_for("an order", || fleet.post(US, "orders", order.clone()).0 == 200);
    }
    let (place, history) = cursor.rsplit_once('.').unwrap();
    let history = u32::from_str_radix(history.trim_end_matches('~'), 16).unwrap();
    let rewritten = format!("{place}.{:08x}~", !history);
    let status = |base: &str, id: &str| {
        let request = fleet.http.get(format!("{base}/v1/stream")).header("Last-Event-ID", id);
        request.send().unwrap().status().as_u16()
    };
    for base in [US, HUBS[0]] {
        wait_for("the refusal", || status(base, &rewritten) == 409);
        wait_for("the true cursor to resume", || status(base, &cursor) == 200);
    }
}
