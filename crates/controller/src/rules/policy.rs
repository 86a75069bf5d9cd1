//! Which action a victim gets, from what size, and whether a person must confirm it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_model::attack::Rate;
use floodwatch_model::flowspec::Rule;
use floodwatch_model::listed::Listed;
use floodwatch_model::mitigation::Action;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, StrExt};

use super::prefix_map::{PrefixMap, halves};
use super::values::{check_prefixes, hold};

/// The part of the cluster's prefix list that the policies need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Customers {
    /// The names that were looked for.
    pub names: BTreeSet<SmolStr>,
    /// Their prefixes and their namesakes', and all that are listed inside those.
    pub prefixes: Vec<Listed>,
    /// Whether `prefixes` has its names in lower case, as 0.8.0 and earlier releases saved them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_folded: bool,
    /// For each name that such a release matched to one customer in another case: that customer. It keeps the whole policy.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub meant: BTreeMap<SmolStr, SmolStr>,
}

impl Customers {
    fn listed_names(&self) -> BTreeSet<&SmolStr> {
        self.prefixes.iter().filter_map(|own| own.customer.as_ref()).collect()
    }
}

/// A `[[policy]]` table.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    prefixes: Option<Vec<IpNet>>,
    customers: Option<Vec<String>>,
    action: Choice,
    from_pps: Option<f64>,
    from_bps: Option<f64>,
    pub size: Size,
    pub confirm: bool,
    min_routers: Option<u32>,
    pub unconfirmed: bool,
    hold_s: Option<f64>,
    rate_bps: Option<f64>,
    pub adaptive: bool,
    pub broad: bool,
    pub otherwise: Option<Action>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Choice {
    #[default]
    Divert,
    Blackhole,
    Flowspec,
    None,
}

/// Which of an attack's two sizes a policy's thresholds go by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Size {
    /// The plain sum over all regions. It only proposes whatever drops ordinary traffic.
    #[default]
    Reported,
    /// The figure that liars cannot inflate.
    Sure,
}

impl Policy {
    pub fn action(&self) -> Option<Action> {
        match self.action {
            Choice::Divert => Some(Action::Divert),
            Choice::Blackhole => Some(Action::Blackhole),
            Choice::Flowspec => Some(Action::Flowspec),
            Choice::None => None,
        }
    }

    /// Either threshold is enough.
    pub fn is_reached_by(&self, peak: Rate) -> bool {
        let reached = |from: Option<f64>, size: u64| from.map(|from| size as f64 >= from);
        reached(self.from_pps, peak.pps).max(reached(self.from_bps, peak.bps)).unwrap_or(true)
    }

    /// One router alone must not be able to take a customer off the network.
    pub fn min_routers(&self, action: Action) -> u32 {
        self.min_routers.unwrap_or(if action == Action::Blackhole { 2 } else { 0 })
    }

    /// Whether its rules never wait for a person, so that a confirmation can only be of those that lack some calm.
    pub fn filters_unasked(&self) -> bool {
        !self.confirm && self.min_routers.is_none()
    }

    pub fn rate_bps(&self) -> Option<u64> {
        self.rate_bps.map(|rate| rate as u64)
    }

    pub fn hold(&self) -> Option<Duration> {
        self.hold_s.map(Duration::from_secs_f64)
    }

    /// For a listed customer whose name differs only in case from this policy's, which is not listed. The name may be
    /// misspelt, or its customer may have left. So the policy holds, but drops nothing unless a person confirms that.
    fn for_namesake(&self) -> Self {
        let drops = matches!(self.action, Choice::Blackhole | Choice::Flowspec);
        Self { confirm: self.confirm || drops, ..self.clone() }
    }

    fn check(&self) -> Result<()> {
        let listed = self.prefixes.as_ref().map(Vec::len).max(self.customers.as_ref().map(Vec::len));
        ensure!(listed != Some(0), "it lists nobody: for everybody, leave out prefixes and customers");
        check_prefixes("prefixes", self.prefixes.as_deref().unwrap_or_default())?;
        for (key, size) in [("from_pps", self.from_pps), ("from_bps", self.from_bps)] {
            ensure!(size.is_none_or(|size| (0.0..1e16).contains(&size)), "{key} must be a size like 10e9");
        }
        ensure!(
            self.rate_bps.is_none_or(|rate| Rule::RATES_BPS.contains(&rate)),
            "rate_bps must be from 1e5 to 1e12"
        );
        self.hold_s.map(hold).transpose()?;
        let filters = self.rate_bps.is_some() || self.adaptive || self.broad || self.otherwise.is_some();
        ensure!(
            !filters || self.action == Choice::Flowspec,
            "rate_bps, adaptive, broad and otherwise are for flowspec"
        );
        ensure!(self.otherwise != Some(Action::Flowspec), "otherwise must be divert or blackhole");
        if self.unconfirmed {
            ensure!(
                self.action == Choice::Divert,
                "an unconfirmed flood can only be diverted: a liar can make one up"
            );
            let names_only_prefixes = self.customers.is_none() && !self.confirm && self.from_pps.is_none();
            ensure!(
                names_only_prefixes,
                "an unconfirmed flood has no customer, id or packet rate: leave out customers, confirm and from_pps"
            );
        }
        Ok(())
    }
}

