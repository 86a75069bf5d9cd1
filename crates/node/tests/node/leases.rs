//! What statuses say, and for how long.

use floodwatch_model::link::Abstention;
use floodwatch_model::names::VantageId;
use floodwatch_model::status::Status::{Attack, Clear, Unknown};
use floodwatch_model::time::LEASE;
use floodwatch_model::time::UnixMs;
use floodwatch_model::view::{Abstaining, CellView, VantageState};

use crate::cluster::{A, Cluster, ms};
use crate::judge::{CELLS, east};

#[test]
fn a_calm_region_starts_with_a_recorded_clear() {
    let status = Cluster::calm().read(3).statuses().regions[0].clone();
    assert_eq!((status.status, status.seq, status.alarm_open), (Clear, Some(1), Some(false)));
}

#[test]
fn subscribers_hold_an_unexpired_status_all_through_a_flood() {
    for delay in [0, 40] {
        let mut cluster = Cluster::calm();
        cluster.delay = ms(delay);
        cluster.hosts.iter_mut().for_each(|host| drop(host.published.drain(..host.published.len() - 1)));
        cluster.pulse(0, A, 1000);
        cluster.run(1000);
        for host in &cluster.hosts {
            let mut statuses = Vec::new();
            for [(sent, feed), (next, _)] in host.published.array_windows() {
                let status = &feed.statuses().regions[0];
                assert!(next.since(*sent) <= ms(220));
                assert!(status.valid_until_ms.is_some_and(|until| *next < until && until <= *sent + LEASE));
                statuses.push(status.status);
            }
            statuses.dedup();
            assert_eq!(statuses, [Clear, Attack, Clear]);
        }
    }
}

#[test]
fn a_victims_flood_alone_supports_an_alarm() {
    let mut cluster = Cluster::calm();
    CELLS.iter().for_each(|cell| cluster.find(0, cell, None));
    cluster.flood(0, A, 100_000);
    cluster.run(3000);
    assert_eq!(cluster.east_on(1).status, Attack);
    cluster.stop(0, A);
    cluster.run(1000);
    assert_eq!((cluster.east_on(1).status, cluster.east_on(1).alarm_open), (Unknown, Some(true)));
}

#[test]
fn a_server_without_a_majority_stops_vouching_though_its_own_judges_find_calm() {
    let mut cluster = Cluster::calm();
    let cut = cluster.time();
    cluster.cut_off(&[0]);
    cluster.run(1000);
    let statuses = cluster.hosts[0].published.iter().map(|(_, feed)| &feed.statuses().regions[0]);
    assert!(statuses.filter_map(|status| status.valid_until_ms).all(|until| until <= cut + LEASE));
    let status = cluster.east_on(0);
    assert_eq!((status.status, status.seq, status.alarm_open), (Unknown, None, None));
}

#[test]
fn a_flood_that_cannot_be_recorded_ends_the_clear() {
    let mut cluster = Cluster::calm();
    cluster.are_disks_stuck = true;
    let onset = cluster.time();
    cluster.flood(3, A, 100_000);
    cluster.run(3000);
    for host in &cluster.hosts {
        let later = host.published.iter().filter(|(sent, _)| *sent > onset);
        let mut leases = later.filter_map(|(_, feed)| feed.statuses().regions[0].valid_until_ms);
        assert!(leases.all(|until| until <= onset + ms(500)));
    }
}

#[test]
fn a_read_without_a_majority_answers_unknown_in_time_and_keeps_an_open_alarm() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.cut_off(&[0]);
    let asked = cluster.time();
    let feed = cluster.read(0);
    assert!(cluster.time().since(asked) <= ms(750) && !feed.is_confirmed());
    let status = &feed.statuses().regions[0];
    assert_eq!(
        (status.status, status.seq, status.epoch, status.alarm_open),
        (Unknown, None, None, Some(true))
    );
}

#[test]
fn a_read_is_never_behind_a_verdict_that_the_server_missed() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[2]);
    cluster.flood(0, A, 100_000);
    cluster.cut_off(&[]);
    assert_eq!(cluster.read(2).statuses().regions[0].seq, Some(2));
}

#[test]
fn every_server_shows_the_vantages_as_the_judge_that_hears_most_does() {
    let mut cluster = Cluster::calm();
    let cell = cluster.topology.cells()[0].clone();
    for (host, state) in [(0, VantageState::Witness), (3, VantageState::Silent)] {
        let now = cluster.now(host);
        cluster.hosts[host].node.on_states(now, &cell.name, &[state.into()]);
    }
    for (wait, state) in [(100, VantageState::Witness), (3000, VantageState::Silent)] {
        cluster.run(wait);
        assert!(
            (0..4).all(|k| cluster.hosts[k].node.vantage_states(cluster.now(k), &cell) == [state.into()])
        );
    }
}

pub fn abstaining(cell: &str, why: Abstention, calm_or_cached: bool) -> CellView {
    CellView {
        region: east(),
        cell: cell.parse().unwrap(),
        roster: 1,
        calm: 0,
        anomalous: 0,
        late: 0,
        silent: 1,
        abstaining: Some(Abstaining { why, count: 1, vantage: VantageId(1) }),
        witnesses: 0,
        witnesses_needed: 1,
        clear_quorum: 1,
        calm_or_cached,
        calm_as_of_ms: None,
        distance: Default::default(),
        distance_threshold: None,
        unconfirmed: None,
        doubt: None,
        suspect_count: 0,
        suspects: Vec::new(),
    }
}

