//! What zones are known to lose or get wrong. Each test asks for the right result, and is expected to fail.

use std::fs;

use crate::fleet::{Fleet, HUBS, US};
use crate::support::{eventually, wait_for};

/// When the cut heals, the later of the two routers replaces the earlier.
#[test]
#[should_panic = "both zones have confirmed a router 1000021"]
fn known_bug_a_zone_that_is_cut_off_gives_out_a_number_of_another_zones_range() {
    let fleet = Fleet::start();
    HUBS.iter().for_each(|hub| _ = fleet.list(hub, "/v1/prefixes"));
    (0..2).for_each(|hub| fleet.cut(hub, 1, true));
    fleet.insist("routers add 1000021 region=fra");
    let (code, _) = eventually("a router, or a refusal that names a range", || {
        let answer = fleet.attempt("routers add 1000021 region=nyc --config us/admin.toml");
        Some(answer).filter(|(code, text)| *code == 0 || text.contains("999999"))
    });
    assert_ne!(code, 0, "both zones have confirmed a router 1000021");
}

#[test]
#[should_panic = "the hub's backup has no traffic"]
fn known_bug_a_hubs_backup_lacks_the_zones_traffic() {
    let fleet = Fleet::start();
    let has_traffic = |options: &str| {
        _ = fs::remove_file(fleet.path("backup"));
        fleet.insist(&format!("backup {options} backup"));
        let text = fs::read_to_string(fleet.path("backup")).unwrap();
        text.lines().any(|line| line.starts_with(r#"{"file":"#) && line.contains("traffic"))
    };
    wait_for("a step of traffic", || fleet.get(US, "/v1/traffic").1["pps"][0].is_u64());
    wait_for("the zone's own backup to have it", || has_traffic("--config us/admin.toml"));
    assert!(has_traffic("--zone us"), "the hub's backup has no traffic");
}
