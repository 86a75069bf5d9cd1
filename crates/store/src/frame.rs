//! Bytes that are written twice, each time with a checksum, so that a flipped bit loses nothing.
//!
//! A frame is a mark, a length, a CRC-32 and the bytes, padded to eight. The mark lets a reader find
//! the frames behind a damaged one.

const MARK: &[u8; 8] = b"\xf1FLOOD2\n";
const ALIGN: usize = 8;

/// Two frames of the same bytes.
pub fn twice(bytes: &[u8]) -> Vec<u8> {
    let len = u32::try_from(bytes.len()).expect("nothing that is framed nears 4 GB").to_le_bytes();
    let mut frame = [MARK, &len[..], &checksum(len, bytes).to_le_bytes(), bytes].concat();
    frame.resize(frame.len().next_multiple_of(ALIGN), 0);
    frame.repeat(2)
}

/// The contents of each whole frame.
pub fn whole(mut rest: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        loop {
            if let Some(bytes) = first(rest) {
                rest = rest.get((16 + bytes.len()).next_multiple_of(ALIGN)..).unwrap_or_default();
                return Some(bytes);
            }
            rest = rest.get(ALIGN..)?;
        }
    })
}

fn first(frames: &[u8]) -> Option<&[u8]> {
    let (len, rest) = frames.strip_prefix(MARK)?.split_first_chunk()?;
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

    #[test]
    fn any_one_flipped_bit_leaves_a_whole_copy() {
        let framed = twice(b"a promise");
        assert_eq!(whole(&framed).count(), 2);
        for bit in 0..8 * framed.len() {
            let mut damaged = framed.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let found: Vec<_> = whole(&damaged).collect();
            assert!(!found.is_empty() && found.iter().all(|bytes| bytes == b"a promise"));
        }
    }
}
