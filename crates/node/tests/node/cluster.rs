//! Four servers, of which `s3` is no member. `s0` and `s3` judge.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_ledger::{LedgerId, MemoryStore, Write};
use floodwatch_model::names::{ServerName, VantageId};
use floodwatch_model::run::{Boot, Owner, TrackerNews};
use floodwatch_model::status::RegionStatus;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Parts, Seat, Server, Topology};
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_node::{Action, Feed, KeptWrite, Message, Node, Start, Ticket};
use floodwatch_record::{Entry, Record};

use crate::judge::{CELLS, Flood, Judge, east, flood, net, region_of};
use crate::tracker::{Tracker, watched};

pub const START: UnixMs = UnixMs(1_800_000_000_000);
pub const LEDGER: LedgerId = LedgerId([7; 16]);
/// A server takes runs only from the trackers of cells that it judges.
pub const JUDGES: &[&str] = &["s0", "s3", "s2"];

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub struct Host {
    pub name: ServerName,
    pub node: Node,
    pub store: MemoryStore,
    pub kept: Vec<u8>,
    pub judge: Judge,
    tracker: Tracker,
    /// Those for collectors.
    pub receipts: Vec<ReceiptPage>,
    pub published: Vec<(UnixMs, Arc<Feed>)>,
    pub answer: Option<(Ticket, Arc<Feed>)>,
    /// The dates of the orders.
    pub relearned: Vec<UnixMs>,
    pub clock_error_ms: i64,
    /// Of the stamps that its judges hear.
    pub stamp_error_ms: i64,
    pub is_cut_off: bool,
    /// A paused machine's clocks stand still.
    pub is_paused: bool,
    lost: Duration,
    stuck: Option<Write>,
}

pub struct Cluster {
    pub topology: Arc<Topology>,
    pub hosts: Vec<Host>,
    /// Each way.
    pub delay: Duration,
    /// One that loses everything, from the first server to the second.
    pub cut_link: Option<(usize, usize)>,
    /// One that is heard, but hears no server.
    pub deaf_to_all: Option<usize>,
    /// And the other way round.
    pub unheard: Option<usize>,
    /// No write finishes any more.
    pub are_disks_stuck: bool,
    /// Likewise for kept floods and peaks.
    pub are_keeps_stuck: bool,
    /// How much the servers have written to the files of their outboxes.
    pub kept_bytes: usize,
    /// Every message so far, while this is some.
    pub tap: Option<Vec<Message>>,
    pub step: Duration,
    wire: VecDeque<(Duration, usize, usize, Message)>,
    pub elapsed: Duration,
}

pub fn topology(members: u8, cells: &[&str]) -> Arc<Topology> {
    revised(1, members, cells)
}

pub fn revised(number: u64, members: u8, cells: &[&str]) -> Arc<Topology> {
    let server =
        |k: u8| Server { name: format!("s{k}").parse().unwrap(), domain: k.to_string(), member: k < members };
    let cell = |(name, id): (&&str, u32)| Cell {
        name: name.parse().unwrap(),
        region: region_of(name),
        roster: vec![Seat::new(VantageId(id))],
        judges: JUDGES.iter().map(|judge| judge.parse().unwrap()).collect(),
    };
    let (servers, cells) = ((0..4).map(server).collect(), cells.iter().zip(0..).map(cell).collect());
    Arc::new(Topology::new("test".parse().unwrap(), number, 0.25, servers, cells).unwrap())
}

/// The usual one, but for a change.
pub fn revised_with(revision: u64, change: impl FnOnce(&mut Parts)) -> Arc<Topology> {
    let usual = topology(3, &CELLS);
    let mut parts = Parts {
        cluster: usual.cluster().clone(),
        revision,
        tolerance: usual.tolerance(),
        servers: usual.servers().to_vec(),
        cells: usual.cells().to_vec(),
        collectors: Vec::new(),
        prefixes: Arc::default(),
    };
    change(&mut parts);
    Arc::new(parts.try_into().unwrap())
}

impl Cluster {
    /// `s0` finds every cell calm, and has for long enough that all read clear.
    pub fn calm() -> Self {
        Self::on(topology(3, &CELLS), &MemoryStore::default()).calmed()
    }

    /// Every server starts with a copy of `store`.
    pub fn on(topology: Arc<Topology>, store: &MemoryStore) -> Self {
        let host = |(server, nonce): (&Server, u64)| {
            let start = Start { stored: store.stored(), token: Some(LEDGER), nonce, ..Start::default() };
            Host {
                name: server.name.clone(),
                node: Node::new(
                    topology.clone(),
                    server.name.clone(),
                    start,
                    Now { wall: START, mono: Mono::default() },
                ),
                store: store.clone(),
                kept: Vec::new(),
                judge: Judge::default(),
                tracker: Tracker::default(),
                receipts: Vec::new(),
                published: Vec::new(),
                answer: None,
                relearned: Vec::new(),
                clock_error_ms: 0,
                stamp_error_ms: 0,
                is_cut_off: false,
                is_paused: false,
                lost: ms(0),
                stuck: None,
            }
        };
        let hosts = topology.servers().iter().zip(1..).map(host).collect();
        let (delay, cut_link, deaf_to_all, unheard, are_disks_stuck, tap, wire, elapsed) = Default::default();
        Self {
            are_keeps_stuck: false,
            kept_bytes: 0,
            step: ms(5),
            hosts,
            topology,
            delay,
            cut_link,
            deaf_to_all,
            unheard,
            are_disks_stuck,
            tap,
            wire,
            elapsed,
        }
    }

