//! Where a shard and its tracker leave things for each other, so that each can go at its own pace.
//!
//! The tracker leaves samples, with a copy of the [`Cell`] as of those. The shard leaves its reports, with its [`Outlook`]
//! as of those. So the calm that a tracker vouches for never goes beyond the runs that it has handed on.
//!
//! Only the holder of the shard takes samples from its desk, so they are counted in their order. The desk is locked
//! after the shard, and never during work.

use std::mem::take;
use std::sync::Arc;

use floodwatch_model::run::RunIds;
use parking_lot::{Mutex, MutexGuard};

use crate::cell::Cell;
use crate::intake::Observation;
use crate::key::edges::Notice;
use crate::report::Report;
use crate::room::SharedRoom;
use crate::shard::{Outlook, Shard};
use crate::time::Ms;

/// A slice is this part of a poll's work. A new flood waits for one, and for the samples that came during the last.
pub const SLICES: usize = 8;
/// A shard stops until so many reports have been collected. Shards can report faster than one outbox takes that in, and a
/// new flood's run must not queue behind thousands.
const MOST_REPORTS: usize = 128;

/// Does a slice of one shard's work.
pub type Job = Box<dyn FnMut() -> Progress + Send>;

pub struct Progress {
    /// Whether it has named a flood that is not thin. The tracker should then be polled at once.
    pub has_named: bool,
    /// If not, the job is over.
    pub has_more: bool,
}

/// Calls the job on any thread, until that is over. If it drops the job sooner, the next poll makes another.
pub type Spread = fn(Job);

pub struct Seat {
    shard: Mutex<Shard>,
    desk: Mutex<Desk>,
    room: Arc<Mutex<SharedRoom>>,
}

#[derive(Default)]
struct Desk {
    uncounted: Vec<(Arc<Cell>, Vec<Observation>)>,
    notices: Vec<Notice>,
    /// What the shard is to be polled with. None once it has done all that was due by then.
    cell: Option<Arc<Cell>>,
    /// The time of the first turn that the shard has not begun.
    waiting_since: Option<Ms>,
    has_job: bool,
    output: Output,
}

/// What a shard's polls have given since the tracker last looked.
#[derive(Default)]
pub struct Output {
    pub reports: Vec<Report>,
    pub notices: Vec<Notice>,
    pub work: usize,
    /// None if there has been no poll.
    pub outlook: Option<Outlook>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Activity {
    #[default]
    Idle,
    /// Work is due, and no job is there to do it.
    Waiting,
    Working,
}

impl Seat {
    pub fn new(shard: Shard, room: Arc<Mutex<SharedRoom>>) -> Self {
        Self { shard: shard.into(), desk: Mutex::default(), room }
    }

    /// For reading. It waits for a slice at most, and the latest samples may not have been counted.
    pub fn visit(&self) -> MutexGuard<'_, Shard> {
        self.shard.lock()
    }

