//! An attack ends when calm has been heard in each cell that showed its flood. Other cells hold only `clear` back.

use floodwatch_model::link::Abstention;
use floodwatch_model::link::Alarm;
use floodwatch_model::run::{Boot, TrackerNews};
use floodwatch_model::status::Status;
use floodwatch_model::verdict::FloodKind;
use floodwatch_model::verdict::Ruling::{Attack, Clear};

use crate::cluster::{A, Cluster, ms, revised_with, story};
use crate::judge::{Flood, east, flood, net};
use crate::kept::in_outage;
use crate::leases::abstaining;
use crate::tracker::watched;

#[test]
fn a_flood_with_no_victim_is_an_attack_until_its_cell_has_been_calm_for_two_seconds() {
    let mut cluster = Cluster::calm();
    cluster.find(3, "e2", Some(Attack));
    assert!((0..4).all(|host| cluster.feed(host).head(&east()) == 2));
    cluster.run(5000);
    let evidence = &cluster.history()[0].evidence;
    assert_eq!((evidence.kind, evidence.witnesses, evidence.roster), (Some(FloodKind::Udp), 90, 100));
    assert_eq!(cluster.hosts[0].judge.alarm, Some(Alarm::SmallUdp));
    cluster.find(3, "e2", None);
    cluster.run(1950);
    assert_eq!(cluster.story(), story(&["+links"]));
    cluster.run(250);
    assert_eq!(cluster.story(), story(&["+links", "-links clear"]));
    assert_eq!(cluster.hosts[0].judge.alarm, Some(Alarm::Closed));
}

#[test]
fn a_silent_cell_keeps_it_open_if_it_showed_the_flood_and_keeps_the_region_unknown_in_any_case() {
    for (flooded, expected) in [("e2", &["+links"][..]), ("e1", &["+links", "-links clear"])] {
        let mut cluster = Cluster::calm();
        cluster.find(0, flooded, Some(Attack));
        cluster.find(0, "e1", Some(Clear));
        cluster.find(0, "e2", None);
        cluster.run(8000);
        assert_eq!(cluster.story(), story(expected));
        let status = cluster.east_on(2);
        assert_eq!((status.status, status.alarm_open), (Status::Unknown, Some(flooded == "e2")));
    }
}

#[test]
fn a_cell_that_was_never_flooded_may_learn_once_the_flood_is_over_and_does_not_date_its_end() {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e1", Some(Attack));
    cluster.find(0, "e2", None);
    cluster.run(5000);
    assert_ne!(cluster.hosts[0].judge.alarm, Some(Alarm::Closed));
    cluster.find(0, "e1", Some(Clear));
    let stopped = cluster.time();
    cluster.run(3000);
    assert_eq!(cluster.hosts[0].judge.alarm, Some(Alarm::Closed));
    assert_eq!(cluster.history()[1].ended[0].ended_ms, stopped);
}

#[test]
fn nor_does_a_later_flood_which_is_on_whole_links_until_its_victim_is_named() {
    for named_after_ms in [0, 300, 8000] {
        let mut cluster = Cluster::calm();
        cluster.find(0, "e1", Some(Attack));
        cluster.find(0, "e2", None);
        cluster.run(2000);
        cluster.find(0, "e1", Some(Clear));
        let stopped = cluster.time();
        cluster.run(8000);
        cluster.find(0, "e1", Some(Attack));
        cluster.run(named_after_ms);
        let named = cluster.time();
        cluster.hosts[0].judge.floods.insert(net(A), Flood { routers: 90, ..flood(100_000, named) });
        cluster.run(4000);
        cluster.stop(0, A);
        ["e1", "e2"].into_iter().for_each(|cell| cluster.find(0, cell, Some(Clear)));
        cluster.run(4000);
        assert_eq!(cluster.story(), story(&["+links", "-links clear", "+links", "+A -links", "-A clear"]));
        let history = cluster.history();
        let second = if named_after_ms < 1000 { history[2].began[0].began_ms } else { named };
        assert_eq!([1, 3].map(|seq| history[seq].ended[0].ended_ms), [stopped, second], "{named_after_ms}");
    }
}

