//! What the tracker knows about each router of its cell, apart from any destination.

use std::ops::Range;
use std::sync::Arc;

use branches::prefetch_read_data;
use floodwatch_model::groups::Tolerance;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, REVISION_TAKES};
use floodwatch_rule::trim::honest_most;
pub use floodwatch_stream::intake::RouterIndex;
use rustc_hash::FxHashMap;

use crate::coverage::{Caches, CoverageHistory};
use crate::intake::Summary;
use crate::sampling::FINEST_WEIGHT;
use crate::thresholds::{BLINDING_THINNING_FACTOR, LEAST_LEARNED_MS, REFINED_FACTOR};
use crate::time::{LATEST_MS, LONG_AGO, LONGEST_WINDOW_MS, Ms, PROMPT_MS, seconds};

/// A baseline's recent mean is that of about this long.
pub const MEMORY_MS: Ms = 300_000;
/// Where more routers may lie, a name takes the samples of hundreds, and whole links raise the alarm first.
pub const MANY_LIARS: usize = 128;
/// A router's baselines say something once this much of its time has been learned.
pub const WARM_MS: Ms = 6400;
/// A key with enough traffic to pass for a flood is picked within this long.
pub const PICKING_MS: Ms = 5000;
/// A sender has [`REVISION_TAKES`] to follow a new prefix list, and its pages must then show that it has not.
const STALE_UNNOTICED_MS: Ms = (REVISION_TAKES.as_millis() + LEASE.as_millis()) as Ms;
/// For how many seconds back a key can ask how much of a router's time had been learned.
const LEARNING_HISTORY: usize = 64;
/// A prompt router's samples become learnable so many seconds after they passed.
const UNLEARNED_S: usize = (LONGEST_WINDOW_MS as usize).div_ceil(1000);
/// A packet counts in a router's load for about this long, which is enough to quiet the noise of sampling.
const LOAD_FADE_MS: f32 = 600.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    InService,
    /// Its samples count for nothing, and nothing waits for it.
    Maintenance,
    /// It has left the cell. It gets its place back if it returns.
    Departed,
}

/// What its owner's overload has done to a router's samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thinning {
    None,
    Slight,
    /// A flood that would have had a name may have had none.
    Blinding,
}

// What a delivery touches lies in the first cache line, and so does what learning asks of a sample's router.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct Router {
    pub vantage: VantageId,
    pub standing: Standing,
    /// The usual weight of its latest samples, or zero before the first.
    pub weight: f32,
    /// Its weight in the second that has just become learnable.
    learnable_weight: f32,
    /// Its samples for each packet, as a mean that is as slow as a baseline.
    learned_density: f32,
    /// Whether its latest samples came from a flow cache.
    pub is_slow: bool,
    /// Whether its latest sample of TCP had no flags.
    pub lacks_flags: bool,
    load_packets: f32,
    load_at: Ms,
    /// Its samples up to here are complete and have left the longest window, so they may be learned.
    pub learnable_until: Ms,
    /// When that last took in any heard time.
    learned_at: Ms,
    /// How much of its time its baselines cover, in this run and those before.
    pub exposure_ms: Ms,
    pub coverage: CoverageHistory,
    /// When overload last thinned its samples, and the most weight that they had in that overload.
    thinned_at: Ms,
    thinned_weight: f32,
    /// When it last thinned them enough to blind it. A sender that fills its budget thins a little for ever after.
    blinded_at: Ms,
    /// Its weight, as a mean that is as slow as a baseline.
    mean_weight: f32,
    /// Its weight at each of the last seconds, by [`Routers::second`].
    past_weights: [f32; UNLEARNED_S],
    /// The last time at which loss or thinning had left its longest window short of samples.
    pub lacked_samples_at: Ms,
    /// When its sender's prefix list last lacked addresses. It dropped the samples of all that were listed in that time.
    stale_list: Range<Ms>,
}

impl Router {
    fn new(vantage: VantageId) -> Self {
        Self {
            vantage,
            standing: Standing::InService,
            coverage: CoverageHistory::default(),
            weight: 0.0,
            learned_density: 0.0,
            is_slow: false,
            lacks_flags: false,
            load_packets: 0.0,
            load_at: 0,
            learnable_until: LONG_AGO,
            learned_at: LONG_AGO,
            exposure_ms: 0,
            thinned_at: LONG_AGO,
            thinned_weight: 0.0,
            blinded_at: LONG_AGO,
            mean_weight: 0.0,
            learnable_weight: 0.0,
            past_weights: [0.0; _],
            lacked_samples_at: LONG_AGO,
            stale_list: LONG_AGO..LONG_AGO,
        }
    }

