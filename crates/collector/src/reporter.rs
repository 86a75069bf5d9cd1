//! One cell's vantages at one sender: traffic goes in, and datagrams for the cell's judges come out.
//!
//! Link reports leave at a fixed rhythm. What the budget has left is for claims and news.

mod revise;

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::claim;
use floodwatch_model::groups::Tolerance;
use floodwatch_model::keys::SenderKey;
use floodwatch_model::link::{Abstention, Axis, LinkReport};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::{LEASE, Mono, Now, TICK};
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::note::Note;
use floodwatch_model::wire::{self, CellTag, DropReason, Envelope, Header, Kind};
use floodwatch_score::Counts;
use floodwatch_victims::{Prefixes, Tracker, Unreadable, adds_up};

use crate::channel::Channel;
use crate::links::{Contents, Links, Vantage};
use crate::tracking::Normals;

const CLAIM_PAGE_LEN: usize = 1200;
/// A claim that still holds is repeated within this time.
const CLAIM_STANDS: Duration = Duration::from_millis(500);

pub struct Setup {
    pub key: SenderKey,
    pub cell: CellTag,
    /// Sorted. The other calls name a router by its place here.
    pub routers: Vec<VantageId>,
    /// The size of the whole cell.
    pub roster: usize,
    pub tolerance: Tolerance,
    pub prefixes: Arc<Prefixes>,
    pub budget: Budget,
    /// Secret, and drawn anew for each start.
    pub seed: u64,
}

pub struct Reporter {
    channel: Channel,
    links: Links,
    tracker: Tracker,
    urgent_until: Mono,
    next_question: Mono,
}

/// Calm links renew a clear, and may reach a judge without the claim. So their calm stops where a victim's flood
/// began, until the ledger holds it.
fn calm_until(tracker: &Tracker, now: Mono) -> Mono {
    tracker.suspects_since().unwrap_or(now)
}

fn needs_a_judge(page: &[u8]) -> bool {
    claim::Page::decode(page).is_ok_and(|page| page.claims.iter().any(|claim| adds_up(&claim.parts)))
}

impl Reporter {
    pub fn new(setup: Setup) -> Self {
        let Setup { key, cell, routers, roster, tolerance, prefixes, budget, seed } = setup;
        let tracker = Tracker::new(&routers, roster, tolerance, prefixes, seed);
        let links = Links::new(routers, roster, budget, 0, seed);
        let channel = Channel::new(key, cell, links.spare_per_s);
        Self { channel, links, tracker, urgent_until: Mono::default(), next_question: Mono::default() }
    }

    pub fn routers(&self) -> &[VantageId] {
        &self.links.routers
    }

    pub(crate) fn is_hurried(&self) -> bool {
        self.tracker.is_hurried()
    }

    pub(crate) fn prefetch(&self, router: usize) {
        floodwatch_flow::prefetch(&self.links.vantages[router]);
        self.tracker.prefetch(router);
    }

    pub fn on_delivery(&mut self, router: usize, delivery: &Delivery) {
        self.tracker.on_delivery(router, delivery);
        if !delivery.is_slow {
            self.count_flooded(router, delivery.samples);
        }
        self.links.on_delivery(router, delivery);
    }

    fn count_flooded(&mut self, router: usize, samples: &[Sample]) {
        let flooded = samples.iter().filter(|sample| self.tracker.is_flooded(sample.destination));
        self.links.vantages[router].link.on_flooded(|| flooded.map(|sample| sample.weight as f32).sum());
    }

    /// For cached flows whose datagram `arrived` earlier.
    pub(crate) fn on_flows(&mut self, router: usize, delivery: &Delivery, arrived: Mono) {
        self.tracker.on_waited(router, delivery, arrived);
        self.links.vantages[router].is_cached = true;
    }

    pub(crate) fn on_impaired(&mut self, router: usize, at: Mono) {
        self.tracker.on_impaired(router, at);
    }

    pub(crate) fn on_loss(&mut self, router: usize, at: Mono, kept: f32) {
        self.tracker.on_loss(router, at, kept);
    }

    /// What was learned from a part of its traffic would make a flood of the rest.
    pub(crate) fn on_grown(&mut self, router: usize) {
        self.tracker.make_cold(router);
    }

