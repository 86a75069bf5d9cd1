//! Cuts a connection into frames, and notes when a large one is on its way in.
//!
//! A checkpoint or a configuration can take a minute to cross a slow link. A server that asked a second peer for it
//! meanwhile would halve the speed of the first.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Bytes, BytesMut};
use tokio_util::codec::{Decoder, Encoder, LengthDelimitedCodec};

/// Only the ledger's answers and errands are larger, and each is asked for again if it is lost.
pub const LARGE_BYTES: usize = 128 << 10;

/// Counts the large frames that have begun to arrive, on all of a server's connections. One that stalls ends with its
/// connection.
#[derive(Clone, Default)]
pub struct Downloads(Arc<AtomicUsize>);

impl Downloads {
    pub fn is_any_under_way(&self) -> bool {
        self.0.load(Relaxed) > 0
    }
}

pub struct Frames {
    pub codec: LengthDelimitedCodec,
    downloads: Downloads,
    /// Of the frame that has arrived in part.
    len: Option<usize>,
}

impl Frames {
    pub fn new(most_bytes: usize, downloads: Downloads) -> Self {
        Self {
            codec: LengthDelimitedCodec::builder().max_frame_length(most_bytes).new_codec(),
            downloads,
            len: None,
        }
    }

    fn end_frame(&mut self) {
        if self.len.take() >= Some(LARGE_BYTES) {
            self.downloads.0.fetch_sub(1, Relaxed);
        }
    }
}

impl Decoder for Frames {
    type Item = BytesMut;
    type Error = io::Error;

    fn decode(&mut self, bytes: &mut BytesMut) -> io::Result<Option<BytesMut>> {
        if let (None, Some(&head)) = (self.len, bytes.first_chunk()) {
            let len = *self.len.insert(u32::from_be_bytes(head) as usize);
            self.downloads.0.fetch_add(usize::from(len >= LARGE_BYTES), Relaxed);
        }
        Ok(self.codec.decode(bytes)?.inspect(|_| self.end_frame()))
    }
}

impl Encoder<Bytes> for Frames {
    type Error = io::Error;

    fn encode(&mut self, frame: Bytes, bytes: &mut BytesMut) -> io::Result<()> {
        self.codec.encode(frame, bytes)
    }
}

impl Drop for Frames {
    fn drop(&mut self) {
        self.end_frame();
    }
}

#[test]
fn a_large_frame_is_under_way_from_its_first_bytes_until_its_last_or_the_end_of_its_connection() {
    let downloads = Downloads::default();
    let (mut frames, mut bytes) = (Frames::new(usize::MAX, downloads.clone()), BytesMut::new());
    for (len, is_large) in [(LARGE_BYTES, true), (100, false), (LARGE_BYTES, true)] {
        frames.encode(vec![0; len].into(), &mut bytes).unwrap();
        let rest = bytes.split_off(10);
        assert!(frames.decode(&mut bytes).unwrap().is_none() && downloads.is_any_under_way() == is_large);
        bytes.unsplit(rest);
        assert!(frames.decode(&mut bytes).unwrap().is_some() && !downloads.is_any_under_way());
    }
    frames.decode(&mut BytesMut::from(&[0, 9, 0, 0][..])).unwrap();
    assert!(downloads.is_any_under_way());
    drop(frames);
    assert!(!downloads.is_any_under_way());
}