    pub fn is_in_service(&self) -> bool {
        self.standing == Standing::InService
    }

    /// Whether its samples arrive on time now.
    pub fn is_prompt(&self, now: Ms) -> bool {
        !self.is_slow && self.load_at >= now - PROMPT_MS
    }

    pub fn is_warm(&self) -> bool {
        self.exposure_ms >= WARM_MS
    }

    /// If not, it is idle or gone, and its silence hides nothing.
    pub fn was_lately_heard(&self, now: Ms) -> bool {
        self.weight > 0.0 && self.coverage.has_heard_any(now - 2 * LATEST_MS..now)
    }

    fn unlearned_quiet_ms(&self) -> Ms {
        self.coverage.heard_ms(self.learnable_until..self.coverage.complete_until() - PICKING_MS)
    }

    /// From when it has shown the addresses that have been watched `from` that time on.
    #[inline]
    pub fn shows_from(&self, from: Ms) -> Ms {
        if self.stale_list.contains(&from) { self.stale_list.end } else { from }
    }

    /// How much of its time has become learnable, for addresses that have been watched `from` that time on.
    #[inline]
    pub fn exposure_since(&self, from: Option<Ms>) -> Ms {
        let heard_ms = |from| self.coverage.heard_ms(self.shows_from(from)..self.learnable_until);
        from.map_or(Ms::MAX, heard_ms).min(self.exposure_ms)
    }

    /// Takes a sampling weight as the one that its baselines were learned at.
    pub fn set_weight(&mut self, weight: f32) {
        (self.weight, self.mean_weight, self.learnable_weight) = (weight, weight, weight);
        (self.learned_density, self.past_weights) = (density(weight), [weight; _]);
    }

    /// The weight that its samples have had for minutes.
    pub fn learned_weight(&self) -> f32 {
        self.learned_density.recip()
    }

    /// The weight at which its packets are learned as samples. Once the samples that are being learned are finer, the
    /// levels must follow as quickly as its learned weight does.
    #[inline]
    pub fn pooling_weight(&self) -> f32 {
        let latest = if self.is_slow { 0.0 } else { density(self.learnable_weight) };
        self.learned_density.max(latest).recip()
    }

    /// Makes it cold. Nothing that it has shown up to `now` is learned.
    pub fn forget_until(&mut self, now: Ms) {
        self.exposure_ms = 0;
        self.learnable_until = self.learnable_until.max(now);
    }

    /// Whether loss or thinning has left it with fewer samples in that time than its baselines were learned from.
    fn lacks_samples(&self, span: Range<Ms>) -> bool {
        let thinning = (self.thinned_weight_since(span.start) / self.learned_weight()).max(1.0);
        thinning > REFINED_FACTOR * self.coverage.heard_share(span)
    }

    /// Asks for what a delivery or a watermark will change.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_read_data::<_, 0>(&self.weight);
        prefetch_read_data::<_, 0>(&self.coverage.longest_hole_ms);
    }

    #[inline]
    pub fn on_delivery(
        &mut self,
        Summary { at, weight, packets, is_slow, lacks_flags, is_thinned }: Summary,
    ) {
        if self.weight == 0.0 {
            self.set_weight(weight);
        }
        self.weight += (weight - self.weight) / 16.0;
        if is_thinned {
            self.thinned_weight = self.weight.max(self.thinned_weight_since(at - LONGEST_WINDOW_MS));
            self.thinned_at = self.thinned_at.max(at);
            if self.weight * self.learned_density > BLINDING_THINNING_FACTOR {
                self.blinded_at = self.blinded_at.max(at);
            }
        }
        (self.is_slow, self.lacks_flags) = (is_slow, lacks_flags.unwrap_or(self.lacks_flags));
        if !is_slow {
            self.load_packets = self.load(at) + packets;
            self.load_at = self.load_at.max(at);
        }
    }

    /// The most weight that overload has given its samples since then, or zero.
    pub fn thinned_weight_since(&self, time: Ms) -> f32 {
        if self.thinned_at > time { self.thinned_weight } else { 0.0 }
    }

    pub fn thinning_since(&self, time: Ms) -> Thinning {
        match (self.thinned_at > time, self.blinded_at > time) {
            (_, true) => Thinning::Blinding,
            (true, false) => Thinning::Slight,
            (false, false) => Thinning::None,
        }
    }

    /// Whether overload has thinned any of the samples that a baseline remembers.
    pub fn was_lately_thinned(&self, now: Ms) -> bool {
        self.thinned_at > now - MEMORY_MS
    }

    /// Its recent packets to all destinations, each [`faded`] by its age.
    #[inline]
    pub fn load(&self, now: Ms) -> f32 {
        faded(self.load_packets, now - self.load_at)
    }
}

