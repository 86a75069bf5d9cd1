//! What was done about an attack lasts as long as the attack.

use floodwatch_model::attack::AttackPage;
use floodwatch_model::mitigation::DiversionPage;
use floodwatch_model::status::Status;
use reqwest::Method;
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::fleet::{Fleet, VICTIM};
use crate::support::{eventually, wait_for};

fn report(cluster: &Cluster, server: usize, routes: &[Value]) {
    let report = json!({"outputs": [], "revision": 1, "diversions": routes});
    let send = || cluster.as_admin(Method::PUT, server, "/v1/controllers/one").json(&report).send();
    wait_for("the report", || send().is_ok_and(|answer| answer.status().is_success()));
}

#[test]
fn an_attacks_withdrawn_routes_outlast_its_controllers_list_and_a_lost_disk() {
    let mut cluster = Cluster::running();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    fleet.flood(true);
    let attack = eventually("the attack", || {
        let open = cluster.get(0, "/v1/attacks?open=true").send().ok()?.json::<AttackPage>().ok()?;
        open.attacks.into_iter().find(|attack| attack.victim.is_some())
    });
    let route = |k: u64, prefix: String, attacks: Value| {
        json!({"prefix": prefix, "action": "divert", "state": "withdrawn", "controller": "one", "output": "edge",
            "attacks": attacks, "since_ms": attack.began_ms.0 + k, "withdrawn_ms": attack.began_ms.0 + k + 1})
    };
    let own = (0..600).map(|k| route(k, format!("{VICTIM}/32"), json!([attack.id])));
    let routes = Vec::from_iter(own.chain((0..200).map(|k| route(k, format!("10.9.{k}.0/24"), json!([])))));
    for server in 0..3 {
        report(&cluster, server, &routes);
    }
    report(&cluster, 0, &[]);
    report(&cluster, 1, &[]);
    cluster.kill(2);
    std::fs::remove_dir_all(cluster.path("data/s2")).unwrap();
    cluster.restart(2);

    let path = format!("/v1/diversions?attack={}", attack.id);
    for server in 0..3 {
        wait_for("all of the attack's routes, and no other", || {
            let page = cluster.get(server, &path).send().and_then(|answer| answer.json::<DiversionPage>());
            page.is_ok_and(|page| {
                page.past.len() == 600 && page.past.iter().all(|route| route.prefix.addr() == VICTIM)
            })
        });
    }
}

#[test]
fn a_note_and_a_dismissal_outlast_the_orders_that_the_state_holds_and_a_lost_disk() {
    let cluster = Cluster::write("http");
    cluster.preload(2);
    let mut cluster = cluster.started();
    let give = |order: Value| {
        let send = || cluster.as_admin(Method::POST, 0, "/v1/admin/orders").json(&order).send();
        wait_for("the order", || send().is_ok_and(|answer| answer.status().is_success()));
    };
    give(json!({"kind": "note", "attack": "r0-1-1", "note": "ransom letter", "key": "note"}));
    // The state would hold it for an hour, so it is dated long ago.
    let dismissal = json!({"kind": "dismiss", "attack": "r0-1-1", "by": "kim", "key": "dismiss"});
    wait_for("the dismissal", || {
        let request = cluster.as_admin(Method::POST, 0, "/v1/admin/orders").json(&dismissal);
        request.header("floodwatch-order-expires", 86_400_000).send().is_ok_and(|it| it.status().is_success())
    });
    std::thread::scope(|scope| {
        for thread in 0..32 {
            scope.spawn(move || {
                (0..126).for_each(|k| give(json!({"kind": "resume", "key": format!("{thread} {k}")})))
            });
        }
    });
    cluster.kill(2);
    std::fs::remove_dir_all(cluster.path("data/s2")).unwrap();
    cluster.restart(2);

    for server in [0, 2] {
        let read = |path: &str| {
            eventually(path, || {
                cluster.get(server, path).send().ok()?.error_for_status().ok()?.json::<Value>().ok()
            })
        };
        assert_eq!(read("/v1/orders?all=true")["orders"][0]["kind"], "resume");
        assert_eq!(read("/v1/attacks/r0-1-1/notes")["notes"][0]["text"], "ransom letter");
        assert_eq!(read("/v1/attacks/r0-1-1")["dismissed"]["by"], "kim");
    }
}
