//! Unconfirmed floods and explanations, joined from the collectors of two zones.

use serde_json::{Value, json};

use crate::fleet::{Fleet, HUBS, column};
use crate::support::{eventually, wait_for};

fn explained(fleet: &Fleet, address: &str, finding: &str) -> Value {
    let ask = || fleet.get(HUBS[0], &format!("/v1/explain?address={address}")).1;
    eventually(finding, || Some(ask()).filter(|answer| answer["finding"] == finding))
}

#[test]
fn a_hub_lists_each_routers_floods_and_explains_an_address_from_every_zone() {
    let fleet = Fleet::start();
    assert_eq!(explained(&fleet, "198.51.100.7", "no-attack")["quiet_groups"], 4, "three cells and a guard");
    explained(&fleet, "2001:db8::1", "unlisted");
    for bad in ["address=203.0.113.0/24", "address=", "", "address=%3Cb%3E"] {
        assert_eq!(fleet.get(HUBS[0], &format!("/v1/explain?{bad}")).0, 400, "{bad}");
    }

    ["203.0.113.1", "203.0.113.130"].into_iter().for_each(|victim| fleet.flood("1", victim));
    fleet.flood("12", "203.0.113.77");
    let page = eventually("both routers' floods", || {
        let page = fleet.list(HUBS[0], "/v1/unconfirmed?open=true&per_router=1");
        (page["unconfirmed"][1].is_object() && page["more"][0]["vantage"] == 1).then_some(page)
    });
    let floods = page["unconfirmed"].as_array().unwrap();
    let lone = floods.iter().find(|flood| flood["region"] == "nyc").unwrap();
    assert_eq!(
        (floods.len(), &lone["vectors"], &lone["shown_by"][0]["vantage"]),
        (2, &json!(["syn"]), &json!(12))
    );
    explained(&fleet, "203.0.113.77", "unconfirmed");

    fleet.flood("fra", "203.0.113.77");
    let answer = explained(&fleet, "203.0.113.77", "attack");
    assert_eq!(column(&answer["groups"], "name"), "cell fra cell nyc", "{answer}");
    let outcomes = [0, 1].map(|place| &answer["groups"][place]["traffic"][0]["outcome"]);
    assert_eq!(outcomes, ["attack", "unconfirmed"], "{answer}");

    fleet.calm();
    let past = &explained(&fleet, "203.0.113.77", "no-attack")["attacks"][0];
    assert!(
        past["ended_ms"].is_u64() && past["vectors"] == json!(["syn"]) && past["pps"].as_u64() > Some(20_000)
    );
    fleet.insist(
        "expect 203.0.113.77 --protocol tcp --tcp-flags syn --ceiling-pps 1e6 --ceiling-bps 1e9 --for 1h",
    );
    let text = fleet.insist("explain 203.0.113.77");
    assert!(
        text.contains("Expected traffic does not count") && text.matches("Expected by").count() == 1,
        "{text}"
    );
    // Two of a cell's four routers, and one of a guard's two, are each more than may lie.
    ["1", "2", "9"].into_iter().for_each(|router| fleet.silence(router));
    wait_for("the silent routers", || {
        let unanswered = explained(&fleet, "198.51.100.7", "unknown")["unanswered"].to_string();
        unanswered.contains("2 of the 4 routers of cell ams")
            && unanswered.contains("1 of the 2 routers of the guard")
    });
    fleet.calm();
    explained(&fleet, "203.0.113.77", "no-attack");
    fleet.cut_us(true);
    assert_eq!(explained(&fleet, "203.0.113.77", "unknown")["unanswered"], json!(["zone us"]));
}