/// Samples for each packet.
fn density(weight: f32) -> f32 {
    1.0 / weight.max(FINEST_WEIGHT)
}

#[inline]
pub fn faded(packets: f32, age_ms: Ms) -> f32 {
    packets * (age_ms.max(0) as f32 / -LOAD_FADE_MS).exp()
}

/// The routers of one cell. Every shard reads this, and none writes it.
#[derive(Clone)]
pub struct Routers {
    all: Vec<Router>,
    indices: Arc<FxHashMap<VantageId, RouterIndex>>,
    pub tolerance: Tolerance,
    /// How many routers the cell has now.
    pub roster: usize,
    liars: usize,
    /// How many times [`Self::on_second`] has run. Learning goes by this clock, which skips most of a long stall.
    pub second: u32,
    /// The router with the most exposure, among those that are heard.
    eldest: usize,
    /// How much time could be learned from some router, at each of the last seconds.
    learnable_ms: [Ms; LEARNING_HISTORY],
    /// The same for each router. These wrap. A key asks for all its routers at two seconds, so each second lies together.
    each_learnable_ms: Arc<Vec<Vec<u32>>>,
    /// Where that time ends. It counts once, in whichever second each router's watermark passes it.
    learnable_until: Ms,
    /// The same on average, over the routers that have lately been heard.
    mean_learnable_ms: [Ms; LEARNING_HISTORY],
    /// The median of the routers' sampling weights.
    pub typical_weight: f32,
    /// The same for the weights that their baselines were learned at.
    pub typical_learned_weight: f32,
    /// How many times more samples the same traffic gives now than while it was learned. It is at least 1.
    pub refinement: f32,
    /// The logarithm of how many times finer the routers' learned weights had become, at each of the last seconds.
    learned_finer: [f64; LEARNING_HISTORY],
    /// How many times more the baselines vary than if they had been learned from samples like today's, by the median
    /// router. A few seconds of heavy samples raise it, where they hardly change the refinement.
    pub coarseness: f32,
    doubt_per_s: f32,
    /// The last [second](Self::second) in which more routers than can lie [lacked samples](Router::lacked_samples_at).
    pub lacked_samples_second: Option<u32>,
    /// Whether overload has [blinded](Thinning::Blinding) more routers than can lie in the last second.
    pub are_blinded: bool,
    /// The oldest watermark of any router in service.
    pub all_complete_until: Ms,
    pub caches: Caches,
    /// Whether the tracker has stalled, and no watermark has moved since.
    pub are_marks_stale: bool,
    /// The time in which any sender's prefix list has lately lacked addresses.
    stale_lists: Range<Ms>,
}

impl Routers {
    pub fn new(tolerance: Tolerance) -> Self {
        Self {
            all: Vec::new(),
            indices: Arc::default(),
            tolerance,
            doubt_per_s: 1.0,
            lacked_samples_second: None,
            are_blinded: false,
            roster: 0,
            liars: 0,
            second: 0,
            eldest: 0,
            learnable_ms: [0; LEARNING_HISTORY],
            each_learnable_ms: vec![Vec::new(); LEARNING_HISTORY].into(),
            learnable_until: LONG_AGO,
            mean_learnable_ms: [0; LEARNING_HISTORY],
            typical_weight: FINEST_WEIGHT,
            typical_learned_weight: FINEST_WEIGHT,
            refinement: 1.0,
            learned_finer: [0.0; LEARNING_HISTORY],
            coarseness: 1.0,
            all_complete_until: LONG_AGO,
            caches: Caches::default(),
            are_marks_stale: false,
            stale_lists: LONG_AGO..LONG_AGO,
        }
    }

