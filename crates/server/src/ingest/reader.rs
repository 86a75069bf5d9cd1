//! What a thread does with the report port's datagrams: it authenticates them, and hands them to the judges.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use floodwatch_daemon::hops;
use floodwatch_judge::{Output, RegionJudge, RelayedPage, Verified};
use floodwatch_model::keys::Sender;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::runs::RunsPage;
use floodwatch_model::wire::{DropReason, Room};
use floodwatch_udp::{Datagram, Origin, Port};
use parking_lot::{Mutex, RwLock};
use tokio::sync::mpsc;

use super::baselines::Baselines;
use super::judges::{Judges, Order};
use super::owners::Owners;
use super::parts::Parts;
use super::sorter::SINKS;
use super::weighers::Weighers;
use crate::host::Clock;
use crate::input::Input;
use crate::metrics::IngestMetrics;
use crate::unconfirmed::Sightings;

const VIEWS_EVERY: Duration = Duration::from_millis(250);
const VIEWS_PER_STATES: u32 = 4;
/// A collector's news comes in several pages, and any of them may complete an alarm. So for this long after one, pages
/// gather only briefly. A lone vantage may lie, and cannot ask for that.
const HASTE_LASTS: Duration = Duration::from_millis(2);
const HASTY_GATHER: Duration = Duration::from_micros(100);

pub struct Shared {
    pub port: Arc<Port>,
    pub judges: RwLock<Judges>,
    pub parts: Arc<Parts>,
    pub owners: Owners,
    pub weighers: Weighers,
    pub baselines: Arc<Baselines>,
    pub are_owners_ready: AtomicBool,
    /// Emptied at each step.
    pub orders: Mutex<Vec<Order>>,
    pub explains_from: Mutex<Instant>,
    pub clock: Clock,
    pub inputs: mpsc::Sender<Input>,
    pub unconfirmed: mpsc::Sender<Sightings>,
    pub metrics: IngestMetrics,
}

pub struct Reader {
    shared: Arc<Shared>,
    /// The regions that got an urgent page in this sweep.
    with_news: Vec<usize>,
    /// The relayed pages of this sweep.
    relayed: Vec<(RelayedPage, Origin)>,
    hasty_until: Mono,
    rooms: [Room; 2],
    accepted: u64,
    dropped: [u64; DropReason::ALL.len()],
    /// When a judge next has work, even if no page comes.
    due: Option<Instant>,
    views_due: Mono,
    views: u32,
    were_owners_ready: bool,
    /// The kernel's wrapping counts, as last read.
    overflowed: u32,
    sunk: [u32; SINKS.len()],
}

impl Reader {
    pub fn new(shared: Arc<Shared>) -> Self {
        let (with_news, accepted, dropped, due, views_due, views, overflowed, sunk) = Default::default();
        Self {
            shared,
            with_news,
            relayed: Vec::new(),
            hasty_until: Mono::default(),
            rooms: [[0; _]; _],
            accepted,
            dropped,
            due,
            views_due,
            views,
            were_owners_ready: false,
            overflowed,
            sunk,
        }
    }

    fn count_kernel_drops(&mut self) {
        let Shared { port, metrics, .. } = &*self.shared;
        let rise = |last: &mut u32, count: u32| u64::from(count.wrapping_sub(mem::replace(last, count)));
        for ((reason, last), count) in SINKS.into_iter().zip(&mut self.sunk).zip(port.sunk()) {
            metrics.filtered(reason).inc_by(rise(last, count));
        }
        metrics.overflowed.inc_by(rise(&mut self.overflowed, port.overflowed()));
    }
}

impl floodwatch_udp::Reader for Reader {
    fn take(&mut self, datagrams: &[Datagram]) {
        let shared = &*self.shared;
        let (judges, parts, now) = (shared.judges.read(), &shared.parts, shared.clock.now());
        let kernels_now = SystemTime::now();
        for Datagram { bytes, origin, arrived, .. } in datagrams {
            let mut taken = judges.current.open(bytes, &mut self.rooms).and_then(|(page, judge)| {
                if page.is_relayed() {
                    let waited =
                        arrived.and_then(|at| kernels_now.duration_since(at).ok()).unwrap_or_default();
                    let admitted =
                        judge.lock().admit_relayed(now, Mono(now.mono.0.saturating_sub(waited)), &page)?;
                    self.relayed.push((admitted, *origin));
                    return Ok(());
                }
                match shared.judge_page(now, &mut judge.lock(), &page, Some(*origin))? {
                    // Its owner repeats a batch until the ledger holds it, so no reader waits for room.
                    Some(runs) => {
                        hops::stamp_runs("received", runs.new_runs());
                        shared.inputs.try_send(Input::Runs(page.stamp(), runs)).or(Err(DropReason::Excess))?
                    }
                    None => self.with_news.extend(page.is_urgent().then_some(page.region())),
                }
                if page.is_urgent() && matches!(page.sender(), Sender::Collector(_)) {
                    self.hasty_until = now.mono + HASTE_LASTS;
                }
                Ok(())
            });
            // These take no runs and no samples, since the key that sealed them may have been revoked.
            for (_, former) in &judges.former {
                let answer_to = taken.is_err().then_some(*origin);
                let judged =
                    former.open(bytes, &mut self.rooms).and_then(|(page, judge)| match page.is_relayed() {
                        true => Err(DropReason::UnknownKey),
                        false => shared.judge_page(now, &mut judge.lock(), &page, answer_to),
                    });
                taken = judged.map(drop).or(taken);
            }
            match taken {
                Ok(()) => self.accepted += 1,
                Err(reason) => {
                    if let Err(reason) = parts.take_aside(bytes, *origin).unwrap_or(Err(reason)) {
                        self.dropped[reason as usize] += 1;
                    }
                }
            }
        }
    }

