//! The Flowspec rules (RFC 8955) that match an attack's vectors.

use std::collections::BTreeSet;

use super::{Match, Protocol, TcpFlags};
use crate::attack::{REFLECTORS, Vector};

/// Resolvers ask for answers of at most 1,232 bytes, which is 1,280 with the IPv6 and UDP headers.
pub const LONGEST_DNS: u16 = 1_280;
/// Time is told in 76 bytes, or in some 280 with NTS. An answer to `monlist` has 468.
pub const LONGEST_NTP: u16 = 300;
/// A tunnel that overflows the MTU makes two fragments, and even halves have under 850 bytes each.
pub const LONGEST_LATER_FRAGMENT: u16 = 900;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Cover {
    pub matches: BTreeSet<Match>,
    /// The vectors that those may not stop.
    pub missed: Vec<Vector>,
}

/// Unless `is_broad`, it takes only the rules that leave a victim's ordinary traffic alone.
pub fn cover(vectors: &[Vector], source_ports: &[u16], is_broad: bool) -> Cover {
    let mut cover = Cover::default();
    let fragments = Match { longer_than: (!is_broad).then_some(LONGEST_LATER_FRAGMENT), ..udp_fragments() };
    for &vector in vectors {
        let mut matches = narrow(vector, fragments);
        // A flood's answers can be as short as ordinary ones, and its fragments of any length and protocol.
        let is_missed = matches.is_empty() || matches!(vector, Vector::Dns | Vector::Fragment);
        let broader = if is_broad && is_missed { broad(vector, source_ports) } else { Vec::new() };
        let is_missed = is_missed && broader.is_empty();
        matches.extend(broader);
        cover.missed.extend(is_missed.then_some(vector));
        cover.matches.extend(matches);
    }
    cover
}

/// Whether it is the rule for later fragments, and none of the vectors has answers too long for one packet. Detection
/// counts any fragments beside a reflector's answers as that reflector's, so the rule is still worth a spare place.
pub fn is_spare(filter: Match, vectors: &[Vector]) -> bool {
    filter.fragment && !vectors.iter().copied().any(is_fragmented)
}

/// The rule for SYNs with no option but their segment size. It needs no samples.
pub fn bare_syns(is_ipv6: bool) -> Match {
    let shorter_than = Some(if is_ipv6 { 65 } else { 47 });
    Match { tcp_flags: Some(TcpFlags::Syn), shorter_than, ..all(Protocol::Tcp) }
}

/// Whether it is a fixed rule whose length is judged even by a flow record's mean. A least length lies far below those of
/// its vector's packets. The rule for bare SYNs, from which ports may have been cut, would else match every connection.
pub fn has_fixed_lengths(rule: Match) -> bool {
    let fixed = [
        (udp_from(53), LONGEST_DNS),
        (udp_from(123), LONGEST_NTP),
        (udp_fragments(), LONGEST_LATER_FRAGMENT),
    ];
    fixed.into_iter().any(|(packets, length)| rule == Match { longer_than: Some(length), ..packets })
        || [false, true].map(bare_syns).contains(&Match { source_port: None, destination_port: None, ..rule })
}

/// Whether its answers can be too long for one packet.
pub(super) fn is_fragmented(vector: Vector) -> bool {
    use Vector::{Chargen, Cldap, Dns, Fragment, Mdns, Reflection, Snmp, WsDiscovery};
    matches!(vector, Fragment | Reflection | Chargen | Cldap | Dns | Mdns | Snmp | WsDiscovery)
}

fn narrow(vector: Vector, fragments: Match) -> Vec<Match> {
    let longer_than = match vector {
        Vector::Fragment => return vec![fragments],
        Vector::Dns => Some(LONGEST_DNS),
        Vector::Ntp => Some(LONGEST_NTP),
        _ => None,
    };
    let port = REFLECTORS.iter().find(|(_, reflector)| *reflector == vector).map(|&(port, _)| port);
    // Only a datagram's first fragment has its ports.
    port.map(|port| vec![Match { longer_than, ..udp_from(port) }, fragments]).unwrap_or_default()
}

fn broad(vector: Vector, source_ports: &[u16]) -> Vec<Match> {
    let tcp = |flags| Match { tcp_flags: Some(flags), ..all(Protocol::Tcp) };
    vec![match vector {
        Vector::Syn => tcp(TcpFlags::Syn),
        Vector::SynAck => tcp(TcpFlags::SynAck),
        Vector::Ack => return vec![tcp(TcpFlags::Ack), tcp(TcpFlags::Odd)],
        Vector::Dns => udp_from(53),
        Vector::Fragment => {
            let first = Match { first_fragment: true, ..all(Protocol::Udp) };
            return vec![first, Match { fragment: true, ..all(Protocol::Tcp) }];
        }
        Vector::Rst => tcp(TcpFlags::Rst),
        Vector::Tcp => all(Protocol::Tcp),
        Vector::Udp => all(Protocol::Udp),
        Vector::Icmp => all(Protocol::Icmp),
        Vector::Gre => all(Protocol::Gre),
        // Its port may be that of a service which the victim uses, such as QUIC or IPsec.
        Vector::Reflection => {
            return source_ports.iter().flat_map(|&port| [udp_from(port), udp_fragments()]).collect();
        }
        // A rule for these would match everything, and be a blackhole without its safeguards.
        _ => return Vec::new(),
    }]
}

fn all(protocol: Protocol) -> Match {
    Match { protocol: Some(protocol), ..Match::default() }
}

