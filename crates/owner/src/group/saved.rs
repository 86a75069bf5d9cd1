//! What a group keeps across a restart: its baselines, and its [books](super::books).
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

use super::books::Books;
use super::{Group, SourceName};
use crate::groups::redate;

const SAVE_EVERY: Duration = Duration::from_secs(5);
/// Each router's first baselines are saved soon. A restart without them would learn a flood that has just begun.
const SAVE_WHILE_COLD_EVERY: Duration = Duration::from_secs(1);
/// About a millisecond.
const SLICES_IN_A_TURN: usize = 4;
/// The first byte of the stored form.
const VERSION: u8 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    /// None stands for the guards that span a region's cells.
    pub cell: Option<CellId>,
    /// Each of its routers, and how new the router's baselines are.
    pub dates: Vec<(VantageId, UnixMs)>,
    /// Whether its owner had learned enough to test against them.
    pub is_warm: bool,
    pub(crate) books: Books,
    #[serde(serialize_with = "write_snapshot", deserialize_with = "read_snapshot")]
    pub(crate) snapshot: Arc<Snapshot>,
}

/// As 0.8.0 wrote it.
#[derive(Deserialize)]
struct Format1 {
    cell: Option<CellId>,
    dates: Vec<(VantageId, UnixMs)>,
    is_warm: bool,
    whole: Vec<(SourceName, Period)>,
    watched: Option<Period>,
    #[serde(deserialize_with = "read_snapshot")]
    snapshot: Arc<Snapshot>,
}

fn write_snapshot<S: Serializer>(snapshot: &Snapshot, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(&snapshot.to_bytes())
}

fn read_snapshot<'a, D: Deserializer<'a>>(from: D) -> Result<Arc<Snapshot>, D::Error> {
    Snapshot::from_bytes(&serde_bytes::ByteBuf::deserialize(from)?).map(Arc::new).map_err(D::Error::custom)
}

impl Saved {
    pub(crate) fn of_baselines(cell: CellId, dates: Vec<(VantageId, UnixMs)>, snapshot: Snapshot) -> Self {
        Self { cell: Some(cell), dates, is_warm: true, books: Books::default(), snapshot: snapshot.into() }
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
        match body.split_first()? {
            (&VERSION, rest) => postcard::from_bytes(rest).ok(),
            (1, rest) => {
                let Format1 { cell, dates, is_warm, whole, watched, snapshot } =
                    postcard::from_bytes(rest).ok()?;
                Some(Self { cell, dates, is_warm, books: Books::of_format_1(whole, watched), snapshot })
            }
            _ => None,
        }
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
        let own_now = self.owner.clock().date(now.mono);
        let dates = self.owner.baseline_dates(now.mono).into_iter();
        let saved = Saved {
            cell: self.setup.cell(),
            dates: dates.map(|(vantage, date)| (vantage, redate(date, own_now, now.wall))).collect(),
            books: self.keeper.settled.clone(),
            is_warm,
            snapshot: snapshot.into(),
        };
        self.saver.is_superseded = false;
        Some(self.saver.latest.insert(saved).clone())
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
