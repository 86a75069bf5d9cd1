//! Who may speak for which routers, by the configuration.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use floodwatch_model::keys::{CollectorId, Sender};
use floodwatch_model::names::VantageId;
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::budget::Budget;
use rustc_hash::FxHashMap;
use smol_str::SmolStr;

use crate::profile::RouterSet;
use crate::traffic::Account;
use crate::wire::{ROUTERS_IN_REQUEST, Request, pages_per_s};

pub struct Senders {
    pub(crate) topology: Arc<Topology>,
    budget: Budget,
    /// Of each router that is no lone vantage.
    collectors: HashMap<VantageId, (RouterSet, Arc<[CollectorId]>)>,
    /// How many routers each has.
    sizes: HashMap<CollectorId, usize>,
    sets: HashMap<CollectorId, BTreeMap<RouterSet, Vec<VantageId>>>,
    roster: u32,
    customers: FxHashMap<Account, SmolStr>,
}

impl Senders {
    /// It walks the whole roster.
    pub fn of(topology: Arc<Topology>) -> Self {
        let mut by_router = BTreeMap::<VantageId, Vec<CollectorId>>::new();
        for collector in topology.collectors() {
            collector.vantages.iter().for_each(|&it| by_router.entry(it).or_default().push(collector.id));
        }
        let mut sets = HashMap::<Vec<CollectorId>, (RouterSet, Arc<[CollectorId]>)>::new();
        let in_set = |(vantage, own): (VantageId, Vec<CollectorId>)| {
            (vantage, sets.entry(own).or_insert_with_key(|own| (RouterSet(vantage), own[..].into())).clone())
        };
        let collectors: HashMap<_, _> = HashMap::from_iter(by_router.into_iter().map(in_set));
        let sets = topology.collectors().iter().map(|collector| {
            let mut own = BTreeMap::<_, Vec<_>>::new();
            collector.vantages.iter().for_each(|it| own.entry(collectors[it].0).or_default().push(*it));
            (collector.id, own)
        });
        let names = topology.prefixes().values().filter_map(|terms| terms.customer.clone());
        Self {
            roster: (collectors.len() + topology.lone_vantages().count()) as u32,
            customers: names.map(|name| (Account::of(&name), name)).collect(),
            budget: topology.budget(),
            sets: sets.collect(),
            collectors,
            sizes: topology.collectors().iter().map(|it| (it.id, it.vantages.len())).collect(),
            topology,
        }
    }

    /// How many datagrams a second it may send to this server.
    pub fn pages_per_s(&self, sender: Sender) -> f64 {
        let routers = if let Sender::Collector(id) = sender { self.sizes.get(&id) } else { None };
        pages_per_s(self.budget, routers.copied().unwrap_or(1))
    }

    /// Those that hear these routers.
    pub(super) fn hearing(&self, routers: &[VantageId]) -> BTreeSet<Sender> {
        let mut senders = BTreeSet::new();
        for &vantage in routers {
            match self.collectors.get(&vantage) {
                Some((_, own)) => senders.extend(own.iter().copied().map(Sender::Collector)),
                None => _ = senders.insert(Sender::Vantage(vantage)),
            }
        }
        senders
    }

    pub(crate) fn set_around(&self, vantage: VantageId) -> RouterSet {
        self.collectors.get(&vantage).map_or(RouterSet(vantage), |(set, _)| *set)
    }

    pub(crate) fn sets_of(&self, sender: Sender) -> impl Iterator<Item = RouterSet> {
        let (lone, sets) = match sender {
            Sender::Vantage(own) => (Some(RouterSet(own)), None),
            Sender::Collector(id) => (None, self.sets.get(&id)),
        };
        lone.into_iter().chain(sets.into_iter().flat_map(BTreeMap::keys).copied())
    }

    pub(super) fn has_sets_of(&self, other: &Self) -> bool {
        (self.roster, &self.sets) == (other.roster, &other.sets)
    }

    /// How many routers it has.
    pub(crate) fn size_of(&self, set: RouterSet) -> u32 {
        let Some((_, own)) = self.collectors.get(&set.0) else { return 1 };
        self.sets[&own[0]].get(&set).map_or(0, |routers| routers.len() as u32)
    }

    pub(crate) fn has_twins(&self, set: RouterSet) -> bool {
        self.collectors.get(&set.0).is_some_and(|(_, own)| own.len() > 1)
    }

    /// How many routers there are in all.
    pub(crate) fn roster(&self) -> u32 {
        self.roster
    }

    pub fn customer(&self, account: Account) -> Option<&SmolStr> {
        self.customers.get(&account)
    }

    /// They tell a collector its sets, if it has several.
    pub(super) fn requests_of_sets(&self, sender: Sender) -> impl Iterator<Item = Request> {
        let sets = if let Sender::Collector(id) = sender { self.sets.get(&id) } else { None };
        sets.filter(|sets| sets.len() > 1).into_iter().flatten().flat_map(|(&set, routers)| {
            routers.chunks(ROUTERS_IN_REQUEST).map(move |some| Request::Set(set, some.into()))
        })
    }

    /// None unless the router is that sender's to report.
    pub(super) fn set_of(&self, sender: Sender, vantage: VantageId) -> Option<RouterSet> {
        match (sender, self.collectors.get(&vantage)) {
            (Sender::Vantage(own), None) => (own == vantage).then_some(RouterSet(vantage)),
            (Sender::Collector(id), Some((set, own))) => own.contains(&id).then_some(*set),
            _ => None,
        }
    }
}
