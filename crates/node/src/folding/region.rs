//! What one server holds of one region, beside the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Batch, Boot, Handover, Incarnation, Marks, Receipt, TrackerNews};
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::wire::runs::{News, ReceiptPage, RunsPage, page_of};
use floodwatch_record::folded::{Fold, FoldState};
use floodwatch_record::{RegionState, State};
use floodwatch_runs::{
    Context, FoldTime, IDLE_HEARTBEAT, Inbox, LedgerView, Priority, Roster, fold, next_fold_at,
};

use super::handovers::Handovers;
use super::link_runs::LinkRuns;
use super::migration::Takeover;
use super::pace::{Pace, URGENT_BYTES};
use crate::clock::Time;
use crate::lease::Owed;
use crate::links::Links;
use crate::unwatched::has_recent_gap;

/// So many pages of sizes are passed on in a tick, for the servers that do not hear the region's owners.
const RELAYED_PAGES: usize = 4;

#[derive(Clone, Debug)]
pub(crate) struct FoldedRegion {
    name: RegionName,
    /// What the judges of all servers say about whole links.
    pub links: Links,
    pub own: LinkRuns,
    pub is_judged_here: bool,
    /// When a cell last left the region. Its idle owners are then asked for the rest of their watch.
    pub(super) cell_left_at: Option<Mono>,
    /// The stamp of the last sizes from this server's own trackers.
    sized_at: UnixMs,
    /// The pages of sizes to pass on, each with its stamp.
    pub relayed: Vec<(UnixMs, RunsPage)>,
    pub(super) inbox: Inbox,
    pub(super) pace: Pace,
    pub(super) takeover: Takeover,
    handovers: Handovers,
    /// The senders that are owed a receipt, and the handovers that go with it.
    unanswered: BTreeMap<Incarnation, Vec<Handover>>,
    /// Those that have sent this server a batch which the ledger does not hold yet.
    awaiting: BTreeSet<Incarnation>,
    /// The receipt that this server's own trackers ask for: see [`TrackerNews::played_at_ms`].
    asked: Option<(Boot, u64)>,
    /// The same question from its owners of relayed groups, who get a [`LedgerView`].
    question: Option<Question>,
    /// Since when a flood has been known here that no verdict has.
    owed_since: Option<Mono>,
    /// Whether the ledger lacks even its runs.
    has_unfolded_flood: bool,
}

#[derive(Clone, Copy, Debug)]
struct Question {
    boot: Boot,
    played_at_ms: u64,
    /// When the runs before it were in the outbox.
    came_at: Mono,
    is_answered: bool,
}

impl FoldedRegion {
    pub(super) fn new(name: RegionName, own: LinkRuns) -> Self {
        Self {
            name,
            links: Links::default(),
            own,
            is_judged_here: false,
            cell_left_at: None,
            sized_at: UnixMs(0),
            relayed: Vec::new(),
            inbox: Inbox::default(),
            pace: Pace::default(),
            takeover: Takeover::default(),
            handovers: Handovers::default(),
            unanswered: BTreeMap::new(),
            awaiting: BTreeSet::new(),
            asked: None,
            question: None,
            owed_since: None,
            has_unfolded_flood: false,
        }
    }

    /// Most of a campaign's batches only join the fold that is planned already.
    pub(crate) fn hastens_proposal(&self, now: Mono, news: &News) -> bool {
        let News::Batch(batch) = news else { return false };
        !self.pace.is_planned() || self.pace.is_urgent(now, Some(Priority::highest_of(&batch.runs)))
    }

    pub(crate) fn on_news(&mut self, state: &FoldState, now: Mono, news: News) {
        match news {
            News::Batch(batch) => {
                let sees_flood = batch.runs.iter().any(|run| run.is_active());
                if sees_flood && !state.marks(batch.id.sender).have_passed(batch.id) {
                    self.owed_since.get_or_insert(now);
                    self.has_unfolded_flood = true;
                }
                self.inbox.add(now, state, batch);
                self.pace.admit_first_victim(&self.inbox, state);
            }
            News::Sizes { .. } | News::Idle(_) | News::Unconfirmed { .. } => {}
        }
    }

