//! Each router's figures for one shape in one window: its samples, and how many of them are usual or explained.

use floodwatch_model::explain::Reason;
use floodwatch_model::shape::{Class, Shape, Size};
use floodwatch_rule::poisson::{Count, by_chance, rise_nats, shortfall_nats};
use floodwatch_rule::sieve::{self, Sieve, Sorted};
use floodwatch_rule::tiers::{self, Demand, FLOOR};
use floodwatch_rule::trim::{excess, excess_of_each, trimmed};

use super::Weighing;
use super::ramps::KnownHalves;
use super::window::{RouterSamples, Window};
use crate::baseline::{Row, doubt_per_s};
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::routers::Router;
use crate::sampling::{Breadth, SamplingPolicy};
use crate::thresholds::{
    AMONG_OTHERS_SHARE, DOWNLOADS_PER_HANDSHAKE, PROMISING_SAMPLES, PROXY_NATS, RARE_ANSWERS_SHARE,
    REFINED_FACTOR, RISE, RISEN_SHARE, YOUNG_BASELINE_MS,
};

#[derive(Clone, Copy)]
pub struct RouterEvidence<'a> {
    pub own: RouterSamples<'a>,
    pub samples: f32,
    pub packets: f32,
    pub bits: f32,
    /// What one of its samples of the shape stands for.
    weight: f32,
    /// How many samples it takes of such traffic in a calm window.
    pub expected: f32,
    /// How many more would come with the rise in its other traffic, if all were one harmless service.
    pub explained: f32,
    /// How many the baseline of that traffic has taken off those.
    pub credit: f32,
    /// Whether any of that traffic is of a kind that a service sends together with the shape.
    pub has_kin: bool,
}

impl RouterEvidence<'_> {
    /// Other traffic that has left a router, as in a failover, is no evidence beyond the noise of one sample.
    pub fn unexplained(&self) -> f32 {
        self.excess() - self.explained.max(-1.0)
    }

    pub fn excess(&self) -> f32 {
        self.samples - self.expected
    }

    pub fn excess_packets(&self) -> f32 {
        self.packets * (1.0 - self.expected / self.samples.max(1.0)).max(0.0)
    }
}

#[derive(Clone)]
pub struct Evidence<'a> {
    pub window: &'a Window<'a>,
    pub sieve: &'a Sieve,
    /// Samples of the shape count only here. What is usual or explained is at first the whole key's.
    pub victim: Prefix,
    /// The hosts in it that stand apart from its flood. Sorted.
    pub apart: Vec<Prefix>,
    pub routers: Vec<RouterEvidence<'a>>,
    /// The samples that are expected of no router in particular.
    pub shared_expected: f32,
    /// How much of what the routers' other traffic explains is only the shared baseline of that traffic.
    pub shared_credit: f32,
    /// Whether [a constant](Self::with_least_baseline) stands in for all that has been learned.
    pub has_least_baseline: bool,
    /// Shared by those that differ only in their routers, and are judged with the same trust.
    pub known_halves: Option<&'a KnownHalves>,
}

/// How far the routers are trusted.
#[derive(Clone, Copy, Debug)]
pub struct Trust {
    /// So many of the loudest are left out,
    pub loudest: usize,
    /// and so many of the lowest can take only one sample away.
    pub liars: usize,
}

impl<'a> Evidence<'a> {
    pub fn new(window: &'a Window<'a>, sieve: &'a Sieve, victim: Prefix) -> Self {
        let mut evidence = Self {
            window,
            sieve,
            victim,
            apart: Vec::new(),
            routers: Vec::new(),
            shared_expected: 0.0,
            shared_credit: 0.0,
            has_least_baseline: false,
            known_halves: None,
        };
        let share = match sieve.shape() {
            Shape::OneSize(_, length) | Shape::Spray(length) => {
                window.share_of_length(evidence.class(), length)
            }
            // An operator's ceiling is on all traffic, not on its rise.
            Shape::Volume => 0.0,
            _ => 1.0,
        };
        evidence.routers = evidence.of_routers(&window.routers, share);
        if sieve.shape() != Shape::Volume {
            evidence.follow_the_end_of_thinning();
            evidence.add_shared(share);
            evidence.shared_expected += evidence.lost_by_other_guards(share)
                + evidence.left_by_absent_routers(share)
                + evidence.lost_during_a_flood();
        }
        evidence
    }

