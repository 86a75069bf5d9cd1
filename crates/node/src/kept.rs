//! The file in which a server keeps what the ledger lacks: a byte for its format, and then pieces. Each piece names a
//! region, and continues the file of that region's outbox.

use std::collections::BTreeMap;

use floodwatch_migrate::kept as migrate;
use floodwatch_model::names::RegionName;
use floodwatch_runs::Outbox;

/// The lower numbers are those of earlier releases.
const FORMAT: u8 = 5;

#[derive(Default)]
pub(crate) struct Kept {
    pub outboxes: BTreeMap<RegionName, Vec<u8>>,
    pub migrated: migrate::Kept,
}

/// Whether a start with these kept bytes takes up all the floods in them.
pub fn can_read_kept(bytes: &[u8]) -> bool {
    match bytes.first() {
        None | Some(&FORMAT) => Kept::read(bytes).outboxes.values().all(|file| Outbox::is_readable(file)),
        Some(_) => migrate::read(bytes).is_some(),
    }
}

impl Kept {
    /// Bytes that cannot be read are passed over: the other servers that heard the floods keep them too.
    pub(crate) fn read(bytes: &[u8]) -> Self {
        let Some((&FORMAT, mut rest)) = bytes.split_first() else {
            return Self { migrated: migrate::read(bytes).unwrap_or_default(), ..Self::default() };
        };
        let mut kept = Self::default();
        while let Ok(((region, piece), after)) = postcard::take_from_bytes::<(RegionName, &[u8])>(rest) {
            kept.outboxes.entry(region).or_default().extend(piece);
            rest = after;
        }
        kept
    }

    pub(crate) fn file<'a>(pieces: impl Iterator<Item = (&'a RegionName, Vec<u8>)>) -> Vec<u8> {
        [vec![FORMAT], Self::pieces(pieces)].concat()
    }

    pub(crate) fn pieces<'a>(pieces: impl Iterator<Item = (&'a RegionName, Vec<u8>)>) -> Vec<u8> {
        pieces.fold(Vec::new(), |bytes, piece| postcard::to_extend(&piece, bytes).expect("it is plain data"))
    }
}
