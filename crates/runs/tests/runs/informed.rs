//! Which of two owners is believed, for every way in which honest routers and a liar can be heard.

use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Hearing, Period, Run, RunState, Weights, Witness};
use rayon::prelude::*;

use crate::bench::Bench;
use crate::parts::{date, size};

const HOST: &str = "10.0.0.7/32";
const WELL: u64 = 1024;
const BADLY: u64 = 16 * WELL;

/// The router at each place has that weight. One that is not heard is no witness.
fn heard(run: Run, each: &[Option<u64>]) -> Run {
    let heard = (0..).zip(each).filter_map(|(router, weight)| Some((VantageId(router), (*weight)?)));
    let (witnesses, weights): (Vec<_>, _) = heard
        .map(|(vantage, it)| (Witness { vantage, ..run.witnesses[0] }, Weights { lately: it, at_peak: it }))
        .unzip();
    Run { routers: witnesses.len() as u32, witnesses, hearing: Hearing { weights, ..run.hearing }, ..run }
}

/// It needs 15 s of calm.
fn begin_poorly(bench: &mut Bench, each: &[Option<u64>]) -> Run {
    let run = Run { end_delay_ms: 15_000, ..bench.draft(1, 0, HOST, 1000) };
    bench.put(heard(run, each))
}

