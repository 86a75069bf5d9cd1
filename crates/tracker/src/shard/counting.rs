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
    pub fine: FineBlocks,
    /// Until then some block has an annex.
    pub annexes_until: Ms,
    /// All the steps that samples have been given.
    pub visits: u64,
    /// These are empty between two batches, and are kept for their memory.
    hosts: Vec<Step>,
    steps: Vec<Step>,
    unfollowed: Vec<Step>,
}

/// Until when some block in each /16 or /32 logs the samples that blocks are usually spared. Several may share a place.
pub struct FineBlocks([Ms; 256]);

impl FineBlocks {
    pub fn add(&mut self, block: Prefix, until: Ms) {
        self.0[Self::place(block.first())] = until;
    }

    #[inline]
    fn may_have(&self, now: Ms, address: u128) -> bool {
        now < self.0[Self::place(address)]
    }

    #[inline]
    fn place(address: u128) -> usize {
        let number = (address >> if Prefix::host(address).is_v4() { 16 } else { 96 }) as u32;
        usize::from(number.to_le_bytes().into_iter().fold(0, |place, byte| place ^ byte))
    }
}

impl Default for Counting {
    fn default() -> Self {
        let [hosts, steps, unfollowed] = Default::default();
        Self { fine: FineBlocks([LONG_AGO; _]), annexes_until: LONG_AGO, visits: 0, hosts, steps, unfollowed }
    }
}

/// One sample on its way to one key.
#[derive(Clone, Copy)]
struct Step {
    digest: Digest,
    key: Option<KeyId>,
    observation: u16,
    length: u8,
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
    /// Much of the time goes in cache misses. So each part of the work is done for the whole batch before the next, and
    /// asks for the memory that the next will need.
    pub fn count(&mut self, context: Context, batch: &[Observation]) {
        self.workload.on_counted(batch.len());
        let Counting { hosts, steps, unfollowed, .. } = &mut self.counting;
        let [mut hosts, mut steps, mut unfollowed] = [hosts, steps, unfollowed].map(std::mem::take);
        self.find_paths(context, batch, &mut hosts, &mut steps);
        self.counting.visits += steps.len() as u64;
        let mut has_claims = false;
        for step in &mut steps {
            step.key = self.keys.confirm(step.digest, step.key);
            has_claims |= step.key.is_some_and(|id| !self.keys[id].claims.is_empty());
        }
        if has_claims {
            self.give_to_floods(context, batch, &mut steps);
        }
        steps.retain(|step| {
            let Some(id) = step.key else {
                unfollowed.push(*step);
                return false;
            };
            let (key, entry) = (&self.keys[id], &batch[usize::from(step.observation)].entry);
            key.gauges.prefetch_class(entry.class, &mut self.wanted);
            key.log.prefetch(&mut self.wanted);
            self.room.prefetch(step.digest, entry, key.log.len(), &mut self.wanted);
            true
        });
        self.wanted.fetch();
        for step in unfollowed.drain(..) {
            let observation = &batch[usize::from(step.observation)];
            if let Some(entry) = step.entry(observation)
                && let Some(id) =
                    self.count_unfollowed(context, &entry, step.length, step.digest, observation)
            {
                steps.push(Step { key: Some(id), ..step });
            }
        }
        for (step, id) in steps.iter().filter_map(|step| Some((step, step.key?))) {
            let entry = &batch[usize::from(step.observation)].entry;
            self.keys[id].gauges.prefetch_parts(step.length, entry, &mut self.wanted);
        }
        self.wanted.fetch();
        for (step, id) in steps.drain(..).filter_map(|step| Some((step, step.key?))) {
            self.count_followed(context, id, &step, &batch[usize::from(step.observation)]);
        }
        (self.counting.hosts, self.counting.steps, self.counting.unfollowed) = (hosts, steps, unfollowed);
    }

