//! Messages as encrypted datagrams.
//!
//! ```text
//! key id (4) | message number (6) | piece (1) | pieces (1) | ChaCha20-Poly1305 of the piece | tag (16)
//! ```
//!
//! The header is the nonce, so it is authenticated too. It is never used for two different pieces, since a
//! key belongs to one dial of one peer, and its numbers only rise. A new layout needs a new field in
//! the greeting.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

/// A full queue that counts bytes has room for a small packet far more often than for a large one.
pub const PIECE_BYTES: usize = 160;
pub const MAX_DATAGRAM_BYTES: usize = 1232;
/// The most that fits in one datagram on any path that carries IPv6.
pub const FULL_BYTES: usize = MAX_DATAGRAM_BYTES - NONCE_LEN - TAG_LEN;
const TAG_LEN: usize = 16;
/// Only long pages of history are larger, and they can wait for TCP.
const MAX_PIECES: usize = 128;
/// How many messages are remembered. Anything older is refused, as it may be a replay.
const WINDOW: usize = 1024;

/// What a receiver needs to open one sender's datagrams. It travels in the greeting, inside TLS.
#[derive(Clone, Serialize, Deserialize)]
pub struct Key {
    id: u32,
    #[serde(with = "hex")]
    secret: [u8; 32],
    /// The number of the sender's next message.
    next: u64,
}

impl Key {
    /// Each dial draws one. A machine that is restored with its memory loses its connections, and must not go on
    /// with numbers that it has used. The kernel's generator notices such a restore, and ours would repeat itself.
    pub fn random() -> Self {
        let mut system = OsRng.unwrap_err();
        Self { id: system.random(), secret: system.random(), next: 0 }
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &self.secret).expect("the key has 32 bytes"))
    }
}

pub struct Sealer {
    key: Key,
    cipher: LessSafeKey,
}

impl Sealer {
    pub fn new(key: Key) -> Self {
        Self { cipher: key.cipher(), key }
    }

    /// For a message of 1 to `FULL_BYTES`.
    pub fn seal_whole(&mut self, message: &[u8]) -> Bytes {
        self.seal_in(FULL_BYTES, message).remove(0)
    }

    /// In small pieces. Gives no datagram for a message that is too large.
    pub fn seal(&mut self, message: &[u8]) -> Vec<Bytes> {
        self.seal_in(PIECE_BYTES, message)
    }

    fn seal_in(&mut self, piece_bytes: usize, message: &[u8]) -> Vec<Bytes> {
        let pieces = message.len().div_ceil(piece_bytes);
        if pieces > MAX_PIECES {
            return Vec::new();
        }
        let number = self.key.next;
        self.key.next += 1;
        let seal = |(piece, plain): (usize, &[u8])| {
            let mut header = [0; NONCE_LEN];
            header[..4].copy_from_slice(&self.key.id.to_be_bytes());
            header[4..10].copy_from_slice(&number.to_be_bytes()[2..]);
            [header[10], header[11]] = [piece as u8, pieces as u8];
            let mut datagram = Vec::with_capacity(NONCE_LEN + plain.len() + TAG_LEN);
            datagram.extend_from_slice(&header);
            datagram.extend_from_slice(plain);
            let (nonce, body) = (Nonce::assume_unique_for_key(header), &mut datagram[NONCE_LEN..]);
            let tag = self.cipher.seal_in_place_separate_tag(nonce, Aad::empty(), body);
            datagram.extend_from_slice(tag.expect("a piece is small").as_ref());
            datagram.into()
        };
        message.chunks(piece_bytes).enumerate().map(seal).collect()
    }
}

/// The datagram is not from the holder of this key.
#[derive(Debug, PartialEq, Eq)]
pub struct Foreign;

/// A peer takes up a new key only if our answer to its greeting arrives, which on a full link it may not. So the
/// old key stands until the new one is used.
#[derive(Default)]
pub struct PeerKeys {
    used: Option<Opener>,
    offered: Option<Opener>,
}

impl PeerKeys {
    pub fn offer(&mut self, key: Key) {
        self.offered = Some(Opener::new(key));
    }

    pub fn open(&mut self, datagram: &[u8]) -> Result<Option<Vec<u8>>, Foreign> {
        if let Some(Ok(whole)) = self.offered.as_mut().map(|offered| offered.open(datagram)) {
            self.used = self.offered.take();
            return Ok(whole);
        }
        self.used.as_mut().ok_or(Foreign)?.open(datagram)
    }
}

struct Opener {
    /// Its `next` is the lowest number that is still accepted.
    key: Key,
    cipher: LessSafeKey,
    /// For each number from there on, whether its message has been handed on.
    done: VecDeque<bool>,
    /// The pieces so far of those that have not.
    partial: BTreeMap<u64, BTreeMap<u8, Vec<u8>>>,
}

impl Opener {
    pub fn new(key: Key) -> Self {
        Self { cipher: key.cipher(), key, done: vec![false; WINDOW].into(), partial: BTreeMap::new() }
    }

