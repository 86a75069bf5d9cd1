//! Customers' tokens and tokens that expire, at a server and at a hub, on loopback, where anybody else may read everything.

use std::io::Read;

use floodwatch_config::ClientFile;
use serde_json::Value;

use crate::fleet::{EU, Fleet, HUBS, column};
use crate::support::{eventually, wait_for};

const OPEN_TO_ALL: [&str; 2] = ["/healthz", "/readyz"];
const OWN: [&str; 8] = [
    "/v1/attacks",
    "/v1/report",
    "/v1/traffic",
    "/v1/attacks/{id}",
    "/v1/attacks/{id}/sizes",
    "/v1/attacks/{id}/profile",
    "/v1/attacks/{id}/effect",
    "/v1/attacks/{id}/samples.pcap",
];
const VICTIM: [u8; 4] = [203, 0, 113, 9];

struct Holder<'a>(&'a Fleet, String);

impl<'a> Holder<'a> {
    fn of(fleet: &'a Fleet, name: &str) -> Self {
        let file = ClientFile::load(&fleet.path(&format!("tokens/{name}.toml"))).unwrap();
        Self(fleet, file.token.unwrap().expose().into())
    }

    fn send(&self, method: &str, url: &str) -> reqwest::blocking::Response {
        eventually(url, || {
            let request = self.0.http.request(method.to_uppercase().parse().unwrap(), url);
            request.bearer_auth(&self.1).send().ok().filter(|answer| answer.status() != 503)
        })
    }

    /// With its headers, but for the date.
    fn ask(&self, method: &str, url: &str) -> (u16, String) {
        let mut answer = self.send(method, url);
        answer.headers_mut().remove("date");
        (answer.status().as_u16(), format!("{:?} {}", answer.headers().clone(), answer.text().unwrap()))
    }

    fn json(&self, url: &str) -> Value {
        eventually(url, || self.send("get", url).json::<Value>().ok().filter(|it| it["incomplete"].is_null()))
    }

    fn has_samples(&self, base: &str, id: &str) -> bool {
        let pcap = self.send("get", &format!("{base}/v1/attacks/{id}/samples.pcap")).bytes().unwrap();
        pcap.windows(4).any(|it| it == VICTIM)
    }
}

