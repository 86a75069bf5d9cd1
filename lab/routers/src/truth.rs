//! What really happens in a scenario. Detection never sees it.

use floodwatch_model::attack::Vector;
use floodwatch_synth::Spell;
use floodwatch_synth::scenario::Owed;
use ipnet::IpNet;

/// Samples a second from which no chance can hide a flood, or seem to end it.
const PLAIN: f64 = 40.0;

#[derive(Clone, Debug)]
pub struct Event {
    pub kind: EventKind,
    /// What happens, in words.
    pub label: String,
    /// Where its traffic enters.
    pub region: usize,
    pub spell: Spell,
    pub ramp_s: f64,
    /// None for a reroute.
    pub target: Option<IpNet>,
    /// At its full size.
    pub pps: f64,
    pub bps: f64,
}

#[derive(Clone, Debug)]
pub enum EventKind {
    Attack(TrueAttack),
    Service,
    Reroute,
    Forgery,
}

#[derive(Clone, Debug)]
pub struct TrueAttack {
    pub expect: Owed,
    pub within_ms: Option<f64>,
    pub vectors: Vec<Vector>,
    /// Every region with a router on its path.
    pub regions: Vec<usize>,
    /// The routers that it enters by.
    pub entrances: Vec<usize>,
    /// The samples a second that a cell's honest routers deliver, without their own f loudest.
    pub cell_samples: f64,
    /// The same for its guard.
    pub guard_samples: f64,
    /// Whether it keeps one size, and stays in sight of every router on its path.
    pub is_steady: bool,
    /// Whether the liars misstate it.
    pub is_lied_about: bool,
}

impl TrueAttack {
    /// The samples a second on which a group can confirm it, whatever the liars say.
    pub fn samples_per_s(&self) -> f64 {
        self.cell_samples.max(self.guard_samples)
    }

    pub fn is_plain(&self) -> bool {
        self.is_steady && self.samples_per_s() >= PLAIN
    }
}

impl Event {
    pub fn attack(&self) -> Option<&TrueAttack> {
        match &self.kind {
            EventKind::Attack(attack) => Some(attack),
            _ => None,
        }
    }
}
