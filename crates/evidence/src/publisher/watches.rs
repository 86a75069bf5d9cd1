//! The attacks that a sender watches, each with a bounded sample of its packets. All servers share them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::groups::Terms;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::sight::Sight;
use floodwatch_model::time::{Mono, Now};
use floodwatch_tracker::FloodTest;
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::Setup;
use super::meter::Meter;
use super::past::{Past, Pick};
use super::victims::Victims;
use crate::header::Header;
use crate::profile::{RouterSet, Side};
use crate::thinning::thin;
use crate::wire::{AttackKey, DATE_MARGIN, MOST_RATES, PROFILE_HEADERS, REACH, Subject, WATCH_LEASE, Watch};

const MOST_WATCHES: usize = 1 << 15;
/// The watches share this many headers, and the detailed ones as many again as 128 profiles have. Each holds up to twice
/// its share between two thinnings.
const SHARED_HEADERS: usize = 10 * MOST_WATCHES;
const DETAILED_HEADERS: usize = 128 * PROFILE_HEADERS;
/// [`Subject::Latest`] reaches back this far from the newest header, or to so many headers.
const LATEST: Duration = Duration::from_secs(2);
const FEWEST_LATEST: usize = 8;
/// A server renews a watch well within this.
const DETAILED_FOR: Duration = Duration::from_secs(45);
/// A flood's steps from before its watch are known if one sample in so many was picked, or if each second has so many.
const FINE_PICKS: f32 = 2.0;
const ENOUGH_PICKS_PER_S: f32 = 8.0;
/// Of the reflectors that a flood has had in its time.
const MOST_PORTS: usize = 256;
/// A watch keeps the rates of so many routers for each header that it may keep.
const ROUTERS_FOR_HEADER: usize = 4;

/// Some picks, and the samples that they stand for.
#[derive(Default)]
struct Picked {
    picks: f32,
    samples: f32,
}

impl Picked {
    fn add(&mut self, pick: &Pick) {
        (self.picks, self.samples) = (self.picks + 1.0, self.samples + pick.factor);
    }

    fn is_coarse(&self) -> bool {
        self.samples > FINE_PICKS * self.picks
    }
}

/// A sample counts in the steps and rates of only the narrowest victim that selects it. Otherwise a host's flood would
/// count again in the carpet around it.
#[derive(Default)]
struct Narrowest(Option<IpNet>);

impl Narrowest {
    /// It is asked about those victims, the narrowest first.
    fn is(&mut self, victim: IpNet) -> bool {
        *self.0.get_or_insert(victim) == victim
    }
}

struct Watching {
    watch: Watch,
    test: FloodTest,
    /// It takes the place of `test` at the next batch, once the past has been searched for what it adds.
    next_test: Option<FloodTest>,
    made_at: Mono,
    renewed_at: Mono,
    detailed_until: Mono,
    /// Whether it has had what the sender remembers from before it.
    has_past: bool,
    whole: Vec<Header>,
    /// In the order of their arrival.
    latest: VecDeque<Header>,
    meter: Meter,
    /// Those of its victim's row in the prefix list.
    terms: Option<Arc<Terms>>,
    /// What its first search has found.
    found: Picked,
}

pub(super) struct Watches {
    list: Vec<Watching>,
    places: FxHashMap<AttackKey, usize>,
    /// Those of the open attacks. None if it must be made again.
    victims: Option<Arc<Victims>>,
    /// How many have a next test.
    new: usize,
    /// As the servers have told them.
    pub sets: FxHashMap<VantageId, RouterSet>,
    /// How many headers a plain and a detailed watch keep.
    keep: [usize; 2],
}

impl Default for Watches {
    fn default() -> Self {
        Self {
            list: Vec::new(),
            places: FxHashMap::default(),
            victims: None,
            new: 0,
            sets: FxHashMap::default(),
            keep: [PROFILE_HEADERS; 2],
        }
    }
}

impl Watches {
    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn has_new(&self) -> bool {
        self.new > 0
    }

    /// Servers may be at different verdicts, so no request takes back a vector or an end.
    pub fn renew(&mut self, now: Mono, watch: Watch) {
        let detailed_until = if watch.is_detailed { now + DETAILED_FOR } else { now };
        if let Some(own) = self.places.get(&watch.attack).map(|&place| &mut self.list[place]) {
            self.victims.take_if(|_| own.watch.ended.is_none() && watch.ended.is_some());
            own.watch.ended = watch.ended.or(own.watch.ended);
            (own.renewed_at, own.detailed_until) = (now, own.detailed_until.max(detailed_until));
            let Watch { vectors, source_ports, .. } = &mut own.watch;
            let before = (*vectors, source_ports.len());
            *vectors |= watch.vectors;
            let added =
                Vec::from_iter(watch.source_ports.into_iter().filter(|it| !source_ports.contains(it)));
            source_ports.extend(added);
            source_ports.truncate(MOST_PORTS);
            if before != (*vectors, source_ports.len()) {
                (own.next_test, self.new) = (Some(test_of(&own.watch)), self.new + 1);
            }
        } else if self.list.len() < MOST_WATCHES {
            self.places.insert(watch.attack.clone(), self.list.len());
            let (whole, latest) = Default::default();
            self.list.push(Watching {
                test: FloodTest::new(watch.victim),
                next_test: Some(test_of(&watch)),
                meter: Meter::new(watch.attack.began),
                terms: None,
                found: Picked::default(),
                watch,
                made_at: now,
                renewed_at: now,
                detailed_until,
                has_past: false,
                whole,
                latest,
            });
            (self.victims, self.new) = (None, self.new + 1);
        }
    }

