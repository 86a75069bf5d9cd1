//! A datagram's header, and the sets behind it.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::template::FIRST_ID;
use crate::health::{Format, Refused};
use crate::timing::Fingerprint;

pub const V5_RECORD_BYTES: usize = 48;

/// What an exporting process calls itself. Two in one router can have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Domain {
    pub format: Format,
    pub id: u32,
}

/// A datagram whose header has been read.
#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub(super) domain: Domain,
    pub(super) sequence: u32,
    pub(super) unix_s: u32,
    /// IPFIX has none.
    pub(super) uptime_ms: Option<u32>,
    /// NetFlow 5's sampling mode and interval, or zero.
    sampling: u16,
    pub(super) body: &'a [u8],
}

impl<'a> Message<'a> {
    /// Whether the version is one of ours. sFlow's begins with two zeros.
    #[inline]
    pub fn begins(bytes: &[u8]) -> bool {
        matches!(bytes, [0, 5 | 9 | 10, ..])
    }

    #[inline]
    pub fn open(bytes: &'a [u8]) -> Result<Self, Refused> {
        if !Self::begins(bytes) {
            return Err(Refused::UnknownFormat);
        }
        Self::read(bytes).ok_or(Refused::Malformed)
    }

    #[inline]
    fn read(bytes: &'a [u8]) -> Option<Self> {
        let word = |index: usize| Some(u32::from_be_bytes(*bytes.get(4 * index..)?.first_chunk()?));
        let size = usize::from(word(0)? as u16);
        let (format, id, sequence, unix_s, body) = match bytes[1] {
            5 => (Format::Netflow5, word(5)? >> 16, word(4)?, word(2)?, 24..24 + size * V5_RECORD_BYTES),
            // Exporters disagree on what its count counts.
            9 => (Format::Netflow9, word(4)?, word(3)?, word(2)?, 20..bytes.len()),
            _ => (Format::Ipfix, word(3)?, word(2)?, word(1)?, 16..size),
        };
        Some(Self {
            domain: Domain { format, id },
            sequence,
            unix_s,
            uptime_ms: word(1).filter(|_| format != Format::Ipfix),
            sampling: if format == Format::Netflow5 { word(5)? as u16 } else { 0 },
            body: bytes.get(body)?,
        })
    }

    /// The rate in a header of NetFlow 5, which has 14 bits for it and 2 for a mode. Some routers let a higher rate run
    /// over into the mode, and beyond. That shows if it makes a mode which does not exist, or if the roster has the rest.
    #[inline]
    pub(super) fn rate(&self, listed: Option<NonZeroU32>) -> Option<u32> {
        const INTERVAL: u32 = 0x3fff;
        let sampling = u32::from(self.sampling);
        let rate = match listed.map(u32::from) {
            _ if sampling == 0 => 0,
            Some(listed) if listed & INTERVAL == sampling & INTERVAL => listed,
            _ if sampling >> 14 == 3 => sampling,
            _ => sampling & INTERVAL,
        };
        (rate > 0).then_some(rate)
    }

    /// The same header before other sets.
    pub fn with_sets(self, body: &'a [u8]) -> Self {
        Self { body, ..self }
    }

    #[inline]
    fn first_set(&self) -> Option<u16> {
        take_u16(&mut { self.body }).filter(|_| self.domain.format != Format::Netflow5)
    }

    /// Whether it begins with templates.
    #[inline]
    pub(super) fn announces(&self) -> bool {
        self.first_set().is_some_and(|id| id < FIRST_ID)
    }

    /// The template that its first set needs.
    pub(super) fn first_template(&self) -> Option<u16> {
        self.first_set().filter(|&id| id >= FIRST_ID)
    }

    pub(super) fn set_ids(&self) -> impl Iterator<Item = u16> {
        let mut rest = self.body;
        std::iter::from_fn(move || next_set(&mut rest)).map(|(id, _)| id)
    }

    pub(super) fn has_records(&self) -> bool {
        !self.announces() || self.set_ids().any(|id| id >= FIRST_ID)
    }

    /// Whether all its sets need a template. Templates may also come behind records (RFC 7011, section 3).
    pub(super) fn has_only_records(&self) -> bool {
        self.first_template().is_some() && self.set_ids().all(|id| id >= FIRST_ID)
    }

    /// Whether a process that has just started would send it.
    #[inline]
    pub(super) fn is_first(&self) -> bool {
        self.announces() && self.sequence <= 1
    }

    /// Tells a copy of this datagram from another, also where an exporter does not number them. Never zero.
    #[inline]
    pub(super) fn fingerprint(&self) -> Fingerprint {
        let length = self.body.len();
        let ends = [&self.body[..length.min(32)], &self.body[length.saturating_sub(32)..]];
        let words = ends.into_iter().flat_map(|end| end.as_chunks().0).map(|&it| u32::from_ne_bytes(it));
        let seed = self.sequence.wrapping_mul(0x9e37_79b1)
            ^ self.unix_s
            ^ self.uptime_ms.unwrap_or(0).rotate_left(16);
        Fingerprint::of(self.sequence, seed, words)
    }
}

/// Takes the next set's number and contents.
#[inline]
pub fn next_set<'a>(rest: &mut &'a [u8]) -> Option<(u16, &'a [u8])> {
    let (id, length) = (take_u16(rest)?, take_u16(rest)?);
    Some((id, rest.split_off(..usize::from(length).checked_sub(4)?)?))
}

#[inline]
pub fn take_u16(rest: &mut &[u8]) -> Option<u16> {
    Some(u16::from_be_bytes(rest.split_off(..2)?.try_into().ok()?))
}

/// Up to three bytes of anything, or any number of zeros.
#[inline]
pub fn is_padding(rest: &[u8]) -> bool {
    rest.len() < 4 || rest.iter().all(|&byte| byte == 0)
}
