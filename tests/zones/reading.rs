//! What readers get from the hubs, through a cut, a lost hub and a lost zone.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use serde_json::{Value, json};

use crate::fleet::{Fleet, HUBS, US, column};
use crate::support::{eventually, floodwatch, wait_for};

const REGIONS: [&str; 3] = ["ams", "fra", "nyc"];

fn of_region(verdicts: &[Value], region: &str) -> Vec<Value> {
    verdicts.iter().filter(|verdict| verdict["region"] == region).cloned().collect()
}

/// Pages of one, so that each step crosses from one zone to another if the order does.
fn page_through(fleet: &Fleet, query: &str) -> String {
    let (mut ids, mut before) = (Vec::new(), String::new());
    loop {
        let page = fleet.list(HUBS[0], &format!("/v1/attacks?{query}&limit=1{before}"));
        ids.extend(column(&page["attacks"], "id").split_whitespace().map(String::from));
        let Some(next) = page["next"].as_str() else { return ids.join(" ") };
        before = format!("&before={next}");
    }
}

#[test]
fn a_zone_that_is_cut_off_goes_on_and_a_reader_that_moves_misses_nothing() {
    let mut fleet = Fleet::start();
    let mut cursor = fleet.list(HUBS[0], "/v1/attacks?open=true")["cursor"].as_str().unwrap().to_owned();
    fleet.flood("nyc", "203.0.113.1");
    let mut seen = fleet.follow(HUBS[0], &mut cursor, "clear clear attack");
    wait_for("its size", || {
        fleet.list(HUBS[1], "/v1/attacks?open=true")["attacks"][0]["pps"].as_u64() > Some(0)
    });

    assert_eq!(column(&fleet.list(HUBS[1], "/v1/growth")["attacks"], "victim"), "203.0.113.1/32");
    let customer = &fleet.list(HUBS[1], "/v1/customers?attacked=true")["customers"][0];
    assert!(
        customer["attacks"] == 1
            && customer["unmitigated"] == 1
            && customer["reported_bps"].as_u64() > Some(0)
    );
    assert_eq!(fleet.get(HUBS[1], "/v1/customers").0, 400);
    let protection = &fleet.list(HUBS[1], "/v1/diversions?protection=true")["protection"];
    assert!(protection.as_object().unwrap().values().eq(["none"]), "{protection}");
    assert_eq!(fleet.get(HUBS[1], "/v1/diversions?protection=true&order=1").0, 400);

    fleet.cut_us(true);
    fleet.flood("ams", "203.0.113.2");
    seen.extend(fleet.follow(HUBS[1], &mut cursor, "attack clear unknown"));
    fleet.until_reading(HUBS[0], "attack clear unknown");
    fleet.flood("nyc", "203.0.113.3");
    wait_for("the zone's own reader", || {
        column(&fleet.list(US, "/v1/attacks?open=true")["attacks"], "region") == "nyc nyc"
    });
    let (status, page) = fleet.get(HUBS[0], "/v1/attacks?open=true");
    assert_eq!((status, column(&page["attacks"], "victim")), (200, "203.0.113.2/32 203.0.113.1/32".into()));
    assert!(page["incomplete"] == true && page["missed"].as_array().unwrap().contains(&json!("us")));
    assert_eq!(fleet.get(HUBS[0], "/v1/regions").1["regions"][2]["alarm_open"], true);
    assert_eq!(fleet.get(HUBS[0], "/v1/regions/nyc/verdicts?after=99").0, 503);
    assert_eq!(fleet.get(HUBS[0], "/v1/attacks/nyc-99-1").0, 503);
    assert_eq!(
        column(&fleet.get(HUBS[0], "/v1/vantages?region=nyc").1["vantages"], "state"),
        ["silent"; 4].join(" ")
    );
    assert!(
        fleet.run("history nyc", 2).contains("203.0.113.1")
            && fleet.run("attacks", 0).contains("cannot reach")
    );
    fleet.insist("history ams");

    // The reader goes to the zone itself, and comes back to a hub that has lost its disk.
    fleet.calm();
    seen.extend(fleet.follow(US, &mut cursor, "clear"));
    fleet.kill("h1");
    fs::remove_dir_all(fleet.path("data/h1")).unwrap();
    fleet.start_hub(1);
    seen.extend(fleet.follow(HUBS[1], &mut cursor, "clear clear unknown"));
    fleet.flood("fra", "203.0.113.4");
    fleet.cut_us(false);
    seen.extend(fleet.follow(HUBS[1], &mut cursor, "clear attack clear"));
    fleet.calm();
    seen.extend(fleet.follow(HUBS[0], &mut cursor, "clear clear clear"));
    for region in REGIONS {
        let history = fleet.history(HUBS[0], region);
        assert!(history.len() >= 3 && history[1..] == of_region(&seen, region), "{region}: {seen:?}");
        assert_eq!(history, fleet.history(HUBS[1], region));
    }
    assert_eq!(fleet.history(HUBS[0], "nyc"), fleet.history(US, "nyc"));

    let all = fleet.list(HUBS[0], "/v1/attacks")["attacks"].clone();
    assert_eq!(column(&all, "region"), "fra nyc ams nyc");
    assert_eq!(page_through(&fleet, "customer=acme"), column(&all, "id"));
    assert_eq!(page_through(&fleet, "prefix=203.0.113.2/31").split(' ').count(), 2);
    for command in
        ["status", "vantages", "unconfirmed", "diversions", "changes", "prefixes list", "maintenance list"]
    {
        fleet.insist(command);
    }
    let id = all[1]["id"].as_str().unwrap();
    assert_eq!(
        fleet.list(HUBS[1], &format!("/v1/attacks/{id}")),
        fleet.list(US, &format!("/v1/attacks/{id}"))
    );
    for path in ["/v1/coverage", "/v1/regions/nyc", "/openapi.json", &format!("/v1/attacks/{id}/sizes")] {
        assert!(fleet.list(HUBS[0], path).is_object(), "{path}");
    }
    wait_for("the metrics", || fleet.metrics(HUBS[0]).contains("floodwatch_zone_up{zone=\"us\"} 1"));
}

