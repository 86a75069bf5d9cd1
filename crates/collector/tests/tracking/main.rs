//! A collector and a server's judges, joined in memory, in virtual time. What needs a real ledger is in `lab/rig`.

mod bench;
mod calm;
mod exports;
mod formats;
mod links;
mod pages;
mod quorum;
mod reading;
mod relay;
