//! The links of one cell's routers at one sender: their scores, and the pages that report them.
//!
//! Every page leaves at a fixed rhythm, whatever it says. No loss, flood or note changes that, so overload cannot
//! feed itself.

mod notes;
mod vantage;

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::link::{Axis, Level, LinkReport};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now, TICK};
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::{self, Header, Kind, links};
use floodwatch_score::{Baseline, Counts, Link};

use self::notes::Notes;
pub(crate) use self::vantage::Vantage;
use crate::channel::Channel;
use crate::proof;

/// With two copies and 95% lost, a clear quorum needs this many snapshots. More would only cost.
const SNAPSHOTS_PER_S: f64 = 40.0;
/// The most of the budget that snapshots take.
const SNAPSHOT_SHARE: f64 = 1.0 / 3.0;
/// A page with a new witness goes this often, for this long, as far as the spare budget allows.
const NEWS_EVERY: Duration = Duration::from_millis(8);
const NEWS_LASTS: Duration = Duration::from_millis(200);
/// It goes at once whenever one in so many of its vantages is a new witness, or a quorum would wait for the next turn.
const NEWS_STEPS: usize = 12;
const SNAPSHOTS_PER_NOTE: u32 = 10;

pub(crate) struct Links {
    /// Sorted. The calls name a router by its place here.
    pub routers: Vec<VantageId>,
    pub vantages: Vec<Vantage>,
    /// The size of the whole cell.
    pub roster: usize,
    /// The datagrams a second that the snapshots leave of the budget.
    pub spare_per_s: f64,
    pages: Vec<Page>,
    period: Duration,
    /// When the next snapshot is due. Pages take turns, so that they leave evenly.
    next_snapshot: Option<Mono>,
    phase: Duration,
    snapshots: usize,
    notes: Notes,
    /// When repeated news next asks whether its alarm is open.
    next_question: Mono,
}

struct Page {
    routers: Range<usize>,
    news_until: Mono,
    /// Set while a witness is news: when the page goes again.
    next_news: Option<Mono>,
    /// The witnesses that are new since it last went as news.
    unsent: usize,
}

/// What the pages of one poll say.
pub(crate) struct Contents<'a> {
    /// Each page begins with these bytes.
    pub head: &'a [u8],
    /// The report of the router with this place, and its age.
    pub report: &'a dyn Fn(usize, &Vantage) -> (Duration, LinkReport),
}

