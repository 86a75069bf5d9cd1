//! The node's side of the log: it applies what is chosen, and proposes what is owed.

use bytes::Bytes;
use floodwatch_ledger::{self as log, Checkpoint, ENTRY_OVERHEAD, Link, MAX_BATCH, Proposal, Slot};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_record::{Entry, State};

use super::Node;
use super::recording::Need;
use crate::action::Action;
use crate::clock::Time;
use crate::feed::{Shared, ShownSlot, Tail};
use crate::recorder::{Input, OfferedEntry, UNREADABLE};
use crate::scribe::ScribeTask;
use crate::standing_orders::StandingOrders;

impl Node {
    pub(super) fn on_log_action(&mut self, now: Now, action: log::Action) {
        if matches!(action, log::Action::Write(_)) && self.log.has_ballot() {
            self.recording.rest.on_ballot(now.mono);
        }
        match action {
            log::Action::Send { to, message } => self.send_for_the_log(now, to, message),
            log::Action::Write(write) => self.actions.push_back(Action::Write(write)),
            log::Action::Load { to, range } => self.actions.push_back(Action::Load { to, range }),
            log::Action::Restore(checkpoint) => self.restore(now, &checkpoint),
            log::Action::Chosen(slot) => self.apply(now, &slot),
            log::Action::TakeCheckpoint(_) => self.recording.add(Input::CheckpointIsDue, Need::Vital),
            log::Action::ReadDone(id) => self.on_read_done(now, id),
        }
    }

    /// From then on the shell must carry out each [`Action::Scribe`].
    pub fn detach_scribe(&mut self) {
        self.is_scribe_detached = true;
    }

    pub fn on_checkpoint(&mut self, link: Link, state: Bytes) {
        self.log.on_checkpoint(link, state);
    }

    pub(super) fn tell_scribe(&mut self, task: ScribeTask) {
        match self.is_scribe_detached {
            true => self.actions.push_back(Action::Scribe(task)),
            false => self.checkpoint = Some(task.run()),
        }
    }

    fn restore(&mut self, now: Now, checkpoint: &Checkpoint) {
        let whole = State::restore(&checkpoint.state).expect(UNREADABLE);
        let old = std::mem::replace(&mut self.state, whole.to_outline());
        self.applied = checkpoint.link;
        self.wanted_past.on_recorded(checkpoint.link.number);
        *self.publisher.tail() = Tail::at(checkpoint.link, &self.state);
        self.show_orders();
        self.recording
            .add(Input::Restored(checkpoint.members.ledger, checkpoint.link, whole.into()), Need::Vital);
        self.recording.offers_need_slot = checkpoint.link.number;
        self.grounds.values_mut().for_each(|grounds| grounds.on_doubt(now.mono));
        if self.maintenance().number != old.maintenance().number {
            self.on_rescheduled(now.mono, old.maintenance().number);
        }
        self.on_applied(now, old.version());
    }

    fn apply(&mut self, now: Now, slot: &Slot) {
        let version = self.state.version();
        let schedule = self.maintenance().number;
        let mut has_orders = false;
        let entries = slot.entries().iter().map(|bytes| {
            let entry = Entry::decode_without_runs(bytes).expect(UNREADABLE);
            self.state.apply(&entry);
            let shown = entry.verdict().map(|record| Shared::new(record.to_verdict()));
            // The recorder may have heard more of a flood than those who ended its attack.
            if let Some(verdict) = shown.as_ref().filter(|verdict| !verdict.ended.is_empty()) {
                self.doubt(now.mono, &verdict.region);
            }
            match entry {
                _ if entry.order().is_some() => has_orders = true,
                Entry::Expired(_) => has_orders = true,
                Entry::Past(_) => self.wanted_past.on_recorded(slot.number()),
                _ => self.recording.offers_need_slot = slot.number(),
            }
            shown
        });
        let shown = ShownSlot { entries: entries.collect(), slot: slot.clone() };
        self.publisher.tail().push(shown);
        self.applied = slot.link();
        self.recording.add(Input::Applied(now.mono, slot.clone()), Need::Vital);
        if has_orders || self.publisher.tail().orders.outlives_an_attack(&self.state) {
            self.show_orders();
        }
        if self.maintenance().number != schedule {
            self.on_rescheduled(now.mono, schedule);
        }
        self.on_applied(now, version);
    }

