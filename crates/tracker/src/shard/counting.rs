//! A sample's way through a shard. It counts for the narrowest flood that claims it. Otherwise it goes to its host and
//! to each block around that: into the log if the key is followed, and else into the counters that pick keys.

use super::table::KeyId;
use super::{Context, Shard};
use crate::chance::Digest;
use crate::intake::{Entry, Observation};
use crate::key::gauges::Arrival;
use crate::listings::Listed;
use crate::prefix::Prefix;
use crate::room::Payer;
use crate::time::{LONG_AGO, Ms, PROMPT_MS};

/// A key is lent its room so that it can show a flood. So many samples name most floods, and are never thinned.
const SPARED_LOG: usize = 32;

/// What a sample's way depends on, beside its keys and floods.
pub struct Counting {
    /// Until then some block logs the samples that blocks are usually spared.
    pub fine_until: Ms,
    /// Until then some block has an annex.
    pub annexes_until: Ms,
    /// Both are empty between two batches, and are kept for their memory.
    hosts: Vec<Step>,
    steps: Vec<Step>,
}

impl Default for Counting {
    fn default() -> Self {
        Self { fine_until: LONG_AGO, annexes_until: LONG_AGO, hosts: Vec::new(), steps: Vec::new() }
    }
}

/// One sample on its way to one key.
struct Step {
    observation: u32,
    key: Option<KeyId>,
    length: u8,
    digest: Digest,
}