#[test]
fn a_flood_counts_in_a_cell_that_only_its_judge_has_been_told_of_as_soon_as_a_member_has() {
    let mut cluster = Cluster::calm();
    let cells = ["e1", "e2", "w1", "e9"];
    cluster.revise(&[3], 2, &cells);
    let onset = cluster.time();
    cluster.find(3, "e9", Some(Attack));
    cluster.run(1000);
    cluster.revise(&[1], 2, &cells);
    cluster.run(100);
    assert_eq!(cluster.story(), story(&["+links"]));
    assert_eq!(cluster.history()[0].began[0].began_ms, onset);
}

/// `s0` saw the flood, and then heard nothing of its routers in `e1`. `s3` hears the cell `heard` whole.
fn fall_silent(cluster: &mut Cluster, heard: &'static str) {
    cluster.find(3, "e2", Some(Clear));
    cluster.hosts[3].judge.hears = Some(heard);
    cluster.flood(0, A, 100_000);
    cluster.run(3000);
    cluster.stop(0, A);
    cluster.hosts[0].judge.held_by = Some("e1");
}

#[test]
fn a_judge_of_another_cell_cannot_end_it_and_a_dead_judge_holds_nothing_against_one_of_its_own() {
    let mut cluster = Cluster::calm();
    fall_silent(&mut cluster, "e2");
    cluster.run(10_000);
    cluster.hosts[0].is_cut_off = true;
    cluster.run(10_000);
    assert_eq!(cluster.story(), story(&["+A"]));
    cluster.find(3, "e1", Some(Clear));
    cluster.run(2500);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
}

#[test]
fn a_kept_flood_is_held_like_an_open_attack_also_if_the_judges_were_cut_off_from_each_other() {
    for (heard, expected) in [("e2", "+A"), ("e1", "+A -A clear")] {
        for cut_off in [&[1, 2][..], &[0, 1, 2]] {
            let mut cluster = in_outage();
            fall_silent(&mut cluster, heard);
            cluster.cut_off(cut_off);
            cluster.run(10_000);
            cluster.cut_off(&[]);
            cluster.run(17_000);
            assert_eq!(cluster.story(), story(&[expected]), "{cut_off:?}");
        }
    }
}

#[test]
fn a_time_in_which_no_judge_heard_a_cell_of_lone_vantages_is_named() {
    let mut cluster = Cluster::calm();
    let from = cluster.time();
    cluster.find(0, "e2", None);
    cluster.run(12_000);
    cluster.find(3, "e2", Some(Clear));
    cluster.run(60_000);
    let now = cluster.now(1);
    let gaps = cluster.hosts[1].node.unwatched(now);
    let [gap] = &gaps[..] else { panic!("{gaps:?}") };
    assert_eq!((gap.from_ms, gap.until_ms.map(|until| until.since(from).as_millis())), (from, Some(12_000)));
    assert!(gap.cells.iter().map(ToString::to_string).eq(["e2"]));
}

#[test]
fn so_is_one_in_a_cell_whose_links_give_no_finding() {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e2", None);
    let start = cluster.time();
    for quarter in 0..280 {
        let (now, is_heard) = (cluster.now(0), !(21..60).contains(&quarter));
        let node = &mut cluster.hosts[0].node;
        let watched = Vec::from_iter(is_heard.then(|| watched(node, now, &"e2".parse().unwrap(), ms(0))));
        node.on_tracked(now, TrackerNews { watched, ..TrackerNews::blank(east(), Boot(0)) });
        cluster.run(250);
    }
    let now = cluster.now(1);
    let gaps = cluster.hosts[1].node.unwatched(now).into_iter().map(|gap| (gap.from_ms, gap.until_ms));
    assert_eq!(Vec::from_iter(gaps), [(start + ms(5000), Some(start + ms(15_000)))]);

    // The gap stays in its region when the cell is moved, or removed.
    for (number, is_removed) in [(2, false), (3, true)] {
        let next = revised_with(number, |parts| {
            let place = parts.cells.iter().position(|cell| cell.name.as_str() == "e2").unwrap();
            parts.cells[place].region = "elsewhere".parse().unwrap();
            parts.cells.retain(|cell| !is_removed || cell.name.as_str() != "e2");
        });
        let now = cluster.now(1);
        cluster.hosts[1].node.set_topology(now, next);
        let gaps = cluster.hosts[1]
            .node
            .unwatched(now)
            .into_iter()
            .map(|it| (it.region, it.cells.len(), it.from_ms));
        assert_eq!(Vec::from_iter(gaps), [(east(), usize::from(!is_removed), start + ms(5000))]);
    }
}