    /// For a part of a block. It expects no more than its own areas have.
    pub fn localized(self) -> Self {
        let victim = self.victim;
        self.expecting_only(&[victim]).explained_by_its_own_rise()
    }

    /// It expects no more of the shape than those parts of its block have.
    pub fn expecting_only(mut self, parts: &[Prefix]) -> Self {
        let Window { of: weighing, liars, .. } = *self.window;
        let (key, doubt) = (weighing.key, self.doubt_per_s() * self.window.seconds());
        let drawn_on = sieve::classes(self.shape()).iter().copied();
        let most_in =
            |&part: &Prefix| drawn_on.clone().map(move |it| key.most_pps_in(part, it, weighing.routers));
        let most_pps: f32 = parts.iter().flat_map(most_in).sum();
        let shared_weight = match self.refinement() {
            Some(_) => self.sum(liars, |it| it.packets) / self.sum(liars, |it| it.samples),
            None => self.window.weight_of(self.class(), weighing.routers.typical_weight),
        };
        let usual_packets = self.sum(liars, |router| router.expected * router.weight)
            + (self.shared_expected - doubt) * shared_weight;
        let share = (most_pps * self.window.seconds() / usual_packets.max(0.0)).min(1.0);
        self.shared_expected = doubt + share * (self.shared_expected - doubt);
        let surpluses_in =
            |&part: &Prefix| Vec::from_iter(drawn_on.clone().map(|it| key.surplus_pps_in(part, it)));
        let surpluses = Vec::from_iter(parts.iter().map(surpluses_in));
        // No surplus can raise what a router expects.
        for router in self.routers.iter_mut().filter(|it| it.expected != 0.0) {
            let of_parts =
                surpluses.iter().map(|each| each.iter().map(|of| of(router.own.index)).sum::<f32>());
            let surplus = of_parts.sum::<f32>() * self.window.seconds();
            router.expected = router.expected.min(share * router.expected + surplus / router.weight);
        }
        self
    }

    /// What has fallen elsewhere in the block takes nothing from what the rise in the victim's own areas explains.
    fn explained_by_its_own_rise(mut self) -> Self {
        let Window { of: weighing, liars, .. } = *self.window;
        let (key, policy) = (weighing.key, weighing.key.policy());
        let usual_packets = |pps_of: &dyn Fn(Class) -> f32| {
            let classes = Class::ALL
                .into_iter()
                .filter(|&it| policy.can_flood(it) && self.sieve.explained_by(it) > 0.0);
            classes.map(|it| pps_of(it) * self.sieve.explained_by(it) * self.window.seconds()).sum::<f32>()
        };
        let explains = |entry: &Entry| match self.sieve.sort(&entry.header()) {
            Sorted::Explains(each) if policy.can_flood(entry.class) => entry.weight * each,
            _ => 0.0,
        };
        let surpluses = Class::ALL.map(|class| key.surplus_pps_in(self.victim, class));
        let of_router = |router: &RouterEvidence| match self.samples_inside(router, explains) {
            0.0 => 0.0,
            samples => {
                let surplus_pps = |class: Class| surpluses[class as usize](router.own.index);
                (samples - usual_packets(&surplus_pps) / router.weight).max(0.0)
            }
        };
        let each = Vec::from_iter(self.routers.iter().map(of_router));
        let packets = trimmed(self.routers.iter().zip(&each).map(|(router, it)| it * router.weight), liars);
        let risen_share =
            1.0 - usual_packets(&|it| key.most_pps_in(self.victim, it, weighing.routers)) / packets;
        if risen_share > RISEN_SHARE && risen_share * trimmed(each.iter().copied(), liars) > self.explained()
        {
            self.routers.iter_mut().zip(each).for_each(|(router, it)| router.explained = risen_share * it);
            self.shared_credit = 0.0;
        }
        self
    }

