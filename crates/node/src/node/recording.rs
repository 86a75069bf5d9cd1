//! The node's side of its recorder: it queues the inputs, hands them over in rounds, and acts on the outcomes.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_ledger as log;
use floodwatch_model::names::ServerName;
use floodwatch_model::run::Owner;
use floodwatch_model::time::{Mono, Now, TICK};
use floodwatch_model::wire::runs::{News, ReceiptPage, RunsPage};
use floodwatch_runs::LedgerView;

use super::Node;
use crate::message::{Body, Item, Source};
use crate::recorder::{Context, Input, Offer, Outcome, Proposing, Recorder, Round, TickNews};
use crate::rest::Rest;

/// How many findings and runs may wait for a round. The recorder takes about a second for so many. More are dropped,
/// since whoever sent them says them again, and a longer round would only make them staler.
const MOST_WAITING: usize = 1 << 16;
/// Peers' routine news gets only this much of that room. Their own recorders have heard it first.
const MOST_ROUTINE_WAITING: usize = MOST_WAITING / 8;
/// The slots and the runs of this server's own judges are never dropped. When so many bytes of them wait, the node must.
const MOST_VITAL_BYTES: usize = 64 << 20;
/// About what a run takes in memory, with its witnesses.
const RUN_BYTES: usize = 1 << 10;
/// A small fold takes less than this, and a sync about as long.
const OFFER_AWAITED: Duration = Duration::from_millis(1);

/// How soon an input needs a round, and when it may be dropped.
#[derive(Clone, Copy)]
pub(super) enum Need {
    /// It is never dropped, and gets a round at once.
    Vital,
    /// So many items, which may tell of a new flood. They get a round at once.
    Urgent(usize),
    /// So many items that only this server has heard. They can wait for the next tick.
    FirstHand(usize),
    /// So many items of a peer's routine news.
    Routine(usize),
}

#[derive(Clone, Default)]
pub(super) struct Recording {
    pub place: Place,
    waiting: Vec<Input>,
    waiting_items: usize,
    vital_bytes: usize,
    is_round_due: bool,
    pub is_tick_due: bool,
    /// The recorder's last offer, while the log has taken nothing that it did not know of.
    pub offer: Option<Offer>,
    is_offer_wanted: bool,
    /// The log stands still until then, or until the next offer has come.
    pub offer_awaited_until: Option<Mono>,
    pub rest: Rest,
    /// Whether the proposal must be put together again.
    is_proposal_stale: bool,
    /// The number of the last slot that may have changed what the recorder would offer.
    pub offers_need_slot: u64,
    /// With the source of its round.
    pub tick_news: Option<(Source, TickNews)>,
    pub receipts: Vec<ReceiptPage>,
    pub views: Vec<LedgerView>,
    ungreeted: BTreeMap<ServerName, Ungreeted>,
    pub dropped_items: u64,
    /// As in the last outcome.
    pub is_stalled: bool,
}

/// Where the recorder runs.
#[derive(Clone, Default)]
pub(super) enum Place {
    /// Inside [`Node::poll`].
    Inline(Box<Recorder>),
    /// Elsewhere, with no round.
    #[default]
    Idle,
    /// Elsewhere, with a round that began then. The shell may not have taken it yet.
    Busy { since: Mono, source: Source, untaken: Option<Box<Round>> },
}

/// A peer that is back must hear of the unrecorded floods before this server's votes give it a quorum. So the log's messages
/// to it wait for the recorder's greeting, though not for long.
#[derive(Clone)]
struct Ungreeted {
    until: Mono,
    held: Vec<log::Message>,
}

impl Recording {
    pub(super) fn inline(recorder: Recorder) -> Self {
        Self { place: Place::Inline(recorder.into()), ..Self::default() }
    }

    pub(super) fn add(&mut self, input: Input, need: Need) {
        let (items, room) = match need {
            Need::Vital => (0, usize::MAX),
            Need::Urgent(items) | Need::FirstHand(items) => (items, MOST_WAITING),
            Need::Routine(items) => (items, MOST_ROUTINE_WAITING),
        };
        if self.waiting_items >= room {
            self.dropped_items += items as u64;
            return;
        }
        self.vital_bytes += match &input {
            Input::Applied(_, slot) => size_of::<Input>() + slot.bytes().len(),
            Input::Tracked(_, news) => RUN_BYTES * news.runs.len(),
            _ => 0,
        };
        self.waiting.push(input);
        self.waiting_items += items;
        self.is_round_due |=
            matches!(need, Need::Vital | Need::Urgent(_)) || matches!(self.place, Place::Inline(_));
    }
}

