//! A flooded range of addresses that is no prefix has several names, and those at its ends can be under their limits.
//!
//! The limits are meant for the whole flood. So a narrower prefix that touches an open carpet needs only to be about as
//! dense as that.

use crate::flood::Flood;
use crate::key::naming::Fringe;
use crate::prefix::Prefix;
use crate::thresholds::{MOST_FRINGE_BITS, RISE};

/// The prefixes in which the carpet's range could go on.
pub fn fringes_of(carpet: &Flood) -> impl Iterator<Item = Fringe> + use<> {
    let (victim, shape) = (carpet.victim(), carpet.facts.shape);
    let pps = carpet.last_size().map_or(0.0, |it| it.size.sure.pps as f32);
    let bits = if pps >= carpet.lasting_pps() && pps > 0.0 { MOST_FRINGE_BITS } else { 0 };
    let lengths = victim.length() + 1..=(victim.length() + bits).min(127);
    lengths.flat_map(move |length| victim.beside().map(|it| Prefix::new(it, length))).map(move |prefix| {
        Fringe {
            prefix,
            shape,
            limit_pps: pps * (prefix.addresses() / victim.addresses()) as f32 / RISE,
            lasts: false,
        }
    })
}
