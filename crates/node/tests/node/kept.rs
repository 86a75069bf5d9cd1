//! Floods that could not be recorded when they were seen.

use floodwatch_model::status::Status;
use floodwatch_model::verdict::Ruling::{Attack, Clear};

use crate::cluster::{A, B, C, Cluster, NET, ms, story};
use crate::judge::{flood, net};

/// `s0` judges alone, and has only just lost its quorum.
pub fn in_outage() -> Cluster {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[1, 2]);
    cluster.run(250);
    cluster
}

#[test]
fn every_flood_of_an_outage_is_recorded_under_its_own_date_and_never_open() {
    for restarts in [false, true] {
        let mut cluster = in_outage();
        let mut onsets = Vec::new();
        for victim in [A, B, A] {
            onsets.push(cluster.time());
            cluster.pulse(0, victim, 500);
        }
        (0..4).filter(|_| restarts).for_each(|host| cluster.restart(host));
        cluster.cut_off(&[]);
        cluster.run(3000);
        let history = cluster.history();
        assert!(history.iter().all(|verdict| verdict.status == Clear && verdict.evidence.targets.is_empty()));
        let dates = history.iter().flat_map(|verdict| verdict.began.iter().zip(&verdict.ended));
        let mut dates: Vec<_> = dates.map(|(began, ended)| (began.began_ms, ended.ended_ms)).collect();
        dates.sort_unstable();
        assert_eq!(dates, onsets.iter().map(|&onset| (onset, onset + ms(500))).collect::<Vec<_>>());
        assert!(cluster.hosts.iter().all(|host| host.kept.is_empty()));
        assert_eq!(cluster.east_on(1).status, Status::Clear);
    }
}

#[test]
fn one_that_still_goes_on_is_opened_and_dated_by_its_onset() {
    let mut cluster = in_outage();
    cluster.pulse(0, A, 500);
    let onset = cluster.time();
    cluster.flood(0, A, 100_000);
    cluster.run(5000);
    cluster.cut_off(&[]);
    cluster.run(2000);
    assert_eq!(cluster.story(), story(&["+A", "+A -A"]));
    assert_eq!((cluster.history()[0].began[0].began_ms, cluster.history()[0].status), (onset, Attack));
    cluster.stop(0, A);
    cluster.run(2500);
    assert_eq!(cluster.story(), story(&["+A", "+A -A", "-A clear"]));
}

#[test]
fn floods_of_whole_links_are_kept_too_unless_a_victim_explains_them() {
    let mut cluster = in_outage();
    for victim in [None, Some(A)] {
        victim.inspect(|victim| cluster.flood(0, victim, 100_000));
        cluster.find(0, "e1", Some(Attack));
        cluster.run(2000);
        cluster.stop(0, A);
        cluster.find(0, "e1", Some(Clear));
        cluster.run(5000);
    }
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(cluster.story(), story(&["+A -A clear", "+links -links clear"]));
}

#[test]
fn what_only_a_cut_off_judge_saw_is_recorded_though_the_history_has_passed_it() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[3]);
    let onset = cluster.time();
    cluster.pulse(3, A, 300);
    cluster.run(5000);
    cluster.pulse(0, A, 300);
    cluster.cut_off(&[]);
    cluster.run(1000);
    cluster.gather();
    assert_eq!(cluster.story(), story(&["+A", "-A clear", "+A -A clear"]));
    assert_eq!(cluster.history()[2].began[0].began_ms, onset);
}

#[test]
fn more_floods_than_the_ledger_remembers_ends_are_all_recorded() {
    let mut cluster = in_outage();
    for wave in 0..6 {
        let (now, victim) = (cluster.time(), |k: u64| net(&format!("10.{wave}.{}.{}/32", k / 250, k % 250)));
        cluster.hosts[0].judge.floods = (0..1000).map(|k| (victim(k), flood(1000 + wave, now))).collect();
        cluster.run(100);
        cluster.hosts[0].judge.floods.clear();
        cluster.run(3000);
    }
    cluster.cut_off(&[]);
    cluster.run(10_000);
    assert_eq!(cluster.history().iter().map(|verdict| verdict.ended.len()).sum::<usize>(), 6000);
}

#[test]
fn a_server_that_missed_an_end_keeps_the_next_floods_on_that_victim() {
    for restarts in [false, true] {
        let mut cluster = Cluster::calm();
        cluster.flood(0, A, 100_000);
        cluster.run(500);
        cluster.stop(0, A);
        cluster.cut_off(&[3]);
        cluster.run(3000);
        let onsets = [(); 2].map(|()| (cluster.time(), cluster.pulse(3, A, 600)).0);
        (3..4).filter(|_| restarts).for_each(|host| cluster.restart(host));
        cluster.cut_off(&[]);
        cluster.run(2000);
        assert_eq!(cluster.story(), story(&["+A", "-A clear", "+A +A -A -A clear"]));
        assert!(cluster.history()[2].began.iter().map(|attack| attack.began_ms).eq(onsets));
    }
}

