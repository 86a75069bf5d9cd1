//! The fold: one pure function from a region's state and some batches of runs to the next entry of the log.
//!
//! 1. Runs on one victim and group that lie within 2 s are one leg. So are those parted by silence, if no owner heard
//!    calm between them.
//! 2. A leg finishes when every live owner has closed its runs, and calm was heard after the others. A cold owner neither
//!    holds nor ends a leg against a warm one. A leg with no owner ends after ten minutes, and any leg ends when its group
//!    or prefix is removed. A judge that has heard the whole group calm also speaks for the judges that are silent for a lease.
//! 3. A victim's legs within 2 s are one attack. It ends when all have finished, at the last of their dates.
//! 4. A victim inside a wider attack is an attack of its own, and adds nothing to that one.
//! 5. Late evidence that reaches an open attack is part of it, and its end restates its start and sizes. Inside an ended
//!    attack it changes nothing, and what reaches beyond that is another attack.
//! 6. The calm and the sizes of a far better informed owner stand in place of a poorer one's.
//! 7. A stale owner's run does not count where a current owner watched and saw no flood.
//! 8. No attack is recorded as over while a live owner owes time that touches it. No victim's attack waits to begin.
//! 9. When a flooded prefix changes hands, its attack ends, and the next customer's begins, unless that would undo an order.
//!
//! Work follows changes: a fold looks only at the victims that its batches name, and at those that asked to be looked at
//! by now. Folding a run twice changes nothing.

mod admission;
mod context;
mod continuation;
mod debts;
mod description;
mod haste;
mod informed;
mod intake;
mod layout;
mod leg;
mod lulls;
mod nesting;
mod profile;
mod review;
mod senders;
mod stale;
mod timeline;
mod verdict;
mod victims;
mod watches;

use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Lane, Period};
use floodwatch_model::time::{REVISION_TAKES, UnixMs};
use floodwatch_model::wire::runs::encoded_len;
use floodwatch_record::folded::{EndedAttack, EndedAttacks, Fold, Position, Victim};

pub use self::context::{Context, FoldTime, VERDICT_BYTES};
pub use self::haste::Haste;
use self::intake::News;
pub(crate) use self::leg::likely_last_sight;
pub use self::profile::{add_up, former_release};
use self::senders::{Senders, lapses_at};
use self::victims::Victims;
use crate::{Inbox, LIVE_FOR};

/// While a region holds any run, it has a fold this often. Heartbeats come sooner, unless every owner is dead.
const FOLD_EVERY: Duration = Duration::from_millis(2500);
/// So a longer time between two folds was an outage, and is no uptime.
const OUTAGE_AFTER: Duration = Duration::from_secs(3);
/// Proposers with right clocks differ by less than this. A fold that seems further in the future shows that the
/// members' clocks were set back.
const SET_BACK_BEYOND: Duration = Duration::from_secs(2);
/// The room for all that is not a victim's: the verdict's targets, and the senders that lapse.
const FIXED_BYTES: usize = 8 << 10;
/// The victims that are due have this part of the room, whatever batches wait.
const REVIEWS_PART: usize = 4;
/// About what the review of one victim stores.
const REVIEW_BYTES: usize = 128;

/// An ended attack is remembered for this long, and the newest are remembered anyway. An owner that was cut off for
/// longer may get a flood recorded twice, which is better than losing one.
const REMEMBER_FOR: Duration = Duration::from_secs(3600);
const MIN_REMEMBERED: usize = 1 << 15;
const MAX_REMEMBERED: usize = 1 << 19;

/// When [`fold`] will next have something to record, unless a batch comes first. It costs the same however much is open.
pub fn next_fold_at(context: &Context, inbox: &Inbox) -> Option<UnixMs> {
    let (folds, time) = (context.folds(), context.time);
    let has_batch = |lane| intake::foldable(context, inbox, lane).flatten().next().is_some();
    if has_batch(Lane::New) || has_batch(Lane::Changes) {
        return Some(time.best);
    }
    time.latest?;
    if is_set_back(context) || needs_first_verdict(context) || unlogged_revocations(context).next().is_some()
    {
        return Some(time.best);
    }
    let last = folds.position();
    let lapses = folds.senders().keys().filter_map(|&sender| lapses_at(folds, sender));
    let timers = lapses.chain(folds.reviews().next().map(|(at, _)| at));
    let wait = timers.map(|at| at.since(last.uptime)).fold(FOLD_EVERY, Duration::min);
    (!folds.victims().is_empty()).then_some(last.at + wait)
}

