//! The sender's side: which excerpts there are, and when each is sent.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use floodwatch_model::run::Handover;
use floodwatch_model::time::Mono;
use rustc_hash::FxHashMap;

use super::carriers;
use super::excerpt::baseline_of;
use super::line::{Line, Turn};
use super::loss::Loss;
use super::page::{Amount, Excerpt, Item, Judgment, Progress, Question, WeighedPage};
use super::pager::{Outgoing, Pager};
use super::rise::{
    ANSWER_LASTS_MS, ASK_MS, Forwarded, REPEAT_MS, Rise, UNANSWERED_REPEAT_MS, next_blind_repeat_at,
    next_multiple,
};
use super::round::Round;
use super::thinning::Held;
use crate::chance::{Dice, Digest, Digester};
use crate::classes::ClassSet;
use crate::flood::selector::Selector;
use crate::prefix::Prefix;
use crate::routers::RouterIndex;
use crate::shard::tap::{RETEST_MS, Tapped};
use crate::shard::{Context, Shard};
use crate::shards::Shards;
use crate::time::{LATEST_MS, LONG_AGO, LONGEST_WINDOW_MS, Ms, WINDOWS_MS, mono};
use crate::tracker::Tracker;

/// A key is forwarded for this long after its rise is over, so that its last samples are repeated too.
pub const TAIL_MS: Ms = WINDOWS_MS[2];
/// Rises end at multiples of this, when all are looked at.
const SWEEP_MS: Ms = 480;
/// Pages are written no more often than this, so that news shares them.
const ROUND_MS: Ms = 4;
/// An excerpt goes whole after this long, so that its baseline stays fresh and no judge forgets it.
const WHOLE_AFTER_MS: Ms = LONGEST_WINDOW_MS - TAIL_MS;
/// How often the routers' progress is sent while no key has risen.
const QUIET_REPEAT_MS: Ms = 960;
/// The progress of so few routers goes with every round.
const FEW_ROUTERS: usize = 16;
/// An excerpt has at least so many samples, however many wait for the budget.
const FEWEST_SAMPLES: usize = 6;
const SAMPLES_PER_PAGE: usize = 72;
/// One round takes about this share of the pages in hand.
const ROUND_SHARE: usize = 4;

pub struct Forwarder {
    rises: FxHashMap<Digest, Rise>,
    /// By router.
    lines: Vec<Line>,
    last_line: RouterIndex,
    questions: BTreeSet<Question>,
    /// The rises that last longer than the judges have been told.
    extended: BTreeSet<Digest>,
    polled_at: Ms,
    next_round_at: Ms,
    next_sweep_at: Ms,
    progress_at: Ms,
    /// A collector that hears its whole cell tells of its routers' progress only until then.
    is_needed_until: Ms,
    live_until: Ms,
    news_at: Ms,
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
            polled_at: LONG_AGO,
            next_round_at: LONG_AGO,
            next_sweep_at: LONG_AGO,
            progress_at: LONG_AGO,
            is_needed_until: LONG_AGO,
            live_until: LONG_AGO,
            news_at: LONG_AGO,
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
        self.polled_at = now;
        for tapped in Vec::from_iter(shards.all.iter_mut().flat_map(|shard| shard.tapped.drain(..))) {
            match tapped {
                Tapped::Risen { key, classes } => self.on_risen(context, shards, key, classes),
                Tapped::Sample { key, entry, is_late, flood } => {
                    self.on_sample(key, Held { entry, is_late, since: now, merged: 1.0, flood })
                }
            }
        }
        if now >= self.next_sweep_at {
            self.next_sweep_at = next_multiple(now, SWEEP_MS);
            self.sweep(context, shards);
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
            self.write_progress(context, &mut pager);
            if pager.finish() > 0 {
                self.next_round_at = now + ROUND_MS;
            }
            self.page_number = pager.number;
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
        // The baselines that were sent say too little of the new class.
        for forwarded in rise.routers.values_mut() {
            forwarded.sent_whole_at = forwarded.sent_whole_at.min(now - WHOLE_AFTER_MS);
        }
        self.news_at = now;
        // A router that has lost its usual traffic counts too, or a failover would look like a rise.
        for row in risen.baselines.rows.iter().filter(|row| classes.has(row.class)) {
            rise.routers.entry(row.router).or_default();
        }
        for (&router, _) in rise.routers.iter().filter(|(_, it)| it.sent_whole_at == LONG_AGO) {
            self.lines[usize::from(router)].add_unsent(key, now);
            self.lines[usize::from(router)].hasten(key, 0.0);
        }
    }

