//! Chooses the names of the floods in one block, from the destinations of their samples. Nothing here keeps any state.
//!
//! A name that is too wide diverts innocent customers, which is worse than many narrow names. So:
//!
//! 1. One pass over the address [`tree`] finds the prefixes that fit the samples best. A node is chosen if that gains
//!    more than its halves' best names do, less a penalty for each further name. Hosts are leaves. What is under its
//!    floor is no name, so such floods fall to the narrowest node that reaches its own.
//! 2. Each chosen prefix must pass the tests of [`floodwatch_rule::spread`]. One that fails gives way to the names that
//!    it had replaced, and one that needs more samples is left undecided.
//! 3. The densest names are set aside and the rest is named again, so that a loud host does not break up its carpet.
//!
//! [`open`] does the converse for a carpet that has its name: it finds what has come to stand apart from it.
//!
//! Every count is trimmed where it is used. A name grows only over addresses that are flooded without their own f
//! loudest routers, so liars cannot widen it. They can add to a count but take nothing from it, so they cannot hide it.

mod counts;
pub mod motion;
pub mod open;
#[cfg(test)]
mod tests;
mod tree;

pub use floodwatch_rule::spread::Hit;
use floodwatch_rule::spread::{Burden, Candidate, PART_LENGTH_V4, PART_LENGTH_V6};
use floodwatch_rule::tiers;

pub use self::counts::within;
use self::counts::{Counter, without};
use self::tree::Piece;
use crate::prefix::{Prefix, outermost};
use crate::thresholds::{
    COUNT_DEVIATIONS, FEWEST_ADDRESSES, MOST_RATE_ERROR_FACTOR, SAME_ROUND_DENSITY_SHARE, UNSENT_MS,
};
use crate::time::Ms;

/// How many levels of names within names are sought at once: a host in a /24 in a /16.
const ROUNDS: usize = 3;

/// One window of one shape's samples in a block.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub block: Prefix,
    pub liars: usize,
    /// How many hosts at their floor one sample in the window stands for.
    pub floors_per_sample: f32,
    pub age: Age,
    /// An upper bound on the samples that a prefix has in a calm window, on average.
    pub calm: &'a dyn Fn(Prefix) -> f32,
    /// The names that are or lately were in use. They win a close choice.
    pub open: &'a [Prefix],
    /// The narrower carpets that take their own samples of the shape. Sorted. A name need not spare those.
    pub holes: &'a [Prefix],
    /// The prefixes that need less than their floor, each with what it needs as a multiple of a host's.
    pub fringes: &'a [(Prefix, f32)],
    /// How many victims have lately been named, and have taken their samples away. Those that are left are the
    /// unlucky ones, and look thinner than they are. So do those that were flooded for only some of the time.
    pub taken_victims: f32,
}

/// How long the flood has lasted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    /// It has lasted this long. Narrow names get the benefit of the doubt, and a close choice waits for more samples.
    Young(Ms),
    /// The narrow names have had their time, and no choice waits any longer.
    Settled,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Names {
    /// Hosts and carpets. One that lies in another comes before it.
    pub victims: Vec<Prefix>,
    /// More samples may yet make these carpets, so nothing in them should be called one meanwhile.
    pub undecided: Vec<Prefix>,
}

/// The `hits` must be sorted, and lie in the block. The cost is their number times the tree's depth.
pub fn choose(scope: &Scope, hits: &[Hit]) -> Names {
    choose_among(scope, hits, 0.0)
}

/// For a block that may have so many `unlearned` calm samples beyond its baseline. It passes the rule by its densest
/// names, so what those leave must outnumber these to get a name too.
pub fn choose_among(scope: &Scope, hits: &[Hit], unlearned: f32) -> Names {
    let (mut names, mut counter, mut rest) = (Names::default(), Counter::new(scope.liars), None::<Vec<Hit>>);
    let mut holes = scope.holes.to_vec();
    for round in 1..=ROUNDS {
        let hits = rest.as_deref().unwrap_or(hits);
        let calm = |prefix| (scope.calm)(prefix) + if round > 1 { unlearned } else { 0.0 };
        let scope = Scope {
            calm: &calm,
            taken_victims: scope.taken_victims + names.victims.len() as f32,
            holes: &holes,
            ..*scope
        };
        let (mut passed, mut unsure) = (Vec::new(), Vec::new());
        for piece in tree::best_pieces(&scope, hits, &mut counter) {
            scope.verify(piece, &mut passed, &mut unsure);
        }
        names.undecided =
            unsure.iter().map(|it| tree::widest_likely_name(&scope, it, hits, &mut counter)).collect();
        if round < ROUNDS {
            passed = passed.into_iter().flat_map(|piece| piece.or_its_loud_hosts(&scope)).collect();
            keep_densest(&mut passed);
        }
        let chosen: Vec<_> = passed.iter().map(|piece| piece.prefix).collect();
        if chosen.is_empty() {
            break;
        }
        let others = without(hits, &chosen);
        for piece in &passed {
            match tree::possible_wider_name(&scope, piece, &others, &mut counter) {
                Some(wider) => names.undecided.push(wider),
                None => names.victims.push(piece.prefix),
            }
        }
        if names.undecided.iter().any(|wider| chosen.iter().any(|&it| !it.is_host() && wider.contains(it))) {
            break;
        }
        rest = Some(others);
        holes = outermost(holes.into_iter().chain(chosen).filter(|name| !name.is_host()));
    }
    names
}

