//! The senders' answers to one question, added up.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::traffic::{Measure, Top, TopRow};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::load::{Account, Load};
use crate::wire::Subject;

/// A sender tells of this many hosts, prefixes and customers for each set of routers. So a destination's rate lacks the
/// sets in which it is not among those.
pub const MOST_TOP_ROWS: usize = 100;

/// Those of several zones can be added up in turn.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    /// Each with its customer.
    pub rows: Vec<(Subject, Option<SmolStr>, Load)>,
    pub missing_routers: usize,
}

/// The names of the customers in a prefix list.
#[derive(Default)]
pub struct Customers(pub BTreeMap<Account, SmolStr>);

impl Customers {
    pub fn of(prefixes: &PrefixList) -> Self {
        let names = prefixes.values().filter_map(|terms| terms.customer.clone());
        Self(names.map(|name| (Account::of(Some(&name)), name)).collect())
    }

    /// The name may be in another case, unless another customer has exactly that name.
    pub fn find(&self, name: &str) -> Option<Account> {
        let alike =
            || self.0.iter().find(|(_, own)| own.eq_ignore_ascii_case(name)).map(|(&account, _)| account);
        Some(Account::of(Some(name))).filter(|account| self.0.contains_key(account)).or_else(alike)
    }
}

impl Survey {
    pub fn add(&mut self, other: Self) {
        let mut sums = BTreeMap::<Subject, (Option<SmolStr>, Load)>::new();
        for (subject, customer, load) in self.rows.drain(..).chain(other.rows) {
            sums.entry(subject).or_insert((customer, Load::default())).1 += load;
        }
        self.rows = sums.into_iter().map(|(subject, (customer, load))| (subject, customer, load)).collect();
        self.missing_routers += other.missing_routers;
    }

    pub fn top(mut self, measure: Measure, limit: usize) -> Top {
        let mut top = Top { missing_routers: self.missing_routers, ..Top::default() };
        self.rows.sort_by_cached_key(|(.., load)| Reverse(measure.of(load.rate())));
        for (subject, customer, load) in self.rows {
            let (list, prefix) = match subject {
                Subject::Host(address) => (&mut top.hosts, Some(address.into())),
                Subject::Prefix(prefix) => (&mut top.prefixes, Some(prefix)),
                Subject::Customer(_) if customer.is_some() => (&mut top.customers, None),
                _ => continue,
            };
            let (rate, customer) = (load.rate(), customer.map(String::from));
            list.extend((list.len() < limit).then_some(TopRow {
                prefix,
                customer,
                pps: rate.pps,
                bps: rate.bps,
            }));
        }
        top
    }
}
