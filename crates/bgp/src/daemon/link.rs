//! Keeps a TCP connection to one peer, and moves bytes between that and the peer's state.

use std::io::ErrorKind::WouldBlock;
use std::time::Duration;

use anyhow::Result;
use floodwatch_model::time::Mono;
use floodwatch_routes::PeerSettings;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tracing::warn;

use super::dial::dial;
use crate::peer::Peer;
use crate::wire::Closed;

const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Link {
    state: State,
    /// A peer that stays down for the same reason is logged once.
    logged_reason: String,
}

enum State {
    Dialing(BoxFuture<'static, Result<TcpStream>>),
    Dialed(Result<TcpStream>),
    Open { tcp: TcpStream, interest: Interest },
}

impl Link {
    pub fn new(settings: &PeerSettings) -> Self {
        Self { state: State::Dialing(dial(settings.clone()).boxed()), logged_reason: String::new() }
    }

    /// Waits until [`Self::serve`] has something to do. Safe to cancel.
    pub async fn ready(&mut self) {
        match &mut self.state {
            State::Dialing(dialing) => self.state = State::Dialed(dialing.await),
            State::Dialed(_) => {}
            // An error shows again in the next read.
            State::Open { tcp, interest } => _ = tcp.ready(*interest).await,
        }
    }

    /// Does a bounded amount of work and never waits, so that no peer holds up another.
    pub fn serve(self, now: Mono, peer: &mut Peer) -> Self {
        let (tcp, mut logged_reason) = match self.state {
            State::Dialing(_) => return self,
            State::Dialed(Err(error)) => {
                return Self::redial(peer, format!("{error:#}"), &self.logged_reason);
            }
            State::Dialed(Ok(tcp)) => {
                peer.on_connected(now);
                (tcp, self.logged_reason)
            }
            State::Open { tcp, .. } => (tcp, self.logged_reason),
        };
        if peer.is_established() {
            logged_reason.clear();
        }
        match exchange(now, &tcp, peer) {
            Ok(interest) => Self { state: State::Open { tcp, interest }, logged_reason },
            Err(Closed { reason, last_bytes, .. }) => {
                hang_up(tcp, last_bytes);
                Self::redial(peer, reason, &logged_reason)
            }
        }
    }

    fn redial(peer: &mut Peer, reason: String, logged_reason: &str) -> Self {
        let settings = peer.settings().clone();
        if reason != logged_reason {
            warn!("the session with {} is down: {reason}", settings.address);
        }
        peer.on_closed(reason.clone());
        let dialing = tokio::time::sleep(peer.redial_after()).then(|()| dial(settings));
        Self { state: State::Dialing(dialing.boxed()), logged_reason: reason }
    }

    pub fn close(self, closed: Closed) {
        if let State::Open { tcp, .. } = self.state {
            hang_up(tcp, closed.last_bytes);
        }
    }
}

/// Reads before it looks at the timers, so that a pause of this process is not blamed on the peer.
fn exchange(now: Mono, tcp: &TcpStream, peer: &mut Peer) -> Result<Interest, Closed> {
    let mut buffer = [0; 16 << 10];
    match tcp.try_read(&mut buffer) {
        Ok(0) => return Err(Closed::silently("the peer closed the connection")),
        Ok(length) => peer.on_bytes(now, &buffer[..length])?,
        Err(error) if error.kind() == WouldBlock => {}
        Err(error) => return Err(Closed::silently(error.to_string())),
    }
    peer.on_time(now)?;
    let output = peer.poll_output()?;
    if !output.is_empty() {
        match tcp.try_write(output) {
            Ok(length) => peer.on_written(now, length),
            Err(error) if error.kind() == WouldBlock => {}
            Err(error) => return Err(Closed::silently(error.to_string())),
        }
    }
    Ok(if peer.poll_output()?.is_empty() {
        Interest::READABLE
    } else {
        Interest::READABLE | Interest::WRITABLE
    })
}

/// Reads to the end, because closing with unread input resets the connection, and the peer could miss `last_bytes`.
fn hang_up(mut tcp: TcpStream, last_bytes: bytes::Bytes) {
    if !last_bytes.is_empty() {
        tokio::spawn(tokio::time::timeout(CLOSE_TIMEOUT, async move {
            tcp.write_all(&last_bytes).await?;
            tcp.shutdown().await?;
            tokio::io::copy(&mut tcp, &mut tokio::io::sink()).await
        }));
    }
}
