//! Orders and maintenance beside wrong clocks and cuts.

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::OrderKind::{self, Confirm, Divert, Release};
use floodwatch_model::names::VantageId;
use floodwatch_node::{OrderError, Subscriber};
use floodwatch_record::{Given, MOST_ROUTES, PastAction, PastActions, Window};

use crate::cluster::{A, Cluster, ms, topology};
use crate::judge::CELLS;

fn give(cluster: &mut Cluster, host: usize, kind: OrderKind, k: usize, lasts_ms: Option<u64>) -> Given {
    let (attack, note, at, expires, up_to) = Default::default();
    let (nonce, prefix) =
        ((k as u128).to_be_bytes(), format!("10.0.{}.{}/32", k / 256, k % 256).parse().ok());
    let given = Given {
        nonce,
        kind,
        prefix,
        attack,
        by: "noc".into(),
        note,
        at,
        expires,
        up_to,
        only: None,
        approves: None,
        seen: None,
        shown: None,
        is_old_release: false,
    };
    let now = cluster.now(host);
    cluster.hosts[host].node.give(now, given, lasts_ms.map(ms), None).unwrap()
}

pub fn take_out(cluster: &mut Cluster, vantages: &[u32], lasts_ms: u64) {
    let (now, time) = (cluster.now(0), cluster.time());
    let vantages = vantages.iter().copied().map(VantageId).collect();
    let mut schedule = cluster.hosts[0].node.maintenance().without(time, &vantages);
    schedule.windows.push(Window { vantages, until: time + ms(lasts_ms), by: "noc".into(), note: None });
    cluster.hosts[0].node.propose_maintenance(now, schedule);
    cluster.run(100);
}

/// How many orders, and how many windows.
fn standing(cluster: &mut Cluster, host: usize) -> [usize; 2] {
    let now = cluster.now(host);
    let node = &mut cluster.hosts[host].node;
    let time = node.time(now).best;
    [node.standing_orders(now).len(), node.maintenance().open(time).count()]
}

fn with_a_wrong_clock(error_ms: i64) -> Cluster {
    let mut cluster = Cluster::calm();
    cluster.hosts[1].clock_error_ms = error_ms;
    cluster.restart(1);
    cluster.run(2000);
    cluster
}

#[test]
fn orders_and_windows_keep_their_time_beside_a_dead_member_and_a_wrong_clock() {
    for (error_ms, asked) in [(-600_000, 0), (-600_000, 1), (600_000, 0), (600_000, 1)] {
        let mut cluster = with_a_wrong_clock(error_ms);
        give(&mut cluster, asked, Divert, 1, Some(1000));
        take_out(&mut cluster, &[1], 1000);
        give(&mut cluster, asked, Divert, 2, Some(6000));
        cluster.run(2000);
        cluster.cut_off(&[2]);
        cluster.run(2000);
        assert_eq!(standing(&mut cluster, asked), [1, 0]);
        give(&mut cluster, asked, Release, 3, Some(6000));
        cluster.run(3000);
        assert_eq!(standing(&mut cluster, asked), [1, 0]);
        cluster.cut_off(&[]);
        cluster.run(2000);
        assert_eq!(standing(&mut cluster, asked), [1, 0]);
        cluster.run(1100);
        assert_eq!(standing(&mut cluster, asked), [0, 0]);
    }
}

#[test]
fn nothing_comes_back_or_runs_out_early_though_no_member_remembers_the_time() {
    let mut cluster = Cluster::on(topology(2, &CELLS), &Default::default()).calmed();
    give(&mut cluster, 0, Divert, 1, Some(1000));
    take_out(&mut cluster, &[1], 1000);
    cluster.run(2000);
    cluster.hosts[1].clock_error_ms = -600_000;
    (0..4).for_each(|host| cluster.restart(host));
    cluster.run(3000);
    assert_eq!(standing(&mut cluster, 0), [0, 0]);
    give(&mut cluster, 0, Divert, 2, Some(60_000));
    cluster.run(1000);
    cluster.hosts[1].clock_error_ms = 0;
    cluster.run(2000);
    assert_eq!(standing(&mut cluster, 0), [1, 0]);
}