    /// For a change. The shard has counted all that was left for it, and does no more until it is next [given](Self::give) a turn.
    pub fn recall(&self) -> MutexGuard<'_, Shard> {
        let mut shard = self.shard.lock();
        self.desk.lock().cell = None;
        self.catch_up(&mut shard);
        shard
    }

    /// Leaves samples that must be counted as of that `cell`, or of a later one in the same second.
    pub fn leave(&self, cell: &Arc<Cell>, samples: Vec<Observation>) {
        let mut desk = self.desk.lock();
        desk.add(cell, samples);
        desk.cell = None;
    }

    /// The same for a turn, in which the shard is also polled. Gives a job too, unless one is at work.
    pub fn give(self: &Arc<Self>, cell: &Arc<Cell>, samples: Vec<Observation>, ids: &RunIds) -> Option<Job> {
        let mut desk = self.desk.lock();
        desk.add(cell, samples);
        desk.cell = Some(cell.clone());
        desk.waiting_since.get_or_insert(cell.now);
        (!std::mem::replace(&mut desk.has_job, true)).then(|| {
            let mut shift = Shift { seat: Some(self.clone()), ids: ids.clone() };
            Box::new(move || shift.work()) as Job
        })
    }

    pub fn waiting_since(&self) -> Option<Ms> {
        self.desk.lock().waiting_since
    }

    pub fn tell(&self, notice: Notice) {
        self.desk.lock().notices.push(notice);
    }

    pub fn collect(&self) -> (Output, Activity) {
        let mut desk = self.desk.lock();
        let activity = match desk.has_job {
            _ if desk.cell.is_none() && desk.uncounted.is_empty() => Activity::Idle,
            true => Activity::Working,
            false => Activity::Waiting,
        };
        (take(&mut desk.output), activity)
    }

    /// Polls the shard on the caller's thread.
    pub fn poll_here(&self, cell: &Cell, samples: &[Observation], slices: usize, ids: &mut RunIds) {
        let mut shard = self.recall();
        shard.count_all(cell.context(), samples);
        self.poll(&mut shard, cell, slices, ids);
    }

    /// Does a slice of the last turn that it was given, if any of that is left. Gives [`Progress::has_named`].
    pub fn work(&self, ids: &mut RunIds) -> bool {
        let mut shard = self.shard.lock();
        let has_named = self.catch_up(&mut shard).is_some_and(|cell| {
            let has_named = self.poll(&mut shard, &cell, SLICES, ids);
            if !shard.has_backlog(cell.now) {
                self.desk.lock().cell.take_if(|latest| Arc::ptr_eq(latest, &cell));
            }
            has_named
        });
        MutexGuard::unlock_fair(shard);
        has_named
    }

    /// Gives the cell that the shard is then to be polled with.
    fn catch_up(&self, shard: &mut Shard) -> Option<Arc<Cell>> {
        let mut desk = self.desk.lock();
        let (uncounted, cell) = (take(&mut desk.uncounted), desk.cell.clone());
        desk.waiting_since = None;
        drop(desk);
        uncounted.into_iter().for_each(|(cell, samples)| shard.count_all(cell.context(), &samples));
        cell
    }

    fn poll(&self, shard: &mut Shard, cell: &Cell, slices: usize, ids: &mut RunIds) -> bool {
        let notices = take(&mut self.desk.lock().notices);
        notices.into_iter().for_each(|notice| shard.edges.receive(cell.now, notice));
        let (mut reports, named) = (Vec::new(), shard.named);
        let work = shard.poll(cell.context(), slices, &mut cell.reporter(ids, &mut |it| reports.push(it)));
        shard.room.compare_notes(&mut self.room.lock());
        let (outlook, output) = (shard.outlook(cell.now), &mut self.desk.lock().output);
        output.reports.append(&mut reports);
        output.notices.append(&mut shard.edges.sent);
        (output.work, output.outlook) = (output.work + work, Some(outlook));
        shard.named > named
    }
}

impl Desk {
    fn add(&mut self, cell: &Arc<Cell>, mut samples: Vec<Observation>) {
        let is_alike = |earlier: &Cell| {
            earlier.routers.second == cell.routers.second
                && Arc::ptr_eq(&earlier.listings.list, &cell.listings.list)
        };
        match self.uncounted.last_mut().filter(|(earlier, _)| is_alike(earlier)) {
            _ if samples.is_empty() => {}
            Some((earlier, gathered)) => {
                *earlier = cell.clone();
                gathered.append(&mut samples);
            }
            None => self.uncounted.push((cell.clone(), samples)),
        }
    }
}

/// The state of a [`Job`].
struct Shift {
    /// None once it is over.
    seat: Option<Arc<Seat>>,
    ids: RunIds,
}

impl Shift {
    fn work(&mut self) -> Progress {
        let has_named = self.seat.as_ref().is_some_and(|seat| seat.work(&mut self.ids));
        // It leaves under the same lock that a turn is given under, so no turn is left without a job.
        self.seat.take_if(|seat| {
            let mut desk = seat.desk.lock();
            desk.has_job = desk.cell.is_some() && desk.output.reports.len() < MOST_REPORTS;
            !desk.has_job
        });
        Progress { has_named, has_more: self.seat.is_some() }
    }
}

impl Drop for Shift {
    fn drop(&mut self) {
        self.seat.iter().for_each(|seat| seat.desk.lock().has_job = false);
    }
}
