//! A script in the making, and the draws that all kinds of event share.

use std::collections::HashSet;
use std::sync::Arc;

use floodwatch_synth::Spell;
use floodwatch_synth::scenario::Role;
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::seq::index::sample_weighted;
use rand::{Rng, RngCore};

use crate::carrier::Carrier;
use crate::draw::{Draw, Subject, generator};
use crate::roles::Habit;
use crate::shape::address_in;
use crate::stream::{Leg, Routes, Stream, Trouble, routes};
use crate::truth::Event;

pub(super) struct Writer<'a> {
    pub carrier: &'a Carrier,
    pub rng: SmallRng,
    pub events: Vec<Event>,
    pub legs: Vec<Leg>,
    pub troubles: Vec<Trouble>,
    pub standing: Vec<Standing>,
    taken: HashSet<IpNet>,
}

/// A stream that is there all the time.
pub(super) struct Standing {
    pub region: usize,
    pub stream: Arc<Stream>,
    pub routes: Routes,
    pub host: Option<BusyHost>,
    pub moves: Vec<Move>,
}

#[derive(Clone)]
pub(super) struct BusyHost {
    pub role: Role,
    pub net: IpNet,
    pub habit: Habit,
    pub entrances: usize,
}

/// For a while, `part` of what each first router carries goes to the second.
pub(super) struct Move {
    pub spell: Spell,
    pub pairs: Arc<[(usize, usize)]>,
    pub part: f64,
}

impl<'a> Writer<'a> {
    pub fn new(carrier: &'a Carrier, seed: u64) -> Self {
        let (events, legs, troubles, standing, taken) = Default::default();
        Self { carrier, rng: generator(seed, Subject::Script, 0), events, legs, troubles, standing, taken }
    }

    /// A prefix of one of the region's customers. It is new, unless the customers have few of that length.
    pub fn address(&mut self, region: usize, prefix_len: u8) -> IpNet {
        let mut draw = || {
            let customer = &self.carrier.customers[self.rng.random_range(self.carrier.customers_in(region))];
            let address = address_in(customer.prefixes[usize::from(prefix_len > 32)], self.rng.next_u64());
            IpNet::new_assert(address, prefix_len).trunc()
        };
        let net = (0..8).map(|_| draw()).find(|net| !self.taken.contains(net)).unwrap_or_else(draw);
        self.taken.insert(net);
        net
    }

    /// `count` of a region's entrances, the larger more often, with parts that add up to 1.
    pub fn entrances(&mut self, region: usize, count: usize, skew: f64) -> Vec<(usize, f64)> {
        let all = self.carrier.entrances(region);
        let size = |k: usize| self.carrier.routers[all.start + k].pps;
        let chosen = sample_weighted(&mut self.rng, all.len(), |k| size(k).sqrt(), count.min(all.len()));
        let mut parts: Vec<_> = (chosen.expect("loads are above 0").into_iter())
            .map(|k| (all.start + k, size(k) * self.rng.log_normal(skew)))
            .collect();
        let total: f64 = parts.iter().map(|(_, part)| part).sum();
        parts.iter_mut().for_each(|(_, part)| *part /= total);
        parts
    }

    /// The way from `sources` addresses to `net`. One flow keeps to one router of a guard.
    pub fn path(&mut self, region: usize, net: IpNet, sources: u32) -> (Routes, usize) {
        let most = self.carrier.entrances(region).len().min(sources as usize);
        let count = match self.rng.random_range(0..4) {
            0 => 1,
            1 => self.rng.between(1.0, most as f64 + 1.0) as usize,
            _ => most,
        };
        let (entrances, guard) = (self.entrances(region, count, 1.0), &self.carrier.owner(net).guard);
        let exits = match sources == 1 && !guard.is_empty() {
            true => vec![(self.rng.weighted(&guard.iter().map(|&(k, p)| (p, k)).collect::<Vec<_>>()), 1.0)],
            false => guard.clone(),
        };
        (routes(entrances.into_iter().chain(exits)), count)
    }

    pub fn play(&mut self, stream: Stream, spell: Spell, routes: Routes) {
        self.legs.push(Leg { stream: Arc::new(stream), spell, routes });
    }
}
