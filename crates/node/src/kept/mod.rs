//! The file in which a server keeps what the ledger lacks, in each format that it has had.

mod former;

use floodwatch_model::names::RegionName;
use serde::{Deserialize, Serialize};

pub(crate) use self::former::{Episode, Peak};
use self::former::{EpisodeV1, EpisodeV2, EpisodeV3, EpisodeV4};

type ByRegion<T> = Vec<(RegionName, T)>;

#[derive(Serialize, Deserialize)]
pub(crate) enum KeptFile {
    V1(ByRegion<EpisodeV1>),
    V2(ByRegion<EpisodeV2>, ByRegion<Vec<Peak>>),
    V3(ByRegion<EpisodeV3>, ByRegion<Vec<Peak>>),
    V4(ByRegion<EpisodeV4>, ByRegion<Vec<Peak>>),
    /// The file of each region's outbox.
    V5(ByRegion<Vec<u8>>),
}

#[derive(Default)]
pub(crate) struct Kept {
    pub floods: ByRegion<Episode>,
    pub peaks: ByRegion<Vec<Peak>>,
    pub outboxes: ByRegion<Vec<u8>>,
}

impl Kept {
    /// Bytes that cannot be read are passed over: the other servers that heard the floods keep them too.
    pub(crate) fn read(bytes: &[u8]) -> Self {
        let (floods, peaks) = match postcard::from_bytes(bytes) {
            Ok(KeptFile::V1(floods)) => (former::parted(migrated(floods)), Vec::new()),
            Ok(KeptFile::V2(floods, peaks)) => (migrated(floods), peaks),
            Ok(KeptFile::V3(floods, peaks)) => (migrated(floods), peaks),
            Ok(KeptFile::V4(floods, peaks)) => (migrated(floods), peaks),
            Ok(KeptFile::V5(outboxes)) => return Self { outboxes, ..Self::default() },
            Err(_) => return Self::default(),
        };
        Self { floods, peaks, outboxes: Vec::new() }
    }
}

fn migrated(floods: ByRegion<impl Into<Episode>>) -> ByRegion<Episode> {
    floods.into_iter().map(|(region, flood)| (region, flood.into())).collect()
}
