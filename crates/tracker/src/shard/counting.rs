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
pub struct FineBlocks {
    each: [Ms; 256],
    any: Ms,
}

impl FineBlocks {
    pub fn add(&mut self, block: Prefix, until: Ms) {
        self.each[Self::place(block.first())] = until;
        self.any = self.any.max(until);
    }

    #[inline]
    fn may_have(&self, now: Ms, address: u128) -> bool {
        now < self.any && now < self.each[Self::place(address)]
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
        Self {
            fine: FineBlocks { each: [LONG_AGO; _], any: LONG_AGO },
            annexes_until: LONG_AGO,
            visits: 0,
            hosts,
            steps,
            unfollowed,
        }
    }
}

/// One sample on its way to one key.
#[derive(Clone, Copy)]
struct Step {
    digest: Digest,
    key: Option<KeyId>,
    observation: u16,
    length: u8,
    /// Where the key may have the gauges of the sample's class.
    gauges: u8,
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
            if let Some(key) = step.key.map(|id| &self.keys[id]) {
                let entry = &batch[usize::from(step.observation)].entry;
                has_claims |= key.may_have_claims;
                step.gauges = key.gauges.prefetch_class(entry.class, &mut self.wanted);
                // Most samples of a key with a claim go to a flood, and not into its log.
                if !key.may_have_claims {
                    key.log.prompt().prefetch_next(&mut self.wanted);
                    self.room.prefetch(step.digest, entry, key.log.len(), &mut self.wanted);
                }
            }
        }
        self.wanted.fetch();
        if has_claims {
            self.give_to_floods(context, batch, &mut steps);
        }
        // Chance decides which steps have a key, so nothing branches on it.
        let mut followed = 0;
        unfollowed.extend_from_slice(&steps);
        for place in 0..steps.len() {
            let step = steps[place];
            (steps[followed], unfollowed[place - followed]) = (step, step);
            followed += usize::from(step.key.is_some());
        }
        unfollowed.truncate(steps.len() - followed);
        steps.truncate(followed);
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
            self.keys[id].gauges.prefetch_parts(step.gauges, step.length, entry, &mut self.wanted);
        }
        self.wanted.fetch();
        for (step, id) in steps.iter().filter_map(|step| Some((step, step.key?))) {
            self.count_followed(context, id, step, &batch[usize::from(step.observation)]);
        }
        steps.clear();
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
        for (place, it) in (0..).zip(batch) {
            hosts.push(self.step(place, Prefix::host(it.entry.destination)));
        }
        self.guess_keys(batch, hosts.iter_mut());
        self.prefetch_floods(hosts);

        for (host, observation) in hosts.drain(..).zip(batch) {
            steps.push(host);
            let has_blocks = observation.block_weight > 0.0
                || self.floods.has_carpets()
                || self.counting.fine.may_have(context.now, observation.entry.destination);
            if has_blocks && !self.ends_at_host(&host, observation) {
                for block in Prefix::host(observation.entry.destination).blocks(observation.listed.length) {
                    steps.push(self.step(host.observation, block));
                }
            }
        }
        self.guess_keys(batch, steps.iter_mut().filter(|step| step.length < 128));
    }

    #[inline(always)]
    fn step(&mut self, observation: u16, prefix: Prefix) -> Step {
        let digest = self.keys.digester.of(prefix);
        self.keys.prefetch(digest, &mut self.wanted);
        Step { digest, key: None, observation, length: prefix.length(), gauges: u8::MAX }
    }

    /// Asks for each step's key, or for the counters that stand in for it.
    #[inline(always)]
    fn guess_keys<'a>(&mut self, batch: &[Observation], steps: impl Iterator<Item = &'a mut Step>) {
        self.wanted.fetch();
        for step in steps {
            let (observation, is_host) = (&batch[usize::from(step.observation)], step.length == 128);
            step.key = self.keys.guess(step.digest);
            match step.key {
                Some(id) => self.keys[id].prefetch(&mut self.wanted),
                None if is_host || observation.block_weight > 0.0 => {
                    self.unfollowed.prefetch(step.digest, is_host, observation.entry.class, &mut self.wanted)
                }
                None => {}
            }
        }
        self.wanted.fetch();
    }

    /// Whether a flood on the host takes the sample, and no block has any use for it.
    #[inline]
    fn ends_at_host(&self, host: &Step, observation: &Observation) -> bool {
        let is_claimed =
            |id| self.keys[id].standing_claims().iter().any(|claim| claim.takes(&observation.entry));
        !self.floods.is_empty() && host.key.is_some_and(is_claimed)
    }

    /// A sample reaches its flood's tallies through a claim, the flood and its tracks, so each gets a pass.
    fn prefetch_floods(&self, steps: &mut [Step]) {
        if self.floods.is_empty() {
            return;
        }
        steps.iter_mut().for_each(|step| step.key = self.keys.confirm(step.digest, step.key));
        let keys = || steps.iter().filter_map(|step| step.key).filter(|&id| self.keys[id].may_have_claims);
        let floods = || keys().filter_map(|id| self.keys[id].claims.first()?.flood());
        keys().for_each(|id| branches::prefetch_read_data::<_, 0>(&self.keys[id].claims));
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
        let mut claims =
            path.iter().filter_map(|step| step.key).flat_map(|id| self.keys[id].standing_claims());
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

    #[inline(always)]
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
            self.log(context, id, (step.length, observation.listed), entry, is_late);
        }
    }

    /// It is told the key's length and listing, so that a calm sample need not fetch the key's own copies.
    #[inline(always)]
    pub(super) fn log(
        &mut self,
        Context { now, routers, .. }: Context,
        id: KeyId,
        (key_length, listed): (u8, Listed),
        entry: Entry,
        is_late: bool,
    ) {
        let (key, prefix) = (&mut self.keys[id], Prefix::new(entry.destination, key_length));
        let (digest, policy, doubt_per_s) = (key.digest, listed.policy(prefix), routers.doubt_per_s());
        let arrival = Arrival { now, entry: &entry, is_late, doubt_per_s, key_length, policy };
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
        let weight = match key.log.len() {
            ..SPARED_LOG if is_on_loan => Some(entry.weight),
            log_len => self.room.admit(now, digest, &entry, log_len),
        };
        let Some(weight) = weight else {
            key.thinned_at = now;
            return;
        };
        let entry = Entry { weight, ..entry };
        key.log.push(&entry, key_length, is_late, routers.liars(), &mut self.room);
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
            let arrival =
                Arrival { now, entry: &entry, is_late, doubt_per_s, key_length: step.length, policy };
            key.gauges.add(arrival, &key.baselines.surpluses)
        });
        let Some(weight) = self.room.admit(now, step.digest, &observation.entry, key.log.len()) else {
            return;
        };
        let entry = Entry { weight, ..observation.entry };
        key.log.push(&entry, step.length, is_late, routers.liars(), &mut self.room);
        if fills_gauge || key.rise.classes.has(entry.class) {
            key.rise.add(now, &entry).into_iter().for_each(|due| self.to_weigh.add(due, step.digest));
            key.rise.has_late_news |= is_late;
        }
    }
}
