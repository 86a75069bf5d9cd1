//! The node's side of the log: it applies what is chosen, and proposes what is owed.

use bytes::Bytes;
use floodwatch_ledger::{self as log, Checkpoint, ENTRY_OVERHEAD, MAX_BATCH, Proposal, Slot};
use floodwatch_model::attack::Recorded;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_record::{Entry, Record, State};

use super::Node;
use crate::absent;
use crate::action::Action;
use crate::feed::{Shared, ShownSlot, Tail};
use crate::message::Body;
use crate::region::{Contact, Jury};
use crate::standing_orders::StandingOrders;

/// The chain's hashes vouch for these bytes. Skipping them would fork this server's state.
const UNREADABLE: &str = "the ledger was written by a later release: upgrade this server";
/// The rest of a slot is left for orders and revisions.
const FOLDS_BYTES: usize = MAX_BATCH / 8 * 7;

impl Node {
    pub(super) fn on_log_action(&mut self, now: Now, action: log::Action) {
        match action {
            log::Action::Send { to, message } => self.send(now, to, Body::Log(message)),
            log::Action::Write(write) => self.actions.push_back(Action::Write(write)),
            log::Action::Load { to, range } => self.actions.push_back(Action::Load { to, range }),
            log::Action::Restore(checkpoint) => self.restore(now, &checkpoint),
            log::Action::Chosen(slot) => self.apply(now, &slot),
            log::Action::TakeCheckpoint(link) => self.log.on_checkpoint(link, self.state.checkpoint().into()),
            log::Action::ReadDone(id) => self.on_read_done(now, id),
        }
    }

