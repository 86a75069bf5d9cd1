//! A judge's trackers lie behind a lock of their own, so that a server can weigh on one thread while it judges links on
//! another. The judge knows of them only what their polls have given it.

use std::sync::{Arc, Mutex, MutexGuard};

use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::TrackerNews;
use floodwatch_model::time::Mono;
use floodwatch_model::wire::{self, DropReason, Kind};
use floodwatch_tracker::{SamplesPage, UnconfirmedFlood};

use crate::Reply;
use crate::trackers::Trackers;

#[derive(Clone)]
pub(crate) struct SharedTrackers(Arc<Mutex<Trackers>>);

impl SharedTrackers {
    pub fn new(trackers: Trackers) -> Self {
        Self(Arc::new(trackers.into()))
    }

    pub fn lock(&self) -> MutexGuard<'_, Trackers> {
        self.0.lock().expect("a panic ends the process")
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// A page of samples that a judge has admitted.
pub struct Samples {
    pub(crate) trackers: SharedTrackers,
    pub(crate) cell: CellId,
    pub(crate) sender: Sender,
    pub(crate) written: Mono,
    pub(crate) routers: Arc<Vec<VantageId>>,
    pub(crate) body: Box<[u8]>,
    pub(crate) asks: bool,
    pub(crate) is_cut_off: bool,
    pub(crate) reply: Reply,
}

impl Samples {
    /// Gives them to the trackers. `answer` is given what must go back the way that they came.
    pub fn deliver(&self, now: Mono, answer: impl FnOnce(&[u8])) -> Result<(), DropReason> {
        let page = SamplesPage::read(&self.body, &self.routers)?;
        let mut trackers = self.trackers.lock();
        trackers.on_page(now, self.cell, self.sender, self.written, &page);
        if let Some(mut weighed) = trackers.answer(now, self.cell, self.sender, &page, self.asks) {
            weighed.is_cut_off = self.is_cut_off;
            answer(self.reply.seal(Kind::Weighed, &mut [0; wire::MAX_LEN], |body| weighed.write(body)));
        }
        Ok(())
    }
}

/// One poll of a judge's trackers.
pub struct Turn {
    pub(crate) trackers: SharedTrackers,
    pub(crate) region: RegionName,
}

impl Turn {
    /// Give the outcome to [`crate::RegionJudge::on_weighed`] before the next turn.
    pub fn weigh(self, now: Mono) -> Weighed {
        let mut trackers = self.trackers.lock();
        let (news, unconfirmed) = trackers.poll(now, &self.region);
        let (advances, has_backlog) = (trackers.take_advances(), trackers.has_backlog());
        drop(trackers);
        Weighed { trackers: self.trackers, news, unconfirmed, advances, has_backlog }
    }
}

pub struct Weighed {
    pub(crate) trackers: SharedTrackers,
    pub(crate) news: TrackerNews,
    pub(crate) unconfirmed: Vec<UnconfirmedFlood>,
    pub(crate) advances: Vec<Advance>,
    /// Whether some work was left for another turn at once.
    pub has_backlog: bool,
}

/// How far one tracker has come.
pub(crate) struct Advance {
    /// None stands for the guards that span cells.
    pub cell: Option<CellId>,
    /// Up to when all that has come has been weighed, and nothing is in doubt.
    pub weighed_until: Mono,
    /// Up to when the rises of these routers have arrived. The others are where they were.
    pub forwarded_until: Vec<(VantageId, Mono)>,
}