    /// Drops the watches that have lapsed, and shares the memory among the rest. Call it about once a second.
    pub fn tidy(&mut self, now: Mono, rng: &mut SmallRng) {
        let count = self.list.len();
        // In an endless campaign, the oldest of the ended attacks make room for the next.
        let mut surplus = count.saturating_sub(MOST_WATCHES * 3 / 4);
        self.list.retain(|own| {
            let makes_room = surplus > 0 && own.watch.ended.is_some();
            surplus -= usize::from(makes_room);
            // The servers renew no watch after its end, and take minutes to fetch a campaign.
            let lease = if own.watch.ended.is_some() { REACH } else { WATCH_LEASE };
            !makes_room && now.since(own.renewed_at) < lease
        });
        if self.list.len() < count {
            self.places = self.list.iter().map(|own| own.watch.attack.clone()).zip(0..).collect();
            self.victims = None;
        }
        self.share_memory(now);
        self.list.iter_mut().for_each(|own| own.bound(now, self.keep, rng));
    }

    fn share_memory(&mut self, now: Mono) {
        let detailed = self.list.iter().filter(|own| now < own.detailed_until).count();
        let plain = SHARED_HEADERS / self.list.len().max(1);
        self.keep = [plain, plain.max(DETAILED_HEADERS / detailed.max(1))].map(|it| it.min(PROFILE_HEADERS));
    }

    pub fn victims(&mut self) -> Arc<Victims> {
        let open = self.list.iter().enumerate().filter(|(_, own)| own.watch.ended.is_none());
        let make = || Arc::new(open.map(|(place, own)| (place, own.watch.victim)).collect());
        self.victims.get_or_insert_with(make).clone()
    }

    pub fn detailed(&self, now: Mono) -> Arc<Victims> {
        let detailed = self.list.iter().filter(|own| now < own.detailed_until && own.watch.ended.is_none());
        Arc::new(Victims::with_fine_bitmap(detailed.map(|own| own.watch.victim).enumerate()))
    }

    /// A watch gets what came before its first batch from the picks, and all that comes after from the hits. So both
    /// must reach up to the same moment.
    pub fn take(&mut self, now: Now, setup: &Setup, (past, hits): (&Past, &[Pick]), rng: &mut SmallRng) {
        let victims = self.victims();
        for hit in hits {
            let mut narrowest = Narrowest::default();
            for place in victims.around(hit.sample.destination) {
                let own = &mut self.list[place];
                if own.test.selects(&hit.sample) && own.spans(setup, hit) {
                    own.add_header(now.mono, setup, hit, self.keep, rng);
                    if narrowest.is(own.watch.victim) {
                        own.add_to_steps((setup, &self.sets), hit, 1.0);
                        let most = ROUTERS_FOR_HEADER * own.keep(now.mono, self.keep);
                        own.meter.add_to_rates(hit, most.min(MOST_RATES));
                    }
                }
            }
        }
        if std::mem::take(&mut self.new) > 0 {
            self.share_memory(now.mono);
            self.search(now, setup, past, rng);
        }
        self.list.iter_mut().filter(|own| own.watch.ended.is_none()).for_each(|own| own.meter.turn(now.wall));
    }

    /// A new vector has been there for a moment by the time that a server names it, so it is searched for too.
    fn search(&mut self, now: Now, setup: &Setup, past: &Past, rng: &mut SmallRng) {
        for own in self.list.iter_mut().filter(|own| own.next_test.is_some()) {
            own.terms = setup.prefixes.longest(own.watch.victim).map(|row| row.value.clone());
        }
        let new = self.list.iter().enumerate().filter(|(_, own)| own.next_test.is_some());
        let first = new.clone().map(|(_, own)| own.watch.attack.began).min().unwrap_or(now.wall);
        let victims = Victims::from_iter(new.map(|(place, own)| (place, own.watch.victim)));
        // Only if there is a carpet can an older watch have counted what a new one selects.
        let nets = || self.list.iter().map(|own| own.watch.victim);
        let has_carpet = nets().any(|net| net.prefix_len() < net.max_prefix_len());
        let nested = has_carpet.then(|| Victims::from_iter(nets().enumerate()));
        let picks = past.picks_within(now.mono, now.wall.since(first) + DATE_MARGIN);
        let mut all = Picked::default();
        for pick in picks {
            all.add(pick);
            if victims.suspect(pick.sample.destination).is_none() {
                continue;
            }
            let (mut before, mut after) = (Narrowest::default(), Narrowest::default());
            for place in nested.as_ref().unwrap_or(&victims).around(pick.sample.destination) {
                let own = &mut self.list[place];
                if !own.next_test.as_ref().unwrap_or(&own.test).selects(&pick.sample)
                    || !own.spans(setup, pick)
                {
                    continue;
                }
                let is_new = !own.test.selects(&pick.sample);
                if is_new {
                    own.add_header(now.mono, setup, pick, self.keep, rng);
                    own.found.add(pick);
                }
                match (!is_new && before.is(own.watch.victim), after.is(own.watch.victim)) {
                    (false, true) => own.add_to_steps((setup, &self.sets), pick, 1.0),
                    (true, false) => own.add_to_steps((setup, &self.sets), pick, -1.0),
                    _ => {}
                }
            }
        }
        for own in &mut self.list {
            let Some(test) = own.next_test.take() else { continue };
            let missed = own.watch.ended.unwrap_or(now.wall).since(own.watch.attack.began);
            let is_coarse = (all.is_coarse() || own.found.is_coarse())
                && own.found.picks < ENOUGH_PICKS_PER_S * missed.as_secs_f32();
            if !own.has_past && is_coarse {
                own.meter.known_from = now.wall;
            }
            (own.test, own.has_past) = (test, true);
        }
    }

