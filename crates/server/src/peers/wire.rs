//! One connection between two servers.
//!
//! A frame is a big-endian 32-bit length and that many bytes. The first frame each way is a `Hello`.
//! After it, the server that dialled sends messages in postcard, and both send empty frames when idle.
//! Or it sends one errand, and gets one answer.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use floodwatch_model::names::ServerName;
use floodwatch_node::Message;
use futures_util::{SinkExt, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use super::hello::Hello;
use crate::backlog::Waiting;
use crate::input::Input;
use crate::tls::Stream;

const HEARTBEAT: Duration = Duration::from_millis(300);
/// After this much silence, a new connection is quicker than TCP's own backoff.
pub const SILENCE: Duration = Duration::from_secs(1);
/// Heartbeats may still come while what this server sends is stuck, and TCP would back off for minutes.
pub const STUCK: Duration = Duration::from_secs(5);
const MAX_HELLO_BYTES: usize = 32 << 10;
/// A checkpoint, or a revision with its prefixes.
pub const MAX_FRAME_BYTES: usize = 128 << 20;
const ERRAND_TIME: Duration = Duration::from_secs(30);

pub struct Wire(Framed<Stream, LengthDelimitedCodec>);

/// All connections beat together, so that the thread wakes once for them.
fn next_beat() -> Instant {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    *FIRST + HEARTBEAT * (FIRST.elapsed().div_duration_f64(HEARTBEAT) as u32 + 1)
}

/// Bounds one step that waits for a peer.
pub async fn promptly<T, E: Into<anyhow::Error>>(step: impl Future<Output = Result<T, E>>) -> Result<T> {
    timeout(SILENCE, step).await.ok().context("it does not answer")?.map_err(Into::into)
}

impl Wire {
    /// Exchanges greetings. Each end sends its own before it judges, so both can log a conflict.
    pub async fn greet(stream: Stream, ours: &Hello) -> Result<(Self, Hello)> {
        let mut framed = LengthDelimitedCodec::builder().max_frame_length(MAX_HELLO_BYTES).new_framed(stream);
        promptly(framed.send(Bytes::from(serde_json::to_vec(ours)?))).await?;
        let frame = promptly(async { framed.next().await.context("it closed the connection") }).await?;
        const STRANGER: &str = "it sent no greeting: is it a server's peer port, with the same use of TLS?";
        let theirs = serde_json::from_slice(&frame.context(STRANGER)?).context(STRANGER)?;
        framed.codec_mut().set_max_frame_length(MAX_FRAME_BYTES);
        Ok((Self(framed), theirs))
    }

    pub async fn ask<A: DeserializeOwned>(mut self, question: &impl Serialize) -> Result<A> {
        let ask = async {
            self.put(question).await?;
            self.take().await
        };
        timeout(ERRAND_TIME, ask).await.ok().context("it does not answer")?
    }

    /// `answer` may block.
    pub async fn answer<Q: DeserializeOwned + Send + 'static, A: Serialize + Send + 'static>(
        mut self,
        answer: impl FnOnce(Q) -> A + Send + 'static,
    ) -> Result<()> {
        let serve = async {
            let question = self.take().await?;
            let answer = spawn_blocking(move || answer(question)).await?;
            self.put(&answer).await
        };
        timeout(ERRAND_TIME, serve).await.ok().context("its errand took too long")?
    }

    fn put<T: Serialize>(&mut self, value: &T) -> impl Future<Output = Result<()>> + use<'_, T> {
        let frame = postcard::to_stdvec(value);
        async { Ok(self.0.send(Bytes::from(frame?)).await?) }
    }

    async fn take<T: DeserializeOwned>(&mut self) -> Result<T> {
        let frame = self.0.next().await.context("it closed the connection")??;
        postcard::from_bytes(&frame).context("it sent a malformed message")
    }

    /// Sends the queue's messages until the connection fails. Greetings cross, so only the peer's first heartbeat
    /// shows that it has taken ours in. That calls `on_greeted`.
    pub async fn send_all(
        self,
        queue: &mut mpsc::Receiver<Message>,
        on_greeted: impl FnOnce(),
    ) -> Result<()> {
        let (mut sink, mut frames) = self.0.split();
        let send = async {
            loop {
                let mut next = timeout_at(next_beat(), queue.recv()).await.ok().flatten();
                if next.is_none() {
                    sink.feed(Bytes::new()).await?;
                }
                while let Some(message) = next {
                    sink.feed(postcard::to_stdvec(&message)?.into()).await?;
                    next = queue.try_recv().ok();
                }
                sink.flush().await?;
            }
        };
        let listen = async {
            let mut on_greeted = Some(on_greeted);
            loop {
                promptly(async { frames.next().await.context("it closed the connection") }).await??;
                on_greeted.take().into_iter().for_each(|call| call());
            }
        };
        tokio::select! { failed = send => failed, failed = listen => failed }
    }

    /// Hands on each message until the connection ends. While `inputs` is full, TCP holds the sender back.
    /// Findings each take one of `turns`.
    pub async fn receive_all(
        self,
        from: &ServerName,
        inputs: &mpsc::Sender<Input>,
        turns: &Arc<Semaphore>,
    ) -> Result<()> {
        let (mut sink, mut frames) = self.0.split();
        let beat = async {
            loop {
                // A broken connection shows on the receiving side, after the messages that did arrive.
                _ = sink.send(Bytes::new()).await;
                sleep_until(next_beat()).await;
            }
        };
        let receive = async {
            let mut waiting = Waiting::default();
            let hand_on = async |frame: BytesMut, turn| {
                let message = postcard::from_bytes(&frame).context("it sent a malformed message")?;
                _ = inputs.send(Input::Message(from.clone(), message, turn)).await;
                anyhow::Ok(())
            };
            // It outlives each frame, or a busy peer would keep losing its place in the line.
            let mut turn = std::pin::pin!(turns.clone().acquire_owned());
            loop {
                tokio::select! {
                    biased;
                    // The dialler decides when to give up. This only frees the place of one that has vanished.
                    frame = timeout(10 * SILENCE, frames.next()) => {
                        let Ok(Some(Ok(frame))) = frame else { break };
                        if let Some(frame) = waiting.offer(frame).filter(|frame| !frame.is_empty()) {
                            hand_on(frame, None).await?;
                        }
                    }
                    granted = &mut turn, if !waiting.is_empty() => {
                        turn.set(turns.clone().acquire_owned());
                        hand_on(waiting.pop().expect("one waits"), granted.ok()).await?;
                    }
                }
            }
            while let Some(frame) = waiting.pop() {
                hand_on(frame, None).await?;
            }
            Ok(())
        };
        tokio::select! { ended = receive => ended, never = beat => never }
    }
}
