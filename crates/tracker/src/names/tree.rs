//! One pass over the binary tree of addresses, which finds the prefixes that fit a flood best.
//!
//! At each node there are two accounts of its samples. Either they are spread evenly over the node, or they lie in the
//! best pieces of its halves but for a few strays. The pieces stay if their log-likelihood is higher by more than a
//! penalty for each name beyond the first.

use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::spread::DENSE_SHARE;
use floodwatch_rule::trim::{excess, trimmed};

use super::counts::{Counter, between, within};
use super::{Age, Hit, Scope, part_length};
use crate::prefix::Prefix;
use crate::thresholds::{
    FEWEST_ADDRESSES, FEWEST_NAMING_SAMPLES, LEAST_SHARE_OF_HALF, LOUD_HOST_SHARE, NAME_NATS, RISE,
    STRAY_SHARE, SUREST_CHOICE_SAMPLES,
};

/// A prefix that may be a name.
pub struct Piece<'h> {
    pub prefix: Prefix,
    pub hits: &'h [Hit],
    /// How many of those are the flood's, without the loudest routers.
    pub samples: f32,
    /// The best pieces of its halves.
    pub replaced: Vec<Self>,
}

impl Piece<'_> {
    /// A carpet that is loud all over beats its pieces, however much louder some hosts in it are.
    pub fn or_its_loud_hosts(mut self, scope: &Scope) -> Vec<Self> {
        let usual = (self.density() / DENSE_SHARE) as f32;
        let least = (LOUD_HOST_SHARE * self.samples).max(FEWEST_NAMING_SAMPLES + by_chance(RISE * usual));
        let (mut hosts, mut pending) = (Vec::new(), std::mem::take(&mut self.replaced));
        while let Some(piece) = pending.pop() {
            match piece.prefix.is_host() {
                _ if piece.samples < least => {}
                true if scope.will_reach_floor(piece.prefix, piece.samples) => hosts.push(piece),
                _ => pending.extend(piece.replaced),
            }
        }
        hosts.sort_unstable_by_key(|host| host.prefix);
        if hosts.is_empty() { vec![self] } else { hosts }
    }

    /// Whether those are its two halves, and neither is far thinner.
    pub fn is_made_of<'a>(&self, pieces: impl Iterator<Item = &'a Piece<'a>>) -> bool {
        let halves = pieces.filter(|it| it.prefix.length() == self.prefix.length() + 1);
        halves.filter(|half| half.samples >= LEAST_SHARE_OF_HALF * self.samples).count() == 2
            && self.prefix.length() + 1 < part_length(self.prefix)
    }

    pub fn density(&self) -> f64 {
        f64::from(self.samples) / self.prefix.addresses()
    }
}

/// In the order of their addresses.
pub fn best_pieces<'h>(scope: &Scope, hits: &'h [Hit], counter: &mut Counter) -> Vec<Piece<'h>> {
    let mut pass = Pass { scope, counter, pieces: Vec::new() };
    pass.visit(hits);
    pass.pieces
}

struct Pass<'a, 'h> {
    scope: &'a Scope<'a>,
    counter: &'a mut Counter,
    pieces: Vec<Piece<'h>>,
}

impl<'h> Pass<'_, 'h> {
    /// Adds the best pieces of the narrowest node around the `hits`. Returns their trimmed count.
    fn visit(&mut self, hits: &'h [Hit]) -> f32 {
        let Some((first, last)) = hits.first().zip(hits.last()) else { return 0.0 };
        let prefix = Prefix::new(first.address, (first.address ^ last.address).leading_zeros() as u8);
        let all = self.counter.trimmed(hits);
        let samples = flood_samples(self.scope, prefix, all);
        // A flood can be lost in a node's calm traffic, and yet stand out in a quiet part of it.
        if all < FEWEST_NAMING_SAMPLES || self.scope.most_floors(all) < self.scope.least_floor() {
            return all;
        }
        let own = self.pieces.len();
        let is_chosen = prefix.is_host() || {
            let (lower, upper) =
                hits.split_at(within(hits, Prefix::new(prefix.first(), prefix.length() + 1)).len());
            let in_quieter_half = f32::min(self.visit(lower), self.visit(upper));
            // A half that only the loudest routers show may be their invention.
            in_quieter_half > 0.0
                && prefix.addresses() >= FEWEST_ADDRESSES.into()
                && self.scope.may_reach_floor(prefix, samples)
                && self.beats_pieces(prefix, hits, own).unwrap_or_else(|| {
                    flood_samples(self.scope, prefix, in_quieter_half) >= LEAST_SHARE_OF_HALF * samples
                })
        };
        if is_chosen && all >= FEWEST_NAMING_SAMPLES + by_chance((self.scope.calm)(prefix)).floor() {
            let replaced = self.pieces.split_off(own);
            self.pieces.push(Piece { prefix, hits, samples, replaced });
        }
        all
    }

    /// Whether the node is a better name than its pieces, which are those from the place `own` on. None if it has
    /// none that can be relied on.
    fn beats_pieces(&mut self, node: Prefix, hits: &[Hit], own: usize) -> Option<bool> {
        let pieces =
            self.pieces[own..].iter().filter(|it| self.scope.will_reach_floor(it.prefix, it.samples));
        let further_names =
            pieces.clone().count().checked_sub(1)? + usize::from(self.scope.open.contains(&node));
        let others = between(hits, pieces.clone().map(|piece| piece.prefix)).flatten();
        let split = Split {
            node,
            routers: self.counter.pairs(pieces.clone().flat_map(|piece| piece.hits), others),
            inside: pieces.clone().map(|piece| piece.samples).sum(),
            share_of_addresses: pieces.map(|piece| unclaimed(self.scope, piece.prefix, hits)).sum::<f64>()
                / unclaimed(self.scope, node, hits),
        };
        Some(split.gain(self.scope) <= NAME_NATS * further_names as f64)
    }
}