    /// As how many of the router's samples of the shape the `packets` of its samples in the victim count.
    fn samples_inside(&self, router: &RouterEvidence, packets: impl Fn(&Entry) -> f32) -> f32 {
        let inside = router.own.entries.iter().filter(|entry| self.victim.has(entry.destination));
        inside.map(packets).sum::<f32>() / router.weight
    }

    fn explained(&self) -> f32 {
        self.sum(self.window.liars, |router| router.explained) - self.shared_credit
    }

    /// Lets only the victim's own traffic explain the shape, and that of a host which stands `apart` only its own samples.
    pub fn explained_in_place(mut self, apart: Vec<Prefix>) -> Self {
        self.apart = apart;
        let explains =
            |entry: &Entry| match (self.sieve.sort(&entry.header()), self.stands_apart(entry.destination)) {
                (Sorted::Explains(each), false) => entry.weight * each,
                (Sorted::Shaped, true) => entry.weight,
                _ => 0.0,
            };
        // No baseline is taken off these figures, so they are used only where they are the lower bound.
        let each: Vec<_> = self.routers.iter().map(|router| self.samples_inside(router, explains)).collect();
        if trimmed(each.iter().copied(), self.window.liars) < self.explained() {
            self.routers.iter_mut().zip(each).for_each(|(router, explained)| router.explained = explained);
            self.shared_credit = 0.0;
        }
        self
    }

    /// As if no other traffic explained the shape.
    pub fn unexcused(mut self) -> Self {
        self.routers.iter_mut().for_each(|router| router.explained = router.explained.min(0.0));
        Self { shared_credit: 0.0, ..self }
    }

    pub fn shape(&self) -> Shape {
        self.sieve.shape()
    }

    /// The class that the shape is sampled like.
    fn class(&self) -> Class {
        sieve::classes(self.shape())[0]
    }

    /// A router's samples of the shape, newest first.
    pub fn shaped(&self, router: &RouterEvidence<'a>) -> impl Iterator<Item = &'a Entry> + Clone + use<'a> {
        let (sieve, victim) = (self.sieve, self.victim);
        router
            .own
            .entries
            .iter()
            .filter(move |entry| sieve.passes(&entry.header()) && victim.has(entry.destination))
    }

