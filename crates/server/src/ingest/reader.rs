//! What a thread does with the report port's datagrams: it authenticates them, and hands them to the judges.

use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_judge::{Output, RegionJudge};
use floodwatch_model::time::Mono;
use floodwatch_model::wire::{DropReason, Envelope, Kind};
use floodwatch_udp::{Datagram, Port};
use parking_lot::{Mutex, RwLock};
use tokio::sync::mpsc;

use super::judges::{Judges, Order};
use super::parts::Parts;
use super::sorter::SINKS;
use crate::host::Clock;
use crate::input::Input;
use crate::metrics::IngestMetrics;
use crate::unconfirmed::Sightings;

const VIEWS_EVERY: Duration = Duration::from_millis(250);
const VIEWS_PER_STATES: u32 = 4;

pub struct Shared {
    pub port: Arc<Port>,
    pub judges: RwLock<Judges>,
    pub parts: Arc<Parts>,
    /// Emptied at each step.
    pub orders: Mutex<Vec<Order>>,
    pub clock: Clock,
    pub inputs: mpsc::Sender<Input>,
    pub unconfirmed: mpsc::Sender<Sightings>,
    pub metrics: IngestMetrics,
}

pub struct Reader {
    shared: Arc<Shared>,
    /// The regions that got an urgent page in this sweep.
    with_news: Vec<usize>,
    accepted: u64,
    dropped: [u64; DropReason::ALL.len()],
    /// When a judge next has work, even if no page comes.
    due: Option<Instant>,
    views_due: Mono,
    views: u32,
    /// The kernel's wrapping counts, as last read.
    overflowed: u32,
    sunk: [u32; SINKS.len()],
}

impl Reader {
    pub fn new(shared: Arc<Shared>) -> Self {
        let (with_news, accepted, dropped, due, views_due, views, overflowed, sunk) = Default::default();
        Self { shared, with_news, accepted, dropped, due, views_due, views, overflowed, sunk }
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
        let Shared { port, judges, parts, clock, metrics, .. } = &*self.shared;
        let (judges, now) = (judges.read(), clock.now());
        for Datagram { bytes, origin, .. } in datagrams {
            let answer = |note: &[u8]| _ = metrics.notes.inc_by(port.answer(origin, note).into());
            let mut taken =
                judges.current.on_datagram(now, bytes, answer).map(|news| self.with_news.extend(news));
            for (_, former) in &judges.former {
                let is_answered = taken.is_ok();
                let answer = |note: &[u8]| _ = (!is_answered).then(|| answer(note));
                taken = former.on_datagram(now, bytes, answer).map(drop).or(taken);
            }
            match taken {
                Ok(()) => self.accepted += 1,
                Err(reason) => {
                    let question = Envelope::parse(bytes).ok().filter(|it| it.header.kind == Kind::Fetch);
                    if let Err(reason) = question.map_or(Err(reason), |it| parts.on_question(&it, *origin)) {
                        self.dropped[reason as usize] += 1;
                    }
                }
            }
        }
    }

    fn swept(&mut self) {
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
        if now.mono < self.views_due {
            return;
        }
        (self.views_due, self.views) = (now.mono + VIEWS_EVERY, self.views + 1);
        self.count_kernel_drops();
        let tell = |input| _ = shared.inputs.try_send(input);
        for mut judge in judges.current.regions().map(Mutex::lock) {
            judge.views(now).map(Input::View).for_each(tell);
            if self.views.is_multiple_of(VIEWS_PER_STATES) {
                judge.states(now).for_each(|(cell, states)| tell(Input::States(cell, states)));
                let sightings = judge.unconfirmed_sightings();
                if !sightings.is_empty() {
                    _ = shared.unconfirmed.try_send((judge.assignment().region.clone(), sightings));
                }
            }
        }
    }

    fn due(&self) -> Option<Instant> {
        self.due
    }
}

impl Shared {
    /// Sends under the region's lock, so that its findings arrive in order. It waits for room, since
    /// reports may be dropped and findings may not. Returns when the judge is next due.
    fn poll(&self, judge: &mut RegionJudge) -> Instant {
        let (now, instant) = (self.clock.now(), Instant::now());
        judge.poll(now, |output| {
            _ = self.inputs.blocking_send(match output {
                Output::Finding(finding) => Input::Finding(finding),
                Output::Victims(news) => Input::Victims(news),
            });
        });
        instant + judge.next_poll().since(now.mono)
    }
}