impl Links {
    /// Each page leaves `head_bytes` of room for its head.
    pub fn new(routers: Vec<VantageId>, roster: usize, budget: Budget, head_bytes: usize, seed: u64) -> Self {
        let page = |routers| Page { routers, news_until: Mono::default(), next_news: None, unsent: 0 };
        let pages: Vec<_> = links::pages_after(head_bytes, &routers).into_iter().map(page).collect();
        let budget = f64::from(budget.per_second());
        let snapshots = SNAPSHOTS_PER_S.min(budget * SNAPSHOT_SHARE);
        let period = Duration::from_secs_f64(1.0 / snapshots / pages.len() as f64);
        Self {
            vantages: routers.iter().map(|_| Vantage::new(roster)).collect(),
            routers,
            roster,
            spare_per_s: (budget - snapshots) * pages.len() as f64,
            pages,
            period,
            next_snapshot: None,
            // The seed's high bits, scrambled, so that senders that start together do not send together.
            phase: period.mul_f64((seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as f64 / 65536.0),
            snapshots: 0,
            notes: Notes::default(),
            next_question: Mono::default(),
        }
    }

    /// Carries on from the same cell's links, of the revision before.
    pub fn succeed(&mut self, old: &Self) {
        (self.notes, self.next_snapshot) = (old.notes, old.next_snapshot);
    }

    pub fn take_router(&mut self, place: usize, old: &mut Self, old_place: usize) {
        std::mem::swap(&mut self.vantages[place], &mut old.vantages[old_place]);
        self.vantages[place].link.set_roster(self.roster);
    }

    pub fn on_delivery(&mut self, router: usize, delivery: &Delivery) {
        self.vantages[router].is_cached = delivery.is_slow;
        if !delivery.is_slow {
            self.vantages[router].proof.add(delivery.to, || proof::routed(delivery.samples));
            self.count(router, delivery, &Counts::of(delivery.samples));
        }
    }

    /// `counts` are of all the packets in the delivery's time.
    pub fn count(&mut self, router: usize, delivery: &Delivery, counts: &Counts) {
        let (vantage, &Delivery { from, to, .. }) = (&mut self.vantages[router], delivery);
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

    /// The router's deliveries show only a part of its link.
    pub fn on_partial(&mut self, router: usize) {
        self.vantages[router].link = Link::new(None, self.roster);
    }

    /// Sends the pages that are due.
    pub fn poll(
        &mut self,
        now: Now,
        channel: &mut Channel,
        contents: &Contents,
        mut send: impl FnMut(&[u8]),
    ) {
        let is_alarm_open = self.notes.is_alarm_open(now.mono);
        for place in 0..self.pages.len() {
            let page = &mut self.pages[place];
            // Repeats are against loss, so an alarm that is open has no need of them.
            page.next_news.take_if(|due| *due <= now.mono && is_alarm_open && page.unsent == 0);
            if page.next_news.is_some_and(|due| due <= now.mono) && channel.spare.has_more_than(2, now.mono) {
                page.next_news = Some(now.mono + NEWS_EVERY).filter(|&next| next < page.news_until);
                let is_repeat = std::mem::take(&mut page.unsent) == 0;
                let asks_for_note = is_repeat && now.mono >= self.next_question;
                self.next_question = if asks_for_note { now.mono + TICK / 2 } else { self.next_question };
                channel.spare.spend(now.mono);
                let header = Header { is_urgent: true, asks_for_note, ..channel.header(Kind::Links, now) };
                send(
                    header.seal(&channel.key, &mut [0; wire::MAX_LEN], |body| {
                        self.write(place, contents, body)
                    }),
                );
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
                place == 0 && (self.notes.lacks_alarm() || turn % SNAPSHOTS_PER_NOTE as usize == 0);
            let header = Header { asks_for_note, ..channel.header(Kind::Links, now) };
            send(
                header.seal(&channel.key, &mut [0; wire::MAX_LEN], |body| self.write(place, contents, body)),
            );
            (self.snapshots, due) = (self.snapshots + 1, due + self.period);
        }
        self.next_snapshot = Some(due);
    }

    fn write(&self, page: usize, contents: &Contents, body: &mut [u8]) -> usize {
        let routers = self.pages[page].routers.clone();
        let (head, body) = body.split_at_mut(contents.head.len());
        head.copy_from_slice(contents.head);
        let len = links::write(body, &self.routers[routers.clone()], |place| {
            (contents.report)(routers.start + place, &self.vantages[routers.start + place])
        });
        let router = routers.start + self.snapshots / self.pages.len() % routers.len().max(1);
        let level = self.vantages.get(router).and_then(|vantage| vantage.link.level());
        head.len() + level.map_or(len, |level| links::add_level(body, len, self.routers[router], level))
    }

    /// How long it goes between asking for notes.
    pub fn note_period(&self) -> Duration {
        self.period * self.pages.len() as u32 * SNAPSHOTS_PER_NOTE
    }

    /// The baselines of the links that have one.
    pub fn baselines(&self) -> Vec<(VantageId, Baseline)> {
        let baseline = |(&id, vantage): (_, &Vantage)| Some((id, vantage.link.baseline()?));
        self.routers.iter().zip(&self.vantages).filter_map(baseline).collect()
    }

    /// Those that are not of its routers are passed over.
    pub fn restore(&mut self, baselines: &[(VantageId, Baseline)]) {
        let roster = self.roster;
        for &(id, baseline) in baselines {
            self.link_of(id).into_iter().for_each(|link| *link = Link::new(Some(baseline), roster));
        }
    }

    /// For baselines that are too old to restore. They can still show that a flood has ended meanwhile.
    pub fn recall(&mut self, baselines: &[(VantageId, Baseline)]) {
        for &(id, baseline) in baselines {
            self.link_of(id).into_iter().for_each(|link| link.recall(Level::of(baseline.pps(Axis::Packets))));
        }
    }

    fn link_of(&mut self, id: VantageId) -> Option<&mut Link> {
        Some(&mut self.vantages[self.routers.binary_search(&id).ok()?].link)
    }
}
