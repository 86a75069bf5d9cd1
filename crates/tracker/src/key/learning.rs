//! The one place where baselines are learned.
//!
//! A sample is learned once its router's watermark has passed it by the longest window. A flood has been named by
//! then, and its track has taken its samples out of the log, so no flood becomes normal. A track takes the calm
//! traffic of its classes too, so those stand still meanwhile. In the blocks around its victim they fade a little.

use floodwatch_model::shape::{CLASSES, Class};

use super::Key;
use crate::baseline::areas::Grid;
use crate::baseline::level::Level;
use crate::baseline::surplus::{SharedAdditions, Slot};
use crate::baseline::{Row, has_lengths};
use crate::classes::ClassSet;
use crate::group::Group;
use crate::listings::Terms;
use crate::room::MemoryQuota;
use crate::routers::{MEMORY_MS, RouterIndex, Routers, Standing};
use crate::thresholds::{
    MOST_POOLED_PER_S, NEGLIGIBLE_PER_S, NEGLIGIBLE_SURPLUS_PER_S, SELDOM_PER_S, UNPOOLED_ROUTERS,
    YOUNG_BASELINE_MS,
};
use crate::time::{LONGEST_WINDOW_MS, Ms, seconds};

/// How one round of learning changes the means of one router, or the shared ones.
#[derive(Clone, Copy)]
struct Gain {
    /// The share of a mean that is replaced. A young mean is a plain one.
    replaced: f32,
    /// What each packet or sample adds to a rate.
    per_unit: f32,
    is_young: bool,
}

impl Gain {
    fn new(heard_ms: Ms, exposure_ms: Ms) -> Self {
        let per_unit =
            if heard_ms > 0 { seconds(exposure_ms.min(MEMORY_MS).max(heard_ms)).recip() } else { 0.0 };
        Self {
            replaced: (seconds(heard_ms) * per_unit).min(1.0),
            per_unit,
            is_young: exposure_ms < YOUNG_BASELINE_MS,
        }
    }
}

/// A row, with the samples that it has just had.
struct Learned {
    row: Row,
    samples: usize,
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
        let gain_of = |router: RouterIndex, class: Class| {
            // Its rows fade like those of a router that has nothing.
            if routers[router].standing == Standing::Departed && !claimed.has(class) {
                return Gain::new(heard_ms, exposure_ms);
            }
            let is_trusted =
                !claimed.has(class) && distrusted.iter().all(|distrust| distrust.router != router);
            let heard_ms = if is_trusted { routers.learnable_since(since, Some(router)) } else { 0 };
            let watched_ms = routers[router].exposure_since(watched_from(class));
            Gain::new(heard_ms.min(watched_ms), watched_ms.min(exposure_ms))
        };

