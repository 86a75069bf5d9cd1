//! What the ports' own counters say about the samples.
//!
//! They tell an idle link from a router that has stopped sampling, since both send counters and nothing else.
//! And they show a port whose samples have fallen far behind its traffic, with no word of drops.

use std::collections::BTreeMap;

use super::wire::PortCount;
use crate::entrances::MAX_PORTS;
use crate::timing::{Micros, SECOND, seconds};

/// A port that is no longer polled has been removed.
const MEMORY: Micros = 120 * SECOND;
/// With more samples due in a second, a second without one is not chance.
const IDLE_SAMPLES_PER_SECOND: f32 = 10.0;
/// Fewer samples due between two polls prove nothing.
const ENOUGH_SAMPLES: f32 = 50.0;
/// Counters lag their poll by a second or so, which can double what a short interval seems to hold.
const SHORTFALL: f32 = 4.0;

#[derive(Default)]
pub struct Ports {
    polls: BTreeMap<u32, Poll>,
    /// A port whose samples fell short at its last poll, and when that stops counting.
    short: Option<(u32, Micros)>,
}

struct Poll {
    at: Micros,
    lag: u32,
    packets: Option<u32>,
    /// The packets that its samples stood for, up to then.
    sampled: Option<u32>,
    /// Since the poll before.
    per_second: Option<f32>,
    /// A port that samples only a part of its traffic never matches its counter, and is not held to it.
    has_matched: bool,
}

impl Ports {
    #[inline(never)]
    pub fn on_count(&mut self, now: Micros, count: PortCount, sampled: Option<u32>, sampling_rate: f32) {
        let PortCount { port, packets, lag, .. } = count;
        let mut poll = Poll { at: now, lag, packets, sampled, per_second: None, has_matched: false };
        match self.polls.get(&port) {
            None if self.polls.len() == MAX_PORTS => return,
            None => {}
            // Polls that waited in the socket are read together, which says nothing of their rate.
            Some(earlier) if now < earlier.at + SECOND / 10 => return,
            Some(earlier) => {
                let since = |now: Option<u32>, then: Option<u32>| Some(now?.wrapping_sub(then?) as f32);
                let (passed, interval) = (since(packets, earlier.packets), now - earlier.at);
                poll.per_second = passed.map(|passed| passed / seconds(interval));
                poll.has_matched = earlier.has_matched;
                self.short.take_if(|(short, _)| *short == port);
                if let (Some(passed), Some(sampled)) = (passed, since(sampled, earlier.sampled))
                    && passed > ENOUGH_SAMPLES * sampling_rate
                {
                    poll.has_matched |= passed < 2.0 * sampled;
                    if poll.has_matched && passed > SHORTFALL * sampled {
                        self.short = Some((port, now + 2 * interval));
                    }
                }
            }
        }
        self.polls.insert(port, poll);
    }

    /// Whether the counters show so few packets that sampling at this rate may well have found none.
    pub fn are_idle(&mut self, now: Micros, sampling_rate: f32) -> bool {
        self.polls.retain(|_, poll| now < poll.at + MEMORY);
        let per_second: Option<f32> = self.polls.values().map(|poll| poll.per_second).sum();
        let most = IDLE_SAMPLES_PER_SECOND * sampling_rate;
        !self.polls.is_empty() && per_second.is_some_and(|per_second| per_second < most)
    }

    /// The LAG that the port says it is a member of.
    pub fn lag_of(&self, port: u32) -> Option<u32> {
        self.polls.get(&port).map(|poll| poll.lag).filter(|&lag| lag != 0)
    }

    pub fn outrun_samples(&self, now: Micros) -> bool {
        self.short.is_some_and(|(_, until)| now < until)
    }
}
