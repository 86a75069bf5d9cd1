//! One region's runs, on their way out within the cells' budgets.

use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Incarnation, Lane, OwnerClock};
use floodwatch_model::time::{LEASE, Mono, Now, TICK};
use floodwatch_model::wire::runs::{News, RunsPage};
use floodwatch_model::wire::{self, Header, Kind};
use floodwatch_runs::{BadOutbox, Outbox, Write};
use floodwatch_tracker::Report;

use super::cell::TrackedCell;
use super::telemetry::Telemetry;
use super::weigher::Notice;
use super::{Collector, Uplinks};

pub(super) struct Region {
    name: RegionName,
    me: Incarnation,
    clock: OwnerClock,
    pub outbox: Outbox,
    /// The places of the cells whose channels it uses.
    pub carriers: Vec<usize>,
    telemetry: Telemetry,
    /// It waits for a tick, so that many items share a page.
    telemetry_due: Mono,
    receipt_due: Mono,
}

impl Region {
    pub fn new(name: RegionName, me: Incarnation, clock: OwnerClock, outbox: Outbox) -> Self {
        Self {
            name,
            me,
            clock,
            outbox,
            carriers: Vec::new(),
            telemetry: Telemetry::default(),
            telemetry_due: Mono::default(),
            receipt_due: Mono::default(),
        }
    }

    pub fn take(&mut self, now: Mono, report: Report) {
        match report {
            Report::Run(run) => self.outbox.put(now, run),
            Report::Size(size) => self.outbox.put_size(now, size),
            Report::Unconfirmed(flood) => self.telemetry.add_sighting(flood.into()),
        }
    }

    pub fn poll(&mut self, now: Now, cells: &[TrackedCell], send: &mut impl Uplinks) {
        for batch in self.outbox.poll_at_most(now.mono, self.room(now.mono, cells, |_| 0)) {
            self.receipt_due = now.mono + LEASE;
            self.send(now, News::Batch(batch), cells, send);
        }
        // A ledger that was restored or founded again lacks the batch on which this sender's calm rests.
        if now.mono >= self.receipt_due && self.room(now.mono, cells, |_| 0) > 0 {
            self.receipt_due = now.mono + LEASE;
            self.send(now, News::Idle(self.me), cells, send);
        }
        if now.mono >= self.telemetry_due {
            self.telemetry_due = now.mono + TICK;
            // Half of each burst is kept for new runs and new witnesses.
            for _ in 0..self.room(now.mono, cells, |burst| burst / 2) {
                let (date, sizes) = (self.clock.date(now.mono), || self.outbox.next_sizes(now.mono));
                let Some(news) = self.telemetry.next_page(self.me, date, sizes) else { break };
                self.send(now, news, cells, send);
            }
        }
    }

    /// How many pages every carrier can send now, beyond the part of its burst that is `kept`.
    fn room(&self, now: Mono, cells: &[TrackedCell], kept: fn(u32) -> u32) -> usize {
        let room = |&cell: &usize| {
            let spare = &cells[cell].channel.lock().spare;
            spare.tokens(now).saturating_sub(kept(spare.size())) as usize
        };
        self.carriers.iter().map(room).min().unwrap_or(0)
    }

    fn send(&self, now: Now, news: News, cells: &[TrackedCell], send: &mut impl Uplinks) {
        let is_urgent = matches!(&news, News::Batch(batch) if batch.id.lane == Lane::New);
        let (page, buffer) = (RunsPage { region: self.name.clone(), news }, &mut [0; wire::MAX_LEN]);
        for TrackedCell { channel, plan, .. } in self.carriers.iter().map(|&cell| &cells[cell]) {
            let mut channel = channel.lock();
            channel.spare.spend(now.mono);
            let header = Header { is_urgent, ..channel.header(Kind::Runs, now) };
            let datagram = header.seal(&channel.key, buffer, |body| page.write(body));
            drop(channel);
            send(&plan.judges, datagram);
        }
    }
}

/// The cells whose channels carry a region's runs: of those with the same judges, the one with the largest budget.
/// A region that has no cell left uses the others.
pub(super) fn carriers(cells: &[TrackedCell], region: &RegionName) -> Vec<usize> {
    let plan = |cell: usize| &cells[cell].plan;
    let (own, others): (Vec<_>, _) =
        (0..cells.len()).partition(|&it| plan(it).region.as_ref() == Some(region));
    let mut carriers = if own.is_empty() { others } else { own };
    carriers.sort_by_key(|&cell| (&plan(cell).judges, std::cmp::Reverse(plan(cell).routers.len())));
    carriers.dedup_by_key(|cell| &plan(*cell).judges);
    carriers
}

/// The outboxes' files.
impl Collector {
    /// Call it before any traffic.
    pub fn restore_outbox(&mut self, now: Mono, name: &RegionName, file: &[u8]) -> Result<(), BadOutbox> {
        let outbox = Outbox::new(self.me, self.clock).on_machine(self.machine).with_file(now, file)?;
        for cell in self.cells.iter().filter(|cell| cell.plan.region.as_ref() == Some(name)) {
            cell.feeds.lock().notices.extend(outbox.handovers().map(Notice::Handover));
        }
        self.regions.insert(name.clone(), Region::new(name.clone(), self.me, self.clock, outbox).into());
        self.choose_carriers();
        Ok(())
    }

    /// Call it in each tick, unless the last writes are still under way.
    pub fn take_writes(&self, now: Mono) -> Vec<(RegionName, Write)> {
        let regions = self.regions.iter();
        regions
            .filter_map(|(name, it)| it.lock().outbox.take_write(now).map(|it| (name.clone(), it)))
            .collect()
    }

    pub fn on_write_failed(&self, now: Mono, region: &RegionName) {
        self.regions[region].lock().outbox.on_write_failed(now);
    }

    /// For a process that ends. It tells the servers that its floods are no longer heard here, and gives each
    /// file whole. The trackers are gone afterwards, so save their baselines first.
    pub fn stop(&self, now: Now, mut send: impl Uplinks) -> Vec<(RegionName, Vec<u8>)> {
        self.cells.iter().for_each(|cell| self.wind_up(now.mono, cell, false));
        let regions = self.regions.values().map(|region| region.lock());
        let last_write = |mut region: parking_lot::MutexGuard<Region>| {
            region.poll(now, &self.cells, &mut send);
            (region.name.clone(), region.outbox.whole_file(now.mono))
        };
        regions.map(last_write).collect()
    }
}
