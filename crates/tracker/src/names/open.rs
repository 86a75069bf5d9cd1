//! Finds what stands apart from a carpet that has its name.
//!
//! A host or a part can be far louder than the rest: because it is attacked too, or because it is all that is left. Or
//! the carpet can have turned into scattered victims. Either way those addresses should get names of their own, and
//! the carpet goes on only if it stands without them.

use floodwatch_rule::poisson::{by_chance, difference_nats};
use floodwatch_rule::spread::Burden;
use floodwatch_rule::trim::excess;

use super::counts::{Counter, within, without};
use super::tree::unclaimed;
use super::{Hit, Scope, choose, floor_of, part_length};
use crate::prefix::{Prefix, outermost};
use crate::thresholds::{
    LOPSIDED_SAMPLES, RISE, SCATTERED_LEFT_SHARE, STANDING_OUT_SAMPLES, STRAY_SHARE, UNLIKE_NATS,
};

/// The carpet is cut into halves, quarters and so on, up to this many times.
const CUTS: u8 = 4;
/// One IPv6 network.
const NETWORK_LENGTH: u8 = 64;

/// The scope's block is the carpet, and the `hits` are its latest samples, sorted. The prefixes may overlap.
pub fn apart_from(scope: &Scope, hits: &[Hit]) -> Vec<Prefix> {
    let (carpet, mut counter) = (scope.block, Counter::new(scope.liars));
    let cuts = (1..=CUTS).map(|cuts| carpet.length() + cuts);
    let mut lengths: Vec<_> = cuts.chain([part_length(carpet), NETWORK_LENGTH, 128]).collect();
    lengths.retain(|length| (carpet.length() + 1..=128).contains(length));
    lengths.sort_unstable();
    lengths.dedup();

    // The narrowest go first, since a loud host makes each prefix around it loud.
    let (mut apart, mut rest) = (Vec::new(), None::<Vec<Hit>>);
    for length in lengths.into_iter().rev() {
        let hits = rest.as_deref().unwrap_or(hits);
        let loud = loud_nodes(scope, hits, length, &mut counter);
        if !loud.is_empty() {
            rest = Some(without(hits, &loud));
            apart.extend(loud);
        }
    }
    let holes = outermost(scope.holes.iter().chain(&apart).copied().filter(|it| !it.is_host()));
    apart.extend(scattered_victims(
        &Scope { holes: &holes, ..*scope },
        rest.as_deref().unwrap_or(hits),
        &mut counter,
    ));
    apart
}

/// Whether so many samples are more than luck, where a carpet gives each of their like the `usual`.
pub fn stands_out(samples: f32, usual: f32) -> bool {
    samples >= STANDING_OUT_SAMPLES + by_chance(RISE * usual)
}

/// The prefixes of one length that stand out among their like.
fn loud_nodes(scope: &Scope, hits: &[Hit], length: u8, counter: &mut Counter) -> Vec<Prefix> {
    let nodes = f32::from(length - scope.block.length()).exp2();
    // A half is held against the whole, since a carpet that fills only a part of its name has unequal halves.
    let mean_beside_in =
        |all: f32, own: f32| if nodes > 2.0 { (all - own).max(0.0) / (nodes - 1.0) } else { all / nodes };
    let all = counter.trimmed(hits);
    let mean_beside = |own| mean_beside_in(all, own);
    let by_node = hits.chunk_by(|one, next| (one.address ^ next.address).leading_zeros() >= length.into());
    if !by_node.clone().any(|own| stands_out(own.len() as f32, mean_beside(own.len() as f32))) {
        return Vec::new();
    }
    let counts: Vec<_> =
        by_node.map(|own| (Prefix::new(own[0].address, length), counter.trimmed(own))).collect();

    // A carpet need not hit every address, so its usual density is that of the nodes that it does hit. It has an
    // eighth of the hosts if those are loud, and over half of its wider parts. Up to half of those can stand out.
    let rank = (nodes
        / if length > part_length(scope.block).max(scope.block.length() + CUTS) { 16.0 } else { 4.0 })
    .max(1.0) as usize;
    let mut ranked: Vec<f32> = counts.iter().map(|&(_, samples)| samples).collect();
    let at_rank = match rank < ranked.len() {
        true => *ranked.select_nth_unstable_by(rank, |one, other| other.total_cmp(one)).1,
        false => 0.0,
    };
    let is_loud = |&(node, samples): &(Prefix, f32)| {
        let usual = at_rank.max(mean_beside(samples)) + (scope.calm)(node);
        stands_out(samples, usual) && (samples - usual) * scope.floors_per_sample >= floor_of(node) && {
            // Where liars take the loudest places, more honest routers count than elsewhere. So each router is also
            // held against its own share.
            let each = counter.pairs(within(hits, node), hits).into_iter();
            let each = each.map(|[own, all]| own - RISE * mean_beside_in(all, own));
            excess(each, scope.liars, scope.liars, 1.0) >= STANDING_OUT_SAMPLES
        }
    };
    let loud = Vec::from_iter(counts.into_iter().filter(is_loud));
    outermost(loud.iter().map(|&(node, _)| with_loud_siblings(scope, hits, node, counter)))
}

