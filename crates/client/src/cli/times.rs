//! Times in options, and plain ones beside the milliseconds in what is printed.

use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::Verdict;
use jiff::{Span, SpanRelativeTo};
use serde::Serialize;

use crate::clock;

/// A calendar time, or how long ago.
pub fn parse(text: &str) -> Result<UnixMs, String> {
    let ago = || {
        let span = text.parse::<Span>().ok()?.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?;
        Some(clock::now().wall - span.unsigned_abs())
    };
    let advice = "write how long ago, such as 90m or 7d, or a time, such as 2027-01-05 or 2027-01-05T14:00Z";
    UnixMs::from_plain(text).or_else(ago).ok_or_else(|| advice.into())
}

#[derive(Serialize)]
pub struct Dated<'a> {
    #[serde(flatten)]
    pub verdict: &'a Verdict,
    decided_at: String,
}

impl<'a> From<&'a Verdict> for Dated<'a> {
    fn from(verdict: &'a Verdict) -> Self {
        Self { verdict, decided_at: verdict.epoch.start().plain() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_names_its_zone_unless_it_is_a_date_or_an_age() {
        let plain = |text| parse(text).map(UnixMs::plain).ok();
        assert_eq!(plain("2027-01-05").unwrap(), "2027-01-05T00:00:00.000Z");
        assert_eq!(plain("2027-01-05 14:00+01:00").unwrap(), "2027-01-05T13:00:00.000Z");
        assert_eq!([plain("2027-01-05T14:00"), plain("90"), plain("3 months")], [None, None, None]);
        let week_ago = parse("7d").unwrap();
        assert_eq!(clock::now().wall.since(week_ago).as_secs() / 3600, 7 * 24);
    }
}
