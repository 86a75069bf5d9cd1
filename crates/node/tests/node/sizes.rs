//! An attack has the size and the vectors of its own flood, and its peak never falls.

use floodwatch_model::attack::{Attack, Rate, Unconfirmed, Vector};
use floodwatch_model::names::VantageId;

use crate::cluster::{A, Cluster, NET, ms};
use crate::judge::{CellSize, Flood, east, flood, net};
use crate::kept::in_outage;

fn open_on(cluster: &Cluster, host: usize) -> Attack {
    cluster.hosts[host].node.open_attacks().unwrap().newest(None, 1).remove(0)
}

fn list_unconfirmed(cluster: &mut Cluster, host: usize, list: Vec<Unconfirmed>) {
    let now = cluster.now(host);
    cluster.hosts[host].node.on_unconfirmed(now, east(), list);
}

/// Ten times the size of the next.
fn begin_ntp_flood(cluster: &mut Cluster) -> Flood {
    let large = Flood { vectors: vec![Vector::Ntp], ..flood(1_000_000, cluster.time()) };
    cluster.hosts[0].judge.floods.insert(net(A), large.clone());
    cluster.run(1000);
    large
}

fn assert_is_the_second_flood(cluster: &Cluster) {
    for attack in (0..4).map(|host| open_on(cluster, host)) {
        assert_eq!((attack.vectors, attack.peak_pps), (vec![Vector::Syn], 100_000));
    }
}

#[test]
fn late_news_of_the_last_flood_is_not_added_to_the_next_attack() {
    let mut cluster = Cluster::calm();
    let large = begin_ntp_flood(&mut cluster);
    cluster.pulse(0, A, 0);
    cluster.flood(0, A, 100_000);
    cluster.run(500);
    cluster.tell_late(3, A, large.clone(), large.since + ms(900));
    cluster.run(1000);
    assert_is_the_second_flood(&cluster);
}

#[test]
fn nor_does_late_news_of_a_kept_flood_take_anything_from_the_next() {
    let mut cluster = in_outage();
    flood_through(&mut cluster, 0, A, 0, 100_000);
    cluster.run(1000);
    let (old, last_seen) = (cluster.hosts[0].judge.floods.remove(&net(A)).unwrap(), cluster.time());
    cluster.run(8000);
    flood_through(&mut cluster, 0, A, 1, 900_000);
    cluster.hosts[0].judge.floods.values_mut().for_each(|it| it.vectors = vec![Vector::Ntp]);
    cluster.run(100);
    cluster.tell_late(3, A, old, last_seen);
    cluster.cut_off(&[]);
    cluster.run(2000);
    let first = cluster.records().into_iter().flat_map(|record| record.ended).next().unwrap().last.profile;
    assert_eq!((first.vectors, first.peak.pps), (vec![Vector::Syn], 100_000));
}

#[test]
fn a_server_that_missed_an_end_hands_the_next_attack_nothing_of_the_last() {
    for restarts in [false, true] {
        let mut cluster = Cluster::calm();
        begin_ntp_flood(&mut cluster);
        cluster.cut_off(&[2]);
        cluster.stop(0, A);
        cluster.run(5000);
        cluster.flood(0, A, 100_000);
        cluster.cut_off(&[1, 2]);
        cluster.run(1500);
        if restarts {
            cluster.restart(2);
        }
        // It is told of the new flood before it reads of the end.
        cluster.unheard = Some(2);
        cluster.cut_off(&[1]);
        cluster.run(600);
        cluster.unheard = None;
        cluster.cut_off(&[]);
        cluster.run(2000);
        assert_is_the_second_flood(&cluster);
    }
}

#[test]
fn a_status_lists_the_best_supported_unconfirmed_floods_of_all_judges() {
    let mut cluster = Cluster::calm();
    let unconfirmed = |k: u32| Unconfirmed { victim: net(&format!("10.0.0.{k}/32")), vantages: k, bps: 1 };
    list_unconfirmed(&mut cluster, 0, (1..=16).rev().map(unconfirmed).collect());
    list_unconfirmed(&mut cluster, 3, (16..=17).rev().map(unconfirmed).collect());
    cluster.run(300);
    let expected: Vec<_> = (2..=17).rev().map(unconfirmed).collect();
    assert!((0..4).all(|host| cluster.east_on(host).unconfirmed == expected));
}

#[test]
fn a_liar_that_fills_one_judges_list_pushes_no_other_judges_flood_out_of_the_status() {
    let mut cluster = Cluster::calm();
    let flood = |k: u32, bps| Unconfirmed { victim: net(&format!("10.0.0.{k}/32")), vantages: 1, bps };
    list_unconfirmed(&mut cluster, 0, (1..=16).map(|k| flood(k, 1 << 40)).collect());
    list_unconfirmed(&mut cluster, 3, vec![flood(99, 1)]);
    cluster.run(300);
    assert_eq!(cluster.east_on(1).unconfirmed[15..], [flood(99, 1)]);
}

