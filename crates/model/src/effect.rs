//! What mitigation has done to a flood.

use std::time::Duration;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::attack::AttackId;
use crate::mitigation::{Action, Diversion, DiversionState};
use crate::names::VantageId;
use crate::run::Period;
use crate::time::UnixMs;

/// A sum of steps stands for a whole period if they cover so much of it.
const ENOUGH_COVERED: f64 = 0.9;

/// The answer to `GET /v1/attacks/ID/effect`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Effect {
    /// When the first step starts.
    pub from_ms: UnixMs,
    /// 1,000 at first. It doubles whenever an attack outlasts 640 steps.
    pub step_ms: u64,
    /// The flood's traffic in each step, as the plain sum of its routers' samples. Null where that is not known.
    pub offered_bps: Vec<Option<u64>>,
    /// The part of it that the routers marked as dropped. Also null if most of their exports cannot say.
    pub discarded_bps: Vec<Option<u64>>,
    /// The entrances that deliver the flood now while others drop it, the largest first.
    pub leaking: Vec<Leak>,
    /// Each change of its routes and rules, the oldest first.
    pub actions: Vec<RouteChange>,
}

impl Effect {
    /// When the last step ends.
    pub fn until(&self) -> UnixMs {
        self.start_of(self.offered_bps.len())
    }

    /// Offered and discarded. Each is None if too much of the attack's `period` has no step, since a part would pass for all.
    pub fn bytes(&self, period: Period) -> [Option<u64>; 2] {
        [&self.offered_bps, &self.discarded_bps].map(|steps| {
            let known = steps.iter().enumerate().filter_map(|(place, bps)| Some((place, (*bps)?)));
            let inside = |(place, _)| {
                self.start_of(place + 1).min(period.until).since(self.start_of(place).max(period.from))
            };
            let covered: Duration = known.clone().map(inside).sum();
            let bps = known.map(|(_, bps)| bps).reduce(u64::saturating_add)?;
            (covered >= period.length().mul_f64(ENOUGH_COVERED))
                .then(|| (bps / 8).saturating_mul(self.step_ms / 1000))
        })
    }

    /// The offered and discarded bits a second of each step that lies inside the period, if both are known.
    pub fn marked_steps(&self, period: Period) -> impl Iterator<Item = (u64, u64)> {
        let is_inside =
            move |place| period.from <= self.start_of(place) && self.start_of(place + 1) <= period.until;
        let steps = self.offered_bps.iter().zip(&self.discarded_bps).enumerate();
        steps.filter(move |&(place, _)| is_inside(place)).filter_map(|(_, (all, dropped))| all.zip(*dropped))
    }

    fn start_of(&self, step: usize) -> UnixMs {
        self.from_ms + Duration::from_millis(self.step_ms.saturating_mul(step as u64))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Leak {
    pub vantage: VantageId,
    /// The router's name in the roster.
    pub router: Option<String>,
    /// What it does not mark as dropped.
    pub bps: u64,
    /// Why it may be dropping the flood all the same. Null for a router that is known to mark its drops.
    pub note: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RouteChange {
    pub at_ms: UnixMs,
    pub action: Action,
    #[schema(value_type = String)]
    pub prefix: IpNet,
    /// What a Flowspec rule matches and does, in words.
    pub rule: Option<String>,
    /// `announced` or `withdrawn`. A route that no output has taken has `sending` in place of `announced`.
    pub state: DiversionState,
    /// Who ordered or confirmed the route. Null if a policy acted by itself.
    #[schema(value_type = Option<String>)]
    pub by: Option<SmolStr>,
    /// Why it was withdrawn.
    pub reason: Option<String>,
    #[schema(value_type = String)]
    pub controller: SmolStr,
    #[schema(value_type = Option<String>)]
    pub output: Option<SmolStr>,
}

impl RouteChange {
    /// A route that never had a place at an output has none.
    pub fn of(route: &Diversion) -> impl Iterator<Item = Self> {
        use DiversionState::{Announced, Sending, Withdrawn};
        let first = route.taken_at().map_or((route.since_ms, Sending), |at| (Some(at), Announced));
        let withdrawn = route.withdrawn_ms.filter(|_| route.state == Withdrawn);
        [first, (withdrawn, Withdrawn)].into_iter().filter_map(|(at, state)| {
            Some(Self {
                at_ms: at?,
                action: route.action,
                prefix: route.prefix,
                rule: route.rule.clone(),
                state,
                by: route.by.clone(),
                reason: route.reason.clone().filter(|_| state == Withdrawn),
                controller: route.controller.clone(),
                output: route.output.clone(),
            })
        })
    }
}

/// The answer to `GET /v1/passing`. It has a row for each attack that was named and is open.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Passing {
    pub attacks: Vec<Passage>,
}

impl Passing {
    /// In one request.
    pub const MOST_ATTACKS: usize = 32;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Passage {
    pub id: AttackId,
    /// Whether a third of the flood passes routers that are known to mark drops, without the f worst. Null if that is
    /// not known.
    pub passes: Option<bool>,
    /// It rests on traffic from then until now. So it says nothing of a rule that was announced later.
    pub since_ms: UnixMs,
}

#[test]
fn a_sum_of_bytes_without_any_run_of_its_steps_is_nearly_unchanged_or_unknown() {
    let period = Period { from: UnixMs(1_000), until: UnixMs(31_000) };
    for (first, end) in (0..30).flat_map(|first| (first..=30).map(move |end| (first, end))) {
        let mut steps = Vec::from_iter((0..30).map(|step| (step < first || step >= end).then_some(800)));
        steps.truncate(if end == 30 { first } else { 30 });
        let (offered_bps, discarded_bps) = (steps.clone(), steps);
        let effect =
            Effect { from_ms: period.from, step_ms: 1000, offered_bps, discarded_bps, ..Effect::default() };
        let lacking = (end - first) as u64;
        assert_eq!(
            effect.bytes(period),
            [(lacking <= 3).then_some(3000 - 100 * lacking); 2],
            "{first}..{end}"
        );
    }
}
