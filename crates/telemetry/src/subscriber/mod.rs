//! A server's half: it says what it wants of the senders, and puts their answers together.
//!
//! A sender is believed only about its own routers. A lone vantage may lie, so all that it can make a server hold is
//! bounded.

mod gathering;
mod polls;
mod steps;
mod watchlist;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::headers::AttackHeaders;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{VantageId, check_label};
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::Topology;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::gathering::Gathering;
use self::polls::Polls;
use self::steps::Steps;
use self::watchlist::Watchlist;
use crate::archive::Row;
use crate::load::LoadSeries;
use crate::profile::Profile;
use crate::survey::{Customers, Survey};
use crate::wire::{Interface, Item, Query, REACH, Request, Sighting, Subject, WatchId, next_page};

const IDLE_PAUSE: Duration = Duration::from_millis(500);
const WATCHING_PAUSE: Duration = Duration::from_millis(100);
const POLLING_PAUSE: Duration = Duration::from_millis(10);
/// More packets than any router forwards in a day. No sum of such weights overflows.
const MOST_WEIGHT: f32 = 1e15;
const MOST_INTERFACES_EACH: usize = 256;

pub struct Subscriber {
    topology: Arc<Topology>,
    customers: Arc<Customers>,
    /// Whether this server keeps profiles and graphs. One that does not only watches what it is asked about.
    keeps: bool,
    watchlist: Watchlist,
    steps: Steps,
    polls: Polls,
    interfaces: HashMap<VantageId, HashMap<u32, Interface>>,
    rng: SmallRng,
}

/// All that a server has gathered on an attack since it began to watch it.
#[derive(Clone, Debug, Default)]
pub struct Gathered {
    pub profile: Profile,
    /// The flood's recent headers, with their weights in packets a second.
    pub present: Vec<Sighting>,
    pub prelude: LoadSeries,
}

impl Subscriber {
    pub fn new(topology: Arc<Topology>, keeps: bool, seed: u64) -> Self {
        let (watchlist, steps, polls, interfaces) = Default::default();
        let (customers, rng) = (Customers::of(topology.prefixes()).into(), SmallRng::seed_from_u64(seed));
        Self { topology, customers, keeps, watchlist, steps, polls, interfaces, rng }
    }

    pub fn reconfigure(&mut self, topology: Arc<Topology>, customers: Customers, keeps: bool) {
        (self.topology, self.customers, self.keeps) = (topology, customers.into(), keeps);
    }

    pub fn customers(&self) -> Arc<Customers> {
        self.customers.clone()
    }

    /// Call it about twice a second.
    pub fn on_open_attacks(&mut self, now: Now, open: &[Attack]) {
        self.watchlist.watched.values_mut().for_each(|own| own.gathering.drop_old(now.wall));
        self.watchlist.on_open_attacks(now.mono, &self.topology, if self.keeps { open } else { &[] });
    }

    /// In place of [`Self::on_open_attacks`] with the last list. It looks only at the attacks that are watched.
    pub fn on_same_attacks(&mut self, now: Now) {
        self.watchlist.watched.values_mut().for_each(|own| own.gathering.drop_old(now.wall));
        self.watchlist.renew_largest(now.mono, &self.topology);
    }

    /// Watches the attack closely for a few seconds. Call [`Self::request`] next.
    pub fn on_asked(&mut self, now: Mono, attack: &Attack) {
        self.watchlist.on_asked(now, &self.topology, attack);
    }

    /// Asks the senders once for what they remember of an attack, if there is room.
    pub fn visit(&mut self, now: Now, attack: &Attack) {
        if attack.ended_ms.is_none_or(|ended| now.wall.since(ended) < REACH) {
            self.watchlist.visit(now.mono, &self.topology, attack);
        }
    }

    /// An attack that is watched, and was open within the last second.
    pub fn lately_open(&self, now: Mono, id: &AttackId) -> Option<Attack> {
        self.watchlist.lately_open(now, id).cloned()
    }

