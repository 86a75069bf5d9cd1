//! Datagrams between a sender and a server whose body is one message.

use floodwatch_model::keys::SenderKey;
use floodwatch_model::time::UnixMs;
use floodwatch_model::wire::{self, Envelope, Header, Kind};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// For a datagram that is about no one cell, and wakes no judge.
pub fn header(kind: Kind, stamp: UnixMs, sequence: u32) -> Header {
    Header { kind, cell: Default::default(), stamp, sequence, is_urgent: false, asks_for_note: false }
}

pub fn seal(header: Header, key: &SenderKey, message: &impl Serialize) -> Vec<u8> {
    let write = |room: &mut [u8]| postcard::to_slice(message, room).expect("it fits a datagram").len();
    header.seal(key, &mut [0; wire::MAX_LEN], write).to_vec()
}

/// None unless the datagram is genuine, and of that kind.
pub fn open<T: DeserializeOwned>(envelope: &Envelope, kind: Kind, key: &SenderKey) -> Option<T> {
    postcard::from_bytes(envelope.open(key, &mut [0; _]).ok().filter(|_| envelope.header.kind == kind)?).ok()
}
