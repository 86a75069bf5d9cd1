//! What a sender writes onto its [tape](crate::forward::tape) while no judge answers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use floodwatch_model::time::Mono;

use super::{Forwarder, SWEEP_MS, TAIL_MS};
use crate::chance::Digest;
use crate::forward::excerpt::{self, Draft, baseline_of};
use crate::forward::page::{Compact, Excerpt, Item, Progress};
use crate::forward::pager::{Outgoing, Pager};
use crate::forward::rise::IN_VAIN_AFTER_MS;
use crate::forward::tape::{CALM_MS, LONGEST_MS, Unsaved};
use crate::forward::thinning::{Held, Lack};
use crate::routers::RouterIndex;
use crate::shard::Context;
use crate::shards::Shards;
use crate::thresholds::LEAST_CALM_MS;
use crate::time::{LATEST_MS, LONG_AGO, LONGEST_WINDOW_MS, Ms, millis};

/// How many new samples an excerpt has in each sweep: while its key may yet be named, and later. A host then needs
/// half as many as a block, in which another flood can begin unnoticed.
const SAMPLES: usize = 48;
const STEADY_SAMPLES: usize = 12;

/// A tape begins this long before the first question that got no answer, so it has the end of a flood that the
/// judges had yet to close.
const LEAD_IN_MS: Ms = LEAST_CALM_MS + 2 * SWEEP_MS;
const CAUGHT_UP_MS: Ms = 30;
/// So many samples are kept whole for that: some 10 MB.
const MOST_RECENT: usize = 1 << 17;

/// The latest samples, in the order of their coming. A draft keeps only a few, and those merged.
#[derive(Default)]
pub struct Recent(VecDeque<(Digest, Held)>);

impl Recent {
    pub fn add(&mut self, key: Digest, held: Held) {
        let is_full = self.0.len() >= MOST_RECENT;
        self.0.pop_front_if(|_| is_full);
        while self.0.pop_front_if(|(_, it)| it.since + LEAD_IN_MS + 3 * SWEEP_MS < held.since).is_some() {}
        self.0.push_back((key, held));
    }
}

/// The samples of a time that is put on the tape afterwards: its lead-in, and any stall of the sender.
pub struct Backlog {
    from: Ms,
    begun_at: Ms,
    /// When it last got a late sample.
    added_at: Ms,
    /// Each is written as of its `since`.
    samples: Vec<(Digest, Held)>,
}

/// The new samples of each excerpt, after the number of routers that share its key's baselines.
type Batch = Vec<(Digest, RouterIndex, usize, Vec<Compact>)>;

impl Backlog {
    pub fn add(&mut self, key: Digest, held: Held) {
        if held.entry.at >= self.from {
            self.added_at = if held.is_late { held.since } else { self.added_at };
            self.samples.push((key, Held { is_late: false, since: held.entry.at, ..held }));
        }
    }

    /// Only a judge can say that a rise is no flood, and none answers for samples that are too old for the live pages.
    fn keep_from_learning(&self, Context { now, routers, .. }: Context, shards: &mut Shards) {
        let until = now - LONGEST_WINDOW_MS;
        let old = self.samples.iter().filter(|(_, held)| held.entry.at <= until);
        for (digest, router) in BTreeSet::from_iter(old.map(|(key, held)| (*key, held.entry.router))) {
            if let Some(key) = shards.key_mut(digest).filter(|key| key.is_warm(routers))
                && key.distrusted.iter().all(|it| it.router != router)
            {
                key.distrust(router, until);
            }
        }
    }
}

impl Forwarder {
    /// What its tapes have gained or lost since the last call.
    pub fn take_unsaved_tape(&mut self) -> Option<Unsaved> {
        self.recorder.take_unsaved()
    }

    pub fn on_tape_not_saved(&mut self) {
        self.recorder.on_save_failed();
    }

