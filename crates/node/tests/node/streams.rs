//! Subscribers that move, lag and filter.

use std::collections::BTreeMap;

use floodwatch_model::names::RegionName;
use floodwatch_model::status::{Status, Statuses};
use floodwatch_model::verdict::Ruling;
use floodwatch_node::{Cursor, CursorError, Step, Subscriber};

use crate::cluster::{A, Cluster};
use crate::judge::east;

/// Checks the stream's promises as it reads.
struct Reader {
    subscriber: Subscriber,
    host: usize,
    seqs: BTreeMap<RegionName, u64>,
    statuses: Vec<Statuses>,
}

impl Reader {
    fn new(cluster: &mut Cluster, host: usize) -> Self {
        let answer = cluster.read(host);
        let seqs = cluster.topology.regions().iter().map(|name| (name.clone(), answer.head(name))).collect();
        Self { subscriber: Subscriber::new(None, answer).unwrap(), host, seqs, statuses: Vec::new() }
    }

    fn move_to(&mut self, cluster: &mut Cluster, host: usize) {
        let cursor = self.subscriber.cursor().unwrap().to_string().parse().unwrap();
        (self.subscriber, self.host) = (Subscriber::new(Some(cursor), cluster.read(host)).unwrap(), host);
    }

    /// Takes up to that many events.
    fn take(&mut self, cluster: &Cluster, mut events: usize) {
        while events > 0 {
            match self.subscriber.step(&cluster.feed(self.host)) {
                Step::Verdict(verdict) => {
                    assert_eq!(self.seqs.insert(verdict.region.clone(), verdict.seq), Some(verdict.seq - 1));
                }
                Step::Statuses(statuses) => {
                    assert!(
                        statuses
                            .regions
                            .iter()
                            .all(|own| own.seq.is_none_or(|seq| seq == self.seqs[&own.region]))
                    );
                    self.statuses.push(Statuses::clone(&statuses));
                }
                Step::Load { after } => {
                    let slots = cluster.hosts[self.host].store.slots.range(after + 1..).take(3);
                    self.subscriber.on_page(slots.map(|(_, slot)| slot.clone()).collect());
                    continue;
                }
                Step::Wait => return,
                Step::Close | Step::Stuck => panic!("the ledger is the same, and whole"),
            }
            events -= 1;
        }
    }

    fn last(&self) -> Status {
        self.statuses.last().unwrap().regions[0].status
    }
}

/// Gives `east` a verdict in each of that many ticks.
fn storm(cluster: &mut Cluster, ticks: std::ops::Range<u32>, mut each_tick: impl FnMut(&mut Cluster)) {
    for k in ticks {
        cluster.flood(0, &format!("10.0.{}.{}/32", k / 256, k % 256), 1000);
        cluster.run(50);
        each_tick(cluster);
    }
}

#[test]
fn a_stream_resumes_on_any_server_from_any_event_however_far_back() {
    let mut cluster = Cluster::calm();
    let mut reader = Reader::new(&mut cluster, 0);
    storm(&mut cluster, 0..300, |_| {});
    for host in (0..4).cycle().take(80) {
        reader.move_to(&mut cluster, host);
        reader.take(&cluster, 7);
    }
    assert_eq!((reader.seqs[&east()], reader.last()), (301, Status::Attack));
}

#[test]
fn a_status_follows_each_verdict_at_once() {
    let mut cluster = Cluster::calm();
    let mut reader = Reader::new(&mut cluster, 2);
    storm(&mut cluster, 0..40, |cluster| {
        reader.take(cluster, 99);
        assert_eq!(reader.statuses.last().unwrap().regions[0].seq, Some(reader.seqs[&east()]));
    });
}

#[test]
fn on_a_slow_link_neither_a_region_nor_the_statuses_starve() {
    let mut cluster = Cluster::calm();
    let (mut reader, west) = (Reader::new(&mut cluster, 1), "west".parse().unwrap());
    let mut is_turn = false;
    let mut read_slowly = |cluster: &mut Cluster| {
        is_turn = !is_turn;
        reader.take(cluster, usize::from(is_turn));
    };
    storm(&mut cluster, 0..20, &mut read_slowly);
    cluster.find(0, "w1", Some(Ruling::Attack));
    storm(&mut cluster, 20..200, &mut read_slowly);
    assert!(reader.seqs[&west] == 2 && (40..150).contains(&reader.seqs[&east()]));
    assert!(reader.statuses.len() >= 25, "{}", reader.statuses.len());
    let last = &reader.statuses.last().unwrap().regions;
    assert_eq!(
        (last[0].status, last[0].alarm_open, last[1].status),
        (Status::Unknown, Some(true), Status::Attack)
    );
}

#[test]
fn a_server_that_is_behind_the_cursor_says_unknown_until_it_has_caught_up() {
    let mut cluster = Cluster::calm();
    let mut reader = Reader::new(&mut cluster, 0);
    cluster.cut_off(&[2]);
    cluster.flood(0, A, 1000);
    reader.take(&cluster, 99);
    reader.move_to(&mut cluster, 2);
    reader.take(&cluster, 99);
    assert_eq!(reader.last(), Status::Unknown);
    cluster.cut_off(&[]);
    cluster.run(500);
    reader.take(&cluster, 99);
    assert_eq!(reader.last(), Status::Attack);
}