    fn swept(&mut self) {
        self.shared.queue(&mut self.relayed);
        let (shared, judges) = (&*self.shared, self.shared.judges.read());
        self.with_news.sort_unstable();
        self.with_news.dedup();
        // A new topology may have come since.
        for judge in self.with_news.drain(..).filter_map(|region| judges.current.region(region)) {
            self.due = self.due.into_iter().chain([shared.poll(&mut judge.lock())]).min();
        }
        shared.metrics.accepted.inc_by(mem::take(&mut self.accepted));
        for (counter, count) in shared.metrics.dropped.iter().zip(&mut self.dropped).filter(|(_, n)| **n > 0)
        {
            counter.inc_by(mem::take(count));
        }
    }

    fn step(&mut self) {
        let shared = self.shared.clone();
        let (orders, now) = (mem::take(&mut *shared.orders.lock()), shared.clock.now());
        if !orders.is_empty() {
            let mut judges = shared.judges.write();
            orders.into_iter().for_each(|order| judges.obey(now, order));
        }
        if shared.judges.read().former.first().is_some_and(|(until, _)| *until <= now.mono) {
            shared.judges.write().former.retain(|(until, _)| now.mono < *until);
        }
        let judges = shared.judges.read();
        self.due = judges.all().map(|judge| shared.poll(&mut judge.lock())).min();
        shared.weighers.set_owners(judges.all().filter_map(|judge| judge.lock().owners().cloned()).collect());
        if now.mono < self.views_due {
            return;
        }
        (self.views_due, self.views) = (now.mono + VIEWS_EVERY, self.views + 1);
        self.count_kernel_drops();
        if !self.were_owners_ready {
            let are_ready = judges.current.regions().all(|judge| judge.lock().are_owners_ready(now.mono));
            // A server with an empty disk has its judges only later.
            self.were_owners_ready = are_ready && judges.current.regions().next().is_some();
            shared.are_owners_ready.store(are_ready, Relaxed);
        }
        let tell = |input| _ = shared.inputs.try_send(input);
        for mut judge in judges.current.regions().map(Mutex::lock) {
            judge.views(now).map(Input::View).for_each(tell);
            if self.views.is_multiple_of(VIEWS_PER_STATES) {
                judge.states(now).for_each(|(cell, states)| tell(Input::States(cell, states)));
                let sightings = judge.unconfirmed_sightings(now);
                if !sightings.is_empty() {
                    _ = shared.unconfirmed.try_send((judge.assignment().region.clone(), sightings));
                }
            }
        }
    }

    fn patience(&self) -> Option<Duration> {
        (self.shared.clock.now().mono < self.hasty_until).then_some(HASTY_GATHER)
    }

    fn due(&self) -> Option<Instant> {
        self.due
    }
}

impl Shared {
    pub fn answer(&self, to: Option<Origin>, datagram: &[u8]) {
        self.metrics.notes.inc_by(to.is_some_and(|origin| self.port.answer(&origin, datagram)).into());
    }

    /// A page of runs is given back, for the node.
    fn judge_page(
        &self,
        now: Now,
        judge: &mut RegionJudge,
        page: &Verified,
        answer_to: Option<Origin>,
    ) -> Result<Option<RunsPage>, DropReason> {
        let region = judge.assignment().region.clone();
        let held = self.owners.held.lock().clone();
        let answer = |note: &[u8]| self.answer(answer_to, note);
        let runs = judge.on_page(now, page, |batch| held.holds(&region, batch), answer)?;
        // A collector that has left a region may empty its outbox there, but none may speak for a strange one.
        if runs.as_ref().is_some_and(|it| it.region != region && !held.knows(&it.region, it.sender().owner)) {
            return Err(DropReason::Malformed);
        }
        if let Some(origin) = answer_to {
            self.owners.on_page(runs.as_ref().map_or(&region, |runs| &runs.region), page, origin);
        }
        Ok(runs)
    }

    /// Sends under the region's lock, so that its findings arrive in order. It waits for room, since
    /// reports may be dropped and findings may not. Returns when the judge is next due.
    fn poll(&self, judge: &mut RegionJudge) -> Instant {
        let (now, instant) = (self.clock.now(), Instant::now());
        judge.poll(now, |output| {
            _ = self.inputs.blocking_send(match output {
                Output::Finding(finding) => Input::Finding(finding),
                Output::Unconfirmed(region, list) => Input::Unconfirmed(region, list),
            });
        });
        if let Some(news) = judge.poll_runs(now.mono) {
            _ = self.inputs.blocking_send(Input::Tracked(news));
        }
        instant + judge.next_poll().since(now.mono)
    }
}
