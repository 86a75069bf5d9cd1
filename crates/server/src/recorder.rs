//! The recorder's thread. Runs are folded here, so that no campaign holds up a vote or a lease.

use std::sync::{Arc, mpsc};
use std::time::Instant;
use std::{io, thread};

use floodwatch_daemon::hops;
use floodwatch_node::{OpenAttacks, Outcome, Recorder, Round};
use tokio::sync::watch;

use crate::ingest::Ingest;

/// The node has one round out at a time, so neither queue ever holds more.
pub struct RecorderHandle {
    pub rounds: mpsc::Sender<Round>,
    pub outcomes: tokio::sync::mpsc::Receiver<Box<Outcome>>,
}

pub fn start(
    mut recorder: Recorder,
    open: watch::Sender<Option<OpenAttacks>>,
    ingest: Arc<Ingest>,
) -> io::Result<RecorderHandle> {
    let ((rounds, taken), (done, outcomes)) = (mpsc::channel(), tokio::sync::mpsc::channel(1));
    let work = move || {
        for round in taken {
            let began = Instant::now();
            let mut outcome = recorder.run(round);
            hops::stamp("folded", || [began.elapsed().as_micros()]);
            hops::stamp("offered", || outcome.offered_victims());
            let (receipts, attacks) = (outcome.take_receipts(), outcome.take_open_attacks());
            ingest.tell_owners(outcome.take_ledger_views());
            _ = done.blocking_send(outcome.into());
            ingest.send_receipts(&receipts);
            if attacks.is_some() {
                open.send_replace(attacks);
            }
        }
    };
    thread::Builder::new().name("recorder".into()).spawn(work).map(|_| RecorderHandle { rounds, outcomes })
}
