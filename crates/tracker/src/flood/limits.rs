//! A flood's limits. They are in packets and in bits, so what they come to in packets depends on the packets' length.

use std::ops::Range;

use floodwatch_model::groups::Limits;
use floodwatch_model::shape::{Shape, Size};
use floodwatch_rule::tiers;

use super::Facts;
use super::baseline::Baseline;
use super::ending::Thresholds;
use super::excuse::Excuse;
use super::stretch::{Stretch, Trimmed};
use crate::claim::{Mark, Role};
use crate::classes::ClassSet;
use crate::routers::Routers;
use crate::thresholds::{AT_CEILING_SHARE, CARRIES_BASELINES, LASTING_SHARE, LASTING_SHARE_OF_FLOOR, RISE};
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms};

#[derive(Clone, Copy, Default)]
pub struct Limit {
    size: Size,
    /// If not, it only marks what is too small to matter.
    keeps_services_out: bool,
}

impl Limit {
    pub const UNREACHABLE: Self =
        Self { size: Size { pps: f32::INFINITY, bps: f32::INFINITY }, keeps_services_out: true };
}

#[derive(Clone, Copy, Default)]
pub struct FloodLimits {
    /// That of the shape by which it was named.
    pub named: Limit,
    /// None unless its samples can gain or lose a hostile shape.
    pub by_shape: Option<LimitsByShape>,
    baseline_pps: f32,
    paused_pps: f32,
    /// Whether most of the traffic that passed a ceiling was usual.
    is_slight: bool,
}

#[derive(Clone, Copy)]
pub struct LimitsByShape {
    pub floor: Limit,
    pub ceiling: Limit,
}

impl Facts {
    pub(super) fn set_limits(&mut self, limits: &Limits, routers: &Routers) {
        let (victim, shape, liars) = (self.kind.selector.victim.into(), self.shape, routers.liars());
        let is_floor_set = limits.floor_pps.or(limits.floor_bps).is_some();
        let floor = Limit { size: tiers::floor(victim, limits), keeps_services_out: is_floor_set };
        let ceiling = Limit { size: tiers::ceiling(victim, limits), keeps_services_out: true };
        let size = match self.kind.role {
            Role::Part => tiers::times(floor.size, LASTING_SHARE_OF_FLOOR),
            Role::Shaped | Role::Volume => tiers::limit(shape, victim, limits),
        };
        // An operator's ceiling is on all traffic. If the usual is most of that and about reaches it, the usual is the flood.
        let is_slight =
            shape == Shape::Volume && self.baseline.sure_pps(liars) >= LASTING_SHARE * self.named_pps;
        if is_slight && self.baseline.trimmed_pps(liars) >= AT_CEILING_SHARE * in_pps(size, self.packet_bits)
        {
            let for_run = self.baseline.for_run.map(|_| Default::default());
            self.baseline = Baseline { for_run, ..Baseline::none(self.baseline.shared_weight) };
        }
        // With no baseline, what is left after the flood may be a service as large as the rule presumed.
        let presumed_pps = Some(in_pps(tiers::presumed(shape, victim, limits), self.packet_bits) / RISE);
        let is_presumed = self.baseline.for_run.is_none() && self.baseline.holds_from == LONG_AGO;
        let presumed_pps = presumed_pps.filter(|pps| is_presumed && pps.is_finite()).unwrap_or(0.0);
        // A large flood is named as a surge before its shape can be told. A ceiling that is set is meant to spare one.
        let may_be_hostile = !tiers::is_service(shape)
            || shape == Shape::Surge && limits.ceiling_pps.or(limits.ceiling_bps).is_none();
        let may_be_a_service = !(self.kind.selector.classes - ClassSet::NEVER_LEARNED).is_empty();
        let baseline_pps = self.baseline.trimmed_pps(liars).min(self.most_baseline_pps);
        self.limits = FloodLimits {
            named: Limit { size, keeps_services_out: is_floor_set || tiers::is_service(shape) },
            by_shape: (self.kind.role == Role::Shaped && may_be_hostile && may_be_a_service)
                .then_some(LimitsByShape { floor, ceiling }),
            baseline_pps: baseline_pps.max(presumed_pps),
            is_slight,
            paused_pps: self.baseline.paused_pps.min(self.most_baseline_pps - baseline_pps),
        };
    }

    /// With its baseline.
    pub(super) fn pps_for_a_name(&self) -> f32 {
        self.limits.baseline_pps + self.thresholds().begins_pps
    }

