//! Which kept floods need a record of their own, and when they are over.

use std::sync::Arc;

use floodwatch_model::attack::{Entrance, Vector};
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::Ruling::{Attack, Clear};

use crate::cluster::{A, B, Cluster, NET, ms, revised_with, story};
use crate::judge::{CELLS, Flood, Judge, flood, net};
use crate::kept::in_outage;
use crate::orders::take_out;
use crate::time::set_site;

/// When each attack on the victim began, and ended.
fn dates(cluster: &Cluster, victim: &str) -> Vec<(UnixMs, Option<UnixMs>)> {
    let history = cluster.history();
    let began = history.iter().flat_map(|verdict| &verdict.began).filter(|it| it.victim == Some(net(victim)));
    let ended = |id| history.iter().flat_map(|verdict| &verdict.ended).find(|end| end.id == id);
    began.map(|attack| (attack.began_ms, ended(attack.id.clone()).map(|end| end.ended_ms))).collect()
}

/// Whether any report reaches `s0`. After a silence it sees no flood until it is given one.
pub fn set_hearing(cluster: &mut Cluster, hears: bool) {
    cluster.hosts[0].judge.floods.retain(|_, _| hears);
    cluster.hosts[0].judge.is_deaf = !hears;
    CELLS.iter().for_each(|cell| cluster.find(0, cell, hears.then_some(Clear)));
}

/// So many floods at once, on the hosts of 10.`wave`.0.0/16.
pub fn add_wave(cluster: &mut Cluster, wave: u64, count: u64) {
    let (now, victim) = (cluster.time(), |k: u64| net(&format!("10.{wave}.{}.{}/32", k / 250, k % 250)));
    cluster.hosts[0].judge.floods.extend((0..count).map(|k| (victim(k), flood(1000, now))));
}

#[test]
fn a_carpet_is_recorded_though_a_host_inside_it_has_an_attack() {
    for host_ends in [false, true] {
        let mut cluster = Cluster::calm();
        cluster.flood(0, A, 100_000);
        cluster.cut_off(&[3]);
        cluster.run(1000);
        let onset = cluster.time();
        cluster.pulse(3, NET, 500);
        if host_ends {
            cluster.pulse(0, A, 0);
        }
        cluster.cut_off(&[]);
        cluster.run(1000);
        cluster.gather();
        assert_eq!(dates(&cluster, NET), [(onset, Some(onset + ms(500)))]);
    }
}

#[test]
fn a_later_carpet_does_not_cover_the_start_of_a_hosts_flood() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[3]);
    let onset = cluster.time();
    cluster.flood(3, A, 100_000);
    cluster.run(5000);
    cluster.flood(0, NET, 100_000);
    cluster.pulse(3, A, 500);
    cluster.cut_off(&[]);
    cluster.run(1000);
    cluster.gather();
    assert_eq!(dates(&cluster, A), [(onset, Some(onset + ms(5500)))]);
}

#[test]
fn long_floods_push_no_short_ones_out_of_the_record() {
    let mut cluster = in_outage();
    add_wave(&mut cluster, 0, 80);
    let long = cluster.hosts[0].judge.floods.clone();
    for wave in 1..=5 {
        cluster.run(100);
        add_wave(&mut cluster, wave, 1000);
        cluster.run(100);
        cluster.hosts[0].judge.floods = long.clone();
    }
    cluster.hosts[0].judge.floods.clear();
    cluster.run(3000);
    cluster.cut_off(&[]);
    cluster.run(10_000);
    assert_eq!(cluster.history().iter().map(|verdict| verdict.ended.len()).sum::<usize>(), 5080);
}

#[test]
fn a_flood_on_whole_links_is_explained_however_many_attacks_have_ended_since() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[2]);
    cluster.run(500);
    [0, 2].into_iter().for_each(|host| cluster.flood(host, A, 100_000));
    cluster.find(2, "e1", Some(Attack));
    cluster.run(1000);
    cluster.hosts[2].judge = Default::default();
    cluster.pulse(0, A, 0);
    cluster.run(3000);
    add_wave(&mut cluster, 1, 300);
    cluster.run(1000);
    cluster.hosts[0].judge.floods.clear();
    cluster.run(4000);
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(cluster.history().iter().map(|verdict| verdict.began.len()).sum::<usize>(), 301);
}

