//! Real servers on loopback, tried through their ports as vantages, readers and operators use them.

mod attacks;
mod cluster;
mod crowds;
mod fleet;
mod http;
mod loss;
mod names;
mod orders;
mod output;
mod owners;
mod past;
mod reports;
mod security;
mod stream;
#[path = "../support/mod.rs"]
mod support;
mod unconfirmed;
