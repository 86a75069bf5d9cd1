//! Tells a carpet from scattered victims, by how often the destinations of its samples repeat.
//!
//! Diverting a prefix moves all its hosts, so a prefix is named only if narrower names would not do. The first
//! samples of a carpet and of a thousand flooded hosts look alike, since each goes to a new address. By the birthday
//! problem, the samples of k hosts begin to repeat after √k, and a carpet's go on being new. So a prefix must pass
//! two tests:
//!
//! - **Hosts.** The flood hits more hosts than could each be named, or else a good share of all addresses.
//! - **Parts,** which are /24s and /48s. It hits more parts than could each be named, or else over half of them. A
//!   part is hit only if the flood is spread within it.
//!
//! Each is a likelihood ratio test against "at most k are hit". It passes after about 4.5 √k samples of an even
//! carpet, and at the latest when more than k have been seen. Victims of unequal size repeat sooner than equal ones,
//! so they pass less often.
//!
//! Liars cannot add to the distinct destinations, so they cannot widen a name. They can add repeats, which only makes
//! the test wait until the honest routers have shown more than k.

use crate::by_router::ByRouter;
use crate::trim::{honest_most, trimmed};

/// The most often that k victims of one size pass for more than k.
const FALSE_CARPET_CHANCE: f64 = 1e-4;
/// The most often that chance repeats rule an even carpet out, so that a lucky part of it can be named first.
const SPLIT_CARPET_CHANCE: f64 = 0.02;
/// The multiples of k that are tested for. The largest is quickest for an even carpet, and the smallest bears the
/// repeats of an uneven one.
const ALTERNATIVES: [f64; 3] = [2.0, 4.0, 16.0];
/// A flood on more than this share of a prefix's addresses is a carpet, however loud each host is.
pub const DENSE_SHARE: f64 = 0.125;
/// So few hosts lie together by chance. They are dense only if they fill over half of a prefix.
const FEW_HOSTS: f64 = 16.0;
/// A part is hit if it has this share of the flooded hosts of a typical part.
const SHARE_OF_TYPICAL_PART: f64 = 0.25;

/// The length of the parts of a wide IPv4 carpet: the narrowest prefix that can be diverted.
pub const PART_LENGTH_V4: u8 = 24;
pub const PART_LENGTH_V6: u8 = 48;

/// Where one sample went, and who says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hit {
    pub address: u128,
    pub router: u32,
}

/// A prefix that may be named, and the size of the flood in it.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    /// How many low bits of an address vary within the prefix.
    pub address_bits: u8,
    /// How many vary within one part. A prefix with no more than that has no parts.
    pub part_bits: u8,
    /// The most hosts that could each be named, if they shared the flood.
    pub nameable_hosts: f64,
    pub nameable_parts: f64,
    /// The share of the samples that the baseline accounts for.
    pub calm_share: f64,
}

impl Candidate {
    /// A carpet must hit more hosts than this.
    pub fn most_scattered_hosts(&self) -> f64 {
        let dense = (DENSE_SHARE * self.addresses()).max(FEW_HOSTS).min(self.addresses() / 2.0);
        self.nameable_hosts.min(dense).max(1.0)
    }

    fn most_scattered_parts(&self) -> f64 {
        self.nameable_parts.min(self.parts() / 2.0).max(1.0)
    }

    fn addresses(&self) -> f64 {
        f64::from(self.address_bits).exp2()
    }

    fn parts(&self) -> f64 {
        f64::from(self.address_bits.saturating_sub(self.part_bits)).exp2()
    }

    /// The test of hosts. The `hits` are sorted, and all lie in the prefix.
    pub fn has_enough_hosts(&self, hits: &[Hit], liars: usize, burden: Burden) -> bool {
        debug_assert!(hits.is_sorted());
        let Tally { samples, distinct, .. } = burden.tally(hits, liars, self.most_scattered_hosts());
        // Each calm sample may be for a host of its own, until the addresses run out.
        let calm = self.calm_share * samples;
        let flooded = (distinct - calm.min(self.addresses() / 4.0)).max(0.0);
        evidence(samples - calm, flooded, self.most_scattered_hosts(), self.addresses()) >= burden.nats()
    }

    /// The test of parts, which a prefix with none passes.
    pub fn has_enough_parts(&self, hits: &[Hit], liars: usize, burden: Burden) -> bool {
        debug_assert!(hits.is_sorted());
        if self.address_bits <= self.part_bits {
            return true;
        }
        let (hits, most) = (hits_by_part(hits, self.part_bits, liars), self.most_scattered_parts());
        let Tally { samples, distinct, .. } = burden.tally(&hits, liars, most);
        evidence(samples, distinct, most, self.parts()) >= burden.nats()
    }
}

