//! The sender's side: which excerpts there are, and when each is sent.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::run::Handover;
use floodwatch_model::time::Mono;
use floodwatch_model::wire::MAX_BODY;
use rustc_hash::FxHashMap;

use super::carriers;
use super::excerpt::{Draft, baseline_of};
use super::line::Line;
use super::loss::Loss;
use super::page::{Amount, Excerpt, Item, Judgment, Progress, Question, SamplesPage, WeighedPage};
use super::thinning::Held;
use crate::chance::{Dice, Digest, Digester};
use crate::classes::ClassSet;
use crate::flood::selector::Selector;
use crate::prefix::Prefix;
use crate::routers::RouterIndex;
use crate::shard::tap::{RETEST_MS, Tapped};
use crate::shard::{Context, Shard};
use crate::time::{LATEST_MS, LONG_AGO, LONGEST_WINDOW_MS, Ms, WINDOWS_MS, mono};
use crate::tracker::Tracker;

/// A key is forwarded for this long after its rise is over, so that its last samples are repeated too.
pub const TAIL_MS: Ms = WINDOWS_MS[2];
/// Rises end at multiples of this, when all are looked at.
const SWEEP_MS: Ms = 480;
/// Pages are written no more often than this, so that news shares them.
const ROUND_MS: Ms = 4;
/// How often an excerpt with no news is repeated: while no judge has answered its first pages, while pages are being
/// lost, and otherwise. With 95% lost, one of the first 50 repeats reaches one of three judges 9,995 times in 10,000.
const FIRST_REPEAT_MS: Ms = 8;
const FIRST_REPEATS: Ms = 50;
const UNANSWERED_REPEAT_MS: Ms = 24;
const REPEAT_MS: Ms = 120;
/// How often the routers' progress is sent while no key has risen.
const QUIET_REPEAT_MS: Ms = 960;
/// The progress of so few routers goes with every round.
const FEW_ROUTERS: usize = 16;
/// How often an excerpt asks for an answer, and for how long that counts.
const ASK_MS: Ms = 500;
const ANSWER_LASTS_MS: Ms = 2000;
/// An excerpt has at least so many samples, however many wait for the budget.
const FEWEST_SAMPLES: usize = 6;
const SAMPLES_PER_PAGE: usize = 72;
/// One round takes about this share of the pages in hand.
const ROUND_SHARE: usize = 4;

/// The body of a datagram for each of the cell's judges.
pub struct Outgoing<'a> {
    pub body: &'a [u8],
    pub is_urgent: bool,
    pub asks_for_answer: bool,
}

pub struct Forwarder {
    rises: FxHashMap<Digest, Rise>,
    /// By router. Routers take turns, so a liar's decoys crowd out only its own excerpts.
    lines: Vec<Line>,
    next_line: usize,
    questions: BTreeSet<Question>,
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
    /// Where its counts of missed time start. After a restart they then seem to have leapt, so no judge takes the
    /// time in between for heard.
    missed_from_ms: u32,
    dice: Dice,
}

/// A key that has risen. It is kept until its samples have left the key's log, or they would be forwarded again.
struct Rise {
    classes: ClassSet,
    since: Ms,
    live_until: Ms,
    flooded_until: Ms,
    /// Whether it has risen above a baseline. With none, every busy key has risen.
    is_warm: bool,
    /// The packets of its risen classes since the last sweep, and how many those were when it last made news.
    packets: f32,
    most_packets: f32,
    routers: BTreeMap<RouterIndex, Forwarded>,
}

impl Rise {
    fn over() -> Self {
        Self {
            classes: ClassSet::default(),
            since: LONG_AGO,
            live_until: LONG_AGO,
            flooded_until: LONG_AGO,
            is_warm: false,
            packets: 0.0,
            most_packets: 0.0,
            routers: BTreeMap::new(),
        }
    }
}

struct Forwarded {
    draft: Draft,
    answered_at: Ms,
}

impl Default for Forwarded {
    fn default() -> Self {
        Self { draft: Draft::default(), answered_at: LONG_AGO }
    }
}

