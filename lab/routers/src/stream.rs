//! Traffic, and the routers that it crosses.

use std::sync::Arc;

use floodwatch_synth::Spell;
use rand::rngs::SmallRng;

use crate::draw::wander;
use crate::packet::Packet;
use crate::shape::{Blend, Target};

pub(crate) const ALWAYS: Spell = Spell { start_s: f64::NEG_INFINITY, end_s: f64::INFINITY };

/// Packets of one blend on their way to one target.
#[derive(Clone, Debug)]
pub(crate) struct Stream {
    /// Its sources and its wandering follow from this.
    pub key: u64,
    pub blend: Blend,
    pub target: Target,
    pub pps: f64,
    /// It grows in a line from nothing to its full rate.
    pub rise: Spell,
    /// If this is set, it doubles this often during its rise instead.
    pub doubling_s: Option<f64>,
    /// How many times less often than other traffic it is sampled.
    pub coarseness: u32,
    pub swing: f64,
    pub is_discarded: bool,
}

impl Stream {
    pub fn new(key: u64, blend: Blend, target: Target, pps: f64) -> Self {
        let rise = Spell { end_s: ALWAYS.start_s, ..ALWAYS };
        Self {
            key,
            blend,
            target,
            pps,
            rise,
            doubling_s: None,
            coarseness: 1,
            swing: 0.0,
            is_discarded: false,
        }
    }

    pub fn of_gbps(key: u64, blend: Blend, target: Target, gbps: f64) -> Self {
        let pps = gbps * 1e9 / blend.mean_frame_bits(target.is_v6());
        Self::new(key, blend, target, pps)
    }

    pub fn rising(self, start_s: f64, ramp_s: f64) -> Self {
        Self { rise: Spell { start_s, end_s: start_s + ramp_s }, ..self }
    }

    pub fn bps(&self) -> f64 {
        self.pps * self.blend.mean_frame_bits(self.target.is_v6())
    }

    /// `at_s` is the scenario's time, and `clock_s` the player's, which runs before t0 is known.
    pub fn pps_at(&self, at_s: f64, clock_s: f64) -> f64 {
        let Spell { start_s, end_s } = self.rise;
        let risen = match self.doubling_s {
            _ if at_s >= end_s => 1.0,
            Some(doubling_s) => ((at_s - end_s) / doubling_s).exp2(),
            None => ((at_s - start_s) / (end_s - start_s)).max(0.0),
        };
        self.pps * risen * if self.swing > 0.0 { wander(self.key, clock_s, self.swing) } else { 1.0 }
    }

    pub fn draw(&self, rng: &mut SmallRng) -> Packet {
        let destination = self.target.draw(self.key, rng);
        Packet { is_discarded: self.is_discarded, ..self.blend.draw(self.key, destination, rng) }
    }
}

/// Routers in order, each with its part of a stream.
pub(crate) type Routes = Arc<[(usize, f64)]>;

pub(crate) fn routes(parts: impl IntoIterator<Item = (usize, f64)>) -> Routes {
    let mut parts: Vec<_> = parts.into_iter().filter(|&(_, part)| part > 0.0).collect();
    parts.sort_by_key(|&(router, _)| router);
    parts.into()
}

/// A time for which a stream keeps to the same routers.
#[derive(Clone, Debug)]
pub(crate) struct Leg {
    pub stream: Arc<Stream>,
    pub spell: Spell,
    pub routes: Routes,
}

/// A time for which some routers' exports are not what they should be.
#[derive(Clone, Debug)]
pub(crate) struct Trouble {
    pub spell: Spell,
    pub routers: Vec<usize>,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Effect {
    Drowning {
        loss: f64,
        delay_ms: [f64; 2],
    },
    /// They claim this many times their sampling rate.
    Inflating(u32),
}