#[test]
fn a_stream_of_one_region_carries_nothing_of_the_others() {
    let mut cluster = Cluster::calm();
    let (mut reader, west) = (Reader::new(&mut cluster, 1), "west".parse::<RegionName>().unwrap());
    reader.subscriber.only([west.clone()].into());
    cluster.flood(0, A, 1000);
    cluster.find(0, "w1", Some(Ruling::Attack));
    reader.take(&cluster, 99);
    assert_eq!((reader.seqs[&east()], reader.seqs[&west]), (1, 2));
    assert!(
        reader.statuses.iter().all(|statuses| statuses.regions.len() == 1) && reader.last() == Status::Attack
    );
}

#[test]
fn the_open_attacks_and_their_cursor_leave_no_gap() {
    let mut cluster = Cluster::calm();
    storm(&mut cluster, 0..5, |_| {});
    let open = cluster.hosts[3].node.open_attacks().unwrap();
    let (newest, rest) = (open.newest(None, 2), open.newest(open.newest(None, 2).last(), 9));
    assert_eq!(newest.iter().chain(&rest).map(|attack| attack.id.seq).collect::<Vec<_>>(), [6, 5, 4, 3, 2]);
    storm(&mut cluster, 5..6, |_| {});
    let mut subscriber = Subscriber::new(Some(open.cursor()), cluster.read(1)).unwrap();
    assert!(matches!(subscriber.step(&cluster.feed(1)), Step::Verdict(verdict) if verdict.seq == 7));
}

#[test]
fn a_cursor_of_another_ledger_is_refused_whenever_that_shows() {
    let mut cluster = Cluster::calm();
    let own = cluster.feed(0).cursor().unwrap().to_string();
    let ledger = own.split('~').nth(1).unwrap();
    let foreign: Cursor = own.replace(ledger, &"ab".repeat(16)).parse().unwrap();
    let ahead: Cursor = format!("v2~{ledger}~999~0~").parse().unwrap();
    assert_eq!(Subscriber::new(Some(foreign), cluster.read(0)).unwrap_err(), CursorError::OtherLedger);
    assert_eq!(Subscriber::new(Some(ahead), cluster.read(0)).unwrap_err(), CursorError::Ahead);
    assert!((0..own.len()).all(|end| own[..end].parse::<Cursor>() == Err(CursorError::Malformed)));

    cluster.cut_off(&[2]);
    let mut subscriber = Subscriber::new(Some(foreign), cluster.read(2)).unwrap();
    assert!(
        matches!(subscriber.step(&cluster.feed(2)), Step::Statuses(first) if first.regions[0].seq.is_none())
    );
    cluster.cut_off(&[]);
    cluster.run(500);
    assert!(matches!(subscriber.step(&cluster.feed(2)), Step::Close));
}

/// The second cluster is the first as it would be if its members had all gone back to old disks.
#[test]
fn a_cursor_of_a_history_that_was_rewritten_is_refused_whenever_that_shows() {
    let (mut lost, mut cluster) = (Cluster::calm(), Cluster::calm());
    let shared = lost.feed(0).cursor().unwrap();
    assert_eq!(cluster.feed(0).cursor(), Some(shared));
    let mut reader = Reader::new(&mut lost, 0);
    storm(&mut lost, 500..505, |_| {});
    reader.take(&lost, 2);
    let cursors = [reader.subscriber.cursor(), lost.feed(0).cursor()];
    let cursors = cursors.map(|cursor| cursor.unwrap().to_string().parse::<Cursor>().unwrap());

    cluster.cut_off(&[2]);
    let mut waiting = Subscriber::new(Some(cursors[1]), cluster.read(2)).unwrap();
    cluster.cut_off(&[]);
    storm(&mut cluster, 0..50, |_| {});
    assert!(matches!(waiting.step(&cluster.feed(2)), Step::Close));
    assert!(Subscriber::new(Some(shared), cluster.read(0)).is_ok());
    for cursor in cursors {
        assert_eq!(Subscriber::new(Some(cursor), cluster.read(0)).unwrap_err(), CursorError::Rewritten);
    }

    storm(&mut cluster, 50..400, |_| {});
    for cursor in cursors {
        let mut late = Subscriber::new(Some(cursor), cluster.read(0)).unwrap();
        let Step::Load { after } = late.step(&cluster.feed(0)) else { panic!("the feed has passed it") };
        late.on_page(vec![cluster.hosts[0].store.slots[&(after + 1)].clone()]);
        assert!(matches!(late.step(&cluster.feed(0)), Step::Close));
    }
}

#[test]
fn a_stream_ends_when_its_server_cannot_find_what_comes_next() {
    let mut cluster = Cluster::calm();
    let cursor = cluster.feed(0).cursor();
    (0..140).for_each(|_| cluster.pulse(0, A, 50));
    let mut subscriber = Subscriber::new(cursor, cluster.read(0)).unwrap();
    let is_closed = (0..30).any(|_| {
        cluster.run(50);
        loop {
            match subscriber.step(&cluster.feed(0)) {
                Step::Load { .. } => subscriber.on_page(Vec::new()),
                Step::Statuses(_) => {}
                step => return matches!(step, Step::Stuck),
            }
        }
    });
    assert!(is_closed);
}
