use floodwatch_model::status::Status::{self, Attack, Clear, Unknown};
use floodwatch_node::{Cursor, CursorError, Step, Subscriber};

use crate::cluster::Cluster;

#[derive(Debug, PartialEq)]
enum Event {
    Verdict(u64),
    East(Status, Option<u64>),
}

/// Everything that is due, with pages of up to `page` verdicts from the host's store.
fn drain(
    subscriber: &mut Subscriber,
    cluster: &Cluster,
    host: usize,
    page: usize,
) -> Vec<(Event, Option<Cursor>)> {
    subscriber.on_feed(cluster.feed(host));
    let mut events = Vec::new();
    loop {
        let event = match subscriber.step() {
            Step::Verdict(verdict) => Event::Verdict(verdict.seq),
            Step::Statuses(statuses) => Event::East(statuses.regions[0].status, statuses.regions[0].seq),
            Step::Load { region, after } => {
                subscriber.on_page(&region, cluster.hosts[host].store.page(&region, after, page));
                continue;
            }
            Step::Wait => return events,
        };
        events.push((event, subscriber.id().map(|id| id.parse().unwrap())));
    }
}

fn events(subscriber: &mut Subscriber, cluster: &Cluster, host: usize, page: usize) -> Vec<Event> {
    drain(subscriber, cluster, host, page).into_iter().map(|(event, _)| event).collect()
}

#[test]
fn a_new_stream_starts_at_the_present() {
    let mut cluster = Cluster::calm();
    cluster.flood_and_clear();
    let mut subscriber = Subscriber::new(None, cluster.read(1)).unwrap();
    assert_eq!(events(&mut subscriber, &cluster, 1, 9), [Event::East(Clear, Some(3))]);
    cluster.find_flood(0, "e1", &[]);
    assert_eq!(events(&mut subscriber, &cluster, 1, 9), [Event::Verdict(4), Event::East(Attack, Some(4))]);
}

#[test]
fn every_id_resumes_on_another_server_with_the_very_next_verdict() {
    let mut cluster = Cluster::calm();
    let mut stalled = Subscriber::new(None, cluster.read(0)).unwrap();
    drain(&mut stalled, &cluster, 0, 7);
    (0..30).for_each(|_| cluster.flood_and_clear());
    let after = |seq: u64| {
        (seq + 1..=61).map(Event::Verdict).chain([Event::East(Clear, Some(61))]).collect::<Vec<_>>()
    };
    let heard = drain(&mut stalled, &cluster, 0, 7);
    assert!(heard.iter().map(|(event, _)| event).eq(&after(1)));
    for ((_, cursor), seq) in heard.into_iter().zip(2..) {
        let mut resumed = Subscriber::new(cursor, cluster.read(3)).unwrap();
        assert_eq!(events(&mut resumed, &cluster, 3, 7), after(seq));
    }
}

#[test]
fn a_status_never_overtakes_verdicts_that_the_store_does_not_hold_yet() {
    let mut cluster = Cluster::calm();
    (0..20).for_each(|_| cluster.flood_and_clear());
    let mut subscriber = Subscriber::new("v1~east:1~west:1~".parse().ok(), cluster.read(1)).unwrap();
    assert_eq!(events(&mut subscriber, &cluster, 1, 0), [Event::East(Unknown, None)]);
    cluster.run(250);
    assert_eq!(events(&mut subscriber, &cluster, 1, 9).len(), 41);
}

#[test]
fn a_stream_resumed_on_a_server_that_is_behind_waits_for_it() {
    let mut cluster = Cluster::calm();
    cluster.hosts[2].cut_off = true;
    cluster.find_flood(0, "e1", &[]);
    let mut subscriber = Subscriber::new("v1~east:2~west:1~".parse().ok(), cluster.read(2)).unwrap();
    assert_eq!(events(&mut subscriber, &cluster, 2, 9), [Event::East(Unknown, None)]);
    cluster.hosts[2].cut_off = false;
    cluster.run(500);
    assert_eq!(events(&mut subscriber, &cluster, 2, 9), [Event::East(Attack, Some(2))]);
}

#[test]
fn a_new_stream_on_a_server_that_is_behind_replays_no_old_verdict() {
    let mut cluster = Cluster::calm();
    cluster.hosts[2].cut_off = true;
    cluster.flood_and_clear();
    let mut subscriber = Subscriber::new(None, cluster.read(2)).unwrap();
    assert_eq!(drain(&mut subscriber, &cluster, 2, 9), [(Event::East(Unknown, None), None)]);
    cluster.hosts[2].cut_off = false;
    cluster.run(500);
    assert_eq!(events(&mut subscriber, &cluster, 2, 9), [Event::East(Clear, Some(3))]);
}

#[test]
fn a_cursor_from_beyond_the_ledgers_end_is_refused() {
    let refusal = Subscriber::new("v1~east:7~".parse().ok(), Cluster::calm().read(1)).unwrap_err();
    assert!(matches!(refusal, CursorError::Ahead { seq: 7, head: 1, .. }));
}
