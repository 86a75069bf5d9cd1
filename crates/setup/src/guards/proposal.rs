//! What the prefix list would be if it followed the table.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::IpAddr;

use anyhow::Result;
use floodwatch_config::VantageIds;
use floodwatch_model::groups::{Limits, Listing, PrefixList};
use floodwatch_model::names::{VantageId, list};
use ipnet::IpNet;

use super::addresses::Addresses;
use super::mrt::{Route, Routes, outwards};

const MOST_WARNINGS: usize = 10;

pub struct Row {
    pub listing: Listing,
    /// How it differs from today's list.
    pub change: Option<String>,
    /// Its next hops that are no router's.
    unknown: Vec<IpAddr>,
}

/// A route's next hops: the routers, and the rest.
fn exits(route: &Route, addresses: &Addresses) -> (BTreeSet<VantageId>, Vec<IpAddr>) {
    let hops = || route.next_hops.iter().copied();
    let routers = hops().filter_map(|hop| addresses.routers_at(hop)).flatten().copied().collect();
    (routers, hops().filter(|&hop| addresses.routers_at(hop).is_none()).collect())
}

/// Every prefix of the list, and each route that needs a row of its own.
pub fn propose(routes: &Routes, today: &PrefixList, addresses: &Addresses) -> Vec<Row> {
    let mut rows = BTreeMap::<IpNet, Row>::new();
    for prefix in today.iter() {
        let listing = Listing::from(prefix);
        let row = match outwards(prefix.net).find_map(|net| routes.get(&net)) {
            Some(route) => revise(listing, route, addresses),
            None => {
                let inside = routes.range(prefix.net..).next().filter(|(net, _)| prefix.net.contains(*net));
                let change = inside.is_none().then(|| "the table has no route to it".into());
                Row { listing, change, unknown: Vec::new() }
            }
        };
        rows.insert(prefix.net, row);
    }
    let listed: BTreeSet<_> = rows.keys().copied().collect();
    // A prefix sorts before those inside it.
    for (&net, route) in routes.iter().filter(|(net, route)| route.is_ours && !listed.contains(net)) {
        let (routers, unknown) = exits(route, addresses);
        let around = outwards(net).find_map(|net| rows.get(&net)).map(|row| &row.listing);
        let owner = outwards(net).find(|net| listed.contains(net)).map(|net| &rows[&net].listing);
        let origin =
            route.origins.first().filter(|_| route.origins.len() == 1).map(|asn| format!("AS{asn}").into());
        let (customer, limits) =
            owner.map_or((origin, Limits::default()), |owner| (owner.customer.clone(), owner.limits));
        // A row with no guard would take its addresses from the guard around it. Blackholes and diversions are such routes.
        if around.is_some_and(|around| {
            routers.is_empty() || (routers == members(around) && customer == around.customer)
        }) {
            continue;
        }
        let through = if routers.is_empty() { "no known router".into() } else { addresses.names(&routers) };
        let listing = Listing { net, customer, guards: addresses.guards(&routers), limits };
        rows.insert(
            net,
            Row { listing, change: Some(format!("not listed; it leaves through {through}")), unknown },
        );
    }
    rows.into_values().collect()
}

fn members(listing: &Listing) -> BTreeSet<VantageId> {
    listing.guards.iter().flatten().copied().collect()
}

/// The operator's own grouping stays, and new routers join the guard that has their cell's other exits.
fn revise(mut listing: Listing, route: &Route, addresses: &Addresses) -> Row {
    let ((routers, unknown), listed) = (exits(route, addresses), members(&listing));
    // A next hop that is not known may be one of the listed routers.
    let gone: Vec<_> =
        listed.difference(&routers).filter(|_| unknown.is_empty() && !routers.is_empty()).collect();
    let new: Vec<_> = routers.difference(&listed).collect();
    listing.guards.iter_mut().for_each(|guard| guard.retain(|vantage| !gone.contains(&vantage)));
    listing.guards.retain(|guard| !guard.is_empty());
    for cell in addresses.guards(&routers) {
        let added = cell.iter().filter(|vantage| new.contains(vantage));
        match listing.guards.iter_mut().find(|guard| guard.iter().any(|vantage| cell.contains(vantage))) {
            Some(guard) => guard.extend(added),
            None => listing.guards.push(added.copied().collect()),
        }
    }
    let changes = [("now leaves through", new), ("no longer leaves through", gone)];
    let changes = changes.into_iter().filter(|(_, routers)| !routers.is_empty());
    let change = changes
        .map(|(words, routers)| format!("{words} {}", addresses.names(routers)))
        .reduce(|a, b| a + "; " + &b);
    Row { listing, change, unknown }
}

/// The commonest first.
pub fn unknown_next_hops(rows: &[Row]) -> impl Iterator<Item = String> {
    let mut counts = BTreeMap::<_, usize>::new();
    rows.iter().flat_map(|row| &row.unknown).for_each(|&hop| *counts.entry(hop).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    let rest = counts.len().checked_sub(MOST_WARNINGS).filter(|&rest| rest > 0);
    let warn = |(hop, count)| {
        format!(
            "{hop}, a next hop of {count} of the prefixes, is no router's: if it is one, list it in --addresses"
        )
    };
    counts
        .into_iter()
        .take(MOST_WARNINGS)
        .map(warn)
        .chain(rest.map(|rest| format!("and so are {rest} more next hops")))
}

/// As `init --prefixes` reads it, with a column of notes for the reviewer.
pub fn write(out: impl Write, rows: &[Row], addresses: &Addresses) -> Result<()> {
    let mut csv = csv::Writer::from_writer(out);
    csv.write_record(
        "prefix,customer,vantages,floor_pps,floor_bps,ceiling_pps,ceiling_bps,exempt,#note".split(','),
    )?;
    for Row { listing: Listing { net, customer, guards, limits }, change, unknown } in rows {
        let rates = [limits.floor_pps, limits.floor_bps, limits.ceiling_pps, limits.ceiling_bps];
        let rates = rates.map(|rate| match rate {
            // After a guard and a comma, those would read as its thousands, or as one more of its routers.
            Some(rate)
                if (100..1000).contains(&rate)
                    || rate.try_into().is_ok_and(|it| addresses.is_router(VantageId(it))) =>
            {
                format!("{}k", rate as f64 / 1e3)
            }
            rate => rate.map(|rate| rate.to_string()).unwrap_or_default(),
        });
        let unknown = (!unknown.is_empty()).then(|| format!("unknown next hops: {}", list(unknown)));
        let unguarded = guards.is_empty().then(Vec::new);
        for guard in guards.iter().chain(&unguarded) {
            let routers = (!guard.is_empty() && change.is_none()).then(|| addresses.names(guard));
            let note = [change.clone(), routers, unknown.clone()]
                .into_iter()
                .flatten()
                .collect::<Vec<_>>()
                .join("; ");
            let vantages = guard.iter().copied().collect::<VantageIds>();
            // A spreadsheet would take a range for a date.
            let vantages = vantages.iter().map(|vantage| vantage.to_string()).collect::<Vec<_>>().join(" ");
            let head = [net.to_string(), customer.as_deref().unwrap_or_default().into(), vantages];
            let exempt = if limits.is_exempt { "yes" } else { "" };
            csv.write_record(head.into_iter().chain(rates.clone()).chain([exempt.into(), note]))?;
        }
    }
    Ok(csv.flush()?)
}