impl Node {
    /// Gives the recorder to the shell, to be run on another thread. From then on the shell must pass each round of
    /// [`Node::take_round`] to it, and the outcome to [`Node::on_outcome`]. None if the shell has it already.
    pub fn detach_recorder(&mut self) -> Option<Recorder> {
        match std::mem::take(&mut self.recording.place) {
            Place::Inline(recorder) => Some(*recorder),
            elsewhere => {
                self.recording.place = elsewhere;
                None
            }
        }
    }

    /// Call it whenever [`Node::poll`] has returned none. There is no further round until this one's outcome has come.
    pub fn take_round(&mut self) -> Option<Round> {
        let Place::Busy { untaken, .. } = &mut self.recording.place else { return None };
        untaken.take().map(|round| *round)
    }

    pub fn on_outcome(&mut self, now: Now, outcome: Outcome) {
        let Place::Busy { source, .. } = std::mem::take(&mut self.recording.place) else {
            panic!("an outcome needs a round");
        };
        self.take_outcome(now, source, outcome);
    }

    /// If so, give the node nothing more before the round's outcome. To its peers it is then a slow server.
    pub fn must_wait_for_recorder(&self) -> bool {
        self.recording.vital_bytes >= MOST_VITAL_BYTES && matches!(self.recording.place, Place::Busy { .. })
    }

    /// For how long the recorder has been busy with its round, and how many items it has had no room for.
    pub fn recorder_load(&self, now: Mono) -> (Duration, u64) {
        let since = if let Place::Busy { since, .. } = self.recording.place { since } else { now };
        (now.since(since), self.recording.dropped_items)
    }

    /// A proposal waits until every chosen slot is applied, so that a page of history costs only one. It also waits
    /// for a tick that is due, which notices a pause.
    pub(super) fn record_and_propose(&mut self, now: Now) {
        let may_propose = self.applied == self.log.head() && now.mono < self.next_tick;
        self.hand_over(now, may_propose);
        if may_propose && std::mem::take(&mut self.recording.is_proposal_stale) {
            self.propose(now);
        }
    }

    /// Call it when a slot is applied. A flood that has missed the slot then shares the write that stores it, and need not
    /// wait for that sync before its own.
    pub(super) fn await_offer(&mut self, now: Mono) {
        let is_owed = self.grounds.values().any(|grounds| grounds.owed_since().is_some());
        self.recording.offer_awaited_until =
            (is_owed && self.log.is_voting() && self.applied == self.log.head())
                .then_some(now + OFFER_AWAITED);
    }

    /// Begins a round, if one is due and the recorder is free.
    pub(super) fn hand_over(&mut self, now: Now, may_propose: bool) {
        if may_propose && self.proposal_due.take_if(|due| *due <= now.mono).is_some() {
            // Orders and configurations are proposed at once, however long the recorder takes.
            (self.recording.is_offer_wanted, self.recording.is_proposal_stale) = (true, true);
        }
        let Recording { place, is_round_due, is_tick_due, .. } = &self.recording;
        let is_due = *is_round_due
            || *is_tick_due
            || may_propose && self.recording.is_offer_wanted && !self.log.is_deciding();
        if !is_due || matches!(place, Place::Busy { .. }) {
            return;
        }
        let round = Round {
            context: self.context(now, may_propose),
            inputs: std::mem::take(&mut self.recording.waiting),
        };
        (self.recording.waiting_items, self.recording.vital_bytes) = (0, 0);
        self.recording.is_round_due = false;
        self.grounds.values_mut().for_each(|grounds| grounds.on_round());
        let source = round.context.source;
        match &mut self.recording.place {
            Place::Inline(recorder) => {
                let outcome = recorder.run(round);
                self.take_outcome(now, source, outcome);
            }
            place => *place = Place::Busy { since: now.mono, source, untaken: Some(round.into()) },
        }
    }

