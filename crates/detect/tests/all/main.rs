//! The reporter and the judge, each alone and then joined by notes. Whole fleets, with realistic
//! traffic and every kind of liar, are the evaluation's job.

mod baseline;
mod congestion;
mod evidence;
mod judge;
mod network;
mod repetition;
mod scoring;
mod support;