    /// Takes pages that were saved `age` ago, when the clock of that process read `saved_at`.
    pub fn restore_tape(&mut self, now: Mono, saved_at: Mono, age: Duration, pages: &[u8]) {
        let (now, age_ms) = (millis(now), millis(Mono(age)));
        if age_ms < LONGEST_MS && !pages.is_empty() {
            self.recorder.restore(pages, now - age_ms - millis(saved_at));
            // The tape goes on with the calm that ends its last floods.
            (self.live_until, self.polled_at) = (now, now);
        }
    }

    /// No judge may have heard the time from `unheard_from` on.
    pub(super) fn backlog_from(&self, unheard_from: Ms, now: Ms) -> Backlog {
        let earliest = self.start.at.unwrap_or(now).max(now - LATEST_MS).max(self.taped_until + 1);
        let from = (unheard_from - LEAD_IN_MS).max(earliest);
        let whole_from = self.recent.0.front().map_or(Ms::MAX, |(_, held)| held.since);
        let mut samples = Vec::new();
        for (&key, rise) in &self.rises {
            let all = rise.routers.values().flat_map(|forwarded| forwarded.draft.samples());
            samples.extend(all.filter(|held| held.since < whole_from).map(|&held| (key, held)));
        }
        samples.extend(&self.recent.0);
        samples.retain_mut(|(_, held)| {
            let is_untaped = held.since > self.taped_until;
            held.since = if held.is_late { held.since } else { held.entry.at };
            // A thin flood needs its older samples, but one that stands for seconds would misdate and missize a dense one.
            is_untaped && (held.since > from - SWEEP_MS || held.merged == 1.0)
        });
        Backlog { from, begun_at: now, added_at: now, samples }
    }

    /// Alarms wait for a stall's tape, so it is written as soon as the tracker has weighed all that had queued.
    pub(super) fn write_stall(&mut self, context @ Context { now, .. }: Context, shards: &mut Shards) {
        let has_caught_up = |it: &Backlog| {
            now >= it.added_at + CAUGHT_UP_MS && !shards.all.iter().any(|it| it.has_backlog(now))
        };
        if let Some(backlog) =
            self.backlog.take_if(|it| has_caught_up(it) || now >= it.begun_at + 2 * SWEEP_MS)
        {
            backlog.keep_from_learning(context, shards);
            self.write_backlog(context, shards, backlog);
            self.keep_tape(now);
            self.stock_at = LONG_AGO;
        }
    }

    /// Call it in each sweep.
    pub(super) fn write_tape(&mut self, context @ Context { now, routers, .. }: Context, shards: &Shards) {
        self.recorder.retry_failed_save();
        let Some(asked_at) = self.asked_at.filter(|&at| now >= at + SWEEP_MS && self.backlog.is_none())
        else {
            return self.stop_taping(now);
        };
        if routers.all_complete_until > self.live_until + CALM_MS {
            return self.stop_taping(now);
        }
        if !self.is_taping {
            self.write_backlog(context, shards, self.backlog_from(asked_at, now));
        } else if self.taped_until < now {
            self.write_sweep(context, shards);
        }
        if now + SWEEP_MS >= asked_at + IN_VAIN_AFTER_MS {
            self.keep_tape(now);
        }
    }

    fn keep_tape(&mut self, now: Ms) {
        self.recorder.keep();
        self.taped_until = now;
    }

    fn stop_taping(&mut self, now: Ms) {
        if !std::mem::take(&mut self.is_taping) {
            return;
        }
        let all = self.rises.values_mut().flat_map(|rise| rise.routers.values_mut());
        all.for_each(|forwarded| forwarded.untaped = None);
        // The live pages are played after the tape, and can follow it only from whole excerpts.
        if now < self.taped_until + 2 * SWEEP_MS {
            self.lines.iter_mut().for_each(|line| line.on_lacked(now, now));
        }
    }

