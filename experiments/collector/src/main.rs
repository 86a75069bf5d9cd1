//! What a sample costs a collector. journal/collector-speed.md has the results.

mod dump;
mod memory;
mod sockets;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Time the collector's cells on a dump, with no sockets
    Memory(memory::Options),
    /// Play a dump to a port on loopback, in real time
    Send(sockets::Send),
    /// Receive as a collector does, and do nothing else
    Sink(sockets::Sink),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Memory(options) => memory::run(options),
        Command::Send(options) => sockets::send(options),
        Command::Sink(options) => sockets::sink(options),
    }
}
