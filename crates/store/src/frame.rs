//! Bytes that are written twice, each time with a checksum, so that a flipped bit loses nothing.
//!
//! A frame is a mark, a length, a CRC-32 and the bytes, padded to eight. What is framed may hold anything, a whole
//! frame included. So a small file's two frames are found by their places. In the journal, where the mark lets a reader
//! find the frames behind a damaged one, the bytes are escaped so that they hold no mark.

use std::borrow::Cow;

use crate::folder::PAGE;

const PLAIN: &[u8; 8] = b"\xf1FLOOD2\n";
/// Far from the other, so that no flipped bit turns one into it.
const ESCAPED: &[u8; 8] = b"\xf1escape\n";
/// The first byte of either mark. When it is escaped, a zero follows it.
const ESCAPE: u8 = 0xf1;
const ALIGN: usize = 8;

/// All of a small file.
pub fn twice(bytes: &[u8]) -> Vec<u8> {
    frame(PLAIN, bytes).repeat(2)
}

/// The contents of a small file's whole frames.
pub fn copies(file: &[u8]) -> Vec<&[u8]> {
    let first = open(PLAIN, file);
    let second = file.get(first.map_or(file.len() / 2, span)..).and_then(|rest| open(PLAIN, rest));
    first.into_iter().chain(second).collect()
}

/// A record of the journal, which must start on a fresh page.
pub fn twice_escaped(bytes: &[u8]) -> Vec<u8> {
    let parts: Vec<_> = bytes.split(|&byte| byte == ESCAPE).collect();
    frame(ESCAPED, &parts.join(&[ESCAPE, 0][..])).repeat(2)
}

pub struct Frame<'a> {
    pub bytes: Cow<'a, [u8]>,
    /// Where it ends in its file.
    pub end: usize,
    /// Format 2 escaped nothing, so one of its frames may be a part of what an older one held.
    pub is_escaped: bool,
}

/// Each whole frame of a journal that lies where a record's first or second can.
pub fn scan(file: &[u8]) -> Vec<Frame<'_>> {
    let (mut found, mut at) = (Vec::new(), 0);
    while let Some(rest) = file.get(at..) {
        let is_escaped = rest.starts_with(ESCAPED);
        let is_placed = |bytes: &&[u8]| [0, span(bytes) % PAGE].contains(&(at % PAGE));
        let Some(bytes) = open(if is_escaped { ESCAPED } else { PLAIN }, rest).filter(is_placed) else {
            at += ALIGN;
            continue;
        };
        at += span(bytes);
        found.push(Frame {
            bytes: if is_escaped { unescape(bytes).into() } else { bytes.into() },
            end: at,
            is_escaped,
        });
    }
    found
}

fn unescape(bytes: &[u8]) -> Vec<u8> {
    let parts = bytes.split_inclusive(|&byte| byte == ESCAPE).enumerate();
    parts.map(|(nth, part)| &part[nth.min(1)..]).collect::<Vec<_>>().concat()
}

fn span(bytes: &[u8]) -> usize {
    (16 + bytes.len()).next_multiple_of(ALIGN)
}

fn frame(mark: &[u8; 8], bytes: &[u8]) -> Vec<u8> {
    let len = u32::try_from(bytes.len()).expect("nothing that is framed nears 4 GB").to_le_bytes();
    let mut frame = [mark, &len[..], &checksum(len, bytes).to_le_bytes(), bytes].concat();
    frame.resize(span(bytes), 0);
    frame
}

fn open<'a>(mark: &[u8; 8], frames: &'a [u8]) -> Option<&'a [u8]> {
    let (len, rest) = frames.strip_prefix(mark)?.split_first_chunk()?;
    let (crc, rest) = rest.split_first_chunk()?;
    let bytes = rest.get(..u32::from_le_bytes(*len) as usize)?;
    (checksum(*len, bytes) == u32::from_le_bytes(*crc)).then_some(bytes)
}

/// `place` ties the bytes to where they belong, and keeps a page of zeros from passing.
pub fn checksum(place: impl AsRef<[u8]>, bytes: &[u8]) -> u32 {
    let mut crc = crc32fast::Hasher::new_with_initial(2);
    crc.update(place.as_ref());
    crc.update(bytes);
    crc.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whole frames of both kinds, at every alignment, and escapes at both ends.
    fn treacherous() -> Vec<u8> {
        let frames = [twice(b""), twice_escaped(b"forged"), vec![ESCAPE]].concat();
        [vec![ESCAPE, ESCAPE, 0], frames.repeat(ALIGN)].concat()
    }

    #[test]
    fn any_one_flipped_bit_leaves_a_whole_copy_and_nothing_else() {
        let bytes = treacherous();
        type Read = fn(&[u8]) -> Vec<Vec<u8>>;
        let kinds: [(_, Read); 2] = [
            (twice(&bytes), |file| copies(file).into_iter().map(Vec::from).collect()),
            (twice_escaped(&bytes), |file| scan(file).into_iter().map(|frame| frame.bytes.into()).collect()),
        ];
        for (framed, read) in kinds {
            assert_eq!(read(&framed).len(), 2);
            for bit in 0..8 * framed.len() {
                let mut damaged = framed.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                let found = read(&damaged);
                assert!(!found.is_empty() && found.iter().all(|found| *found == bytes));
            }
        }
    }

    #[test]
    fn what_is_left_of_a_record_holds_no_frame_wherever_it_is_cut() {
        let framed = twice_escaped(&treacherous());
        for cut in framed.len() / 2 + 1..framed.len() {
            assert!(scan(&framed[cut..]).is_empty());
        }
    }
}