/// Of a part that only just stands out, the luckier half does so first. If it were released alone, it would be named alone.
fn with_loud_siblings(scope: &Scope, hits: &[Hit], mut node: Prefix, counter: &mut Counter) -> Prefix {
    while !node.is_host() && node.length() > scope.block.length() + 2 {
        let [own, other] = [node, node.sibling()].map(|half| counter.trimmed(within(hits, half)));
        if 2.0 * other <= own && difference_nats(own, other, 1.0) >= UNLIKE_NATS {
            break;
        }
        node = Prefix::new(node.first(), node.length() - 1);
    }
    node
}

/// The narrower names that have nearly all of the carpet's samples, if it no longer fits them.
fn scattered_victims(scope: &Scope, hits: &[Hit], counter: &mut Counter) -> Vec<Prefix> {
    let (carpet, samples) = (scope.block, counter.trimmed(hits));
    let flood_samples = samples - (scope.calm)(carpet);
    if flood_samples < LOPSIDED_SAMPLES {
        return Vec::new();
    }
    let lower = hits.partition_point(|hit| Prefix::new(carpet.first(), carpet.length() + 1).has(hit.address));
    let in_quieter_half = counter.trimmed(&hits[..lower]).min(counter.trimmed(&hits[lower..]));
    let is_lopsided = in_quieter_half < SCATTERED_LEFT_SHARE / 2.0 * samples;
    if !is_lopsided && scope.is_spread(carpet, hits, flood_samples, Burden::Likely) {
        return Vec::new();
    }
    let mut victims = choose(scope, hits).victims;
    // The carpet must go on standing in for those that might get no name.
    victims.retain(|&victim| scope.will_reach_floor(victim, counter.trimmed(within(hits, victim))));
    // What is thinner than the whole is the rest of it.
    let density = |prefix, samples| f64::from(samples) / unclaimed(scope, prefix, hits);
    victims.retain(|&it| density(it, counter.trimmed(within(hits, it))) >= density(carpet, samples));
    let victims = outermost(victims);
    let rest = without(hits, &victims);
    let each = counter.pairs(&rest, hits).into_iter();
    // Names that spare few addresses have most samples of any carpet, so they must leave less.
    let named: f64 = victims.iter().map(|&victim| unclaimed(scope, victim, hits)).sum();
    let left_share = SCATTERED_LEFT_SHARE * (1.0 - named / unclaimed(scope, carpet, hits)) as f32;
    let leads = each.map(|[left, all]| all - left / left_share);
    let is_dissolved =
        left_share > 0.0 && excess(leads, scope.liars, scope.liars, 0.0) >= STANDING_OUT_SAMPLES;
    // Nor may it leave the end of its range with no name. That has more than strays, but too few to keep the carpet open.
    let left = counter.trimmed(&rest) - by_chance((scope.calm)(carpet));
    let has_fringe = named >= f64::from(SCATTERED_LEFT_SHARE) * unclaimed(scope, carpet, hits)
        && left > STRAY_SHARE as f32 * samples
        && !scope.will_reach_floor(carpet, left);
    if is_dissolved && !has_fringe { victims } else { Vec::new() }
}
