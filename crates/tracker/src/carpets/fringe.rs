//! A flooded range of addresses that is no prefix has several names, and those at its ends can be under their limits.
//!
//! The limits are meant for the whole flood. So a narrower prefix that touches an open carpet needs only to be about as
//! dense as that.

use floodwatch_model::shape::Shape;

use crate::flood::Flood;
use crate::key::baselines::RISE;
use crate::prefix::Prefix;

/// What is longer by more bits than this has only a flood's strays.
const MOST_BITS: u8 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Fringe {
    pub prefix: Prefix,
    pub shape: Shape,
    pub limit_pps: f32,
}

impl Fringe {
    /// The prefixes in which the carpet's range could go on.
    pub fn all_of(carpet: &Flood) -> impl Iterator<Item = Self> + use<> {
        let (victim, shape) = (carpet.victim(), carpet.facts.shape);
        let pps = carpet.last_size().map_or(0.0, |it| it.size.sure.pps as f32);
        let bits = if pps >= carpet.lasting_pps() && pps > 0.0 { MOST_BITS } else { 0 };
        let lengths = victim.length() + 1..=(victim.length() + bits).min(127);
        lengths.flat_map(move |length| victim.beside().map(|it| Prefix::new(it, length))).map(move |prefix| {
            Self { prefix, shape, limit_pps: pps * (prefix.addresses() / victim.addresses()) as f32 / RISE }
        })
    }

    /// Infinite unless the victim is one of the `fringes`.
    pub fn limit_pps(fringes: &[Self], shape: Shape, victim: Prefix) -> f32 {
        let own = fringes.iter().filter(|it| it.prefix == victim && it.shape == shape);
        own.map(|it| it.limit_pps).fold(f32::INFINITY, f32::min)
    }
}
