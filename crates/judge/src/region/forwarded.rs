//! Pages of samples, from the senders that hear only a part of some group.

use std::sync::MutexGuard;

use floodwatch_model::keys::Sender;
use floodwatch_model::run::TrackerNews;
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::wire::DropReason;
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_rule::trim::honest_most;
use rustc_hash::FxHashMap;

use super::{RegionJudge, Vouched};
use crate::reach::{Arrivals, Reach};
use crate::trackers::Trackers;
use crate::weighing::{Samples, SharedTrackers, Turn, Weighed};
use crate::{Assignment, Verified};

pub(super) enum Tracking {
    /// No sender has reported runs or samples yet.
    Unused,
    Active(SharedTrackers, Reach),
    /// The judge of a later revision has them.
    HandedOn,
}

impl Tracking {
    pub fn lock(&self) -> Option<MutexGuard<'_, Trackers>> {
        self.trackers().map(SharedTrackers::lock)
    }

    fn trackers(&self) -> Option<&SharedTrackers> {
        if let Self::Active(trackers, _) = self { Some(trackers) } else { None }
    }

    pub fn reach(&self) -> Option<&Reach> {
        if let Self::Active(_, reach) = self { Some(reach) } else { None }
    }

    fn reach_mut(&mut self) -> Option<&mut Reach> {
        if let Self::Active(_, reach) = self { Some(reach) } else { None }
    }
}

impl RegionJudge {
    pub(super) fn start_trackers(&mut self, now: Now, page: &Verified) {
        if let Tracking::Unused = self.tracking {
            let mut trackers = Trackers::new(now, &self.assignment, page.judges_seed);
            trackers.set_maintenance(&self.maintenance);
            self.past.ids = Some(trackers.another_series());
            let mut reach = Reach::default();
            reach.follow(trackers.take_advances());
            self.tracking = Tracking::Active(SharedTrackers::new(trackers), reach);
        }
    }

    pub(super) fn take_trackers(&mut self, old: &mut Self) {
        self.tracking = match std::mem::replace(&mut old.tracking, Tracking::HandedOn) {
            Tracking::HandedOn => Tracking::Unused,
            tracking => tracking,
        };
        if let Tracking::Active(trackers, reach) = &mut self.tracking {
            let mut trackers = trackers.lock();
            self.past.ids = Some(trackers.another_series());
            trackers.revise(Mono::default(), &self.assignment);
            reach.follow(trackers.take_advances());
            reach.forget_guards();
        }
    }

    /// In place of [`Self::on_page`] for a page that [has samples](Verified::has_samples), if those are to be
    /// weighed on another thread.
    pub fn admit_samples(&mut self, now: Now, page: &Verified) -> Result<Option<Samples>, DropReason> {
        self.start_trackers(now, page);
        let written = Mono(now.mono.0.saturating_sub(now.wall.since(self.admit(now, page)?)));
        let Some(trackers) = self.tracking.trackers() else { return Ok(None) };
        let source = &self.assignment.sources[page.holder.source as usize];
        Ok(Some(Samples {
            trackers: trackers.clone(),
            cell: self.assignment.cell_ids[source.cell],
            sender: source.sender,
            written,
            routers: source.vantages.clone(),
            body: page.body.into(),
            is_cut_off: self.is_cut_off,
            is_busy: false,
            asks: page.header.asks_for_note,
            reply: page.reply(),
        }))
    }

    /// How far the judge's own trackers let the calm of a source's cell count.
    pub(super) fn weighed_until(&mut self, now: Now, source: usize) -> UnixMs {
        let cell = self.assignment.cell_ids[self.assignment.sources[source].cell];
        let until = self.tracking.reach().map_or(now.mono, |it| it.weighed_until(now.mono, cell));
        self.lacks_rises_since(now).unwrap_or(now.wall).min(now.wall - now.mono.since(until))
    }

