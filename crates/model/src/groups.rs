//! Who speaks for which addresses, and how many of them may lie.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;

use floodwatch_tables::{Row, Table};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::ids::GuardId;
use crate::names::{VantageId, check_label};

/// How many members of a cell or a guard may lie.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tolerance {
    pub share: f64,
    pub most: Option<u32>,
}

impl Tolerance {
    /// f, for a group of `roster` members.
    pub fn liars(self, roster: usize) -> usize {
        // The nudge makes 0.3333 of 12 four liars, and 0.29 of 100 not 28.
        let liars = (roster as f64 * self.share + 1e-3) as usize;
        self.most.map_or(liars, |most| liars.min(most as usize))
    }
}

/// The edge routers, side by side, that one exit to a customer attaches to. All are in one region.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Guard {
    /// Sorted, without repeats.
    pub vantages: Vec<VantageId>,
}

impl Guard {
    pub fn id(&self) -> GuardId {
        GuardId::of(&self.vantages)
    }
}

/// A customer's own limits. A missing one is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limits {
    /// No rise below the floor is an attack.
    pub floor_pps: Option<u64>,
    pub floor_bps: Option<u64>,
    /// Any traffic above a ceiling is one.
    pub ceiling_pps: Option<u64>,
    pub ceiling_bps: Option<u64>,
    /// Nothing is.
    pub is_exempt: bool,
}

/// What the list says about the addresses whose longest prefix has these terms.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms {
    pub customer: Option<SmolStr>,
    /// Sorted, without repeats.
    pub guards: Vec<Guard>,
    pub limits: Limits,
}

/// One row of the list. It has the fields of its [`Terms`] too.
pub type Prefix = Row<Terms>;

/// The addresses that the network protects. If there are none, it protects all. It is read as a [`Table`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PrefixList(pub Table<Terms>);

impl Deref for PrefixList {
    type Target = Table<Terms>;

    fn deref(&self) -> &Table<Terms> {
        &self.0
    }
}

/// One prefix as an operator lists it. A prefix with several guards may be listed once for each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    pub net: IpNet,
    pub customer: Option<SmolStr>,
    pub guards: Vec<Vec<VantageId>>,
    pub limits: Limits,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListingError {
    #[error("{0} has bits set beyond its length: write {trunc}, or a longer length", trunc = .0.trunc())]
    HostBits(IpNet),
    #[error("{0} has a floor above its ceiling: swap them, or remove one")]
    FloorAboveCeiling(IpNet),
    #[error("{0} has a ceiling of 0, which makes all its traffic an attack: leave it empty for the default")]
    NoCeiling(IpNet),
    #[error("{0} is listed with two customers, or two sets of limits: make them agree")]
    Twice(IpNet),
}

impl Listing {
    pub fn check(&self) -> Result<(), ListingError> {
        check(self.net, self.limits)
    }
}

fn check(net: IpNet, limits: Limits) -> Result<(), ListingError> {
    let Limits { floor_pps, floor_bps, ceiling_pps, ceiling_bps, .. } = limits;
    if net != net.trunc() {
        return Err(ListingError::HostBits(net));
    }
    for (floor, ceiling) in [(floor_pps, ceiling_pps), (floor_bps, ceiling_bps)] {
        match ceiling {
            Some(0) => return Err(ListingError::NoCeiling(net)),
            Some(_) if floor > ceiling => return Err(ListingError::FloorAboveCeiling(net)),
            _ => {}
        }
    }
    Ok(())
}

impl Terms {
    /// Puts the guards in order, and drops those that are empty or repeated.
    pub fn new(customer: Option<SmolStr>, guards: Vec<Vec<VantageId>>, limits: Limits) -> Self {
        let guard = |vantages| Guard { vantages: BTreeSet::from_iter(vantages).into_iter().collect() };
        let guards: BTreeSet<_> = guards.into_iter().filter(|it| !it.is_empty()).map(guard).collect();
        Self { customer, guards: guards.into_iter().collect(), limits }
    }

    pub fn is_guard(&self, vantage: VantageId) -> bool {
        self.guards.iter().any(|guard| guard.vantages.binary_search(&vantage).is_ok())
    }
}

impl From<&Prefix> for Listing {
    fn from(prefix: &Prefix) -> Self {
        let guards = prefix.guards.iter().map(|guard| guard.vantages.clone()).collect();
        Self { net: prefix.net, customer: prefix.customer.clone(), guards, limits: prefix.limits }
    }
}

/// Wherever a person gives a prefix, an address stands for its host.
pub fn prefix_or_address(text: &str) -> Option<IpNet> {
    text.parse().ok().or_else(|| text.parse::<std::net::IpAddr>().ok().map(IpNet::from))
}

