//! The roster and the prefix list of a recording.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use floodwatch_model::groups::{Limits, Listing, PrefixList};
use floodwatch_model::names::{CellName, RegionName, VantageId};
use floodwatch_model::topology::{Cell, Seat};
use ipnet::IpNet;
use serde::Deserialize;
use serde::de::DeserializeOwned;

#[derive(Deserialize)]
struct RosterRow {
    vantage: u32,
    region: RegionName,
    cell: CellName,
    #[serde(default)]
    collectors: String,
}

#[derive(Deserialize)]
struct PrefixRow {
    prefix: IpNet,
    customer: Option<String>,
    vantages: String,
    floor_pps: Option<u64>,
    floor_bps: Option<u64>,
    ceiling_pps: Option<u64>,
    ceiling_bps: Option<u64>,
}

/// A cell, and the routers of each of its trackers. A router's second copy is left out.
pub struct Layout {
    pub cell: Cell,
    pub trackers: Vec<Vec<VantageId>>,
}

/// With `is_lone`, each router has a vantage of its own, whatever the roster says.
pub fn roster(file: &Path, is_lone: bool) -> Result<BTreeMap<RegionName, Vec<Layout>>> {
    let mut rows: Vec<RosterRow> = read(file)?;
    rows.sort_by(|a, b| (&a.cell, a.vantage).cmp(&(&b.cell, b.vantage)));
    let mut regions: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for rows in rows.chunk_by(|a, b| a.cell == b.cell) {
        let mut trackers: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for row in rows {
            let collector = row.collectors.split(' ').next().filter(|first| !is_lone && !first.is_empty());
            trackers.entry(collector.ok_or(row.vantage)).or_default().push(VantageId(row.vantage));
        }
        let roster = rows.iter().map(|row| Seat::new(VantageId(row.vantage))).collect();
        let cell =
            Cell { name: rows[0].cell.clone(), region: rows[0].region.clone(), roster, judges: Vec::new() };
        let layout = Layout { cell, trackers: trackers.into_values().collect() };
        regions.entry(rows[0].region.clone()).or_default().push(layout);
    }
    Ok(regions)
}

pub fn prefixes(file: &Path) -> Result<PrefixList> {
    let listing = |row: PrefixRow| {
        let mut guard = Vec::new();
        for word in row.vantages.split_whitespace() {
            let (first, last) = word.split_once('-').unwrap_or((word, word));
            guard.extend((first.parse()?..=last.parse()?).map(VantageId));
        }
        let PrefixRow { floor_pps, floor_bps, ceiling_pps, ceiling_bps, .. } = row;
        let limits = Limits { floor_pps, floor_bps, ceiling_pps, ceiling_bps, is_exempt: false };
        Ok(Listing { net: row.prefix, customer: row.customer.map(Into::into), guards: vec![guard], limits })
    };
    Ok(PrefixList::new(read(file)?.into_iter().map(listing).collect::<Result<_>>()?)?)
}

fn read<T: DeserializeOwned>(file: &Path) -> Result<Vec<T>> {
    let rows = csv::Reader::from_path(file).and_then(|mut reader| reader.deserialize().collect());
    rows.with_context(|| format!("cannot read {}", file.display()))
}
