//! Which keys are followed, and when each learns.

use floodwatch_model::claim::{CLASSES, Class, LONGEST_MS};

use super::{BUSY_KEY, Intake};
use crate::classes::Care;
use crate::counters::RECENT_S;
use crate::fineness;
use crate::key::Key;
use crate::prefixes::Match;
use crate::routers::{FOLD_MS, Millis, PICKED_MS, Router};
use crate::watch::{Learning, Watch};

/// The samples and normals that are folded at once, beyond what keeps pace with the traffic. The busiest keys are
/// picked together and fall due together, and a new flood waits meanwhile.
const FOLD_WORK: usize = 16_384;

impl Intake {
    /// Follows a key that is not followed yet. It is charged to nobody so far.
    pub fn watch(&mut self, now: Millis, key: Key, owner: Match) -> usize {
        // One that has only just got its addresses may always have been busy, and so may one that was hidden.
        let hidden_by = self.hidden_by(now, key, owner);
        let is_unknown = self.is_new(key) || hidden_by.is_some();
        let mut watch = Watch::new(key, owner, now, if is_unknown { 0 } else { self.counters.unseen_ms() });
        watch.outlasted = hidden_by.filter(|_| self.counters.unseen_ms() > 0).and_then(|block| block.open);
        for (class, shared) in Class::ALL.into_iter().zip(&mut watch.shared) {
            shared.prior =
                self.prior(now, key, owner, class, |care, weight| care.usual_share(weight, key.is_host()));
        }
        self.places.insert(key.digest(self.seed), self.watches.len() as u32);
        self.watches.push(watch);
        self.room.on_added();
        let place = self.watches.len() - 1;
        self.inherit(now, place);
        place
    }

    /// The block whose carpet has covered the key since before busy keys were picked.
    fn hidden_by(&self, now: Millis, key: Key, owner: Match) -> Option<&Watch> {
        let is_early = |block: &Watch| block.picked + self.counters.unseen_ms() <= now;
        let mut blocks = key.blocks(owner.length).filter_map(|block| Some(&self.watches[self.place(block)?]));
        blocks
            .find(|block| block.has_covered && !block.is_warm() && is_early(block) && block.was_named_at(key))
    }

    /// A class's normal from before the key was picked, in samples a second. `share` is how much of the count a sample
    /// of some weight is. Just after the limits were lowered, most of the key's past was counted by the former ones.
    pub(super) fn prior(
        &self,
        now: Millis,
        key: Key,
        owner: Match,
        class: Class,
        share: impl Fn(&Care, f32) -> f32,
    ) -> f32 {
        let former = self.former_limits.as_ref().filter(|(since, _)| now < since + PICKED_MS);
        let owner_then = former.map_or(owner, |(_, list)| list.owner_of(key).unwrap_or_default());
        let coarser = if owner_then.fineness > owner.fineness { owner_then } else { owner };
        let (care, then) = (&self.care(class, owner), &self.care(class, coarser));
        let [weight, weight_then] = [care, then].map(|it| it.thinned(self.weight, key.is_host()));
        self.counters.prior(key.digest(self.seed), class, share(then, weight_then)) * (weight_then / weight)
    }

    fn usual_share(&self, watch: &Watch, class: Class) -> f32 {
        let (key, care) = (watch.key, self.care(class, watch.owner));
        care.usual_share(care.thinned(self.weight, key.is_host()), key.is_host())
    }

    pub(super) fn remove(&mut self, place: usize) {
        let watch = self.watches.swap_remove(place);
        self.room.on_removed(place);
        self.carpets.remove(&watch.key);
        self.places.remove(&watch.key.digest(self.seed));
        if let Some(moved) = self.watches.get(place) {
            self.places.insert(moved.key.digest(self.seed), place as u32);
        }
        for class in Class::ALL {
            let normal = watch.drain(class) + watch.shared[class as usize].prior;
            self.counters.remember(
                watch.key.digest(self.seed),
                class,
                normal * self.usual_share(&watch, class),
            );
        }
        watch.release(&mut self.routers);
    }

    pub fn on_second(&mut self, now: Millis) {
        self.counters.on_second();
        self.doubt = 2.0 / (self.counters.watched_s() - LONGEST_MS as f32 / 1e3).max(2.0);
        let mut weights: Vec<_> =
            self.routers.iter().map(|router| router.weight).filter(|&weight| weight > 0.0).collect();
        weights.sort_unstable_by(f32::total_cmp);
        self.weight = weights.get(weights.len() / 2).copied().unwrap_or(0.0);
        self.forget_former_lists(now);
        self.choose_eldest(now);
        for router in &mut self.routers {
            let is_heard = router.is_heard(now);
            if is_heard {
                router.fineness.on_second(router.heard_ms);
            }
            router.overrun.take_if(|overrun| overrun.is_over(now));
            router.overrun.iter_mut().for_each(|overrun| overrun.on_second(is_heard));
        }
    }

