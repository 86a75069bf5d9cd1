//! What has missed a zone reaches it with no person's help.

use std::fs;

use floodwatch_config::{ClusterFile, HubFile, read_toml};
use floodwatch_record::OrderPick;
use floodwatch_server::shared::forwarding::{ENDORSE, FORWARD, Wanted};
use floodwatch_server::shared::order_nonce;
use floodwatch_tables::Blob;
use serde_json::{Value, json};

use crate::fleet::{EU, Fleet, HUBS, US, column};
use crate::support::{eventually, wait_for};

fn standing(fleet: &Fleet, zone: &str) -> Value {
    fleet.list(zone, "/v1/orders")["orders"].clone()
}

/// Through the first hub, until that zone has it.
fn give_until_in(fleet: &Fleet, zone: &str, order: Value) -> Value {
    eventually("the order", || {
        fleet.post(HUBS[0], "orders", order.clone());
        let orders = fleet.list(zone, "/v1/orders?all=true")["orders"].as_array()?.clone();
        orders.into_iter().rfind(|it| it["kind"] == order["kind"] && it["prefix"] == order["prefix"])
    })
}

fn cut_us(fleet: &Fleet, is_cut: bool) {
    (0..2).for_each(|hub| fleet.cut(hub, 1, is_cut));
}

#[test]
fn a_release_reaches_the_zone_that_it_missed_with_its_first_end_and_a_zones_own_order_stays_there() {
    let mut fleet = Fleet::start();
    fleet.insist("divert 203.0.113.1 --blackhole --key 1 --json");
    cut_us(&fleet, true);
    let release =
        json!({"kind": "release", "prefix": "203.0.113.1/32", "for_s": 900, "key": "2", "by": "noc"});
    let first = give_until_in(&fleet, EU, release);
    fleet.insist("divert 10.6.0.0/16 --key 3 --json --config eu/admin.toml");
    // A hub keeps no queue, so it can lose none.
    fleet.kill("h");
    fs::remove_dir_all(fleet.path("data")).unwrap();
    fleet.start_hub(1);
    fleet.cut(1, 1, false);
    wait_for("the release", || column(&standing(&fleet, US), "kind") == "release");
    let forwarded = &standing(&fleet, US)[0];
    assert_eq!((&forwarded["expires_ms"], &forwarded["by"]), (&first["expires_ms"], &json!("noc")));
}

#[test]
fn each_try_with_an_issued_key_counts_as_the_first_though_its_hub_knows_of_no_other() {
    let mut fleet = Fleet::start();
    let mut blackhole = json!({"kind": "blackhole", "prefix": "203.0.113.1/32"});
    blackhole["key"] =
        eventually("a key", || fleet.post(HUBS[0], "orders/key", blackhole.clone()).1.get("key").cloned());
    (0..2).for_each(|hub| fleet.cut(hub, 1 - hub, true));
    give_until_in(&fleet, EU, blackhole.clone());
    fleet.kill("h0");
    for (order, logged) in
        [(json!({"kind": "release", "prefix": "203.0.113.1", "key": "k"}), 1), (blackhole, 2)]
    {
        wait_for("the order", || {
            fleet.post(HUBS[1], "orders", order.clone());
            fleet.list(US, "/v1/orders?all=true")["orders"].as_array().unwrap().len() == logged
        });
    }
    assert_eq!(column(&standing(&fleet, US), "kind"), "release");
    fleet.cut(1, 0, false);
    wait_for("the release", || column(&standing(&fleet, EU), "kind") == "release");
}

#[test]
fn a_hubs_token_makes_no_order_that_another_zone_has_not_endorsed() {
    let mut fleet = Fleet::start();
    cut_us(&fleet, true);
    let [for_all, own] =
        ["10.1.0.0/24", "10.2.0.0/24"].map(|net| json!({"kind": "divert", "prefix": net, "key": "k"}));
    give_until_in(&fleet, EU, for_all.clone());
    wait_for("the zone's own order", || fleet.post(EU, "orders", own.clone()).0 == 200);
    fleet.kill("h");

    let file: HubFile = read_toml(&fleet.path("hub-h0.toml")).unwrap();
    let ask = |zone: usize, path: &str, body: Vec<u8>| {
        eventually(path, || {
            let request = fleet.http.post(format!("{}{path}", [EU, US][zone])).body(body.clone());
            let answer = request.bearer_auth(file.zones[zone].token.expose()).send().ok()?;
            (!answer.status().is_server_error())
                .then(|| (answer.status().as_u16(), answer.bytes().unwrap().to_vec()))
        })
    };
    assert_eq!(ask(1, "/v1/admin/orders", own.to_string().into()).0, 403);
    let pick =
        |order| OrderPick { nonce: order_nonce(&serde_json::from_value(order).unwrap()), is_repeat: false };
    let wanted = Blob::encode(&Wanted::Orders([for_all, own].map(pick).into()));
    let (_, endorsement) = ask(0, ENDORSE, wanted.bytes().to_vec());
    let mut altered = endorsement.clone();
    let prefix = altered.windows(5).position(|bytes| bytes == [10, 1, 0, 0, 24]).unwrap();
    altered[prefix + 1] = 9;
    assert_eq!(ask(1, FORWARD, altered).0, 403);
    assert_eq!(ask(1, FORWARD, endorsement).0, 200);
    assert_eq!(column(&standing(&fleet, US), "prefix"), "10.1.0.0/24");
}

