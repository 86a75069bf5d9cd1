//! Orders, tokens and changes through the hubs, and a controller that follows them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::Ordering;

use floodwatch_config::ClientFile;
use nix::sched::{CloneFlags, unshare};
use serde_json::{Value, json};

use crate::fleet::{EU, Fleet, HUBS, US, column};
use crate::support::{run, wait_for};

fn routes(fleet: &Fleet) -> String {
    column(&fleet.get(HUBS[1], "/v1/diversions").1["diversions"], "prefix")
}

pub fn start_controller_of(fleet: &mut Fleet, folder: &str) {
    fleet.write("obey.sh", "#!/bin/sh\ncat >/dev/null\n");
    fs::set_permissions(fleet.path("obey.sh"), fs::Permissions::from_mode(0o755)).unwrap();
    let output = "[output.log]\nkind = 'command'\nprogram = 'obey.sh'\n";
    fleet.write(
        "rules.toml",
        &format!("allow = ['203.0.113.0/24', '198.51.100.0/24']\nhold_s = 0.2\n{output}"),
    );
    let name = format!("controller{}", folder.trim_matches('.'));
    fleet.spawn(
        &name,
        &format!(
            "controller --config {folder}/reader.toml --rules rules.toml --state-dir {name} --name {name}"
        ),
    );
}

#[test]
fn a_controller_goes_on_while_the_hubs_have_unequal_copies_of_a_zone_that_is_cut_off() {
    let mut fleet = Fleet::start();
    fleet.kill("h0");
    fleet.flood("nyc", "203.0.113.1");
    fleet.until_reading(HUBS[1], "clear clear attack");
    fleet.cut_us(true);
    fleet.start_hub(0);
    HUBS.iter().for_each(|hub| fleet.until_reading(hub, "clear clear unknown"));
    start_controller_of(&mut fleet, ".");
    fleet.flood("ams", "198.51.100.1");
    wait_for("both routes", || routes(&fleet) == "198.51.100.0/24 203.0.113.0/24");
    fleet.calm();
    wait_for("the release in the zone in reach", || routes(&fleet) == "203.0.113.0/24");
}

#[test]
fn an_order_that_misses_a_zone_says_so_and_arrives_once() {
    let mut fleet = Fleet::start();
    start_controller_of(&mut fleet, ".");
    fleet.flood("nyc", "203.0.113.1");
    wait_for("the diversion", || routes(&fleet) == "203.0.113.0/24");

    let name = fleet.list(HUBS[0], "/v1/controllers")["controllers"]
        .as_object()
        .unwrap()
        .keys()
        .next()
        .cloned()
        .unwrap();
    assert!(fleet.list(HUBS[0], &format!("/v1/controllers/{name}"))["rows"].is_array());

    // The hub has yet to notice the cut, so the order is on its way when the link stands still.
    fleet.cut_us(true);
    let order = json!({"kind": "divert", "prefix": "198.51.100.0/24", "key": "k1"});
    let give = || {
        let answer =
            fleet.http.post(format!("{}/v1/admin/orders", HUBS[0])).bearer_auth(&fleet.token).json(&order);
        answer.send().map(|answer| (answer.status().as_u16(), answer.json::<Value>().unwrap())).unwrap()
    };
    let (status, refusal) = give();
    assert_eq!((status, &refusal["code"], &refusal["key"]), (503, &json!("zones-missed"), &json!("k1")));
    let key = refusal["resend_key"].as_str().unwrap().to_owned();
    wait_for("the zone in reach", || give().1["missed"] == json!(["us"]));
    fleet.calm();
    wait_for("both routes", || routes(&fleet) == "198.51.100.0/24 203.0.113.0/24");
    assert!(fleet.run("diversions", 0).contains("NOT IN ZONE us"));
    fleet.until_reading(US, "clear");
    assert_eq!(
        routes(&fleet),
        "198.51.100.0/24 203.0.113.0/24",
        "a zone out of reach has had a route released"
    );

    fleet.cut_us(false);
    fleet.until_reading(HUBS[0], "clear clear clear");
    wait_for("the release", || routes(&fleet) == "198.51.100.0/24");
    wait_for("the order", || column(&fleet.list(US, "/v1/orders")["orders"], "prefix") == "198.51.100.0/24");
    [&key, "k1"]
        .into_iter()
        .for_each(|key| _ = fleet.insist(&format!("divert 198.51.100.0/24 --key {key} --json")));
    let orders = fleet.list(HUBS[1], "/v1/orders?all=true")["orders"].clone();
    assert_eq!(
        (column(&orders, "missed"), column(&fleet.list(US, "/v1/orders")["orders"], "id")),
        ("null".into(), "1".into())
    );
    fleet.insist("release 198.51.100.0/24 --key k2 --json");
    wait_for("no route", || routes(&fleet).is_empty());
}

