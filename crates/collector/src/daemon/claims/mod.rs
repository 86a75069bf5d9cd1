//! The cells of a sender that reports claims. With the pipeline of runs it has none, and all of this does nothing.

mod pacer;
mod poller;
mod state;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_daemon::{Pipeline, pipeline};
use floodwatch_flow::TunnelEnds;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::link::Abstention;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::Mono;
use floodwatch_model::wire::{CellTag, Envelope};
use floodwatch_victims::Prefixes;
use parking_lot::Mutex;

pub(super) use self::poller::Poller;
use super::clock;
use super::revision::Revision;
use crate::tracking::{CellPlan, Plan, RouterFigures};
use crate::{Cell, Setup};

/// About what one thread reads. Shared among the routers, it gives each its own part.
const SAMPLES_PER_THREAD_S: usize = 500_000;
/// More than a calm router sends, and enough to show a flood.
const LEAST_SHARE: usize = 7000;

#[derive(Default)]
pub(super) struct Claims {
    pub(super) cells: Vec<SharedCell>,
    pub(super) list: Option<List>,
}

/// A prefix list, and the same as the trackers search it.
pub(super) type List = (Arc<PrefixList>, Arc<Prefixes>);

pub(super) struct SharedCell {
    tag: CellTag,
    routers: Vec<VantageId>,
    /// Places among the uplinks.
    judges: Vec<usize>,
    pub(super) state: Mutex<Cell>,
}

impl Claims {
    /// With the pipeline of claims, it takes all the cells out of the plan. `known` is the list of the last revision.
    pub(super) fn take_from(plan: &mut Plan, known: Option<List>) -> Self {
        if pipeline() == Pipeline::Runs {
            return Self::default();
        }
        let list = known.filter(|(list, _)| *list == plan.prefixes);
        let list = list.unwrap_or_else(|| (plan.prefixes.clone(), Prefixes::new(&plan.prefixes).into()));
        let cells = std::mem::take(&mut plan.cells);
        let per_thread = cells.iter().map(|cell| cell.routers.len()).sum::<usize>() / plan.reading_threads;
        let cell = |CellPlan { tag, roster, routers, exports, judges, .. }| {
            let setup = Setup {
                key: plan.key.clone(),
                cell: tag,
                routers: routers.clone(),
                roster,
                tolerance: plan.tolerance,
                prefixes: list.1.clone(),
                budget: plan.budget,
                seed: rand::random(),
            };
            // Only one thread at a time can work on a cell.
            let share = (SAMPLES_PER_THREAD_S / routers.len().max(per_thread).max(1)).max(LEAST_SHARE);
            let mut state = Cell::new(setup, &plan.tunnel_ends, share as u32);
            exports.into_iter().enumerate().for_each(|(place, export)| state.set_export(place, export));
            SharedCell { tag, routers, judges, state: state.into() }
        };
        Self { cells: cells.into_iter().map(cell).collect(), list: Some(list) }
    }

    pub(super) fn is_in_use(&self) -> bool {
        self.list.is_some()
    }

    /// Takes all that `old` knows of the cells and routers that stay. Traffic waits meanwhile.
    pub(super) fn take_over(&mut self, old: &mut Self, tunnel_ends: &Arc<TunnelEnds>) {
        let mut places = HashMap::new();
        for (cell, SharedCell { routers, .. }) in old.cells.iter().enumerate() {
            places.extend(routers.iter().enumerate().map(|(place, router)| (*router, (cell, place))));
        }
        let twin = |cells: &[SharedCell], tag| cells.iter().position(|cell| cell.tag == tag);
        // For each cell, the other cells that its routers come from. The one that gives most is last.
        let homes = |cell: &SharedCell| {
            let homes = cell.routers.iter().filter_map(|it| Some(places.get(it)?.0));
            let mut homes: Vec<_> = homes.filter(|&home| old.cells[home].tag != cell.tag).collect();
            homes.sort_unstable();
            let mut runs: Vec<_> = homes.chunk_by(usize::eq).collect();
            runs.sort_by_key(|run| run.len());
            runs.into_iter().map(|run| run[0]).collect()
        };
        let homes: Vec<Vec<_>> = self.cells.iter().map(homes).collect();
        // A cell drops the normals of its leavers as it succeeds, so those are taken first.
        let mut normals = HashMap::new();
        for &home in homes.iter().flatten() {
            normals.entry(home).or_insert_with(|| old.cells[home].state.lock().reporter.normals());
        }
        let now = clock::read().now.mono;
        for (SharedCell { tag, routers, state, .. }, mut homes) in self.cells.iter_mut().zip(homes) {
            let reporter = &mut state.get_mut().reporter;
            if let Some(twin) = twin(&old.cells, *tag) {
                reporter.succeed(&mut old.cells[twin].state.get_mut().reporter);
            } else if let Some(home) = homes.pop() {
                reporter.inherit(now, &normals[&home]);
            }
            homes.iter().for_each(|home| reporter.adopt(now, &normals[home]));
            for (place, router) in routers.iter().enumerate() {
                if let Some(&(cell, from)) = places.get(router) {
                    state.get_mut().take_router(place, old.cells[cell].state.get_mut(), from, tunnel_ends);
                }
            }
        }
    }

    /// The longest that a cell goes between asking for notes.
    pub(super) fn note_period(&self) -> Duration {
        self.cells.iter().map(|cell| cell.state.lock().reporter.note_period()).max().unwrap_or_default()
    }

    /// Says whether it was genuine.
    pub(super) fn on_note(&self, note: &[u8]) -> bool {
        let tag = Envelope::parse(note).ok().map(|envelope| envelope.header.cell);
        let cell = self.cells.iter().find(|cell| Some(cell.tag) == tag);
        cell.is_some_and(|cell| cell.state.lock().reporter.on_note(clock::read().now, note).is_ok())
    }

    pub(super) fn on_captured(&self, delivery: Option<&Delivery>, watched_until: Option<Mono>) {
        let mut cell = self.cells[0].state.lock();
        delivery.into_iter().for_each(|delivery| cell.reporter.on_delivery(0, delivery));
        cell.captured = Some(watched_until.ok_or(Abstention::NoSamples));
    }

    pub(super) fn survey(&self, mut show: impl FnMut(usize, usize, RouterFigures)) {
        for (cell, SharedCell { state, .. }) in self.cells.iter().enumerate() {
            let (state, now) = (state.lock(), clock::read().now.mono);
            for (router, exporter) in state.exporters.iter().enumerate() {
                let (report, over_share) = (state.report(router, now), exporter.over_share);
                show(cell, router, RouterFigures { decoder: &exporter.router, report, over_share });
            }
        }
    }
}

impl SharedCell {
    pub(super) fn poll(&self, revision: &Revision) {
        self.state.lock().poll(clock::read().now, |datagram| revision.send(&self.judges, datagram));
    }
}
