//! What a controller sends to the relay, and which of it is too old to pass on.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, Result};
use floodwatch_model::time::Epoch;
use ipnet::IpNet;

/// `v1 EPOCH [neighbor ADDRESS] announce WHAT ATTRIBUTES`, or the same with `withdraw`. A relay of 0.3, which runs
/// until ExaBGP restarts, understands a plain route with no neighbor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// Of the newest attack on the prefix that its sender knew of.
    pub epoch: Epoch,
    pub neighbor: Option<IpAddr>,
    pub announce: bool,
    /// `route PREFIX`, or `flow route destination PREFIX` and the rest of the match.
    pub what: String,
    pub attributes: String,
}

impl Line {
    pub fn for_exabgp(&self) -> String {
        let neighbor = self.neighbor.map(|address| format!("neighbor {address} ")).unwrap_or_default();
        let verb = if self.announce { "announce" } else { "withdraw" };
        format!("{neighbor}{verb} {} {}", self.what, self.attributes)
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v1 {} {}", self.epoch.0, self.for_exabgp())
    }
}

impl FromStr for Line {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_plain =
            text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b" -.:/[]=>&!".contains(&byte));
        let words: Vec<_> = text.split(' ').collect();
        let parse = || {
            let ["v1", epoch, rest @ ..] = &words[..] else { return None };
            let (neighbor, rest) = match rest {
                ["neighbor", address, rest @ ..] => (Some(address.parse().ok()?), rest),
                _ => (None, rest),
            };
            let [verb @ ("announce" | "withdraw"), rest @ ..] = rest else { return None };
            let (["route", prefix, ..] | ["flow", "route", "destination", prefix, ..]) = rest else {
                return None;
            };
            prefix.parse::<IpNet>().ok()?;
            let end = rest.iter().position(|word| ["next-hop", "discard", "rate-limit"].contains(word))?;
            let (epoch, announce) = (Epoch(epoch.parse().ok()?), *verb == "announce");
            Some(Self {
                epoch,
                neighbor,
                announce,
                what: rest[..end].join(" "),
                attributes: rest[end..].join(" "),
            })
        };
        parse().filter(|_| is_plain).context("it sent no route that this version understands")
    }
}

/// For each route in force, the newest attack that it was announced for.
///
/// A withdrawal that names an older attack was decided before its sender had read of the newer one. That
/// sender, or any other that lives, withdraws the route again when the newer attack has ended.
#[derive(Debug, Default)]
pub struct Fence(BTreeMap<(Option<IpAddr>, String), Epoch>);

impl Fence {
    pub fn admits(&mut self, line: &Line) -> bool {
        let key = (line.neighbor, line.what.clone());
        let newer = self.0.get(&key).is_some_and(|&newest| newest > line.epoch);
        match (line.announce, newer) {
            (true, false) => _ = self.0.insert(key, line.epoch),
            (false, false) => _ = self.0.remove(&key),
            (_, true) => {}
        }
        line.announce || !newer
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const VERSION_1: &str =
        "v1 35982912004 announce route 2001:db8:7::/48 next-hop 2001:db8::66 community [ 1:2 ]";

    #[test]
    fn reads_and_writes_version_1() {
        let line: Line = VERSION_1.parse().unwrap();
        assert_eq!((line.epoch, line.announce), (Epoch(35_982_912_004), true));
        assert_eq!(line.to_string(), VERSION_1);
    }

    #[test]
    fn each_neighbor_and_each_rule_is_fenced_by_itself() {
        let rule = "flow route destination 203.0.113.7/32 protocol 17 source-port =123 packet-length >300";
        let mut fence = Fence::default();
        for (text, is_admitted) in [
            (format!("v1 9 neighbor 192.0.2.1 announce {rule} rate-limit 125000 community [ 1:2 ]"), true),
            (format!("v1 8 neighbor 192.0.2.1 withdraw {rule} discard"), false),
            (format!("v1 8 neighbor 192.0.2.9 withdraw {rule} discard"), true),
            (
                "v1 8 neighbor 192.0.2.1 withdraw flow route destination 203.0.113.7/32 protocol 6 discard"
                    .into(),
                true,
            ),
        ] {
            let line: Line = text.parse().unwrap();
            assert_eq!((line.to_string(), fence.admits(&line)), (text, is_admitted));
        }
    }

    proptest! {
        #[test]
        fn whatever_is_sent_exabgp_gets_one_plain_route_or_nothing(
            at in 0..VERSION_1.len(),
            cut in 0..12_usize,
            text in "(?s)([ -~]|.){0,4}",
        ) {
            let mut text_sent = VERSION_1.to_owned();
            text_sent.replace_range(at..(at + cut).min(VERSION_1.len()), &text);
            if let Ok(line) = text_sent.parse::<Line>() {
                let sent = line.for_exabgp();
                prop_assert!(sent.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic() && byte != b';'));
                prop_assert_eq!(line.to_string().parse::<Line>().unwrap(), line);
            }
        }

        #[test]
        fn a_route_ends_only_with_a_withdrawal_as_new_as_its_announcements(
            lines in prop::collection::vec((any::<bool>(), 0..4_u64), 0..20),
        ) {
            let (mut fence, mut announced) = (Fence::default(), Vec::new());
            for (announce, epoch) in lines {
                let line = Line { announce, epoch: Epoch(epoch), ..VERSION_1.parse().unwrap() };
                let due = announce || announced.iter().all(|&earlier| earlier <= epoch);
                prop_assert_eq!(fence.admits(&line), due);
                if announce {
                    announced.push(epoch);
                } else if due {
                    announced.clear();
                }
            }
        }
    }
}
