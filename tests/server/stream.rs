//! The event stream, with subscribers that move, stall and fall far behind.

use std::io::{BufRead, BufReader, Lines};

use floodwatch_client::{self as client, Subscription, clock};
use floodwatch_model::status::{Status, Statuses};
use floodwatch_model::verdict::{Ruling, Verdict};
use reqwest::blocking::Response;

use crate::cluster::{Cluster, PRELOADED, SERVERS};
use crate::fleet::Fleet;
use crate::orders::order;
use crate::support::wait_for;

pub struct Subscriber {
    lines: Lines<BufReader<Response>>,
    id: String,
}

#[derive(Debug)]
enum Event {
    Verdict(Verdict),
    Statuses(Statuses),
}

impl Subscriber {
    pub fn new(cluster: &Cluster, server: usize, id: &str) -> Self {
        Self::at(cluster, server, "/v1/stream", id)
    }

    fn at(cluster: &Cluster, server: usize, path: &str, id: &str) -> Self {
        let answer = cluster.get(server, path).header("last-event-id", id).send().unwrap();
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

    pub fn next_verdict(&mut self) -> Verdict {
        loop {
            if let Event::Verdict(verdict) = self.next() {
                return verdict;
            }
        }
    }

    /// A status that comes between them must not vouch for r0.
    fn expect_missed(&mut self, mut seqs: std::ops::RangeInclusive<u64>) {
        while !seqs.is_empty() {
            match self.next() {
                Event::Verdict(verdict) => assert_eq!(Some(verdict.seq), seqs.next()),
                Event::Statuses(early) => {
                    assert_eq!((early.regions[0].status, early.regions[0].seq), (Status::Unknown, None))
                }
            }
        }
    }
}

fn first_cursor() -> String {
    format!("v2~{PRELOADED}~1~0~")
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
    let mut stalled: Vec<_> = (0..50).map(|_| Subscriber::new(&cluster, 0, &first_cursor())).collect();
    let mut live = Subscriber::new(&cluster, 0, "");
    assert!(matches!(live.next(), Event::Statuses(first) if first.regions[0].seq == Some(HISTORY)));

    fleet.flood(true);
    let alarm = live.next_verdict();
    assert_eq!((alarm.seq, alarm.status), (HISTORY + 1, Ruling::Attack));
    stalled[0].expect_missed(1..=HISTORY + 1);
    while !matches!(stalled[0].next(), Event::Statuses(after) if after.regions[0].status == Status::Attack) {}
    let grown = cluster.resident_kib(0).saturating_sub(before);
    assert!(grown < 40 << 10, "grew by {grown} KiB");

    stalled[1].expect_missed(1..=HISTORY - 500);
    let mut moved = Subscriber::new(&cluster, 2, &stalled[1].id);
    moved.expect_missed(HISTORY - 499..=HISTORY + 1);
    drop((stalled, live));
    wait_for("the streams to be closed", || cluster.metric(0, "subscribers") == 0.0);
}

#[test]
fn a_stream_of_one_region_skips_the_others() {
    let cluster = Cluster::write("http");
    cluster.preload(2000);
    let cluster = cluster.started();
    let mut stream = Subscriber::at(&cluster, 0, "/v1/stream?region=r1", &first_cursor());
    for _ in 0..3 {
        let event = stream.next();
        assert!(matches!(&event, Event::Statuses(only) if only.regions.len() == 1), "{event:?}");
    }
    assert_ne!(stream.id, first_cursor());
}

#[test]
fn the_library_has_each_verdicts_status_with_it_and_the_orders_before_it() {
    let cluster = Cluster::write("http").started();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    order(&cluster, "divert 192.0.2.0/24 --json");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let servers: Vec<_> = SERVERS.map(|server| cluster.url(server, "/")).collect();
    let client = client::Client::new(&servers, None, None).unwrap().following_orders();
    let mut subscription = runtime.block_on(async { Subscription::new(&client) });
    let mut orders = Vec::new();
    loop {
        let client::Arrival { event, at, .. } = runtime.block_on(subscription.next());
        match event {
            client::Event::Orders(standing) => {
                orders.push(Vec::from_iter(standing.iter().map(|order| order.id)));
                if orders.len() == 1 {
                    order(&cluster, "release 192.0.2.0/24 --json");
                    fleet.flood(true);
                }
            }
            client::Event::Verdict(verdict) if verdict.status == Ruling::Attack => {
                let reason = subscription.board().status(at, &verdict.region).unwrap().reason;
                assert!(reason.is_none_or(|reason| !reason.contains("waiting for the latest")));
                break;
            }
            _ => {}
        }
    }
    assert_eq!(orders, [[1], [2]]);
    drop((fleet, cluster));
    wait_for("the orders to be unknown", || subscription.orders(clock::now()).is_none());
}
