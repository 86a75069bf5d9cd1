//! What the ledger cannot do. `journal/limits-of-the-ledger.md` says why.

#[expect(dead_code, reason = "the other test programs use the rest")]
mod stage;

use floodwatch_modelcheck::cluster::{Cluster, Pace};
use floodwatch_modelcheck::server::{Input, Shape};
use stage::*;

#[test]
#[should_panic(expected = "a shown slot stays")]
fn limit_old_disks_in_most_members_lose_shown_slots() {
    let mut cluster = ready(Shape::new(3, 0));
    let disks: Vec<_> = cluster.servers.iter().map(|server| server.disk.clone()).collect();
    cut_off(&mut cluster, &[2]);
    commit(&mut cluster, 0, 1);
    (0..2).for_each(|member| restart(&mut cluster, member, Some(disks[member].clone())));
    cut_off(&mut cluster, &[]);
    cluster.run_for(SECOND);
    cluster.apply(0, Input::Propose(9));
    cluster.run_for(SECOND);
    assert_eq!(cluster.promises.breach, None, "a shown slot stays");
}

#[test]
#[should_panic(expected = "two of three go on")]
fn limit_a_restart_just_after_a_death_waits_for_the_dead() {
    let mut cluster = ready(Shape::new(3, 0));
    cut_off(&mut cluster, &[2]);
    restart(&mut cluster, 0, None);
    assert!(commits(&mut cluster, 1, 5 * SECOND), "two of three go on");
}

#[test]
#[should_panic(expected = "two of three go on")]
fn limit_a_fenced_member_cannot_stand_in_for_one_that_fails() {
    let mut cluster = ready(Shape::new(3, 0));
    cut_off(&mut cluster, &[2]);
    cluster.run_for(65 * SECOND);
    cut_off(&mut cluster, &[0]);
    assert!(commits(&mut cluster, 1, 5 * SECOND), "two of three go on");
}

#[test]
#[should_panic(expected = "they are ready in five round trips")]
fn known_bug_five_members_that_start_at_once_across_a_continent_take_longer_than_three() {
    let is_ready_in_time = |members, seed| {
        let mut cluster = Cluster::new(Shape::new(members, 0), wan(), Pace::new(MS, MS), seed);
        cluster.run_until(5 * 64 * MS, Cluster::is_at_rest)
    };
    assert!((0..20).all(|seed| is_ready_in_time(3, seed)), "three are");
    assert!((0..20).all(|seed| is_ready_in_time(5, seed)), "they are ready in five round trips");
}