    /// The same, without those of the hosts that stand apart.
    pub fn own(&self, router: &RouterEvidence<'a>) -> impl Iterator<Item = &'a Entry> {
        self.shaped(router).filter(|entry| !self.stands_apart(entry.destination))
    }

    pub fn stands_apart(&self, address: u128) -> bool {
        self.apart.binary_search(&Prefix::host(address)).is_ok()
    }

    /// `share` of the baseline of the shape's classes can be of the shape. The rest is other traffic.
    fn of_routers(&self, routers: &[RouterSamples<'a>], share: f32) -> Vec<RouterEvidence<'a>> {
        let (weight_of, is_warm) = (self.window.weights_of(self.class()), self.window.of.is_warm());
        let mut each = Vec::with_capacity(routers.len());
        for &own in routers {
            each.push(self.of_router(own, share, is_warm, &weight_of));
        }
        each
    }

    #[inline(always)]
    fn of_router(
        &self,
        own: RouterSamples<'a>,
        share: f32,
        is_key_warm: bool,
        weight_of: impl Fn(f32) -> f32,
    ) -> RouterEvidence<'a> {
        let [mut samples, mut packets, mut bits, mut explained_packets] = [0.0; 4];
        let (mut has_kin, is_whole_key) = (false, self.victim == self.window.of.key.prefix);
        for entry in own.entries {
            match self.sieve.sort(&entry.header()) {
                Sorted::Shaped if is_whole_key || self.victim.has(entry.destination) => {
                    samples += 1.0;
                    packets += entry.weight;
                    bits += entry.bits();
                }
                Sorted::Shaped => {}
                Sorted::Explains(each) => {
                    explained_packets += entry.weight * each;
                    has_kin |= each > tiers::STRANGER;
                }
            }
        }
        // Handshakes may grow by a part of the floor in packets. Of padded ones, that is all of the floor in bits.
        let are_padded = self.shape() == Shape::Only(Class::Syn) && bits / FLOOR.bps > packets / FLOOR.pps;
        let [mut baseline_pps, mut usually_explained_pps] = [0.0; 2];
        for row in own.rows.iter().filter(|_| own.is_warm) {
            let share = self.share_of_row(row, share);
            let most_pps = if are_padded { row.level.settled() } else { f32::INFINITY };
            baseline_pps += row.baseline_pps_for(self.shape()).min(most_pps) * share;
            // A cold key's rows are only bounds, which must not take away what explains its shape.
            if is_key_warm {
                usually_explained_pps += row.level.recent.min(row.baseline_pps)
                    * (1.0 - share)
                    * self.sieve.explained_by(row.class);
            }
        }
        let weight = if samples > 0.0 { packets / samples } else { weight_of(own.router.weight) };
        let expected_pps = f32::max(baseline_pps, self.rare_share() * usually_explained_pps);
        let explained_packets = explained_packets - usually_explained_pps * self.window.seconds();
        let expected = expected_pps * self.window.seconds() / weight;
        RouterEvidence {
            own,
            samples,
            packets,
            bits,
            weight,
            expected,
            explained: explained_packets / weight,
            credit: usually_explained_pps * self.window.seconds() / weight,
            has_kin,
        }
    }

    /// A router with no sample of the shape goes by its usual weight, which falls only slowly when an overload's thinning
    /// ends. The samples at the other routers show at once how much finer it has become.
    fn follow_the_end_of_thinning(&mut self) {
        let Window { liars, ends_at, .. } = *self.window;
        let is_stale = |it: &RouterEvidence| it.samples == 0.0 && it.own.router.was_lately_thinned(ends_at);
        if !self.window.may_be_thinned || !self.routers.iter().any(is_stale) {
            return;
        }
        let finer = self.sum(liars, |it| it.samples) / self.samples_at_usual_weights();
        for router in self.routers.iter_mut().filter(|it| finer > REFINED_FACTOR && is_stale(it)) {
            router.weight /= finer;
            [&mut router.expected, &mut router.explained, &mut router.credit]
                .into_iter()
                .for_each(|it| *it *= finer);
        }
    }

    /// How many samples its packets would have given at their routers' usual weights.
    fn samples_at_usual_weights(&self) -> f32 {
        self.sum(self.window.liars, |it| {
            it.packets / self.window.weight_of(self.class(), it.own.router.weight)
        })
    }

    /// What the victim's other guards have lost of the shape may have failed over to this one.
    fn lost_by_other_guards(&self, share: f32) -> f32 {
        let lost = |other: &Window<'a>| {
            let each = self.of_routers(&other.routers, share).into_iter();
            let sure_loss =
                |it: RouterEvidence| (it.expected - by_chance(it.samples).max(it.samples)) * it.weight;
            trimmed(each.map(sure_loss), other.liars).max(0.0)
        };
        self.in_samples(self.window.other_guards.iter().map(lost).sum())
    }

    /// So may what its routers had that are out of service.
    fn left_by_absent_routers(&self, share: f32) -> f32 {
        let Window { of: &Weighing { key, routers, .. }, group, .. } = *self.window;
        let pps_of = |row: &Row| row.baseline_pps_for(self.shape()) * self.share_of_row(row, share);
        self.in_samples(
            key.absent_pps(group, routers, |it| !it.is_in_service(), pps_of) * self.window.seconds(),
        )
    }

    /// What a flood that has just ended was held against, beyond all that the key knows of the class.
    fn lost_during_a_flood(&self) -> f32 {
        let Weighing { now, key, routers, .. } = *self.window.of;
        let Some(former) = key.former_baseline(now, self.victim, self.shape()) else { return 0.0 };
        let known_pps = key.gauges.baseline_per_s(self.class())
            * key.policy().thinned(self.class(), routers.typical_weight);
        self.in_samples((former.pps - known_pps) * self.window.seconds())
    }

    fn share_of_row(&self, row: &Row, share: f32) -> f32 {
        match self.shape() {
            _ if !self.sieve.draws_on(row.class) => 0.0,
            Shape::OneSize(_, length) | Shape::Spray(length) => {
                self.window.of.key.share_of_length_in(row, length, share, self.window.of.routers)
            }
            _ => share,
        }
    }

    fn in_samples(&self, packets: f32) -> f32 {
        let sum = |figure: fn(&RouterEvidence) -> f32| self.sum(self.window.liars, figure);
        if packets > 0.0 { packets * sum(|it| it.samples) / sum(|it| it.packets).max(1.0) } else { 0.0 }
    }

    fn rare_share(&self) -> f32 {
        if self.shape().is_amplified() { RARE_ANSWERS_SHARE } else { 0.0 }
    }

    fn add_shared(&mut self, share: f32) {
        let Window { of: weighing, group, liars, .. } = *self.window;
        let weight_of = |class| weighing.key.policy().thinned(class, weighing.routers.typical_weight);
        let (with_pool, with_prior) = (f32::from(!group.is_guard()), f32::from(weighing.is_warm()));
        let [mut expected_per_s, mut credit_per_s] = [0.0; 2];
        for (class, shared) in Class::ALL.into_iter().zip(&weighing.key.baselines.shared) {
            let mut others_per_s = self.prior_at_hand(class, shared.prior) + with_pool * shared.pool.recent;
            if self.sieve.draws_on(class) {
                expected_per_s +=
                    with_prior * shared.prior + with_pool * shared.pool_baseline_for(self.shape()) * share;
                others_per_s = with_pool * shared.pool.recent.min(shared.pool_baseline) * (1.0 - share);
            }
            if weighing.is_warm() && others_per_s > 0.0 {
                credit_per_s += others_per_s * self.sieve.explained_by(class) * weight_of(class)
                    / weight_of(self.class());
            }
        }
        let refinement = self.refinement();
        let finer = refinement.map_or_else(
            || self.window.fineness(self.class()) * self.logged_share(),
            |own| own / weighing.routers.refinement,
        );
        self.shared_expected = finer
            * self.window.expected(expected_per_s + self.rare_share() * credit_per_s)
            + refinement.unwrap_or(1.0) * self.doubt_per_s() * self.window.seconds();
        let of_carpet = weighing.key.rise.naming.share_of_carpet(self.shape(), self.victim);
        let pps = of_carpet.map_or(0.0, |it| it.mean_pps(self.window.ends_at, self.window.length_ms));
        if pps > 0.0 && self.victim.is_host() {
            let [samples, packets] = [self.sum(liars, |it| it.samples), self.sum(liars, |it| it.packets)];
            self.shared_expected += pps * self.window.seconds() * samples / packets.max(1.0);
        }
        // The shared baseline of other traffic can only cancel other traffic that is there.
        if credit_per_s > 0.0 {
            let explained = trimmed(self.routers.iter().map(|router| router.explained.max(0.0)), liars);
            self.shared_credit = (finer * self.window.expected(credit_per_s)).min(explained);
        }
    }

    /// How many samples of the shape it has for each that the same packets gave while the baselines were learned. None
    /// unless they are finer than any were then. It goes by their own weights, since an overload's thinning ends at once.
    fn refinement(&self) -> Option<f32> {
        if !self.window.may_be_thinned {
            return None;
        }
        let (policy, liars) = (self.window.of.key.policy(), self.window.liars);
        let samples = self.sum(liars, |it| it.samples);
        let was_thinned = |router: &Router| router.was_lately_thinned(self.window.ends_at);
        let against = |policy: SamplingPolicy| {
            // A cached flow has a weight of its own, and so may a flood that enters by a finely sampled port.
            let as_learned = |it: &RouterEvidence| match it.own.router {
                router if it.samples == 0.0 || router.is_slow || !was_thinned(router) => it.samples,
                router => it.packets / policy.thinned(self.class(), router.learned_weight()),
            };
            samples / self.sum(liars, as_learned)
        };
        (against(SamplingPolicy { breadth: Breadth::Host, ..policy }) > REFINED_FACTOR)
            .then(|| against(policy))
    }

    /// A log that is short of room keeps only this share of its routers' samples, and so also of the usual ones.
    fn logged_share(&self) -> f32 {
        let Window { of: weighing, liars, .. } = *self.window;
        if weighing.key.thinned_at < self.window.ends_at - self.window.length_ms {
            return 1.0;
        }
        (self.sum(liars, |router| router.samples) / self.samples_at_usual_weights()).min(1.0)
    }

    /// A class's prior [grows](crate::key::learning) while a flood takes its samples, to all that its other traffic could
    /// explain. What never came of that must not cancel the other classes.
    fn prior_at_hand(&self, class: Class, prior: f32) -> f32 {
        let expected = self.window.expected(prior);
        if expected < PROMISING_SAMPLES {
            return prior;
        }
        let samples = self.window.routers.iter().flat_map(|own| own.entries).filter(|it| it.class == class);
        let samples = samples.count() as f32 / self.window.fineness(class);
        prior * (by_chance(samples + PROMISING_SAMPLES) / expected).min(1.0)
    }

    /// How far the baselines may be short. The shape's own routers may have been silent for most of the key's history.
    fn doubt_per_s(&self) -> f32 {
        let Window { of: weighing, liars, .. } = *self.window;
        let exposure_ms =
            |it: &RouterEvidence| weighing.key.baselines.learned_ms(it.own.index, weighing.routers);
        let is_young =
            |it: &RouterEvidence| it.samples > 0.0 && it.own.is_warm && exposure_ms(it) < YOUNG_BASELINE_MS;
        if !self.routers.iter().any(is_young) {
            return weighing.doubt_per_s();
        }
        let doubted = self.sum(liars, |it| it.samples * doubt_per_s(exposure_ms(it)));
        (doubted / self.sum(liars, |it| it.samples).max(1.0)).max(weighing.doubt_per_s())
    }

    fn is_cold(&self, router: &RouterEvidence) -> bool {
        let of = self.window.of;
        !of.is_warm()
            || !router.own.is_warm
            || of.key.rise.naming.release_of(self.shape(), self.victim).is_some_and(|it| it.is_cold)
            || of.key.baselines.is_relearning(self.class(), router.own.index, of.routers)
                && of.key.former_pps_of(of.now, self.victim, self.shape()).is_none()
    }

    /// How many of the samples may be calm ones of routers that have no baseline: those that other traffic explains.
    pub fn unlearned(&self, loudest: usize) -> f32 {
        self.sum(loudest, |it| if self.is_cold(it) { it.explained.max(0.0) } else { 0.0 })
    }

    /// The same evidence with a presumed baseline for the routers that have none, or None if all have one.
    ///
    /// Together they are taken to have had a third of what [may be a service](tiers::presumed), and each a share of its other traffic. So a flood
    /// that is there from the start is found if it is that large, and standing traffic is not taken for one.
    pub fn with_presumed_baseline(&self) -> Option<Self> {
        if !self.routers.iter().any(|router| router.samples > 0.0 && self.is_cold(router)) {
            return None;
        }
        let Weighing { key, terms, .. } = self.window.of;
        let presumed = match key.rise.naming.most_usual_pps(self.shape()) {
            Some(pps) => Size { pps: RISE * pps, bps: f32::INFINITY },
            None => tiers::presumed(self.shape(), self.victim.into(), &terms.limits),
        };
        let loudest = self.window.liars.min(self.routers.len() / 3);
        let [packets, bits] = [self.sum(loudest, |it| it.packets), self.sum(loudest, |it| it.bits)];
        let multiple = (packets / presumed.pps).max(bits / presumed.bps) / self.window.seconds();
        let presumed_share = if presumed.pps > 0.0 { (3.0 * multiple).recip().min(1.0) } else { 0.0 };
        let mut evidence = Self { has_least_baseline: false, ..self.clone() };
        evidence.routers.retain(|router| presumed.pps.is_finite() || !self.is_cold(router));
        for router in
            evidence.routers.iter_mut().filter(|router| router.samples > 0.0 && self.is_cold(router))
        {
            let is_other =
                |entry: &&Entry| tiers::is_harmless(entry.class) && !self.sieve.passes(&entry.header());
            let others: f32 = router.own.entries.iter().filter(is_other).map(|entry| entry.weight).sum();
            let share = presumed_share.max(AMONG_OTHERS_SHARE * others / router.packets);
            router.expected = router.expected.max(router.samples * share);
        }
        Some(evidence)
    }

    /// One figure's sum, without the routers that are `loudest` in that figure.
    pub fn sum(&self, loudest: usize, figure: impl Fn(&RouterEvidence<'a>) -> f32) -> f32 {
        trimmed(self.routers.iter().map(figure), loudest)
    }

    pub fn expected(&self, loudest: usize) -> f32 {
        self.shared_expected + self.sum(loudest, |router| router.expected)
    }

    /// A router's packets of the shape in a calm window, and those that its other traffic then explains. It has an even
    /// part of what is shared.
    pub fn usual_packets(&self, router: &RouterEvidence) -> [f32; 2] {
        [(router.expected, self.shared_expected), (router.credit, self.shared_credit)]
            .map(|(own, shared)| router.weight * (own + shared / self.routers.len() as f32))
    }

    pub fn rise_nats(&self, Trust { loudest, liars }: Trust) -> f32 {
        let counts =
            self.routers.iter().map(|router| Count { samples: router.samples, expected: router.expected });
        rise_nats(counts, self.shared_expected, loudest, liars)
    }

    /// How many samples nothing explains, to the nearest whole one.
    ///
    /// In a thin service each router has one sample, so even a router that may lie explains as much as one of the shape's
    /// kin does. Other traffic outnumbers the shape in any service, so with only that it takes one sample away.
    pub fn unexplained(&self, Trust { loudest, liars }: Trust, demand: &Demand) -> f32 {
        let most_explained = demand.most_explained();
        let least = |it: &RouterEvidence| if it.has_kin { most_explained } else { 1.0 };
        excess_of_each(self.routers.iter().map(|it| (it.unexplained(), least(it))), loudest, liars)
            - self.shared_expected
            + self.shared_credit
            + 0.5
    }

    /// How many packets a second of the shape the rise in other traffic explains, without the loudest routers.
    pub fn explained_pps(&self) -> f32 {
        let pps_of = |samples: f32, weight| {
            samples * self.window.weight_of(self.class(), weight) / self.window.seconds()
        };
        let explained =
            self.sum(self.window.liars, |router| pps_of(router.explained, router.own.router.weight));
        (explained - pps_of(self.shared_credit, self.window.of.routers.typical_weight)).max(0.0)
    }

    /// How many times its samples it takes to tell a host's SYN-ACKs from those of a proxy's short connections. Downloads
    /// are thinned far more, so dozens of handshakes can come with none.
    pub fn times_to_rule_out_a_proxy(&self, loudest: usize) -> f32 {
        if self.shape() != Shape::Only(Class::SynAck) || !self.victim.is_host() {
            return 0.0;
        }
        let weight_of = self.window.weights_of(Class::Download);
        let as_downloads = |loudest, samples: fn(&RouterEvidence) -> f32| {
            self.sum(loudest, |it| samples(it).max(0.0) * it.weight / weight_of(it.own.router.weight))
        };
        let [sure, all] = [loudest, 0]
            .map(|it| as_downloads(it, |it| it.explained) / self.sieve.explained_by(Class::Download));
        // A proxy's only sample of a download is always at its loudest router.
        let seen = all.min(sure + 1.0);
        PROXY_NATS / shortfall_nats(seen, DOWNLOADS_PER_HANDSHAKE * as_downloads(loudest, |it| it.excess()))
    }

    /// Whether a block has a rise in one of the shapes of TCP that take many samples, and little explains it so far.
    pub fn is_worth_finer_samples(&self, demand: &Demand) -> bool {
        let Window { of: weighing, liars, .. } = *self.window;
        let is_thinned = matches!(
            self.shape(),
            Shape::Only(Class::Ack | Class::Bulk) | Shape::OneSize(Class::Ack | Class::Request, _)
        );
        is_thinned && !self.victim.is_host() && weighing.is_warm() && {
            let samples = self.sum(liars, |router| router.samples);
            // Each router can seem to have an unexplained sample by chance, so hundreds of calm ones have that many.
            let risen = || excess(self.routers.iter().map(RouterEvidence::excess), liars, liars, 1.0);
            self.unexplained(Trust { loudest: liars, liars }, demand) >= PROMISING_SAMPLES.max(samples / 2.0)
                && risen() > self.shared_expected
        }
    }

    /// That host's own key weighs it.
    pub fn is_of_one_host_in_a_block(&self) -> bool {
        let mut hosts = self.routers.iter().flat_map(|router| self.shaped(router)).map(|it| it.destination);
        !self.victim.is_host() && hosts.next().is_some_and(|first| hosts.all(|host| host == first))
    }

    /// For an unconfirmed flood. With the loudest routers kept, forgiving hundreds of the lowest would leave only noise.
    pub fn full_trust(&self) -> Trust {
        Trust { loudest: 0, liars: self.window.liars.min(1 + self.routers.len() / 32) }
    }

    /// Whether the counts alone are enough. Few shapes get further than this.
    pub fn stands(&self, trust: Trust, demand: &Demand) -> bool {
        self.lack_in_counts(trust, demand).is_none()
    }

    pub fn lack_in_counts(&self, trust: Trust, demand: &Demand) -> Option<Reason> {
        let samples = self.sum(trust.loudest, |router| router.samples);
        match samples >= demand.samples {
            true if self.unexplained(trust, demand) >= demand.samples => {
                if self.rise_nats(trust) >= demand.nats { None } else { Some(Reason::NoRise) }
            }
            true => Some(Reason::ExplainedByOthers),
            false => Some(Reason::FewSamples { seen: samples, needed: demand.samples }),
        }
    }

    /// A bound on [`Self::stands`] for any trust, which needs no sorting.
    pub fn could_stand(&self, demand: &Demand) -> bool {
        let unexplained: f32 = self.routers.iter().map(|router| router.unexplained().max(0.0)).sum();
        let tripled: f32 =
            self.routers.iter().map(|router| (router.samples - 3.0 * router.expected).max(0.0)).sum();
        unexplained - self.shared_expected + self.shared_credit + 0.5 >= demand.samples
            && tripled > 3.0 * self.shared_expected
    }
}
