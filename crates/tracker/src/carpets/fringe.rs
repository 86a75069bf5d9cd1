//! A flooded range of addresses that is no prefix has several names, and those at its ends can be under their limits.
//!
//! The limits are meant for the whole flood. So a narrower prefix that touches an open carpet needs only to be about as
//! dense as that. One of the same length needs half of its limit too, or two carpets would hold each other open.

use crate::flood::Flood;
use crate::key::naming::Fringe;
use crate::prefix::Prefix;
use crate::thresholds::{MOST_FRINGE_BITS, RISE};

/// The prefixes in which the carpet's range could go on.
pub fn fringes_of(carpet: &Flood) -> impl Iterator<Item = Fringe> + Clone + use<> {
    let (victim, shape) = (carpet.victim(), carpet.facts.shape);
    let pps = carpet.last_size().map_or(0.0, |it| it.size.sure.pps as f32);
    let (is_strong, half_limit_pps) =
        (pps >= carpet.lasting_pps() && pps > 0.0, carpet.facts.whole_limit_pps() / 2.0);
    let lengths =
        (victim.length()..=(victim.length() + MOST_FRINGE_BITS).min(127)).filter(move |_| is_strong);
    lengths.flat_map(move |length| victim.beside().map(|it| Prefix::new(it, length))).map(move |prefix| {
        let share = (prefix.addresses() / victim.addresses()) as f32;
        let least_pps = if share < 1.0 { 0.0 } else { half_limit_pps };
        Fringe { prefix, shape, limit_pps: (pps * share / RISE).max(least_pps), lasts: false }
    })
}
