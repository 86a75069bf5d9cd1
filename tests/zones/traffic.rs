//! Customers' traffic at a hub.

use serde_json::Value;

use crate::fleet::{Fleet, HUBS};
use crate::support::wait_for;

#[test]
fn a_hub_adds_up_a_customers_traffic_in_all_zones_and_says_when_it_lacks_one() {
    let fleet = Fleet::start();
    // Each is 400,000 packets a second.
    ["ams", "nyc"].into_iter().for_each(|region| fleet.flood(region, "203.0.113.9"));
    let is_both = |pps: &Value| pps.as_u64().is_some_and(|pps| (700_000..900_000).contains(&pps));
    wait_for("the sum in a step", || {
        let series = fleet.get(HUBS[0], "/v1/traffic?customer=ACME").1;
        series["customer"] == "acme" && series["pps"].as_array().is_some_and(|all| all.iter().any(is_both))
    });
    wait_for("the sum now", || {
        let top = fleet.get(HUBS[1], "/v1/top?by=pps").1;
        is_both(&top["customers"][0]["pps"])
            && is_both(&top["hosts"][0]["pps"])
            && top["hosts"][0]["host"] == "203.0.113.9"
    });
    wait_for("a refusal", || fleet.get(HUBS[0], "/v1/traffic?customer=nobody").1["code"] == "no-customer");
    wait_for("a bad time's refusal", || fleet.get(HUBS[0], "/v1/traffic?since=noon").0 == 400);

    fleet.cut_us(true);
    wait_for("the lack", || fleet.get(HUBS[0], "/v1/traffic?customer=acme").1["missed"][0] == "us");
}
