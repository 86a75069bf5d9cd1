//! Finds the rule that matches most of the flood and spares what it must.
//!
//! It is the branch and bound of Eckstein and others, "The maximum box problem" (2002): take the box that holds most, and
//! if it holds an obstacle, replace it by the boxes beside that. It departs from the paper in three ways. Each box is first
//! narrowed to what over f routers show in it. The flood's commonest values are branches too, since a rule for one value
//! spares traffic that is spread over all. And the search ends after a fixed number of steps.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::flowspec::{Match, Protocol, TcpFlags};
use floodwatch_model::header::Fragment;

use crate::MAX_RULES;
use crate::caution::{Caution, Obstacle};
use crate::fields::{ANY, Field, LENGTH_GRID, Span, contains};
use crate::openers::rules_for_openers;
use crate::ordinary::{CLIENT_PORTS, SERVER_PORTS};
use crate::traffic::{FEWEST_SAMPLES, Point, Traffic, recurring};

/// A rule must add this share of what the rules before it match.
pub const LEAST_SHARE: f64 = 0.005;
const COMMONEST_VALUES: usize = 3;
/// Only a flood that looks like its victim's own traffic takes so many for one rule.
const MOST_SPLITS: usize = 200;

struct Search<'a> {
    traffic: &'a Traffic,
    caution: Caution,
    rules: Vec<Match>,
    least_load: f64,
    /// Each box with the samples that only it would match, by their sure load. Positive floats sort as their bits do.
    queue: BTreeMap<(u64, Reverse<Match>), Vec<&'a Point>>,
    seen: BTreeSet<Match>,
}

/// The rule that matches most comes first.
pub fn cover(traffic: &Traffic, caution: Caution) -> Vec<Match> {
    let (rules, queue, seen) = Default::default();
    let mut search = Search { traffic, caution, rules, least_load: 0.0, queue, seen };
    for _ in 0..2 * MAX_RULES {
        let Some(rule) = (search.rules.len() < MAX_RULES).then(|| search.best_rule()).flatten() else {
            break;
        };
        let rule = simplified(traffic, caution, between_reflectors(traffic, caution, rule).unwrap_or(rule));
        search.rules.retain(|&earlier| !contains(rule, earlier));
        search.rules.push(rule);
    }
    let openers = rules_for_openers(traffic, &search.rules);
    search.rules.extend(openers.into_iter().take(MAX_RULES - search.rules.len()));
    // The later rules may together match all that an earlier one does.
    let mut rules = search.rules;
    for place in (0..rules.len()).rev() {
        let others = [&rules[..place], &rules[place + 1..]].concat();
        if traffic.unmatched_share(&others) - traffic.unmatched_share(&rules) < LEAST_SHARE / 2.0 {
            rules = others;
        }
    }
    rules
}

impl<'a> Search<'a> {
    fn best_rule(&mut self) -> Option<Match> {
        let (matched, unmatched): (Vec<_>, Vec<_>) =
            self.traffic.flood.iter().partition(|own| own.is_matched_by(&self.rules));
        self.least_load = LEAST_SHARE * (self.traffic.fixed_load + self.traffic.sure_load(matched));
        (self.queue, self.seen) = Default::default();
        for protocol in BTreeSet::from_iter(unmatched.iter().map(|own| own.header.rule_protocol())) {
            self.offer(Match { protocol: Some(protocol), ..Match::default() }, &unmatched);
        }
        let (mut splits, mut reflectors) = (0, BTreeSet::new());
        while splits < MOST_SPLITS {
            let ((_, Reverse(rule)), points) = self.queue.pop_last()?;
            // Each narrowing takes off f routers' extremes. With few samples at each router, that can wear a box away.
            let narrowed = if reflectors.contains(&rule) { rule } else { self.narrowed(rule, &points) };
            if narrowed != rule {
                reflectors.extend((Field::SourcePort.span(rule).len() == 1).then_some(narrowed));
                self.offer(narrowed, &points);
                continue;
            }
            let Some(obstacle) = self.obstacle(rule, &points) else { return Some(rule) };
            for branch in self.branches(rule, &points, &obstacle) {
                self.offer(branch, &points);
            }
            splits += 1;
        }
        None
    }

