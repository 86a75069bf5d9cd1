//! The two steps of an upgrade on which the members must agree. `floodwatch_migrate` reads the old files.

mod ledger;
mod revision;

pub use self::ledger::Upgrade;
pub use self::revision::is_dated;
