//! Makes one group's stream out of its senders' pages.
//!
//! What a lying sender can do is bounded here. It speaks only for its own routers, and only within its budget. It dates
//! nothing ahead of the owner's clock, and its watermarks neither go back nor fall further behind than a flow cache's. It
//! cannot hold the owner up, since that waits only while it hears no more routers than may lie.

mod arrivals;
mod cold_links;
mod gaps;
mod inflow;
mod losses;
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
pub use self::gaps::Gap;
use self::gaps::{Gaps, Missed};
use self::inflow::{Feed, Inflow};
use self::router::Router;
use crate::page::Head;
use crate::record::{self, Record, Samples};
use crate::{GIVE_UP_AFTER_MS, LONGEST_UNWEIGHED_MS, REPEAT_FOR_MS, Replay};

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
    gaps: Gaps,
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
            gaps: Gaps::new(sources.len()),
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
        if self.inflows[source].is_restarted_by(head, written_at)? {
            self.settle(source, u64::MAX, LONG_AGO);
            self.inflows[source].arrivals.restart();
        }
        let (sent_at, mut newest, mut outcome) =
            (self.inflows[source].date(head, written_at), LONG_AGO, Ok(()));
        for (number, record) in (head.first..).zip(std::iter::from_fn(|| record::split_off(&mut records))) {
            let at = sent_at - record::age_ms(record, head.sent_at());
            let before = self.inflows[source].arrivals.below_at();
            if self.inflows[source].arrivals.add(number, at) {
                if number == 0 {
                    self.gaps.senders[source].on_hole(before..at);
                }
                newest = newest.max(at);
                outcome = outcome.and(self.on_record(source, number, at, record));
            }
        }
        self.inflows[source].on_heard(newest);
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
            Record::Mark { list, .. } => {
                inflow.on_list(at, list);
                match number < inflow.arrivals.below() && inflow.held_marks.is_empty() {
                    true => self.on_mark(source, at, bytes),
                    false => _ = inflow.held_marks.insert(number, (at, bytes.into())),
                }
            }
            Record::Unweighed { since } => {
                self.gaps.senders[source].look_back_to(since.max(at - LONGEST_UNWEIGHED_MS))
            }
            Record::Delivery { .. } | Record::Grown(_) => {}
        }
        Ok(())
    }

    /// Gives up holes as [`arrivals::Arrivals::give_up`] does, and takes the marks that no hole is before.
    fn settle(&mut self, source: usize, floor: u64, before: Ms) {
        self.inflows[source].arrivals.give_up(floor, before, |hole| self.gaps.senders[source].on_hole(hole));
        let below = self.inflows[source].arrivals.below();
        while let Some(first) = self.inflows[source].held_marks.first_entry().filter(|it| *it.key() < below) {
            let (at, bytes) = first.remove();
            self.on_mark(source, at, &bytes);
        }
    }

    fn on_mark(&mut self, source: usize, at: Ms, bytes: &[u8]) {
        let Ok(Record::Mark { stretch, routers, .. }) = Record::read(bytes, at) else { return };
        let (inflow, stream) = (&mut self.inflows[source], &mut self.output.stream);
        let share = f32::from(stretch.quality.share) / 255.0 * inflow.arrivals.losses.share(at - 1000..at);
        for run in routers {
            let first = inflow.feeds.partition_point(|feed| feed.vantage < *run.start());
            for place in first..inflow.feeds.partition_point(|feed| feed.vantage <= *run.end()) {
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

    /// It looks for each source's gaps from then on. That is where the owner's last start left off.
    pub fn find_gaps_since(&mut self, time: impl Fn(usize) -> Mono) {
        self.gaps.senders = (0..self.inflows.len()).map(|it| Missed::since(millis(time(it)))).collect();
    }

    /// For each source, the time before which it has missed nothing, apart from the gaps that it has given.
    pub fn whole_until(&self) -> impl Iterator<Item = Mono> {
        self.gaps.senders.iter().zip(&self.inflows).map(|(missed, inflow)| match &missed.time {
            Some(time) => mono(time.start),
            None => mono(missed.since.max(inflow.arrivals.below_at())),
        })
    }

    /// Call it with each poll while a replay could begin.
    pub fn take_gap(&mut self, now: Mono) -> Option<Gap> {
        let (now, is_urgent) = (millis(now), self.has_urgent_gap(now));
        self.gaps.poll(now, is_urgent, |source| self.inflows[source].heard_until > now - DEAF_AFTER_MS)
    }

    /// It wants no replay of the source's time before then.
    pub fn skip_to(&mut self, source: usize, time: Mono) {
        self.gaps.senders[source].skip_to(millis(time));
    }

    /// Takes back what a replay has not played of its gap.
    pub fn put_back(&mut self, replay: &Replay) {
        replay.rest().for_each(|(source, time)| self.gaps.senders[source].put_back(time));
    }

    /// Whether the next gap will be urgent.
    pub fn has_urgent_gap(&self, now: Mono) -> bool {
        let is_fresh = |source: usize| {
            self.gaps.senders[source].is_fresh
                && self.inflows[source].heard_until > millis(now) - DEAF_AFTER_MS
        };
        (0..self.inflows.len()).any(is_fresh) && are_over(self.liars, &self.routers, is_fresh)
    }

    /// The routers of the senders that have just returned with a hole which no repeat can fill, and of those that this
    /// replay is for. They are sorted.
    pub fn awaited_routers(&self, now: Mono, replay: Option<&Replay>) -> Vec<VantageId> {
        let has_returned = |(missed, inflow): (&Missed, &Inflow)| {
            let open = inflow.arrivals.first_hole().and_then(|hole| missed.wanted(hole));
            // The first page that comes may repeat older records.
            (missed.is_fresh || open.is_some_and(|it| it.end - it.start > REPEAT_FOR_MS))
                && inflow.heard_until > millis(now) - GIVE_UP_AFTER_MS
        };
        let mut are_awaited = Vec::from_iter(self.gaps.senders.iter().zip(&self.inflows).map(has_returned));
        replay.into_iter().flat_map(Replay::missed).for_each(|(source, _)| are_awaited[source] = true);
        if !are_awaited.contains(&true) {
            return Vec::new();
        }
        let is_awaited =
            |(router, _): &(&Router, _)| router.reading.is_some_and(|(sender, _)| are_awaited[sender]);
        self.routers.iter().zip(self.vantages.iter().copied()).filter(is_awaited).map(|(_, it)| it).collect()
    }

    /// The time of each source's newest record, or of its last before a silence whose repeats are awaited.
    pub fn sources_heard_until(&self) -> impl Iterator<Item = Mono> {
        let can_vouch = !matches!(self.hearing, Hearing::Deaf | Hearing::Returning { .. });
        self.inflows.iter().map(move |inflow| mono(if can_vouch { inflow.vouches_until().max(0) } else { 0 }))
    }

    /// Whether each is heard, and its budget.
    pub(crate) fn sources(&self, now: Mono) -> impl Iterator<Item = (bool, f64)> {
        self.inflows.iter().map(move |it| (it.heard_until > millis(now) - DEAF_AFTER_MS, it.pages_per_s))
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