    pub fn calmed(mut self) -> Self {
        CELLS.iter().for_each(|cell| self.find(0, cell, Some(Ruling::Clear)));
        self.run(2000);
        self
    }

    /// Its judges go on seeing what they saw.
    pub fn restart(&mut self, host: usize) {
        let (now, nonce) = (self.now(host), self.elapsed.as_millis() as u64 * 4 + host as u64);
        let Host { name, node, store, kept, tracker, answer, .. } = &mut self.hosts[host];
        let start = Start { stored: store.stored(), kept: kept.clone(), token: None, nonce };
        *node = Node::new(self.topology.clone(), name.clone(), start, now);
        (*tracker, *answer) = Default::default();
    }

    /// These servers take that revision.
    pub fn revise(&mut self, hosts: &[usize], number: u64, cells: &[&str]) {
        for &host in hosts {
            let now = self.now(host);
            self.hosts[host].node.set_topology(now, revised(number, 3, cells));
        }
    }

    pub fn time(&self) -> UnixMs {
        START + self.elapsed
    }

    pub fn now(&self, host: usize) -> Now {
        let Host { clock_error_ms, lost, .. } = self.hosts[host];
        let wall = UnixMs((self.time() - lost).0.saturating_add_signed(clock_error_ms));
        Now { wall, mono: Mono(self.elapsed - lost) }
    }

    fn stamp(&self, host: usize) -> UnixMs {
        UnixMs(self.time().0.saturating_add_signed(self.hosts[host].stamp_error_ms))
    }

    /// From now on, in each tick.
    pub fn find(&mut self, host: usize, cell: &'static str, ruling: Option<Ruling>) {
        let stamp = self.stamp(host);
        let links = &mut self.hosts[host].judge.links;
        links.remove(cell);
        links.extend(ruling.map(|ruling| (cell, (ruling, stamp))));
        self.judge(host);
        self.settle();
    }

    pub fn flood(&mut self, host: usize, victim: &str, pps: u64) {
        let flood = flood(pps, self.stamp(host));
        self.hosts[host].judge.floods.insert(net(victim), flood);
        self.judge(host);
        self.settle();
    }

    pub fn stop(&mut self, host: usize, victim: &str) {
        self.hosts[host].judge.floods.remove(&net(victim));
    }

    /// Floods it for that long, and waits for as long as an end takes.
    pub fn pulse(&mut self, host: usize, victim: &str, millis: u64) {
        self.flood(host, victim, 100_000);
        self.run(millis);
        self.stop(host, victim);
        self.run(2700);
    }

    /// Another tracker there tells, only now, of a flood that it last saw then.
    pub fn tell_late(&mut self, host: usize, victim: &str, flood: Flood, seen: UnixMs) {
        let (now, stamp) = (self.now(host), self.stamp(host));
        let then = Mono(now.mono.0 - stamp.since(seen));
        let (mut tracker, mut judge) = (Tracker::default(), Judge::default());
        let node = &mut self.hosts[host].node;
        judge.links.insert("e1", (Ruling::Clear, seen));
        judge.floods.insert(net(victim), flood);
        tracker.poll(then, seen, &judge, node);
        judge.floods.clear();
        let news = tracker.poll(then + CALM_BEFORE_CLEAR, stamp, &judge, node);
        assert!(!news.runs.is_empty());
        node.on_tracked(now, TrackerNews { boot: Boot(1 << 32), ..news });
    }

    /// The fold waits a second for other owners' word of a flood that is over.
    pub fn gather(&mut self) {
        self.run(1000);
    }

    pub fn cut_off(&mut self, hosts: &[usize]) {
        self.hosts.iter_mut().enumerate().for_each(|(k, host)| host.is_cut_off = hosts.contains(&k));
    }

    pub fn free_disks(&mut self) {
        self.are_disks_stuck = false;
        for host in &mut self.hosts {
            if let Some(write) = host.stuck.take() {
                host.store.write(&write);
                host.node.on_synced();
            }
        }
    }

