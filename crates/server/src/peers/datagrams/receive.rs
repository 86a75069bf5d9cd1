//! Reads all peers' datagrams.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use floodwatch_model::names::ServerName;
use prometheus_client::metrics::counter::Counter;
use tokio::net::UdpSocket;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep;

use super::BEAT;
use super::seal::MAX_DATAGRAM_BYTES;
use crate::backlog::Waiting;
use crate::input::Input;

/// Reading rests for a beat after so many, so that junk cannot take the node's thread.
const FOREIGN_PER_BEAT: u64 = 32;

/// `open` names a datagram's sender, and gives the message that it completes. As on TCP, routine news
/// waits for one of `turns`, and the rest goes ahead of it.
pub async fn receive(
    socket: Arc<UdpSocket>,
    open: impl Fn(&[u8]) -> Option<(ServerName, Option<Vec<u8>>)>,
    inputs: mpsc::Sender<Input>,
    turns: Arc<Semaphore>,
    foreign: Counter,
) {
    let hand_on = async |from, frame: BytesMut, turn| match postcard::from_bytes(&frame) {
        Ok(message) => _ = inputs.send(Input::Message(from, message, turn)).await,
        Err(_) => _ = foreign.inc(),
    };
    // One byte more, so that a longer datagram is not cut to fit.
    let mut buffer = [0; MAX_DATAGRAM_BYTES + 1];
    let (mut waiting, mut line) = (BTreeMap::<ServerName, Waiting>::new(), VecDeque::new());
    let mut turn = std::pin::pin!(turns.clone().acquire_owned());
    loop {
        tokio::select! {
            biased;
            len = socket.recv(&mut buffer) => match open(len.map_or(&[][..], |len| &buffer[..len])) {
                Some((from, Some(frame))) => {
                    let news = waiting.entry(from.clone()).or_default();
                    let was_empty = news.is_empty();
                    match news.offer(Bytes::from(frame).into()) {
                        Some(frame) => hand_on(from, frame, None).await,
                        None => line.extend(was_empty.then_some(from)),
                    }
                }
                Some((_, None)) => {}
                None if foreign.inc().is_multiple_of(FOREIGN_PER_BEAT) => sleep(BEAT).await,
                None => {}
            },
            granted = &mut turn, if !line.is_empty() => {
                turn.set(turns.clone().acquire_owned());
                let from: ServerName = line.pop_front().expect("one waits");
                let news = waiting.get_mut(&from).expect("it was put in line");
                let frame = news.pop().expect("it was put in line");
                line.extend((!news.is_empty()).then(|| from.clone()));
                hand_on(from, frame, granted.ok()).await;
            }
        }
    }
}
