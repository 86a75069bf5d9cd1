//! Answers that can be long. Each waits in memory until its client has taken it, so together they have a bound.

use std::sync::Arc;

use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::error::{Answer, Refusal};

const ROOM_BYTES: usize = 32 << 20;
/// So much fits a socket's buffer, and never waits here.
const FREE_BYTES: usize = 16 << 10;

pub struct Lists(Arc<Semaphore>);

struct Held {
    json: Vec<u8>,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

impl Default for Lists {
    fn default() -> Self {
        Self(Semaphore::new(ROOM_BYTES).into())
    }
}

impl Lists {
    pub fn answer(&self, list: &impl Serialize) -> Answer<Response> {
        let mut json = serde_json::to_vec(list).expect("the model's types are plain data");
        json.shrink_to_fit();
        let bytes = json.len().saturating_sub(FREE_BYTES).min(ROOM_BYTES);
        let room = self.0.clone().try_acquire_many_owned(bytes as u32).map_err(|_| {
            Refusal::unavailable("too many long answers wait for slow clients: ask for less, or ask another")
        })?;
        let body = Bytes::from_owner(Held { json, _room: room });
        Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
    }
}