    /// The page came straight from its owner.
    pub(crate) fn on_heard(&mut self, stamp: UnixMs, page: &RunsPage) {
        match page.news {
            News::Batch(_) => {
                self.unanswered.entry(page.sender()).or_default();
                self.awaiting.insert(page.sender());
            }
            News::Idle(sender) => _ = self.unanswered.entry(sender).or_default(),
            News::Sizes { .. } if self.relayed.len() < RELAYED_PAGES => {
                self.relayed.push((stamp, page.clone()))
            }
            News::Sizes { .. } | News::Unconfirmed { .. } => {}
        }
    }

    pub(crate) fn on_tracked(&mut self, time: Time, news: TrackerNews) {
        // The judge of an earlier revision works on for a moment.
        if !self.is_judged_here {
            return;
        }
        if !news.sizes.is_empty() {
            self.sized_at = news.stamp;
        }
        match (news.boot, news.played_at_ms) {
            (boot, Some(played_at_ms)) if news.debts.is_some() => {
                let same = self.question.filter(|it| (it.boot, it.played_at_ms) == (boot, played_at_ms));
                let came_at = same.map_or(time.mono, |it| it.came_at);
                self.question = Some(Question { boot, played_at_ms, came_at, is_answered: false });
            }
            (boot, at_ms) => self.asked = at_ms.map(|at_ms| (boot, at_ms)).or(self.asked),
        }
        self.own.on_tracked(time.mono, news);
    }

    fn relay_own_sizes(&mut self, now: Mono) {
        for sizes in std::iter::from_fn(|| self.own.outbox.next_sizes(now)).take(RELAYED_PAGES) {
            let news = News::Sizes { sender: self.own.me, sizes };
            self.relayed.push((self.sized_at, RunsPage { region: self.name.clone(), news }));
        }
    }

    pub(crate) fn on_folded(&mut self, now: Mono, state: &FoldState, fold: &Fold) {
        self.pace.on_applied(now, fold, state);
        self.inbox.prune(now, state);
        self.pace.admit_first_victim(&self.inbox, state);
        self.pace.follow_author(now, fold, &self.inbox, state);
        for (sender, _) in fold.senders.iter().filter(|(sender, _)| self.awaiting.contains(sender)) {
            self.unanswered.entry(*sender).or_default();
        }
        self.awaiting.retain(|&sender| self.inbox.has_batches_of(sender));
        self.note_owed(now, state);
    }

    fn note_owed(&mut self, now: Mono, state: &FoldState) {
        self.has_unfolded_flood = self.inbox.has_fresh_news(now, state);
        let is_owed = state.waiting() > 0 || self.has_unfolded_flood;
        self.owed_since = is_owed.then(|| self.owed_since.unwrap_or(now));
    }

    pub(crate) fn owed(&self, state: &RegionState) -> Option<Owed> {
        let (since, folds) = (self.owed_since?, state.folds());
        let waits =
            |victim| folds.victims().get(victim).is_some_and(|it| it.progress.waiting_since.is_some());
        let is_only_ends = !self.has_unfolded_flood
            && folds.waiting() == state.open().len()
            && state.open().values().all(|attack| waits(&attack.victim));
        Some(Owed { since, is_only_ends })
    }

    /// `is_confirmed` says that `state` is the newest.
    pub(crate) fn tick(&mut self, state: &RegionState, roster: &Roster, time: Time, is_confirmed: bool) {
        self.links.expire(time);
        self.own.keep_time(time, None);
        self.inbox.forget(|sender| sender.owner == self.own.me.owner && sender != self.own.me);
        self.own.tick(time.mono);
        self.relay_own_sizes(time.mono);
        self.inbox.prune(time.mono, state.folds());
        self.note_owed(time.mono, state.folds());
        if state.key_of(None).is_none() {
            self.links.forget_hits();
        }
        if !is_confirmed {
            return;
        }
        if time.is_known() && (self.takeover.has_peaks() || !self.own.outbox.has_inherited_run()) {
            let runs = self.takeover.take_runs(roster, &self.name, state, self.own.started_at());
            self.own.put_all(time.mono, runs);
        }
        self.own.adopt(time.mono, state.folds());
        self.unanswered.extend(self.handovers.take(
            time.mono,
            &self.name,
            state.folds(),
            roster,
            self.own.me,
        ));
    }

