//! When the sockets are read.

use floodwatch_collector::tracking::LONGEST_PATIENCE;
use floodwatch_model::sample::Sample;
use floodwatch_model::verdict::Ruling;
use floodwatch_model::wire::budget::Budget;

use crate::bench::Bench;

fn is_patient(bench: &Bench) -> bool {
    bench.collector.patience(bench.now.mono, 0) == LONGEST_PATIENCE
}

#[test]
fn only_calm_traffic_waits_for_the_longest_sweep() {
    // The second flood has no victim, so only its links can tell.
    let scattered =
        Bench { flags: Sample::ACK, flood_weight: 40_000, apart: 211, ..Bench::new(40, 40, Budget::MOST) };
    for (mut bench, victims) in [(Bench::narrow(), 1), (scattered, 1 << 23)] {
        bench.play(20, 0);
        let calm_steps = (0..200).filter(|_| {
            bench.play_steps(1, 0);
            is_patient(&bench)
        });
        assert!(calm_steps.count() > 190);
        bench.play_steps(3, victims);
        assert!(!is_patient(&bench) && bench.flood().is_none(), "{victims}");
    }
}

#[test]
fn relayed_traffic_never_does() {
    let mut bench = Bench::split(4, 8, Budget::MOST);
    bench.play(5, 0);
    assert!(!is_patient(&bench));
}

#[test]
fn traffic_is_read_and_weighed_while_a_revision_is_prepared() {
    let mut bench = Bench::narrow();
    bench.play(20, 0);
    let prepared = bench.collector.prepare(bench.now.mono, &bench.plan);
    bench.play(2, 1);
    let run = bench.flood().expect("it is named meanwhile").id;
    let remains = bench.collector.switch_to(bench.now.mono, &bench.plan, prepared);
    bench.collector.settle(bench.now.mono, remains);
    bench.play(2, 1);
    assert!(bench.ledger.active.iter().eq([&run]));
    bench.play(8, 0);
    assert!(bench.ledger.active.is_empty() && bench.rulings().last() == Some(&Ruling::Clear));
}
