//! The values in a rule. Its JSON and its words spell them alike.

use std::fmt;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::sample::Sample;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Protocol {
    Tcp,
    Udp,
    /// That of the destination's family: 1 in IPv4, and 58 in IPv6.
    Icmp,
    Gre,
    /// Never the number of one of the others, so that each rule has one form. Only [`Protocol::to`] can tell that of 1 and 58.
    Other(u8),
}

impl Protocol {
    const NAMES: [(Self, &str); 4] =
        [(Self::Tcp, "tcp"), (Self::Udp, "udp"), (Self::Icmp, "icmp"), (Self::Gre, "gre")];

    /// Its one form in packets to `destination`.
    pub fn to(self, destination: IpAddr) -> Self {
        if self.number(destination) == Self::Icmp.number(destination) { Self::Icmp } else { self }
    }

    /// Whether it is ICMP in some family.
    pub fn may_be_icmp(self) -> bool {
        matches!(self, Self::Icmp | Self::Other(Sample::ICMP | Sample::ICMPV6))
    }

    /// The protocol's number in packets to `destination`. ICMP has another in IPv6.
    pub fn number(self, destination: IpAddr) -> u8 {
        match self {
            Self::Icmp if destination.is_ipv4() => Sample::ICMP,
            Self::Icmp => Sample::ICMPV6,
            Self::Tcp => Sample::TCP,
            Self::Udp => Sample::UDP,
            Self::Gre => Sample::GRE,
            Self::Other(number) => number,
        }
    }
}

impl From<u8> for Protocol {
    fn from(number: u8) -> Self {
        match number {
            Sample::TCP => Self::Tcp,
            Sample::UDP => Self::Udp,
            Sample::GRE => Self::Gre,
            _ => Self::Other(number),
        }
    }
}

impl FromStr for Protocol {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = Self::NAMES.iter().find(|(_, name)| text.eq_ignore_ascii_case(name)).map(|&(own, _)| own);
        named
            .or_else(|| text.parse::<u8>().ok().map(Self::from))
            .ok_or("a protocol is tcp, udp, icmp, gre or a number up to 255")
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Other(number) => number.fmt(f),
            _ => Self::NAMES.iter().filter(|(own, _)| own == self).try_for_each(|(_, name)| name.fmt(f)),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ports {
    pub first: u16,
    pub last: u16,
}

impl Ports {
    pub fn range(self) -> RangeInclusive<u16> {
        self.first..=self.last
    }
}

impl From<u16> for Ports {
    fn from(port: u16) -> Self {
        Self { first: port, last: port }
    }
}

impl FromStr for Ports {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.parse(), last.parse()) {
            (Ok(first), Ok(last)) if first <= last => Ok(Self { first, last }),
            _ => Err("write a number up to 65535, or a range such as 1024-65535"),
        }
    }
}

impl fmt::Display for Ports {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.first == self.last { self.first.fmt(f) } else { write!(f, "{}-{}", self.first, self.last) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TcpFlags {
    Syn,
    SynAck,
    Ack,
    Rst,
    /// SYN or RST, with flags that they never come with.
    Odd,
    /// Just these of FIN, SYN, RST, PSH and ACK.
    Only(u8),
}

/// A packet passes if it has every flag of `set` and no flag of `unset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlagTest {
    pub set: u8,
    pub unset: u8,
}

impl TcpFlags {
    pub const NAMED: [(Self, &str); 5] = [
        (Self::Syn, "syn"),
        (Self::SynAck, "syn-ack"),
        (Self::Ack, "ack"),
        (Self::Rst, "rst"),
        (Self::Odd, "odd"),
    ];
    /// From the lowest bit up.
    const BITS: [&str; 5] = ["fin", "syn", "rst", "psh", "ack"];
    const ALL: u8 = (1 << Self::BITS.len()) - 1;

    /// A packet matches if it passes any one of these tests.
    pub fn tests(self) -> impl Iterator<Item = FlagTest> {
        const SYN: u8 = Sample::SYN;
        const RST: u8 = Sample::RST;
        const ACK: u8 = Sample::ACK;
        let (set, unset, further): (_, _, &[u8]) = match self {
            Self::Syn => (SYN, ACK, &[]),
            Self::SynAck => (SYN | ACK, 0, &[]),
            Self::Ack => (ACK, SYN | RST, &[]),
            Self::Rst => (RST, 0, &[]),
            Self::Odd => (Sample::PSH | SYN, 0, &[Sample::PSH | RST, SYN | Sample::FIN, SYN | RST]),
            Self::Only(set) => (set, Self::ALL & !set, &[]),
        };
        std::iter::once(set).chain(further.iter().copied()).map(move |set| FlagTest { set, unset })
    }

    pub fn matches(self, flags: u8) -> bool {
        self.tests().any(|FlagTest { set, unset }| flags & (set | unset) == set)
    }
}

impl FromStr for TcpFlags {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bit = |name| Self::BITS.iter().position(|&own| own == name).map(|place| 1 << place);
        let exact = || text.strip_prefix("only-")?.split('-').try_fold(0, |all, name| Some(all | bit(name)?));
        let mut named = Self::NAMED.into_iter().chain([(Self::Only(0), "none")]);
        (named.find(|&(_, name)| name == text).map(|(own, _)| own))
            .or_else(|| exact().map(Self::Only))
            .ok_or("TCP flags are syn, syn-ack, ack, rst, odd, none, or such as only-psh-ack")
    }
}

impl fmt::Display for TcpFlags {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Only(0) => f.write_str("none"),
            Self::Only(set) => {
                f.write_str("only")?;
                let mut names = Self::BITS.iter().enumerate().filter(|(place, _)| set >> place & 1 == 1);
                names.try_for_each(|(_, name)| write!(f, "-{name}"))
            }
            _ => Self::NAMED.iter().filter(|(own, _)| own == self).try_for_each(|(_, name)| name.fmt(f)),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a whole number or a text")]
enum Spelling {
    Number(u64),
    Text(String),
}

/// Each is written as its text, or as a number if that text is one.
macro_rules! spelled {
    ($($name:ty),*) => {$(
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                let text = self.to_string();
                text.parse().map_or(Spelling::Text(text), Spelling::Number).serialize(to)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                let text = match Spelling::deserialize(from)? {
                    Spelling::Number(number) => number.to_string(),
                    Spelling::Text(text) => text,
                };
                text.parse().map_err(de::Error::custom)
            }
        }
    )*};
}
spelled!(Protocol, Ports, TcpFlags);
