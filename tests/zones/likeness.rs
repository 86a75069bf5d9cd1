//! A hub must answer as the zones' own servers do.

use serde_json::Value;

use crate::fleet::{EU, Fleet, HUBS, US, column};
use crate::support::wait_for;

/// It fails when the servers get a path that the hub has not been taught.
#[test]
fn a_hub_knows_every_operation_that_it_describes() {
    let fleet = Fleet::start();
    let document = fleet.list(HUBS[0], "/openapi.json");
    for (path, operations) in document["paths"].as_object().unwrap() {
        let filled =
            Vec::from_iter(path.split('/').map(|part| if part.starts_with('{') { "nyc" } else { part }));
        for method in operations.as_object().unwrap().keys().filter(|key| *key != "parameters") {
            let url = format!("{}{}?unheard-of=1", HUBS[0], filled.join("/"));
            let request = fleet.http.request(method.to_uppercase().parse().unwrap(), url);
            let answer: Value = request.bearer_auth(&fleet.token).send().unwrap().json().unwrap_or_default();
            assert!(
                answer["code"] != "not-found" && answer["code"] != "wrong-method",
                "{method} {path}: {answer}"
            );
        }
    }
}

/// Of all pages.
fn ids(fleet: &Fleet, base: &str, query: &str) -> Vec<String> {
    let (mut ids, mut before) = (Vec::new(), String::new());
    loop {
        let page = fleet.list(base, &format!("/v1/attacks?{query}{before}"));
        ids.extend(column(&page["attacks"], "id").split_whitespace().map(String::from));
        let Some(next) = page["next"].as_str() else { return ids };
        before = format!("&before={next}");
    }
}

#[test]
fn a_campaign_in_every_zone_is_listed_and_streamed_once_though_a_hub_dies_in_it() {
    const VICTIMS: usize = 200;
    let mut fleet = Fleet::start();
    fleet.insist("prefixes add 32.0.0.0/6 customer=many");
    let mut cursor = fleet.list(HUBS[0], "/v1/attacks?open=true")["cursor"].as_str().unwrap().to_owned();
    for (region, first) in [("ams", 32), ("fra", 33), ("nyc", 34)] {
        (0..VICTIMS).for_each(|k| fleet.flood(region, &format!("{first}.{k}.0.1")));
    }
    let mut seen = fleet.follow(HUBS[0], &mut cursor, "attack attack attack");
    fleet.kill("h0");
    wait_for("all victims", || {
        ids(&fleet, HUBS[1], "open=true&customer=many&limit=170").len() >= 3 * VICTIMS
    });
    fleet.calm();
    [(EU, "clear clear"), (US, "clear")].into_iter().for_each(|(zone, all)| fleet.until_reading(zone, all));
    seen.extend(fleet.follow(HUBS[1], &mut cursor, "clear clear clear"));
    fleet.start_hub(0);

    let sorted = |mut ids: Vec<String>| (ids.sort(), ids).1;
    let recorded = sorted([EU, US].map(|zone| ids(&fleet, zone, "limit=1000")).concat());
    for part in ["began", "ended"] {
        let streamed = Vec::from_iter(seen.iter().map(|verdict| column(&verdict[part], "id"))).join(" ");
        assert_eq!(sorted(streamed.split_whitespace().map(String::from).collect()), recorded, "{part}");
    }
    let listed = ids(&fleet, HUBS[0], "limit=37");
    assert_eq!(listed, ids(&fleet, HUBS[1], "limit=1000"));
    // One region's attacks may fill a page by themselves.
    for limit in [2, 37, 450] {
        let page = fleet.list(HUBS[1], &format!("/v1/attacks?limit={limit}"));
        assert!(column(&page["attacks"], "id").split_whitespace().eq(&listed[..limit]), "{limit}");
    }
    assert_eq!(sorted(listed), recorded);
}
