//! Takes a snapshot's baselines into a tracker, which may have its own for other routers.

use floodwatch_model::shape::Class;
use rustc_hash::FxHashSet;

use super::{SavedKey, Snapshot};
use crate::baseline::areas::Grid;
use crate::baseline::level::Level;
use crate::baseline::levels::{LEVELS, Levels};
use crate::baseline::{Row, has_lengths};
use crate::key::Key;
use crate::listings::Listings;
use crate::prefix::Prefix;
use crate::routers::{MEMORY_MS, RouterIndex, Routers};
use crate::shard::{Context, Shard};
use crate::shards::Shards;
use crate::thresholds::SELDOM_PER_S;
use crate::time::Ms;

/// Whose baselines are replaced.
pub struct Replaced {
    routers: FxHashSet<RouterIndex>,
    /// Their share of the snapshot's pools.
    brought: f32,
    /// The share of the tracker's own pools that other routers have filled.
    kept: f32,
}

impl Snapshot {
    pub(crate) fn restore_routers(&self, routers: &mut Routers) -> Replaced {
        let has_learned: Vec<_> =
            routers.iter().filter(|(_, it)| it.exposure_ms > 0).map(|(index, _)| index).collect();
        let mut replaced = FxHashSet::default();
        for saved in self.routers.iter().filter(|saved| saved.exposure_ms > 0) {
            let Some(index) = routers.index_of(saved.vantage) else { continue };
            routers[index].set_weight(saved.weight);
            routers[index].exposure_ms = at_most_the_memory(saved.exposure_ms);
            replaced.insert(index);
        }
        routers.summarize();
        let others = has_learned.iter().filter(|index| !replaced.contains(index)).count();
        Replaced {
            brought: (replaced.len() as f32 / self.sharing_routers as f32).min(1.0),
            kept: others as f32 / has_learned.len().max(1) as f32,
            routers: replaced,
        }
    }

    pub(crate) fn restore_keys(&self, context: Context, replaced: Replaced, shards: &mut Shards) {
        if replaced.routers.is_empty() {
            return;
        }
        let present = &context.listings.list;
        let list = self.list.as_ref().map_or(present.clone(), |saved| saved.revert(present).into());
        let former = Listings { list, ..context.listings.clone() };
        self.bring_keys(Context { listings: &former, ..context }, &replaced, shards);
        shards.relist(context, &former);
        shards.each_mut().for_each(|mut shard| settle(context, &mut shard));
    }

    fn bring_keys(&self, context: Context, replaced: &Replaced, shards: &mut Shards) {
        for mut shard in shards.each_mut() {
            self.unwatched
                .iter()
                .for_each(|&(net, extent)| shard.unfollowed.unwatched.add(net.into(), extent, context));
            for id in Vec::from_iter(shard.keys.within(Prefix::default())) {
                let quiet_ms = shard.unfollowed.unwatched.exposure_ms(shard.keys[id].prefix, context.routers);
                replaced.forget(&mut shard.keys[id], quiet_ms);
            }
        }
        for saved in self.keys.iter() {
            let prefix = Prefix::from(saved.net);
            let Some(terms) = context.listings.terms(prefix) else { continue };
            let shard = &mut *shards.of_mut(prefix);
            let id = shard.keys.find(prefix).unwrap_or_else(|| shard.follow(context, prefix, terms.listed));
            let key = &mut shard.keys[id];
            replaced.bring(&saved, key, context);
            key.settle(context.routers, &terms);
            // The loudest router pays, so a liar's decoys stay on its own account.
            let loudest = key.baselines.rows.iter().max_by_key(|row| row.level.usual().to_bits());
            if let Some(row) = loudest.filter(|_| key.charged_to.is_none() && key.claims.is_empty()) {
                key.charged_to = Some(shard.room.take_back_key(row.router));
            }
        }
    }
}

fn settle(context: Context, shard: &mut Shard) {
    for id in Vec::from_iter(shard.keys.within(Prefix::default())) {
        if let Some(terms) = context.listings.terms(shard.keys[id].prefix) {
            shard.keys[id].settle(context.routers, &terms);
            for flood in shard.keys[id].floods() {
                shard.floods[flood].take_baseline(
                    context.now,
                    &shard.keys[id],
                    &terms.limits,
                    context.routers,
                );
            }
        }
    }
}

