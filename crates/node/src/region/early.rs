//! Kept floods whose dates lie ahead of the time. Either wrong clocks stamped them, or most members' clocks are behind.
//!
//! Only in the second case does the time leap past them. To wait until it gets there would prove nothing, so each
//! is held against the time less its wait.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::time::UnixMs;
use ipnet::IpNet;

use super::episode::Episode;
use super::pending::MAX_VICTIMS;
use crate::clock::Time;

/// After that its stamps are taken to be wrong. A restart forgets the wait, and they must not have come true by then.
const LONGEST_WAIT: Duration = Duration::from_secs(600);

/// By victim and start. Each is `ahead` since it came here.
#[derive(Clone, Debug, Default)]
pub(super) struct Early(BTreeMap<(Option<IpNet>, UnixMs), Episode>);

impl Early {
    pub(super) fn add(&mut self, episode: Episode, time: Time) {
        if self.0.len() < MAX_VICTIMS {
            let episode = Episode { ahead: Some(time.mono), ..episode };
            let key = (episode.begin.victim, episode.begin.began);
            self.0.entry(key).and_modify(|own| own.merge(&episode)).or_insert(episode);
        }
    }

    /// Those that have turned out to be of the past.
    pub(super) fn take_past(&mut self, time: Time) -> Vec<Episode> {
        let wait = |own: &Episode| time.mono.since(own.ahead.unwrap_or(time.mono));
        self.0.retain(|_, own| wait(own) < LONGEST_WAIT);
        let past = self.0.extract_if(.., |_, own| time.is_known() && own.seen + wait(own) <= time.latest);
        past.map(|(_, own)| Episode { ahead: None, ..own }).collect()
    }

    pub(super) fn retain(&mut self, keeps: impl Fn(&Episode) -> bool) {
        self.0.retain(|_, own| keeps(own));
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Episode> {
        self.0.values()
    }
}
