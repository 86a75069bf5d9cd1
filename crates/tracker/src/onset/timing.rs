//! When a shape's samples began and were last seen, and so their rate. The loudest routers can stretch none of it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use floodwatch_model::shape::Size;
use floodwatch_rule::poisson::{by_chance, even_share};
use floodwatch_rule::tiers;
use floodwatch_rule::trim::trimmed;

use super::evidence::{Evidence, RouterEvidence};
use crate::intake::Entry;
use crate::thresholds::{
    BUNCHED_MS, BURST_MS, LEAST_OF_EVEN_SHARE, RECENT_MS, RISE, SPARSE_SAMPLES, THIN_SAMPLES, TRICKLE_SHARE,
};
use crate::time::{Ms, SHORTEST_STRETCH_MS, seconds};

/// Ages behind the end of the window.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The traffic had surely begun this long ago,
    pub first_ms: Ms,
    /// and surely went on until this long ago.
    pub last_ms: Ms,
    /// It was last delivered this long ago.
    pub latest_ms: Ms,
    /// The time over which its rate is taken.
    lasted_ms: Ms,
    /// Whether its rate includes its baseline.
    is_gross: bool,
}

impl Timing {
    /// None unless the traffic is recent.
    pub fn of(evidence: &Evidence, loudest: usize) -> Option<Self> {
        Self::with_sparse(SPARSE_SAMPLES, evidence, loudest)
    }

    /// For traffic that fills the window. Its baseline is its own past, and no calm traffic that could swing.
    pub fn of_ramp(evidence: &Evidence, loudest: usize) -> Option<Self> {
        let (now, length_ms) = (evidence.window.of.now, evidence.window.length_ms);
        let mut timing = Self::with_sparse(f32::INFINITY, evidence, loudest)?.over(length_ms);
        // Its onset is sought from its latest sample, so no baseline may choose that one.
        if timing.first_ms > length_ms / 2 {
            timing.latest_ms = lowest(evidence, loudest, [0, 0], |entry| now - entry.at)?;
        }
        Some(timing)
    }

    /// A tracker that has just restarted doubts its baselines. That may excuse a burst, but must not time what has
    /// lasted: with its first samples taken for strays, a thin flood would have a higher rate than at the twin.
    fn with_sparse(sparse_samples: f32, evidence: &Evidence, loudest: usize) -> Option<Self> {
        let (weighing, expected) = (evidence.window.of, evidence.expected(loudest));
        let doubtful = Self::expecting(expected, sparse_samples, evidence, loudest)?;
        let learned =
            (evidence.learned(loudest) - weighing.doubt_per_s() * evidence.window.seconds()).max(0.0);
        let is_thin = evidence.routers.iter().map(|router| router.samples).sum::<f32>() < THIN_SAMPLES as f32;
        let is_slow = evidence.has_least_baseline && evidence.window.length_ms > RECENT_MS;
        if !(is_thin || is_slow) || doubtful.is_one_burst() || !weighing.is_warm() {
            return Some(doubtful);
        }
        Self::expecting(learned, sparse_samples, evidence, loudest)
    }

    fn expecting(expected: f32, sparse_samples: f32, evidence: &Evidence, loudest: usize) -> Option<Self> {
        let (now, length_ms) = (evidence.window.of.now, evidence.window.length_ms);
        let samples = evidence.sum(loudest, |router| router.samples);
        let strays = |expected| {
            [0.0, TRICKLE_SHARE]
                .map(|share| (samples * share + by_chance(expected)).min(samples / 2.0 - 0.5) as usize)
        };
        // Only recent samples can be a flood's latest, so only that time's calm is among those, as far as it is sparse.
        let recent_share = (RECENT_MS as f32 / length_ms as f32).min(1.0);
        let late_strays = strays(f32::max(expected * recent_share, expected - sparse_samples));

        let first_ms = -lowest(evidence, loudest, strays(expected), |entry| entry.at - now)?;
        let latest_ms = lowest(evidence, loudest, late_strays, |entry| now - entry.at)?;
        let last_ms =
            lowest(evidence, loudest, late_strays, |entry| now - entry.at + Ms::from(entry.span_ms))?;
        // A start that is dated late raises the rate, and for a service the rate is all there is to go by.
        let lasted_ms = if tiers::is_service(evidence.shape()) { length_ms } else { first_ms.max(BURST_MS) };
        (latest_ms <= RECENT_MS).then_some(Self { first_ms, last_ms, latest_ms, lasted_ms, is_gross: false })
    }