impl Forwarder {
    pub fn new(seed: u64) -> Self {
        Self {
            rises: FxHashMap::default(),
            lines: Vec::new(),
            next_line: 0,
            questions: BTreeSet::new(),
            polled_at: LONG_AGO,
            next_round_at: LONG_AGO,
            next_sweep_at: LONG_AGO,
            progress_at: LONG_AGO,
            is_needed_until: LONG_AGO,
            live_until: LONG_AGO,
            news_at: LONG_AGO,
            loss: Loss::default(),
            is_lossy: false,
            missed_from_ms: Digester { seed }.of(Prefix::default()) as u32,
            dice: Dice { state: seed },
        }
    }

    /// When a key last rose, or doubled. None while no key is forwarded. Link pages must tell of it.
    pub fn risen_at(&self) -> Option<Mono> {
        (self.polled_at < self.live_until).then(|| mono(self.news_at))
    }

    /// A judge adopts the floods of a guard that reaches beyond this cell, and must then hear of its calm.
    pub fn on_handover(&mut self, tracker: &mut Tracker, handover: &Handover) {
        let (context, _) = tracker.parts();
        let listed = handover.victim.and_then(|victim| context.listings.listed(victim.into()));
        if listed.is_some_and(|listed| listed.forwarded_share.is_some()) {
            self.is_needed_until = context.now + LONGEST_WINDOW_MS;
        }
    }

    /// Call it after each poll of the tracker. It sends about `pages` at most, which must be stamped with `now`.
    pub fn poll(&mut self, now: Mono, tracker: &mut Tracker, pages: usize, send: impl FnMut(Outgoing)) {
        self.lines.resize_with(tracker.routers_mut(now).len(), Line::default);
        let (context, shard) = tracker.parts();
        let now = context.now;
        self.polled_at = now;
        for tapped in std::mem::take(&mut shard.tapped) {
            match tapped {
                Tapped::Risen { key, classes } => self.on_risen(context, shard, key, classes),
                Tapped::Sample { key, entry, is_late, flood } => {
                    self.on_sample(key, Held { entry, is_late, since: now, merged: 1.0, flood })
                }
            }
        }
        if now >= self.next_sweep_at {
            self.next_sweep_at = next_multiple(now, SWEEP_MS);
            self.sweep(context, shard);
        }
        if now >= self.next_round_at && pages > 0 {
            let mut pager = Pager::new(now, send);
            self.write_excerpts(context, shard, pages, &mut pager);
            while pager.sent < pages
                && let Some(question) = self.questions.pop_first()
            {
                pager.push(&carriers::reply(context, shard, question), false, false);
            }
            self.write_progress(context, &mut pager);
            if pager.finish() > 0 {
                self.next_round_at = now + ROUND_MS;
            }
            (0..pager.asked).for_each(|_| self.loss.on_asked());
        }
    }

    fn on_risen(
        &mut self,
        Context { now, routers, .. }: Context,
        shard: &Shard,
        key: Digest,
        classes: ClassSet,
    ) {
        let Some(id) = shard.keys.find_digest(key) else { return };
        let rise = self.rises.entry(key).or_insert_with(Rise::over);
        if now >= rise.live_until {
            *rise = Rise { since: now, routers: std::mem::take(&mut rise.routers), ..Rise::over() };
        }
        rise.is_warm |= shard.keys[id].is_warm(routers);
        rise.live_until = rise.live_until.max(next_multiple(now + RETEST_MS + TAIL_MS, SWEEP_MS));
        self.live_until = self.live_until.max(rise.live_until);
        if rise.classes | classes == rise.classes {
            return;
        }
        rise.classes |= classes;
        self.news_at = now;
        // A router that has lost its usual traffic counts too, or a failover would look like a rise.
        for row in shard.keys[id].baselines.rows.iter().filter(|row| classes.has(row.class)) {
            rise.routers.entry(row.router).or_default();
        }
        rise.routers.keys().for_each(|&router| self.lines[usize::from(router)].join(key, now));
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
        line.join(key, now);
        if draft.has_news(now < rise.flooded_until) {
            line.hasten(key, draft.unsent_packets);
        }
        rise.packets += if has_risen { held.entry.weight } else { 0.0 };
        if rise.packets > 2.0 * rise.most_packets {
            (rise.most_packets, self.news_at) = (rise.packets, now);
        }
    }

