//! Floods that too few routers show to rule out a lie, or that may be harmless. They are kept beside the ledger, and are never verdicts.

use std::time::Duration;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use ipnet::{IpNet, Ipv4Net};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::attack::{Entrance, Rate, Vector};
use crate::names::{RegionName, VantageId};
use crate::run::VectorSet;
use crate::time::UnixMs;

/// A tracker repeats a sighting each second, and one may be lost. So only a longer absence shows that a flood has stopped.
pub const SIGHTING_LIFE: Duration = Duration::from_millis(2250);

/// Stands for the victim of a rise on a few links, which has none. The API gives null for it.
pub const NO_VICTIM: IpNet = IpNet::V4(Ipv4Net::new_assert(Ipv4Addr::UNSPECIFIED, 0));

/// A router with so much of a flood shows it in its own right. With less, it may have only a stray sample of a forged one.
const OWN_PART: Rate = Rate { pps: 250_000, bps: 500_000_000 };

/// What a judge or a tracker says of such a flood, about once a second while it lasts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnconfirmedSighting {
    pub victim: IpNet,
    /// The routers that show it, the loudest first.
    pub entrances: Vec<VantageId>,
    /// See [`main_entrances`]. None for a rise on links.
    pub main_entrances: Vec<Entrance>,
    pub vectors: VectorSet,
    /// The plain sum of all entrances' figures.
    pub reported: Rate,
    pub first_seen_at: UnixMs,
    pub last_seen_at: UnixMs,
}

/// One flood, as `GET /v1/unconfirmed` gives it. A lying router can have chosen any of this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnconfirmedFlood {
    /// Null for a rise on a few links, which is listed only with `links=true`.
    #[schema(value_type = Option<String>, required)]
    pub victim: Option<IpNet>,
    pub region: RegionName,
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    /// Empty for a rise on links.
    #[serde(default)]
    pub vectors: Vec<Vector>,
    pub began_ms: UnixMs,
    /// When it was last seen. Null until that is 10 s ago.
    pub ended_ms: Option<UnixMs>,
    /// The routers that have shown it, and 32 at most.
    pub entrances: Vec<VantageId>,
    /// The loudest of those, and any other with a large part of the flood, the largest first. Empty for a rise on links.
    #[serde(default)]
    pub shown_by: Vec<ShownBy>,
    pub peak_reported_pps: u64,
    /// 0 for a rise on links, whose reports count only packets.
    pub peak_reported_bps: u64,
}

/// One router's own figures for an unconfirmed flood.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShownBy {
    pub vantage: VantageId,
    /// The router's name, if the roster gives one.
    #[schema(value_type = Option<String>)]
    pub name: Option<SmolStr>,
    pub peak_pps: u64,
    pub peak_bps: u64,
}

/// The floods that a list leaves out, of which one router is the loudest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MoreUnconfirmed {
    pub region: RegionName,
    pub vantage: VantageId,
    #[schema(value_type = Option<String>)]
    pub name: Option<SmolStr>,
    pub floods: usize,
    /// The sum of their peaks.
    pub peak_reported_bps: u64,
}

/// The answer to `GET /v1/unconfirmed`, the last to begin first. With `per_router`, the largest come first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnconfirmedPage {
    pub unconfirmed: Vec<UnconfirmedFlood>,
    /// Pass it as `before` for the next page. Null on the last.
    pub next: Option<String>,
    /// With `per_router`: what is left out, for each router.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub more: Vec<MoreUnconfirmed>,
}

impl UnconfirmedPage {
    /// Keeps each router's largest floods, the open ones first, and sums up the others. Routers take turns within `limit`.
    pub fn share_among_routers(mut self, per_router: usize, limit: usize) -> Self {
        self.unconfirmed.sort_by_key(|flood| Reverse(flood.peak_reported_bps));
        let mut all = in_turns(self.unconfirmed, |flood| {
            let is_open = flood.ended_ms.is_none();
            flood.shown_by.iter().map(|own| (own.vantage, (is_open, own.peak_bps))).collect()
        });
        let left_out = all.split_off(all.partition_point(|(turn, _)| *turn < per_router).min(limit));
        let mut more = BTreeMap::from_iter(self.more.into_iter().map(|own| (own.vantage, own)));
        for (_, UnconfirmedFlood { region, shown_by, peak_reported_bps, .. }) in left_out {
            let Some(ShownBy { vantage, name, .. }) = shown_by.into_iter().next() else { continue };
            let none = MoreUnconfirmed { region, vantage, name, floods: 0, peak_reported_bps: 0 };
            let own = more.entry(vantage).or_insert(none);
            own.floods += 1;
            own.peak_reported_bps = own.peak_reported_bps.saturating_add(peak_reported_bps);
        }
        all.sort_by_key(|(turn, flood)| (*turn, Reverse(flood.peak_reported_bps)));
        let unconfirmed = all.into_iter().map(|(_, flood)| flood).collect();
        Self { unconfirmed, next: None, more: more.into_values().collect() }
    }
}

