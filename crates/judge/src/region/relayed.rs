//! The judge's dealings with its owners: it admits their pages, and counts calm links only as far as they have looked.

use std::hash::BuildHasher;
use std::sync::Arc;

use floodwatch_model::keys::Sender;
use floodwatch_model::run::{Boot, Debts, TrackerNews};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_model::wire::{DropReason, Kind, links};
use floodwatch_owner::{LedgerView, Outcome, Progress, Saved};
use floodwatch_rule::trim::honest_most;
use rustc_hash::FxBuildHasher;

use super::{MAX_CLOCK_SKEW, RegionJudge};
use crate::owners::{Order, Owners, OwnersTurn, RelayedPage, RunLease};
use crate::{Assignment, Verified};

#[derive(Default)]
pub(super) struct Owning {
    /// None until the first relayed page, whose stamp vouches for the clock, and once a later revision's judge has them.
    owners: Option<Owners>,
    is_handed_on: bool,
    /// When it, or the judge before it, was first polled.
    since: Option<Mono>,
    /// What the server had on disk at its start, until the owners have it.
    saved: Arc<[Saved]>,
    pub progress: Progress,
    lease: RunLease,
    /// As the node was last told.
    debts: Option<Debts>,
    lockstep_seed: Option<u64>,
}

impl RegionJudge {
    /// Call it before the first page, with all that the server's owners had saved.
    pub fn set_saved(&mut self, saved: Arc<[Saved]>) {
        self.owning.saved = saved;
    }

    /// Gives its trackers that seed in place of a secret one, for comparing two layouts' records exactly.
    pub fn set_lockstep_seed(&mut self, seed: Option<u64>) {
        self.owning.lockstep_seed = seed;
    }

    pub(super) fn take_owners(&mut self, old: &mut Self) {
        let left = Owning { is_handed_on: true, progress: old.owning.progress.clone(), ..Owning::default() };
        let saved = std::mem::take(&mut self.owning.saved);
        self.owning = Owning { is_handed_on: false, saved, ..std::mem::replace(&mut old.owning, left) };
        // No time is owed from before there was anything to own.
        if self.owning.owners.is_none() && !old.assignment.has_owners() {
            self.owning.since = None;
        }
        self.revise_owners();
    }

    pub(super) fn revise_owners(&mut self) {
        let Owning { owners: Some(owners), saved, .. } = &mut self.owning else { return };
        owners.post(Order::Revise(self.assignment.clone().into(), std::mem::take(saved)));
        owners.post(Order::Maintenance(self.maintenance.clone()));
    }

    /// In place of [`Self::on_page`] for a page that [is relayed](Verified::is_relayed), if that is to be weighed on
    /// another thread. It is judged by when it `arrived`, since a paused server's sockets hold a backlog.
    pub fn admit_relayed(
        &mut self,
        now: Now,
        arrived: Mono,
        page: &Verified,
    ) -> Result<RelayedPage, DropReason> {
        let (header, place) = (&page.header, page.holder.source as usize);
        let (source, arrived_at) = (&self.assignment.sources[place], now.wall - now.mono.since(arrived));
        if self.owning.is_handed_on
            || !(self.assignment.relays_cell(source) || self.assignment.relays_guards(source))
        {
            return Err(DropReason::UnknownKey);
        }
        if arrived_at.since(header.stamp) >= LEASE {
            return Err(DropReason::Late);
        }
        if header.stamp.since(now.wall) > MAX_CLOCK_SKEW {
            return Err(DropReason::Future);
        }
        // The kernel stamps arrivals by the machine's own clock, which may have been stepped.
        let written = Mono(now.mono.0.saturating_sub(now.wall.since(header.stamp)));
        let arrived = arrived.max(written);
        let state = &mut self.sources[place];
        state.relayed.admit(arrived, header, state.most_relayed_per_second)?;
        state.relayed_at = header.stamp;
        let source = (self.assignment.cell_ids[source.cell], source.sender);
        if self.owning.owners.is_none() {
            let region = self.assignment.region.clone();
            let boot = self.boot(now, Kind::Relayed);
            let seed = self.owning.lockstep_seed.unwrap_or(page.judges_seed ^ boot.0);
            self.owning.owners =
                Some(Owners::new(now, self.owning.since.unwrap_or(now.mono), region, boot, seed));
            self.revise_owners();
        }
        let mut body = page.body;
        if header.kind == Kind::RelayedWithLinks {
            let links;
            (links, body) = links::split_carried(body)?;
            self.on_carried_links(now, place, header.stamp, links)?;
        }
        Ok(RelayedPage {
            owners: self.owning.owners.clone().expect("they have been started"),
            source,
            arrived,
            written: (header.kind != Kind::Recalled).then_some(written),
            body: body.into(),
            reply: page.reply(),
        })
    }