    /// Puts a question to these senders. Call [`Self::request`] next. None if too many are under way.
    pub fn begin_poll(
        &mut self,
        now: Mono,
        query: Query,
        senders: impl Iterator<Item = Sender>,
    ) -> Option<u32> {
        self.polls.begin(now, query, self.rng.random(), senders)
    }

    /// Sends the requests that are due, and returns the pause until the next call.
    pub fn request(&mut self, now: Mono, mut send: impl FnMut(Sender, Vec<Request>)) -> Duration {
        let mut queues = BTreeMap::<Sender, VecDeque<Request>>::new();
        self.watchlist.request(now, |sender, request| queues.entry(sender).or_default().push_back(request));
        self.polls.request(now, |sender, request| queues.entry(sender).or_default().push_front(request));
        for (sender, queue) in queues {
            pages(queue).for_each(|page| send(sender, page));
        }
        match (self.polls.is_empty(), self.watchlist.watched.is_empty()) {
            (false, _) => POLLING_PAUSE,
            (true, false) => WATCHING_PAUSE,
            (true, true) => IDLE_PAUSE,
        }
    }

    /// Takes one datagram, and returns the pages that answer it.
    pub fn on_items(
        &mut self,
        now: Now,
        sender: Sender,
        items: Vec<Item>,
    ) -> impl Iterator<Item = Vec<Request>> + use<> {
        pages(items.into_iter().filter_map(|item| self.on_item(now, sender, item)).collect())
    }

    fn on_item(&mut self, now: Now, sender: Sender, item: Item) -> Option<Request> {
        let Self { topology, customers, watchlist, rng, .. } = self;
        let hears = |vantage| hears(topology, sender, vantage);
        match item {
            Item::Header(watch, sighting) => {
                let (own, sighting) = admit(now, topology, watchlist, (sender, watch), sighting)?;
                own.on_header(sender, sighting, rng);
            }
            Item::CalmHeader(watch, sighting) => {
                match admit(now, topology, watchlist, (sender, watch), sighting) {
                    Some((own, sighting)) => own.on_calm_header(sender, Some(sighting)),
                    None => watchlist.watched.get_mut(&watch)?.gathering.on_calm_header(sender, None),
                }
            }
            Item::Calm { watch, count, seconds } => {
                watchlist.watched.get_mut(&watch)?.gathering.on_calm(sender, count, seconds)
            }
            Item::Prelude { watch, set, mut loads } if hears(set.0) => {
                let own = &mut watchlist.watched.get_mut(&watch)?.gathering;
                if !is_in_region(topology, set.0, &own.attack) {
                    loads.fill(Default::default());
                }
                own.on_prelude(sender, set, &loads);
            }
            Item::Interface(mut interface) if hears(interface.vantage) => {
                let known = self.interfaces.entry(interface.vantage).or_default();
                if known.len() >= MOST_INTERFACES_EACH && !known.contains_key(&interface.ifindex) {
                    known.clear();
                }
                interface.name.take_if(|name| check_label(name).is_err());
                known.insert(interface.ifindex, interface);
            }
            Item::Offer(offer) if self.keeps && hears(offer.set.0) => {
                return self.steps.on_offer(now, sender, offer, customers);
            }
            Item::Offer(offer) => return Some(Request::Dismiss { statement: offer.statement }),
            Item::Statement { statement, part, rows } => {
                return self.steps.on_part(sender, (statement, part), rows, customers);
            }
            Item::Answer { number, part, parts, mut rows } => {
                rows.retain(|&(set, subject, _)| {
                    hears(set.0) && !matches!(subject, Subject::Router(it) if !hears(it))
                });
                self.polls.on_part(sender, number, (part, parts), rows);
            }
            Item::Prelude { .. } | Item::Interface(_) => {}
        }
        None
    }

    /// False while the first answer to a close watch is still on its way.
    pub fn is_answered(&mut self, attack: &Attack) -> bool {
        self.watchlist.get(attack).is_none_or(|own| own.has_full_answer())
    }

