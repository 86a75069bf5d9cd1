//! Measures the detector in virtual time.

pub mod cli;
