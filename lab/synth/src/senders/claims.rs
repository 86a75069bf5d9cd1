//! Senders that report claims. One reporter plays both of a pair, and each page is sealed twice.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_collector::tracking::Plan;
use floodwatch_collector::{Reporter, Setup};
use floodwatch_model::keys::{Sender, SenderKey};
use floodwatch_model::link::{Abstention, LinkReport};
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::{self, Envelope, Header};
use floodwatch_score::Counts;
use floodwatch_victims::Prefixes;

use super::Senders;

/// After this long without a slot, a feed is dead.
const DEAD: Duration = Duration::from_secs(3);

pub(super) struct Pair {
    reporter: Reporter,
    first: Sender,
    twin: Option<SenderKey>,
    prefixes: Arc<Prefixes>,
    seed: u64,
    /// The end of each router's newest slot.
    known: Vec<Option<Mono>>,
}

fn reporter(plan: &Plan, prefixes: &Arc<Prefixes>, seed: u64) -> Reporter {
    let cell = &plan.cells[0];
    Reporter::new(Setup {
        key: plan.key.clone(),
        cell: cell.tag,
        routers: cell.routers.clone(),
        roster: cell.roster,
        tolerance: plan.tolerance,
        prefixes: prefixes.clone(),
        budget: plan.budget,
        seed,
    })
}

impl Pair {
    pub fn new(plan: &Plan, twin: Option<SenderKey>, prefixes: Arc<Prefixes>, seed: u64) -> Self {
        let (reporter, known) = (reporter(plan, &prefixes, seed), vec![None; plan.cells[0].routers.len()]);
        Self { reporter, first: plan.key.sender, twin, prefixes, seed, known }
    }
}

impl Senders for Pair {
    fn on_counts(&mut self, router: usize, delivery: &Delivery, counts: &Counts) {
        self.known[router] = Some(delivery.to);
        self.reporter.on_counts(router, delivery.from, delivery.to, counts, delivery.samples);
    }

    fn on_answer(&mut self, now: Now, _: Sender, datagram: &[u8]) {
        _ = self.reporter.on_note(now, datagram);
    }

    fn poll(&mut self, now: Now, send: &mut dyn FnMut(Sender, &[u8])) {
        let known_until = |router: usize| {
            self.known[router].filter(|&known| now.mono.since(known) < DEAD).ok_or(Abstention::NoSamples)
        };
        let mut buffer = [0; wire::MAX_LEN];
        self.reporter.poll(now, known_until, |page| {
            send(self.first, page);
            self.twin.iter().for_each(|twin| send(twin.sender, reseal(page, twin, &mut buffer)));
        });
    }

    fn link_report(&self, now: Mono, router: usize) -> LinkReport {
        self.reporter.report(router, now, Ok(now)).1
    }

    fn restart(&mut self, now: Now, plan: &Plan) {
        let saved = self.reporter.save();
        self.reporter = reporter(plan, &self.prefixes, self.seed);
        self.reporter.restore(now.mono, &saved).expect("it has just saved them");
        self.known.fill(None);
    }

    fn revise(&mut self, _: Mono, plan: &Plan) {
        let mut old = std::mem::replace(&mut self.reporter, reporter(plan, &self.prefixes, self.seed));
        self.reporter.succeed(&mut old);
        (0..self.reporter.routers().len())
            .for_each(|place| self.reporter.take_router(place, &mut old, place));
    }
}

/// The same page from the other collector, which needs no notes.
fn reseal<'a>(page: &[u8], key: &SenderKey, buffer: &'a mut [u8; wire::MAX_LEN]) -> &'a [u8] {
    let header = Header { asks_for_note: false, ..Envelope::parse(page).expect("a reporter's page").header };
    buffer[..page.len()].copy_from_slice(page);
    header.seal_in_place(key, buffer, page.len() - wire::MIN_LEN)
}
