//! An event stream in the `zstd` content coding (RFC 8878), as one frame that never ends.
//!
//! TCP needs a round trip to double its rate, so the delay of a burst goes with the logarithm of its size. Copies are
//! made of the compressed bytes. `journal/distant-readers-in-a-campaign.md` has the figures.

use std::io::{self, Write};

use bytes::{Buf, Bytes};
use futures_util::{Stream, StreamExt, stream};
use zstd::stream::raw::{self, CParameter, DParameter, Operation};
use zstd::stream::write;

/// Its name in `Accept-Encoding` and `Content-Encoding`.
pub const CODING: &str = "zstd";
const LEVEL: i32 = 1;
/// 256 KiB, in which each verdict of a campaign finds the `targets` of its region's last one.
const WINDOW_LOG: u32 = 18;
/// RFC 9659's bound, since a proxy may have compressed the stream itself.
const LARGEST_WINDOW_LOG: u32 = 23;
/// A block can be read only when it is whole, and a reader on a slow link must not take that wait for silence.
const BLOCK_BYTES: usize = 32 << 10;

/// It holds about 1 MB.
pub struct Compressor(write::Encoder<'static, Vec<u8>>);

impl Compressor {
    pub fn new() -> io::Result<Self> {
        let mut encoder = write::Encoder::new(Vec::new(), LEVEL)?;
        encoder.set_parameter(CParameter::WindowLog(WINDOW_LOG))?;
        Ok(Self(encoder))
    }

    /// A reader gets all of `chunk` from what this returns, with no wait for the next.
    pub fn compress(&mut self, chunk: &[u8]) -> io::Result<Bytes> {
        for block in chunk.chunks(BLOCK_BYTES) {
            self.0.write_all(block)?;
            self.0.flush()?;
        }
        Ok(std::mem::take(self.0.get_mut()).into())
    }
}

/// For a body that is whole.
pub fn compressed(body: &[u8]) -> io::Result<Bytes> {
    Ok(Bytes::copy_from_slice(&zstd::bulk::compress(body, LEVEL)?))
}

/// Whether a request with this `Accept-Encoding` takes the coding.
pub fn is_accepted(codings: &str) -> bool {
    codings.split(',').any(|coding| {
        let (name, weight) = coding.split_once(';').unwrap_or((coding, "q=1"));
        let weight = weight.split_once('=').and_then(|(_, weight)| weight.trim().parse::<f32>().ok());
        name.trim().eq_ignore_ascii_case(CODING) && weight > Some(0.0)
    })
}

/// It makes a block's worth at a time, however much the bytes stand for.
pub fn decompressed(
    body: impl Stream<Item = io::Result<Bytes>> + Unpin,
) -> io::Result<impl Stream<Item = io::Result<Bytes>>> {
    let mut decoder = raw::Decoder::new()?;
    decoder.set_parameter(DParameter::WindowLogMax(LARGEST_WINDOW_LOG))?;
    let start = (body, decoder, Bytes::new(), vec![0; BLOCK_BYTES]);
    Ok(stream::try_unfold(start, async |(mut body, mut decoder, mut unread, mut text)| {
        loop {
            let step = decoder.run_on_buffers(&unread, &mut text)?;
            unread.advance(step.bytes_read);
            if step.bytes_written > 0 {
                let piece = Bytes::copy_from_slice(&text[..step.bytes_written]);
                return Ok(Some((piece, (body, decoder, unread, text))));
            }
            while unread.is_empty() {
                let Some(next) = body.next().await else { return Ok(None) };
                unread = next?;
            }
        }
    }))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// All that a reader has of a stream that goes on, and whether that has failed.
    fn read(sent: &[u8], segment_len: usize) -> (Vec<u8>, bool) {
        let segments = sent.chunks(segment_len).map(|it| Ok(Bytes::copy_from_slice(it)));
        let body = decompressed(stream::iter(segments).chain(stream::pending())).unwrap();
        let (mut body, mut text) = (std::pin::pin!(body), Vec::new());
        while let Some(piece) = body.next().now_or_never() {
            let Some(Ok(piece)) = piece else { return (text, true) };
            assert!(piece.len() <= BLOCK_BYTES);
            text.extend(piece);
        }
        (text, false)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn each_chunk_can_be_read_before_the_next_is_made(
            chunks in vec((vec(any::<u8>(), 0..50), prop_oneof![0..3_usize, 0..4000_usize]), 1..6),
            segment_len in 1..200_usize,
        ) {
            let (mut compressor, mut sent, mut text) = (Compressor::new().unwrap(), Vec::new(), Vec::new());
            for chunk in chunks.iter().map(|(bytes, times)| bytes.repeat(*times)) {
                sent.extend(compressor.compress(&chunk).unwrap());
                text.extend(chunk);
                prop_assert!(read(&sent, segment_len) == (text.clone(), false));
            }
        }
    }

    #[test]
    fn junk_and_a_window_beyond_the_bound_are_errors() {
        let mut greedy = write::Encoder::new(Vec::new(), LEVEL).unwrap();
        greedy.set_parameter(CParameter::WindowLog(LARGEST_WINDOW_LOG + 1)).unwrap();
        greedy.write_all(b"data").and_then(|()| greedy.flush()).unwrap();
        for sent in [greedy.get_ref(), &b"event: status\n\n"[..]] {
            assert_eq!(read(sent, 9), (Vec::new(), true));
        }
    }

    #[test]
    fn only_a_request_that_names_the_coding_with_some_weight_takes_it() {
        assert!(["zstd", "gzip, deflate, br, zstd", "ZSTD ; q=0.5,br"].into_iter().all(is_accepted));
        assert!(
            !["", "gzip", "*", "zstd;q=0", "zstd;q=0.0, br", "zstd;", "xzstd"].into_iter().any(is_accepted)
        );
    }
}
