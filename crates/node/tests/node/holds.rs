//! Whose calm ends an attack that another judge holds for its silent witnesses.

use floodwatch_model::verdict::Ruling;

use crate::cluster::{A, Cluster, story};

/// `s0` saw the flood, and has heard nothing of its routers in `e1` for 10 s. `s3` finds calm, and hears the cell `heard` whole.
fn silence(heard: &'static str) -> Cluster {
    let mut cluster = Cluster::calm();
    cluster.find(3, "e2", Some(Ruling::Clear));
    cluster.hosts[3].judge.hears = Some(heard);
    cluster.flood(0, A, 100_000);
    cluster.run(3000);
    cluster.stop(0, A);
    cluster.hosts[0].judge.held_by = Some("e1");
    cluster.run(10_000);
    cluster
}

#[test]
fn a_deaf_judge_holds_nothing_against_one_that_hears_the_same_cell() {
    assert_eq!(silence("e1").story(), story(&["+A", "-A clear"]));
}

#[test]
fn silence_ends_it_only_ten_minutes_after_any_judge_saw_the_flood() {
    let mut cluster = Cluster::calm();
    cluster.find(3, "e2", Some(Ruling::Clear));
    cluster.hosts[0].judge.is_deaf = true;
    cluster.flood(0, A, 100_000);
    cluster.run(20_000);
    cluster.stop(0, A);
    cluster.run(598_000);
    assert_eq!(cluster.story(), story(&["+A"]));
    cluster.run(3000);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
}
