//! Nodes joined in memory, in virtual time.

mod attacks;
mod cluster;
mod covered;
mod dates;
mod folding;
mod holds;
mod judge;
mod kept;
mod leases;
mod links;
mod messages;
mod orders;
mod revisions;
mod sizes;
mod streams;
mod time;
mod tracker;

const IS_FOLDING: bool = false;

/// Tests of rules that the fold does not have. `journal/runs-and-one-fold.md` says what takes their place.
macro_rules! unless_folding {
    ($($test:item)*) => { $($test)* };
}

/// A test that fails here, and must pass on nodes that fold.
macro_rules! fixed_by_the_fold {
    ($test:item) => {
        $test
    };
}
use {fixed_by_the_fold, unless_folding};
