//! A server vouches only for the revision that the log names.

use std::sync::Arc;

use floodwatch_model::attack::Entrance;
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::names::VantageId;
use floodwatch_model::status::Status;
use floodwatch_model::topology::{Seat, Topology};
use floodwatch_model::verdict::Ruling;
use floodwatch_record::{ConfigVersion, Revision};

use crate::cluster::{A, Cluster, revised_with, story};
use crate::judge::{CELLS, Flood, east, flood, net};

fn log(cluster: &mut Cluster, number: u64) {
    let members = cluster.topology.members().cloned().collect();
    cluster.hosts[1].node.propose_version(Revision { number, digest: [number as u8; 32], members }.into());
    cluster.run(200);
}

fn at_revision_1() -> Cluster {
    let mut cluster = Cluster::calm();
    log(&mut cluster, 1);
    cluster
}

fn reads(cluster: &Cluster) -> [Status; 4] {
    [0, 1, 2, 3].map(|host| cluster.east_on(host).status)
}

#[test]
fn a_server_that_does_not_take_a_revision_in_time_is_not_ready_but_still_votes() {
    let mut cluster = at_revision_1();
    log(&mut cluster, 2);
    cluster.run(1500);
    assert_eq!(reads(&cluster), [Status::Clear; 4], "a routine change costs nothing");
    cluster.revise(&[0, 1, 3], 2, &CELLS);
    cluster.run(800);
    assert_eq!(reads(&cluster), [Status::Clear, Status::Clear, Status::Unknown, Status::Clear]);
    assert!(!cluster.hosts[2].node.is_ready(cluster.now(2)) && !cluster.read(2).is_confirmed());

    cluster.cut_off(&[1]);
    cluster.flood(0, "203.0.113.7/32", 100_000);
    cluster.run(500);
    assert_eq!((cluster.east_on(0).status, cluster.east_on(2).alarm_open), (Status::Attack, Some(true)));
    cluster.revise(&[2], 2, &CELLS);
    cluster.run(300);
    assert_eq!(cluster.east_on(2).status, Status::Attack);
}

#[test]
fn a_server_that_lacks_a_version_answers_for_the_regions_that_it_does_not_touch() {
    let mut cluster = at_revision_1();
    for (number, touched, expected) in
        [(2, "west", Status::Clear), (3, "east", Status::Unknown), (4, "west", Status::Unknown)]
    {
        let revision =
            Revision { number, digest: [0; 32], members: cluster.topology.members().cloned().collect() };
        let version = ConfigVersion { touched: Some(vec![touched.parse().unwrap()]), ..revision.into() };
        cluster.hosts[1].node.propose_version(version);
        cluster.run(200);
        cluster.revise(&[0, 1, 3], number, &CELLS);
        cluster.run(4000);
        assert_eq!(reads(&cluster), [Status::Clear, Status::Clear, expected, Status::Clear]);
        assert!(cluster.read(2).is_confirmed() && !cluster.hosts[2].node.is_ready(cluster.now(2)));
    }
}

#[test]
fn a_second_revision_neither_shortens_nor_lengthens_the_time_to_take_the_first() {
    let mut cluster = at_revision_1();
    log(&mut cluster, 2);
    cluster.run(800);
    log(&mut cluster, 3);
    for _ in 0..25 {
        assert_eq!(reads(&cluster), [Status::Clear; 4]);
        cluster.run(20);
    }
    cluster.revise(&[0, 1], 3, &CELLS);
    cluster.revise(&[3], 2, &CELLS);
    cluster.run(700);
    assert_eq!(reads(&cluster), [Status::Clear, Status::Clear, Status::Unknown, Status::Clear]);
}

#[test]
fn a_server_that_missed_a_revision_gets_no_time_to_take_it() {
    let mut cluster = at_revision_1();
    cluster.cut_off(&[2]);
    log(&mut cluster, 2);
    cluster.revise(&[0, 1, 3], 2, &CELLS);
    cluster.run(5000);
    cluster.cut_off(&[]);
    for _ in 0..100 {
        cluster.run(20);
        assert!(!cluster.hosts[2].node.is_ready(cluster.now(2)));
    }
    let now = cluster.now(2);
    assert_eq!(cluster.hosts[2].node.revised_ago(now), None, "it cannot tell which routers were heard since");
    log(&mut cluster, 3);
    assert_eq!(cluster.hosts[2].node.revised_ago(now), None, "it cannot tell which revision added a router");
}

