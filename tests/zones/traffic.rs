//! Profiles and traffic at a hub.

use serde_json::Value;

use crate::fleet::{Fleet, HUBS, column};
use crate::support::{eventually, wait_for};

#[test]
fn a_hub_adds_up_a_customers_traffic_in_all_zones_and_says_when_it_lacks_one() {
    let fleet = Fleet::start();
    // Each is 400,000 packets a second.
    ["ams", "nyc"].into_iter().for_each(|region| fleet.flood(region, "203.0.113.9"));
    let is_both = |pps: &Value| pps.as_u64().is_some_and(|pps| (700_000..900_000).contains(&pps));
    wait_for("the sum now", || is_both(&fleet.list(HUBS[0], "/v1/top?by=pps")["customers"][0]["pps"]));
    let attacks = eventually("both attacks", || {
        fleet.list(HUBS[0], "/v1/explain?address=203.0.113.9")["attacks"]
            .as_array()
            .filter(|it| it.len() == 2)
            .cloned()
    });
    for id in attacks.iter().filter_map(Value::as_str) {
        let profile = || fleet.list(HUBS[1], &format!("/v1/attacks/{id}/profile"));
        wait_for("its region's routers", || column(&profile()["interfaces"], "ifindex") == "1 1 1 1");
    }
    let steps = || fleet.list(HUBS[0], "/v1/traffic?customer=ACME")["pps"].clone();
    wait_for("the sum in a step", || steps().as_array().unwrap().iter().any(is_both));
    wait_for("a refusal", || fleet.get(HUBS[0], "/v1/traffic?customer=nobody").1["code"] == "no-customer");

    fleet.cut_us(true);
    wait_for("the lack", || fleet.get(HUBS[0], "/v1/traffic?customer=acme").1["missed"][0] == "us");
}