#[test]
fn a_flood_that_returns_for_a_moment_as_its_end_is_decided_begins_again() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(500);
    cluster.stop(0, A);
    cluster.run(1950);
    cluster.cut_off(&[3]);
    cluster.run(150);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
    cluster.pulse(3, A, 0);
    cluster.cut_off(&[]);
    cluster.run(2000);
    assert_eq!(cluster.story(), story(&["+A", "-A clear", "+A -A clear"]));
}

#[test]
fn a_member_that_heard_only_the_start_of_a_flood_does_not_record_it_as_over() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[0, 2]);
    cluster.run(1000);
    cluster.flood(3, A, 100_000);
    cluster.run(300);
    cluster.cut_off(&[0, 2, 3]);
    cluster.run(4000);
    cluster.cut_off(&[3]);
    cluster.run(150);
    cluster.cut_off(&[]);
    cluster.run(1000);
    assert_eq!(cluster.story(), story(&["+A"]));
}

#[test]
fn an_end_is_dated_by_the_last_sighting_though_every_server_has_restarted_since() {
    for stops_before_the_outage in [true, false] {
        let mut cluster = Cluster::calm();
        cluster.flood(0, A, 100_000);
        cluster.run(2000);
        if !stops_before_the_outage {
            cluster.cut_off(&[1, 2]);
            cluster.run(2000);
        }
        cluster.stop(0, A);
        let last_seen = cluster.time();
        cluster.cut_off(&[1, 2]);
        cluster.run(20_000);
        (0..4).for_each(|host| cluster.restart(host));
        cluster.cut_off(&[]);
        cluster.run(4000);
        assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
        let ended = cluster.history()[1].ended[0].ended_ms;
        assert!((last_seen - ms(500)..=last_seen).contains(&ended), "{ended:?} for {last_seen:?}");
    }
}

#[test]
fn two_parts_of_a_flood_are_one_once_its_middle_is_heard() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[1, 2, 3]);
    cluster.run(1000);
    cluster.flood(3, A, 100_000);
    for _ in 0..2 {
        cluster.pulse(0, A, 300);
    }
    cluster.flood(0, A, 100_000);
    cluster.cut_off(&[1, 2]);
    cluster.run(500);
    cluster.cut_off(&[]);
    cluster.run(1000);
    assert_eq!(cluster.story(), story(&["+A"]));
}

#[test]
fn the_one_server_that_kept_a_flood_dates_it_for_those_that_return() {
    let keepers = (0..3).filter(|&keeper| keeper != 1);
    for (keeper, phase_ms) in keepers.flat_map(|keeper| [0, 10, 20, 30, 40].map(|phase| (keeper, phase))) {
        let mut cluster = Cluster::calm();
        cluster.flood(keeper, B, 100_000);
        cluster.run(2000);
        cluster.stop(keeper, B);
        let last_seen = cluster.time();
        cluster.cut_off(&[0, 1, 2, 3]);
        cluster.run(1000);
        let onset = cluster.time();
        cluster.flood(keeper, A, 100_000);
        cluster.run(5000);
        // Their ticks are apart from the keeper's.
        cluster.run(phase_ms);
        for host in (0..4).filter(|&host| host != keeper) {
            cluster.hosts[host].kept.clear();
            cluster.restart(host);
            cluster.flood(host, A, 100_000);
        }
        cluster.run(40);
        cluster.cut_off(&[]);
        cluster.run(4000);
        assert_eq!(cluster.story(), story(&["+B", "+A", "-B"]));
        assert_eq!(cluster.history()[1].began[0].began_ms, onset);
        assert!((last_seen - ms(500)..=last_seen).contains(&cluster.history()[2].ended[0].ended_ms));
    }
}

#[test]
fn a_flood_that_returns_in_an_outage_is_dated_by_its_own_onset() {
    let mut cluster = in_outage();
    cluster.flood(0, A, 100_000);
    cluster.run(300);
    cluster.stop(0, A);
    cluster.run(1500);
    // It is recorded long after its last evidence, and then ended without `s3`.
    cluster.cut_off(&[]);
    cluster.run(400);
    cluster.cut_off(&[3]);
    cluster.run(800);
    let onset = cluster.time();
    cluster.flood(3, A, 100_000);
    cluster.stop(3, A);
    cluster.run(200);
    cluster.cut_off(&[]);
    cluster.run(1000);
    assert_eq!(cluster.story(), story(&["+A", "-A clear", "+A"]));
    assert_eq!(cluster.history()[2].began[0].began_ms, onset);
}

#[test]
fn floods_that_return_while_an_end_waits_for_the_disks_are_all_recorded() {
    for (is_one_dead, goes_on) in [(false, false), (false, true), (true, false)] {
        let mut cluster = Cluster::calm();
        cluster.cut_off(if is_one_dead { &[2] } else { &[] });
        cluster.flood(0, A, 100_000);
        cluster.run(500);
        cluster.stop(0, A);
        cluster.are_disks_stuck = true;
        cluster.run(2700);
        let onsets = [0; 3].map(|_| (cluster.time(), cluster.pulse(0, A, 500), cluster.run(2000)).0);
        if goes_on {
            cluster.flood(0, A, 100_000);
        }
        cluster.free_disks();
        cluster.run(4000);
        let history = cluster.history();
        let ends: Vec<_> = history.iter().flat_map(|it| &it.ended).map(|end| end.ended_ms).collect();
        let starts: Vec<_> = history.iter().flat_map(|it| &it.began).map(|it| it.began_ms).collect();
        assert_eq!(starts.len(), 4 + usize::from(goes_on), "{:?}", cluster.story());
        assert!(onsets.iter().all(|&onset| starts.contains(&onset) && ends.contains(&(onset + ms(500)))));
    }
}

