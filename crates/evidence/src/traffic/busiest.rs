//! The customers and hosts that received the most in the latest step.

use std::collections::HashMap;
use std::hash::Hash;
use std::net::IpAddr;

use floodwatch_model::attack::Rate;
use floodwatch_model::time::UnixMs;
use floodwatch_model::traffic::{Measure, Top, TopCustomer, TopHost};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{Load, STEP_MS};

/// The longest list that a reader gets.
pub const MOST_ROWS: usize = 100;
/// A step holds so many hosts at most. Then all but the busiest are forgotten.
const MOST_HOSTS: usize = 1 << 14;

/// A form of [`Top`] that can be added to another zone's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Busiest {
    pub from_ms: Option<UnixMs>,
    pub customers: Vec<(Option<SmolStr>, Load)>,
    /// Each with its customer.
    pub hosts: Vec<((IpAddr, Option<SmolStr>), Load)>,
    pub missing_routers: u32,
}

impl Busiest {
    /// The sum is dated by the older of the two.
    pub fn add(&mut self, other: Self) {
        fn join<Key: Eq + Hash>(own: &mut Vec<(Key, Load)>, more: Vec<(Key, Load)>) {
            let mut sums = HashMap::<Key, Load>::new();
            own.drain(..).chain(more).for_each(|(key, load)| *sums.entry(key).or_default() += load);
            own.extend(sums);
        }
        join(&mut self.customers, other.customers);
        join(&mut self.hosts, other.hosts);
        self.from_ms = self.from_ms.into_iter().chain(other.from_ms).min();
        self.missing_routers = self.missing_routers.saturating_add(other.missing_routers);
    }

    pub fn top(self, by: Measure, rows: usize) -> Top {
        let customers = sorted(self.customers, by, rows);
        let hosts = sorted(self.hosts, by, rows);
        Top {
            from_ms: self.from_ms,
            step_ms: STEP_MS,
            customers: customers
                .map(|(customer, Rate { pps, bps })| TopCustomer { customer, pps, bps })
                .collect(),
            hosts: hosts
                .map(|((host, customer), Rate { pps, bps })| TopHost { host, customer, pps, bps })
                .collect(),
            missing_routers: self.missing_routers,
        }
    }
}

fn sorted<Key: Ord>(all: Vec<(Key, Load)>, by: Measure, rows: usize) -> impl Iterator<Item = (Key, Rate)> {
    let figure = |rate: &Rate| if by == Measure::Bps { rate.bps } else { rate.pps };
    let mut all = Vec::from_iter(all.into_iter().map(|(key, load)| (key, load.rate())));
    all.sort_unstable_by(|a, b| figure(&b.1).cmp(&figure(&a.1)).then_with(|| a.0.cmp(&b.0)));
    all.into_iter().take(rows)
}

/// So many with the most packets, and as many of the others with the most bits.
pub(super) fn largest<Key>(mut rows: Vec<(Key, Load)>, each: usize) -> Vec<(Key, Load)> {
    if rows.len() > 2 * each {
        for measure in [0, 1] {
            let figure = |row: &(Key, Load)| row.1.figures()[measure];
            rows[measure * each..].select_nth_unstable_by(each, |a, b| figure(b).total_cmp(&figure(a)));
        }
        rows.truncate(2 * each);
    }
    rows
}

pub(super) fn bound_hosts(hosts: &mut HashMap<IpAddr, Load>) {
    if hosts.len() >= MOST_HOSTS {
        let kept = largest(hosts.drain().collect(), MOST_HOSTS / 8);
        hosts.extend(kept);
    }
}
