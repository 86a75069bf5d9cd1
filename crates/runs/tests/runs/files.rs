//! What an outbox's file keeps.

use floodwatch_model::run::{Marks, OwnerClock, Period, Receipt, Run, RunState};
use floodwatch_model::time::Now;
use floodwatch_runs::Outbox;

use crate::bench::Bench;
use crate::parts::{collector, date, mono};

fn restarted(boot: u64, file: &[u8]) -> Outbox {
    let clock = OwnerClock::new(Now { wall: date(0), mono: mono(0) });
    Outbox::restore(collector(0, boot), clock, mono(0), file).unwrap()
}

fn with_closed_runs(count: usize) -> Outbox {
    let (mut bench, mut outbox) = (Bench::new(), restarted(1, &[]));
    for host in 0..count {
        let run = bench.draft(0, 0, &format!("10.0.0.{host}/32"), 1000);
        let calm = Period { from: date(0), until: date(2000) };
        outbox.put(mono(0), Run { state: RunState::Closed { calm }, ..run });
    }
    outbox
}

#[test]
fn a_flipped_bit_costs_one_run_at_most() {
    let whole = with_closed_runs(8).whole_file(mono(0));
    for place in 4..whole.len() {
        let mut file = whole.clone();
        file[place] ^= 4;
        assert!(restarted(2, &file).runs().len() >= 7, "byte {place}");
    }
}

#[test]
fn a_restored_ledger_is_told_of_the_ends_from_before_a_restart() {
    let receipt = |boot, ledger, new| {
        let marks = Marks { new, ..Marks::default() };
        Receipt { to: collector(0, boot), ledger, folds: 1, marks, time: None, wants_heartbeats: false }
    };
    let mut outbox = with_closed_runs(1);
    let mut appended = outbox.whole_file(mono(0));
    outbox.poll(mono(0));
    outbox.on_receipt(mono(0), receipt(1, 1, 1));
    appended.extend(outbox.next_frame(mono(0)));
    for file in [appended, outbox.whole_file(mono(0))] {
        let runs_for = |ledger| {
            let mut outbox = restarted(2, &file);
            outbox.on_receipt(mono(0), receipt(2, ledger, 0));
            outbox.runs().count()
        };
        assert_eq!([1, 2].map(runs_for), [0, 1]);
    }
}

#[test]
fn a_file_of_format_3_gives_its_runs_and_its_watched_time() {
    let mut outbox = restarted(2, include_bytes!("../fixtures/v3.runs"));
    let gist = |run: &Run| (run.id, run.victim, run.state, run.sizes.peak());
    assert!(outbox.runs().map(gist).eq(with_closed_runs(2).runs().map(gist)));
    let batches = outbox.poll(mono(0));
    let watched = batches.iter().flat_map(|batch| &batch.heartbeat.watched).map(|it| (it.cell.0, it.period));
    assert_eq!(Vec::from_iter(watched), [([7; 8], Period { from: date(1000), until: date(9000) })]);
}
