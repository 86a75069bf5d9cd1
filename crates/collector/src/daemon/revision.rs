//! The cells of one revision, and how they take over from those of the last.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_config::{Address, RouterEntry};
use floodwatch_flow::TunnelEnds;
use floodwatch_model::wire::{CellTag, Envelope};
use floodwatch_victims::Prefixes;
use parking_lot::Mutex;

use super::clock;
use super::plan::{CellPlan, Plan};
use super::uplink::Uplink;
use crate::directory::{Directory, Place};
use crate::{Cell, Setup};

/// About what one thread reads. Shared among the routers, it gives each its own part.
const SAMPLES_PER_THREAD_S: usize = 500_000;
/// More than a calm router sends, and enough to show a flood.
const LEAST_SHARE: usize = 7000;

pub(super) struct Revision {
    pub(super) plan: Arc<Plan>,
    pub(super) cells: Vec<SharedCell>,
    pub(super) directory: Directory,
    pub(super) uplinks: Vec<Arc<Uplink>>,
    pub(super) tunnel_ends: Arc<TunnelEnds>,
    pub(super) prefixes: Arc<Prefixes>,
}

pub(super) struct SharedCell {
    pub(super) tag: CellTag,
    pub(super) routers: Vec<RouterEntry>,
    /// Places among the uplinks.
    judges: Vec<usize>,
    pub(super) state: Mutex<Cell>,
}

impl Revision {
    /// It uses those of `known` that lead to its judges.
    pub(super) fn new(
        plan: Arc<Plan>,
        threads: usize,
        prefixes: Arc<Prefixes>,
        known: &[Arc<Uplink>],
    ) -> Self {
        let tunnel_ends = Arc::new(TunnelEnds::new(plan.tunnel_ends.iter().copied()));
        let routers: usize = plan.cells.iter().map(|cell| cell.routers.len()).sum();
        // Only one thread at a time can work on a cell.
        let share = |in_cell: usize| {
            (SAMPLES_PER_THREAD_S / in_cell.max(routers / threads.max(1)).max(1)).max(LEAST_SHARE) as u32
        };
        let (mut directory, mut uplinks, mut cells) = (Directory::default(), Vec::new(), Vec::new());
        for (cell, CellPlan { tag, roster, judges, routers }) in (0..).zip(&plan.cells) {
            for (router, entry) in (0..).zip(routers) {
                entry
                    .exporter
                    .into_iter()
                    .for_each(|from| directory.insert(from, entry.agent, Place { cell, router }));
            }
            let uplink = |judge: &Address| {
                let fits = |uplink: &Arc<Uplink>| uplink.judge == *judge && uplink.dscp == plan.dscp;
                uplinks.iter().position(fits).unwrap_or_else(|| {
                    let known = known.iter().find(|uplink| fits(uplink)).cloned();
                    uplinks.push(known.unwrap_or_else(|| Uplink::new(judge.clone(), plan.dscp).into()));
                    uplinks.len() - 1
                })
            };
            let setup = Setup {
                key: plan.key.clone(),
                cell: *tag,
                routers: routers.iter().map(|router| router.vantage).collect(),
                roster: *roster,
                tolerance: plan.tolerance,
                prefixes: prefixes.clone(),
                budget: plan.budget,
                seed: rand::random(),
            };
            let (judges, mut state) =
                (judges.iter().map(uplink).collect(), Cell::new(setup, &tunnel_ends, share(routers.len())));
            routers.iter().enumerate().for_each(|(place, router)| state.set_export(place, router.export()));
            cells.push(SharedCell { tag: *tag, routers: routers.clone(), judges, state: state.into() });
        }
        Self { plan, cells, directory, uplinks, tunnel_ends, prefixes }
    }

    /// Takes all that `old` knows of the cells and routers that stay. Traffic waits meanwhile.
    pub(super) fn take_over(&mut self, old: &mut Self) {
        let mut places = HashMap::new();
        for (cell, SharedCell { routers, .. }) in old.cells.iter().enumerate() {
            places.extend(routers.iter().enumerate().map(|(place, router)| (router.vantage, (cell, place))));
        }
        let twin = |cells: &[SharedCell], tag| cells.iter().position(|cell| cell.tag == tag);
        // For each cell, the other cells that its routers come from. The one that gives most is last.
        let homes = |cell: &SharedCell| {
            let homes = cell.routers.iter().filter_map(|it| Some(places.get(&it.vantage)?.0));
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
                if let Some(&(cell, from)) = places.get(&router.vantage) {
                    state.get_mut().take_router(
                        place,
                        old.cells[cell].state.get_mut(),
                        from,
                        &self.tunnel_ends,
                    );
                }
            }
        }
    }

    /// The longest that a cell goes between asking for notes.
    pub(super) fn note_period(&self) -> Duration {
        self.cells.iter().map(|cell| cell.state.lock().reporter.note_period()).max().unwrap_or_default()
    }

    /// The timed work, every few milliseconds. It takes the judges' notes, so that no thread wakes for those.
    pub(super) fn step(&self) {
        let take = |note: &[u8]| {
            let tag = Envelope::parse(note).ok().map(|envelope| envelope.header.cell);
            let cell = self.cells.iter().find(|cell| Some(cell.tag) == tag);
            cell.is_some_and(|cell| cell.state.lock().reporter.on_note(clock::read().now, note).is_ok())
        };
        self.uplinks.iter().for_each(|uplink| uplink.read_notes(take));
        self.cells.iter().for_each(|cell| self.poll(cell));
    }

    pub(super) fn poll(&self, cell: &SharedCell) {
        let judges = if self.plan.lacks_prefixes { &[][..] } else { &cell.judges };
        let send = |datagram: &[u8]| judges.iter().for_each(|&judge| self.uplinks[judge].send(datagram));
        cell.state.lock().poll(clock::read().now, send);
    }
}