#[test]
fn unknown_says_when_cached_flows_are_its_only_reason() {
    let mut cluster = Cluster::calm();
    ["e1", "e2"].into_iter().for_each(|cell| cluster.find(0, cell, None));
    for is_second_watched in [true, false] {
        cluster.run(3000);
        let now = cluster.now(0);
        cluster.hosts[0].node.on_view(now, abstaining("e1", Abstention::Slow, true));
        cluster.hosts[0].node.on_view(now, abstaining("e2", Abstention::Slow, is_second_watched));
        cluster.run(300);
        let status = cluster.east_on(2);
        assert_eq!((status.status, status.cached_only), (Unknown, is_second_watched));
    }
}

#[test]
fn a_region_of_cached_flows_is_calm_as_of_its_slowest_cell_but_never_from_before_its_last_verdict() {
    let mut cluster = Cluster::calm();
    ["e1", "e2"].into_iter().for_each(|cell| cluster.find(0, cell, None));
    cluster.run(3000);
    let decided = cluster.east_on(2).epoch.unwrap().start().0;
    for (second, wanted) in [(Some(decided + 5), Some(decided + 5)), (None, None), (Some(decided - 1), None)]
    {
        let now = cluster.now(0);
        for (cell, as_of) in [("e1", Some(decided + 900)), ("e2", second)] {
            let view =
                CellView { calm_as_of_ms: as_of.map(UnixMs), ..abstaining(cell, Abstention::Slow, true) };
            cluster.hosts[0].node.on_view(now, view);
        }
        cluster.run(300);
        let status = cluster.east_on(2);
        assert_eq!((status.status, status.calm_as_of_ms), (Unknown, wanted.map(UnixMs)));
    }
}

#[test]
fn unknown_names_a_router_that_abstains_and_says_why() {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e2", None);
    cluster.run(1000);
    let now = cluster.now(0);
    cluster.hosts[0].node.on_view(now, abstaining("e2", Abstention::NoRate, false));
    cluster.run(100);
    let reason = cluster.east_on(2).reason.unwrap();
    assert!(reason.ends_with("such as vantage 1, whose samples have no credible sampling rate"), "{reason}");
}

#[test]
fn servers_that_return_in_a_flood_read_no_clear_while_they_record_it() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[0, 1, 2, 3]);
    (0..4).for_each(|host| cluster.restart(host));
    cluster.run(1500);
    // The links are calm, and the flood may be as old as the outage.
    cluster.cut_off(&[]);
    cluster.delay = ms(30);
    cluster.flood(0, A, 100_000);
    for _ in 0..200 {
        cluster.run(10);
        assert!((0..4).all(|host| cluster.east_on(host).status != Clear));
    }
    assert_eq!(cluster.east_on(0).status, Attack);
}

#[test]
fn unknown_says_what_a_cell_is_in_doubt_about() {
    use floodwatch_model::view::{Doubt, LinkRise};

    let kind = floodwatch_model::verdict::FloodKind::Udp;
    let vantages = vec![VantageId(901), VantageId(902)];
    let rise = LinkRise { kind, since_ms: Default::default(), count: 9, vantages, reported_pps: 1 };
    for (doubt, words) in [
        (Doubt::Links(rise), "short UDP has risen on 9 links of cell e1, most at vantage 901, vantage 902"),
        (Doubt::Block { prefix: "10.1.0.0/16".parse().unwrap() }, "cell e1 shows a flood within 10.1.0.0/16"),
        (Doubt::Late { vantage: VantageId(901) }, "some are late, such as vantage 901"),
    ] {
        let mut cluster = Cluster::calm();
        cluster.find(0, "e1", None);
        cluster.run(3000);
        let view =
            CellView { doubt: Some(doubt), abstaining: None, ..abstaining("e1", Abstention::Slow, false) };
        let now = cluster.now(0);
        cluster.hosts[0].node.on_view(now, view);
        cluster.run(300);
        let reason = cluster.east_on(2).reason.unwrap();
        assert!(reason.contains(words), "{reason}");
    }
}

#[test]
fn an_attack_says_when_another_flood_would_not_be_seen() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, "10.0.0.1/32", 1_000_000);
    for is_second_watched in [true, false] {
        cluster.run(3000);
        let now = cluster.now(0);
        let flooded = CellView { anomalous: 1, ..abstaining("e1", Abstention::Slow, false) };
        cluster.hosts[0].node.on_view(now, flooded);
        cluster.hosts[0].node.on_view(now, abstaining("e2", Abstention::Slow, is_second_watched));
        cluster.run(300);
        let status = cluster.east_on(2);
        assert_eq!((status.alarm_open, status.partly_watched), (Some(true), !is_second_watched));
    }
}

#[test]
fn an_attack_says_when_a_flood_from_an_outage_is_not_recorded_yet() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, "10.0.0.1/32", 1_000_000);
    let seq = cluster.east_on(0).seq;
    cluster.cut_off(&[0, 1, 2, 3]);
    cluster.run(3000);
    cluster.flood(0, "10.0.9.1/32", 1_000_000);
    cluster.cut_off(&[]);
    cluster.delay = ms(100);
    let mut seen = Vec::new();
    for _ in 0..500 {
        let now = cluster.now(0);
        for cell in ["e1", "e2"] {
            cluster.hosts[0].node.on_view(now, abstaining(cell, Abstention::Slow, true));
        }
        cluster.run(10);
        let status = cluster.east_on(0);
        seen.extend((status.status == Attack).then_some((status.seq > seq, status.partly_watched)));
    }
    assert!(!seen.contains(&(false, false)));
    assert_eq!([seen[0], seen[seen.len() - 1]], [(false, true), (true, false)]);
}
