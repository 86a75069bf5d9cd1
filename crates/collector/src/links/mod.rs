//! The links of one cell's routers at one sender: their scores, and the pages that report them.
//!
//! Every page leaves at a fixed rhythm, whatever it says. No loss, flood or note changes that, so overload cannot
//! feed itself. A page has room for the longest reports, so several calm ones share a datagram. A lone vantage's page may
//! ride on its relayed pages, which halves its datagrams.

mod news;
mod notes;
mod spells;
mod vantage;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use floodwatch_model::link::{Axis, Level, LinkReport};
use floodwatch_model::names::VantageId;
use floodwatch_model::run::OwnerClock;
use floodwatch_model::time::{LEASE, Mono, Now, TICK};
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::{self, Header, Kind, links};
use floodwatch_score::{Baseline, Counts, Link};

pub(crate) use self::news::LinkNews;
use self::notes::Notes;
use self::spells::Spells;
pub(crate) use self::vantage::{Vantage, Whereabouts};
use crate::channel::Channel;

/// A page with a new witness goes this often, for this long, as far as the spare budget allows.
const NEWS_EVERY: Duration = Duration::from_millis(8);
const NEWS_LASTS: Duration = Duration::from_millis(200);
/// It goes at once whenever one in so many of its vantages is a new witness, or a quorum would wait for the next turn.
const NEWS_STEPS: usize = 12;
/// So many pages have their snapshot together, since that many calm ones fit in a datagram.
const BUNDLE: usize = 7;
const SNAPSHOTS_PER_NOTE: u32 = 10;
/// The two rhythms differ, so two relayed pages may fall between one snapshot and the next. More are not saved up.
const MOST_CARRIED_AHEAD: u8 = 2;
/// A link is fetched from memory this many reports before its own.
const AHEAD: usize = 4;

pub(crate) struct Links {
    /// Sorted. The calls name a router by its place here.
    pub routers: Vec<VantageId>,
    pub vantages: Vec<Vantage>,
    /// The size of the whole cell.
    pub roster: usize,
    /// Among hundreds of liars, one is always a new witness. Then only a wave of them is news, and others wait for a snapshot.
    pub waits_for_waves: bool,
    pub spells: Spells,
    pages: Vec<Page>,
    period: Duration,
    /// When the next snapshot is due. Bundles of pages take turns, so that they leave evenly.
    next_snapshot: Option<Mono>,
    phase: Duration,
    snapshots: usize,
    /// How many of the next snapshots have been carried by relayed pages.
    carried: u8,
    notes: Notes,
    /// The routers in maintenance, each with the end of its window.
    out: BTreeMap<VantageId, Mono>,
    /// When repeated news next asks whether its alarm is open.
    next_question: Mono,
    /// How many links have passed a limit in this round of snapshots, and until when a wave of those may become witnesses.
    risen: usize,
    stirring_until: Mono,
}