    /// Its deliveries show only a part of its link.
    pub(crate) fn on_partial(&mut self, router: usize) {
        self.links.on_partial(router);
    }

    /// For a source that counts all of its packets, and describes only some of them.
    pub fn on_counts(&mut self, router: usize, from: Mono, to: Mono, counts: &Counts, samples: &[Sample]) {
        let delivery = Delivery { from, to, samples, is_slow: false };
        self.tracker.on_delivery(router, &delivery);
        self.links.vantages[router].proof.add(to, || counts.on(Axis::Packets));
        self.count_flooded(router, samples);
        self.links.count(router, &delivery, counts);
    }

    /// Call it after each batch of traffic, and at least every 10 ms. `known_until` says up to when a router's
    /// traffic has been delivered. Each datagram goes to every judge of the cell.
    pub fn poll(
        &mut self,
        now: Now,
        known_until: impl Fn(usize) -> Result<Mono, Abstention>,
        mut send: impl FnMut(&[u8]),
    ) {
        let mut buffer = [0; wire::MAX_LEN];
        self.tracker.poll(now.mono);
        loop {
            // Half of the burst is kept for news.
            let is_urgent = self.tracker.has_news();
            if !self
                .channel
                .spare
                .has_more_than(if is_urgent { 0 } else { self.channel.spare.size() / 2 }, now.mono)
            {
                break;
            }
            let len = self.tracker.write_page(now.mono, &mut buffer[wire::HEADER_LEN..][..CLAIM_PAGE_LEN]);
            if len == 0 {
                break;
            }
            self.channel.spare.spend(now.mono);
            if self.links.routers.len() < self.links.roster
                && needs_a_judge(&buffer[wire::HEADER_LEN..][..len])
            {
                self.channel.claiming_until = now.mono + CLAIM_STANDS;
            }
            // The tracker repeats a claim until it hears that the attack is recorded.
            self.urgent_until = if is_urgent { now.mono + LEASE } else { self.urgent_until };
            let asks_for_note = (self.next_question..self.urgent_until).contains(&now.mono);
            self.next_question = if asks_for_note { now.mono + TICK / 2 } else { self.next_question };
            let header = Header { is_urgent, asks_for_note, ..self.channel.header(Kind::Claims, now) };
            send(header.seal_in_place(&self.channel.key, &mut buffer, len));
        }
        let report = |router, vantage: &Vantage| {
            vantage.report(now.mono, known_until(router), calm_until(&self.tracker, now.mono))
        };
        self.links.poll(now, &mut self.channel, &Contents { head: &[], report: &report }, send);
    }

    /// What a router's vantage says, and how old that is.
    pub fn report(
        &self,
        router: usize,
        now: Mono,
        known: Result<Mono, Abstention>,
    ) -> (Duration, LinkReport) {
        self.links.vantages[router].report(now, known, calm_until(&self.tracker, now))
    }

    pub fn on_note(&mut self, now: Now, datagram: &[u8]) -> Result<(), DropReason> {
        let note = Note::read(self.channel.open(now, Kind::Note, &Envelope::parse(datagram)?)?)?;
        if self.links.on_note(now.mono, &note) {
            self.tracker.on_note(now.mono, &note);
        }
        Ok(())
    }

    /// What to keep across a restart.
    pub fn save(&self) -> Normals {
        Normals { links: self.links.baselines(), destinations: Some(self.tracker.save()) }
    }

    /// Before any traffic. The roster may have changed since the save.
    pub fn restore(&mut self, now: Mono, normals: &Normals) -> Result<(), Unreadable> {
        self.links.restore(&normals.links);
        normals.destinations.iter().try_for_each(|saved| self.tracker.restore(now, saved))
    }

    /// Before any traffic. The restored normals are this old.
    pub fn on_absence(&mut self, away: Duration) {
        self.tracker.on_absence(away);
    }

    /// For normals that are too old to restore. They can still show that a flood has ended meanwhile.
    pub fn recall(&mut self, normals: &Normals) {
        self.links.recall(&normals.links);
    }

    /// How long it goes between asking for notes.
    pub fn note_period(&self) -> Duration {
        self.links.note_period()
    }
}