    fn judge(&mut self, host: usize) {
        let (now, stamp) = (self.now(host), self.stamp(host));
        let Host { node, judge, tracker, .. } = &mut self.hosts[host];
        let mut news = tracker.poll(now.mono, stamp, judge, node);
        for finding in judge.findings(stamp) {
            if node.topology().collectors().is_empty() {
                news.watched.push(watched(node, now, &finding.cell, stamp.since(finding.since)));
            }
            node.on_finding(now, finding);
        }
        node.on_tracked(now, news);
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis / self.step.as_millis() as u64 {
            self.elapsed += self.step;
            let rest = self.elapsed.as_millis() % TICK.as_millis();
            for k in 0..self.hosts.len() {
                if self.hosts[k].is_paused {
                    self.hosts[k].lost += self.step;
                } else if rest == 0 {
                    self.judge(k);
                }
            }
            self.settle();
        }
    }

    pub fn settle(&mut self) {
        (0..self.hosts.len()).for_each(|k| self.drain(k));
        while let Some((_, from, to, message)) = self.wire.pop_front_if(|(due, ..)| *due <= self.elapsed) {
            let is_cut =
                self.hosts[from].is_cut_off || self.hosts[to].is_cut_off || self.cut_link == Some((from, to));
            if !is_cut
                && self.deaf_to_all != Some(to)
                && self.unheard != Some(from)
                && !self.hosts[to].is_paused
            {
                let (now, sender) = (self.now(to), self.hosts[from].name.clone());
                self.hosts[to].node.on_message(now, &sender, message);
                self.drain(to);
            }
        }
    }

    fn drain(&mut self, k: usize) {
        let (now, time) = (self.now(k), self.time());
        let host = &mut self.hosts[k];
        while !host.is_paused
            && let Some(action) = host.node.poll(now)
        {
            match action {
                Action::Send { to, message } => {
                    self.tap.iter_mut().for_each(|tap| tap.push(message.clone()));
                    self.wire.push_back((
                        self.elapsed + self.delay,
                        k,
                        to.as_str()[1..].parse().unwrap(),
                        message,
                    ));
                }
                Action::Write(write) if self.are_disks_stuck => host.stuck = Some(write),
                Action::Write(write) => {
                    host.store.write(&write);
                    host.node.on_synced();
                }
                Action::Load { to, range } => host.node.on_loaded(&to, range.clone(), host.store.load(range)),
                Action::Keep(_) if self.are_keeps_stuck => {}
                Action::Keep(write) => {
                    let (KeptWrite::Append(bytes) | KeptWrite::Replace(bytes)) = &write;
                    self.kept_bytes += bytes.len();
                    write.apply_to(&mut host.kept);
                }
                Action::Publish(feed) => host.published.push((time, feed)),
                Action::Answer { up_to, feed } => host.answer = Some((up_to, feed)),
                Action::Relearn(_, order) => host.relearned.push(order.at),
                Action::Alarm(region, alarm) if region == east() => host.judge.alarm = Some(alarm),
                Action::Alarm(..) | Action::Revision(_) | Action::Scribe(_) => {}
            }
        }
        for page in host.node.take_receipts() {
            match page.receipt.to.owner {
                Owner::Judge(_) => {
                    page.handovers.into_iter().for_each(|handover| host.tracker.adopt(now.mono, handover))
                }
                Owner::Collector(_) => host.receipts.push(page),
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
                _ => self.run(10),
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

    /// Of `east`, after its first verdict, from the disk that holds the most.
    pub fn records(&self) -> Vec<Record> {
        let store = self.hosts.iter().map(|host| &host.store).max_by_key(|store| store.slots.len()).unwrap();
        let entries = store.slots.values().flat_map(|slot| slot.entries());
        let records = entries.filter_map(|bytes| Entry::decode(bytes).unwrap().into_verdict());
        records.filter(|record| record.region == east()).skip(1).collect()
    }

    pub fn history(&self) -> Vec<Verdict> {
        self.records().iter().map(Record::to_verdict).collect()
    }

    /// Each verdict in a word for each attack: `+` began, `~` changed, `-` ended, and `links` for no victim.
    pub fn story(&self) -> Vec<String> {
        let word = |sign, victim: Option<ipnet::IpNet>| {
            format!("{sign}{}", victim.map_or("links".into(), |v| v.to_string()))
        };
        let tell = |verdict: &Verdict| {
            let began = verdict.began.iter().map(|attack| word('+', attack.victim));
            let changed = verdict.changed.iter().map(|attack| word('~', attack.victim));
            let ended = verdict.ended.iter().map(|attack| word('-', attack.victim));
            let clear = (verdict.status == Ruling::Clear).then(|| "clear".to_owned());
            began.chain(changed).chain(ended).chain(clear).collect::<Vec<_>>().join(" ")
        };
        self.history().iter().map(tell).collect()
    }
}

/// The story that `words` tell, in which `A` to `C` stand for hosts, and `NET` for the /24 of `A` and `B`.
pub fn story(verdicts: &[&str]) -> Vec<String> {
    let spell = |words: &&str| words.replace("NET", NET).replace('A', A).replace('B', B).replace('C', C);
    verdicts.iter().map(spell).collect()
}

pub const A: &str = "192.0.2.1/32";
pub const B: &str = "192.0.2.2/32";
pub const C: &str = "2001:db8:7::9/128";
pub const NET: &str = "192.0.2.0/24";