#[test]
fn a_cell_from_before_a_revision_is_not_added_to_one_from_after_it() {
    let mut cluster = Cluster::calm();
    for (host, cell) in [(0, 1), (3, 2)] {
        let rate = Rate { pps: 900_000, bps: 512 * 900_000 };
        let cells = vec![CellSize { cell: VantageId(cell), rate }];
        let seen = flood(rate.pps, cluster.time());
        cluster.hosts[host].judge.floods.insert(net(A), Flood { cells, ..seen });
        cluster.run(600);
    }
    assert_eq!(open_on(&cluster, 1).peak_pps, 900_000);
}

/// All of it enters through the one cell.
fn flood_through(cluster: &mut Cluster, host: usize, victim: &str, cell: u32, pps: u64) {
    let whole = flood(pps, cluster.time());
    let cells = vec![CellSize { cell: VantageId(cell), rate: whole.rate }];
    cluster.hosts[host].judge.floods.insert(net(victim), Flood { cells, ..whole });
}

#[test]
fn a_kept_flood_has_the_parts_of_all_judges() {
    let mut cluster = in_outage();
    flood_through(&mut cluster, 0, A, 0, 300_000);
    flood_through(&mut cluster, 3, A, 1, 200_000);
    cluster.run(1000);
    [0, 3].into_iter().for_each(|host| cluster.stop(host, A));
    cluster.run(3000);
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(cluster.history()[0].ended[0].peak_pps, 500_000);
}

#[test]
fn judges_that_were_cut_off_from_each_other_add_the_parts_of_a_kept_flood_that_came_at_once() {
    for (does_move, peak) in [(false, 500_000), (true, 300_000)] {
        let mut cluster = Cluster::calm();
        cluster.cut_off(&[0, 1, 2]);
        cluster.run(1500);
        flood_through(&mut cluster, 0, A, 0, 300_000);
        cluster.run(1000);
        if does_move {
            cluster.stop(0, A);
        }
        flood_through(&mut cluster, 3, A, 1, 200_000);
        cluster.run(1500);
        cluster.stop(3, A);
        flood_through(&mut cluster, 0, A, 0, 300_000);
        cluster.run(1000);
        cluster.stop(0, A);
        cluster.run(3000);
        (0..4).for_each(|host| cluster.restart(host));
        cluster.cut_off(&[]);
        cluster.run(3000);
        assert_eq!(cluster.history()[0].ended[0].peak_pps, peak);
    }
}

#[test]
fn a_carpet_takes_nothing_from_a_host_that_has_its_own_attack() {
    let mut cluster = Cluster::calm();
    flood_through(&mut cluster, 0, A, 1, 900_000);
    cluster.run(1000);
    flood_through(&mut cluster, 0, NET, 0, 300_000);
    cluster.run(1000);
    for hosts in [&[0][..], &[]] {
        cluster.cut_off(hosts);
        cluster.run(3000);
    }
    assert_eq!(open_on(&cluster, 1).peak_pps, 300_000);
}

#[test]
fn nor_from_a_hosts_flood_that_begins_after_it_has_stopped() {
    let mut cluster = Cluster::calm();
    flood_through(&mut cluster, 0, NET, 0, 300_000);
    cluster.run(1000);
    cluster.stop(0, NET);
    cluster.run(400);
    flood_through(&mut cluster, 0, A, 1, 900_000);
    cluster.run(400);
    cluster.run(3000);
    let ended = cluster.history().into_iter().flat_map(|verdict| verdict.ended).next().unwrap();
    assert_eq!((ended.victim, ended.peak_pps), (Some(net(NET)), 300_000));
}

#[test]
fn disks_that_are_stuck_hide_a_peak_only_for_a_second() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(1000);
    cluster.are_keeps_stuck = true;
    cluster.flood(0, A, 150_000);
    cluster.run(1100);
    assert_eq!((open_on(&cluster, 0).pps, open_on(&cluster, 0).peak_pps), (150_000, 150_000));
}

#[test]
fn judges_that_were_cut_off_from_each_other_add_parts_that_peaked_apart() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[0, 1, 2]);
    cluster.run(1500);
    for (first, second) in [(300_000, 100_000), (100_000, 300_000)] {
        flood_through(&mut cluster, 0, A, 0, first);
        flood_through(&mut cluster, 3, A, 1, second);
        cluster.run(2000);
    }
    [0, 3].into_iter().for_each(|host| cluster.stop(host, A));
    cluster.run(3000);
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(cluster.history()[0].ended[0].peak_pps, 400_000, "a part is left out");
}
