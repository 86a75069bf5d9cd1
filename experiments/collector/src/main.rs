//! What a sample costs a collector. journal/collector-speed.md has the results.
//!
//! It times the detector of 0.5.0, which has since been replaced. So it is outside the workspace: build it at 0112be3.

mod dump;
mod memory;
mod sockets;
mod structures;

// The tracker's own, so that the comparison is with what ships.
#[expect(dead_code)]
#[path = "../../../crates/victims/src/classes.rs"]
mod classes;
#[expect(dead_code)]
#[path = "../../../crates/victims/src/counters.rs"]
mod counters;
#[expect(dead_code)]
#[path = "../../../crates/victims/src/key.rs"]
mod key;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Time the collector's cells on a dump, with no sockets
    Memory(memory::Options),
    /// Play a dump to a port on loopback, in real time
    Send(sockets::Send),
    /// Receive as a collector does, and do nothing else
    Sink(sockets::Sink),
    /// Compare two structures for finding victims on a dump
    Structures(structures::Options),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Memory(options) => memory::run(options),
        Command::Send(options) => sockets::send(options),
        Command::Structures(options) => structures::run(options),
        Command::Sink(options) => sockets::sink(options),
    }
}
