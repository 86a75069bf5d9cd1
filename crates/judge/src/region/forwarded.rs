//! Pages of samples, from the senders that hear only a part of some group.

use std::collections::BTreeMap;

use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Handover, TrackerNews};
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::wire::{self, DropReason, Kind};
use floodwatch_rule::trim::honest_most;
use floodwatch_tracker::SamplesPage;

use super::{RegionJudge, SourceState};
use crate::assignment::Source;
use crate::trackers::Trackers;
use crate::{Assignment, Verified};

pub(super) enum Tracking {
    /// No sender has reported runs or samples yet.
    Unused,
    Active(Box<Trackers>),
    /// The judge of a later revision has them.
    HandedOn,
}

impl Tracking {
    /// How far a router's calm counts while its sender has a key that rose at `risen_at`. Once that rise has arrived,
    /// one more lease may pass before the next of its pages must.
    pub fn forwarded_until(&self, now: Now, cell: CellId, vantage: VantageId, risen_at: UnixMs) -> UnixMs {
        let until = self.get().map(|trackers| trackers.forwarded_until(cell, vantage)).unwrap_or_default();
        let until = now.wall - now.mono.since(until);
        if until >= risen_at { until + LEASE } else { until }
    }

    pub fn get(&self) -> Option<&Trackers> {
        if let Self::Active(trackers) = self { Some(trackers) } else { None }
    }

    pub fn get_mut(&mut self) -> Option<&mut Trackers> {
        if let Self::Active(trackers) = self { Some(trackers) } else { None }
    }
}

impl RegionJudge {
    pub(super) fn start_trackers(&mut self, now: Now, page: &Verified) {
        if let Tracking::Unused = self.tracking {
            let mut trackers = Trackers::new(now, &self.assignment, page.judges_seed);
            trackers.set_maintenance(&self.sources.iter().flat_map(|source| &source.out).copied().collect());
            self.tracking = Tracking::Active(trackers.into());
        }
    }

    pub(super) fn take_trackers(&mut self, old: &mut Self) {
        self.tracking = match std::mem::replace(&mut old.tracking, Tracking::HandedOn) {
            Tracking::HandedOn => Tracking::Unused,
            tracking => tracking,
        };
        self.tracking.get_mut().into_iter().for_each(|it| it.revise(Mono::default(), &self.assignment));
    }

    pub(super) fn on_samples(
        &mut self,
        now: Now,
        page: &Verified,
        answer: impl FnOnce(&[u8]),
    ) -> Result<(), DropReason> {
        let written = Mono(now.mono.0.saturating_sub(now.wall.since(self.admit(now, page)?)));
        let Some(trackers) = self.tracking.get_mut() else { return Ok(()) };
        let source = &self.assignment.sources[page.holder.source as usize];
        let (samples, cell) =
            (SamplesPage::read(page.body, &source.vantages)?, self.assignment.cell_ids[source.cell]);
        trackers.on_page(now.mono, cell, source.sender, written, &samples);
        if let Some(weighed) = trackers.answer(cell, &samples, page.header.asks_for_note) {
            answer(page.reply().seal(Kind::Weighed, &mut [0; wire::MAX_LEN], |body| weighed.write(body)));
        }
        Ok(())
    }

    /// How far the judge's own trackers let the calm of a source's cell count.
    pub(super) fn weighed_until(&mut self, now: Now, source: usize) -> UnixMs {
        let cell = self.assignment.cell_ids[self.assignment.sources[source].cell];
        let until = self.tracking.get_mut().map_or(now.mono, |it| it.weighed_until(now.mono, cell));
        self.lacks_rises_since(now).unwrap_or(now.wall).min(now.wall - now.mono.since(until))
    }