#[test]
fn an_attack_whose_flood_has_stopped_explains_no_flood_on_whole_links() {
    for (pause_ms, outlasts_the_outage) in [(12_000, false), (12_000, true), (0, false)] {
        let mut cluster = Cluster::calm();
        let wide = Flood { routers: 90, ..flood(100_000, cluster.time()) };
        cluster.hosts[0].judge.floods.insert(net(A), wide);
        cluster.run(100);
        cluster.cut_off(&[1, 2]);
        cluster.run(1500);
        cluster.stop(0, A);
        cluster.run(pause_ms);
        let onset = cluster.time();
        cluster.find(0, "e1", Some(Attack));
        cluster.run(10_000);
        if !outlasts_the_outage {
            cluster.find(0, "e1", Some(Clear));
        }
        cluster.run(3000);
        cluster.cut_off(&[]);
        cluster.run(3000);
        let began = cluster.history().into_iter().flat_map(|verdict| verdict.began);
        let dates: Vec<_> = began.filter(|it| it.victim.is_none()).map(|it| it.began_ms).collect();
        assert_eq!(dates, [onset], "{pause_ms} {outlasts_the_outage}");
    }
}

#[test]
fn silence_ends_no_kept_flood() {
    for (links_heal_first, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut cluster = in_outage();
        let onset = cluster.time();
        cluster.flood(0, A, 100_000);
        cluster.run(1000);
        set_hearing(&mut cluster, false);
        (0..4).filter(|_| restarts).for_each(|host| cluster.restart(host));
        cluster.run(7000);
        if links_heal_first {
            cluster.cut_off(&[]);
            cluster.run(1000);
            assert_eq!(cluster.east_on(1).alarm_open, Some(true));
        }
        cluster.flood(0, A, 100_000);
        set_hearing(&mut cluster, true);
        cluster.run(1000);
        cluster.cut_off(&[]);
        cluster.run(1000);
        assert_eq!(dates(&cluster, A), [(onset, None)], "{links_heal_first} {restarts}");
    }
}

#[test]
fn nor_one_on_whole_links() {
    let mut cluster = in_outage();
    cluster.find(0, "e1", Some(Attack));
    cluster.run(500);
    set_hearing(&mut cluster, false);
    cluster.run(5000);
    cluster.cut_off(&[]);
    cluster.run(1000);
    assert_eq!(cluster.story(), story(&["+links"]));
}

#[test]
fn the_calm_after_a_kept_flood_outlasts_a_restart_into_silence() {
    let mut cluster = in_outage();
    cluster.pulse(0, A, 500);
    set_hearing(&mut cluster, false);
    (0..4).for_each(|host| cluster.restart(host));
    cluster.cut_off(&[]);
    cluster.run(2000);
    assert_eq!(cluster.story(), story(&["+A -A clear"]));
}

#[test]
fn judges_that_are_heard_get_the_time_to_find_it_calm_but_not_for_ever() {
    for (is_deaf, expected) in [(false, "+A -A clear"), (true, "+A")] {
        let mut cluster = in_outage();
        cluster.flood(0, A, 100_000);
        cluster.run(1000);
        set_hearing(&mut cluster, false);
        cluster.run(5000);
        (0..4).for_each(|host| cluster.restart(host));
        set_hearing(&mut cluster, true);
        cluster.hosts[0].judge.is_deaf = is_deaf;
        cluster.cut_off(&[]);
        cluster.run(17_000);
        assert_eq!(cluster.story(), story(&[expected]));
    }
}

#[test]
fn a_flood_that_release_0_4_kept_is_recorded() {
    let mut cluster = in_outage();
    // One flood on 192.0.2.1 in `east`, from 1 s to 1.5 s after the start.
    let time = |millis| postcard::to_stdvec(&(crate::cluster::START + ms(millis))).unwrap();
    let (head, profile) =
        (b"\x00\x01\x04east\x01\x00\xc0\x00\x02\x01\x20\x00\x01\x00", b"\x01\x00\x00\x02\x00\x09\x09");
    cluster.run(3000);
    cluster.hosts[0].kept = [&head[..], &time(1000), profile, &time(1500), &time(1500), &[0]].concat();
    cluster.restart(0);
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(cluster.story(), story(&["+A -A clear"]));
}