    /// Since when the rises that have not arrived are of enough routers to confirm a flood. The calm of the others,
    /// which may be a quorum, counts no further.
    fn lacks_rises_since(&mut self, now: Now) -> Option<UnixMs> {
        let (checked_at, since) = self.tracking.reach()?.lack;
        if now.mono < checked_at + TICK {
            return since;
        }
        let sources = self.assignment.sources.iter().zip(&self.sources);
        let heard = sources.filter(|(_, state)| now.wall.since(state.vouched.last_rise.0) < LEASE);
        let arrivals =
            |cell: usize| Arrivals::new(self.tracking.reach(), now, self.assignment.cell_ids[cell]);
        let arrived_until = |arrivals: &mut Arrivals, vouched: &Vouched, vantage| {
            vouched
                .last_rise
                .1
                .map_or(now.wall, |at| arrivals.calm_until(vantage, at).max(vouched.quiet_until))
        };
        let mut lacking = FxHashMap::default();
        for (source, state) in heard.clone().filter(|(_, state)| state.vouched.last_rise.1.is_some()) {
            let mut arrivals = arrivals(source.cell);
            let each =
                source.vantages.iter().map(|&it| (it, arrived_until(&mut arrivals, &state.vouched, it)));
            lacking.extend(each.filter(|&(_, until)| until < now.wall));
        }
        // One twin is enough.
        let lacks_any = !lacking.is_empty();
        for (source, state) in heard.filter(|(it, _)| lacks_any && matches!(it.sender, Sender::Collector(_)))
        {
            let mut arrivals = arrivals(source.cell);
            for &vantage in source.vantages.iter() {
                if let Some(until) = lacking.get_mut(&vantage) {
                    *until = arrived_until(&mut arrivals, &state.vouched, vantage).max(*until);
                }
            }
        }
        lacking.retain(|_, until| *until < now.wall);
        let reach = self.tracking.reach_mut()?;
        reach.lack = (now.mono, reach.could_confirm_since(&self.assignment, &lacking));
        reach.lack.1
    }

    /// For a shell with one thread. Call it just before each [`Self::poll`].
    pub fn poll_trackers(&mut self, now: Now) -> Option<TrackerNews> {
        if let Some(owners) = self.owners() {
            return self.on_turn(now, owners.weigh(now, |_, _| {}));
        }
        self.on_weighed(now, self.turn()?.weigh(now.mono, Some(now.mono)))
    }

    /// Take one after urgent samples, and at least every 10 ms.
    pub fn turn(&self) -> Option<Turn> {
        let (trackers, region) = (self.tracking.trackers()?.clone(), self.assignment.region.clone());
        Some(Turn { trackers, region })
    }

    /// A revision may have given the trackers to another judge during their turn.
    pub fn awaits(&self, weighed: &Weighed) -> bool {
        self.tracking.trackers().is_some_and(|own| own.is(&weighed.trackers))
    }

    pub fn on_weighed(&mut self, now: Now, weighed: Weighed) -> Option<TrackerNews> {
        let Weighed { current_until, mut news, unconfirmed, advances, .. } = weighed;
        self.tracking.reach_mut()?.follow(advances);
        self.unconfirmed.add(
            now,
            TrackerNews::clock().date(now.mono),
            unconfirmed.into_iter().map(Into::into).collect(),
        );
        self.weigh_spells(now.mono, &mut news);
        let has_news = !(news.runs.is_empty() && news.sizes.is_empty() && news.played_at_ms.is_none());
        self.tracking.reach_mut()?.lease.renew(&news);
        has_news.then(|| TrackerNews {
            stamp: self.heard_until().min(now.wall - now.mono.since(current_until)),
            ..news
        })
    }

    /// For a shell that weighs on another thread. Call it with each [`Self::poll`]. If the trackers have had no turn for a
    /// lease, it gives their active runs as unheard.
    pub fn poll_lease(&mut self, now: Mono) -> Option<TrackerNews> {
        let Tracking::Active(trackers, reach) = &mut self.tracking else { return None };
        reach.lease.poll(now).inspect(|_| trackers.lapse())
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
    pub fn on_receipt(&mut self, now: Mono, page: &ReceiptPage) {
        let (victims, links): (Vec<_>, _) = page.handovers.iter().partition(|it| it.victim.is_some());
        for handover in links {
            self.links.iter_mut().for_each(|judge| judge.recall_normals(&handover.witnesses));
        }
        if let Some(owners) = self.owners().filter(|_| !victims.is_empty()) {
            owners.post(crate::owners::Order::Handovers(victims.iter().copied().cloned().collect()));
        }
        let Some(mut trackers) = self.tracking.lock() else { return };
        let recorded_until = trackers.on_receipt(page.receipt);
        if self.acquainted.is_some_and(|at| at <= now) {
            victims.into_iter().for_each(|handover| trackers.adopt(now, handover));
        }
        drop(trackers);
        recorded_until.into_iter().for_each(|until| self.on_spells_recorded(until));
        let Some(trackers) = self.tracking.trackers() else { return };
        let mut page = page.clone();
        page.handovers.retain(|_| self.acquainted.is_some_and(|at| at <= now));
        trackers.post(page);
    }

    /// Panics if one is broken. It looks at everything, so it is for simulations.
    pub fn check_invariants(&self) {
        self.tracking.lock().into_iter().for_each(|trackers| trackers.check_invariants());
        self.owners().into_iter().for_each(crate::Owners::check_invariants);
    }
}