/// A few samples of an even carpet can all fall in one half of it. Returns the prefix of which the piece may be such a
/// half. The `others` are the hits that have no name.
pub fn possible_wider_name(
    scope: &Scope,
    piece: &Piece,
    others: &[Hit],
    counter: &mut Counter,
) -> Option<Prefix> {
    let Piece { prefix, samples, .. } = *piece;
    if prefix.is_host() || prefix == scope.block || scope.age == Age::Settled || scope.open.contains(&prefix)
    {
        return None;
    }
    let wider = Prefix::new(prefix.first(), prefix.length() - 1);
    let routers = counter.pairs(piece.hits, within(others, wider));
    let [own, other] = [unclaimed(scope, prefix, piece.hits), unclaimed(scope, prefix.sibling(), others)];
    let gain =
        Split { node: wider, routers, inside: samples, share_of_addresses: own / (own + other) }.gain(scope);
    // Beside a denser part, the other half's few samples pass for strays.
    let beside = flood_samples(scope, wider, counter.trimmed(within(others, wider)));
    let has_company =
        f64::from(samples) < SUREST_CHOICE_SAMPLES && beside > by_chance(STRAY_SHARE as f32 * samples);
    // If the wider name fits far better, it has been tried and has failed the tests of spread.
    (gain.abs() < NAME_NATS || gain > 0.0 && has_company).then_some(wider)
}

/// For a piece that needs more samples. Its own key may get those first, so it must know if the other half has some too.
pub fn widest_likely_name(scope: &Scope, piece: &Piece, hits: &[Hit], counter: &mut Counter) -> Prefix {
    let others = within(hits, piece.prefix.sibling());
    let are_flooded = flood_samples(scope, piece.prefix, counter.trimmed(others)) > 1.0;
    are_flooded.then(|| possible_wider_name(scope, piece, others, counter)).flatten().unwrap_or(piece.prefix)
}

/// How many of a prefix's addresses can have samples here.
pub fn unclaimed(scope: &Scope, prefix: Prefix, hits: &[Hit]) -> f64 {
    let holes = scope.holes[scope.holes.partition_point(|&hole| hole <= prefix)..].iter();
    let holes =
        holes.take_while(|&&hole| prefix.contains(hole)).filter(|&&hole| within(hits, hole).is_empty());
    prefix.addresses() - holes.map(|hole| hole.addresses()).sum::<f64>()
}

fn flood_samples(scope: &Scope, prefix: Prefix, samples: f32) -> f32 {
    (samples - (scope.calm)(prefix)).max(0.0)
}

/// How a node's samples divide between some of its addresses and the rest.
struct Split {
    node: Prefix,
    /// Each router's samples inside those addresses, and outside.
    routers: Vec<[f32; 2]>,
    /// How many of those inside are surely the flood's.
    inside: f32,
    share_of_addresses: f64,
}

impl Split {
    /// The log-likelihood ratio that only those addresses are flooded, against that all are.
    ///
    /// Each router weighs its own samples, and the loudest on either side are left out. If the two counts were trimmed
    /// apart, liars could take the loudest places inside, so that more honest routers would count there than outside.
    fn gain(&self, scope: &Scope) -> f64 {
        if self.share_of_addresses >= 1.0 - STRAY_SHARE {
            return 0.0;
        }
        let [all_inside, all_outside] =
            [0, 1].map(|side| trimmed(self.routers.iter().map(|own| own[side]), scope.liars).max(1.0));
        let outside = flood_samples(scope, self.node, all_outside);
        let each_inside =
            self.inside / all_inside * ((1.0 - STRAY_SHARE) / self.share_of_addresses).ln() as f32;
        let each_outside =
            outside / all_outside * (STRAY_SHARE / (1.0 - self.share_of_addresses)).ln() as f32;
        let each = self.routers.iter().map(|[inside, outside]| inside * each_inside + outside * each_outside);
        f64::from(excess(each, scope.liars, scope.liars, 0.0))
            * (SUREST_CHOICE_SAMPLES / f64::from(self.inside + outside)).min(1.0)
    }
}
