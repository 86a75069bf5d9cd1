//! Each checker can fail: a mistake made on purpose breaks the promise that it should.

use floodwatch_audit::Promise;
use floodwatch_ledger::Bug::{NoClockCheck, NoPurge, ShowBeforeSync, StartersVouch};
use floodwatch_node::Bug;
use floodwatch_sim::{Detector, Sabotage, is_outage, is_siege, run};
use rayon::prelude::*;

/// Far more than any of these needs. The search stops at the first seed that catches it.
const SEEDS: u64 = 5000;
/// Mistakes in recovery show more rarely.
const SIEGES: usize = 20_000;

fn is_caught_among(seeds: impl Iterator<Item = u64>, sabotage: Sabotage, promise: Promise) {
    let breaks = |seed, sabotage| {
        run(seed, Detector::Scripted, sabotage).breaches.iter().any(|breach| breach.promise == promise)
    };
    let seeds: Vec<_> = seeds.collect();
    let caught = seeds.into_par_iter().any(|seed| breaks(seed, Some(sabotage)) && !breaks(seed, None));
    assert!(caught, "no seed saw {sabotage:?} break \"{promise}\"");
}

fn is_caught(sabotage: Sabotage, promise: Promise) {
    is_caught_among(0..SEEDS, sabotage, promise);
}

#[test]
fn showing_before_syncing_loses_a_shown_verdict() {
    is_caught(Sabotage::Planted(Bug::Log(ShowBeforeSync)), Promise::Durable);
}

#[test]
fn shortcuts_in_recovery_leave_a_shown_verdict_on_too_few_disks() {
    for bug in [NoPurge, StartersVouch] {
        let sieges = (0..).filter(|&seed| is_siege(seed)).take(SIEGES);
        is_caught_among(sieges, Sabotage::Planted(Bug::Log(bug)), Promise::Durable);
    }
}

#[test]
fn a_lease_that_never_runs_out_shows_clear_without_data() {
    is_caught(Sabotage::Planted(Bug::EndlessLease), Promise::NoFalseClear);
}

#[test]
fn reads_that_ask_no_majority_go_back() {
    is_caught(Sabotage::LocalReads, Promise::ForwardOnly);
}

#[test]
fn a_kept_flood_that_is_dated_anew_raises_a_ghost() {
    is_caught(Sabotage::Ghosts, Promise::NoFalseAlarm);
}

#[test]
fn three_more_ticks_of_confirmation_miss_the_deadline() {
    is_caught(Sabotage::SlowFindings, Promise::Deadline);
}

#[test]
fn findings_thrown_away_in_an_outage_lose_an_alarm() {
    is_caught(Sabotage::Forgetful, Promise::Deadline);
}

#[test]
fn a_server_that_cannot_catch_up_never_heals() {
    is_caught(Sabotage::NoCatchUp, Promise::Progress);
}

#[test]
fn a_restored_machine_that_trusts_its_memory_loses_a_shown_verdict() {
    is_caught(Sabotage::Planted(Bug::Log(NoClockCheck)), Promise::Durable);
}

#[test]
fn a_judge_that_takes_silence_for_calm_ends_an_attack_in_mid_flood() {
    is_caught(Sabotage::SilenceIsCalm, Promise::NoFalseClear);
}

#[test]
fn floods_that_no_disk_keeps_are_lost_in_a_restart() {
    // A run is lost only if its collectors restart while no server hears them.
    let outages = (0..).filter(|&seed| is_outage(seed)).take(SEEDS as usize);
    is_caught_among(outages, Sabotage::NothingKept, Promise::Deadline);
}

#[test]
fn damage_that_is_not_repaired_never_heals() {
    is_caught(Sabotage::NoRepair, Promise::Progress);
}

#[test]
fn a_stream_resumed_without_its_cursor_skips_verdicts() {
    is_caught(Sabotage::LostCursor, Promise::ForwardOnly);
}

#[test]
fn an_end_on_one_owners_word_ends_an_attack_in_mid_flood() {
    is_caught(Sabotage::LoneEnd, Promise::NoFalseClear);
}
