//! An attack has the size and the vectors of its own flood, and its peak never falls.

use floodwatch_model::attack::{Attack, CellSize, Entrance, Flood, Rate, Unconfirmed, Vector, VictimNews};
use floodwatch_model::names::VantageId;

use crate::cluster::{A, Cluster, NET, ms};
use crate::judge::{east, flood, net};
use crate::kept::in_outage;

fn open_on(cluster: &Cluster, host: usize) -> Attack {
    cluster.hosts[host].node.open_attacks().unwrap().newest(None, 1).remove(0)
}

pub fn tell(cluster: &mut Cluster, host: usize, floods: Vec<Flood>, unconfirmed: Option<Vec<Unconfirmed>>) {
    let now = cluster.now(host);
    cluster.hosts[host].node.on_victims(
        now,
        VictimNews { region: east(), floods, calms: Vec::new(), holds: Vec::new(), unconfirmed },
    );
}

/// Ten times the size of the next.
fn begin_ntp_flood(cluster: &mut Cluster) -> Flood {
    let large = Flood { vectors: vec![Vector::Ntp], ..flood(net(A), 1_000_000, cluster.time()) };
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
    tell(&mut cluster, 1, vec![Flood { seen: large.since + ms(900), ..large }], None);
    cluster.run(1000);
    assert_is_the_second_flood(&cluster);
}

