//! The one place where baselines are learned.
//!
//! A sample is learned once its router's watermark has passed it by the longest window. A flood has been named by
//! then, and its track has taken its samples out of the log, so no flood becomes normal. A track takes the calm
//! traffic of its classes too, so those stand still meanwhile. In the blocks around its victim they fade a little.

use floodwatch_model::shape::{CLASSES, Class};

use super::Key;
use super::by_router::{ByRouter, Learnable};
use crate::baseline::areas::{Grid, Position};
use crate::baseline::level::Level;
use crate::baseline::sharing::SharedAdditions;
use crate::baseline::surplus::Slot;
use crate::baseline::{Row, has_lengths, length_place};
use crate::classes::ClassSet;
use crate::group::Group;
use crate::intake::Entry;
use crate::listings::Terms;
use crate::room::MemoryQuota;
use crate::routers::{MEMORY_MS, RouterIndex, Routers, Standing};
use crate::thresholds::{
    MOST_POOLED_PER_S, NEGLIGIBLE_PER_S, NEGLIGIBLE_SURPLUS_PER_S, SELDOM_PER_S, UNPOOLED_ROUTERS,
    YOUNG_BASELINE_MS,
};
use crate::time::{LONGEST_WINDOW_MS, Ms, seconds};

/// What chance may give one router in a round is reckoned for a round of up to this length, and grows with a longer one.
const USUAL_ROUND_MS: Ms = 6000;

/// How one round of learning changes the means of one router, or the shared ones.
#[derive(Clone, Copy)]
struct Gain {
    /// The share of a mean that is replaced. A young mean is a plain one.
    replaced: f32,
    /// What each packet or sample adds to a rate.
    per_unit: f32,
    is_young: bool,
    /// How many usual rounds it stands for, and at least one.
    rounds: f32,
}

impl Gain {
    #[inline]
    fn new(heard_ms: Ms, exposure_ms: Ms) -> Self {
        let per_unit =
            if heard_ms > 0 { seconds(exposure_ms.min(MEMORY_MS).max(heard_ms)).recip() } else { 0.0 };
        Self {
            replaced: (seconds(heard_ms) * per_unit).min(1.0),
            per_unit,
            is_young: exposure_ms < YOUNG_BASELINE_MS,
            rounds: heard_ms.max(USUAL_ROUND_MS) as f32 / USUAL_ROUND_MS as f32,
        }
    }
}

/// A row, with the samples that it has just had.
struct Learned {
    row: Row,
    samples: u32,
    /// What one of those stands for, and how many it usually has in a second.
    weight: f32,
    rate: f32,
}

