//! Tests of the rig itself, and of what the cluster must do in it.

mod carpets;
mod debts;
mod exports;
mod faults;
mod hearing;
mod links;
mod overload;
mod owners;
mod relay;
mod replays;
mod scenarios;
mod scorer;
mod shapes;
mod split;
mod stale;
mod tracker;
mod traffic;
mod unwatched;
mod wiring;
