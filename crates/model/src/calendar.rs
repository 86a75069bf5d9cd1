//! Times as people and spreadsheets write them.

use jiff::Timestamp;

use crate::time::UnixMs;

impl UnixMs {
    /// A calendar time, which prints as RFC 3339 in UTC.
    pub fn timestamp(self) -> Timestamp {
        let time = i64::try_from(self.0).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
        time.unwrap_or(Timestamp::MAX)
    }

    /// Such as `2027-01-05T11:58:34.190Z`. Each is as long as any other, so they sort as text.
    pub fn plain(self) -> String {
        format!("{:.3}", self.timestamp())
    }

    /// Reads RFC 3339, or a date as its first moment in UTC.
    pub fn from_plain(text: &str) -> Option<Self> {
        let time: Timestamp = text.parse().or_else(|_| format!("{text}T00:00Z").parse()).ok()?;
        Some(Self(time.as_millisecond().max(0) as u64))
    }
}