#[test]
fn orders_that_are_given_at_once_do_not_pass_the_limit() {
    let mut cluster = Cluster::calm();
    for k in 0..MOST_ROUTES - 1 {
        give(&mut cluster, 0, Divert, k, None);
        cluster.settle();
    }
    cluster.delay = ms(10);
    let rivals: Vec<_> =
        (0..4).map(|host| give(&mut cluster, host, Divert, MOST_ROUTES + host, None)).collect();
    cluster.run(1000);
    let outcomes = rivals.iter().map(|given| cluster.hosts[0].node.outcome(given).unwrap());
    assert_eq!(outcomes.filter(|outcome| *outcome == Err(OrderError::TooManyRoutes)).count(), 3);
    assert_eq!(standing(&mut cluster, 0), [MOST_ROUTES, 0]);
}

#[test]
fn a_stream_tells_how_the_standing_orders_change_and_nothing_without_a_quorum() {
    let mut cluster = Cluster::calm();
    let first = give(&mut cluster, 0, Divert, 1, None);
    cluster.flood(0, A, 1000);
    cluster.run(500);
    let mut subscriber = Subscriber::new(None, cluster.read(3)).unwrap();
    let mut told_after = |cluster: &mut Cluster, millis| {
        cluster.run(millis);
        subscriber.step(&cluster.feed(3));
        let changes = subscriber.order_changes(&cluster.feed(3))?;
        Some((changes.whole, Vec::from_iter(changes.standing.iter().map(|order| order.id)), changes.ended))
    };
    assert_eq!(told_after(&mut cluster, 0), Some((true, vec![1], vec![])));
    assert_eq!(told_after(&mut cluster, 500), None);

    give(&mut cluster, 0, Divert, 2, Some(1000));
    let (attack, now) = (Some(cluster.history()[0].began[0].id.clone()), cluster.now(0));
    cluster.hosts[0]
        .node
        .give(now, Given { nonce: [9; 16], kind: Confirm, attack, ..first }, None, None)
        .unwrap();
    assert_eq!(told_after(&mut cluster, 20), Some((false, vec![2, 3], vec![])));
    assert_eq!(told_after(&mut cluster, 1200), Some((false, vec![], vec![2])), "it has expired");
    cluster.stop(0, A);
    assert_eq!(told_after(&mut cluster, 3000), Some((false, vec![], vec![3])), "its attack has ended");

    cluster.cut_off(&[3]);
    let answer = cluster.read(3);
    assert_eq!(Subscriber::new(None, answer).unwrap().order_changes(&cluster.feed(3)), None);
}

#[test]
fn a_withdrawal_that_every_member_has_heard_of_is_recorded_once() {
    let mut cluster = Cluster::calm();
    let route = r#"{"prefix": "10.0.0.0/24", "action": "divert", "state": "withdrawn", "controller": "c", "attacks": []}"#;
    let mut actions = PastActions::default();
    actions.push(&PastAction::Route(serde_json::from_str(route).unwrap()));
    let before = cluster.hosts[0].node.past_recorded_up_to();
    cluster.hosts[..2].iter_mut().for_each(|host| host.node.record_past(actions.clone(), before));
    cluster.run(300);
    let recorded_in = cluster.hosts[0].node.past_recorded_up_to();
    assert!(recorded_in > before);

    // The third searched the log before that slot.
    cluster.hosts[2].node.record_past(actions, before);
    cluster.run(1_000);
    assert!(cluster.hosts.iter().all(|host| host.node.past_recorded_up_to() == recorded_in));
}

#[test]
fn a_release_names_a_verdict_in_every_region_and_none_that_its_giver_has_not_seen() {
    let mut cluster = Cluster::calm();
    let first = give(&mut cluster, 0, Release, 1, None);
    cluster.flood(0, A, 1000);
    cluster.run(500);
    let AttackId { region, seq, .. } = cluster.history()[0].began[0].id.clone();
    assert_eq!(first.up_to[&region], seq - 1, "it was not under attack");
    let (newest, now) = (cluster.history().last().unwrap().seq, cluster.now(0));
    let elsewhere = [("far".parse().unwrap(), 9)].into();
    for (shown, last) in [(None, newest), (Some(elsewhere), 0), (Some([(region.clone(), 99)].into()), newest)]
    {
        let release = Given { nonce: [9; 16], up_to: [].into(), shown, ..first.clone() };
        assert_eq!(cluster.hosts[0].node.give(now, release, None, None).unwrap().up_to[&region], last);
    }
}
