//! Samples a list of weighted headers again, so that every sum of weights keeps its expected value.
//!
//! Shares are estimated best from headers that are drawn in proportion to their weights. But then a router that claims
//! huge weights would push out all others. So half of the room goes by weight, and half is shared evenly among routers.

use std::borrow::BorrowMut;

use floodwatch_model::groups::PrefixList;
use rand::Rng;

use crate::header::{Header, packets};

/// Leaves `keep` of them at most, in no particular order.
pub fn thin<T: BorrowMut<Header> + Copy>(headers: &mut Vec<T>, keep: usize, rng: &mut impl Rng) {
    thin_by(headers, keep, |_| (), rng);
}

/// The same for calm traffic. A router's even share is split evenly among the rows of the prefix list, so that a small
/// customer inside a busy one's prefix keeps its samples.
pub fn thin_calm(headers: &mut Vec<Header>, keep: usize, rows: &PrefixList, rng: &mut impl Rng) {
    thin_by(headers, keep, |header| rows.longest(header.destination.into()).map(|row| row.net), rng);
}

fn thin_by<T: BorrowMut<Header> + Copy, Part: Ord>(
    headers: &mut Vec<T>,
    keep: usize,
    part_of: impl Fn(&Header) -> Part,
    rng: &mut impl Rng,
) {
    if headers.len() <= keep {
        return;
    }
    // Neighbours compete with each other, so each router keeps very nearly its due number.
    headers.sort_by_cached_key(|it| (it.borrow().vantage, part_of(it.borrow())));
    let scores = scores(headers, part_of);
    let threshold = threshold(scores.clone(), keep);
    let chances = Vec::from_iter(scores.iter().map(|score| (score / threshold).min(1.0)));
    let reweighed = |place: usize| {
        let mut kept = headers[place];
        let weight = &mut kept.borrow_mut().weight;
        *weight = (f64::from(*weight) / chances[place]) as f32;
        kept
    };
    *headers = draw(&chances, rng).into_iter().map(reweighed).collect();
}

/// The headers are sorted by router, and then by part.
fn scores<T: BorrowMut<Header>, Part: Eq>(headers: &[T], part_of: impl Fn(&Header) -> Part) -> Vec<f64> {
    let by_router = headers.chunk_by(|one, next| one.borrow().vantage == next.borrow().vantage);
    let (total, routers) = (packets(headers.iter().map(T::borrow)), by_router.clone().count() as f64);
    let mut scores = Vec::with_capacity(headers.len());
    for at_router in by_router {
        let parts =
            Vec::from_iter(at_router.chunk_by(|one, next| part_of(one.borrow()) == part_of(next.borrow())));
        for own in parts.iter().map(|own| own.iter().map(T::borrow)) {
            let per_packet = total.recip() + (routers * parts.len() as f64 * packets(own.clone())).recip();
            scores.extend(own.map(|header| f64::from(header.weight) * per_packet));
        }
    }
    scores
}

/// The score from which a header is sure to stay, if the chances are to add up to `keep`.
fn threshold(mut scores: Vec<f64>, keep: usize) -> f64 {
    scores.sort_unstable_by(f64::total_cmp);
    let (dropped, kept) = scores.split_at(scores.len() - keep);
    let mut sum: f64 = dropped.iter().sum();
    let candidates = kept.iter().zip(1..).map(|(score, unsure)| {
        sum += score;
        sum / f64::from(unsure)
    });
    candidates.fold(f64::INFINITY, f64::min)
}

/// Ordered pivotal sampling (Deville and Tillé, 1998). It draws each place with its chance, and exactly as many as the
/// chances add up to. Unlike a fixed stride, it cannot fall into step with a pattern in the traffic.
fn draw(chances: &[f64], rng: &mut impl Rng) -> Vec<usize> {
    let (mut drawn, mut pivot, mut held) = (Vec::new(), 0, 0.0);
    for (place, &chance) in chances.iter().enumerate() {
        let (sum, roll) = (held + chance, rng.random::<f64>());
        if sum < 1.0 {
            (pivot, held) = (if roll * sum < chance { place } else { pivot }, sum);
        } else {
            let (winner, loser) =
                if roll * (2.0 - sum) < 1.0 - chance { (pivot, place) } else { (place, pivot) };
            drawn.push(winner);
            (pivot, held) = (loser, sum - 1.0);
        }
    }
    // All that rounding can leave is nearly nothing, or nearly a whole one.
    drawn.extend((held > 0.5).then_some(pivot));
    drawn
}

#[cfg(test)]
mod tests {
    use floodwatch_model::names::VantageId;
    use floodwatch_model::sample::Sample;
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    fn header(router: u32, weight: u32, source_port: u16) -> Header {
        Header::of(
            &Sample { weight, source_port, ..Sample::default() },
            VantageId(router),
            Default::default(),
        )
    }

    #[test]
    fn a_router_with_huge_weights_leaves_the_others_their_headers_and_their_packets() {
        let liar = (0..50_000).map(|_| header(0, u32::MAX, 0));
        let mut all = Vec::from_iter(liar.chain((0..3000).map(|n| header(1 + n % 3, 100, 0))));
        thin(&mut all, 400, &mut SmallRng::seed_from_u64(1));
        assert_eq!(all.len(), 400);
        for router in 1..=3 {
            let own = Vec::from_iter(all.iter().filter(|it| it.vantage.0 == router).map(|it| it.weight));
            assert!(own.len() >= 48 && (own.iter().sum::<f32>() / 1e5 - 1.0).abs() < 0.05, "{own:?}");
        }
    }

    #[test]
    fn alternating_packets_of_unequal_weights_keep_their_shares() {
        let mut all = Vec::from_iter((0..4000).map(|n| header(1, [10, 10, 10, 70][n % 4], n as u16 % 4)));
        thin(&mut all, 1000, &mut SmallRng::seed_from_u64(1));
        for (port, due) in [(0, 0.1), (2, 0.1), (3, 0.7)] {
            let own = all.iter().filter(|it| it.source_port == port);
            let share = own.map(|it| it.weight).sum::<f32>() / 1e5;
            assert!((share - due).abs() < 0.04, "{share} for {due}");
        }
    }
}
