//! The row that a search reads for each attack.

use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use floodwatch_record::Begin;
use ipnet::IpNet;

/// The end of an attack that is open.
pub const NEVER: u64 = (1 << 48) - 1;
const ADDRESS_BITS: u8 = 46;

/// An attack's begin, end, victim, and its labels: the victim's length, its region and its customer.
pub type Keys = [u64; 4];

pub fn of(region: &RegionName, begin: &Begin) -> Keys {
    let (address, length) = begin.victim.map_or((0, 0), leading_bits);
    let customer = begin.customer.as_deref().map_or(0, customer_hash);
    [begin.began.0.min(NEVER), NEVER, address, u64::from(length) << 40 | region_hash(region) << 24 | customer]
}

pub fn with_end([first, _, address, labels]: Keys, (began, ended): (Option<UnixMs>, UnixMs)) -> Keys {
    [began.map_or(first, |it| it.0.min(NEVER)), ended.0.min(NEVER), address, labels]
}

/// Two bits of family and then the address, with how many of those 48 bits are the prefix's.
pub fn leading_bits(net: IpNet) -> (u64, u8) {
    let (family, address) = match net {
        IpNet::V4(net) => (1, u64::from(net.addr().to_bits()) << (ADDRESS_BITS - 32)),
        IpNet::V6(net) => (2, (net.addr().to_bits() >> (128 - ADDRESS_BITS)) as u64),
    };
    (family << ADDRESS_BITS | address, 2 + net.prefix_len().min(ADDRESS_BITS))
}

/// Of two prefixes as [`leading_bits`] gives them. One of length 0 is no prefix.
pub fn overlap((a, a_length): (u64, u8), (b, b_length): (u64, u8)) -> bool {
    let shared = a_length.min(b_length);
    shared > 0 && (a ^ b) >> (48 - shared) == 0
}

pub fn region_hash(region: &RegionName) -> u64 {
    u64::from(crc32fast::hash(region.as_str().as_bytes())) & 0xffff
}

/// Only ASCII is folded, so that rows do not depend on a version of Unicode.
pub fn customer_hash(name: &str) -> u64 {
    u64::from(crc32fast::hash(name.to_ascii_lowercase().as_bytes())) & 0xff_ffff
}
