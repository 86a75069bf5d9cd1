//! An outbox's file: a magic number, and then frames. Each frame has its length, a checksum, and all that has changed
//! since the last. So any number of whole frames gives the outbox as it was at one moment, and a torn write costs only
//! the last 200 ms.
//!
//! The file is written behind the batches and not ahead of them, or every alarm would wait for a sync. It holds active
//! runs even when the ledger has them, because only the file can say how long they lasted in an outage.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::run::{Incarnation, Owner, OwnerClock, Run, RunId, RunState, Watched};
use floodwatch_model::time::{Mono, UnixMs};
use serde::{Deserialize, Serialize};

use super::{MachineBoot, Outbox};
use crate::fold::likely_last_sight;
use crate::frames;

/// The last byte is the format's version.
const MAGIC: [u8; 4] = *b"FWO\x03";
/// Its runs have no weights, and read as they are.
const MAGIC_2: [u8; 4] = *b"FWO\x02";
/// A change is written this long after it was made, together with all that have followed it. That a run has gone
/// on counts as a change.
const WRITE_AFTER: Duration = Duration::from_millis(200);
/// How often the file of an owner with no run says that the watch over its cells has gone on.
const DATE_EVERY: Duration = Duration::from_secs(1);
/// The file is written anew when it has grown by its own first length and this much.
const SLACK_BYTES: usize = 256 << 10;

/// What the shell must do with the file. If it cannot, it calls [`Outbox::on_write_failed`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Write {
    /// Add these bytes at its end, and sync it.
    Append(Vec<u8>),
    /// Put these bytes in its place, atomically.
    Replace(Vec<u8>),
}

impl Write {
    /// For a file that is kept in memory.
    pub fn apply_to(self, file: &mut Vec<u8>) {
        match self {
            Self::Append(bytes) => file.extend(bytes),
            Self::Replace(bytes) => *file = bytes,
        }
    }