    fn sweep(&mut self, Context { now, routers, .. }: Context, shard: &mut Shard) {
        self.is_lossy = self.loss.is_heavy();
        self.rises.retain(|&key, rise| {
            rise.packets = 0.0;
            for &router in rise.routers.keys().filter(|_| now >= rise.live_until) {
                self.lines[usize::from(router)].leave(key);
            }
            let is_in_log = |(&router, it): (&RouterIndex, &Forwarded)| {
                it.draft.sent_at > routers[router].learnable_until.max(now - LATEST_MS - LONGEST_WINDOW_MS)
            };
            let is_kept = now < rise.live_until || rise.routers.iter().any(is_in_log);
            if !is_kept {
                shard.stop_tapping(key);
            }
            is_kept
        });
    }

    fn write_excerpts(
        &mut self,
        context: Context,
        shard: &mut Shard,
        pages: usize,
        pager: &mut Pager<impl FnMut(Outgoing)>,
    ) {
        if self.rises.is_empty() {
            return;
        }
        let room = pages * SAMPLES_PER_PAGE;
        let ready: usize = self.lines.iter().map(|line| line.ready(context.now, room / FEWEST_SAMPLES)).sum();
        let samples_each = ((room / ROUND_SHARE).max(SAMPLES_PER_PAGE) / ready.max(1)).max(FEWEST_SAMPLES);
        let mut idle_lines = 0;
        while idle_lines < self.lines.len() && pager.sent < pages {
            self.next_line = (self.next_line + 1) % self.lines.len();
            let Some((key, is_news)) = self.lines[self.next_line].take(context.now) else {
                idle_lines += 1;
                continue;
            };
            idle_lines = 0;
            let router = self.next_line as RouterIndex;
            if let Some((excerpt, asks)) = self.excerpt(context, shard, key, router, samples_each) {
                pager.push(&Item::Excerpt(excerpt), is_news, asks);
            }
        }
    }