    /// Since when the rises that have not arrived are of enough routers to confirm a flood. The calm of the others,
    /// which may be a quorum, counts no further.
    fn lacks_rises_since(&mut self, now: Now) -> Option<UnixMs> {
        let (checked_at, since) = self.tracking.get()?.lack;
        if now.mono < checked_at + TICK {
            return since;
        }
        let sources = self.assignment.sources.iter().zip(&self.sources);
        let heard = sources.filter(|(_, state)| now.wall.since(state.vouched.last_rise.0) < LEASE);
        let arrived_until = |(source, state): (&Source, &SourceState), vantage| {
            let cell = self.assignment.cell_ids[source.cell];
            let until =
                |at| self.tracking.forwarded_until(now, cell, vantage, at).max(state.vouched.quiet_until);
            state.vouched.last_rise.1.map_or(now.wall, until)
        };
        let mut lacking = BTreeMap::new();
        for sender in heard.clone().filter(|(_, state)| state.vouched.last_rise.1.is_some()) {
            let each = sender.0.vantages.iter().map(|&vantage| (vantage, arrived_until(sender, vantage)));
            lacking.extend(each.filter(|&(_, until)| until < now.wall));
        }
        // One twin is enough.
        for sender in heard.filter(|(source, _)| matches!(source.sender, Sender::Collector(_))) {
            let own =
                lacking.iter_mut().filter(|(vantage, _)| sender.0.vantages.binary_search(vantage).is_ok());
            own.for_each(|(&vantage, until)| *until = arrived_until(sender, vantage).max(*until));
        }
        lacking.retain(|_, until| *until < now.wall);
        let trackers = self.tracking.get_mut()?;
        trackers.lack = (now.mono, trackers.could_confirm_since(&self.assignment, &lacking));
        trackers.lack.1
    }

    /// Call it just before each [`Self::poll`], so that a flood which both tests show is recorded with its victim.
    pub fn poll_trackers(&mut self, now: Now) -> Option<TrackerNews> {
        let (news, unconfirmed) = self.tracking.get_mut()?.poll(now.mono, &self.assignment.region);
        self.unconfirmed.add(
            now,
            TrackerNews::clock().date(now.mono),
            unconfirmed.into_iter().map(Into::into).collect(),
        );
        let has_news = !(news.runs.is_empty() && news.sizes.is_empty());
        has_news.then(|| TrackerNews { stamp: self.heard_until(), ..news })
    }

    /// The newest stamp that more of a cell's routers have reached than may lie. So no liar can renew a lease.
    fn heard_until(&self) -> UnixMs {
        let Assignment { sources, cells, tolerance, .. } = &self.assignment;
        let mut stamps = vec![Vec::new(); cells.len()];
        for (source, state) in sources.iter().zip(&self.sources) {
            stamps[source.cell].extend(std::iter::repeat_n(state.last_stamp, source.vantages.len()));
        }
        let honest = |(stamps, cell): (Vec<_>, &Cell)| {
            honest_most(stamps.into_iter(), tolerance.liars(cell.roster.len()))
        };
        stamps.into_iter().zip(cells).filter_map(honest).max().unwrap_or_default()
    }

    /// Takes up the floods that have no live owner, as far as their groups are decided here. Handovers are repeated, so
    /// a new judge first waits for its senders' excerpts: those name a flood at once, and an adopted one takes a second.
    pub fn adopt(&mut self, now: Mono, handovers: &[Handover]) {
        let is_acquainted = self.acquainted.is_some_and(|at| at <= now);
        if let Some(trackers) = self.tracking.get_mut().filter(|_| is_acquainted) {
            handovers.iter().for_each(|handover| trackers.adopt(now, handover));
        }
    }

    /// Whether the last poll left some of its trackers' work undone.
    pub fn has_backlog(&self) -> bool {
        self.tracking.get().is_some_and(Trackers::has_backlog)
    }

    /// Panics if one is broken. It looks at everything, so it is for simulations.
    pub fn check_invariants(&self) {
        self.tracking.get().into_iter().for_each(Trackers::check_invariants);
    }
}
