//! The addresses that have no key, and when one of them gets a key.

use floodwatch_model::shape::Class;

use super::host_history::HostHistory;
use super::picker::{Picker, RECENT_S};
use super::table::KeyId;
use super::unwatched::Unwatched;
use super::{Context, Shard};
use crate::baseline::{Baselines, Relearning};
use crate::chance::Digest;
use crate::intake::{Entry, Observation};
use crate::key::Key;
use crate::listings::Listed;
use crate::prefetch::Wanted;
use crate::prefix::Prefix;
use crate::room::Urgency;
use crate::routers::PICKING_MS;
use crate::sampling::SamplingPolicy;
use crate::thresholds::{BURST_MS, SUDDEN_FACTOR};
use crate::time::PROMPT_MS;

/// While a flooded block waits to be weighed, its hosts need this many times the count that picks a key. It may be a
/// carpet, and keys for all of its hosts would cost several times as much as its name.
const COUNT_IN_WAITING_BLOCK: f32 = 8.0;

/// What is known of the hosts and blocks that are not followed. A new key begins with it.
pub struct Unfollowed {
    pub picker: Picker,
    history: HostHistory,
    pub unwatched: Unwatched,
    /// The prefixes whose limits have lately been lowered. Only their smallest keys have an unknown past.
    pub refined: Unwatched,
}

impl Unfollowed {
    /// `memory_bytes` is that of the whole tracker, which has so many `shards`.
    pub fn new(memory_bytes: usize, shards: usize) -> Self {
        Self {
            picker: Picker::new(memory_bytes / 16 * 3, shards),
            history: HostHistory::new(memory_bytes / 32 / shards),
            unwatched: Unwatched::default(),
            refined: Unwatched::default(),
        }
    }

    /// Asks for what a sample of a key that is not followed will need.
    #[inline(always)]
    pub fn prefetch(&self, key: Digest, is_host: bool, class: Class, wanted: &mut Wanted) {
        self.picker.prefetch(key, class, wanted);
        if is_host && HostHistory::keeps(class) {
            self.history.prefetch(key, wanted);
        }
    }
}

impl Shard {
    /// Returns the key if it is followed from now on. A followed key is not counted, or it would get every key
    /// picked that shares its counters.
    #[inline(always)]
    pub(super) fn count_unfollowed(
        &mut self,
        context: Context,
        entry: &Entry,
        length: u8,
        digest: Digest,
        &Observation { listed, is_slow, .. }: &Observation,
    ) -> Option<KeyId> {
        let prefix = Prefix::new(entry.destination, length);
        let share = listed.policy(prefix).pick_share(entry.class, entry.weight, entry.length);
        let count = self.unfollowed.picker.add(digest, entry.class, share);
        let is_kept = prefix.is_host() && HostHistory::keeps(entry.class) && !is_slow;
        if count.is_none() && !is_kept {
            return None;
        }
        // An earlier sample of the batch may have picked it.
        let id = self.keys.find_digest(digest).or_else(|| self.pick(context, entry, prefix, listed, count?));
        if id.is_none() && is_kept {
            self.unfollowed.history.add(context.now, digest, entry);
        }
        id
    }

    #[cold]
    fn pick(
        &mut self,
        context: Context,
        entry: &Entry,
        prefix: Prefix,
        listed: Listed,
        count: f32,
    ) -> Option<KeyId> {
        if self.can_wait_for_a_key(context, entry, prefix, listed, count) {
            return None;
        }
        let usual_per_s =
            self.unfollowed.picker.usual_counts_per_s(self.keys.digester.of(prefix), entry.class);
        let was_watched = self.unfollowed.unwatched.exposure_ms(prefix, context.routers) > 0;
        let was_quiet = was_watched && !self.room.may_have_refused(context.now, prefix, 0);
        let urgency = match was_quiet || count / RECENT_S > SUDDEN_FACTOR * usual_per_s {
            true if prefix.is_host() => Urgency::SuddenHost { count, was_watched },
            true if was_watched => Urgency::SuddenBlock,
            _ => Urgency::Standing,
        };
        let payer = self.room.ask_for_key(context.now, entry.router, prefix, urgency)?;
        let id = self.follow(context, prefix, listed);
        // This sample tells the length of its class here. Its weight is not taken, since a liar's has no bound.
        let policy = listed.policy(prefix);
        let share = policy.pick_share(
            entry.class,
            policy.thinned(entry.class, context.routers.typical_weight),
            entry.length,
        );
        let prior = self.prior(context, id, entry.class, share);
        let key = &mut self.keys[id];
        key.baselines.shared[entry.class as usize].prior = prior;
        key.gauges.set_drains(key.prefix, &key.baselines, context.routers, policy);
        key.charged_to = Some(payer);
        if prefix.is_host() {
            self.log_host_history(context, id);
        }
        Some(id)
    }

