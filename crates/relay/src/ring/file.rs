//! A segment's file: a magic number, and then one of the [frames] for its heading and for each of its pages.
//!
//! A page is as it crosses the network, so a change of the records is a change of this format.

use floodwatch_model::ids::CellId;
use floodwatch_runs::{MachineBoot, frames};
use floodwatch_stream::time::Ms;
use serde::{Deserialize, Serialize};

/// The last byte is the format's version.
const MAGIC: [u8; 4] = *b"FWG\x02";
/// Its marks name no prefix list, and read as they are.
const MAGIC_1: [u8; 4] = *b"FWG\x01";
pub const MAX_HEADING_BYTES: u64 = 64;
/// About what a frame adds to a page.
pub const PAGE_OVERHEAD_BYTES: usize = 21;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heading {
    pub cell: CellId,
    /// Names the monotonic clock by which its times are.
    pub boot: MachineBoot,
    /// The date at which that clock read zero, and whether a judge has borne that out.
    pub origin_ms: Ms,
    pub is_true: bool,
    /// Whether any owner had heard of all the cell's pages before it.
    pub is_known: bool,
    /// The time of its first page.
    pub from: Ms,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    /// The time of its last record.
    pub at: Ms,
    #[serde(with = "serde_bytes")]
    pub body: Box<[u8]>,
}

#[derive(Serialize, Deserialize)]
enum Frame<P> {
    Heading(Heading),
    Page(P),
}

/// With a heading it is the start of a file.
pub fn write(heading: Option<Heading>, pages: &[Page]) -> Vec<u8> {
    let frames = heading.map(Frame::Heading).into_iter().chain(pages.iter().map(Frame::Page));
    let magic = heading.map(|_| MAGIC.to_vec());
    Vec::from_iter(magic.into_iter().chain(frames.map(|frame| frames::encode(&frame)))).concat()
}

/// What is torn or damaged is left out, and an owner finds a hole there.
pub fn read(file: &[u8]) -> (Option<Heading>, Vec<Page>) {
    let (mut heading, mut pages) = (None, Vec::new());
    let frames = file.strip_prefix(&MAGIC).or(file.strip_prefix(&MAGIC_1));
    for (frame, _) in frames.and_then(|it| frames::read(it).ok()).unwrap_or_default() {
        match frame {
            Frame::Heading(it) => heading = Some(it),
            Frame::Page(page) => pages.push(page),
        }
    }
    (heading, pages)
}

#[test]
fn the_longest_heading_fits() {
    let (cell, boot) = (CellId([255; 8]), MachineBoot(u64::MAX));
    let heading = Heading { cell, boot, origin_ms: Ms::MIN, is_true: true, is_known: true, from: Ms::MIN };
    assert!(write(Some(heading), &[]).len() as u64 <= MAX_HEADING_BYTES);
}
