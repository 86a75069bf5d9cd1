//! Handshakes share the node's thread, so strangers must not start them at will, nor keep peers waiting.
//!
//! A stranger may still be a server: one behind address translation, or one that a newer revision adds.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_model::names::ServerName;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const MAX_STRANGERS: usize = 64;
/// Several times what a handshake costs.
const STRANGER_GAP: Duration = Duration::from_millis(2);

pub struct Doorman {
    expected: Mutex<BTreeMap<ServerName, Vec<IpAddr>>>,
    strangers: Semaphore,
    turn: Semaphore,
}

impl Default for Doorman {
    fn default() -> Self {
        Self { expected: Mutex::default(), strangers: Semaphore::new(MAX_STRANGERS), turn: Semaphore::new(1) }
    }
}

impl Doorman {
    pub fn expect(&self, peer: &ServerName, at: Vec<IpAddr>) {
        self.expected.lock().insert(peer.clone(), at);
    }

    /// Runs the handshake at once for a peer's address, and in its turn for any other.
    pub async fn admit<T>(&self, from: IpAddr, handshake: impl Future<Output = Result<T>>) -> Result<T> {
        if self.expected.lock().values().flatten().any(|&at| at == from.to_canonical()) {
            return handshake.await;
        }
        let _place = self.strangers.try_acquire().ok().context("too many strangers are connecting")?;
        let turn = self.turn.acquire().await?;
        tokio::time::sleep(STRANGER_GAP).await;
        drop(turn);
        handshake.await
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn strangers_that_never_finish_do_not_keep_a_peer_out() {
        let (doorman, [peer, stranger]) = (Doorman::default(), [1, 2].map(|host| [192, 0, 2, host].into()));
        doorman.expect(&"s1".parse().unwrap(), vec![peer]);
        let mut idlers: Vec<_> =
            (0..MAX_STRANGERS).map(|_| doorman.admit(stranger, pending::<Result<()>>()).boxed()).collect();
        assert!(idlers.iter_mut().all(|idler| idler.now_or_never().is_none()));
        assert!(doorman.admit(stranger, async { Ok(()) }).await.is_err());
        assert!(doorman.admit(peer, async { Ok(()) }).now_or_never().unwrap().is_ok());
        drop(idlers);
        assert!(doorman.admit(stranger, async { Ok(()) }).await.is_ok());
    }
}
