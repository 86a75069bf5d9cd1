//! A running deployment is split into zones, a zone's members change, and a reader goes between hubs and a zone.

use std::fs::{self, File};

use floodwatch_config::{ClusterFile, parse_toml, read_toml, write_toml};
use serde_json::Value;

use crate::administration::start_controller_of;
use crate::fleet::{EU, Fleet, HUBS, US, column};
use crate::support::{Process, floodwatch, wait_for};

#[test]
fn a_deployment_is_split_in_mid_flood_and_its_region_goes_on_where_it_was() {
    let mut fleet = Fleet::init("old", "#zone");
    fleet.start_servers("old");
    [6343, 6344].into_iter().for_each(|port| fleet.start_collector("old", port));
    fleet.until_reading(EU, "clear clear clear");
    fleet.flood("nyc", "203.0.113.1");
    fleet.until_reading(EU, "clear clear attack");
    fleet.calm();

    fleet.run("init . --adopt eu=old", 0);
    fleet.insist("apply eu --config eu/admin.toml");
    (0..2).for_each(|hub| fleet.start_hub(hub));
    fleet.until_reading(HUBS[1], "clear clear clear");
    let mut cursor = fleet.list(EU, "/v1/attacks")["cursor"].as_str().unwrap().to_owned();
    let read = fleet.history(EU, "nyc").len();
    start_controller_of(&mut fleet, "eu");
    fleet.flood("nyc", "203.0.113.2");
    let routes = |fleet: &Fleet, base| column(&fleet.list(base, "/v1/diversions")["diversions"], "prefix");
    wait_for("the diversion", || routes(&fleet, EU) == "203.0.113.0/24");
    let (past, attacks) = (fleet.history(EU, "nyc"), column(&fleet.list(EU, "/v1/attacks")["attacks"], "id"));

    fleet
        .write("roster.csv", &fs::read_to_string(fleet.path("roster.csv")).unwrap().replace("#zone", "zone"));
    fleet.run("init . --update --roster roster.csv", 0);
    fleet.run("apply .", 2);
    fleet.start_servers("us");
    start_controller_of(&mut fleet, "us");
    (0..2).for_each(|hub| fleet.start_hub(hub));
    wait_for("the history's copy", || fleet.run("apply .", 2).contains("does not hear the routers of nyc"));
    [EU, HUBS[0]].iter().for_each(|base| fleet.until_reading(base, "clear clear attack"));
    fleet.until_reading(US, "unknown");

    fleet.start_collector("us", 6344);
    fleet.insist("apply .");
    fleet.until_reading(US, "attack");
    fleet.until_reading(EU, "clear clear");
    wait_for("the new zone's diversion", || routes(&fleet, US) == "203.0.113.0/24");
    assert_eq!(column(&fleet.list(EU, "/v1/attacks?open=true")["attacks"], "victim"), "");
    assert_eq!(column(&fleet.list(HUBS[1], "/v1/attacks?open=true")["attacks"], "victim"), "203.0.113.2/32");
    fleet.start_servers("us");
    fleet.calm();
    let streamed = fleet.follow(HUBS[1], &mut cursor, "clear clear clear");
    for base in [US, HUBS[0], HUBS[1]] {
        let history = fleet.history(base, "nyc");
        assert!(history.len() > past.len() && history.starts_with(&past) && history[read..] == streamed);
        let listed = &fleet.list(base, "/v1/attacks")["attacks"];
        assert_eq!(column(listed, "id"), attacks, "{listed}");
    }
    assert_eq!(
        fleet.get(EU, &format!("/v1/regions/nyc/verdicts?after={}", read + streamed.len() - 1)).0,
        503
    );
}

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
