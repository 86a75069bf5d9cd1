//! The two datagrams. Numbers are big-endian.
//!
//! ```text
//! piece:           stream (8) | offset of its first byte (8) | sealed: LZ4 block, 1 if it ends a chunk | tag (16)
//! acknowledgement: stream (8) | bytes held so far (8)        | tag (16)
//! ```
//!
//! The seal is ChaCha20-Poly1305, and its nonce the direction and the offset. A key serves one stream, which has one
//! piece at an offset, so no nonce is used for two texts. A new layout needs a new header name.

use std::fmt;

use bytes::Bytes;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

/// The most that crosses any path that carries IPv6.
pub const MAX_DATAGRAM_BYTES: usize = 1232;
const HEADER_BYTES: usize = 16;
const MAX_BLOCK_BYTES: usize = MAX_DATAGRAM_BYTES - HEADER_BYTES - 1 - 16;
/// So many bytes fit in a block even if they are compressed already.
const DENSE_BYTES: usize = MAX_BLOCK_BYTES - 16;
/// Before compression. The statuses of 64 regions fit.
const MAX_PIECE_BYTES: usize = 16 << 10;

/// Names one stream, and seals its datagrams. It travels in a header, inside TLS.
#[derive(Clone)]
pub struct Key([u8; 40]);

impl Key {
    pub(crate) fn random() -> Self {
        Self(rand::random())
    }

    pub fn parse(text: &[u8]) -> Option<Self> {
        hex::FromHex::from_hex(text).ok().map(Self)
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

pub type StreamId = [u8; 8];

pub fn stream_of(datagram: &[u8]) -> Option<&StreamId> {
    datagram.first_chunk()
}

#[derive(Clone, Copy)]
enum Kind {
    Piece,
    Acknowledgement,
}

/// Some of a stream's bytes.
#[derive(Debug, PartialEq)]
pub struct Stretch {
    pub offset: u64,
    pub bytes: Bytes,
    pub ends_chunk: bool,
}

impl Stretch {
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.bytes.len() as u64)
    }
}

pub struct Cipher {
    pub stream: StreamId,
    key: LessSafeKey,
}

impl Cipher {
    pub fn new(key: &Key) -> Self {
        let (&stream, secret) = key.0.split_first_chunk().expect("a key is longer");
        let key = UnboundKey::new(&CHACHA20_POLY1305, secret).expect("32 bytes are left");
        Self { stream, key: LessSafeKey::new(key) }
    }

    /// Hands over each datagram with the offset at which it ends. The events' JSON shrinks so well that most chunks
    /// make one.
    pub fn seal_chunk(&self, offset: u64, chunk: &[u8], mut take: impl FnMut(u64, Vec<u8>)) {
        let (mut offset, mut parts) = (offset, vec![chunk]);
        while let Some(part) = parts.pop() {
            let block = (part.len() <= MAX_PIECE_BYTES).then(|| lz4_flex::block::compress(part));
            let is_dense = block.as_ref().is_some_and(|block| block.len() >= part.len());
            if let Some(mut block) = block.filter(|block| block.len() <= MAX_BLOCK_BYTES) {
                block.push(parts.is_empty().into());
                take(offset + part.len() as u64, self.seal(Kind::Piece, offset, block));
                offset += part.len() as u64;
            } else {
                let (first, second) = part.split_at(if is_dense { DENSE_BYTES } else { part.len() / 2 });
                parts.extend([second, first]);
            }
        }
    }

    pub fn open_piece(&self, datagram: &mut [u8]) -> Option<Stretch> {
        let (offset, body) = self.open(Kind::Piece, datagram)?;
        let ((&last, block), mut bytes) = (body.split_last()?, [0; MAX_PIECE_BYTES]);
        let len = lz4_flex::block::decompress_into(block, &mut bytes).ok()?;
        Some(Stretch { offset, bytes: Bytes::copy_from_slice(&bytes[..len]), ends_chunk: last == 1 })
    }

    pub fn seal_acknowledgement(&self, held: u64) -> Vec<u8> {
        self.seal(Kind::Acknowledgement, held, Vec::new())
    }

    pub fn open_acknowledgement(&self, datagram: &mut [u8]) -> Option<u64> {
        Some(self.open(Kind::Acknowledgement, datagram)?.0)
    }

    fn seal(&self, kind: Kind, offset: u64, mut body: Vec<u8>) -> Vec<u8> {
        self.key.seal_in_place_append_tag(nonce(kind, offset), Aad::empty(), &mut body).expect("it is small");
        [&self.stream[..], &offset.to_be_bytes(), &body].concat()
    }

    fn open<'a>(&self, kind: Kind, datagram: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let (_, rest) = datagram.split_first_chunk_mut().filter(|(stream, _)| **stream == self.stream)?;
        let (offset, sealed) = rest.split_first_chunk_mut()?;
        let offset = u64::from_be_bytes(*offset);
        Some((offset, self.key.open_in_place(nonce(kind, offset), Aad::empty(), sealed).ok()?))
    }
}

fn nonce(kind: Kind, offset: u64) -> Nonce {
    let mut nonce = [kind as u8; NONCE_LEN];
    nonce[4..].copy_from_slice(&offset.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn pieces(cipher: &Cipher, bytes: &[u8]) -> Vec<(u64, Vec<u8>)> {
        let mut pieces = Vec::new();
        cipher.seal_chunk(7, bytes, |end, datagram| pieces.push((end, datagram)));
        pieces
    }

    proptest! {
        #[test]
        fn any_chunk_goes_in_pieces_that_fit_and_join_up(unit in vec(any::<u8>(), 1..3000), times in 1..30_usize) {
            let (key, bytes, mut joined) = (Key::random(), unit.repeat(times), Vec::new());
            let theirs = Cipher::new(&Key::parse(key.to_string().as_bytes()).unwrap());
            for (end, mut datagram) in pieces(&Cipher::new(&key), &bytes) {
                prop_assert!(datagram.len() <= MAX_DATAGRAM_BYTES);
                let piece = theirs.open_piece(&mut datagram).unwrap();
                prop_assert_eq!((piece.offset, piece.end()), (7 + joined.len() as u64, end));
                joined.extend(piece.bytes);
                prop_assert_eq!(piece.ends_chunk, joined.len() == bytes.len());
            }
            prop_assert_eq!(joined, bytes);
        }

        #[test]
        fn damage_junk_and_echoes_are_refused(at in 0..38_usize, flip in 1..=255_u8, junk in vec(any::<u8>(), 0..99)) {
            let [cipher, other] = [(); 2].map(|()| Cipher::new(&Key::random()));
            let [whole, foreign] = [&cipher, &other].map(|cipher| pieces(cipher, b"alarm").remove(0).1);
            let mut damaged = whole.clone();
            damaged[at] ^= flip;
            for bad in [damaged, whole[..at].to_vec(), junk, foreign] {
                prop_assert_eq!(cipher.open_piece(&mut bad.clone()), None);
                prop_assert_eq!(cipher.open_acknowledgement(&mut bad.clone()), None);
            }
            prop_assert_eq!(cipher.open_piece(&mut cipher.seal_acknowledgement(7)), None);
            prop_assert_eq!(cipher.open_acknowledgement(&mut whole.clone()), None);
        }
    }
}
