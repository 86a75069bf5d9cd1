//! Chooses the batches that fit one fold, corrects their dates, and moves their senders' marks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::run::{
    Incarnation, Lane, Marks, Owed, Owner, Run, RunState, SenderClock, Watch, Watches,
};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_record::folded::{Admission, HeldDebts, HeldRun, Position, SenderState, Victim};

use super::context::{Context, FoldTime};
use super::profile::former_release;
use super::senders::Senders;
use super::watches::borne_out;
use crate::inbox::Arrival;
use crate::outbox::FOLDED_AT_ONCE;
use crate::{DATING_ERROR, HEARTBEAT, IDLE_HEARTBEAT, Inbox, Priority};

/// What holding a victim takes beside its runs.
pub(super) const VICTIM_BYTES: usize = 48;
/// About what a new victim's begin and edit take beside its entrances, and what holding adds to an ordinary run. If it
/// is more, the last victims' begins wait for the next verdict.
const BEGIN_BYTES: usize = 72;
const USUAL_RUN_BYTES: usize = 10;
/// The lane of changes has this part of the room whatever else waits, so that a campaign starves no heartbeat or end.
/// It has no more, since a large new flood waits for the fold that is under way, and a campaign's sizes change in waves.
/// It has twice as much only while ends are over a second late, and new floods leave the room.
const CHANGES_PART: usize = 4;

/// Which batches to fold, in the order of their numbers in each lane.
pub(super) fn choose<'a>(context: &Context<'a>, inbox: &'a Inbox, room_bytes: usize) -> Vec<&'a Arrival> {
    let queues = |lane| -> Vec<Vec<&Arrival>> {
        foldable(context, inbox, lane).map(|it| it.take(FOLDED_AT_ONCE).collect()).collect()
    };
    let (mut new, changes) = (queues(Lane::New), queues(Lane::Changes));
    let new_step = context.haste.for_new_floods(waiting(context, &new));
    let changes_step = context.haste.for_the_rest(waiting(context, &changes));
    let changes = in_turn(context, changes);
    let has_late_ends = changes.iter().map(|it| &it.batch.heartbeat).any(|it| it.current_at + LEASE < it.at);
    let part = if has_late_ends && new.iter().all(|queue| queue.len() < FOLDED_AT_ONCE) { 2 } else { 1 };
    let (changes, changes_bytes) = fitting(&changes, changes_step.min(room_bytes / CHANGES_PART * part));
    let overtaking =
        inbox.overtaking(context.folds()).filter(|arrival| true_send_time(context.time, arrival).is_some());
    new.iter_mut().for_each(|queue| cut_after_known_victims(context, queue, room_bytes / CHANGES_PART));
    let new = largest_first(new, overtaking);
    [fitting(&new, new_step.min(room_bytes.saturating_sub(changes_bytes))).0, changes].concat()
}

/// Each batch's bytes, and how long it has waited. A full queue may have any backlog behind it, so it counts as overdue.
fn waiting(context: &Context, queues: &[Vec<&Arrival>]) -> impl Iterator<Item = (usize, Duration)> {
    let now = context.time.mono;
    queues.iter().flat_map(move |queue| {
        let waited = move |at| if queue.len() < FOLDED_AT_ONCE { now.since(at) } else { Duration::MAX };
        queue
            .iter()
            .map(move |arrival| (stored_bytes(arrival, arrival.batch.runs.iter()), waited(arrival.at)))
    })
}

/// About what folding a batch stores, if those of its runs are the first on their victims.
fn stored_bytes<'a>(arrival: &Arrival, firsts: impl Iterator<Item = &'a Run>) -> usize {
    let begins_bytes: usize = firsts.map(|run| BEGIN_BYTES + 2 * run.witnesses.len()).sum();
    arrival.bytes + USUAL_RUN_BYTES * arrival.batch.runs.len() + begins_bytes
}

/// For each sender, the batches that could be folded now.
pub(super) fn foldable<'a>(
    context: &Context<'a>,
    inbox: &'a Inbox,
    lane: Lane,
) -> impl Iterator<Item = impl Iterator<Item = &'a Arrival>> {
    let time = context.time;
    inbox
        .ready(context.folds(), lane)
        .map(move |queue| queue.take_while(move |arrival| true_send_time(time, arrival).is_some()))
}

