//! When each key learns, when it learns anew, and when it is given up.

use floodwatch_model::shape::{CLASSES, Class};

use super::picker::RECENT_S;
use super::table::KeyId;
use super::unwatched::Extent;
use super::{Context, Shard};
use crate::baseline::Relearning;
use crate::claim::Selector;
use crate::key::Key;
use crate::prefix::Prefix;
use crate::removals::REMOVED_ROW_MS;
use crate::report::Reporter;
use crate::thresholds::{IDLE_RECENT_SHARE, IDLE_USUAL_SHARE, YOUNG_BASELINE_MS};
use crate::time::{LATEST_MS, LONGEST_WINDOW_MS, Ms, PROMPT_MS};

/// How often a young key learns. An old one changes slowly, and learns half as often.
const LEARN_EVERY_MS: Ms = 3000;
/// A calm key with a mean of over this long waits so much longer still, since a round costs as much as 30 samples. It must
/// learn at least once in two longest windows, for which an ended flood's claim stays.
const SETTLED_BASELINE_MS: Ms = 2 * YOUNG_BASELINE_MS;
const SETTLED_WAIT_MS: Ms = 7000;
/// A longer log takes more work than its round does, and would only hold its memory for longer.
const SETTLED_LOG: usize = 1024;
const _: () = assert!(3 * LEARN_EVERY_MS + SETTLED_WAIT_MS < 2 * LONGEST_WINDOW_MS);
/// What it costs to look at a key, in samples.
const LEAST_WORK: usize = 32;

impl Shard {
    pub(super) fn schedule_learning(&mut self, context: Context, id: KeyId) {
        let (Context { now, routers, .. }, key) = (context, &self.keys[id]);
        let wait_ms = 1000 * Ms::from(key.baselines.learned_second.saturating_sub(routers.second));
        let every_ms = match wait_ms > 0
            || key.baselines.exposure_ms < YOUNG_BASELINE_MS
            || key.baselines.relearning.is_some()
        {
            true => LEARN_EVERY_MS,
            // The busiest keys are all picked at the start, and must not stay in step.
            false => LEARN_EVERY_MS + (key.digest % (2 * LEARN_EVERY_MS) as u64) as Ms,
        };
        let is_settled = every_ms > LEARN_EVERY_MS
            && key.baselines.exposure_ms >= SETTLED_BASELINE_MS
            && key.log.len() < SETTLED_LOG
            && !is_in_use(key, context)
            && !self.room.is_tight();
        self.to_learn.add(now + wait_ms + every_ms + if is_settled { SETTLED_WAIT_MS } else { 0 }, id);
    }

    pub(super) fn learn_next(&mut self, context: Context, reporter: &mut Reporter) -> Option<usize> {
        let Context { now, day, routers, listings } = context;
        let id = self.to_learn.take_due(now)?;
        self.keys[id].prefetch_baselines(&mut self.wanted);
        let next = self.to_learn.next().map(|next| std::slice::from_ref(&self.keys[next]));
        self.wanted.list(next.unwrap_or_default());
        self.wanted.fetch();
        self.keys[id].gauges.prefetch_areas(&mut self.wanted);
        self.wanted.fetch();
        let mut work = LEAST_WORK + self.drop_claimed_samples(now, id);
        // A flood that has waited this long must not become its own baseline.
        if self.keys[id].rise.waited_ms(now) > PROMPT_MS {
            work += self.weigh(context, id, reporter);
            if self.keys[id].rise.waited_ms(now) > 0 {
                self.schedule_learning(context, id);
                return Some(work);
            }
        }
        // An ended flood has taken samples from time that is still to be learned, unless the key has started afresh.
        let baselines = &self.keys[id].baselines;
        let round_ms =
            LEARN_EVERY_MS.max(1000 * Ms::from(routers.second.saturating_sub(baselines.learned_second)));
        let unlearned_from = if baselines.is_warm() { now - LONGEST_WINDOW_MS - round_ms } else { now };
        let mut claimed = self.claimed_classes(id, unlearned_from);
        if let Some(relearning) = self.keys[id].baselines.relearning.filter(|it| it.from >= unlearned_from) {
            claimed = (claimed - relearning.classes) | self.claimed_classes(id, now);
        }
        let key = &mut self.keys[id];
        // By then every log has been cleared of an ended flood's samples, and no more can come.
        let forgotten = routers.all_complete_until.max(now - LATEST_MS) - 2 * LONGEST_WINDOW_MS;
        key.claims.retain(|claim| claim.reaches(forgotten));
        key.may_have_claims = !key.claims.is_empty();
        key.former_baselines.retain(|former| now < former.holds_until);
        key.forget_old_annexes(now);
        key.rise.forget_if_long_over(now);
        let terms = listings
            .terms(key.prefix)
            .filter(|it| key.prefix.narrowest_key(it.listed.length) == Some(key.prefix));
        if let Some(terms) = &terms {
            let held = key.log.len();
            key.baselines.set_day(day);
            claimed |= key.untested_classes(routers, &terms.limits);
            key.learn(now, routers, terms, claimed, &mut self.room, &mut self.scratch);
            work += held - key.log.len() + key.baselines.rows.len();
        } else {
            key.log.take(&mut self.room, |_| true);
            key.baselines.learn_only_the_future(routers);
        }
        let key = &mut self.keys[id];
        let stays = is_in_use(key, context)
            || !is_idle(key, context) && self.room.recall_loan(now, key.prefix, &mut key.charged_to);
        match !awaits_its_row(key, context) && key.claims.is_empty() && (terms.is_none() || !stays) {
            true => self.give_up(context, id),
            false => self.schedule_learning(context, id),
        }
        Some(work)
    }

