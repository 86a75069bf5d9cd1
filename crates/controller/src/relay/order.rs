//! What a controller sends to the relay, and which of it is too old to pass on.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use floodwatch_model::time::Epoch;
use ipnet::IpNet;

/// One line: `v1 EPOCH announce route PREFIX ATTRIBUTES`, or the same with `withdraw`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    /// Of the newest attack on the prefix that its sender knew of.
    pub epoch: Epoch,
    pub announce: bool,
    pub prefix: IpNet,
    pub attributes: String,
}

impl Order {
    pub fn for_exabgp(&self) -> String {
        let verb = if self.announce { "announce" } else { "withdraw" };
        format!("{verb} route {} {}", self.prefix, self.attributes)
    }
}

impl fmt::Display for Order {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v1 {} {}", self.epoch.0, self.for_exabgp())
    }
}

impl FromStr for Order {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> Result<Self> {
        let parse = || {
            let words: Vec<_> = line.splitn(6, ' ').collect();
            let ["v1", epoch, verb @ ("announce" | "withdraw"), "route", prefix, attributes] = words[..]
            else {
                return None;
            };
            let plain = |byte: u8| byte.is_ascii_alphanumeric() || b" -.:[]".contains(&byte);
            Some(Self {
                epoch: Epoch(epoch.parse().ok()?),
                announce: verb == "announce",
                prefix: prefix.parse().ok()?,
                attributes: attributes.bytes().all(plain).then(|| attributes.to_owned())?,
            })
        };
        parse().context("it sent no route that this version understands")
    }
}

/// For each route in force, the newest attack that it was announced for.
///
/// A withdrawal that names an older attack was decided before its sender had read of the newer one. That
/// sender, or any other that lives, withdraws the route again when the newer attack has ended.
#[derive(Debug, Default)]
pub struct Fence(BTreeMap<IpNet, Epoch>);

impl Fence {
    pub fn admits(&mut self, order: &Order) -> bool {
        let newer = self.0.get(&order.prefix).is_some_and(|&newest| newest > order.epoch);
        match (order.announce, newer) {
            (true, false) => _ = self.0.insert(order.prefix, order.epoch),
            (false, false) => _ = self.0.remove(&order.prefix),
            (_, true) => {}
        }
        order.announce || !newer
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
        let order: Order = VERSION_1.parse().unwrap();
        assert_eq!((order.epoch, order.announce), (Epoch(35_982_912_004), true));
        assert_eq!(order.to_string(), VERSION_1);
    }

    proptest! {
        #[test]
        fn whatever_is_sent_exabgp_gets_one_plain_route_or_nothing(
            at in 0..VERSION_1.len(),
            cut in 0..12_usize,
            text in "(?s)([ -~]|.){0,4}",
        ) {
            let mut line = VERSION_1.to_owned();
            line.replace_range(at..(at + cut).min(line.len()), &text);
            if let Ok(order) = line.parse::<Order>() {
                let sent = order.for_exabgp();
                prop_assert!(sent.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic() && byte != b';'));
                prop_assert_eq!(order.to_string().parse::<Order>().unwrap(), order);
            }
        }

        #[test]
        fn a_route_ends_only_with_a_withdrawal_as_new_as_its_announcements(
            orders in prop::collection::vec((any::<bool>(), 0..4_u64), 0..20),
        ) {
            let (mut fence, mut announced) = (Fence::default(), Vec::new());
            for (announce, epoch) in orders {
                let order = Order { announce, epoch: Epoch(epoch), ..VERSION_1.parse().unwrap() };
                let due = announce || announced.iter().all(|&earlier| earlier <= epoch);
                prop_assert_eq!(fence.admits(&order), due);
                if announce {
                    announced.push(epoch);
                } else if due {
                    announced.clear();
                }
            }
        }
    }
}
