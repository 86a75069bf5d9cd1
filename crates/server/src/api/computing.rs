//! Sorts and encodes long lists. That takes a few cores at most, and never a thread that carries the streams.

use std::sync::Arc;

use axum::body::Body;
use futures_util::stream::try_unfold;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::error::{Answer, Refusal};

#[derive(Clone)]
pub struct Computing(Arc<Semaphore>);

impl Computing {
    pub fn new(cores: usize) -> Self {
        Self(Semaphore::new(cores).into())
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Answer<T> {
        let turn = self.0.clone().acquire_owned().await.map_err(Refusal::unavailable)?;
        spawn_blocking(move || (work(), turn).0).await.map_err(Refusal::unavailable)
    }

    /// Each piece is made only when the client can take it, in turn with all other work.
    pub fn body_of(&self, pieces: impl Iterator<Item = Vec<u8>> + Send + 'static) -> Body {
        Body::from_stream(try_unfold((self.clone(), pieces), |(computing, mut pieces)| async move {
            let made = computing.run(move || pieces.next().map(|piece| (piece, pieces))).await;
            let made = made.map_err(|refusal| refusal.to_string())?;
            Ok::<_, String>(made.map(|(piece, pieces)| (piece, (computing, pieces))))
        }))
    }
}