/// How sure a test must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Burden {
    /// Scattered victims are ruled out.
    Sure,
    /// A carpet is not ruled out. Here the liars' repeats count for nothing.
    Likely,
}

impl Burden {
    fn nats(self) -> f64 {
        match self {
            Self::Sure => -FALSE_CARPET_CHANCE.ln(),
            Self::Likely => SPLIT_CARPET_CHANCE.ln(),
        }
    }

    /// The counts for a test against `most` destinations.
    ///
    /// Where destinations are few, the trimming takes f of them away although other routers show them too. The closer
    /// counts cost more, so they are made only if they can matter.
    fn tally(self, hits: &[Hit], liars: usize, most: f64) -> Tally {
        let mut tally = Tally::of(hits, liars);
        if tally.distinct > most {
            return tally;
        }
        if self == Self::Likely {
            tally.distinct = tally.distinct.max(likely_honest_destinations(hits, liars));
            tally.samples = tally.samples.clamp(tally.distinct, tally.distinct + tally.repeats);
        } else if by_address(hits).count() as f64 > most {
            let least = least_honest_destinations(hits, liars);
            tally.distinct = if least > most { least } else { tally.distinct };
        }
        tally
    }
}

/// The log-likelihood ratio that more than `most` of `all` destinations are hit, when `samples` went to `distinct`.
fn evidence(samples: f64, distinct: f64, most: f64, all: f64) -> f64 {
    if distinct > most {
        return f64::INFINITY;
    }
    // With k equal destinations, one pattern of repeats has the chance k! / (k - distinct)! / k^samples.
    let log_likelihood = |k: f64| ln_factorial(k) - ln_factorial(k - distinct) - samples * k.ln();
    let alternatives = ALTERNATIVES.map(|times| log_likelihood((times * most).min(all)));
    alternatives.into_iter().fold(f64::MIN, f64::max) - log_likelihood(most)
}

/// Burnside's approximation, without its constant term.
fn ln_factorial(x: f64) -> f64 {
    (x + 0.5) * ((x + 0.5).ln() - 1.0)
}

/// The hits on the parts that the flood is spread within, each with its part's number for an address.
///
/// Liars can take the loudest places in one part, so that more honest routers count there than in the others. So the
/// typical part is measured without twice as many. That may leave none, and each router also judges its own hits.
fn hits_by_part(hits: &[Hit], part_bits: u8, liars: usize) -> Vec<Hit> {
    let parts = hits.chunk_by(|a, b| a.address >> part_bits == b.address >> part_bits);
    let hosts_of = |part: &[Hit], loudest| Tally::of(part, loudest).distinct.max(1.0);
    let least_hosts =
        SHARE_OF_TYPICAL_PART * typical(parts.clone().map(|it| hosts_of(it, 2 * liars)).collect());
    let mut hits =
        Vec::from_iter(parts.filter(|part| hosts_of(part, liars) >= least_hosts).flatten().copied());
    hits.sort_by_key(|hit| hit.router);

    let mut kept = Vec::with_capacity(hits.len());
    for own in hits.chunk_by(|a, b| a.router == b.router) {
        let parts = own.chunk_by(|a, b| a.address >> part_bits == b.address >> part_bits);
        let hosts_of = |part: &[Hit]| by_address(part).count() as f64;
        let least_hosts = SHARE_OF_TYPICAL_PART * typical(parts.clone().map(hosts_of).collect());
        let hits = parts.filter(|part| hosts_of(part) >= least_hosts).flatten();
        kept.extend(hits.map(|hit| Hit { address: hit.address >> part_bits, ..*hit }));
    }
    kept.sort_unstable();
    kept
}

fn by_address(hits: &[Hit]) -> impl Iterator<Item = &[Hit]> {
    hits.chunk_by(|a, b| a.address == b.address)
}

/// Each of the sorted hits only once.
fn sightings(hits: &[Hit]) -> Vec<Hit> {
    let mut shown = hits.to_vec();
    shown.dedup();
    shown
}

