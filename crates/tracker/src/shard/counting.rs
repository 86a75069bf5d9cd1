//! A sample's way through a shard. It counts for the narrowest flood that claims it. Otherwise it goes to its host and
//! to each block around that: into the log if the key is followed, and else into the counters that pick keys.

use floodwatch_model::shape::Class;

use super::host_history::HostHistory;
use super::picker::RECENT_S;
use super::reviews::lets_pass;
use super::table::KeyId;
use super::tap::Tapped;
use super::{Context, Shard};
use crate::baseline::{Baselines, Relearning};
use crate::chance::Digest;
use crate::claim::FloodId;
use crate::intake::{Entry, Observation};
use crate::key::Key;
use crate::key::gauges::Arrival;
use crate::listings::Listed;
use crate::prefix::Prefix;
use crate::room::{Payer, Urgency};
use crate::routers::PICKING_MS;
use crate::sampling::SamplingPolicy;
use crate::thresholds::{BURST_MS, SUDDEN_FACTOR};
use crate::time::PROMPT_MS;

/// While a flooded block waits to be weighed, its hosts need this many times the count that picks a key. It may be a
/// carpet, and keys for all of its hosts would cost several times as much as its name.
const COUNT_IN_WAITING_BLOCK: f32 = 8.0;
/// A key is lent its room so that it can show a flood. So many samples name most floods, and are never thinned.
const SPARED_LOG: usize = 32;

/// One sample on its way to one key.
pub struct Step {
    observation: u32,
    key: Option<KeyId>,
    length: u8,
    digest: Digest,
}

impl Step {
    /// With its weight for this key. None if it was thinned out of the blocks.
    #[inline]
    fn entry(&self, observation: &Observation) -> Option<Entry> {
        let weight = if self.length == 128 { observation.entry.weight } else { observation.block_weight };
        (weight > 0.0).then_some(Entry { weight, ..observation.entry })
    }
}

impl Shard {
    /// The time goes in cache misses. So each part of the work is done for the whole batch before the next, with no
    /// branch that waits on memory, and the misses overlap.
    pub fn count(&mut self, context: Context, batch: &[Observation]) {
        self.counted += batch.len();
        let mut steps = std::mem::take(&mut self.steps);
        let mut hosts = std::mem::take(&mut self.hosts);
        hosts
            .extend((0..).zip(batch).map(|(place, it)| self.step(place, Prefix::host(it.entry.destination))));
        self.find_keys(batch, &mut hosts, |_| true);
        self.prefetch_floods(&hosts);
        for host in hosts.drain(..) {
            let (place, observation) = (host.observation, &batch[host.observation as usize]);
            let has_blocks =
                observation.block_weight > 0.0 || !self.carpets.is_empty() || context.now < self.fine_until;
            let has_blocks = has_blocks && !self.ends_at_host(&host, observation);
            steps.push(host);
            if has_blocks {
                let blocks = Prefix::host(observation.entry.destination).blocks(observation.listed.length);
                blocks.for_each(|block| steps.push(self.step(place, block)));
            }
        }
        self.find_keys(batch, &mut steps, |step| step.length < 128);
        for (step, key) in steps.iter().filter_map(|step| Some((step, &self.keys[step.key?]))) {
            let entry = &batch[step.observation as usize].entry;
            key.prefetch_lists(entry);
            self.room.prefetch(step.digest, entry, key.log.len());
        }
        for path in steps.chunk_by(|one, next| one.observation == next.observation) {
            self.count_one(context, &batch[path[0].observation as usize], path);
        }
        steps.clear();
        self.steps = steps;
    }

    #[inline]
    fn step(&self, observation: u32, key: Prefix) -> Step {
        Step { observation, key: None, length: key.length(), digest: self.keys.digester.of(key) }
    }

    #[inline]
    fn find_keys(&self, batch: &[Observation], steps: &mut [Step], is_new: impl Fn(&Step) -> bool) {
        steps
            .iter_mut()
            .filter(|it| is_new(it))
            .for_each(|step| step.key = self.keys.find_digest(step.digest));
        for step in steps.iter().filter(|it| is_new(it)) {
            let observation = &batch[step.observation as usize];
            match step.key {
                Some(id) => self.keys[id].prefetch(observation.entry.class),
                None if step.entry(observation).is_some() => {
                    self.picker.prefetch(step.digest, observation.entry.class)
                }
                None => {}
            }
        }
    }

    /// Whether a flood on the host takes the sample, and no block has any use for it.
    #[inline]
    fn ends_at_host(&self, host: &Step, observation: &Observation) -> bool {
        let is_claimed = |id| self.keys[id].claims.iter().any(|claim| claim.takes(&observation.entry));
        !self.floods.is_empty()
            && observation.listed.forwarded_share.is_none()
            && host.key.is_some_and(is_claimed)
    }

