//! The sender's side: which excerpts there are, and when each is sent.

mod answers;
mod start;
mod taping;
mod writing;

use std::collections::BTreeSet;

use floodwatch_model::run::Handover;
use floodwatch_model::time::Mono;
use rustc_hash::FxHashMap;

use self::start::Start;
use self::taping::{Backlog, Recent};
use super::carriers;
use super::line::Line;
use super::loss::Loss;
use super::page::Question;
use super::pager::{Outgoing, Pager};
use super::rise::{Forwarded, Rise, WHOLE_AFTER_MS, next_multiple};
use super::services::Tour;
use super::tape::Recorder;
use super::thinning::Held;
use crate::chance::{Dice, Digest, Digester};
use crate::classes::ClassSet;
use crate::prefix::Prefix;
use crate::routers::{RouterIndex, Routers};
use crate::shard::Context;
use crate::shard::tap::{RETEST_MS, Tapped};
use crate::shards::Shards;
use crate::time::{LATEST_MS, LONG_AGO, LONGEST_WINDOW_MS, Ms, WINDOWS_MS, mono};
use crate::tracker::Tracker;

/// A key is forwarded for this long after its rise is over, so that its last samples are repeated too.
pub const TAIL_MS: Ms = WINDOWS_MS[2];
/// Rises end at multiples of this, when all are looked at.
pub const SWEEP_MS: Ms = 480;
/// Pages are written no more often than this, so that news shares them.
const ROUND_MS: Ms = 4;
/// A large collector's budget allows more pages than a judge can take. A round that has had more is followed by a pause.
const PAGES_PER_MS: usize = 2;
/// One round takes about this share of the pages in hand.
const ROUND_SHARE: usize = 4;
/// A key costs every judge an excerpt for each of its routers. With more than so many, the samples of a router whose
/// rate is steady are sent only this often.
const MANY_ROUTERS: usize = 128;
const STEADY_MS: Ms = 400;
/// Each round looks at every router, so an unhurried sender has fewer.
const UNHURRIED_ROUND_MS: Ms = 24;

/// Whether all samples of a wide key are sent as steady ones.
pub(super) fn is_unhurried(routers: &Routers) -> bool {
    routers.len() > MANY_ROUTERS && routers.has_many_liars()
}

pub struct Forwarder {
    rises: FxHashMap<Digest, Rise>,
    /// By router.
    lines: Vec<Line>,
    last_line: RouterIndex,
    questions: BTreeSet<Question>,
    /// The rises that last longer than the judges have been told.
    extended: BTreeSet<Digest>,
    start: Start,
    polled_at: Ms,
    next_round_at: Ms,
    next_sweep_at: Ms,
    progress_at: Ms,
    /// A collector that hears its whole cell tells of its routers' progress only until then.
    is_needed_until: Ms,
    live_until: Ms,
    news_at: Ms,
    /// When it first asked since any judge last answered.
    asked_at: Option<Ms>,
    /// Until then, a missing answer is no sign of loss.
    judges_busy_until: Ms,
    recorder: Recorder,
    tour: Tour,
    recent: Recent,
    backlog: Option<Backlog>,
    is_taping: bool,
    /// The end of the last backlog that was written, and of the pages that are kept whatever answer comes.
    written_until: Ms,
    taped_until: Ms,
    /// When it last told of its tapes.
    stock_at: Ms,
    loss: Loss,
    /// As of the last sweep, when few answers were on their way.
    is_lossy: bool,
    /// Where its serial numbers and its counts of missed time start. After a restart they then seem to have leapt, so no
    /// judge takes the time in between for heard.
    counts_from: u32,
    page_number: u32,
    dice: Dice,
}

impl Forwarder {
    pub fn new(seed: u64) -> Self {
        let counts_from = Digester { seed }.of(Prefix::default()) as u32;
        Self {
            rises: FxHashMap::default(),
            lines: Vec::new(),
            last_line: 0,
            questions: BTreeSet::new(),
            extended: BTreeSet::new(),
            start: Start::default(),
            polled_at: LONG_AGO,
            next_round_at: LONG_AGO,
            next_sweep_at: LONG_AGO,
            progress_at: LONG_AGO,
            is_needed_until: LONG_AGO,
            live_until: LONG_AGO,
            news_at: LONG_AGO,
            asked_at: None,
            judges_busy_until: LONG_AGO,
            recorder: Recorder::default(),
            tour: Tour::default(),
            recent: Recent::default(),
            backlog: None,
            is_taping: false,
            written_until: LONG_AGO,
            taped_until: LONG_AGO,
            stock_at: LONG_AGO,
            loss: Loss::default(),
            is_lossy: false,
            counts_from,
            page_number: counts_from,
            dice: Dice { state: seed },
        }
    }