    /// Makes one write of this and the next, for a disk that is behind.
    pub fn absorb(&mut self, next: Self) {
        match (self, next) {
            (Self::Append(bytes) | Self::Replace(bytes), Self::Append(more)) => bytes.extend(more),
            (write, next) => *write = next,
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is no outbox, or one of a later release or of `FLOODWATCH_PIPELINE=runs`")]
pub struct BadOutbox;

#[derive(Serialize, Deserialize)]
struct Frame<R> {
    by: Incarnation,
    at: UnixMs,
    /// What to add to the dates of the writer's own runs. Those of earlier boots are corrected already.
    correction_ms: i64,
    runs: Vec<R>,
    removed: Vec<RunId>,
    /// All that the ledger had not acknowledged.
    watched: Vec<Watched>,
    /// The one that has the removed runs.
    ledger: Option<u64>,
    unchecked_origin: Option<(MachineBoot, UnixMs)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Disk {
    changed: BTreeSet<RunId>,
    first_changed_at: Option<Mono>,
    written_at: Mono,
    /// Whether the file holds a run.
    has_runs: bool,
    /// How much more may be appended. At zero, the next write replaces the file.
    room_bytes: usize,
}

impl Disk {
    pub(super) fn on_changed(&mut self, now: Mono, id: RunId) {
        self.changed.insert(id);
        self.first_changed_at.get_or_insert(now);
    }
}

/// The witnesses' rates and an active run's last sight change all the time, and are written only with something else.
pub(super) fn is_worth_writing(old: &Run, new: &Run) -> bool {
    !new.is_active()
        || (old.vectors, old.is_cold()) != (new.vectors, new.is_cold())
        || old.source_ports != new.source_ports
        || old.sizes != new.sizes
}

fn read_frames(file: &[u8]) -> Result<Vec<(Frame<Run>, bool)>, BadOutbox> {
    let frames = [MAGIC, MAGIC_2].iter().find_map(|magic| file.strip_prefix(magic));
    frames::read(if MAGIC.starts_with(file) { &[] } else { frames.ok_or(BadOutbox)? })
}

fn stop_hearing(run: &mut Run, at: UnixMs) {
    if run.is_active() {
        run.last_seen_at = likely_last_sight(run, at);
        run.state = RunState::Unheard;
    }
}

impl Outbox {
    pub fn is_readable(file: &[u8]) -> bool {
        read_frames(file).is_ok()
    }

    /// The outbox of an owner that has started again, under a new boot. Its runs keep their ids. Nobody has listened
    /// since the last frame, so those that were active are unheard from then on.
    pub fn restore(me: Incarnation, clock: OwnerClock, now: Mono, file: &[u8]) -> Result<Self, BadOutbox> {
        Self::new(me, clock).with_file(now, file)
    }

    /// As [`Self::restore`], for one that is new.
    pub fn with_file(mut self, now: Mono, file: &[u8]) -> Result<Self, BadOutbox> {
        let (mut runs, mut last) = (BTreeMap::new(), None::<Frame<Run>>);
        for (mut frame, follows_damage) in read_frames(file)? {
            // The lost frames may have ended any of them.
            if let Some(last) = last.filter(|_| follows_damage) {
                runs.values_mut().for_each(|run| stop_hearing(run, last.at));
            }
            runs.extend(frame.runs.drain(..).map(|run| (run.id, run)));
            for run in frame.removed.iter().filter_map(|id| runs.remove(id)).filter(|run| !run.is_active()) {
                let run = self.inherit(run, &frame);
                self.settled.restore(now, self.clock.date(now).since(run.last_seen_at), run);
            }
            last = Some(frame);
        }
        let Some(last) = last else { return Ok(self) };
        for mut run in runs.into_values() {
            stop_hearing(&mut run, last.at);
            self.put(now, self.inherit(run, &last));
        }
        for Watched { cell, period } in last.watched {
            self.watch(cell, period);
        }
        self.ledger = last.ledger;
        Ok(self)
    }

    /// Puts the dates of the writer's own runs right. If it was never told the time, but the machine has run on, they
    /// become runs of this boot and clock, whose error the ledger corrects.
    fn inherit(&self, mut run: Run, frame: &Frame<Run>) -> Run {
        match frame.unchecked_origin.zip(self.clock.unchecked_origin()) {
            _ if run.id.by != frame.by => {}
            Some(((machine, theirs), (same, ours))) if machine == same => {
                run.redate(|date| date + ours.since(theirs) - theirs.since(ours));
                // Each boot's numbers move to a random place, far above those that this one gives out.
                run.id = RunId { by: self.me, number: run.id.number.wrapping_add(frame.by.boot.0) | 1 << 63 };
            }
            _ => run.redate(|date| UnixMs(date.0.saturating_add_signed(frame.correction_ms))),
        }
        run
    }

    pub fn is_write_due(&self, now: Mono) -> bool {
        let age = now.since(self.disk.written_at);
        let changed_at =
            if self.disk.has_runs { Some(self.disk.written_at) } else { self.disk.first_changed_at };
        changed_at.is_some_and(|at| now.since(at) >= WRITE_AFTER)
            || (self.untold_watch.iter().next().is_some() && age >= DATE_EVERY)
    }

    /// Whether the next write can be added to the file.
    pub fn can_append(&self) -> bool {
        self.disk.room_bytes > 0
    }

    /// Call it in each tick, unless the last write is still under way.
    pub fn take_write(&mut self, now: Mono) -> Option<Write> {
        self.is_write_due(now).then(|| match self.can_append() {
            true => Write::Append(self.next_frame(now)),
            false => Write::Replace(self.whole_file(now)),
        })
    }

    /// The file as it should be now. Write it before the process stops.
    pub fn whole_file(&mut self, now: Mono) -> Vec<u8> {
        // Each run has a frame of its own, so that damage costs no other.
        let settled = self.kept_settled().map(|run| self.frame(now, vec![run], vec![run.id], Vec::new()));
        let held = self.runs().map(|run| self.frame(now, vec![run], Vec::new(), Vec::new()));
        let last = self.frame(now, Vec::new(), Vec::new(), self.unacknowledged_watch());
        let bytes: Vec<_> = MAGIC.into_iter().chain(settled.chain(held).flatten()).chain(last).collect();
        self.disk = Disk {
            written_at: now,
            has_runs: !self.entries.is_empty(),
            room_bytes: bytes.len() + SLACK_BYTES,
            ..Disk::default()
        };
        bytes
    }

    /// What to add to the file, while it [can be appended to](Self::can_append).
    pub fn next_frame(&mut self, now: Mono) -> Vec<u8> {
        let runs = self.disk.changed.iter().filter_map(|id| Some(&self.entries.get(id)?.run));
        let settled = self.kept_settled().filter(|run| self.disk.changed.contains(&run.id));
        let removed = self.disk.changed.iter().copied().filter(|id| !self.entries.contains_key(id));
        let bytes =
            self.frame(now, settled.chain(runs).collect(), removed.collect(), self.unacknowledged_watch());
        self.disk = Disk {
            written_at: now,
            has_runs: !self.entries.is_empty(),
            room_bytes: self.disk.room_bytes.saturating_sub(bytes.len()),
            ..Disk::default()
        };
        bytes
    }

    /// A server loses its file together with its ledger.
    fn kept_settled(&self) -> impl Iterator<Item = &Run> {
        matches!(self.me.owner, Owner::Collector(_)).then(|| self.settled.runs()).into_iter().flatten()
    }

    fn unacknowledged_watch(&self) -> Vec<Watched> {
        self.watched_in_flight().chain(self.untold_watch.iter()).collect()
    }

    fn frame(&self, now: Mono, runs: Vec<&Run>, removed: Vec<RunId>, watched: Vec<Watched>) -> Vec<u8> {
        let (at, correction_ms) = (self.clock.date(now), self.clock.correction_ms());
        let (by, ledger, unchecked_origin) = (self.me, self.ledger, self.clock.unchecked_origin());
        frames::encode(&Frame { by, at, correction_ms, runs, removed, watched, ledger, unchecked_origin })
    }

    /// The file may end in a torn frame, so the next write replaces it.
    pub fn on_write_failed(&mut self, now: Mono) {
        self.disk.room_bytes = 0;
        self.disk.first_changed_at.get_or_insert(now);
    }
}