#[derive(Clone, Debug)]
pub struct Policies {
    /// The file's, and then the same again as they are for a namesake.
    all: Vec<Policy>,
    /// Places in `all`.
    by_prefix: PrefixMap<Vec<usize>>,
    by_customer: BTreeMap<SmolStr, Vec<usize>>,
    /// The same, by the customer whom each name means.
    by_meant: BTreeMap<SmolStr, Vec<usize>>,
    /// For a customer that is not among those, by its name in lower case.
    by_namesake: BTreeMap<SmolStr, Vec<usize>>,
    /// Whose each prefix is, as far as `by_customer` needs it.
    listed: PrefixMap<Option<SmolStr>>,
    is_list_known: bool,
    /// When the last read of the list began, by the cluster's clock.
    pub list_read_at: UnixMs,
    general: Vec<usize>,
    /// How many of `all` the file has.
    written: usize,
}

/// Addresses that all have the same policies.
#[derive(Clone, Copy, Debug)]
pub struct Zone<'a> {
    pub net: IpNet,
    places: &'a [usize],
    all: &'a [Policy],
}

impl<'a> Zone<'a> {
    pub fn policies(&self) -> impl Iterator<Item = &'a Policy> + use<'a> {
        let all = self.all;
        self.places.iter().map(move |&place| &all[place])
    }
}

