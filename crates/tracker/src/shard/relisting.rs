//! What a change of the prefix list does. Every address that was watched keeps its floods, baselines and warmth.

use std::collections::BTreeMap;

use super::table::KeyId;
use super::unwatched::Extent;
use super::{Context, Shard};
use crate::claim::Claim;
use crate::key::annexes::ANNEX_MS;
use crate::listings::{Listed, Listings};
use crate::prefix::Prefix;
use crate::shards::Shards;

impl Shards {
    /// Only the keys in and around the rows that have changed since the `former` list are touched.
    pub fn relist(&mut self, context: Context, former: &Listings) {
        let mut changes = former.changes(context.listings);
        // A wider row goes first, since a block takes its part of those around it before it takes in narrower ones.
        changes.sort_unstable();
        for &prefix in &changes {
            match (former.listed(prefix), context.listings.listed(prefix)) {
                (None, Some(_))
                    if context.listings.awaits_baselines(prefix) && former.is_protected(prefix) => {}
                (None, Some(_)) => self.watch(context, prefix, former),
                (Some(before), Some(listed)) => {
                    self.across(prefix).for_each(|mut shard| shard.regroup(context, prefix, before, listed))
                }
                (_, None) => {}
            }
        }
        for prefix in changes {
            self.across(prefix).for_each(|mut shard| shard.revise(context, prefix, former));
        }
    }

    /// Every key in the prefix learns anew.
    pub fn make_cold(&mut self, context: Context, prefix: Prefix) {
        self.across(prefix).for_each(|mut shard| shard.make_cold(context, prefix, Extent::AllWithin));
    }

    /// Only the addresses that were not watched are cold, and the blocks that have no others.
    fn watch(&mut self, context: Context, prefix: Prefix, former: &Listings) {
        let mut blocks = BTreeMap::<Prefix, Vec<Prefix>>::new();
        for part in former.parts_outside_rows(prefix) {
            let Some(listed) = context.listings.listed(part) else { continue };
            self.make_cold(context, part);
            part.blocks(listed.length).for_each(|block| blocks.entry(block).or_default().push(part));
        }
        for (block, parts) in blocks {
            let counts_for_it = |row: Prefix| {
                former
                    .listed(row)
                    .and(context.listings.listed(row))
                    .is_some_and(|it| it.length <= block.length())
            };
            let mut shard = self.of_mut(block);
            match counts_for_it(block) || former.rows_within(block).any(counts_for_it) {
                true => shard.annex(context, block, parts),
                false => shard.make_cold(context, block, Extent::OwnKey),
            }
        }
    }
}

impl Shard {
    /// None if it is not protected.
    fn key_for(&mut self, context: Context, prefix: Prefix) -> Option<KeyId> {
        let listed = context.listings.listed(prefix)?;
        Some(self.keys.find(prefix).unwrap_or_else(|| self.follow(context, prefix, listed)))
    }

    fn annex(&mut self, context: Context, block: Prefix, parts: Vec<Prefix>) {
        if let Some(id) = self.key_for(context, block) {
            self.keys[id].annex(context.now, parts);
            self.counting.annexes_until = context.now + ANNEX_MS;
        }
    }

    /// The prefix was watched, but may count for other blocks now.
    fn regroup(&mut self, context: Context, prefix: Prefix, before: Listed, listed: Listed) {
        // Keys that were too small to follow may be above the new floor.
        if listed.fineness < before.fineness {
            self.unfollowed.refined.add(prefix, Extent::AllWithin, context);
        }
        let host = Prefix::host(prefix.first());
        let had_them = |block: &Prefix| host.blocks(before.length).any(|it| it == *block);
        for block in host.blocks(listed.length).filter(|block| block.contains(prefix) && !had_them(block)) {
            match before.length < block.length() {
                true => self.part_from_wider(context, block, before),
                false => self.take_in(context, block, prefix),
            }
        }
        if let Some(id) = self.keys.find(prefix).filter(|_| before.length < listed.length) {
            self.keys[id].parted_at = context.now;
        }
    }

    /// It is quiet if no block around it is busy enough to be followed.
    fn part_from_wider(&mut self, context: Context, block: Prefix, before: Listed) {
        let Some(wider) = self.keys.around(block, before.length).next() else { return };
        if !self.keys[wider].is_warm(context.routers) {
            self.make_cold(context, block, Extent::OwnKey);
        } else if let Some(id) = self.key_for(context, block) {
            self.keys[id].baselines = self.keys[wider].baselines_in(block, context.routers);
        }
    }

    /// The `part` has lost its own row.
    fn take_in(&mut self, context: Context, block: Prefix, part: Prefix) {
        let Context { now, routers, .. } = context;
        match self.keys.find(part) {
            Some(own) if self.keys[own].is_warm(routers) && !self.keys[own].lacks_annexes(routers) => {
                let Some(id) = self.key_for(context, block) else { return };
                let (key, part) = self.keys.pair_mut(id, own);
                key.absorb(now, part, routers);
            }
            None if self.unfollowed.unwatched.exposure_ms(part, routers) > 0 => {}
            _ => self.annex(context, block, vec![part]),
        }
    }

    /// Gives the keys in and around a prefix their new terms, and each claim to the key that its samples now reach.
    fn revise(&mut self, context: Context, prefix: Prefix, former: &Listings) {
        let Context { routers, listings, .. } = context;
        let lengths = [former, listings].into_iter().filter_map(|it| Some(it.listed(prefix)?.length));
        let around = lengths.flat_map(|length| self.keys.around(prefix, length));
        let home = |&Claim { selector, .. }: &Claim| {
            selector.victim.narrowest_key(listings.listed(selector.victim)?.length)
        };
        for id in Vec::from_iter(self.keys.within(prefix).chain(around)) {
            let key = &mut self.keys[id];
            listings.terms(key.prefix).into_iter().for_each(|terms| key.settle(routers, &terms));
            self.floods.mark_relisted(key.floods());
            let is_astray = |claim: &mut Claim| home(claim).is_some_and(|home| home != key.prefix);
            for claim in Vec::from_iter(key.claims.extract_if(.., is_astray)) {
                let id = home(&claim)
                    .and_then(|it| self.key_for(context, it))
                    .expect("a victim's key is in its row");
                self.add_claim(context, id, claim);
                claim
                    .flood()
                    .into_iter()
                    .for_each(|flood| self.floods[flood].move_to(&self.keys[id], routers));
            }
        }
    }
}
