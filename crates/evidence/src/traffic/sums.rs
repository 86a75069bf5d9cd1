//! Adds up one statement for each set of routers, step by step.
//!
//! Twins are never added: the one that has heard its routers for longer counts alone. A step stays in memory while
//! senders hold it, so a set that was cut off still joins it.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::time::{Mono, Now, UnixMs};
use rustc_hash::{FxHashMap, FxHashSet};

use super::busiest::{Busiest, MOST_ROWS, bound_hosts, largest};
use super::statements::LONGEST_LAG;
use super::wire::{Content, Head};
use super::{Account, HELD_STEPS, Load, STEP_MS};
use crate::profile::RouterSet;
use crate::subscriber::Senders;

/// A statement that has missed more than this share of its routers' time waits for the twin's: while the twin
/// runs, and for so long in any case.
const NEARLY_ALL: f32 = 0.99;
const TWIN_WAIT: Duration = Duration::from_secs(5);
/// A step is known if no more than one part in so many is missing, of the routers and of the packets.
const MISSING_PARTS: u64 = 10;
/// Hubs add up the zones' lists, so these are longer than a reader's.
const BUSIEST_ROWS: usize = 4 * MOST_ROWS;

pub struct Statement {
    pub head: Head,
    pub parts: Vec<Content>,
}

/// Every customer's mean traffic in one step.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Row {
    /// How many of the finest steps it is the mean of.
    pub steps: u32,
    /// The routers whose statements it holds, summed over those steps, less one for each step that lacks a customer.
    /// Of two rows, the higher has missed less.
    pub rank: u64,
    /// Sorted. An account with no traffic is left out.
    pub loads: Vec<(Account, Load)>,
}

#[derive(Default)]
pub struct Sums {
    steps: BTreeMap<u64, Step>,
    pub busiest: Arc<Busiest>,
}

#[derive(Default)]
struct Step {
    began_at: Mono,
    added: FxHashSet<RouterSet>,
    awaiting_twins: FxHashMap<RouterSet, (Statement, Mono)>,
    total: Head,
    customers: FxHashMap<Account, Load>,
    /// A lone vantage chooses these keys, so they have a keyed hash.
    hosts: HashMap<IpAddr, Load>,
    has_changed: bool,
    /// Some traffic was of a customer that is not listed here, perhaps because it has been removed since.
    lacks_a_customer: bool,
}

impl Sums {
    pub fn showing(busiest: Arc<Busiest>) -> Self {
        Self { steps: BTreeMap::new(), busiest }
    }

    pub fn has(&self, step: u64, set: RouterSet) -> bool {
        self.steps.get(&step).is_some_and(|own| own.added.contains(&set))
    }

    /// Whether the rest of a statement with that head is worth fetching. If the twin's is no worse, that one is added.
    pub fn wants(&mut self, (step, set): (u64, RouterSet), head: &Head, senders: &Senders) -> bool {
        let Some(own) = self.steps.get_mut(&step) else { return true };
        if own.awaiting_twins.get(&set).is_some_and(|(twin, _)| twin.head.heard >= NEARLY_ALL * head.heard) {
            own.awaiting_twins.remove(&set).into_iter().for_each(|(twin, _)| own.add(set, twin, senders));
        }
        !own.added.contains(&set)
    }

    pub fn on_statement(
        &mut self,
        now: Mono,
        (step, set): (u64, RouterSet),
        it: Statement,
        senders: &Senders,
    ) {
        if self.wants((step, set), &it.head, senders) {
            let own = self.steps.entry(step).or_insert_with(|| Step { began_at: now, ..Step::default() });
            let is_last = own.awaiting_twins.remove(&set).is_some() || !senders.has_twins(set);
            match is_last || it.head.heard >= NEARLY_ALL * it.head.routers as f32 {
                true => own.add(set, it, senders),
                false => _ = own.awaiting_twins.insert(set, (it, now)),
            }
        }
    }