    /// The batches of this server's own judges that are due.
    pub(crate) fn take_own_batches(
        &mut self,
        state: &FoldState,
        ledger: Option<u64>,
        time: Time,
    ) -> Vec<Batch> {
        if let Some(ledger) = ledger {
            let receipt = self.receipt(state, ledger, time, self.own.me);
            self.own.outbox.on_receipt(time.mono, receipt);
        }
        let is_doubted = state.senders().get(&self.own.me).is_some_and(|me| me.doubted_at.is_some());
        if is_doubted && state.active_runs_of(self.own.me).next().is_some() {
            self.own.outbox.hasten_heartbeat(time.mono);
        }
        if self.own.has_news(state) { self.own.outbox.poll(time.mono) } else { Vec::new() }
    }

    pub(crate) fn take_receipts(&mut self, state: &FoldState, ledger: u64, time: Time) -> Vec<ReceiptPage> {
        let mut pages = Vec::new();
        if let Some((boot, new)) = self.asked.take().filter(|_| !self.own.has_played_run()) {
            let to = Incarnation { boot, ..self.own.me };
            let receipt =
                Receipt { marks: Marks { new, ..Marks::default() }, ..self.receipt(state, ledger, time, to) };
            pages.push(ReceiptPage { region: self.name.clone(), receipt, handovers: Vec::new() });
        }
        for (sender, mut handovers) in std::mem::take(&mut self.unanswered) {
            loop {
                let handovers_here = handovers.drain(..page_of(&handovers).len()).collect();
                let receipt = self.receipt(state, ledger, time, sender);
                pages.push(ReceiptPage { region: self.name.clone(), receipt, handovers: handovers_here });
                if handovers.is_empty() {
                    break;
                }
            }
        }
        pages
    }

    /// A question is answered at once, and again when the ledger has the runs before it. `state` must be the newest.
    pub(crate) fn take_view(
        &mut self,
        state: &State,
        roster: &Roster,
        ledger: u64,
        time: Time,
    ) -> Option<LedgerView> {
        let Question { boot, played_at_ms, came_at, is_answered } = self.question?;
        let is_told = self.own.outbox.has_told_all_before(time.mono, came_at);
        self.question = (!is_told).then_some(Question { boot, played_at_ms, came_at, is_answered: true });
        (is_told || !is_answered).then(|| LedgerView {
            holds_runs_of: is_told.then_some(played_at_ms),
            ..LedgerView::new(state, roster, &self.name, boot, ledger, time.best)
        })
    }

    /// Of regions that compete for a slot, one with an urgent flood goes first, and then the one that has waited longest.
    pub(super) fn precedence(&self, state: &State, now: Mono) -> (bool, Duration) {
        let first = self.inbox.highest_priority(state.region(&self.name).folds());
        (self.pace.is_urgent(now, first), self.pace.overdue(now))
    }

    /// A fold that gets too little room is only planned, so that its wait counts.
    pub(super) fn propose(
        &mut self,
        state: &State,
        roster: &Roster,
        time: Time,
        most_bytes: usize,
    ) -> Option<Fold> {
        let folds = state.region(&self.name).folds();
        let fold_time =
            FoldTime { mono: time.mono, best: time.best, latest: time.is_known().then_some(time.latest) };
        let mut context = Context::new(state, &self.name, roster, fold_time);
        context.is_calm = self.links.has_cells() && self.links.calm_lease(time).is_ok();
        let ready_at = next_fold_at(&context, &self.inbox).map(|at| time.mono + at.since(time.best));
        let (room_bytes, haste) = self.pace.room(time, ready_at, self.inbox.highest_priority(folds))?;
        (context.room_bytes, context.haste) = (room_bytes.min(most_bytes), haste);
        if context.room_bytes < URGENT_BYTES {
            return None;
        }
        context.are_links_flooded = self.links.is_flooded(time);
        context.cells = self.links.evidence(time);
        fold(&context, &self.inbox).inspect(|fold| self.pace.on_proposed(fold, folds))
    }

    fn receipt(&self, state: &FoldState, ledger: u64, time: Time, to: Incarnation) -> Receipt {
        Receipt {
            to,
            ledger,
            folds: state.position().number,
            marks: state.marks(to),
            time: time.is_known().then_some(time.earliest),
            wants_heartbeats: state.waiting() > 0
                || has_recent_gap(state.watched(), time.best)
                || self.cell_left_at.is_some_and(|at| time.mono.since(at) < IDLE_HEARTBEAT),
        }
    }
}
