//! What the hubs tell each zone's own controller of the other zone.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::fleet::{EU, Fleet, US, column};
use crate::support::wait_for;

const VICTIM: &str = "203.0.113.7";

#[test]
fn a_zones_controller_has_a_floods_sum_and_leaves_a_shared_route_while_the_other_zone_needs_it() {
    let mut fleet = Fleet::start();
    let log = fleet.path("events");
    fleet.write("scrubber", &format!("#!/bin/sh\necho $1 >>{}\n", log.display()));
    fs::set_permissions(fleet.path("scrubber"), fs::Permissions::from_mode(0o755)).unwrap();
    fleet.write(
        "rules.toml",
        "allow = ['203.0.113.0/24']\nhold_s = 3\n[output.o]\nkind = 'command'\nprogram = 'scrubber'",
    );
    for zone in ["eu", "us"] {
        let rest = format!("--rules rules.toml --state-dir of-{zone} --name of-{zone}");
        fleet.spawn(&format!("of-{zone}"), &format!("controller --config {zone}/admin.toml {rest}"));
    }
    ["ams", "nyc"].into_iter().for_each(|region| fleet.flood(region, VICTIM));
    let routes = |zone| fleet.list(zone, "/v1/diversions")["diversions"].clone();
    for zone in [EU, US] {
        wait_for("a route", || column(&routes(zone), "state").contains("announced"));
        wait_for("the sum of both zones", || {
            let own = fleet.list(zone, "/v1/attacks?open=true")["attacks"][0]["reported_bps"].as_u64();
            let sum = fleet.list(zone, "/v1/growth")["attacks"][0]["reported_peak"]["bps"].as_u64();
            own.zip(sum).is_some_and(|(own, sum)| own > 0 && 2 * sum > 3 * own)
        });
    }

    fleet.calm();
    fleet.flood("nyc", VICTIM);
    wait_for("a withdrawal that waits", || {
        routes(EU).to_string().contains("another controller still needs it")
    });
    let has_released = || fs::read_to_string(&log).unwrap().contains("release");
    assert!(!has_released());
    fleet.calm();
    wait_for("both withdrawals", || [EU, US].iter().all(|zone| routes(zone) == serde_json::json!([])));
    assert!(has_released());
}
