//! The part of the check of histories that is short enough for every build. The example `sweep` does the rest.

use rayon::prelude::*;

use crate::histories::{
    MISTAKES, Script, check, check_replay, pairs_of_faults, single_faults, with_thinned_owners,
};
use crate::interleavings::{Bounds, explore};

fn assert_all_hold(scripts: impl ParallelIterator<Item = Script>) {
    if let Some(broken) = scripts.find_map_first(|script| check(&script).err()) {
        panic!("{broken}");
    }
}

#[test]
fn no_single_fault_breaks_a_promise() {
    assert_all_hold(single_faults(2100));
}

#[test]
fn no_pair_of_faults_breaks_a_promise() {
    assert_all_hold(pairs_of_faults(7700).filter(|script| script.seed % 61 == 1));
}

#[test]
fn no_random_history_breaks_a_promise() {
    assert_all_hold((0..2000).into_par_iter().map(|seed| Script::random(seed, 6)));
}

#[test]
fn no_history_with_thinned_owners_breaks_a_promise() {
    assert_all_hold((0..2000).into_par_iter().map(|seed| with_thinned_owners(Script::random(seed, 3))));
}

/// Each lost a part of a flood, or joined two, while a run did not say who had listened before it or when it was last seen.
#[test]
fn nor_do_the_histories_that_once_did() {
    let seeds = [100710, 101217, 101300, 101782, 104924, 106410, 109081, 115309, 117308, 118949];
    assert_all_hold(seeds.into_par_iter().map(|seed| with_thinned_owners(Script::random(seed, 3))));
    check(&Script::random(306451, 6)).unwrap();
}

#[test]
fn a_late_replay_delays_no_alarm_and_gives_the_record_of_a_prompt_one() {
    let checked =
        (0..2000).into_par_iter().map(|seed| check_replay(seed).unwrap_or_else(|it| panic!("{it}")));
    let equal = checked.filter(|&had_to_be_equal| had_to_be_equal).count();
    // Each lost the part of a run between its lull and an attack.
    [3056, 6229, 19338].into_iter().for_each(|seed| _ = check_replay(seed).unwrap());
    assert!(equal > 1000, "in all but {equal}, a victim's next flood forced an end");
}

#[test]
fn each_tempting_mistake_breaks_a_promise() {
    for mistake in MISTAKES {
        let is_caught = |script| check(&Script { mistake: Some(mistake), ..script }).is_err();
        let random = (0..5000).into_par_iter().map(|seed| Script::random(seed, 6));
        assert!(random.any(is_caught), "{mistake:?}");
    }
}

#[test]
fn no_short_order_of_events_breaks_a_promise() {
    for (recoveries, restarts, events) in [(0, 0, 9), (1, 0, 7), (0, 1, 7)] {
        explore(Bounds { recoveries, restarts, polls: 0 }, events).unwrap();
    }
}
