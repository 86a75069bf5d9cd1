//! Expected traffic, from the command to every zone's collector, and dismissals and notes at a hub.

use serde_json::{Value, json};

use crate::fleet::{EU, Fleet, HUBS, US, column};
use crate::support::{eventually, wait_for};

const HOST: &str = "203.0.113.9";
/// The fleet's floods are SYNs to that port.
const EXPECT: &str = "expect 203.0.113.9 --protocol tcp --tcp-flags syn --port 443";

fn open(fleet: &Fleet) -> String {
    let attacks = fleet.list(HUBS[1], "/v1/attacks?open=true");
    let mut open = Vec::from_iter(attacks["attacks"].as_array().unwrap().iter().map(|it| {
        format!("{} {}", it["region"].as_str().unwrap(), it["victim"].as_str().unwrap_or("links"))
    }));
    open.sort();
    open.join(", ")
}

fn expected(fleet: &Fleet, api: &str) -> String {
    column(&fleet.get(api, "/v1/expectations").1["expectations"], "traffic")
}

#[test]
fn a_row_ends_its_attacks_in_every_zone_outlasts_apply_and_restarts_and_expires_by_itself() {
    let mut fleet = Fleet::start();
    let both = "ams 203.0.113.9/32, nyc 203.0.113.9/32";
    ["ams", "nyc"].into_iter().for_each(|region| fleet.flood(region, HOST));
    wait_for("the false alarms", || open(&fleet) == both);
    let said = fleet.insist(&format!("{EXPECT} --for 7d --note launch"));
    assert!(
        said.contains("tcp syn to port 443 on 203.0.113.9/32 is expected")
            && said.contains("three times the peak of"),
        "{said}"
    );
    fleet.until_reading(HUBS[0], "clear clear clear");

    fleet.write("prefixes.csv", "prefix,customer\n203.0.113.0/24,other\n");
    fleet.run("init . --update --prefixes prefixes.csv", 0);
    fleet.insist("apply . --replace");
    fleet.kill("eu");
    fleet.start_servers("eu");
    fleet.spawn("eu-collector", "collector --config eu/collectors/127.0.0.1-6343.toml");
    wait_for("the row", || expected(&fleet, EU) == "tcp syn to port 443");
    fleet.until_reading(EU, "clear clear");
    assert_eq!(column(&fleet.list(EU, "/v1/attacks")["attacks"], "region"), "ams");
    assert!(fleet.insist("expectations").contains("launch"));

    assert!(fleet.insist(&format!("{EXPECT} --for 3s")).contains("stays as it was"));
    let version = || fleet.list(HUBS[0], "/v1/expectations")["base"].clone();
    let before = version();
    wait_for("the attacks after its end", || open(&fleet) == both);
    wait_for("an empty list", || expected(&fleet, HUBS[0]).is_empty());
    assert_eq!(version(), before);
}

#[test]
fn rows_need_a_base_once_written_and_reach_a_zone_that_missed_them() {
    let fleet = Fleet::start();
    let key = json!({"prefix": "203.0.113.0/24", "traffic": "udp to port 53"});
    let row = |more: Value| {
        let mut row = json!({"ceiling_pps": 5, "ceiling_bps": 5, "for_s": 600});
        [key.clone(), more]
            .iter()
            .for_each(|it| row.as_object_mut().unwrap().extend(it.as_object().unwrap().clone()));
        json!({"add": [row]})
    };
    let post = |api: &str, query: &str, body: &Value| {
        let request =
            fleet.http.post(format!("{api}/v1/admin/expectations{query}")).bearer_auth(&fleet.token);
        request.json(body).send().unwrap().status().as_u16()
    };
    let removal = json!({"remove": [key]});
    for bad in [
        json!({"traffic": "all"}),
        json!({"prefix": "203.0.113.1/24"}),
        json!({"ceiling_pps": 0}),
        json!({"x": 1}),
    ] {
        assert_eq!([HUBS[0], EU].map(|api| post(api, "", &row(bad.clone()))), [400; 2], "{bad}");
    }
    let old = format!("?base={}", fleet.list(HUBS[0], "/v1/base")["base"].as_str().unwrap());
    assert_eq!(post(HUBS[0], "", &row(json!({}))), 200);
    for api in [HUBS[1], EU] {
        assert_eq!(
            [post(api, "", &row(json!({}))), post(api, "", &removal), post(api, &old, &removal)],
            [428, 428, 409]
        );
    }

    fleet.cut_us(true);
    wait_for("the cut", || fleet.get(HUBS[0], "/v1/expectations").1["incomplete"] == true);
    fleet.attempt("expect 203.0.113.0/24 --protocol udp --port 53 --remove");
    fleet.attempt("expect 203.0.113.0/24 --protocol gre --ceiling-pps 1e5 --ceiling-bps 1e9");
    assert_eq!([EU, US].map(|api| expected(&fleet, api)), ["gre", "udp to port 53"]);
    fleet.cut_us(false);
    wait_for("the forwarded rows", || expected(&fleet, US) == "gre");

    fleet.insist(
        "expect 203.0.113.0/24 --protocol icmp --ceiling-pps 1e5 --ceiling-bps 1e9 --config eu/admin.toml",
    );
    fleet.insist("export . --config admin.toml");
    let has_it = |zone| {
        std::fs::read_to_string(fleet.path(&format!("{zone}/expected.json"))).unwrap().contains("icmp")
    };
    assert_eq!(["eu", "us"].map(has_it), [true, false]);
}

