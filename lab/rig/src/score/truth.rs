//! The floods that there really were, and what readers are owed for each.

use std::collections::BTreeMap;
use std::fmt;

use floodwatch_model::names::RegionName;
use floodwatch_routers::{Event, TrueAttack};
use floodwatch_synth::World;
use floodwatch_synth::scenario::Format;
use ipnet::IpNet;

use crate::spans::{Span, joined};
use crate::{Fault, Outcome};

/// How long after its end a flood can still be caught.
pub(super) const GRACE_S: f64 = 2.0;
/// By when after its end a flood's attack must have been ended, if it was sampled often or seldom.
const LINGER_S: f64 = 10.0;
const THIN_LINGER_S: f64 = 23.0;

pub(super) struct Flood<'a> {
    pub event: &'a Event,
    pub facts: &'a TrueAttack,
    pub target: IpNet,
    pub regions: Vec<RegionName>,
    pub span: Span,
}

impl Flood<'_> {
    /// Whether it is sampled so often, until its end, that no chance can hide it or seem to end it.
    pub fn is_plain(&self) -> bool {
        self.facts.is_often_sampled() && !self.facts.is_mitigated
    }

    pub fn is_host(&self) -> bool {
        self.target.prefix_len() == self.target.max_prefix_len()
    }

    /// When it is on at its full size.
    pub fn in_full(&self) -> impl Iterator<Item = Span> {
        let risen_s = self.span.start + self.event.ramp_s;
        self.facts.pulses.iter().map(move |it| it.start_s.max(risen_s)..it.end_s).filter(|it| !it.is_empty())
    }

    /// When a verdict can catch it. A flow cache may hold all of it back for one timeout.
    pub fn catchable(&self) -> Span {
        self.span.start..self.span.end + GRACE_S + self.facts.cache_s
    }

    /// A cache takes one timeout to tell of the flood's end, and one more to show that nothing followed.
    pub fn linger_s(&self) -> f64 {
        2.0 * self.facts.cache_s + if self.is_plain() { LINGER_S } else { THIN_LINGER_S }
    }

    /// When its attack may be open.
    pub fn lasting(&self) -> Span {
        self.span.start..self.span.end + self.linger_s()
    }
}

impl fmt::Display for Flood<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.event.fmt(f)
    }
}

pub(super) struct Truth<'a> {
    /// In the order of their onsets.
    pub floods: Vec<Flood<'a>>,
    /// Places among the floods. A prefix sorts just before all that lie inside it.
    by_target: BTreeMap<IpNet, Vec<usize>>,
    /// When faults may keep news from readers. They excuse delays, but no wrong date, name or size.
    hindered: Vec<Span>,
    pub until_s: f64,
    /// Only sFlow tells of the samples that a router drops at its limit.
    pub are_drops_told: bool,
}

impl<'a> Truth<'a> {
    pub fn of(outcome: &'a Outcome) -> Self {
        let flood = |event: &'a Event| {
            let (facts, span) = (event.attack()?, event.spell.start_s..event.spell.end_s);
            let regions = facts.regions.iter().copied().map(World::region_name).collect();
            Some(Flood { event, facts, target: event.target?, regions, span })
        };
        let floods: Vec<_> = outcome.script.events.iter().filter_map(flood).collect();
        let mut by_target = BTreeMap::<_, Vec<_>>::new();
        floods.iter().enumerate().for_each(|(place, it)| by_target.entry(it.target).or_default().push(place));
        let hindrances = outcome.plot.faults.iter().map(|(span, fault)| match *fault {
            Fault::Lagging(_, delay_s) | Fault::Exports { delay_s, .. } => span.start..span.end + delay_s,
            _ => span.clone(),
        });
        let are_drops_told =
            outcome.script.carrier.routers.iter().all(|router| router.format == Format::Sflow);
        Self {
            floods,
            by_target,
            hindered: joined(hindrances, 0.0),
            until_s: outcome.history.until_s,
            are_drops_told,
        }
    }

    /// The floods in a region that share an address with `name`, or all of them. They are in order.
    pub fn near(&self, region: &RegionName, name: Option<IpNet>) -> Vec<usize> {
        let mut places: Vec<_> = match name {
            None => (0..self.floods.len()).collect(),
            Some(name) => {
                overlapping(&self.by_target, name).flat_map(|(_, places)| places).copied().collect()
            }
        };
        places.retain(|&place| self.floods[place].regions.contains(region));
        places.sort_unstable();
        places
    }

    /// A deadline that allows `allowed_s` from `from_s`. Each fault that it meets starts the allowance again.
    pub fn deadline_s(&self, from_s: f64, allowed_s: f64) -> f64 {
        self.hindered.iter().fold(from_s + allowed_s, |due_s, fault| {
            if fault.start <= due_s { due_s.max(fault.end + allowed_s) } else { due_s }
        })
    }
}

pub(super) fn meet(a: &Span, b: &Span) -> bool {
    a.start <= b.end && b.start <= a.end
}

/// The entries whose prefixes lie around `net` or inside it.
pub(super) fn overlapping<T>(map: &BTreeMap<IpNet, T>, net: IpNet) -> impl Iterator<Item = (&IpNet, &T)> {
    let around =
        std::iter::successors(net.supernet(), IpNet::supernet).filter_map(|it| map.get_key_value(&it));
    around.chain(map.range(net..).take_while(move |(inner, _)| net.contains(*inner)))
}