struct Page {
    routers: Range<usize>,
    news_until: Mono,
    /// Set while a witness is news: when the page goes again.
    next_news: Option<Mono>,
    /// The witnesses that are new since it last went as news.
    unsent: usize,
    /// And since its last snapshot.
    wave: usize,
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
    pub fn new(
        routers: Vec<VantageId>,
        roster: usize,
        budget: Budget,
        head_bytes: usize,
        clock: OwnerClock,
        seed: u64,
    ) -> Self {
        let page =
            |routers| Page { routers, news_until: Mono::default(), next_news: None, unsent: 0, wave: 0 };
        let pages: Vec<_> = links::pages_after(head_bytes, &routers).into_iter().map(page).collect();
        let period =
            Duration::from_secs_f64(1.0 / budget.snapshots_per_s() / pages.len().div_ceil(BUNDLE) as f64);
        Self {
            vantages: routers.iter().map(|_| Vantage::new(roster)).collect(),
            routers,
            roster,
            waits_for_waves: false,
            spells: Spells::new(clock),
            pages,
            period,
            next_snapshot: None,
            // The seed's high bits, scrambled, so that senders that start together do not send together.
            phase: period.mul_f64((seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as f64 / 65536.0),
            snapshots: 0,
            carried: 0,
            notes: Notes::default(),
            out: BTreeMap::new(),
            next_question: Mono::default(),
            risen: 0,
            stirring_until: Mono::default(),
        }
    }

    /// Carries on from the same cell's links, of the revision before.
    pub fn succeed(&mut self, old: &mut Self) {
        std::mem::swap(&mut self.spells, &mut old.spells);
        (self.notes, self.next_snapshot) = (old.notes, old.next_snapshot);
        self.out = std::mem::take(&mut old.out);
    }

    pub fn take_router(&mut self, place: usize, old: &mut Self, old_place: usize) {
        std::mem::swap(&mut self.vantages[place], &mut old.vantages[old_place]);
        self.vantages[place].link.set_roster(self.roster);
    }

    pub fn whereabouts(&self) -> Whereabouts {
        Whereabouts(self.vantages.as_ptr())
    }

    /// Each comes with its router's place.
    pub fn on_news(&mut self, all: &[(usize, LinkNews)]) {
        for &(router, ref news) in all {
            let vantage = &mut self.vantages[router];
            match *news {
                LinkNews::Traffic { from, to, ref counts, routed } => {
                    vantage.is_cached = false;
                    vantage.proof.add(to, routed);
                    self.count(router, from, to, counts);
                }
                LinkNews::Cached => vantage.is_cached = true,
                LinkNews::Partial => vantage.link = Link::new(None, self.roster),
                LinkNews::NoBacklog => vantage.link.forget_backlog(),
            }
        }
    }

    fn count(&mut self, router: usize, from: Mono, to: Mono, counts: &Counts) {
        let vantage = &mut self.vantages[router];
        // A report has the age of the newest traffic, so samples that were overtaken would pass for a flood that goes on.
        if to + LEASE < vantage.latest {
            return;
        }
        vantage.latest = vantage.latest.max(to);
        let (was_flooded, had_risen) = (vantage.link.flooded_axes(), vantage.link.may_be_flooded());
        let is_news = vantage.link.on_counts(from, to, counts);
        if vantage.link.may_be_flooded() && !had_risen {
            self.risen += 1;
            if self.risen * NEWS_STEPS >= self.routers.len() {
                self.stirring_until = to + NEWS_LASTS;
            }
        }
        if let axes @ 1.. = vantage.link.flooded_axes() {
            let (id, rises) = (self.routers[router], vantage.link.rises());
            self.spells.on_flooded(to, id, axes, was_flooded, rises, self.routers.len());
        }
        if is_news {
            let place = self.pages.partition_point(|page| page.routers.end <= router);
            let page = &mut self.pages[place];
            page.wave += 1;
            if !self.waits_for_waves || page.wave * NEWS_STEPS >= page.routers.len() {
                page.news_until = to + NEWS_LASTS;
            } else if to >= page.news_until {
                return;
            }
            page.unsent += 1;
            if page.next_news.is_none() || page.unsent * NEWS_STEPS >= page.routers.len() {
                page.next_news = Some(to);
            }
        }
    }

    /// Whether there is news for the judges, or may soon be.
    pub fn are_stirring(&self, now: Mono) -> bool {
        now < self.stirring_until || self.pages.iter().any(|page| page.next_news.is_some())
    }

    /// Whether [`Self::poll`] has anything to do.
    pub fn is_due(&self, now: Mono) -> bool {
        self.next_snapshot.is_none_or(|due| due <= now)
            || self.pages.iter().any(|page| page.unsent > 0 || page.next_news.is_some_and(|due| due <= now))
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
            // Any witness may complete a quorum, so none waits while the budget is hardly used.
            let can_go_early = page.unsent > 0 && channel.spare.is_nearly_full(now.mono);
            if (can_go_early || page.next_news.is_some_and(|due| due <= now.mono))
                && channel.spare.has_more_than(2, now.mono)
            {
                page.next_news = Some(now.mono + NEWS_EVERY).filter(|&next| next < page.news_until);
                let is_repeat = std::mem::take(&mut page.unsent) == 0;
                let asks_for_note = is_repeat && now.mono >= self.next_question;
                self.next_question = if asks_for_note { now.mono + TICK / 2 } else { self.next_question };
                channel.spend(now.mono);
                let header = Header { is_urgent: true, asks_for_note, ..channel.header(Kind::Links, now) };
                send(
                    header.seal(&channel.key, &mut [0; wire::MAX_LEN], |body| {
                        self.write(place, contents, body)
                    }),
                );
            }
        }
        // A stall is not made up for: each page goes once at most.
        let round = self.period * self.bundles() as u32 - self.period / 8;
        let mut due =
            self.next_snapshot.unwrap_or(now.mono + self.phase).max(Mono(now.mono.0.saturating_sub(round)));
        while due <= now.mono {
            let (turn, first) = (self.snapshots / self.bundles(), self.snapshots % self.bundles() * BUNDLE);
            let bundle = first..self.pages.len().min(first + BUNDLE);
            let asks_for_note =
                first == 0 && (self.notes.lacks_alarm() || turn % SNAPSHOTS_PER_NOTE as usize == 0);
            if asks_for_note || self.carried == 0 {
                let mut asks_for_note = asks_for_note;
                self.write_bundle(bundle.clone(), contents, |buffer, len| {
                    let asks_for_note = std::mem::take(&mut asks_for_note);
                    let header = Header { asks_for_note, ..channel.header(Kind::Links, now) };
                    send(header.seal_in_place(&channel.key, buffer, len));
                });
            } else {
                self.carried -= 1;
            }
            self.pages[bundle].iter_mut().for_each(|page| page.wave = 0);
            self.risen *= usize::from(first > 0);
            (self.snapshots, due) = (self.snapshots + 1, due + self.period);
        }
        self.next_snapshot = Some(due);
        // Half of the burst is kept for new runs and new witnesses.
        if channel.spare.has_more_than(channel.spare.size() / 2, now.mono)
            && let Some(page) = self.spells.next_page(now.mono)
        {
            channel.spend(now.mono);
            let header = channel.header(Kind::Spells, now);
            send(header.seal(&channel.key, &mut [0; wire::MAX_LEN], |body| page.write(body)));
        }
    }