#[test]
fn changes_go_to_every_zone_and_a_token_that_one_has_revoked_is_refused() {
    let fleet = Fleet::start();
    fleet.run("token add . alice --role operator", 0);
    fleet.insist("apply .");
    fleet.insist("maintenance start 4,9 --for 1h --config tokens/alice.toml");
    // The oldest window comes first, and either zone may have made its own first.
    let windows = column(&fleet.list(HUBS[0], "/v1/maintenance")["windows"], "vantages");
    assert!(["4 9", "9 4"].contains(&&*windows), "{windows}");
    // The other zone's window may have been forwarded by now.
    let by = column(&fleet.list(US, "/v1/maintenance")["windows"], "by");
    assert!(["alice", "alice alice"].contains(&&*by), "{by}");
    assert!(fleet.run("prefixes add 192.0.2.0/24 --config tokens/alice.toml", 2).contains("403"));

    fleet.insist("prefixes add 192.0.2.0/24 customer=new vantages=1-2");
    let guards = |base| column(&fleet.list(base, "/v1/prefixes")["prefixes"], "guards");
    assert_eq!([guards(HUBS[0]), guards(US)], ["[[1,2]] [[9,10]] null", "null [[9,10]] null"]);
    fleet.run("prefixes add 192.0.3.0/24 vantages=8-9", 2);
    assert_eq!(guards(US), "null [[9,10]] null", "a refused row has reached a zone");
    assert!(fleet.run("routers add 20 region=sfo", 2).contains("give it a zone"));
    fleet.insist("routers add 20 region=sfo zone=us");
    fleet.until_reading(HUBS[1], "clear clear clear unknown");
    fleet.insist("routers remove 20");
    fleet.until_reading(HUBS[1], "clear clear clear");

    let token = ClientFile::load(&fleet.path("tokens/alice.toml")).unwrap().token.unwrap();
    let relearn = |base: &str| {
        let request =
            fleet.http.post(format!("{base}/v1/admin/cells/nyc/relearn")).bearer_auth(token.expose());
        request.send().unwrap().status().as_u16()
    };
    wait_for("a cell to relearn", || relearn(HUBS[0]) == 202);
    fleet.cut_us(true);
    fleet.run("token revoke . alice", 0);
    assert!(!fleet.path("tokens/alice.toml").exists());
    wait_for("one zone to take it", || fleet.run("apply .", 2).contains("these zones were missed: us."));
    HUBS.iter().for_each(|hub| wait_for("the refusal", || relearn(hub) == 401));
    assert_ne!(relearn(US), 401);
    fleet.cut_us(false);
    fleet.insist("apply .");
    wait_for("the zone's own refusal", || relearn(US) == 401);
    fleet.insist("export .");
    assert!(fs::read_to_string(fleet.path("us/cluster.toml")).unwrap().contains("192.0.2.0/24"));
}

