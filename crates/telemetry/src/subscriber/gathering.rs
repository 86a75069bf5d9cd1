//! What the senders have reported on one attack.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use floodwatch_model::attack::{Attack, Basis};
use floodwatch_model::headers::{AttackHeaders, RouterHeaders};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_tracker::flood_test;
use ipnet::IpNet;
use rand::rngs::SmallRng;

use crate::load::{Load, LoadSeries, STEP_MS};
use crate::profile::{PROFILE_HEADERS, packets};
use crate::thinning::thin;
use crate::wire::{CALM_HEADERS, ONSET_MARGIN, PRELUDE_STEPS, RouterSet, Sighting, Watch, WatchId};

const RECENT: Duration = Duration::from_secs(1);
/// A thin flood's recent headers reach further back, until its routers have this many between them.
const FEWEST_RECENT: usize = 256;
const FEWEST_RECENT_EACH: usize = 8;
const MOST_RECENT_EACH: usize = 1024;
/// But they reach no further than this, or than two timeouts of a flow cache.
const OLDEST_RECENT: Duration = Duration::from_secs(10);
const OLDEST_RECENT_FLOW: Duration = Duration::from_secs(130);
/// The entrances show where a flood comes in, so they stand unless the guard has seen this many times as much.
const GUARD_LEAD: f64 = 1.5;

pub(super) struct Gathering {
    pub attack: Attack,
    pub victim: IpNet,
    pub senders: BTreeMap<Sender, Reported>,
    /// The latest step first.
    prelude: BTreeMap<RouterSet, Vec<Load>>,
}

/// One sender's part.
#[derive(Default)]
pub(super) struct Reported {
    flood: Vec<Sighting>,
    /// All traffic to the victim, the oldest first.
    recent: BTreeMap<VantageId, VecDeque<Sighting>>,
    held_until: UnixMs,
    calm: Vec<Sighting>,
    /// How many calm headers were announced, and the seconds that they stand for.
    announced: Option<(usize, f32)>,
    has_prelude: bool,
}

impl Gathering {
    pub fn new(attack: Attack, victim: IpNet) -> Self {
        Self { attack, victim, senders: BTreeMap::new(), prelude: BTreeMap::new() }
    }

    pub fn watches(&self, id: WatchId, is_close: bool) -> impl Iterator<Item = (Sender, Watch)> {
        let (victim, began, ended) = (self.victim, self.attack.began_ms, self.attack.ended_ms);
        self.senders.iter().map(move |(&sender, own)| {
            let lacks_calm =
                is_close && ended.is_none() && own.announced.is_none_or(|it| 2 * own.calm.len() < it.0);
            let (held_until, lacks_prelude) = (own.held_until, !own.has_prelude);
            (sender, Watch { id, victim, began, ended, held_until, is_close, lacks_prelude, lacks_calm })
        })
    }

    pub fn on_header(&mut self, sender: Sender, sighting: Sighting, rng: &mut SmallRng) {
        // Twins report the same routers, and lone vantages each their own.
        let keep = (2 * PROFILE_HEADERS / self.senders.len().max(2)).max(FEWEST_RECENT_EACH);
        let is_flood = self.flood_test()(&sighting);
        let Some(own) = self.senders.get_mut(&sender) else { return };
        let (recent, at) = (own.recent.entry(sighting.vantage).or_default(), sighting.header.at_ms);
        if at >= self.attack.began_ms || is_flood {
            recent.insert(recent.partition_point(|it| it.header.at_ms <= at), sighting);
            recent.drain(..recent.len().saturating_sub(MOST_RECENT_EACH));
        }
        own.held_until = own.held_until.max(at);
        if own.flood.len() >= 2 * keep {
            thin(&mut own.flood, keep, rng);
        }
        own.flood.extend(is_flood.then_some(sighting));
    }

    pub fn on_calm(&mut self, sender: Sender, count: u16, seconds: f32) {
        if let Some(own) = self.senders.get_mut(&sender) {
            (own.calm, own.announced) =
                (Vec::new(), Some((CALM_HEADERS.min(count.into()), seconds.max(1.0))));
        }
    }

