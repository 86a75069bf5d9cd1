//! An outbox's file: a magic number, and then frames. Each frame has its length, a checksum, and all that has changed
//! since the last. So any number of whole frames gives the outbox as it was at one moment, and a torn write costs only
//! the last 200 ms.
//!
//! The file is written behind the batches and not ahead of them, or every alarm would wait for a sync. It holds active
//! runs even when the ledger has them, because only the file can say how long they lasted in an outage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::run::{Incarnation, Owner, OwnerClock, Run, RunId, RunState, Watch, Watched, Watches};
use floodwatch_model::time::{Mono, UnixMs};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::{MachineBoot, Outbox};
use crate::fold::likely_last_sight;
use crate::{DATING_ERROR, frames};

/// The last byte is the format's version.
const MAGIC: [u8; 4] = *b"FWO\x04";
/// Its watched time does not say what it rests on.
const MAGIC_3: [u8; 4] = *b"FWO\x03";
/// Nor do its frames have sights. Its runs have no weights, and read as they are.
const MAGIC_2: [u8; 4] = *b"FWO\x02";
/// A change is written this long after it was made, together with all that have followed it. That a run has gone
/// on counts as a change.
const WRITE_AFTER: Duration = Duration::from_millis(200);
/// How often the file of an owner with no run says that the watch over its cells has gone on.
const DATE_EVERY: Duration = Duration::from_secs(1);
/// A tracker looks at a steady flood once a second. If its sight was fresher than this, the flood is taken to go on. So
/// that it is at most this far from the truth, such a run is dated as last seen this long before a crash.
pub(super) const FRESH_SIGHT: Duration = Duration::from_millis(500);
/// The file is written anew when it has grown by its own first length and this much.
const SLACK_BYTES: usize = 256 << 10;
/// About what a frame takes without its lists, and a run without its witnesses.
const FRAME_BYTES: usize = 100;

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

/// A [`Write`] that shares its runs with the outbox. With 100,000 floods, encoding takes far longer than an alarm may,
/// so a shell does that with no lock held.
pub struct UnencodedWrite {
    /// Only in a whole file. Each gets a frame of its own, so that damage costs no other.
    singles: Option<Vec<Single>>,
    last: Frame<Arc<Run>>,
}

enum Single {
    Settled(Arc<Run>),
    Held(Arc<Run>, Option<Sight>),
}

impl UnencodedWrite {
    pub fn encode(self) -> Write {
        let is_whole = self.singles.is_some();
        if is_whole { Write::Replace(self.into_bytes()) } else { Write::Append(self.into_bytes()) }
    }

    fn into_bytes(self) -> Vec<u8> {
        let Self { singles: Some(singles), last } = self else { return frames::encode(&self.last) };
        let Frame { by, at, correction_ms, ledger, unchecked_origin, .. } = last;
        let mut bytes = Vec::from(MAGIC);
        for single in singles {
            let (removed, run, sight) = match single {
                Single::Settled(run) => (vec![run.id], run, None),
                Single::Held(run, sight) => (Vec::new(), run, sight),
            };
            let sights = Sights { newest: last.sights.newest, each: Vec::from_iter(sight) };
            let (runs, watched) = (vec![run], Vec::<Watch>::new());
            let frame =
                Frame { by, at, correction_ms, runs, removed, watched, ledger, unchecked_origin, sights };
            bytes.extend(frames::encode(&frame));
        }
        bytes.extend(frames::encode(&last));
        bytes
    }
}

