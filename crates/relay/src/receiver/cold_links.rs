//! Which of a group's links have no normal yet, and carry much to victims.
//!
//! Such a link would learn the flood as its normal. Only the owner knows the victims, so its acks tell the sender.

use std::ops::RangeInclusive;

use floodwatch_model::names::VantageId;
use floodwatch_stream::time::Ms;
use floodwatch_stream::{Stream, Summary};
use rustc_hash::FxHashMap;

use super::inflow::Feed;
use crate::page::MOST_FLOODED;

/// Packets are counted for this long at a time. It spans two acks, and is a small part of a link's lesson.
const WINDOW_MS: Ms = 500;
/// With more of its packets going to victims, a link does not show what is normal.
const FLOODED_SHARE: f32 = 0.25;

/// By the router's place in the group.
#[derive(Default)]
pub struct ColdLinks {
    links: FxHashMap<usize, Link>,
    window_ends_at: Ms,
}

#[derive(Default)]
struct Link {
    /// Whether a sender has called it cold in this window.
    is_cold: bool,
    packets: f32,
    flooded_packets: f32,
    was_flooded: bool,
}

impl ColdLinks {
    /// For each delivery of any twin. `is_read` says whether the owner is given this one.
    #[inline]
    pub fn on_delivery(&mut self, router: usize, is_cold: bool, is_read: bool, summary: &Summary) {
        if is_cold {
            self.links.entry(router).or_default().is_cold = true;
        }
        if is_read && let Some(link) = self.links.get_mut(&router) {
            link.packets += summary.packets;
        }
    }

    pub fn on_flooded(&mut self, router: usize, packets: f32) {
        self.links.get_mut(&router).into_iter().for_each(|link| link.flooded_packets += packets);
    }

    /// Marks the deliveries whose packets to victims the owner must count.
    pub fn poll(&mut self, now: Ms, stream: &mut Stream) {
        if !self.links.is_empty() {
            stream.mark_cold_links(|router| !self.links.contains_key(&router));
        }
        if now >= self.window_ends_at {
            self.window_ends_at = now + WINDOW_MS;
            self.links.retain(|_, link| {
                let was_flooded = link.flooded_packets > FLOODED_SHARE * link.packets;
                std::mem::replace(link, Link { was_flooded, ..Link::default() }).is_cold
            });
        }
    }

    /// The runs of a sender's routers in which each cold link is flooded. Beyond so many, the last takes in the rest.
    pub fn flooded(&self, feeds: &[Feed]) -> Vec<RangeInclusive<VantageId>> {
        let (mut runs, mut is_open) = (Vec::<RangeInclusive<_>>::new(), false);
        for feed in feeds.iter().take_while(|_| !self.links.is_empty()) {
            let Some(link) = self.links.get(&feed.router) else { continue };
            let is_flooded = link.was_flooded || link.flooded_packets > FLOODED_SHARE * link.packets;
            if is_flooded {
                let joined = if is_open || runs.len() == MOST_FLOODED { runs.pop() } else { None };
                runs.push(joined.map_or(feed.vantage, |run| *run.start())..=feed.vantage);
            }
            is_open = is_flooded;
        }
        runs
    }
}
