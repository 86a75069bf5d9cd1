//! Words a round's excerpts, and the routers' progress.

use super::{Forwarder, ROUND_SHARE, STEADY_MS, is_unhurried};
use crate::forward::excerpt::{self, baseline_of};
use crate::forward::line::Turn;
use crate::forward::page::{Excerpt, Item, Progress};
use crate::forward::pager::{Outgoing, Pager};
use crate::forward::rise::{
    ASK_MS, REPEAT_MS, UNANSWERED_REPEAT_MS, WHOLE_AFTER_MS, affordable, next_blind_repeat_at, next_multiple,
};
use crate::forward::round::Round;
use crate::forward::tape::{SEEK_MS, Stock};
use crate::routers::RouterIndex;
use crate::shard::Context;
use crate::shards::Shards;
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// How often the routers' progress is sent while no key has risen.
const QUIET_REPEAT_MS: Ms = 960;
/// The progress of so few routers goes with every round.
const FEW_ROUTERS: usize = 16;
/// An excerpt has at least so many samples, however many wait for the budget.
const FEWEST_SAMPLES: usize = 6;
const SAMPLES_PER_PAGE: usize = 72;

impl Forwarder {
    /// They go with the routers' progress.
    pub(super) fn write_extensions(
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

    pub(super) fn write_excerpts(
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
        let asks = now >= forwarded.answered_at + ASK_MS;
        let is_blind = now >= self.judges_busy_until && (self.is_lossy || !rise.is_heard(now));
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
        let repeat_at = if is_blind {
            next_blind_repeat_at(now, news_at, sharing, line.announced() * routers.len())
        } else {
            rise.next_question_at(now, index)
        };

        let lack = rise.lack(now, self.is_lossy);
        let forwarded = rise.routers.get_mut(&index)?;
        let fresh = forwarded.draft.thin_for_sending(now, key.prefix, most_samples, lack, &mut self.dice);
        if is_whole {
            forwarded.sent_whole_at = now;
        }
        let excerpt = Excerpt {
            serial: line.on_sent(now, digest, is_whole, repeat_at).wrapping_add(self.counts_from as u16),
            baseline: is_whole.then(|| baseline_of(key, index, routers, sharing, rise.classes)),
            samples: forwarded.draft.latest(now, key.prefix, if is_whole { usize::MAX } else { fresh }),
            ..excerpt::empty(now, router, key.prefix, rise.classes, rise.live_until)
        };
        Some((excerpt, asks))
    }

    pub(super) fn write_progress(
        &mut self,
        context: Context,
        shards: &Shards,
        pager: &mut Pager<impl FnMut(Outgoing)>,
    ) {
        let Context { now, routers, listings, .. } = context;
        // A judge whose answers were lost may still need calm time, to end a flood that is no longer forwarded.
        let is_recent = now < self.live_until + LONGEST_WINDOW_MS;
        let repeat_ms = match is_recent {
            true if self.news_at > self.progress_at || self.is_lossy => {
                affordable(UNANSWERED_REPEAT_MS, routers.len()).min(REPEAT_MS)
            }
            // Calm waits until a progress has shown that the latest news has been sent.
            true if is_unhurried(routers) && self.progress_at > self.news_at + STEADY_MS + 2 * REPEAT_MS => {
                3 * REPEAT_MS
            }
            true => REPEAT_MS,
            false => QUIET_REPEAT_MS,
        };
        let stock = if self.backlog.is_some() { Stock::Unsent } else { self.recorder.stock() };
        let is_needed = !listings.duty.names_floods()
            || self.recorder.stock() != Stock::Empty
            || is_recent
            || now < self.is_needed_until
            // A judge can ask only those who speak whether they [carry](crate::forward::carriers) a victim.
            || shards.all.iter().any(|shard| shard.may_forward(now));
        let rides_along = routers.len() <= FEW_ROUTERS && pager.has_begun_a_page();
        let is_due = is_needed && (rides_along || now >= next_multiple(self.progress_at, repeat_ms));
        let seeks_judge = self.recorder.has_unsent() && now >= self.judges_busy_until;
        if is_due || seeks_judge && now >= next_multiple(self.stock_at, SEEK_MS) {
            self.stock_at = now;
            pager.push(&Item::Stock(stock), false, self.recorder.has_unsent());
        }
        if !is_due {
            return;
        }
        self.progress_at = now;
        let may_lack_floods = self.start.may_lack_floods(now);
        for (index, router) in routers.iter() {
            let Some(progress) = excerpt::progress_of(now, router, self.counts_from) else { continue };
            let line = &self.lines[usize::from(index)];
            let progress = Progress {
                excerpts: line.announced() as u32,
                serial: line.serial.wrapping_add(self.counts_from as u16),
                unsent_ms: line.unsent_since().map_or(0, |since| (now - since) as u32),
                unread_age_ms: may_lack_floods.then_some(0).or(progress.unread_age_ms),
                ..progress
            };
            pager.push(&Item::Progress(progress), false, may_lack_floods);
        }
        self.tour.step(context, shards).iter().for_each(|service| pager.push(service, false, false));
    }
}
