//! Encrypted datagrams between a sender and a server, for whatever holds keys, names or other people's addresses.

use floodwatch_model::keys::SenderKey;
use floodwatch_model::time::UnixMs;
use floodwatch_model::wire::{self, Envelope, Header, Kind};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// For a datagram that is about no one cell, and wakes no judge.
pub fn header(kind: Kind, stamp: UnixMs, sequence: u32) -> Header {
    Header { kind, cell: Default::default(), stamp, sequence, is_urgent: false, asks_for_note: false }
}

pub fn seal(header: Header, key: &SenderKey, message: &impl Serialize) -> Vec<u8> {
    let nonce: [u8; NONCE_LEN] = rand::random();
    let mut body = postcard::to_stdvec(message).expect("it can be encoded");
    cipher(key)
        .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut body)
        .expect("it is short");
    seal_plain(header, key, &[&nonce[..], &body].concat())
}

/// None unless the datagram is genuine, and of that kind.
pub fn open<T: DeserializeOwned>(envelope: &Envelope, kind: Kind, key: &SenderKey) -> Option<T> {
    let (nonce, sealed) =
        envelope.open(key).ok().filter(|_| envelope.header.kind == kind)?.split_first_chunk()?;
    let mut sealed = sealed.to_vec();
    let body = cipher(key).open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), &mut sealed);
    postcard::from_bytes(body.ok()?).ok()
}

pub(crate) fn seal_plain(header: Header, key: &SenderKey, body: &[u8]) -> Vec<u8> {
    let write = |room: &mut [u8]| {
        room[..body.len()].copy_from_slice(body);
        body.len()
    };
    header.seal(key, &mut [0; wire::MAX_LEN], write).to_vec()
}

fn cipher(key: &SenderKey) -> LessSafeKey {
    let key = UnboundKey::new(&CHACHA20_POLY1305, &key.derive("floodwatch part cipher v1"));
    LessSafeKey::new(key.expect("the length is right"))
}