    /// None stands for one that does not belong to the attack, such as that of a router in another region.
    pub fn on_calm_header(&mut self, sender: Sender, sighting: Option<Sighting>) {
        if let Some(Reported { calm, announced: Some((count, _)), .. }) = self.senders.get_mut(&sender)
            && calm.len() < *count
        {
            calm.extend(sighting);
            *count -= usize::from(sighting.is_none());
        }
    }

    pub fn on_prelude(&mut self, sender: Sender, set: RouterSet, loads: &[Load]) {
        let Some(own) = self.senders.get_mut(&sender) else { return };
        own.has_prelude = true;
        let known = self.prelude.entry(set).or_default();
        known.resize(known.len().max(loads.len()).min(PRELUDE_STEPS as usize), Load::default());
        known.iter_mut().zip(loads).for_each(|(known, &load)| *known = known.or_larger(load));
    }

    pub fn has_answer(&self) -> bool {
        !self.prelude.is_empty()
    }

    /// Whether some sender has answered a close watch in full.
    pub fn has_full_answer(&self) -> bool {
        let has_calm = |own: &Reported| own.announced.is_some_and(|(count, _)| own.calm.len() >= count);
        self.senders.values().any(|own| own.has_prelude && (self.attack.ended_ms.is_some() || has_calm(own)))
    }

    pub fn drop_old(&mut self, now: UnixMs) {
        let routers =
            self.senders.values().map(|own| own.recent.len()).chain([self.attack.entrances.len(), 1]).max();
        let fewest = (FEWEST_RECENT / routers.unwrap_or(1)).max(FEWEST_RECENT_EACH);
        for recent in self.senders.values_mut().flat_map(|own| own.recent.values_mut()) {
            while let Some(Sighting { header, .. }) = recent.front()
                && now.since(header.at_ms)
                    > match header.merged {
                        _ if recent.len() > fewest => RECENT,
                        true => OLDEST_RECENT_FLOW,
                        false => OLDEST_RECENT,
                    }
            {
                recent.pop_front();
            }
        }
    }

    fn flood_test(&self) -> impl Fn(&Sighting) -> bool + use<> {
        let test =
            flood_test(self.victim, self.attack.vectors.iter().copied().collect(), &self.attack.source_ports);
        move |sighting| test(&sighting.header.to_sample())
    }

    /// For each set of routers, the headers of the twin that has the most packets.
    fn without_twins(
        &self,
        of: impl Fn(&Reported) -> Vec<Sighting>,
    ) -> BTreeMap<RouterSet, (&Reported, Vec<Sighting>)> {
        let mut best = BTreeMap::<RouterSet, (&Reported, Vec<Sighting>)>::new();
        for own in self.senders.values() {
            let mut all = of(own);
            all.sort_by_key(|it| it.set);
            for of_set in all.chunk_by(|one, next| one.set == next.set) {
                if best.get(&of_set[0].set).is_none_or(|(_, twins)| packets(of_set) > packets(twins)) {
                    best.insert(of_set[0].set, (own, of_set.into()));
                }
            }
        }
        best
    }

    fn counted_once(&self, topology: &Topology, of: impl Fn(&Reported) -> Vec<Sighting>) -> Vec<Sighting> {
        let row = topology.prefixes().longest(self.victim);
        let all = self.without_twins(of).into_values().flat_map(|(_, sightings)| sightings);
        let (guarded, entering): (Vec<_>, Vec<_>) =
            all.partition(|it| row.is_some_and(|row| row.is_guard(it.vantage)));
        if packets(&guarded) > GUARD_LEAD * packets(&entering) { guarded } else { entering }
    }

    pub fn whole_flood(&self, topology: &Topology) -> Vec<Sighting> {
        self.counted_once(topology, |own| own.flood.clone())
    }

