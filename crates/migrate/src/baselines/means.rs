//! The baselines of a cell's destinations.
//!
//! All of their formats begin with the same means. Of what follows those, it matters only whether some keys had no
//! room. They kept no peaks.

use floodwatch_model::names::VantageId;
use floodwatch_model::shape::Class;
use ipnet::IpNet;
use serde::Deserialize;

/// The first byte of each format is below this.
const VERSIONS_END: u8 = 4;

pub struct Means {
    pub routers: Vec<RouterMean>,
    pub keys: Vec<KeyMeans>,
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

impl Means {
    pub fn read(bytes: &[u8]) -> Option<Self> {
        // `quiet_ms` is for how long all other keys had stayed under the count that picks one.
        let ((version, routers, keys, quiet_ms), rest): ((u8, _, _, u64), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let troubles = if rest.is_empty() {
            Vec::new()
        } else {
            postcard::from_bytes::<Circumstances>(rest).ok()?.troubles
        };
        let are_keys_missing =
            quiet_ms == 0 || troubles.iter().any(|trouble| trouble.busiest_key_without_room.is_some());
        (version < VERSIONS_END).then_some(Self { routers, keys, are_keys_missing })
    }
}
