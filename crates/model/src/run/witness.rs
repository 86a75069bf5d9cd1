//! The routers that see a flood.

use serde::{Deserialize, Serialize};

use crate::names::VantageId;

/// A run may list 32 of these, so each rate is sent and stored in one byte, to within 6%.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Witness {
    pub vantage: VantageId,
    /// Its own figure for the flood.
    #[serde(with = "one_byte")]
    pub pps: u64,
    /// Its part of the run's baseline.
    #[serde(with = "one_byte")]
    pub baseline_pps: u64,
}

/// A float with five bits of exponent and three of fraction. It is exact up to 16, and ends at 16 billion.
pub(super) mod one_byte {
    use serde::{Deserialize, Deserializer, Serializer};

    fn encode(value: u64) -> u8 {
        let shift = value.max(8).ilog2() - 3;
        let rounded = value.saturating_add((1 << shift) / 2) >> shift;
        (8 * u64::from(shift) + rounded).try_into().unwrap_or(u8::MAX)
    }

    fn decode(code: u8) -> u64 {
        let shift = (code / 8).saturating_sub(1);
        u64::from(code - 8 * shift) << shift
    }

    pub fn serialize<S: Serializer>(value: &u64, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u8(encode(*value))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        u8::deserialize(from).map(decode)
    }

    #[test]
    fn a_rate_is_rounded_once_and_by_little() {
        assert!((0..=u8::MAX).all(|code| encode(decode(code)) == code));
        for value in (0..2400).map(|root: u64| root.pow(3) + root % 7) {
            assert!(decode(encode(value)).abs_diff(value) <= value / 16, "{value}");
        }
        assert_eq!(encode(u64::MAX), u8::MAX);
    }
}