/// A restarted collector finds every open flood again. Batches that name no new victim get no more room than changes
/// do, for the same reason.
fn cut_after_known_victims(context: &Context, queue: &mut Vec<&Arrival>, room_bytes: usize) {
    let mut known_bytes = 0;
    let is_last = |arrival: &&Arrival| {
        if arrival.batch.runs.iter().all(|run| context.folds().victims().contains_key(&run.victim)) {
            known_bytes += arrival.bytes + BEGIN_BYTES * arrival.batch.runs.len();
        }
        known_bytes > room_bytes
    };
    queue.truncate(queue.iter().position(is_last).map_or(usize::MAX, |last| last + 1));
}

/// The first batch and as many more as fit, and about how many bytes their fold takes.
fn fitting<'a, 'b>(batches: &'b [&'a Arrival], room_bytes: usize) -> (&'b [&'a Arrival], usize) {
    let (mut victims, mut total_bytes) = (HashSet::new(), 0);
    for (place, arrival) in batches.iter().enumerate() {
        let bytes = stored_bytes(arrival, arrival.batch.runs.iter().filter(|run| victims.insert(run.victim)));
        if place > 0 && total_bytes + bytes > room_bytes {
            return (&batches[..place], total_bytes);
        }
        total_bytes += bytes;
    }
    (batches, total_bytes)
}

/// Each sender's batches keep their order, so a batch is no more urgent than any before it, unless it overtakes.
/// The senders take turns, or one that has restarted would delay the others' alarms with all that it finds again.
fn largest_first<'a>(
    queues: Vec<Vec<&'a Arrival>>,
    overtaking: impl Iterator<Item = &'a Arrival>,
) -> Vec<&'a Arrival> {
    let mut ranked: Vec<_> =
        overtaking.map(|arrival| (0, arrival.priority.unwrap_or_default(), arrival)).collect();
    for queue in queues {
        let mut rank = Priority::HIGHEST;
        for (turn, arrival) in queue.into_iter().enumerate() {
            rank = rank.min(arrival.priority.unwrap_or(rank));
            ranked.push((turn, rank, arrival));
        }
    }
    ranked.sort_by_key(|&(turn, rank, _)| (turn, Reverse(rank)));
    ranked.into_iter().map(|(.., arrival)| arrival).collect()
}

/// One batch of each sender in turn, beginning with the sender that has waited longest.
fn in_turn<'a>(context: &Context, queues: Vec<Vec<&'a Arrival>>) -> Vec<&'a Arrival> {
    let mut ranked: Vec<_> = queues.into_iter().flat_map(|queue| queue.into_iter().enumerate()).collect();
    let heard_at = |sender| context.folds().senders().get(&sender).map(|state| state.heard_at);
    ranked.sort_by_cached_key(|(place, arrival)| (*place, heard_at(arrival.batch.id.sender)));
    ranked.into_iter().map(|(_, arrival)| arrival).collect()
}

/// The time nearest to the sender's stamp at which this copy can have left. None if a slow clock cannot be told from a
/// long delay: the sender's next copy will say, once it has had a receipt.
fn true_send_time(time: FoldTime, arrival: &Arrival) -> Option<UnixMs> {
    let SenderClock { sent_at, not_before, not_after } = arrival.batch.clock;
    let Some(latest) = time.latest else { return Some(sent_at) };
    let arrived_by = latest - time.mono.since(arrival.at);
    // If other servers have told the sender a later time, this one may have stood still without knowing it yet.
    let at_most = not_before.map_or(arrived_by, |told| told.max(arrived_by));
    // A stamp from the future says nothing, and the copy may have waited for this server. So the sender's receipts date it.
    let at_most =
        not_before.filter(|_| sent_at > at_most).map_or(at_most, |told| at_most.min(told + LEASE / 2));
    // After a wait that is longer than a fast clock's error, only the sender's round trips show that error.
    let at_most = not_after.filter(|&by| by + LEASE / 2 < sent_at).map_or(at_most, |by| at_most.min(by));
    let not_before = not_before.or((sent_at + LEASE >= arrived_by).then_some(sent_at))?;
    (not_before <= arrived_by + LEASE / 4).then(|| sent_at.max(not_before).min(at_most))
}