impl Replaced {
    /// Takes out what the tracker has learned of those routers itself. If it has no others, the key is as quiet as
    /// any that the snapshot lacks.
    fn forget(&self, key: &mut Key, quiet_ms: Ms) {
        let baselines = &mut key.baselines;
        baselines.rows.retain(|row| !self.routers.contains(&row.router));
        baselines.surpluses.0.retain(|(router, _), _| !self.routers.contains(router));
        for shared in &mut baselines.shared {
            shared.prior *= self.kept;
            shared.pool = shared.pool.times(self.kept);
        }
        if self.kept == 0.0 {
            (baselines.lengths, baselines.areas) = Default::default();
            baselines.exposure_ms = quiet_ms;
        }
    }

    fn bring(&self, saved: &SavedKey, key: &mut Key, Context { day, routers, .. }: Context) {
        let aged = |mut level: Level| {
            level.pass_days(saved.day.map_or(0, |then| day.saturating_sub(then) as usize));
            level
        };
        let (policy, baselines) = (key.policy(), &mut key.baselines);
        baselines.set_day(day);
        let others_ms = if self.kept > 0.0 { baselines.exposure_ms } else { Ms::MAX };
        baselines.exposure_ms = others_ms.min(at_most_the_memory(saved.exposure_ms));
        baselines.watched_from.take_if(|_| !saved.is_newly_watched);
        // If the lengths are not known, all of the baseline may be of any one.
        let mut of_any_length = 0.0;
        for shared in &saved.shared {
            let own = &mut baselines.shared[shared.class as usize];
            own.prior += self.brought * shared.prior;
            own.pool = own.pool.blend(1.0, aged(shared.pool), self.share_of_pool(shared.pool));
            of_any_length += f32::from(has_lengths(shared.class)) * shared.pool.usual();
        }
        for row in &saved.rows {
            let Some(router) = routers.index_of(row.vantage).filter(|it| self.routers.contains(it)) else {
                continue;
            };
            baselines.rows.push(Row::new(router, row.class, aged(row.level)));
            let per_s = row.level.usual() / policy.thinned(row.class, routers[router].weight);
            of_any_length += f32::from(has_lengths(row.class)) * per_s;
        }
        for &(vantage, slot, level) in &saved.surpluses {
            let router = routers.index_of(vantage).filter(|it| self.routers.contains(it));
            baselines.surpluses.0.extend(router.map(|router| ((router, slot), aged(level))));
        }
        baselines.rows.sort_by_key(Row::order);
        baselines.rows.dedup_by_key(|row| row.order());
        let classes =
            Class::ALL.into_iter().filter(|&class| !key.prefix.is_host() && policy.can_flood(class));
        for grid @ Grid { class, .. } in classes.flat_map(|class| Grid::all(class, key.prefix)) {
            let brought = match &saved.areas {
                Some(areas) => areas.of(grid).map(|levels| levels.all().map(aged)),
                None => Some(
                    [Level::standing(saved.pps_of(class, policy.thinned(class, routers.typical_weight))); _],
                ),
            };
            let Some(brought) = brought.filter(|levels| levels.iter().any(|it| it.usual() > 0.0)) else {
                continue;
            };
            add(baselines.areas.of_mut(grid), brought);
        }
        if saved.lengths.is_some() || of_any_length > 0.0 {
            let brought = saved.lengths.as_ref().map(|levels| levels.all().map(aged));
            add(
                baselines.lengths.get_or_insert_default(),
                brought.unwrap_or([Level::standing(of_any_length); _]),
            );
        }
    }

    /// A thin service may be spread over just the routers that move, so they bring as much of a pool as can be theirs.
    fn share_of_pool(&self, pool: Level) -> f32 {
        let most_per_s = self.routers.len() as f32 * SELDOM_PER_S;
        self.brought.max((most_per_s / pool.usual()).min(1.0))
    }
}

impl SavedKey {
    /// `weight` is what one sample of its pool stands for.
    fn pps_of(&self, class: Class, weight: f32) -> f32 {
        let rows = self.rows.iter().filter(|row| row.class == class).map(|row| row.level.usual());
        rows.chain(self.shared.iter().filter(|it| it.class == class).map(|it| weight * it.pool.usual())).sum()
    }
}

fn at_most_the_memory(exposure_ms: u64) -> Ms {
    exposure_ms.min(MEMORY_MS.cast_unsigned()).cast_signed()
}

fn add(own: &mut Levels, brought: [Level; LEVELS]) {
    own.change(|all| {
        all.iter_mut().zip(brought).for_each(|(own, brought)| *own = own.blend(1.0, brought, 1.0))
    });
}