    fn offer(&mut self, rule: Match, among: &[&'a Point]) {
        if rule.check().is_ok() && self.seen.insert(rule) {
            let points = Vec::from_iter(among.iter().copied().filter(|own| own.is_matched_by(&[rule])));
            let load = self.traffic.sure_load(points.iter().copied());
            if load >= self.least_load && self.traffic.sure_count(points.iter().copied()) >= FEWEST_SAMPLES {
                self.queue.insert((load.to_bits(), Reverse(rule)), points);
            }
        }
    }

    /// A transfer that begins during a flood is new too. So ordinary traffic is dropped only if detection has named it.
    fn obstacle(&self, rule: Match, points: &[&Point]) -> Option<Obstacle> {
        let rate =
            |is_named| self.traffic.sure_load(points.iter().copied().filter(|own| own.is_named == is_named));
        let mut caution = self.caution;
        caution.spares_ordinary |= rate(false) > LEAST_SHARE * rate(true);
        // Liars can echo a service that begins at one honest router, and so add their f routers to it.
        caution.spares_ordinary |= self.traffic.may_divert
            && self.traffic.sure(points.iter().copied(), Point::load).len() <= self.traffic.most_liars();
        caution.obstacle(self.traffic, &self.rules, rule)
    }

    /// Leaves out whatever no more than f routers show.
    fn narrowed(&self, mut rule: Match, points: &[&Point]) -> Match {
        let is_shown = |test: &dyn Fn(&Point) -> bool| {
            self.traffic.sure_count(points.iter().copied().filter(|own| test(own))) > 0.0
        };
        let mut sorts = sorts_of(rule, points).into_iter();
        rule = sorts.find(|sort| !is_shown(&|own| !own.is_matched_by(&[*sort]))).unwrap_or(rule);
        for field in
            Field::ALL.into_iter().filter(|field| !is_shown(&|own| field.value(&own.header).is_none()))
        {
            let narrower = self.traffic.shown_span(field, points).and_then(|span| field.narrow(rule, &span));
            rule = narrower.filter(|own| own.check().is_ok()).unwrap_or(rule);
        }
        rule
    }

    fn branches(&self, rule: Match, points: &[&Point], obstacle: &Obstacle) -> Vec<Match> {
        let mut branches = sorts_of(rule, points);
        for (field, gap) in Field::ALL.into_iter().zip(obstacle) {
            branches.extend(field.split(rule, gap));
            let alike = recurring(points.iter().copied(), field);
            let mut rates = Vec::from_iter(alike.map(|(value, own)| (self.traffic.sure_load(own), value)));
            rates.sort_by(|a, b| b.0.total_cmp(&a.0));
            let commonest = rates.into_iter().take(COMMONEST_VALUES);
            branches.extend(commonest.filter_map(|(_, value)| field.narrow(rule, &field.exactly(value))));
        }
        branches
    }
}

/// The rule narrowed to each sort of packet among `points`, by TCP flags or as fragments. The narrowest come first.
fn sorts_of(rule: Match, points: &[&Point]) -> Vec<Match> {
    let exact = BTreeSet::from_iter(points.iter().filter_map(|own| own.header.tcp_flags));
    let flags = exact.into_iter().map(TcpFlags::Only).chain(TcpFlags::NAMED.map(|(flags, _)| flags));
    let mut sorts = Vec::from_iter(flags.map(|flags| Match { tcp_flags: Some(flags), ..rule }));
    // Only ports tell a header's first fragments from its later ones.
    if matches!(rule.protocol, Some(Protocol::Tcp | Protocol::Udp)) {
        let has = |fragment| points.iter().any(|own| own.header.fragment == Some(fragment));
        sorts.extend(has(Fragment::Later).then_some(Match { fragment: true, ..rule }));
        sorts.extend(has(Fragment::First).then_some(Match { first_fragment: true, ..rule }));
    }
    sorts.retain(|&sort| sort != rule && sort.check().is_ok() && contains(rule, sort));
    sorts
}

/// A rule for a range of source ports may have given up its short packets to spare a port in between that the flood does
/// not even use. Then it does better without that port.
fn between_reflectors(traffic: &Traffic, caution: Caution, rule: Match) -> Option<Match> {
    rule.lengths()?;
    let matched = traffic.flood.iter().filter(|own| own.is_matched_by(&[rule]));
    let ports = recurring(matched, Field::SourcePort)
        .filter(|(_, own)| traffic.sure_count(own.iter().copied()) > 0.0);
    let ports = Vec::from_iter(ports.map(|(port, _)| port));
    let other = Field::SourcePort.with(rule, *ports.first()?..=*ports.last()?).with_lengths(ANY);
    let is_better = traffic.unmatched_share(&[other]) + LEAST_SHARE / 2.0 < traffic.unmatched_share(&[rule]);
    (is_better && caution.without_risk().obstacle(traffic, &[], other).is_none()).then_some(other)
}

/// Widens each test as far as that harms nothing, so that the rule still fits when the flood moves to another port or length,
/// and so that other samples of the same flood give the same rule.
fn simplified(traffic: &Traffic, caution: Caution, rule: Match) -> Match {
    // Each has its widest choice first.
    let steps: [fn(Match) -> Vec<Match>; 8] = [
        |rule| [ANY, CLIENT_PORTS].map(|ports| Field::DestinationPort.with(rule, ports)).into(),
        |rule| {
            let firsts = [*CLIENT_PORTS.start()].into_iter().chain(SERVER_PORTS.map(|port| port + 1));
            with_source_ports(rule, firsts.filter(|first| CLIENT_PORTS.contains(first)), |first, own| {
                first..=*own.end()
            })
        },
        |rule| {
            let lasts = [u16::MAX].into_iter().chain(SERVER_PORTS.into_iter().rev().map(|port| port - 1));
            with_source_ports(rule, lasts, |last, own| *own.start()..=last)
        },
        |rule| vec![Match { first_fragment: false, ..rule }],
        |rule| {
            [0].iter()
                .chain(LENGTH_GRID.iter().rev())
                .map(|&end| Match { shorter_than: (end > 0).then_some(end), ..rule })
                .collect()
        },
        |rule| LENGTH_GRID.map(|first| Match { longer_than: first.checked_sub(1), ..rule }).into(),
        |rule| {
            [None]
                .into_iter()
                .chain(TcpFlags::NAMED.map(|(own, _)| Some(own)))
                .map(|tcp_flags| Match { tcp_flags, ..rule })
                .collect()
        },
        |rule| vec![Match { source_port: rule.source_port.filter(|own| own.first == own.last), ..rule }],
    ];
    let is_harmless = |rule| caution.without_risk().obstacle(traffic, &[], rule).is_none();
    steps.into_iter().fold(rule, |rule, step| {
        step(rule).into_iter().find(|&wider| contains(wider, rule) && is_harmless(wider)).unwrap_or(rule)
    })
}

/// Nothing for a rule of one source port, which is what tells a reflector.
fn with_source_ports(
    rule: Match,
    ends: impl Iterator<Item = u16>,
    span: fn(u16, &Span) -> Span,
) -> Vec<Match> {
    let own = Field::SourcePort.span(rule);
    let spans = ends.map(|end| span(end, &own)).filter(|ports| own.len() > 1 && !ports.is_empty());
    spans.map(|ports| Field::SourcePort.with(rule, ports)).collect()
}
