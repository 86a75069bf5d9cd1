//! A collector that hears only a part of its cell, and relays it.

use floodwatch_collector::tracking::Collector;
use floodwatch_model::link::{Abstention, LinkReport};
use floodwatch_model::sample::Sample;
use floodwatch_model::wire::budget::Budget;

use crate::bench::Bench;

#[test]
fn a_cold_link_learns_no_normal_while_the_owner_finds_it_flooded() {
    // Few links carry the flood, so no alarm on whole links keeps them from learning.
    let mut bench = Bench { entrances: 12, flags: Sample::ACK, ..Bench::split(36, 40, Budget::MOST) };
    bench.play(25, 0);
    bench.play(3, 1);
    assert!(bench.flood().is_some());
    bench.collector = Collector::new(&bench.plan, bench.now, 2);
    let learning = |bench: &Bench| {
        let report = |router| bench.collector.link_report(bench.now.mono, 0, router);
        Vec::from_iter((0..36).filter(|&it| report(it) == LinkReport::Abstaining(Abstention::Learning)))
    };
    bench.play(12, 1);
    assert_eq!(learning(&bench), Vec::from_iter(0..12));
    bench.play(8, 0);
    assert_eq!(learning(&bench), [0; 0]);
}

#[test]
fn nor_does_it_learn_from_a_note_that_comes_while_the_acks_are_lost() {
    let mut bench = Bench { entrances: 12, flags: Sample::ACK, ..Bench::split(36, 40, Budget::MOST) };
    bench.play(25, 0);
    bench.play(3, 1);
    bench.collector = Collector::new(&bench.plan, bench.now, 2);
    // Two lessons pass with no answer, and then notes come a moment before acks do.
    (bench.is_deaf, bench.notes_before_acks) = (true, 5);
    bench.play(7, 1);
    bench.is_deaf = false;
    bench.play(4, 1);
    let report = |router| bench.collector.link_report(bench.now.mono, 0, router);
    assert_eq!(Vec::from_iter((0..12).map(report)), [LinkReport::Abstaining(Abstention::Learning); 12]);
}

#[test]
fn the_relay_and_the_links_share_one_budget() {
    const BURSTS: u32 = 2 * 17;
    for per_second in [8, 20, 128] {
        let mut bench = Bench::split(36, 40, Budget::from(per_second));
        bench.play(10, 0);
        for loss in [0.0, 0.95, 1.0] {
            bench.loss = loss;
            // Each pulse is news for the links.
            let sent = [300, 0].repeat(4).into_iter().map(|victims| {
                bench.play(1, victims);
                bench.sent.len() as u32
            });
            let (sent, allowed) = (sent.sum::<u32>(), 8 * per_second);
            assert!(
                (allowed / 2..=allowed + BURSTS).contains(&sent),
                "{sent} of {allowed}, with {loss} lost"
            );
        }
    }
}

#[test]
fn the_runs_of_a_region_that_it_has_left_are_delivered_while_it_only_relays() {
    let mut bench = Bench::narrow();
    bench.play(20, 0);
    bench.loses_runs = true;
    bench.play(3, 1);
    let mut plan = bench.plan.clone();
    (plan.cells[0].region, plan.cells[0].roster) = ("r1".parse().ok(), 41);
    bench.collector.revise(bench.now.mono, &plan);
    assert_eq!(bench.collector.held_runs(), 1);
    bench.loses_runs = false;
    // The bench's judges still take the cell for whole, and would refuse its samples.
    bench.loses_samples = true;
    bench.play(5, 0);
    assert_eq!((bench.ledger.runs.is_empty(), bench.collector.held_runs()), (false, 0));
}
