//! The one place where baselines are learned.
//!
//! A sample is learned once its router's watermark has passed it by the longest window. A flood has been named by
//! then, and its track has taken its samples out of the log, so no flood becomes normal. A track takes the calm
//! traffic of its classes too, so those stand still meanwhile. In the blocks around its victim they fade a little.

use floodwatch_model::shape::{CLASSES, Class};

use super::Key;
use super::by_router::{ByRouter, Learnable};
use super::gains::{Gain, Gains};
use super::pooling::{Pooling, Terms as PoolingTerms};
use crate::baseline::areas::{Cut, Grid, MOST_GRIDS, Position};
use crate::baseline::level::Level;
use crate::baseline::sharing::SharedAdditions;
use crate::baseline::surplus::Slot;
use crate::baseline::{Row, has_lengths, length_place};
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::listings::Terms;
use crate::room::MemoryQuota;
use crate::routers::{MEMORY_MS, RouterIndex, Routers, Standing};
use crate::thresholds::{MOST_POOLED_PER_S, NEGLIGIBLE_SURPLUS_PER_S, SELDOM_PER_S};
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// The lists of one round. They are empty between two rounds, and a shard keeps them for their memory.
#[derive(Default)]
pub struct Scratch {
    by_router: ByRouter,
    shared: SharedAdditions,
    pooling: Pooling,
}

impl Key {
    /// Moves the samples that have become learnable from the log into the baselines. Those of the `claimed`
    /// classes are dropped.
    pub fn learn(
        &mut self,
        now: Ms,
        routers: &Routers,
        terms: &Terms,
        claimed: ClassSet,
        room: &mut MemoryQuota,
        scratch: &mut Scratch,
    ) {
        let growing = if self.is_warm(routers) { claimed } else { ClassSet::default() };
        let since = self.baselines.learned_second;
        let heard_ms = routers.learnable_since(since, None);
        self.baselines.learned_second = since.max(routers.second);
        self.baselines.exposure_ms += heard_ms;
        let exposure_ms = self.baselines.exposure_ms;
        self.baselines
            .watched_from
            .take_if(|from| exposure_ms > 2 * MEMORY_MS && !routers.have_lately_lacked(*from));
        self.baselines.relearning.take_if(|it| now > it.from + 2 * MEMORY_MS);
        let distrusted = self.distrusted.clone();
        // A flood that too few routers have shown waits for the slowest cache, which may confirm it.
        let learnable_until = |router: RouterIndex| match distrusted.iter().any(|it| it.router == router) {
            true => routers[router].learnable_until.min(routers.all_complete_until),
            false => routers[router].learnable_until,
        };
        self.distrusted.retain(|distrust| distrust.flooded_at > learnable_until(distrust.router));
        let gains = Gains {
            routers,
            heard_ms: routers.each_learnable_since(since),
            of_departed: Gain::new(heard_ms, exposure_ms),
            exposure_ms,
            watched_from: self.baselines.watched_from,
            relearning: self.baselines.relearning,
            claimed,
            distrusted: &distrusted,
        };
        let others = self.traffic_beside(growing, routers);
        let shared_ms = exposure_ms.min(routers.exposure_ms());
        let shared_gain = Gain::new(heard_ms, shared_ms);
        // Routers that are silent or behind add nothing to what is shared, so their part of it must not fade meanwhile.
        let heard =
            (routers.mean_learnable_since(since) as f32 / shared_ms.clamp(1, MEMORY_MS) as f32).min(1.0);
        self.fade_shared(shared_gain.replaced, heard, claimed);
        self.take_learnable(now, routers, room, learnable_until, &mut scratch.by_router);
        let (rounds, most_pooled) = (shared_gain.rounds, MOST_POOLED_PER_S * shared_gain.replaced);
        let pooling = PoolingTerms { routers, groups: &terms.groups, rounds, most_pooled };
        self.learn_rows(&pooling, &gains, scratch);
        self.learn_shared(&mut scratch.shared, routers, shared_gain);
        let shared = Class::ALL.into_iter().zip(&mut self.baselines.shared);
        shared
            .filter(|&(class, _)| has_peaks(class))
            .for_each(|(_, shared)| shared.pool.note_peak(shared_gain.is_young));
        self.baselines.all_shared_mut().for_each(|levels| levels.note_peaks(shared_gain.is_young));
        self.grow_with_other_traffic(growing, others, routers);
        self.settle(routers, terms);
    }

    /// For each class, the time before which its samples were not counted.
    fn watched_from(&self) -> impl Fn(Class) -> Option<Ms> + use<> {
        let (of_all, relearning) = (self.baselines.watched_from, self.baselines.relearning);
        move |class| of_all.max(relearning.filter(|it| it.classes.has(class)).map(|it| it.from))
    }

    fn learn_shared(&mut self, additions: &mut SharedAdditions, routers: &Routers, gain: Gain) {
        let (policy, baselines) = (self.policy(), &mut self.baselines);
        let sample = |slot: Slot| slot.sample(policy, routers);
        baselines.surpluses.0.retain(|&(router, slot), level| {
            level.usual() >= NEGLIGIBLE_SURPLUS_PER_S * sample(slot)
                && routers[router].standing != Standing::Departed
        });
        additions.share(baselines, routers.liars(), gain.rounds * gain.per_unit, sample);
        let surpluses = &mut baselines.surpluses.0;
        surpluses.shrink_to(surpluses.len() + surpluses.len() / 4);
        for (&(_, slot), level) in surpluses {
            if level.usual() >= SELDOM_PER_S * sample(slot) {
                level.note_peak(gain.is_young);
            }
        }
    }

