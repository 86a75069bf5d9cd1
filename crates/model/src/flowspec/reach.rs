//! What any rule does to the floods of each vector, as far as its match alone tells.

use super::cover::{cover, is_fragmented, is_spare};
use super::{Match, Ports, Protocol, TcpFlags};
use crate::attack::{REFLECTORS, Vector};

/// The combinations of FIN, SYN, RST, PSH and ACK.
const ALL_FLAGS: std::ops::Range<u8> = 0..32;

/// The kinds of packet that rules must match, to stop any flood of the vector.
pub fn packets_of(vector: Vector) -> Vec<Match> {
    let mut covers = [false, true].into_iter().map(|is_broad| cover(&[vector], &[], is_broad));
    match covers.find(|own| own.missed.is_empty()) {
        Some(own) => own.matches.into_iter().filter(|&kind| !is_spare(kind, &[vector])).collect(),
        None if vector == Vector::Reflection => {
            vec![Match { protocol: Some(Protocol::Udp), ..Match::default() }]
        }
        None => vec![Match::default()],
    }
}

impl Match {
    /// Whether it matches every packet that `other` does.
    pub fn includes(self, other: Self) -> bool {
        let has_ports = |own: Option<Ports>, theirs: Option<Ports>| {
            own.is_none_or(|own| theirs.is_some_and(|it| own.first <= it.first && it.last <= own.last))
        };
        let [lengths, theirs] = [self, other].map(|own| own.lengths().unwrap_or(0..=u16::MAX));
        let has_flags = |own: TcpFlags| {
            let mut theirs = ALL_FLAGS.filter(|&flags| other.tcp_flags.is_none_or(|it| it.matches(flags)));
            theirs.all(|flags| own.matches(flags))
        };
        self.protocol.is_none_or(|own| other.protocol == Some(own))
            && self.icmp_type.is_none_or(|own| other.icmp_type == Some(own))
            && self.source.is_none_or(|own| other.source.is_some_and(|it| own.contains(&it)))
            && (self.fragment <= other.fragment && self.first_fragment <= other.first_fragment)
            && has_ports(self.source_port, other.source_port)
            && has_ports(self.destination_port, other.destination_port)
            && (lengths.start() <= theirs.start() && theirs.end() <= lengths.end())
            && self.tcp_flags.is_none_or(has_flags)
    }

    /// The vectors whose floods it can match. Whether it does may depend on their ports, lengths and sources.
    pub fn vectors(self) -> Vec<Vector> {
        use Vector::*;
        let others = [Syn, SynAck, Ack, Rst, Tcp, Udp, Icmp, Gre, Other, Fragment, Volume, Reflection];
        let all = others.into_iter().chain(REFLECTORS.map(|(_, vector)| vector));
        all.filter(|&vector| self.can_match(vector)).collect()
    }

    fn can_match(self, vector: Vector) -> bool {
        let is_of = |protocol| self.protocol.is_none_or(|own| own == protocol);
        let has_ports = self.source_port.or(self.destination_port).is_some();
        if let Some(&(port, _)) = REFLECTORS.iter().find(|(_, own)| *own == vector) {
            return is_of(Protocol::Udp)
                && self.source_port.is_none_or(|own| own.range().contains(&port))
                && (is_fragmented(vector) || !(self.fragment || self.first_fragment));
        }
        // Detection counts what comes from a reflector's port as that reflector's.
        let is_for_reflector = REFLECTORS.iter().any(|&(port, _)| self.source_port == Some(port.into()));
        if is_for_reflector && is_of(Protocol::Udp) {
            return false;
        }
        let is_for_fragments = self.fragment || self.first_fragment;
        let is_tcp = |kind: TcpFlags| {
            let meets = |own: TcpFlags| ALL_FLAGS.into_iter().any(|it| own.matches(it) && kind.matches(it));
            is_of(Protocol::Tcp) && !is_for_fragments && self.tcp_flags.is_none_or(meets)
        };
        match vector {
            Vector::Syn => is_tcp(TcpFlags::Syn),
            Vector::SynAck => is_tcp(TcpFlags::SynAck),
            Vector::Ack => is_tcp(TcpFlags::Ack) || is_tcp(TcpFlags::Odd),
            Vector::Rst => is_tcp(TcpFlags::Rst),
            Vector::Tcp => is_of(Protocol::Tcp) && !is_for_fragments,
            Vector::Udp => is_of(Protocol::Udp) && !is_for_fragments,
            Vector::Reflection => is_of(Protocol::Udp),
            Vector::Icmp => is_of(Protocol::Icmp) && !has_ports,
            Vector::Gre => is_of(Protocol::Gre) && !has_ports,
            Vector::Other => matches!(self.protocol, None | Some(Protocol::Other(_))) && !has_ports,
            Vector::Fragment => (is_of(Protocol::Udp) || is_of(Protocol::Tcp)) && self.tcp_flags.is_none(),
            _ => !is_for_fragments,
        }
    }
}

#[test]
fn each_rule_that_a_vector_needs_can_match_it() {
    for vector in Match::default().vectors() {
        let kinds = packets_of(vector);
        assert!(!kinds.is_empty() && kinds.iter().all(|kind| kind.vectors().contains(&vector)), "{vector:?}");
        assert!(kinds.iter().all(|&kind| Match::default().includes(kind) && kind.includes(kind)));
    }
    assert_eq!(Match::default().vectors().len(), Vector::Memcached as usize + 1);
}