    /// With its meter, and headers of all of its flood.
    pub fn metered(&mut self, attack: &AttackKey) -> Option<(&Watch, &mut Meter, &[Header])> {
        let own = &mut self.list[*self.places.get(attack)?];
        Some((&own.watch, &mut own.meter, &own.whole))
    }

    pub fn made_at(&self, attack: &AttackKey) -> Option<Mono> {
        Some(self.list[*self.places.get(attack)?].made_at)
    }

    /// None until the watch has had its past.
    pub fn headers(&self, attack: &AttackKey, subject: Subject) -> Option<Vec<Header>> {
        let Some(own) = self.places.get(attack).map(|&place| &self.list[place]) else {
            return Some(Vec::new());
        };
        let newest = own.latest.iter().map(|header| header.at_ms).max().unwrap_or_default();
        let is_latest =
            |(rank, it): &(usize, &Header)| *rank < FEWEST_LATEST || newest.since(it.at_ms) <= LATEST;
        own.has_past.then(|| match subject {
            Subject::Whole => own.whole.clone(),
            Subject::Latest => {
                own.latest.iter().rev().enumerate().filter(is_latest).map(|(_, it)| *it).collect()
            }
            _ => Vec::new(),
        })
    }
}

fn test_of(watch: &Watch) -> FloodTest {
    let mut test = FloodTest::new(watch.victim);
    test.add(watch.vectors, &watch.source_ports);
    test
}

impl Watching {
    /// Whether the sample is of the attack's time and region.
    fn spans(&self, setup: &Setup, pick: &Pick) -> bool {
        self.meets(pick.span())
            && setup.regions.get(&pick.vantage).is_none_or(|it| *it == self.watch.attack.id.region)
    }

    fn meets(&self, Period { from, until }: Period) -> bool {
        until + DATE_MARGIN >= self.watch.attack.began
            && self.watch.ended.is_none_or(|it| from <= it + DATE_MARGIN)
    }

    fn add_to_steps(
        &mut self,
        (setup, sets): (&Setup, &FxHashMap<VantageId, RouterSet>),
        pick: &Pick,
        sign: f32,
    ) {
        let side = Side::of(pick.vantage, self.terms.as_deref());
        // Only a customer is shown a part of the steps.
        let customer = self.watch.customer.as_deref();
        let is_own =
            customer.is_none() || Sight::new(&setup.prefixes, customer).has(pick.header().destination);
        self.meter.add_to_steps((sets.get(&pick.vantage).copied(), side), pick, is_own, sign);
    }

    fn add_header(&mut self, now: Mono, setup: &Setup, pick: &Pick, keep: [usize; 2], rng: &mut SmallRng) {
        let (Watch { victim, customer, .. }, header) = (&self.watch, pick.header());
        // No profile has the headers of another customer inside a carpet, so they must not take the room of those that it has.
        let is_shown = || {
            Sight::new(&setup.prefixes, customer.as_deref()).has(header.destination)
                || Sight::of_victim(&setup.prefixes, *victim).has(header.destination)
        };
        if self.meets(Period { from: pick.at_ms, until: pick.at_ms }) && is_shown() {
            self.whole.push(header);
            self.latest.push_back(header);
            self.bound(now, keep, rng);
        }
    }

    fn keep(&self, now: Mono, keep: [usize; 2]) -> usize {
        keep[usize::from(now < self.detailed_until)]
    }

    fn bound(&mut self, now: Mono, keep: [usize; 2], rng: &mut SmallRng) {
        let keep = self.keep(now, keep);
        if self.whole.len() >= 2 * keep {
            thin(&mut self.whole, keep, rng);
            self.whole.shrink_to(2 * keep);
            self.whole.reserve_exact(keep);
        }
        let most_latest = (keep / 4).max(FEWEST_LATEST);
        if self.latest.len() > most_latest {
            self.latest.drain(..self.latest.len() - most_latest);
            self.latest.shrink_to(2 * most_latest);
        }
    }
}