/// The destinations that are left without the f routers that show most of those which liars could have made up.
///
/// It is no bound, since a liar can show fewer of those than honest routers do. That ends once each real destination
/// has been shown by more than f.
fn likely_honest_destinations(hits: &[Hit], liars: usize) -> f64 {
    let (shown, mut counts) = (sightings(hits), ByRouter::with_capacity(hits.len()));
    for same in by_address(&shown) {
        for hit in same {
            counts.entry(hit.router as usize, || (0, hit.router)).0 += u32::from(same.len() <= liars);
        }
    }
    let most = honest_most(counts.values().iter().copied().filter(|&(count, _)| count > 0), liars);
    let is_kept = |hit: &Hit| Some(*counts.get(hit.router as usize)).filter(|&(count, _)| count > 0) <= most;
    by_address(&shown).filter(|same| same.iter().any(is_kept)).count() as f64
}

/// A lower bound on the destinations that honest routers show.
///
/// Each router divides one vote among the destinations that it shows. Those that only liars show then have f votes at
/// most between them.
fn least_honest_destinations(hits: &[Hit], liars: usize) -> f64 {
    let (shown, mut counts) = (sightings(hits), ByRouter::with_capacity(hits.len()));
    shown.iter().for_each(|hit| *counts.entry(hit.router as usize, || 0.0f64) += 1.0);
    let votes_of = |same: &[Hit]| same.iter().map(|hit| counts.get(hit.router as usize).recip()).sum();
    let mut votes: Vec<f64> = by_address(&shown).map(votes_of).collect();
    votes.sort_unstable_by(f64::total_cmp);
    // The half allows for rounding.
    let mut forgeable = liars as f64 + 0.5;
    let could_be_forged = |votes: &f64| {
        forgeable -= votes;
        forgeable >= 0.0
    };
    votes.into_iter().skip_while(could_be_forged).count() as f64
}

/// The median of the counts, each weighted by itself.
fn typical(mut counts: Vec<f64>) -> f64 {
    counts.sort_unstable_by(f64::total_cmp);
    let mut short_of_half = counts.iter().sum::<f64>() / 2.0;
    let reaches_half = |count: &f64| {
        short_of_half -= count;
        short_of_half < 0.0
    };
    counts.into_iter().find(reaches_half).unwrap_or(0.0)
}

/// Counts that are each no more than the honest routers' own.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    samples: f64,
    distinct: f64,
    /// The samples of a destination after its first.
    repeats: f64,
}

impl Tally {
    /// The `hits` must be sorted.
    ///
    /// An address that more routers show than can be lying counts for certain. Any other is credited to whichever of
    /// its routers has the fewest so far, and is trimmed with that router. So a liar that echoes the honest routers'
    /// addresses takes only its turn at them.
    fn of(hits: &[Hit], liars: usize) -> Self {
        let (mut by_router, mut certain) = (ByRouter::with_capacity(hits.len()), 0.0);
        for same in by_address(hits) {
            let (mut first, mut fewest, mut witnesses) = (0, u32::MAX, 0);
            for own in same.chunk_by(|one, next| one.router == next.router) {
                let router = own[0].router as usize;
                let counts = by_router.entry(router, RouterTally::default);
                counts.samples += own.len() as u32;
                if witnesses <= liars && counts.firsts < fewest {
                    (first, fewest) = (router, counts.firsts);
                }
                witnesses += 1;
            }
            let first = by_router.entry(first, RouterTally::default);
            first.firsts += 1;
            first.doubtful += u32::from(witnesses <= liars);
            certain += f64::from(witnesses > liars);
        }
        let each = || by_router.values().iter();
        Self {
            samples: trimmed(each().map(|own| own.samples as f32), liars).into(),
            distinct: certain + f64::from(trimmed(each().map(|own| own.doubtful as f32), liars)),
            repeats: trimmed(each().map(|own| (own.samples - own.firsts) as f32), liars).into(),
        }
    }
}

#[derive(Default)]
struct RouterTally {
    samples: u32,
    /// The addresses that it is credited with, and those of them that liars could have made up.
    firsts: u32,
    doubtful: u32,
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::{prop_assert, proptest};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// A /16 whose flood is so large that any host could be named.
    const LOUD: Candidate = Candidate {
        address_bits: 16,
        part_bits: 8,
        nameable_hosts: 1e5,
        nameable_parts: 1e5,
        calm_share: 0.0,
    };

    /// How many samples from eight routers it takes to be sure of a carpet, if 4,000 do.
    fn samples_to_pass(
        candidate: Candidate,
        seed: u64,
        draw: impl Fn(&mut SmallRng, u32) -> u128,
    ) -> Option<usize> {
        let (mut rng, mut hits) = (SmallRng::seed_from_u64(seed), Vec::new());
        while hits.len() < 4000 {
            for _ in 0..=hits.len() / 8 {
                let router = rng.random_range(0..8);
                hits.push(Hit { address: draw(&mut rng, router), router });
            }
            hits.sort();
            if candidate.has_enough_hosts(&hits, 1, Burden::Sure)
                && candidate.has_enough_parts(&hits, 1, Burden::Sure)
            {
                return Some(hits.len());
            }
        }
        None
    }

