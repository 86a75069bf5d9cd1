//! What a Flowspec rule (RFC 8955 and 8956) matches besides its destination, and what it does to those packets.

mod values;

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::values::{FlagTest, Ports, Protocol, RouteTarget, TcpFlags};
use crate::headers::{Fragment, Header};

/// A packet must pass every test that is set.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(default, deny_unknown_fields)]
pub struct Match {
    // This field leads, so that a vector's own rule sorts, and is sent, ahead of the rule for its fragments.
    /// Any fragment but the first.
    pub fragment: bool,
    /// `tcp`, `udp`, `icmp`, `gre` or a number.
    #[schema(value_type = Value)]
    pub protocol: Option<Protocol>,
    /// A number, or a range such as "1024-65535".
    #[schema(value_type = Value)]
    pub source_port: Option<Ports>,
    /// The IP packet has more bytes than this.
    pub longer_than: Option<u16>,
    /// `syn`, `syn-ack`, `ack`, `rst`, `odd`, or exactly some flags, such as `only-psh-ack` or `none`.
    #[schema(value_type = Option<String>)]
    pub tcp_flags: Option<TcpFlags>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub first_fragment: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Value)]
    pub destination_port: Option<Ports>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shorter_than: Option<u16>,
}

/// What a rule does to the packets that it matches. At most one field is set, and with none it discards them.
// Of two treatments, the lesser is the sterner.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(default, deny_unknown_fields)]
pub struct Treatment {
    /// Marks them with this DSCP.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mark: Option<u8>,
    /// Sends them to the VRF with this route target, such as "64500:100".
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub redirect: Option<RouteTarget>,
    /// Each router lets this much of them through.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rate_bps: Option<u64>,
}

/// A whole rule, but for its destination.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    #[serde(rename = "match")]
    pub filter: Match,
    #[serde(default)]
    pub then: Treatment,
}

impl Match {
    pub fn lengths(self) -> RangeInclusive<u16> {
        let shortest = self.longer_than.map_or(0, |bytes| bytes.saturating_add(1));
        shortest..=self.shorter_than.map_or(u16::MAX, |bytes| bytes.saturating_sub(1))
    }

    pub fn with_lengths(self, lengths: RangeInclusive<u16>) -> Self {
        Self {
            longer_than: lengths.start().checked_sub(1),
            shorter_than: lengths.end().checked_add(1),
            ..self
        }
    }

    /// A test of TCP flags fails if the export does not give them.
    pub fn matches(&self, header: &Header) -> bool {
        let has = |ports: Option<Ports>, port| {
            ports.is_none_or(|ports| header.has_ports() && ports.range().contains(&port))
        };
        let shortest = if header.length <= Header::PADDED_LENGTH { 0 } else { header.length };
        self.protocol.is_none_or(|own| own.number(header.destination) == header.protocol)
            && has(self.source_port, header.source_port)
            && has(self.destination_port, header.destination_port)
            && self.longer_than.is_none_or(|bytes| header.length > bytes)
            && self.shorter_than.is_none_or(|bytes| shortest < bytes)
            && (!self.fragment || header.fragment == Some(Fragment::Later))
            && (!self.first_fragment || header.fragment == Some(Fragment::First))
            && self.tcp_flags.is_none_or(|own| header.tcp_flags.is_some_and(|flags| own.matches(flags)))
    }

    pub fn check(&self) -> Result<(), &'static str> {
        let has_ports = self.source_port.or(self.destination_port).is_some();
        if self.lengths().is_empty() || self.longer_than == Some(u16::MAX) || self.shorter_than == Some(0) {
            Err("no packet has such a length")
        } else if has_ports && !matches!(self.protocol, None | Some(Protocol::Tcp | Protocol::Udp)) {
            Err("only tcp and udp have ports")
        } else if self.tcp_flags.is_some() && !matches!(self.protocol, None | Some(Protocol::Tcp)) {
            Err("only tcp has flags")
        } else if self.fragment && (has_ports || self.tcp_flags.is_some() || self.first_fragment) {
            Err("a later fragment has no ports or flags, and is not the first")
        } else {
            Ok(())
        }
    }
}

