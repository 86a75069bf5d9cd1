//! A roster written as ranges: `"1-1250, 4000"`.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use floodwatch_model::names::VantageId;
use serde::{Deserialize, Serialize};

const MAX_GUARD: u64 = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct VantageIds(Vec<RangeInclusive<u32>>);

impl VantageIds {
    pub fn iter(&self) -> impl Iterator<Item = VantageId> {
        self.0.iter().cloned().flatten().map(VantageId)
    }

    pub fn contains(&self, vantage: VantageId) -> bool {
        self.0.iter().any(|range| range.contains(&vantage.0))
    }

    /// Counts without listing, so that an enormous range is refused quickly.
    pub fn count(&self) -> u64 {
        self.0.iter().map(|range| u64::from(range.end() - range.start()) + 1).sum()
    }

    /// Lists them as a guard. The limit keeps a mistyped range from taking all memory.
    pub fn guard(&self) -> Result<Vec<VantageId>, String> {
        match self.count() {
            ..=MAX_GUARD => Ok(self.iter().collect()),
            count => Err(format!("the guard \"{self}\" has {count} routers: the limit is {MAX_GUARD}")),
        }
    }
}

impl FromIterator<VantageId> for VantageIds {
    fn from_iter<I: IntoIterator<Item = VantageId>>(ids: I) -> Self {
        let mut ids: Vec<u32> = ids.into_iter().map(|id| id.0).collect();
        ids.sort_unstable();
        Self(ids.chunk_by(|a, b| b - a == 1).map(|run| run[0]..=run[run.len() - 1]).collect())
    }
}

impl FromStr for VantageIds {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |digits: &str| {
            // "1,000" would otherwise read as the vantages 1 and 0.
            digits.parse::<u32>().ok().filter(|_| digits == "0" || !digits.starts_with('0'))
        };
        let text = text.split('-').map(str::trim).collect::<Vec<_>>().join("-");
        let ranges = text.split([',', ' ', ';', '\t']).filter(|part| !part.is_empty()).map(|part| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            match (number(first), number(last)) {
                (Some(first), Some(last)) if first <= last => Ok(first..=last),
                _ => Err(format!(
                    "{part:?} is not a vantage's number or a range: write them as \"1-1250, 4000\""
                )),
            }
        });
        ranges.collect::<Result<_, _>>().map(Self)
    }
}

impl TryFrom<String> for VantageIds {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<VantageIds> for String {
    fn from(ids: VantageIds) -> Self {
        ids.to_string()
    }
}

impl fmt::Display for VantageIds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, range) in self.0.iter().enumerate() {
            write!(f, "{}{}", if index == 0 { "" } else { ", " }, range.start())?;
            if range.end() != range.start() {
                write!(f, "-{}", range.end())?;
            }
        }
        Ok(())
    }
}
