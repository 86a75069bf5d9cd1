//! Senders that report runs: one real collector, and the twin that repeats it.

use floodwatch_collector::tracking::{Collector, Plan};
use floodwatch_model::keys::{Sender, SenderKey};
use floodwatch_model::link::LinkReport;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::{Envelope, Kind, MAX_LEN};
use floodwatch_score::Counts;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::Senders;
use super::twin::Twin;

pub(super) struct Pair {
    first: Collector,
    sender: Sender,
    twin: Option<Twin>,
    seeds: SmallRng,
}

impl Pair {
    pub fn new(plan: &Plan, twin: Option<SenderKey>, now: Now, seed: u64) -> Self {
        let mut seeds = SmallRng::seed_from_u64(seed);
        let twin = twin.map(|twin| Twin::new([plan.key.clone(), twin]));
        Self { first: Collector::new(plan, now, seeds.random()), sender: plan.key.sender, twin, seeds }
    }
}

impl Senders for Pair {
    fn on_counts(&mut self, router: usize, delivery: &Delivery, counts: &Counts) {
        self.first.on_counted(0, router, delivery, Some(counts));
    }

    fn on_answer(&mut self, now: Now, _: Sender, datagram: &[u8]) {
        let buffer = &mut [0; MAX_LEN];
        let answer = match (&mut self.twin, Envelope::parse(datagram)) {
            (Some(twin), Ok(answer)) if answer.header.kind == Kind::Receipt => {
                twin.on_receipt(&answer, buffer)
            }
            _ => Some(datagram),
        };
        answer.into_iter().for_each(|answer| _ = self.first.on_answer(now, answer));
    }

    fn poll(&mut self, now: Now, send: &mut dyn FnMut(Sender, &[u8])) {
        self.first.poll(now, |_, page| {
            send(self.sender, page);
            self.twin.iter().for_each(|twin| send(twin.sender(), twin.copy(page, &mut [0; MAX_LEN])));
        });
    }

    fn link_report(&self, now: Mono, router: usize) -> LinkReport {
        self.first.link_report(now, 0, router)
    }

    fn restart(&mut self, now: Now, plan: &Plan) {
        let (saved, outboxes) = (self.first.save(now.mono), self.first.stop(now, |_, _| {}));
        self.first = Collector::new(plan, now, self.seeds.random());
        self.first.restore(now.mono, &saved);
        for (region, file) in outboxes {
            self.first.restore_outbox(now.mono, &region, &file).expect("it has just written that");
        }
    }

    fn revise(&mut self, now: Mono, plan: &Plan) {
        self.first.revise(now, plan);
    }
}
