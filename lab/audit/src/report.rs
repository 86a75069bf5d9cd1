//! What an audit found.

use std::collections::BTreeMap;
use std::fmt;

use floodwatch_model::names::RegionName;
use serde::Serialize;

/// How many cases of one broken promise are described.
const EXAMPLES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    /// A shown verdict is never changed, lost or reordered, and statuses agree with it.
    Durable,
    /// No stream skips or repeats a verdict, and no stream or read steps back.
    ForwardOnly,
    /// Each attack begins once, and changes and ends only while open. A verdict's summary agrees.
    Records,
    /// Without a flood no attack begins, and none names an innocent prefix.
    NoFalseAlarm,
    /// Without fresh data or a quorum, or under a flood, a region does not read clear. No attack ends early.
    NoFalseClear,
    /// A flood is flagged in time, with a target.
    Deadline,
    /// A plain flood's attack has its date, its vectors and about its size.
    Described,
    /// Outside outages, regions are known, alarms end, reads are answered, and streams are complete.
    Progress,
}

impl Promise {
    /// Whether it binds whatever is broken.
    pub fn is_safety(self) -> bool {
        !matches!(self, Self::Deadline | Self::Described | Self::Progress)
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Durable => "shown verdicts last",
            Self::ForwardOnly => "readers only go forward",
            Self::Records => "attacks begin, change and end in order",
            Self::Described => "attacks are described rightly",
            Self::NoFalseAlarm => "no false alarm",
            Self::NoFalseClear => "no false clear",
            Self::Deadline => "floods are flagged in time",
            Self::Progress => "readers are served",
        })
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Breaches {
    pub count: usize,
    pub examples: Vec<String>,
}

/// A flood that had a deadline.
#[derive(Clone, Debug, Serialize)]
pub struct Onset {
    pub region: RegionName,
    pub at_s: f64,
    /// Until the slowest reader had the alarm. Infinite (null in JSON) if one never did.
    pub took_ms: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct TimesToAlarm {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Empty if every promise held.
    pub broken: BTreeMap<Promise, Breaches>,
    /// How many different verdicts were shown.
    pub verdicts: usize,
    /// How many attacks they began.
    pub attacks: usize,
    /// How many floods the routers played, and how many of those had their victim named.
    pub victims: usize,
    pub victims_named: usize,
    pub onsets: Vec<Onset>,
    /// Floods with a deadline that were not timed, since an alarm was still open.
    pub untimed_onsets: usize,
    /// The share of region-time in which every reader had an unexpired status other than unknown.
    pub availability: f64,
}

impl Report {
    /// Nearest-rank percentiles. `None` if no flood was timed.
    pub fn times_to_alarm(&self) -> Option<TimesToAlarm> {
        let mut times: Vec<_> = self.onsets.iter().map(|onset| onset.took_ms).collect();
        times.sort_by(f64::total_cmp);
        let max_ms = *times.last()?;
        let percentile = |percent: usize| times[(times.len() * percent).div_ceil(100) - 1];
        Some(TimesToAlarm { p50_ms: percentile(50), p99_ms: percentile(99), max_ms })
    }

    /// How many times a safety promise was broken.
    pub fn wrong_verdicts(&self) -> usize {
        self.broken.iter().filter(|(promise, _)| promise.is_safety()).map(|(_, cases)| cases.count).sum()
    }

    pub(crate) fn breach(&mut self, promise: Promise, case: fmt::Arguments<'_>) {
        let breaches = self.broken.entry(promise).or_default();
        breaches.count += 1;
        if breaches.examples.len() < EXAMPLES {
            breaches.examples.push(case.to_string());
        }
    }
}

/// One line for each described breach.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, breaches) in &self.broken {
            writeln!(f, "BROKEN: {promise} ({} times)", breaches.count)?;
            for example in &breaches.examples {
                writeln!(f, "  {example}")?;
            }
        }
        Ok(())
    }
}