/// The lists of one round. They are empty between two rounds, and a shard keeps them for their memory.
#[derive(Default)]
pub struct Scratch {
    by_router: ByRouter,
    shared: SharedAdditions,
    learned: Vec<Learned>,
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
        self.baselines.watched_from.take_if(|_| exposure_ms > 2 * MEMORY_MS);
        self.baselines.relearning.take_if(|it| now > it.from + 2 * MEMORY_MS);
        let (watched_from, distrusted) = (self.watched_from(), self.distrusted.clone());
        // A flood that too few routers have shown waits for the slowest cache, which may confirm it.
        let learnable_until = |router: RouterIndex| match distrusted.iter().any(|it| it.router == router) {
            true => routers[router].learnable_until.min(routers.all_complete_until),
            false => routers[router].learnable_until,
        };
        self.distrusted.retain(|distrust| distrust.flooded_at > learnable_until(distrust.router));
        // With no class, it is that of the classes which are neither claimed nor learned anew.
        let all_watched_from = self.baselines.watched_from;
        let gain_of = |router: RouterIndex, class: Option<Class>| {
            let is_claimed = class.is_some_and(|class| claimed.has(class));
            // Its rows fade like those of a router that has nothing.
            if routers[router].standing == Standing::Departed && !is_claimed {
                return Gain::new(heard_ms, exposure_ms);
            }
            let is_trusted = !is_claimed && distrusted.iter().all(|distrust| distrust.router != router);
            let heard_ms = if is_trusted { routers.learnable_since(since, Some(router)) } else { 0 };
            let watched_ms = routers[router].exposure_since(class.map_or(all_watched_from, &watched_from));
            Gain::new(heard_ms.min(watched_ms), watched_ms.min(exposure_ms))
        };
        let others = self.traffic_beside(growing, routers);
        let shared_ms = exposure_ms.min(routers.exposure_ms());
        let shared_gain = Gain::new(heard_ms, shared_ms);
        // Routers that are silent or behind add nothing to what is shared, so their part of it must not fade meanwhile.
        let heard =
            (routers.mean_learnable_since(since) as f32 / shared_ms.clamp(1, MEMORY_MS) as f32).min(1.0);
        self.fade_shared(shared_gain.replaced, heard, claimed);
        self.take_learnable(now, routers, room, learnable_until, &mut scratch.by_router);
        self.learn_rows(routers, claimed, gain_of, scratch);
        self.learn_shared(&mut scratch.shared, routers, shared_gain);
        self.pool_seldom_rows(&mut scratch.learned, routers, &terms.groups, shared_gain);
        let note_peak = |level: &mut Level| level.note_peak(shared_gain.is_young);
        let shared = Class::ALL.into_iter().zip(&mut self.baselines.shared);
        shared.filter(|&(class, _)| has_peaks(class)).for_each(|(_, shared)| note_peak(&mut shared.pool));
        self.baselines.lengths.iter_mut().for_each(|lengths| lengths.iter_mut().for_each(note_peak));
        self.baselines.areas.levels_mut().for_each(|(_, level)| note_peak(level));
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
        additions.share(baselines, routers.liars(), |slot| gain.rounds * gain.per_unit * sample(slot));
        for (&(_, slot), level) in &mut baselines.surpluses.0 {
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
        let areas = self.baselines.areas.levels_mut().filter(|&(class, _)| !claimed.has(class));
        areas.for_each(|(_, level)| level.recent *= 1.0 - share);
        for (&(_, slot), level) in &mut self.baselines.surpluses.0 {
            if !slot.class().map_or_else(|| claimed.iter().any(has_lengths), |class| claimed.has(class)) {
                level.recent *= 1.0 - share;
            }
        }
        // The classes share the levels of lengths, so those stand still with any of them.
        let lengths = self.baselines.lengths.iter_mut().filter(|_| !claimed.iter().any(has_lengths));
        lengths.for_each(|lengths| lengths.iter_mut().for_each(|level| level.recent *= 1.0 - share));
    }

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
        let (prefix, grids, watched_from) = (self.prefix, self.grids(), self.watched_from());
        let is_newly_watched = self.baselines.watched_from.is_some() || self.baselines.relearning.is_some();
        by_router.set_routers(routers.len());
        self.log.take_learnable(
            now,
            |router| learnable_until(router).min(weighed_until),
            room,
            |entry| {
                let &Entry { router, at, weight, class, length, destination, .. } = entry;
                let was_watched = !is_newly_watched || Some(at) > watched_from(class);
                if was_watched && routers[router].coverage.was_heard_at(at) {
                    let position = Position::of(prefix, grids, destination);
                    by_router.add(router, Learnable { weight, class, length, position });
                }
            },
        );
    }

    /// How many it has for each class that can be a flood.
    fn grids(&self) -> u8 {
        if self.prefix.is_host() { 0 } else { Grid::count_in(self.prefix) }
    }

    /// Gives every row its new mean, and a new row to each router and class that has samples and no row.
    fn learn_rows(
        &mut self,
        routers: &Routers,
        claimed: ClassSet,
        gain_of: impl Fn(RouterIndex, Option<Class>) -> Gain,
        Scratch { by_router, shared, learned }: &mut Scratch,
    ) {
        let (policy, grids, learns_lengths) = (self.policy(), self.grids(), !claimed.iter().any(has_lengths));
        let apart = self.baselines.relearning.map_or(claimed, |it| claimed | it.classes);
        let (mut rows, mut additions) = (&self.baselines.rows[..], [(0, 0.0); CLASSES]);
        rows.iter().for_each(|row| by_router.include(row.router));
        by_router.drain(|router, samples| {
            let (usual_gain, mut classes) = (gain_of(router, None), ClassSet::default());
            let gain_of = |class| if apart.has(class) { gain_of(router, Some(class)) } else { usual_gain };
            for Learnable { weight, class, length, position } in samples {
                let pps = weight * gain_of(class).per_unit;
                for depth in 0..if policy.can_flood(class) { grids } else { 0 } {
                    shared.add(Some(Grid { class, depth }), position.area(depth), router, pps);
                }
                if learns_lengths && has_lengths(class) {
                    let per_s = pps / policy.thinned(class, routers[router].pooling_weight());
                    shared.add(None, length_place(class, length) as u8, router, per_s);
                }
                let (samples, added_pps) = &mut additions[class as usize];
                (*samples, *added_pps, classes) = (*samples + 1, *added_pps + pps, classes | class.into());
            }
            let mut own;
            (own, rows) = rows.split_at(rows.iter().take_while(|row| row.router == router).count());
            let router_weight = routers[router].pooling_weight();
            for class in own.iter().fold(classes, |classes, row| classes | row.class.into()).iter() {
                let (gain, (samples, added_pps)) =
                    (gain_of(class), std::mem::take(&mut additions[class as usize]));
                let mut row = Row { router, class, level: Level::default(), baseline_pps: 0.0 };
                if let [first, rest @ ..] = own
                    && first.class == class
                {
                    (row, own) = (*first, rest);
                }
                row.level.recent = row.level.recent * (1.0 - gain.replaced) + added_pps;
                if has_peaks(class) {
                    row.level.note_peak(gain.is_young);
                }
                let weight = policy.thinned(class, router_weight);
                learned.push(Learned { row, samples, weight, rate: row.level.usual() / weight });
            }
        });
    }

    /// Keeps the rows that matter, and moves the others into the pool.
    fn pool_seldom_rows(
        &mut self,
        learned: &mut Vec<Learned>,
        routers: &Routers,
        groups: &[Group],
        gain: Gain,
    ) {
        let mut largest = [[0.0f32; UNPOOLED_ROUTERS]; CLASSES];
        for &Learned { ref row, mut rate, .. } in &*learned {
            for held in &mut largest[row.class as usize] {
                (*held, rate) =
                    (if rate > *held { rate } else { *held }, if rate < *held { rate } else { *held });
            }
        }
        // A guard is weighed without the pool, so its routers keep their rows.
        let is_guard =
            |row: &Row| groups.iter().any(|group| group.is_guard() && group.counts(&routers[row.router]));
        learned.retain_mut(|&mut Learned { ref mut row, samples, weight, rate }| {
            let is_seldom = rate < SELDOM_PER_S && samples as f32 <= 2.0 * gain.rounds;
            let is_spare = || rate < largest[row.class as usize][UNPOOLED_ROUTERS - 1] && !is_guard(row);
            if is_seldom && (rate < NEGLIGIBLE_PER_S || is_spare()) {
                // A router refills the pool no faster than a few samples would, however heavy it says they are.
                let recent = row.level.recent / weight;
                let pooled = recent.min(MOST_POOLED_PER_S * gain.replaced);
                self.baselines.shared[row.class as usize].pool.recent += pooled;
                if pooled == recent {
                    return false;
                }
                row.level = row.level.blend(1.0 - pooled / recent, Level::default(), 0.0);
            }
            true
        });
        let rows = &mut self.baselines.rows;
        rows.clear();
        if !(learned.len()..=learned.len() * 3 / 2 + 4).contains(&rows.capacity()) {
            *rows = Vec::with_capacity(learned.len() * 9 / 8);
        }
        rows.extend(learned.drain(..).map(|it| it.row));
    }
}

/// Downloads have no hostile shape, and their peaks would keep every subscriber's key for a week.
fn has_peaks(class: Class) -> bool {
    class != Class::Download
}
