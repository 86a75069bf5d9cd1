//! What each router of a group shows of a flood in one stretch of time, against the baseline from before the flood.

use std::ops::Range;

use floodwatch_model::shape::Size;
use floodwatch_rule::by_router::ByRouter;
use floodwatch_rule::poisson::{self, Count};
use floodwatch_rule::trim::{excess, honest_most, listed, trimmed};

use super::TrackScope;
use super::ending::calm_needed_ms;
use super::tallies::Tally;
use crate::routers::RouterIndex;
use crate::thresholds::{EDGE_SHARE, LASTING_SHARE_OF_FLOOR, LEAST_HEARD_MS, SURELY_BEGUN_LIMITS};
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms, SHORTEST_STRETCH_MS, seconds};

pub struct RouterSum {
    pub tally: Tally,
    /// The time that the samples stand for.
    pub seconds: f32,
    pub baseline_pps: f32,
    /// What one of its samples stands for.
    weight: f32,
    carrying_baselines: f32,
}

impl RouterSum {
    fn count(&self) -> Count {
        Count { samples: self.tally.samples, expected: self.baseline_pps * self.seconds / self.weight }
    }

    pub fn excess_pps(&self) -> f32 {
        self.tally.packets / self.seconds - self.baseline_pps
    }

    /// Routers often have equal counts of a thin flood. Small baselines must not rank those, since twins differ in them.
    fn loudness(&self) -> f32 {
        if self.carries_flood() { self.tally.packets / self.seconds } else { self.excess_pps() }
    }

    pub fn carries_flood(&self) -> bool {
        self.tally.packets > self.carrying_baselines * self.baseline_pps * self.seconds
    }
}

/// A stretch's figures without some of the loudest routers.
#[derive(Clone, Copy, Debug)]
pub struct Trimmed {
    /// How many are left out.
    pub loudest: usize,
    /// How many samples the baseline would give, and how many more there are.
    pub expected: f32,
    pub excess_samples: f32,
    pub excess_pps: f32,
    /// What one of its samples stands for.
    pub weight: f32,
    /// The mean length of its packets.
    pub packet_bits: f32,
}

pub struct Stretch {
    /// Sorted by router.
    pub sums: Vec<RouterSum>,
    /// The part of the baseline that belongs to no router.
    shared_per_s: f32,
    shared_pps: f32,
    liars: usize,
}