    /// What is learned next counts for as much as all that was learned before.
    pub fn make_young(&mut self) {
        self.watches.iter_mut().for_each(|watch| watch.exposure_ms = watch.exposure_ms.min(FOLD_MS));
    }

    /// The router may be warm no longer.
    #[cold]
    pub fn on_changed(&mut self, now: Millis, router: usize) {
        if router == self.eldest {
            self.choose_eldest(now);
        }
    }

    /// A warm router if there is one, so that no liar can make the others cold.
    pub(super) fn choose_eldest(&mut self, now: Millis) {
        let rank = |router: &Router| (router.is_warm(), router.is_heard(now), router.heard_ms);
        self.eldest = (0..self.routers.len()).max_by_key(|&at| rank(&self.routers[at])).unwrap_or(0);
    }

    /// Folds the keys whose turn it is, after `elapsed`. Each is looked at several times in a period.
    pub fn fold(&mut self, now: Millis, elapsed: u64) {
        self.finer = fineness::growth(self.routers.iter().map(|router| router.fineness), self.liars);
        let count = (self.watches.len() as u64 * elapsed.min(FOLD_MS / 4)).div_ceil(FOLD_MS / 4);
        let mut work = FOLD_WORK + 2 * std::mem::take(&mut self.kept);
        for _ in 0..count {
            if work == 0 {
                return;
            }
            self.turn = if self.turn + 1 < self.watches.len() { self.turn + 1 } else { 0 };
            let Some(watch) = self.watches.get(self.turn).filter(|watch| now >= watch.next_fold) else {
                continue;
            };
            let is_frozen =
                watch.is_attacked || watch.lacks_victims(now) || self.is_covered(watch.key, watch.owner);

            let is_remembered = || self.room.can_spare(self.turn) && self.could_return_as_flood(watch);
            if is_frozen {
                self.watches[self.turn].learned = now;
            } else if watch.open.is_none() && self.is_idle(watch) && !is_remembered() {
                self.remove(self.turn);
                continue;
            }
            if !self.settle(now, self.turn) {
                continue;
            }
            let held = self.watches[self.turn].log.len();
            self.learn(self.turn, |watch, learning| watch.fold(now, learning));
            let watch = &self.watches[self.turn];
            work = work.saturating_sub(held - watch.log.len() + watch.normals.len());
        }
    }

    /// Whether both its recent samples and its normal are well under the count that picks a key.
    fn is_idle(&self, watch: &Watch) -> bool {
        if watch.risen != 0 || watch.has_largest() || watch.log.len() > BUSY_KEY {
            return false;
        }
        let mut shares = [0.0; CLASSES];
        for entry in &watch.log {
            shares[entry.class as usize] +=
                self.care(entry.class, watch.owner).share(entry.weight, entry.length, watch.key.is_host());
        }
        let is_quiet = |class: Class| RECENT_S * watch.drain(class) * self.usual_share(watch, class) < 0.5;
        shares.iter().all(|&share| share < 0.75) && Class::ALL.into_iter().all(is_quiet)
    }

    /// Whether the peak of some class is high enough to be weighed as a flood, if it were forgotten.
    pub fn could_return_as_flood(&self, watch: &Watch) -> bool {
        let mut own_pps = [0.0; CLASSES];
        watch.normals.iter().for_each(|own| own_pps[own.class as usize] += own.peak_pps.highest());
        Class::ALL.into_iter().any(|class| {
            let care = self.care(class, watch.owner);
            let pooled = watch.peaks.pools[class as usize].highest();
            care.is_worth_weighing(
                own_pps[class as usize] + pooled * care.thinned(self.weight, watch.key.is_host()),
            )
        })
    }

    pub fn learn(&mut self, place: usize, learn: impl FnOnce(&mut Watch, &mut Learning)) {
        let watch = &mut self.watches[place];
        let (is_host, guards) = (watch.key.is_host(), &self.prefixes.owner(watch.owner).guards);
        let fineness = watch.owner.fineness;
        let mut learning = Learning {
            routers: &mut self.routers,
            eldest: self.eldest,
            liars: self.liars,
            most_normals: self.share,
            weight: &|router, class| {
                self.cares[class as usize].scaled(fineness).thinned(router.weight, is_host)
            },
            is_guard: &|router| {
                guards.iter().any(|&guard| self.prefixes.guard(guard).1.contains(&router.vantage))
            },
        };
        learn(watch, &mut learning);
    }
}
