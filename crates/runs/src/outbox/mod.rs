//! Holds the newest version of each of an owner's runs, and sends it until the ledger has it.
//!
//! Why nothing is lost: a run leaves only when it is no longer active and a mark has passed its last version. A mark
//! counts the batches of one lane, round and boot, and the fold takes those in order, so it never passes a batch that
//! was not folded. If the ledger is replaced or forgets the sender, a new round sends every held run again.
//!
//! Why nothing stays open: a heartbeat speaks only for the time before the oldest end that is not acknowledged, and not
//! for a stall that its owner has yet to catch up on, nor past a flood's overdue turn.
//! An end that may have been folded before an older version is sent once more.
//! While the lane of changes stands still, ends go with the new runs, so an owner whose new runs keep it live also tells its ends.

mod clock;
mod debts;
mod disk;
mod entry;
mod lane;
mod queues;
mod settled;
mod sizes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::SILENCE_HOLDS;
use floodwatch_model::ids::CellId;
use floodwatch_model::run::{
    Batch, BatchId, Debts, Handover, Heartbeat, Incarnation, Lane, NextLook, OwnerClock, Receipt, Run, RunId,
    RunState, SenderClock, Watch, Watches,
};
use floodwatch_model::time::{LEASE, Mono, UnixMs};
use floodwatch_model::wire::runs::{ITEM_BYTES, encoded_len, page_beside};

use self::clock::Clock;
pub use self::clock::{MachineBoot, patience_with_set_back};
use self::debts::DebtList;
pub use self::disk::{BadOutbox, UnencodedWrite, Write};
use self::disk::{Disk, FRESH_SIGHT};
use self::entry::Entry;
use self::lane::InFlight;
pub(crate) use self::lane::{FOLDED_AT_ONCE, MAX_IN_FLIGHT, REPEAT_AFTER};
use self::queues::{Places, Queues};
use self::settled::Settled;
use crate::{DATING_ERROR, HEARTBEAT, IDLE_HEARTBEAT};

/// How many unacknowledged runs on its victim a new run takes along.
const MAX_COMPANIONS: usize = 3;
/// While new runs wait, thin floods' better figures wait up to this long. In a campaign they would take as much of the
/// servers' time as the new victims do.
const REFINEMENTS_GIVE_WAY: Duration = Duration::from_secs(5);

/// One owner's runs in one region.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outbox {
    me: Incarnation,
    clock: Clock,
    entries: BTreeMap<RunId, Entry>,
    settled: Settled,
    queues: Queues,
    round: u32,
    lanes: [InFlight; 2],
    /// That of the last receipt, also before a restart.
    ledger: Option<u64>,
    /// None until a server has answered.
    last_receipt: Option<(Receipt, Mono)>,
    /// None while a heartbeat is due at once.
    last_heartbeat: Option<LastHeartbeat>,
    used_at: Option<Mono>,
    /// The owner's last stall, until it has had the time to look at each of its floods again.
    stall: Option<Range<Mono>>,
    /// The watched times that are in no batch yet.
    untold_watch: BTreeMap<CellId, Watches>,
    /// The cells of which the ledger was last told that the owner is current.
    told_current: BTreeSet<CellId>,
    /// When the ledger was last known to hold every run that had begun.
    all_told_at: UnixMs,
    /// For each of the owner's trackers.
    next_looks: BTreeMap<CellId, NextLook>,
    watched_until: BTreeMap<CellId, UnixMs>,
    debts: DebtList,
    sizes_due: Mono,
    newest_sight: UnixMs,
    disk: Disk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct LastHeartbeat {
    at: Mono,
    current_at: Mono,
}

impl Outbox {
    /// An empty one. See [`Outbox::restore`] for one that has a file.
    pub fn new(me: Incarnation, clock: OwnerClock) -> Self {
        Self {
            me,
            clock: Clock::new(clock),
            entries: BTreeMap::new(),
            settled: Settled::default(),
            queues: Queues::default(),
            round: 0,
            lanes: Default::default(),
            ledger: None,
            last_receipt: None,
            last_heartbeat: None,
            used_at: None,
            stall: None,
            untold_watch: BTreeMap::new(),
            told_current: BTreeSet::new(),
            all_told_at: UnixMs::default(),
            next_looks: BTreeMap::new(),
            watched_until: BTreeMap::new(),
            debts: DebtList::default(),
            sizes_due: Mono::default(),
            newest_sight: UnixMs::default(),
            disk: Disk::default(),
        }
    }

