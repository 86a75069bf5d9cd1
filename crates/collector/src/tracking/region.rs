//! One region's runs, on their way out within the cells' budgets.

use floodwatch_daemon::hops;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Incarnation, Lane, OwnerClock};
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::runs::{News, RunsPage};
use floodwatch_model::wire::{self, Header, Kind};
use floodwatch_owner::{Reporter, Room};
use floodwatch_runs::{BadOutbox, Outbox, UnencodedWrite};

use super::cell::TrackedCell;
use super::weigher::Notice;
use super::{Collector, Uplinks};

pub(super) struct Region {
    name: RegionName,
    pub reporter: Reporter,
    /// The places of the cells whose channels it uses.
    pub carriers: Vec<usize>,
}

impl Region {
    pub fn new(name: RegionName, me: Incarnation, clock: OwnerClock, outbox: Outbox) -> Self {
        Self { name, reporter: Reporter::new(me, clock, outbox), carriers: Vec::new() }
    }

    pub fn poll(&mut self, now: Now, cells: &[TrackedCell], send: &mut impl Uplinks) {
        let carriers = || self.carriers.iter().map(|&cell| &cells[cell]);
        let room = || {
            let least = |kept: fn(u32) -> u32| {
                let spares = carriers().map(|cell| cell.channel.lock().spare.clone());
                spares
                    .map(|it| it.tokens(now.mono).saturating_sub(kept(it.size())) as usize)
                    .min()
                    .unwrap_or(0)
            };
            // Half of each burst is kept for new runs and new witnesses.
            Room { for_runs: least(|_| 0), for_telemetry: least(|burst| burst / 2) }
        };
        self.reporter.poll(now.mono, room, |news| {
            let page = RunsPage { region: self.name.clone(), news };
            hops::stamp_runs("sent", page.new_runs());
            carriers().for_each(|cell| send_page(now, &page, cell, send));
        });
    }
}

fn send_page(
    now: Now,
    page: &RunsPage,
    TrackedCell { channel, plan, .. }: &TrackedCell,
    send: &mut impl Uplinks,
) {
    let is_urgent = matches!(&page.news, News::Batch(batch) if batch.id.lane == Lane::New);
    let (mut channel, buffer) = (channel.lock(), &mut [0; wire::MAX_LEN]);
    channel.spend(now.mono);
    let header = Header { is_urgent, ..channel.header(Kind::Runs, now) };
    let datagram = header.seal(&channel.key, buffer, |body| page.write(body));
    drop(channel);
    send(&plan.judges, datagram);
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
            outbox.handovers().for_each(|handover| cell.tell_weigher(Notice::Handover(handover)));
        }
        self.regions.insert(name.clone(), Region::new(name.clone(), self.me, self.clock, outbox).into());
        self.choose_carriers();
        Ok(())
    }

    /// Call it in each tick, unless the last writes are still under way.
    pub fn take_writes(&self, now: Mono) -> Vec<(RegionName, UnencodedWrite)> {
        let regions = self.regions.iter();
        regions
            .filter_map(|(name, it)| it.lock().reporter.outbox.take_write(now).map(|it| (name.clone(), it)))
            .collect()
    }

    pub fn on_write_failed(&self, now: Mono, region: &RegionName) {
        self.regions[region].lock().reporter.outbox.on_write_failed(now);
    }

    /// For a process that ends. It tells the servers that its floods are no longer heard here, and gives each
    /// file whole. The trackers are gone afterwards, so save their baselines first.
    pub fn stop(&self, now: Now, mut send: impl Uplinks) -> Vec<(RegionName, Vec<u8>)> {
        self.cells.iter().for_each(|cell| self.wind_up(now.mono, cell, false));
        let regions = self.regions.values().map(|region| region.lock());
        let last_write = |mut region: parking_lot::MutexGuard<Region>| {
            region.poll(now, &self.cells, &mut send);
            (region.name.clone(), region.reporter.outbox.whole_file(now.mono))
        };
        regions.map(last_write).collect()
    }
}