#[test]
fn a_region_that_a_server_has_yet_to_take_is_listed_once_it_is_attacked() {
    let mut cluster = at_revision_1();
    cluster.revise(&[2], 1, &["w1"]);
    log(&mut cluster, 2);
    cluster.flood(0, "203.0.113.7/32", 100_000);
    cluster.run(200);
    let statuses = cluster.read(2).statuses().regions.clone();
    assert_eq!(statuses.iter().find(|it| it.region == east()).unwrap().alarm_open, Some(true));
}

#[test]
fn the_calm_of_a_judge_with_another_revision_counts_nowhere() {
    for judges in [1, 3] {
        let mut cluster = at_revision_1();
        log(&mut cluster, 2);
        cluster.revise(&[1, 2, 3], 2, &CELLS);
        cluster.revise(&[0], judges, &CELLS);
        cluster.run(3500);
        assert_eq!(reads(&cluster), [Status::Unknown; 4]);
    }
}

#[test]
fn what_its_own_judge_found_calm_before_it_knew_of_a_revision_is_forgotten() {
    let mut cluster = at_revision_1();
    cluster.cut_off(&[0]);
    log(&mut cluster, 2);
    cluster.revise(&[1, 2, 3], 2, &CELLS);
    cluster.run(5000);
    cluster.cut_off(&[]);
    while cluster.hosts[0].node.lacked_revision(cluster.now(0).mono).is_none() {
        cluster.run(10);
    }
    cluster.hosts[0].judge = Default::default();
    cluster.revise(&[0], 2, &CELLS);
    for _ in 0..50 {
        cluster.run(20);
        assert_eq!(cluster.east_on(0).status, Status::Unknown);
    }
}

#[test]
fn what_a_server_finds_after_a_revision_that_it_missed_counts_only_if_that_withdrew_no_trust() {
    for (key, is_found_before, expected) in [(0, false, true), (1, false, false), (1, true, true)] {
        let mut cluster = at_revision_1();
        let next = second(key, None);
        let take = |cluster: &mut Cluster, host: usize| {
            let now = cluster.now(host);
            cluster.hosts[host].node.set_topology(now, next.clone());
        };
        cluster.cut_off(&[0]);
        cluster.run(1000);
        if is_found_before {
            cluster.pulse(0, A, 500);
        }
        log(&mut cluster, 2);
        (1..4).for_each(|host| take(&mut cluster, host));
        cluster.run(5000);
        if !is_found_before {
            cluster.flood(0, A, 100_000);
        }
        cluster.run(1000);
        cluster.cut_off(&[]);
        cluster.run(1500);
        assert_eq!(cluster.story(), story(&[]), "it has yet to fetch the revision");
        cluster.stop(0, A);
        take(&mut cluster, 0);
        cluster.run(20_000);
        assert_eq!(!cluster.story().is_empty(), expected, "{key} {is_found_before}");
    }
}

/// Revision 2, with that key for the first router, and a list of that prefix alone.
fn second(key: u16, listed: Option<&str>) -> Arc<Topology> {
    let listing = listed.map(|net| Listing { net: net.parse().unwrap(), ..Listing::default() });
    revised_with(2, |parts| {
        parts.cells[0].roster[0].keys = vec![key];
        parts.prefixes = PrefixList::new(listing.into_iter().collect()).unwrap().into();
    })
}

#[test]
#[should_panic(expected = "the real flood is recorded")]
fn limit_a_real_flood_that_only_a_server_with_a_withdrawn_key_saw_is_lost() {
    let mut cluster = at_revision_1();
    let take = |cluster: &mut Cluster, host: usize| {
        let now = cluster.now(host);
        cluster.hosts[host].node.set_topology(now, second(1, None));
    };
    cluster.cut_off(&[0]);
    log(&mut cluster, 2);
    (1..4).for_each(|host| take(&mut cluster, host));
    cluster.run(5000);
    cluster.pulse(0, A, 500);
    cluster.cut_off(&[]);
    cluster.run(1500);
    take(&mut cluster, 0);
    cluster.run(20_000);
    assert!(!cluster.story().is_empty(), "the real flood is recorded");
}

