//! One region's runs, on their way out within the cells' budgets.

use std::collections::VecDeque;

use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Incarnation, Lane, SizeNow};
use floodwatch_model::time::{Mono, Now, TICK};
use floodwatch_model::wire::runs::{News, RunsPage, page_of};
use floodwatch_model::wire::{self, Header, Kind};
use floodwatch_runs::{BadOutbox, Outbox, Write};
use floodwatch_tracker::{Report, UnconfirmedFlood};

use super::cell::TrackedCell;
use super::{Action, Collector};

/// A second's sizes of 100,000 runs. Beyond that the oldest are dropped, since newer ones replace them.
const MAX_SIZES: usize = 1 << 17;

pub(super) struct Region {
    name: RegionName,
    me: Incarnation,
    pub outbox: Outbox,
    /// The places of the cells whose channels it uses.
    pub carriers: Vec<usize>,
    unconfirmed: Vec<UnconfirmedFlood>,
    /// Oldest first. They wait for a tick, so that many share a page.
    sizes: VecDeque<SizeNow>,
    sizes_due: Mono,
}

impl Region {
    pub fn new(name: RegionName, me: Incarnation, outbox: Outbox) -> Self {
        Self {
            name,
            me,
            outbox,
            carriers: Vec::new(),
            unconfirmed: Vec::new(),
            sizes: VecDeque::new(),
            sizes_due: Mono::default(),
        }
    }

    pub fn take(&mut self, now: Mono, report: Report) {
        match report {
            Report::Run(run) => self.outbox.put(now, run),
            Report::Size(size) => {
                self.sizes.drain(..self.sizes.len().saturating_sub(MAX_SIZES));
                self.sizes.push_back(size);
            }
            Report::Unconfirmed(flood) => self.unconfirmed.push(flood),
        }
    }

    pub fn poll(&mut self, now: Now, cells: &[TrackedCell], act: &mut impl FnMut(Action)) {
        for batch in self.outbox.poll_at_most(now.mono, self.room(now.mono, cells, |_| 0)) {
            self.send(now, News::Batch(batch), cells, act);
        }
        if now.mono >= self.sizes_due {
            self.sizes_due = now.mono + TICK;
            // Half of each burst is kept for new runs and new witnesses.
            while !self.sizes.is_empty() && self.room(now.mono, cells, |burst| burst / 2) > 0 {
                let sizes = page_of(self.sizes.iter().copied());
                self.sizes.drain(..sizes.len());
                self.send(now, News::Sizes { sender: self.me, sizes }, cells, act);
            }
        }
        self.unconfirmed.drain(..).map(Action::Unconfirmed).for_each(act);
    }

    /// How many pages every carrier can send now, beyond the part of its burst that is `kept`.
    fn room(&self, now: Mono, cells: &[TrackedCell], kept: fn(u32) -> u32) -> usize {
        let room = |&cell: &usize| {
            let spare = &cells[cell].channel.lock().spare;
            spare.tokens(now).saturating_sub(kept(spare.size())) as usize
        };
        self.carriers.iter().map(room).min().unwrap_or(0)
    }

    fn send(&self, now: Now, news: News, cells: &[TrackedCell], act: &mut impl FnMut(Action)) {
        let is_urgent = matches!(&news, News::Batch(batch) if batch.id.lane == Lane::New);
        let (page, buffer) = (RunsPage { region: self.name.clone(), news }, &mut [0; wire::MAX_LEN]);
        for TrackedCell { channel, plan, .. } in self.carriers.iter().map(|&cell| &cells[cell]) {
            let mut channel = channel.lock();
            channel.spare.spend(now.mono);
            let header = Header { is_urgent, ..channel.header(Kind::Runs, now) };
            let datagram = header.seal(&channel.key, buffer, |body| page.write(body));
            drop(channel);
            act(Action::Send { judges: &plan.judges, datagram });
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
        let outbox = Outbox::restore(self.me, self.clock, now, file)?;
        self.regions.insert(name.clone(), Region::new(name.clone(), self.me, outbox).into());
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
    pub fn stop(&self, now: Now, mut act: impl FnMut(Action)) -> Vec<(RegionName, Vec<u8>)> {
        self.cells.iter().for_each(|cell| self.wind_up(now.mono, cell, false));
        let regions = self.regions.values().map(|region| region.lock());
        let last_write = |mut region: parking_lot::MutexGuard<Region>| {
            region.poll(now, &self.cells, &mut act);
            (region.name.clone(), region.outbox.whole_file(now.mono))
        };
        regions.map(last_write).collect()
    }
}
