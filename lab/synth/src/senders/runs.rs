//! Senders that report runs. Each of a pair owns its runs, so each has its own tracker and outbox.

use floodwatch_collector::tracking::{Collector, Plan};
use floodwatch_model::keys::{Sender, SenderKey};
use floodwatch_model::link::LinkReport;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now};
use floodwatch_score::Counts;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::Senders;

pub(super) struct Pair {
    members: Vec<(SenderKey, Collector)>,
    seeds: SmallRng,
}

fn plan_of(key: &SenderKey, plan: &Plan) -> Plan {
    Plan { key: key.clone(), ..plan.clone() }
}

impl Pair {
    pub fn new(plan: &Plan, twin: Option<SenderKey>, now: Now, seed: u64) -> Self {
        let mut seeds = SmallRng::seed_from_u64(seed);
        let member =
            |key: SenderKey| (key.clone(), Collector::new(&plan_of(&key, plan), now, seeds.random()));
        Self { members: [plan.key.clone()].into_iter().chain(twin).map(member).collect(), seeds }
    }
}

impl Senders for Pair {
    fn on_counts(&mut self, router: usize, delivery: &Delivery, counts: &Counts) {
        self.members.iter().for_each(|(_, member)| member.on_counted(0, router, delivery, Some(counts)));
    }

    fn on_answer(&mut self, now: Now, to: Sender, datagram: &[u8]) {
        for (_, member) in self.members.iter().filter(|(key, _)| key.sender == to) {
            _ = member.on_answer(now, datagram);
        }
    }

    fn poll(&mut self, now: Now, send: &mut dyn FnMut(Sender, &[u8])) {
        for (key, member) in &self.members {
            member.poll(now, |_, datagram| send(key.sender, datagram));
        }
    }

    fn link_report(&self, now: Mono, router: usize) -> LinkReport {
        self.members[0].1.link_report(now, 0, router)
    }

    fn restart(&mut self, now: Now, plan: &Plan) {
        for (key, member) in &mut self.members {
            let (saved, outboxes) = (member.save(now.mono), member.stop(now, |_, _| {}));
            *member = Collector::new(&plan_of(key, plan), now, self.seeds.random());
            member.restore(now.mono, &saved);
            for (region, file) in outboxes {
                member.restore_outbox(now.mono, &region, &file).expect("it has just written that");
            }
        }
    }

    fn revise(&mut self, now: Mono, plan: &Plan) {
        self.members.iter_mut().for_each(|(key, member)| member.revise(now, &plan_of(key, plan)));
    }
}
