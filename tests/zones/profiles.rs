//! Attacks' profiles at a hub.

use crate::fleet::{Fleet, HUBS, column};
use crate::support::{eventually, wait_for};

#[test]
fn a_hub_gives_each_regions_profile_and_samples_and_says_when_its_zone_is_out_of_reach() {
    let fleet = Fleet::start();
    ["ams", "fra", "nyc"].into_iter().for_each(|region| fleet.flood(region, "203.0.113.9"));
    let mut id = String::new();
    // One collector hears the first two regions.
    for (region, routers) in [("ams", [1, 2, 3, 4]), ("fra", [5, 6, 7, 8]), ("nyc", [9, 10, 11, 12])] {
        let open = || {
            column(&fleet.list(HUBS[0], &format!("/v1/attacks?open=true&region={region}"))["attacks"], "id")
        };
        id = eventually("its attack", || Some(open()).filter(|id| !id.is_empty()));
        wait_for("its region's routers", || {
            let interfaces =
                column(&fleet.list(HUBS[1], &format!("/v1/attacks/{id}/profile"))["interfaces"], "vantage");
            let mut found = Vec::from_iter(interfaces.split(' ').filter_map(|it| it.parse::<u32>().ok()));
            found.sort_unstable();
            found == routers
        });
    }
    let offered = || fleet.list(HUBS[0], &format!("/v1/attacks/{id}/effect"))["offered_bps"][1].as_u64();
    assert!(eventually("its effect", offered) > 0);
    assert_eq!(
        column(&fleet.list(HUBS[0], &format!("/v1/passing?attacks=nyc-999-1,{id}"))["attacks"], "id"),
        id
    );
    assert_eq!(fleet.get(HUBS[0], "/v1/passing?attacks=nyc").0, 400);
    assert!(fleet.insist(&format!("attacks {id} --pcap flood.pcap")).contains("443 (100%)"));
    assert!(std::fs::read(fleet.path("flood.pcap")).unwrap().windows(4).any(|it| it == [203, 0, 113, 9]));
    assert_eq!(fleet.get(HUBS[0], "/v1/attacks/nyc-999-1/profile").1["code"], "no-attack");
    fleet.cut_us(true);
    wait_for("a refusal", || fleet.get(HUBS[0], &format!("/v1/attacks/{id}/profile")).0 == 503);
}

#[test]
fn a_hub_hears_every_zones_calm_or_names_the_zone_and_gives_the_trimmed_size() {
    let fleet = Fleet::start();
    let unheard = |path: &str| fleet.list(HUBS[0], path)["unheard"].to_string();
    let trial = "/v1/calm?prefix=203.0.113.0/24&rule=discard%20udp";
    wait_for("enough calm in every zone", || unheard(trial) == "[]");
    assert_eq!(fleet.get(HUBS[0], "/v1/calm?prefix=203.0.113.0/24&rule=nonsense").0, 400);
    fleet.flood("ams", "203.0.113.9");
    let growth = eventually("a trimmed size", || {
        let growth = fleet.list(HUBS[0], "/v1/growth")["attacks"][0].clone();
        (growth["trimmed_peak"]["pps"].as_u64() > Some(0)).then_some(growth)
    });
    let headers = format!("/v1/attacks/{}/headers", growth["id"].as_str().unwrap());
    wait_for("its calm", || unheard(&headers) == "[]");
    assert!(unheard(&format!("{headers}?nearby=true")).contains("zone us"));
    assert_eq!(unheard(&format!("{headers}?calm=false")), "null");
    fleet.cut_us(true);
    for path in [trial, &headers] {
        wait_for("the zone's name", || unheard(path) == r#"["zone us"]"#);
    }
}
