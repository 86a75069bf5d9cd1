//! The datagrams between senders and judges: a header, an encrypted body, and a tag over both. See `docs/reports.md`.
//!
//! The cipher is AES-GCM-SIV (RFC 8452), and its nonce is the header's stamp and sequence number. Nonces do repeat under
//! one key: three judges answer a page with its header, and a sender counts anew after a restart. That would break
//! GCM or ChaCha20-Poly1305. With this cipher it only shows that two datagrams are equal.

pub mod budget;
pub mod calm;
pub mod links;
pub mod note;
mod reason;
pub mod runs;
pub mod spells;

use aws_lc_rs::aead::{Aad, Nonce};
use serde::{Deserialize, Serialize};

pub use self::reason::DropReason;
use crate::keys::{CollectorId, Sender, SenderKey};
use crate::names::{CellName, VantageId};
use crate::time::UnixMs;

/// The first bytes of every datagram; the last of them is the version.
pub const MAGIC: [u8; 4] = *b"FWR\x06";
/// Where the flags, the sender's number and the sequence number stand, for a server's socket filter.
pub const FLAGS_AT: usize = 4;
pub const SENDER_AT: usize = 8;
pub const SEQUENCE_AT: usize = 28;
const STAMP_AT: usize = 20;
pub const HEADER_LEN: usize = 32;
const TAG_LEN: usize = 16;
pub const MIN_LEN: usize = HEADER_LEN + TAG_LEN;
/// Fits an MTU of 1,500 with IPv6 and a tunnel's header.
pub const MAX_LEN: usize = 1400;
pub const MAX_BODY: usize = MAX_LEN - MIN_LEN;

/// Takes a decrypted body.
pub type Room = [u8; MAX_BODY];

pub const URGENT: u8 = 1;
const ASKS: u8 = 2;
pub const FROM_COLLECTOR: u8 = 4;

/// What a body holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A page of [`links`].
    Links,
    /// A judge's [`note`].
    Note,
    /// A sender asks for its part of the configuration.
    Fetch,
    /// A server's answer to that.
    Part,
    /// A [`runs::RunsPage`].
    Runs,
    /// A [`runs::ReceiptPage`].
    Receipt,
    /// A page of [`spells`].
    Spells,
    /// A page of a relayed stream.
    Relayed,
    /// An owner's ack of such pages.
    RelayAck,
    /// An owner asks for pages of a sender's ring.
    Recall,
    /// One of those.
    Recalled,
    /// A sender's greeting, or sampled headers for a server that has asked.
    Evidence,
    /// A server asks for those.
    EvidenceRequests,
    /// A lone vantage's page of links and a relayed page, as [`links::split_carried`] reads them.
    RelayedWithLinks,
}

/// Stands for a cell's name. A lone vantage is in one cell only, and sends the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CellTag(u64);