    /// A sample reaches its flood's tallies through a claim, the flood and its tracks, so each gets a pass.
    fn prefetch_floods(&self, steps: &[Step]) {
        if self.floods.is_empty() {
            return;
        }
        let keys = || steps.iter().filter_map(|step| step.key);
        let floods = || keys().filter_map(|id| self.keys[id].claims.first()?.flood());
        keys().for_each(|id| self.keys[id].prefetch_claim());
        floods().for_each(|id| self.floods[id].prefetch());
        floods().for_each(|id| self.floods[id].prefetch_tracks());
        floods().for_each(|id| self.floods[id].prefetch_tallies());
    }

    #[inline]
    fn count_one(&mut self, context: Context, observation: &Observation, mut path: &[Step]) {
        let entry = &observation.entry;
        let is_late = observation.is_slow || entry.at < context.now - PROMPT_MS;
        if observation.listed.forwarded_share.is_some() {
            self.tap(context, observation, path, is_late);
        }
        let mut claims = path.iter().filter_map(|step| step.key).flat_map(|id| &self.keys[id].claims);
        if let Some(&claim) = claims.find(|claim| claim.takes(entry))
            && context.listings.duty.names_floods()
            && !lets_pass(&mut self.carpets, context.now, &claim, entry)
        {
            if let Some(flood) = claim.flood() {
                self.give_to_flood(context, flood, observation);
            }
            let own_key = || path.iter().position(|step| step.length <= claim.selector.victim.length());
            path = if claim.is_exclusive() { &[] } else { &path[..=own_key().unwrap_or(0)] };
        }
        for step in path {
            if context.now < self.annexes_until
                && let Some(id) = step.key.filter(|&id| self.keys[id].is_of_an_annex(entry, context.routers))
            {
                step.entry(observation)
                    .iter()
                    .for_each(|entry| self.keys[id].measure_annex(entry, context.routers));
                continue;
            }
            if context.now < self.fine_until
                && let Some(id) = step.key.filter(|&id| context.now < self.keys[id].fine.end)
            {
                self.log_finely(context, id, step, observation, is_late);
                continue;
            }
            let Some(entry) = step.entry(observation) else { continue };
            if let Some(id) = step.key.or_else(|| self.count_unfollowed(context, &entry, step, observation)) {
                self.log(context, id, step.digest, entry, is_late);
            }
        }
    }

    fn tap(&mut self, context: Context, observation: &Observation, path: &[Step], is_late: bool) {
        let mut narrower_flood = None;
        for (step, key) in path.iter().filter_map(|step| Some((step, &self.keys[step.key?]))) {
            let claim = key.claims.iter().position(|claim| claim.selector.selects(&observation.entry));
            let flood = narrower_flood.or(claim.map(|place| (place + 1) as u8));
            let tapped = |entry| Tapped::Sample { key: step.digest, entry, is_late, flood };
            let is_sent = |entry: &Entry| key.is_forwarded && !key.is_of_an_annex(entry, context.routers);
            let entry =
                if context.now < key.fine.end { Some(observation.entry) } else { step.entry(observation) };
            self.tapped.extend(entry.filter(is_sent).map(tapped));
            narrower_flood = flood.and(Some(0));
        }
    }

    #[inline]
    pub(super) fn give_to_flood(&mut self, context: Context, flood: FloodId, observation: &Observation) {
        match self.carpets.get_mut(&flood) {
            Some(carpet) => self.surging.extend(carpet.hold(context.now, observation).then_some(flood)),
            None => self.floods[flood].count(&observation.entry, context.routers),
        }
    }

    #[inline]
    fn log(
        &mut self,
        Context { now, routers, .. }: Context,
        id: KeyId,
        digest: Digest,
        entry: Entry,
        is_late: bool,
    ) {
        let key = &mut self.keys[id];
        let arrival = Arrival { now, entry: &entry, is_late, doubt_per_s: routers.doubt_per_s() };
        let mut has_risen = key.gauges.add(arrival, key.policy())
            | key.gauges.add_to_areas(arrival, key.prefix, &key.baselines.surpluses);
        if key.listed.has_ceiling() && key.prefix.is_host() {
            has_risen |= key.gauges.add_volume(now, &entry, key.listed.volume_ceiling);
        }
        let is_on_loan = key.charged_to.is_some_and(Payer::is_loan);
        // Its counters must have no gap when the loan is recalled.
        if is_on_loan {
            self.picker.add(
                digest,
                entry.class,
                key.policy().pick_share(entry.class, entry.weight, entry.length),
            );
        }
        let spared = (is_on_loan && key.log.len() < SPARED_LOG).then_some(entry.weight);
        let Some(weight) = spared.or_else(|| self.room.admit(now, digest, &entry, key.log.len())) else {
            key.thinned_at = now;
            return;
        };
        let entry = Entry { weight, ..entry };
        key.log.push(entry, is_late, &mut self.room);
        if has_risen {
            if !key.is_cold_block(routers) && !routers.has_many_liars() {
                self.signs.on_rise(now, &mut key.rise);
            }
            key.rise.add(now, &entry).into_iter().for_each(|due| self.to_weigh.add(due, digest));
            key.rise.has_late_news |= is_late;
        }
    }

