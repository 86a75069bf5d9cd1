//! What the ports' own counters say about the samples.
//!
//! They tell an idle link from a router that has stopped sampling, since both send counters and nothing else.
//! And they show a port whose samples stand for far less than its traffic: by a wrong rate, or by drops that it hides.

use std::collections::BTreeMap;

use super::wire::PortCount;
use crate::entrances::MAX_PORTS;
use crate::quality::{COUNTED_SAMPLES, COUNTER_SHORTFALL};
use crate::timing::{Micros, SECOND, seconds};

/// A port that is no longer polled has been removed.
const MEMORY: Micros = 120 * SECOND;
/// With more samples due in a second, a second without one is not chance.
const IDLE_SAMPLES_PER_SECOND: f32 = 10.0;

#[derive(Default)]
pub struct Ports {
    polls: BTreeMap<u32, Poll>,
    /// The latest of theirs.
    short_until: Micros,
}

/// What a port's samples have stood for.
#[derive(Clone, Copy)]
pub struct Sampled {
    /// It wraps.
    pub packets: u32,
    /// Whether the port surely samples what comes in. Otherwise it may sample only what leaves.
    pub is_incoming: bool,
    /// Whether the sampler's own count of packets agrees. What else the port counts never reaches the sampler.
    pub is_borne_out: bool,
}

struct Poll {
    at: Micros,
    count: PortCount,
    /// The packets that its samples stood for, up to then.
    sampled: Option<u32>,
    /// Since the poll before.
    per_second: Option<f32>,
    /// Whether its samples have ever stood for most of what came in.
    has_matched: bool,
    /// If its samples fell short since the poll before, when that stops counting.
    short_until: Micros,
}

impl Ports {
    #[inline(never)]
    pub fn on_count(&mut self, now: Micros, count: PortCount, sampled: Option<Sampled>, sampling_rate: f32) {
        let is_borne_out = sampled.is_some_and(|it| it.is_borne_out);
        let (is_incoming, sampled) = (sampled.is_some_and(|it| it.is_incoming), sampled.map(|it| it.packets));
        let mut poll = Poll { at: now, count, sampled, per_second: None, has_matched: false, short_until: 0 };
        match self.polls.get(&count.port) {
            None if self.polls.len() == MAX_PORTS => return,
            None => {}
            // Polls that waited in the socket are read together, which says nothing of their rate.
            Some(earlier) if now < earlier.at + SECOND / 10 => return,
            Some(earlier) => {
                let since = |now: Option<u32>, then: Option<u32>| Some(now?.wrapping_sub(then?) as f32);
                let (came, interval) = (since(count.packets, earlier.count.packets), now - earlier.at);
                poll.per_second = came.map(|came| came / seconds(interval));
                poll.has_matched = earlier.has_matched;
                let enough = COUNTED_SAMPLES * sampling_rate;
                if let (Some(came), Some(sampled)) = (came, since(sampled, earlier.sampled)) {
                    poll.has_matched |= came > enough && came < 2.0 * sampled;
                    let left =
                        since(count.sent, earlier.count.sent).filter(|_| !is_incoming && !poll.has_matched);
                    let is_sampled_in_part = is_borne_out && !poll.has_matched;
                    let counted = left.map_or(came, |left| left.min(came));
                    if !is_sampled_in_part && counted > enough.max(COUNTER_SHORTFALL * sampled) {
                        poll.short_until = now + 2 * interval;
                    }
                }
            }
        }
        self.short_until = self.short_until.max(poll.short_until);
        if self
            .polls
            .insert(count.port, poll)
            .is_some_and(|earlier| earlier.short_until == self.short_until && now < self.short_until)
        {
            self.short_until = self.polls.values().map(|poll| poll.short_until).max().unwrap_or(0);
        }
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
        self.polls.get(&port).map(|poll| poll.count.lag).filter(|&lag| lag != 0)
    }

    pub fn outrun_samples_until(&self) -> Micros {
        self.short_until
    }
}
