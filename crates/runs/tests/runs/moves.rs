//! Floods that begin or end while their region goes to another zone's ledger.

use floodwatch_model::run::Run;
use floodwatch_model::topology::Move;
use floodwatch_record::{Arrival, Copied, Entry, Parting, Transfer};

use crate::bench::{Bench, JUDGE};
use crate::parts::REGION;

const HOST: &str = "10.0.0.7/32";

/// One ledger plays both zones, since an arrival keeps none of its runs. Only the first sender follows the region.
fn move_region(bench: &mut Bench, carry: fn(Parting) -> Parting) {
    let wanted = Move { number: 1, from: Vec::new(), to: "new".parse().unwrap() };
    bench.ledger.apply(&Entry::Transferred(Transfer::Sealed(REGION.clone(), wanted).into()));
    let parting = carry(bench.ledger.region().tenure().parting.clone());
    bench.ledger.state.forget_runs();
    let arrival = Arrival { number: 1, seq: 0, slot: 0, after: Vec::new() };
    bench.ledger.apply(&Entry::Transferred(Transfer::Arrived(REGION.clone(), arrival, parting).into()));
    bench.ledger.id += 1;
    bench.cut_all(true);
    bench.senders[0].is_cut_off = false;
}

#[test]
fn a_flood_that_a_dead_twin_holds_open_at_the_seal_keeps_its_true_end() {
    let mut bench = Bench::new();
    let [_, run] = [1, 2].map(|sender| bench.begin(sender, 0, HOST, 1000));
    bench.until(5000);
    bench.senders[1].is_cut_off = true;
    bench.until(7000);
    bench.close(&run);
    bench.until(8000);
    assert_eq!(bench.dates(HOST), [(0, None)]);
    move_region(&mut bench, |parting| parting);
    bench.until(10_000);
    bench.begin(0, 0, HOST, 1000);
    bench.until(12_000);
    assert_eq!(bench.dates(HOST), [(0, Some(5000)), (10_000, None)]);
}

#[test]
fn a_flood_stays_one_attack_if_the_new_zones_collector_first_sees_it_late() {
    let without_runs: fn(_) -> _ = |parting| Parting { victims: Vec::new(), ..parting };
    for (carry, seen_ms) in [(without_runs, 10_000), (|parting| parting, 18_000)] {
        let mut bench = Bench::new();
        bench.begin(1, 0, HOST, 1000);
        bench.until(10_000);
        move_region(&mut bench, carry);
        bench.until(seen_ms);
        let run = bench.begin(0, 0, HOST, 1000);
        bench.until(22_000);
        bench.close(&run);
        bench.until(25_000);
        assert_eq!(bench.dates(HOST), [(0, Some(20_000))]);
    }
}

#[test]
fn a_region_that_returns_gets_no_attack_on_whole_links_that_a_victim_explained_elsewhere() {
    let (mut elsewhere, mut bench) = (Bench::new(), Bench::new());
    let host = elsewhere.begin(0, 0, HOST, 1000);
    elsewhere.until(32_000);
    elsewhere.close(&host);
    elsewhere.until(33_000);

    bench.cut_all(true);
    bench.until(20_000);
    let links = Run { routers: 8, ..bench.draft(JUDGE, 0, "", 1000) };
    bench.until(32_000);
    bench.close(&links);
    for record in elsewhere.verdicts {
        bench.ledger.state.apply(&Entry::Transferred(Transfer::Copied(Copied(record)).into()));
    }
    move_region(&mut bench, |parting| parting);
    bench.cut_all(false);
    bench.until(40_000);
    assert_eq!((bench.dates(""), bench.senders[JUDGE].outbox.runs().len()), (vec![], 0));
}