#[test]
fn a_carpet_ends_after_an_outage_only_once_what_is_left_of_it_can_have_been_told() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, NET, 100_000);
    cluster.run(500);
    cluster.stop(0, NET);
    cluster.cut_off(&[1, 2, 3]);
    cluster.run(3000);
    cluster.cut_off(&[]);
    cluster.run(200);
    cluster.flood(3, A, 100_000);
    cluster.run(1000);
    assert_eq!(cluster.story(), story(&["+NET", "+A", "-NET"]));
}

#[test]
fn a_kept_flood_outlasts_clocks_that_stay_set_back_for_ten_minutes() {
    let mut cluster = in_outage();
    cluster.pulse(0, A, 500);
    for (error_ms, millis) in [(-3_600_000, 610_000), (0, 10_000)] {
        cluster.hosts.iter_mut().for_each(|host| host.clock_error_ms = error_ms);
        cluster.cut_off(&[]);
        cluster.run(millis);
    }
    assert!(!cluster.history().is_empty(), "it is lost");
}

#[test]
fn a_flood_that_was_kept_in_format_3_is_recorded() {
    let mut cluster = in_outage();
    // As in the next test, with no vouches and no plateaus.
    let time = |millis| postcard::to_stdvec(&(crate::cluster::START + ms(millis))).unwrap();
    let (head, profile) =
        (b"\x02\x01\x04east\x01\x00\xc0\x00\x02\x01\x20\x00\x01\x00", b"\x01\x00\x00\x02\x00\x09\x09");
    let dates = [time(1500), time(1500), vec![0], time(3500), vec![0; 6]].concat();
    cluster.run(3000);
    cluster.hosts[0].kept = [&head[..], &time(1000), profile, &dates].concat();
    cluster.restart(0);
    cluster.cut_off(&[]);
    cluster.run(1000);
    cluster.gather();
    assert_eq!(cluster.story(), story(&["+A -A clear"]));
}

#[test]
fn a_flood_that_release_0_5_kept_in_its_first_format_is_recorded() {
    let mut cluster = in_outage();
    // One flood on 192.0.2.1 in `east`, from 1 s to 1.5 s after the start, and calm since. No peaks.
    let time = |millis| postcard::to_stdvec(&(crate::cluster::START + ms(millis))).unwrap();
    let (head, profile) =
        (b"\x01\x01\x04east\x01\x00\xc0\x00\x02\x01\x20\x00\x01\x00", b"\x01\x00\x00\x02\x00\x09\x09");
    let dates = [time(1500), time(1500), vec![0], time(3500), vec![0, 0, 0]].concat();
    cluster.run(3000);
    cluster.hosts[0].kept = [&head[..], &time(1000), profile, &dates].concat();
    cluster.restart(0);
    cluster.cut_off(&[]);
    cluster.run(1000);
    cluster.gather();
    assert_eq!(cluster.story(), story(&["+A -A clear"]));
}

#[test]
fn a_flood_is_written_within_a_quarter_of_a_second_whatever_was_written_before() {
    for peak_after_ms in (0..250).step_by(50) {
        let mut cluster = Cluster::calm();
        cluster.flood(0, C, 100_000);
        cluster.run(520);
        cluster.are_disks_stuck = true;
        cluster.flood(0, A, 100_000);
        cluster.run(peak_after_ms);
        cluster.flood(0, C, 150_000);
        cluster.run(250 - peak_after_ms);
        assert!(cluster.hosts[0].kept.windows(4).any(|it| it == [192, 0, 2, 1]), "{peak_after_ms}");
    }
}

#[test]
fn a_pulse_that_does_not_fit_the_first_verdict_is_recorded_beside_the_next_pulses_attack() {
    let mut cluster = in_outage();
    let victims: Vec<_> = (1..=60).map(|block| format!("10.{block}.0.9/32")).collect();
    victims.iter().for_each(|victim| cluster.flood(0, victim, 100_000));
    cluster.run(1000);
    let last_seen = cluster.time();
    cluster.hosts[0].judge.floods.clear();
    cluster.run(2600);
    victims.iter().for_each(|victim| cluster.flood(0, victim, 100_000));
    cluster.cut_off(&[]);
    cluster.run(5000);
    let history = cluster.history();
    let ends: Vec<_> = history.iter().flat_map(|verdict| &verdict.ended).map(|end| end.ended_ms).collect();
    assert_eq!(ends, [last_seen; 60]);
    assert_eq!(history.iter().flat_map(|verdict| &verdict.began).count(), 120);
}