        let others = self.traffic_beside(growing, routers);
        let shared_ms = exposure_ms.min(routers.exposure_ms());
        let shared_gain = Gain::new(heard_ms, shared_ms);
        // Routers that are silent or behind add nothing to what is shared, so their part of it must not fade meanwhile.
        let heard =
            (routers.mean_learnable_since(since) as f32 / shared_ms.clamp(1, MEMORY_MS) as f32).min(1.0);
        self.fade_shared(shared_gain.replaced, heard, claimed);
        let (learned, shared) = self.learn_rows(now, routers, room, claimed, learnable_until, gain_of);
        self.learn_shared(shared, routers, shared_gain);
        self.pool_seldom_rows(learned, routers, &terms.groups, shared_gain);
        let lengths = self.baselines.lengths.iter_mut().flat_map(|lengths| lengths.iter_mut());
        let shared =
            Class::ALL.into_iter().zip(&mut self.baselines.shared).filter(|&(class, _)| has_peaks(class));
        let areas = self.baselines.areas.levels_mut().map(|(_, level)| level);
        for level in shared.map(|(_, shared)| &mut shared.pool).chain(lengths).chain(areas) {
            level.note_peak(shared_gain.is_young);
        }
        self.grow_with_other_traffic(growing, others, routers);
        self.settle(routers, terms);
    }

    /// For each class, the time before which its samples were not counted.
    fn watched_from(&self) -> impl Fn(Class) -> Option<Ms> + use<> {
        let (of_all, relearning) = (self.baselines.watched_from, self.baselines.relearning);
        move |class| of_all.max(relearning.filter(|it| it.classes.has(class)).map(|it| it.from))
    }

    fn learn_shared(&mut self, additions: SharedAdditions, routers: &Routers, gain: Gain) {
        let (policy, baselines) = (self.policy(), &mut self.baselines);
        let sample = |slot: Slot| slot.sample(policy, routers);
        baselines.surpluses.0.retain(|&(router, slot), level| {
            level.usual() >= NEGLIGIBLE_SURPLUS_PER_S * sample(slot)
                && routers[router].standing != Standing::Departed
        });
        let liars = routers.liars();
        baselines.share(additions.into_sums(), liars, |slot| gain.per_unit * sample(slot));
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
        for (_, level) in self.baselines.areas.levels_mut().filter(|&(class, _)| !claimed.has(class)) {
            level.recent *= 1.0 - share;
        }
        for (&(_, slot), level) in &mut self.baselines.surpluses.0 {
            if !slot.class().map_or_else(|| claimed.iter().any(has_lengths), |class| claimed.has(class)) {
                level.recent *= 1.0 - share;
            }
        }
        // The classes share the levels of lengths, so those stand still with any of them.
        let lengths = self.baselines.lengths.iter_mut().filter(|_| !claimed.iter().any(has_lengths));
        for level in lengths.flat_map(|lengths| lengths.iter_mut()) {
            level.recent *= 1.0 - share;
        }
    }

    /// Gives every row its new mean, and a new row to each router and class that has samples and no row.
    fn learn_rows(
        &mut self,
        now: Ms,
        routers: &Routers,
        room: &mut MemoryQuota,
        claimed: ClassSet,
        learnable_until: impl Fn(RouterIndex) -> Ms,
        gain_of: impl Fn(RouterIndex, Class) -> Gain,
    ) -> (Vec<Learned>, SharedAdditions) {
        let unweighed_from = self.moments_from(routers).unwrap_or(Ms::MAX);
        let (policy, watched_from, mut shared) =
            (self.policy(), self.watched_from(), SharedAdditions::default());
        let learns_lengths = !claimed.iter().any(has_lengths);
        // As numbers, they sort by router and class several times faster than entries do.
        let mut additions: Vec<u64> = Vec::with_capacity(self.log.len() / 2);
        // Samples that are yet to be weighed need their windows, so those are learned in the next round.
        let learnable_until = |router| learnable_until(router).min(unweighed_from - LONGEST_WINDOW_MS - 1);
        self.log.take_learnable(now, learnable_until, room, |entry| {
            if Some(entry.at) <= watched_from(entry.class)
                || !routers[entry.router].coverage.was_heard_at(entry.at)
            {
                return;
            }
            let pps = entry.weight * gain_of(entry.router, entry.class).per_unit;
            let mut add = |slot, figure| shared.add(slot, entry.router, figure);
            if !self.prefix.is_host() && policy.can_flood(entry.class) {
                for grid in Grid::all(entry.class, self.prefix) {
                    add(Slot::of_area(grid, self.prefix, entry.destination), pps);
                }
            }
            if learns_lengths && has_lengths(entry.class) {
                let per_s = pps / policy.thinned(entry.class, routers[entry.router].weight);
                add(Slot::of_length(entry.class, entry.length), per_s);
            }
            additions
                .push(u64::from(entry.router) << 40 | (entry.class as u64) << 32 | u64::from(pps.to_bits()));
        });
        additions.sort_unstable();

        let order_of =
            |same: &[u64]| ((same[0] >> 40) as RouterIndex, Class::ALL[usize::from((same[0] >> 32) as u8)]);
        let mut additions = additions.chunk_by(|one, next| one >> 32 == next >> 32).peekable();
        let mut learned = Vec::with_capacity(self.baselines.rows.len() + additions.clone().count());
        let mut rows = self.baselines.rows.drain(..).peekable();
        let next = || {
            let firsts = [rows.peek().map(Row::order), additions.peek().copied().map(order_of)];
            let order @ (router, class) = firsts.into_iter().flatten().min()?;
            let row = rows.next_if(|row| row.order() == order);
            let mut row = row.unwrap_or_else(|| Row::new(router, class, Level::default()));
            let own = additions.next_if(|same| order_of(same) == order).unwrap_or_default();
            let added_pps: f32 = own.iter().map(|&addition| f32::from_bits(addition as u32)).sum();
            let gain = gain_of(router, class);
            row.level.recent = row.level.recent * (1.0 - gain.replaced) + added_pps;
            if has_peaks(class) {
                row.level.note_peak(gain.is_young);
            }
            Some(Learned { row, samples: own.len() })
        };
        learned.extend(std::iter::from_fn(next));
        (learned, shared)
    }

    /// Keeps the rows that matter, and moves the others into the pool.
    fn pool_seldom_rows(&mut self, learned: Vec<Learned>, routers: &Routers, groups: &[Group], gain: Gain) {
        let policy = self.policy();
        let weight_of = |row: &Row| policy.thinned(row.class, routers[row.router].learned_weight());
        let mut largest = [[0.0f32; UNPOOLED_ROUTERS]; CLASSES];
        for Learned { row, .. } in &learned {
            let mut rate = row.level.usual() / weight_of(row);
            for held in &mut largest[row.class as usize] {
                (*held, rate) = (held.max(rate), held.min(rate));
            }
        }
        // A guard is weighed without the pool, so its routers keep their rows.
        let is_guard =
            |row: &Row| groups.iter().any(|group| group.is_guard() && group.counts(&routers[row.router]));
        for Learned { mut row, samples } in learned {
            let weight = weight_of(&row);
            let rate = row.level.usual() / weight;
            let is_seldom = rate < SELDOM_PER_S && samples <= 2;
            let is_spare = || rate < largest[row.class as usize][UNPOOLED_ROUTERS - 1] && !is_guard(&row);
            if is_seldom && (rate < NEGLIGIBLE_PER_S || is_spare()) {
                // A router refills the pool no faster than a few samples would, however heavy it says they are.
                let recent = row.level.recent / weight;
                let pooled = recent.min(MOST_POOLED_PER_S * gain.replaced);
                self.baselines.shared[row.class as usize].pool.recent += pooled;
                if pooled == recent {
                    continue;
                }
                row.level = row.level.blend(1.0 - pooled / recent, Level::default(), 0.0);
            }
            self.baselines.rows.push(row);
        }
        self.baselines.rows.shrink_to(self.baselines.rows.len() * 5 / 4);
    }
}

/// Downloads have no hostile shape, and their peaks would keep every subscriber's key for a week.
fn has_peaks(class: Class) -> bool {
    class != Class::Download
}