/// The region's next entry. None if there is nothing to record yet.
///
/// Epochs rise strictly, so call it at most once in a tick in which it has given a verdict.
pub fn fold(context: &Context, inbox: &Inbox) -> Option<Fold> {
    next_fold_at(context, inbox).filter(|&at| at <= context.time.best)?;
    let folds = context.folds();
    if is_set_back(context) {
        let set_back_ms = folds.position().at.since(context.time.best).as_millis() as u64;
        return Some(Fold { set_back_ms, ..empty(context, context.time.best) });
    }
    let room_bytes = context.room_bytes.saturating_sub(FIXED_BYTES);
    let handed = handed_over(context).take(1 + room_bytes / REVIEW_BYTES / REVIEWS_PART).collect::<Vec<_>>();
    // Each may have to be put off, which is stored too.
    let room_bytes = room_bytes.saturating_sub(handed.len() * REVIEW_BYTES);
    let due = |now: Position| folds.reviews().take_while(move |&(at, _)| at <= now.uptime);
    let (now, fitting) = (position(context, context.time.best), room_bytes / REVIEW_BYTES);
    let waiting = due(now).take(4 * fitting).map(|(at, _)| (REVIEW_BYTES, now.uptime.since(at)));
    let most_reviews = fitting.min(context.haste.for_the_rest(waiting) / REVIEW_BYTES);
    let reviews = due(now).take(most_reviews.min(fitting / REVIEWS_PART)).count();
    let batches = intake::choose(context, inbox, room_bytes - reviews * REVIEW_BYTES);

    let mut fold = empty(context, intake::date(context, &batches));
    let (mut news, mut senders) = (News::default(), Senders::new(folds, fold.position.uptime));
    for arrival in batches {
        news.add(context, arrival, fold.position, &mut senders);
    }
    senders.expire(fold.position, |owner| !context.is_roster_behind() && context.roster.has_lost(owner));
    news.runs.values().flatten().for_each(|held| senders.doubt_other_judges(&held.run, fold.position));
    for (_, victim) in due(fold.position).take(1 + most_reviews) {
        news.runs.entry(victim).or_default();
    }
    for victim in handed {
        news.runs.entry(victim).or_default();
    }
    fold.watches = news.watches();
    fold.revoked = unlogged_revocations(context).take(room_bytes / REVIEW_BYTES + 1).collect();
    fold.forgotten = forgettable(folds.ended(), fold.position.at);

    let mut victims =
        Victims::new(context, fold.position, senders, room_bytes.saturating_sub(encoded_len(&fold)));
    victims.review_all(news.runs);
    (fold.senders, fold.debts) = victims.senders.into_edits();
    fold.victims = victims.edits;
    if !victims.draft.is_empty() || needs_first_verdict(context) {
        let (record, ended) = victims.draft.finish(context, fold.position.at);
        (fold.verdict, fold.ended) = (Some(record), ended);
    }
    Some(fold)
}

/// No run tells of a new customer. So the attacks that began before every server had the last version are walked through
/// once a second. One that has asked for a review is left out, so each walk goes on where the last one stopped.
fn handed_over(context: &Context) -> impl Iterator<Item = Victim> {
    let folds = context.folds();
    let revised =
        context.ledger.revised().filter(|_| folds.position().at.0 / 1000 < context.time.best.0 / 1000);
    let before = revised.map(|it| Period { from: UnixMs(0), until: it.at + REVISION_TAKES + LIVE_FOR });
    before.into_iter().flat_map(|period| folds.begun_in(period)).filter(move |&victim| {
        context.state.key_of(victim).is_some_and(|key| context.is_to_hand_over(key))
            && folds.victims().get(&victim).is_some_and(|it| it.progress.review_at.is_none())
    })
}

fn position(context: &Context, at: UnixMs) -> Position {
    let last = context.folds().position();
    let passed = Some(at.since(last.at)).filter(|&passed| passed <= OUTAGE_AFTER);
    Position { number: last.number + 1, at, uptime: last.uptime + passed.unwrap_or_default() }
}

fn empty(context: &Context, at: UnixMs) -> Fold {
    Fold::empty(context.region.clone(), position(context, at))
}

fn is_set_back(context: &Context) -> bool {
    context.time.latest.is_some_and(|latest| latest + SET_BACK_BEYOND < context.folds().position().at)
}

fn needs_first_verdict(context: &Context) -> bool {
    context.is_calm && context.state.head().is_none()
}

fn unlogged_revocations(context: &Context) -> impl Iterator<Item = (VantageId, u64)> {
    let seen_here = context.roster.revoked(context.region).into_iter().flatten();
    let seen_here = seen_here.map(|(&vantage, &version)| (vantage, version));
    seen_here.filter(|&(vantage, version)| {
        context.folds().revocation(vantage).is_none_or(|(logged, _)| logged < version)
    })
}

/// At most about as many as one verdict can end, so that no fold is long.
fn forgettable(ended: &EndedAttacks, now: UnixMs) -> u32 {
    let count = ended.iter().len();
    let oldest = ended.iter().take(count.saturating_sub(MIN_REMEMBERED).min(VERDICT_BYTES / 64)).enumerate();
    let is_due = |&(place, attack): &(usize, &EndedAttack)| {
        count - place > MAX_REMEMBERED || attack.flooded.until + REMEMBER_FOR < now
    };
    oldest.take_while(is_due).count() as u32
}
