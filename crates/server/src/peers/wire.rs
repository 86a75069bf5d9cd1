//! One connection between two servers.
//!
//! A frame is a big-endian 32-bit length and that many bytes. The first frame each way is a `Hello`.
//! After it, the server that dialled sends messages in postcard, and both send empty frames when idle.
//! Or it sends one errand, and gets one answer.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::{Buf, Bytes, BytesMut};
use floodwatch_model::names::ServerName;
use futures_util::{SinkExt, StreamExt};
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_util::codec::Framed;
use tokio_util::io::InspectReader;

use super::frames::{Downloads, Frames, LARGE_BYTES};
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
/// A greeting is padded to this, so that a path which drops large packets shows at once, and not at a checkpoint.
const FULL_PACKET: usize = 1500;
/// A checkpoint, or a revision with its prefixes.
pub const MAX_FRAME_BYTES: usize = 128 << 20;
/// For the work of an errand. Its question and answer take as long as the link needs.
const ERRAND_TIME: Duration = Duration::from_secs(30);
/// The first byte of an errand and of its answer.
const PLAIN: u8 = 0;
const DEFLATED: u8 = 1;
const DEFLATE_LEVEL: u8 = 3;

pub struct Wire(Framed<Stream, Frames>, Progress);

/// Counts the bytes that have come.
#[derive(Clone, Default)]
struct Progress(Arc<AtomicUsize>);

impl Progress {
    /// Gives up once no byte has come for so long.
    async fn wait<T>(&self, patience: Duration, step: impl Future<Output = T>) -> Option<T> {
        let mut step = std::pin::pin!(step);
        loop {
            let before = self.0.load(Relaxed);
            let done = timeout(patience, &mut step).await.ok();
            if done.is_some() || self.0.load(Relaxed) == before {
                return done;
            }
        }
    }
}

/// All connections beat together, so that the thread wakes once for them.
fn next_beat() -> Instant {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    *FIRST + HEARTBEAT * (FIRST.elapsed().div_duration_f64(HEARTBEAT) as u32 + 1)
}

#[derive(Debug, thiserror::Error)]
#[error("it does not answer")]
pub struct Silence;

/// Bounds one step that waits for a peer.
pub async fn promptly<T, E: Into<anyhow::Error>>(step: impl Future<Output = Result<T, E>>) -> Result<T> {
    timeout(SILENCE, step).await.ok().context(Silence)?.map_err(Into::into)
}

impl Wire {
    /// Exchanges greetings. Each end sends its own before it judges, so both can log a conflict.
    pub async fn greet(stream: Stream, ours: &Hello, downloads: &Downloads) -> Result<(Self, Hello)> {
        let progress = Progress::default();
        let count = progress.0.clone();
        let stream: Stream =
            Box::new(InspectReader::new(stream, move |bytes| _ = count.fetch_add(bytes.len(), Relaxed)));
        let mut framed = Framed::new(stream, Frames::new(MAX_HELLO_BYTES, downloads.clone()));
        let mut greeting = serde_json::to_vec(ours)?;
        greeting.resize(greeting.len().max(FULL_PACKET), b' ');
        promptly(framed.send(Bytes::from(greeting))).await?;
        let frame = promptly(async { framed.next().await.context("it closed the connection") }).await?;
        const STRANGER: &str = "it sent no greeting: is it a server's peer port, with the same use of TLS?";
        let theirs = serde_json::from_slice(&frame.context(STRANGER)?).context(STRANGER)?;
        framed.codec_mut().codec.set_max_frame_length(MAX_FRAME_BYTES);
        Ok((Self(framed, progress), theirs))
    }

    pub async fn ask<A: DeserializeOwned>(mut self, question: &impl Serialize) -> Result<A> {
        self.put(question).await?;
        self.take().await
    }

    /// As `ask`, for a large answer that other peers could give too. It gives up its turn if the peer stalls.
    pub async fn ask_in_turn<A: DeserializeOwned>(
        self,
        question: &impl Serialize,
        turns: &Semaphore,
    ) -> Result<A> {
        let (turn, progress) = (turns.acquire().await?, self.1.clone());
        let mut answer = std::pin::pin!(self.ask(question));
        if let Some(answer) = progress.wait(SILENCE, &mut answer).await {
            return answer;
        }
        drop(turn);
        answer.await
    }

    /// `answer` may block.
    pub async fn answer<Q: DeserializeOwned + Send + 'static, A: Serialize + Send + 'static>(
        mut self,
        answer: impl FnOnce(Q) -> A + Send + 'static,
    ) -> Result<()> {
        let question = self.take().await?;
        let answer = timeout(ERRAND_TIME, spawn_blocking(move || answer(question))).await;
        self.put(&answer.ok().context("its errand took too long")??).await
    }