#[test]
fn a_flood_that_was_found_by_an_old_revision_counts_if_routers_that_are_still_trusted_show_it() {
    let roster = |routers: std::ops::Range<u32>| routers.map(VantageId).map(Seat::new).collect::<Vec<_>>();
    // Of eight routers two may lie. Router 10 is taken off the roster, and router 18 added.
    for (entrances, expected) in [(10..16, true), (10..13, false)] {
        let [first, next] = [(1, 10..18), (2, 11..19)]
            .map(|(number, routers)| revised_with(number, |parts| parts.cells[0].roster = roster(routers)));
        let mut cluster = Cluster::on(first, &Default::default()).calmed();
        let take = |cluster: &mut Cluster, host: usize| {
            let now = cluster.now(host);
            cluster.hosts[host].node.set_topology(now, next.clone());
        };
        log(&mut cluster, 1);
        cluster.cut_off(&[0]);
        log(&mut cluster, 2);
        (1..4).for_each(|host| take(&mut cluster, host));
        cluster.run(5000);
        let entrances =
            entrances.map(|it| Entrance { vantage: VantageId(it), pps: 50_000, bps: 1 }).collect();
        let seen = Flood { entrances, ..flood(100_000, cluster.time()) };
        cluster.hosts[0].judge.floods.insert(net(A), seen);
        cluster.run(1000);
        cluster.stop(0, A);
        cluster.run(3000);
        cluster.cut_off(&[]);
        cluster.run(1500);
        take(&mut cluster, 0);
        cluster.run(3000);
        assert_eq!(!cluster.story().is_empty(), expected);
    }
}

/// Whether a flood that 90 whole links of `e1` showed is recorded, if its server had missed a rise in f.
fn is_recorded_after_f_was_raised(rosters: [u32; 2]) -> bool {
    let [first, next] = [(1, 0.25), (2, 0.4)].map(|(number, share)| {
        revised_with(number, |parts| {
            parts.tolerance.share = share;
            for ((cell, size), from) in parts.cells.iter_mut().zip(rosters).zip([1000, 2000]) {
                cell.roster = (from..from + size).map(VantageId).map(Seat::new).collect();
            }
        })
    });
    let mut cluster = Cluster::on(first, &Default::default()).calmed();
    let take = |cluster: &mut Cluster, host: usize| {
        let now = cluster.now(host);
        cluster.hosts[host].node.set_topology(now, next.clone());
    };
    log(&mut cluster, 1);
    cluster.cut_off(&[0]);
    log(&mut cluster, 2);
    (1..4).for_each(|host| take(&mut cluster, host));
    cluster.run(5000);
    cluster.find(0, "e1", Some(Ruling::Attack));
    cluster.run(1000);
    cluster.find(0, "e1", Some(Ruling::Clear));
    cluster.run(4000);
    cluster.cut_off(&[]);
    cluster.run(1500);
    take(&mut cluster, 0);
    cluster.run(20_000);
    !cluster.story().is_empty()
}

#[test]
fn a_flood_on_whole_links_that_was_found_by_an_old_revision_counts_if_it_has_witnesses_enough_for_the_new() {
    assert_eq!([[100, 20], [250, 20]].map(is_recorded_after_f_was_raised), [true, false]);
}

#[test]
fn it_is_kept_even_if_the_liars_of_all_cells_together_could_be_as_many() {
    assert!(is_recorded_after_f_was_raised([100, 100]), "the real flood is recorded");
}

#[test]
fn a_server_that_takes_a_version_late_dates_it_as_the_ledger_does() {
    let mut cluster = at_revision_1();
    log(&mut cluster, 2);
    let logged_by = cluster.now(0).wall;
    cluster.run(30_000);
    let now = cluster.now(0);
    assert!(cluster.hosts[0].node.set_topology(now, second(0, None)) <= logged_by);
}