    pub fn whole_limit_pps(&self) -> f32 {
        in_pps(self.limits.named.size, self.packet_bits)
    }

    /// It needs no more than this in its range. It keeps that as a share, which follows the operator's edits.
    pub fn share_limit(&mut self, pps: f32) {
        self.range_share = self.range_share.min(pps / self.whole_limit_pps());
    }

    /// A router carries the flood if it has this many times its baseline. A slight rise can pass a ceiling.
    pub(super) fn carrying_baselines(&self) -> f32 {
        match self.limits.is_slight {
            true => CARRIES_BASELINES.min(1.0 + self.thresholds().lasts_pps / self.limits.baseline_pps),
            false => CARRIES_BASELINES,
        }
    }

    /// For the flood as it was last seen.
    pub(super) fn thresholds(&self) -> Thresholds {
        self.thresholds_of(self.limits.named, self.packet_bits)
    }

    /// The rate that keeps it open in one stretch: the floor's if that has a hostile shape, and else the ceiling's.
    pub(super) fn lasting_pps(
        &self,
        sure: Size,
        span: Range<Ms>,
        stretch: &Stretch,
        Trimmed { excess_pps, packet_bits, loudest, .. }: Trimmed,
    ) -> f32 {
        let lasts_pps = |limit, packet_bits| self.thresholds_after(sure, limit, packet_bits).lasts_pps;
        let Some(LimitsByShape { floor, ceiling }) = self.limits.by_shape else {
            return lasts_pps(self.limits.named, packet_bits);
        };
        let [if_hostile, otherwise] = [floor, ceiling].map(|limit| lasts_pps(limit, packet_bits));
        let is_hostile_since = |from| {
            let is_enough = |it: Size| it.pps >= lasts_pps(floor, it.bps / it.pps) / 2.0;
            self.latest_samples.during(from..span.end, stretch, loudest).is_hostile(
                self.shape,
                &self.kind.selector,
                is_enough,
            )
        };
        // A short stretch has too few samples for the ports of calls to come back.
        let is_a_service = (if_hostile..otherwise).contains(&excess_pps)
            && !(is_hostile_since(span.start)
                && (self.kind.selector.mark != Mark::Any || is_hostile_since(span.end - LONGEST_WINDOW_MS)));
        if is_a_service { otherwise } else { if_hostile }
    }

    /// For a flood that has surely had the rate `sure`.
    pub(super) fn thresholds_after(&self, sure: Size, limit: Limit, packet_bits: f32) -> Thresholds {
        let sure_share = sure.pps / self.thresholds_of(limit, sure.bps / sure.pps).begins_pps;
        let thresholds = self.thresholds_of(limit, packet_bits);
        match self.is_name_outdated && sure_share < 1.0 {
            true => Thresholds { lasts_pps: thresholds.lasts_pps.max(thresholds.begins_pps), ..thresholds },
            false => thresholds.for_flood_of(sure_share),
        }
    }

    pub(super) fn thresholds_of(&self, limit: Limit, packet_bits: f32) -> Thresholds {
        let FloodLimits { baseline_pps, paused_pps, .. } = self.limits;
        let limit_pps = (self.range_share * in_pps(limit.size, packet_bits)).min(self.fringe_limit_pps);
        let lasts_pps =
            limit_pps * if limit.keeps_services_out { LASTING_SHARE } else { LASTING_SHARE_OF_FLOOR };
        let risen_pps = LASTING_SHARE * RISE * (baseline_pps + paused_pps) - baseline_pps;
        let (begins_pps, lasts_pps) = match self.shape {
            Shape::Volume => {
                let rise_pps = limit_pps - baseline_pps.min(AT_CEILING_SHARE * limit_pps);
                (rise_pps, (lasts_pps - baseline_pps).max(rise_pps / RISE))
            }
            _ => (limit_pps.max((RISE - 1.0) * baseline_pps + RISE * paused_pps), lasts_pps.max(risen_pps)),
        };
        let harmless_pps = if limit.keeps_services_out { lasts_pps } else { risen_pps };
        Thresholds {
            begins_pps: begins_pps.max(self.excused_pps),
            lasts_pps: lasts_pps.max(Excuse::lasting_pps(self.excused_pps)),
            harmless_pps: harmless_pps.max(Excuse::lasting_pps(self.excused_pps)),
        }
    }
}

fn in_pps(limit: Size, packet_bits: f32) -> f32 {
    limit.pps.min(limit.bps / packet_bits)
}