#[test]
fn a_customer_reads_its_own_attacks_and_nothing_else_by_any_path() {
    let fleet = Fleet::start();
    fleet.run("token add . portal --role customer", 2);
    fleet.run("token add . portal --role read --customer acme", 2);
    fleet.run("token add . portal --role customer --customer acme", 0);
    fleet.run("token add . portal --customer shop", 2);
    fleet.run("token add . misspelt --role customer --customer SHOP", 0);
    let misspelt = Holder::of(&fleet, "misspelt");
    fleet.write("list.csv", "name,customer\nheir,shop\nportal,acme\n");
    assert!(fleet.run("token import . list.csv --out list.csv", 2).contains("cannot write a new file"));
    fleet.run("token import . list.csv --out issued.csv", 0);
    let issued = std::fs::read_to_string(fleet.path("issued.csv")).unwrap();
    let heir = issued.lines().find_map(|row| row.strip_prefix("heir,")).unwrap();
    fleet.insist("apply .");
    fleet.insist("prefixes add 192.0.2.0/24 customer=ACME");
    let (acme, shop) = (Holder::of(&fleet, "portal"), Holder(&fleet, heir.into()));
    [("ams", "203.0.113.9"), ("fra", "203.0.113.9"), ("nyc", "203.0.113.9"), ("ams", "192.0.2.9")]
        .into_iter()
        .for_each(|it| fleet.flood(it.0, it.1));
    let ids = |query| column(&fleet.list(HUBS[0], &format!("/v1/attacks?prefix={query}"))["attacks"], "id");
    wait_for("all attacks", || ids("203.0.113.9").split(' ').count() == 3 && !ids("192.0.2.9").is_empty());
    for (typed, found) in [("acme", "acme acme acme"), ("ACME", "ACME"), ("Acme", "")] {
        assert_eq!(
            column(&fleet.list(HUBS[0], &format!("/v1/attacks?customer={typed}"))["attacks"], "customer"),
            found
        );
    }
    let (own, other) = (ids("203.0.113.9&region=ams"), ids("192.0.2.9"));
    let far = ids("203.0.113.9&region=nyc");

    for base in [EU, HUBS[0]] {
        wait_for("the token", || acme.ask("get", &format!("{base}/v1/regions")).0 == 403);
        wait_for("the samples", || acme.has_samples(base, &own));
        for (path, operations) in fleet.list(base, "/openapi.json")["paths"].as_object().unwrap() {
            let url = |id| format!("{base}{}", path.replace("{id}", id).replace(['{', '}'], ""));
            for method in operations.as_object().unwrap().keys().filter(|_| !OPEN_TO_ALL.contains(&&**path)) {
                let (status, text) = acme.ask(method, &url(&own));
                let is_own = OWN.contains(&path.as_str()) && method == "get";
                assert_eq!(status, if is_own { 200 } else { 403 }, "{method} {path}: {text}");
                let hidden = [
                    "\"vantage\"",
                    "\"router\"",
                    "entrances",
                    "ACME",
                    "shop",
                    "192.0.2.",
                    "floodwatch-",
                    &other,
                ];
                let text = text.replace("entrances\":[]", "");
                assert_eq!(hidden.iter().find(|it| text.contains(**it)), None, "{path}: {text}");
                if is_own && path.contains("{id}") {
                    let refusal = acme.ask(method, &url(&other));
                    assert_eq!(refusal.0, 404);
                    assert_eq!(
                        [refusal.clone(), refusal],
                        ["ams-99-1", "none-1-1"].map(|id| acme.ask(method, &url(id)))
                    );
                }
            }
        }
        for (path, status) in [
            ("/v1/report?customer=shop", 403),
            ("/v1/attacks?customer=shop", 403),
            ("/v1/traffic?customer=shop", 403),
            ("/v1/traffic?customer=ACME", 403),
            ("/v1/traffic?addable=true", 400),
            ("/v1/unheard-of", 403),
            ("/v1/replica/report?customer=acme", 403),
            ("/zones/eu/v1/base", 403),
            ("/v1/attacks?vantage=1", 400),
            ("/v1/attacks?limit=0", 400),
            ("/v1/report?since=then", 400),
            (&format!("/v1/attacks?before={other}"), 404),
            ("/report", 200),
        ] {
            assert_eq!(acme.ask("get", &format!("{base}{path}")).0, status, "{path}");
        }
        for path in ["report", "traffic"] {
            assert_eq!(acme.json(&format!("{base}/v1/{path}?customer=acme"))["customer"], "acme");
            assert_eq!(
                misspelt.ask("get", &format!("{base}/v1/{path}")).0,
                404,
                "it must not read those of shop"
            );
        }
        let first = acme.json(&format!("{base}/v1/attacks?limit=1"));
        assert_eq!(first["next"], first["attacks"][0]["id"]);
        let second =
            acme.json(&format!("{base}/v1/attacks?limit=1&before={}", first["next"].as_str().unwrap()));
        assert_eq!(column(&second["attacks"], "customer"), "acme");
    }

    for arguments in ["--customer acme --since 1h", "--config tokens/portal.toml"] {
        let report: Value =
            serde_json::from_str(&fleet.insist(&format!("report {arguments} --json"))).unwrap();
        assert_eq!(column(&report["attacks"], "victim"), "203.0.113.9/32");
        assert_eq!(report["attacks"][0]["ids"].as_array().unwrap().len(), 3, "two zones saw one flood");
    }
    assert!(fleet.insist(&format!("attacks {own} --config tokens/portal.toml")).contains("443 (100%)"));
    assert!(fleet.insist("report --customer shop").starts_with("0 attacks on shop"));
    wait_for("a misspelt name's refusal", || {
        fleet.run("report --customer Shop", 2).contains("no customer \"Shop\"")
    });

    // The new customer gets an attack of its own, and the packets of the first attack are shown to neither.
    fleet.insist("prefixes add 203.0.113.0/25 customer=shop");
    for base in [EU, HUBS[0]] {
        wait_for("the new owner", || !acme.has_samples(base, &own));
        assert_eq!(acme.json(&format!("{base}/v1/attacks/{own}/profile"))["samples"], 0);
        assert_eq!(shop.ask("get", &format!("{base}/v1/attacks/{own}")).0, 404);
        wait_for("the first attack's end", || {
            acme.json(&format!("{base}/v1/attacks/{own}"))["ended_ms"].is_u64()
        });
        assert!(shop.json(&format!("{base}/v1/attacks?open=true")).to_string().contains("203.0.113.9/32"));
        assert_eq!(acme.json(&format!("{base}/v1/attacks/{own}/profile"))["samples"], 0);
    }

    fleet.cut_us(true);
    wait_for("a report that says what it lacks", || {
        let (code, text) = fleet.attempt("report --config tokens/portal.toml");
        code == 2 && text.contains(&own) && text.contains("may lack attacks")
    });
    let status = |id: &str| {
        let request = fleet.http.get(format!("{}/v1/attacks/{id}", HUBS[0])).bearer_auth(&shop.1);
        eventually(id, || request.try_clone()?.send().ok()).status()
    };
    assert_eq!(
        [status(&far), status("nyc-99-1")],
        [503, 503],
        "another's attack is refused like a missing one"
    );

    fleet.cut_us(false);
    fleet.insist(&format!("dismiss {own} --by kim --note private"));
    for base in [EU, HUBS[0]] {
        for path in ["attacks", "report"] {
            wait_for("the false alarm to go", || {
                !acme.json(&format!("{base}/v1/{path}")).to_string().contains(&own)
            });
        }
        for part in ["", "/effect"] {
            let (status, text) = acme.ask("get", &format!("{base}/v1/attacks/{own}{part}"));
            assert!(
                status == 200 && !["kim", "admin", "private"].iter().any(|it| text.contains(it)),
                "{text}"
            );
        }
        assert_eq!(acme.json(&format!("{base}/v1/attacks/{own}"))["dismissed"]["by"], "operator");
    }
}