#[test]
fn and_two_on_one_victim_stay_two() {
    let mut cluster = in_outage();
    let time = |millis| postcard::to_stdvec(&(crate::cluster::START + ms(millis))).unwrap();
    let (head, profile) =
        (b"\x04east\x01\x00\xc0\x00\x02\x01\x20\x00\x01\x00", b"\x01\x00\x00\x02\x00\x09\x09");
    let flood = |at| [&head[..], &time(at), profile, &time(at + 500), &time(at + 500), &[0]].concat();
    cluster.run(10_000);
    cluster.hosts[0].kept = [vec![0, 2], flood(1000), flood(8000)].concat();
    cluster.restart(0);
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(dates(&cluster, A).len(), 2);
}

#[test]
fn routers_in_maintenance_raise_nothing_through_a_server_that_was_cut_off() {
    // Vantage 0 is the one router of `e1`, and 1 that of `e2`.
    for (is_heard, outlasts_the_window) in [(false, false), (false, true), (true, false)] {
        let mut cluster = Cluster::calm();
        let see = |cluster: &mut Cluster, victim, vantage| {
            let entrances = vec![Entrance { vantage: VantageId(vantage), pps: 1, bps: 1 }];
            let seen = flood(100_000, cluster.time());
            let seen = Flood { routers: 1, entrances, ..seen };
            cluster.hosts[2].judge.floods.insert(net(victim), seen);
        };
        match is_heard {
            true => cluster.deaf_to_all = Some(2),
            false => cluster.cut_off(&[2]),
        }
        cluster.run(500);
        take_out(&mut cluster, &[0], if outlasts_the_window { 3000 } else { 60_000 });
        see(&mut cluster, A, 0);
        see(&mut cluster, B, 1);
        cluster.run(1000);
        cluster.hosts[2].judge.floods.clear();
        cluster.run(4000);
        cluster.deaf_to_all = None;
        cluster.cut_off(&[]);
        cluster.run(2000);
        assert_eq!([dates(&cluster, A).len(), dates(&cluster, B).len()], [0, 1]);
    }
}

#[test]
fn nor_while_its_judges_have_yet_to_hear_of_the_window() {
    for is_on_links in [false, true] {
        let mut cluster = Cluster::calm();
        cluster.cut_off(&[2]);
        cluster.run(500);
        take_out(&mut cluster, &[0], 60_000);
        let entrances = vec![Entrance { vantage: VantageId(0), pps: 1, bps: 1 }];
        let seen = Flood { routers: 1, entrances, ..flood(100_000, cluster.time()) };
        let finding = |cluster: &Cluster| {
            let mut judge = Judge::default();
            judge.links.insert("e1", (Attack, seen.since));
            let mut finding = judge.findings(cluster.time()).remove(0);
            finding.evidence.witnesses = 1;
            finding
        };
        for step in 0..100 {
            if step == 80 {
                cluster.cut_off(&[]);
            }
            let (now, finding) = (cluster.now(2), finding(&cluster));
            match is_on_links {
                true => cluster.hosts[2].node.on_finding(now, finding),
                false => _ = cluster.hosts[2].judge.floods.insert(net(A), seen.clone()),
            }
            cluster.run(10);
        }
        cluster.run(2000);
        assert_eq!((cluster.hosts[2].node.maintenance().number, cluster.story()), (1, Vec::new()));
    }
}

#[test]
fn a_flood_from_before_the_window_is_recorded() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[2]);
    cluster.run(500);
    cluster.flood(2, A, 100_000);
    let seen = cluster.hosts[2].judge.floods.get_mut(&net(A)).unwrap();
    seen.entrances.iter_mut().zip(0..).for_each(|(entrance, id)| entrance.vantage = VantageId(id));
    seen.routers = 3;
    cluster.run(500);
    take_out(&mut cluster, &[0, 1, 2], 60_000);
    cluster.pulse(2, A, 500);
    cluster.cut_off(&[]);
    cluster.run(2000);
    assert_eq!(cluster.story(), story(&["+A -A clear"]));
}

