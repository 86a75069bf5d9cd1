//! Harmless traffic: the backbone's, busy hosts', and the changes in both.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_synth::scenario::{Change, Drowning, Reroute, Role, Service};
use floodwatch_synth::{Spell, share_of};
use ipnet::IpNet;
use rand::seq::SliceRandom;
use rand::{Rng, RngCore};

use super::writer::{BusyHost, Move, Standing, Writer};
use crate::carrier::TRANSIT;
use crate::draw::Draw;
use crate::roles::{self, Habit};
use crate::shape::Target;
use crate::stream::{ALWAYS, Effect, Leg, Stream, Trouble, routes};
use crate::truth::{Event, EventKind};

/// Busy hosts are shrunk until each has no more than this part of its region's packets.
const MOST_OF_REGION: f64 = 0.03;
/// A crowd on a whole prefix lifts its region by no more than this.
const MOST_ADDED: f64 = 0.5;

impl Writer<'_> {
    /// The traffic that a region has all the time.
    pub fn settle(&mut self, region: usize) {
        let (carrier, total) = (self.carrier, self.carrier.region_pps(region));
        let by_size = || carrier.entrances(region).map(|k| (k, carrier.routers[k].pps / total));
        let customers = carrier.customers[carrier.customers_in(region)].iter().map(|customer| {
            (Target::Customer(customer.prefixes), carrier.customer_pps(region), customer.guard.as_slice())
        });
        for (target, pps, guard) in customers.chain([(Target::Transit, total * TRANSIT, &[][..])]) {
            let stream =
                Stream { swing: 0.02, ..Stream::new(self.rng.next_u64(), roles::backbone(), target, pps) };
            let routes = routes(by_size().chain(guard.iter().copied()));
            self.standing.push(Standing { region, stream: stream.into(), routes, host: None, moves: vec![] });
        }
        // Edge routers also carry what customers send out, and so does a standby.
        for customer in &carrier.customers[carrier.customers_in(region)] {
            for &(router, _) in &customer.guard {
                let pps = carrier.routers[router].pps * TRANSIT;
                let stream = Stream::new(self.rng.next_u64(), roles::backbone(), Target::Transit, pps);
                self.play(stream, ALWAYS, routes([(router, 1.0)]));
            }
        }
        for &role in roles::ALL.iter().cycle().take(carrier.table.busy_hosts) {
            self.add_busy_host(region, role);
        }
    }

    fn place(&mut self, region: usize, habit: &Habit) -> IpNet {
        let is_v6 = habit.host_bits == 0 && self.rng.random_bool(0.15);
        self.address(region, if is_v6 { 128 } else { 32 - habit.host_bits })
    }

    pub fn add_busy_host(&mut self, region: usize, role: Role) -> usize {
        let mut habit = roles::habit(role, &mut self.rng);
        habit.pps = habit.pps.min(self.carrier.region_pps(region) * MOST_OF_REGION);
        let net = self.place(region, &habit);
        let stream = Stream::new(self.rng.next_u64(), habit.blend.clone(), Target::Prefix(net), habit.pps);
        let (routes, entrances) = self.path(region, net, habit.blend.sources);
        let stream = Arc::new(Stream { swing: habit.swing, ..stream });
        let host = Some(BusyHost { role, net, habit, entrances });
        self.standing.push(Standing { region, stream, routes, host, moves: Vec::new() });
        self.standing.len() - 1
    }

    /// One of the region's busy hosts that `fits`, with its place among the standing streams.
    pub fn find_busy_host(
        &mut self,
        region: usize,
        fits: impl Fn(&BusyHost) -> bool,
    ) -> Option<(usize, BusyHost)> {
        let fitting = |it: &Standing| it.region == region && it.host.as_ref().is_some_and(&fits);
        let places: Vec<_> = (0..self.standing.len()).filter(|&k| fitting(&self.standing[k])).collect();
        let place = (!places.is_empty()).then(|| self.rng.one_of(&places))?;
        Some((place, self.standing[place].host.clone()?))
    }

    /// The region gets one if it has none.
    pub fn busy_host(&mut self, region: usize, role: Role) -> (usize, BusyHost) {
        self.find_busy_host(region, |host| host.role == role).unwrap_or_else(|| {
            let place = self.add_busy_host(region, role);
            (place, self.standing[place].host.clone().expect("it is a host"))
        })
    }

    pub fn service(&mut self, table: &Service, region: usize, spell: Spell) {
        let (net, stream, routes, verb) = match table.change {
            Change::Start => {
                let habit = roles::habit(table.role, &mut self.rng);
                let net = table.host.unwrap_or_else(|| self.place(region, &habit));
                let (routes, _) = self.path(region, net, habit.blend.sources);
                let stream = Stream::new(self.rng.next_u64(), habit.blend, Target::Prefix(net), habit.pps);
                (net, Stream { swing: habit.swing, ..stream }, Some(routes), "starts")
            }
            Change::Surge => {
                let (place, BusyHost { net, habit, .. }) = self.busy_host(region, table.role);
                let Standing { stream, routes, .. } = &self.standing[place];
                let pps = (habit.pps * self.rng.between(1.0, 20.0)).min(habit.most_pps - habit.pps);
                (net, Stream { pps, ..Stream::clone(stream) }, Some(routes.clone()), "surges")
            }
            Change::Failover => {
                let (place, host) = self.busy_host(region, table.role);
                self.fail_over(place, host.net, spell);
                (host.net, Stream::clone(&self.standing[place].stream), None, "fails over")
            }
        };
        let usual = stream.pps.min(self.carrier.region_pps(region) * MOST_ADDED);
        let stated = table.gbps.filter(|_| routes.is_some());
        let pps =
            stated.map_or(usual, |gbps| gbps * 1e9 / stream.blend.mean_frame_bits(stream.target.is_v6()));
        let stream = Stream { pps, ..stream }.rising(spell.start_s, table.ramp_s);
        let framed = if table.framed { ", framed by the liars" } else { "" };
        let label = format!("{:?} {verb}, from {} sources{framed}", table.role, stream.blend.sources);
        let (kind, ramp_s, target, bps) = (EventKind::Service, table.ramp_s, Some(net), stream.bps());
        self.events.push(Event { kind, label, region, spell, ramp_s, target, pps, bps });
        if table.framed {
            self.frame(region, net, &stream, spell);
        }
        if let Some(routes) = routes {
            self.play(stream, spell, routes);
        }
    }

    /// Its loudest entrances hand over to others, and its guard's loudest router to the quietest.
    fn fail_over(&mut self, place: usize, net: IpNet, spell: Spell) {
        let Standing { region, routes, moves, .. } = &mut self.standing[place];
        let entrances = self.carrier.entrances(*region);
        let mut loudest: Vec<_> = routes.iter().filter(|(k, _)| entrances.contains(k)).collect();
        loudest.sort_by(|a, b| b.1.total_cmp(&a.1));
        let count = self.rng.random_range(1..=3);
        let mut pairs: Vec<_> = loudest
            .iter()
            .take(count)
            .map(|&&(from, _)| (from, self.rng.random_range(entrances.clone())))
            .collect();
        let part =
            |&(router, _): &(usize, f64)| routes.iter().find(|it| it.0 == router).map_or(0.0, |it| it.1);
        let mut guard = self.carrier.owner(net).guard.clone();
        guard.sort_by(|a, b| part(a).total_cmp(&part(b)));
        pairs.extend(guard.last().zip(guard.first()).map(|(from, to)| (from.0, to.0)));
        moves.push(Move { spell, pairs: pairs.into(), part: 1.0 });
    }

    pub fn reroute(&mut self, table: &Reroute, region: usize, spell: Spell) {
        let mut entrances: Vec<_> = self.carrier.entrances(region).collect();
        entrances.shuffle(&mut self.rng);
        let count = share_of(entrances.len(), table.fraction).max(1);
        let pairs: Arc<[_]> = entrances.chunks_exact(2).take(count).map(|pair| (pair[0], pair[1])).collect();
        for standing in self.standing.iter_mut().filter(|standing| standing.region == region) {
            standing.moves.push(Move { spell, pairs: pairs.clone(), part: table.part });
        }
        let pps = pairs.iter().map(|&(from, _)| self.carrier.routers[from].pps * table.part).sum();
        let label =
            format!("{} entrances hand {:.0}% of their traffic to others", pairs.len(), table.part * 100.0);
        let (kind, bps) = (EventKind::Reroute, pps * crate::carrier::MEAN_FRAME_BITS);
        self.events.push(Event { kind, label, region, spell, ramp_s: 0.0, target: None, pps, bps });
    }

    pub fn drown(&mut self, table: &Drowning, region: usize, spell: Spell) {
        let is_honest =
            |&k: &usize| self.carrier.routers[k].region == region && !self.carrier.routers[k].lies;
        let mut routers: Vec<_> = (0..self.carrier.routers.len()).filter(is_honest).collect();
        routers.shuffle(&mut self.rng);
        routers.truncate(share_of(routers.len(), table.fraction));
        let effect = Effect::Drowning { loss: table.loss, delay_ms: table.delay_ms };
        self.troubles.push(Trouble { spell, routers, effect });
    }

    /// Cuts each standing stream into legs, at the edges of its moves.
    pub fn route_standing(&mut self) {
        for Standing { stream, routes: usual, moves, .. } in &self.standing {
            let edges = moves.iter().map(|it| it.spell).chain([ALWAYS]).flat_map(|it| [it.start_s, it.end_s]);
            let mut edges: Vec<_> = edges.collect();
            edges.sort_by(f64::total_cmp);
            edges.dedup();
            for spell in edges.windows(2).map(|pair| Spell { start_s: pair[0], end_s: pair[1] }) {
                let in_force =
                    |it: &&Move| it.spell.start_s <= spell.start_s && spell.end_s <= it.spell.end_s;
                let routes = moves.iter().filter(in_force).fold(usual.clone(), |before, it| {
                    let mut parts: BTreeMap<_, _> = before.iter().copied().collect();
                    for &(from, to) in it.pairs.iter() {
                        let moved = *parts.entry(from).or_default() * it.part;
                        *parts.entry(from).or_default() -= moved;
                        *parts.entry(to).or_default() += moved;
                    }
                    routes(parts)
                });
                self.legs.push(Leg { stream: stream.clone(), spell, routes });
            }
        }
    }
}