impl PrefixList {
    /// The same listings give the same list, in whatever order they come.
    pub fn new(listings: Vec<Listing>) -> Result<Self, ListingError> {
        let row = |Listing { net, customer, guards, limits }| Prefix {
            net,
            value: Terms::new(customer, guards, limits).into(),
        };
        Self::of_rows(listings.into_iter().map(row).collect())
    }

    /// A prefix that has several rows gets the guards of all.
    pub fn of_rows(mut rows: Vec<Prefix>) -> Result<Self, ListingError> {
        rows.iter().try_for_each(|row| check(row.net, row.limits))?;
        rows.sort_by_key(|row| row.net);
        let patch = rows.chunk_by(|a, b| a.net == b.net).map(|same| Ok((same[0].net, Some(joined(same)?))));
        Ok(Self(Table::default().patched(&patch.collect::<Result<_, _>>()?)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A tracker takes so many in some milliseconds.
    pub const ROWS_IN_A_STEP: usize = 5000;

    /// Lists that lead towards `next`, each `rows` rows from the last, and none if it is no further than that. On the way
    /// each address changes its terms once at most: rows come from the inside out, and then go from the outside in.
    pub fn steps_towards(&self, next: &Self, rows: usize) -> impl Iterator<Item = Self> + use<> {
        let spelled_out = |list: &Self| {
            let all =
                ["0.0.0.0/0", "::/0"].map(|net| (net.parse().expect("it is a prefix"), Some(Arc::default())));
            if list.is_empty() { list.patched(&all.into_iter().collect()) } else { list.0.clone() }
        };
        let (mut list, last) = (spelled_out(self), spelled_out(next));
        let differences = list.diff(&last).into_iter().map(|it| (it.net, it.new.cloned()));
        let (mut edits, removals): (Vec<_>, Vec<_>) = differences.partition(|(_, terms)| terms.is_some());
        edits.reverse();
        edits.extend(removals);
        (rows..edits.len()).step_by(rows).map(move |end| {
            list = list.patched(&edits[end - rows..end].iter().cloned().collect());
            Self(list.clone())
        })
    }

    /// For a list that has come as blobs from outside. Every other was checked when it was made.
    pub fn is_valid(&self) -> bool {
        self.values().all(|terms| {
            let guards = terms.guards.iter().map(|guard| guard.vantages.clone()).collect();
            *terms == Terms::new(terms.customer.clone(), guards, terms.limits)
                && terms.customer.as_deref().is_none_or(|name| check_label(name).is_ok())
                && check(IpNet::default(), terms.limits).is_ok()
        })
    }

    /// Every guard of the list, sorted, without repeats.
    pub fn guards(&self) -> Vec<&Guard> {
        let guards: BTreeSet<_> = self.values().flat_map(|terms| &terms.guards).collect();
        guards.into_iter().collect()
    }
}

/// The terms that all the rows of one prefix add up to.
fn joined(same: &[Prefix]) -> Result<Arc<Terms>, ListingError> {
    let first = &same[0];
    if same.len() == 1 {
        return Ok(first.value.clone());
    }
    if same.iter().any(|other| (&other.customer, other.limits) != (&first.customer, first.limits)) {
        return Err(ListingError::Twice(first.net));
    }
    let guards = same.iter().flat_map(|row| &row.guards).map(|guard| guard.vantages.clone()).collect();
    Ok(Terms::new(first.customer.clone(), guards, first.limits).into())
}

#[test]
fn on_the_way_between_two_lists_each_address_has_its_old_terms_or_its_new_ones() {
    let list = |name: &str, nets: &[&str]| {
        let row = |net: &&str| Listing {
            net: net.parse().unwrap(),
            customer: Some(format!("{name} {net}").into()),
            ..Listing::default()
        };
        PrefixList::new(nets.iter().map(row).collect()).unwrap()
    };
    let lists = [
        list("a", &["10.0.0.0/8", "10.1.0.0/16", "10.1.1.0/24", "10.2.2.0/24", "11.0.0.0/8"]),
        list("b", &["10.0.0.0/7", "10.1.1.0/24", "10.2.0.0/16", "11.1.0.0/16", "12.0.0.0/8"]),
        PrefixList::default(),
    ];
    for (old, new) in lists.iter().flat_map(|old| lists.iter().map(move |new| (old, new))) {
        assert_eq!(old.steps_towards(new, 1).count() > 4, old != new);
        for step in old.steps_towards(new, 1) {
            for host in [
                "10.0.0.1", "10.1.0.1", "10.1.1.1", "10.2.0.1", "10.2.2.1", "11.1.0.1", "12.0.0.1",
                "13.0.0.1",
            ] {
                let row = |list: &PrefixList| {
                    list.longest(host.parse::<std::net::IpAddr>().unwrap().into())
                        .map(|it| it.customer.clone())
                };
                let terms = |list: &PrefixList| row(list).or(list.is_empty().then_some(None));
                assert!([terms(old), terms(new)].contains(&terms(&step)), "{host} in {step:?}");
            }
        }
    }
}
