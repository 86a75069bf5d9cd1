//! Fetching missed verdicts from members that have them, a page at a time.

use std::collections::{BTreeMap, VecDeque};

use floodwatch_model::names::{RegionName, ServerName};

use crate::message::Body;

/// Verdicts asked for at once, over all regions. It bounds memory, and the work put on a source.
pub const WINDOW: usize = 16_384;
const PATIENCE_TICKS: u32 = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Lag {
    /// Members and the heads that they have synced. The first is the one asked.
    sources: VecDeque<(ServerName, u64)>,
    /// Zero when no page is on its way.
    ticks_to_wait: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CatchUp(BTreeMap<RegionName, Lag>);

impl CatchUp {
    pub fn on_ahead(&mut self, member: &ServerName, region: &RegionName, seq: u64) {
        let sources = &mut self.0.entry(region.clone()).or_default().sources;
        match sources.iter_mut().find(|(source, _)| source == member) {
            // An overtaken message must not talk us out of a verdict that recovery is waiting for.
            Some((_, known)) => *known = seq.max(*known),
            None => sources.push_back((member.clone(), seq)),
        }
    }

    pub fn on_page(&mut self, region: &RegionName) {
        if let Some(lag) = self.0.get_mut(region) {
            lag.ticks_to_wait = 0;
        }
    }

    pub fn on_tick(&mut self) {
        for lag in self.0.values_mut().filter(|lag| lag.ticks_to_wait > 0) {
            lag.ticks_to_wait -= 1;
            if lag.ticks_to_wait == 0 {
                lag.sources.rotate_left(1);
            }
        }
    }

    pub fn take_requests(&mut self, seq_of: impl Fn(&RegionName) -> u64) -> Vec<(ServerName, Body)> {
        self.0.retain(|region, lag| {
            lag.sources.retain(|(_, seq)| *seq > seq_of(region));
            !lag.sources.is_empty()
        });
        let limit = WINDOW.div_ceil(self.0.len().max(1));
        let idle = self.0.iter_mut().filter(|(_, lag)| lag.ticks_to_wait == 0);
        idle.map(|(region, lag)| {
            lag.ticks_to_wait = PATIENCE_TICKS;
            (lag.sources[0].0.clone(), Body::Fetch { region: region.clone(), after: seq_of(region), limit })
        })
        .collect()
    }
}
