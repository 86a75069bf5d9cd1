//! One cell's vantages at one sender: traffic goes in, and datagrams for the cell's judges come out.
//!
//! Every page of link reports leaves at a fixed rhythm, whatever it says. What the budget has left is for
//! claims and news. No loss, flood or note changes either, so overload cannot feed itself.

mod revise;

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::SILENCE_HOLDS;
use floodwatch_model::claim;
use floodwatch_model::groups::Tolerance;
use floodwatch_model::keys::SenderKey;
use floodwatch_model::link::{Abstention, Alarm, Axis, Level, LinkReport};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::{LEASE, Mono, Now, TICK};
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::note::{Note, Relearn};
use floodwatch_model::wire::{self, CellTag, DropReason, Envelope, Header, Kind, links};
use floodwatch_score::{Baseline, Counts, Link};
use floodwatch_victims::{Prefixes, Tracker, Unreadable, adds_up};
use serde::{Deserialize, Serialize};

use crate::bucket::Bucket;
use crate::proof::{self, Proof};

/// With two copies and 95% lost, a clear quorum needs this many snapshots. More would only cost.
const SNAPSHOTS_PER_S: f64 = 40.0;
/// The most of the budget that snapshots take.
const SNAPSHOT_SHARE: f64 = 1.0 / 3.0;
/// A page with a new witness goes this often, for this long, as far as claims leave room.
const NEWS_EVERY: Duration = Duration::from_millis(8);
const NEWS_LASTS: Duration = Duration::from_millis(200);
/// It goes at once whenever one in so many of its vantages is a new witness, or a quorum would wait for the next turn.
const NEWS_STEPS: usize = 12;
/// Twice the time between notes.
const OPEN_WORD_LIFE: Duration = Duration::from_millis(500);
/// The spare budget of this long can go at once, within these bounds.
const BURST_S: f64 = 0.2;
const BURST: Range<u32> = 8..64;
const CLAIM_PAGE_LEN: usize = 1200;
/// A claim that still holds is repeated within this time.
const CLAIM_STANDS: Duration = Duration::from_millis(500);
const SNAPSHOTS_PER_NOTE: u32 = 10;
/// A judge without a quorum is believed only once so many questions have had no better answer.
const NOTES_AWAITED: u32 = 4;
/// A note that answers an older page than this is taken for a replay.
const NOTE_LIFE: Duration = Duration::from_secs(2);
/// An order to relearn that is given again so soon, as to a second server, counts once.
const SAME_ORDER_MS: u64 = 1000;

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

/// What a reporter has learned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Normals {
    pub(crate) links: Vec<(VantageId, Baseline)>,
    /// As the tracker keeps them. Format 1 had none.
    pub(crate) destinations: Option<Vec<u8>>,
}

pub struct Reporter {
    key: SenderKey,
    cell: CellTag,
    routers: Vec<VantageId>,
    vantages: Vec<Vantage>,
    roster: usize,
    tracker: Tracker,
    pages: Vec<Page>,
    period: Duration,
    /// When the next snapshot is due. Pages take turns, so that they leave evenly.
    next_snapshot: Option<Mono>,
    phase: Duration,
    snapshots: usize,
    spare: Bucket,
    sequence: u32,
    urgent_until: Mono,
    claiming_until: Mono,
    next_question: Mono,
    /// The judges' word, and when they gave it.
    alarm: Option<(Alarm, Mono)>,
    relearned: Option<Relearn>,
    /// When a judge with a quorum last answered, or any first did.
    quorum_heard: Option<Mono>,
}

struct Vantage {
    /// The end of its newest traffic.
    latest: Mono,
    /// It learns without that too, or it would take a flood that is its first traffic for normal.
    proof: Proof,
    link: Link,
    /// Whether its newest traffic came from a cache. That never reaches the link, so it cannot end a doubt there.
    is_cached: bool,
}

struct Page {
    routers: Range<usize>,
    news_until: Mono,
    /// Set while a witness is news: when the page goes again.
    next_news: Option<Mono>,
    /// The witnesses that are new since it last went as news.
    unsent: usize,
}

fn needs_a_judge(page: &[u8]) -> bool {
    claim::Page::decode(page).is_ok_and(|page| page.claims.iter().any(|claim| adds_up(&claim.parts)))
}

