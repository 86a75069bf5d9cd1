//! One region's runs, on their way out within the cells' budgets.

use std::collections::VecDeque;

use floodwatch_model::keys::Sender;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Incarnation, Lane, SizeNow};
use floodwatch_model::time::{Mono, Now, TICK};
use floodwatch_model::wire::runs::{News, RunsPage, page_of};
use floodwatch_model::wire::{self, Header, Kind};
use floodwatch_runs::Outbox;
use floodwatch_tracker::{Report, UnconfirmedFlood};

use super::Action;
use super::cell::TrackedCell;

/// A second's sizes of 100,000 runs. Beyond that the oldest are dropped, since newer ones replace them.
const MAX_SIZES: usize = 1 << 17;

pub(super) struct Region {
    name: RegionName,
    me: Incarnation,
    pub outbox: Outbox,
    /// Oldest first. They wait for a tick, so that many share a page.
    sizes: VecDeque<SizeNow>,
    sizes_due: Mono,
}

impl Region {
    pub fn new(name: RegionName, me: Incarnation, outbox: Outbox) -> Self {
        Self { name, me, outbox, sizes: VecDeque::new(), sizes_due: Mono::default() }
    }

    /// Gives back what is not for the servers.
    pub fn take(&mut self, now: Mono, report: Report) -> Option<UnconfirmedFlood> {
        match report {
            Report::Run(run) => self.outbox.put(now, run),
            Report::Size(size) => {
                self.sizes.drain(..self.sizes.len().saturating_sub(MAX_SIZES));
                self.sizes.push_back(size);
            }
            Report::Unconfirmed(flood) => return Some(flood),
        }
        None
    }

    pub fn poll(&mut self, now: Now, cells: &mut [TrackedCell], act: &mut impl FnMut(Action)) {
        let mut carriers = carriers(cells, &self.name);
        for batch in self.outbox.poll_at_most(now.mono, room(&carriers, now.mono, |_| 0)) {
            self.send(now, News::Batch(batch), &mut carriers, act);
        }
        if now.mono >= self.sizes_due {
            self.sizes_due = now.mono + TICK;
            // Half of each burst is kept for new runs and new witnesses.
            while !self.sizes.is_empty() && room(&carriers, now.mono, |burst| burst / 2) > 0 {
                let sizes = page_of(self.sizes.iter().copied());
                self.sizes.drain(..sizes.len());
                self.send(now, News::Sizes { sender: self.me, sizes }, &mut carriers, act);
            }
        }
        if let Some(write) = self.outbox.take_write(now.mono) {
            act(Action::Write { region: &self.name, write });
        }
    }

    fn send(&self, now: Now, news: News, carriers: &mut [&mut TrackedCell], act: &mut impl FnMut(Action)) {
        let is_urgent = matches!(&news, News::Batch(batch) if batch.id.lane == Lane::New);
        let (page, buffer) = (RunsPage { region: self.name.clone(), news }, &mut [0; wire::MAX_LEN]);
        for TrackedCell { channel, plan, .. } in carriers {
            channel.spare.spend(now.mono);
            let header = Header { is_urgent, ..channel.header(Kind::Runs, now) };
            act(Action::Send {
                judges: &plan.judges,
                datagram: header.seal(&channel.key, buffer, |body| page.write(body)),
            });
        }
    }
}

/// The cells whose channels carry a region's runs: of those with the same judges, the one with the largest budget.
fn carriers<'a>(cells: &'a mut [TrackedCell], region: &RegionName) -> Vec<&'a mut TrackedCell> {
    let own = cells.iter_mut().filter(|cell| {
        cell.plan.region == *region && matches!(cell.channel.key.sender, Sender::Collector(_))
    });
    let mut carriers: Vec<_> = own.collect();
    carriers.sort_by(|a, b| (&a.plan.judges, b.plan.roster).cmp(&(&b.plan.judges, a.plan.roster)));
    carriers.dedup_by(|a, b| a.plan.judges == b.plan.judges);
    carriers
}

/// How many pages every carrier can send now, beyond the part of its burst that is `kept`.
fn room(carriers: &[&mut TrackedCell], now: Mono, kept: fn(u32) -> u32) -> usize {
    let spare = carriers.iter().map(|cell| &cell.channel.spare);
    spare.map(|spare| spare.tokens(now).saturating_sub(kept(spare.size())) as usize).min().unwrap_or(0)
}
