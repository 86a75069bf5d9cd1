//! The sizes now have a budget, and the runs for which they matter most get it.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use floodwatch_model::run::SizeNow;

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
