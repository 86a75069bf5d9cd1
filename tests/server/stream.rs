//! The event stream, with subscribers that move, stall and fall far behind.

use std::io::{BufRead, BufReader, Lines};

use floodwatch_model::status::{Status, Statuses};
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_node::Cursor;
use reqwest::blocking::Response;

use crate::cluster::Cluster;
use crate::fleet::Fleet;
use crate::support::wait_for;

struct Subscriber {
    lines: Lines<BufReader<Response>>,
    id: String,
}

#[derive(Debug)]
enum Event {
    Verdict(Verdict),
    Statuses(Statuses),
}

impl Subscriber {
    fn new(cluster: &Cluster, server: usize, id: &str) -> Self {
        let answer = cluster.get(server, "/v1/stream").header("last-event-id", id).send().unwrap();
        Self { lines: BufReader::new(answer.error_for_status().unwrap()).lines(), id: id.into() }
    }

    fn next(&mut self) -> Event {
        let (mut kind, mut data) = Default::default();
        for line in self.lines.by_ref().map(Result::unwrap).take_while(|line| !line.is_empty()) {
            match line.split_once(": ").unwrap() {
                ("event", value) => kind = value.to_owned(),
                ("data", value) => data = value.to_owned(),
                ("id", value) => self.id = value.to_owned(),
                _ => panic!("unexpected line {line}"),
            }
        }
        match String::as_str(&kind) {
            "verdict" => Event::Verdict(serde_json::from_str(String::as_str(&data)).unwrap()),
            "status" => Event::Statuses(serde_json::from_str(String::as_str(&data)).unwrap()),
            _ => panic!("the stream ended"),
        }
    }

    fn next_verdict(&mut self) -> Verdict {
        loop {
            if let Event::Verdict(verdict) = self.next() {
                return verdict;
            }
        }
    }

    /// No status may come between them.
    fn expect_missed(&mut self, seqs: std::ops::RangeInclusive<u64>) {
        for seq in seqs {
            let event = self.next();
            assert!(
                matches!(&event, Event::Verdict(verdict) if verdict.seq == seq),
                "wanted {seq}: {event:?}"
            );
        }
    }
}

#[test]
fn stalled_subscribers_cost_little_and_lose_nothing() {
    const HISTORY: u64 = 60_000;
    let cluster = Cluster::write("http");
    cluster.preload(HISTORY);
    let cluster = cluster.started();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    let before = cluster.resident_kib(0);
    // Each is owed over 10 MB.
    let mut stalled: Vec<_> =
        (0..50).map(|_| Subscriber::new(&cluster, 0, &Cursor::default().to_string())).collect();
    let mut live = Subscriber::new(&cluster, 0, "");
    assert!(matches!(live.next(), Event::Statuses(first) if first.regions[0].seq == Some(HISTORY)));

    fleet.order(|orders| orders.flooded = true);
    let alarm = live.next_verdict();
    assert_eq!((alarm.seq, alarm.status), (HISTORY + 1, Ruling::Attack));
    stalled[0].expect_missed(1..=HISTORY + 1);
    assert!(matches!(stalled[0].next(), Event::Statuses(after) if after.regions[0].alarm_open == Some(true)));
    let grown = cluster.resident_kib(0).saturating_sub(before);
    assert!(grown < 40 << 10, "grew by {grown} KiB");

    stalled[1].expect_missed(1..=HISTORY - 500);
    let mut moved = Subscriber::new(&cluster, 2, &stalled[1].id);
    moved.expect_missed(HISTORY - 499..=HISTORY + 1);
    drop((stalled, live));
    wait_for("the streams to be closed", || cluster.metric(0, "subscribers") == 0.0);
}

#[test]
fn a_cursor_from_another_ledger_is_refused() {
    let cluster = Cluster::running();
    let ahead = Cursor::from_iter([("r0".parse().unwrap(), 5)]).to_string();
    assert_eq!(cluster.get(0, "/v1/stream").header("last-event-id", ahead).send().unwrap().status(), 409);
}
