//! A customer's token, at a server and at a hub, on loopback, where anybody else may read everything.

use floodwatch_config::ClientFile;
use serde_json::Value;

use crate::fleet::{EU, Fleet, HUBS, column};
use crate::support::{eventually, wait_for};

const OPEN_TO_ALL: [&str; 2] = ["/healthz", "/readyz"];
const OWN: [&str; 6] = [
    "/v1/attacks",
    "/v1/traffic",
    "/v1/attacks/{id}",
    "/v1/attacks/{id}/sizes",
    "/v1/attacks/{id}/profile",
    "/v1/attacks/{id}/samples.pcap",
];

#[test]
fn a_customer_reads_its_own_attacks_and_traffic_and_nothing_else_by_any_path() {
    let fleet = Fleet::start();
    fleet.run("token add . portal --role customer", 2);
    fleet.run("token add . portal --role read --customer acme", 2);
    fleet.run("token add . portal --role customer --customer acme", 0);
    fleet.insist("apply .");
    fleet.insist("prefixes add 192.0.2.0/24 customer=ACME");
    let token = ClientFile::load(&fleet.path("tokens/portal.toml")).unwrap().token.unwrap();
    let ask = |method: &str, url: String| {
        eventually(&url, || {
            let request =
                fleet.http.request(method.to_uppercase().parse().unwrap(), &url).bearer_auth(token.expose());
            let answer = request.send().ok().filter(|answer| answer.status() != 503)?;
            Some((answer.status().as_u16(), answer.text().unwrap()))
        })
    };
    [("ams", "203.0.113.9"), ("fra", "203.0.113.9"), ("ams", "192.0.2.9")]
        .into_iter()
        .for_each(|it| fleet.flood(it.0, it.1));
    let ids = |prefix| column(&fleet.list(HUBS[0], &format!("/v1/attacks?prefix={prefix}"))["attacks"], "id");
    wait_for("all attacks", || ids("203.0.113.9").contains(' ') && !ids("192.0.2.9").is_empty());
    let [own, other] =
        ["203.0.113.9", "192.0.2.9"].map(|victim| ids(victim).split(' ').next().unwrap().to_owned());

    for base in [EU, HUBS[0]] {
        wait_for("the token", || ask("get", format!("{base}/v1/regions")).0 == 403);
        for (path, operations) in fleet.list(base, "/openapi.json")["paths"].as_object().unwrap() {
            let url = |id| format!("{base}{}", path.replace("{id}", id).replace(['{', '}'], ""));
            for method in
                operations.as_object().unwrap().keys().filter(|_| !OPEN_TO_ALL.contains(&path.as_str()))
            {
                let (status, text) = ask(method, url(&own));
                assert_eq!(
                    status,
                    if OWN.contains(&path.as_str()) && method == "get" { 200 } else { 403 },
                    "{method} {path}: {text}"
                );
                let hidden = ["\"vantage\"", "ACME", "192.0.2.", &other];
                assert!(
                    !hidden.iter().any(|it| text.contains(it))
                        && !text.replace("entrances\":[]", "").contains("entrances"),
                    "{path}: {text}"
                );
                if status == 200 && path.contains("{id}") {
                    let refusal = ask(method, url(&other));
                    assert_eq!((refusal.0, refusal), (404, ask(method, url("ams-99-1"))));
                }
            }
        }
        for path in [
            "/v1/traffic?customer=shop",
            "/v1/attacks?for_customer=shop",
            "/v1/unheard-of",
            "/v1/replica/head",
        ] {
            assert_eq!(ask("get", format!("{base}{path}")).0, 403, "{path}");
        }
        assert_eq!(ask("get", format!("{base}/v1/attacks?before={other}")).0, 404);
        let page = |query: &str| {
            serde_json::from_str::<Value>(&ask("get", format!("{base}/v1/attacks?limit=1{query}")).1).unwrap()
        };
        let first = page("");
        assert_eq!(first["next"], first["attacks"][0]["id"]);
        assert_eq!(
            page(&format!("&before={}", first["next"].as_str().unwrap()))["attacks"][0]["customer"],
            "acme"
        );
    }
    assert_eq!(ask("get", format!("{}/zones/eu/v1/admin/cluster", HUBS[0])).0, 403);

    for arguments in [
        "--customer acme --since 1h".into(),
        "--config tokens/portal.toml".into(),
        format!("{own} --config tokens/portal.toml"),
    ] {
        let report: Value =
            serde_json::from_str(&fleet.insist(&format!("report {arguments} --json"))).unwrap();
        assert_eq!(column(&report["attacks"], "victim"), "203.0.113.9/32", "two regions saw one flood");
    }

    fleet.insist(&format!("dismiss {own}"));
    for base in [EU, HUBS[0]] {
        let listed = column(&fleet.list(base, "/v1/attacks?for_customer=acme")["attacks"], "id");
        assert_eq!(listed, ids("203.0.113.9").replace(&own, "").trim(), "a false alarm is left out");
    }
    let report = fleet.insist("report --customer acme --since 1h --csv");
    assert!(report.contains("203.0.113.9") && !report.contains(&own), "{report}");
    fleet.insist(&format!("dismiss {}", ids("203.0.113.9").replace(' ', ",")));
    assert_eq!(column(&fleet.list(EU, "/v1/attacks?for_customer=acme")["attacks"], "id"), "");
}
