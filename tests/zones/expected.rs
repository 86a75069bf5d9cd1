//! Traffic that an operator expects.

use crate::fleet::{EU, Fleet, HUBS, column};
use crate::support::{eventually, wait_for};

#[test]
fn expected_traffic_is_no_attack_at_an_empty_collector_and_no_calm_traffic_afterwards() {
    let mut fleet = Fleet::start();
    let expect = |host, time| format!("expect 203.0.113.{host} --protocol tcp --port 443 --for {time}");
    // The judges' notes take seconds to tell of so many.
    (1..=32).for_each(|host| _ = fleet.insist(&expect(host, "1h")));
    [1, 9, 17, 25].into_iter().for_each(|host| fleet.flood("ams", &format!("203.0.113.{host}")));
    fleet.kill("eu-collector");
    fleet.until_reading(EU, "unknown unknown");
    std::fs::remove_file(fleet.path("6343.state")).unwrap();
    fleet.start_collector("eu", 6343);
    wait_for("the reason", || {
        fleet.list(HUBS[0], "/v1/explain?address=203.0.113.9")["finding"] == "expected"
    });
    fleet.until_reading(EU, "clear clear");
    assert_eq!(column(&fleet.list(EU, "/v1/attacks")["attacks"], "victim"), "");

    let order = fleet.insist(&expect(9, "3s"));
    assert!(order.contains("tcp to port 443") && !order.contains("discard"), "{order}");
    let id = eventually("the attack", || {
        fleet.list(EU, "/v1/attacks?prefix=203.0.113.9")["attacks"][0]["id"].as_str().map(String::from)
    });
    wait_for("its headers", || {
        let headers = fleet.list(EU, &format!("/v1/attacks/{id}/headers"));
        let count = |list| headers["routers"][0][list].as_array().map_or(0, Vec::len);
        assert_eq!(count("calm"), 0);
        count("recent") > 80
    });
}