impl Policies {
    pub fn new(mut all: Vec<Policy>) -> Result<Self> {
        let (mut by_prefix, mut by_customer) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut general, written) = (Vec::new(), all.len());
        for (place, policy) in all.iter().enumerate() {
            policy.check().with_context(|| format!("in policy {}", place + 1))?;
            policy
                .prefixes
                .iter()
                .flatten()
                .for_each(|&prefix| by_prefix.entry(prefix).or_default().push(place));
            for customer in policy.customers.iter().flatten() {
                by_customer.entry(SmolStr::new(customer)).or_default().push(place);
            }
            general.extend((policy.prefixes.is_none() && policy.customers.is_none()).then_some(place));
        }
        all.extend(Vec::from_iter(all.iter().map(Policy::for_namesake)));
        if general.is_empty() {
            general.push(all.len());
            all.push(Policy::default());
        }
        let mut policies = Self {
            all,
            by_prefix: PrefixMap::new(by_prefix),
            by_customer,
            by_meant: BTreeMap::new(),
            by_namesake: BTreeMap::new(),
            listed: PrefixMap::default(),
            is_list_known: false,
            list_read_at: UnixMs(0),
            general,
            written,
        };
        policies.set_list(&Customers::default());
        Ok(policies)
    }

    pub fn written(&self) -> &[Policy] {
        &self.all[..self.written]
    }

    pub fn names(&self) -> BTreeSet<SmolStr> {
        self.by_customer.keys().cloned().collect()
    }

    /// Tells whether a policy names a customer, in any case. Another thread can use it.
    pub fn customer_filter(&self) -> impl Fn(&str) -> bool + use<> {
        let names: BTreeSet<_> =
            self.by_customer.keys().map(|name| name.to_ascii_lowercase_smolstr()).collect();
        move |name| names.contains(&name.to_ascii_lowercase_smolstr())
    }

    /// Only the prefix list tells whose an address is, and where a merged rule must end.
    pub fn need_list(&self) -> bool {
        !self.by_customer.is_empty() || self.all.iter().any(|policy| policy.action == Choice::Flowspec)
    }

    /// Whether it can tell the policies of every address.
    pub fn is_list_known(&self) -> bool {
        self.is_list_known
    }

    /// What these policies need of the cluster's prefix list, which was `last` before.
    pub fn select(&self, mut prefixes: Vec<Listed>, last: &Customers) -> Customers {
        let is_wanted = self.customer_filter();
        let is_named = |own: &&Listed| own.customer.as_deref().is_some_and(&is_wanted);
        let named: PrefixMap<()> = prefixes.iter().filter(is_named).map(|own| own.prefix).collect();
        prefixes.retain(|own| named.covers(own.prefix));
        let next = Customers { names: self.names(), prefixes, ..Customers::default() };
        let listed = next.listed_names();
        let meaning = |name: &SmolStr| {
            if !(last.is_folded && last.names.contains(name)) {
                return last.meant.get(name).cloned();
            }
            let mut namesakes = listed.iter().copied().filter(|own| own.eq_ignore_ascii_case(name));
            namesakes.next().filter(|_| namesakes.next().is_none()).cloned()
        };
        let unlisted = next.names.iter().filter(|name| !listed.contains(name));
        let meant = unlisted.filter_map(|name| Some((name.clone(), meaning(name)?))).collect();
        Customers { meant, ..next }
    }

    pub fn set_list(&mut self, customers: &Customers) {
        let Customers { names, prefixes, is_folded, meant } = customers;
        // The list has the rows of each sought name in every case. A folded one cannot tell namesakes apart, so it keeps
        // what is in force, and new blackholes wait.
        let sought = BTreeSet::from_iter(names.iter().map(|name| name.to_ascii_lowercase_smolstr()));
        let is_sought = |name: &SmolStr| !is_folded && sought.contains(&name.to_ascii_lowercase_smolstr());
        self.is_list_known = self.by_customer.keys().all(is_sought);
        (self.by_meant, self.by_namesake) = Default::default();
        let listed = customers.listed_names();
        for (name, places) in &self.by_customer {
            let (name, lower) = (meant.get(name).unwrap_or(name), name.to_ascii_lowercase_smolstr());
            if *is_folded {
                self.by_namesake.entry(lower).or_default().extend(places);
                continue;
            }
            self.by_meant.entry(name.clone()).or_default().extend(places);
            if !listed.contains(name) {
                self.by_namesake
                    .entry(lower)
                    .or_default()
                    .extend(places.iter().map(|place| self.written + place));
            }
        }
        self.listed = PrefixMap::new(BTreeMap::from_iter(
            prefixes.iter().map(|own| (own.prefix, own.customer.clone())),
        ));
    }

    /// The customers that a policy names and the prefix list does not, each with a listed name that differs only in case.
    pub fn strangers<'a>(
        &'a self,
        customers: &'a Customers,
    ) -> impl Iterator<Item = (&'a SmolStr, Option<&'a SmolStr>)> {
        let listed = customers.listed_names();
        self.by_customer.keys().filter(|name| customers.names.contains(*name)).filter_map(move |name| {
            let meant = customers.meant.get(name).filter(|own| listed.contains(own));
            let namesake = || listed.iter().copied().find(|own| own.eq_ignore_ascii_case(name));
            (!listed.contains(name)).then(|| (name, meant.or_else(namesake)))
        })
    }

    /// The policies of all of `net`, which is `victim` or lies in it or beside it: those of the longest prefix that
    /// has one; or else the customer's; or else those for everybody. Until the list is known, the victim's attack says
    /// who its `customer` is.
    pub fn of(&self, net: IpNet, victim: IpNet, customer: Option<&str>) -> Zone<'_> {
        let listed = self.listed.around(net).next_back();
        let is_victims = victim.contains(&net) && listed.is_none_or(|(own, _)| own.contains(&victim));
        let named = customer.filter(|_| is_victims && !self.is_list_known);
        let own = self.by_prefix.around(net).next_back().map(|(_, places)| places);
        let own = own.or_else(|| self.of_listed(net)).or_else(|| self.of_customer(named?));
        Zone { net, places: own.unwrap_or(&self.general), all: &self.all }
    }

    fn of_customer(&self, name: &str) -> Option<&Vec<usize>> {
        self.by_meant.get(name).or_else(|| self.by_namesake.get(&name.to_ascii_lowercase_smolstr()))
    }

    fn of_listed(&self, net: IpNet) -> Option<&Vec<usize>> {
        self.of_customer(self.listed.around(net).next_back()?.1.as_ref()?)
    }

    /// Whether `customer` has other policies than the one to whom the list gives `victim`.
    pub fn differ_from_list(&self, victim: IpNet, customer: Option<&str>) -> bool {
        !self.by_prefix.covers(victim)
            && self.of_listed(victim) != customer.and_then(|name| self.of_customer(name))
    }

    /// Whether the policies may differ within `net`.
    pub fn divides(&self, net: IpNet) -> bool {
        self.by_prefix.divides(net) || self.listed.divides(net)
    }

    /// Cuts `net` wherever the policies may change. The other arguments are as for `of`.
    pub fn zones(&self, net: IpNet, victim: IpNet, customer: Option<&str>) -> Vec<Zone<'_>> {
        let (mut zones, mut uncut) = (Vec::new(), vec![net]);
        while let Some(net) = uncut.pop() {
            match self.divides(net) {
                true => uncut.extend(halves(net)),
                false => zones.push(self.of(net, victim, customer)),
            }
        }
        zones
    }
}
