//! The recorder's thread. Runs are folded here, so that no campaign holds up a vote or a lease.

use std::sync::{Arc, mpsc};
use std::{io, thread};

use floodwatch_node::{Recorder, Round};

use crate::ingest::Ingest;
use crate::input::Input;

/// The outcomes go to `inputs`. The node has one round out at a time, so their queue needs no bound.
pub fn start(
    mut recorder: Recorder,
    inputs: tokio::sync::mpsc::Sender<Input>,
    ingest: Arc<Ingest>,
) -> io::Result<mpsc::Sender<Round>> {
    let (sender, rounds) = mpsc::channel();
    let work = move || {
        for round in rounds {
            let mut outcome = recorder.run(round);
            let receipts = outcome.take_receipts();
            _ = inputs.blocking_send(Input::Outcome(outcome.into()));
            ingest.send_receipts(&receipts);
        }
    };
    thread::Builder::new().name("recorder".into()).spawn(work).map(|_| sender)
}