    fn one_of_parts(rng: &mut SmallRng, parts: u128) -> u128 {
        (rng.random_range(0..parts) * (256 / parts)) << 8 | rng.random_range(0..256)
    }

    #[test]
    fn hundreds_of_liars_neither_delay_a_thin_carpet_nor_add_parts_to_a_narrower_one() {
        let passes = |honest_parts, forged_each| {
            let (mut rng, mut hits) = (SmallRng::seed_from_u64(1), Vec::new());
            for router in 0..1000 {
                let (count, parts) = if router < 250 { (forged_each, 8..16) } else { (4, 0..honest_parts) };
                let addresses = parts.start << 8..parts.end << 8;
                hits.extend((0..count).map(|_| Hit { address: rng.random_range(addresses.clone()), router }));
            }
            hits.sort();
            Candidate { address_bits: 12, ..LOUD }.has_enough_parts(&hits, 250, Burden::Sure)
        };
        assert_eq!([passes(16, 0), passes(8, 1), passes(8, 4), passes(8, 50)], [true, false, false, false]);
    }

    #[test]
    fn an_even_carpet_passes_after_a_few_roots_of_k() {
        let passed = |seed| samples_to_pass(LOUD, seed, |rng, _| rng.random_range(0..65_536)).unwrap();
        let mean = (0..40).map(passed).sum::<usize>() / 40;
        // The loudest router's eighth counts for nothing, and the test is made at each further eighth.
        assert!(mean <= 7 * 8192usize.isqrt(), "{mean}");
    }

    #[test]
    fn as_many_hosts_as_could_be_named_never_pass_though_a_liar_spreads_its_samples() {
        let candidate = Candidate { nameable_hosts: 512.0, ..LOUD };
        for seed in 0..40 {
            let draw = |rng: &mut SmallRng, router| match router {
                0 => rng.random_range(0..65_536),
                _ => 128 * rng.random_range(0..512),
            };
            assert_eq!(samples_to_pass(candidate, seed, draw), None);
        }
    }

    #[test]
    fn half_of_the_parts_never_pass() {
        for (seed, parts) in (0..60).zip([16, 41, 128].into_iter().cycle()) {
            assert_eq!(samples_to_pass(LOUD, seed, |rng, _| one_of_parts(rng, parts)), None);
        }
    }

    #[test]
    fn nor_do_a_few_with_one_host_in_each_other_part() {
        let candidate = Candidate { nameable_hosts: 1024.0, ..LOUD };
        for seed in 0..40 {
            let draw = |rng: &mut SmallRng, _| match rng.random() {
                true => one_of_parts(rng, 16),
                false => rng.random_range(0..256) << 8,
            };
            assert_eq!(samples_to_pass(candidate, seed, draw), None);
        }
    }

    #[test]
    fn parts_that_are_too_thin_to_be_named_pass_together() {
        let candidate = Candidate { nameable_hosts: 120.0, nameable_parts: 30.0, ..LOUD };
        assert!(
            (0..40).all(|seed| samples_to_pass(candidate, seed, |rng, _| one_of_parts(rng, 41)).is_some())
        );
    }

    #[test]
    fn a_liars_repeats_delay_a_carpet_only_until_more_than_k_hosts_are_seen() {
        let candidate = Candidate { nameable_hosts: 300.0, nameable_parts: 75.0, ..LOUD };
        let draw = |rng: &mut SmallRng, router| if router == 0 { 9 } else { rng.random_range(0..65_536) };
        assert!(
            (0..40).all(|seed| samples_to_pass(candidate, seed, draw).is_some_and(|samples| samples < 500))
        );
    }

    proptest! {
        #[test]
        fn liars_invent_no_destination(
            honest in vec((0..30u128, 2..6u32), 0..40),
            lies in vec((0..300u128, 0..2u32), 0..200),
        ) {
            let mut hits: Vec<_> =
                honest.iter().chain(&lies).map(|&(address, router)| Hit { address, router }).collect();
            hits.sort();
            let addresses: BTreeSet<_> = honest.iter().map(|&(address, _)| address).collect();
            let tally = Tally::of(&hits, 2);
            prop_assert!(tally.distinct <= tally.samples.min(addresses.len() as f64));
        }
    }
}