    /// Gives each message once, when its last missing piece comes.
    pub fn open(&mut self, datagram: &[u8]) -> Result<Option<Vec<u8>>, Foreign> {
        let (&header, sealed) = datagram.split_first_chunk::<NONCE_LEN>().ok_or(Foreign)?;
        if header[..4] != self.key.id.to_be_bytes() {
            return Err(Foreign);
        }
        let (nonce, mut body) = (Nonce::assume_unique_for_key(header), sealed.to_vec());
        let len = self.cipher.open_in_place(nonce, Aad::empty(), &mut body).map_err(|_| Foreign)?.len();
        body.truncate(len);
        let [_, _, _, _, number @ .., piece, pieces] = header;
        let number = number.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        Ok(self.assemble(number, piece, pieces, body))
    }

    fn assemble(&mut self, number: u64, piece: u8, pieces: u8, mut plain: Vec<u8>) -> Option<Vec<u8>> {
        let slid = (number + 1).saturating_sub(self.key.next + WINDOW as u64);
        self.key.next += slid;
        self.done.drain(..slid.min(WINDOW as u64) as usize);
        self.done.resize(WINDOW, false);
        while self.partial.first_key_value().is_some_and(|(&oldest, _)| oldest < self.key.next) {
            self.partial.pop_first();
        }
        let is_done =
            Some(&mut self.done[number.checked_sub(self.key.next)? as usize]).filter(|done| !**done)?;
        if pieces > 1 {
            let held = self.partial.entry(number).or_default();
            held.insert(piece, plain);
            (held.len() == usize::from(pieces)).then_some(())?;
            plain = Vec::from_iter(self.partial.remove(&number)?.into_values()).concat();
        }
        *is_done = true;
        Some(plain)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn pair() -> (Sealer, Opener) {
        let key = Key::random();
        (Sealer::new(key.clone()), Opener::new(key))
    }

    #[test]
    fn a_key_stands_until_a_later_one_is_used() {
        let (keys, mut theirs) = ([(); 3].map(|()| Key::random()), PeerKeys::default());
        let mut sealers = keys.clone().map(Sealer::new);
        let mut opens =
            |theirs: &mut PeerKeys, k: usize| theirs.open(&sealers[k].seal_whole(b"vote")).is_ok();
        for key in keys {
            theirs.offer(key);
            assert!(opens(&mut theirs, 0));
        }
        assert_eq!([1, 2, 0].map(|k| opens(&mut theirs, k)), [false, true, false]);
    }

    #[test]
    fn version_1_is_what_this_release_speaks() {
        let fixture = include_str!("../../../tests/fixtures/detour-v1.json");
        let (key, datagrams): (Key, Vec<String>) = serde_json::from_str(fixture).unwrap();
        let message: Vec<u8> = (0..200).collect();
        let sealed = Sealer::new(key.clone()).seal(&message);
        assert_eq!(sealed.iter().map(hex::encode).collect::<Vec<_>>(), datagrams);
        let mut opener = Opener::new(key);
        let opened: Vec<_> = sealed.iter().map(|datagram| opener.open(datagram)).collect();
        assert_eq!(opened, [Ok(None), Ok(Some(message))]);
    }

    #[test]
    fn a_replay_is_refused_however_late() {
        let (mut sealer, mut opener) = pair();
        let first = sealer.seal(b"first").remove(0);
        assert_eq!(opener.open(&first), Ok(Some(b"first".into())));
        for _ in 0..2 * WINDOW {
            assert_eq!(opener.open(&first), Ok(None));
            assert_eq!(opener.open(&sealer.seal(b"next")[0]), Ok(Some(b"next".into())));
        }
        (0..2 * WINDOW).for_each(|_| assert_eq!(opener.open(&sealer.seal(&[0; 200])[0]), Ok(None)));
        assert_eq!((opener.done.len(), opener.partial.len()), (WINDOW, WINDOW));
    }

    #[test]
    fn a_message_past_the_limit_is_left_to_tcp() {
        let sealed = |bytes| pair().0.seal(&vec![0; bytes]).len();
        assert_eq!([0, 1].map(|over| sealed(MAX_PIECES * PIECE_BYTES + over)), [MAX_PIECES, 0]);
    }

    proptest! {
        #[test]
        fn copies_in_any_order_give_the_message_once(message in vec(any::<u8>(), 1..2000), seed: u64) {
            use rand::prelude::*;
            let (mut sealer, mut opener) = pair();
            let sealed = sealer.seal(&message);
            prop_assert!(sealed.iter().all(|datagram| datagram.len() <= NONCE_LEN + PIECE_BYTES + 16));
            let mut copies: Vec<_> = sealed.iter().chain(&sealed).collect();
            copies.shuffle(&mut SmallRng::seed_from_u64(seed));
            let opened: Vec<_> = copies.iter().filter_map(|copy| opener.open(copy).unwrap()).collect();
            prop_assert_eq!(opened, [message]);
        }

        #[test]
        fn damage_and_junk_are_foreign(at in 0..33_usize, flip in 1..=255_u8, junk in vec(any::<u8>(), 0..300)) {
            let (mut sealer, mut opener) = pair();
            let whole = sealer.seal(b"alarm").remove(0);
            let mut damaged = whole.to_vec();
            damaged[at] ^= flip;
            for bad in [&damaged, &whole[..at], &junk, &pair().0.seal(b"alarm")[0]] {
                prop_assert_eq!(opener.open(bad), Err(Foreign));
            }
            prop_assert_eq!(opener.open(&whole), Ok(Some(b"alarm".into())));
        }
    }
}