    pub fn on_machine(mut self, machine: Option<MachineBoot>) -> Self {
        self.clock.machine = machine;
        self
    }

    /// None until a receipt has told it.
    pub fn members_time(&self, now: Mono) -> Option<UnixMs> {
        self.clock.stamp(now).not_before
    }

    /// The outbox of an owner that goes on under a new boot and clock, as if it had restarted. `redate` puts the dates of
    /// its own runs right.
    pub fn rebooted(&self, me: Incarnation, clock: OwnerClock, now: Mono, redate: impl Fn(&mut Run)) -> Self {
        let mut outbox = Self::new(me, clock);
        for mut run in self.runs().cloned() {
            run.state = run.state.max(RunState::Unheard);
            if run.id.by == self.me {
                redate(&mut run);
            }
            outbox.put(now, run);
        }
        outbox
    }

    /// Takes a run's newest version. It may be called for any change, however small.
    pub fn put(&mut self, now: Mono, run: Run) {
        // A stall is noticed before this run counts among the floods that were there.
        self.is_waking(now);
        let (id, run) = (run.id, run.into_well_formed());
        let seen_at = run.last_seen_at;
        match self.entries.get(&id) {
            Some(entry) => {
                if disk::is_worth_writing(&entry.run, &run) {
                    self.disk.on_changed(now, id);
                }
                self.on_sight(now, id, seen_at);
                let looked_at = self.looked_at(now);
                self.change(now, id, |entry| entry.update(now, looked_at, run));
            }
            None => {
                self.all_told_at = self.all_told_at(now).min(run.confirmed_at);
                self.add(Entry::new(run));
                self.on_sight(now, id, seen_at);
                self.change(now, id, |_| {});
            }
        }
    }

