//! Rows that come through a hub: from its caller, or from another zone that had them first.
//!
//! Each has the stamp that the hub gave its change, and a zone keeps the write with the highest. Every zone is told a
//! prefix's guards in all zones, so that it can pass the whole row on. Its list has only its own.

use std::sync::Arc;

use floodwatch_config::{Configuration, ExpectedEntry, HubRow, Writes};
use floodwatch_model::expected::ExpectationKey;
use floodwatch_model::groups::{Guard, Terms};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_setup::Edit;
use floodwatch_tables::Patch;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::draft::State;
use super::succession::conflict;
use crate::api::error::Answer;

/// What a hub adds to its caller's change.
#[derive(Clone, Copy)]
pub struct HubStamp {
    pub stamp: u64,
    /// The routers that it removes have gone to another zone, which speaks for them.
    pub is_move: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum ForwardedRows {
    /// Each with its stamp, and its terms unless it was removed.
    Prefixes(Vec<(IpNet, u64, Option<Terms>)>),
    /// Routers that no other zone may have, each with its stamp.
    Routers(Vec<(VantageId, u64)>),
    Expected(Vec<(ExpectationKey, ExpectedEntry)>),
}

impl ForwardedRows {
    /// Those of the prefixes that were last written through a hub.
    pub fn of_prefixes(own: &Configuration, nets: &[IpNet]) -> Self {
        let writes = own.writes();
        let row = |&net: &IpNet| {
            let HubRow { stamp, guards } = &**writes.prefixes_from_hubs().get(net)?;
            let terms = own.in_force().prefixes.get(net);
            Some((net, *stamp, terms.map(|it| Terms { guards: guards.clone(), ..Terms::clone(it) })))
        };
        Self::Prefixes(nets.iter().filter_map(row).collect())
    }

    pub fn of_routers(own: &Configuration, vantages: &[VantageId]) -> Self {
        Self::Routers(own.writes().routers_from_hubs().filter(|(it, _)| vantages.contains(it)).collect())
    }

    pub fn of_expected(own: &Configuration, keys: &[ExpectationKey]) -> Self {
        let all = own.expected();
        let row = |key: &_| Some((*key, all.entries().get(key).filter(|entry| entry.is_from_hub)?.clone()));
        Self::Expected(keys.iter().filter_map(row).collect())
    }

    /// Those that are newer than a zone's own. None if there is none.
    pub fn newer_than(&self, writes: &Writes) -> Option<Self> {
        match self.clone() {
            Self::Prefixes(mut rows) => {
                rows.retain(|&(net, stamp, _)| stamp > writes.of_prefix(net).stamp);
                (!rows.is_empty()).then_some(Self::Prefixes(rows))
            }
            Self::Routers(mut rows) => {
                rows.retain(|&(vantage, stamp)| stamp > writes.of_router(vantage).stamp);
                (!rows.is_empty()).then_some(Self::Routers(rows))
            }
            Self::Expected(mut rows) => {
                rows.retain(|(key, entry)| entry.write.stamp > writes.expected().last_write(key).stamp);
                (!rows.is_empty()).then_some(Self::Expected(rows))
            }
        }
    }
}

impl State {
    /// `version` is the one that this will be in.
    pub(super) fn edited_by_hub(
        &self,
        edit: &Edit,
        may_blank: bool,
        by: HubStamp,
        version: u64,
    ) -> Answer<Self> {
        let HubStamp { stamp, is_move } = by;
        match edit {
            Edit::Prefixes(patch, stated) => {
                // A guard that lies only partly here is refused, with the reason.
                let is_own =
                    |guard: &Guard| guard.vantages.iter().any(|&it| self.topology.seat(it).is_some());
                let rows = patch.edits().iter().map(|(net, terms)| (*net, stamp, terms.as_deref()));
                let own = Edit::Prefixes(with_own_guards(rows.clone(), is_own), stated.clone());
                Ok(Self {
                    writes: self.writes.with_hub_prefixes(version, rows),
                    ..self.edited(&own, may_blank)?
                })
            }
            Edit::Routers(edits, _) => {
                let rows = edits.keys().map(|&vantage| (vantage, stamp));
                Ok(Self {
                    writes: self.writes.with_hub_routers(version, rows, !is_move),
                    ..self.edited(edit, may_blank)?
                })
            }
            Edit::Expected(_) => unreachable!("a draft takes these apart"),
        }
    }

    pub(super) fn with_forwarded(&self, rows: &ForwardedRows, version: u64, now: UnixMs) -> Answer<Self> {
        match rows.newer_than(&self.writes).ok_or_else(|| conflict("this zone has them"))? {
            ForwardedRows::Prefixes(rows) => {
                let rows = rows.iter().map(|(net, stamp, terms)| (*net, *stamp, terms.as_ref()));
                // Nobody is left to tell that a guard's routers have changed since, and the prefix must be protected.
                let keeping = |guards: &dyn Fn(&Guard) -> bool| {
                    self.edited(
                        &Edit::Prefixes(with_own_guards(rows.clone(), guards), Default::default()),
                        true,
                    )
                };
                let mut next = keeping(&|guard| lies_in_one_region(guard, &self.topology));
                // A hub halves a batch that is refused, until the row at fault comes alone.
                if let (Err(why), [(net, ..)]) = (&next, &Vec::from_iter(rows.clone().take(2))[..]) {
                    warn!("{net} has come from another zone, and is tried without its guards: {why}");
                    next = keeping(&|_| false);
                }
                Ok(Self { writes: self.writes.with_hub_prefixes(version, rows), ..next? })
            }
            // Two zones that were apart may each be full, and must still become even.
            ForwardedRows::Expected(mut rows) => {
                rows.iter_mut().for_each(|(_, entry)| entry.write.version = version);
                Ok(Self { writes: self.writes.with_expected(rows, now), ..self.clone() })
            }
            ForwardedRows::Routers(rows) => {
                let removals = rows.iter().map(|&(vantage, _)| (vantage, None)).collect();
                let next = self.edited(&Edit::Routers(removals, Default::default()), true)?;
                Ok(Self { writes: self.writes.with_hub_routers(version, rows, false), ..next })
            }
        }
    }
}

fn with_own_guards<'a>(
    rows: impl Iterator<Item = (IpNet, u64, Option<&'a Terms>)>,
    is_own: impl Fn(&Guard) -> bool,
) -> Patch<Terms> {
    let own = |terms: &Terms| {
        let mut terms = terms.clone();
        terms.guards.retain(&is_own);
        Arc::new(terms)
    };
    rows.map(|(net, _, terms)| (net, terms.map(own))).collect()
}

fn lies_in_one_region(guard: &Guard, topology: &Topology) -> bool {
    let mut regions = guard.vantages.iter().map(|&it| topology.seat(it).map(|(cell, _)| &cell.region));
    regions.next().flatten().is_some_and(|first| regions.all(|it| it == Some(first)))
}
