//! Shares out a change of prefixes or routers among the zones that it concerns.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::VantageIds;
use floodwatch_model::names::{CellName, RegionName, VantageId, ZoneName, list};
use floodwatch_model::topology::Topology;
use serde_json::Value;

use crate::edits::{field, rows};
use crate::table::whole;
use crate::{Edit, EditRequest, Router, roster};

/// What one zone has.
pub struct Home {
    pub zone: ZoneName,
    pub topology: Arc<Topology>,
    /// With those that have only a history.
    pub regions: BTreeSet<RegionName>,
}

pub struct Homes(pub Vec<Home>);

/// A change as the zones get it. A zone is named by its place among the [`Homes`].
pub struct Shares {
    pub whole: Edit,
    /// One for each zone.
    pub requests: Vec<EditRequest>,
    /// The zones that get a router, which all others lose.
    pub homes: BTreeSet<usize>,
    /// The zone of each router that is named. None if it is removed.
    pub routers: BTreeMap<VantageId, Option<usize>>,
    pub has_new_cell: bool,
    pub has_new_region: bool,
}

impl Shares {
    /// The zones' parts of a change of routers, in which no router leaves a zone for another.
    pub fn without_moves(&self) -> Vec<EditRequest> {
        let own = |share: &EditRequest| EditRequest {
            add: share.add.clone(),
            remove: self.removals(share, |home| home.is_none()),
        };
        self.requests.iter().map(own).collect()
    }

    /// The rest, for the routers whose new zones pass the test.
    pub fn moves_to(&self, has_taken: impl Fn(usize) -> bool) -> Vec<EditRequest> {
        let own = |share| EditRequest {
            add: Vec::new(),
            remove: self.removals(share, |home| home.is_some_and(&has_taken)),
        };
        self.requests.iter().map(own).collect()
    }

    fn removals(&self, share: &EditRequest, test: impl Fn(Option<usize>) -> bool) -> Vec<Value> {
        let home =
            |number: &Value| self.routers[&VantageId(number.as_u64().expect("a share has numbers") as u32)];
        share.remove.iter().filter(|number| test(home(number))).cloned().collect()
    }
}

impl Homes {
    pub fn of_vantage(&self, vantage: VantageId) -> Option<usize> {
        self.0.iter().position(|home| home.topology.seat(vantage).is_some())
    }

    /// Every zone gets every row, and puts in its list only the guards that lie in it.
    pub fn split_prefixes(&self, request: &EditRequest) -> Result<Shares> {
        for row in &request.add {
            let guard = whole(&field(&row["vantages"])?).parse::<VantageIds>().ok();
            if let Some(first) = guard.and_then(|guard| guard.iter().next()) {
                let prefix = field(&row["prefix"])?;
                ensure!(
                    self.of_vantage(first).is_some(),
                    "a guard of {prefix} names vantage {first}, which no zone has"
                );
            }
        }
        Ok(Shares {
            requests: vec![request.clone(); self.0.len()],
            ..self.no_shares(Edit::of_prefixes(request)?)
        })
    }

    /// Every zone gets every row, since a prefix's traffic may enter in any.
    pub fn split_expectations(&self, request: &EditRequest) -> Result<Shares> {
        Ok(Shares {
            requests: vec![request.clone(); self.0.len()],
            ..self.no_shares(Edit::of_expectations(request)?)
        })
    }

    /// A row goes to the zone of its region. Its router is removed in all others, whose rosters may have changed since
    /// they were read.
    pub fn split_routers(&self, request: &EditRequest) -> Result<Shares> {
        let mut shares = self.no_shares(Edit::of_routers(request)?);
        let rows = rows(&request.add, &roster::COLUMNS)?;
        let routers = roster::of_rows("added row", &rows)?;
        let named = roster::named_zones(&rows, &routers, |_, router| row_of(router))?;
        for (router, row) in routers.iter().zip(&request.add) {
            let home = self.of_router(router, named.get(&router.region)).with_context(|| row_of(router))?;
            shares.requests[home].add.push(row.clone());
            shares.homes.insert(home);
            shares.routers.insert(router.entry.vantage, Some(home));
            shares.has_new_cell |= !self.0[home].has_cell(&router.cell);
            shares.has_new_region |= !self.0[home].regions.contains(&router.region);
        }
        self.share_removals(&mut shares, &[], &[]);
        Ok(shares)
    }

    /// A router that is bound for a `missed` zone leaves no other. A zone that is `spared` is taken to have its roster
    /// here, and gets only the removals that concern it, or that no roster explains.
    pub fn share_removals(&self, shares: &mut Shares, missed: &[usize], spared: &[usize]) {
        for (zone, share) in shares.requests.iter_mut().enumerate() {
            let is_removed = |&(&vantage, &home): &(&VantageId, &Option<usize>)| {
                let may_have_it = !spared.contains(&zone) || self.0[zone].topology.seat(vantage).is_some();
                match home {
                    Some(home) => may_have_it && home != zone && !missed.contains(&home),
                    None => may_have_it || self.of_vantage(vantage).is_none(),
                }
            };
            share.remove =
                shares.routers.iter().filter(is_removed).map(|(vantage, _)| vantage.0.into()).collect();
        }
    }

    fn no_shares(&self, whole: Edit) -> Shares {
        Shares {
            requests: self.0.iter().map(|_| EditRequest::default()).collect(),
            homes: BTreeSet::new(),
            routers: whole.rows().routers.into_iter().map(|vantage| (vantage, None)).collect(),
            has_new_cell: false,
            has_new_region: false,
            whole,
        }
    }

    fn of_router(&self, Router { region, cell, .. }: &Router, named: Option<&ZoneName>) -> Result<usize> {
        let zones = || list(self.0.iter().map(|home| &home.zone));
        let home = self.0.iter().position(|home| home.regions.contains(region));
        let Some(home) = home.or_else(|| self.0.iter().position(|home| Some(&home.zone) == named)) else {
            bail!("region {region} is new, so give it a zone: one of {}", zones());
        };
        let zone = &self.0[home].zone;
        ensure!(
            named.is_none_or(|named| named == zone),
            "region {region} is in zone {zone}, and cannot move"
        );
        let has_cell = |other: &&Home| other.zone != *zone && other.has_cell(cell);
        match self.0.iter().find(has_cell) {
            Some(other) => bail!("cell {cell} is in zone {}: choose another name", other.zone),
            None => Ok(home),
        }
    }
}

/// A request may be a part of a file, or have been made from one, so its own numbers would name the wrong line.
fn row_of(router: &Router) -> String {
    format!("the row of vantage {}", router.entry.vantage)
}

impl Home {
    fn has_cell(&self, name: &CellName) -> bool {
        self.topology.cells().iter().any(|cell| cell.name == *name)
    }
}