impl Reporter {
    pub fn new(setup: Setup) -> Self {
        let Setup { key, cell, routers, roster, tolerance, prefixes, budget, seed } = setup;
        let page = |routers| Page { routers, news_until: Mono::default(), next_news: None, unsent: 0 };
        let pages: Vec<_> = links::pages(&routers).into_iter().map(page).collect();
        let vantage = |_| Vantage {
            latest: Mono::default(),
            proof: Proof::default(),
            link: Link::new(None, roster),
            is_cached: false,
        };
        let budget = f64::from(budget.per_second());
        let snapshots = SNAPSHOTS_PER_S.min(budget * SNAPSHOT_SHARE);
        let spare = (budget - snapshots) * pages.len() as f64;
        let period = Duration::from_secs_f64(1.0 / snapshots / pages.len() as f64);
        Self {
            key,
            cell,
            vantages: routers.iter().map(vantage).collect(),
            roster,
            tracker: Tracker::new(&routers, roster, tolerance, prefixes, seed),
            routers,
            pages,
            period,
            next_snapshot: None,
            // The seed's high bits, scrambled, so that senders that start together do not send together.
            phase: period.mul_f64((seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as f64 / 65536.0),
            snapshots: 0,
            spare: Bucket::new(spare, ((spare * BURST_S) as u32).clamp(BURST.start, BURST.end)),
            sequence: 0,
            urgent_until: Mono::default(),
            claiming_until: Mono::default(),
            next_question: Mono::default(),
            alarm: None,
            relearned: None,
            quorum_heard: None,
        }
    }

    pub fn routers(&self) -> &[VantageId] {
        &self.routers
    }

    pub(crate) fn is_hurried(&self) -> bool {
        self.tracker.is_hurried()
    }

    pub(crate) fn prefetch(&self, router: usize) {
        floodwatch_flow::prefetch(&self.vantages[router]);
        self.tracker.prefetch(router);
    }

    pub fn on_delivery(&mut self, router: usize, delivery: &Delivery) {
        self.tracker.on_delivery(router, delivery);
        self.vantages[router].is_cached = delivery.is_slow;
        if !delivery.is_slow {
            self.vantages[router].proof.add(delivery.to, || proof::routed(delivery.samples));
            self.count(router, delivery.from, delivery.to, &Counts::of(delivery.samples), delivery.samples);
        }
    }

    /// For cached flows whose datagram `arrived` earlier.
    pub(crate) fn on_flows(&mut self, router: usize, delivery: &Delivery, arrived: Mono) {
        self.tracker.on_waited(router, delivery, arrived);
        self.vantages[router].is_cached = true;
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
        self.vantages[router].link = Link::new(None, self.roster);
    }

    /// For a source that counts all of its packets, and describes only some of them.
    pub fn on_counts(&mut self, router: usize, from: Mono, to: Mono, counts: &Counts, samples: &[Sample]) {
        self.tracker.on_delivery(router, &Delivery { from, to, samples, is_slow: false });
        self.vantages[router].proof.add(to, || counts.on(Axis::Packets));
        self.count(router, from, to, counts, samples);
    }

    fn count(&mut self, router: usize, from: Mono, to: Mono, counts: &Counts, samples: &[Sample]) {
        let vantage = &mut self.vantages[router];
        let flooded = samples.iter().filter(|sample| self.tracker.is_flooded(sample.destination));
        vantage.link.on_flooded(|| flooded.map(|sample| sample.weight as f32).sum());
        vantage.latest = vantage.latest.max(to);
        if vantage.link.on_counts(from, to, counts) {
            let place = self.pages.partition_point(|page| page.routers.end <= router);
            let page = &mut self.pages[place];
            (page.news_until, page.unsent) = (to + NEWS_LASTS, page.unsent + 1);
            if page.next_news.is_none() || page.unsent * NEWS_STEPS >= page.routers.len() {
                page.next_news = Some(to);
            }
        }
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
            if !self.spare.has_more_than(if is_urgent { 0 } else { self.spare.size() / 2 }, now.mono) {
                break;
            }
            let len = self.tracker.write_page(now.mono, &mut buffer[wire::HEADER_LEN..][..CLAIM_PAGE_LEN]);
            if len == 0 {
                break;
            }
            self.spare.spend(now.mono);
            if self.routers.len() < self.roster && needs_a_judge(&buffer[wire::HEADER_LEN..][..len]) {
                self.claiming_until = now.mono + CLAIM_STANDS;
            }
            // The tracker repeats a claim until it hears that the attack is recorded.
            self.urgent_until = if is_urgent { now.mono + LEASE } else { self.urgent_until };
            let asks_for_note = (self.next_question..self.urgent_until).contains(&now.mono);
            self.next_question = if asks_for_note { now.mono + TICK / 2 } else { self.next_question };
            let header = Header { is_urgent, asks_for_note, ..self.header(Kind::Claims, now) };
            send(header.seal_in_place(&self.key, &mut buffer, len));
        }
        let is_open = |(alarm, at)| alarm != Alarm::Closed && now.mono.since(at) < OPEN_WORD_LIFE;
        let is_alarm_open = self.alarm.is_some_and(is_open);
        for place in 0..self.pages.len() {
            let page = &mut self.pages[place];
            // Repeats are against loss, so an alarm that is open has no need of them.
            page.next_news.take_if(|due| *due <= now.mono && is_alarm_open && page.unsent == 0);
            if page.next_news.is_some_and(|due| due <= now.mono) && self.spare.has_more_than(2, now.mono) {
                page.next_news = Some(now.mono + NEWS_EVERY).filter(|&next| next < page.news_until);
                page.unsent = 0;
                self.spare.spend(now.mono);
                let header = Header { is_urgent: true, ..self.header(Kind::Links, now) };
                send(self.write_links(header, place, now.mono, &known_until, &mut buffer));
            }
        }
        // A stall is not made up for: each page goes once at most.
        let round = self.period * (self.pages.len() as u32 - 1);
        let mut due = self
            .next_snapshot
            .unwrap_or(now.mono + self.phase)
            .max(Mono(now.mono.0.saturating_sub(round.max(self.period / 2))));
        while due <= now.mono {
            let (turn, place) = (self.snapshots / self.pages.len(), self.snapshots % self.pages.len());
            let asks_for_note =
                place == 0 && (self.alarm.is_none() || turn % SNAPSHOTS_PER_NOTE as usize == 0);
            let header = Header { asks_for_note, ..self.header(Kind::Links, now) };
            send(self.write_links(header, place, now.mono, &known_until, &mut buffer));
            (self.snapshots, due) = (self.snapshots + 1, due + self.period);
        }
        self.next_snapshot = Some(due);
    }