/// How many of the sorted `hits` lie in the prefix, without the routers that are loudest there.
pub fn samples_in(scope: &Scope, hits: &[Hit], prefix: Prefix) -> f32 {
    Counter::new(scope.liars).trimmed(within(hits, prefix))
}

/// Hosts go first, since one of them can have more samples than all of a carpet around it.
fn keep_densest(pieces: &mut Vec<Piece>) {
    let has_hosts = pieces.iter().any(|piece| piece.prefix.is_host());
    let least = SAME_ROUND_DENSITY_SHARE * pieces.iter().map(Piece::density).fold(0.0, f64::max);
    pieces.retain(|piece| if has_hosts { piece.prefix.is_host() } else { piece.density() >= least });
}

impl Scope<'_> {
    fn verify<'h>(&self, mut piece: Piece<'h>, passed: &mut Vec<Piece<'h>>, undecided: &mut Vec<Piece<'h>>) {
        let is_spread =
            |scope: &Self, burden| scope.is_spread(piece.prefix, piece.hits, piece.samples, burden);
        // If it will be a carpet once its rate is known, no lucky part of it may become one first.
        let settled = Self { age: Age::Settled, ..*self };
        if piece.prefix.is_host() || is_spread(self, Burden::Sure) {
            passed.push(piece);
        } else if self.age != Age::Settled && is_spread(&settled, Burden::Likely) {
            undecided.push(piece);
        } else {
            let (sure, unsure) = (passed.len(), undecided.len());
            piece.replaced.drain(..).for_each(|narrower| self.verify(narrower, passed, undecided));
            // One loud part can fail the whole in the test of parts, while its own half passes that by luck.
            if piece.is_made_of(passed[sure..].iter().chain(&undecided[unsure..])) {
                let is_sure = undecided.len() == unsure;
                passed.truncate(sure);
                undecided.truncate(unsure);
                if is_sure { passed } else { undecided }.push(piece);
            }
        }
    }

    /// Whether the prefix's `hits`, of which `samples` are the flood's, are a carpet.
    fn is_spread(&self, prefix: Prefix, hits: &[Hit], samples: f32, burden: Burden) -> bool {
        let (floors, calm) = (self.most_floors(samples), (self.calm)(prefix));
        let part = Prefix::new(prefix.first(), part_length(prefix));
        let candidate = Candidate {
            address_bits: 128 - prefix.length(),
            part_bits: 128 - part.length(),
            nameable_hosts: (floors + self.taken_victims).max(FEWEST_ADDRESSES).into(),
            nameable_parts: ((floors / floor_of(part)).max(FEWEST_ADDRESSES) + self.taken_victims).into(),
            calm_share: (calm / (calm + samples)).into(),
        };
        // A short range that lies across the middle of a wide prefix does not fill that, however thin it is.
        let [first, last] =
            [hits.first(), hits.last()].map(|it| Prefix::new(it.map_or(0, |it| it.address), part.length()));
        2.0 * ((last.last() - first.first()) as f64 + 1.0) > prefix.addresses()
            && candidate.has_enough_hosts(hits, self.liars, burden)
            && candidate.has_enough_parts(hits, self.liars, burden)
    }

    /// The most hosts at their floor that so many samples can stand for.
    fn most_floors(&self, samples: f32) -> f32 {
        let unsent = match self.age {
            Age::Young(age_ms) => samples * UNSENT_MS as f32 / age_ms.max(1) as f32,
            Age::Settled => 0.0,
        };
        self.floors_per_sample
            * (samples + unsent + COUNT_DEVIATIONS * samples.sqrt()).min(MOST_RATE_ERROR_FACTOR * samples)
    }

    fn floor_of(&self, prefix: Prefix) -> f32 {
        self.fringes.iter().filter(|it| it.0 == prefix).map(|it| it.1).fold(floor_of(prefix), f32::min)
    }

    /// No name needs less.
    fn least_floor(&self) -> f32 {
        self.fringes.iter().map(|it| it.1).fold(1.0, f32::min)
    }

    fn may_reach_floor(&self, prefix: Prefix, samples: f32) -> bool {
        self.most_floors(samples) >= self.floor_of(prefix)
    }

    /// Whether a prefix that may reach its floor can be relied on to, so that no wider name need stand in for it.
    fn will_reach_floor(&self, prefix: Prefix, samples: f32) -> bool {
        self.age != Age::Settled
            || self.floors_per_sample * (samples - COUNT_DEVIATIONS * samples.sqrt()) >= self.floor_of(prefix)
    }
}

/// As a multiple of a host's.
fn floor_of(prefix: Prefix) -> f32 {
    tiers::breadth(prefix.into())
}

/// The length of a /24, or in IPv6 of a /48.
pub fn part_length(prefix: Prefix) -> u8 {
    if prefix.is_v4() { 96 + PART_LENGTH_V4 } else { PART_LENGTH_V6 }
}