impl Treatment {
    pub fn check(&self) -> Result<(), &'static str> {
        // ExaBGP would silently send only the first.
        if [self.mark.is_some(), self.redirect.is_some(), self.rate_bps.is_some()]
            .into_iter()
            .filter(|&is_set| is_set)
            .count()
            > 1
        {
            return Err("a rule takes only one of rate_bps, redirect and mark");
        }
        // ExaBGP takes from 9,600 to 10^12 bytes a second.
        if self.rate_bps.is_some_and(|rate| !(100_000..=1_000_000_000_000).contains(&rate)) {
            return Err("rate_bps must be from 1e5 to 1e12");
        }
        if self.mark > Some(63) { Err("mark must be a DSCP from 0 to 63") } else { Ok(()) }
    }
}

impl fmt::Display for Match {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (shortest, longest) = self.lengths().into_inner();
        let length = match (self.longer_than, self.shorter_than) {
            (None, None) => None,
            (Some(bytes), None) => Some(format!("over {bytes} bytes")),
            (None, Some(bytes)) => Some(format!("under {bytes} bytes")),
            _ if shortest == longest => Some(format!("of {shortest} bytes")),
            _ => Some(format!("of {shortest}-{longest} bytes")),
        };
        let words = [
            Some(self.protocol.map_or("all".into(), |protocol| protocol.to_string())),
            self.tcp_flags.map(|flags| flags.to_string()),
            self.source_port.map(|ports| format!("from port {ports}")),
            self.destination_port.map(|ports| format!("to port {ports}")),
            self.fragment.then(|| "fragments".into()),
            self.first_fragment.then(|| "first fragments".into()),
            length,
        ];
        f.write_str(&Vec::from_iter(words.into_iter().flatten()).join(" "))
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let filter = self.filter;
        match self.then {
            Treatment { rate_bps: Some(rate), .. } => write!(f, "limit {filter} to {rate} bit/s"),
            Treatment { redirect: Some(target), .. } => write!(f, "redirect {filter} to {target}"),
            Treatment { mark: Some(dscp), .. } => write!(f, "mark {filter} with DSCP {dscp}"),
            _ => write!(f, "discard {filter}"),
        }
    }
}

/// For a rule inside a binary message, whose format can neither skip a field nor tell a number from a text.
pub mod as_json {
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(value).expect("it is plain data").serialize(to)
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn a_match_of_the_last_release_keeps_its_json() {
        let old = json!({"fragment": false, "protocol": "tcp", "source_port": 53, "longer_than": 1280, "tcp_flags": "syn-ack"});
        assert_eq!(json!(from_value::<Match>(old.clone()).unwrap()), old);
    }

    #[test]
    fn a_rule_with_every_part_is_read_written_and_told() {
        let filter = json!({"protocol": 6, "source_port": "1024-65535", "destination_port": "443",
            "tcp_flags": "only-psh-ack", "longer_than": 99, "shorter_than": 201});
        let rule: Rule = from_value(json!({"match": filter, "then": {"redirect": "64500:7"}})).unwrap();
        assert_eq!(from_value::<Rule>(json!(rule)).unwrap(), rule);
        let words = "redirect tcp only-psh-ack from port 1024-65535 to port 443 of 100-200 bytes to 64500:7";
        assert_eq!(rule.to_string(), words);
    }

    #[test]
    fn what_is_misspelt_or_matches_nothing_is_refused() {
        for filter in [
            json!({"port": 80}),
            json!({"protocol": 256}),
            json!({"source_port": "9-8"}),
            json!({"tcp_flags": "only-urg"}),
            json!({"protocol": "icmp", "destination_port": 80}),
            json!({"protocol": "udp", "tcp_flags": "syn"}),
            json!({"fragment": true, "source_port": 53}),
            json!({"longer_than": 100, "shorter_than": 101}),
        ] {
            assert!(!from_value::<Match>(filter.clone()).is_ok_and(|own| own.check().is_ok()), "{filter}");
        }
        assert!("70000:70000".parse::<RouteTarget>().is_err());
    }
}