/// The date of a fold of these batches. A slow clock can hide in the width of the members' time, so the senders have a
/// say within that.
pub(super) fn date(context: &Context, batches: &[&Arrival]) -> UnixMs {
    let (time, last) = (context.time, context.folds().position().at);
    let sent_at =
        batches.iter().filter_map(|arrival| true_send_time(time, arrival)).max().unwrap_or_default();
    // While the members' clocks disagree, it takes two wrong clocks to date a fold in the future.
    let is_plausible = sent_at <= time.best.max(last + IDLE_HEARTBEAT + LEASE);
    match time.latest {
        Some(_) => last.max(time.best).max(sent_at),
        None if is_plausible => last.max(sent_at),
        None => last.max(time.best),
    }
}

/// The contents of the chosen batches, on the members' time.
#[derive(Default)]
pub(super) struct News {
    pub runs: BTreeMap<Victim, Vec<HeldRun>>,
    watches: BTreeMap<(Owner, CellId), Watches>,
}

impl News {
    pub(super) fn watches(&self) -> Vec<(Owner, Watch)> {
        self.watches.iter().flat_map(|(&(owner, _), all)| all.iter().map(move |it| (owner, it))).collect()
    }

    pub(super) fn add(&mut self, context: &Context, arrival: &Arrival, now: Position, senders: &mut Senders) {
        let (batch, time) = (&arrival.batch, context.time);
        let (stamp, truth) =
            (batch.clock.sent_at, true_send_time(time, arrival).unwrap_or(batch.clock.sent_at));
        let correct = |date: UnixMs| (date + truth.since(stamp) - stamp.since(truth)).min(now.at);
        let sender: Incarnation = batch.id.sender;

        let known = senders.get(sender).filter(|state| state.marks.round == batch.id.round);
        let mut marks =
            known.map_or(Marks { round: batch.id.round, ..Marks::default() }, |state| state.marks);
        if batch.id.number.checked_sub(1) == Some(marks.of(batch.id.lane)) {
            *marks.of_mut(batch.id.lane) = batch.id.number;
        }
        let current_at = correct(batch.heartbeat.current_at).max(known.unwrap_or_default().current_at);
        let is_behind = batch.heartbeat.current_at + LEASE / 4 < batch.heartbeat.at;
        // Uptime stands still between floods, so a doubt ends with the runs that it was about.
        let doubted_at = known
            .and_then(|state| state.doubted_at)
            .filter(|&at| now.uptime < at + HEARTBEAT && senders.had_active_run(sender));
        senders.put(
            sender,
            SenderState { marks, heard_at: now.uptime, current_at, is_behind, is_live: true, doubted_at },
        );

        let Owed { number, debts } = batch.heartbeat.owed.clone();
        let owed = Owed { number, debts: debts.redated(correct) };
        senders.put_debts(sender, HeldDebts { round: batch.id.round, owed });

        for watch in &batch.heartbeat.watched {
            let pieces = borne_out(context, watch.redated(correct));
            self.watches.entry((sender.owner, watch.cell)).or_default().extend(pieces);
        }
        let told_at = correct(batch.heartbeat.at);
        // While the time is unknown, nothing corrects a slow stamp, which would put the start too early.
        let told_by = if time.latest.is_some() { told_at } else { now.at };
        let started_at = told_by - Duration::from_millis(batch.heartbeat.uptime_ms.into());
        for run in &batch.runs {
            let mut run = run.clone();
            if run.id.by == sender {
                run.redate(correct);
            } else if run.id.by.owner == former_release() {
                // Its dates come from a ledger, and from no sender's clock.
                run.redate(|date| date.min(now.at));
            } else {
                // It is from an earlier boot, whose clock had another error. The outbox has corrected that, if it was
                // ever told the time. If not, a run from the future is put as late as it can have been.
                let newest = run.calm().map_or(run.last_seen_at, |calm| calm.until);
                let ahead = Some(newest.since(started_at)).filter(|&ahead| ahead > DATING_ERROR);
                run.redate(|date| (date - ahead.unwrap_or_default()).min(now.at));
                run.state = run.state.max(RunState::Unheard);
            }
            // A run was in its state when it was confirmed or last seen, whichever other flood's turn is overdue.
            let told_at =
                correct(batch.heartbeat.looked_at).max(run.confirmed_at).max(run.last_seen_at).min(told_at);
            let held = HeldRun { run, told_at, round: batch.id.round, admission: Admission::Refused };
            self.runs.entry(held.run.victim).or_default().push(held);
        }
    }
}
