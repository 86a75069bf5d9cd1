//! What a group keeps across a restart: its baselines, and how far it has weighed each source.
//!
//! All its dates are by the servers' common clock, so one owner's baselines can be offered to another.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_tracker::{Cursor, Snapshot, Tracker};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Group, SourceName};
use crate::groups::redate;

const SAVE_EVERY: Duration = Duration::from_secs(5);
/// Each router's first baselines are saved soon. A restart without them would learn a flood that has just begun.
const SAVE_WHILE_COLD_EVERY: Duration = Duration::from_secs(1);
/// About a millisecond.
const SLICES_IN_A_TURN: usize = 4;
/// A shorter gap is replayed even if another owner has heard it, since that one may have heard it badly.
const LEAST_SKIPPED: Duration = Duration::from_secs(60);
/// The first byte of the stored form.
const VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    /// None stands for the guards that span a region's cells.
    pub cell: Option<CellId>,
    /// Each of its routers, and how new the router's baselines are.
    pub dates: Vec<(VantageId, UnixMs)>,
    /// Whether its owner had learned enough to test against them.
    pub is_warm: bool,
    /// For each source, the time of which its owner lacks nothing. A restarted one replays what has come since.
    pub(super) whole: Vec<(SourceName, Period)>,
    /// The last unbroken time for which it has watched its routers. An idle server tells the ledger that only once a minute.
    pub(super) watched: Option<Period>,
    #[serde(serialize_with = "write_snapshot", deserialize_with = "read_snapshot")]
    pub(crate) snapshot: Arc<Snapshot>,
}

fn write_snapshot<S: Serializer>(snapshot: &Snapshot, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(&snapshot.to_bytes())
}

fn read_snapshot<'a, D: Deserializer<'a>>(from: D) -> Result<Arc<Snapshot>, D::Error> {
    Snapshot::from_bytes(&serde_bytes::ByteBuf::deserialize(from)?).map(Arc::new).map_err(D::Error::custom)
}

impl Saved {
    pub(crate) fn of_baselines(cell: CellId, dates: Vec<(VantageId, UnixMs)>, snapshot: Snapshot) -> Self {
        let (whole, watched) = Default::default();
        Self { cell: Some(cell), dates, is_warm: true, whole, watched, snapshot: snapshot.into() }
    }

    /// A version, the rest, and the hash of both.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![VERSION]).expect("all of it can be encoded");
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// None if they are damaged, or of a later release.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (body, _) = bytes.split_last_chunk().filter(|(body, hash)| blake3::hash(body) == **hash)?;
        postcard::from_bytes(body.strip_prefix(&[VERSION])?).ok()
    }
}

/// Copies the baselines every few seconds, in slices, so that no alarm waits for a whole copy.
#[derive(Default)]
pub(super) struct Saver {
    due: Mono,
    /// Whether the tracker was warm when the last copy began.
    is_warm: bool,
    /// With where it goes on.
    copy: Option<(Snapshot, Option<Cursor>)>,
    latest: Option<Saved>,
    /// Whether the owner has taken newer baselines than those. They would be too old for the time that is left to replay.
    is_superseded: bool,
    /// The gaps whose runs may not have reached the disk yet. Live runs need no such care, since a replay leads in.
    pub just_replayed: Vec<(SourceName, Mono)>,
}

impl Saver {
    pub fn warm_baselines(&self) -> Option<&Snapshot> {
        self.latest
            .as_ref()
            .filter(|saved| saved.is_warm && !self.is_superseded)
            .map(|saved| &*saved.snapshot)
    }

    fn copy(&mut self, now: Mono, tracker: &Tracker) -> Option<(Snapshot, bool)> {
        if self.copy.is_none() && now >= self.due {
            self.is_warm = tracker.is_warm();
            self.copy = Some(tracker.begin_snapshot());
        }
        let (snapshot, next) = self.copy.as_mut()?;
        for _ in 0..SLICES_IN_A_TURN {
            *next = next.and_then(|first| tracker.continue_snapshot(snapshot, first));
        }
        let (snapshot, _) = self.copy.take_if(|(_, next)| next.is_none())?;
        self.due = now + if self.is_warm { SAVE_EVERY } else { SAVE_WHILE_COLD_EVERY };
        Some((snapshot, self.is_warm))
    }
}

