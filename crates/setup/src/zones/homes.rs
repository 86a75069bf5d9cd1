//! Shares out a change of prefixes or routers among the zones that it concerns.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::VantageIds;
use floodwatch_model::names::{RegionName, VantageId, ZoneName, list};
use floodwatch_model::topology::Topology;

use crate::edits::{field, rows};
use crate::table::{Row, whole};
use crate::{Edit, EditRequest, Router, roster};

/// What one zone has.
pub struct Home {
    pub zone: ZoneName,
    pub topology: Arc<Topology>,
    /// With those that have only a history.
    pub regions: BTreeSet<RegionName>,
}

/// Each split gives a request for each of these, in their order.
pub struct Homes(pub Vec<Home>);

impl Homes {
    pub fn of_vantage(&self, vantage: VantageId) -> Option<usize> {
        self.0.iter().position(|home| home.topology.seat(vantage).is_some())
    }

    /// Every zone gets every row. Only the zone of a row's guard gets that guard.
    pub fn split_prefixes(&self, request: &EditRequest) -> Result<Vec<EditRequest>> {
        Edit::of_prefixes(request)?;
        let whole_share = |_| EditRequest { add: Vec::new(), remove: request.remove.clone() };
        let mut shares: Vec<_> = self.0.iter().map(whole_share).collect();
        for (line, row) in (1..).zip(&request.add) {
            let guard = whole(&field(&row["vantages"])?).parse::<VantageIds>().ok();
            let home = guard.and_then(|guard| guard.iter().next()).map(|first| {
                self.of_vantage(first)
                    .with_context(|| format!("added row {line}: no zone has vantage {first}"))
            });
            let home = home.transpose()?;
            for (zone, share) in shares.iter_mut().enumerate() {
                let mut row = row.clone();
                if home.is_some_and(|home| home != zone) {
                    row["vantages"] = serde_json::json!([]);
                }
                share.add.push(row);
            }
        }
        Ok(shares)
    }

    /// A row goes to the zone of its region. Its router is removed in all others, whose rosters may have changed since
    /// they were read.
    pub fn split_routers(&self, request: &EditRequest) -> Result<Vec<EditRequest>> {
        let Edit::Routers(edits, _) = Edit::of_routers(request)? else { unreachable!("these are routers") };
        let mut shares: Vec<_> = self.0.iter().map(|_| EditRequest::default()).collect();
        let (rows, mut homes) = (rows(&request.add, &roster::COLUMNS)?, Vec::new());
        let routers = roster::of_rows("added row", &rows)?;
        let named = roster::named_zones("added row", &rows, &routers)?;
        for ((Row { line, .. }, router), row) in rows.iter().zip(&routers).zip(&request.add) {
            let home = self
                .of_router(router, named.get(&router.region))
                .with_context(|| format!("added row {line}"))?;
            shares[home].add.push(row.clone());
            homes.push((router.entry.vantage, home));
        }
        let homes: BTreeSet<_> = homes.into_iter().collect();
        for vantage in edits.into_keys() {
            for other in (0..shares.len()).filter(|&zone| !homes.contains(&(vantage, zone))) {
                shares[other].remove.push(vantage.0.into());
            }
        }
        Ok(shares)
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
        let has_cell =
            |other: &&Home| other.zone != *zone && other.topology.cells().iter().any(|it| it.name == *cell);
        match self.0.iter().find(has_cell) {
            Some(other) => bail!("cell {cell} is in zone {}: choose another name", other.zone),
            None => Ok(home),
        }
    }
}