    fn context(&mut self, now: Now, may_propose: bool) -> Context {
        let time = self.time(now);
        let has_ticked = std::mem::take(&mut self.recording.is_tick_due);
        // While a slot is being decided, a new fold could only hold up the one after it.
        let proposing = match may_propose && !self.log.is_deciding() {
            true if std::mem::take(&mut self.recording.is_offer_wanted) => Proposing::Yes,
            true => Proposing::IfUrgent,
            false => Proposing::No,
        };
        Context {
            time,
            source: self.source(time),
            ledger: self.log.members().map(|members| members.ledger),
            slot: self.applied.number,
            is_voting: self.log.is_voting(),
            is_confirmed: self.is_confirmed(now),
            is_ready: self.is_ready(now),
            has_ticked,
            proposing,
            may_fold: self.log.members().is_some()
                && self.lacked_revision(now.mono).is_none()
                && self.can_propose(time),
        }
    }

    /// Its items go out under the `source` of its round, so that a slow round makes them no fresher than they are.
    fn take_outcome(&mut self, now: Now, source: Source, outcome: Outcome) {
        let Outcome {
            greetings,
            urgent_for_all,
            urgent_for_voters,
            tick_news,
            receipts,
            views,
            offer,
            owed,
            held,
            open,
            checkpoint,
            is_stalled,
        } = outcome;
        for (peer, items) in greetings {
            self.send_urgent(now, source, std::slice::from_ref(&peer), items);
            self.release(now, &peer);
        }
        if !urgent_for_all.is_empty() || !urgent_for_voters.is_empty() {
            self.send_urgent(now, source, &self.servers(), urgent_for_all);
            self.send_urgent(now, source, &self.voters(), urgent_for_voters);
        }
        (self.held, self.recording.is_stalled) = (held, is_stalled);
        self.open = open.or(self.open.take());
        checkpoint.into_iter().for_each(|task| self.tell_scribe(task));
        if let Some(news) = tick_news {
            self.note_own_sizes(now.mono, &news.for_all);
            self.send_late_news(now);
            self.recording.tick_news = Some((source, news));
        }
        self.recording.receipts.extend(receipts);
        self.recording.views.extend(views);
        if let Some(mut offer) = offer {
            self.recording.rest.put_off(now.mono, &mut offer);
            self.recording.offer_awaited_until.take_if(|_| offer.after_slot == self.applied.number);
            // A tick that came during the round must not have the same batches folded again.
            self.recording.is_offer_wanted &=
                offer.entries.is_empty() || offer.after_slot < self.recording.offers_need_slot;
            self.proposal_due = self.proposal_due.filter(|&due| due <= now.mono).or(offer.next_turn);
            (self.recording.offer, self.recording.is_proposal_stale) = (Some(offer), true);
        }
        for (name, grounds) in &mut self.grounds {
            grounds.on_outcome(self.state.region(name), owed.get(name).copied());
        }
    }

    /// Only the recorder knows the ids of the runs of this server's judges.
    fn note_own_sizes(&mut self, now: Mono, items: &[Item]) {
        for item in items {
            if let Item::Runs(_, RunsPage { region, news: News::Sizes { sender, sizes } }) = item
                && matches!(sender.owner, Owner::Judge(_))
            {
                self.sizes.add(now, region, *sender, sizes);
            }
        }
    }

    pub(super) fn greet(&mut self, now: Now, peer: &ServerName) {
        self.recording.add(Input::PeerIsBack(peer.clone()), Need::Vital);
        self.recording
            .ungreeted
            .entry(peer.clone())
            .or_insert(Ungreeted { until: now.mono + TICK, held: Vec::new() });
    }

    pub(super) fn send_for_the_log(&mut self, now: Now, to: ServerName, message: log::Message) {
        match self.recording.ungreeted.get_mut(&to) {
            Some(ungreeted) => ungreeted.held.push(message),
            None => self.send(now, to, Body::Log(message)),
        }
    }

    pub(super) fn give_up_on_greetings(&mut self, now: Now) {
        let overdue = self.recording.ungreeted.iter().filter(|(_, ungreeted)| ungreeted.until <= now.mono);
        for peer in Vec::from_iter(overdue.map(|(peer, _)| peer.clone())) {
            self.release(now, &peer);
        }
    }

    fn release(&mut self, now: Now, peer: &ServerName) {
        for message in self.recording.ungreeted.remove(peer).into_iter().flat_map(|ungreeted| ungreeted.held)
        {
            self.send(now, peer.clone(), Body::Log(message));
        }
    }
}