    /// Makes these the cell's routers, and returns the index of each. `vantages` must be sorted. A router gets none
    /// once 65,536 others have had one.
    pub fn enrol(&mut self, vantages: &[VantageId]) -> Vec<Option<RouterIndex>> {
        let mut indices = vec![None; vantages.len()];
        let each_learnable_ms = Arc::make_mut(&mut self.each_learnable_ms);
        for (index, router) in self.all.iter_mut().enumerate() {
            match vantages.binary_search(&router.vantage) {
                Ok(place) => {
                    indices[place] = Some(index as RouterIndex);
                    if router.standing == Standing::Departed {
                        router.standing = Standing::InService;
                    }
                }
                Err(_) => {
                    let Router { weight, learned_density, .. } = *router;
                    *router = Router {
                        standing: Standing::Departed,
                        weight,
                        learned_density,
                        ..Router::new(router.vantage)
                    };
                    each_learnable_ms.iter_mut().for_each(|second| second[index] = 0);
                }
            }
        }
        for (index, &vantage) in indices.iter_mut().zip(vantages).filter(|(index, _)| index.is_none()) {
            *index = RouterIndex::try_from(self.all.len()).ok();
            self.all.extend(index.map(|_| Router::new(vantage)));
        }
        each_learnable_ms.iter_mut().for_each(|second| second.resize(self.all.len(), 0));
        self.indices = Arc::new(self.iter().map(|(index, router)| (router.vantage, index)).collect());
        indices
    }

