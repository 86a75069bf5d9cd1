//! One real collector, and the twin that repeats it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_collector::tracking::{Collector, Plan};
use floodwatch_model::keys::{Sender, SenderKey};
use floodwatch_model::link::LinkReport;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::{Envelope, Kind, MAX_LEN};
use floodwatch_score::Counts;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::batch::Batch;
use super::twin::Twin;
use super::weigher::Weigher;
use super::{Senders, Uplink};

pub(super) struct Pair {
    first: Arc<Collector>,
    batch: Batch,
    weighs_apart: bool,
    /// It starts with the first poll that needs it.
    weigher: Option<Weigher>,
    sender: Sender,
    twin: Option<Twin>,
    /// What its ring had at each stop.
    ring_files: BTreeMap<u64, Vec<u8>>,
    seeds: SmallRng,
}

impl Pair {
    pub fn new(plan: &Plan, twin: Option<SenderKey>, now: Now, seed: u64) -> Self {
        let mut seeds = SmallRng::seed_from_u64(seed);
        let twin = twin.map(|twin| Twin::new([plan.key.clone(), twin]));
        let first = Collector::new(plan, now, seeds.random()).into();
        Self {
            first,
            batch: Batch::default(),
            weighs_apart: false,
            weigher: None,
            sender: plan.key.sender,
            twin,
            ring_files: BTreeMap::new(),
            seeds,
        }
    }
}

impl Senders for Pair {
    fn on_counts(&mut self, router: usize, delivery: &Delivery, counts: &Counts) {
        self.batch.push(router, delivery, counts);
    }

    fn on_answer(&mut self, now: Now, judge: usize, datagram: &[u8]) {
        let buffer = &mut [0; MAX_LEN];
        let answer = match (&mut self.twin, Envelope::parse(datagram)) {
            (Some(twin), Ok(answer)) if answer.header.kind == Kind::Receipt => {
                twin.on_receipt(&answer, buffer)
            }
            _ => Some(datagram),
        };
        answer.into_iter().for_each(|answer| _ = self.first.on_answer(now, judge, answer));
    }

    fn poll(&mut self, now: Now, send: &mut Uplink) {
        self.batch.empty_into(&self.first);
        let mut send = |judges: &[usize], page: &[u8]| {
            send(self.sender, judges, page);
            self.twin.iter().for_each(|twin| send(twin.sender(), judges, twin.copy(page, &mut [0; MAX_LEN])));
        };
        if !self.weighs_apart {
            return self.first.poll(now, send);
        }
        let weigher = self.weigher.get_or_insert_with(|| Weigher::start(self.first.clone(), now));
        weigher.pages.try_iter().for_each(|(judges, page)| send(&judges, &page));
        let due = self.first.report(|| now, 0, send);
        weigher.set_clock(now + Duration::from_millis(1));
        due.inspect(|_| weigher.wake());
    }

    fn weigh_apart(&mut self) {
        self.weighs_apart = true;
    }

    fn link_report(&mut self, now: Mono, router: usize) -> LinkReport {
        self.batch.empty_into(&self.first);
        self.first.link_report(now, 0, router)
    }

    fn restart(&mut self, now: Now, plan: &Plan) {
        self.weigher.take().into_iter().for_each(Weigher::stop);
        let (saved, outboxes) = (self.first.save(now.mono), self.first.stop(now, |_, _| {}));
        let mut first = Collector::new(plan, now, self.seeds.random());
        self.first.ring().do_chores_in(now.mono, &mut self.ring_files);
        first.ring().restore_from(&self.ring_files);
        first.restore(now.mono, &saved);
        for (region, file) in outboxes {
            first.restore_outbox(now.mono, &region, &file).expect("it has just written that");
        }
        self.first = first.into();
    }

    fn revise(&mut self, now: Mono, plan: &Plan) {
        self.weigher.take().into_iter().for_each(Weigher::stop);
        Arc::get_mut(&mut self.first).expect("its thread has ended").revise(now, plan);
    }
}
