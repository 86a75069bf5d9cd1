//! A tape's frames and pages, in postcard's encoding. A field whose name begins with an underscore is only stepped over.

use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::shape::Class;
use floodwatch_model::time::UnixMs;
use floodwatch_runs::MachineBoot;
use floodwatch_stream::time::Ms;
use ipnet::IpNet;
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Frame {
    /// The sender's clocks when it saved this.
    pub wall: UnixMs,
    pub mono: Duration,
    page: Vec<u8>,
    pub machine: Option<MachineBoot>,
    /// In place of `wall`, if the servers had told the time.
    pub told: Option<UnixMs>,
}

impl Frame {
    /// The page has its length in two bytes, its time by the monotonic clock and a number in four each, and its items.
    pub fn page(&self) -> Option<(u32, &[u8])> {
        let (&written_ms, rest) = self.page.get(2..)?.split_first_chunk()?;
        Some((u32::from_le_bytes(written_ms), rest.get(4..)?))
    }
}

pub fn items(mut page: &[u8]) -> impl Iterator<Item = Item> {
    std::iter::from_fn(move || {
        let item;
        (item, page) = postcard::take_from_bytes(page).ok()?;
        Some(item)
    })
}

/// The later kinds were never taped.
#[derive(Deserialize)]
pub enum Item {
    Progress(Progress),
    Excerpt(Excerpt),
}

/// How far one router has been heard.
#[derive(Clone, Copy, Deserialize)]
pub struct Progress {
    pub vantage: VantageId,
    _excerpts: u32,
    _serial: [u8; 2],
    _unsent_ms: u32,
    /// The age of its watermark.
    pub lag_ms: u32,
    /// How much of its time before that has not been heard. It wraps, and only differences count.
    pub missed_ms: u32,
    pub longest_hole_ms: u32,
    pub inactive_timeout_ms: u32,
    /// The age of its last record that could not be read, or 0 if the tape had no room for all floods.
    pub unread_age_ms: Option<u32>,
    _is_warm: bool,
}

/// One router's new samples of one key.
#[derive(Deserialize)]
pub struct Excerpt {
    pub vantage: VantageId,
    _serial: [u8; 2],
    pub key: IpNet,
    _risen: u32,
    _lasts_ms: u16,
    pub router_weight: Amount,
    _router_load: Amount,
    pub is_slow: bool,
    pub lacks_flags: bool,
    _baseline: Option<Baseline>,
    pub samples: Vec<Sample>,
}

#[derive(Deserialize)]
struct Baseline {
    _exposure_s: u8,
    _classes: Vec<(Class, [u8; 3])>,
    _lengths: Vec<[u8; 2]>,
    _other_lengths: u8,
    _details: Vec<Detail>,
}

#[derive(Deserialize)]
enum Detail {
    Areas { _grid: u8, _pps: [u8; 32] },
    Relearning { _classes: u32 },
}

#[derive(Deserialize)]
pub struct Sample {
    /// How long before its page it came,
    pub sent_ms: u16,
    /// and how long before that it had surely passed.
    waited_ms: u32,
    pub span_ms: u16,
    pub is_late: bool,
    pub weight: Amount,
    pub class: Class,
    pub length: u16,
    /// The digest of its source, its source port and its destination port.
    pub ends: [[u8; 2]; 3],
    /// From the key's first address.
    pub offset: u128,
}

impl Sample {
    pub fn passed_at(&self, page_at: Ms) -> Ms {
        page_at - Ms::from(self.sent_ms) - Ms::from(self.waited_ms)
    }
}

/// A number from 1 to 2^40, as its logarithm.
#[derive(Clone, Copy, Deserialize)]
pub struct Amount([u8; 2]);

impl Amount {
    const STEPS_PER_DOUBLING: f32 = 1638.0;

    pub fn value(self) -> f32 {
        (f32::from(u16::from_le_bytes(self.0)) / Self::STEPS_PER_DOUBLING).exp2()
    }
}
