//! The signals that a daemon obeys.

use std::{io, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tokio::sync::mpsc;
use tracing::info;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// SIGTERM or SIGINT.
    Stop,
    /// SIGHUP: read the files again. If they are not valid, say so and carry on with the old.
    Reload,
}

/// Needs no runtime, and no signal mask. Each signal is logged as it arrives.
pub struct Signals(mpsc::Receiver<Signal>);

impl Signals {
    pub fn listen() -> io::Result<Self> {
        let mut numbers = signal_hook::iterator::Signals::new([SIGHUP, SIGINT, SIGTERM])?;
        let (sender, receiver) = mpsc::channel(4);
        let forward = move || {
            for number in numbers.forever() {
                let signal = if number == SIGHUP { Signal::Reload } else { Signal::Stop };
                info!("received {}", signal_hook::low_level::signal_name(number).unwrap_or("a signal"));
                if sender.blocking_send(signal).is_err() {
                    return;
                }
            }
        };
        thread::Builder::new().name("signals".into()).spawn(forward)?;
        Ok(Self(receiver))
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Signal {
        self.0.recv().await.unwrap_or(Signal::Stop)
    }

    /// For a thread outside any runtime.
    pub fn wait(&mut self) -> Signal {
        self.0.blocking_recv().unwrap_or(Signal::Stop)
    }

    /// Never waits.
    pub fn pending(&mut self) -> Option<Signal> {
        self.0.try_recv().ok()
    }
}
