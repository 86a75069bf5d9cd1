//! The reader's end: one stream of bytes, from TCP and from the copies.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use tokio::net::UdpSocket;

use crate::datagram::{Cipher, Key, MAX_DATAGRAM_BYTES};
use crate::outbox::MAX_PIECES;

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
    let merge =
        Merge { body, from_body: 0, socket, server, cipher: Cipher::new(&key), joiner: Joiner::default() };
    Ok(stream::unfold(merge, async |mut merge| Some((merge.next().await?, merge))))
}

struct Merge<B> {
    body: B,
    from_body: u64,
    socket: UdpSocket,
    server: SocketAddr,
    cipher: Cipher,
    joiner: Joiner,
}

impl<E, B: Stream<Item = Result<Bytes, E>> + Unpin> Merge<B> {
    async fn next(&mut self) -> Option<Result<Bytes, E>> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            if let Some(bytes) = self.joiner.pop() {
                // It also tells the server our port, and opens a firewall to the copies.
                _ = self
                    .socket
                    .try_send_to(&self.cipher.seal_acknowledgement(self.joiner.given), self.server);
                return Some(Ok(bytes));
            }
            let (offset, bytes) = tokio::select! {
                // So that no junk on the port can hold up TCP.
                biased;
                chunk = self.body.next() => match chunk? {
                    Ok(chunk) => {
                        self.from_body += chunk.len() as u64;
                        (self.from_body - chunk.len() as u64, chunk)
                    }
                    failed => return Some(failed),
                },
                len = self.socket.recv(&mut buffer) => {
                    let Some(piece) = self.cipher.open_piece(&mut buffer[..len.unwrap_or(0)]) else { continue };
                    piece
                }
            };
            self.joiner.push(offset, bytes);
        }
    }
}

/// Puts overlapping stretches of one stream in order. Pop all that it has after each push.
#[derive(Default)]
struct Joiner {
    given: u64,
    waiting: BTreeMap<u64, Bytes>,
}

impl Joiner {
    /// TCP's stretches never lie beyond `given`, so they are never the ones to be dropped.
    fn push(&mut self, offset: u64, bytes: Bytes) {
        self.waiting.insert(offset, bytes);
        if self.waiting.len() > MAX_PIECES {
            self.waiting.pop_last();
        }
    }

    fn pop(&mut self) -> Option<Bytes> {
        loop {
            let (offset, bytes) =
                self.waiting.first_entry().filter(|it| *it.key() <= self.given)?.remove_entry();
            let known = self.given - offset;
            if known < bytes.len() as u64 {
                self.given = offset + bytes.len() as u64;
                return Some(bytes.slice(known as usize..));
            }
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn whatever_copies_come_the_bytes_are_those_of_tcp_and_never_later(
        steps in proptest::collection::vec((0..4_u8, 0..2000_usize, 0..60_usize), 0..400),
    ) {
        let whole = Bytes::from_iter((0..30_000_u32).map(|k| (k % 251) as u8));
        let (mut joiner, mut from_tcp, mut given) = (Joiner::default(), 0, Vec::new());
        for (way, offset, len) in steps {
            let offset = if way == 0 { from_tcp } else { offset };
            from_tcp += if way == 0 { len } else { 0 };
            joiner.push(offset as u64, whole.slice(offset..offset + len));
            let least = if offset <= given.len() { offset + len } else { 0 };
            given.extend(std::iter::from_fn(|| joiner.pop()).flatten());
            proptest::prop_assert!(given.len() >= from_tcp.max(least) && joiner.waiting.len() <= MAX_PIECES);
        }
        proptest::prop_assert_eq!(&given[..], &whole[..given.len()]);
    }
}
