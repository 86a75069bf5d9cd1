//! The parts of a file that is appended to. Each has its length and a checksum, so a torn or damaged one costs only itself.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::outbox::BadOutbox;

const CHECKSUM_BYTES: usize = 8;
/// Any four bytes may pass for a length, so the search after damage would otherwise hash most of the file at each place.
const LONGEST_SOUGHT_BYTES: usize = 64 << 10;

fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(body).as_bytes().first_chunk().expect("a hash is longer than a checksum")
}

pub fn encode(frame: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_extend(frame, Vec::with_capacity(512)).expect("a frame is plain data");
    [&(body.len() as u32).to_le_bytes()[..], &checksum(&body), &body].concat()
}

/// Each whole frame, and whether damage lies just before it. A whole frame of another layout is an error.
pub fn read<F: DeserializeOwned>(bytes: &[u8]) -> Result<Vec<(F, bool)>, BadOutbox> {
    let decode = |(body, follows_damage)| match postcard::take_from_bytes(body) {
        Ok((frame, [])) => Ok((frame, follows_damage)),
        _ => Err(BadOutbox),
    };
    bodies(bytes).map(decode).collect()
}

/// Whether a whole frame follows a bad one, which no torn write explains. The file begins with a magic number.
pub fn is_damaged(file: &[u8]) -> bool {
    bodies(file.get(4..).unwrap_or_default()).any(|(_, follows_damage)| follows_damage)
}

fn bodies(mut bytes: &[u8]) -> impl Iterator<Item = (&[u8], bool)> {
    std::iter::from_fn(move || {
        let body_at = |start: usize| {
            let end = if start == 0 { bytes.len() } else { bytes.len().min(start + LONGEST_SOUGHT_BYTES) };
            Some((start, take_body(&mut &bytes[start..end])?))
        };
        let (start, body) = (0..bytes.len()).find_map(body_at)?;
        bytes = &bytes[start + 4 + CHECKSUM_BYTES + body.len()..];
        Some((body, start > 0))
    })
}

fn take_body<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?);
    let (expected, body) = (bytes.split_off(..CHECKSUM_BYTES)?, bytes.split_off(..length as usize)?);
    (checksum(body) == expected).then_some(body)
}

#[test]
fn a_whole_frame_of_another_layout_is_no_torn_end() {
    let frame = encode(&(1u8, 2u8));
    assert_eq!(read::<(u8, u8)>(&frame[..frame.len() - 1]), Ok(Vec::new()));
    assert_eq!(read::<(u8, u8, u8)>(&frame), Err(BadOutbox));
    assert_eq!(read::<u8>(&frame), Err(BadOutbox));
}