    fn show_orders(&mut self) {
        let ledger = self.members().map(|members| members.ledger);
        self.publisher.tail().orders = StandingOrders::of(&self.state, ledger, self.applied.number).into();
    }

    fn on_applied(&mut self, now: Now, last_version: Option<u64>) {
        if self.version() != last_version {
            self.on_revised(now);
        }
        self.recording.rest.on_applied(now.mono);
        self.await_offer(now.mono);
        (self.proposal_due, self.is_feed_due) = (Some(now.mono), true);
    }

    /// A cold link learns its normal only on the word that no alarm is open, so that needs a quorum.
    pub(super) fn tell_alarms(&mut self, now: Now) {
        let time = self.time(now);
        for name in self.topology.regions().iter().filter(|_| self.quorum.confirmed_for(now.mono).is_some()) {
            let alarm = self.grounds[name].links.alarm(self.state.region(name), time);
            if self.alarms.insert(name.clone(), alarm) != Some(alarm) {
                self.actions.push_back(Action::Alarm(name.clone(), alarm));
            }
        }
    }

    /// A proposal may be chosen however late, so none is made without a quorum: a flood that begins and
    /// ends in an outage must not be recorded as open.
    pub(super) fn can_propose(&self, time: Time) -> bool {
        let has_time = time.is_heard() && !self.clock.is_doubted(time.mono);
        self.log.is_voting() && self.quorum.is_in_touch(time.mono) && has_time
    }

    /// Proposes what operators have asked for, and the recorder's offer.
    pub(super) fn propose(&mut self, now: Now) {
        let time = self.time(now);
        let orders =
            self.owed_orders(time.best).into_iter().map(|(given, stamp)| Entry::Ordered(given, stamp));
        let orders = orders.chain(self.owed_maintenance().map(|it| Entry::MaintenanceSet(it, time.best)));
        let expired = Some(time.earliest).filter(|&at| time.is_known() && self.state.has_expired(at));
        if !self.can_propose(time) {
            self.recording.offer = None;
            return self.log.withdraw();
        }
        let (is_current, needed_slot) =
            (self.lacked_revision(now.mono).is_none(), self.recording.offers_need_slot);
        self.recording.offer.take_if(|offer| !is_current || offer.after_slot < needed_slot);
        let revision = self.wanted_version.iter().filter(|wanted| self.is_owed(wanted)).cloned();
        let offered = self.recording.offer.iter().flat_map(|offer| offer.entries.iter().cloned());
        // The regions that do not fit have the next slot to themselves, since the others must wait a tick.
        let (mut entries, mut begins, mut room) = (Vec::new(), 0, MAX_BATCH);
        let owed = revision
            .map(|it| Entry::Configured(it, time.best))
            .chain(expired.map(Entry::Expired))
            .chain(orders);
        let past = self.wanted_past.entry().map(OfferedEntry::from);
        let mut owed = owed.map(OfferedEntry::from).chain(offered).chain(past).peekable();
        let format = owed.peek().filter(|_| !self.state.is_format_3()).map(|_| Entry::Format3.into());
        for entry in format.into_iter().chain(owed) {
            let Some(left) = room.checked_sub(entry.bytes.len() + ENTRY_OVERHEAD) else { break };
            begins += entry.begins;
            room = left;
            entries.push(entry.bytes);
        }
        match entries.is_empty() {
            true => self.log.withdraw(),
            false => {
                self.log.propose(Proposal { after: self.applied, rank: rank(begins, time.best), entries })
            }
        }
    }
}

/// Of proposals that cross, the one with more begins wins, and then the earlier. That one has had longer to gather
/// promises, and may have votes that a later winner would have to yield to. The time wraps every 17 minutes, which
/// can cost one commit that gain.
fn rank(begins: u32, now: UnixMs) -> u32 {
    const TIME_BITS: u32 = 20;
    (begins.min(u32::MAX >> TIME_BITS) << TIME_BITS) | (!(now.0 as u32) % (1 << TIME_BITS))
}

#[test]
fn more_begins_outrank_an_earlier_proposal_and_that_a_later_one() {
    let rising = [(0, 30), (0, 0), (1, 30), (1, 1), (1, 0), (2, 30), (4096, 30), (u32::MAX, 0)];
    let ranks = rising.map(|(begins, ms)| rank(begins, UnixMs(1_800_000_000_000 + ms)));
    assert!(ranks.is_sorted_by(|a, b| a < b), "{ranks:?}");
}
