//! Tells a download, a call or a tunnel that begins during an attack from its flood.
//!
//! Detection names a flood by its class, so whatever is new in that class seems to be part of it, and no calm speaks for
//! a transfer that has just begun. Its shape does: it is QUIC from a server, or ordinary packets from a few addresses on
//! steady ports. A liar can echo such a transfer, but cannot give an honest router's samples another shape.

use std::collections::{BTreeSet, HashMap};

use floodwatch_model::flowspec::Match;
use floodwatch_model::sample::Sample;
use floodwatch_model::shape::Class;

use crate::Maturity;
use crate::fields::Field;
use crate::ordinary;
use crate::traffic::{Point, Traffic, recurring, same_router};

/// Streams from more addresses than this are a botnet's.
const MOST_SOURCES: f64 = 4.0;
/// Transfers that are this share of the attack's traffic may be a new vector. `/v1/passing` has the same bound.
const SHARE_OF_A_VECTOR: f64 = 1.0 / 3.0;

/// For each of the `recent` points, whether it is an ordinary packet whose source and one of whose ports recur.
pub(crate) fn streams(traffic: &Traffic) -> Vec<bool> {
    let mut flows = HashMap::<_, Vec<usize>>::new();
    for (place, point @ Point { header, .. }) in traffic.recent.iter().enumerate() {
        // Established TCP is always spared, and few reflectors may give a whole flood.
        let may_stream = header.protocol != Sample::TCP
            && !matches!(point.class(), Class::Amplified | Class::Tail | Class::Icmp)
            && ordinary::includes(header);
        for port in [(0, header.source_port), (1, header.destination_port)].iter().filter(|_| may_stream) {
            flows.entry((header.protocol, header.source, *port)).or_default().push(place);
        }
    }
    let mut is_stream = vec![false; traffic.recent.len()];
    for places in flows.values().filter(|own| own.len() > 1) {
        let recurs_surely = traffic.sure_count(places.iter().map(|&place| &traffic.recent[place])) > 1.0;
        let by_router = places.chunk_by(|&a, &b| same_router(&traffic.recent[a], &traffic.recent[b]));
        for &place in by_router.filter(|own| recurs_surely || own.len() > 1).flatten() {
            is_stream[place] = true;
        }
    }
    is_stream
}

/// Which of the packets that pass some rules are no flood.
pub(crate) struct Transfers<'a> {
    rules: &'a [Match],
    /// The protocols whose streams are.
    protocols: BTreeSet<u8>,
    pub has_quic: bool,
}

impl<'a> Transfers<'a> {
    /// What looks like a transfer is still the flood if the attack has just begun with it, and it is most of its protocol.
    pub fn new(traffic: &Traffic, rules: &'a [Match], maturity: Maturity) -> Self {
        let is_the_flood = |protocol: u8, is_part: fn(&Point) -> bool| {
            let named = traffic.flood.iter().filter(|own| own.is_named && own.header.protocol == protocol);
            let part = traffic.sure(named.clone().filter(|own| is_part(own)), Point::load);
            let in_rules = named.clone().next().map(|own| own.header.rule_protocol());
            let is_hiding = |&rule: &Match| rule.protocol == in_rules && !traffic.needs(rule);
            // Liars can add their f routers to the one by which a transfer enters.
            maturity == Maturity::Provisional
                && part.len() > traffic.most_liars()
                && 2.0 * part.iter().sum::<f64>() > traffic.sure_load(named)
                && !rules.iter().any(is_hiding)
        };
        let is_passing = |own: &&Point| own.is_stream && !own.is_matched_by(rules);
        let passing = Vec::from_iter(traffic.flood.iter().filter(is_passing));
        let mut protocols = BTreeSet::from_iter(passing.iter().map(|own| own.header.protocol));
        protocols.retain(|&protocol| {
            let is_its = |own: &&Point| own.header.protocol == protocol && own.class() != Class::Quic;
            sure_sources(traffic, passing.iter().copied().filter(is_its)) <= MOST_SOURCES
                && !is_the_flood(protocol, |own| own.is_stream && own.class() != Class::Quic)
        });
        let has_quic = !is_the_flood(Sample::UDP, |own| !own.is_stream && own.class() == Class::Quic);
        Self { rules, protocols, has_quic }
    }

    pub fn have(&self, point: &Point) -> bool {
        let has_shape = match point.class() {
            Class::Quic => self.has_quic,
            _ => point.is_stream && self.protocols.contains(&point.header.protocol),
        };
        has_shape && !point.is_matched_by(self.rules)
    }

    /// Whether they are so much of the attack's traffic that it needs some other action.
    pub fn may_be_a_vector(&self, traffic: &Traffic) -> bool {
        let named = traffic.risen.iter().filter(|own| own.is_named);
        traffic.sure_load(named.clone().filter(|own| self.have(own)))
            >= SHARE_OF_A_VECTOR * traffic.sure_load(named)
    }
}

/// The share of the attack that is surely the streams of a botnet's last few bots. The rules pick out more senders than a
/// transfer has, one by one, and these streams go to the same port.
pub(crate) fn share_of_bots_left(traffic: &Traffic, rules: &[Match]) -> f64 {
    let names_a_sender = |rule: &Match| rule.source.is_some() || rule.source_port.is_some();
    let by_sender = Vec::from_iter(rules.iter().copied().filter(names_a_sender));
    let streams = traffic.flood.iter().filter(|own| own.is_named && own.is_stream);
    let stopped = streams.clone().filter(|own| own.is_matched_by(&by_sender));
    let is_botnets = |(_, points): &(u16, Vec<&Point>)| {
        let has_bot = |&&rule: &&Match| {
            traffic.sure_count(points.iter().copied().filter(|own| own.is_matched_by(&[rule]))) > 0.0
        };
        by_sender.iter().filter(has_bot).count() as f64 > MOST_SOURCES
    };
    let ports = BTreeSet::from_iter(
        recurring(stopped, Field::DestinationPort).filter(is_botnets).map(|(port, _)| port),
    );
    let is_left = |own: &&Point| ports.contains(&own.header.destination_port) && !own.is_matched_by(rules);
    let left = traffic.sure_load(streams.filter(is_left));
    if left > 0.0 { left / traffic.sure_load(traffic.risen.iter().filter(|own| own.is_named)) } else { 0.0 }
}

/// An address that several routers show is shared among them, so f routers cannot raise the count.
fn sure_sources<'a>(traffic: &Traffic, points: impl Iterator<Item = &'a Point> + Clone) -> f64 {
    let mut samples = HashMap::<_, f64>::new();
    points.clone().for_each(|own| *samples.entry(own.header.source).or_default() += 1.0);
    traffic.sure(points, |own| samples[&own.header.source].recip()).iter().sum()
}