    fn put<T: Serialize>(&mut self, value: &T) -> impl Future<Output = Result<()>> + use<'_, T> {
        let plain = postcard::to_extend(value, vec![PLAIN]);
        async {
            let mut frame = plain?;
            if frame.len() >= LARGE_BYTES {
                frame = spawn_blocking(move || {
                    [vec![DEFLATED], compress_to_vec(&frame[1..], DEFLATE_LEVEL)].concat()
                })
                .await?;
            }
            Ok(self.0.send(Bytes::from(frame)).await?)
        }
    }

    async fn take<T: DeserializeOwned>(&mut self) -> Result<T> {
        let frame = self.1.wait(ERRAND_TIME, self.0.next()).await.context("it does not answer")?;
        let mut frame = frame.context("it closed the connection")??.freeze();
        let plain = match frame.try_get_u8()? {
            DEFLATED => {
                spawn_blocking(move || {
                    decompress_to_vec_with_limit(&frame, MAX_FRAME_BYTES).ok().map(Bytes::from)
                })
                .await?
            }
            _ => Some(frame),
        };
        plain.and_then(|plain| postcard::from_bytes(&plain).ok()).context("it sent a malformed message")
    }

    /// Sends the queue's messages until the connection fails. Greetings cross, so only the peer's first heartbeat
    /// shows that it has taken ours in. That calls `on_greeted`.
    pub async fn send_all(
        self,
        queue: &mut mpsc::Receiver<impl Serialize>,
        on_greeted: impl FnOnce(),
    ) -> Result<()> {
        let (mut sink, mut frames) = self.0.split();
        let send = async {
            loop {
                let mut next = timeout_at(next_beat(), queue.recv()).await.ok().flatten();
                if next.is_none() {
                    sink.feed(Bytes::new()).await?;
                }
                // While a large frame holds up the link, its repeats queue. Sent too, they would breed more.
                let mut overdue = 0_usize;
                while let Some(message) = next {
                    let frame = Bytes::from(postcard::to_stdvec(&message)?);
                    let is_overdue = overdue > 0;
                    overdue = overdue.saturating_sub(1);
                    if frame.len() < LARGE_BYTES {
                        sink.feed(frame).await?;
                    } else if !is_overdue {
                        let began = Instant::now();
                        sink.send(frame).await?;
                        overdue = if began.elapsed() > HEARTBEAT { queue.len() } else { 0 };
                    }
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
                    frame = self.1.wait(10 * SILENCE, frames.next()) => {
                        let Some(Some(Ok(frame))) = frame else { break };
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

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, duplex, split};
    use tokio::time::sleep;

    use super::*;

    /// From the first to the second, it carries 10 KB a second.
    async fn slow_link() -> (Wire, Wire) {
        let ((first, near), (far, second)) = (duplex(1000), duplex(1000));
        let ((mut from_first, mut to_first), (mut from_second, mut to_second)) = (split(near), split(far));
        tokio::spawn(async move { copy(&mut from_second, &mut to_first).await });
        tokio::spawn(async move {
            let mut bytes = [0; 1000];
            while let Ok(len @ 1..) = from_first.read(&mut bytes).await
                && to_second.write_all(&bytes[..len]).await.is_ok()
            {
                sleep(Duration::from_millis(100)).await;
            }
        });
        let hello = serde_json::from_slice(include_bytes!("../../tests/fixtures/hello-v3.json")).unwrap();
        let greet = async |end| Wire::greet(Box::new(end), &hello, &Downloads::default()).await;
        let ends = tokio::join!(greet(first), greet(second));
        (ends.0.unwrap().0, ends.1.unwrap().0)
    }

    #[tokio::test(start_paused = true)]
    async fn an_errand_may_take_as_long_as_its_link_needs() {
        let ((first, second), question) = (slow_link().await, vec![7_u8; 900_000]);
        let (answer, _) =
            tokio::join!(first.ask::<usize>(&question), second.answer(|bytes: Vec<u8>| bytes.len()));
        assert_eq!(answer.unwrap(), question.len());
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_ends_on_silence_and_not_on_a_long_frame() {
        let ((mut first, second), began) = (slow_link().await, Instant::now());
        let ((inputs, _inbox), turns) = (mpsc::channel(1), Arc::new(Semaphore::new(1)));
        let send = async {
            // The last byte never comes.
            first
                .0
                .get_mut()
                .write_all(&[&300_001_u32.to_be_bytes()[..], &[0; 300_000]].concat())
                .await
                .unwrap();
            std::future::pending().await
        };
        let from = "s0".parse().unwrap();
        tokio::select! { ended = second.receive_all(&from, &inputs, &turns) => ended.unwrap(), () = send => {} }
        assert!((39..60).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn repeats_that_queued_behind_a_large_frame_are_not_sent() {
        let ((first, second), (sender, mut queue)) = (slow_link().await, mpsc::channel(8));
        for len in [200_000, 200_000, 5, 200_000, 6] {
            sender.try_send(vec![0_u8; len]).unwrap();
        }
        let (mut sink, frames) = second.0.split();
        let beat = async {
            while sink.send(Bytes::new()).await.is_ok() {
                sleep(HEARTBEAT).await;
            }
        };
        let lens = frames.map(|frame| postcard::from_bytes::<Vec<u8>>(&frame.unwrap()).unwrap().len());
        tokio::select! {
            lens = lens.take(3).collect::<Vec<_>>() => assert_eq!(lens, [200_000, 5, 6]),
            failed = first.send_all(&mut queue, || ()) => panic!("{failed:?}"),
            () = beat => panic!("the link was closed"),
        }
    }
}
