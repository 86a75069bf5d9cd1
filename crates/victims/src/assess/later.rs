//! Finds the hosts whose floods began after a carpet's last samples.
//!
//! The windows show a carpet for seconds after it has stopped. Such a flood is no part of it, and must add nothing to
//! its size or its entrances.

use floodwatch_judge::victims::carpet;
use floodwatch_model::claim::Finding;

use super::Assessor;
use super::carpets::LOUD;
use crate::watch::{Entry, Watch};

impl Assessor<'_> {
    /// The carpet's loud hosts that have had most of their samples since it stopped, in order.
    pub(super) fn later_hosts(&self, watch: &Watch, entries: &[Entry], carpet: &Finding) -> Vec<u16> {
        let inside = carpet::hosts(watch.key.net(), carpet.victim);
        let has_risen = |entry: &&Entry| watch.risen >> entry.class as u32 & 1 == 1;
        let risen = entries.iter().filter(has_risen).filter(|entry| inside.contains(&entry.host));
        let mut risen: Vec<_> = risen.collect();
        risen.sort_unstable_by_key(|entry| (entry.host, entry.age(self.now)));
        let mut hosts: Vec<_> = risen.chunk_by(|a, b| a.host == b.host).collect();
        hosts.sort_unstable_by_key(|samples| samples.len());
        let usual = hosts.get(hosts.len() / 2).map_or(0, |samples| samples.len());
        let (even, loud) = hosts.split_at(hosts.partition_point(|samples| samples.len() < LOUD * usual));
        // The rule takes a host's samples for the carpet's if they are of its kind, so the other hosts have a say.
        let even_ms = even.iter().map(|samples| samples[0].age(self.now)).min();
        let stopped_ms = even_ms.unwrap_or(0).max(carpet.latest_ms.into());
        let later = loud.iter().filter(|samples| samples[samples.len() / 2].age(self.now) < stopped_ms);
        let mut later: Vec<_> = later.map(|samples| samples[0].host).collect();
        later.sort_unstable();
        later
    }
}