impl CellTag {
    pub fn of(cell: &CellName) -> Self {
        Self(u64::from_le_bytes(field(blake3::hash(cell.as_str().as_bytes()).as_bytes(), 0)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub cell: CellTag,
    /// The sender's clock when it wrote the page. Every time in the body is an age behind it.
    /// A note repeats that of the page which it answers.
    pub stamp: UnixMs,
    /// Counts one sender's pages for one cell. It wraps.
    pub sequence: u32,
    /// It has news, so a judge wakes for it.
    pub is_urgent: bool,
    pub asks_for_note: bool,
}

impl Header {
    /// `body` fills the start of its argument, and says how much of it.
    pub fn seal<'a>(
        &self,
        key: &SenderKey,
        buffer: &'a mut [u8; MAX_LEN],
        body: impl FnOnce(&mut [u8]) -> usize,
    ) -> &'a [u8] {
        let len = body(&mut buffer[HEADER_LEN..][..MAX_BODY]);
        self.seal_in_place(key, buffer, len)
    }

    /// For a body that already stands behind the header's place. It is overwritten.
    pub fn seal_in_place<'a>(&self, key: &SenderKey, buffer: &'a mut [u8; MAX_LEN], len: usize) -> &'a [u8] {
        let (number, from) = match key.sender {
            Sender::Vantage(vantage) => (vantage.0, 0),
            Sender::Collector(collector) => (collector.0, FROM_COLLECTOR),
        };
        let flags = from | (URGENT * u8::from(self.is_urgent)) | (ASKS * u8::from(self.asks_for_note));
        buffer[..4].copy_from_slice(&MAGIC);
        buffer[4..6].copy_from_slice(&[flags, self.kind as u8]);
        buffer[6..8].copy_from_slice(&key.generation.to_le_bytes());
        buffer[8..12].copy_from_slice(&number.to_le_bytes());
        buffer[12..20].copy_from_slice(&self.cell.0.to_le_bytes());
        buffer[20..28].copy_from_slice(&self.stamp.0.to_le_bytes());
        buffer[28..32].copy_from_slice(&self.sequence.to_le_bytes());
        let (header, rest) = buffer.split_at_mut(HEADER_LEN);
        let (body, rest) = rest.split_at_mut(len);
        let tag = key.cipher.seal_in_place_separate_tag(nonce(header), Aad::from(&*header), body);
        rest[..TAG_LEN].copy_from_slice(tag.expect("the body is short").as_ref());
        &buffer[..MIN_LEN + len]
    }
}

/// A datagram of the right shape, of which nothing is believed yet.
#[derive(Debug)]
pub struct Envelope<'a> {
    pub sender: Sender,
    pub generation: u16,
    pub header: Header,
    datagram: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub fn parse(datagram: &'a [u8]) -> Result<Self, DropReason> {
        match datagram.first_chunk::<4>() {
            _ if !(MIN_LEN..=MAX_LEN).contains(&datagram.len()) => return Err(DropReason::Length),
            Some(&MAGIC) => {}
            Some(start) if start[..3] == MAGIC[..3] => return Err(DropReason::Version),
            _ => return Err(DropReason::Magic),
        }
        let [flags, kind] = field(datagram, FLAGS_AT);
        let number = u32::from_le_bytes(field(datagram, SENDER_AT));
        Ok(Self {
            sender: match flags & FROM_COLLECTOR {
                0 => Sender::Vantage(VantageId(number)),
                _ => Sender::Collector(CollectorId(number)),
            },
            generation: u16::from_le_bytes(field(datagram, 6)),
            header: Header {
                kind: *[
                    Kind::Links,
                    Kind::Note,
                    Kind::Fetch,
                    Kind::Part,
                    Kind::Runs,
                    Kind::Receipt,
                    Kind::Spells,
                    Kind::Relayed,
                    Kind::RelayAck,
                    Kind::Recall,
                    Kind::Recalled,
                    Kind::Evidence,
                    Kind::EvidenceRequests,
                    Kind::RelayedWithLinks,
                ]
                .get(usize::from(kind))
                .ok_or(DropReason::Malformed)?,
                cell: CellTag(u64::from_le_bytes(field(datagram, 12))),
                stamp: UnixMs(u64::from_le_bytes(field(datagram, STAMP_AT))),
                sequence: u32::from_le_bytes(field(datagram, SEQUENCE_AT)),
                is_urgent: flags & URGENT != 0,
                asks_for_note: flags & ASKS != 0,
            },
            datagram,
        })
    }

    /// Gives the body. The datagram stays as it is, so another key can be tried.
    pub fn open<'b>(&self, key: &SenderKey, room: &'b mut Room) -> Result<&'b [u8], DropReason> {
        let (header, rest) = self.datagram.split_at(HEADER_LEN);
        let (sealed, tag) = rest.split_at(rest.len() - TAG_LEN);
        let body = &mut room[..sealed.len()];
        match key.cipher.open_separate_gather(nonce(header), Aad::from(header), sealed, tag, body) {
            Ok(()) => Ok(body),
            Err(_) => Err(DropReason::Forged),
        }
    }
}

fn nonce(header: &[u8]) -> Nonce {
    Nonce::assume_unique_for_key(field(header, STAMP_AT))
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the length was checked")
}