#[test]
fn zones_that_lack_each_others_keys_as_after_the_upgrade_get_them_from_an_update() {
    let fleet = Fleet::start();
    for zone in ["eu", "us"] {
        let path = fleet.path(&format!("{zone}/cluster.toml"));
        let file: ClusterFile = read_toml(&path).unwrap();
        let bare = ClusterFile { zone_keys: Default::default(), revision: 2, ..file };
        fs::write(path, bare.to_toml().unwrap()).unwrap();
        fleet.insist(&format!("apply {zone} --config {zone}/admin.toml"));
    }
    cut_us(&fleet, true);
    give_until_in(&fleet, EU, json!({"kind": "pause", "key": "k"}));
    cut_us(&fleet, false);
    wait_for("the advice", || {
        fs::read_to_string(fleet.path("h0.log")).unwrap().contains("init DIR --update")
    });
    assert_eq!(standing(&fleet, US), json!([]));
    fleet.run("init . --update", 0);
    fleet.insist("apply . --config admin.toml");
    wait_for("the pause", || column(&standing(&fleet, US), "kind") == "pause");
}

fn rows(fleet: &Fleet, zone: &str) -> String {
    fleet.insist(&format!("prefixes list --config {zone}/admin.toml"))
}

#[test]
fn rows_reach_the_zone_that_they_missed_with_its_own_guards_and_undo_none_of_its_own_changes() {
    let fleet = Fleet::start();
    fleet.list(HUBS[0], "/v1/prefixes");
    cut_us(&fleet, true);
    fleet.insist("prefixes add 10.3.0.0/16 customer=own --config us/admin.toml");
    let added = [("10.1.0.0/16", "9-10"), ("10.2.0.0/16", "1-2"), ("10.3.0.0/16", "")]
        .map(|(prefix, guard)| json!({"prefix": prefix, "customer": "new", "vantages": guard}));
    wait_for("the change in one zone", || {
        fleet.post(HUBS[0], "prefixes", json!({"add": added, "remove": ["203.0.113.0/24"]}));
        rows(&fleet, "eu").contains("10.1.0.0/16")
    });
    fleet.insist("prefixes add 10.4.0.0/16 --config eu/admin.toml");
    cut_us(&fleet, false);
    wait_for("the change", || rows(&fleet, "us").contains("10.1.0.0/16"));
    let listed = fleet.list(US, "/v1/prefixes")["prefixes"].clone();
    assert_eq!(
        ["prefix", "customer", "guards"].map(|field| column(&listed, field)),
        [
            "10.1.0.0/16 10.2.0.0/16 10.3.0.0/16 198.51.100.0/24",
            "new new own shop",
            "[[9,10]] null null [[9,10]]"
        ]
    );
}

#[test]
fn a_change_that_comes_late_to_a_hub_in_a_cut_does_not_undo_what_the_other_zone_has_confirmed_since() {
    let fleet = Fleet::start();
    let late = format!("prefixes?base={}", fleet.list(HUBS[0], "/v1/base")["base"].as_str().unwrap());
    cut_us(&fleet, true);
    fleet.insist("prefixes add 203.0.113.0/24 customer=later --config us/admin.toml");
    wait_for("the late change", || {
        fleet.post(HUBS[0], &late, json!({"add": [{"prefix": "10.1.0.0/16"}], "remove": ["203.0.113.0/24"]}));
        rows(&fleet, "eu").contains("10.1.0.0/16")
    });
    cut_us(&fleet, false);
    wait_for("its other row", || rows(&fleet, "us").contains("10.1.0.0/16"));
    assert!(rows(&fleet, "us").contains("later"));
}

#[test]
fn a_hub_lists_a_row_as_last_changed_though_the_first_zone_has_missed_that() {
    let fleet = Fleet::start();
    fleet.list(HUBS[0], "/v1/prefixes");
    (0..2).for_each(|hub| fleet.cut(hub, 0, true));
    let change =
        json!({"add": [{"prefix": "203.0.113.0/24", "customer": "new"}], "remove": ["198.51.100.0/24"]});
    wait_for("the change in the hub's list", || {
        fleet.post(HUBS[0], "prefixes", change.clone());
        column(&fleet.get(HUBS[0], "/v1/prefixes").1["prefixes"], "customer") == "new"
    });
}

#[test]
fn an_apply_that_reaches_a_zone_late_undoes_no_removal_since_its_first_try() {
    let fleet = Fleet::start();
    let revise = |rows: &str| {
        fleet.write("prefixes.csv", &format!("prefix,customer\n203.0.113.0/24,acme\n{rows}"));
        fleet.run("init . --update --prefixes prefixes.csv", 0);
    };
    fleet.insist("apply . --config admin.toml");
    revise("10.1.0.0/16,test\n10.2.0.0/16,shop\n");
    fleet.insist("apply . --zone eu --config admin.toml");
    fleet.insist("prefixes remove 10.1.0.0/16 10.3.0.0/16 --config admin.toml");
    revise("10.1.0.0/16,test\n10.2.0.0/16,shop\n10.3.0.0/16,later\n");
    assert!(fleet.insist("apply . --config admin.toml").contains("first try for the prefixes 10.1.0.0/16"));
    for zone in [EU, US] {
        let listed = || column(&fleet.list(zone, "/v1/prefixes")["prefixes"], "prefix");
        wait_for("the same rows", || listed() == "10.2.0.0/16 10.3.0.0/16 203.0.113.0/24");
    }
}
