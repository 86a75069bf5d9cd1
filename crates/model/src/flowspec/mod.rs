//! A Flowspec rule (RFC 8955 and 8956), but for its destination, and which rules stop which vectors.

mod cover;
mod reach;
mod values;
mod words;

use std::ops::RangeInclusive;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

pub use self::cover::{
    Cover, LONGEST_DNS, LONGEST_LATER_FRAGMENT, LONGEST_NTP, bare_syns, cover, has_fixed_lengths, is_spare,
};
pub use self::reach::packets_of;
pub use self::values::{FlagTest, Ports, Protocol, TcpFlags};

/// A packet must pass every test that is set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Match {
    /// Any fragment but the first. This field leads, so that a vector's own rule sorts, and is sent, ahead of the
    /// rule for its fragments.
    pub fragment: bool,
    pub protocol: Option<Protocol>,
    pub source_port: Option<Ports>,
    /// The IP packet has more bytes than this.
    pub longer_than: Option<u16>,
    pub tcp_flags: Option<TcpFlags>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub first_fragment: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub destination_port: Option<Ports>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shorter_than: Option<u16>,
    /// It has the family of the rule's destination.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<IpNet>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub icmp_type: Option<u8>,
}

/// It is written and read as words, such as `limit udp from port 53 over 1280 bytes to 1000000 bit/s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rule {
    pub filter: Match,
    /// What each router lets through. With none it discards.
    pub rate_bps: Option<u64>,
}

impl Rule {
    /// ExaBGP takes from 9,600 to 10^12 bytes a second.
    pub const RATES_BPS: RangeInclusive<f64> = 1e5..=1e12;

    /// Its one form for that destination, in which ICMP's number is `icmp`.
    pub fn to(self, destination: IpNet) -> Self {
        let protocol = self.filter.protocol.map(|own| own.to(destination.addr()));
        Self { filter: Match { protocol, ..self.filter }, ..self }
    }

    /// Refuses a rule that routers cannot be given for that destination.
    pub fn check(self, destination: IpNet) -> Result<(), &'static str> {
        if self.rate_bps.is_some_and(|rate| !Self::RATES_BPS.contains(&(rate as f64))) {
            Err("the rate must be from 1e5 to 1e12 bit/s")
        } else if self.filter.source.is_some_and(|it| it.addr().is_ipv4() != destination.addr().is_ipv4()) {
            Err("the source and the prefix must both be IPv4, or both IPv6")
        } else if self.filter.icmp_type.is_some()
            && self.to(destination).filter.protocol != Some(Protocol::Icmp)
        {
            Err("only icmp has a type, and that is protocol 1 in IPv4 and 58 in IPv6")
        } else {
            self.filter.check()
        }
    }
}

impl Match {
    /// Of the IP packet, in bytes. None if any will do.
    pub fn lengths(self) -> Option<RangeInclusive<u16>> {
        let shortest = self.longer_than.map_or(0, |bytes| bytes.saturating_add(1));
        let longest = self.shorter_than.map_or(u16::MAX, |bytes| bytes.saturating_sub(1));
        self.longer_than.or(self.shorter_than).map(|_| shortest..=longest)
    }

    pub fn with_lengths(self, lengths: RangeInclusive<u16>) -> Self {
        Self {
            longer_than: lengths.start().checked_sub(1),
            shorter_than: lengths.end().checked_add(1),
            ..self
        }
    }

    /// Refuses a match that no packet can pass.
    pub fn check(self) -> Result<(), &'static str> {
        let has_ports = self.source_port.or(self.destination_port).is_some();
        // An IP header alone has 20 bytes.
        let is_empty = self.lengths().is_some_and(|lengths| lengths.is_empty() || *lengths.end() < 20);
        if is_empty || self.longer_than == Some(u16::MAX) {
            Err("no packet has such a length")
        } else if has_ports && !matches!(self.protocol, None | Some(Protocol::Tcp | Protocol::Udp)) {
            Err("only tcp and udp have ports")
        } else if self.tcp_flags.is_some() && self.protocol != Some(Protocol::Tcp) {
            Err("only tcp has flags")
        } else if self.icmp_type.is_some() && !self.protocol.is_some_and(Protocol::may_be_icmp) {
            Err("only icmp has a type")
        } else if self.fragment
            && (has_ports || self.tcp_flags.is_some() || self.icmp_type.is_some() || self.first_fragment)
        {
            Err("a later fragment has no ports, flags or type, and is not the first")
        } else if self.source.is_some_and(|source| source != source.trunc()) {
            Err("the source has host bits")
        } else {
            Ok(())
        }
    }
}

#[test]
fn a_match_of_0_7_0_keeps_its_json() {
    let old = serde_json::json!({"fragment": false, "protocol": "tcp", "source_port": 53, "longer_than": 1280,
        "tcp_flags": "syn-ack"});
    assert_eq!(serde_json::json!(Match::deserialize(&old).unwrap()), old);
}

#[test]
fn a_protocols_number_is_announced_as_given_and_is_icmp_only_in_its_own_family() {
    for (prefix, icmp) in [("192.0.2.0/24", 1), ("2001:db8::/48", 58)] {
        let prefix: IpNet = prefix.parse().unwrap();
        for number in 0..=u8::MAX {
            let protocol =
                format!("discard {number}").parse::<Rule>().unwrap().to(prefix).filter.protocol.unwrap();
            assert_eq!(
                (protocol.number(prefix.addr()), protocol == Protocol::Icmp),
                (number, number == icmp)
            );
            let typed = format!("discard {number} type 8").parse::<Rule>();
            assert_eq!(typed.is_ok_and(|rule| rule.check(prefix).is_ok()), number == icmp);
        }
    }
}
