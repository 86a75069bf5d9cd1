//! Hosts and blocks of addresses, in the one address space that samples use.

use std::fmt;
use std::net::Ipv6Addr;

use floodwatch_model::sample::Sample;
use ipnet::IpNet;

/// The bits before an IPv4 address that is mapped into IPv6.
const MAPPED_BITS: u8 = 96;
/// The lengths of the blocks in which carpets are sought, narrowest first. A carpet between two of them is found
/// in the wider.
const V4_BLOCKS: [u8; 3] = [MAPPED_BITS + 24, MAPPED_BITS + 20, MAPPED_BITS + 16];
const V6_BLOCKS: [u8; 3] = [64, 48, 32];

/// A prefix of [`Sample::destination`]. Its length counts from 0 to 128, so an IPv4 /24 has the length 120.
///
/// Prefixes sort by their first address, and a prefix comes just before all that it contains.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix {
    // Two words, since the alignment of a u128 would make the whole a third larger.
    high: u64,
    low: u64,
    length: u8,
}

impl Prefix {
    /// The prefix of that length around `address`.
    #[inline]
    pub fn new(address: u128, length: u8) -> Self {
        let first = address & !host_mask(length);
        Self { high: (first >> 64) as u64, low: first as u64, length }
    }

    #[inline]
    pub fn host(address: u128) -> Self {
        Self::new(address, 128)
    }

    #[inline]
    pub fn first(self) -> u128 {
        u128::from(self.high) << 64 | u128::from(self.low)
    }

    pub fn last(self) -> u128 {
        self.first() | host_mask(self.length)
    }

    /// The addresses just before and after it.
    pub fn beside(self) -> [u128; 2] {
        [self.first().wrapping_sub(1), self.last().wrapping_add(1)]
    }

    /// The other half of the prefix that is one bit wider.
    pub fn sibling(self) -> Self {
        Self::new(self.first() ^ 1 << (128 - self.length().max(1)), self.length())
    }

    #[inline]
    pub fn length(self) -> u8 {
        self.length
    }

    #[inline]
    pub fn is_host(self) -> bool {
        self.length == 128
    }

    #[inline]
    pub fn is_v4(self) -> bool {
        self.first() >> 32 == 0xffff
    }

    #[inline]
    pub fn has(self, address: u128) -> bool {
        address & !host_mask(self.length) == self.first()
    }

    pub fn contains(self, other: Self) -> bool {
        other.length >= self.length && self.has(other.first())
    }

    /// How many addresses it has.
    pub fn addresses(self) -> f64 {
        host_mask(self.length) as f64 + 1.0
    }

    /// The narrowest host or block that has all of it, if any has.
    pub fn narrowest_key(self, listed_length: u8) -> Option<Self> {
        let host = Self::host(self.first());
        [host].into_iter().chain(host.blocks(listed_length)).find(|key| key.contains(self))
    }

    /// The length of the widest blocks inside it, if it has any.
    #[inline]
    pub fn narrower_block_length(self) -> Option<u8> {
        let lengths = if self.is_v4() { V4_BLOCKS } else { V6_BLOCKS };
        lengths.into_iter().rfind(|&length| length > self.length)
    }

    /// The /24 of an address, or in IPv6 the /48.
    #[inline]
    pub fn narrow_block(address: u128) -> Self {
        Self::new(address, if Self::host(address).is_v4() { 120 } else { 48 })
    }

    /// The /16 in which it begins, or in IPv6 the /32.
    #[inline]
    pub fn widest_block(self) -> Self {
        let [.., length] = if self.is_v4() { V4_BLOCKS } else { V6_BLOCKS };
        Self::new(self.first(), length)
    }

    /// The blocks that are wider than it and contain it, narrowest first. None is wider than `listed_length`, the
    /// length of its longest listed prefix.
    #[inline]
    pub fn blocks(self, listed_length: u8) -> impl Iterator<Item = Self> {
        let mut narrower = self.length;
        let lengths = if self.is_v4() { V4_BLOCKS } else { V6_BLOCKS };
        lengths.into_iter().filter_map(move |length| {
            let length = length.max(listed_length);
            let is_wider = length < narrower;
            narrower = narrower.min(length);
            is_wider.then(|| Self::new(self.first(), length))
        })
    }
}

/// Those that lie in no other, sorted.
pub fn outermost(prefixes: impl IntoIterator<Item = Prefix>) -> Vec<Prefix> {
    let mut prefixes = Vec::from_iter(prefixes);
    prefixes.sort_unstable();
    prefixes.dedup_by(|inner, outer| outer.contains(*inner));
    prefixes
}

#[inline]
fn host_mask(length: u8) -> u128 {
    u128::MAX.checked_shr(length.into()).unwrap_or(0)
}

impl From<IpNet> for Prefix {
    fn from(net: IpNet) -> Self {
        Self::new(Sample::destination_of(net.addr()), 128 - net.max_prefix_len() + net.prefix_len())
    }
}

impl From<Prefix> for IpNet {
    fn from(prefix: Prefix) -> Self {
        let skipped = if prefix.is_v4() { MAPPED_BITS } else { 0 };
        Self::new_assert(Ipv6Addr::from_bits(prefix.first()).to_canonical(), prefix.length - skipped)
    }
}

impl fmt::Debug for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        IpNet::from(*self).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn prefix(text: &str) -> Prefix {
        text.parse::<IpNet>().unwrap().into()
    }

    #[test]
    fn blocks_stop_at_the_listed_prefix() {
        let blocks = |of, listed| format!("{:?}", Vec::from_iter(prefix(of).blocks(prefix(listed).length())));
        assert_eq!(blocks("10.1.2.3/32", "10.0.0.0/8"), "[10.1.2.0/24, 10.1.0.0/20, 10.1.0.0/16]");
        assert_eq!(blocks("10.1.2.3/32", "10.1.0.0/22"), "[10.1.2.0/24, 10.1.0.0/22]");
        assert_eq!(blocks("10.1.2.3/32", "10.1.2.3/32"), "[]");
        assert_eq!(blocks("2001:db8:1:2::/64", "::/0"), "[2001:db8:1::/48, 2001:db8::/32]");
    }
}