#[test]
fn while_a_zone_is_cut_off_a_new_token_works_and_its_routes_stay_listed_also_after_a_hubs_restart() {
    let mut fleet = Fleet::start();
    start_controller_of(&mut fleet, "us");
    fleet.flood("nyc", "203.0.113.1");
    let saved = || fs::read_to_string(fleet.path("data/h1/us/diversions.json")).unwrap_or_default();
    wait_for("the hub to save the route", || {
        saved()
            .parse::<serde_json::Value>()
            .is_ok_and(|page| column(&page["diversions"], "prefix") == "203.0.113.0/24")
    });
    fleet.cut_us(true);
    let status = |fleet: &Fleet, file: &str| {
        let token = ClientFile::load(&fleet.path(file)).unwrap().token.unwrap();
        let request =
            fleet.http.post(format!("{}/v1/admin/cells/ams/relearn", HUBS[1])).bearer_auth(token.expose());
        request.send().map_or(0, |answer| answer.status().as_u16())
    };
    fleet.run("token add eu local --role operator", 0);
    fleet.run("token add . alice --role operator", 0);
    wait_for("one zone to take it", || fleet.run("apply .", 2).contains("these zones were missed: us."));
    for _ in 0..2 {
        wait_for("the new token", || status(&fleet, "tokens/alice.toml") == 202);
        assert_eq!(status(&fleet, "eu/tokens/local.toml"), 401, "one zone has let somebody into the hubs");
        assert_eq!(routes(&fleet), "203.0.113.0/24");
        assert!(fleet.attempt("diversions").1.contains("NOT KNOWN since"), "its controller is called down");
        fleet.start_hub(1);
    }
}

fn with_a_small_disk_at_the_second_hub() -> Fleet {
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    run("mount", "--make-rprivate /");
    let mut fleet = Fleet::start();
    fleet.kill("h1");
    run("mount", &format!("-t tmpfs -o size=32m,mode=700 small {}", fleet.path("data/h1").display()));
    fleet.start_hub(1);
    fleet
}

fn fill_the_second_hubs_disk(fleet: &Fleet) {
    wait_for("the copies to fall behind", || {
        _ = fs::File::options()
            .append(true)
            .create(true)
            .open(fleet.path("data/h1/filler"))
            .and_then(|mut file| std::io::copy(&mut std::io::repeat(0), &mut file));
        for _ in 0..20 {
            let order = json!({"kind": "release", "prefix": "203.0.113.0/24", "note": "x".repeat(150)});
            _ = fleet
                .http
                .post(format!("{}/v1/admin/orders", HUBS[0]))
                .bearer_auth(&fleet.token)
                .json(&order)
                .send();
        }
        let zones = &fleet.get(HUBS[1], "/v1/cluster").1["zones"];
        zones[0]["trouble"].is_string() && zones[1]["trouble"].is_string()
    });
}

#[test]
#[ignore = "needs root"]
fn a_lost_zone_is_not_rebuilt_without_the_slots_that_wait_for_a_hubs_disk() {
    let mut fleet = with_a_small_disk_at_the_second_hub();
    fleet.until_reading(HUBS[1], "clear clear clear");
    fill_the_second_hubs_disk(&fleet);
    // The first hub has stored more slots than the second, but misses the zone's last.
    fleet.kill("h0");
    let received = |fleet: &Fleet| fleet.get(HUBS[1], "/v1/cluster").1["zones"][1]["slots_received"].as_u64();
    let before = received(&fleet);
    fleet.insist("divert 198.51.100.0/24 --json --config us/admin.toml");
    fleet.insist("divert 198.51.101.0/24 --json --config us/admin.toml");
    wait_for("the second hub to receive those", || received(&fleet) > before.map(|slots| slots + 1));
    fleet.kill("us-s");
    fleet.start_hub(0);
    fleet.until_reading(HUBS[0], "clear clear unknown");
    let backup = "backup --zone us us.backup";
    assert!(fleet.run(backup, 2).contains("disk has not taken all"));
    fs::remove_file(fleet.path("data/h1/filler")).unwrap();
    assert!(fleet.insist(backup).contains(HUBS[1]));
    fs::remove_dir_all(fleet.path("us/data")).unwrap();
    fleet.run("ledger restore us.backup --config us/server-s0.toml", 0);
    fleet.start_servers("us");
    fleet.until_reading(HUBS[1], "clear clear clear");
}

