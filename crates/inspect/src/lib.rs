//! `floodwatch inspect`: counts a capture file with the code that reads live traffic.

mod capture;
pub mod cli;
mod datagrams;
mod exports;
mod summary;
mod tally;

use std::io::Read;

use anyhow::Context;
use floodwatch_flow::{TunnelEnds, headers};

use self::datagrams::Datagrams;
use self::exports::Exports;
pub use self::summary::{Destination, Summary};
use self::tally::Tally;

/// What a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    /// The traffic itself.
    Packets,
    Sflow,
    /// NetFlow or IPFIX.
    Flows,
}

/// For an export, counts the traffic that its records stand for.
pub fn inspect(file: impl Read + Send, contents: Contents, tunnels: &TunnelEnds) -> anyhow::Result<Summary> {
    let (mut tally, mut datagrams) = (Tally::default(), Datagrams::default());
    let mut exports = Exports::new(contents == Contents::Flows, tunnels);
    let mut frames = 0_u64;
    let read = capture::read(file, |frame| {
        frames += 1;
        if contents == Contents::Packets {
            let reading = headers::read(frame.link, frame.bytes, frame.length, 0, tunnels);
            tally.add(&reading.sample, 1, reading.length.into(), reading.is_readable);
        } else if let Some((sender, payload)) = datagrams.on_frame(&frame) {
            exports.on_datagram(sender, &payload, &mut tally);
        }
    });
    if frames == 0 {
        return read.map(|()| Summary::default());
    }
    read.with_context(|| format!("after frame {frames}"))?;
    if contents != Contents::Packets {
        tally.sums.ignored += datagrams.others();
        exports.finish(frames, &mut tally)?;
    }
    Ok(tally.summary())
}
