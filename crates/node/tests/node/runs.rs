//! The same tests, on nodes that fold runs.
#![expect(unused_imports, reason = "some helpers serve only the tests that are left out")]

mod attacks;
mod cells;
mod clocks;
mod cluster;
mod covered;
mod dates;
mod growth;
mod holds;
mod judge;
mod kept;
mod leases;
mod links;
mod messages;
mod nested;
mod orders;
mod revisions;
mod sizes;
mod streams;
mod time;
mod tracker;

const IS_FOLDING: bool = true;

macro_rules! unless_folding {
    ($($test:item)*) => {};
}

macro_rules! fixed_by_the_fold {
    ($(#[$attribute:meta])* fn $name:ident() $body:block) => {
        #[test]
        fn $name() $body
    };
}
use {fixed_by_the_fold, unless_folding};
