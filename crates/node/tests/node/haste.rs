//! What an alarm may wait for, between its judge and the ledger.

use floodwatch_model::verdict::Ruling::Attack;
use floodwatch_node::Recorder;

use crate::cluster::{A, Cluster, ms, story};
use crate::judge::{east, region_of};

/// Its servers are 10 ms apart.
fn distant() -> Cluster {
    let mut cluster = Cluster::calm();
    cluster.delay = ms(10);
    cluster.run(1000);
    cluster
}

#[test]
fn a_flood_that_soon_follows_another_is_recorded_in_one_round_trip() {
    // Two ballots cross in the first slot, which may cost it a third crossing. The next cannot begin before those 30 ms.
    for after_ms in (25..150).step_by(5) {
        let mut cluster = distant();
        [0, 2, 3].into_iter().for_each(|judge| cluster.find(judge, "e1", Some(Attack)));
        cluster.run(after_ms);
        cluster.find(0, "w1", Some(Attack));
        cluster.run(20 + 30_u64.saturating_sub(after_ms));
        assert_eq!(cluster.feed(0).head(&region_of("w1")), 2, "{after_ms} ms after the first");
    }
}

#[test]
fn the_other_judges_runs_of_a_flood_share_one_slot_soon_after_its_alarm() {
    let mut cluster = distant();
    let before = cluster.feed(0).last_slot();
    [0, 2, 3].into_iter().for_each(|judge| cluster.find(judge, "e1", Some(Attack)));
    cluster.run(25);
    [0, 2, 3].into_iter().for_each(|judge| cluster.find(judge, "e2", Some(Attack)));
    cluster.run(225);
    assert_eq!(cluster.feed(0).last_slot(), before + 2);
    cluster.run(500);
    assert_eq!(cluster.feed(0).last_slot(), before + 2);
}

#[test]
fn a_second_flooded_cell_does_not_take_the_tick_from_an_alarms_first_victim() {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e1", Some(Attack));
    cluster.find(0, "e2", Some(Attack));
    cluster.flood(0, A, 100_000);
    assert_eq!(cluster.story(), story(&["+links", "+A -links"]));
}

fn run_rounds(cluster: &mut Cluster, recorder: &mut Recorder) {
    while let Some(round) = cluster.hosts[0].node.take_round() {
        let now = cluster.now(0);
        cluster.hosts[0].node.on_outcome(now, recorder.run(round));
        cluster.settle();
    }
}

#[test]
fn a_flood_that_has_missed_a_slot_is_proposed_in_the_write_that_stores_that_slot() {
    let mut cluster = distant();
    let recorder = &mut cluster.hosts[0].node.detach_recorder().unwrap();
    for (cell, wait_ms) in [("e1", 5), ("w1", 10)] {
        cluster.find(0, cell, Some(Attack));
        run_rounds(&mut cluster, recorder);
        cluster.run(wait_ms);
    }
    let stored = cluster.hosts[0].store.slots.len();
    cluster.run(5);
    assert_eq!((cluster.feed(0).head(&east()), cluster.hosts[0].store.slots.len()), (2, stored));
    run_rounds(&mut cluster, recorder);
    assert_eq!(cluster.hosts[0].store.slots.len(), stored + 1);
    cluster.run(20);
    assert_eq!(cluster.feed(0).head(&region_of("w1")), 2);
}
