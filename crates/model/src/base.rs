//! What a client knew of the configuration and of maintenance when it decided on a change.
//!
//! A request can be held up for any time, by a proxy or a stalled server, while its client gives up and makes a later
//! change. So each request names its base, and is refused if something that it touches has been written since.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::time::UnixMs;

/// Where any token may read the present base.
pub const PATH: &str = "/v1/base";

/// A position in each zone's ledger. A zone finds its own among them, so hubs and servers take the same text.
#[derive(Clone, Debug, Default, PartialEq, Eq, ToSchema)]
#[schema(value_type = String)]
pub struct Base(Vec<(u64, Position)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// Of the configuration.
    pub version: u64,
    /// The number of the schedule of maintenance.
    pub schedule: u64,
}

/// The last write of a row, or of a router's maintenance. It is stored, so its layout never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Write {
    /// The version of the configuration, or the number of the schedule, that it made.
    pub version: u64,
    /// Its rank among the writes in all zones. A hub gives one stamp to all zones' parts of a change.
    pub stamp: u64,
}

/// A stamp is a time in milliseconds, followed by this many random bits, so that no two changes share one.
const RANDOM_BITS: u32 = 20;

/// A stamp that is above `last`, and not before `now`.
pub fn next_stamp(last: u64, now: UnixMs, random: u64) -> u64 {
    last.max(now.0 << RANDOM_BITS).saturating_add(1 + random % (1 << RANDOM_BITS))
}

/// The latest time that a hub's stamp may have. No clock is so wrong. A fixed limit would not do: whoever sent a
/// stamp just under it would leave no higher one for any later change.
pub fn latest_stamped_time(now: UnixMs) -> UnixMs {
    now + Duration::from_hours(24 * 365 * 100)
}

/// The time in a row's stamp.
pub fn time_of_stamp(stamp: u64) -> UnixMs {
    UnixMs(stamp >> RANDOM_BITS)
}

/// The answer to `GET /v1/base`.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct BasePage {
    pub base: Base,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("give the text that an answer had as its `base`")]
pub struct BadBase;

impl Base {
    /// Of one zone. A recovery changes the ledger's identity, and may use a version's number again.
    pub fn new(ledger: [u8; 16], position: Position) -> Self {
        Self(vec![(short(ledger), position)])
    }

    pub fn in_ledger(&self, ledger: [u8; 16]) -> Option<Position> {
        self.0.iter().find(|(own, _)| *own == short(ledger)).map(|&(_, position)| position)
    }
}

fn short(ledger: [u8; 16]) -> u64 {
    (u128::from_be_bytes(ledger) >> 64) as u64
}

/// Joins the bases of several zones. Of two for one zone, the first counts.
impl FromIterator<Self> for Base {
    fn from_iter<I: IntoIterator<Item = Self>>(bases: I) -> Self {
        let mut zones: Vec<_> = bases.into_iter().flat_map(|base| base.0).collect();
        zones.sort_by_key(|&(ledger, _)| ledger);
        zones.dedup_by_key(|&mut (ledger, _)| ledger);
        Self(zones)
    }
}

impl fmt::Display for Base {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("b")?;
        self.0.iter().try_for_each(|(ledger, at)| write!(f, "_{ledger:x}-{}-{}", at.version, at.schedule))
    }
}

impl FromStr for Base {
    type Err = BadBase;

    fn from_str(text: &str) -> Result<Self, BadBase> {
        let zone = |text: &str| {
            let [ledger, version, schedule] = *Vec::from_iter(text.split('-')) else { return None };
            let position = Position { version: version.parse().ok()?, schedule: schedule.parse().ok()? };
            Some((u64::from_str_radix(ledger, 16).ok()?, position))
        };
        let mut parts = text.split('_');
        parts
            .next()
            .filter(|&mark| mark == "b")
            .and_then(|_| parts.map(zone).collect())
            .map(Self)
            .ok_or(BadBase)
    }
}

impl Serialize for Base {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Base {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}

#[test]
fn each_zone_finds_its_own_position_in_the_text_and_other_texts_are_refused() {
    let at = |version| Position { version, schedule: 7 };
    let zones = [(2, 40), (1, 5), (2, 39)].map(|(ledger, version)| Base::new([ledger; 16], at(version)));
    let base: Base = Base::from_iter(zones).to_string().parse().unwrap();
    assert_eq!([1, 2, 3].map(|ledger| base.in_ledger([ledger; 16])), [Some(at(5)), Some(at(40)), None]);
    assert_eq!(Base::default().to_string().parse(), Ok(Base::default()));
    for text in ["", "412", "b_", "b_1-2", "b_1-2-3-4", "b_x-2-3", "c_1-2-3"] {
        assert_eq!(text.parse::<Base>(), Err(BadBase), "{text}");
    }
}
