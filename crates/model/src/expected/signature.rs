//! Which packets a row excuses.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::attack::{REFLECTORS, Vector};
use crate::flowspec::{Match, Ports, Protocol, Rule, TcpFlags};
use crate::header::FRAMING_BYTES;
use crate::shape::Class;

/// A protocol, and optionally ports, lengths and TCP flags, in a filter's words: `udp to port 27015`.
///
/// It leaves out SYNs, resets and amplifiers' answers unless it names their flags or their source port, since a flood of
/// those is often aimed at a service's own port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Signature {
    filter: Match,
    /// A bit for each [`Class`] that can match.
    classes: u32,
}

/// All that a signature can test. An owner knows no more of a relayed sample.
#[derive(Clone, Copy)]
pub struct PacketTraits {
    pub class: Class,
    /// Of the Ethernet frame.
    pub length: u16,
    pub source_port: u16,
    pub destination_port: u16,
}

impl TryFrom<Match> for Signature {
    type Error = &'static str;

    fn try_from(filter: Match) -> Result<Self, Self::Error> {
        use Class::*;
        filter.check()?;
        // A row drops nothing, and is read without its prefix, so either family's number stands for ICMP.
        let protocol = filter.protocol.map(|own| if own.may_be_icmp() { Protocol::Icmp } else { own });
        let filter = Match { protocol, ..filter };
        if filter.source.is_some() || filter.icmp_type.is_some() || filter.first_fragment {
            return Err("expected traffic is told only by its protocol, ports, length and TCP flags");
        }
        let is_from_one_port = filter.source_port.is_some_and(|ports| ports.first == ports.last);
        let classes: &[Class] = match (filter.protocol.ok_or("name the protocol")?, filter.tcp_flags) {
            (Protocol::Tcp | Protocol::Udp, _) if filter.fragment => &[Tail],
            _ if filter.fragment => return Err("only the fragments of tcp and udp can be expected apart"),
            (Protocol::Udp, _) if is_from_one_port => &[Udp, Service, Quic, Head, Amplified],
            (Protocol::Udp, _) => &[Udp, Service, Quic, Head],
            (Protocol::Tcp, None | Some(TcpFlags::Ack)) => &[Ack, Bulk, Request, Download],
            (Protocol::Tcp, Some(TcpFlags::Syn)) => &[Syn],
            (Protocol::Tcp, Some(TcpFlags::SynAck)) => &[SynAck],
            (Protocol::Tcp, Some(TcpFlags::Rst)) => &[Rst],
            (Protocol::Tcp, Some(TcpFlags::Odd)) => &[OddFlags],
            (Protocol::Tcp, Some(TcpFlags::Only(_))) => {
                return Err("the TCP flags of expected traffic are syn, syn-ack, ack, rst or odd");
            }
            (Protocol::Icmp, _) => &[Icmp],
            (Protocol::Gre, _) => &[Gre],
            (Protocol::Other(_), _) => &[Other],
        };
        Ok(Self { filter, classes: classes.iter().fold(0, |all, &class| all | 1 << class as u32) })
    }
}

impl Signature {
    #[inline]
    pub fn matches(&self, packet: PacketTraits) -> bool {
        let has = |ports: Option<Ports>, port| ports.is_none_or(|it| it.range().contains(&port));
        self.has(packet.class)
            && has(self.filter.destination_port, packet.destination_port)
            && has(self.filter.source_port, packet.source_port)
            && self
                .filter
                .lengths()
                .is_none_or(|it| it.contains(&packet.length.saturating_sub(FRAMING_BYTES)))
    }

    /// Whether a flood of that vector could be this traffic.
    pub fn could_be(&self, vector: Vector) -> bool {
        match vector {
            Vector::Syn => self.has(Class::Syn),
            Vector::SynAck => self.has(Class::SynAck),
            Vector::Rst => self.has(Class::Rst),
            Vector::Ack => self.has(Class::Ack),
            Vector::Tcp => self.has(Class::Request) || self.has(Class::OddFlags),
            Vector::Udp | Vector::Reflection => self.has(Class::Udp),
            Vector::Icmp => self.has(Class::Icmp),
            Vector::Gre => self.has(Class::Gre),
            Vector::Other => self.has(Class::Other),
            Vector::Fragment => self.has(Class::Head) || self.has(Class::Tail),
            Vector::Volume => self.has(Class::Udp) || self.has(Class::Download),
            _ => REFLECTORS.iter().any(|&(port, own)| {
                own == vector && self.has(Class::Amplified) && self.filter.source_port == Some(port.into())
            }),
        }
    }

    /// Its destination ports, and a bit for each class that can match.
    pub(super) fn ports_and_classes(&self) -> (Ports, u32) {
        (self.filter.destination_port.unwrap_or(Ports { first: 0, last: u16::MAX }), self.classes)
    }

    pub fn filter(&self) -> Match {
        self.filter
    }

    #[inline]
    fn has(&self, class: Class) -> bool {
        self.classes >> class as u32 & 1 == 1
    }
}

impl fmt::Display for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.filter.fmt(f)
    }
}

impl FromStr for Signature {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let rule = format!("discard {text}").parse::<Rule>();
        rule.or(Err("write the traffic in words, such as \"udp to port 27015\" or \"tcp syn to port 443\""))?
            .filter
            .try_into()
    }
}

impl From<Signature> for String {
    fn from(signature: Signature) -> Self {
        signature.to_string()
    }
}

impl TryFrom<String> for Signature {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hostile_packets_to_the_services_port_match_only_if_they_are_named() {
        let matches = |text: &str, class, source_port| {
            let packet = PacketTraits { class, length: 500, source_port, destination_port: 443 };
            text.parse::<Signature>().unwrap().matches(packet)
        };
        assert!(
            matches("udp to port 443", Class::Udp, 40_000) && matches("tcp to port 443", Class::Request, 9)
        );
        assert!(
            !matches("udp to port 444", Class::Udp, 40_000) && !matches("udp over 482 bytes", Class::Udp, 9)
        );
        assert!(!matches("udp to port 443", Class::Amplified, 123) && !matches("tcp", Class::Syn, 9));
        assert!(!matches("udp from port 0-65535", Class::Amplified, 123));
        assert!(matches("udp from port 123", Class::Amplified, 123) && matches("tcp syn", Class::Syn, 9));
    }

    #[test]
    fn a_test_that_an_owner_cannot_make_is_refused() {
        for text in
            ["", "all", "all to port 80", "udp from 192.0.2.0/24", "icmp type 8", "tcp none", "gre fragments"]
        {
            assert!(text.parse::<Signature>().is_err(), "{text}");
        }
    }
}