    fn log_host_history(&mut self, context: Context, id: KeyId) {
        let Key { prefix: host, digest, listed, .. } = self.keys[id];
        for (now, entry) in self.unfollowed.history.of_host(context.now, digest, host.first()) {
            self.log(
                Context { now, ..context },
                id,
                (host.length(), listed),
                entry,
                entry.at < now - PROMPT_MS,
            );
        }
    }

    /// While weighing is behind, a flood gets no second key: neither a carpet's host, nor the block around one victim.
    fn can_wait_for_a_key(
        &self,
        context: Context,
        entry: &Entry,
        key: Prefix,
        listed: Listed,
        count: f32,
    ) -> bool {
        let Some(behind_since) = self.to_weigh.waiting_since() else { return false };
        let may_be_a_carpet =
            |block| count < COUNT_IN_WAITING_BLOCK && self.keys[block].rise.is_large_and_waiting();
        let has_host = || self.keys.find(Prefix::host(entry.destination)).is_some();
        context.routers.is_warm()
            && match key.is_host() {
                true => self.keys.narrowest_around(key, listed.length).is_some_and(may_be_a_carpet),
                false => context.now > behind_since + BURST_MS && has_host(),
            }
    }

    /// Follows a key that is not followed yet, at no router's expense.
    pub fn follow(&mut self, context: Context, prefix: Prefix, listed: Listed) -> KeyId {
        // Under lowered limits its prior is only a bound, which the first samples that it learns must replace.
        let exposure_ms = (self.unfollowed.unwatched.exposure_ms(prefix, context.routers))
            .min(self.unfollowed.refined.exposure_ms(prefix, context.routers).max(1));
        // Only the counters know a key that may have been refused, and young ones are mostly noise.
        let is_unknown = exposure_ms < PICKING_MS
            && self.room.may_have_refused(context.now, prefix, context.routers.liars());
        let exposure_ms = if is_unknown { 0 } else { exposure_ms };
        let watched_from = self.unfollowed.unwatched.watched_from(prefix, context.routers);
        let mut around = self
            .keys
            .around(prefix, listed.length)
            .filter_map(|id| self.keys[id].baselines.cold_classes(context.routers));
        let relearning = around
            .find(|it| it.victim.contains(prefix))
            .map(|it| Relearning::new(context.now, prefix, it.classes, context.routers));
        drop(around);
        let mut baselines =
            Baselines { exposure_ms, watched_from, relearning, day: context.day, ..Baselines::default() };
        baselines.learn_only_the_future(context.routers);
        let id = self.keys.insert(Key::new(prefix, listed, baselines));
        let digest = self.keys[id].digest;
        Class::ALL
            .into_iter()
            .for_each(|class| self.unfollowed.picker.prefetch(digest, class, &mut self.wanted));
        self.wanted.fetch();
        for class in Class::ALL {
            let share = listed.policy(prefix).usual_pick_share(class, context.routers.typical_weight);
            self.keys[id].baselines.shared[class as usize].prior = self.prior(context, id, class, share);
        }
        self.schedule_learning(context, id);
        id
    }

    /// A class's baseline from before the key was followed, in samples a second that are each `share` of the count.
    ///
    /// At more than the rate that picks a key it would have been picked before, so a liar can raise it no further.
    /// But if honest routers have been refused room, the bound is the baseline of the block around it. If its
    /// limits have just been lowered, it may have had as much as the default limits overlook.
    fn prior(&self, Context { now, routers, .. }: Context, id: KeyId, class: Class, share: f32) -> f32 {
        let key = &self.keys[id];
        if self.unfollowed.refined.exposure_ms(key.prefix, routers) < routers.exposure_ms().min(1) {
            let (policy, weight) = (key.policy(), routers.typical_weight);
            let former = SamplingPolicy { fineness: 1.0, ..policy };
            let [own_weight, former_weight] = [policy, former].map(|it| it.thinned(class, weight));
            return former_weight / own_weight / (RECENT_S * former.pick_share(class, former_weight, 0));
        }
        let counted =
            self.unfollowed.picker.usual_counts_per_s(self.keys.digester.of(key.prefix), class) / share;
        let picking = (RECENT_S * share).recip();
        if counted <= picking {
            return counted;
        }
        let of_block = |block: KeyId| {
            let [own, blocks] =
                [key, &self.keys[block]].map(|it| it.policy().thinned(class, routers.typical_weight));
            self.keys[block].gauges.baseline_per_s(class) * blocks / own
        };
        let block =
            self.keys.around(key.prefix, key.listed.length).find(|&it| self.keys[it].baselines.is_warm());
        let of_block = block.map_or(f32::MAX, of_block);
        match self.room.may_have_refused(now, key.prefix, routers.liars()) {
            true => counted.min(of_block.max(picking)),
            // It shares its counter with a busier key.
            false => picking.min(of_block),
        }
    }
}