#[test]
fn stamps_that_jumped_in_an_outage_are_dated_by_their_arrival_even_once_they_have_come_true() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[0]);
    cluster.run(1500);
    let onset = cluster.time();
    cluster.flood(0, A, 100_000);
    cluster.run(500);
    set_site(&mut cluster, 0, 5000);
    cluster.hosts[0].judge.floods.values_mut().for_each(|it| it.since = onset + ms(5000));
    cluster.run(500);
    cluster.stop(0, A);
    set_site(&mut cluster, 0, 0);
    cluster.run(12_000);
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(dates(&cluster, A), [(onset, Some(onset + ms(1000)))]);
}

#[test]
fn a_carpet_does_not_cover_a_flood_that_stopped_just_before_it() {
    let mut cluster = in_outage();
    let onset = cluster.time();
    cluster.flood(0, A, 100_000);
    cluster.run(500);
    cluster.stop(0, A);
    cluster.run(1000);
    cluster.flood(0, NET, 100_000);
    cluster.run(3000);
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(dates(&cluster, A), [(onset, Some(onset + ms(500)))]);
}

#[test]
fn two_floods_stay_two_attacks_if_the_quorum_is_lost_between_them() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(2000);
    cluster.cut_off(&[1, 2]);
    cluster.stop(0, A);
    cluster.run(7000);
    cluster.pulse(0, A, 2000);
    cluster.cut_off(&[]);
    cluster.run(5000);
    assert_eq!(dates(&cluster, A).len(), 2, "they are joined");
}

#[test]
fn a_carpet_covers_no_flood_in_a_prefix_that_is_listed_apart() {
    for is_kept in [false, true] {
        let listed = ["192.0.0.0/16", NET].map(|it| Listing { net: net(it), ..Listing::default() });
        let list = Arc::new(PrefixList::new(listed.into()).unwrap());
        let mut cluster =
            Cluster::on(revised_with(1, |parts| parts.prefixes = list), &Default::default()).calmed();
        cluster.cut_off(if is_kept { &[1, 2] } else { &[] });
        cluster.run(500);
        cluster.flood(0, "192.0.0.0/16", 200_000);
        cluster.run(1000);
        let inside = Flood { vectors: vec![Vector::Ntp], ..flood(100_000, cluster.time()) };
        cluster.hosts[0].judge.floods.insert(net(A), inside);
        cluster.run(1000);
        cluster.cut_off(&[]);
        cluster.run(2000);
        let open = cluster.hosts[1].node.open_attacks().unwrap().newest(None, 9);
        let vectors: Vec<_> = open.into_iter().map(|attack| attack.vectors).collect();
        assert_eq!(vectors, [[Vector::Ntp], [Vector::Syn]], "{is_kept}");
    }
}

#[test]
fn a_carpet_that_awaits_its_end_in_an_outage_takes_nothing_from_a_later_flood_inside_it() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, NET, 100_000);
    cluster.run(3000);
    cluster.stop(0, NET);
    cluster.cut_off(&[1, 2]);
    cluster.run(10_000);
    let inside = Flood { vectors: vec![Vector::Ntp], ..flood(100_000, cluster.time()) };
    cluster.hosts[0].judge.floods.insert(net(A), inside);
    cluster.find(0, "e1", Some(Attack));
    cluster.run(4100);
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(cluster.story(), story(&["+NET", "+A", "-NET"]));
    assert_eq!(cluster.records().last().unwrap().ended[0].last.profile.vectors, [Vector::Syn]);
}

#[test]
fn a_flood_that_was_stamped_ahead_and_has_stopped_waits_for_the_time() {
    let mut cluster = Cluster::calm();
    cluster.hosts[1].clock_error_ms = -60_000;
    cluster.restart(1);
    cluster.run(2000);
    cluster.cut_off(&[0]);
    cluster.run(1500);
    let onset = cluster.time();
    set_site(&mut cluster, 0, 5000);
    cluster.flood(0, A, 100_000);
    cluster.run(100);
    cluster.stop(0, A);
    cluster.run(800);
    // A quorum of two, whose clocks disagree.
    cluster.cut_off(&[2, 3]);
    cluster.run(1000);
    set_site(&mut cluster, 0, 0);
    cluster.hosts[1].clock_error_ms = 0;
    cluster.cut_off(&[]);
    cluster.run(20_000);
    assert!(
        matches!(dates(&cluster, A)[..], [(began, _)] if began <= onset + ms(100)),
        "{:?}",
        dates(&cluster, A)
    );
}

