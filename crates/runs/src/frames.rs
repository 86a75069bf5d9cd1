//! The parts of a file that is appended to. Each has its length and a checksum, so a torn write costs only itself.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::outbox::BadOutbox;

const CHECKSUM_BYTES: usize = 8;

fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(body).as_bytes().first_chunk().expect("a hash is longer than a checksum")
}

pub fn encode(frame: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(frame).expect("a frame is plain data");
    [&(body.len() as u32).to_le_bytes()[..], &checksum(&body), &body].concat()
}

/// None at the end of the file, and at a frame that is torn or damaged. A whole frame of another layout is an error.
pub fn take<F: DeserializeOwned>(bytes: &mut &[u8]) -> Result<Option<F>, BadOutbox> {
    let decode = |body| match postcard::take_from_bytes(body) {
        Ok((frame, [])) => Ok(frame),
        _ => Err(BadOutbox),
    };
    take_body(bytes).map(decode).transpose()
}

fn take_body<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?);
    let (expected, body) = (bytes.split_off(..CHECKSUM_BYTES)?, bytes.split_off(..length as usize)?);
    (checksum(body) == expected).then_some(body)
}

#[test]
fn a_whole_frame_of_another_layout_is_no_torn_end() {
    let frame = encode(&(1u8, 2u8));
    assert_eq!(take::<(u8, u8)>(&mut &frame[..frame.len() - 1]), Ok(None));
    assert_eq!(take::<(u8, u8, u8)>(&mut &frame[..]), Err(BadOutbox));
    assert_eq!(take::<u8>(&mut &frame[..]), Err(BadOutbox));
}