#[test]
#[ignore = "needs root"]
fn a_hub_with_a_full_disk_learns_of_a_revocation_and_no_restart_undoes_it() {
    let mut fleet = with_a_small_disk_at_the_second_hub();
    fleet.run("token add . alice --role admin", 0);
    fleet.insist("apply . --config admin.toml");
    let alice = ClientFile::load(&fleet.path("tokens/alice.toml")).unwrap().token.unwrap();
    let http = fleet.http.clone();
    let backup = || {
        let request = http.post(format!("{}/zones/eu/v1/admin/backup", HUBS[1]));
        request.bearer_auth(alice.expose()).send().map_or(0, |answer| answer.status().as_u16())
    };
    wait_for("her token", || backup() == 200);
    let data = fleet.path("data/h1");
    let has_saved = |revision| {
        ["eu", "us"].iter().all(|zone| {
            floodwatch_store::SavedVersions::peek(&data.join(zone))
                .is_some_and(|it| it.revision() == revision)
        })
    };
    wait_for("it to be saved", || has_saved(2));
    fill_the_second_hubs_disk(&fleet);
    fleet.run("token revoke . alice", 0);
    fleet.insist("apply . --config admin.toml");
    wait_for("the revocation", || backup() == 401);
    wait_for("a write to wait", || fleet.metrics(HUBS[1]).contains("disk_full 1"));
    let cut = |fleet: &Fleet, is_cut| {
        fleet.links[1].iter().for_each(|link| link.is_cut.store(is_cut, std::sync::atomic::Ordering::Relaxed))
    };
    let status_after_a_restart_in_a_cut = |fleet: &mut Fleet| {
        fleet.kill("h1");
        cut(fleet, true);
        fleet.spawn("h1", "hub --config relayed-h1.toml");
        crate::support::eventually("an answer", || Some(backup()).filter(|status| *status > 0))
    };
    assert_eq!(status_after_a_restart_in_a_cut(&mut fleet), 503);

    cut(&fleet, false);
    wait_for("the zones' word", || backup() == 401);
    fs::remove_file(data.join("filler")).unwrap();
    wait_for("the revocation to be saved", || has_saved(3));
    assert_eq!(status_after_a_restart_in_a_cut(&mut fleet), 401);
}

#[test]
fn a_zone_that_is_added_later_gets_the_orders_and_the_prefixes_of_the_api() {
    let mut fleet = Fleet::start();
    for order in ["release --all", "divert 10.7.0.0/16", "release 10.7.1.0/24 --for 1s"] {
        fleet.insist(&format!("{order} --key 1 --json"));
    }
    fleet.insist("divert 10.6.0.0/16 --json --config eu/admin.toml");
    fleet.insist("prefixes add 10.9.0.0/16 customer=late vantages=1-2 ceiling_bps=2G --config admin.toml");
    let roster = fs::read_to_string(fleet.path("roster.csv")).unwrap();
    fleet.write("roster.csv", &format!("{roster}13,jnb,za,127.0.0.1,10.0.0.13,127.0.0.1:6345\n"));
    fleet.run("init . --update --roster roster.csv", 0);
    fleet.start_servers("za");
    (0..2).for_each(|hub| fleet.start_hub(hub));
    wait_for("the new zone", || fleet.get(HUBS[0], "/v1/cluster").1["zones"][2]["slots"].as_u64() > Some(1));
    fleet.list(HUBS[0], "/v1/maintenance");
    fleet.insist("prefixes add 10.8.0.0/16 --config us/admin.toml");
    wait_for("word of its lack", || fleet.get(HUBS[0], "/v1/prefixes").1["missed"] == json!(["eu", "za"]));
    fleet.insist("prefixes remove 203.0.113.0/24 --config eu/admin.toml");
    fleet.insist("apply . --config admin.toml");
    let in_new_zone = || fleet.list("http://127.0.0.1:7601", "/v1/orders?all=true")["orders"].clone();
    wait_for("the orders", || column(&in_new_zone(), "kind") == "release divert pause");
    let orders = in_new_zone();
    assert_eq!(orders[1]["released"], json!(["10.7.1.0/24"]));
    let orders = fleet.list(HUBS[0], "/v1/orders?all=true")["orders"].clone();
    assert_eq!(
        (column(&orders, "kind").as_str(), &orders[0]["missed"]),
        ("pause divert release divert", &Value::Null)
    );
    assert_eq!(
        fleet.insist("prefixes list --config za/admin.toml"),
        "10.9.0.0/16 ceiling_bps=2000000000 customer=\"late\"\n198.51.100.0/24 customer=\"shop\"\n"
    );
}

