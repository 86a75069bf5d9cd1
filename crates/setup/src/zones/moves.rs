//! What a region takes along when the roster puts it in another zone.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use floodwatch_config::{ClusterFile, KeyEntry};
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::names::{ClusterName, RegionName, VantageId, ZoneName};
use floodwatch_model::topology::Move;

use crate::init::Inputs;

/// `cluster_of` names the cluster of a zone that may be new. It returns each region that moves, with its new zone.
pub fn plan(
    inputs: &mut BTreeMap<ZoneName, Inputs>,
    existing: &BTreeMap<ZoneName, ClusterFile>,
    cluster_of: impl Fn(&ZoneName) -> Result<ClusterName>,
) -> Result<Vec<(RegionName, ZoneName)>> {
    let homes =
        existing.iter().flat_map(|(zone, file)| file.cells.iter().map(move |cell| (&cell.region, zone)));
    let (homes, mut moved) = (BTreeMap::from_iter(homes), BTreeMap::new());
    for (zone, own) in inputs.iter() {
        for region in own.routers.iter().flatten().map(|router| &router.region) {
            let home = homes.get(region).filter(|home| **home != zone);
            moved.extend(home.map(|&home| (region.clone(), (home, zone.clone()))));
        }
    }
    for (region, (from, to)) in &moved {
        ensure!(
            moved.values().all(|(giver, _)| *giver != to),
            "zone {to} would both get a region and give one up: move {region} in an update of its own"
        );
        let (old, to) = (&existing[*from], cluster_of(to)?);
        let earlier =
            existing.values().filter(|file| file.moves.contains_key(region) || file.name == old.name);
        let next = Move {
            number: old.moves.get(region).map_or(0, |last| last.number) + 1,
            from: earlier.map(|file| file.name.clone()).filter(|name| *name != to).collect(),
            to,
        };
        for (zone, own) in inputs.iter_mut() {
            let cluster = cluster_of(zone)?;
            own.moves.extend(
                (cluster == next.to || next.from.contains(&cluster)).then(|| (region.clone(), next.clone())),
            );
        }
    }
    for (zone, own) in inputs.iter_mut().filter(|(_, own)| !own.moves.is_empty()) {
        let seats: HashSet<_> = own.routers.iter().flatten().map(|router| router.entry.vantage).collect();
        let keys = existing.iter().filter(|(other, _)| *other != zone).flat_map(|(_, file)| &file.keys);
        let is_revoked =
            |key: &&KeyEntry| key.generations.is_empty() && !key.retired && seats.contains(&key.vantage);
        own.revoked = keys.filter(is_revoked).cloned().collect();
        if let Some(file) = existing.get(zone).or(existing.values().next()).filter(|_| own.prefixes.is_none())
        {
            own.prefixes = Some(with_own_guards(&file.prefixes, existing.values(), &seats)?);
        }
    }
    Ok(moved.into_iter().map(|(region, (_, to))| (region, to)).collect())
}

fn with_own_guards<'a>(
    list: &PrefixList,
    zones: impl Iterator<Item = &'a ClusterFile> + Clone,
    seats: &HashSet<VantageId>,
) -> Result<PrefixList> {
    let own = |listing: Listing| {
        let rows = zones.clone().filter_map(|file| file.prefixes.get(listing.net));
        let guards = rows.flat_map(|row| Listing::from(row).guards).filter(|guard| seats.contains(&guard[0]));
        Listing { guards: guards.collect(), ..listing }
    };
    Ok(PrefixList::new(list.iter().map(Listing::from).map(own).collect())?)
}