    /// The shares are of the prior, and of the levels that all routers add to.
    fn fade_shared(&mut self, prior_share: f32, share: f32, claimed: ClassSet) {
        for class in Class::ALL.into_iter().filter(|&class| !claimed.has(class)) {
            let shared = &mut self.baselines.shared[class as usize];
            shared.prior *= 1.0 - prior_share;
            shared.pool.recent *= 1.0 - share;
        }
        let areas = self.baselines.areas.iter_mut().filter(|&(class, _)| !claimed.has(class));
        areas.for_each(|(_, levels)| levels.fade(1.0 - share));
        for (&(_, slot), level) in &mut self.baselines.surpluses.0 {
            if !slot.class().map_or_else(|| claimed.iter().any(has_lengths), |class| claimed.has(class)) {
                level.recent *= 1.0 - share;
            }
        }
        // The classes share the levels of lengths, so those stand still with any of them.
        let lengths = self.baselines.lengths.iter_mut().filter(|_| !claimed.iter().any(has_lengths));
        lengths.for_each(|lengths| lengths.fade(1.0 - share));
    }

    #[inline(never)]
    fn take_learnable(
        &mut self,
        now: Ms,
        routers: &Routers,
        room: &mut MemoryQuota,
        learnable_until: impl Fn(RouterIndex) -> Ms,
        by_router: &mut ByRouter,
    ) {
        // Samples that are yet to be weighed need their windows, so those are learned in the next round.
        let weighed_until = self.moments_from(routers).unwrap_or(Ms::MAX) - LONGEST_WINDOW_MS - 1;
        let cuts: [_; MOST_GRIDS] = std::array::from_fn(|depth| Cut::of(self.prefix.length(), depth as u8));
        let (cuts, watched_from) = (&cuts[..self.grids().into()], self.watched_from());
        let is_newly_watched = self.baselines.watched_from.is_some() || self.baselines.relearning.is_some();
        by_router.set_routers(routers.len());
        self.log.take_learnable(
            now,
            #[inline(always)]
            |router| learnable_until(router).min(weighed_until),
            room,
            #[inline(always)]
            |entry| {
                let &Entry { router, at, weight, class, length, destination, .. } = entry;
                let was_watched = !is_newly_watched
                    || Some(at) > watched_from(class).map(|it| routers[router].shows_from(it));
                if was_watched && routers[router].coverage.was_heard_at(at) {
                    let position = Position::of(cuts, destination);
                    by_router.add(router, Learnable { weight, class, length, position });
                }
            },
        );
    }

    /// How many it has for each class that can be a flood.
    fn grids(&self) -> u8 {
        if self.prefix.is_host() { 0 } else { Grid::count_in(self.prefix) }
    }

    /// Gives every row its new mean, and a new row to each router and class that has samples and no row. Those that do
    /// not matter go into the pool.
    #[inline(never)]
    fn learn_rows(
        &mut self,
        terms: &PoolingTerms,
        gains: &Gains<impl Fn(RouterIndex) -> Ms>,
        Scratch { by_router, shared, pooling }: &mut Scratch,
    ) {
        let (policy, routers, claimed) = (self.policy(), terms.routers, gains.claimed);
        let count = self.grids();
        let grids = Class::ALL.map(|class| if policy.can_flood(class) { count } else { 0 });
        let learns_lengths = !claimed.iter().any(has_lengths);
        let with_lengths =
            ClassSet::from_iter(Class::ALL.into_iter().filter(|&it| learns_lengths && has_lengths(it)));
        let apart = self.baselines.relearning.map_or(claimed, |it| claimed | it.classes);
        let (mut rows, mut additions) = (&self.baselines.rows[..], [(0, 0.0); CLASSES]);
        rows.iter().for_each(|row| by_router.include(row.router));
        by_router.drain(
            #[inline(always)]
            |router, samples| {
                let (usual_gain, mut classes) = (gains.usual(router), ClassSet::default());
                let gain_of =
                    |class| if apart.has(class) { gains.of_class(router, class) } else { usual_gain };
                let router_weight = routers[router].pooling_weight();
                for Learnable { weight, class, length, position } in samples {
                    let pps = weight * gain_of(class).per_unit;
                    for depth in 0..grids[class as usize] {
                        shared.add(Some(Grid { class, depth }), position.area(depth), router, pps);
                    }
                    if with_lengths.has(class) {
                        let per_s = pps / policy.thinned(class, router_weight);
                        shared.add(None, length_place(class, length) as u8, router, per_s);
                    }
                    let (samples, added_pps) = &mut additions[class as usize];
                    (*samples, *added_pps, classes) =
                        (*samples + 1, *added_pps + pps, classes | class.into());
                }
                let mut own;
                (own, rows) = rows.split_at(rows.iter().take_while(|row| row.router == router).count());
                for class in own.iter().fold(classes, |classes, row| classes | row.class.into()).iter() {
                    let (gain, (samples, added_pps)) =
                        (gain_of(class), std::mem::take(&mut additions[class as usize]));
                    let weight = policy.thinned(class, router_weight);
                    let mut row = Row { router, class, level: Level::default(), baseline_pps: 0.0 };
                    if let [first, rest @ ..] = own
                        && first.class == class
                    {
                        (row, own) = (*first, rest);
                    } else if pooling.takes_new(terms, (router, class), samples, added_pps / weight) {
                        continue;
                    }
                    row.level.recent = row.level.recent * (1.0 - gain.replaced) + added_pps;
                    if has_peaks(class) {
                        row.level.note_peak(gain.is_young);
                    }
                    pooling.add(row, samples, weight);
                }
            },
        );
        pooling.finish(terms, &mut self.baselines);
    }
}

/// Downloads have no hostile shape, and their peaks would keep every subscriber's key for a week.
fn has_peaks(class: Class) -> bool {
    class != Class::Download
}
