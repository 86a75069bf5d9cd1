//! Reads the baselines that releases up to 0.5.0 saved.
//!
//! All of their formats begin with the same means. Of what follows those, it matters only whether some keys had no
//! room. They kept no peaks, so each mean is taken to have stood for days.

use floodwatch_model::claim::Class;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::Deserialize;

use super::{SavedKey, SavedRouter, SavedRow, SavedShared, Snapshot};
use crate::key::level::Level;
use crate::prefix::Prefix;
use crate::shard::unwatched::Extent;

#[derive(Deserialize)]
struct Means {
    routers: Vec<SavedRouter>,
    keys: Vec<FormerKey>,
    /// For how long all other keys had stayed under the count that picks one.
    quiet_ms: u64,
}

#[derive(Deserialize)]
struct FormerKey {
    net: IpNet,
    exposure_ms: u64,
    /// The prior and the pool.
    shared: Vec<(Class, f32, f32)>,
    rows: Vec<(VantageId, Class, f32)>,
}

/// What follows the means from 0.5.0 on.
#[derive(Deserialize)]
struct Circumstances {
    _list_digest: Option<u64>,
    troubles: Vec<Trouble>,
}

#[derive(Deserialize)]
struct Trouble {
    _vantage: VantageId,
    _harmless_faults: [Option<f32>; 2],
    busiest_key_without_room: Option<f32>,
}

/// `bytes` are those after the version.
pub fn read(bytes: &[u8]) -> Option<Snapshot> {
    let (Means { routers, keys, quiet_ms }, rest) = postcard::take_from_bytes(bytes).ok()?;
    let troubles =
        if rest.is_empty() { Vec::new() } else { postcard::from_bytes::<Circumstances>(rest).ok()?.troubles };
    let are_keys_missing =
        quiet_ms == 0 || troubles.iter().any(|trouble| trouble.busiest_key_without_room.is_some());
    let key = |FormerKey { net, exposure_ms, shared, rows }| SavedKey {
        net,
        exposure_ms,
        is_newly_watched: false,
        day: None,
        shared: shared
            .into_iter()
            .map(|(class, prior, pool)| SavedShared { class, prior, pool: Level::standing(pool) })
            .collect(),
        rows: rows
            .into_iter()
            .map(|(vantage, class, pps)| SavedRow { vantage, class, level: Level::standing(pps) })
            .collect(),
        lengths: None,
        areas: None,
    };
    Some(Snapshot {
        taken_at: UnixMs(0),
        sharing_routers: routers.len() as u32,
        routers,
        keys: keys.into_iter().map(key).collect(),
        unwatched: Vec::from_iter(are_keys_missing.then(|| (Prefix::default().into(), Extent::AllWithin))),
        list: None,
    })
}
