use floodwatch_model::status::Status::{Attack, Clear, Unknown};
use floodwatch_model::time::LEASE;
use floodwatch_model::verdict::Ruling;
use floodwatch_node::{Action, Message};

use crate::cluster::{CELLS, Cluster, finding, ms};

#[test]
fn a_calm_region_starts_with_a_recorded_clear() {
    let status = Cluster::calm().read(3).statuses().regions[0].clone();
    assert_eq!((status.status, status.seq, status.alarm_open), (Clear, Some(1), Some(false)));
}

#[test]
fn subscribers_hold_an_unexpired_status_all_through_a_flood() {
    let mut cluster = Cluster::calm();
    cluster.hosts.iter_mut().for_each(|host| drop(host.published.drain(..host.published.len() - 1)));
    cluster.flood_and_clear();
    cluster.run(1000);
    for host in &cluster.hosts {
        let mut statuses = Vec::new();
        for [(sent, feed), (next, _)] in host.published.array_windows() {
            let status = &feed.statuses().regions[0];
            assert!(next.since(*sent) <= ms(200));
            assert!(status.valid_until_ms.is_some_and(|until| *next < until && until <= *sent + LEASE));
            statuses.push(status.status);
        }
        statuses.dedup();
        assert_eq!(statuses, [Clear, Attack, Clear]);
    }
}

#[test]
fn one_silent_cell_makes_its_region_unknown_within_a_lease_whatever_the_clock_says() {
    for clock_error_ms in [0, 5000, -5000] {
        let mut cluster = Cluster::calm();
        cluster.hosts[1].clock_error_ms = clock_error_ms;
        cluster.run(3000);
        let feed = cluster.read(1);
        assert_eq!(feed.statuses().now_ms, cluster.time());
        assert!(
            feed.statuses().regions[0].valid_until_ms.is_some_and(|until| until <= cluster.time() + LEASE)
        );

        cluster.find_nothing(0, "e2");
        cluster.run(1000);
        let [east, west] = &cluster.read(1).statuses().regions.clone()[..] else { panic!("two regions") };
        assert_eq!((east.status, west.status), (Unknown, Clear));
        assert_eq!(east.reason.as_deref(), Some("no judge of cell e2 heard"));
    }
}

#[test]
fn a_clock_that_is_set_back_stretches_no_lease() {
    let mut cluster = Cluster::calm();
    CELLS.iter().for_each(|cell| cluster.find_nothing(0, cell));
    cluster.hosts[1].clock_error_ms = -5000;
    cluster.run(1000);
    assert_eq!(cluster.east_on(1).status, Unknown);
}

#[test]
fn a_server_without_a_majority_stops_vouching_though_its_own_judges_find_calm() {
    let mut cluster = Cluster::calm();
    let cut = cluster.time();
    cluster.hosts[0].cut_off = true;
    cluster.run(1000);
    let statuses = cluster.hosts[0].published.iter().map(|(_, feed)| &feed.statuses().regions[0]);
    assert!(statuses.filter_map(|status| status.valid_until_ms).all(|until| until <= cut + LEASE));
    let status = cluster.east_on(0);
    assert_eq!((status.status, status.seq, status.alarm_open), (Unknown, None, None));
}

#[test]
fn a_read_without_a_majority_answers_unknown_in_time_and_keeps_an_open_alarm() {
    let mut cluster = Cluster::calm();
    cluster.find_flood(0, "e1", &[]);
    cluster.hosts[0].cut_off = true;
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
    cluster.hosts[2].cut_off = true;
    cluster.find_flood(0, "e1", &[]);
    cluster.hosts[2].cut_off = false;
    assert_eq!(cluster.read(2).statuses().regions[0].seq, Some(2));
}

/// The simulator found that a server took a backlog for proof that its own clock was ahead.
#[test]
fn a_backlog_of_old_news_sets_no_clock_back() {
    let cluster = Cluster::calm();
    let (now, long_ago) = (cluster.now(1), cluster.time() - ms(2500));
    let mut node = cluster.restarted(1);
    for peer in ["s0", "s2", "s3"] {
        let findings = vec![finding("e1", Ruling::Clear, long_ago), finding("w1", Ruling::Clear, long_ago)];
        let news = Message::News { ready: true, clock: long_ago, findings, views: Vec::new() };
        node.on_message(now, &peer.parse().unwrap(), news);
    }
    let mut actions = std::iter::from_fn(|| node.poll(now));
    let feed = actions.find_map(|action| if let Action::Publish(feed) = action { Some(feed) } else { None });
    assert_eq!(feed.unwrap().statuses().now_ms, now.wall);
}

/// The simulator found that such a server told its readers the time of the last report that it knew of.
#[test]
fn a_server_whose_clock_is_behind_tells_the_time_even_without_findings() {
    let mut cluster = Cluster::calm();
    CELLS.iter().for_each(|cell| cluster.find_nothing(0, cell));
    cluster.hosts[1].clock_error_ms = -5000;
    cluster.hosts[1].node = cluster.restarted(1);
    cluster.run(500);
    assert_eq!(cluster.read(1).statuses().now_ms, cluster.time());
}

#[test]
fn between_two_clocks_the_one_that_vantages_agree_with_wins() {
    let mut cluster = Cluster::calm();
    cluster.hosts[2..].iter_mut().for_each(|host| host.cut_off = true);
    cluster.find_calm(1, "e1");
    cluster.run(1000);
    cluster.find_nothing(1, "e1");
    cluster.hosts[1].clock_error_ms = 5000;
    for _ in 0..20 {
        cluster.run(50);
        assert_eq!(cluster.east_on(0).status, Clear);
    }
    assert_eq!(cluster.east_on(1).status, Clear);
}