impl Stretch {
    /// `tallies` must lie in `span`. Each router's rate is taken over the part of the span in which it was heard,
    /// and a router that was not heard counts only if it has samples all the same.
    pub fn new<'a>(scope: &TrackScope, span: Range<Ms>, tallies: impl Iterator<Item = &'a Tally>) -> Self {
        let counts = |tally: &&Tally| {
            let coverage = &scope.routers[tally.router].coverage;
            coverage.was_heard_at(tally.at) || coverage.heard_ms(span.clone()) < LEAST_HEARD_MS
        };
        Self::timed(scope, tallies.filter(counts), |tally| {
            match scope.routers[tally.router].coverage.heard_ms(span.clone()) {
                heard_ms @ LEAST_HEARD_MS.. => heard_ms,
                _ if tally.samples > 0.0 => (span.end - span.start).max(LEAST_HEARD_MS),
                _ => 0,
            }
        })
    }

    /// `duration_ms` says how much time a router's total stands for.
    pub fn timed<'a>(
        scope: &TrackScope,
        tallies: impl Iterator<Item = &'a Tally>,
        duration_ms: impl Fn(&Tally) -> Ms,
    ) -> Self {
        let baseline = &scope.facts.baseline;
        let nothing = |router| Tally { at: LONG_AGO, router, samples: 0.0, packets: 0.0, bits: 0.0 };
        let most = baseline.rows.len() + tallies.size_hint().1.unwrap_or(0);
        let mut totals = ByRouter::with_capacity(most);
        baseline
            .rows
            .iter()
            .for_each(|row| _ = totals.entry(row.router.into(), || (nothing(row.router), row.pps)));
        tallies.for_each(|it| totals.entry(it.router.into(), || (nothing(it.router), 0.0)).0.absorb(it));
        let (mut sums, carrying_baselines) =
            (Vec::with_capacity(totals.values().len()), scope.facts.carrying_baselines());
        totals.visit(|_, &mut (tally, baseline_pps)| {
            if scope.group.counts(&scope.routers[tally.router])
                && let length_ms @ 1.. = duration_ms(&tally)
            {
                let weight = if tally.samples > 0.0 {
                    tally.packets / tally.samples
                } else {
                    scope.weight_of(tally.router)
                };
                sums.push(RouterSum {
                    tally,
                    seconds: seconds(length_ms),
                    baseline_pps,
                    weight,
                    carrying_baselines,
                });
            }
        });
        scope.work.set(scope.work.get() + most + sums.len());
        let shared_pps = baseline.shared_pps(scope.group);
        Self {
            sums,
            shared_per_s: shared_pps / baseline.shared_weight + scope.routers.doubt_per_s(),
            shared_pps,
            liars: scope.liars,
        }
    }

    /// `heard_s` is the time for which the shared baseline counts.
    pub fn trimmed(&self, loudest: usize, heard_s: f32) -> Trimmed {
        let counts = || self.sums.iter().map(RouterSum::count);
        let shared = self.shared_per_s * heard_s.max(seconds(LEAST_HEARD_MS));
        let packets = self.total(loudest, |tally| tally.packets).max(1.0);
        Trimmed {
            loudest,
            expected: trimmed(counts().map(|count| count.expected), loudest) + shared,
            excess_samples: excess(counts().map(|it| it.samples - it.expected), loudest, self.liars, 1.0)
                - shared,
            excess_pps: self.excess_pps(loudest),
            weight: packets / self.total(loudest, |tally| tally.samples).max(1.0),
            packet_bits: self.total(loudest, |tally| tally.bits).max(1.0) / packets,
        }
    }

    pub fn total(&self, loudest: usize, figure: impl Fn(&Tally) -> f32) -> f32 {
        trimmed(self.sums.iter().map(|sum| figure(&sum.tally)), loudest)
    }

    pub fn excess_pps(&self, loudest: usize) -> f32 {
        excess(self.sums.iter().map(RouterSum::excess_pps), loudest, self.liars, 0.0) - self.shared_pps
    }

    /// The evidence for a threefold rise, as the rule that begins a flood counts it.
    pub fn rise_nats(&self, heard_s: f32) -> f32 {
        let counts = self.sums.iter().map(RouterSum::count);
        poisson::rise_nats(counts, self.shared_per_s * heard_s, self.liars, self.liars)
    }

    /// The latest time at which more than the `loudest` routers have a sample.
    pub fn latest(&self, loudest: usize) -> Option<Ms> {
        honest_most(self.sums.iter().filter(|sum| sum.tally.samples > 0.0).map(|sum| sum.tally.at), loudest)
    }

    /// What a sample of the median router stands for.
    pub fn median_weight(&self) -> f32 {
        let weights = self.sums.iter().map(|sum| sum.weight.to_bits());
        honest_most(weights, self.sums.len() / 2).map_or(1.0, f32::from_bits)
    }

    /// The figure of each router that carries the flood. They share the baseline of no router by their sizes.
    pub fn entrances(&self) -> Vec<(RouterIndex, Size)> {
        let carriers = || self.sums.iter().filter(|sum| sum.carries_flood());
        let share = (1.0 - self.shared_pps / carriers().map(RouterSum::excess_pps).sum::<f32>()).max(0.0);
        let size = |sum: &RouterSum| {
            let pps = sum.excess_pps() * share;
            (sum.tally.router, Size { pps, bps: pps * sum.tally.bits / sum.tally.packets })
        };
        listed(carriers().map(size))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Edge {
    First,
    Last,
}

/// When a flood of `flood_pps` above the baseline began or stopped, given that it was there at the other end of `span`.
///
/// This is the change point of a CUSUM: the time up to which the samples most exceed the baseline and a part of the
/// flood. The `loudest` routers are left out of that, and as many whose baselines would outweigh the flood. More than
/// so many routers must have samples that far out. A beginning is not sought beyond a pause that would end the flood.
pub fn find_edge<'a>(
    edge: Edge,
    scope: &TrackScope,
    span: Range<Ms>,
    tallies: impl Iterator<Item = &'a Tally> + Clone,
    flood_pps: f32,
    loudest: usize,
) -> Ms {
    let distance = |at: Ms| if edge == Edge::First { span.end - at } else { at - span.start };
    let mut outward: Vec<_> = listed(tallies.map(|tally| Tally { at: distance(tally.at), ..*tally }));
    if edge == Edge::First {
        outward.reverse();
    }
    outward.sort_by_key(|tally| tally.at);
    let search = EdgeSearch { edge, scope, outward: &outward, flood_pps, loudest };
    // A new flood has tallies of only a few seconds, which must not be held against minutes of baseline.
    let length_ms = outward.last().filter(|_| edge == Edge::First).map_or(span.end - span.start, |it| it.at);
    let whole = Stretch::timed(scope, outward.iter(), |_| length_ms.max(1));
    let farthest_ms = whole.latest(loudest).unwrap_or(0);
    let weight =
        whole.total(loudest, |it| it.packets).max(1.0) / whole.total(loudest, |it| it.samples).max(1.0);
    let reach_ms = search.reach_ms(whole, weight).min(farthest_ms).max(0);
    if edge == Edge::Last {
        return span.start + reach_ms;
    }
    if loudest == 0 || reach_ms < SHORTEST_STRETCH_MS {
        return span.end - reach_ms;
    }
    // A liar that is quieter than the flood's loudest routers may still have all of the time before it.
    let outer = reach_ms / 2..reach_ms;
    let early = Stretch::timed(scope, outward.iter().filter(|it| it.is_in(&outer)), |_| reach_ms / 2);
    let is_honest = early.excess_pps(loudest) >= EDGE_SHARE * flood_pps / 2.0;
    span.end - if is_honest { reach_ms } else { search.reach_ms(early, weight).clamp(0, reach_ms) }
}

