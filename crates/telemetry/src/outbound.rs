//! The outbound floods that began in one hour. Each has its last sight as its end, also while it goes on.

use std::time::Duration;

use floodwatch_model::outbound::OutboundFlood;
use serde::{Deserialize, Serialize};

pub const HOUR_MS: u64 = 3_600_000;
/// A flood counts as over once it has not been seen for this long.
pub const OVER_AFTER: Duration = Duration::from_secs(10);
const MOST_FLOODS: usize = 1024;
/// So a router that makes floods up fills only its own share.
const MOST_FLOODS_EACH: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OutboundLog(pub Vec<OutboundFlood>);

impl OutboundLog {
    /// Twins, and each second's reports, tell of the same flood. They widen its dates, and their sizes are never added.
    pub fn add(&mut self, mut flood: OutboundFlood) {
        let reaches =
            |one: &OutboundFlood, other: &OutboundFlood| one.ended_ms >= Some(other.began_ms - OVER_AFTER);
        let is_same = |known: &&mut OutboundFlood| {
            (known.victim, &known.customer, &known.region) == (flood.victim, &flood.customer, &flood.region)
                && reaches(known, &flood)
                && reaches(&flood, known)
        };
        if let Some(known) = self.0.iter_mut().find(is_same) {
            if flood.peak_reported_bps > known.peak_reported_bps {
                std::mem::swap(known, &mut flood);
            }
            (known.began_ms, known.ended_ms) =
                (known.began_ms.min(flood.began_ms), known.ended_ms.max(flood.ended_ms));
            known.peak_reported_pps = known.peak_reported_pps.max(flood.peak_reported_pps);
            known.vectors.extend(flood.vectors);
            known.vectors.sort_unstable();
            known.vectors.dedup();
        } else if self.0.len() < MOST_FLOODS
            && self.0.iter().filter(|it| it.vantage == flood.vantage).count() < MOST_FLOODS_EACH
        {
            self.0.push(flood);
        }
    }

    /// It grows with each flood, with its length and with its peak.
    pub fn rank(&self) -> u64 {
        let length_ms =
            |it: &OutboundFlood| it.ended_ms.unwrap_or_default().since(it.began_ms).as_millis() as u64;
        self.0.iter().flat_map(|it| [1, length_ms(it), it.peak_reported_bps]).fold(0, u64::saturating_add)
    }
}