#[test]
fn an_empty_hub_copies_past_a_slot_that_every_server_has_lost() {
    let mut fleet = Fleet::start();
    let index = fleet.path("us/data/s0/log/index");
    for (region, victim) in [("nyc", "203.0.113.1"), ("ams", "203.0.113.2"), ("nyc", "203.0.113.3")] {
        fleet.flood(region, victim);
        wait_for(victim, || {
            column(&fleet.list(HUBS[0], "/v1/attacks")["attacks"], "victim").contains(victim)
        });
        // Once the index is saved, the next write lets the journal forget the first verdict.
        let shown = SystemTime::now();
        wait_for("the upkeep", || {
            region != "ams" || fs::metadata(&index).is_ok_and(|it| it.modified().unwrap() > shown)
        });
    }
    fleet.kill("h");
    fleet.calm();
    fleet.until_reading(US, "clear");
    let verdicts = fleet.history(US, "nyc").len();
    fleet.kill("us-s");
    let path = fleet.path("us/data/s0/log/slots");
    // A record begins with its region, its `seq`, and an epoch of several bytes.
    let is_record = |start: &[u8]| start[..5] == *b"\x03nyc\x02" && start[5] >= 0x80;
    let record = fs::read(&path).unwrap().windows(6).position(is_record).unwrap();
    File::options().write(true).open(path).unwrap().write_all_at(b"gone", record as u64).unwrap();
    for gone in ["us/data/s1", "us/data/s2", "data"] {
        fs::remove_dir_all(fleet.path(gone)).unwrap();
    }
    fleet.run("ledger recover --config us/server-s0.toml --accept-risk", 0);
    fleet.start_servers("us");
    for hub in [1, 1] {
        fleet.start_hub(hub);
        fleet.until_reading(HUBS[hub], "clear clear clear");
    }
    let page = fleet.list(HUBS[1], "/v1/regions/nyc/verdicts?after=1");
    assert!(page["lost"] == 1 && page["verdicts"].as_array().unwrap().len() >= verdicts - 2, "{page}");
    let search = |query: &str| {
        let is_answered = |(status, page): &(u16, Value)| *status == 200 && page["missed"].is_null();
        eventually("a search", || {
            Some(fleet.get(HUBS[1], &format!("/v1/attacks{query}"))).filter(is_answered)
        })
        .1
    };
    let page = search("");
    assert_eq!(
        (column(&page["attacks"], "victim"), &page["incomplete"]),
        ("203.0.113.3/32 203.0.113.2/32".into(), &json!(true))
    );
    assert_eq!(
        search(&format!("?before={}", page["attacks"][1]["id"].as_str().unwrap()))["attacks"],
        json!([])
    );
}

