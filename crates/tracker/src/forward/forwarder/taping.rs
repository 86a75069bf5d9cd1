//! What a sender writes onto its [tape](crate::forward::tape) while no judge answers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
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
use crate::time::{LATEST_MS, LONGEST_WINDOW_MS, Ms, millis};

/// How many new samples an excerpt has in each sweep: while its key may yet be named, and later.
const SAMPLES: [usize; 2] = [48, 12];

/// The samples that passed while the sender stood still. The judges have given that time up as unheard.
pub struct Backlog {
    stall: Range<Ms>,
    samples: Vec<(Digest, Held)>,
}

/// The new samples of each excerpt.
type Batch = Vec<(Digest, RouterIndex, Vec<Compact>)>;

impl Backlog {
    pub fn of(stall: Range<Ms>) -> Self {
        Self { stall: stall.start.max(stall.end - LATEST_MS)..stall.end, samples: Vec::new() }
    }

    pub fn add(&mut self, key: Digest, held: Held) {
        if self.stall.contains(&held.entry.at) {
            self.samples.push((key, Held { is_late: false, since: held.entry.at, ..held }));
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

    /// Call it in each sweep.
    pub(super) fn write_tape(&mut self, context @ Context { now, routers, .. }: Context, shards: &Shards) {
        self.recorder.retry_failed_save();
        if let Some(backlog) = self.backlog.take_if(|it| now >= it.stall.end + SWEEP_MS) {
            self.write_backlog(context, shards, backlog);
        }
        let Some(asked_at) = self.asked_at.filter(|&at| now >= at + SWEEP_MS && self.backlog.is_none())
        else {
            let all = self.rises.values_mut().flat_map(|rise| rise.routers.values_mut());
            return all.for_each(|forwarded| forwarded.untaped = None);
        };
        if routers.all_complete_until > self.live_until + CALM_MS {
            return;
        }
        let mut batch = Batch::new();
        for (&digest, rise) in self.rises.iter_mut().filter(|(_, rise)| now < rise.live_until) {
            let Some(key) = shards.key(digest).map(|key| key.prefix) else { continue };
            let most = SAMPLES[usize::from(now > rise.news_at + LONGEST_WINDOW_MS)];
            for (&router, forwarded) in &mut rise.routers {
                let samples = forwarded.take_untaped(now, self.taped_until, key, most, &mut self.dice);
                batch.extend(samples.map(|samples| (digest, router, samples)));
            }
        }
        self.write_batch(context, shards, batch);
        if now + SWEEP_MS >= asked_at + IN_VAIN_AFTER_MS {
            self.recorder.keep();
            self.taped_until = now;
        }
    }

    /// Writes the pages that the sender would have written if it had been awake.
    fn write_backlog(&mut self, context: Context, shards: &Shards, Backlog { stall, mut samples }: Backlog) {
        samples.sort_by_key(|(_, held)| Reverse(held.entry.at));
        let mut drafts = BTreeMap::<_, Draft>::new();
        for now in (stall.start..context.now).step_by(SWEEP_MS as usize) {
            let mut due = BTreeSet::new();
            while let Some((key, held)) = samples.pop_if(|(_, held)| held.entry.at <= now) {
                drafts.entry((key, held.entry.router)).or_default().add(held, false, &mut self.dice);
                due.insert(key);
            }
            let mut batch = Batch::new();
            for digest in due {
                let Some((rise, key)) = self.rises.get(&digest).zip(shards.key(digest)) else {
                    continue;
                };
                for &router in rise.routers.keys() {
                    let (key, draft) = (key.prefix, drafts.entry((digest, router)).or_default());
                    let fresh = draft.thin_for_sending(now, key, SAMPLES[0], Lack::Nothing, &mut self.dice);
                    batch.push((digest, router, draft.latest(now, key, fresh)));
                }
            }
            if !(drafts.is_empty() && samples.is_empty()) {
                self.write_batch(Context { now, ..context }, shards, batch);
            }
        }
        self.recorder.keep();
        self.taped_until = context.now;
    }

    fn write_batch(&mut self, Context { now, routers, .. }: Context, shards: &Shards, batch: Batch) {
        if self.recorder.is_full(routers) {
            return;
        }
        let mut pager = Pager::new(now, 0, |page: Outgoing| self.recorder.write(page.body));
        for (digest, router, samples) in batch {
            let Some((rise, key)) = self.rises.get(&digest).zip(shards.key(digest)) else {
                continue;
            };
            let serial = &mut self.lines[usize::from(router)].taped_serial;
            *serial = serial.wrapping_add(1);
            let excerpt = Excerpt {
                serial: *serial,
                baseline: Some(baseline_of(key, router, routers, rise.routers.len(), rise.classes)),
                samples,
                ..excerpt::empty(now, &routers[router], key.prefix, rise.classes, now + TAIL_MS)
            };
            pager.push(&Item::Excerpt(excerpt), false, false);
        }
        for (index, router) in routers.iter() {
            let serial = self.lines[usize::from(index)].taped_serial;
            if let Some(progress) = excerpt::progress_of(now, router, self.counts_from) {
                pager.push(&Item::Progress(Progress { serial, ..progress }), false, false);
            }
        }
        pager.finish();
    }
}