    /// The steps that have changed and are known. `is_owed` says whether a running sender has more to add to a step.
    pub fn settle(
        &mut self,
        now: Now,
        senders: &Senders,
        is_owed: impl Fn(&Self, u64) -> bool,
    ) -> Vec<(u64, Row)> {
        let present = now.wall.0 / STEP_MS;
        self.steps.retain(|&step, _| step.abs_diff(present) <= HELD_STEPS);
        let is_settled = |&(&step, own): &(&u64, &Step)| {
            (own.has_changed || !own.awaiting_twins.is_empty())
                && own.awaiting_twins.values().all(|(_, since)| now.mono.since(*since) >= TWIN_WAIT)
                && (now.mono.since(own.began_at) >= LONGEST_LAG || !is_owed(self, step))
        };
        let settled = Vec::from_iter(self.steps.iter().filter(is_settled).map(|(&step, _)| step));
        let mut rows = Vec::new();
        for step in settled.into_iter().rev() {
            let own = self.steps.get_mut(&step).expect("it was just listed");
            std::mem::take(&mut own.awaiting_twins)
                .into_iter()
                .for_each(|(set, (it, _))| own.add(set, it, senders));
            let absent = senders.roster().saturating_sub(own.total.routers);
            let shown = self.busiest.from_ms.filter(|&from| from <= now.wall);
            if shown <= Some(UnixMs(step * STEP_MS)) {
                self.busiest = own.busiest(step, absent, senders).into();
            }
            rows.extend(own.row(absent).map(|row| (step, row)));
            own.has_changed = false;
            if absent == 0 {
                // Nothing more can join it.
                (own.customers, own.hosts) = Default::default();
            }
        }
        if self.busiest.from_ms.is_some_and(|from| now.wall.since(from) > 2 * LONGEST_LAG) {
            self.busiest = Arc::default();
        }
        rows
    }

    pub fn is_complete(&self, step: u64, senders: &Senders) -> bool {
        self.steps.get(&step).is_some_and(|own| own.total.routers >= senders.roster())
    }
}

impl Step {
    fn add(&mut self, set: RouterSet, Statement { head, parts }: Statement, senders: &Senders) {
        self.added.insert(set);
        self.has_changed = true;
        let total = &mut self.total;
        total.routers += head.routers;
        total.heard += head.heard;
        total.packets = total.packets.saturating_add(head.packets);
        total.missed_packets = total.missed_packets.saturating_add(head.missed_packets);
        total.missing_routers += head.missing_routers.min(head.routers);
        for part in parts {
            match part {
                Content::Customers(rows) => {
                    let is_listed =
                        |it: &Account| *it == Account::NO_CUSTOMER || senders.customer(*it).is_some();
                    self.lacks_a_customer |= !rows.iter().all(|(account, _)| is_listed(account));
                    let listed = rows.into_iter().filter(|(account, _)| is_listed(account));
                    listed.for_each(|(account, load)| *self.customers.entry(account).or_default() += load);
                }
                Content::Hosts(rows) => {
                    rows.into_iter().for_each(|(host, load)| *self.hosts.entry(host).or_default() += load);
                    bound_hosts(&mut self.hosts);
                }
                Content::Head(_) => {}
            }
        }
    }

    /// None if too much is missing, since a part would read as a dip.
    fn row(&self, absent: u32) -> Option<Row> {
        let Head { routers, heard, packets, missed_packets, .. } = self.total;
        let is_small = |missing: u64, there: u64| missing <= missing.saturating_add(there) / MISSING_PARTS;
        (heard > 0.0 && is_small(absent.into(), routers.into()) && is_small(missed_packets, packets)).then(
            || {
                let mut loads =
                    Vec::from_iter(self.customers.iter().map(|(&account, &load)| (account, load)));
                let mut all = Load::default();
                loads.iter().for_each(|(_, load)| all += load.settled());
                loads.push((Account::ALL, all));
                loads.sort_unstable_by_key(|&(account, _)| account);
                // A peer that added the step up in time has that customer, and its row must win.
                Row { steps: 1, rank: u64::from(routers).saturating_sub(self.lacks_a_customer.into()), loads }
            },
        )
    }

    fn busiest(&self, step: u64, absent: u32, senders: &Senders) -> Busiest {
        let customers = largest(self.customers.iter().map(|(&a, &b)| (a, b)).collect(), BUSIEST_ROWS);
        let hosts = largest(self.hosts.iter().map(|(&a, &b)| (a, b)).collect(), BUSIEST_ROWS);
        let owner = |host: IpAddr| senders.topology.prefixes().longest(host.into())?.customer.clone();
        Busiest {
            from_ms: Some(UnixMs(step * STEP_MS)),
            customers: customers
                .into_iter()
                .map(|(it, load)| (senders.customer(it).cloned(), load))
                .collect(),
            hosts: hosts.into_iter().map(|(host, load)| ((host, owner(host)), load)).collect(),
            missing_routers: absent + self.total.missing_routers,
        }
    }
}