#[test]
fn nor_does_late_news_of_a_kept_flood_take_anything_from_the_next() {
    let mut cluster = in_outage();
    flood_through(&mut cluster, 0, A, 0, 100_000);
    cluster.run(1000);
    let mut old = cluster.hosts[0].judge.floods.remove(&net(A)).unwrap();
    (old.seen, old.cells[0].seen) = (cluster.time(), cluster.time());
    cluster.run(8000);
    flood_through(&mut cluster, 0, A, 1, 900_000);
    cluster.hosts[0].judge.floods.values_mut().for_each(|it| it.vectors = vec![Vector::Ntp]);
    cluster.run(100);
    tell(&mut cluster, 0, vec![old], None);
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

crate::unless_folding! {
    #[test]
    fn a_peak_that_was_shown_outlasts_restarts_and_gets_no_verdict_of_its_own() {
        for are_disks_lost in [false, true] {
            let mut cluster = Cluster::calm();
            for pps in [100_000, 170_000, 80_000] {
                cluster.flood(0, A, pps);
                cluster.run(1000);
            }
            // One at a time with nothing kept, or all at once.
            for host in 0..4 {
                if are_disks_lost {
                    cluster.hosts[host].kept.clear();
                }
                cluster.restart(host);
                cluster.run(if are_disks_lost { 1000 } else { 0 });
            }
            cluster.run(1000);
            assert!((0..4).all(|host| open_on(&cluster, host).peak_pps == 170_000));
            cluster.stop(0, A);
            cluster.run(3000);
            assert_eq!(cluster.history()[1].ended[0].peak_pps, 170_000);
            assert!(cluster.hosts.iter().all(|host| host.kept.is_empty()));
        }
    }
}

#[test]
fn a_status_lists_the_best_supported_unconfirmed_floods_of_all_judges() {
    let mut cluster = Cluster::calm();
    let unconfirmed = |k: u32| Unconfirmed { victim: net(&format!("10.0.0.{k}/32")), vantages: k, bps: 1 };
    tell(&mut cluster, 0, Vec::new(), Some((1..=16).map(unconfirmed).collect()));
    tell(&mut cluster, 3, Vec::new(), Some((16..=17).map(unconfirmed).collect()));
    cluster.run(300);
    let expected: Vec<_> = (2..=17).rev().map(unconfirmed).collect();
    assert!((0..4).all(|host| cluster.east_on(host).unconfirmed == expected));
}

crate::unless_folding! {
    #[test]
    fn the_parts_that_judges_of_different_cells_see_are_added_once_each() {
        let mut cluster = Cluster::calm();
        let since = cluster.time();
        let part = |cell, pps| CellSize {
            since,
            seen: since,
            cell: VantageId(cell),
            division: 0,
            rate: Rate { pps, bps: 512 * pps },
            routers: 2,
        };
        for (host, cells) in [(0, [part(0, 900_000), part(1, 50_000)]), (3, [part(1, 50_000), part(2, 40_000)])] {
            let seen = flood(net(A), CellSize::sum(&cells).0.pps, cluster.time());
            cluster.hosts[host].judge.floods.insert(net(A), Flood { cells: cells.into(), ..seen });
            cluster.run(230);
        }
        cluster.run(1000);
        for _ in 0..20 {
            cluster.run(50);
            let attacks = (0..4).map(|host| open_on(&cluster, host));
            assert!(attacks.into_iter().all(|it| (it.pps, it.peak_pps, it.routers) == (990_000, 990_000, 6)));
        }
        cluster.stop(0, A);
        cluster.run(1600);
        assert_eq!(open_on(&cluster, 1).pps, 90_000);
    }
}

#[test]
fn a_cell_from_before_a_revision_is_not_added_to_one_from_after_it() {
    let mut cluster = Cluster::calm();
    let since = cluster.time();
    for (host, division) in [(0, 1), (3, 2)] {
        let rate = Rate { pps: 900_000, bps: 512 * 900_000 };
        let cells =
            vec![CellSize { cell: VantageId(division), division, rate, routers: 2, since, seen: since }];
        let seen = flood(net(A), rate.pps, cluster.time());
        cluster.hosts[host].judge.floods.insert(net(A), Flood { cells, ..seen });
        cluster.run(600);
    }
    assert_eq!(open_on(&cluster, 1).peak_pps, 900_000);
}

/// All of it enters through the one cell.
fn flood_through(cluster: &mut Cluster, host: usize, victim: &str, cell: u32, pps: u64) {
    let whole = flood(net(victim), pps, cluster.time());
    let Flood { rate, routers, since, seen, .. } = whole;
    let cells = vec![CellSize { cell: VantageId(cell), division: 0, rate, routers, since, seen }];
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

crate::unless_folding! {
    #[test]
    fn a_verdict_tells_of_a_flood_that_reaches_another_cell() {
        let mut cluster = Cluster::calm();
        for (routers, verdicts) in [(&[0, 7][..], 1), (&[0, 7, 8], 1), (&[0, 1], 2), (&[0, 6, 7, 8], 2)] {
            let entrances =
                routers.iter().map(|&it| Entrance { vantage: VantageId(it), pps: 1, bps: 1 }).collect();
            let seen = flood(net(A), 100_000, cluster.time());
            cluster.hosts[0]
                .judge
                .floods
                .insert(net(A), Flood { routers: routers.len() as u32, entrances, ..seen });
            cluster.run(2000);
            assert_eq!(cluster.history().len(), verdicts);
        }
        assert!(cluster.history()[1].changed[0].entrances.contains(&VantageId(1)));
        assert!(open_on(&cluster, 1).entrances.contains(&VantageId(1)));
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
    let mut carpet = cluster.hosts[0].judge.floods.remove(&net(NET)).unwrap();
    (carpet.seen, carpet.cells[0].seen) = (cluster.time(), cluster.time());
    cluster.run(400);
    flood_through(&mut cluster, 0, A, 1, 900_000);
    cluster.run(400);
    tell(&mut cluster, 0, vec![carpet], None);
    cluster.run(3000);
    let ended = cluster.history().into_iter().flat_map(|verdict| verdict.ended).next().unwrap();
    assert_eq!((ended.victim, ended.peak_pps), (Some(net(NET)), 300_000));
}

crate::unless_folding! {
    #[test]
    fn a_carpets_size_takes_in_its_hosts_floods_through_other_cells() {
        let mut cluster = Cluster::calm();
        flood_through(&mut cluster, 0, NET, 0, 300_000);
        cluster.run(1000);
        flood_through(&mut cluster, 3, A, 1, 200_000);
        flood_through(&mut cluster, 3, "192.0.2.0/30", 1, 250_000);
        flood_through(&mut cluster, 3, "192.0.2.8/32", 1, 50_000);
        flood_through(&mut cluster, 0, "192.0.2.9/32", 0, 100_000);
        cluster.run(2000);
        assert_eq!((open_on(&cluster, 1).pps, open_on(&cluster, 1).peak_pps), (600_000, 600_000));
        cluster.hosts[3].judge.floods.clear();
        cluster.run(2000);
        assert_eq!(open_on(&cluster, 1).pps, 300_000);
    }
}

crate::unless_folding! {
    #[test]
    fn no_size_is_shown_that_the_death_of_every_server_could_take_back() {
        for (dies_after_ms, least) in (0..300).step_by(10).map(|millis| (millis, 150_000)).chain([(300, 170_000)])
        {
            let mut cluster = Cluster::calm();
            cluster.flood(0, A, 100_000);
            cluster.run(1000);
            for (pps, millis) in [(150_000, 60), (170_000, dies_after_ms)] {
                let risen = flood(net(A), pps, cluster.time());
                tell(&mut cluster, 0, vec![risen], None);
                cluster.run(millis);
            }
            let shown =
                (0..4).map(|host| open_on(&cluster, host)).map(|it| it.pps.max(it.peak_pps)).max().unwrap();
            (0..4).for_each(|host| cluster.restart(host));
            cluster.run(1000);
            assert!(shown >= least && open_on(&cluster, 1).peak_pps >= shown, "{dies_after_ms} {shown}");
        }
    }
}

#[test]
fn but_disks_that_are_stuck_hide_it_only_for_a_second() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(1000);
    cluster.are_keeps_stuck = true;
    cluster.flood(0, A, 150_000);
    cluster.run(1100);
    assert_eq!((open_on(&cluster, 0).pps, open_on(&cluster, 0).peak_pps), (150_000, 150_000));
}

crate::unless_folding! {
    #[test]
    #[should_panic(expected = "it has no size")]
    fn known_bug_a_return_that_is_known_only_by_its_calm_has_no_size() {
        let mut cluster = Cluster::calm();
        cluster.flood(0, A, 100_000);
        cluster.run(500);
        cluster.stop(0, A);
        cluster.are_disks_stuck = true;
        cluster.run(6000);
        let last_seen = cluster.time() - ms(2000);
        cluster.hosts[0].judge.open.insert(net(A), last_seen);
        cluster.run(300);
        cluster.free_disks();
        cluster.run(3000);
        assert!(cluster.history()[2].ended[0].peak_pps > 0, "it has no size");
    }
}

crate::fixed_by_the_fold! {
    #[test]
    #[should_panic(expected = "a part is left out")]
    fn known_bug_judges_that_were_cut_off_from_each_other_add_no_parts_that_peaked_apart() {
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
}

crate::unless_folding! {
    #[test]
    #[should_panic(expected = "the host's flood is left out")]
    fn known_bug_a_kept_carpets_size_lacks_a_hosts_flood_through_another_cell() {
        let mut cluster = in_outage();
        flood_through(&mut cluster, 0, NET, 0, 300_000);
        cluster.run(500);
        flood_through(&mut cluster, 0, A, 1, 200_000);
        cluster.run(1000);
        cluster.hosts[0].judge.floods.clear();
        cluster.run(3000);
        cluster.cut_off(&[]);
        cluster.run(3000);
        assert_eq!(cluster.history()[0].ended[0].peak_pps, 500_000, "the host's flood is left out");
    }
}
