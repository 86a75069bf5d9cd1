//! The sieve over past actions may pass too much, never too little.

use floodwatch_model::mitigation::Diversion;
use floodwatch_model::time::UnixMs;
use floodwatch_record::{Entry, PastAction, PastActions};
use floodwatch_store::Founding;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tempfile::tempdir;

use crate::server::{keep_up, me, open, record};

const NETS: [&str; 4] = ["192.0.2.0/24", "192.0.2.1/32", "198.51.100.0/24", "2001:db8::/48"];

#[test]
fn an_attack_gets_each_route_that_named_or_met_it_also_after_a_restart_and_damage() {
    let (dir, mut rng) = (tempdir().unwrap(), SmallRng::seed_from_u64(1));
    let (store, _) = open(dir.path());
    let (mut founding, mut ids, mut routes) = (Founding::anew(&store).unwrap(), Vec::new(), Vec::new());
    for seq in 1..=400 {
        let (mut record, mut batch) = (record("r0", seq), PastActions::default());
        record.began.iter_mut().for_each(|begin| begin.victim = NETS.choose(&mut rng).unwrap().parse().ok());
        ids.extend(record.begins().zip(&record.began).map(|((id, _), begin)| (id, begin.victim)));
        for _ in 0..rng.random_range(0..30) {
            let (id, victim) = ids.choose(&mut rng).unwrap();
            let since = record.epoch.start().0.saturating_sub(rng.random_range(0..2_000));
            let route = json!({"prefix": victim, "action": "divert", "state": "withdrawn", "controller": "one",
                "attacks": Vec::from_iter(rng.random_bool(0.5).then_some(id)),
                "since_ms": since, "withdrawn_ms": since + rng.random_range(0..500)});
            let route: Diversion = serde_json::from_value(route).unwrap();
            batch.push(&PastAction::Route(route.clone().into()));
            routes.push(route);
        }
        founding.push(&Entry::Verdict(record)).unwrap();
        founding.push(&Entry::Past(batch)).unwrap();
        founding.end_slot().unwrap();
    }
    founding.finish([me()]).unwrap();
    keep_up(&store).unwrap();
    drop(store);
    std::fs::write(dir.path().join("log/index-past"), [7; 100]).unwrap();
    let (store, _) = open(dir.path());
    store.scrub().unwrap();
    keep_up(&store).unwrap();

    let (mut due, mut read) = (0, 0);
    for (id, victim) in &ids {
        let (attack, victim) = (store.attack(id).unwrap().unwrap(), victim.unwrap());
        let found = store.past_of(&attack, attack.ended_ms).unwrap();
        let met = |route: &Diversion| {
            (route.prefix.contains(&victim) || victim.contains(&route.prefix))
                && route.withdrawn_ms >= Some(attack.began_ms)
                && route.since_ms <= attack.ended_ms.or(Some(UnixMs(u64::MAX)))
        };
        for route in routes.iter().filter(|route| route.attacks.contains(id) || met(route)) {
            assert!(found.contains(&PastAction::Route(route.clone().into())), "{id} lacks {route:?}");
            due += 1;
        }
        read += found.len();
    }
    assert!(due > 1_000 && read < 2 * due, "{read} were read for {due}");
}
