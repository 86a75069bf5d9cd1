//! Checks the real outbox and fold on whole histories: every pair of faults on some fixed traffic, and many at random.

mod owner;
mod promises;
mod replays;
mod script;
mod world;

use rayon::prelude::*;

pub use self::owner::Tracker;
pub use self::promises::check;
pub use self::replays::check_replay;
use self::script::{Fault, Kind, faults, traffics};
pub use self::script::{Mistake, Script};

pub const MISTAKES: [Mistake; 6] = [
    Mistake::OneCloseEndsTheLeg,
    Mistake::BootIsACounter,
    Mistake::OneMarkOverRuns,
    Mistake::RunSpansDeafness,
    Mistake::StampsAreKept,
    Mistake::HostAddsToItsCarpet,
];

/// Each fault alone, beginning at times that are this far apart.
pub fn single_faults(every_ms: usize) -> impl ParallelIterator<Item = Script> {
    faults(every_ms).into_par_iter().flat_map_iter(|fault| {
        traffics().into_iter().map(move |floods| Script {
            floods,
            faults: vec![fault.clone()],
            ..Script::default()
        })
    })
}

pub fn pairs_of_faults(every_ms: usize) -> impl ParallelIterator<Item = Script> {
    let faults = faults(every_ms);
    let pairs = (0..faults.len())
        .into_par_iter()
        .flat_map(|first| (0..first).into_par_iter().map(move |second| [first, second]));
    pairs.flat_map_iter(move |pair| {
        let (faults, seed) = (pair.map(|place| faults[place].clone()), (pair[0] * pair[1]) as u64);
        traffics().into_iter().map(move |floods| Script {
            floods,
            faults: faults.to_vec(),
            seed,
            mistake: None,
        })
    })
}

/// One owner of each group is thinned throughout.
pub fn with_thinned_owners(mut script: Script) -> Script {
    let thinned = (0..3).map(|group| Kind::Thinned(2 * group + (script.seed >> group) as usize % 2));
    script.faults.extend(thinned.map(|kind| Fault { kind, during_ms: 0..script::TRAFFIC_MS + 10_000 }));
    script
}
