//! Counts the senders that may not have the revision in force. A rotation waits for that to be 0.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use floodwatch_model::keys::Sender;
use floodwatch_model::names::ServerName;
use floodwatch_model::topology::{Cell, Topology};
use prometheus_client::metrics::gauge::Gauge;

/// Several times the longest that a sender goes between two questions to one server.
const HEARD_FOR: Duration = Duration::from_secs(60);
/// A sender that is well asks each of its judges more often than this.
const SILENT_AFTER: Duration = Duration::from_secs(5);

pub struct Uptake {
    /// Those that this server judges: when each last asked, or became due to, and the revision that it had.
    senders: HashMap<Sender, (Instant, u64)>,
    wanted: u64,
    behind: Gauge,
}

impl Uptake {
    pub fn new(behind: Gauge) -> Self {
        Self { senders: HashMap::new(), wanted: 0, behind }
    }

    /// A sender that has not asked yet is behind, until its silence shows that it is down.
    pub fn set_senders(&mut self, now: Instant, senders: HashSet<Sender>) {
        let known = |sender| (sender, self.senders.get(&sender).copied().unwrap_or((now, 0)));
        self.senders = senders.into_iter().map(known).collect();
        self.count(now);
    }

    pub fn expect(&mut self, now: Instant, revision: u64) {
        self.wanted = revision;
        self.count(now);
    }

    /// Not every question says which revision the sender holds.
    pub fn on_asked(&mut self, now: Instant, sender: Sender, held: Option<u64>) {
        self.senders.entry(sender).and_modify(|known| *known = (now, held.unwrap_or(known.1)));
    }

    pub fn silent(&self, now: Instant) -> HashSet<Sender> {
        self.senders
            .iter()
            .filter(|(_, (asked, _))| now - *asked > SILENT_AFTER)
            .map(|(sender, _)| *sender)
            .collect()
    }

    pub fn count(&self, now: Instant) {
        let is_behind = |&&(asked, held): &&(Instant, u64)| held < self.wanted && now - asked < HEARD_FOR;
        self.behind.set(self.senders.values().filter(is_behind).count() as i64);
    }
}

/// The senders that ask this server.
pub fn judged_by(topology: &Topology, me: &ServerName) -> HashSet<Sender> {
    let is_judged = |cell: &Cell| cell.judges.contains(me);
    let lone = topology.lone_vantages().filter(|(cell, _)| is_judged(cell));
    let collectors = topology.collectors().iter().filter(|collector| {
        collector
            .vantages
            .iter()
            .filter_map(|&vantage| topology.seat(vantage))
            .any(|(cell, _)| is_judged(cell))
    });
    lone.map(|(_, seat)| Sender::Vantage(seat.vantage))
        .chain(collectors.map(|it| Sender::Collector(it.id)))
        .collect()
}

#[test]
fn a_sender_is_behind_from_the_moment_of_a_revision_until_it_has_it_or_is_down() {
    let (behind, start) = (Gauge::default(), Instant::now());
    let (mut uptake, at) = (Uptake::new(behind.clone()), |seconds| start + Duration::from_secs(seconds));
    let [quick, slow, down] = [1, 2, 3].map(|id| Sender::Vantage(floodwatch_model::names::VantageId(id)));
    uptake.set_senders(at(0), [quick, slow, down].into());
    uptake.expect(at(0), 1);
    assert_eq!(behind.get(), 3, "none has been heard yet");
    [quick, slow].into_iter().for_each(|sender| uptake.on_asked(at(70), sender, Some(1)));
    uptake.expect(at(71), 2);
    assert_eq!(behind.get(), 2);
    uptake.on_asked(at(72), quick, Some(2));
    uptake.set_senders(at(72), [quick, slow, down].into());
    assert_eq!(behind.get(), 1);
}