struct EdgeSearch<'a> {
    edge: Edge,
    scope: &'a TrackScope<'a>,
    /// Each has its distance from the flood in place of its time. Sorted by that.
    outward: &'a [Tally],
    flood_pps: f32,
    loudest: usize,
}

impl EdgeSearch<'_> {
    /// Without the routers that are loudest in the `stretch`. One of the flood's samples stands for `weight`.
    fn reach_ms(&self, mut stretch: Stretch, weight: f32) -> Ms {
        let Self { edge, scope, outward, flood_pps, loudest } = *self;
        let (loud, rest) = split_off_most(&mut stretch.sums, loudest, RouterSum::loudness);
        let poisoned = rest.iter().filter(|sum| sum.baseline_pps > flood_pps).count().min(loudest);
        let (poisoned, kept) = split_off_most(rest, poisoned, |sum| sum.baseline_pps);
        let mut loud = Vec::from_iter(loud.iter().chain(&*poisoned).map(|sum| sum.tally.router));
        loud.sort_unstable();
        let drain_pps = kept.iter().map(|sum| sum.baseline_pps).sum::<f32>()
            + stretch.shared_pps
            + EDGE_SHARE * flood_pps;

        // No flood is dated from a rate that would not keep it open. Each tracker has logged and learned that differently.
        let lasting_pps = LASTING_SHARE_OF_FLOOR * scope.facts.thresholds().begins_pps;
        let drain_pps = if edge == Edge::First { drain_pps.max(lasting_pps) } else { drain_pps };
        let edge_pps = lasting_pps.max(EDGE_SHARE * flood_pps);
        let pause_packets = edge_pps * seconds(calm_needed_ms(2.0 * edge_pps, weight));

        // A twin that had no backlog dates a ramp from one longest window before it passed its limit.
        let surely_begun_pps =
            SURELY_BEGUN_LIMITS * scope.facts.thresholds().begins_pps - EDGE_SHARE * flood_pps;
        let is_backlog =
            edge == Edge::First && kept.iter().all(|sum| !scope.routers[sum.tally.router].is_slow);
        let early_pps = if is_backlog { surely_begun_pps.clamp(0.0, flood_pps) } else { 0.0 };
        let drained = |ms: Ms| drain_pps * seconds(ms) + early_pps * seconds((ms - LONGEST_WINDOW_MS).max(0));

        let (mut packets, mut best_surplus, mut reach_ms) = (0.0, f32::MIN, 0);
        for tally in outward.iter().filter(|tally| loud.binary_search(&tally.router).is_err()) {
            if edge == Edge::First && packets - drained(tally.at) < best_surplus - pause_packets {
                break;
            }
            packets += tally.packets;
            if packets - drained(tally.at) >= best_surplus {
                (best_surplus, reach_ms) = (packets - drained(tally.at), tally.at);
            }
        }
        reach_ms
    }
}

/// So many of the routers with the highest figure, and the others. Among equals, the lowest index goes first.
fn split_off_most(
    sums: &mut [RouterSum],
    count: usize,
    figure: impl Fn(&RouterSum) -> f32,
) -> (&mut [RouterSum], &mut [RouterSum]) {
    if (1..sums.len()).contains(&count) {
        sums.select_nth_unstable_by(count - 1, |one, other| {
            figure(other).total_cmp(&figure(one)).then(one.tally.router.cmp(&other.tally.router))
        });
    }
    sums.split_at_mut(count.min(sums.len()))
}
