//! Verdicts that come faster than they are planned.

use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::DiversionState::{Announced, Held};

use super::rig::{Rig, net};
use crate::plan::Backlog;

/// Has `record` write verdicts that the plan does not hear of, and puts them into the backlog as one.
fn push(rig: &mut Rig, backlog: &mut Backlog, record: impl FnOnce(&mut Rig)) {
    let first = rig.ledger.len();
    rig.is_up = false;
    record(rig);
    rig.is_up = true;
    for (later, place) in rig.ledger.split_off(first + 1).into_iter().zip(2..) {
        let verdict = &mut rig.ledger[first];
        verdict.ended.extend(later.ended);
        for mut began in later.began {
            let mut attack = rig.open.remove(&began.id).unwrap();
            began.id = AttackId { seq: verdict.seq, place, ..began.id };
            attack.id = began.id.clone();
            rig.open.insert(attack.id.clone(), attack);
            verdict.began.push(began);
        }
    }
    backlog.push(rig.ledger[first].clone(), Duration::ZERO, &mut rig.plan);
    rig.flush();
}

fn drain(rig: &mut Rig, backlog: &mut Backlog) -> usize {
    std::iter::from_fn(|| (!backlog.is_empty()).then(|| (backlog.step(&mut rig.plan), rig.flush()))).count()
}

fn campaign(rig: &mut Rig) {
    (0..100).for_each(|k| _ = rig.begin_with("r0", &format!("10.1.{k}.7"), |began| began.bps = 1_000 + k));
}

#[test]
fn a_large_flood_waits_for_neither_a_campaigns_start_nor_its_end() {
    let (mut rig, mut backlog) = (Rig::new("max_routes = 200"), Backlog::default());
    let has = |rig: &Rig, prefix| rig.in_force.keys().any(|own| own.prefix == net(prefix));
    push(&mut rig, &mut backlog, campaign);
    let attacks = Vec::from_iter(rig.open.keys().cloned());
    push(&mut rig, &mut backlog, |rig| _ = rig.begin("10.0.1.7"));
    assert!(has(&rig, "10.0.1.0/24") && has(&rig, "10.1.99.0/24") && rig.in_force.len() == 13);
    drain(&mut rig, &mut backlog);
    assert_eq!(rig.reasons(Announced).len(), 101);

    push(&mut rig, &mut backlog, |rig| attacks.iter().for_each(|id| rig.end(id)));
    push(&mut rig, &mut backlog, |rig| _ = rig.begin("10.0.2.7"));
    assert!(has(&rig, "10.0.2.0/24") && rig.reasons(Held).is_empty());
    assert!(drain(&mut rig, &mut backlog) > 8);
    assert_eq!((rig.reasons(Announced).len(), rig.reasons(Held).len()), (2, 100));
}

#[test]
fn no_attack_overtakes_an_earlier_one_on_its_victim() {
    let (mut rig, mut backlog) = (Rig::new("max_routes = 200"), Backlog::default());
    push(&mut rig, &mut backlog, campaign);
    push(&mut rig, &mut backlog, |rig| rig.end(&"r0-1-1".parse().unwrap()));
    push(&mut rig, &mut backlog, |rig| _ = rig.begin("10.1.0.7"));
    drain(&mut rig, &mut backlog);
    rig.wait(11);
    assert_eq!(rig.reasons(Announced).len(), 100);
}