    fn give_up(&mut self, context: Context, id: KeyId) {
        let mut key = self.keys.remove(id);
        for class in Class::ALL {
            self.unfollowed.picker.remember(key.digest, class, usual_counts_per_s(&key, class, context));
        }
        key.log.take(&mut self.room, |_| true);
        self.room.release_key(key.charged_to);
    }

    /// These keys may have traffic that they have never seen, so they learn anew.
    pub fn make_cold(&mut self, context: Context, prefix: Prefix, extent: Extent) {
        self.unfollowed.unwatched.add(prefix, extent, context);
        let ids: Vec<_> = match extent {
            Extent::OwnKey => self.keys.find(prefix).into_iter().collect(),
            Extent::AllWithin => self.keys.within(prefix).collect(),
        };
        for id in ids {
            let key = &mut self.keys[id];
            key.log.take(&mut self.room, |_| true);
            (key.baselines.exposure_ms, key.baselines.watched_from) = (0, Some(context.now));
            key.baselines.learn_only_the_future(context.routers);
        }
    }

    /// The flood has kept the usual traffic of its classes from being learned, and there is no baseline from before it.
    pub(super) fn relearn(&mut self, Context { now, routers, .. }: Context, key: Prefix, flood: Selector) {
        let Selector { victim, classes, .. } = flood;
        for id in Vec::from_iter(self.keys.within(victim).chain(self.keys.find(key))) {
            let baselines = &mut self.keys[id].baselines;
            let classes =
                baselines.cold_classes(routers).map_or(classes, |earlier| classes | earlier.classes);
            baselines.relearning = Some(Relearning::new(now, victim, classes, routers));
        }
    }
}

fn is_in_use(key: &Key, Context { now, routers, .. }: Context) -> bool {
    !key.claims.is_empty()
        || !key.rise.is_over(now)
        || !key.annexes.is_empty()
        || key.baselines.cold_classes(routers).is_some()
}

/// Whether its row has lately been [removed](crate::removals).
fn awaits_its_row(key: &mut Key, Context { now, listings, .. }: Context) -> bool {
    let is_unlisted = listings.is_outside(key.prefix);
    key.unlisted_at = is_unlisted.then(|| key.unlisted_at.unwrap_or(now));
    key.unlisted_at.is_some_and(|at| now < at + REMOVED_ROW_MS)
}

fn usual_counts_per_s(key: &Key, class: Class, context: Context) -> f32 {
    key.gauges.baseline_per_s(class) * key.policy().usual_pick_share(class, context.routers.typical_weight)
}

fn is_idle(key: &Key, context: Context) -> bool {
    let mut counts = [0.0; CLASSES];
    let stays_low = |entry: crate::intake::Entry| {
        counts[entry.class as usize] += key.policy().pick_share(entry.class, entry.weight, entry.length);
        counts[entry.class as usize] < IDLE_RECENT_SHARE
    };
    !key.gauges.has_loud_routers()
        && Class::ALL
            .into_iter()
            .all(|class| RECENT_S * usual_counts_per_s(key, class, context) < IDLE_USUAL_SHARE)
        && key.log.iter().all(stays_low)
}
