//! Makes one group's stream out of its senders' pages.
//!
//! What a lying sender can do is bounded here. It speaks only for its own routers, and only within its budget. It dates
//! nothing ahead of the owner's clock, and its watermarks neither go back nor fall further behind than a flow cache's. It
//! cannot hold the owner up, since that waits only while it hears no more routers than may lie.

mod arrivals;
mod cold_links;
mod debts;
mod inflow;
mod losses;
mod owing;
mod router;
mod succession;

use std::collections::BTreeMap;

use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;
use floodwatch_model::widenings::ListStamp;
use floodwatch_model::wire::DropReason;
use floodwatch_stream::chance::Dice;
use floodwatch_stream::time::{LONG_AGO, Ms, millis, mono};
use floodwatch_stream::{Event, Stream, Summary, Survivor};

use self::cold_links::ColdLinks;
use self::debts::Debts;
pub use self::debts::Gap;
use self::inflow::{Feed, Inflow};
pub(crate) use self::losses::REMEMBERED_MS as LONGEST_LAG_MS;
pub use self::owing::Owing;
use self::router::Router;
use crate::page::Head;
use crate::record::{self, Record, Runs, Samples, Stretch};
use crate::{GIVE_UP_AFTER_MS, LONGEST_UNWEIGHED_MS, REPEAT_FOR_MS};

/// How often it looks at its twins, holes and silent senders.
const ROUND_MS: Ms = 20;
/// An owner that has heard no more routers than may lie for this long is deaf.
const DEAF_AFTER_MS: Ms = 1000;
/// Once it hears again, it waits this long at most for the repeats of what it has missed.
const REPAIR_MS: Ms = 400;
/// A tracker may let a key with late samples rest this long.
const WEIGHED_WITHIN_MS: Ms = 100;
/// An owner whose pages wait this long after their arrival is short of time, and asks for no repeats.
const BUSY_AFTER_MS: Ms = 200;
const LINE_BYTES: usize = 64;

/// One sender of the group.
#[derive(Clone, Debug, PartialEq)]
pub struct Source {
    /// Sorted.
    pub routers: Vec<VantageId>,
    /// Its budget.
    pub pages_per_s: f64,
}

pub struct Receiver {
    inflows: Vec<Inflow>,
    routers: Vec<Router>,
    /// In the same order.
    vantages: Vec<VantageId>,
    /// Each set of senders that hear the same routers, with the number of those.
    teams: Vec<(Vec<usize>, usize)>,
    liars: usize,
    output: Output,
    debts: Debts,
    /// Their first pages may end a run, so their review does not wait for the next round.
    has_new_debts: bool,
    cold_links: ColdLinks,
    hearing: Hearing,
    round_at: Ms,
    /// The last round at which it gave a stream.
    played_until: Ms,
}

struct Output {
    stream: Stream,
    samples: Vec<Survivor>,
    dice: Dice,
}

#[derive(Clone, Copy)]
enum Hearing {
    Live,
    /// The stream's clock stands still until then, so that what is repeated can be played in order.
    Waiting {
        until: Ms,
    },
    /// It has waited long enough, and the tracker is told of the silence.
    Deaf,
    /// It hears again after that. No calm counts until then, since a flood may be in the repeats or behind a later sender.
    Returning {
        until: Ms,
    },
}