#[test]
fn a_new_zone_that_is_applied_first_keeps_the_folders_new_prefix() {
    let mut fleet = Fleet::start();
    fleet.insist("prefixes add 10.9.0.0/16 --config admin.toml");
    let roster = fs::read_to_string(fleet.path("roster.csv")).unwrap();
    fleet.write("roster.csv", &format!("{roster}13,jnb,za,127.0.0.1,10.0.0.13,127.0.0.1:6345\n"));
    fleet.write("new.csv", "prefix\n10.8.0.0/16\n");
    fleet.run("init . --update --roster roster.csv --prefixes new.csv", 0);
    fleet.start_servers("za");
    (0..2).for_each(|hub| fleet.start_hub(hub));
    let (both, listed) =
        ("10.8.0.0/16\n10.9.0.0/16\n", || fleet.insist("prefixes list --config za/admin.toml"));
    fleet.insist("apply . --zone za --config admin.toml");
    wait_for("both prefixes", || listed().starts_with(both));
    fleet.insist("apply . --config admin.toml");
    wait_for("no other prefix", || listed() == both);
}

#[test]
fn a_folder_that_one_zone_refuses_leaves_no_tokens_for_another() {
    let fleet = Fleet::start();
    fleet.insist("apply . --config admin.toml");
    fleet.insist("prefixes add 10.9.0.0/16 customer=one --config admin.toml");
    fleet.write("new.csv", "prefix,customer\n10.9.0.0/16,other\n");
    fleet.run("init . --update --prefixes new.csv", 0);
    fleet.run("token add . alice --role operator", 0);
    fleet.cut_us(true);
    let mut said = String::new();
    wait_for("the refusal", || {
        said = fleet.run("apply . --config admin.toml", 2);
        said.contains("changed the same rows")
    });
    assert!(!said.contains("goes by the tokens"), "{said}");
}

#[test]
fn a_guard_moves_to_another_zone() {
    let fleet = Fleet::start();
    fleet.insist("prefixes add 10.9.0.0/16 vantages=9-10");
    fleet.insist("prefixes add 10.9.0.0/16 vantages=1-2");
    assert!(fleet.insist("prefixes list --config us/admin.toml").starts_with("10.9.0.0/16\n"));
}

#[test]
fn an_old_folder_that_reaches_no_zone_leaves_no_tokens() {
    let mut fleet = Fleet::start();
    fleet.insist("apply .");
    let old = tempfile::TempDir::new().unwrap();
    for entry in fs::read_dir(fleet.path("")).unwrap().flatten().filter(|it| it.file_name() != "data") {
        // A server's draft of a note may be gone before it is copied.
        std::process::Command::new("cp").arg("-a").args([&entry.path(), old.path()]).status().unwrap();
    }
    fleet.run("token add . alice --role operator", 0);
    fleet.insist("apply .");
    HUBS.iter().for_each(|hub| _ = fleet.list(hub, "/v1/prefixes"));
    let old = old.path().display();
    (0..3).for_each(|n| _ = fleet.run(&format!("token add {old} user{n} --role read"), 0));
    ["eu-s", "us-s"].into_iter().for_each(|servers| fleet.kill(servers));
    let said = fleet.run(&format!("apply {old}"), 2);
    assert!(said.contains("only once zone eu has it") && !said.contains("goes by the tokens"), "{said}");
}