    fn write_sweep(&mut self, context @ Context { now, .. }: Context, shards: &Shards) {
        let mut batch = Batch::new();
        for (&digest, rise) in self.rises.iter_mut().filter(|(_, rise)| now < rise.live_until) {
            let Some(key) = shards.key(digest).map(|key| key.prefix) else { continue };
            let sharing = rise.routers.len();
            for (&router, forwarded) in &mut rise.routers {
                let most = match now > rise.news_at.max(forwarded.draft.resumed_at) + LONGEST_WINDOW_MS {
                    true if key.is_host() => STEADY_SAMPLES / 2,
                    true => STEADY_SAMPLES,
                    false => SAMPLES,
                };
                let samples = forwarded.take_untaped(now, self.written_until, key, most, &mut self.dice);
                batch.extend(samples.map(|samples| (digest, router, sharing, samples)));
            }
        }
        self.write_batch(context, shards, batch);
    }

    /// Writes the pages that the sender would have written if it had been taping.
    fn write_backlog(
        &mut self,
        context: Context,
        shards: &Shards,
        Backlog { from, mut samples, .. }: Backlog,
    ) {
        samples.sort_by_key(|(_, held)| Reverse(held.since));
        let (mut drafts, mut sharing) = (BTreeMap::<_, Draft>::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for now in (from..context.now).step_by(SWEEP_MS as usize).chain([context.now]) {
            let mut due = BTreeSet::new();
            while let Some((key, held)) = samples.pop_if(|(_, held)| held.since <= now) {
                drafts.entry((key, held.entry.router)).or_default().add(held, false, &mut self.dice);
                sharing.entry(key).or_default().insert(held.entry.router);
                due.insert(key);
            }
            let mut batch = Batch::new();
            for digest in due {
                let Some((rise, key)) = self.rises.get(&digest).zip(shards.key(digest)) else {
                    continue;
                };
                // The rise knows only the routers whose samples were young enough for the live pages.
                let routers = BTreeSet::from_iter(rise.routers.keys().chain(&sharing[&digest]).copied());
                for &router in &routers {
                    let (key, draft) = (key.prefix, drafts.entry((digest, router)).or_default());
                    let fresh = draft.thin_for_sending(now, key, SAMPLES, Lack::Nothing, &mut self.dice);
                    let mut samples = draft.latest(now, key, fresh);
                    if now == from && now > self.taped_until + 1 {
                        samples.iter_mut().for_each(Compact::count_as_sent_at_once);
                    }
                    batch.push((digest, router, routers.len(), samples));
                }
            }
            if !(drafts.is_empty() && samples.is_empty()) {
                self.write_batch(Context { now, ..context }, shards, batch);
            }
        }
        (self.is_taping, self.written_until) = (true, context.now);
    }

    fn write_batch(&mut self, Context { now, routers, .. }: Context, shards: &Shards, mut batch: Batch) {
        let has_room = self.recorder.room(routers);
        batch.retain(|(key, ..)| self.rises.get(key).is_some_and(|it| has_room(it.earlier_tape_bytes)));
        let lacks_floods =
            self.rises.values().any(|it| now < it.live_until && !has_room(it.earlier_tape_bytes));
        if lacks_floods && batch.is_empty() || !has_room(self.recorder.written_bytes()) {
            return;
        }
        let mut pager = Pager::new(now, 0, |page: Outgoing| self.recorder.write(page.body));
        for (digest, router, sharing, samples) in batch {
            let Some((rise, key)) = self.rises.get(&digest).zip(shards.key(digest)) else {
                continue;
            };
            let serial = &mut self.lines[usize::from(router)].taped_serial;
            *serial = serial.wrapping_add(1);
            let excerpt = Excerpt {
                serial: *serial,
                baseline: Some(baseline_of(key, router, routers, sharing, rise.classes)),
                samples,
                ..excerpt::empty(now, &routers[router], key.prefix, rise.classes, now + TAIL_MS)
            };
            pager.push(&Item::Excerpt(excerpt), false, false);
        }
        for (index, router) in routers.iter() {
            let serial = self.lines[usize::from(index)].taped_serial;
            if let Some(progress) = excerpt::progress_of(now, router, self.counts_from) {
                // What is left out must not pass for calm.
                let unread_age_ms = lacks_floods.then_some(0).or(progress.unread_age_ms);
                pager.push(&Item::Progress(Progress { serial, unread_age_ms, ..progress }), false, false);
            }
        }
        pager.finish();
    }
}