    /// None unless the router is in the cell now.
    pub fn index_of(&self, vantage: VantageId) -> Option<RouterIndex> {
        self.indices.get(&vantage).copied()
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// The cell's present routers.
    pub fn iter(&self) -> impl Iterator<Item = (RouterIndex, &Router)> + Clone {
        (0..=RouterIndex::MAX).zip(&self.all).filter(|(_, router)| router.standing != Standing::Departed)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Router> {
        self.all.iter_mut().filter(|router| router.standing != Standing::Departed)
    }

    /// How many of the cell's routers may lie.
    #[inline]
    pub fn liars(&self) -> usize {
        self.liars
    }

    /// The router is read from a sender whose prefix list lacks addresses.
    pub fn on_stale_list(&mut self, now: Ms, router: RouterIndex) {
        let extend = |stale: &mut Range<Ms>, within_ms: Ms| {
            *stale = if now <= stale.end + within_ms { stale.start } else { now - STALE_UNNOTICED_MS }..now;
        };
        extend(&mut self[router].stale_list, STALE_UNNOTICED_MS);
        extend(&mut self.stale_lists, MEMORY_MS);
    }

    /// Whether some router may have begun to show only lately the addresses that have been watched `from` that time on.
    pub fn have_lately_lacked(&self, from: Ms) -> bool {
        self.stale_lists.contains(&from) && self.learnable_until < self.stale_lists.end + MEMORY_MS
    }

    pub fn has_many_liars(&self) -> bool {
        self.liars() > MANY_LIARS
    }

    /// The most exposure that any router has. A liar cannot lower it.
    pub fn exposure_ms(&self) -> Ms {
        self.all.get(self.eldest).map_or(0, |eldest| eldest.exposure_ms)
    }

    pub fn is_warm(&self) -> bool {
        self.exposure_ms() >= WARM_MS
    }

    /// How much more time has been heard, but for the last seconds, in which a busy key may not have been picked yet.
    pub fn unlearned_quiet_ms(&self) -> Ms {
        self.all.get(self.eldest).map_or(0, Router::unlearned_quiet_ms)
    }

    /// Whether they are cold, but the keys that are not followed are known to have been quiet for long enough.
    pub fn are_nearly_warm(&self) -> bool {
        !self.is_warm() && self.exposure_ms() + self.unlearned_quiet_ms() >= LEAST_LEARNED_MS
    }

    /// The exposure that outlasts a restart. That loses the logs, so a cold router would learn the next seconds in their
    /// place, with any flood that has begun.
    pub fn lasting_exposure_ms(&self, router: &Router) -> Ms {
        let is_enough =
            self.are_nearly_warm() && router.exposure_ms + router.unlearned_quiet_ms() >= LEAST_LEARNED_MS;
        if is_enough { WARM_MS } else { router.exposure_ms }
    }

    /// How far a baseline may be short, in samples a second: as if it had missed two in all the time that it covers.
    pub fn doubt_per_s(&self) -> f32 {
        self.doubt_per_s
    }

    /// How much time has become learnable since the tracker started.
    pub fn learned_ms(&self) -> Ms {
        self.learnable_ms[self.second as usize % LEARNING_HISTORY]
    }

    /// How much heard time has become learnable since that second: of one router, or of whichever was heard best.
    #[inline]
    pub fn learnable_since(&self, second: u32, router: Option<RouterIndex>) -> Ms {
        let [then, now] = self.places_since(second);
        match router {
            Some(router) => self.each_learnable_since(second)(router),
            None => self.learnable_ms[now] - self.learnable_ms[then],
        }
    }

    /// The same for each router that it is given.
    #[inline]
    pub fn each_learnable_since(&self, second: u32) -> impl Fn(RouterIndex) -> Ms {
        let [then, now] = self.places_since(second).map(|place| &self.each_learnable_ms[place][..]);
        move |router| now[usize::from(router)].wrapping_sub(then[usize::from(router)]).into()
    }

    /// The same for the average router.
    pub fn mean_learnable_since(&self, second: u32) -> Ms {
        let [then, now] = self.places_since(second);
        self.mean_learnable_ms[now] - self.mean_learnable_ms[then]
    }

    /// How many times finer the routers' learned weights have become since that second. It is at least 1.
    pub fn learned_finer_since(&self, second: u32) -> f32 {
        let [then, now] = self.places_since(second);
        ((self.learned_finer[now] - self.learned_finer[then]) as f32).exp()
    }

    #[inline]
    fn places_since(&self, second: u32) -> [usize; 2] {
        let second = second.clamp(self.second.saturating_sub(LEARNING_HISTORY as u32 - 1), self.second);
        [second, self.second].map(|second| second as usize % LEARNING_HISTORY)
    }

    /// Counts the second that ended `at` that time.
    pub fn on_second(&mut self, at: Ms) {
        let [last, next] = [0, 1].map(|step| (self.second as usize + step) % LEARNING_HISTORY);
        self.second += 1;
        let ([mut most_heard_ms, mut all_heard_ms, mut lately_heard], counted_until) =
            ([0; 3], self.learnable_until);
        let (mut lacking, mut finer) = (0, Vec::new());
        let each_learnable_ms = Arc::make_mut(&mut self.each_learnable_ms);
        for (index, router) in self.all.iter_mut().enumerate() {
            let until =
                router.learnable_until.max(router.coverage.complete_until().min(at) - LONGEST_WINDOW_MS);
            let heard_ms = router.coverage.heard_ms(router.learnable_until..until);
            if let new_ms @ 1.. = router.coverage.heard_ms(router.learnable_until.max(counted_until)..until) {
                (most_heard_ms, self.learnable_until) =
                    (most_heard_ms.max(new_ms), self.learnable_until.max(until));
            }
            if heard_ms > 0 {
                router.learned_at = at;
            }
            all_heard_ms += heard_ms;
            lately_heard += Ms::from(at < router.learned_at + MEMORY_MS);
            router.learnable_until = until;
            each_learnable_ms[next][index] = each_learnable_ms[last][index].wrapping_add(heard_ms as u32);
            router.exposure_ms += heard_ms;
            let gain = heard_ms as f32 / router.exposure_ms.clamp(1, MEMORY_MS) as f32;
            let past_weight = &mut router.past_weights[self.second as usize % UNLEARNED_S];
            let weight = std::mem::replace(past_weight, router.weight);
            // A cache's samples are learnable soon after they have come.
            router.learnable_weight = if router.is_slow { router.weight } else { weight };
            let former_density = router.learned_density;
            router.learned_density +=
                (density(router.learnable_weight) - router.learned_density) * gain.min(1.0);
            if router.weight > 0.0 && router.learned_density > former_density {
                finer.push(router.learned_density / former_density);
            }
            router.mean_weight += (router.learnable_weight - router.mean_weight) * gain.min(1.0);
            if router.is_in_service()
                && router.was_lately_heard(at)
                && router.lacks_samples(until..until + LONGEST_WINDOW_MS)
            {
                (router.lacked_samples_at, lacking) = (until + LONGEST_WINDOW_MS, lacking + 1);
            }
        }
        // Floats that are not negative sort as their bits do.
        let finer = honest_most(finer.into_iter().map(f32::to_bits), self.liars).map_or(1.0, f32::from_bits);
        self.learned_finer[next] = self.learned_finer[last] + f64::from(finer.ln());
        let is_blinded =
            |it: &&Router| it.is_in_service() && it.thinning_since(at - 1000) == Thinning::Blinding;
        self.are_blinded = self.all.iter().filter(is_blinded).count() > self.liars;
        if lacking > self.liars {
            self.lacked_samples_second = Some(self.second);
        }
        self.mean_learnable_ms[next] = self.mean_learnable_ms[last] + all_heard_ms / lately_heard.max(1);
        self.learnable_ms[next] = self.learnable_ms[last] + most_heard_ms;
        let watched_s = seconds(MEMORY_MS) * -(-self.learned_ms() as f32 / MEMORY_MS as f32).exp_m1();
        self.doubt_per_s = 2.0 / watched_s.max(2.0);
        self.summarize();
    }

    /// Works out the figures of the cell as a whole.
    pub fn summarize(&mut self) {
        self.liars = self.tolerance.liars(self.roster);
        let age =
            |router: &Router| (router.exposure_ms, router.coverage.heard_ms(router.learnable_until..Ms::MAX));
        self.eldest = (0..self.all.len()).max_by_key(|&index| age(&self.all[index])).unwrap_or(0);
        let serving = || self.all.iter().filter(|router| router.is_in_service() && router.weight > 0.0);
        let median = |weight_of: fn(&Router) -> f32| {
            let mut weights = Vec::from_iter(serving().map(weight_of));
            weights.sort_unstable_by(f32::total_cmp);
            weights.get(weights.len() / 2).copied().unwrap_or(FINEST_WEIGHT)
        };
        self.typical_weight = median(|router| router.weight);
        self.typical_learned_weight = median(Router::learned_weight);
        // The liars could claim any change of their rates, so it takes one router more.
        let mut changes: Vec<_> =
            serving().map(|router| density(router.weight) / router.learned_density).collect();
        changes.sort_unstable_by(f32::total_cmp);
        let prompt = serving().filter(|router| !router.is_slow);
        let mut falls: Vec<_> = prompt.map(|router| router.mean_weight / router.weight).collect();
        falls.sort_unstable_by(f32::total_cmp);
        let honest_place = changes.len().saturating_sub(self.liars() + 1);
        let watermarks = serving().map(|router| router.coverage.complete_until());
        self.caches = Caches::of(serving().map(|router| &router.coverage), self.liars());
        self.all_complete_until = watermarks.min().unwrap_or(LONG_AGO);
        self.refinement = changes.get(honest_place).map_or(1.0, |change| change.max(1.0));
        // Among flow caches, the liars can be most of the prompt routers.
        let honest_fall =
            falls.len().checked_sub(self.liars() + 1).map(|last| falls[last.min((falls.len() - 1) / 2)]);
        self.coarseness = honest_fall.map_or(1.0, |fall| fall.max(1.0));
    }
}

impl std::ops::Index<RouterIndex> for Routers {
    type Output = Router;

    #[inline]
    fn index(&self, index: RouterIndex) -> &Router {
        &self.all[usize::from(index)]
    }
}

impl std::ops::IndexMut<RouterIndex> for Routers {
    #[inline]
    fn index_mut(&mut self, index: RouterIndex) -> &mut Router {
        &mut self.all[usize::from(index)]
    }
}

#[test]
fn a_prompt_liar_among_flow_caches_cannot_make_the_baselines_seem_coarse() {
    let coarseness = |prompt: usize| {
        let mut routers = Routers::new(Tolerance { share: 0.25, most: Some(1) });
        routers.roster = routers.enrol(&Vec::from_iter((0..12).map(VantageId))).len();
        for (place, router) in routers.iter_mut().enumerate() {
            router.set_weight(4096.0);
            (router.weight, router.is_slow) = (64.0, place >= prompt);
        }
        routers.summarize();
        routers.coarseness
    };
    assert_eq!([1, 2].map(coarseness), [1.0, 64.0]);
}
