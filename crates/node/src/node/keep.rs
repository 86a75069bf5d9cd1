//! Keeps on disk the floods that cannot be recorded, so that they outlast a restart of every server.

use std::time::Duration;

use bytes::Bytes;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Mono, Now};
use serde::{Deserialize, Serialize};

use super::Node;
use crate::action::Action;
use crate::region::Episode;

/// Far longer than a commit takes, so that a working cluster never writes these.
const KEEP_AFTER: Duration = Duration::from_millis(250);
const REWRITE_EVERY: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
enum Kept {
    V1(Vec<(RegionName, Episode)>),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Keeper {
    on_disk: Bytes,
    next_write: Mono,
}

impl Node {
    /// Bytes that cannot be read are passed over: the other servers that heard the floods keep them too.
    pub(super) fn take_kept(&mut self, now: Now, kept: Bytes) {
        let time = self.time(now);
        for (name, episode) in postcard::from_bytes(&kept).map_or(Vec::new(), |Kept::V1(floods)| floods) {
            self.tell(time, &name, |region, state| region.on_kept(state, time, episode));
        }
        self.keeper.on_disk = kept;
    }

    pub(super) fn keep_pending(&mut self, now: Mono) {
        let is_stalled = self
            .regions
            .values()
            .any(|region| region.stalled_for(now) >= KEEP_AFTER || region.doubtful().next().is_some());
        if now < self.keeper.next_write || (!is_stalled && self.keeper.on_disk.is_empty()) {
            return;
        }
        let owed = self
            .regions
            .iter()
            .flat_map(|(name, region)| region.kept().map(|own| (name.clone(), own.clone())));
        let bytes = match owed.collect::<Vec<_>>() {
            floods if floods.is_empty() => Bytes::new(),
            floods => postcard::to_stdvec(&Kept::V1(floods)).expect("floods are plain data").into(),
        };
        self.keeper.next_write = now + REWRITE_EVERY;
        if bytes != self.keeper.on_disk {
            self.keeper.on_disk = bytes.clone();
            self.actions.push_back(Action::Keep(bytes));
        }
    }
}