#[test]
fn a_revocation_does_not_wait_for_the_rest_of_its_revision() {
    let fleet = Fleet::start();
    fleet.run("token add . alice --role operator", 0);
    fleet.insist("apply .");
    let alice = ClientFile::load(&fleet.path("tokens/alice.toml")).unwrap().token.unwrap();
    let relearn = || {
        let request = fleet.http.post(format!("{}/v1/admin/cells/ams/relearn", HUBS[1]));
        request.bearer_auth(alice.expose()).send().unwrap().status()
    };
    wait_for("her token", || relearn() == 202);
    fleet.link_to_us.is_slow.store(true, Ordering::Relaxed);
    fleet.run("token revoke us alice", 0);
    fleet.insist("apply us --config us/admin.toml");
    wait_for("the revocation", || relearn() == 401);
}

#[test]
fn a_folder_that_conflicts_in_the_last_zone_or_between_two_changes_none() {
    let fleet = Fleet::start();
    fleet.insist("apply .");
    fleet.insist("routers add 20 region=sfo zone=us");
    let roster = std::fs::read_to_string(fleet.path("roster.csv")).unwrap();
    fleet.write("longer.csv", &format!("{roster}20,par,eu,,,\n"));
    fleet.run("init . --update --roster longer.csv", 0);
    for command in ["apply . --dry-run", "apply ."] {
        wait_for("the clash", || fleet.attempt(command).1.contains("vantage 20 is in both"));
    }

    fleet.insist("prefixes add 203.0.113.0/24 customer=acme vantages=9-10");
    fleet.write("prefixes.csv", "prefix,customer,vantages\n198.51.100.0/24,shop,9-10\n");
    fleet.run("init . --update --roster roster.csv --prefixes prefixes.csv", 0);
    wait_for("the conflict", || fleet.run("apply .", 2).contains("nothing was changed"));
    assert!(column(&fleet.list(EU, "/v1/prefixes")["prefixes"], "prefix").contains("203.0.113.0/24"));
}

#[test]
fn an_order_to_one_zone_keeps_its_id_when_a_zone_is_added() {
    let mut fleet = Fleet::start();
    fleet.insist("divert 10.6.0.0/16 --key 1 --json --config us/admin.toml");
    let id = column(&fleet.list(HUBS[0], "/v1/orders")["orders"], "id");
    let roster = fs::read_to_string(fleet.path("roster.csv")).unwrap();
    fleet.write("roster.csv", &format!("{roster}13,sin,ap,127.0.0.1,10.0.0.13,127.0.0.1:6345\n"));
    fleet.run("init . --update --roster roster.csv", 0);
    fleet.start_hub(0);
    fleet.until_reading(HUBS[0], "clear clear clear unknown");
    assert_eq!(column(&fleet.get(HUBS[0], "/v1/orders").1["orders"], "id"), id);
}

#[test]
fn the_prefix_lists_revision_rises_when_a_zone_is_removed() {
    let mut fleet = Fleet::start();
    let revision = |fleet: &Fleet| fleet.list(HUBS[0], "/v1/prefixes")["revision"].as_u64().unwrap();
    let mut revisions = vec![revision(&fleet)];
    fleet
        .write("zones.toml", &fs::read_to_string(fleet.path("zones.toml")).unwrap().replace(r#", "us""#, ""));
    for _ in 0..2 {
        fleet.run("init . --update", 0);
        fleet.start_hub(0);
        fleet.until_reading(HUBS[0], "clear clear");
        revisions.push(revision(&fleet));
    }
    assert!(revisions[0] < revisions[1] && revisions[1] == revisions[2], "{revisions:?}");
}
