//! A run is dated by the members' time, and recorded once, whatever its owner's clock says.

use floodwatch_model::attack::Vector;
use floodwatch_model::time::UnixMs;

use crate::cluster::{A, Cluster, ms, story, topology};
use crate::judge::{CELLS, flood, net};
use crate::kept::in_outage;
use crate::nested::{Told, attacks_on};
use crate::time::set_site;

/// The one attack is a flood of 500 ms, and began between these times.
#[track_caller]
fn assert_one_pulse(cluster: &Cluster, earliest: UnixMs, latest: UnixMs) {
    let attacks = attacks_on(cluster, A);
    let [Told { dates: (began, ended), vectors, peak_pps }] = &attacks[..] else { panic!("{attacks:?}") };
    assert!((earliest..=latest).contains(began), "{began:?} is not in {earliest:?}..={latest:?}");
    assert_eq!((*ended, &vectors[..], *peak_pps), (Some(*began + ms(500)), &[Vector::Syn][..], 100_000));
}

#[test]
fn a_flood_that_a_fast_clock_dated_is_put_before_its_owners_restart_and_not_at_its_arrival() {
    // The wrong date is still ahead when the quorum returns, or has come true by then.
    for (error_ms, outage_ms) in [(3_600_000, 3000), (20_000, 30_000)] {
        let mut cluster = Cluster::calm();
        cluster.cut_off(&[0]);
        set_site(&mut cluster, 0, error_ms);
        cluster.restart(0);
        let onset = cluster.time();
        cluster.pulse(0, A, 500);
        set_site(&mut cluster, 0, 0);
        cluster.cut_off(&[0, 1, 2]);
        cluster.restart(0);
        // `s1` gets its batches, and cannot check their time.
        (cluster.hosts[0].is_cut_off, cluster.hosts[1].is_cut_off, cluster.deaf_to_all) =
            (false, false, Some(0));
        cluster.run(outage_ms);
        cluster.deaf_to_all = None;
        cluster.cut_off(&[]);
        cluster.run(20_000);
        assert_one_pulse(&cluster, onset, onset + ms(1000));
    }
}

#[test]
fn a_flood_that_the_first_server_to_boot_has_kept_is_recorded_once_under_the_slow_clocks_of_the_others() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[0, 1, 2, 3]);
    cluster.run(40_000);
    cluster.restart(0);
    let onset = cluster.time();
    cluster.pulse(0, A, 500);
    (1..4).for_each(|host| cluster.hosts[host].clock_error_ms = -30_000);
    (1..4).for_each(|host| cluster.restart(host));
    cluster.cut_off(&[]);
    cluster.run(4000);
    cluster.hosts.iter_mut().for_each(|host| host.clock_error_ms = 0);
    cluster.run(5000);
    assert_one_pulse(&cluster, onset - ms(30_000), onset - ms(29_950));
}

#[test]
fn a_kept_flood_waits_for_clocks_that_are_set_back_together_unless_its_owner_restarts_under_them() {
    for restarts in [false, true] {
        let mut cluster = in_outage();
        cluster.run(30_000);
        let onset = cluster.time();
        cluster.pulse(0, A, 500);
        for error_ms in [-60_000, 0] {
            cluster.hosts.iter_mut().for_each(|host| host.clock_error_ms = error_ms);
            cluster.cut_off(&[]);
            cluster.run(10_000);
            (0..4).filter(|_| restarts).for_each(|host| cluster.restart(host));
            cluster.run(10_000);
        }
        // A restarted owner puts it just before its own start, by the wrong time.
        match restarts {
            false => assert_one_pulse(&cluster, onset, onset + ms(50)),
            true => assert_one_pulse(&cluster, onset - ms(49_300), onset - ms(49_250)),
        }
    }
}

#[test]
fn a_time_that_is_a_little_behind_moves_a_date_by_no_more_than_that() {
    let mut cluster = Cluster::calm();
    cluster.hosts.iter_mut().for_each(|host| host.clock_error_ms = -200);
    cluster.run(500);
    let onset = cluster.time();
    cluster.flood(0, A, 100_000);
    assert_eq!(cluster.history()[0].began[0].began_ms, onset - ms(200));
}

#[test]
fn a_flood_whose_onset_was_stamped_ahead_of_its_evidence_is_recorded_once() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[0]);
    cluster.run(1500);
    let ahead = flood(100_000, cluster.time() + ms(8000));
    cluster.hosts[0].judge.floods.insert(net(A), ahead);
    cluster.run(50);
    cluster.stop(0, A);
    cluster.run(5000);
    cluster.cut_off(&[]);
    cluster.run(4000);
    assert_eq!(cluster.story(), story(&["+A -A clear"]));
}

/// One datagram of a slow clock is the same as one that was long on its way. Its sender must be told the time first.
#[test]
fn a_flood_that_a_slow_clock_passes_on_is_not_taken_for_over_and_is_dated_once_its_owner_is_in_touch() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[1, 2]);
    cluster.cut_link = Some((0, 3));
    cluster.hosts[3].clock_error_ms = -60_000;
    cluster.restart(3);
    cluster.run(6000);
    let onset = cluster.time();
    cluster.flood(3, A, 100_000);
    cluster.cut_off(&[3]);
    cluster.run(1000);
    assert_eq!(cluster.story(), story(&[]));
    cluster.cut_link = None;
    cluster.cut_off(&[]);
    cluster.run(1000);
    assert_eq!(cluster.story(), story(&["+A"]));
    assert!(cluster.history()[0].began[0].began_ms.0.abs_diff(onset.0) <= 50);
}

#[test]
fn two_floods_on_one_victim_are_never_open_together_whatever_the_clocks_say() {
    let mut cluster = Cluster::on(topology(2, &CELLS), &Default::default()).calmed();
    cluster.hosts[1].clock_error_ms = -60_000;
    cluster.restart(1);
    cluster.run(1000);
    cluster.cut_off(&[1, 2, 3]);
    cluster.run(6000);
    cluster.pulse(0, A, 300);
    cluster.flood(0, A, 100_000);
    cluster.run(300);
    // Neither remembers the time now, and no attack ends until they agree.
    (0..2).for_each(|host| cluster.restart(host));
    cluster.cut_off(&[2, 3]);
    cluster.run(1000);
    assert_eq!(cluster.story(), story(&["+A"]));
    cluster.hosts[1].clock_error_ms = 0;
    cluster.run(5000);
    assert_eq!(cluster.story(), story(&["+A", "+A -A"]));
}
