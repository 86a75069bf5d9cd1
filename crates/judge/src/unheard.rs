//! The routers whose claims a judge is missing. Their links may be calm in a flood that only its sum would show.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, Mono};

use crate::victims::FRESH;

/// Several link pages come in this time, even from the slowest sender.
const SAID_FOR: Duration = LEASE;

/// Of one cell. Twins have the same routers, so each sender goes by its first.
#[derive(Default)]
pub(crate) struct Unheard {
    /// When each last said that it has claims, and how many routers it has.
    claiming: BTreeMap<VantageId, (Mono, usize)>,
    heard: BTreeMap<VantageId, Mono>,
}

impl Unheard {
    pub(crate) fn on_claiming(&mut self, now: Mono, routers: &[VantageId]) {
        self.claiming.extend(routers.first().map(|&first| (first, (now, routers.len()))));
    }

    pub(crate) fn on_claims(&mut self, now: Mono, routers: &[VantageId]) {
        self.heard.extend(routers.first().map(|&first| (first, now)));
    }

    pub(crate) fn count(&mut self, now: Mono) -> usize {
        self.claiming.retain(|_, (at, _)| now.since(*at) < SAID_FOR);
        let is_heard = |first| self.heard.get(first).is_some_and(|&at| now.since(at) < FRESH);
        self.claiming.iter().filter(|(first, _)| !is_heard(*first)).map(|(_, &(_, routers))| routers).sum()
    }
}