    /// When a key last rose, or doubled. None while no key is forwarded. Link pages must tell of it.
    pub fn risen_at(&self) -> Option<Mono> {
        (self.polled_at < self.live_until).then(|| mono(self.news_at))
    }

    /// Whether its tracker needs a turn no more often than in a calm.
    pub fn can_wait(&self, tracker: &Tracker) -> bool {
        is_unhurried(tracker.routers()) && self.next_round_at > self.polled_at + ROUND_MS
    }

    /// A judge adopts the floods of a guard that reaches beyond this cell, and must then hear of its calm.
    pub fn on_handover(&mut self, tracker: &mut Tracker, handover: &Handover) {
        let (context, _) = tracker.shards();
        let listed = handover.victim.and_then(|victim| context.listings.listed(victim.into()));
        if listed.is_some_and(|listed| listed.forwarded_share.is_some()) {
            self.is_needed_until = context.now + LONGEST_WINDOW_MS;
        }
    }

    /// Call it after each poll of the tracker. It sends about `pages` at most, which must be stamped with `now`.
    pub fn poll(&mut self, now: Mono, tracker: &mut Tracker, pages: usize, send: impl FnMut(Outgoing)) {
        self.lines.resize_with(tracker.routers_mut(now).len(), Line::default);
        let (context, shards) = tracker.shards();
        let now = context.now;
        let is_unhurried = is_unhurried(context.routers);
        self.start.at.get_or_insert(now);
        let polled_at = std::mem::replace(&mut self.polled_at, now);
        if (0..now - TAIL_MS).contains(&polled_at) && self.backlog.is_none() {
            self.recorder.drop_unkept();
            self.backlog = Some(self.backlog_from(self.asked_at.unwrap_or(polled_at), now));
        }
        for tapped in Vec::from_iter(shards.all.iter_mut().flat_map(|shard| shard.tapped.drain(..))) {
            match tapped {
                Tapped::Risen { key, classes } => self.on_risen(context, shards, key, classes),
                Tapped::Sample { key, entry, is_late, flood } => {
                    let held = Held { entry, is_late, since: now, merged: 1.0, flood };
                    self.backlog.iter_mut().for_each(|backlog| backlog.add(key, held));
                    // An older one may have been sent for an earlier rise.
                    if entry.at > context.routers[entry.router].learnable_until {
                        self.on_sample(key, held, is_unhurried);
                    }
                }
            }
        }
        self.write_stall(context, shards);
        if now >= self.next_sweep_at {
            self.next_sweep_at = next_multiple(now, SWEEP_MS);
            self.sweep(context, shards);
            self.write_tape(context, shards);
        }
        if now >= self.next_round_at && pages > 0 {
            let mut pager = Pager::new(now, self.page_number, send);
            self.write_extensions(now, shards, pages, &mut pager);
            self.write_excerpts(context, shards, pages, &mut pager);
            while pager.sent < pages
                && let Some(question) = self.questions.pop_first()
            {
                pager.push(&carriers::reply(context, shards, question), false, false);
            }
            self.write_progress(context, shards, &mut pager);
            self.recorder.send(now, pages.div_ceil(ROUND_SHARE), &mut pager);
            if pager.finish() > 0 || is_unhurried {
                let round_ms = if is_unhurried { UNHURRIED_ROUND_MS } else { ROUND_MS };
                self.next_round_at = now + round_ms.max((pager.sent / PAGES_PER_MS) as Ms);
            }
            self.page_number = pager.number;
            self.asked_at = self.asked_at.or((pager.asked > 0).then_some(now));
            (0..pager.asked).for_each(|_| self.loss.on_asked());
        }
    }