fn udp_from(port: u16) -> Match {
    Match { source_port: Some(port.into()), ..all(Protocol::Udp) }
}

/// All but the first.
fn udp_fragments() -> Match {
    Match { fragment: true, ..all(Protocol::Udp) }
}

#[cfg(test)]
mod tests {
    use Vector::*;

    use super::*;
    use crate::sample::Sample;
    use crate::shape::Class;

    fn words(vectors: &[Vector], is_broad: bool) -> (Vec<String>, Vec<Vector>) {
        let Cover { matches, missed } = cover(vectors, &[443], is_broad);
        (matches.iter().map(ToString::to_string).collect(), missed)
    }

    fn matches(rule: &Match, packet: &Sample) -> bool {
        let has = |flags: u8| packet.flags & flags == flags;
        let is_later = has(Sample::FRAGMENT) && packet.source_port == 0;
        let flags =
            |flags: TcpFlags| flags.tests().any(|test| has(test.set) && packet.flags & test.unset == 0);
        rule.protocol.is_none_or(|own| own.number([192, 0, 2, 1].into()) == packet.protocol)
            && (!rule.fragment || is_later)
            && (!rule.first_fragment || (has(Sample::FRAGMENT) && !is_later))
            && rule.source_port.is_none_or(|ports| ports == packet.source_port.into())
            && rule.longer_than.is_none_or(|bytes| packet.length - 14 > bytes)
            && rule.tcp_flags.is_none_or(flags)
    }

    /// With the vector that a flood of each is given.
    fn packets() -> impl Iterator<Item = (Sample, Vector)> {
        let ports = REFLECTORS.map(|(port, _)| port).into_iter().chain([0, 443, 40_000]);
        let udp = ports.flat_map(|port| [0, Sample::FRAGMENT].map(|flags| (Sample::UDP, port, flags)));
        let tcp =
            (0..32).map(|flags| (Sample::TCP, 40_000, flags)).chain([(Sample::TCP, 0, Sample::FRAGMENT)]);
        let kinds = udp
            .chain(tcp)
            .chain([Sample::ICMP, Sample::ICMPV6, Sample::GRE].map(|protocol| (protocol, 0, 0)));
        let all = kinds.flat_map(|(protocol, source_port, flags)| {
            let destination_port = if source_port == 0 { 0 } else { 50_000 };
            let like = Sample { protocol, source_port, destination_port, flags, ..Sample::default() };
            (60..=1_514).map(move |length| Sample { length, ..like })
        });
        all.map(|packet| {
            let vector = match Class::of(&packet) {
                Class::Amplified => REFLECTORS[Class::reflector(packet.source_port).unwrap()].1,
                Class::Service if packet.source_port == 53 => Dns,
                Class::Syn => Syn,
                Class::SynAck => SynAck,
                Class::Rst => Rst,
                Class::Ack | Class::Bulk | Class::Request => Ack,
                Class::OddFlags => Tcp,
                Class::Head | Class::Tail => Fragment,
                Class::Quic | Class::Service | Class::Udp => Udp,
                Class::Icmp => Icmp,
                Class::Gre => Gre,
                Class::Download | Class::Other => Volume,
            };
            (packet, vector)
        })
    }

    #[test]
    fn a_vector_is_covered_only_if_its_rules_match_every_packet_that_detection_counts_as_it() {
        for ((packet, vector), is_broad) in packets().flat_map(|own| [(own, false), (own, true)]) {
            let Cover { matches: rules, missed } = cover(&[vector], &[], is_broad);
            let is_matched = rules.iter().any(|rule| matches(rule, &packet));
            assert!(is_matched || !missed.is_empty(), "{vector:?}, broad {is_broad}: {packet:?}");
        }
    }

    #[test]
    fn without_broad_no_rule_matches_what_detection_takes_for_ordinary() {
        let vectors = Vec::from_iter(BTreeSet::from_iter(packets().map(|(_, vector)| vector)));
        let rules = cover(&vectors, &[443], false).matches;
        for (packet, _) in
            packets().filter(|(own, _)| !matches!(Class::of(own), Class::Amplified | Class::Tail))
        {
            assert!(!rules.iter().any(|rule| matches(rule, &packet)), "{packet:?}");
        }
    }

    #[test]
    fn amplification_gets_a_rule_for_each_port_and_one_for_later_fragments() {
        let rules =
            ["udp from port 53 over 1280 bytes", "udp from port 11211", "udp fragments over 900 bytes"];
        assert_eq!(words(&[Dns, Memcached], false), (rules.map(String::from).into(), vec![Dns]));
    }

    #[test]
    fn the_short_fragments_of_a_victims_own_tunnels_are_taken_only_if_asked_for() {
        assert_eq!(words(&[Fragment], false), (vec!["udp fragments over 900 bytes".into()], vec![Fragment]));
        assert_eq!(
            words(&[Fragment], true),
            (["udp first fragments", "tcp fragments", "udp fragments"].map(String::from).into(), vec![])
        );
        assert_eq!(words(&[Cldap], true).0, ["udp from port 389", "udp fragments"]);
    }

    #[test]
    fn what_looks_like_ordinary_traffic_gets_a_rule_only_if_asked_for() {
        let vectors = [Syn, SynAck, Ack, Rst, Tcp, Udp, Icmp, Gre, Other, Volume, Reflection];
        assert_eq!(words(&vectors, false), (vec![], vectors.into()));
        let rules = ["tcp syn", "udp from port 443", "udp fragments"];
        assert_eq!(words(&[Syn, Volume, Reflection], true), (rules.map(String::from).into(), vec![Volume]));
    }
}