    /// The block's gauges are set for its usual thinning, so they get only the samples that outlast that.
    #[cold]
    fn log_finely(
        &mut self,
        context: Context,
        id: KeyId,
        step: &Step,
        observation: &Observation,
        is_late: bool,
    ) {
        let (Context { now, routers, .. }, key) = (context, &mut self.keys[id]);
        let fills_gauge = step.entry(observation).is_some_and(|entry| {
            let arrival = Arrival { now, entry: &entry, is_late, doubt_per_s: routers.doubt_per_s() };
            key.gauges.add(arrival, key.policy())
                | key.gauges.add_to_areas(arrival, key.prefix, &key.baselines.surpluses)
        });
        let Some(weight) = self.room.admit(now, step.digest, &observation.entry, key.log.len()) else {
            return;
        };
        let entry = Entry { weight, ..observation.entry };
        key.log.push(entry, is_late, &mut self.room);
        if fills_gauge || key.rise.classes.has(entry.class) {
            key.rise.add(now, &entry).into_iter().for_each(|due| self.to_weigh.add(due, step.digest));
            key.rise.has_late_news |= is_late;
        }
    }

    /// Returns the key if it is followed from now on. A followed key is not counted, or it would get every key
    /// picked that shares its counters.
    #[inline]
    fn count_unfollowed(
        &mut self,
        context: Context,
        entry: &Entry,
        step: &Step,
        &Observation { listed, is_slow, .. }: &Observation,
    ) -> Option<KeyId> {
        let prefix = Prefix::new(entry.destination, step.length);
        let share = listed.policy(prefix).pick_share(entry.class, entry.weight, entry.length);
        let count = self.picker.add(step.digest, entry.class, share);
        let is_kept = prefix.is_host()
            && HostHistory::keeps(entry.class)
            && !is_slow
            && context.routers.are_whole_cell();
        if count.is_none() && !is_kept {
            return None;
        }
        // An earlier sample of the batch may have picked it.
        let id =
            self.keys.find_digest(step.digest).or_else(|| self.pick(context, entry, prefix, listed, count?));
        if id.is_none() && is_kept {
            self.host_history.add(context.now, step.digest, *entry);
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
        let usual_per_s = self.picker.usual_counts_per_s(self.keys.digester.of(prefix), entry.class);
        let was_watched = self.unwatched.exposure_ms(prefix, context.routers) > 0;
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
        key.gauges.set_drains(&key.baselines, context.routers, policy);
        key.charged_to = Some(payer);
        if prefix.is_host() {
            self.log_host_history(context, id);
        }
        Some(id)
    }

    fn log_host_history(&mut self, context: Context, id: KeyId) {
        let (host, digest) = (self.keys[id].prefix, self.keys.digester.of(self.keys[id].prefix));
        for (now, entry) in self.host_history.of_host(context.now, digest, host.first()) {
            self.log(Context { now, ..context }, id, digest, entry, entry.at < now - PROMPT_MS);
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
        let Some(behind_since) = self.waiting.waiting_since() else { return false };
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
        let exposure_ms = (self.unwatched.exposure_ms(prefix, context.routers))
            .min(self.refined.exposure_ms(prefix, context.routers).max(1));
        // Only the counters know a key that may have been refused, and young ones are mostly noise.
        let is_unknown = exposure_ms < PICKING_MS
            && self.room.may_have_refused(context.now, prefix, context.routers.liars());
        let exposure_ms = if is_unknown { 0 } else { exposure_ms };
        let watched_from = self.unwatched.watched_from(prefix, context.routers);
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
        if self.refined.exposure_ms(key.prefix, routers) < routers.exposure_ms().min(1) {
            let (policy, weight) = (key.policy(), routers.typical_weight);
            let former = SamplingPolicy { fineness: 1.0, ..policy };
            let [own_weight, former_weight] = [policy, former].map(|it| it.thinned(class, weight));
            return former_weight / own_weight / (RECENT_S * former.pick_share(class, former_weight, 0));
        }
        let counted = self.picker.usual_counts_per_s(self.keys.digester.of(key.prefix), class) / share;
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
