//! Tests of the rig itself, and of what every pipeline must do in it.

mod faults;
mod scorer;
mod traffic;
mod wiring;
