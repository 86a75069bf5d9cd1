//! Sums what routers offer and discard of one flood: step by step for each set of routers, and lately for each router.

use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;
use smallvec::SmallVec;

use super::past::Pick;
use crate::profile::{RouterSet, Side};
use crate::rates::{Tally, Traffic};
use crate::series::{FloodSeries, Series, Step, origin_of, step_s_at};

/// Routers' rates are of the two turns that have ended last, and the present one.
const TURNS: usize = 3;
const TURN: Duration = Duration::from_secs(1);
/// A sampled packet has been exported within this long, as a rule.
const EXPORT_DELAY: Duration = Duration::from_millis(500);

/// A sender that has just one set of routers is told of none.
pub(super) type LaneKey = (Option<RouterSet>, Side);

struct Lane {
    key: LaneKey,
    /// The server knows the set by any of its routers.
    router: VantageId,
    bits: Bits,
    /// Those to the attack's customer. None until a sample has gone to anybody else.
    own_bits: Option<Bits>,
}

/// Offered and discarded, in each step.
type Bits = Vec<[f32; 2]>;

pub(super) struct Meter {
    origin: UnixMs,
    step_s: u32,
    lanes: SmallVec<[Lane; 1]>,
    /// Too few of the flood's samples from before this were picked to give its rate.
    pub known_from: UnixMs,
    /// Of a cached flow. A step is not complete until the flows that were open in it have been exported.
    longest_span: Duration,
    /// Sorted. Each has a tally for each turn, the present one first, by when its samples arrived.
    routers: Vec<(VantageId, [Tally; TURNS])>,
    turns_began: [UnixMs; TURNS],
}

impl Meter {
    pub fn new(began: UnixMs) -> Self {
        let (lanes, known_from, longest_span, routers, turns_began) = Default::default();
        Self { origin: origin_of(began), step_s: 1, lanes, known_from, longest_span, routers, turns_began }
    }

    /// A cached flow is spread over its span. `is_own` says whether it went to the attack's customer. A `sign` of -1 takes
    /// it back.
    pub fn add_to_steps(&mut self, key: LaneKey, pick: &Pick, is_own: bool, sign: f32) {
        let (Period { from, until }, tally) = (pick.span(), tally_of(pick));
        self.longest_span = self.longest_span.max(until.since(from));
        self.coarsen(until);
        let place = self.lanes.iter().position(|lane| lane.key == key).unwrap_or_else(|| {
            self.lanes.push(Lane { key, router: pick.vantage, bits: Vec::new(), own_bits: None });
            self.lanes.len() - 1
        });
        let (Lane { bits, own_bits, .. }, step_ms) = (&mut self.lanes[place], u64::from(self.step_s) * 1000);
        if !is_own {
            own_bits.get_or_insert_with(|| bits.clone());
        }
        let [first_ms, end_ms] = [from.0, until.0 + 1].map(|at| at.saturating_sub(self.origin.0));
        let steps = (first_ms / step_ms) as usize..end_ms.div_ceil(step_ms) as usize;
        for bits in [bits].into_iter().chain(own_bits.as_mut().filter(|_| is_own)) {
            if bits.len() < steps.end {
                bits.reserve_exact(steps.end.next_multiple_of(32) - bits.len());
                bits.resize(steps.end, [0.0; 2]);
            }
            for (sums, step) in bits[steps.clone()].iter_mut().zip(steps.start as u64..) {
                let inside_ms = end_ms.min((step + 1) * step_ms) - first_ms.max(step * step_ms);
                let share = sign * inside_ms as f32 / (until.0 + 1 - from.0) as f32;
                *sums = [sums[0] + share * tally.offered.bits, sums[1] + share * tally.discarded.bits];
            }
        }
    }