impl Receiver {
    /// `routers` must be sorted, and the stream names a router by its place in there. So many of them may lie.
    pub fn new(routers: &[VantageId], liars: usize, sources: &[Source], seed: u64) -> Self {
        let mut group = Vec::from_iter(routers.iter().map(|_| Router::default()));
        let mut inflow = |(sender, source): (usize, &Source)| {
            let feed = |&vantage| {
                let router = routers.binary_search(&vantage).ok()?;
                Some(Feed { vantage, router, delivered_at: LONG_AGO, lag_ms: Some(0.0), share: 1.0 })
            };
            let feeds = Vec::from_iter(source.routers.iter().filter_map(feed));
            feeds.iter().enumerate().for_each(|(place, feed)| group[feed.router].twins.push((sender, place)));
            Inflow::new(feeds, source.pages_per_s)
        };
        let (inflows, mut teams) = (sources.iter().enumerate().map(&mut inflow).collect(), BTreeMap::new());
        for router in &group {
            *teams.entry(Vec::from_iter(router.twins.iter().map(|&(sender, _)| sender))).or_default() += 1;
        }
        Self {
            inflows,
            teams: teams.into_iter().collect(),
            routers: group,
            vantages: routers.to_vec(),
            liars,
            output: Output { stream: Stream::default(), samples: Vec::new(), dice: Dice { state: seed } },
            debts: Debts::new(sources.len()),
            has_new_debts: false,
            cold_links: ColdLinks::default(),
            hearing: Hearing::Deaf,
            round_at: LONG_AGO,
            played_until: LONG_AGO,
        }
    }

    /// Takes a page that the source with that place has sealed. `written` is its stamp, by the clock that it `arrived` by.
    /// `acknowledge` may be given acks for the source. A page may come any number of times, and in any order.
    pub fn on_page(
        &mut self,
        arrived: Mono,
        source: usize,
        written: Mono,
        body: &[u8],
        acknowledge: impl FnMut(&[u8]),
    ) -> Result<(), DropReason> {
        self.inflows[source].charge(arrived)?;
        // The owner has gone on without it, and could not weigh it in order. As a hole, its time is replayed.
        let outcome = match millis(arrived) + DEAF_AFTER_MS < self.played_until {
            true => Err(DropReason::Excess),
            false => Ok(self.on_spooled(source, written.min(arrived), body)?),
        };
        let is_busy = self.round_at > millis(arrived) + BUSY_AFTER_MS;
        self.inflows[source].acknowledge(millis(arrived), is_busy, &self.cold_links, acknowledge);
        outcome
    }

    /// Takes a page of the source's ring, with its date by the owner's clock. Its caller sets the pace.
    pub(crate) fn on_spooled(&mut self, source: usize, written: Mono, body: &[u8]) -> Result<(), DropReason> {
        body.chunks(LINE_BYTES).for_each(|line| prefetch(line.as_ptr()));
        let ((head, mut records), written_at) = (Head::read(body)?, millis(written));
        self.prefetch_routers(source, records);
        let (inflow, account) = (&self.inflows[source], &self.debts.accounts[source]);
        let is_restart = inflow.is_restarted_by(head, written_at)?;
        let is_broken = is_restart || head.first > inflow.arrivals.end();
        let (whole_until, silent_since) =
            (inflow.arrivals.below_at(), inflow.heard_until.max(account.booked_until()));
        if is_restart {
            self.settle(source, u64::MAX, LONG_AGO);
            self.inflows[source].arrivals.restart();
        }
        let (sent_at, mut newest, mut outcome) =
            (self.inflows[source].date(head, written_at), LONG_AGO, Ok(()));
        let mut began = None;
        for (number, record) in (head.first..).zip(std::iter::from_fn(|| record::split_off(&mut records))) {
            let at = sent_at - record::age_ms(record, head.sent_at());
            if self.inflows[source].arrivals.add(number, at) {
                began = (number == 0).then_some(at).or(began);
                newest = newest.max(at);
                outcome = outcome.and(self.on_record(source, number, at, record));
            }
        }
        // A sender that has started again may have been cut off before it went down. One that is behind is not back yet.
        let back_at = began.unwrap_or(if newest > LONG_AGO { sent_at } else { LONG_AGO });
        let inflow = &self.inflows[source];
        // The owner is deaf to a sender that is so far behind, although no record is missing.
        let is_behind =
            (inflow.heard_until + 1..sent_at - DEAF_AFTER_MS).contains(&newest) && !inflow.is_lossy();
        if is_behind || is_broken && back_at.saturating_sub(silent_since) > inflow.longest_hole_ms() {
            self.debts.accounts[source].on_outage(whole_until..back_at);
            self.has_new_debts = true;
        }
        self.inflows[source].on_heard(newest, sent_at, is_broken);
        self.settle(source, head.first.saturating_sub(head.held_before.into()), LONG_AGO);
        outcome
    }

