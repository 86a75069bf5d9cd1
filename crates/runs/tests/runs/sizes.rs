//! The sizes now have a budget, and the runs for which they matter most get it.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use floodwatch_model::run::{Curve, Lane, Run, SizeNow, Weights};

use crate::bench::Bench;
use crate::parts::{mono, size};

/// The ledger has so many runs of 1,000 packets a second. Gives the pages of one second, and the places of their runs.
fn sent(runs: u32, pps_now: impl Fn(u64) -> u64) -> (usize, BTreeSet<u64>) {
    let mut bench = Bench::new();
    let victims = (0..runs).map(|host| format!("{}/32", Ipv4Addr::from_bits((10 << 24) + host)));
    let numbers = Vec::from_iter(victims.map(|victim| bench.begin(0, 0, &victim, 1000).id.number));
    bench.until(500);
    let outbox = &mut bench.senders[0].outbox;
    for &number in &numbers {
        outbox.put_size(mono(500), SizeNow::new(number, size(pps_now(number - numbers[0]))));
    }
    let mut pages = Vec::new();
    for at_ms in (500..1500).step_by(50) {
        pages.extend(std::iter::from_fn(|| outbox.next_sizes(mono(at_ms))));
        outbox.check_invariants();
    }
    (pages.len(), pages.iter().flatten().map(|size| size.number - numbers[0]).collect())
}

#[test]
fn ten_times_the_runs_take_no_more_pages_and_those_that_have_moved_most_are_among_them() {
    assert_eq!(sent(300, |_| 990).1.len(), 300);
    let pps_now = |place| if place % 25 == 3 { 700 } else { 990 };
    let (few, many) = (sent(800, pps_now), sent(8000, pps_now));
    assert_eq!(few.0, many.0);
    assert!((3..8000).step_by(25).all(|place| many.1.contains(&place)));
}

#[test]
fn every_size_that_has_halved_is_sent() {
    assert_eq!(sent(3000, |_| 450).1.len(), 3000);
}

#[test]
fn a_thin_floods_growth_gives_way_to_new_runs_for_five_seconds_and_a_large_ones_does_not() {
    // When the growth of a flood with samples of that weight is sent, while new runs wait until that time.
    let sent_at_ms = |weight: u64, waiting_until_ms: u64| {
        let mut bench = Bench::new();
        let mut run = bench.draft(0, 0, "10.0.0.1/32", 100_000);
        run.hearing.weights = vec![Weights { lately: weight, at_peak: weight }; 3];
        bench.put(run.clone());
        bench.until(500);
        bench.put(Run { sizes: Curve::flat(size(110_000)), ..run.clone() });
        (1..).find_map(|step| {
            let now_ms = bench.now_ms;
            for host in (0..100).filter(|_| now_ms < waiting_until_ms) {
                bench.begin(0, 0, &format!("10.1.{step}.{host}/32"), 1000);
            }
            let batches = bench.senders[0]
                .outbox
                .poll_at_most(mono(now_ms), if now_ms < waiting_until_ms { 4 } else { 999 });
            bench.senders[0].outbox.check_invariants();
            let mut changes = batches.iter().filter(|it| it.id.lane == Lane::Changes).flat_map(|it| &it.runs);
            let is_sent = changes.any(|it| it.id == run.id);
            batches.into_iter().for_each(|it| bench.inbox.add(mono(now_ms), bench.ledger.folds(), it));
            bench.now_ms += 50;
            let time = bench.time();
            bench.fold_and_answer(time);
            is_sent.then_some(now_ms)
        })
    };
    let times = [(100, 9000), (8192, 0), (8192, 9000)].map(|(weight, until_ms)| sent_at_ms(weight, until_ms));
    assert_eq!(times, [1000, 1000, 6000].map(Some));
}
