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
    #[inline]
    pub fn widened(self, bits: u8) -> Self {
        Self::masked(self.to_bits(), self.to_bits() & V6, self.prefix_len().saturating_sub(bits).max(1))
    }

    /// The narrowest prefix that holds `prefix`, but never shorter than /1.
    pub fn around(prefix: IpNet) -> Self {
        let narrow = Self::of(prefix.addr());
        narrow.widened(narrow.prefix_len().saturating_sub(prefix.prefix_len()))
    }

    /// One of the /24s or /48s inside. `number` wraps around.
    #[inline]
    pub fn nth(self, number: u64) -> Self {
        let (bits, len) = (self.to_bits(), self.narrowest_len());
        let inside = number << (64 - len) & u64::MAX >> self.prefix_len();
        Self::masked(bits | inside, bits & V6, len)
    }

    #[inline]
    pub fn contains(self, inner: Self) -> bool {
        inner.prefix_len().checked_sub(self.prefix_len()).is_some_and(|bits| inner.widened(bits) == self)
    }

    /// The narrowest prefix that holds both; None if they differ in family or in their first bit.
    #[inline]
    pub fn shared_with(self, other: Self) -> Option<Self> {
        let alike = (self.to_bits() ^ other.to_bits()).leading_zeros() as u8;
        let shared = self.widened(self.prefix_len().saturating_sub(alike.min(other.prefix_len())));
        shared.contains(other).then_some(shared)
    }

    #[inline]
    pub fn is_v6(self) -> bool {
        self.to_bits() & V6 != 0
    }

    #[inline]
    fn narrowest_len(self) -> u8 {
        if self.is_v6() { Self::V6_LEN } else { Self::V4_LEN }
    }

    /// How many bits shorter it is than what `of` gives.
    pub fn width(self) -> u8 {
        self.narrowest_len() - self.prefix_len()
    }

    pub fn is_wide(self) -> bool {
        self.width() > 0
    }

    pub fn prefix_len(self) -> u8 {
        (self.to_bits() & LEN) as u8
    }

    /// Never zero.
    pub fn to_bits(self) -> u64 {
        self.0.get()
    }

    /// Refuses anything that `of` and `widened` cannot make, so each prefix has one spelling.
    #[inline]
    pub fn from_bits(bits: u64) -> Option<Self> {
        let longest = if bits & V6 == 0 { Self::V4_LEN } else { Self::V6_LEN };
        let target = Self(NonZeroU64::new(bits)?);
        ((1..=longest).contains(&target.prefix_len()) && target.widened(0) == target).then_some(target)
    }

    #[inline]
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
    fn relates_prefixes_within_one_family() {
        let wide = Target::around("203.0.112.0/20".parse().unwrap());
        assert_eq!(wide.nth(17), of("203.0.113.0"));
        assert_eq!(wide.nth(1).shared_with(wide.nth(8)), Some(wide));
        assert!(wide.contains(wide.nth(3)) && !wide.nth(0).contains(wide));
        assert_eq!(of("32.1.13.0").shared_with(of("2001:d00::")), None);
        assert_eq!(of("1.0.0.0").shared_with(of("129.0.0.0")), None);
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
