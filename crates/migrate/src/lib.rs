//! Reads what earlier releases stored, and gives it in the terms of this one.
//!
//! | module | releases | what |
//! |---|---|---|
//! | [`ledger`] | to 0.3.0 | the ledger, its backups, and how the members agree on converting it |
//! | [`revision`] | 0.4.0, 0.5.0 | the configuration in force |
//! | [`kept`] | 0.4.0, 0.5.0 | the floods that a server held for the ledger |
//! | [`baselines`] | to 0.5.0 | the state of a collector or lone vantage |
//! | [`tapes`] | 0.7.0 | the samples that a sender held for its judges |
//! | [`controller`] | to 0.5.0 | a controller's state |
//!
//! The types here are frozen. A crate that finds an old file passes its bytes here, and knows nothing of their layout.
//! Slots are not here: they are hashed and never rewritten, so every kind of entry that a log has ever had is still
//! part of its present format.

pub mod baselines;
pub mod controller;
pub mod kept;
pub mod ledger;
pub mod revision;
pub mod tapes;
