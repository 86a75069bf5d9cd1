//! Four servers, of which `s3` is no member, on a network with no delay.
//! Region `east` has the cells `e1` and `e2`, and region `west` has `w1`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_ledger::{self as ledger, MemoryStore};
use floodwatch_model::finding::Finding;
use floodwatch_model::names::{RegionName, ServerName, VantageId};
use floodwatch_model::status::RegionStatus;
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Seat, Server, Topology};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling, Verdict};
use floodwatch_node::{Action, Feed, Message, Node, Ticket};

const START: UnixMs = UnixMs(1_800_000_000_000);
pub const CELLS: [&str; 3] = ["e1", "e2", "w1"];

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn east() -> RegionName {
    "east".parse().unwrap()
}

fn region_of(cell: &str) -> RegionName {
    if cell.starts_with('e') { east() } else { "west".parse().unwrap() }
}

pub fn finding(cell: &str, ruling: Ruling, seen: UnixMs) -> Finding {
    let evidence = Evidence { pps: 1000, ..Evidence::default() };
    Finding {
        region: region_of(cell),
        cell: cell.parse().unwrap(),
        ruling,
        since: seen,
        seen,
        valid_until: seen + LEASE,
        evidence,
    }
}

fn aimed(mut finding: Finding, targets: &[&str]) -> Finding {
    finding.evidence.targets = targets.iter().map(|target| target.parse().unwrap()).collect();
    finding
}

pub struct Host {
    pub name: ServerName,
    pub node: Node,
    pub store: MemoryStore,
    pub published: Vec<(UnixMs, Arc<Feed>)>,
    pub answer: Option<(Ticket, Arc<Feed>)>,
    pub relearned: Vec<String>,
    pub clock_error_ms: i64,
    pub cut_off: bool,
    /// What its judges find each tick.
    pub findings: Vec<Finding>,
}

pub struct Cluster {
    topology: Arc<Topology>,
    pub hosts: Vec<Host>,
    /// How far every clock, the vantages' too, has been set back.
    pub set_back: Duration,
    elapsed: Duration,
}

impl Cluster {
    /// `s0` finds every cell calm, and has for long enough that all read clear.
    pub fn calm() -> Self {
        let server =
            |k: u8| Server { name: format!("s{k}").parse().unwrap(), domain: k.to_string(), member: k < 3 };
        let cell = |(name, id): (&str, u32)| Cell {
            name: name.parse().unwrap(),
            region: region_of(name),
            roster: vec![Seat::new(VantageId(id))],
            judges: ["s0", "s3"].map(|judge| judge.parse().unwrap()).into(),
        };
        let (servers, cells) = ((0..4).map(server).collect(), CELLS.into_iter().zip(0..).map(cell).collect());
        let topology = Arc::new(Topology::new("test".parse().unwrap(), 1, 0.25, servers, cells).unwrap());
        let host = |(server, nonce): (&Server, u64)| {
            let (name, store) = (server.name.clone(), MemoryStore::default());

            let node = Node::new(topology.clone(), name.clone(), store.stored(), nonce);
            let (published, answer, relearned, clock_error_ms, cut_off, findings) = Default::default();
            Host { name, node, store, published, answer, relearned, clock_error_ms, cut_off, findings }
        };
        let mut cluster = Self {
            hosts: topology.servers().iter().zip(1..).map(host).collect(),
            topology,
            set_back: ms(0),
            elapsed: ms(0),
        };
        CELLS.iter().for_each(|cell| cluster.find_calm(0, cell));
        cluster.run(1000);
        cluster
    }

    pub fn restarted(&self, host: usize) -> Node {
        Node::new(self.topology.clone(), self.hosts[host].name.clone(), self.hosts[host].store.stored(), 99)
    }

    pub fn time(&self) -> UnixMs {
        START + self.elapsed - self.set_back
    }

    pub fn now(&self, host: usize) -> Now {
        let wall = UnixMs(self.time().0.saturating_add_signed(self.hosts[host].clock_error_ms));
        Now { wall, mono: Mono(self.elapsed) }
    }

    pub fn find_calm(&mut self, host: usize, cell: &str) {
        self.find(host, cell, Ruling::Clear, &[]);
    }

    pub fn find_flood(&mut self, host: usize, cell: &str, targets: &[&str]) {
        self.find(host, cell, Ruling::Attack, targets);
    }