    /// The owner has looked at a flood, and last saw it then. Only the file needs that, to date an end after a crash.
    fn on_sight(&mut self, now: Mono, id: RunId, seen_at: UnixMs) {
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.run.is_active()) else { return };
        let seen_at = seen_at.max(entry.run.last_seen_at);
        let is_going_on = self.clock.date(now) <= seen_at + FRESH_SIGHT;
        if is_going_on != entry.is_going_on || (!is_going_on && entry.run.last_seen_at < seen_at) {
            self.disk.on_seen(id);
        }
        (entry.is_going_on, Arc::make_mut(&mut entry.run).last_seen_at) = (is_going_on, seen_at);
        self.newest_sight = self.newest_sight.max(seen_at);
    }

    /// Notes that the owner would have seen a flood in a cell. The runs of that time must have been put.
    pub fn watch(&mut self, watch: Watch) {
        let until = self.watched_until.entry(watch.cell).or_default();
        if *until + LEASE < watch.period.from {
            self.last_heartbeat = None;
        }
        *until = watch.period.until.max(*until);
        self.keep_untold([watch]);
    }

    /// Takes all that the owner owes now. The runs of the time that it has paid must have been put.
    pub fn owe(&mut self, debts: Debts) {
        self.debts.owe(debts);
    }

    pub fn has_owed(&self) -> bool {
        self.debts.listed().number > 0
    }

    fn keep_untold(&mut self, watches: impl IntoIterator<Item = Watch>) {
        watches.into_iter().for_each(|watch| self.untold_watch.entry(watch.cell).or_default().add(watch));
    }

    /// Call it after each turn of a cell's tracker, once that turn's runs have been put. No heartbeat speaks for a time
    /// after that date, until it is moved on.
    pub fn on_turn(&mut self, cell: CellId, next_look: NextLook) {
        self.next_looks.insert(cell, next_look);
    }

    /// Until when the trackers have had all the turns that their floods were due.
    fn looked_at(&self, now: Mono) -> Mono {
        match self.next_looks.values().min() {
            Some(&NextLook::At(due)) => Mono(now.0.saturating_sub(self.clock.date(now).since(due))),
            _ => now,
        }
    }

    fn all_told_at(&self, now: Mono) -> UnixMs {
        let is_all_told = self.queues.new.is_empty() && self.lane(Lane::New).batches().next().is_none();
        if is_all_told { self.clock.date(now) } else { self.all_told_at }
    }

    /// Whether the ledger has every run and every end that was put before that time.
    pub fn has_told_all_before(&self, now: Mono, time: Mono) -> bool {
        self.clock.date(time) <= self.all_told_at(now) && time <= self.current_at(now)
    }

    /// For an owner that the ledger doubts, and gives only a lease.
    pub fn hasten_heartbeat(&mut self, now: Mono) {
        self.last_heartbeat.take_if(|last| now.since(last.at) >= LEASE / 4);
    }

    pub fn has_watched(&self) -> bool {
        !self.watched_until.is_empty()
    }

    /// The batches to send to the servers now. Call it in each tick, and after a new run or a receipt.
    pub fn poll(&mut self, now: Mono) -> Vec<Batch> {
        self.poll_at_most(now, usize::MAX)
    }

    /// For a sender that has a budget of datagrams. No batch is numbered before it can be sent, so a larger flood can
    /// still overtake its runs.
    pub fn poll_at_most(&mut self, now: Mono, most: usize) -> Vec<Batch> {
        if self.is_waking(now) {
            return self.poll_lane(now, Lane::New, most);
        }
        // The changes have a part of the budget, so that no campaign starves the heartbeats.
        let mut batches = self.poll_lane(
            now,
            Lane::Changes,
            if self.is_heartbeat_due(now) { most.div_ceil(4) } else { most / 4 },
        );
        batches.splice(..0, self.poll_lane(now, Lane::New, most - batches.len()));
        batches.extend(self.poll_lane(now, Lane::Changes, most - batches.len()));
        batches
    }

    /// Whether the owner has stood still, and may not have looked at each of its floods since. A version from before
    /// that would pass for the present one, so only new runs are sent.
    fn is_waking(&mut self, now: Mono) -> bool {
        self.stall.take_if(|stall| stall.end <= now);
        if let Some(before) = self.used_at.replace(now).filter(|&before| now.since(before) > HEARTBEAT) {
            let has_floods = self.runs().any(Run::is_active);
            let since = self.stall.as_ref().map_or(before, |stall| stall.start);
            self.stall = has_floods.then_some(since..now + HEARTBEAT);
        }
        self.stall.as_ref().is_some_and(|stall| now + LEASE < stall.end)
    }

    /// A lost batch holds up all after it, so the repeats come first.
    fn poll_lane(&mut self, now: Mono, lane: Lane, most: usize) -> Vec<Batch> {
        let (clock, heartbeat) = (self.clock.stamp(now), self.heartbeat(now));
        let is_answered = self.last_receipt.is_some_and(|(_, at)| now.since(at) < LEASE);
        let goes_on = |batch: &Batch| {
            lane == Lane::New && batch.runs.iter().any(|run| self.entries[&run.id].run.is_active())
        };
        let repeats = self.lanes[lane as usize].take_due(now, is_answered, goes_on).take(most);
        let mut batches: Vec<_> =
            repeats.map(|batch| refreshed(batch, &self.entries, clock, &heartbeat)).collect();
        while batches.len() < most && self.needs_batch(now, lane) {
            let batch = self.next_batch(now, lane);
            self.lanes[lane as usize].push(now, batch.clone());
            batches.push(batch);
        }
        batches
    }

    fn needs_batch(&self, now: Mono, lane: Lane) -> bool {
        let in_flight = self.lane(lane);
        match lane {
            Lane::New => match self.queues.new.last() {
                Some(&(first, _)) => in_flight.has_room_for(first),
                None => self.next_held_up_end(now).is_some() && in_flight.has_room(),
            },
            // In an outage changes stay here, where each version replaces the last.
            Lane::Changes => {
                let has_news = self.next_change(now).is_some() || self.is_heartbeat_due(now);
                has_news && in_flight.has_room() && !in_flight.is_stalled(now)
            }
        }
    }

    pub fn on_receipt(&mut self, now: Mono, receipt: Receipt) {
        if receipt.to != self.me || (receipt.marks.round > self.round && self.is_waking(now)) {
            return;
        }
        let last = self.last_receipt.map_or(receipt, |(last, _)| last);
        if last.ledger == receipt.ledger && receipt.folds < last.folds {
            return;
        }
        self.last_receipt = Some((receipt, now));
        let has_lost_time =
            receipt.time.is_some_and(|time| self.clock.on_time(now, time, || can_wait(&self.entries)));
        let mark = |lane| if receipt.marks.round == self.round { receipt.marks.of(lane) } else { 0 };
        let marks = [Lane::New, Lane::Changes].map(|lane| (lane, mark(lane)));
        let is_forgotten = marks.iter().any(|&(lane, mark)| mark < self.lane(lane).acknowledged);
        // A machine that was restored from a snapshot has sent batches that it does not remember.
        let may_be_restored =
            has_lost_time || marks.iter().any(|&(lane, mark)| mark > self.lane(lane).newest());
        let is_new_ledger = self.ledger.replace(receipt.ledger).is_some_and(|last| last != receipt.ledger);
        if is_new_ledger {
            for run in self.settled.take(now) {
                if !self.entries.contains_key(&run.id) {
                    self.add(Entry::new(run));
                }
            }
        }
        if is_forgotten || may_be_restored || is_new_ledger || receipt.marks.round > self.round {
            return self.start_round(now, receipt.marks.round.max(self.round).saturating_add(1));
        }
        for (lane, mark) in marks {
            for (batch, first_sent_at) in self.lanes[lane as usize].acknowledge(now, mark) {
                receipt.time.into_iter().for_each(|time| self.clock.on_answer(first_sent_at, time));
                for run in batch.runs {
                    self.change(now, run.id, |entry| entry.on_acknowledged(lane));
                }
            }
        }
    }

    /// The batch that the ledger must hold before the owner's reports count as calm. None while a new run waits.
    pub fn calm_needs(&self) -> Option<BatchId> {
        self.queues.new.is_empty().then(|| self.batch_id(Lane::New, self.lane(Lane::New).newest()))
    }

    /// Whether a new run may need a repeat, or any run waits only for the budget. It should then be polled often.
    pub fn is_pressed(&self, now: Mono) -> bool {
        self.lane(Lane::New).batches().next().is_some()
            || [Lane::New, Lane::Changes].into_iter().any(|lane| self.needs_batch(now, lane))
    }

    /// Whether it holds runs, and the ledger has stopped taking its batches.
    pub fn is_stalled(&self, now: Mono) -> bool {
        !self.entries.is_empty()
            && self.lanes.iter().any(|lane| lane.is_stalled(now))
            && self.lanes.iter().all(|lane| lane.stands_still(now))
    }

    /// The newest version of each run that is active, or that the ledger lacks.
    pub fn runs(&self) -> impl ExactSizeIterator<Item = &Run> {
        self.entries.values().map(|entry| &*entry.run)
    }

    /// Whether it holds only floods that have stopped, and that the ledger has not heard of. Nobody can act on those, so
    /// they wait for clocks that were set back to be put right, rather than take a wrong date for good.
    pub fn can_wait_for_the_time(&self) -> bool {
        can_wait(&self.entries)
    }

    /// Whether it holds a run of an earlier boot, or of an earlier release.
    pub fn has_inherited_run(&self) -> bool {
        let ends = [self.entries.first_key_value(), self.entries.last_key_value()];
        ends.into_iter().flatten().any(|(id, _)| id.by != self.me)
    }

    /// The floods whose ends an earlier boot did not hear. Give them to the trackers at the start. The ledger would hand
    /// them over too, but after an outage that is too late to part them from their victims' next floods.
    ///
    /// Only the ledger knows whether a cold run was overruled, and an old run's baseline may be out of date.
    pub fn handovers(&self) -> impl Iterator<Item = Handover> {
        let is_recent = |run: &&Run| self.clock.started_at() < run.last_seen_at + SILENCE_HOLDS;
        let unheard = self.runs().filter(|run| run.state == RunState::Unheard && !run.is_cold());
        unheard.filter(is_recent).map(Run::to_handover)
    }

    /// Panics if one is broken. It walks all runs, so it is for simulations.
    pub fn check_invariants(&self) {
        let mut queues = Queues::default();
        for entry in self.entries.values() {
            assert_eq!(entry.queued, entry.wanted_queue());
            assert!(!entry.is_done());
            queues.move_run(entry.run.id, Places::default(), Places::of(entry));
        }
        assert_eq!(queues, self.queues);
    }

    fn lane(&self, lane: Lane) -> &InFlight {
        &self.lanes[lane as usize]
    }

    fn batch_id(&self, lane: Lane, number: u64) -> BatchId {
        BatchId { sender: self.me, round: self.round, lane, number }
    }

    fn add(&mut self, entry: Entry) {
        self.queues.move_run(entry.run.id, Places::default(), Places::of(&entry));
        self.debts.on_held(entry.run.id, true);
        self.entries.insert(entry.run.id, entry);
    }

    /// Every change to an entry goes through here, which keeps the queues in step.
    fn change(&mut self, now: Mono, id: RunId, change: impl FnOnce(&mut Entry)) {
        let entry = self.entries.get_mut(&id).expect("a run is held while it is queued or in flight");
        let before = Places::of(entry);
        change(entry);
        let wanted = entry.wanted_queue();
        // Whatever is worth sending is worth writing, so that a restart sends no older version than the last.
        if std::mem::replace(&mut entry.queued, wanted) != wanted || entry.is_done() {
            self.disk.on_changed(now, id);
        }
        self.queues.move_run(id, before, if entry.is_done() { Places::default() } else { Places::of(entry) });
        if entry.is_done() {
            self.entries.remove(&id).into_iter().for_each(|entry| self.settled.push(now, entry.run));
            self.debts.on_held(id, false);
        }
    }

    fn start_round(&mut self, now: Mono, round: u32) {
        self.keep_untold(Vec::from_iter(self.watched_in_flight()));
        self.told_current.clear();
        self.round = round;
        self.lanes = Default::default();
        self.last_heartbeat = None;
        for id in self.entries.keys().copied().collect::<Vec<_>>() {
            self.change(now, id, |entry| entry.start_again());
        }
    }

    fn watched_in_flight(&self) -> impl Iterator<Item = Watch> {
        self.lanes
            .iter()
            .flat_map(InFlight::batches)
            .flat_map(|batch| batch.heartbeat.watched.iter().copied())
    }

    fn current_at(&self, now: Mono) -> Mono {
        let overstated_since = self.queues.overstated_by_time.first().map(|&(since, _)| since);
        let stalled_since = self.stall.as_ref().map(|stall| stall.start);
        overstated_since.into_iter().chain(stalled_since).fold(self.looked_at(now), Mono::min)
    }

    fn is_heartbeat_due(&self, now: Mono) -> bool {
        let is_wanted = self.last_receipt.is_some_and(|(receipt, _)| receipt.wants_heartbeats);
        // The ledger waits only for the word of an owner that it knows to be current.
        let has_become_current = |(cell, untold): (_, &Watches)| {
            !self.told_current.contains(cell) && untold.latest().is_some_and(|it| it.is_current)
        };
        let is_wanted = is_wanted || self.untold_watch.iter().any(has_become_current);
        let is_idle = self.entries.is_empty() && !is_wanted && !self.debts.is_paying();
        let every = if is_idle { IDLE_HEARTBEAT } else { HEARTBEAT };
        // Ends may be waiting for a debt that has been paid.
        let every = match self.debts.has_news() {
            true if is_wanted => LEASE / 4,
            true => HEARTBEAT,
            false => every,
        };
        self.last_heartbeat.is_none_or(|last| {
            now.since(last.at) >= every || self.current_at(now).since(last.current_at) >= every
        })
    }

    fn next_change(&self, now: Mono) -> Option<RunId> {
        let wait = if self.queues.new.is_empty() { Duration::ZERO } else { REFINEMENTS_GIVE_WAY };
        let change = self.queues.changes.first().filter(|(due, _)| *due <= now);
        let refinement = self.queues.refinements.first().filter(|(due, _)| *due + wait <= now);
        change.into_iter().chain(refinement).min().map(|&(_, id)| id)
    }

    /// The owner cannot tell an outage from the loss of its receipts, in which its batches are still folded.
    fn next_held_up_end(&self, now: Mono) -> Option<RunId> {
        self.queues
            .unsent_ends
            .first()
            .filter(|_| self.lane(Lane::Changes).is_stalled(now))
            .map(|&(_, id)| id)
    }

    /// The next new run comes last. Before it come the ends of the earlier runs on its victim, or the fold would join
    /// them to it. So do the last few that the ledger lacks, since it may overtake their batches, and they date its attack.
    fn next_new_runs(&self, now: Mono) -> Vec<RunId> {
        let Some(new) = self.queues.new.last().map(|(_, id)| &self.entries[id].run) else {
            return Vec::from_iter(self.next_held_up_end(now));
        };
        let untold = self.queues.untold_beside(new.victim, new.id);
        let others = || untold.iter().filter(|&&id| id != new.id).map(|id| &self.entries[id]);
        let is_earlier = |entry: &&Entry| entry.run.first_seen_at + DATING_ERROR / 2 < new.first_seen_at;
        let lacked =
            others().rev().filter(|entry| entry.is_lacked() && !entry.has_untold_end()).filter(is_earlier);
        let ends = others().filter(|entry| entry.has_untold_end());
        ends.chain(lacked.take(MAX_COMPANIONS)).map(|entry| entry.run.id).chain([new.id]).collect()
    }

    fn next_batch(&mut self, now: Mono, lane: Lane) -> Batch {
        let watched = if lane == Lane::Changes { self.take_watched(now) } else { Vec::new() };
        let heartbeat = Heartbeat { watched, ..self.heartbeat(now) };
        let (mut runs, mut bytes) = (Vec::new(), item_bytes(&heartbeat));
        loop {
            let mut ids = if lane == Lane::New {
                self.next_new_runs(now)
            } else {
                Vec::from_iter(self.next_change(now))
            };
            ids.retain(|id| runs.iter().all(|run: &Run| run.id != *id));
            let bytes_of =
                |ids: &[RunId]| ids.iter().map(|id| encoded_len(&self.entries[id].run)).sum::<usize>();
            let mut more_bytes = bytes_of(&ids);
            if runs.is_empty() && bytes + more_bytes > ITEM_BYTES {
                // No batch holds them all, so they only keep their order.
                ids = Vec::from_iter(
                    ids.iter().find(|id| self.entries[id].has_untold_end()).or(ids.last()).copied(),
                );
                more_bytes = bytes_of(&ids);
            }
            bytes += more_bytes;
            if ids.is_empty() || bytes > ITEM_BYTES {
                break;
            }
            for id in ids {
                runs.push(Run::clone(&self.entries[&id].run));
                self.change(now, id, |entry| entry.on_sent(now, lane));
            }
        }
        // A batch of new runs may wait long for its turn, so it does not stand in for the next heartbeat.
        if lane == Lane::Changes && self.untold_watch.is_empty() {
            self.last_heartbeat = Some(LastHeartbeat { at: now, current_at: self.current_at(now) });
            self.debts.on_heartbeat();
        }
        let id = self.batch_id(lane, self.lane(lane).newest() + 1);
        Batch {
            id,
            clock: self.clock.stamp(now),
            heartbeat: Heartbeat { watched: heartbeat.watched, ..self.heartbeat(now) },
            runs,
        }
    }

    fn heartbeat(&self, now: Mono) -> Heartbeat {
        Heartbeat {
            at: self.clock.date(now),
            looked_at: self.clock.date(self.looked_at(now)),
            current_at: self.clock.date(self.current_at(now)),
            uptime_ms: self.clock.uptime(now).as_millis().try_into().unwrap_or(u32::MAX),
            watched: Vec::new(),
            owed: self.debts.listed().clone(),
        }
    }

    /// A watch may overtake a new run. It must not say that the owner saw none in a time whose runs the ledger may lack.
    fn take_watched(&mut self, now: Mono) -> Vec<Watch> {
        let (untold, all_told_at) = (std::mem::take(&mut self.untold_watch), self.all_told_at(now));
        let pieces = untold.values().flat_map(Watches::iter).flat_map(|it| it.current_until(all_told_at));
        let pieces = Vec::from_iter(pieces);
        let taken = page_beside(encoded_len(self.debts.listed()), pieces.iter().copied());
        for watch in &taken {
            match watch.is_current {
                true => self.told_current.insert(watch.cell),
                false => self.told_current.remove(&watch.cell),
            };
        }
        self.keep_untold(pieces.into_iter().skip(taken.len()));
        taken
    }
}