#[test]
fn a_token_that_expires_ends_its_streams_and_is_refused_though_its_successor_counts() {
    let fleet = Fleet::start();
    assert!(fleet.run("token add . eve --role read --until 2020-01-01", 2).contains("has passed"));
    fleet.run("token add . eve --role read --until 2999-01-01", 0);
    let eve = Holder::of(&fleet, "eve");
    assert!(fleet.run("token add . eve", 2).contains("give --for or --until"));
    fleet.run("token add . eve --for 365d", 0);
    fleet.insist("apply .");
    let streams = [EU, HUBS[0]].map(|base| eve.send("get", &format!("{base}/v1/stream")));
    assert!(streams.iter().all(|stream| stream.status() == 200));

    let soon = floodwatch_model::time::UnixMs::from(std::time::SystemTime::now())
        + std::time::Duration::from_secs(5);
    for file in ["eu/cluster.toml", "us/cluster.toml"] {
        let text = std::fs::read_to_string(fleet.path(file)).unwrap();
        fleet.write(file, &text.replace("2999-01-01T00:00:00Z", &soon.plain()));
    }
    fleet.run("init . --update", 0);
    fleet.insist("apply .");
    for (mut stream, base) in streams.into_iter().zip([EU, HUBS[0]]) {
        wait_for("the stream's end", || stream.read(&mut [0; 1 << 16]).unwrap() == 0);
        let (status, text) = eve.ask("get", &format!("{base}/v1/stream"));
        assert!(status == 401 && text.contains("the token of eve expired at 2"), "{text}");
        assert_eq!(Holder::of(&fleet, "eve").ask("get", &format!("{base}/v1/regions")).0, 200);
    }
    let listed = fleet.run("token list .", 0);
    assert!(
        listed.contains(&format!("eve: read, 2 tokens, expired {}, expires 2", soon.timestamp())),
        "{listed}"
    );

    fleet.run("token add . admin --for 1h", 0);
    fleet.insist("apply .");
    assert!(fleet.run("token revoke . admin --old", 2).contains("every admin token would expire"));
}
