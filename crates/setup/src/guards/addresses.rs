//! Which router a next hop is.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;

use anyhow::{Context, Result, ensure};
use floodwatch_model::names::{VantageId, list};

use crate::Router;
use crate::table::{self, Column, Row, whole};

const COLUMNS: [Column; 2] = [
    Column { name: "address", is_required: true, mistaken_for: &[], joins: None },
    Column { name: "vantage", is_required: true, mistaken_for: &[], joins: None },
];

type Pairs = Vec<(IpAddr, VantageId)>;

pub fn import(text: &str) -> Result<(Pairs, Vec<String>)> {
    let table = table::read(text, &COLUMNS, |field| field.trim().parse::<IpAddr>().is_ok(), &|_| false)?;
    let pair = |Row { line, fields: [address, vantage] }: &Row<2>| {
        let pair = address.parse().ok().zip(whole(vantage).parse().ok().map(VantageId));
        pair.with_context(|| format!("line {line}: write an IP address and a vantage's number"))
    };
    Ok((table.rows.iter().map(pair).collect::<Result<_>>()?, table.ignored))
}

pub struct Addresses<'a> {
    routers: HashMap<VantageId, &'a Router>,
    owners: HashMap<IpAddr, BTreeSet<VantageId>>,
}

impl<'a> Addresses<'a> {
    /// `more` overrules the roster. It may give one address to several routers, as an anycast next hop is.
    pub fn new(roster: &'a [Router], more: Pairs) -> Result<Self> {
        let routers: HashMap<_, _> = roster.iter().map(|router| (router.entry.vantage, router)).collect();
        let by_address = |pairs: Pairs| {
            let mut owners = HashMap::<_, BTreeSet<_>>::new();
            for (address, vantage) in pairs {
                owners.entry(address.to_canonical()).or_default().insert(vantage);
            }
            owners
        };
        let listed = roster.iter().flat_map(|Router { entry, .. }| {
            [entry.exporter, entry.agent].into_iter().flatten().map(|address| (address, entry.vantage))
        });
        let mut owners = by_address(listed.collect());
        // An exporter that routers share is a relay's address.
        owners.retain(|_, vantages| vantages.len() == 1);
        for (address, vantage) in &more {
            ensure!(
                routers.contains_key(vantage),
                "{address} is given to vantage {vantage}, which the roster lacks"
            );
        }
        owners.extend(by_address(more));
        Ok(Self { routers, owners })
    }

    pub fn is_router(&self, vantage: VantageId) -> bool {
        self.routers.contains_key(&vantage)
    }

    pub fn routers_at(&self, next_hop: IpAddr) -> Option<&BTreeSet<VantageId>> {
        self.owners.get(&next_hop.to_canonical())
    }

    /// A table does not say which routers stand side by side, so those of one cell are taken to.
    pub fn guards(&self, routers: &BTreeSet<VantageId>) -> Vec<Vec<VantageId>> {
        let mut cells = BTreeMap::<_, Vec<_>>::new();
        routers
            .iter()
            .for_each(|vantage| cells.entry(&self.routers[vantage].cell).or_default().push(*vantage));
        cells.into_values().collect()
    }

    pub fn names<'v>(&self, vantages: impl IntoIterator<Item = &'v VantageId>) -> String {
        list(vantages.into_iter().map(|vantage| {
            let name = self.routers.get(vantage).and_then(|router| router.entry.name.as_ref());
            name.map_or(vantage.to_string(), |name| format!("{vantage} ({name})"))
        }))
    }
}
