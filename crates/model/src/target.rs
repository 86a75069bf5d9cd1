//! A destination prefix in eight bytes, as counters and reports hold it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZeroU64;

use ipnet::IpNet;

const V6: u64 = 0x80;
const LEN: u64 = 0x7f;

/// The prefix's bits from the top, and its family and length in the lowest byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Target(NonZeroU64);

impl Target {
    pub const V4_LEN: u8 = 24;
    pub const V6_LEN: u8 = 48;

    /// The /24 or /48 that holds `address`.
    pub fn of(address: IpAddr) -> Self {
        match address {
            IpAddr::V4(v4) => Self::masked(u64::from(v4.to_bits()) << 32, 0, Self::V4_LEN),
            IpAddr::V6(v6) => Self::masked((v6.to_bits() >> 64) as u64, V6, Self::V6_LEN),
        }
    }

    /// The enclosing prefix that is `bits` shorter, but never shorter than /1.
    pub fn widened(self, bits: u8) -> Self {
        Self::masked(self.to_bits(), self.to_bits() & V6, self.prefix_len().saturating_sub(bits).max(1))
    }

    /// The next wider prefix that is counted: /24, /20, /16 in IPv4, and /48, /40, /32 in IPv6.
    pub fn parent(self) -> Option<Self> {
        let (step, widest) = self.step_and_widest();
        (self.prefix_len() > widest).then(|| self.widened(step))
    }

    /// The number of the prefix one step narrower that holds `inner`; None unless that is strictly inside.
    pub fn child_holding(self, inner: Self) -> Option<u8> {
        let (len, (step, _)) = (self.prefix_len(), self.step_and_widest());
        let differs = (self.to_bits() ^ inner.to_bits()) & (!(u64::MAX >> len) | V6) != 0;
        (!differs && inner.prefix_len() > len).then(|| (inner.to_bits() << len >> (64 - step)) as u8)
    }

    fn step_and_widest(self) -> (u8, u8) {
        if self.to_bits() & V6 == 0 { (4, 16) } else { (8, 32) }
    }

    /// Whether it is wider than what `of` gives.
    pub fn is_wide(self) -> bool {
        self.prefix_len() < if self.to_bits() & V6 == 0 { Self::V4_LEN } else { Self::V6_LEN }
    }

    pub fn prefix_len(self) -> u8 {
        (self.to_bits() & LEN) as u8
    }

    /// Never zero.
    pub fn to_bits(self) -> u64 {
        self.0.get()
    }

    /// Refuses anything that `of` and `widened` cannot make, so each prefix has one spelling.
    pub fn from_bits(bits: u64) -> Option<Self> {
        let longest = if bits & V6 == 0 { Self::V4_LEN } else { Self::V6_LEN };
        let target = Self(NonZeroU64::new(bits)?);
        ((1..=longest).contains(&target.prefix_len()) && target.widened(0) == target).then_some(target)
    }

    fn masked(address: u64, family: u64, len: u8) -> Self {
        let bits = address & !(u64::MAX >> len) | family | u64::from(len);
        Self(NonZeroU64::new(bits).expect("no prefix is shorter than /1"))
    }
}

impl From<Target> for IpNet {
    fn from(target: Target) -> Self {
        let bits = target.to_bits() & !(V6 | LEN);
        let address = match target.to_bits() & V6 {
            0 => IpAddr::V4(Ipv4Addr::from_bits((bits >> 32) as u32)),
            _ => IpAddr::V6(Ipv6Addr::from_bits(u128::from(bits) << 64)),
        };
        IpNet::new_assert(address, target.prefix_len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(address: &str) -> Target {
        Target::of(address.parse().unwrap())
    }

    #[test]
    fn names_the_enclosing_prefix() {
        assert_eq!(IpNet::from(of("203.0.113.77")).to_string(), "203.0.113.0/24");
        assert_eq!(IpNet::from(of("203.0.113.77").widened(4)).to_string(), "203.0.112.0/20");
        assert_eq!(IpNet::from(of("2001:db8:7:1::9")).to_string(), "2001:db8:7::/48");
    }

    #[test]
    fn refuses_a_default_route_and_stray_bits() {
        let bits = of("203.0.113.77").to_bits();
        assert_eq!(Target::from_bits(bits), Some(of("203.0.113.1")));
        for bad in [0, V6, bits | 1 << 20, bits + 1, u64::MAX] {
            assert_eq!(Target::from_bits(bad), None);
        }
    }
}