    /// Words an excerpt and puts it back in its line, unless its rise is over. Says whether it asks for an answer.
    fn excerpt(
        &mut self,
        Context { now, routers, .. }: Context,
        shard: &mut Shard,
        digest: Digest,
        index: RouterIndex,
        most_samples: usize,
    ) -> Option<(Excerpt, bool)> {
        let router = &routers[index];
        let rise = self.rises.get_mut(&digest).filter(|it| now < it.live_until && router.is_in_service())?;
        let (id, sharing) = (shard.keys.find_digest(digest)?, rise.routers.len());
        let (key, forwarded) = (&mut shard.keys[id], rise.routers.get_mut(&index)?);
        let unanswered_ms = now - forwarded.answered_at;
        // A judge needs all of a sender's excerpts from after its latest news. Those of a few routers share their pages.
        let news_at = if routers.len() <= FEW_ROUTERS { self.news_at } else { rise.since };
        let repeat_ms = match now - news_at {
            _ if unanswered_ms < ANSWER_LASTS_MS && !self.is_lossy => REPEAT_MS,
            age_ms if age_ms < FIRST_REPEATS * FIRST_REPEAT_MS => FIRST_REPEAT_MS,
            _ => UNANSWERED_REPEAT_MS,
        };
        self.lines[usize::from(index)].join(digest, next_multiple(now, repeat_ms));
        // Only a judge can say that a rise is no flood. A cold key must learn all the same.
        if unanswered_ms.min(now - rise.since) >= ANSWER_LASTS_MS && rise.is_warm && key.is_warm(routers) {
            key.distrust(index, now);
        }
        let excerpt = Excerpt {
            vantage: router.vantage,
            key: key.prefix.into(),
            risen: rise.classes,
            lasts_ms: (rise.live_until - now) as u16,
            router_weight: Amount::of(router.weight),
            router_load: Amount::of(router.load(now)),
            is_slow: router.is_slow,
            lacks_flags: router.lacks_flags,
            baseline: baseline_of(key, index, routers, sharing, rise.classes),
            samples: forwarded.draft.take_samples(
                now,
                key.prefix,
                most_samples,
                self.is_lossy,
                &mut self.dice,
            ),
        };
        Some((excerpt, unanswered_ms >= ASK_MS))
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
        let rides_along = routers.len() <= FEW_ROUTERS && !pager.body.is_empty();
        if !is_needed || !rides_along && now < next_multiple(self.progress_at, repeat_ms) {
            return;
        }
        self.progress_at = now;
        for (index, router) in routers.iter() {
            let Ok(lag_ms) = (now - router.coverage.complete_until()).max(0).try_into() else { continue };
            let progress = Progress {
                vantage: router.vantage,
                excerpts: self.lines[usize::from(index)].len() as u32,
                lag_ms,
                missed_ms: self.missed_from_ms.wrapping_add(router.coverage.missed_ms() as u32),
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
        let (context, shard) = tracker.parts();
        let now = context.now;
        self.loss.on_answered();
        self.questions.extend(&answer.questions);
        for flood in &answer.floods {
            let selector = Selector { victim: flood.victim.into(), classes: flood.classes, mark: flood.mark };
            shard.keep_from_learning(context, selector);
        }
        for weighed in &answer.excerpts {
            let key = shard.keys.digester.of(weighed.key.into());
            let Some((rise, router)) =
                self.rises.get_mut(&key).zip(context.routers.index_of(weighed.vantage))
            else {
                continue;
            };
            rise.routers.entry(router).and_modify(|forwarded| forwarded.answered_at = now);
            match (weighed.judgment, shard.keys.find_digest(key)) {
                (Judgment::Flooded, _) if now < rise.live_until => {
                    rise.flooded_until = now + ANSWER_LASTS_MS;
                    rise.live_until = rise.live_until.max(next_multiple(rise.flooded_until, SWEEP_MS));
                    self.live_until = self.live_until.max(rise.live_until);
                }
                (Judgment::Unconfirmed, Some(id)) => shard.keys[id].distrust(router, now),
                _ => {}
            }
        }
    }
}

/// Repeats fall due together, so that they share pages.
fn next_multiple(time: Ms, step_ms: Ms) -> Ms {
    time - time.rem_euclid(step_ms) + step_ms
}

/// Fills one page after another.
struct Pager<F> {
    now: Ms,
    body: Vec<u8>,
    is_urgent: bool,
    asks_for_answer: bool,
    sent: usize,
    /// How many of those asked for an answer.
    asked: usize,
    send: F,
}

impl<F: FnMut(Outgoing)> Pager<F> {
    fn new(now: Ms, send: F) -> Self {
        Self { now, body: Vec::new(), is_urgent: false, asks_for_answer: false, sent: 0, asked: 0, send }
    }

    fn push(&mut self, item: &Item, is_urgent: bool, asks_for_answer: bool) {
        let buffer = &mut [0; MAX_BODY];
        let bytes = postcard::to_slice(item, buffer).expect("any item fits a page");
        if self.body.len() + bytes.len() > MAX_BODY {
            self.finish();
        }
        if self.body.is_empty() {
            self.body = SamplesPage::head(self.now);
        }
        self.body.extend_from_slice(bytes);
        self.is_urgent |= is_urgent;
        self.asks_for_answer |= asks_for_answer;
    }

    /// Sends the page that has been begun, and says how many have been sent.
    fn finish(&mut self) -> usize {
        if !self.body.is_empty() {
            let [is_urgent, asks_for_answer] =
                [&mut self.is_urgent, &mut self.asks_for_answer].map(std::mem::take);
            (self.send)(Outgoing { body: &std::mem::take(&mut self.body), is_urgent, asks_for_answer });
            self.sent += 1;
            self.asked += usize::from(asks_for_answer);
        }
        self.sent
    }
}
