//! Whatever an export leaves out, a rule's outcome on its sample is unknown, or is what a router finds for every packet.

use floodwatch_flow::TunnelEnds;
use floodwatch_flow::headers::{self, Link};
use floodwatch_model::flowspec::{Match, Ports, Protocol, TcpFlags, has_fixed_lengths};
use floodwatch_model::header::Header;
use floodwatch_model::sample::Sample;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::build::{VICTIM, packet};
use crate::exporter::{flow, number};
use crate::missing::each_10_ms;
use crate::trace::play;

const PORTS: [u16; 4] = [0, 53, 123, 40_000];

#[derive(Clone, Copy, Debug)]
struct Packet {
    is_ipv6: bool,
    protocol: u8,
    ports: [u16; 2],
    flags: u8,
    length: u16,
    /// If it is a fragment, where that begins.
    offset: Option<u16>,
}

fn one_of<T: Copy>(random: &mut SmallRng, values: &[T]) -> T {
    *values.choose(random).unwrap()
}

impl Packet {
    fn draw(random: &mut SmallRng) -> Self {
        Self {
            is_ipv6: random.random(),
            protocol: one_of(random, &[Sample::TCP, Sample::UDP, Sample::GRE]),
            ports: one_of(random, &[[0, 80], [53, 40_000], [123, 123], [40_000, 0]]),
            flags: one_of(random, &[0, Sample::SYN, Sample::ACK, Sample::ACK | Sample::PSH]),
            length: one_of(random, &[200, 300, 700, 1_100, 1_400]),
            offset: one_of(random, &[None, None, Some(0), Some(185)]),
        }
    }

    /// In IPv6, so many bytes of destination options come first.
    fn bytes(self, options: usize) -> Vec<u8> {
        let mut transport = vec![0; 20];
        transport[..4].copy_from_slice(self.ports.map(u16::to_be_bytes).as_flattened());
        transport[13] = self.flags;
        let (mut protocol, mut payload) = (self.protocol, transport);
        if !self.is_ipv6 {
            payload.resize(usize::from(self.length) - 20, 0);
            let mut bytes = packet("192.0.2.1", VICTIM, protocol, &payload);
            bytes[6..8].copy_from_slice(&self.offset.map_or(0, |offset| 0x2000 | offset).to_be_bytes());
            return bytes;
        }
        if let Some(offset) = self.offset {
            payload.splice(..0, [[protocol, 0], (offset << 3 | 1).to_be_bytes(), [0, 0], [0, 1]].concat());
            protocol = 44;
        }
        if options > 0 {
            payload.splice(..0, [vec![protocol, (options / 8 - 1) as u8], vec![0; options - 2]].concat());
            protocol = 60;
        }
        payload.resize(usize::from(self.length) - 40, 0);
        let mut bytes = packet("2001:db8::1", "2001:db8:7::9", Sample::UDP, &payload);
        bytes[6] = protocol;
        bytes
    }

    /// By RFC 8955, section 4.2.2.
    fn is_matched_by(self, rule: Match) -> bool {
        let is_later = self.offset.is_some_and(|offset| offset > 0);
        let has_ports = self.protocol != Sample::GRE && !is_later;
        let has = |wanted: Option<Ports>, port| {
            wanted.is_none_or(|own| has_ports && (own.first..=own.last).contains(&port))
        };
        rule.protocol.is_none_or(|own| own == self.protocol.into())
            && (!rule.fragment || is_later)
            && (!rule.first_fragment || self.offset == Some(0))
            && has(rule.source_port, self.ports[0])
            && has(rule.destination_port, self.ports[1])
            && rule.longer_than.is_none_or(|bytes| self.length > bytes)
            && rule.shorter_than.is_none_or(|bytes| self.length < bytes)
            && rule.tcp_flags.is_none_or(|own| has_ports && own.matches(self.flags))
    }
}

