//! The BGP speaker against real routers, each test in a network of its own. The test plays the controller.

mod bird;
mod lab;
mod others;
#[path = "../support/mod.rs"]
mod support;
