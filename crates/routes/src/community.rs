//! BGP communities: standard (RFC 1997) and large (RFC 8092).

use std::fmt;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize, Serializer};

/// RFC 7999: the BLACKHOLE community, and NO_EXPORT to keep the route from spreading.
pub const BLACKHOLE: [Community; 2] = [Community::Standard(65_535, 666), NO_EXPORT];
/// RFC 1997: the route stays inside the AS.
pub const NO_EXPORT: Community = Community::Standard(65_535, 65_281);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub enum Community {
    Standard(u16, u16),
    Large(u32, u32, u32),
}

impl TryFrom<String> for Community {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let numbers: Result<Vec<u32>, _> = text.split(':').map(str::parse).collect();
        match numbers.as_deref() {
            Ok(&[a, b]) if let (Ok(a), Ok(b)) = (a.try_into(), b.try_into()) => Ok(Self::Standard(a, b)),
            Ok(&[a, b, c]) => Ok(Self::Large(a, b, c)),
            _ => bail!("{text:?} is not a community like \"64500:10\" (up to 65535) or \"4200000000:1:10\""),
        }
    }
}

impl fmt::Display for Community {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Standard(a, b) => write!(f, "{a}:{b}"),
            Self::Large(a, b, c) => write!(f, "{a}:{b}:{c}"),
        }
    }
}

impl Serialize for Community {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_community_cannot_carry_words_to_exabgp(text in "[0-9+]{0,6}(:[0-9]{0,11}){0,3}(\\PC|\n){0,2}") {
            if let Ok(community) = Community::try_from(text) {
                let sent = community.to_string();
                prop_assert!(sent.bytes().all(|byte| byte.is_ascii_digit() || byte == b':'));
                prop_assert_eq!(Community::try_from(sent).unwrap(), community);
            }
        }
    }
}
