//! How releases up to 0.6.0 saved their baselines. These types are frozen.
//!
//! Each of their formats adds to the one before. Beside the means, it matters whether some keys had no room, and what
//! peaks 0.6.0 kept.

use std::collections::BTreeMap;

use floodwatch_model::names::VantageId;
use floodwatch_model::shape::{CLASSES, Class};
use ipnet::IpNet;
use serde::Deserialize;
use serde::de::DeserializeOwned;

/// The first byte of each format is below this.
const VERSIONS_END: u8 = 4;

pub struct Means {
    pub routers: Vec<RouterMean>,
    pub keys: Vec<KeyMeans>,
    /// Of the keys whose traffic could return as a flood.
    pub peaks: BTreeMap<IpNet, KeyPeaks>,
    /// If not, every other key was quiet.
    pub are_keys_missing: bool,
}

#[derive(Deserialize)]
pub struct RouterMean {
    pub vantage: VantageId,
    pub weight: f32,
    pub exposure_ms: u64,
}

#[derive(Deserialize)]
pub struct KeyMeans {
    pub net: IpNet,
    pub exposure_ms: u64,
    /// The prior and the pool.
    pub shared: Vec<(Class, f32, f32)>,
    pub rows: Vec<(VantageId, Class, f32)>,
}

/// The highest value of one mean, in this week and the last.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Peak([f32; 2]);

impl Peak {
    pub fn highest(self) -> f32 {
        self.0[0].max(self.0[1])
    }
}

/// The rows are in packets a second, and the rest in samples.
#[derive(Default, Deserialize)]
pub struct KeyPeaks {
    pub pools: [Peak; CLASSES],
    /// Of each class, but for its largest routers.
    pub totals: [Peak; CLASSES],
    pub lengths: [Peak; 32],
    _week_ms: u64,
    /// In the order of the key's rows.
    pub rows: Vec<Peak>,
}

/// The counters of the routers that lacked room: counts, weight, seed and age.
type Sketches = Vec<(VantageId, (Vec<u8>, f32, u64, f32))>;

/// What follows the means from 0.5.0 on.
#[derive(Default, Deserialize)]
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

impl Means {
    pub fn read(bytes: &[u8]) -> Option<Self> {
        // `quiet_ms` is for how long all other keys had stayed under the count that picks one.
        let ((version, routers, keys, quiet_ms), mut rest): ((u8, _, _, u64), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let Circumstances { troubles, .. } = take_if(version >= 1, &mut rest)?;
        let _: Sketches = take_if(version >= 2, &mut rest)?;
        let peaks = take_if(version >= 3, &mut rest)?;
        let are_keys_missing =
            quiet_ms == 0 || troubles.iter().any(|trouble| trouble.busiest_key_without_room.is_some());
        (version < VERSIONS_END).then_some(Self { routers, keys, peaks, are_keys_missing })
    }
}

fn take_if<T: Default + DeserializeOwned>(is_there: bool, bytes: &mut &[u8]) -> Option<T> {
    let (part, rest) = if is_there { postcard::take_from_bytes(bytes).ok()? } else { (T::default(), *bytes) };
    *bytes = rest;
    Some(part)
}
