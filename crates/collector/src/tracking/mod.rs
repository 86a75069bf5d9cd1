//! A collector that reports its floods as runs. It does no I/O and reads no clock. No daemon uses it yet.
//!
//! ```text
//! datagram --> decoder --+--> tracker --runs--> outbox --batches--> servers
//!                        '--> link scores -------- pages ---------> judges
//! ```
//!
//! Each cell has its decoders, links and tracker, and each region its outbox. The two paths meet in one place: every
//! link page says until when the tracker has looked, and which batch holds the last run that it found. So no calm
//! counts while a flood is on its way to the ledger.

mod baselines;
mod cell;
mod plan;
mod region;

use std::collections::BTreeMap;

use floodwatch_flow::Scratch;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Incarnation, OwnerClock, RunIds};
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_model::wire::{DropReason, Envelope, Kind};
use floodwatch_runs::{BadOutbox, Outbox, Write};
use floodwatch_tracker::UnconfirmedFlood;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

pub use self::baselines::{Baselines, Saved};
use self::cell::TrackedCell;
pub use self::plan::{CellPlan, Plan};
use self::region::Region;
use crate::Arrival;

/// What the shell around a collector must do.
pub enum Action<'a> {
    /// Send it to each of these judges. It may be dropped.
    Send {
        judges: &'a [usize],
        datagram: &'a [u8],
    },
    /// Bring the file of the region's outbox up to date.
    Write {
        region: &'a RegionName,
        write: Write,
    },
    Unconfirmed(UnconfirmedFlood),
}

pub struct Collector {
    me: Incarnation,
    clock: OwnerClock,
    ids: RunIds,
    /// In the order of the plan.
    cells: Vec<TrackedCell>,
    /// A region stays after its last cell has gone, since its outbox may still hold runs.
    regions: BTreeMap<RegionName, Region>,
    /// Each router's cell, and its place there.
    places: BTreeMap<VantageId, (usize, usize)>,
    rng: StdRng,
}

impl Collector {
    /// `seed` must be secret, and drawn anew for each start.
    pub fn new(plan: &Plan, now: Now, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let me = plan.incarnation(rng.next_u64());
        let mut collector = Self {
            me,
            clock: OwnerClock::new(now),
            ids: RunIds::new(me),
            cells: Vec::new(),
            regions: BTreeMap::new(),
            places: BTreeMap::new(),
            rng,
        };
        collector.revise(now.mono, plan);
        collector
    }

    /// Takes a region's outbox from its file. Call it before any traffic.
    pub fn restore_outbox(&mut self, now: Mono, name: &RegionName, file: &[u8]) -> Result<(), BadOutbox> {
        let outbox = Outbox::restore(self.me, self.clock, now, file)?;
        self.regions.insert(name.clone(), Region::new(name.clone(), self.me, outbox));
        Ok(())
    }

    /// Cells and routers that stay keep all that is known of them, also a router that changes its cell.
    pub fn revise(&mut self, now: Mono, plan: &Plan) {
        let mut former = std::mem::take(&mut self.cells);
        // A tracker forgets the routers that leave it, so their baselines are taken first.
        let leaving =
            former.iter().filter(|cell| !plan.cells.iter().any(|next| next.holds_all_of(&cell.plan)));
        let leaving: Vec<_> = leaving.map(TrackedCell::baselines).collect();
        for next in &plan.cells {
            let mut cell = TrackedCell::new(plan, next, self.clock, self.rng.next_u64());
            if let Some(before) = former.iter_mut().find(|cell| cell.plan.is_continued_by(next)) {
                cell.succeed(now, before, plan);
            }
            for (place, vantage) in next.routers.iter().enumerate() {
                if let Some(&(home, from)) = self.places.get(vantage) {
                    cell.take_router(place, &mut former[home], from, &plan.tunnel_ends);
                }
            }
            cell.exporters
                .iter_mut()
                .zip(&next.exports)
                .for_each(|(it, &roster)| it.decoder.set_export(roster));
            leaving.iter().for_each(|baselines| cell.offer(now, baselines));
            let empty = || Region::new(next.region.clone(), self.me, Outbox::new(self.me, self.clock));
            self.regions.entry(next.region.clone()).or_insert_with(empty);
            self.cells.push(cell);
        }
        for mut cell in former {
            let region = self.regions.get_mut(&cell.plan.region).expect("each cell has its region");
            cell.abandon(now, &mut self.ids, |report| _ = region.take(now, report));
        }
        self.places = plan.places();
    }

    /// A router's cell, and its place there.
    pub fn place_of(&self, vantage: VantageId) -> Option<(usize, usize)> {
        self.places.get(&vantage).copied()
    }

    /// `cell` is a place in the plan. False for a copy of an earlier datagram.
    pub fn on_datagram(&mut self, now: Now, cell: usize, arrival: Arrival, scratch: &mut Scratch) -> bool {
        self.cells[cell].on_datagram(now, arrival, scratch)
    }

    /// Takes a judge's note, or a server's receipt.
    pub fn on_answer(&mut self, now: Now, datagram: &[u8]) -> Result<(), DropReason> {
        let answer = Envelope::parse(datagram)?;
        let cell = self.cells.iter_mut().find(|cell| cell.plan.tag == answer.header.cell);
        let cell = cell.ok_or(DropReason::UnknownKey)?;
        if answer.header.kind != Kind::Receipt {
            return cell.on_note(now, &answer);
        }
        let page = ReceiptPage::read(cell.channel.open(now, Kind::Receipt, &answer)?)?;
        let region = self.regions.get_mut(&page.region).ok_or(DropReason::Malformed)?;
        region.outbox.on_receipt(now.mono, page.receipt);
        for cell in self.cells.iter_mut().filter(|cell| cell.plan.region == page.region) {
            page.handovers.iter().for_each(|handover| cell.adopt(now.mono, handover));
        }
        Ok(())
    }

    /// Call it after each batch of datagrams, and at least every 10 ms.
    pub fn poll(&mut self, now: Now, mut act: impl FnMut(Action)) {
        for cell in &mut self.cells {
            let region = self.regions.get_mut(&cell.plan.region).expect("each cell has its region");
            let watched = cell.track(now.mono, &mut self.ids, |report| {
                region.take(now.mono, report).map(Action::Unconfirmed).into_iter().for_each(&mut act);
            });
            watched.into_iter().for_each(|period| region.outbox.watch(cell.plan.id, period));
        }
        // Runs leave first, so that a link page seldom names a batch that its judge has not seen.
        for region in self.regions.values_mut() {
            region.poll(now, &mut self.cells, &mut act);
        }
        for cell in &mut self.cells {
            cell.report(now, self.regions[&cell.plan.region].outbox.calm_needs(), &mut act);
        }
    }

    /// Whether a poll has left work undone. If so, poll again whenever there is nothing to read.
    pub fn has_backlog(&self) -> bool {
        self.cells.iter().flat_map(|cell| &cell.tracker).any(|tracker| tracker.has_backlog())
    }

    /// Panics if one is broken. It looks at everything, so it is for simulations.
    pub fn check_invariants(&self) {
        self.cells.iter().flat_map(|cell| &cell.tracker).for_each(|tracker| tracker.check_invariants());
        self.regions.values().for_each(|region| region.outbox.check_invariants());
    }
}
