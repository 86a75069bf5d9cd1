//! A judge's trackers lie behind a lock of their own, so that a server can weigh on one thread while it judges links on
//! another. The judge knows of them only what their polls have given it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use floodwatch_model::groups::PrefixList;
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::TrackerNews;
use floodwatch_model::time::Mono;
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_model::wire::{self, DropReason, Kind};
use floodwatch_tracker::{SamplesPage, UnconfirmedFlood, WeighedPage};

use crate::Reply;
use crate::trackers::Trackers;

/// Receipts are repeated, so those beyond this are dropped.
const MOST_RECEIPTS: usize = 1024;
const NO_PANIC: &str = "a panic ends the process";

#[derive(Clone)]
pub(crate) struct SharedTrackers(Arc<Shared>);

struct Shared {
    trackers: Mutex<Trackers>,
    /// They are taken in the next turn, so that the judge never waits for a weighing.
    receipts: Mutex<Vec<ReceiptPage>>,
    /// Whether the judge has given their active runs up, so that they must too.
    has_lapsed: AtomicBool,
}

impl SharedTrackers {
    pub fn new(trackers: Trackers) -> Self {
        Self(Arc::new(Shared {
            trackers: trackers.into(),
            receipts: Mutex::default(),
            has_lapsed: false.into(),
        }))
    }

    pub fn lock(&self) -> MutexGuard<'_, Trackers> {
        self.0.trackers.lock().expect(NO_PANIC)
    }

    pub fn post(&self, receipt: ReceiptPage) {
        let mut receipts = self.0.receipts.lock().expect(NO_PANIC);
        if receipts.len() < MOST_RECEIPTS {
            receipts.push(receipt);
        }
    }

    pub fn lapse(&self) {
        self.0.has_lapsed.store(true, Relaxed);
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
    pub(crate) is_busy: bool,
    pub(crate) reply: Reply,
}

impl Samples {
    /// Gives them to the trackers. `answer` is given what must go back the way that they came.
    pub fn deliver(&self, now: Mono, answer: impl FnOnce(&[u8])) -> Result<(), DropReason> {
        let page = SamplesPage::read(&self.body, &self.routers)?;
        let mut trackers = self.trackers.lock();
        if self.is_cut_off {
            trackers.on_cut_off(now);
        }
        trackers.on_page(now, self.cell, self.sender, self.written, &page);
        if let Some(mut weighed) = trackers.answer(now, self.cell, self.sender, &page, self.asks) {
            weighed.is_cut_off = self.is_cut_off;
            self.send(if self.is_busy { weighed.into_busy() } else { weighed }, answer);
        }
        Ok(())
    }

    pub(crate) fn answer_busy(&self, answer: impl FnOnce(&[u8])) {
        if self.asks {
            self.send(WeighedPage::default().into_busy(), answer);
        }
    }

    fn send(&self, page: WeighedPage, answer: impl FnOnce(&[u8])) {
        answer(self.reply.seal(Kind::Weighed, &mut [0; wire::MAX_LEN], |body| page.write(body)));
    }
}

/// One poll of a judge's trackers.
#[derive(Clone)]
pub struct Turn {
    pub(crate) trackers: SharedTrackers,
    pub(crate) region: RegionName,
}

impl Turn {
    pub fn region(&self) -> &RegionName {
        &self.region
    }

    /// It waits for a weighing.
    pub fn has_trackers(&self) -> bool {
        !self.trackers.lock().is_empty()
    }

    /// For a list on the way to the next revision's. It waits for a weighing.
    pub fn take_prefixes(&self, prefixes: &Arc<PrefixList>) {
        self.trackers.lock().take_prefixes(prefixes);
    }

    /// Give the outcome to [`crate::RegionJudge::on_weighed`] before the next turn.
    /// `taken_until` is as in [`crate::SampleQueue::taken_until`].
    pub fn weigh(self, now: Mono, taken_until: Option<Mono>) -> Weighed {
        let mut trackers = self.trackers.lock();
        let receipts = std::mem::take(&mut *self.trackers.0.receipts.lock().expect(NO_PANIC));
        for page in receipts {
            trackers.on_receipt(page.receipt);
            page.handovers.iter().for_each(|handover| trackers.adopt(now, handover));
        }
        if self.trackers.0.has_lapsed.swap(false, Relaxed) {
            trackers.abandon(now);
        }
        trackers.set_busy(taken_until.is_none());
        let (news, unconfirmed) = trackers.poll(now, &self.region);
        let (mut advances, has_backlog) = (trackers.take_advances(), trackers.has_backlog());
        drop(trackers);
        let current_until = taken_until.unwrap_or_default();
        advances.iter_mut().for_each(|it| it.weighed_until = it.weighed_until.min(current_until));
        Weighed { trackers: self.trackers, current_until, news, unconfirmed, advances, has_backlog }
    }
}

pub struct Weighed {
    pub(crate) trackers: SharedTrackers,
    /// The turn knew nothing of the pages that came later.
    pub(crate) current_until: Mono,
    pub(crate) news: TrackerNews,
    pub(crate) unconfirmed: Vec<UnconfirmedFlood>,
    pub(crate) advances: Vec<Advance>,
    /// Whether some work was left for another turn at once.
    pub has_backlog: bool,
}

impl Weighed {
    pub fn region(&self) -> &RegionName {
        &self.news.region
    }
}

/// How far one tracker has come.
pub(crate) struct Advance {
    /// None stands for the guards that span cells.
    pub cell: Option<CellId>,
    /// Up to when all that has come has been weighed, and nothing is in doubt.
    pub weighed_until: Mono,
    pub has_victims_to_come: bool,
    /// Up to when the rises of these routers have arrived. The others are where they were.
    pub forwarded_until: Vec<(VantageId, Mono)>,
}
