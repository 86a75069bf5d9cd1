//! A judge's keys. Each is [fed](crate::forward) its own samples and baselines, and learns nothing.

use super::table::KeyId;
use super::{Context, Shard};
use crate::baseline::Baselines;
use crate::claim::{FloodId, Selector};
use crate::classes::ClassSet;
use crate::intake::{Entry, Observation};
use crate::prefix::Prefix;
use crate::room::Urgency;
use crate::routers::RouterIndex;
use crate::time::PROMPT_MS;

impl Shard {
    /// None if no sample could have picked that key, or the router has no room for another.
    pub fn open_key(&mut self, context: Context, prefix: Prefix, router: RouterIndex) -> Option<KeyId> {
        self.keys.find(prefix).or_else(|| {
            let listed = context.listings.listed(prefix)?;
            let is_key = prefix.narrowest_key(listed.length) == Some(prefix);
            let payer = is_key.then(|| {
                self.room.ask_for_key(
                    context.now,
                    router,
                    prefix,
                    Urgency::SuddenHost { count: 1.0, was_watched: true },
                )
            });
            payer.flatten().map(|payer| {
                let id = self.follow(context, prefix, listed);
                self.keys[id].charged_to = Some(payer);
                id
            })
        })
    }

    /// Counts a sample for this key alone, since each key around it is sent its own copy. Returns the flood that takes it.
    pub fn feed(
        &mut self,
        context: Context,
        id: KeyId,
        entry: Entry,
        is_late: bool,
        risen: ClassSet,
    ) -> Option<Selector> {
        let (now, prefix, listed) = (context.now, self.keys[id].prefix, self.keys[id].listed);
        let claims = self.keys.on_path(entry.destination, listed.length).flat_map(|it| &self.keys[it].claims);
        let claim = claims.copied().find(|claim| claim.takes(&entry));
        let own = claim.and_then(|it| it.flood()).filter(|&it| self.floods[it].key == prefix);
        let claim = claim.filter(|claim| match own {
            Some(_) => !self.floods.lets_pass(now, claim, &entry),
            None => !self.floods.is_released(now, claim, &entry),
        });
        if let Some(flood) = claim.and(own) {
            let observation = Observation { entry, block_weight: entry.weight, listed, is_slow: is_late };
            self.floods.give(context, flood, &observation);
        }
        let (digest, key) = (self.keys.digester.of(prefix), &mut self.keys[id]);
        let is_its_key =
            |victim: Prefix| prefix.is_host() || victim.narrowest_key(listed.length) == Some(prefix);
        if claim.is_none_or(|claim| !claim.is_exclusive() && is_its_key(claim.selector.victim))
            && let Some(weight) = self.room.admit(now, digest, &entry, key.log.len())
        {
            let entry = Entry { weight, ..entry };
            key.log.insert(now, entry, is_late, &mut self.room);
            if let Some(due) = risen.has(entry.class).then(|| key.rise.add(now, &entry)).flatten() {
                self.to_weigh.add(due, digest);
            }
            key.rise.has_late_news |= risen.has(entry.class) && entry.at < now - PROMPT_MS;
        }
        claim.map(|claim| claim.selector)
    }

    /// None once no router forwards the key.
    pub fn set_baselines(&mut self, context: Context, id: KeyId, baselines: Option<Baselines>) {
        let key = &mut self.keys[id];
        key.is_forwarded = baselines.is_some();
        key.baselines = baselines.unwrap_or_default();
        context.listings.terms(key.prefix).into_iter().for_each(|terms| key.settle(context.routers, &terms));
        for flood in key.floods() {
            let flood = &mut self.floods[flood];
            let Some(terms) = context.listings.terms(flood.victim()) else { continue };
            flood.add_baselines_of_new_routers(context.now, key, &terms.limits, context.routers);
        }
    }

    /// In place of learning.
    pub(super) fn forget_old_samples(&mut self, Context { now, routers, .. }: Context, id: KeyId) {
        let key = &mut self.keys[id];
        key.distrusted.retain(|distrust| distrust.flooded_at > routers[distrust.router].learnable_until);
        key.log.take_learnable(now, |router| routers[router].learnable_until, &mut self.room, |_| {});
    }

    pub fn has_flood(&self, context: Context, selector: &Selector) -> bool {
        self.floods_on(context, selector.victim).any(|id| self.floods[id].facts.kind.selector == *selector)
    }

    pub fn floods_on(&self, context: Context, victim: Prefix) -> impl Iterator<Item = FloodId> {
        let listed = context.listings.listed(victim);
        let key = listed.and_then(|listed| self.keys.find(victim.narrowest_key(listed.length)?));
        let floods = key.into_iter().flat_map(|id| self.keys[id].floods());
        floods.filter(move |&id| self.floods[id].victim() == victim)
    }
}