    fn on_sample(&mut self, key: Digest, held: Held) {
        let Some(rise) = self.rises.get_mut(&key) else { return };
        let (now, has_risen) = (held.since, rise.classes.has(held.entry.class));
        let draft = &mut rise.routers.entry(held.entry.router).or_default().draft;
        draft.add(held, has_risen, &mut self.dice);
        if now >= rise.live_until {
            return;
        }
        let line = &mut self.lines[usize::from(held.entry.router)];
        line.add_unsent(key, now);
        if draft.has_news(now < rise.flooded_until) {
            line.hasten(key, draft.unsent_packets);
        }
        rise.packets += if has_risen { held.entry.weight } else { 0.0 };
        if rise.packets > 2.0 * rise.most_packets {
            (rise.most_packets, self.news_at) = (rise.packets, now);
        }
    }

    fn sweep(&mut self, Context { now, routers, .. }: Context, shards: &mut Shards) {
        self.is_lossy = self.loss.is_heavy();
        self.rises.retain(|&key, rise| {
            rise.packets = 0.0;
            let is_key_warm = shards.key(key).is_some_and(|key| key.is_warm(routers));
            let has_turned = std::mem::replace(&mut rise.was_key_warm, is_key_warm) != is_key_warm;
            let is_blind = self.is_lossy || rise.has_asked_in_vain(now);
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

    /// They go with the routers' progress.
    fn write_extensions(
        &mut self,
        now: Ms,
        shards: &Shards,
        pages: usize,
        pager: &mut Pager<impl FnMut(Outgoing)>,
    ) {
        while now >= next_multiple(self.progress_at, REPEAT_MS)
            && pager.sent < pages
            && let Some(digest) = self.extended.pop_first()
        {
            if let Some((rise, key)) = self.rises.get(&digest).zip(shards.key(digest)) {
                let (key, lasts_ms) = (key.prefix.into(), (rise.live_until - now).max(0) as u16);
                pager.push(&Item::Extension { key, lasts_ms }, false, false);
            }
        }
    }

    fn write_excerpts(
        &mut self,
        context: Context,
        shards: &mut Shards,
        pages: usize,
        pager: &mut Pager<impl FnMut(Outgoing)>,
    ) {
        if self.rises.is_empty() {
            return;
        }
        let room = pages * SAMPLES_PER_PAGE;
        let mut round = Round::new(context.now, &self.lines, self.last_line, room / FEWEST_SAMPLES);
        let samples_each =
            ((room / ROUND_SHARE).max(SAMPLES_PER_PAGE) / round.ready.max(1)).max(FEWEST_SAMPLES);
        while pager.sent < pages
            && let Some((router, turn)) = round.next(&mut self.lines, &mut self.last_line)
        {
            match self.excerpt(context, shards, &turn, router, samples_each) {
                Some((excerpt, asks)) => pager.push(&Item::Excerpt(excerpt), turn.is_news, asks),
                None => self.lines[usize::from(router)].leave(turn.key),
            }
        }
    }

    /// Words an excerpt, unless its rise is over. Says whether it asks for an answer.
    fn excerpt(
        &mut self,
        Context { now, routers, .. }: Context,
        shards: &mut Shards,
        &Turn { key: digest, is_news, is_repeat, is_lacked }: &Turn,
        index: RouterIndex,
        most_samples: usize,
    ) -> Option<(Excerpt, bool)> {
        let router = &routers[index];
        let rise = self.rises.get_mut(&digest).filter(|it| now < it.live_until && router.is_in_service())?;
        let (key, sharing) = (shards.key_mut(digest)?, rise.routers.len());
        let line = &mut self.lines[usize::from(index)];
        // Only a judge can say that a rise is no flood. A cold key must learn all the same.
        if rise.has_asked_in_vain(now) && rise.is_warm && key.is_warm(routers) {
            key.distrust(index, now);
        }
        let forwarded = rise.routers.get(&index)?;
        let (asks, is_blind) = (now >= forwarded.answered_at + ASK_MS, self.is_lossy || !rise.is_heard(now));
        let is_behind = line.behind_since(now).is_some();
        // A slow answer may be the first sign of loss, and what may yet name a flood must not wait for more.
        let is_whole = is_blind
            || is_news
                && now >= rise.flooded_until
                && rise.asked_at.is_some_and(|at| now >= at + 2 * REPEAT_MS)
            || is_lacked && (is_repeat || now < rise.flooded_until || !is_behind)
            || now >= forwarded.sent_whole_at + WHOLE_AFTER_MS;
        if forwarded.draft.unsent_packets > 0.0 {
            rise.evidence_at = now;
        }
        (rise.asker, rise.asked_at) = (
            rise.asker.filter(|&it| routers[it].is_in_service()).or(Some(index)),
            rise.asked_at.or(asks.then_some(now)),
        );
        // A judge needs all of a sender's excerpts from after its latest news. Those of a few routers share their pages.
        let news_at = if routers.len() <= FEW_ROUTERS { self.news_at } else { rise.since };
        let repeat_at =
            if is_blind { next_blind_repeat_at(now, news_at) } else { rise.next_question_at(now, index) };

        let forwarded = rise.routers.get_mut(&index)?;
        let fresh =
            forwarded.draft.thin_for_sending(now, key.prefix, most_samples, self.is_lossy, &mut self.dice);
        if is_whole {
            forwarded.sent_whole_at = now;
        }
        let excerpt = Excerpt {
            vantage: router.vantage,
            serial: line.on_sent(now, digest, is_whole, repeat_at).wrapping_add(self.counts_from as u16),
            key: key.prefix.into(),
            risen: rise.classes,
            lasts_ms: (rise.live_until - now) as u16,
            router_weight: Amount::of(router.weight),
            router_load: Amount::of(router.load(now)),
            is_slow: router.is_slow,
            lacks_flags: router.lacks_flags,
            baseline: is_whole.then(|| baseline_of(key, index, routers, sharing, rise.classes)),
            samples: forwarded.draft.latest(now, key.prefix, if is_whole { usize::MAX } else { fresh }),
        };
        Some((excerpt, asks))
    }

    fn write_progress(&mut self, context: Context, pager: &mut Pager<impl FnMut(Outgoing)>) {
        let Context { now, routers, listings, .. } = context;
        // A judge whose answers were lost may still need calm time, to end a flood that is no longer forwarded.
        let is_recent = now < self.live_until + LONGEST_WINDOW_MS;
        let repeat_ms = match is_recent {
            true if self.news_at > self.progress_at => UNANSWERED_REPEAT_MS,
            true if !self.is_lossy => REPEAT_MS,
            true => UNANSWERED_REPEAT_MS,
            false => QUIET_REPEAT_MS,
        };
        let is_needed = !listings.duty.names_floods() || is_recent || now < self.is_needed_until;
        let rides_along = routers.len() <= FEW_ROUTERS && pager.has_begun_a_page();
        if !is_needed || !rides_along && now < next_multiple(self.progress_at, repeat_ms) {
            return;
        }
        self.progress_at = now;
        for (index, router) in routers.iter() {
            let Ok(lag_ms) = (now - router.coverage.complete_until()).max(0).try_into() else { continue };
            let line = &self.lines[usize::from(index)];
            let progress = Progress {
                vantage: router.vantage,
                excerpts: line.announced() as u32,
                serial: line.serial.wrapping_add(self.counts_from as u16),
                unsent_ms: line.unsent_since().map_or(0, |since| (now - since) as u32),
                lag_ms,
                missed_ms: self.counts_from.wrapping_add(router.coverage.missed_ms() as u32),
                longest_hole_ms: router.coverage.longest_hole_ms as u32,
                inactive_timeout_ms: router.coverage.inactive_timeout_ms as u32,
                unread_age_ms: (router.coverage.is_impaired(now))
                    .then(|| (now - router.coverage.unread.end).max(0) as u32),
                is_warm: router.is_warm(),
            };
            pager.push(&Item::Progress(progress), false, false);
        }
    }

    pub fn on_answer(&mut self, tracker: &mut Tracker, answer: &WeighedPage) {
        let (context, shards) = tracker.shards();
        let now = context.now;
        self.loss.on_answered();
        self.questions.extend(&answer.questions);
        let written_at = now - Ms::from((now as u32).wrapping_sub(answer.written_at));
        for router in answer.lacking.iter().filter_map(|&vantage| context.routers.index_of(vantage)) {
            let line = self.lines.get_mut(usize::from(router));
            line.into_iter().for_each(|line| line.on_lacked(written_at, next_multiple(now, REPEAT_MS)));
        }
        for flood in &answer.floods {
            let selector = Selector { victim: flood.victim.into(), classes: flood.classes, mark: flood.mark };
            let shard = shards.of_mut(selector.victim);
            if shard.keep_from_learning(context, selector) && !selector.victim.is_host() {
                self.withdraw_hosts(now, shard, &selector);
            }
        }
        for weighed in &answer.excerpts {
            let key = shards.digester.of(weighed.key.into());
            let Some((rise, router)) =
                self.rises.get_mut(&key).zip(context.routers.index_of(weighed.vantage))
            else {
                continue;
            };
            let live_until = rise.live_until;
            match (weighed.judgment, shards.key_mut(key)) {
                (Judgment::Flooded, _) if now < rise.live_until => {
                    rise.flooded_until = now + ANSWER_LASTS_MS;
                    rise.live_until = rise.live_until.max(next_multiple(rise.flooded_until, SWEEP_MS));
                    self.live_until = self.live_until.max(rise.live_until);
                    self.extended.extend((rise.live_until > live_until).then_some(key));
                }
                (Judgment::Unconfirmed, Some(key)) => key.distrust(router, now),
                _ => {}
            }
            rise.routers.entry(router).and_modify(|forwarded| forwarded.answered_at = now);
            self.on_heard(now, key);
        }
    }

    /// Ends the rises that may only be parts of a carpet.
    fn withdraw_hosts(&mut self, now: Ms, shard: &mut Shard, carpet: &Selector) {
        let is_part =
            |rise: &Rise| rise.classes | carpet.classes == carpet.classes && now >= rise.flooded_until;
        for key in shard.forwarded_hosts_in(carpet.victim) {
            if let Entry::Occupied(rise) = self.rises.entry(key)
                && is_part(rise.get())
            {
                rise.remove().routers.keys().for_each(|&router| self.lines[usize::from(router)].leave(key));
                shard.leave_to_carpet(key, carpet);
            }
        }
    }

    /// Stops the repeats that were only for fear of loss.
    fn on_heard(&mut self, now: Ms, key: Digest) {
        let Some(rise) = self.rises.get_mut(&key).filter(|rise| now < rise.live_until) else { return };
        let was_heard = rise.is_heard(now);
        (rise.answered_at, rise.asked_at) = (now, None);
        let routers = rise.asker.filter(|_| was_heard).map_or(0..=RouterIndex::MAX, |asker| asker..=asker);
        for (&router, _) in rise.routers.range(routers).filter(|_| !self.is_lossy) {
            self.lines[usize::from(router)].repeat_at(key, rise.next_question_at(now, router));
        }
    }
}