    fn restore(&mut self, now: Now, checkpoint: &Checkpoint) {
        let old = std::mem::replace(&mut self.state, State::restore(&checkpoint.state).expect(UNREADABLE));
        self.applied = checkpoint.link;
        let heads =
            self.state.regions().filter_map(|(name, region)| Some((name.clone(), region.head()?.seq)));
        *self.publisher.tail() = Tail::at(checkpoint.link.number, heads);
        self.show_orders();
        for name in self.state.regions().map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            self.add_region(now.mono, &name);
        }
        for (name, region) in &mut self.regions {
            region.on_restored(self.state.region(name));
            self.unreviewed.insert(name.clone());
        }
        for (name, new) in self.state.regions() {
            let old = old.region(name);
            let gone = old.open().iter().filter(|(key, _)| !new.open().contains_key(key));
            for (victim, began) in gone.filter_map(|(_, begin)| Some((begin.victim?, begin.began))) {
                let at = new.spans_around(victim).map(|span| span.to).max().unwrap_or(began);
                self.actions.push_back(Action::Recorded(name.clone(), Recorded::Ended { victim, at }));
            }
            let open = new.open().values().filter(|begin| begin.victim.is_some());
            let told = open.map(|begin| Action::Recorded(name.clone(), Recorded::Open(begin.to_flood())));
            self.actions.extend(told);
        }
        if self.maintenance().number != old.maintenance().number {
            self.on_rescheduled(now.mono, old.maintenance().number);
        }
        self.on_applied(now, old.version());
    }

    fn apply(&mut self, now: Now, slot: &Slot) {
        let version = self.state.version();
        let schedule = self.maintenance().number;
        let entries = slot.entries().iter().map(|bytes| {
            let entry = Entry::decode(bytes).expect(UNREADABLE);
            self.state.apply(&entry);
            match &entry {
                Entry::Verdict(record) => self.on_recorded(now.mono, record),
                Entry::Folded(fold) => self.on_folded(now.mono, fold),
                _ => {}
            }
            Some(Shared::new(entry.verdict()?.to_verdict()))
        });
        let shown = ShownSlot { entries: entries.collect(), bytes: slot.bytes().len() };
        let has_only_verdicts = shown.entries.iter().all(Option::is_some);
        self.publisher.tail().push(shown);
        self.applied = slot.link();
        if !has_only_verdicts || self.publisher.tail().orders.outlives_an_attack(&self.state) {
            self.show_orders();
        }
        if self.maintenance().number != schedule {
            self.on_rescheduled(now.mono, schedule);
        }
        self.on_applied(now, version);
    }

    fn show_orders(&mut self) {
        self.publisher.tail().orders = StandingOrders::of(&self.state, self.applied.number).into();
    }

    fn on_applied(&mut self, now: Now, last_version: Option<u64>) {
        if self.version() != last_version {
            self.on_revised(now);
        }
        (self.proposal_due, self.is_feed_due, self.ballot_since) = (Some(now.mono), true, None);
    }

    pub(super) fn contact(&self, now: Mono) -> Contact {
        match self.ballot_since {
            _ if !self.quorum.is_in_touch(now) => Contact::Lost,
            // Too short for a flood to return twice, and `Watch` remembers one return.
            Some(since) if now.since(since) >= LEASE => Contact::Stalled,
            _ => Contact::Current,
        }
    }

    fn on_recorded(&mut self, now: Mono, record: &Record) {
        let name = &record.region;
        self.add_region(now, name);
        self.regions.get_mut(name).into_iter().for_each(|region| region.on_recorded(now, record));
        self.unreviewed.insert(name.clone());
        let state = self.state.region(name);
        // A flood that was recorded late must not pass for the end of a newer attack on the same victim.
        let ended = record.ended.iter().filter(|end| state.key_of(end.last.victim).is_none());
        let ended =
            ended.filter_map(|end| Some(Recorded::Ended { victim: end.last.victim?, at: end.calm_until }));
        let keys =
            record.keyed_begins().map(|(key, _)| key).chain(record.changed.iter().map(|change| change.key));
        let open = keys.filter_map(|key| state.open().get(&key)).filter(|begin| begin.victim.is_some());
        let told = ended.chain(open.map(|begin| Recorded::Open(begin.to_flood())));
        self.actions.extend(told.map(|recorded| Action::Recorded(name.clone(), recorded)));
    }

    /// A cold link learns its normal only on the word that no alarm is open, so that needs a quorum.
    pub(super) fn tell_alarms(&mut self, now: Now) {
        let time = self.time(now);
        for name in self.topology.regions().iter().filter(|_| self.quorum.confirmed_for(now.mono).is_some()) {
            let alarm = self.grounds(name).links.alarm(self.state.region(name), time);
            if self.alarms.insert(name.clone(), alarm) != Some(alarm) {
                self.actions.push_back(Action::Alarm(name.clone(), alarm));
            }
        }
    }

    pub(super) fn review(&mut self, now: Now) {
        if self.unreviewed.is_empty() {
            return;
        }
        let (time, contact) = (self.time(now), self.contact(now.mono));
        for name in std::mem::take(&mut self.unreviewed) {
            let Some(region) = self.regions.get_mut(&name) else { continue };
            region.review(self.state.region(&name), time, contact);
            region.retain(now.mono, |episode| absent::counts(&self.topology, &self.state, &name, episode));
        }
    }

    /// A proposal may be chosen however late, so none is made without a quorum: a flood that begins and
    /// ends in an outage must not be recorded as open.
    pub(super) fn propose(&mut self, now: Now) {
        self.review(now);
        let time = self.time(now);
        let orders = self.owed_orders(time.best).into_iter().map(Entry::Order);
        let orders = orders.chain(self.owed_maintenance().map(|it| Entry::Rescheduled(it, time.best)));
        let expired = Some(time.earliest).filter(|&at| time.is_known() && self.state.has_expired(at));
        let has_time = time.is_heard() && !self.clock.is_doubted(now.mono);
        let can_propose = self.log.is_voting() && self.quorum.is_in_touch(now.mono) && has_time;
        let Some(members) = self.log.members().filter(|_| can_propose) else { return self.log.withdraw() };
        let others = members.voters.iter().filter(|&voter| *voter != self.me).collect();
        let jury = Jury { others, needed: members.majority() - 1 };
        #[cfg(feature = "planted")]
        let jury = if self.bug == Some(crate::Bug::LoneEnd) { Jury { needed: 0, ..jury } } else { jury };

        let is_current = self.lacked_revision(now.mono).is_none();
        let folding = self.folding.as_mut().filter(|_| is_current);
        let folds = folding.map_or(Vec::new(), |folding| folding.propose(&self.state, time, FOLDS_BYTES));
        let revision = self.wanted_version.iter().filter(|wanted| self.is_owed(wanted)).cloned();
        let verdict = |(name, region): (&RegionName, &crate::region::Region)| {
            region.next_verdict(self.state.region(name), time, &jury)
        };
        let verdicts = self.regions.iter().filter(|_| is_current).filter_map(verdict).map(Entry::Verdict);
        // The regions that do not fit have the next slot to themselves, since the others must wait a tick.
        let (mut entries, mut begins, mut room) = (Vec::new(), 0, MAX_BATCH);
        let owed = revision
            .map(|it| Entry::Configured(it, time.best))
            .chain(expired.map(Entry::Expired))
            .chain(orders);
        let mut owed = owed.chain(verdicts).chain(folds).peekable();
        let format = owed.peek().filter(|_| !self.state.is_format_3()).map(|_| Entry::Format3);
        for entry in format.into_iter().chain(owed) {
            let bytes = Bytes::from(entry.encode());
            let Some(left) = room.checked_sub(bytes.len() + ENTRY_OVERHEAD) else { break };
            begins += entry.verdict().map_or(0, |record| record.began.len() as u32);
            room = left;
            entries.push(bytes);
        }
        match entries.is_empty() {
            true => self.log.withdraw(),
            false => {
                self.log.propose(Proposal { after: self.applied, rank: rank(begins, time.best), entries })
            }
        }
        let waiting = self.regions.iter().filter(|(_, region)| region.is_owed());
        let turns = waiting.map(|(name, region)| region.next_turn(self.state.region(name), time));
        let turns = turns.chain(self.folding.as_ref().and_then(|folding| folding.next_turn(now.mono)));
        self.proposal_due = turns.filter(|&turn| turn > now.mono).min();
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
