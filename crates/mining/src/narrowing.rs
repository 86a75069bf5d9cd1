//! Cuts rules around whatever they match of any router's calm, as far as that lets hardly more of the flood through.
//!
//! The search may overrule f routers, and may match a sample or two of the calm. Either can be all that shows of a real
//! service. A cut only takes packets out of a rule, and all cuts share one bound. So a liar can narrow a rule, but can
//! neither veto nor steer it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::flowspec::Match;
use floodwatch_model::sample::Sample;

use crate::MAX_RULES;
use crate::caution::may_match;
use crate::fields::{Field, Span};
use crate::search::LEAST_SHARE;
use crate::traffic::{Point, Traffic, same_router};

/// So much of the flood may pass once rules have been cut. With the noise of sampling, 95% is still dropped.
const MOST_UNMATCHED: f64 = 0.04;
const PORTS_TRIED: usize = 4;
const PORTS: [Field; 2] = [Field::SourcePort, Field::DestinationPort];

/// Leaves alone any rule whose flood is not seen, since nothing shows what a cut would cost.
pub(crate) fn narrowed(traffic: &Traffic, mut rules: Vec<Match>) -> Vec<Match> {
    let mut most_unmatched = MOST_UNMATCHED.max(traffic.unmatched_share(&rules));
    let unseen = Vec::from_iter(rules.iter().copied().filter(|&rule| !traffic.needs(rule)));
    let is_hit = |point: &Point, rules: &[Match]| {
        rules.iter().any(|&rule| !unseen.contains(&rule) && may_match(traffic, rule, point))
    };
    let mut hit = Vec::from_iter(&traffic.calm);
    for _ in 0..MAX_RULES {
        hit.retain(|own| is_hit(own, &rules));
        let unmatched = traffic.unmatched_share(&rules);
        let judged = cuts(traffic, &hit).into_iter().filter_map(|(field, gap)| {
            let is_in_gap = |own: &&&Point| field.value(&own.header).is_some_and(|it| gap.contains(&it));
            let inside = Vec::from_iter(hit.iter().filter(is_in_gap));
            let is_cut = |rule| inside.iter().any(|own| is_hit(own, &[rule]));
            let pieces = cut(traffic, &rules, &unseen, is_cut, (field, &gap))?;
            // Some range of lengths has few of the flood's samples by chance. One port has none anyway.
            let chance = if field == Field::Length { traffic.overfit() } else { 0.0 };
            let left = traffic.unmatched_share(&pieces) + chance;
            let price = (left - unmatched).max(0.0) + LEAST_SHARE * pieces.len() as f64 / rules.len() as f64;
            (left <= most_unmatched).then(|| (inside.len() as f64 / price, pieces, chance))
        });
        let Some((_, best, chance)) = judged.max_by(|a, b| a.0.total_cmp(&b.0)) else { break };
        (rules, most_unmatched) = (best, most_unmatched - chance);
    }
    rules
}

/// The ports of the services that the points are of, and their lengths.
fn cuts(traffic: &Traffic, points: &[&Point]) -> Vec<(Field, Span)> {
    let mut ports = BTreeMap::<_, usize>::new();
    let mut in_calm = BTreeMap::<_, usize>::new();
    let ports_of =
        |point: &Point| [0, 1].map(|side| (point.header.protocol, side, PORTS[side].value(&point.header)));
    for port in traffic.calm.iter().filter(|_| !points.is_empty()).flat_map(ports_of) {
        *in_calm.entry(port).or_default() += 1;
    }
    for at_router in points.chunk_by(|a, b| same_router(a, b)) {
        let mut own_ports = BTreeMap::<_, usize>::new();
        for point in at_router {
            // The commoner port is the service's. A lone TCP packet is a scan, and a lone UDP one may be a tunnel's.
            let own = ports_of(point);
            let fewest = if point.header.protocol == Sample::TCP { 2 } else { 1 };
            let least = own.iter().map(|port| in_calm[port]).fold(fewest, usize::max);
            for (_, side, port) in own.into_iter().filter(|port| in_calm[port] >= least) {
                port.into_iter().for_each(|port| *own_ports.entry((side, port)).or_default() += 1);
            }
        }
        // Calls have many ports. Cutting those would spare their samples, and drop the calls.
        for (port, count) in
            own_ports.into_iter().filter(|&(_, count)| PORTS_TRIED * count >= at_router.len())
        {
            *ports.entry(port).or_default() += count;
        }
    }
    let mut ports = Vec::from_iter(ports);
    ports.sort_by_key(|&(_, count)| Reverse(count));
    let ports = ports.into_iter().take(PORTS_TRIED).map(|((side, port), _)| (PORTS[side], port..=port));
    let cells =
        BTreeSet::from_iter(points.iter().map(|own| Field::Length.cell(own.header.length).into_inner()));
    let lengths = cells.into_iter().flat_map(|(first, last)| [first..=last, 0..=last, first..=u16::MAX]);
    ports.chain(lengths.map(|gap| (Field::Length, gap))).collect()
}

/// None if nothing is left of some rule. If the pieces are too many, those go that match least.
fn cut(
    traffic: &Traffic,
    rules: &[Match],
    unseen: &[Match],
    is_cut: impl Fn(Match) -> bool,
    (field, gap): (Field, &Span),
) -> Option<Vec<Match>> {
    let matched = |rule| traffic.flood.iter().filter(move |own| own.is_matched_by(&[rule]));
    let mut pieces = Vec::new();
    for &rule in rules {
        if !is_cut(rule) {
            pieces.push(rule);
            continue;
        }
        let is_of_use = |&side: &Match| field != Field::Length || matched(side).next().is_some();
        let mut sides =
            field.split(rule, gap).filter(|side| side.check().is_ok()).filter(is_of_use).peekable();
        sides.peek()?;
        pieces.extend(sides);
    }
    while pieces.len() > MAX_RULES {
        let loads = pieces.iter().enumerate().filter(|(_, rule)| !unseen.contains(rule));
        let loads = loads.map(|(place, &rule)| (traffic.sure_load(matched(rule)), place));
        pieces.remove(loads.min_by(|a, b| a.0.total_cmp(&b.0))?.1);
    }
    Some(pieces)
}
