//! Gives the very same datagrams to a cluster with no fault, and to others that suffer one kind each.
//!
//! One collector that is warm hears every router at all times.

use std::collections::BTreeSet;

use floodwatch_routers::Draw;
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::SmallRng;

use super::{Check, Story, newly_wrong};
use crate::Machines::{Collectors, Servers};
use crate::spans::{Span, joined};
use crate::{Change, Fault, Layout, Outcome, Plot};

const WITHIN_S: f64 = 1.0;
/// Between two faults, a collector that has started with nothing gets at least this long to learn.
const RECOVERY_S: f64 = 45.0;

type Author = fn(&Story, &mut Plot, Span, &mut SmallRng);

const OF_SERVERS: [(&str, Author); 1] = [("same intervals in outages", outage)];
const OF_TWINS: [(&str, Author); 3] = [
    ("same intervals in restarts", restart),
    ("same intervals in moves", moving),
    ("same intervals by wrong clocks", clock),
];

pub(super) fn check(story: &Story) -> Vec<Check> {
    let authors = OF_SERVERS.iter().chain(OF_TWINS.iter().filter(|_| story.layout == Layout::Twins));
    let plots =
        authors.clone().zip(2..).map(|(&(_, author), subject)| plot(story, author, story.rng(subject)));
    let outcomes = story.scene().run_variants([Plot::default()].into_iter().chain(plots).collect());
    authors.zip(&outcomes[1..]).map(|((name, _), faulty)| compare(name, &outcomes[0], faulty)).collect()
}

fn plot(story: &Story, author: Author, mut rng: SmallRng) -> Plot {
    let (mut plot, mut at_s) = (Plot::default(), story.action().start + rng.between(1.0, RECOVERY_S));
    while at_s < story.action().end {
        let until_s = (at_s + rng.between(1.0, 90.0)).min(story.action().end);
        author(story, &mut plot, at_s..until_s, &mut rng);
        at_s = until_s + rng.between(RECOVERY_S, 2.0 * RECOVERY_S);
    }
    plot
}

fn outage(_: &Story, plot: &mut Plot, span: Span, rng: &mut SmallRng) {
    let fault = rng.one_of(&[Fault::Kill, Fault::Pause, Fault::Isolate]);
    plot.faults.push((span, fault(Servers(rng.one_of(&[0, 0, 1, 2])..3))));
}

fn restart(_: &Story, plot: &mut Plot, span: Span, rng: &mut SmallRng) {
    let (fault, twin) =
        (rng.one_of(&[Fault::Kill, Fault::Wipe, Fault::Pause, Fault::Isolate]), rng.random_range(0..2));
    plot.faults.push((span, fault(Collectors(twin..twin + 1))));
}

/// The routers leave the older of their two collectors, for the next of four.
fn moving(story: &Story, plot: &mut Plot, span: Span, _: &mut SmallRng) {
    let collectors = [1, 2].map(|ahead| (plot.changes.len() + ahead) % 4).into();
    plot.changes.push((span.start, Change::Move { routers: 0..story.routers(), collectors }));
}

/// One machine's clock is wrong. Half of the time the machine also starts with that clock.
fn clock(_: &Story, plot: &mut Plot, span: Span, rng: &mut SmallRng) {
    let (place, ahead_s) = (rng.random_range(0..2), rng.one_of(&[-1.0, 1.0]) * rng.between(2.0, 7200.0));
    let machine = rng.one_of(&[Collectors, Collectors, Servers])(place..place + 1);
    plot.faults
        .extend(rng.random_bool(0.5).then(|| (span.start..span.start + 0.5, Fault::Kill(machine.clone()))));
    plot.faults.push((span, Fault::Clock(machine, ahead_s)));
}

/// It looks at both ends of every flood's target, and of every name.
pub(super) fn compare(name: &'static str, control: &Outcome, faulty: &Outcome) -> Check {
    let targets = control.script.events.iter().filter_map(|event| event.target);
    let nets = targets.chain(control.victims()).chain(faulty.victims());
    let addresses: BTreeSet<_> =
        nets.flat_map(|net| [net.network(), net.broadcast()]).map(IpNet::from).collect();
    let difference = |&address: &IpNet| {
        let [without, with] = [control, faulty].map(|outcome| outcome.history.flooded(address, 0.0));
        let odd = beyond(&without, &with).or(beyond(&with, &without))?;
        let is_near = |span: &Span| span.start < odd.end + 5.0 && odd.start - 5.0 < span.end;
        let [without, with] =
            [&without, &with].map(|spans| Vec::from_iter(spans.iter().filter(|it| is_near(it)).take(6)));
        Some(format!("{address} was flooded {without:.1?}, but now {with:.1?}{}", faulty.plot.around(odd)))
    };
    let scores = [control, faulty].map(Outcome::score);
    let wrong = newly_wrong(&scores[0], &scores[1]).map(ToString::to_string);
    Check::new(name, addresses.len(), addresses.iter().filter_map(difference).chain(wrong))
}

/// The first of `spans` with a moment that is over 1 s from all of `others`.
fn beyond<'a>(spans: &'a [Span], others: &[Span]) -> Option<&'a Span> {
    let near = joined(others.iter().map(|span| span.start - WITHIN_S..span.end + WITHIN_S), 0.0);
    spans.iter().find(|span| !near.iter().any(|near| near.start <= span.start && span.end <= near.end))
}

#[test]
fn an_edge_may_move_by_a_second_and_pulses_may_not_be_joined() {
    let (pulses, whole) = ([0.0..5.0, 8.0..12.0], std::slice::from_ref(&(0.0..12.0)));
    assert_eq!(beyond(&[-0.9..5.9, 8.0..12.0], &pulses), None);
    assert_eq!(beyond(&[0.0..5.0, 8.0..13.1], &pulses), Some(&(8.0..13.1)));
    assert_eq!(beyond(whole, &pulses), whole.first());
}