fn draw_rule(random: &mut SmallRng) -> Match {
    loop {
        let mut sometimes = |values: &[u16]| random.random_bool(0.3).then(|| one_of(random, values));
        let rule = Match {
            source_port: sometimes(&PORTS).map(Ports::from),
            destination_port: sometimes(&PORTS).map(Ports::from),
            longer_than: sometimes(&[300, 576, 700]),
            shorter_than: sometimes(&[301, 710, 1_101]),
            protocol: sometimes(&[6, 17, 44, 47, 60]).map(|number| Protocol::from(number as u8)),
            tcp_flags: sometimes(&[0, 2, 16]).map(|bits| TcpFlags::Only(bits as u8)),
            fragment: random.random_bool(0.1),
            first_fragment: random.random_bool(0.1),
            ..Match::default()
        };
        if rule.check().is_ok() {
            return rule;
        }
    }
}

/// Returns how many of 100 random rules have a known outcome.
fn check(
    sample: &Sample,
    packets: &[Packet],
    is_tested: impl Fn(Match) -> bool,
    random: &mut SmallRng,
) -> usize {
    let header = Header::of(sample, Default::default(), Default::default());
    let known = (0..100).map(|_| draw_rule(random)).filter_map(|rule| Some((rule, header.passes(rule)?)));
    let is_right = |&(rule, outcome): &(Match, bool)| {
        let agrees = packets.iter().all(|own| own.is_matched_by(rule) == outcome);
        assert!(agrees || !is_tested(rule), "{rule} gives {outcome} for {header:?} of {packets:?}");
    };
    known.inspect(is_right).count()
}

#[test]
fn a_header_that_is_cut_off_anywhere_misleads_no_rule() {
    let random = &mut SmallRng::seed_from_u64(1);
    for _ in 0..3_000 {
        let packet = Packet::draw(random);
        let bytes = packet.bytes(one_of(random, &[0, 8, 64]));
        let kept = random.random_range(if packet.is_ipv6 { 40..140 } else { 20..40 });
        let read =
            |bytes| headers::read(Link::Ip, bytes, packet.length.into(), 0, &TunnelEnds::default()).sample;
        check(&read(&bytes[..kept]), &[packet], |_| true, random);
        let known = check(&read(&bytes), &[packet], |_| true, random);
        assert_eq!(known, 100, "{packet:?}");
    }
}

#[test]
fn a_record_that_lacks_elements_or_sums_packets_misleads_no_rule() {
    let random = &mut SmallRng::seed_from_u64(1);
    for _ in 0..3_000 {
        let first = Packet { is_ipv6: false, offset: None, ..Packet::draw(random) };
        let is_syn = first.protocol == Sample::TCP && first.flags == Sample::SYN;
        let second = if is_syn { first } else { Packet { length: Packet::draw(random).length, ..first } };
        let packets = &[first, second][..random.random_range(1..=2)];
        let (count, bytes) = (packets.len() as u64, packets.iter().map(|own| u64::from(own.length)).sum());
        let is_whole = random.random_bool(0.3);
        let is_of_layer_2 = !is_whole && random.random();
        let counted = if is_of_layer_2 { number(352, 8, bytes + 14 * count) } else { number(1, 8, bytes) };
        let mut record =
            [&flow(9, count, &[])[..2], &[number(34, 2, 1), number(2, 4, count), counted]].concat();
        let optional = [
            (4, 1, first.protocol.into()),
            (7, 2, first.ports[0]),
            (11, 2, first.ports[1]),
            (6, 1, first.flags.into()),
        ];
        let kept = optional.into_iter().filter(|_| is_whole || random.random_bool(0.7));
        record.extend(kept.map(|(element, length, value)| number(element, length, value.into())));
        let sample = play(each_10_ms(&[], 10, |_| record.clone())).given[0].samples[0];
        let known = check(&sample, packets, |rule| !has_fixed_lengths(rule), random);
        assert!(known == 100 || !is_whole || count > 1 || first.flags == 0, "{first:?}");
    }
}

#[test]
fn only_a_records_own_status_says_whether_its_packets_were_dropped() {
    for (status, is_discarded) in
        [(None, None), (Some(0), None), (Some(0x40), Some(false)), (Some(0x81), Some(true))]
    {
        let more = Vec::from_iter([number(34, 2, 1)].into_iter().chain(status.map(|own| number(89, 1, own))));
        let sample = play(each_10_ms(&[], 10, |_| flow(9, 1, &more))).given[0].samples[0];
        assert_eq!(Header::of(&sample, Default::default(), Default::default()).is_discarded, is_discarded);
    }
}