#[test]
fn a_hub_dismisses_a_flood_in_all_its_regions_and_bounds_its_notes() {
    let fleet = Fleet::start();
    ["ams", "nyc"].into_iter().for_each(|region| fleet.flood(region, HOST));
    wait_for("the false alarms", || open(&fleet) == "ams 203.0.113.9/32, nyc 203.0.113.9/32");
    let id = column(&fleet.list(US, "/v1/attacks")["attacks"], "id");
    fleet.insist(&format!("dismiss {id} --expect 1h --by kim"));
    fleet.until_reading(HUBS[0], "clear clear clear");
    for api in [HUBS[1], EU, US] {
        let attacks = fleet.list(api, "/v1/attacks")["attacks"].take();
        assert!(attacks.as_array().unwrap().iter().all(|it| it["dismissed"]["by"] == "kim"), "{attacks}");
        let kinds = column(&fleet.list(api, "/v1/orders")["orders"], "kind");
        assert_eq!(kinds, if api == HUBS[1] { "dismiss dismiss" } else { "dismiss" });
    }

    let note = |attack: &str, text: &str| {
        let order =
            json!({"kind": "note", "attack": attack, "note": text, "key": text.get(..9).unwrap_or(text)});
        eventually("an answer", || {
            Some(fleet.post(HUBS[0], "orders", order.clone()).0).filter(|&it| it != 503)
        })
    };
    assert_eq!([" ", "a\nb", &"x".repeat(1001)].map(|text| note(&id, text)), [400; 3]);
    assert_eq!(note("nyc-99-1", "a"), 404);
    (1..=100).for_each(|k| assert_eq!(note(&id, &k.to_string()), 200));
    assert_eq!([note(&id, "101"), note(&id, "100")], [409, 200]);
    let notes = column(&fleet.list(HUBS[1], &format!("/v1/attacks/{id}/notes"))["notes"], "text");
    assert_eq!(notes, Vec::from_iter((1..=100).map(|k| k.to_string())).join(" "));
}

#[test]
fn a_flood_is_dismissed_and_confirmed_in_every_zone() {
    let fleet = Fleet::start();
    ["ams", "nyc"].into_iter().for_each(|region| fleet.flood(region, HOST));
    wait_for("the false alarms", || open(&fleet) == "ams 203.0.113.9/32, nyc 203.0.113.9/32");
    let id = column(&fleet.list(EU, "/v1/attacks?open=true")["attacks"], "id");
    let marks = || {
        [EU, US].map(|zone| column(&fleet.list(zone, "/v1/attacks")["attacks"], "dismissed").contains("kim"))
    };
    (0..2).for_each(|hub| {
        wait_for("the copy", || {
            fleet.list(HUBS[hub], &format!("/v1/attacks/{id}/flood"))["attacks"][1].is_object()
        })
    });

    fleet.cut_us(true);
    wait_for("the row in the zone that is in reach", || {
        fleet.run(&format!("dismiss {id} --expect 1h --by kim"), 2);
        !expected(&fleet, EU).is_empty()
    });
    assert_eq!(marks(), [true, false]);
    fleet.cut_us(false);
    fleet.until_reading(HUBS[0], "clear clear clear");

    fleet.insist(&format!("dismiss {id} --by kim"));
    assert_eq!(marks(), [true; 2]);
    wait_for("the dismissals to be taken back", || {
        fleet.attempt(&format!("confirm {id}"));
        marks() == [false; 2]
    });
}

#[test]
fn a_release_that_is_forwarded_covers_nothing_beyond_its_givers_up_to_or_its_first_try() {
    let fleet = Fleet::start();
    fleet.flood("nyc", HOST);
    wait_for("the attack", || open(&fleet) == "nyc 203.0.113.9/32");
    let verdicts = || fleet.history(US, "nyc").len() as u64;
    let named = verdicts();
    fleet.cut_us(true);
    let shown = json!({"kind": "release", "prefix": HOST, "key": "a", "up_to": {"ams": 1}});
    for order in [shown, json!({"kind": "release", "prefix": "203.0.113.10", "key": "b"})] {
        wait_for("the release", || {
            fleet.post(HUBS[0], "orders", order.clone()).1["reached"] == json!(["eu"])
        });
    }
    fleet.calm();
    fleet.until_reading(US, "clear");
    fleet.cut_us(false);
    let last = |prefix: &str| {
        let orders = fleet.list(US, "/v1/orders")["orders"].take();
        orders.as_array()?.iter().find(|order| order["prefix"] == prefix)?["up_to"]["nyc"].as_u64()
    };
    assert_eq!(eventually("the first release", || last("203.0.113.9/32")), 0);
    assert!((named..verdicts()).contains(&eventually("the second release", || last("203.0.113.10/32"))));
}
