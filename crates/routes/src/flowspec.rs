//! What a Flowspec rule (RFC 8955 and 8956) matches, besides its destination.

use std::fmt;
use std::ops::RangeInclusive;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// A packet must pass every test that is set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Match {
    /// Any fragment but the first. This field leads, so that a vector's own rule sorts, and is sent, ahead of the
    /// rule for its fragments.
    pub fragment: bool,
    pub protocol: Option<Protocol>,
    pub source_port: Option<u16>,
    /// The IP packet has more bytes than this.
    pub longer_than: Option<u16>,
    pub tcp_flags: Option<TcpFlags>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first_fragment: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    Tcp,
    Udp,
    Icmp,
    Gre,
}

impl Protocol {
    /// The protocol's number in packets to `destination`. ICMP has another in IPv6.
    pub fn number(self, destination: IpNet) -> u8 {
        match (self, destination) {
            (Self::Icmp, IpNet::V4(_)) => 1,
            (Self::Icmp, IpNet::V6(_)) => 58,
            (Self::Tcp, _) => 6,
            (Self::Udp, _) => 17,
            (Self::Gre, _) => 47,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Tcp => "tcp",
            Self::Udp => "udp",
            Self::Icmp => "icmp",
            Self::Gre => "gre",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TcpFlags {
    Syn,
    SynAck,
    Ack,
    Rst,
    /// SYN or RST, with flags that they never come with.
    Odd,
}

/// A packet passes if it has every flag of `set` and no flag of `unset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlagTest {
    pub set: u8,
    pub unset: u8,
}

impl TcpFlags {
    /// A packet matches if it passes any one of these tests.
    pub fn tests(self) -> Vec<FlagTest> {
        const FIN: u8 = 0x01;
        const SYN: u8 = 0x02;
        const RST: u8 = 0x04;
        const PSH: u8 = 0x08;
        const ACK: u8 = 0x10;
        let all_of = |set| FlagTest { set, unset: 0 };
        match self {
            Self::Syn => vec![FlagTest { set: SYN, unset: ACK }],
            Self::SynAck => vec![all_of(SYN | ACK)],
            Self::Ack => vec![FlagTest { set: ACK, unset: SYN | RST }],
            Self::Rst => vec![all_of(RST)],
            Self::Odd => [PSH | SYN, PSH | RST, SYN | FIN, SYN | RST].map(all_of).into(),
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Syn => "syn",
            Self::SynAck => "syn-ack",
            Self::Ack => "ack",
            Self::Rst => "rst",
            Self::Odd => "odd",
        }
    }
}

/// One test of a rule, as BGP carries it. A packet passes if it fits any item of the list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Component {
    Protocol(Vec<u8>),
    SourcePort(Vec<RangeInclusive<u16>>),
    TcpFlags(Vec<FlagTest>),
    /// The length of the IP packet in bytes.
    Length(Vec<RangeInclusive<u16>>),
    /// The masks are those of RFC 8955, section 4.2.2.12.
    Fragment(Vec<FlagTest>),
}

impl Match {
    /// The components that follow `destination`, in the order of their type codes.
    pub fn components(self, destination: IpNet) -> Vec<Component> {
        const LATER_FRAGMENT: u8 = 0x02;
        const FIRST_FRAGMENT: u8 = 0x04;
        let fragments = [(self.fragment, LATER_FRAGMENT), (self.first_fragment, FIRST_FRAGMENT)];
        let fragments = fragments.into_iter().filter(|&(is_matched, _)| is_matched);
        let fragments = Vec::from_iter(fragments.map(|(_, set)| FlagTest { set, unset: 0 }));
        let components = [
            self.protocol.map(|protocol| Component::Protocol(vec![protocol.number(destination)])),
            self.source_port.map(|port| Component::SourcePort(vec![port..=port])),
            self.tcp_flags.map(|flags| Component::TcpFlags(flags.tests())),
            self.longer_than.map(|bytes| Component::Length(vec![bytes.saturating_add(1)..=u16::MAX])),
            (!fragments.is_empty()).then_some(Component::Fragment(fragments)),
        ];
        components.into_iter().flatten().collect()
    }
}

impl fmt::Display for Match {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = [
            self.protocol.map(|protocol| protocol.name().into()),
            self.tcp_flags.map(|flags| flags.name().into()),
            self.source_port.map(|port| format!("from port {port}")),
            self.fragment.then(|| "fragments".into()),
            self.first_fragment.then(|| "first fragments".into()),
            self.longer_than.map(|bytes| format!("over {bytes} bytes")),
        ];
        f.write_str(&words.into_iter().flatten().collect::<Vec<_>>().join(" "))
    }
}