    fn on_risen(
        &mut self,
        Context { now, routers, .. }: Context,
        shards: &Shards,
        key: Digest,
        classes: ClassSet,
    ) {
        let Some(risen) = shards.key(key) else { return };
        let rise = self.rises.entry(key).or_insert_with(Rise::over);
        if now >= rise.live_until {
            rise.begin_anew(now, risen.is_warm(routers));
        } else {
            self.extended.insert(key);
        }
        rise.is_warm |= risen.is_warm(routers);
        rise.live_until = rise.live_until.max(next_multiple(now + RETEST_MS + TAIL_MS, SWEEP_MS));
        self.live_until = self.live_until.max(rise.live_until);
        if rise.classes | classes == rise.classes {
            return;
        }
        rise.classes |= classes;
        rise.earlier_tape_bytes = self.recorder.written_bytes();
        (self.news_at, rise.news_at) = (now, now);
        // A router that has lost its usual traffic counts too, or a failover would look like a rise.
        for row in risen.baselines.rows.iter().filter(|row| classes.has(row.class)) {
            rise.routers.entry(row.router).or_default();
        }
        for (&router, _) in rise.routers.iter().filter(|(_, it)| it.sent_whole_at == LONG_AGO) {
            self.lines[usize::from(router)].add_unsent(key, now);
            self.lines[usize::from(router)].hasten(key, 0.0);
        }
        // The baselines that were sent say too little of the new class.
        for forwarded in rise.routers.values_mut() {
            forwarded.sent_whole_at = forwarded.sent_whole_at.min(now - WHOLE_AFTER_MS);
        }
    }

    fn on_sample(&mut self, key: Digest, held: Held, is_unhurried: bool) {
        let Some(rise) = self.rises.get_mut(&key) else { return };
        let (now, has_risen) = (held.since, rise.classes.has(held.entry.class));
        self.recent.add(key, held);
        let is_wide = rise.routers.len() > MANY_ROUTERS;
        let Forwarded { draft, untaped, .. } = rise.routers.entry(held.entry.router).or_default();
        untaped.iter_mut().for_each(|(_, draft)| draft.add(held, has_risen, &mut self.dice));
        draft.add(held, has_risen, &mut self.dice);
        if now >= rise.live_until {
            return;
        }
        let line = &mut self.lines[usize::from(held.entry.router)];
        if is_wide && (is_unhurried || draft.is_steady_for(STEADY_MS, &held)) {
            // Routers take turns, so that no new flood finds all of them in its way.
            let phase_ms = Ms::from(held.entry.router);
            line.add_steady(key, now, next_multiple(now + phase_ms, STEADY_MS) - phase_ms);
        } else {
            line.add_unsent(key, now);
            if draft.has_news(now < rise.flooded_until) {
                line.hasten(key, draft.unsent_packets);
                // A guard needs only a few of them.
                if is_unhurried {
                    self.next_round_at = self.next_round_at.min(now + ROUND_MS);
                }
            }
        }
        rise.packets += if has_risen { held.entry.weight } else { 0.0 };
        if rise.packets > 2.0 * rise.most_packets {
            (rise.most_packets, rise.news_at, self.news_at) = (rise.packets, now, now);
        }
    }

    fn sweep(&mut self, Context { now, routers, .. }: Context, shards: &mut Shards) {
        self.is_lossy = self.loss.is_heavy();
        self.rises.retain(|&key, rise| {
            rise.packets = 0.0;
            let is_key_warm = shards.key(key).is_some_and(|key| key.is_warm(routers));
            let has_turned = std::mem::replace(&mut rise.was_key_warm, is_key_warm) != is_key_warm;
            let is_blind = now >= self.judges_busy_until && (self.is_lossy || rise.has_asked_in_vain(now));
            for (&router, forwarded) in &mut rise.routers {
                let line = &mut self.lines[usize::from(router)];
                if now >= rise.live_until {
                    line.leave(key);
                } else if has_turned || is_blind || now >= forwarded.sent_whole_at + WHOLE_AFTER_MS {
                    forwarded.sent_whole_at = forwarded.sent_whole_at.min(now - WHOLE_AFTER_MS);
                    line.repeat_at(key, now);
                }
            }
            let is_in_log = |(&router, it): (&RouterIndex, &Forwarded)| {
                it.draft.sent_at > routers[router].learnable_until.max(now - LATEST_MS - LONGEST_WINDOW_MS)
            };
            let is_kept = now < rise.live_until || rise.routers.iter().any(is_in_log);
            if !is_kept {
                shards.key_mut(key).into_iter().for_each(|key| key.is_forwarded = false);
            }
            is_kept
        });
    }
}
