//! Tests of the rig itself, and of what every pipeline must do in it.

mod carpets;
mod exports;
mod faults;
mod forwarding;
mod scenarios;
mod scorer;
mod shapes;
mod tracker;
mod traffic;
mod wiring;