fn begin_well(bench: &mut Bench) -> Run {
    let run = bench.draft(0, 0, HOST, 1000);
    let mut run = heard(run, &[Some(WELL); 3]);
    run.hearing.listened_ms = bench.now_ms as u16;
    bench.put(run)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Baseline {
    BeforeTheOnset,
    /// It may have learned the flood.
    AfterTheOnset,
    None,
}

/// One owner hears calm while its twin still sees the flood. Says whether that ends the attack.
fn is_believed(calm: &[Option<u64>], flooded: &[Option<u64>], baseline: Baseline) -> bool {
    let mut bench = Bench::new();
    begin_poorly(&mut bench, flooded);
    bench.until(if baseline == Baseline::AfterTheOnset { 3000 } else { 100 });
    let run = bench.draft(0, 0, HOST, 1000);
    let run = Run { baseline: run.baseline.filter(|_| baseline != Baseline::None), ..run };
    let run = bench.put(heard(run, calm));
    bench.until(6000);
    bench.close(&run);
    bench.until(6200);
    bench.dates(HOST)[0].1.is_some()
}

/// The first router lies, and may send each owner what it likes. The fold cannot know which one that is.
#[test]
fn no_liar_cold_twin_or_half_deaf_owner_ends_an_attack() {
    let ways = [None, Some(WELL), Some(WELL * 3 / 2), Some(BADLY)];
    (0..ways.len().pow(8)).into_par_iter().for_each(|code| {
        let each = Vec::from_iter((0..8).map(|place| ways[code / ways.len().pow(7 - place) % ways.len()]));
        let [calm, flooded] = [0, 1].map(|owner| Vec::from_iter(each.iter().copied().skip(owner).step_by(2)));
        if [&calm, &flooded].iter().any(|heard| heard.iter().flatten().count() < 2) {
            return;
        }
        let entrances = (1..4).filter(|&router| flooded[router].is_some());
        let (better, others): (Vec<_>, Vec<_>) = entrances
            .partition(|&router| flooded[router] == Some(BADLY) && calm[router].is_some_and(|it| it < BADLY));
        let misses_one = calm.iter().zip(&flooded).any(|(calm, flooded)| calm.is_none() && flooded.is_some());
        if is_believed(&calm, &flooded, Baseline::BeforeTheOnset) {
            assert!(!misses_one, "the flood may go on where it is not heard: {calm:?} {flooded:?}");
            assert!(!better.is_empty() && others.len() <= 1, "a liar ended it: {calm:?} {flooded:?}");
            for baseline in [Baseline::AfterTheOnset, Baseline::None] {
                assert!(!is_believed(&calm, &flooded, baseline), "{baseline:?}: {calm:?} {flooded:?}");
            }
        } else {
            let is_doubtful = better.len() < 2 || !others.is_empty() || misses_one;
            assert!(is_doubtful, "a liar held it: {calm:?} {flooded:?}");
        }
    });
}

#[test]
fn an_owner_that_hears_fewer_of_a_floods_many_routers_does_not_end_it() {
    for (routers, is_ended) in [(50, false), (100, true)] {
        let mut bench = Bench::new();
        let poor = Run { end_delay_ms: 15_000, ..bench.draft(1, 0, HOST, 1000) };
        bench.put(Run { routers: 100, ..heard(poor, &[Some(BADLY); 3]) });
        let run = heard(bench.draft(0, 0, HOST, 1000), &[Some(WELL); 3]);
        let run = bench.put(Run { routers, ..run });
        bench.until(6000);
        bench.close(&run);
        bench.until(6200);
        assert_eq!(bench.dates(HOST)[0].1.is_some(), is_ended, "{routers} routers");
    }
}

#[test]
fn a_poorly_informed_owner_joins_no_pulses_and_delays_no_clear() {
    for is_outage in [false, true] {
        let mut bench = Bench::new();
        bench.tick();
        bench.cut_all(is_outage);
        let poor = begin_poorly(&mut bench, &[Some(BADLY); 3]);
        for from_ms in [50, 10_000, 20_000, 30_000] {
            bench.until(from_ms);
            let run = begin_well(&mut bench);
            bench.until(from_ms + 5000);
            bench.close(&run);
            bench.until(from_ms + 6000);
            assert!(bench.ledger.reads_clear());
        }
        bench.cut_all(false);
        bench.until(47_000);
        let calm = Period { from: date(33_000), until: date(47_000) };
        let state = RunState::Closed { calm };
        bench.put(Run { last_seen_at: calm.from, state, ..poor });
        bench.until(50_000);
        assert_eq!(bench.dates(HOST), [50, 10_000, 20_000, 30_000].map(|from| (from, Some(from + 3000))));
    }
}

#[test]
fn a_flood_that_only_the_poorer_owner_sees_afterwards_is_recorded() {
    let mut bench = Bench::new();
    begin_poorly(&mut bench, &[Some(BADLY); 3]);
    let run = begin_well(&mut bench);
    bench.until(5000);
    bench.close(&run);
    bench.until(60_000);
    assert_eq!(bench.dates(HOST), [(0, Some(3000)), (5000, None)]);
}

/// The poorer owner's run spans both pulses. It tells of them at once, or only after both have been recorded.
#[test]
fn a_gap_between_pulses_stands_only_if_the_better_owner_listened_to_it() {
    for (listened_ms, is_late) in [(0, false), (0, true), (14_000, false), (14_000, true)] {
        let mut bench = Bench::new();
        bench.tick();
        bench.senders[1].is_cut_off = is_late;
        let poor = begin_poorly(&mut bench, &[Some(BADLY); 3]);
        for (from_ms, listened_ms) in [(50, 0), (14_000, listened_ms)] {
            bench.until(from_ms);
            let mut run = heard(bench.draft(0, 0, HOST, 1000), &[Some(WELL); 3]);
            run.hearing.listened_ms = listened_ms;
            let run = bench.put(run);
            bench.until(from_ms + 5000);
            bench.close(&run);
        }
        bench.until(32_000);
        bench.cut_all(false);
        let calm = Period { from: date(17_000), until: date(32_000) };
        bench.put(Run { last_seen_at: calm.from, state: RunState::Closed { calm }, ..poor });
        bench.until(36_000);
        let is_covered = |&(from, until): &(i64, Option<i64>)| from <= 6000 && until >= Some(14_000);
        let dates = bench.dates(HOST);
        assert_eq!(dates.iter().any(is_covered), listened_ms == 0, "{is_late}: {dates:?}");
        assert_eq!(dates.len(), if listened_ms == 0 { 3 } else { 2 }, "{is_late}: {dates:?}");
    }
}

#[test]
fn the_sizes_of_the_better_informed_owner_win_for_as_long_as_it_hears() {
    let mut bench = Bench::new();
    let sound = begin_well(&mut bench);
    let mut stalled = begin_poorly(&mut bench, &[Some(WELL); 3]);
    bench.until(5000);
    // It has since recovered, but its peak is from the time in which it lost exports.
    stalled.sizes.record(date(3000), size(3000));
    stalled.sizes.record(date(4000), size(1000));
    stalled.hearing.weights.iter_mut().for_each(|weights| weights.at_peak = 3 * WELL);
    bench.put(stalled.clone());
    bench.until(20_000);
    bench.senders[0].is_cut_off = true;
    bench.until(40_000);
    assert_eq!(bench.ledger.attacks[0].peak_pps, sound.sizes.peak().sure.pps);
    stalled.sizes.record(date(39_000), size(5000));
    bench.put(Run { last_seen_at: date(40_000), ..stalled });
    bench.until(45_000);
    assert_eq!(bench.ledger.attacks[0].peak_pps, 5000);
}

#[test]
fn an_owner_that_wakes_as_the_servers_return_raises_the_alarm_and_its_twin_gives_the_date() {
    let mut bench = Bench::new();
    bench.tick();
    bench.cut_all(true);
    let twin = begin_well(&mut bench);
    bench.until(8000);
    bench.senders[1].is_cut_off = false;
    let woken = bench.draft(1, 0, HOST, 1000);
    let woken = bench.put(heard(woken, &[Some(WELL); 3]));
    bench.until(8100);
    assert_eq!(bench.dates(HOST), [(8000, None)]);
    bench.cut_all(false);
    bench.until(14_000);
    [twin, woken].iter().for_each(|run| bench.close(run));
    bench.tick();
    assert_eq!(bench.dates(HOST), [(50, Some(12_000))]);
}
