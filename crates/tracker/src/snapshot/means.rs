//! The baselines of earlier releases. Each is taken to have stood for days.

use floodwatch_model::shape::Class;
use floodwatch_model::time::UnixMs;

use super::old_formats::{KeyMeans, KeyPeaks, Means, Peak, RouterMean};
use super::{SavedKey, SavedRouter, SavedRow, SavedShared, Snapshot};
use crate::baseline::level::Level;
use crate::baseline::{LENGTH_LEVELS, has_lengths};
use crate::prefix::Prefix;
use crate::routers::MEMORY_MS;
use crate::shard::unwatched::Extent;

impl Snapshot {
    /// Reads what a release up to 0.6.0 saved. None if it is damaged.
    pub fn from_old_bytes(bytes: &[u8]) -> Option<Self> {
        let Means { routers, keys, mut peaks, are_keys_missing } = Means::read(bytes)?;
        let router =
            |RouterMean { vantage, weight, exposure_ms }| SavedRouter { vantage, weight, exposure_ms };
        let snapshot = Self {
            taken_at: UnixMs(0),
            sharing_routers: routers.len() as u32,
            routers: routers.into_iter().map(router).collect(),
            keys: keys
                .into_iter()
                .map(|means| key(peaks.remove(&means.net).unwrap_or_default(), means))
                .collect(),
            unwatched: Vec::from_iter(
                are_keys_missing.then(|| (Prefix::default().into(), Extent::AllWithin)),
            ),
            list: None,
        };
        Some(snapshot).filter(Self::is_sane)
    }
}

fn key(peaks: KeyPeaks, KeyMeans { net, exposure_ms, shared, rows }: KeyMeans) -> SavedKey {
    let of_all = |(class, prior, pool)| SavedShared {
        class,
        prior,
        pool: level(pool, peaks.pools[class as usize].highest()),
    };
    let of_router = |(place, (vantage, class, pps)): (usize, _)| {
        let peak = peaks.rows.get(place).copied().map_or(0.0, Peak::highest);
        SavedRow { vantage, class, level: level(pps, peak) }
    };
    SavedKey {
        net,
        exposure_ms,
        is_newly_watched: false,
        day: None,
        shared: shared.into_iter().map(of_all).collect(),
        rows: rows.into_iter().enumerate().map(of_router).collect(),
        lengths: lengths(&peaks, exposure_ms).map(|all| Box::new((*all).into())),
        areas: None,
        surpluses: Vec::new(),
    }
}

/// The peak counts for a whole week from now.
fn level(mean: f32, peak: f32) -> Level {
    Level::with(mean, peak / 2.0, mean.max(peak))
}

/// Lengths were learned anew at each start. What their peaks lack of the classes' may be of any length.
fn lengths(peaks: &KeyPeaks, exposure_ms: u64) -> Option<Box<[Level; LENGTH_LEVELS]>> {
    let classes = Class::ALL.into_iter().filter(|&class| has_lengths(class));
    let total: f32 = classes.map(|class| peaks.totals[class as usize].highest()).sum();
    let each = peaks.lengths.map(Peak::highest);
    let lacking = (total - each.iter().sum::<f32>()).max(0.0);
    // The peaks of a young key count the time before it as idle.
    let covered_share = (exposure_ms as f32 / MEMORY_MS as f32).min(1.0);
    let each = each.map(|peak| (peak + lacking) / covered_share);
    (total * covered_share > 0.0).then(|| each.map(|peak| level(peak, peak)).into())
}