/// About what a run takes in the file.
fn rough_bytes(run: &Run) -> usize {
    FRAME_BYTES + 7 * run.witnesses.len()
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is no outbox, or one of a later release or of `FLOODWATCH_PIPELINE=runs`")]
pub struct BadOutbox;

#[derive(Serialize, Deserialize)]
struct Frame<R, W = Watch, S = Sights> {
    by: Incarnation,
    at: UnixMs,
    /// What to add to the dates of the writer's own runs. Those of earlier boots are corrected already.
    correction_ms: i64,
    runs: Vec<R>,
    removed: Vec<RunId>,
    /// All that the ledger had not acknowledged.
    watched: Vec<W>,
    /// The one that has the removed runs.
    ledger: Option<u64>,
    unchecked_origin: Option<(MachineBoot, UnixMs)>,
    sights: S,
}

/// Reads the frames of an earlier format. Its watched time counts whatever the configuration was, as it did then.
fn upgraded<S: DeserializeOwned>(
    frames: &[u8],
    to_sights: impl Fn(S) -> Sights,
) -> Result<Vec<(Frame<Run>, bool)>, BadOutbox> {
    let upgrade = |(old, follows_damage): (Frame<Run, Watched, S>, bool)| {
        let Frame { by, at, correction_ms, runs, removed, watched, ledger, unchecked_origin, sights } = old;
        let watched = watched.iter().map(|it| Watch::new(it.cell, it.period, u64::MAX)).collect();
        let sights = to_sights(sights);
        (
            Frame { by, at, correction_ms, runs, removed, watched, ledger, unchecked_origin, sights },
            follows_damage,
        )
    };
    Ok(frames::read(frames)?.into_iter().map(upgrade).collect())
}

/// When the writer's active runs were last seen. A steady flood adds nothing to it.
#[derive(Default, Serialize, Deserialize)]
struct Sights {
    /// Of any run. The file may be written on while its trackers stand still.
    newest: UnixMs,
    each: Vec<Sight>,
}

#[derive(Serialize, Deserialize)]
struct Sight {
    number: u64,
    /// For how long before the frame. None if the flood goes on, until a later frame says otherwise.
    missing_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Disk {
    changed: BTreeSet<RunId>,
    /// The runs whose [`Sight`] has changed since the last frame.
    seen: BTreeSet<u64>,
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

    pub(super) fn on_seen(&mut self, id: RunId) {
        self.seen.insert(id.number);
    }
}

/// The witnesses' rates change all the time, and are written only with something else.
pub(super) fn is_worth_writing(old: &Run, new: &Run) -> bool {
    !new.is_active()
        || (old.vectors, old.is_cold()) != (new.vectors, new.is_cold())
        || old.source_ports != new.source_ports
        || old.sizes != new.sizes
}

fn read_frames(file: &[u8]) -> Result<Vec<(Frame<Run>, bool)>, BadOutbox> {
    if let Some(frames) = file.strip_prefix(&MAGIC_2) {
        return upgraded(frames, |()| Sights::default());
    }
    if let Some(frames) = file.strip_prefix(&MAGIC_3) {
        return upgraded(frames, |sights: Sights| sights);
    }
    frames::read(if MAGIC.starts_with(file) { &[] } else { file.strip_prefix(&MAGIC).ok_or(BadOutbox)? })
}

/// For a frame of that date.
fn sight(Entry { run, is_going_on, .. }: &Entry, at: UnixMs) -> Option<Sight> {
    let missing_ms = (!is_going_on).then(|| at.since(run.last_seen_at).as_millis() as u64);
    run.is_active().then_some(Sight { number: run.id.number, missing_ms })
}

fn stop_hearing(run: &mut Run, last: &Frame<Run>, going_on: &BTreeSet<u64>) {
    if run.is_active() {
        if going_on.contains(&run.id.number) && run.sizes.stopped_at().is_none() {
            let seen_at = (last.at - FRESH_SIGHT).min(last.sights.newest + DATING_ERROR);
            run.last_seen_at = run.last_seen_at.max(seen_at);
        }
        run.last_seen_at = likely_last_sight(run, last.at);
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
        let mut going_on = BTreeSet::new();
        for (mut frame, follows_damage) in read_frames(file)? {
            // The lost frames may have ended any of them.
            if let Some(last) = last.filter(|_| follows_damage) {
                runs.values_mut().for_each(|run| stop_hearing(run, &last, &going_on));
            }
            runs.extend(frame.runs.drain(..).map(|run| (run.id, run)));
            for &Sight { number, missing_ms } in &frame.sights.each {
                match (missing_ms, runs.get_mut(&RunId { by: frame.by, number })) {
                    (Some(ms), Some(run)) => {
                        going_on.remove(&number);
                        run.last_seen_at = run.last_seen_at.max(frame.at - Duration::from_millis(ms));
                    }
                    (None, Some(_)) => _ = going_on.insert(number),
                    (_, None) => {}
                }
            }
            for run in frame.removed.iter().filter_map(|id| runs.remove(id)).filter(|run| !run.is_active()) {
                let run = self.inherit(run, &frame);
                self.settled.restore(now, self.clock.date(now).since(run.last_seen_at), run);
            }
            last = Some(frame);
        }
        let Some(last) = last else { return Ok(self) };
        for mut run in runs.into_values() {
            stop_hearing(&mut run, &last, &going_on);
            self.put(now, self.inherit(run, &last));
        }
        last.watched.into_iter().for_each(|watch| self.watch(watch));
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
            || (!self.untold_watch.is_empty() && age >= DATE_EVERY)
    }

    /// Whether the next write can be added to the file.
    pub fn can_append(&self) -> bool {
        self.disk.room_bytes > 0
    }

    /// Call it in each tick, unless the last write is still under way.
    pub fn take_write(&mut self, now: Mono) -> Option<UnencodedWrite> {
        self.is_write_due(now).then(|| if self.can_append() { self.changes(now) } else { self.whole(now) })
    }

    /// The file as it should be now. Write it before the process stops.
    pub fn whole_file(&mut self, now: Mono) -> Vec<u8> {
        self.whole(now).into_bytes()
    }

    /// What to add to the file, while it [can be appended to](Self::can_append).
    pub fn next_frame(&mut self, now: Mono) -> Vec<u8> {
        self.changes(now).into_bytes()
    }

    fn whole(&mut self, now: Mono) -> UnencodedWrite {
        let last = self.frame(now, Vec::new(), Vec::new(), Vec::new());
        let held = self.entries.values().map(|entry| Single::Held(entry.run.clone(), sight(entry, last.at)));
        let singles = Vec::from_iter(self.kept_settled().cloned().map(Single::Settled).chain(held));
        let bytes = singles.iter().map(|(Single::Settled(run) | Single::Held(run, _))| rough_bytes(run));
        self.on_written(now, bytes.sum::<usize>() + SLACK_BYTES);
        UnencodedWrite { singles: Some(singles), last }
    }

    fn changes(&mut self, now: Mono) -> UnencodedWrite {
        let Disk { changed, seen, room_bytes, .. } = &self.disk;
        let at = self.clock.date(now);
        let mut runs = Vec::from_iter(self.kept_settled().filter(|run| changed.contains(&run.id)).cloned());
        let seen = seen.iter().filter_map(|&number| self.entries.get(&RunId { by: self.me, number }));
        let (mut sights, mut removed) =
            (Vec::from_iter(seen.filter_map(|entry| sight(entry, at))), Vec::new());
        for id in changed {
            match self.entries.get(id) {
                Some(entry) => {
                    runs.push(entry.run.clone());
                    sights.extend(sight(entry, at));
                }
                None => removed.push(*id),
            }
        }
        let lists_bytes = size_of_val(&removed[..]) + size_of::<u32>() * sights.len();
        let bytes = runs.iter().map(|run| rough_bytes(run)).sum::<usize>() + lists_bytes + FRAME_BYTES;
        self.on_written(now, room_bytes.saturating_sub(bytes));
        UnencodedWrite { singles: None, last: self.frame(now, runs, removed, sights) }
    }

    fn on_written(&mut self, now: Mono, room_bytes: usize) {
        self.disk =
            Disk { written_at: now, has_runs: !self.entries.is_empty(), room_bytes, ..Disk::default() };
    }

    /// A server loses its file together with its ledger.
    fn kept_settled(&self) -> impl Iterator<Item = &Arc<Run>> {
        matches!(self.me.owner, Owner::Collector(_)).then(|| self.settled.runs()).into_iter().flatten()
    }

    fn unacknowledged_watch(&self) -> Vec<Watch> {
        self.watched_in_flight().chain(self.untold_watch.values().flat_map(Watches::iter)).collect()
    }

    fn frame(
        &self,
        now: Mono,
        runs: Vec<Arc<Run>>,
        removed: Vec<RunId>,
        each: Vec<Sight>,
    ) -> Frame<Arc<Run>> {
        let (at, correction_ms) = (self.clock.date(now), self.clock.correction_ms());
        let (by, ledger, unchecked_origin) = (self.me, self.ledger, self.clock.unchecked_origin());
        let (watched, sights) = (self.unacknowledged_watch(), Sights { newest: self.newest_sight, each });
        Frame { by, at, correction_ms, runs, removed, watched, ledger, unchecked_origin, sights }
    }

    /// The file may end in a torn frame, so the next write replaces it.
    pub fn on_write_failed(&mut self, now: Mono) {
        self.disk.room_bytes = 0;
        self.disk.first_changed_at.get_or_insert(now);
    }
}
