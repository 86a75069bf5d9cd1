//! Tests of the rig itself, and of what every pipeline must do in it.

mod carpets;
mod faults;
mod scorer;
mod tracker;
mod traffic;
mod wiring;