/// The cell is watched in each region for 20 s, but for that many seconds after each move. Gives each gap's region and start.
fn gaps_after_moves(regions: &[&str], unheard_s: u64) -> Vec<(String, u64)> {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e2", None);
    let start = cluster.time();
    for (number, region) in (1..).zip(regions) {
        let next = revised_with(number, |parts| {
            let cell = parts.cells.iter_mut().find(|cell| cell.name.as_str() == "e2").unwrap();
            cell.region = region.parse().unwrap();
        });
        for host in (0..4).filter(|_| number > 1) {
            let now = cluster.now(host);
            cluster.hosts[host].node.set_topology(now, next.clone());
        }
        for quarter in 0..80 {
            cluster.run(250);
            let (now, is_heard) = (cluster.now(0), number == 1 || quarter >= 4 * unheard_s);
            let node = &mut cluster.hosts[0].node;
            let watched =
                Vec::from_iter(is_heard.then(|| watched(node, now, &"e2".parse().unwrap(), ms(250))));
            node.on_tracked(
                now,
                TrackerNews { watched, ..TrackerNews::blank(region.parse().unwrap(), Boot(0)) },
            );
        }
    }
    let now = cluster.now(1);
    let gaps = cluster.hosts[1].node.unwatched(now).into_iter();
    let mut gaps = Vec::from_iter(gaps.map(|it| (it.region.to_string(), it.from_ms.since(start).as_secs())));
    gaps.sort();
    gaps
}

#[test]
fn a_cell_that_changes_region_is_unwatched_only_while_neither_region_watches_it() {
    let (moved, back) = (["east", "elsewhere"], ["east", "elsewhere", "east"]);
    assert_eq!([gaps_after_moves(&moved, 0), gaps_after_moves(&back, 0)], [[], []]);
    assert_eq!(gaps_after_moves(&back, 4), [("east".into(), 20), ("elsewhere".into(), 40)]);
}

#[test]
fn a_flood_on_whole_links_just_after_a_victims_attack_has_ended_is_its_own() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(500);
    cluster.stop(0, A);
    cluster.run(2150);
    cluster.find(0, "e1", Some(Attack));
    cluster.run(600);
    cluster.find(0, "e1", Some(Clear));
    cluster.run(4000);
    assert_eq!(cluster.story().join(" "), story(&["+A -A clear +links -links clear"])[0]);
}

#[test]
fn a_cell_whose_judges_are_all_down_is_named_as_unwatched_within_seconds() {
    let topology = revised_with(1, |parts| {
        let cell = parts.cells.iter_mut().find(|cell| cell.name.as_str() == "e2").unwrap();
        cell.judges.retain(|judge| judge.as_str() != "s2");
    });
    let mut cluster = Cluster::on(topology, &Default::default()).calmed();
    let mut gaps_after = |down: &[usize], millis| {
        cluster.cut_off(down);
        cluster.run(millis);
        let now = cluster.now(1);
        Vec::from_iter(cluster.hosts[1].node.unwatched(now).iter().map(|gap| (gap.cells.len(), gap.until_ms)))
    };
    assert_eq!(gaps_after(&[0], 7000), []);
    assert_eq!(gaps_after(&[0, 3], 4000), []);
    assert_eq!(gaps_after(&[0, 3], 2000), [(1, None)]);
}

#[test]
fn a_cell_whose_routers_are_silent_is_named_as_unwatched_at_once() {
    for is_silent in [false, true] {
        let mut cluster = Cluster::calm();
        cluster.find(0, "e2", None);
        cluster.run(6000);
        let (now, mut view) = (cluster.now(0), abstaining("e2", Abstention::Slow, false));
        view.abstaining.take_if(|_| is_silent);
        cluster.hosts[0].node.on_view(now, view);
        let gaps = cluster.hosts[0].node.unwatched(now);
        assert!(
            gaps.iter().map(|gap| (gap.cells.len(), gap.until_ms)).eq(is_silent.then_some((1, None))),
            "{gaps:?}"
        );
    }
}
