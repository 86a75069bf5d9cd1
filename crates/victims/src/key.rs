//! Hosts and blocks of addresses, as the tracker looks them up.

use std::hash::{Hash, Hasher};
use std::net::Ipv6Addr;

use floodwatch_judge::victims::carpet::block_lengths;
use floodwatch_model::sample::Sample;
use ipnet::{IpNet, Ipv4Net, Ipv6Net};

/// The bits before an IPv4 address that is mapped into IPv6.
const MAPPED: u8 = 96;

/// A prefix of [`Sample::destination`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    high: u64,
    low: u64,
    length: u8,
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.high ^ u64::from(self.length));
        state.write_u64(self.low);
    }
}

impl Key {
    #[inline]
    pub fn new(address: u128, length: u8) -> Self {
        let address = address & !u128::MAX.checked_shr(length.into()).unwrap_or(0);
        Self { high: (address >> 64) as u64, low: address as u64, length }
    }

    #[inline]
    pub fn host(address: u128) -> Self {
        Self { high: (address >> 64) as u64, low: address as u64, length: 128 }
    }

    pub fn of(net: IpNet) -> Self {
        Self::new(Sample::destination_of(net.addr()), 128 - net.max_prefix_len() + net.prefix_len())
    }

    pub fn net(self) -> IpNet {
        let address = Ipv6Addr::from_bits(self.first());
        match address.to_ipv4_mapped() {
            Some(v4) if self.length >= MAPPED => Ipv4Net::new_assert(v4, self.length - MAPPED).into(),
            _ => Ipv6Net::new_assert(address, self.length).into(),
        }
    }

    pub fn first(self) -> u128 {
        u128::from(self.high) << 64 | u128::from(self.low)
    }

    pub fn last(self) -> u128 {
        self.first() | u128::MAX.checked_shr(self.length.into()).unwrap_or(0)
    }

    pub fn contains(self, other: Self) -> bool {
        other.length >= self.length && Self::new(other.first(), self.length) == self
    }

    pub fn length(self) -> u8 {
        self.length
    }

    fn is_v4(self) -> bool {
        self.high == 0 && self.low >> 32 == 0xffff
    }

    pub fn is_host(self) -> bool {
        self.length == 128
    }

    /// The 16 bits of `address` that follow this prefix, or in one IPv6 network a digest of the rest.
    #[inline]
    pub fn host_bits(self, address: u128) -> u16 {
        if self.length >= 64 && !self.is_v4() {
            return ((address as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16;
        }
        (address.checked_shl(self.length.into()).unwrap_or(0) >> 112) as u16
    }

    /// The blocks around it, narrowest first. None is wider than `listed`, its longest listed prefix.
    #[inline]
    pub fn blocks(self, listed: u8) -> impl Iterator<Item = Self> {
        let (family, offset) =
            if self.is_v4() { (Ipv4Net::default().into(), MAPPED) } else { (Ipv6Net::default().into(), 0) };
        let mut narrower = self.length;
        block_lengths(family).iter().filter_map(move |length| {
            let length = (length + offset).max(listed);
            (length < narrower).then(|| {
                narrower = length;
                Self::new(self.first(), length)
            })
        })
    }

    /// Two folded multiplications, as in wyhash.
    #[inline]
    pub fn digest(self, seed: u64) -> u64 {
        let fold = |a: u64, b: u64| {
            let product = u128::from(a) * u128::from(b);
            product as u64 ^ (product >> 64) as u64
        };
        let address = fold(
            self.high ^ seed ^ 0x2d35_8dcc_aa6c_78a5,
            self.low ^ seed.rotate_left(32) ^ 0x8bb8_4b93_962e_acc9,
        );
        fold(address ^ u64::from(self.length), 0x4b33_a62e_d433_d4a3)
    }
}
