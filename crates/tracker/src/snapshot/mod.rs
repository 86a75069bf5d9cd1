//! The baselines, as they outlast a restart or go with their routers to another tracker.
//!
//! Rows are named by their routers, so any tracker can take those that are in its cell. What the routers share is
//! divided by their number.

mod keys;
mod list;
mod means;
mod old_formats;
mod restore;

use std::collections::BTreeSet;

use floodwatch_model::names::VantageId;
use floodwatch_model::shape::Class;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use self::keys::SavedKeys;
use self::list::SavedList;
use crate::baseline::areas::Areas;
use crate::baseline::level::Level;
use crate::baseline::levels::Levels;
use crate::baseline::surplus::Slot;
use crate::key::Key;
use crate::prefix::Prefix;
use crate::routers::{Routers, Standing};
use crate::shard::Context;
use crate::shard::unwatched::Extent;
use crate::shards::Shards;
use crate::thresholds::LEAST_LEARNED_MS;

/// The first byte. The lower numbers are those of earlier releases.
const VERSION: u8 = 5;
/// So many rows are copied in about a quarter of a millisecond. The rest of a key costs as much as a hundred.
const SLICE_ROWS: usize = 8192;
const ROWS_PER_KEY: usize = 100;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("the saved baselines are damaged")]
    Damaged,
    #[error("the saved baselines have the format {0}, which is of a later release")]
    Later(u8),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Zero in one that was migrated.
    taken_at: UnixMs,
    routers: Vec<SavedRouter>,
    /// How many routers shared the pools. It is more than are listed if this is a part of a snapshot.
    sharing_routers: u32,
    keys: SavedKeys,
    /// Any other key that is missing was quiet, unless the list has changed.
    unwatched: Vec<(IpNet, Extent)>,
    list: Option<SavedList>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct SavedRouter {
    vantage: VantageId,
    weight: f32,
    exposure_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct SavedKey {
    net: IpNet,
    exposure_ms: u64,
    /// Whether it has been watched for only a few minutes, so that some routers may not have been learned.
    is_newly_watched: bool,
    /// The day of the levels' first peaks. None if they have none but their standing level.
    day: Option<u32>,
    shared: Vec<SavedShared>,
    rows: Vec<SavedRow>,
    /// None if it is not known how its baselines divide into lengths.
    lengths: Option<Box<Levels>>,
    /// None if it is not known where in a block they lie.
    areas: Option<Areas>,
    surpluses: Vec<(VantageId, Slot, Level)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct SavedShared {
    class: Class,
    prior: f32,
    pool: Level,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct SavedRow {
    vantage: VantageId,
    class: Class,
    level: Level,
}

/// Where a slice of keys begins.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor {
    shard: usize,
    first: Prefix,
}

impl Snapshot {
    /// It has no keys yet.
    pub(crate) fn begin(
        Context { now, routers, listings, .. }: Context,
        taken_at: UnixMs,
        shards: &Shards,
    ) -> Self {
        let saved = routers.iter().map(|(_, router)| SavedRouter {
            vantage: router.vantage,
            weight: router.weight,
            exposure_ms: routers.lasting_exposure_ms(router).cast_unsigned(),
        });
        // The counters are not saved, and they are all that is known of the keys that had no room.
        let mut unwatched = BTreeSet::new();
        for shard in shards.each() {
            let overrun = shard.room.overrun_blocks(now, routers.liars());
            unwatched.extend(overrun.map(|block| (block, Extent::AllWithin)));
            unwatched.extend(shard.unfollowed.unwatched.cold(routers));
        }
        Self {
            taken_at,
            routers: saved.collect(),
            sharing_routers: routers.roster as u32,
            keys: SavedKeys::default(),
            unwatched: unwatched.into_iter().map(|(prefix, extent)| (prefix.into(), extent)).collect(),
            list: Some(SavedList::Shared(listings.list.clone())),
        }
    }

    /// Adds a slice of the keys, from `first` on. Gives the first of the next slice, if there is one.
    pub(crate) fn add_keys(
        &mut self,
        routers: &Routers,
        shards: &Shards,
        Cursor { shard, first }: Cursor,
    ) -> Option<Cursor> {
        let mut work = 0;
        for key in shards.get(shard)?.keys.from(first) {
            if work >= SLICE_ROWS {
                return Some(Cursor { shard, first: key.prefix });
            }
            work += ROWS_PER_KEY + key.baselines.rows.len();
            self.unwatched.extend(key.lacks_annexes(routers).then(|| (key.prefix.into(), Extent::OwnKey)));
            self.unwatched
                .extend(key.baselines.cold_classes(routers).map(|it| (it.victim.into(), Extent::AllWithin)));
            self.keys.extend(Some(SavedKey::of(key, routers)).filter(SavedKey::says_anything));
        }
        Some(Cursor { shard: shard + 1, first: Prefix::default() })
    }

    /// Of two snapshots of a router, the later is the better.
    pub fn taken_at(&self) -> UnixMs {
        self.taken_at
    }

    pub fn routers(&self) -> impl Iterator<Item = VantageId> {
        self.routers.iter().map(|router| router.vantage)
    }

    /// The part that some of its routers take with them.
    pub fn of_routers(mut self, is_wanted: impl Fn(VantageId) -> bool) -> Self {
        self.routers.retain(|router| is_wanted(router.vantage));
        let narrowed = self.keys.iter().map(|mut key| {
            key.rows.retain(|row| is_wanted(row.vantage));
            key.surpluses.retain(|&(vantage, ..)| is_wanted(vantage));
            key
        });
        self.keys = narrowed.filter(SavedKey::says_anything).collect();
        self
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("all of it can be encoded")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Unreadable> {
        let snapshot = match bytes.split_first().ok_or(Unreadable::Damaged)? {
            (..VERSION, _) => None,
            (&VERSION, rest) => postcard::from_bytes(rest).ok(),
            (&later, _) => return Err(Unreadable::Later(later)),
        };
        snapshot.filter(Self::is_sane).ok_or(Unreadable::Damaged)
    }

    fn is_sane(&self) -> bool {
        let is_sane = |key: SavedKey| {
            let shared = key.shared.iter().flat_map(|shared| [shared.pool, Level::standing(shared.prior)]);
            let lengths = key.lengths.iter().flat_map(|lengths| lengths.all());
            key.rows
                .iter()
                .map(|row| row.level)
                .chain(shared)
                .chain(lengths)
                .chain(key.surpluses.iter().map(|&(.., level)| level))
                .chain(key.areas.iter().flat_map(Areas::iter).flat_map(|(_, levels)| levels.all()))
                .all(Level::is_sane)
        };
        self.keys.decode().all(|key| key.is_some_and(is_sane))
            && self.routers.iter().all(|router| Level::standing(router.weight).is_sane())
    }
}

impl SavedKey {
    fn of(key: &Key, routers: &Routers) -> Self {
        let baselines = &key.baselines;
        let has_departed =
            baselines.rows.iter().any(|row| routers[row.router].standing == Standing::Departed);
        let shared = Class::ALL.into_iter().zip(&baselines.shared).map(|(class, it)| SavedShared {
            class,
            prior: it.prior,
            pool: if has_departed { key.pool_with_departed(class, routers) } else { it.pool },
        });
        let (rows, surpluses) = (baselines.rows.iter(), baselines.surpluses.0.iter());
        // What is known only in part is learned anew.
        let is_whole = !key.lacks_annexes(routers)
            && baselines.cold_classes(routers).is_none()
            && !(routers.are_nearly_warm() && baselines.exposure_ms < LEAST_LEARNED_MS);
        Self {
            net: key.prefix.into(),
            exposure_ms: if is_whole { baselines.exposure_ms.cast_unsigned() } else { 0 },
            is_newly_watched: baselines.watched_from.is_some() || !is_whole,
            day: Some(baselines.day),
            shared: shared.filter(|it| it.prior + it.pool.usual() > 0.0).collect(),
            rows: rows
                .map(|row| SavedRow {
                    vantage: routers[row.router].vantage,
                    class: row.class,
                    level: row.level,
                })
                .collect(),
            lengths: baselines.lengths.clone(),
            areas: Some(baselines.areas.clone()),
            surpluses: surpluses
                .map(|(&(router, slot), &level)| (routers[router].vantage, slot, level))
                .collect(),
        }
    }

    /// A cold key must stay cold, since a missing one counts as quiet.
    fn says_anything(&self) -> bool {
        !self.rows.is_empty() || !self.shared.is_empty() || self.exposure_ms == 0
    }
}
