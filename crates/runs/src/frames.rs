//! The parts of a file that is appended to. Each has its length and a checksum, so a torn write costs only itself.

use serde::Serialize;
use serde::de::DeserializeOwned;

const CHECKSUM_BYTES: usize = 8;

fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(body).as_bytes().first_chunk().expect("a hash is longer than a checksum")
}

pub fn encode(frame: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(frame).expect("a frame is plain data");
    [&(body.len() as u32).to_le_bytes()[..], &checksum(&body), &body].concat()
}

/// None at the end of the file, and at a frame that is torn or damaged.
pub fn take<F: DeserializeOwned>(bytes: &mut &[u8]) -> Option<F> {
    let length = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?);
    let (expected, body) = (bytes.split_off(..CHECKSUM_BYTES)?, bytes.split_off(..length as usize)?);
    postcard::from_bytes(body).ok().filter(|_| checksum(body) == expected)
}