    /// None if the traffic has tripled within the window. Otherwise it is a ramp, whose baseline is its own past.
    /// So all of it counts against the floor.
    pub fn as_ramp(&self, evidence: &Evidence, loudest: usize) -> Option<Self> {
        let (now, length_ms) = (evidence.window.of.now, evidence.window.length_ms);
        let since = evidence.count(loudest, |entry| entry.at >= now - self.first_ms);
        let before = evidence.sum(loudest, |router| router.samples) - since;
        let is_level = RISE * before * seconds(self.first_ms) >= since * seconds(length_ms - self.first_ms);
        (is_level && !tiers::is_service(evidence.shape())).then_some(self.over(length_ms))
    }

    fn over(self, length_ms: Ms) -> Self {
        Self { lasted_ms: length_ms, is_gross: true, ..self }
    }

    /// The relative deviation of the rate. A few samples of a coarse router can outweigh all those of the fine ones.
    pub fn noise(&self, evidence: &Evidence, loudest: usize) -> f32 {
        let counted =
            |router: &RouterEvidence| if self.is_gross { router.packets } else { router.excess_packets() };
        let packets = evidence.sum(loudest, counted).max(1.0);
        evidence.sum(loudest, |router| (counted(router) / packets).powi(2) / router.samples.max(1.0)).sqrt()
    }

    /// Whether all but a trickle of its samples came in well under a burst's time. Chance can give a few routers more
    /// of a trickle than their share, and that then passes for the start.
    pub fn is_bunched(&self, evidence: &Evidence, loudest: usize) -> bool {
        let from = evidence.window.of.now - self.latest_ms - BUNCHED_MS;
        let calm = by_chance(evidence.expected(loudest)).floor();
        let even_share = 1.0 - BUNCHED_MS as f32 / (self.first_ms - self.latest_ms).max(BURST_MS) as f32;
        evidence.count(loudest, |entry| entry.at < from) - calm
            < LEAST_OF_EVEN_SHARE * even_share * evidence.sum(loudest, |router| router.samples)
    }

    pub fn is_one_burst(&self) -> bool {
        self.first_ms <= self.last_ms + BURST_MS
    }

