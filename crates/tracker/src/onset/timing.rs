//! When a shape's samples began and were last seen, and so their rate. The loudest routers can stretch none of it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use floodwatch_model::claim::Size;
use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::tiers;
use floodwatch_rule::trim::trimmed;

use super::evidence::{Evidence, RouterEvidence};
use super::window::RECENT_MS;
use crate::intake::Entry;
use crate::key::baselines::RISE;
use crate::time::{Ms, SHORTEST_STRETCH_MS, seconds};

/// Traffic that spans no more than this is one burst: 50 ms, and a little for jitter in its delivery.
pub const BURST_MS: Ms = 54;
/// Up to this many in a window, calm samples come by chance alone. More of them swing with their traffic.
const SPARSE_SAMPLES: f32 = 6.0;
/// This share of a flood's samples may be a trickle before or after it.
const TRICKLE_SHARE: f32 = 1.0 / 32.0;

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
        let (now, length_ms) = (evidence.window.of.now, evidence.window.length_ms);
        let (samples, expected) =
            (evidence.sum(loudest, |router| router.samples), evidence.expected(loudest));
        let strays = |expected| {
            [0.0, TRICKLE_SHARE]
                .map(|share| (samples * share + by_chance(expected)).min(samples / 2.0 - 0.5) as usize)
        };
        // Only recent samples can be a flood's latest, so only that time's calm is among those, as far as it is sparse.
        let recent_share = (RECENT_MS as f32 / length_ms as f32).min(1.0);
        let late_strays = strays(f32::max(expected * recent_share, expected - SPARSE_SAMPLES));

        let first_ms = -lowest(evidence, loudest, strays(expected), |entry| entry.at - now)?;
        let latest_ms = lowest(evidence, loudest, late_strays, |entry| now - entry.at)?;
        let last_ms =
            lowest(evidence, loudest, late_strays, |entry| now - entry.at + Ms::from(entry.span_ms))?;
        // A start that is dated late raises the rate, and for a service the rate is all there is to go by.
        let lasted_ms = if tiers::is_service(evidence.shape()) { length_ms } else { first_ms.max(BURST_MS) };
        (latest_ms <= RECENT_MS).then_some(Self { first_ms, last_ms, latest_ms, lasted_ms, is_gross: false })
    }

    /// None if the traffic has tripled within the window. Otherwise it is a ramp, whose baseline is its own past.
    ///
    /// So all of it counts against the floor. It then passes that at the same sample on any tracker, whatever each has
    /// learned of it.
    pub fn as_ramp(&self, evidence: &Evidence, loudest: usize) -> Option<Self> {
        let (now, length_ms) = (evidence.window.of.now, evidence.window.length_ms);
        let since = evidence.count(loudest, |entry| entry.at >= now - self.first_ms);
        let before = evidence.sum(loudest, |router| router.samples) - since;
        let is_level = RISE * before * seconds(self.first_ms) >= since * seconds(length_ms - self.first_ms);
        (is_level && !tiers::is_service(evidence.shape())).then_some(Self {
            lasted_ms: length_ms,
            is_gross: true,
            ..*self
        })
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
        // The emptiest is low by chance too.
        let fewest = thirds.into_iter().fold(f32::INFINITY, f32::min) + 1.0;
        let even_share = 3.0 * (fewest + fewest.sqrt()) / thirds.iter().sum::<f32>();
        even_share.max(self.lasted_ms as f32 / SHORTEST_STRETCH_MS as f32).min(1.0)
    }

    /// How much of its rate counts against a limit. What has lasted under a second needs a higher rate, by the root
    /// of how short it is. That leaves alone the clients that reconnect together.
    pub fn counted_share(&self) -> f32 {
        seconds(self.lasted_ms).sqrt().min(1.0)
    }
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
    let (mut samples, mut totals) = (Vec::new(), Vec::new());
    for (place, router) in evidence.routers.iter().enumerate() {
        let before = samples.len();
        samples.extend(evidence.own(router).map(|entry| value_of(entry) << u16::BITS | place as Ms));
        totals.push(samples.len() - before);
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
        if counts[place] == 1 + (totals[place] as f32 * TRICKLE_SHARE) as usize {
            left_out.push(Reverse(totals[place]));
            if left_out.len() > loudest {
                backing += left_out.pop().map_or(0, |Reverse(least)| least);
            }
        }
        kept > calm && backing > with_trickle
    });
    found.map(|sample| sample >> u16::BITS)
}
