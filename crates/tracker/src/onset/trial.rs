//! The one rule: is this shape a flood without the loudest routers?
//!
//! Every figure is trimmed by its own size, so a liar gains nothing by being loud in one and quiet in another.

use floodwatch_model::attack::Vector;
use floodwatch_model::explain::Reason;
use floodwatch_model::shape::{Shape, Size};
use floodwatch_rule::poisson::{difference_nats, sure_share};
use floodwatch_rule::sources::{Traffic, is_like_early_quic};
use floodwatch_rule::tiers::{self, Demand};

use super::evidence::{Evidence, Trust};
use super::timing::Timing;
use crate::key::naming::Fringe;
use crate::report::rate_of;
use crate::thresholds::{BURST_MS, REFINED_FACTOR, SURE_DEVIATIONS};
use crate::time::{LONGEST_WINDOW_MS, Ms, seconds};

#[derive(Clone, Copy, Debug)]
pub enum Ruling {
    Flood(Timing),
    /// It could still be one burst. A sample that surely passed this long from now, or later, can show that it is not.
    Unripe(Ms),
    /// It would pass if its samples grew by this share.
    Short(f32, Reason),
    NoFlood(Reason),
}

impl Ruling {
    pub fn is_flood(self) -> bool {
        matches!(self, Self::Flood(_))
    }
}

impl Evidence<'_> {
    pub fn judge(&self, trust: Trust, demand: &Demand) -> Ruling {
        self.judge_against(1.0, trust, demand)
    }

    /// Against this `share` of the shape's limit.
    pub fn judge_against(&self, share: f32, trust: Trust, demand: &Demand) -> Ruling {
        if let Some(reason) = self.lack_in_counts(trust, demand) {
            return Ruling::NoFlood(reason);
        }
        if !self.outweighs_a_lull(trust.loudest, demand) {
            return Ruling::NoFlood(Reason::NoRise);
        }
        let is_ramp = self.window.length_ms == LONGEST_WINDOW_MS
            && tiers::is_never_learned(self.shape())
            && self.is_standing(trust.loudest);
        match if is_ramp { Timing::of_ramp(self, trust.loudest) } else { Timing::of(self, trust.loudest) } {
            Some(timing) if timing.is_one_burst() || timing.is_bunched(self, trust.loudest) => {
                Ruling::Unripe(BURST_MS + 1 - timing.first_ms)
            }
            Some(timing) => self.judge_size_and_sources(share, trust, demand, timing),
            None => Ruling::NoFlood(Reason::Stopped),
        }
    }

    /// Thousands of blocks have standing traffic of a service's shape, and a young baseline may be a lull in any of
    /// them. So there the baseline counts as the few samples that it is made of, and not as a known rate. So it does for
    /// every shape if it was learned from coarser samples, as in an overload.
    fn outweighs_a_lull(&self, loudest: usize, demand: &Demand) -> bool {
        let of = self.window.of;
        let is_of_no_service =
            || tiers::presumed(self.shape(), self.victim.into(), &of.terms.limits).pps.is_finite();
        if !of.is_warm() || of.routers.coarseness < REFINED_FACTOR && is_of_no_service() {
            return true;
        }
        let windows = seconds(of.key.baselines.exposure_ms) / self.window.seconds() / of.routers.coarseness;
        let samples = self.sum(loudest, |router| router.samples);
        difference_nats(samples, self.expected(loudest), windows) >= demand.nats
    }

    /// Whether it passes its limit beyond the noise of sampling, and comes from enough sources.
    fn judge_size_and_sources(&self, share: f32, trust: Trust, demand: &Demand, timing: Timing) -> Ruling {
        let (shape, victim, limits) = (self.shape(), self.victim.into(), &self.window.of.terms.limits);
        let (rate, noise) = (timing.rate(self, trust.loudest), timing.noise(self, trust.loudest));
        let multiple_of = |rate: Size, limit: Size| (rate.pps / limit.pps).max(rate.bps / limit.bps);

        let mut limit = tiers::limit(shape, victim, limits);
        limit.pps =
            limit.pps.min(Fringe::limit_pps(&self.window.of.key.rise.naming.fringes, shape, self.victim));
        let limit = tiers::times(limit, share);
        let multiple = multiple_of(rate, limit);
        let usual_multiple =
            multiple * self.expected(trust.loudest) / self.sum(trust.loudest, |it| it.samples);
        let needed =
            tiers::headroom(shape, victim, limits, usual_multiple) * demand.margin(shape, limits, noise);
        let ceilings = multiple_of(rate, tiers::ceiling(victim, limits)) * timing.counted_share();
        let samples_needed = if ceilings >= demand.small { demand.samples } else { demand.samples_if_small };
        let samples_needed = samples_needed.max(demand.samples_against_calls(rate.pps));
        let counted = match timing.as_ramp(self, trust.loudest) {
            Some(ramp) => multiple_of(ramp.rate(self, trust.loudest), limit) * ramp.counted_share(),
            None => multiple * timing.counted_share(),
        };
        let unexplained = self.unexplained(trust, demand);
        let samples_needed = samples_needed.max(unexplained * self.times_to_rule_out_a_proxy(trust.loudest));
        let shortfall = f32::max(needed / counted, samples_needed / unexplained) - 1.0;
        if shortfall > 0.0 {
            let reason = match counted < needed {
                true => Reason::UnderLimit {
                    limit: rate_of(tiers::times(limit, needed)),
                    reached: counted / needed,
                },
                false => Reason::FewUnexplained { seen: unexplained.floor(), needed: samples_needed },
            };
            return Ruling::Short(shortfall, reason);
        }
        let may_be_luck =
            self.window.length_ms < LONGEST_WINDOW_MS && counted < (SURE_DEVIATIONS * noise).exp();
        if may_be_luck && self.is_standing(trust.loudest) || self.is_tail_of_a_burst(timing, trust.loudest) {
            return Ruling::NoFlood(Reason::MayBeChance);
        }

        let is_to_host = self.victim.is_host();
        let could_be_upload = is_to_host && tiers::vector(shape) == Vector::Ack;
        let lone_connections = if could_be_upload { self.lone_connections(trust.loudest) } else { 0.0 };
        let ceilings = ceilings * sure_share(noise, SURE_DEVIATIONS);
        let is_most = |count: f32| 2.0 * count > self.sum(trust.loudest, |router| router.samples);
        let is_like_quic = is_most(self.count(trust.loudest, |entry| is_like_early_quic(&entry.header())));
        let is_to_one_port =
            matches!(shape, Shape::OneSize(..)) && {
                let mut ports = Vec::from_iter(
                    self.routers.iter().filter_map(|it| Some(self.shaped(it).next()?.destination_port)),
                );
                ports.sort_unstable();
                is_most(self.count(trust.loudest, |entry| {
                    Some(&entry.destination_port) == ports.get(ports.len() / 2)
                }))
            };
        let risen = self.sum(trust.loudest, |router| router.excess()) - self.shared_expected;
        let sources_needed = Traffic {
            shape,
            is_to_host,
            ceilings,
            lone_connections,
            unexplained,
            risen,
            is_to_one_port,
            is_like_quic,
        }
        .sources_needed(*demand);
        let sources = if sources_needed == 0.0 { 0.0 } else { self.sources(trust.loudest, unexplained) };
        match sources >= sources_needed {
            true => Ruling::Flood(timing),
            false => {
                Ruling::NoFlood(Reason::FewSources { seen: sources.floor(), needed: sources_needed.ceil() })
            }
        }
    }
}