    /// How far the owners let a source's calm count.
    pub(super) fn looked_until(&self, now: Now, source: usize) -> UnixMs {
        let (source, progress) = (&self.assignment.sources[source], &self.owning.progress);
        let name = (self.assignment.cell_ids[source.cell], source.sender);
        let cell = self.assignment.relays_cell(source).then(|| progress.cell_until(name));
        let guards = self.assignment.relays_guards(source).then(|| progress.guards_until(name));
        match cell.into_iter().chain(guards).min() {
            Some(until) if until == Mono::default() => UnixMs(0),
            until => now.wall - now.mono.since(until.unwrap_or(now.mono)),
        }
    }

    /// None until it has had a relayed page.
    pub fn owners(&self) -> Option<&Owners> {
        self.owning.owners.as_ref()
    }

    /// Whether each of its owners has the best baselines that there are, or has listened for its routers in vain.
    pub fn are_owners_ready(&self, now: Mono) -> bool {
        let has_listened = self.owning.since.is_some_and(|since| now.since(since) >= LEASE);
        self.owning.progress.are_warm.unwrap_or(has_listened || !self.assignment.has_owners())
    }

    /// A revision may have given the owners to another judge during their turn.
    pub fn awaits_turn(&self, turn: &OwnersTurn) -> bool {
        self.owners().is_some_and(|own| own.is(&turn.owners))
    }

    /// Gives what the server's node must be told, before this judge's next finding.
    pub fn on_turn(&mut self, now: Now, turn: OwnersTurn) -> Option<TrackerNews> {
        let Outcome { mut news, unconfirmed, progress, .. } = turn.outcome;
        // The owners date their news by this server's clock, which may have been stepped since it admitted the pages.
        if !news.sizes.is_empty() {
            news.stamp = news.stamp.min(self.relayed_until());
        }
        self.owning.progress = progress;
        self.unconfirmed.add(now, TrackerNews::clock().date(now.mono), unconfirmed);
        let is_same = news.next_look == Some(self.owning.lease.next_look)
            && news.played_at_ms.is_none()
            && news.debts == self.owning.debts;
        self.owning.debts.clone_from(&news.debts);
        self.owning.lease.renew(&news);
        (!(is_same && news.runs.is_empty() && news.sizes.is_empty() && news.watched.is_empty()))
            .then_some(news)
    }

    /// The newest stamp that more of a cell's routers have reached than may lie. So no liar can renew a lease.
    fn relayed_until(&self) -> UnixMs {
        let Assignment { sources, cells, tolerance, .. } = &self.assignment;
        let mut stamps = vec![Vec::new(); cells.len()];
        for (source, state) in sources.iter().zip(&self.sources) {
            stamps[source.cell].extend(std::iter::repeat_n(state.relayed_at, source.vantages.len()));
        }
        let honest = |(stamps, cell): (Vec<_>, &Cell)| {
            honest_most(stamps.into_iter(), tolerance.liars(cell.roster.len()))
        };
        stamps.into_iter().zip(cells).filter_map(honest).max().unwrap_or_default()
    }

    /// Call it with each [`Self::poll`]. It gives the active runs as unheard if the owners have had no turn for a lease,
    /// and the runs of floods on whole links that are over.
    pub fn poll_runs(&mut self, now: Mono) -> Option<TrackerNews> {
        let Owning { owners, lease, since, .. } = &mut self.owning;
        since.get_or_insert(now);
        let lapsed =
            owners.as_ref().and_then(|owners| lease.poll(now).inspect(|_| owners.post(Order::Lapse)));
        lapsed.or_else(|| self.weigh_spells(now))
    }

    /// For a shell with one thread: [`Self::poll_runs`], or else a turn of the owners, as [`Owners::weigh`].
    pub fn poll_trackers(&mut self, now: Now, send: impl FnMut(Sender, &[u8])) -> Option<TrackerNews> {
        self.poll_runs(now.mono).or_else(|| self.on_turn(now, self.owners()?.weigh(now, send)))
    }

    /// Takes up the floods that have no live owner, as far as their groups are decided here.
    pub fn on_receipt(&mut self, page: &ReceiptPage) {
        let (victims, links): (Vec<_>, _) =
            page.handovers.iter().cloned().partition(|it| it.victim.is_some());
        for handover in links {
            self.links.iter_mut().for_each(|judge| judge.recall_normals(&handover.witnesses));
        }
        if let Some(owners) = self.owners().filter(|_| !victims.is_empty()) {
            owners.post(Order::Handovers(victims));
        }
        self.on_spells_recorded(page.receipt);
    }

    /// Tells its owners which time they owe, and which they have paid.
    pub fn on_ledger(&self, view: &LedgerView) {
        self.owners().into_iter().for_each(|owners| owners.post(Order::Ledger(view.clone())));
    }

    /// Tells one judge's runs from those of any other that the server has had. `kind` tells apart those of one judge.
    pub(super) fn boot(&self, now: Now, kind: Kind) -> Boot {
        let Assignment { region, version, .. } = &self.assignment;
        Boot(FxBuildHasher.hash_one((now.mono, now.wall, region, version, kind as u8)))
    }

    /// Panics if one is broken. It looks at everything, so it is for simulations.
    pub fn check_invariants(&self) {
        self.owners().into_iter().for_each(Owners::check_invariants);
    }
}
