//! A rule in words. The API, the commands and the ledger all spell it so, and so no wording may ever change.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Match, Ports, Protocol, Rule};
use crate::groups::prefix_or_address;

const EXAMPLE: &str = "write a rule as it is listed, such as \"discard udp from port 123 over 300 bytes\"";

impl fmt::Display for Match {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lengths = self.lengths().map(|lengths| match (self.longer_than, self.shorter_than) {
            (Some(bytes), None) => format!("over {bytes} bytes"),
            (None, Some(bytes)) => format!("under {bytes} bytes"),
            _ => format!("of {} bytes", Ports { first: *lengths.start(), last: *lengths.end() }),
        });
        let words = [
            Some(self.protocol.map_or("all".into(), |protocol| protocol.to_string())),
            self.tcp_flags.map(|flags| flags.to_string()),
            self.icmp_type.map(|number| format!("type {number}")),
            self.source.map(|prefix| format!("from {prefix}")),
            self.source_port.map(|ports| format!("from port {ports}")),
            self.destination_port.map(|ports| format!("to port {ports}")),
            self.fragment.then(|| "fragments".into()),
            self.first_fragment.then(|| "first fragments".into()),
            lengths,
        ];
        f.write_str(&Vec::from_iter(words.into_iter().flatten()).join(" "))
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.rate_bps {
            Some(rate) => write!(f, "limit {} to {rate} bit/s", self.filter),
            None => write!(f, "discard {}", self.filter),
        }
    }
}

impl FromStr for Rule {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match &Vec::from_iter(text.split_whitespace())[..] {
            ["discard", tests @ ..] => Ok(Self { filter: read_match(tests)?, rate_bps: None }),
            ["limit", tests @ .., "to", rate, "bit/s"] => {
                Ok(Self { filter: read_match(tests)?, rate_bps: Some(number(rate)?) })
            }
            _ => Err(EXAMPLE),
        }
    }
}

impl Serialize for Rule {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Rule {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}

fn read_match(words: &[&str]) -> Result<Match, &'static str> {
    let (protocol, mut words) = words.split_first().ok_or(EXAMPLE)?;
    let protocol = (*protocol != "all").then(|| Protocol::from_str(protocol)).transpose()?;
    let mut filter = Match { protocol, ..Match::default() };
    while !words.is_empty() {
        words = match words {
            ["type", own, rest @ ..] => set(&mut filter.icmp_type, number(own)?).map(|()| rest)?,
            ["from", "port", ports, rest @ ..] => {
                set(&mut filter.source_port, ports.parse()?).map(|()| rest)?
            }
            ["to", "port", ports, rest @ ..] => {
                set(&mut filter.destination_port, ports.parse()?).map(|()| rest)?
            }
            ["from", prefix, rest @ ..] => {
                set(&mut filter.source, prefix_or_address(prefix).ok_or(EXAMPLE)?).map(|()| rest)?
            }
            ["over", own, "bytes", rest @ ..] => set(&mut filter.longer_than, number(own)?).map(|()| rest)?,
            ["under", own, "bytes", rest @ ..] => {
                set(&mut filter.shorter_than, number(own)?).map(|()| rest)?
            }
            ["of", lengths, "bytes", rest @ ..] => {
                let Ports { first, last } = lengths.parse()?;
                first.checked_sub(1).map(|bytes| set(&mut filter.longer_than, bytes)).transpose()?;
                last.checked_add(1).map(|bytes| set(&mut filter.shorter_than, bytes)).transpose()?;
                rest
            }
            ["fragments", rest @ ..] => {
                filter.fragment = true;
                rest
            }
            ["first", "fragments", rest @ ..] => {
                filter.first_fragment = true;
                rest
            }
            [flags, rest @ ..] => {
                set(&mut filter.tcp_flags, flags.parse().or(Err(EXAMPLE))?).map(|()| rest)?
            }
            [] => words,
        };
    }
    filter.check().map(|()| filter)
}

fn number<T: FromStr>(word: &str) -> Result<T, &'static str> {
    word.parse().or(Err("a number of the rule is not whole, or is too large"))
}

fn set<T>(test: &mut Option<T>, value: T) -> Result<(), &'static str> {
    test.replace(value).map_or(Ok(()), |_| Err("the rule has two tests of one kind"))
}

#[cfg(test)]
mod tests {
    use proptest::option::weighted;
    use proptest::prelude::*;

    use super::super::TcpFlags;
    use super::*;

    #[test]
    fn the_words_never_change() {
        for words in [
            "discard udp from port 123 over 300 bytes",
            "limit udp fragments over 900 bytes to 1000000 bit/s",
            "discard udp first fragments",
            "discard tcp syn-ack",
            "discard gre",
            "limit tcp only-psh-ack from 192.0.2.0/24 from port 1024-65535 to port 443 of 100-200 bytes to 8 bit/s",
            "discard icmp type 128 from 2001:db8::/32 under 100 bytes",
            "discard 50 of 1322 bytes",
            "discard all to port 0",
        ] {
            assert_eq!(words.parse::<Rule>().unwrap().to_string(), words);
        }
    }

    #[test]
    fn what_is_misspelt_or_matches_nothing_is_refused() {
        for tests in [
            "",
            "256",
            "udp port 80",
            "udp from port 9-8",
            "udp from port 1 from port 2",
            "udp syn",
            "udp type 8",
            "icmp to port 80",
            "udp from port 53 fragments",
            "udp over 100 bytes under 101 bytes",
            "udp from 192.0.2.1/24",
            "udp to 5 bit/s",
        ] {
            assert!(format!("discard {tests}").parse::<Rule>().is_err(), "{tests}");
        }
    }

    fn any_match() -> impl Strategy<Value = Match> {
        let ports = || any::<[u16; 2]>().prop_map(|[a, b]| Ports { first: a.min(b), last: a.max(b) });
        let protocol = prop_oneof![Just(1), Just(6), Just(17), any::<u8>()]
            .prop_map(|number| Protocol::from(number).to([192, 0, 2, 1].into()));
        let flags =
            prop_oneof![Just(TcpFlags::Syn), Just(TcpFlags::Odd), (0..32_u8).prop_map(TcpFlags::Only)];
        let source = (any::<std::net::IpAddr>(), 0..=32_u8)
            .prop_map(|(address, length)| ipnet::IpNet::new_assert(address, length).trunc());
        let headers = (weighted(0.9, protocol), weighted(0.2, flags), weighted(0.2, any::<u8>()));
        let ends = (weighted(0.2, source), weighted(0.3, ports()), weighted(0.3, ports()));
        let sizes = (any::<[Option<u16>; 2]>(), 0..8);
        (headers, ends, sizes).prop_map(|(headers, ends, ([longer_than, shorter_than], piece))| Match {
            protocol: headers.0,
            tcp_flags: headers.1,
            icmp_type: headers.2,
            source: ends.0,
            source_port: ends.1,
            destination_port: ends.2,
            longer_than,
            shorter_than,
            fragment: piece == 0,
            first_fragment: piece == 1,
        })
    }

    proptest! {
        #[test]
        fn each_rule_is_read_back_from_its_words_and_its_json(
            filter in any_match().prop_filter("it matches nothing", |own| own.check().is_ok()),
            rate_bps: Option<u64>,
        ) {
            let rule = Rule { filter, rate_bps };
            prop_assert_eq!(rule.to_string().parse(), Ok(rule));
            prop_assert_eq!(serde_json::from_value::<Match>(serde_json::json!(filter)).unwrap(), filter);
        }
    }
}
