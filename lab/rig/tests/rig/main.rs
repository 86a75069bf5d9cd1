//! Tests of the rig itself, and of what the cluster must do in it.

mod carpets;
mod exports;
mod faults;
mod forwarding;
mod hearing;
mod links;
mod overload;
mod owners;
mod relay;
mod scenarios;
mod scorer;
mod shapes;
mod tapes;
mod tracker;
mod traffic;
mod wiring;
