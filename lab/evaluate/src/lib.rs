//! Measures the detector in virtual time: the real reporters and judges, joined in memory.
//!
//! Nearly every trial is an ordinary scenario file, so a miss can be saved and played again.

mod case;
pub mod cli;
mod ledger;
mod plot;
mod review;
mod rig;
mod rivals;
mod studies;
mod table;
mod trace;