    pub fn headers(&mut self, now: Now, attack: &Attack) -> Option<AttackHeaders> {
        let own = self.watchlist.get(attack)?;
        own.drop_old(now.wall);
        Some(own.headers(now.wall, &self.topology))
    }

    pub fn gathered(&mut self, now: Now, attack: &Attack) -> Option<Gathered> {
        let own = self.watchlist.get(attack)?;
        own.drop_old(now.wall);
        let present =
            if attack.ended_ms.is_none() { own.present_flood(now.wall, &self.topology) } else { Vec::new() };
        let mut profile = Profile { sightings: own.whole_flood(&self.topology), ..Profile::default() };
        for &Sighting { vantage, header, .. } in profile.sightings.iter().chain(&present) {
            if let Some(interface) = self.interfaces.get(&vantage).and_then(|own| own.get(&header.ifindex)) {
                profile.interfaces.entry((vantage, header.ifindex)).or_insert_with(|| interface.clone());
            }
            if let Some(name) = self.topology.seat(vantage).and_then(|(_, seat)| seat.name.as_ref()) {
                profile.routers.entry(vantage).or_insert_with(|| name.to_string());
            }
        }
        Some(Gathered { profile, present, prelude: own.prelude() })
    }

    /// The attacks whose [gathered](Self::gathered) headers should be written to disk now.
    pub fn due_for_saving(&mut self, now: Mono) -> Vec<Attack> {
        self.watchlist.due_for_saving(now)
    }

    /// Frees the attack's memory, if it was no longer watched at `saved_at`.
    pub fn on_saved(&mut self, saved_at: Mono, id: &AttackId) {
        self.watchlist.on_saved(saved_at, id);
    }

    pub fn watched(&self) -> usize {
        self.watchlist.watched.len()
    }

    /// The steps of the graphs that have changed since the last call, each with its start in steps.
    pub fn take_changed_steps(&mut self, now: Now) -> Vec<(u64, Row)> {
        self.steps.take_changed(now)
    }

    pub fn is_poll_complete(&self, number: u32) -> bool {
        self.polls.is_complete(number, &self.topology)
    }

    pub fn survey(&self, number: u32) -> Option<Survey> {
        self.polls.survey(number, &self.topology, &self.customers)
    }
}

fn pages(mut queue: VecDeque<Request>) -> impl Iterator<Item = Vec<Request>> {
    std::iter::from_fn(move || Some(next_page(&mut queue)).filter(|page| !page.is_empty()))
}

fn hears(topology: &Topology, sender: Sender, vantage: VantageId) -> bool {
    let collectors = topology.collectors();
    match sender {
        Sender::Vantage(own) => own == vantage,
        Sender::Collector(id) => (collectors.binary_search_by_key(&id, |it| it.id))
            .is_ok_and(|place| collectors[place].vantages.binary_search(&vantage).is_ok()),
    }
}

fn is_in_region(topology: &Topology, vantage: VantageId, attack: &Attack) -> bool {
    topology.seat(vantage).is_some_and(|(cell, _)| cell.region == attack.region)
}

/// None unless the header is the sender's to report, and belongs to the attack.
fn admit<'a>(
    now: Now,
    topology: &Topology,
    watchlist: &'a mut Watchlist,
    (sender, watch): (Sender, WatchId),
    mut sighting: Sighting,
) -> Option<(&'a mut Gathering, Sighting)> {
    let own = &mut watchlist.watched.get_mut(&watch)?.gathering;
    sighting.header.at_ms = sighting.header.at_ms.min(now.wall);
    // Another customer's prefix may lie inside a carpet.
    let customer = |net| topology.prefixes().longest(net).map(|row| &row.customer);
    let is_sound = [sighting.vantage, sighting.set.0].into_iter().all(|it| hears(topology, sender, it))
        && is_in_region(topology, sighting.vantage, &own.attack)
        && own.victim.contains(&sighting.header.destination)
        && customer(sighting.header.destination.into()) == customer(own.victim)
        && (1.0..=MOST_WEIGHT).contains(&sighting.header.weight);
    is_sound.then_some((own, sighting))
}
