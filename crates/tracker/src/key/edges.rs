//! A flooded range can cross the edge of a /16, or of a /32 in IPv6. No key has both of its sides, and nor need a shard.
//!
//! So a side that has half of its limit tells the other, which then needs only half of its own. A carpet on many /16s
//! is a row of such sides. Scans reach all of a network's addresses too, so the limit is shared no further.

use std::collections::BTreeMap;

use floodwatch_model::groups::Limits;
use floodwatch_model::shape::Shape;
use floodwatch_rule::tiers;

use super::naming::Fringe;
use crate::prefix::Prefix;
use crate::thresholds::FEWEST_ADDRESSES;
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// The addresses beside a carpet that lie in its listed prefix, but not in its /16 or /32.
pub fn beyond_edges(carpet: Prefix, listed_length: u8) -> impl Iterator<Item = u128> {
    let listed = Prefix::new(carpet.first(), listed_length);
    carpet.beside().into_iter().filter(move |&it| listed.has(it) && !carpet.widest_block().has(it))
}

/// A carpet that is open, or has half of its limit.
#[derive(Clone, Copy, Debug)]
pub struct Side {
    pub victim: Prefix,
    pub shape: Shape,
    pub packet_bits: f32,
}

impl Side {
    /// For a flood like this one on that prefix.
    pub fn half_limit_pps(self, prefix: Prefix, limits: &Limits) -> f32 {
        let limit = tiers::limit(self.shape, prefix.into(), limits);
        limit.pps.min(limit.bps / self.packet_bits) / 2.0
    }

    /// The prefixes in which it could go on from that address.
    fn fringes_from(self, address: u128, limits: &Limits) -> impl Iterator<Item = Fringe> {
        let lengths = Prefix::host(address).widest_block().length()..=128 - FEWEST_ADDRESSES.log2() as u8;
        lengths.map(move |length| Prefix::new(address, length)).map(move |prefix| Fringe {
            prefix,
            shape: self.shape,
            limit_pps: self.half_limit_pps(prefix, limits),
            lasts: true,
        })
    }
}

/// What a side tells the keys around the first address beyond it.
pub struct Notice {
    pub address: u128,
    shape: Shape,
    listed_length: u8,
    fringes: Vec<Fringe>,
    until: Ms,
}

/// A shard's notices.
#[derive(Default)]
pub struct Edges {
    /// They are delivered after each poll.
    pub sent: Vec<Notice>,
    received: BTreeMap<(u128, Shape), Notice>,
}

impl Edges {
    /// Those of the side's own `fringes` that lie beyond an edge are sent along.
    pub fn tell(
        &mut self,
        now: Ms,
        side: Side,
        (listed_length, limits): (u8, &Limits),
        fringes: impl Iterator<Item = Fringe> + Clone,
    ) {
        self.sent.extend(beyond_edges(side.victim, listed_length).map(|address| {
            let own = fringes.clone().filter(|it| it.prefix.has(address));
            let fringes = side.fringes_from(address, limits).chain(own).collect();
            Notice { address, shape: side.shape, listed_length, fringes, until: now + LONGEST_WINDOW_MS }
        }));
    }

    pub fn receive(&mut self, now: Ms, notice: Notice) {
        if self.received.insert((notice.address, notice.shape), notice).is_none() {
            self.received.retain(|_, notice| now < notice.until);
        }
    }

    /// Those that are a key's to name.
    pub fn fringes_in(&self, now: Ms, key: Prefix, listed_length: u8) -> impl Iterator<Item = Fringe> {
        let is_for_it =
            move |it: &&Notice| key.has(it.address) && it.listed_length == listed_length && now < it.until;
        let fringes = self.received.values().filter(is_for_it).flat_map(|it| &it.fringes);
        fringes.filter(move |it| it.prefix.narrowest_key(listed_length) == Some(key)).copied()
    }
}