impl Step {
    #[inline]
    fn prefix(&self, entry: &Entry) -> Prefix {
        Prefix::new(entry.destination, self.length)
    }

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
        self.workload.on_counted(batch.len());
        let mut steps = std::mem::take(&mut self.counting.steps);
        let mut hosts = std::mem::take(&mut self.counting.hosts);
        hosts
            .extend((0..).zip(batch).map(|(place, it)| self.step(place, Prefix::host(it.entry.destination))));
        self.guess_keys(batch, &mut hosts, |_| true);
        self.prefetch_floods(&mut hosts);
        for host in hosts.drain(..) {
            let (place, observation) = (host.observation, &batch[host.observation as usize]);
            let has_blocks = observation.block_weight > 0.0
                || self.floods.has_carpets()
                || context.now < self.counting.fine_until;
            let has_blocks = has_blocks && !self.ends_at_host(&host, observation);
            steps.push(host);
            if has_blocks {
                let blocks = Prefix::host(observation.entry.destination).blocks(observation.listed.length);
                blocks.for_each(|block| steps.push(self.step(place, block)));
            }
        }
        self.guess_keys(batch, &mut steps, |step| step.length < 128);
        for step in &mut steps {
            step.key = self.keys.confirm(step.digest, step.key);
            if let Some(id) = step.key {
                let (key, entry) = (&self.keys[id], &batch[step.observation as usize].entry);
                key.gauges.prefetch_class(entry.class, &mut self.wanted);
                key.log.prefetch(&mut self.wanted);
                self.room.prefetch(step.digest, entry, key.log.len(), &mut self.wanted);
            }
        }
        self.wanted.fetch();
        for (step, id) in steps.iter().filter_map(|step| Some((step, step.key?))) {
            let entry = &batch[step.observation as usize].entry;
            self.keys[id].gauges.prefetch_parts(step.prefix(entry), entry, &mut self.wanted);
        }
        self.wanted.fetch();
        for path in steps.chunk_by(|one, next| one.observation == next.observation) {
            self.count_one(context, &batch[path[0].observation as usize], path);
        }
        steps.clear();
        (self.counting.hosts, self.counting.steps) = (hosts, steps);
    }

    #[inline]
    fn step(&self, observation: u32, key: Prefix) -> Step {
        Step { observation, key: None, length: key.length(), digest: self.keys.digester.of(key) }
    }

    #[inline]
    fn guess_keys(&mut self, batch: &[Observation], steps: &mut [Step], is_new: impl Fn(&Step) -> bool) {
        steps.iter_mut().filter(|it| is_new(it)).for_each(|step| step.key = self.keys.guess(step.digest));
        for step in steps.iter().filter(|it| is_new(it)) {
            let observation = &batch[step.observation as usize];
            match step.key {
                Some(id) => self.keys[id].prefetch(&mut self.wanted),
                None if step.entry(observation).is_some() => self.unfollowed.prefetch(
                    step.digest,
                    step.length == 128,
                    observation.entry.class,
                    &mut self.wanted,
                ),
                None => {}
            }
        }
        self.wanted.fetch();
    }

    /// Whether a flood on the host takes the sample, and no block has any use for it.
    #[inline]
    fn ends_at_host(&self, host: &Step, observation: &Observation) -> bool {
        let is_claimed = |id| self.keys[id].claims.iter().any(|claim| claim.takes(&observation.entry));
        !self.floods.is_empty() && host.key.is_some_and(is_claimed)
    }

    /// A sample reaches its flood's tallies through a claim, the flood and its tracks, so each gets a pass.
    fn prefetch_floods(&self, steps: &mut [Step]) {
        if self.floods.is_empty() {
            return;
        }
        steps.iter_mut().for_each(|step| step.key = self.keys.confirm(step.digest, step.key));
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
        let mut claims = path.iter().filter_map(|step| step.key).flat_map(|id| &self.keys[id].claims);
        if let Some(&claim) = claims.find(|claim| claim.takes(entry))
            && !self.floods.lets_pass(context.now, &claim, entry)
        {
            if let Some(flood) = claim.flood() {
                self.floods.give(context, flood, observation);
            }
            let own_key = || path.iter().position(|step| step.length <= claim.selector.victim.length());
            path = if claim.is_exclusive() { &[] } else { &path[..=own_key().unwrap_or(0)] };
        }
        for step in path {
            if context.now < self.counting.annexes_until
                && let Some(id) = step.key.filter(|&id| self.keys[id].is_of_an_annex(entry, context.routers))
            {
                step.entry(observation)
                    .iter()
                    .for_each(|entry| self.keys[id].measure_annex(entry, context.routers));
                continue;
            }
            if context.now < self.counting.fine_until
                && let Some(id) = step.key.filter(|&id| context.now < self.keys[id].fine.end)
            {
                self.log_finely(context, id, step, observation, is_late);
                continue;
            }
            let Some(entry) = step.entry(observation) else { continue };
            if let Some(id) = step
                .key
                .or_else(|| self.count_unfollowed(context, &entry, step.length, step.digest, observation))
            {
                self.log(context, id, (step.prefix(&entry), observation.listed), entry, is_late);
            }
        }
    }

    /// It is told the key's prefix and listing, so that a calm sample need not fetch the key's own copies.
    #[inline]
    pub(super) fn log(
        &mut self,
        Context { now, routers, .. }: Context,
        id: KeyId,
        (prefix, listed): (Prefix, Listed),
        entry: Entry,
        is_late: bool,
    ) {
        let key = &mut self.keys[id];
        let (digest, policy, doubt_per_s) = (key.digest, listed.policy(prefix), routers.doubt_per_s());
        let arrival = Arrival { now, entry: &entry, is_late, doubt_per_s, key: prefix, policy };
        let mut has_risen = key.gauges.add(arrival, &key.baselines.surpluses);
        if listed.has_ceiling() && prefix.is_host() {
            has_risen |= key.gauges.add_volume(now, &entry, listed.volume_ceiling);
        }
        let is_on_loan = self.room.has_lent() && key.charged_to.is_some_and(Payer::is_loan);
        // Its counters must have no gap when the loan is recalled.
        if is_on_loan {
            self.unfollowed.picker.add(
                digest,
                entry.class,
                policy.pick_share(entry.class, entry.weight, entry.length),
            );
        }
        let spared = (is_on_loan && key.log.len() < SPARED_LOG).then_some(entry.weight);
        let Some(weight) = spared.or_else(|| self.room.admit(now, digest, &entry, key.log.len())) else {
            key.thinned_at = now;
            return;
        };
        let entry = Entry { weight, ..entry };
        key.log.push(entry, is_late, routers.liars(), &mut self.room);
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
            let (doubt_per_s, policy) = (routers.doubt_per_s(), key.policy());
            let arrival = Arrival { now, entry: &entry, is_late, doubt_per_s, key: key.prefix, policy };
            key.gauges.add(arrival, &key.baselines.surpluses)
        });
        let Some(weight) = self.room.admit(now, step.digest, &observation.entry, key.log.len()) else {
            return;
        };
        let entry = Entry { weight, ..observation.entry };
        key.log.push(entry, is_late, routers.liars(), &mut self.room);
        if fills_gauge || key.rise.classes.has(entry.class) {
            key.rise.add(now, &entry).into_iter().for_each(|due| self.to_weigh.add(due, step.digest));
            key.rise.has_late_news |= is_late;
        }
    }
}
