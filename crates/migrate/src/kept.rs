//! The floods and peaks that the releases up to 0.5.0 kept. Postcard stores no names, so each format is the fields of
//! the one before, and then its own. Those that start with an underscore only hold their places.

use std::time::Duration;

use floodwatch_model::attack::Rate;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::UnixMs;
use floodwatch_model::wire::CellTag;
use floodwatch_record::{Begin, Key};
use serde::Deserialize;

/// So much calm after a flood's last sight ended it.
const CALM_NEEDED: Duration = Duration::from_millis(1500);
/// By how much two cells can differ in dating one moment.
const DATING_ERROR: Duration = Duration::from_millis(100);

type ByRegion<T> = Vec<(RegionName, T)>;

#[derive(Default)]
pub struct Kept {
    pub floods: ByRegion<Episode>,
    pub peaks: ByRegion<Vec<Peak>>,
}

/// The first byte of the file gives its variant.
#[derive(Deserialize)]
enum KeptFile {
    V1(ByRegion<EpisodeV1>),
    V2(ByRegion<EpisodeV2>, ByRegion<Vec<Peak>>),
    V3(ByRegion<EpisodeV3>, ByRegion<Vec<Peak>>),
    V4(ByRegion<EpisodeV4>, ByRegion<Vec<Peak>>),
}

/// None if the file is damaged, or of no earlier release.
pub fn read(bytes: &[u8]) -> Option<Kept> {
    let (floods, peaks) = match postcard::from_bytes(bytes).ok()? {
        KeptFile::V1(floods) => (parted(migrated(floods)), Vec::new()),
        KeptFile::V2(floods, peaks) => (migrated(floods), peaks),
        KeptFile::V3(floods, peaks) => (migrated(floods), peaks),
        KeptFile::V4(floods, peaks) => (migrated(floods), peaks),
    };
    Some(Kept { floods, peaks })
}

fn migrated(floods: ByRegion<impl Into<Episode>>) -> ByRegion<Episode> {
    floods.into_iter().map(|(region, flood)| (region, flood.into())).collect()
}

/// One flood on one victim, which the ledger may lack.
pub struct Episode {
    pub begin: Begin,
    /// The end of its newest evidence.
    pub seen: UnixMs,
    /// Whether its routers have been heard calm since.
    pub is_calm: bool,
    /// The newest schedule of maintenance that a judge of it knew.
    pub schedule: u64,
}

/// An open attack's peak that was shown, but is in no verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Peak {
    pub key: Key,
    /// After a recovery, a key can name another attack.
    pub began: UnixMs,
    pub rate: Rate,
}

#[derive(Deserialize)]
struct EpisodeV1 {
    begin: Begin,
    seen: UnixMs,
    _told_at: UnixMs,
    _is_unexplained: bool,
}

#[derive(Deserialize)]
struct EpisodeV2 {
    older: EpisodeV1,
    calm_until: UnixMs,
    schedule: u64,
    _ends_checked: Option<u64>,
}

#[derive(Deserialize)]
struct EpisodeV3 {
    older: EpisodeV2,
    _last_verdict_at: UnixMs,
    _cells_heard_calm: Vec<(CellTag, Option<(UnixMs, UnixMs)>)>,
    /// Each cell's largest part.
    parts: Vec<CellSize>,
}

#[derive(Deserialize)]
struct EpisodeV4 {
    older: EpisodeV3,
    _confirmed_at: UnixMs,
}

/// What entered through one cell.
#[derive(Deserialize)]
struct CellSize {
    _cell: VantageId,
    /// A hash of how the region's routers were divided into cells. Only the cells of one division share no packet.
    division: u32,
    rate: Rate,
    _routers: u32,
    since: UnixMs,
    seen: UnixMs,
}

impl From<EpisodeV1> for Episode {
    fn from(EpisodeV1 { begin, seen, .. }: EpisodeV1) -> Self {
        Self { begin, seen, is_calm: false, schedule: u64::MAX }
    }
}

impl From<EpisodeV2> for Episode {
    fn from(EpisodeV2 { older, calm_until, schedule, .. }: EpisodeV2) -> Self {
        Self { is_calm: calm_until >= older.seen + CALM_NEEDED, schedule, ..older.into() }
    }
}

impl From<EpisodeV3> for Episode {
    fn from(EpisodeV3 { older, parts, .. }: EpisodeV3) -> Self {
        let mut episode = Self::from(older);
        episode.begin.profile.raise(largest_sum(&parts));
        episode
    }
}

impl From<EpisodeV4> for Episode {
    fn from(stored: EpisodeV4) -> Self {
        stored.older.into()
    }
}

/// Of the cells that were flooded at once. A cell's figure outlasts its flood, which may have moved on to another.
fn largest_sum(parts: &[CellSize]) -> Rate {
    let sum_at_onset = |last: &CellSize| {
        let beside = parts.iter().filter(|it| it.division == last.division && it.was_flooded_at(last.since));
        Rate::reported(beside.map(|it| (it.rate, false)))
    };
    parts.iter().map(sum_at_onset).max().unwrap_or_default()
}

impl CellSize {
    /// Whether its flood began about then, or lasted through it.
    fn was_flooded_at(&self, at: UnixMs) -> bool {
        self.since <= at && (at <= self.since + DATING_ERROR || at + DATING_ERROR < self.seen)
    }
}

/// The first format has no calm. It lists each victim's floods in order, and those that it keeps apart stay so.
fn parted(mut floods: Vec<(RegionName, Episode)>) -> Vec<(RegionName, Episode)> {
    for same in floods.chunk_by_mut(|a, b| a.0 == b.0 && a.1.begin.victim == b.1.begin.victim) {
        same.iter_mut().rev().skip(1).for_each(|(_, flood)| flood.is_calm = true);
    }
    floods
}