    /// The recent headers of the flood, with their weights in packets a second.
    pub fn present_flood(&self, now: UnixMs, topology: &Topology) -> Vec<Sighting> {
        let is_flood = self.flood_test();
        let per_second = |own: &Reported, recent: &VecDeque<Sighting>| {
            let mut flood = Vec::from_iter(recent.iter().copied().filter(&is_flood));
            flood.iter_mut().for_each(|it| it.header.weight /= own.seconds_of(now, recent));
            flood
        };
        self.counted_once(topology, |own| own.recent.values().flat_map(|it| per_second(own, it)).collect())
    }

    pub fn headers(&self, now: UnixMs, topology: &Topology) -> AttackHeaders {
        let row = topology.prefixes().longest(self.victim);
        let blank = |vantage| RouterHeaders {
            vantage,
            guard: row.is_some_and(|it| it.is_guard(vantage)),
            ..Default::default()
        };
        let mut routers = BTreeMap::new();
        // A twin that has died still has the headers that make up a thin flood's number, so rates decide between twins.
        let rates = |own: &Reported| {
            let rate = |recent: &VecDeque<Sighting>| {
                let mut sum = *recent.front()?;
                sum.header.weight = packets(recent) as f32 / own.seconds_of(now, recent);
                Some(sum)
            };
            own.recent.values().filter_map(rate).collect()
        };
        for (own, sums) in self.without_twins(rates).into_values() {
            for Sighting { vantage, header, .. } in sums {
                let recent = own.recent[&vantage].iter().map(|it| it.header).collect();
                routers
                    .insert(vantage, RouterHeaders { recent, recent_pps: header.weight, ..blank(vantage) });
            }
        }
        for (own, calm) in self.without_twins(|own| own.calm.clone()).into_values() {
            for Sighting { vantage, header, .. } in calm {
                let router = routers.entry(vantage).or_insert_with(|| blank(vantage));
                router.calm.push(header);
                router.calm_pps += header.weight / own.announced.map_or(1.0, |(_, seconds)| seconds);
            }
        }
        AttackHeaders { liars: self.liars(topology), routers: routers.into_values().collect() }
    }

    /// The f of the group that has confirmed the attack: the largest of those that its entrances could have confirmed it in.
    fn liars(&self, topology: &Topology) -> usize {
        let Attack { entrances, basis, .. } = &self.attack;
        let guards = topology.prefixes().longest(self.victim).into_iter().flat_map(|row| &row.guards);
        let guards = guards
            .map(|it| (it.vantages.len(), entrances.iter().filter(|own| it.vantages.contains(own)).count()));
        let cell_of = |vantage: &VantageId| topology.place_of(*vantage).map(|(cell, _)| cell);
        let cells = entrances.iter().filter_map(cell_of).map(|cell| {
            let shown = entrances.iter().filter(|own| cell_of(own) == Some(cell)).count();
            (
                topology.cells()[cell].roster.len(),
                shown + (self.attack.routers as usize).saturating_sub(entrances.len()),
            )
        });
        let groups: Vec<_> = if *basis == Basis::Guard { guards.collect() } else { cells.collect() };
        let liars = groups.into_iter().map(|(size, shown)| (topology.tolerance().liars(size), shown));
        liars.max_by_key(|&(liars, shown)| (shown > liars, liars)).map_or(0, |(liars, _)| liars)
    }

    pub fn prelude(&self) -> LoadSeries {
        let mut loads = vec![Load::default(); self.prelude.values().map(Vec::len).max().unwrap_or(0)];
        self.prelude.values().for_each(|own| loads.iter_mut().zip(own).for_each(|(sum, &load)| *sum += load));
        let length = Duration::from_millis(loads.len() as u64 * STEP_MS);
        let from_ms = self.attack.began_ms - ONSET_MARGIN - length;
        LoadSeries { from_ms, step_ms: STEP_MS, loads: loads.into_iter().rev().map(Some).collect() }
    }
}

impl Reported {
    /// The time that a router's recent headers stand for. It ends with the sender's last report, unless that is overdue.
    fn seconds_of(&self, now: UnixMs, recent: &VecDeque<Sighting>) -> f32 {
        let until = self.held_until.max(now - RECENT / 4);
        recent
            .front()
            .map_or(RECENT, |oldest| until.since(oldest.header.at_ms))
            .max(RECENT / 20)
            .as_secs_f32()
    }
}
