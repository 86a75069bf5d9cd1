//! Shards that go at their own pace.

use std::cell::RefCell;
use std::net::Ipv4Addr;

use floodwatch_tracker::{Job, Prefix, Tracker};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cell::{Cell, Stream, gre, host};

/// They fill eight /16s, so each shard has some.
const VICTIMS: usize = 2000;
const LARGE: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 1);

thread_local! {
    static JOBS: RefCell<Vec<Job>> = const { RefCell::new(Vec::new()) };
}

/// Its shards' jobs are only put in [`JOBS`].
fn campaign() -> Cell {
    let hosts = Stream { hosts: VICTIMS as u32, ..gre(Ipv4Addr::new(10, 0, 0, 1), 2e6, 22.0..25.0) };
    let mut cell = Cell::of(8, Tracker::DEFAULT_MEMORY_BYTES, [hosts, gre(LARGE, 2e7, 23.0..25.0)]);
    cell.run(21.0).tracker.set_spread(Some(|job| JOBS.with_borrow_mut(|jobs| jobs.push(job))));
    cell
}

fn assert_all_named_once_and_ended(cell: &Cell) {
    let mut victims = Vec::from_iter(cell.runs().into_iter().filter(|it| it.1.end < 30.0).map(|it| it.0));
    victims.sort_unstable();
    victims.dedup();
    assert_eq!([cell.runs().len(), victims.len()], [VICTIMS + 1; 2]);
    assert!(victims.into_iter().all(Prefix::is_host));
}

#[test]
fn at_any_pace_each_victim_is_named_once_and_no_calm_goes_beyond_a_run_that_is_not_handed_on() {
    for seed in 0..2 {
        let (mut cell, mut rng, mut slices) = (campaign(), SmallRng::seed_from_u64(seed), 0);
        for step in 1051..1600 {
            cell.run(f64::from(step) * 0.02);
            let calm_s = cell.tracker.calm_until().map_or(0.0, |it| it.0.as_secs_f64());
            assert!(calm_s < 22.3 || cell.runs().len() >= VICTIMS, "calm until {calm_s} s");
            assert!(calm_s < 23.15 || cell.runs().iter().any(|it| it.0 == host(LARGE)));
            let goes_on = |job: &mut Job| {
                (0..rng.random_range(0..3) * 20).inspect(|_| slices += 1).all(|_| job().has_more)
                    && rng.random_ratio(19, 20)
            };
            JOBS.with_borrow_mut(|jobs| jobs.retain_mut(goes_on));
        }
        assert!(slices > 200, "the shards did only {slices} slices by themselves");
        assert!(cell.tracker.calm_until().is_some_and(|it| it.0.as_secs() >= 31));
        assert_all_named_once_and_ended(&cell);
        JOBS.take();
    }
}

#[test]
fn shards_that_get_no_core_are_worked_for() {
    let mut cell = campaign();
    cell.run(23.5);
    assert!(cell.runs().iter().any(|it| it.0 == host(LARGE)), "the large flood goes first");
    assert_eq!(JOBS.with_borrow(Vec::len), 3);
    cell.run(27.0).tracker.set_spread(None);
    JOBS.take();
    assert_all_named_once_and_ended(cell.run(32.0));
}

#[test]
fn a_shard_whose_reports_are_not_collected_stops() {
    let mut cell = campaign();
    let before = cell.run(22.1).runs().len();
    JOBS.take().into_iter().for_each(|mut job| while job().has_more {});
    let named = cell.run(22.11).runs().len() - before;
    assert!((100..VICTIMS / 4).contains(&named), "{named} runs at once");
}

/// Each job has a thread of its own, which works while the tracker takes its next step.
#[test]
fn on_real_threads_each_victim_is_named_once() {
    let mut cell = campaign();
    for step in 1051..1600 {
        std::thread::scope(|scope| {
            for mut job in JOBS.take() {
                scope.spawn(move || while job().has_more {});
            }
            cell.run(f64::from(step) * 0.02);
        });
    }
    assert_all_named_once_and_ended(&cell);
    JOBS.take();
}
