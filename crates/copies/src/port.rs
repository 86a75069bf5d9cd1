//! The server's end: one UDP port for all its streams, and a task for each.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::sleep_until;

use crate::datagram::{Cipher, Key, MAX_DATAGRAM_BYTES, StreamId, stream_of};
use crate::need::{Need, Tcp};
use crate::outbox::{MAX_PIECES, Outbox};

/// What finds a stream's queue full is dropped, as the network might have dropped it.
const QUEUE_LEN: usize = MAX_PIECES;

pub struct Port {
    socket: UdpSocket,
    streams: Mutex<HashMap<StreamId, Stream>>,
}

struct Stream {
    cipher: Arc<Cipher>,
    reader: IpAddr,
    inputs: mpsc::Sender<Input>,
}

enum Input {
    Chunk { offset: u64, chunk: Bytes, copies: usize },
    Acknowledgement { from: SocketAddr, holds: u64 },
}

impl Port {
    /// It listens for as long as the runtime lasts.
    pub fn start(socket: UdpSocket) -> Arc<Self> {
        let port = Arc::new(Self { socket, streams: Mutex::default() });
        tokio::spawn(port.clone().listen());
        port
    }

    /// Copies go only to `reader`, which must have been proved by TCP's handshake. So nobody can aim them at another host.
    pub fn open(self: &Arc<Self>, reader: IpAddr) -> (Key, Copier) {
        let (key, (inputs, queue)) = (Key::random(), mpsc::channel(QUEUE_LEN));
        let cipher = Arc::new(Cipher::new(&key));
        let (port, need) = (self.clone(), Need::default());
        let copier = Copier { port, stream: cipher.stream, inputs: inputs.clone(), offset: 0, need };
        tokio::spawn(self.clone().keep_sending(cipher.clone(), queue));
        self.streams.lock().insert(cipher.stream, Stream { cipher, reader: reader.to_canonical(), inputs });
        (key, copier)
    }

    async fn listen(self: Arc<Self>) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            if let Ok((len, from)) = self.socket.recv_from(&mut buffer).await {
                self.on_datagram(&mut buffer[..len], from);
            }
        }
    }

    fn on_datagram(&self, datagram: &mut [u8], from: SocketAddr) {
        let streams = self.streams.lock();
        if let Some(stream) = stream_of(datagram).and_then(|id| streams.get(id))
            && stream.reader == from.ip().to_canonical()
            && let Some(holds) = stream.cipher.open_acknowledgement(datagram)
        {
            _ = stream.inputs.try_send(Input::Acknowledgement { from, holds });
        }
    }

    async fn keep_sending(self: Arc<Self>, cipher: Arc<Cipher>, mut queue: mpsc::Receiver<Input>) {
        let mut outbox = Outbox::default();
        loop {
            // One that cannot leave is one more that is lost.
            let due = outbox.poll(Instant::now(), |datagram, to| _ = self.socket.try_send_to(datagram, to));
            tokio::select! {
                input = queue.recv() => match input {
                    Some(Input::Chunk { offset, chunk, copies }) => {
                        outbox.on_chunk(Instant::now(), &cipher, offset, &chunk, copies);
                    }
                    Some(Input::Acknowledgement { from, holds }) => outbox.on_acknowledgement(Instant::now(), from, holds),
                    None => return,
                },
                () = sleep_until(due.unwrap_or_else(Instant::now).into()), if due.is_some() => {}
            }
        }
    }
}

/// Takes one stream's chunks as they go to TCP. Dropping it ends the copies.
pub struct Copier {
    port: Arc<Port>,
    stream: StreamId,
    inputs: mpsc::Sender<Input>,
    offset: u64,
    need: Need,
}

impl Copier {
    pub fn copy(&mut self, chunk: &Bytes, tcp: Tcp) {
        let copies = self.need.copies(tcp, chunk.len());
        if copies > 0 && !chunk.is_empty() {
            _ = self.inputs.try_send(Input::Chunk { offset: self.offset, chunk: chunk.clone(), copies });
        }
        self.offset += chunk.len() as u64;
    }
}

impl Drop for Copier {
    fn drop(&mut self) {
        self.port.streams.lock().remove(&self.stream);
    }
}