    fn header(&mut self, kind: Kind, now: Now) -> Header {
        self.sequence = self.sequence.wrapping_add(1);
        let (cell, sequence) = (self.cell, self.sequence);
        Header {
            kind,
            cell,
            stamp: now.wall,
            sequence,
            is_urgent: false,
            asks_for_note: false,
            is_claiming: now.mono < self.claiming_until,
        }
    }

    fn write_links<'a>(
        &self,
        header: Header,
        page: usize,
        now: Mono,
        known_until: impl Fn(usize) -> Result<Mono, Abstention>,
        buffer: &'a mut [u8; wire::MAX_LEN],
    ) -> &'a [u8] {
        let routers = self.pages[page].routers.clone();
        header.seal(&self.key, buffer, |body| {
            let len = links::write(body, &self.routers[routers.clone()], |place| {
                self.report(routers.start + place, now, known_until(routers.start + place))
            });
            let router = routers.start + self.snapshots / self.pages.len() % routers.len().max(1);
            let level = self.vantages.get(router).and_then(|vantage| vantage.link.level());
            level.map_or(len, |level| links::add_level(body, len, self.routers[router], level))
        })
    }

    /// What a router's vantage says, and how old that is.
    pub fn report(
        &self,
        router: usize,
        now: Mono,
        known: Result<Mono, Abstention>,
    ) -> (Duration, LinkReport) {
        let Vantage { latest, ref proof, ref link, is_cached } = self.vantages[router];
        let until = known.unwrap_or(latest);
        match (link.report(until), known) {
            // Whatever is wrong with a feed spoils only its calm.
            (witness @ LinkReport::Voting { anomalous: 1.., .. }, _) if now.since(latest) < LEASE => {
                (now.since(latest), witness)
            }
            // Judges do without the calm of such a router, since a flood would make it a witness.
            (_, Err(Abstention::Sparse | Abstention::Slow))
                if link.may_be_flooded() && !is_cached && now.since(latest) < SILENCE_HOLDS =>
            {
                (Duration::ZERO, LinkReport::Abstaining(Abstention::NoSamples))
            }
            (_, Err(why)) => (Duration::ZERO, LinkReport::Abstaining(why)),
            _ if !proof.is_given() => (Duration::ZERO, LinkReport::Abstaining(Abstention::NoSamples)),
            // Calm links renew a clear, and may reach a judge without the claim. So their calm stops where a
            // victim's flood began, until the ledger holds it.
            (calm @ LinkReport::Voting { .. }, Ok(_)) => {
                (now.since(self.tracker.suspects_since().map_or(until, |since| since.min(until))), calm)
            }
            (report, Ok(_)) => (now.since(until), report),
        }
    }

    pub fn on_note(&mut self, now: Now, datagram: &[u8]) -> Result<(), DropReason> {
        let envelope = Envelope::parse(datagram)?;
        let body = envelope.open(&self.key)?;
        if (envelope.header.kind, envelope.header.cell) != (Kind::Note, self.cell) {
            return Err(DropReason::Malformed);
        }
        if now.wall.since(envelope.header.stamp) > NOTE_LIFE {
            return Err(DropReason::Late);
        }
        let note = Note::read(body)?;
        for (vantage, level) in &note.levels {
            if let Ok(place) = self.routers.binary_search(vantage) {
                self.vantages[place].link.recall(*level);
            }
        }
        // One judge's word that an alarm is open outlasts another's that lags behind.
        let stands = |alarm, (known, at)| match Ord::cmp(&alarm, &known) {
            Ordering::Less => now.mono.since(at) < LEASE,
            Ordering::Equal => now.mono.since(at) < LEASE / 4,
            Ordering::Greater => false,
        };
        if let Some(alarm) = note.alarm.filter(|&alarm| !self.alarm.is_some_and(|word| stands(alarm, word))) {
            self.alarm = Some((alarm, now.mono));
            self.vantages.iter_mut().for_each(|vantage| vantage.link.set_alarm(now.mono, alarm));
        }
        if let Some(ordered) = note.relearn.filter(|order| self.is_new(order)) {
            self.relearned = Some(ordered);
            let relearn = if ordered.is_forced { Link::force_relearn } else { Link::relearn };
            self.vantages.iter_mut().for_each(|vantage| relearn(&mut vantage.link));
        }
        let since = self.quorum_heard.get_or_insert(now.mono);
        if !note.is_cut_off {
            *since = now.mono;
        }
        if !note.is_cut_off || now.mono.since(*since) >= self.note_period() * NOTES_AWAITED {
            self.tracker.on_note(now.mono, &note);
        }
        Ok(())
    }

    /// What to keep across a restart.
    pub fn save(&self) -> Normals {
        let baseline = |(&id, vantage): (_, &Vantage)| Some((id, vantage.link.baseline()?));
        let links = self.routers.iter().zip(&self.vantages).filter_map(baseline).collect();
        Normals { links, destinations: Some(self.tracker.save()) }
    }

    /// Before any traffic. The roster may have changed since the save.
    pub fn restore(&mut self, now: Mono, normals: &Normals) -> Result<(), Unreadable> {
        for &(id, baseline) in &normals.links {
            if let Ok(place) = self.routers.binary_search(&id) {
                self.vantages[place].link = Link::new(Some(baseline), self.roster);
            }
        }
        normals.destinations.iter().try_for_each(|saved| self.tracker.restore(now, saved))
    }

    /// Before any traffic. The restored normals are this old.
    pub fn on_absence(&mut self, away: Duration) {
        self.tracker.on_absence(away);
    }

    /// For normals that are too old to restore. They can still show that a flood has ended meanwhile.
    pub fn recall(&mut self, normals: &Normals) {
        for (id, baseline) in &normals.links {
            if let Ok(place) = self.routers.binary_search(id) {
                self.vantages[place].link.recall(Level::of(baseline.pps(Axis::Packets)));
            }
        }
    }

    fn is_new(&self, order: &Relearn) -> bool {
        self.relearned.is_none_or(|last| {
            order.at.0.abs_diff(last.at.0) > SAME_ORDER_MS || (order.is_forced && !last.is_forced)
        })
    }

    /// How long it goes between asking for notes.
    pub fn note_period(&self) -> Duration {
        self.period * self.pages.len() as u32 * SNAPSHOTS_PER_NOTE
    }
}