    fn bundles(&self) -> usize {
        self.pages.len().div_ceil(BUNDLE)
    }

    /// Writes the pages into as few datagrams as hold them. `seal` is given each, with the length of its body.
    fn write_bundle(
        &self,
        pages: Range<usize>,
        contents: &Contents,
        mut seal: impl FnMut(&mut [u8; wire::MAX_LEN], usize),
    ) {
        let (buffer, next) = (&mut [0; wire::MAX_LEN], &mut [0; wire::MAX_BODY]);
        let mut len = self.write(pages.start, contents, &mut buffer[wire::HEADER_LEN..][..wire::MAX_BODY]);
        for page in pages.skip(1) {
            let end = self.write(page, contents, next);
            let mut added = &next[contents.head.len()..end];
            if len + added.len() > wire::MAX_BODY {
                seal(buffer, std::mem::take(&mut len));
                added = &next[..end];
            }
            buffer[wire::HEADER_LEN + len..][..added.len()].copy_from_slice(added);
            len += added.len();
        }
        seal(buffer, len);
    }

    /// Writes a lone vantage's page, with its length, in place of a snapshot. Gives how many bytes that took.
    pub fn write_carried(&mut self, contents: &Contents, room: &mut [u8]) -> usize {
        self.carried = MOST_CARRIED_AHEAD.min(self.carried + 1);
        let len = self.write(0, contents, &mut room[1..]);
        room[0] = len as u8;
        1 + len
    }

    fn write(&self, page: usize, contents: &Contents, body: &mut [u8]) -> usize {
        let routers = self.pages[page].routers.clone();
        let (head, body) = body.split_at_mut(contents.head.len());
        head.copy_from_slice(contents.head);
        let len = links::write(body, &self.routers[routers.clone()], |place| {
            self.vantages.get(routers.start + place + AHEAD).into_iter().for_each(Vantage::prefetch);
            (contents.report)(routers.start + place, &self.vantages[routers.start + place])
        });
        let router = routers.start + self.snapshots / self.bundles() % routers.len().max(1);
        let level = self.vantages.get(router).and_then(|vantage| vantage.link.level());
        head.len() + level.map_or(len, |level| links::add_level(body, len, self.routers[router], level))
    }

    /// How long it goes between asking for notes.
    pub fn note_period(&self) -> Duration {
        self.period * self.bundles() as u32 * SNAPSHOTS_PER_NOTE
    }

    /// The baselines of the links that have one.
    pub fn baselines(&self) -> Vec<(VantageId, Baseline)> {
        let baseline = |(&id, vantage): (_, &Vantage)| Some((id, vantage.link.baseline()?));
        self.routers.iter().zip(&self.vantages).filter_map(baseline).collect()
    }

    /// The routers whose links have no normal, and for which the servers may have one.
    pub fn lacking(&self) -> impl Iterator<Item = VantageId> {
        let all = self.routers.iter().zip(&self.vantages);
        all.filter(|(_, it)| !it.link.is_warm() && !it.is_asked_for).map(|(&id, _)| id)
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