impl Group {
    /// Call it in each turn. It gives something every few seconds.
    pub fn save(&mut self, now: Now) -> Option<Saved> {
        let (snapshot, is_warm) = self.saver.copy(now.mono, self.owner.tracker.as_ref()?)?;
        let mut until = self.whole_until();
        for &(name, since) in &self.saver.just_replayed {
            self.setup.place_of(name).into_iter().for_each(|source| until[source] = until[source].min(since));
        }
        if self.replayed.reports.is_empty() {
            self.saver.just_replayed.clear();
        }
        let whole = self.setup.sources.iter().zip(until).map(|((name, _), until)| {
            (*name, Period { from: self.sources_since[name], until: now.wall - now.mono.since(until) })
        });
        let own_now = self.owner.clock().date(now.mono);
        let dates = self.owner.baseline_dates(now.mono).into_iter();
        let saved = Saved {
            cell: self.setup.cell(),
            dates: dates.map(|(vantage, date)| (vantage, redate(date, own_now, now.wall))).collect(),
            whole: whole.collect(),
            watched: self.watched.map(|it| it.map(|date| redate(date, own_now, now.wall))),
            is_warm,
            snapshot: snapshot.into(),
        };
        self.saver.is_superseded = false;
        Some(self.saver.latest.insert(saved).clone())
    }

    /// For each source, the time before which it lacks nothing.
    fn whole_until(&self) -> Vec<Mono> {
        let mut until = Vec::from_iter(self.receiver.whole_until());
        for (source, since) in self.second.iter().flat_map(|second| second.replay.missed()) {
            until[source] = until[source].min(since);
        }
        until
    }

    /// After a long absence it replays nothing that another owner has weighed. That would take long, and today's baselines
    /// might take a service of that time for a flood.
    pub fn skip_what_others_weighed(&mut self, now: Now, others: &[Saved]) {
        let (own, at) = (self.whole_until(), |date| Mono(now.mono.0.saturating_sub(now.wall.since(date))));
        let theirs = others.iter().filter(|it| it.cell == self.setup.cell()).flat_map(|it| &it.whole);
        let theirs = theirs.filter_map(|(name, whole)| Some((self.setup.place_of(*name)?, whole)));
        let is_covered = |&(source, whole): &(usize, &Period)| {
            at(whole.from) <= own[source] && own[source] + LEAST_SKIPPED < at(whole.until)
        };
        for (source, whole) in Vec::from_iter(theirs.filter(is_covered)) {
            self.end_replay();
            self.receiver.skip_to(source, at(whole.until));
        }
    }

    pub fn last_saved(&self) -> Option<&Saved> {
        self.saver.latest.as_ref()
    }

    /// The routers that it has not watched lately take the newest of these baselines. The guards' owner learns only
    /// their prefixes, so it gives none to a cell's.
    pub fn offer<'a>(&mut self, now: Now, offered: impl Iterator<Item = &'a Saved>) {
        let own_now = self.owner.clock().date(now.mono);
        let of_guards = self.setup.cell().is_none();
        let mut offered = Vec::from_iter(offered.filter(|it| of_guards || it.cell.is_some()));
        offered.sort_by_key(|it| it.cell.is_some());
        for saved in offered {
            let is_taken =
                |&&(vantage, _): &&_| !of_guards || self.owner.takes_baselines(vantage, saved.cell.is_some());
            let dates = saved
                .dates
                .iter()
                .filter(is_taken)
                .map(|&(vantage, date)| (vantage, redate(date, now.wall, own_now)));
            let taken = self.owner.offer(&Vec::from_iter(dates), || Some(Snapshot::clone(&saved.snapshot)));
            if !taken.is_empty() {
                (self.saver.copy, self.saver.due, self.saver.is_superseded) = (None, now.mono, true);
            }
        }
    }
}