    /// In a large cell each record is of another router, whose state has left the cache. This lets those misses overlap.
    /// It guesses that the sender's routers are numbered without gaps, as they mostly are.
    fn prefetch_routers(&self, source: usize, mut records: &[u8]) {
        let feeds = &self.inflows[source].feeds;
        let [first, _, ..] = &feeds[..] else { return };
        for router in std::iter::from_fn(|| record::split_off(&mut records)).filter_map(record::deliverer) {
            let place = router.0.wrapping_sub(first.vantage.0) as usize;
            prefetch(feeds.as_ptr().wrapping_add(place));
            prefetch(self.routers.as_ptr().wrapping_add(first.router + place));
        }
    }

    /// A sender's roster can be a revision ahead or behind, so routers that are not its own are skipped.
    #[inline]
    fn on_record(&mut self, source: usize, number: u64, at: Ms, bytes: &[u8]) -> Result<(), DropReason> {
        let inflow = &mut self.inflows[source];
        match Record::read(bytes, at)? {
            Record::Delivery { router, summary, samples } if let Some(place) = inflow.place_of(router) => {
                let feed = &mut inflow.feeds[place];
                let lag_ms =
                    (at - summary.at).min(losses::REMEMBERED_MS) as f32 + f32::from(samples.span_ms) / 2.0;
                let mean_ms = feed.lag_ms.unwrap_or(lag_ms);
                feed.lag_ms = (!summary.is_slow).then_some(mean_ms + (lag_ms - mean_ms) / 8.0);
                feed.delivered_at = feed.delivered_at.max(at);
                let router = &mut self.routers[feed.router];
                let is_read = router.reads((source, place));
                self.cold_links.on_delivery(feed.router, record::is_link_cold(bytes), is_read, &summary);
                match is_read {
                    true => self.output.deliver(feed.router, router, at, summary, samples),
                    false => inflow.standby.push(at, bytes),
                }
            }
            Record::Grown(router) if let Some(place) = inflow.place_of(router) => {
                let router = inflow.feeds[place].router;
                if self.routers[router].reads((source, place)) {
                    self.output.stream.push(router, mono(at), Event::Grown);
                }
            }
            Record::Mark { list, stretch, routers } => {
                inflow.on_list(at, list);
                match number < inflow.arrivals.below() && inflow.held_marks.is_empty() {
                    true => self.on_mark(source, at, bytes),
                    false => {
                        inflow.held_marks.insert(number, (at, bytes.into()));
                        self.on_held_mark(source, at, &stretch, routers);
                    }
                }
            }
            Record::Unweighed { since } => {
                self.debts.accounts[source].look_back_to(since.max(at - LONGEST_UNWEIGHED_MS))
            }
            Record::Delivery { .. } | Record::Grown(_) => {}
        }
        Ok(())
    }

    /// Gives up holes as [`arrivals::Arrivals::give_up`] does, and takes the marks that no hole is before.
    fn settle(&mut self, source: usize, floor: u64, before: Ms) {
        self.inflows[source]
            .arrivals
            .give_up(floor, before, |hole| self.debts.accounts[source].on_blip(hole));
        let below = self.inflows[source].arrivals.below();
        while let Some(first) = self.inflows[source].held_marks.first_entry().filter(|it| *it.key() < below) {
            let (at, bytes) = first.remove();
            self.on_mark(source, at, &bytes);
        }
    }

    /// The replay of the hole before it must know at once how late its routers export.
    fn on_held_mark(&mut self, source: usize, at: Ms, stretch: &Stretch, routers: Runs) {
        let inflow = &self.inflows[source];
        for feed in routers.flat_map(|run| &inflow.feeds[inflow.places_of(run)]) {
            self.routers[feed.router].on_lag(at, stretch);
        }
    }

