//! A verdict's targets. Each verdict of a busy region repeats up to 256, so they are front-coded:
//! a sorted /24 takes two or three bytes.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Added to an IPv6 prefix's length.
const V6: u8 = 64;
/// A prefix's head byte counts the bytes that it shares with the last, above those that follow.
const REST_BITS: u32 = 5;
const MOST_SHARED: usize = (u8::MAX >> REST_BITS) as usize;

/// The length, and then the address.
type Spelling = [u8; 17];

/// The /24 or /48 that holds a victim, or the victim if it is wider.
pub fn target_of(victim: IpNet) -> IpNet {
    let longest = if victim.addr().is_ipv4() { 24 } else { 48 };
    IpNet::new_assert(victim.addr(), victim.prefix_len().min(longest)).trunc()
}

pub(crate) fn serialize<S: Serializer>(targets: &[IpNet], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut bytes, mut last) = (Vec::with_capacity(3 * targets.len()), Spelling::default());
    for own in targets.iter().map(spell) {
        let len = own.iter().rposition(|&byte| byte != 0).map_or(0, |place| place + 1);
        let shared = own[..len.min(MOST_SHARED)].iter().zip(last).take_while(|(a, b)| *a == b).count();
        bytes.push((shared << REST_BITS | (len - shared)) as u8);
        bytes.extend(&own[shared..len]);
        last = own;
    }
    bytes.serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<IpNet>, D::Error> {
    read(&Vec::<u8>::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("not a list of prefixes"))
}

fn read(mut bytes: &[u8]) -> Option<Vec<IpNet>> {
    let (mut targets, mut own) = (Vec::new(), Spelling::default());
    while let Some(&head) = bytes.split_off_first() {
        let (shared, rest) = (usize::from(head >> REST_BITS), usize::from(head % (1 << REST_BITS)));
        own[shared..].fill(0);
        own.get_mut(shared..shared + rest)?.copy_from_slice(bytes.split_off(..rest)?);
        let [len, address @ ..] = own;
        targets.push(match len.checked_sub(V6) {
            Some(len) => IpNet::new(Ipv6Addr::from(address).into(), len).ok()?,
            None => IpNet::new(Ipv4Addr::from(*address.first_chunk::<4>()?).into(), len).ok()?,
        });
    }
    Some(targets)
}

fn spell(net: &IpNet) -> Spelling {
    let mut own = Spelling::default();
    own[0] = net.prefix_len();
    match net.addr() {
        IpAddr::V4(v4) => own[1..5].copy_from_slice(&v4.octets()),
        IpAddr::V6(v6) => {
            own[0] += V6;
            own[1..].copy_from_slice(&v6.octets());
        }
    }
    own
}
