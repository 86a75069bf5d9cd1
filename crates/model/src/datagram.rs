//! The envelope that reports and notes share: magic, whose key, a body, and a tag over all of that.

use siphasher::sip128::SipHasher24;

use crate::keys::VantageKey;
use crate::names::VantageId;

const HEADER_LEN: usize = 10;
const TAG_LEN: usize = 16;
/// What the envelope adds to a body.
pub(crate) const OVERHEAD: usize = HEADER_LEN + TAG_LEN;

/// Why a datagram counted for nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
pub enum DropReason {
    #[error("not the length of this format")]
    Length,
    #[error("not this format")]
    Magic,
    #[error("a version of the format that this build does not read")]
    Version,
    #[error("no such vantage or key generation on a roster here")]
    UnknownKey,
    #[error("wrong authenticator")]
    Forged,
    #[error("a field is out of range")]
    Malformed,
    #[error("a copy of the vantage's newest report")]
    Duplicate,
    #[error("older than the vantage's newest report")]
    Replayed,
    #[error("older than the lease")]
    Late,
    #[error("stamped further ahead than clocks may differ")]
    Future,
    #[error("more than the sender's budget allows")]
    Excess,
}

impl DropReason {
    /// In the order of `reason as usize`, for arrays of counters.
    pub const ALL: [Self; 11] = [
        Self::Length,
        Self::Magic,
        Self::Version,
        Self::UnknownKey,
        Self::Forged,
        Self::Malformed,
        Self::Duplicate,
        Self::Replayed,
        Self::Late,
        Self::Future,
        Self::Excess,
    ];

    /// For metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::Length => "length",
            Self::Magic => "magic",
            Self::Version => "version",
            Self::UnknownKey => "unknown_key",
            Self::Forged => "forged",
            Self::Malformed => "malformed",
            Self::Duplicate => "duplicate",
            Self::Replayed => "replayed",
            Self::Late => "late",
            Self::Future => "future",
            Self::Excess => "excess",
        }
    }
}

fn tag(secret: &[u8; 16], covered: &[u8]) -> u128 {
    SipHasher24::new_with_key(secret).hash(covered).as_u128()
}

/// Fills a body field by field.
pub(crate) struct Writer<'a>(&'a mut [u8]);

impl Writer<'_> {
    pub(crate) fn put<const N: usize>(&mut self, field: [u8; N]) {
        let (head, rest) = std::mem::take(&mut self.0).split_first_chunk_mut().expect("the format fits");
        (*head, self.0) = (field, rest);
    }
}

/// Reads a body of the right length field by field.
pub(crate) struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    pub(crate) fn take<const N: usize>(&mut self) -> [u8; N] {
        let (head, rest) = self.0.split_first_chunk().expect("the length was checked");
        self.0 = rest;
        *head
    }

    /// One byte that indexes `values`.
    pub(crate) fn choice<T: Copy>(&mut self, values: &[T]) -> Result<T, DropReason> {
        let [index] = self.take();
        values.get(usize::from(index)).copied().ok_or(DropReason::Malformed)
    }
}

pub(crate) fn seal<const LEN: usize>(
    magic: [u8; 4],
    key: &VantageKey,
    body: impl FnOnce(&mut Writer),
) -> [u8; LEN] {
    let mut datagram = [0; LEN];
    let (covered, trailer) = datagram.split_at_mut(LEN - TAG_LEN);
    let mut writer = Writer(covered);
    writer.put(magic);
    writer.put(key.vantage.0.to_le_bytes());
    writer.put(key.generation.to_le_bytes());
    body(&mut writer);
    trailer.copy_from_slice(&tag(&key.secret, covered).to_le_bytes());
    datagram
}

/// A datagram of the right shape, of which nothing is believed yet.
pub(crate) struct Envelope<'a> {
    pub(crate) vantage: VantageId,
    pub(crate) generation: u16,
    covered: &'a [u8],
    tag: u128,
}

impl<'a> Envelope<'a> {
    pub(crate) fn parse(datagram: &'a [u8], magic: [u8; 4], len: usize) -> Result<Self, DropReason> {
        // The version comes before the length, since another version may have another length.
        match datagram.first_chunk::<4>() {
            Some(start) if start[..3] == magic[..3] && start[3] != magic[3] => Err(DropReason::Version),
            _ if datagram.len() != len => Err(DropReason::Length),
            Some(start) if *start == magic => {
                let (covered, trailer) = datagram.split_at(len - TAG_LEN);
                let mut header = Reader(&covered[magic.len()..]);
                Ok(Self {
                    vantage: VantageId(u32::from_le_bytes(header.take())),
                    generation: u16::from_le_bytes(header.take()),
                    covered,
                    tag: u128::from_le_bytes(Reader(trailer).take()),
                })
            }
            _ => Err(DropReason::Magic),
        }
    }

    /// Tags compare as whole numbers, so the time taken does not tell how many bytes matched.
    pub(crate) fn open(&self, secret: &[u8; 16]) -> Result<Reader<'a>, DropReason> {
        match tag(secret, self.covered) ^ self.tag {
            0 => Ok(Reader(&self.covered[HEADER_LEN..])),
            _ => Err(DropReason::Forged),
        }
    }
}