    /// Lists each sample's host, and then the blocks around that which may have a use for it. The keys are guesses.
    #[inline]
    fn find_paths(
        &mut self,
        context: Context,
        batch: &[Observation],
        hosts: &mut Vec<Step>,
        steps: &mut Vec<Step>,
    ) {
        hosts.extend(
            (0..).zip(batch).map(|(place, it)| self.step(place, it, Prefix::host(it.entry.destination))),
        );
        self.wanted.fetch();
        self.prefetch_floods(hosts);

        for (host, observation) in hosts.drain(..).zip(batch) {
            steps.push(host);
            let has_blocks = observation.block_weight > 0.0
                || self.floods.has_carpets()
                || self.counting.fine.may_have(context.now, observation.entry.destination);
            if has_blocks && !self.ends_at_host(&host, observation) {
                let blocks = Prefix::host(observation.entry.destination).blocks(observation.listed.length);
                blocks.for_each(|block| steps.push(self.step(host.observation, observation, block)));
            }
        }
        self.wanted.fetch();
    }

    #[inline(always)]
    fn step(&mut self, place: u16, observation: &Observation, prefix: Prefix) -> Step {
        let digest = self.keys.digester.of(prefix);
        let key = self.keys.guess(digest);
        match key {
            Some(id) => self.keys[id].prefetch(&mut self.wanted),
            None if prefix.is_host() || observation.block_weight > 0.0 => {
                self.unfollowed.prefetch(digest, prefix.is_host(), observation.entry.class, &mut self.wanted)
            }
            None => {}
        }
        Step { digest, key, observation: place, length: prefix.length() }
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

    /// Gives each sample to the narrowest flood that claims it, and drops the steps that it then no longer takes.
    fn give_to_floods(&mut self, context: Context, batch: &[Observation], steps: &mut Vec<Step>) {
        let (mut start, mut kept) = (0, 0);
        while let Some(first) = steps.get(start) {
            let length = steps[start..].iter().take_while(|it| it.observation == first.observation).count();
            let (path, observation) = (&steps[start..start + length], &batch[usize::from(first.observation)]);
            let taken = self.give_to_flood(context, observation, path);
            steps.copy_within(start..start + taken, kept);
            (start, kept) = (start + length, kept + taken);
        }
        steps.truncate(kept);
    }

    /// Gives how many steps of its path the sample still takes.
    #[inline]
    fn give_to_flood(&mut self, context: Context, observation: &Observation, path: &[Step]) -> usize {
        let entry = &observation.entry;
        let mut claims = path.iter().filter_map(|step| step.key).flat_map(|id| &self.keys[id].claims);
        let Some(&claim) = claims.find(|claim| claim.takes(entry)) else { return path.len() };
        if self.floods.lets_pass(context.now, &claim, entry) {
            return path.len();
        }
        if let Some(flood) = claim.flood() {
            self.floods.give(context, flood, observation);
        }
        let own_key = || path.iter().position(|step| step.length <= claim.selector.victim.length());
        if claim.is_exclusive() { 0 } else { 1 + own_key().unwrap_or(0) }
    }

    #[inline]
    fn count_followed(&mut self, context: Context, id: KeyId, step: &Step, observation: &Observation) {
        let Context { now, routers, .. } = context;
        let is_late = observation.is_slow || observation.entry.at < now - PROMPT_MS;
        if now < self.counting.annexes_until && self.keys[id].is_of_an_annex(&observation.entry, routers) {
            step.entry(observation).iter().for_each(|entry| self.keys[id].measure_annex(entry, routers));
        } else if self.counting.fine.may_have(now, observation.entry.destination)
            && now < self.keys[id].fine.end
        {
            self.log_finely(context, id, step, observation, is_late);
        } else if let Some(entry) = step.entry(observation) {
            self.log(context, id, (step.prefix(&entry), observation.listed), entry, is_late);
        }
    }

    /// It is told the key's prefix and listing, so that a calm sample need not fetch the key's own copies.
    #[inline(always)]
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