    fn on_mark(&mut self, source: usize, at: Ms, bytes: &[u8]) {
        let Ok(Record::Mark { stretch, routers, .. }) = Record::read(bytes, at) else { return };
        let (inflow, stream) = (&mut self.inflows[source], &mut self.output.stream);
        let share = f32::from(stretch.quality.share) / 255.0 * inflow.arrivals.losses.share(at - 1000..at);
        for run in routers {
            for place in inflow.places_of(run) {
                let feed = &mut inflow.feeds[place];
                feed.share += (share - feed.share) / 8.0;
                let router = feed.router;
                if self.routers[router].reads((source, place)) {
                    let emit = |coverage| stream.push(router, mono(at), Event::Coverage(coverage));
                    self.routers[router].on_mark(at, &stretch, inflow, place, emit);
                }
            }
        }
    }

    /// Call it at least every 10 ms. It gives what has come, for the owner's next turn. While it gives none, the owner
    /// must take no turn, and afterwards plays that time as a backlog.
    pub fn poll(&mut self, now: Mono) -> Option<&mut Stream> {
        let (now, before) = (millis(now), self.round_at);
        if std::mem::take(&mut self.has_new_debts) || now >= before + ROUND_MS {
            self.review_debts(now);
        }
        if now >= before + ROUND_MS {
            self.round_at = now;
            self.listen(now);
            if !self.is_waiting() {
                self.played_until = now;
                self.round(now, now - before);
            }
        }
        self.cold_links.poll(now, &mut self.output.stream);
        (!self.is_waiting()).then_some(&mut self.output.stream)
    }

    /// Call it before each poll. `is_stale` says whether a prefix list lacks addresses that senders must
    /// know by now. Such a sender is read only for want of a twin, and vouches for no calm unless it is fetching the
    /// next list. This gives the places of the routers that are read from one.
    pub fn check_lists(&mut self, is_stale: impl Fn(ListStamp) -> bool) -> Vec<usize> {
        self.inflows.iter_mut().for_each(|inflow| inflow.check_list(&is_stale));
        if !self.inflows.iter().any(|it| it.is_stale) {
            return Vec::new();
        }
        let reads_stale = |&place: &usize| {
            self.routers[place].reading.is_some_and(|(sender, _)| self.inflows[sender].is_stale)
        };
        (0..self.routers.len()).filter(reads_stale).collect()
    }

    /// Whether it has waited in vain to hear more routers than may lie.
    pub fn is_deaf(&self) -> bool {
        matches!(self.hearing, Hearing::Deaf)
    }

    /// Whether the last poll gave nothing.
    pub fn is_waiting(&self) -> bool {
        matches!(self.hearing, Hearing::Waiting { .. })
    }

    /// The cold link with that place has carried so many packets to victims, as the live owner counts them.
    pub fn on_flooded(&mut self, router: usize, packets: f32) {
        self.cold_links.on_flooded(router, packets);
    }

    /// In place of [`Self::poll`] in a replay, which waits for its senders itself.
    pub(crate) fn take_spooled(&mut self, now: Mono) -> &mut Stream {
        let before = std::mem::replace(&mut self.round_at, millis(now));
        self.round(millis(now), millis(now) - before);
        &mut self.output.stream
    }

    /// The time of each source's newest record, or of its last before a silence whose repeats are awaited.
    pub fn sources_heard_until(&self) -> impl Iterator<Item = Mono> {
        let can_vouch = !matches!(self.hearing, Hearing::Deaf | Hearing::Returning { .. });
        self.inflows.iter().map(move |inflow| mono(if can_vouch { inflow.vouches_until().max(0) } else { 0 }))
    }