/// Of some entrances, the loudest first: those that a flood counts against where routers share a list.
pub fn main_entrances(entrances: &[Entrance]) -> Vec<Entrance> {
    let is_main =
        |&(place, own): &(usize, &Entrance)| place == 0 || own.pps >= OWN_PART.pps || own.bps >= OWN_PART.bps;
    entrances.iter().enumerate().filter(is_main).map(|(_, own)| *own).collect()
}

/// Sorts floods by their turns, and gives each with its turn, from 0. Every router ranks its floods by its own figures,
/// and a flood's turn is its best rank. So no liar moves another router's flood back, even by joining it.
pub fn in_turns<Flood, Size: Ord>(
    floods: Vec<Flood>,
    sizes: impl Fn(&Flood) -> Vec<(VantageId, Size)>,
) -> Vec<(usize, Flood)> {
    let of_flood =
        |(place, flood)| sizes(flood).into_iter().map(move |(by, size)| (by, Reverse(size), place));
    let mut ranked = Vec::from_iter(floods.iter().enumerate().flat_map(of_flood));
    ranked.sort_unstable();
    let mut turns = vec![None; floods.len()];
    for (rank, &(.., place)) in ranked.chunk_by(|a, b| a.0 == b.0).flat_map(|own| own.iter().enumerate()) {
        turns[place] = Some(rank.min(turns[place].unwrap_or(rank)));
    }
    let mut all = Vec::from_iter(turns.into_iter().map(Option::unwrap_or_default).zip(floods));
    all.sort_by_key(|(turn, _)| *turn);
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIGA: u64 = 1_000_000_000;

    fn flood(host: u32, entrances: &[(u32, u64)]) -> UnconfirmedFlood {
        let entrances = Vec::from_iter(entrances.iter().map(|&(by, bps)| Entrance {
            vantage: VantageId(by),
            pps: 1,
            bps,
        }));
        let shown =
            |Entrance { vantage, pps, bps }| ShownBy { vantage, name: None, peak_pps: pps, peak_bps: bps };
        UnconfirmedFlood {
            victim: Some(std::net::IpAddr::from(Ipv4Addr::from_bits(host)).into()),
            region: "r0".parse().unwrap(),
            customer: None,
            vectors: Vec::new(),
            began_ms: UnixMs(1),
            ended_ms: None,
            entrances: entrances.iter().map(|own| own.vantage).collect(),
            shown_by: main_entrances(&entrances).into_iter().map(shown).collect(),
            peak_reported_pps: 1,
            peak_reported_bps: entrances.iter().map(|own| own.bps).sum(),
        }
    }

    #[test]
    fn a_liar_gets_its_share_of_a_list_and_hides_no_flood_by_joining_it() {
        // Routers 2 to 51 have a stray sample of the forged floods.
        let forged = (0..1000).map(|host| flood(host, &[(1, 900 * GIGA), (2 + host % 50, GIGA / 100)]));
        let honest = [flood(2000, &[(1, 41 * GIGA), (2, 40 * GIGA)]), flood(2001, &[(3, GIGA / 1000)])];
        let all =
            UnconfirmedPage { unconfirmed: forged.chain(honest.clone()).collect(), ..Default::default() };
        for (limit, forged_rows) in [(100, 3), (3, 1)] {
            let page = all.clone().share_among_routers(3, limit);
            assert_eq!((page.unconfirmed.len(), &page.unconfirmed[1..3]), (2 + forged_rows, &honest[..]));
            let more = Vec::from_iter(page.more.iter().map(|own| (own.vantage, own.floods)));
            assert_eq!(more, [(VantageId(1), 1000 - forged_rows)]);
            // A hub shares out its zones' pages again.
            assert_eq!(page.clone().share_among_routers(3, limit), page);
        }
    }
}