    fn coarsen(&mut self, now: UnixMs) {
        let factor = (step_s_at(now.since(self.origin)) / self.step_s) as usize;
        if factor > 1 {
            let sum = |steps: &[[f32; 2]]| [0, 1].map(|figure| steps.iter().map(|it| it[figure]).sum());
            for Lane { bits, own_bits, .. } in &mut self.lanes {
                [bits]
                    .into_iter()
                    .chain(own_bits)
                    .for_each(|bits| *bits = bits.chunks(factor).map(sum).collect());
            }
            self.step_s *= factor as u32;
        }
    }

    pub fn add_to_rates(&mut self, pick: &Pick, most_routers: usize) {
        match self.routers.binary_search_by_key(&pick.vantage, |(vantage, _)| *vantage) {
            Ok(place) => self.routers[place].1[0] += tally_of(pick),
            Err(place) if self.routers.len() < most_routers => {
                let mut turns = [Tally::default(); TURNS];
                turns[0] = tally_of(pick);
                self.routers.insert(place, (pick.vantage, turns));
            }
            Err(_) => {}
        }
    }

    /// Call it after each batch, from the one that brought the watch's past.
    pub fn turn(&mut self, now: UnixMs) {
        if self.turns_began[0] == UnixMs::default() || now < self.turns_began[0] {
            (self.turns_began, self.routers) = ([now; TURNS], Vec::new());
        } else if now.since(self.turns_began[0]) >= TURN.max(self.longest_span) {
            self.turns_began.rotate_right(1);
            self.turns_began[0] = now;
            self.routers.retain_mut(|(_, turns)| {
                turns.rotate_right(1);
                turns[0] = Tally::default();
                turns.iter().any(|tally| tally.samples > 0)
            });
        }
    }

    /// Each router's traffic a second up to the last batch, and when the oldest of that may have passed. None in the
    /// first turn.
    pub fn rates(&self, batch_at: UnixMs) -> Option<(UnixMs, Vec<(VantageId, Tally)>)> {
        let (since, window) = (self.turns_began[TURNS - 1], batch_at.since(self.turns_began[TURNS - 1]));
        let rate = |&(vantage, turns): &(_, [Tally; TURNS])| {
            (vantage, turns.into_iter().sum::<Tally>().per_second_of(window))
        };
        (window >= TURN.max(self.longest_span))
            .then(|| (since - self.longest_span - EXPORT_DELAY, self.routers.iter().map(rate).collect()))
    }

    /// `sampled` is the time in which the sender has heard the flood. It gives a router of each set.
    pub fn series(
        &mut self,
        sampled: Period,
        (began, ended): (UnixMs, Option<UnixMs>),
        has_marks: bool,
    ) -> impl Iterator<Item = (VantageId, Side, FloodSeries)> {
        let until = ended.unwrap_or(sampled.until - self.longest_span - EXPORT_DELAY).min(sampled.until);
        self.coarsen(until);
        let (step_s, step_ms) = (self.step_s, u64::from(self.step_s) * 1000);
        let [from_ms, until_ms] =
            [sampled.from.max(self.known_from), until].map(|at| at.0.saturating_sub(self.origin.0));
        let first = if from_ms <= began.0 - self.origin.0 { 0 } else { from_ms.div_ceil(step_ms) as usize };
        let count = (until_ms / step_ms) as usize + usize::from(ended.is_some());
        let series = move |bits: &Bits| {
            let step = |place: usize| {
                let [offered, discarded] = bits.get(place).copied().unwrap_or_default().map(|it| it.max(0.0));
                (place >= first).then(|| Step::new(offered / step_s as f32, discarded / step_s as f32))
            };
            Series { step_s, steps: (0..count).map(step).collect(), has_marks }
        };
        self.lanes.iter().map(move |Lane { key: (_, side), router, bits, own_bits }| {
            (*router, *side, FloodSeries { all: series(bits), own: own_bits.as_ref().map(series) })
        })
    }
}

fn tally_of(pick: &Pick) -> Tally {
    let packets = pick.packets();
    let offered = Traffic { packets, bits: packets * 8.0 * f32::from(pick.sample.length) };
    let discarded = if pick.is_discarded() { offered } else { Traffic::default() };
    Tally { offered, discarded, samples: 1, without_status: (!pick.sample.has_status).into() }
}
