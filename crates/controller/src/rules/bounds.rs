//! The addresses that the controller may touch, whatever an attack or an order says.

use ipnet::IpNet;

use super::prefix_map::{PrefixMap, halves, overlaps, widened};

/// A prefix length for each family.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lengths {
    pub v4: u8,
    pub v6: u8,
}

impl Lengths {
    pub const HOST: Self = Self { v4: 32, v6: 128 };
    /// The longest prefixes that every network accepts.
    pub const ROUTABLE: Self = Self { v4: 24, v6: 48 };

    pub fn of(self, net: IpNet) -> u8 {
        if net.addr().is_ipv4() { self.v4 } else { self.v6 }
    }
}

#[derive(Clone, Debug)]
pub struct Bounds {
    listed: PrefixMap<()>,
    /// The same addresses, with neighbours joined.
    allowed: PrefixMap<()>,
    never: PrefixMap<()>,
    shortest: Lengths,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("it is shorter than the rules permit")]
    TooShort,
    #[error("it is outside the allow list")]
    NotAllowed,
    #[error("it is on the never list")]
    Never,
}

impl Bounds {
    pub fn new(allow: Vec<IpNet>, never: Vec<IpNet>, shortest: Lengths) -> Self {
        let (allowed, never) = (IpNet::aggregate(&allow), IpNet::aggregate(&never));
        let set = PrefixMap::from_iter;
        Self { listed: set(allow), allowed: set(allowed), never: set(never), shortest }
    }

    pub fn allowed(&self) -> impl Iterator<Item = IpNet> {
        self.allowed.prefixes()
    }

    /// Whether just that prefix may be announced.
    pub fn permits(&self, net: IpNet) -> bool {
        net.prefix_len() >= self.shortest.of(net)
            && self.allowed.covers(net)
            && self.never.overlapping(net).next().is_none()
    }

    /// The prefixes to announce for `victim`. It is widened to `lengths` as far as the lists permit, and every
    /// prefix overlaps it. Its length is checked before it is cut, or a default route would turn into every
    /// prefix that the network owns.
    pub fn prefixes(&self, victim: IpNet, lengths: Lengths) -> Result<Vec<IpNet>, Refusal> {
        if victim.prefix_len() < self.shortest.of(victim) {
            return Err(Refusal::TooShort);
        }
        let (victim, wide) = (victim.trunc(), widened(victim, lengths.of(victim)));
        let mut pieces = match self.listed.around(victim).next() {
            _ if self.allowed.covers(wide) => vec![wide],
            Some((&listed, ())) => vec![listed],
            None if self.allowed.covers(victim) => vec![victim],
            None => self.allowed.inside(victim).collect(),
        };
        if pieces.is_empty() {
            return Err(Refusal::NotAllowed);
        }
        let mut prefixes = Vec::new();
        while let Some(piece) = pieces.pop() {
            if !overlaps(piece, victim) || self.never.covers(piece) {
                continue;
            }
            match self.never.inside(piece).next() {
                Some(_) => pieces.extend(halves(piece)),
                None => prefixes.push(piece),
            }
        }
        if prefixes.is_empty() { Err(Refusal::Never) } else { Ok(prefixes) }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use proptest::prelude::*;

    use super::*;

    fn net() -> impl Strategy<Value = IpNet> {
        (0..1_024_u32, 21..=32_u8).prop_map(|(host, length)| widened(IpNet::from(address(host)), length))
    }

    fn address(host: u32) -> std::net::IpAddr {
        Ipv4Addr::from_bits(0x0a00_0000 + host).into()
    }

    proptest! {
        #[test]
        fn covers_all_of_the_victim_that_it_may_and_nothing_that_it_may_not(
            allow in prop::collection::vec(net(), 0..6),
            never in prop::collection::vec(net(), 0..3),
            victim in net(),
            length in 22..=32_u8,
        ) {
            let bounds = Bounds::new(allow.clone(), never.clone(), Lengths { v4: 8, v6: 16 });
            let prefixes = bounds.prefixes(victim, Lengths { v4: length, v6: 48 }).unwrap_or_default();
            prop_assert!(prefixes.iter().all(|&prefix| overlaps(prefix, victim)));
            for host in (0..2_048).map(address) {
                let holds = |list: &[IpNet]| list.iter().any(|net| net.contains(&host));
                let may = holds(&allow) && !holds(&never);
                prop_assert!(!holds(&prefixes) || (may && widened(victim, length).contains(&host)));
                prop_assert!(holds(&prefixes) || !(may && victim.contains(&host)));
            }
        }
    }
}