#[test]
fn a_destroyed_zone_is_rebuilt_from_the_longer_copy() {
    let mut fleet = Fleet::start();
    fleet.insist("prefixes add 192.0.2.0/24 customer=new");
    fleet.insist("divert 198.51.100.0/24 --json --key 1");
    wait_for("the copy of the list", || {
        fleet.list(HUBS[1], "/v1/prefixes")["prefixes"].as_array().unwrap().len() == 3
    });
    fleet.kill("h0");
    fleet.flood("nyc", "192.0.2.7");
    fleet.until_reading(HUBS[1], "clear clear attack");
    let shown = fleet.history(HUBS[1], "nyc");
    fleet.kill("us-s");
    fs::remove_dir_all(fleet.path("us/data")).unwrap();
    wait_for("the hub to miss it", || fleet.get(HUBS[1], "/v1/cluster").1["zones"][1]["trouble"].is_string());

    assert!(fleet.run("backup --zone us us.backup", 2).contains("may have a longer copy"));
    fleet.start_hub(0);
    fleet.until_reading(HUBS[0], "clear clear unknown");
    assert!(fleet.insist("backup --zone us us.backup").contains(HUBS[1]));
    fleet.run("ledger restore us.backup --config us/server-s0.toml", 0);
    fleet.start_servers("us");
    for hub in HUBS {
        fleet.until_reading(hub, "clear clear attack");
        assert!(fleet.history(hub, "nyc").starts_with(&shown));
    }
    assert_eq!(column(&fleet.list(US, "/v1/orders")["orders"], "prefix"), "198.51.100.0/24");
    assert_eq!(column(&fleet.list(US, "/v1/prefixes")["prefixes"], "customer"), "new shop acme");
    fleet.calm();
    fleet.until_reading(HUBS[0], "clear clear clear");
    let slots = File::options().write(true).open(fleet.path("data/h1/us/log/slots")).unwrap();
    slots.write_all_at(b"damage", 200).unwrap();
    let is_whole = || fleet.attempt(&format!("backup --zone us --server {} whole.backup", HUBS[1])).0 == 0;
    wait_for("the hub to mend its copy", is_whole);
    wait_for("the repair to be counted", || !fleet.metrics(HUBS[1]).contains("disk_damage_repaired_total 0"));
    let ledger = |hub| {
        eventually("an identity", || Some(fleet.get(hub, "/v1/regions").1["ledger"].as_str()?.to_owned()))
    };
    assert_eq!(ledger(HUBS[0]), ledger(HUBS[1]));
    assert_eq!(column(&fleet.list(HUBS[0], "/v1/attacks")["attacks"], "victim"), "192.0.2.7/32");
}

#[test]
fn a_command_goes_to_the_hub_that_reaches_every_zone() {
    let mut fleet = Fleet::start();
    fleet.kill("h1");
    fleet.spawn("h1", "hub --config hub-h1.toml");
    fleet.cut_us(true);
    fleet.until_reading(HUBS[0], "clear clear unknown");
    fleet.flood("nyc", "203.0.113.1");
    for command in ["attacks", "history"] {
        wait_for(command, || fleet.attempt(command).1.contains("203.0.113.1"));
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = || floodwatch_client::Client::new(&HUBS.map(String::from), None, None).unwrap();
    wait_for("the sizes", || {
        runtime
            .block_on(client().fetch::<Value>("/v1/growth"))
            .is_ok_and(|page| column(&page["attacks"], "victim") == "203.0.113.1/32")
    });
    wait_for("every region's head", || {
        runtime
            .block_on(client().confirmed_statuses(&None))
            .is_some_and(|all| all.regions.iter().all(|it| it.seq.is_some()))
    });
    assert!(fleet.list(HUBS[1], "/v1/prefixes?after=99")["prefixes"].is_array(), "as after a zone's removal");
}

#[test]
fn history_is_oldest_first_across_regions_and_names_the_customer_of_an_end() {
    let fleet = Fleet::start();
    for (region, reading) in [("nyc", "clear clear attack"), ("ams", "attack clear clear")] {
        fleet.flood(region, "203.0.113.1");
        fleet.until_reading(HUBS[0], reading);
        fleet.calm();
        fleet.until_reading(HUBS[0], "clear clear clear");
    }
    let history = eventually("the history", || {
        let output =
            floodwatch(fleet.path("."), "history --csv --after 2 --config reader.toml").output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    });
    let rows: Vec<Vec<_>> = history.lines().skip(1).map(|row| row.split(',').collect()).collect();
    let ends: Vec<_> = rows
        .iter()
        .filter(|row| row[4] == "ended" && !row[6].is_empty())
        .map(|row| [row[1], row[7]])
        .collect();
    assert_eq!(ends, [["nyc", "acme"], ["ams", "acme"]], "{history}");
}