#[test]
fn an_attack_that_a_wrong_clock_dated_stands_for_a_kept_flood_that_was_never_calm() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[3]);
    cluster.flood(3, A, 100_000);
    cluster.run(500);
    cluster.stop(3, A);
    cluster.hosts[3].judge.is_deaf = true;
    (0..3).for_each(|host| set_site(&mut cluster, host, 3_600_000));
    cluster.run(1500);
    cluster.flood(0, A, 100_000);
    cluster.run(500);
    (0..3).for_each(|host| set_site(&mut cluster, host, 0));
    cluster.run(1500);
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(cluster.story(), story(&["+A"]));
}

#[test]
fn a_carpet_does_not_stand_for_a_kept_flood_that_was_confirmed_before_it_began() {
    for (lead_ms, restarts, outlasts_the_outage) in
        [(1000, false, true), (100, false, false), (1000, true, false)]
    {
        let mut cluster = in_outage();
        let onset = cluster.time();
        cluster.flood(0, A, 100_000);
        cluster.run(lead_ms);
        cluster.flood(0, NET, 200_000);
        cluster.run(1000);
        if outlasts_the_outage {
            cluster.cut_off(&[]);
        }
        cluster.run(500);
        [A, NET].into_iter().for_each(|victim| cluster.stop(0, victim));
        cluster.run(3000);
        (0..4).filter(|_| restarts).for_each(|host| cluster.restart(host));
        cluster.cut_off(&[]);
        cluster.run(20_000);
        let end = Some(onset + ms(lead_ms + 1500));
        assert_eq!(dates(&cluster, A), [(onset, end)], "{lead_ms} {restarts}");
        assert_eq!(dates(&cluster, NET), [(onset + ms(lead_ms), end)]);
    }
}

#[test]
fn a_flood_that_begins_after_a_carpet_has_stopped_is_no_part_of_it() {
    for (pause_ms, lasts_ms) in [(200, 500), (200, 5000), (1500, 200)] {
        let mut cluster = Cluster::calm();
        cluster.flood(0, NET, 100_000);
        cluster.run(3000);
        cluster.stop(0, NET);
        cluster.run(pause_ms);
        let onset = cluster.time();
        let inside = Flood { vectors: vec![Vector::Ntp], ..flood(100_000, onset) };
        cluster.hosts[0].judge.floods.insert(net(A), inside);
        cluster.hosts[0].judge.held_by = Some("e1");
        cluster.run(200);
        (cluster.hosts[0].judge.held_by, cluster.hosts[0].judge.hears) = (None, Some("e1"));
        cluster.run(lasts_ms - 200);
        cluster.stop(0, A);
        cluster.run(6000);
        let ends = cluster.records().into_iter().flat_map(|record| record.ended);
        let vectors: Vec<_> = ends.map(|end| end.last.profile.vectors).collect();
        assert_eq!(vectors, [[Vector::Syn], [Vector::Ntp]], "{pause_ms} {lasts_ms}");
        assert_eq!(dates(&cluster, A), [(onset, Some(onset + ms(lasts_ms)))]);
    }
}

#[test]
fn a_flood_that_goes_on_while_the_clocks_disagree_is_dated_by_its_arrival() {
    let mut cluster = Cluster::calm();
    cluster.hosts[1].clock_error_ms = -60_000;
    cluster.restart(1);
    cluster.run(2000);
    cluster.cut_off(&[2, 3]);
    cluster.run(1500);
    set_site(&mut cluster, 0, 5000);
    let onset = cluster.time();
    cluster.flood(0, A, 100_000);
    cluster.run(1000);
    assert!(dates(&cluster, A)[0].0.0.abs_diff(onset.0) <= 50, "{:?}", dates(&cluster, A));
}
