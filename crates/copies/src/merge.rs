//! The reader's end: one stream of bytes, from TCP and from the copies.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use tokio::net::UdpSocket;

use crate::datagram::{Cipher, Key, MAX_DATAGRAM_BYTES, Stretch};
use crate::outbox::MAX_PIECES;

/// While no copies come. An acknowledgement also tells the server our port, and opens a firewall to them.
const ACKNOWLEDGE_EVERY: Duration = Duration::from_millis(400);

/// The bytes of `body`, each as soon as it or a copy has come. `server` is the address that `body` comes from.
/// It ends and fails with `body`.
pub async fn merged<E>(
    body: impl Stream<Item = Result<Bytes, E>> + Unpin,
    key: Key,
    server: SocketAddr,
) -> io::Result<impl Stream<Item = Result<Bytes, E>>> {
    let any: IpAddr =
        if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    // Not connected, since a server with several addresses may answer from another.
    let socket = UdpSocket::bind((any, 0)).await?;
    socket.writable().await?;
    let (cipher, joiner) = (Cipher::new(&key), Joiner::default());
    let merge =
        Merge { body, from_body: 0, socket, server, cipher, joiner, acknowledged: 0, due: Instant::now() };
    Ok(stream::unfold(merge, async |mut merge| Some((merge.next().await?, merge))))
}

struct Merge<B> {
    body: B,
    from_body: u64,
    socket: UdpSocket,
    server: SocketAddr,
    cipher: Cipher,
    joiner: Joiner,
    acknowledged: u64,
    /// When the next acknowledgement goes, if there is news by then.
    due: Instant,
}

impl<E, B: Stream<Item = Result<Bytes, E>> + Unpin> Merge<B> {
    async fn next(&mut self) -> Option<Result<Bytes, E>> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            let (bytes, given) = (self.joiner.pop(), self.joiner.given);
            if given > self.acknowledged && self.due <= Instant::now() {
                _ = self.socket.try_send_to(&self.cipher.seal_acknowledgement(given), self.server);
                (self.acknowledged, self.due) = (given, Instant::now() + ACKNOWLEDGE_EVERY);
            }
            if let Some(bytes) = bytes {
                return Some(Ok(bytes));
            }
            let stretch = tokio::select! {
                // So that no junk on the port can hold up TCP.
                biased;
                chunk = self.body.next() => match chunk? {
                    Ok(bytes) => {
                        let stretch = Stretch { offset: self.from_body, bytes, ends_chunk: true };
                        self.from_body = stretch.end();
                        stretch
                    }
                    failed => return Some(failed),
                },
                len = self.socket.recv(&mut buffer) => {
                    let Some(piece) = self.cipher.open_piece(&mut buffer[..len.unwrap_or(0)]) else { continue };
                    self.due = Instant::now();
                    piece
                }
            };
            self.joiner.push(stretch);
        }
    }
}

/// Puts overlapping stretches of one stream in order. Pop after each push.
#[derive(Default)]
struct Joiner {
    given: u64,
    waiting: BTreeMap<u64, Stretch>,
}

impl Joiner {
    /// TCP's stretches never lie beyond `given`, so they are never the ones to be dropped.
    fn push(&mut self, stretch: Stretch) {
        if stretch.end() > self.given {
            self.waiting.insert(stretch.offset, stretch);
        }
        if self.waiting.len() > MAX_PIECES {
            self.waiting.pop_last();
        }
    }

    /// Only whole chunks, since a reader must show unknown between a verdict and the status that goes with it.
    fn pop(&mut self) -> Option<Bytes> {
        let (mut joined, mut whole) = (Vec::new(), 0);
        for stretch in self.waiting.values() {
            let Some(known) = (self.given + joined.len() as u64).checked_sub(stretch.offset) else { break };
            joined.extend_from_slice(stretch.bytes.get(known as usize..).unwrap_or_default());
            if stretch.ends_chunk {
                whole = whole.max((stretch.end() - self.given) as usize);
            }
        }
        joined.truncate(whole);
        self.given += whole as u64;
        self.waiting.retain(|_, stretch| stretch.end() > self.given);
        Some(joined.into()).filter(|_| whole > 0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn stretch(offset: usize, len: usize, ends_chunk: bool) -> Stretch {
        Stretch {
            offset: offset as u64,
            bytes: (offset..offset + len).map(|k| (k % 251) as u8).collect(),
            ends_chunk,
        }
    }

    #[test]
    fn a_chunk_waits_for_all_its_pieces_and_for_the_chunks_before_it() {
        let mut joiner = Joiner::default();
        let given = [(0, false), (30, true), (20, true), (10, false)].map(|(offset, ends_chunk)| {
            joiner.push(stretch(offset, 10, ends_chunk));
            joiner.pop()
        });
        assert_eq!(given, [None, None, None, Some(stretch(0, 40, true).bytes)]);
    }

    proptest! {
        #[test]
        fn whatever_copies_come_the_bytes_are_those_of_tcp_and_never_later(
            steps in vec((0..5_u8, 0..2000_usize, 0..60_usize), 0..400),
        ) {
            let (mut joiner, mut from_tcp, mut given) = (Joiner::default(), 0, Vec::new());
            for (way, offset, len) in steps {
                joiner.push(stretch(if way == 0 { from_tcp } else { offset }, len, way < 3));
                from_tcp += if way == 0 { len } else { 0 };
                given.extend(joiner.pop().unwrap_or_default());
                prop_assert!(given.len() >= from_tcp && joiner.waiting.len() <= MAX_PIECES);
            }
            prop_assert_eq!(stretch(0, given.len(), true).bytes, given);
        }
    }
}