    /// A router's rate above its baseline, since the traffic began.
    pub fn rate_of<'a>(&self, evidence: &Evidence<'a>, router: &RouterEvidence<'a>) -> Size {
        let since =
            evidence.own(router).take_while(|entry| entry.at >= evidence.window.of.now - self.lasted_ms);
        // A sample that makes up for lost ones has its extra weight from all of its span, which may be far longer.
        let packets_of = |entry: &Entry| {
            let own =
                evidence.window.of.key.policy().thinned(entry.class, router.own.router.learned_weight());
            let within_ms = entry.at - (evidence.window.of.now - self.lasted_ms) + BURST_MS;
            entry.weight.min(own.max(entry.weight * within_ms as f32 / f32::from(entry.span_ms.max(1))))
        };
        let packets: f32 = since.map(packets_of).sum();
        if packets == 0.0 {
            return Size::default();
        }
        let expected = if self.is_gross { 0.0 } else { router.expected };
        let baseline_pps = expected * router.packets / router.samples / evidence.window.seconds();
        let pps = (packets / seconds(self.lasted_ms) - baseline_pps).max(0.0);
        Size { pps, bps: pps * router.bits / router.packets }
    }

    pub fn rate(&self, evidence: &Evidence, loudest: usize) -> Size {
        let each: Vec<_> = evidence.routers.iter().map(|router| self.rate_of(evidence, router)).collect();
        Size {
            pps: trimmed(each.iter().map(|it| it.pps), loudest),
            bps: trimmed(each.iter().map(|it| it.bps), loudest),
        }
    }

    /// How much of its rate stands even if some of its samples were held up and came together.
    ///
    /// That is the rate in the emptiest third of its time, as one or two batches leave a third free. However the
    /// samples came, their mean over a whole stretch stands too.
    pub fn steady_share(&self, evidence: &Evidence, loudest: usize) -> f32 {
        let (from, length_ms) = (evidence.window.of.now - self.first_ms, self.first_ms - self.latest_ms + 1);
        let third_of = |entry: &Entry| (3 * (entry.at - from)).div_euclid(length_ms.max(1));
        let thirds = [0, 1, 2].map(|third| evidence.count(loudest, |entry| third_of(entry) == third));
        even_share(&thirds).max(self.lasted_ms as f32 / SHORTEST_STRETCH_MS as f32).min(1.0)
    }

    /// How much of its rate counts against a limit. What has lasted under a second needs a higher rate, by the root
    /// of how short it is. That leaves alone the clients that reconnect together.
    pub fn counted_share(&self) -> f32 {
        seconds(self.lasted_ms).sqrt().min(1.0)
    }
}

/// How many of one router's lowest values may be a trickle's. It goes by their weights, since a router that has reached
/// its limit tells of the same flood in far fewer samples.
fn trickle(own: &mut [(Ms, f32)]) -> usize {
    own.sort_by_key(|&(value, _)| value);
    let mut room = f64::from(TRICKLE_SHARE) * own.iter().map(|&(_, weight)| f64::from(weight)).sum::<f64>();
    let fits = |&&(_, weight): &&(Ms, f32)| {
        room -= f64::from(weight);
        room >= 0.0
    };
    own.iter().take_while(fits).count()
}

/// The lowest value that is neither calm traffic's nor a trickle's, without the routers that are loudest there.
/// The strays are counted without a trickle, and with one.
fn lowest(
    evidence: &Evidence,
    loudest: usize,
    [calm, with_trickle]: [usize; 2],
    value_of: impl Fn(&Entry) -> Ms,
) -> Option<Ms> {
    // Each is its value and then its router's place, since plain numbers sort several times faster than pairs.
    let (mut samples, mut totals, mut trickles, mut own) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (place, router) in evidence.routers.iter().enumerate() {
        own.clear();
        own.extend(evidence.own(router).map(|entry| (value_of(entry), entry.weight)));
        samples.extend(own.iter().map(|&(value, _)| value << u16::BITS | place as Ms));
        totals.push(own.len());
        trickles.push(trickle(&mut own));
    }
    samples.sort_unstable();
    let (mut counts, mut routers_with) = (vec![0; totals.len()], vec![0; samples.len() + 1]);
    let (mut kept, mut left_out, mut backing) = (0, BinaryHeap::new(), 0);
    let found = samples.into_iter().find(|&sample| {
        let place = usize::from(sample as u16);
        // A router's n-th sample outlasts the trimming if more than `loudest` routers have an n-th.
        counts[place] += 1;
        routers_with[counts[place]] += 1;
        kept += usize::from(routers_with[counts[place]] > loudest);
        // Once a router is past its own trickle, it backs the value with all of its samples.
        if counts[place] == 1 + trickles[place] {
            left_out.push(Reverse(totals[place]));
            if left_out.len() > loudest {
                backing += left_out.pop().map_or(0, |Reverse(least)| least);
            }
        }
        kept > calm && backing > with_trickle
    });
    found.map(|sample| sample >> u16::BITS)
}