fn can_wait(entries: &BTreeMap<RunId, Entry>) -> bool {
    let is_past = |run: &Run| matches!(run.state, RunState::Unheard | RunState::Closed { .. });
    !entries.is_empty() && entries.values().all(|entry| entry.is_lacked() && is_past(&entry.run))
}

/// A copy of the batch with its runs' newest versions, if those fit. So what ends an outage is not news from its start.
/// The mark still vouches only for the versions in the first copy.
fn refreshed(
    first: &Batch,
    entries: &BTreeMap<RunId, Entry>,
    clock: SenderClock,
    heartbeat: &Heartbeat,
) -> Batch {
    let runs: Vec<_> = first.runs.iter().map(|run| Run::clone(&entries[&run.id].run)).collect();
    let heartbeat = Heartbeat { watched: first.heartbeat.watched.clone(), ..heartbeat.clone() };
    if item_bytes(&heartbeat) + runs.iter().map(encoded_len).sum::<usize>() > ITEM_BYTES {
        return Batch { clock, ..first.clone() };
    }
    Batch { id: first.id, clock, heartbeat, runs }
}

fn item_bytes(heartbeat: &Heartbeat) -> usize {
    heartbeat.watched.iter().map(encoded_len).sum::<usize>() + encoded_len(&heartbeat.owed)
}
