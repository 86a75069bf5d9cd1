//! Baselines of which only the means are known. Each is taken to have stood for days.

use floodwatch_migrate::baselines::{KeyMeans, Means, RouterMean};
use floodwatch_model::time::UnixMs;

use super::{SavedKey, SavedRouter, SavedRow, SavedShared, Snapshot};
use crate::key::level::Level;
use crate::prefix::Prefix;
use crate::shard::unwatched::Extent;

impl Snapshot {
    /// None if they are damaged.
    pub fn of_means(Means { routers, keys, are_keys_missing }: Means) -> Option<Self> {
        let router =
            |RouterMean { vantage, weight, exposure_ms }| SavedRouter { vantage, weight, exposure_ms };
        let snapshot = Self {
            taken_at: UnixMs(0),
            sharing_routers: routers.len() as u32,
            routers: routers.into_iter().map(router).collect(),
            keys: keys.into_iter().map(key).collect(),
            unwatched: Vec::from_iter(
                are_keys_missing.then(|| (Prefix::default().into(), Extent::AllWithin)),
            ),
            list: None,
        };
        Some(snapshot).filter(Self::is_sane)
    }
}

fn key(KeyMeans { net, exposure_ms, shared, rows }: KeyMeans) -> SavedKey {
    let of_all = |(class, prior, pool)| SavedShared { class, prior, pool: Level::standing(pool) };
    let of_router = |(vantage, class, pps)| SavedRow { vantage, class, level: Level::standing(pps) };
    SavedKey {
        net,
        exposure_ms,
        is_newly_watched: false,
        day: None,
        shared: shared.into_iter().map(of_all).collect(),
        rows: rows.into_iter().map(of_router).collect(),
        lengths: None,
        areas: None,
    }
}
