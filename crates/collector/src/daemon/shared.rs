//! What the daemon's threads share.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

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
const DATAGRAMS_PER_THREAD_S: usize = 300_000;
/// More than a calm router sends, and enough to show a flood.
const LEAST_SHARE: usize = 1000;
const MOST_STRANGERS: usize = 256;

pub(super) struct Shared {
    pub(super) cells: Vec<SharedCell>,
    pub(super) directory: Directory,
    pub(super) uplinks: Vec<Uplink>,
    pub(super) tunnel_ends: Arc<TunnelEnds>,
    /// Datagrams from each of the first senders that no roster names, with its sFlow agent.
    pub(super) strangers: Mutex<BTreeMap<(IpAddr, Option<IpAddr>), u64>>,
    pub(super) strange_datagrams: AtomicU64,
    /// Datagrams, or captured packets, that found the socket full.
    pub(super) overflowed: AtomicU64,
}

pub(super) struct SharedCell {
    pub(super) tag: CellTag,
    pub(super) routers: Vec<RouterEntry>,
    /// Places among the uplinks.
    judges: Vec<usize>,
    pub(super) state: Mutex<Cell>,
}

impl Shared {
    pub(super) fn new(plan: &Plan, threads: usize) -> Self {
        let prefixes = Arc::new(Prefixes::new(&plan.prefixes));
        let tunnel_ends = Arc::new(TunnelEnds::new(plan.tunnel_ends.iter().copied()));
        let routers: usize = plan.cells.iter().map(|cell| cell.routers.len()).sum();
        let share = (DATAGRAMS_PER_THREAD_S * threads / routers.max(1)).max(LEAST_SHARE) as u32;
        let (mut directory, mut uplinks, mut cells) =
            (Directory::default(), Vec::<Uplink>::new(), Vec::new());
        for (cell, CellPlan { tag, roster, judges, routers }) in (0..).zip(&plan.cells) {
            for (router, entry) in (0..).zip(routers) {
                entry
                    .exporter
                    .into_iter()
                    .for_each(|from| directory.insert(from, entry.agent, Place { cell, router }));
            }
            let uplink = |judge: &Address| {
                uplinks.iter().position(|uplink| uplink.judge == *judge).unwrap_or_else(|| {
                    uplinks.push(Uplink::new(judge.clone(), plan.dscp));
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
            let (judges, state) =
                (judges.iter().map(uplink).collect(), Cell::new(setup, &tunnel_ends, share));
            cells.push(SharedCell { tag: *tag, routers: routers.clone(), judges, state: state.into() });
        }
        Self {
            cells,
            directory,
            uplinks,
            tunnel_ends,
            strangers: Mutex::default(),
            strange_datagrams: 0.into(),
            overflowed: 0.into(),
        }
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
        let mut state = cell.state.lock();
        state.poll(clock::read().now, |datagram| self.send(cell, datagram));
    }

    fn send(&self, cell: &SharedCell, datagram: &[u8]) {
        cell.judges.iter().for_each(|&judge| self.uplinks[judge].send(datagram));
    }

    pub(super) fn count_stranger(&self, exporter: IpAddr, datagram: &[u8]) {
        self.strange_datagrams.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let (mut strangers, sender) =
            (self.strangers.lock(), (exporter, floodwatch_flow::agent_of(datagram)));
        if strangers.len() < MOST_STRANGERS || strangers.contains_key(&sender) {
            *strangers.entry(sender).or_default() += 1;
        }
    }
}
