//! The file in which a server keeps what the ledger lacks, in each format that it has had.

use floodwatch_model::attack::{CellSize, Rate, Vouch};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, UnixMs};
use floodwatch_record::{Begin, Key};
use serde::{Deserialize, Serialize};

use crate::region::{Episode, Source};

#[derive(Serialize, Deserialize)]
pub(crate) enum KeptFile {
    /// Each flood with when it was seen, when it was told, and whether it is unexplained.
    V1(Vec<(RegionName, (Begin, UnixMs, UnixMs, bool))>),
    V2(Vec<(RegionName, EpisodeV2)>, Vec<(RegionName, Vec<Peak>)>),
    V3(Vec<(RegionName, EpisodeV3)>, Vec<(RegionName, Vec<Peak>)>),
    V4(Vec<(RegionName, Episode)>, Vec<(RegionName, Vec<Peak>)>),
    /// The file of each region's outbox.
    V5(Vec<(RegionName, Vec<u8>)>),
}

/// The fields of an [`Episode`] up to `checked`.
type EpisodeV2 = (Begin, UnixMs, UnixMs, bool, UnixMs, u64, Option<u64>);
/// And up to `plateaus`.
type EpisodeV3 = (EpisodeV2, UnixMs, Vec<Vouch>, Vec<CellSize>);

/// An open attack's peak that was shown, but is in no verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Peak {
    pub key: Key,
    /// After a recovery, a key can name another attack.
    pub began: UnixMs,
    pub rate: Rate,
}

#[derive(Default)]
pub(crate) struct Kept {
    pub floods: Vec<(RegionName, Episode)>,
    pub peaks: Vec<(RegionName, Vec<Peak>)>,
    pub outboxes: Vec<(RegionName, Vec<u8>)>,
}

impl Kept {
    /// Bytes that cannot be read are passed over: the other servers that heard the floods keep them too.
    pub(crate) fn read(bytes: &[u8]) -> Self {
        let from_v2 = |(name, (begin, seen, said, is_unexplained, calm, schedule, checked))| {
            let plain = Episode::new(begin, seen, Source { said, schedule });
            (name, Episode { is_unexplained, calm, checked, knew: seen, ..plain })
        };
        let from_v3 = |(name, (older, knew, vouches, plateaus))| {
            let (name, older) = from_v2((name, older));
            (name, Episode { knew, vouches, plateaus, ..older })
        };
        let from_v1 = |(name, (begin, seen, said, is_unexplained))| {
            from_v2((name, (begin, seen, said, is_unexplained, UnixMs(0), u64::MAX, None)))
        };
        let (floods, peaks) = match postcard::from_bytes(bytes) {
            Ok(KeptFile::V1(floods)) => (parted(floods.into_iter().map(from_v1).collect()), Vec::new()),
            Ok(KeptFile::V2(floods, peaks)) => (floods.into_iter().map(from_v2).collect(), peaks),
            Ok(KeptFile::V3(floods, peaks)) => (floods.into_iter().map(from_v3).collect(), peaks),
            Ok(KeptFile::V4(floods, peaks)) => (floods, peaks),
            Ok(KeptFile::V5(outboxes)) => return Self { outboxes, ..Self::default() },
            Err(_) => return Self::default(),
        };
        Self { floods, peaks, outboxes: Vec::new() }
    }
}

/// The first format has no calm. It lists each victim's floods in order, and those that it keeps apart stay so.
fn parted(mut floods: Vec<(RegionName, Episode)>) -> Vec<(RegionName, Episode)> {
    for same in floods.chunk_by_mut(|a, b| a.0 == b.0 && a.1.begin.victim == b.1.begin.victim) {
        same.iter_mut().rev().skip(1).for_each(|(_, own)| own.calm = own.seen + CALM_BEFORE_CLEAR);
    }
    floods
}
