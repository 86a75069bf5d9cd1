//! How attacks are dated beside wrong clocks.

use crate::cluster::{A, Cluster, ms, story};
use crate::time::{YEAR_MS, set_site};

#[test]
fn a_slow_clock_beside_a_dead_server_dates_no_attack() {
    let mut cluster = Cluster::calm();
    cluster.hosts[1].clock_error_ms = -60_000;
    cluster.restart(1);
    cluster.run(1000);
    cluster.cut_off(&[2, 3]);
    cluster.run(6000);
    let onset = cluster.time();
    cluster.flood(0, A, 100_000);
    cluster.run(100);
    assert_eq!(cluster.history()[0].began[0].began_ms, onset);
}

#[test]
fn an_attack_ends_though_its_last_sighting_was_stamped_far_ahead() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(500);
    cluster.hosts[0].stamp_error_ms = 3_600_000;
    cluster.run(100);
    cluster.stop(0, A);
    cluster.hosts[0].stamp_error_ms = 0;
    cluster.run(3000);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
}

#[test]
fn a_flood_that_a_lone_server_heard_by_a_fast_clock_is_still_recorded() {
    for clock_error_ms in [5000, 3_600_000] {
        let mut cluster = Cluster::calm();
        cluster.cut_off(&[0]);
        cluster.run(1500);
        cluster.hosts[0].clock_error_ms = clock_error_ms;
        let onset = cluster.time();
        cluster.pulse(0, A, 300);
        cluster.cut_off(&[]);
        cluster.run(2000);
        assert_eq!(cluster.story(), story(&["+A -A clear"]));
        assert_eq!(cluster.history()[0].began[0].began_ms, onset);
    }
}

#[test]
fn a_slow_clock_within_the_known_time_dates_no_end_before_its_calm() {
    for slow in [0, 1] {
        let mut cluster = Cluster::calm();
        cluster.flood(0, A, 100_000);
        cluster.run(500);
        cluster.stop(0, A);
        let last_seen = cluster.time();
        cluster.cut_off(&[2]);
        cluster.hosts[slow].clock_error_ms = -600;
        cluster.run(3000);
        assert!(cluster.history()[1].epoch >= (last_seen + ms(2000)).epoch());
    }
}

#[test]
fn a_kept_flood_outlasts_a_jump_of_its_sites_clock() {
    for (jump_ms, lasted_ms) in [(5000, 300), (5000, 4000), (1500, 300), (YEAR_MS, 300)] {
        let mut cluster = Cluster::calm();
        cluster.cut_off(&[0]);
        cluster.run(1500);
        let onset = cluster.time();
        cluster.flood(0, A, 100_000);
        cluster.run(lasted_ms);
        // The server's clock jumps first.
        cluster.hosts[0].clock_error_ms = jump_ms;
        cluster.run(50);
        cluster.hosts[0].stamp_error_ms = jump_ms;
        cluster.hosts[0].judge.floods.values_mut().for_each(|it| it.since = onset + ms(jump_ms as u64));
        cluster.run(100);
        cluster.stop(0, A);
        set_site(&mut cluster, 0, 0);
        cluster.cut_off(&[]);
        cluster.run(8000);
        let began = cluster.history().into_iter().flat_map(|verdict| verdict.began);
        assert_eq!(began.map(|attack| attack.began_ms).collect::<Vec<_>>(), [onset], "{jump_ms}");
    }
}

#[test]
fn an_attack_that_was_dated_ahead_is_not_recorded_again_after_an_outage() {
    let mut cluster = Cluster::calm();
    set_site(&mut cluster, 0, 60_000);
    cluster.restart(0);
    cluster.run(1000);
    cluster.cut_off(&[2, 3]);
    cluster.run(2000);
    cluster.flood(0, A, 100_000);
    cluster.run(100);
    cluster.stop(0, A);
    set_site(&mut cluster, 0, 0);
    cluster.hosts[0].judge.is_deaf = true;
    for cut_off in [&[][..], &[1, 2], &[]] {
        cluster.cut_off(cut_off);
        cluster.run(3000);
    }
    cluster.hosts[0].judge.is_deaf = false;
    cluster.run(3000);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
}

#[test]
fn stamps_that_jump_while_the_time_is_not_known_date_no_end() {
    for (lasts_into_the_jump, jump_ms) in [(false, 5000), (false, YEAR_MS), (true, 5000), (true, YEAR_MS)] {
        let mut cluster = Cluster::calm();
        cluster.flood(0, A, 100_000);
        cluster.run(500);
        cluster.cut_off(&[0, 1, 2, 3]);
        cluster.run(1500);
        if lasts_into_the_jump {
            set_site(&mut cluster, 0, jump_ms);
            cluster.run(500);
        }
        cluster.stop(0, A);
        let last_seen = cluster.time();
        set_site(&mut cluster, 0, jump_ms);
        cluster.run(3000);
        set_site(&mut cluster, 0, 0);
        cluster.cut_off(&[2]);
        cluster.run(8000);
        assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
        assert_eq!(cluster.history()[1].ended[0].ended_ms, last_seen, "{lasts_into_the_jump} {jump_ms}");
    }
}

#[test]
fn a_kept_flood_outlasts_such_a_jump_while_the_clocks_disagree() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[0]);
    cluster.run(1500);
    let onset = cluster.time();
    cluster.flood(0, A, 100_000);
    cluster.run(4000);
    // It hears one other clock, but that member waits for the third.
    set_site(&mut cluster, 0, 5000);
    cluster.hosts[0].judge.floods.values_mut().for_each(|it| it.since = onset + ms(5000));
    cluster.hosts[1].clock_error_ms = -1000;
    cluster.restart(1);
    cluster.cut_off(&[2, 3]);
    cluster.run(500);
    cluster.stop(0, A);
    set_site(&mut cluster, 0, 0);
    cluster.hosts[1].clock_error_ms = 0;
    cluster.cut_off(&[]);
    cluster.run(8000);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
    assert_eq!(cluster.history()[0].began[0].began_ms, onset);
}

#[test]
fn a_time_that_no_quorum_confirms_drops_no_kept_flood() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[0]);
    cluster.run(1500);
    cluster.flood(0, A, 100_000);
    cluster.stop(0, A);
    // It hears clocks that are behind, as stalled messages would tell them, but is not heard.
    cluster.unheard = Some(0);
    cluster.hosts[1..].iter_mut().for_each(|host| host.clock_error_ms = -5000);
    cluster.cut_off(&[]);
    cluster.run(200);
    cluster.hosts.iter_mut().for_each(|host| host.clock_error_ms = 0);
    cluster.run(200);
    cluster.unheard = None;
    cluster.run(500);
    assert_eq!(cluster.story(), story(&["+A"]));
}

#[test]
#[should_panic(expected = "it is misdated")]
fn limit_clocks_that_are_wrong_together_date_an_attack() {
    let mut cluster = Cluster::calm();
    (0..4).for_each(|host| set_site(&mut cluster, host, 60_000));
    cluster.run(2000);
    let onset = cluster.time();
    cluster.flood(0, A, 100_000);
    cluster.run(500);
    assert_eq!(cluster.history()[0].began[0].began_ms, onset, "it is misdated");
}

#[test]
fn an_end_just_before_a_restart_of_all_servers_has_its_own_date() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(2000);
    cluster.stop(0, A);
    let stopped = cluster.time();
    cluster.run(1500);
    (0..4).for_each(|host| cluster.restart(host));
    cluster.run(5000);
    assert!(cluster.history()[1].ended[0].ended_ms.0.abs_diff(stopped.0) < 1000, "it is misdated");
}
