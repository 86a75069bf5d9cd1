//! Attacks and vantages, from a vantage's samples to the lists.

use floodwatch_model::attack::{Attack, AttackPage, Vector};
use floodwatch_model::status::{Status, VantagePage};
use floodwatch_model::view::VantageState;

use crate::cluster::{Cluster, SERVERS};
use crate::fleet::{Fleet, VICTIM};
use crate::stream::Subscriber;
use crate::support::{floodwatch, wait_for};

fn page(cluster: &Cluster, server: usize, query: &str) -> Option<AttackPage> {
    cluster.get(server, &format!("/v1/attacks{query}")).send().unwrap().json().ok()
}

fn states(cluster: &Cluster, region: &str) -> Vec<VantageState> {
    let page: VantagePage =
        cluster.get(1, &format!("/v1/vantages?region={region}")).send().unwrap().json().unwrap();
    page.vantages.iter().map(|vantage| vantage.state).collect()
}

#[test]
fn an_attack_is_listed_with_its_size_while_it_is_open_and_kept_when_it_has_ended() {
    let mut cluster = Cluster::running();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    wait_for("calm vantages", || states(&cluster, "r0") == [VantageState::Calm; 20]);
    assert_eq!(states(&cluster, "r1"), [VantageState::Silent; 20]);

    fleet.flood(true);
    let mut open = None;
    wait_for("the victim's attack alone, at its size", || {
        open = page(&cluster, 2, "?open=true");
        let is_sized = |attack: &Attack| {
            attack.victim.is_some() && attack.pps.abs_diff(Fleet::FLOOD_PPS) < Fleet::FLOOD_PPS / 4
        };
        open.as_ref().is_some_and(|page| matches!(&page.attacks[..], [attack] if is_sized(attack)))
    });
    let AttackPage { attacks, cursor, next, .. } = open.unwrap();
    let attack = &attacks[0];
    assert_eq!(
        (attack.victim.unwrap().to_string(), attack.ended_ms, next),
        (format!("{VICTIM}/32"), None, None)
    );
    assert_eq!((&attack.vectors[..], attack.entrances.len()), (&[Vector::Syn][..], 20));
    wait_for("witnesses", || states(&cluster, "r0") == [VantageState::Witness; 20]);
    wait_for("no attack in r1", || {
        page(&cluster, 0, "?region=r1").is_some_and(|page| page.attacks.is_empty())
    });

    let json = |path: &str| cluster.get(1, path).send().unwrap().json::<serde_json::Value>().unwrap();
    wait_for("a chart at its size", || {
        let sizes = json(&format!("/v1/attacks/{}/sizes", attack.id));
        sizes["pps"].as_array().unwrap().iter().any(|pps| pps.as_u64() > Some(Fleet::FLOOD_PPS / 2))
    });
    wait_for("its metrics", || {
        cluster.metric(1, r#"attacks_pps{region="r0"}"#) > Fleet::FLOOD_PPS as f64 / 2.0
    });
    assert_eq!(cluster.metric(1, r#"attacks_by_vector{vector="syn"}"#), 1.0);
    assert_eq!(json("/v1/coverage")["coverage"]["r1"]["silent"], 20);
    assert_eq!(json("/v1/vantages?trouble=true")["vantages"].as_array().unwrap().len(), 20);
    assert_eq!(json(&format!("/v1/attacks/{}", attack.id))["began_at"], attack.began_ms.plain());
    for scope in ["open=true", "open=false"] {
        let found = |query: &str| page(&cluster, 1, &format!("?{scope}&{query}")).unwrap().attacks.len();
        let searches = [format!("prefix={VICTIM}&since=2020-01-01"), format!("prefix={VICTIM}&until=1000")];
        assert_eq!([found(&searches[0]), found(&searches[1]), found("prefix=::/0")], [1, 0, 0]);
    }
    for bad in ["prefix=203.0.113", "since=yesterday", "since=2&until=1"] {
        assert_eq!(json(&format!("/v1/attacks?{bad}"))["code"], "bad-parameter");
    }

    fleet.flood(false);
    let mut stream = Subscriber::new(&cluster, 1, &cursor);
    let mut ends = std::iter::repeat_with(|| stream.next_verdict()).flat_map(|verdict| verdict.ended);
    let end = ends.find(|end| end.id == attack.id).unwrap();
    SERVERS.for_each(|k| cluster.kill(k));
    let cluster = cluster.started();
    for server in SERVERS {
        let mut kept = None;
        wait_for("the ended attack", || {
            kept = cluster
                .get(server, &format!("/v1/attacks/{}", attack.id))
                .send()
                .unwrap()
                .json::<Attack>()
                .ok();
            kept.is_some()
        });
        let kept = kept.unwrap();
        assert_eq!((kept.began_ms, kept.ended_ms, kept.pps), (attack.began_ms, Some(end.ended_ms), 0));
        assert_eq!(kept.peak_pps, end.peak_pps);
    }
}

#[test]
fn pages_of_attacks_join_without_a_gap() {
    let cluster = Cluster::write("http");
    cluster.preload(500);
    let cluster = cluster.started();
    let (mut seqs, mut query) = (Vec::new(), "?limit=7".to_owned());
    loop {
        let mut answer = None;
        wait_for("a page", || answer.insert(page(&cluster, seqs.len() % 3, &query)).is_some());
        let AttackPage { attacks, next, .. } = answer.flatten().unwrap();
        seqs.extend(attacks.iter().map(|attack| attack.id.seq));
        let Some(next) = next else { break };
        query = format!("?limit=7&before={next}");
    }
    assert_eq!(seqs, (0..250).rev().map(|k| 2 * k + 1).collect::<Vec<_>>());
    assert!(page(&cluster, 0, "?open=true").unwrap().attacks.is_empty());
}

#[test]
fn an_ended_attacks_chart_outlasts_a_restart_of_every_server() {
    let mut cluster = Cluster::running();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    wait_for("calm vantages", || states(&cluster, "r0") == [VantageState::Calm; 20]);
    fleet.flood(true);
    let mut id = None;
    wait_for("the victim's attack", || {
        let mut open = page(&cluster, 0, "?open=true").into_iter().flat_map(|page| page.attacks);
        id = open.find(|attack| attack.victim.is_some()).map(|attack| attack.id);
        id.is_some()
    });
    let id = id.unwrap();
    let path = format!("/v1/attacks/{id}/sizes");
    let has_chart = |cluster: &Cluster, server| {
        let sizes = cluster.get(server, &path).send().and_then(|answer| answer.json::<serde_json::Value>());
        sizes.is_ok_and(|sizes| sizes["pps"].as_array().is_some_and(|points| !points.is_empty()))
    };
    wait_for("its chart", || has_chart(&cluster, 0));
    fleet.flood(false);
    for server in 0..3 {
        wait_for("its end", || {
            page(&cluster, server, "?open=true").is_some_and(|page| page.attacks.is_empty())
        });
    }
    let saved = || std::fs::read_to_string(cluster.path("data/s0/charts.jsonl")).unwrap_or_default();
    wait_for("its chart on the disk", || saved().contains(&id.to_string()));
    for server in 0..3 {
        cluster.kill(server);
        cluster.restart(server);
        wait_for("its answer", || cluster.get(server, &path).send().is_ok());
    }
    assert!((0..3).any(|server| has_chart(&cluster, server)), "the chart is lost");
}

#[test]
fn a_search_for_a_misspelt_customer_says_so() {
    let cluster = Cluster::running();
    wait_for("the warning", || {
        let asked = floodwatch(cluster.path(""), "attacks --config reader.toml --customer acne").output();
        String::from_utf8_lossy(&asked.unwrap().stderr).contains("no customer \"acne\"")
    });
}
