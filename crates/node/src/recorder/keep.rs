//! Keeps on disk the floods that cannot be recorded, and the peaks that are not yet, so that they outlast a restart
//! of every server.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{LEASE, Mono};
use floodwatch_record::State;

use super::claims::Claims;
use crate::clock::Time;
use crate::kept::{Kept, KeptFile, Peak};
use crate::region::{Contact, Region};

/// Longer than a commit takes, so that a working cluster writes no flood. With a tick, each is a quarter of a second.
const KEEP_AFTER: Duration = Duration::from_millis(200);
const REWRITE_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default)]
pub(super) struct Keeper {
    on_disk: Bytes,
    has_floods: bool,
    next_write: Mono,
    /// Oldest first.
    writing: VecDeque<Writing>,
}

/// A peak is shown only once it is on a disk, so that no restart lowers it.
#[derive(Clone, Debug)]
struct Writing {
    since: Mono,
    bytes: Bytes,
    peaks: Vec<(RegionName, Vec<Peak>)>,
}

impl Claims {
    pub(super) fn take_kept(&mut self, state: &State, time: Time, kept: Bytes) {
        let Kept { floods, peaks, .. } = Kept::read(&kept);
        (self.keeper.on_disk, self.keeper.has_floods) = (kept, !floods.is_empty());
        for (name, episode) in floods {
            self.tell(state, time, &name, |region, state| region.on_kept(state, time, episode));
        }
        peaks.iter().for_each(|(name, peaks)| self.take_peaks(state, time, name, peaks));
    }

    pub(super) fn on_kept(&mut self, state: &State, bytes: &Bytes) {
        let written = self.keeper.writing.iter().position(|it| it.bytes == *bytes);
        self.show_peaks(state, written.map_or(0, |place| place + 1));
    }

    /// Of so many of the oldest writes.
    fn show_peaks(&mut self, state: &State, writes: usize) {
        for (name, peaks) in self.keeper.writing.drain(..writes).flat_map(|it| it.peaks) {
            let region = self.regions.get_mut(&name);
            region.into_iter().for_each(|region| region.on_peaks(state.region(&name), &peaks));
        }
    }

    /// Returns the bytes to store, if they have changed.
    pub(super) fn keep_pending(&mut self, state: &State, time: Time, contact: Contact) -> Option<Bytes> {
        // A disk that is stuck must not hide a flood's size.
        self.show_peaks(state, self.keeper.writing.partition_point(|it| time.mono.since(it.since) >= LEASE));
        let wait = if contact == Contact::Current { KEEP_AFTER } else { Duration::ZERO };
        let is_stuck = |region: &Region| region.is_owed() && region.stalled_for(time.mono) >= wait;
        let keeps_floods = self.keeper.has_floods
            || self.regions.values().any(|region| is_stuck(region) || region.doubtful(time).next().is_some());
        // The first floods do not wait behind a peak.
        if time.mono < self.keeper.next_write && keeps_floods == self.keeper.has_floods {
            return None;
        }
        let floods = self.regions.iter().filter(|_| keeps_floods);
        let floods: Vec<_> = floods
            .flat_map(|(name, region)| region.kept(time).map(|own| (name.clone(), own.clone())))
            .collect();
        let peaks =
            self.regions.iter().map(|(name, region)| (name.clone(), region.peaks(state.region(name))));
        let peaks: Vec<_> = peaks.filter(|(_, peaks)| !peaks.is_empty()).collect();
        self.keeper.has_floods = !floods.is_empty();
        let bytes = match floods.is_empty() && peaks.is_empty() {
            true => Bytes::new(),
            false => postcard::to_stdvec(&KeptFile::V4(floods, peaks.clone()))
                .expect("floods are plain data")
                .into(),
        };
        if !bytes.is_empty() {
            self.keeper.next_write = time.mono + REWRITE_EVERY;
        }
        if bytes == self.keeper.on_disk {
            return None;
        }
        self.keeper.on_disk = bytes.clone();
        self.keeper.writing.push_back(Writing { since: time.mono, bytes: bytes.clone(), peaks });
        Some(bytes)
    }
}
