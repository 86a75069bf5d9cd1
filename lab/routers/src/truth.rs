//! What really happens in a scenario. Detection never sees it.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::{GRACE, Span, UnixUs, Victim};
use floodwatch_model::attack::Vector;
use floodwatch_synth::scenario::{Format, Owed};
use floodwatch_synth::{Spell, World};
use ipnet::IpNet;

use crate::carrier::Carrier;

/// Samples a second from which no chance can hide a flood, or seem to end it.
const PLAIN: f64 = 40.0;
/// How long after its end a plain flood's attack may stay open, and one that was seldom sampled.
const LINGER: Duration = Duration::from_secs(10);
const THIN_LINGER: Duration = Duration::from_secs(23);
/// A plain flood's peak must be within this factor, once it has kept its size for `SIZED_AFTER_S`.
const SIZE_FACTOR: f64 = 2.0;
const SIZED_AFTER_S: f64 = 3.0;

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

#[derive(Clone, Debug, Default)]
pub struct TrueAttack {
    pub expect: Owed,
    pub within_ms: Option<f64>,
    pub vectors: Vec<Vector>,
    /// Every region with a router on its path.
    pub regions: Vec<usize>,
    /// The routers that it enters by.
    pub entrances: Arc<[usize]>,
    /// The samples a second that a cell's honest routers deliver, without their own f loudest.
    pub cell_samples: f64,
    /// The same for its guard.
    pub guard_samples: f64,
    /// The least part of it that a group on its path has without its f loudest, which are not believed.
    pub believed: f64,
    /// The times for which it is on. A flood that does not pause has one.
    pub pulses: Vec<Spell>,
    /// Whether it is scrubbed or discarded before its end.
    pub is_mitigated: bool,
    /// Whether it takes a router on its path to its limit of samples.
    pub is_limited: bool,
    /// The longest that a flow cache of the carrier keeps a sample.
    pub cache_s: f64,
    /// How many routers of one group misstate it, at most.
    pub liars: usize,
}

impl TrueAttack {
    /// The samples a second on which a group can confirm it, whatever the liars say.
    pub fn samples_per_s(&self) -> f64 {
        self.cell_samples.max(self.guard_samples)
    }

    /// Whether it keeps one size, and is told of at once and often.
    pub fn is_plain(&self) -> bool {
        self.pulses.len() == 1 && !self.is_mitigated && self.cache_s == 0.0 && self.is_often_sampled()
    }

    pub fn is_often_sampled(&self) -> bool {
        // A guard in another region makes a second attack, and each must be plain.
        let least = self.cell_samples.min(self.guard_samples);
        PLAIN <= if self.regions.len() > 1 { least } else { self.samples_per_s() }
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

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { label, region, spell: Spell { start_s, end_s }, ramp_s, pps, .. } = self;
        let (target, gbps) = (self.target.map_or(String::new(), |net| format!(" on {net}")), self.bps / 1e9);
        write!(f, "{label}{target}, r{region} {start_s:.1} to {end_s:.1} s, ")?;
        write!(f, "ramp {ramp_s:.1} s, {pps:.0} pps, {gbps:.2} Gbit/s")?;
        self.attack().map_or(Ok(()), |TrueAttack { cell_samples, guard_samples, .. }| {
            write!(f, ", {cell_samples:.0} samples/s in the cell and {guard_samples:.0} in the guard")
        })
    }
}

pub(crate) fn victim(event: &Event, carrier: &Carrier, t0: UnixUs) -> Option<Victim> {
    let (attack, span) = (event.attack()?, Span::of(event.spell, t0));
    let has_peaked = span.length().as_secs_f64() >= event.ramp_s + SIZED_AFTER_S;
    // Only sFlow tells of the samples that a router drops.
    let is_counted = carrier.table.formats == [Format::Sflow];
    let cache = Duration::from_secs_f64(carrier.cache_s());
    let least = if has_peaked && is_counted && attack.liars == 0 {
        event.pps * attack.believed / SIZE_FACTOR
    } else {
        0.0
    };
    // A liar can count as much as the loudest honest router.
    let most = event.pps * SIZE_FACTOR * (1 + attack.liars) as f64;
    let within = attack.within_ms.map(|ms| Duration::from_secs_f64(ms / 1e3));
    Some(Victim {
        regions: attack.regions.iter().copied().map(World::region_name).collect(),
        net: event.target?,
        span,
        ramp: Duration::from_secs_f64(event.ramp_s),
        linger: if attack.is_plain() { LINGER } else { THIN_LINGER + 3 * cache },
        is_plain: attack.is_plain(),
        owed: attack.expect,
        within: within.or((!cache.is_zero()).then(|| span.length() + cache + GRACE)),
        vectors: attack.vectors.clone(),
        peak_pps: least..=most,
    })
}
