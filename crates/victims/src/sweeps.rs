//! How often a router's flow cache is swept. Each sweep exports the short flows of that long in one lump.

use floodwatch_model::claim::LONGEST_MS;

/// Routers sweep about once a second. A cache that seems quicker may be several that take turns.
const LEAST_MS: u64 = 1000;
/// Software exporters sweep once a minute unless told otherwise.
const MOST_MS: u64 = 60_000;
/// The longest that one lump may take to arrive.
const SENDING_MS: u64 = 5000;

/// Times are in milliseconds.
#[derive(Default)]
pub struct Sweeps {
    /// When the present lump began, and when its latest record came.
    lump: Option<(u64, u64)>,
    period: u64,
    /// Whether a second lump has shown the period.
    pub is_measured: bool,
}

impl Sweeps {
    /// Returns how much time the lump that these records are part of stands for.
    pub fn on_records(&mut self, now: u64) -> u64 {
        let began = match self.lump {
            // Nothing is known of the first, but that it may be a minute's.
            None => {
                self.period = MOST_MS;
                now
            }
            // A lump ends with a pause, or when it has taken so long that the export is steady.
            Some((began, latest))
                if now >= latest + LEAST_MS / 2
                    || now >= began + (self.period / 2).clamp(LEAST_MS, SENDING_MS) =>
            {
                (self.period, self.is_measured) = ((now - began).clamp(LEAST_MS, MOST_MS), true);
                now
            }
            Some((began, _)) => began,
        };
        self.lump = Some((began, now));
        self.period
    }

    /// How long after its latest records the next are overdue. By then those have all been played.
    pub fn overdue_ms(&self) -> u64 {
        self.period + LEAST_MS / 2
    }

    /// Whether a window can hold samples that were laid in the past.
    pub fn is_recent(&self, now: u64) -> bool {
        self.lump.is_some_and(|(_, latest)| now <= latest + u64::from(LONGEST_MS))
    }
}