    pub fn find_nothing(&mut self, host: usize, cell: &str) {
        self.hosts[host].findings.retain(|finding| finding.cell.as_str() != cell);
    }

    fn find(&mut self, host: usize, cell: &str, ruling: Ruling, targets: &[&str]) {
        self.keep_finding(host, aimed(finding(cell, ruling, self.time()), targets));
    }

    pub fn find_flood_of(&mut self, host: usize, cell: &str, target: &str, (kind, pps): (FloodKind, u64)) {
        let evidence = Evidence { kind: Some(kind), pps, ..Evidence::default() };
        let flood = Finding { evidence, ..finding(cell, Ruling::Attack, self.time()) };
        self.keep_finding(host, aimed(flood, &[target]));
    }

    fn keep_finding(&mut self, host: usize, finding: Finding) {
        self.find_nothing(host, finding.cell.as_str());
        self.hosts[host].findings.push(finding.clone());
        let now = self.now(host);
        self.hosts[host].node.on_finding(now, finding);
        self.settle();
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis / TICK.as_millis() as u64 {
            self.elapsed += TICK;
            for k in 0..self.hosts.len() {
                let (now, seen) = (self.now(k), self.time());
                let Host { node, findings, .. } = &mut self.hosts[k];
                for finding in findings {
                    node.on_finding(now, Finding { seen, valid_until: seen + LEASE, ..finding.clone() });
                }
            }
            self.settle();
        }
    }

    pub fn settle(&mut self) {
        let mut wire = VecDeque::new();
        (0..self.hosts.len()).for_each(|k| self.drain(k, &mut wire));
        while let Some((from, to, message)) = wire.pop_front() {
            if !self.hosts[from].cut_off && !self.hosts[to].cut_off {
                let (now, sender) = (self.now(to), self.hosts[from].name.clone());
                self.hosts[to].node.on_message(now, &sender, message);
                self.drain(to, &mut wire);
            }
        }
    }

    fn drain(&mut self, k: usize, wire: &mut VecDeque<(usize, usize, Message)>) {
        let (now, time, count) = (self.now(k), self.time(), self.hosts.len());
        let number = |name: ServerName| name.as_str()[1..].parse().unwrap();
        let host = &mut self.hosts[k];
        while let Some(action) = host.node.poll(now) {
            match action {
                Action::Send { to, message } => wire.push_back((k, number(to), message)),
                Action::Broadcast(message) => {
                    wire.extend((0..count).filter(|&to| to != k).map(|to| (k, to, message.clone())));
                }
                Action::Write(batch) => {
                    host.store.write(&batch);
                    host.node.on_synced();
                }
                Action::SendHistory { to, region, after, limit } => {
                    let page = ledger::Message::history(host.store.page(&region, after, limit));
                    wire.push_back((k, number(to), Message::Ledger(page)));
                }
                Action::Publish(feed) => host.published.push((time, feed)),
                Action::Answer { up_to, feed } => host.answer = Some((up_to, feed)),
                Action::Relearn(cell) => host.relearned.push(cell.to_string()),
            }
        }
    }

    /// Runs until the read is answered.
    pub fn read(&mut self, host: usize) -> Arc<Feed> {
        let now = self.now(host);
        let ticket = self.hosts[host].node.read(now);
        self.settle();
        loop {
            match &self.hosts[host].answer {
                Some((up_to, feed)) if *up_to >= ticket => return feed.clone(),
                _ => self.run(50),
            }
        }
    }

    pub fn feed(&self, host: usize) -> Arc<Feed> {
        self.hosts[host].published.last().unwrap().1.clone()
    }

    /// As subscribers last heard it.
    pub fn east_on(&self, host: usize) -> RegionStatus {
        self.feed(host).statuses().regions[0].clone()
    }

    /// After the first clear.
    pub fn history(&self) -> Vec<Verdict> {
        self.hosts[1].store.page(&east(), 1, 1000)
    }

    pub fn rulings(&self) -> Vec<Ruling> {
        self.history().iter().map(|verdict| verdict.status).collect()
    }

    /// Adds an alarm and its clear to `east`.
    pub fn flood_and_clear(&mut self) {
        self.find_flood(0, "e1", &["192.0.2.0/24"]);
        self.run(200);
        self.find_calm(0, "e1");
        self.run(2200);
    }
}