    fn listen(&mut self, now: Ms) {
        let is_heard = |&(sender, _): &router::Twin| self.inflows[sender].heard_until > now - DEAF_AFTER_MS;
        let hears =
            self.routers.iter().filter(|router| router.twins.iter().any(is_heard)).nth(self.liars).is_some();
        let lacks = || {
            are_over(self.liars, &self.routers, |it| {
                self.inflows[it].arrivals.has_holes() || !is_heard(&(it, 0))
            })
        };
        self.hearing = match (self.hearing, hears) {
            (Hearing::Live, false) => Hearing::Waiting { until: now + REPEAT_FOR_MS - DEAF_AFTER_MS },
            (Hearing::Waiting { until }, true) if now < until && lacks() => {
                Hearing::Waiting { until: until.min(now + REPAIR_MS) }
            }
            (Hearing::Waiting { until }, false) if now < until => self.hearing,
            (Hearing::Deaf, true) => Hearing::Returning { until: now + REPAIR_MS },
            (Hearing::Returning { until }, true) if now < until => {
                Hearing::Returning { until: if lacks() { until } else { until.min(now + WEIGHED_WITHIN_MS) } }
            }
            (_, true) => Hearing::Live,
            (_, false) => Hearing::Deaf,
        };
    }

    fn round(&mut self, now: Ms, elapsed_ms: Ms) {
        let (before, mut chosen) = (now - GIVE_UP_AFTER_MS, Vec::new());
        for source in 0..self.inflows.len() {
            self.settle(source, 0, before);
            self.inflows[source].standby.forget_before(before);
        }
        for (place, router) in self.routers.iter_mut().enumerate() {
            chosen.extend(router.change_twin(now, &self.inflows).map(|source| (source, place)));
            let quiet_ms =
                router.reading.map_or(0, |it| (before - self.inflows[it.0].heard_until).min(elapsed_ms));
            if let Some(coverage) = router.on_silence(now, quiet_ms.max(0)) {
                self.output.stream.push(place, mono(now), Event::Coverage(coverage));
            }
        }
        chosen.sort_unstable();
        for routers in chosen.chunk_by(|one, next| one.0 == next.0) {
            let (source, inflow) = (routers[0].0, &self.inflows[routers[0].0]);
            for (at, bytes) in inflow.standby.iter() {
                if let Ok(Record::Delivery { router, summary, samples }) = Record::read(bytes, at)
                    && let Some(place) = inflow.place_of(router).map(|feed| inflow.feeds[feed].router)
                    && routers.binary_search(&(source, place)).is_ok()
                {
                    self.output.deliver(place, &mut self.routers[place], at, summary, samples);
                }
            }
        }
    }

    /// Until when more routers than may lie have been heard. An alarm's lease counts from it.
    pub fn heard_until(&self) -> Mono {
        let newest = |(senders, routers): &(Vec<usize>, usize)| {
            Some((senders.iter().map(|&it| self.inflows[it].heard_until).max()?, *routers))
        };
        let (mut teams, mut heard) = (Vec::from_iter(self.teams.iter().filter_map(newest)), 0);
        teams.sort_unstable();
        let is_over = |&(_, routers): &(Ms, usize)| {
            heard += routers;
            heard > self.liars
        };
        mono(teams.into_iter().rfind(is_over).map_or(0, |(until, _)| until))
    }
}

#[inline]
fn prefetch<T>(value: *const T) {
    branches::prefetch_read_data::<T, 0>(value);
}

/// Whether more than so many routers are read from senders of which that holds.
fn are_over(count: usize, routers: &[Router], holds: impl Fn(usize) -> bool) -> bool {
    routers
        .iter()
        .filter(|router| router.reading.is_some_and(|(sender, _)| holds(sender)))
        .nth(count)
        .is_some()
}

impl Output {
    #[inline]
    fn deliver(&mut self, place: usize, router: &mut Router, at: Ms, summary: Summary, samples: Samples) {
        if at > router.since {
            router.read_until = router.read_until.max(at);
            self.samples.clear();
            self.samples.extend(samples.filter_map(|sample| sample.arrive(self.dice.roll())));
            self.stream.push_thinned(place, mono(at), summary, &self.samples);
        }
    }
}
