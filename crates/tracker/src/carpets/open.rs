//! A carpet that has its name holds its samples until they have been reviewed.
//!
//! A review finds the addresses that [stand apart](crate::names::open) from it. Those are *released* for a while: their
//! samples go to the keys as if there were no carpet, so the one rule decides whether they are floods of their own. Only
//! the other samples reach the carpet's tracks. So a host's flood never adds to its carpet's size, and a carpet that has
//! narrowed ends. There is a review before each step of the tracks.
//!
//! When the samples *surge*, the new ones may be for victims whose addresses have not repeated yet. So they are reviewed
//! each time that they have grown by half, and the tracks wait until the surge has had its time.

use floodwatch_model::shape::Size;
use floodwatch_rule::by_router::ByRouter;
use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::trim::trimmed;

use super::leftover::Leftover;
use crate::group::Group;
use crate::intake::{Entry, Observation};
use crate::key::naming::Share;
use crate::names::motion::TimedHits;
use crate::names::{self, Age, Scope};
use crate::prefix::{Prefix, outermost};
use crate::routers::{RouterIndex, Routers};
use crate::thresholds::{BURST_MS, DATAGRAM_BUNCH_MS, MOVING_MS, RISE, SURGE_MS, SURGE_RATES, SURGE_SAMPLES};
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms, seconds};

/// A review looks at about so many samples, and as many again for each liar. That finds a host with 1% of the carpet.
const REVIEWED_SAMPLES: usize = 1024;
/// Fewer than this are kept, and reviewed again together with later ones.
const THIN_REVIEW_SAMPLES: f32 = REVIEWED_SAMPLES as f32 / 2.0;
/// After a stall, the held samples are also reviewed in slices of this length.
const SLICE_MS: Ms = 2500;

pub struct OpenCarpet {
    held: Vec<Observation>,
    reviewed_at: Ms,
    /// The samples a second of that review.
    reviewed_per_s: f32,
    pace: Pace,
    pub opened_at: Ms,
    /// Its sure peak, if it was named by another owner. That one may have seen it move, or found it in a range.
    pub adopted_pps: Option<f32>,
    pub share: Share,
    /// When it was last seen to walk through its addresses, and its hits while it does.
    pub moved_at: Ms,
    swept: Reviewed,
    /// The last seconds' hits, if it is thin and has lately moved.
    wake: TimedHits,
    /// A thin carpet's hits, which are reviewed again when they span the longest window.
    earlier: Reviewed,
    /// Whether those came after the rate had halved. They may all be for a part, so they are reviewed each time.
    has_fallen: bool,
    pub leftover: Leftover,
    /// By their indices, whether routers have had a sample counted.
    entrances: Vec<bool>,
    released: Releases,
    /// Those that have ended. Their keys keep the samples, since a part that is close to its name is soon released again.
    lapsed: Releases,
}

enum Pace {
    /// A leaky bucket, as of the time `at`.
    Steady { samples_per_s: f32, excess: f32, at: Ms },
    /// It is reviewed again when it holds so many.
    Surging { since: Ms, samples: usize },
}

#[derive(Clone, Copy, Debug)]
struct Release {
    prefix: Prefix,
    until: Ms,
}

/// Sorted, and none lies in another.
#[derive(Default)]
struct Releases(Vec<Release>);

impl Releases {
    fn add(&mut self, releases: impl Iterator<Item = Release>) {
        self.0.extend(releases);
        self.0.sort_by_key(|release| release.prefix);
        self.0.dedup_by(|inner, outer| outer.prefix.contains(inner.prefix));
    }

    #[inline]
    fn has(&self, time: Ms, address: u128) -> bool {
        self.overlapping(time, Prefix::host(address)).next().is_some()
    }

    /// Of those that last beyond that time.
    #[inline]
    fn overlapping(&self, time: Ms, prefix: Prefix) -> impl Iterator<Item = Prefix> {
        let first = self.0.partition_point(|release| release.prefix.last() < prefix.first());
        let overlapping = self.0[first..].iter().take_while(move |it| it.prefix.first() <= prefix.last());
        overlapping.filter(move |release| time < release.until).map(|release| release.prefix)
    }
}

/// What a review needs to know of the carpet.
pub struct Review<'a> {
    pub now: Ms,
    pub carpet: Prefix,
    /// The parts that it has released, or that have names of their own. Sorted.
    pub holes: &'a [Prefix],
    pub routers: &'a Routers,
    /// Only its routers have a say.
    pub group: &'a Group,
    /// That of one of its hosts.
    pub floor: Size,
    /// An upper bound on a prefix's usual traffic of the carpet's kind.
    pub calm_pps: &'a dyn Fn(Prefix) -> f32,
}

impl Review<'_> {
    fn liars(&self) -> usize {
        self.group.liars(self.routers)
    }
}

/// Some hits, and what they stand for without the loudest routers.
#[derive(Default)]
struct Reviewed {
    hits: TimedHits,
    samples: f32,
    packets: f32,
    bits: f32,
    seconds: f32,
}

/// One router's held samples.
struct RouterTotal {
    samples: usize,
    packets: f32,
    bits: f32,
    first_at: Ms,
    last_at: Ms,
    /// How many of them have been looked at, and how many of those were taken.
    passed: usize,
    taken: usize,
}

impl OpenCarpet {
    pub fn new(now: Ms, samples_per_s: f32) -> Self {
        Self {
            held: Vec::new(),
            reviewed_at: now,
            reviewed_per_s: 0.0,
            pace: Pace::Steady { samples_per_s, excess: 0.0, at: now },
            opened_at: now,
            adopted_pps: None,
            share: Share::default(),
            moved_at: LONG_AGO,
            swept: Reviewed::default(),
            wake: TimedHits::default(),
            earlier: Reviewed::default(),
            has_fallen: false,
            leftover: Leftover::default(),
            entrances: Vec::new(),
            released: Releases::default(),
            lapsed: Releases::default(),
        }
    }

    pub fn adopted(now: Ms, peak_pps: f32) -> Self {
        Self { adopted_pps: Some(peak_pps), ..Self::new(now, 0.0) }
    }

    #[inline]
    pub fn has_released(&self, now: Ms, address: u128) -> bool {
        self.released.has(now, address)
    }

    pub fn has_lately_released(&self, now: Ms, address: u128) -> bool {
        [&self.released, &self.lapsed].iter().any(|it| it.has(now - LONGEST_WINDOW_MS, address))
    }

    /// The prefixes that it has lately released, and that overlap a key's.
    pub fn released_of(&self, now: Ms, key: Prefix) -> impl Iterator<Item = Prefix> {
        [&self.released, &self.lapsed]
            .into_iter()
            .flat_map(move |it| it.overlapping(now - LONGEST_WINDOW_MS, key))
    }

    /// Returns whether this sample calls for an early review.
    #[inline]
    pub fn hold(&mut self, now: Ms, observation: &Observation) -> bool {
        self.held.push(*observation);
        match &mut self.pace {
            Pace::Surging { samples, .. } => self.held.len() == *samples,
            Pace::Steady { samples_per_s, excess, at } => {
                let drained = SURGE_RATES * *samples_per_s * seconds(now - std::mem::replace(at, now));
                *excess = (*excess - drained).max(0.0) + 1.0;
                let is_surge = *excess > SURGE_SAMPLES + *samples_per_s * seconds(DATAGRAM_BUNCH_MS);
                if is_surge {
                    self.pace = Pace::Surging { since: now, samples: 0 };
                }
                is_surge
            }
        }
    }

    /// Until when its tracks must wait, if they must.
    pub fn holds_until(&self, now: Ms) -> Option<Ms> {
        let Pace::Surging { since, .. } = self.pace else { return None };
        Some(since + SURGE_MS).filter(|&until| now < until)
    }

    /// Releases what stands apart, and gives up the held samples. In a surge it keeps those that are not released.
    pub fn review(&mut self, review: &Review) -> Vec<Observation> {
        let period_ms = (review.now - self.reviewed_at).max(BURST_MS);
        let entries = self.held.iter().map(|observation| &observation.entry);
        let entries = entries.filter(|entry| review.group.counts(&review.routers[entry.router]));
        let mut latest = Reviewed::of(entries.clone(), period_ms, review.liars());
        let mut apart = latest.apart(review, review.liars());
        if period_ms > 2 * SLICE_MS {
            apart.extend(apart_in_slices(review, entries.collect()));
        }
        if self.moves_on(review, &latest.hits, &hosts_among(&apart)) {
            self.moved_at = review.now;
        }
        self.keep_moving_parts(review, &mut latest.hits, &mut apart);
        // A new owner's first samples of a carpet that walks all lie in one part, and are too few to show that it moves.
        let is_new = self.adopted_pps.is_some() && review.now < self.opened_at + LONGEST_WINDOW_MS;
        if is_new && period_ms < MOVING_MS && apart.iter().any(|it| !it.is_host()) {
            (apart, self.pace) = (hosts_among(&apart), Pace::Surging { since: review.now, samples: 0 });
        }
        if let (Some(_), Pace::Surging { since, .. }) = (self.holds_until(review.now), &self.pace) {
            let since = *since;
            self.release(review.now, apart);
            let mut held = std::mem::take(&mut self.held);
            let released =
                held.extract_if(.., |it| self.has_released(review.now, it.entry.destination)).collect();
            self.pace = Pace::Surging { since, samples: held.len() * 3 / 2 + SURGE_SAMPLES as usize };
            self.held = held;
            return released;
        }
        if self.falls_to(&latest) {
            (self.earlier, self.has_fallen) = (Reviewed::default(), true);
        }
        self.add_to_wake(review.now, &latest);
        let is_thin = latest.samples < THIN_REVIEW_SAMPLES;
        if self.is_moving(review.now) {
            self.earlier = Reviewed::default();
            self.swept.append(latest);
            if self.swept.seconds >= seconds(LONGEST_WINDOW_MS) {
                apart.extend(std::mem::take(&mut self.swept).apart(review, review.liars()));
            }
        } else if !is_thin || !apart.is_empty() {
            self.earlier = Reviewed::default();
        } else {
            self.earlier.append(latest);
        }
        if self.earlier.seconds >= seconds(LONGEST_WINDOW_MS) || self.earlier.samples >= THIN_REVIEW_SAMPLES {
            apart.extend(self.apart_in_earlier(review));
            (self.earlier, self.has_fallen) = (Reviewed::default(), false);
        } else if self.has_fallen {
            apart.extend(self.apart_in_earlier(review));
        }
        self.release(review.now, apart);
        let own = self.held.iter().filter(|it| !self.has_released(review.now, it.entry.destination)).count();
        self.pace =
            Pace::Steady { samples_per_s: own as f32 / seconds(period_ms), excess: 0.0, at: review.now };
        self.share.set(review.now, self.pps_of_each_host(review, period_ms));
        self.reviewed_at = review.now;
        let mut next = Vec::with_capacity(self.held.len());
        self.entrances.resize(review.routers.len(), false);
        for host in [self.undecided_host(review, period_ms), self.host_of_new_routers(review.now)]
            .into_iter()
            .flatten()
        {
            let is_young = |entry: &Entry| entry.destination == host && entry.at > review.now - SURGE_MS;
            next.extend(self.held.extract_if(.., |it| is_young(&it.entry)));
        }
        let held = std::mem::replace(&mut self.held, next);
        for Observation { entry, .. } in
            held.iter().filter(|it| !self.released.has(review.now, it.entry.destination))
        {
            self.entrances[usize::from(entry.router)] = true;
            if is_thin {
                self.leftover.add(entry);
            }
        }
        held
    }

    /// The hosts that stand apart in the held samples, in the view of another group than that of its reviews.
    pub fn loud_hosts(&self, review: &Review, liars: usize) -> Vec<Prefix> {
        let entries = self.held.iter().map(|observation| &observation.entry);
        let entries = entries.filter(|entry| review.group.counts(&review.routers[entry.router]));
        let apart =
            Reviewed::of(entries, (review.now - self.reviewed_at).max(BURST_MS), liars).apart(review, liars);
        apart.into_iter().filter(|it| it.is_host()).collect()
    }

    fn apart_in_earlier(&mut self, review: &Review) -> Vec<Prefix> {
        let (mut apart, mut hits) =
            (self.earlier.apart(review, review.liars()), std::mem::take(&mut self.earlier.hits));
        self.keep_moving_parts(review, &mut hits, &mut apart);
        self.earlier.hits = hits;
        apart
    }

    /// A carpet that walks through its addresses has not narrowed to those where it is now, and however loud it
    /// is, the hosts that it passes are no victims of their own. Its parts are judged by a whole longest window.
    fn keep_moving_parts(&mut self, review: &Review, hits: &mut TimedHits, apart: &mut Vec<Prefix>) {
        let hosts = hits.lasting(hosts_among(apart), review.liars());
        if apart.iter().any(|it| hosts.binary_search(it).is_err()) && hits.moves(&hosts, review.liars()) {
            self.moved_at = review.now;
        }
        match self.is_moving(review.now) {
            true => *apart = hosts,
            false => self.swept = Reviewed::default(),
        }
    }

    /// The `latest` samples of a thin carpet are too few to show that it still moves, so those before them count too.
    fn moves_on(&self, review: &Review, latest: &TimedHits, loud: &[Prefix]) -> bool {
        !self.wake.0.is_empty()
            && TimedHits([&self.wake.0[..], &latest.0].concat()).moves(loud, review.liars())
    }

    fn add_to_wake(&mut self, now: Ms, latest: &Reviewed) {
        if latest.samples < THIN_REVIEW_SAMPLES && now < self.moved_at + LONGEST_WINDOW_MS {
            self.wake.0.extend(&latest.hits.0);
            self.wake.0.retain(|&(at, _)| now < at + MOVING_MS);
        } else {
            self.wake = TimedHits::default();
        }
    }

    fn is_moving(&self, now: Ms) -> bool {
        now < self.moved_at + MOVING_MS
    }

    /// Whether the `latest` samples are surely under half of what the last review had.
    fn falls_to(&mut self, latest: &Reviewed) -> bool {
        let per_s = std::mem::replace(&mut self.reviewed_per_s, latest.samples / latest.seconds);
        per_s * latest.seconds > 2.0 * by_chance(latest.samples + 1.0)
    }

    /// A host with most of the held samples, but too few to stand apart. They may be the first of its own flood, and
    /// would pass for a sight of a carpet that has stopped. So they wait for the next review.
    fn undecided_host(&self, review: &Review, period_ms: Ms) -> Option<u128> {
        if !(2..THIN_REVIEW_SAMPLES as usize).contains(&self.held.len()) {
            return None;
        }
        let mut addresses: Vec<_> = self.held.iter().map(|it| it.entry.destination).collect();
        let host = *addresses.select_nth_unstable(self.held.len() / 2).1;
        let weights = self.held.iter().filter(|it| it.entry.destination == host).map(|it| it.entry.weight);
        let calm_packets = (review.calm_pps)(Prefix::host(host)) * seconds(period_ms);
        let has_most = 2 * weights.clone().count() > self.held.len();
        (has_most && weights.sum::<f32>() > RISE * calm_packets && !self.has_released(review.now, host))
            .then_some(host)
    }

    /// A host with most of the samples of the routers that are new to the carpet. Those too may be the first of its own
    /// flood, and one would list its router as an entrance of the carpet for good.
    fn host_of_new_routers(&self, now: Ms) -> Option<u128> {
        let is_new =
            |it: &&Entry| !self.entrances[usize::from(it.router)] && !self.has_released(now, it.destination);
        let mut addresses =
            Vec::from_iter(self.held.iter().map(|it| &it.entry).filter(is_new).map(|it| it.destination));
        addresses.sort_unstable();
        let host = *addresses.get(addresses.len() / 2)?;
        let own = addresses.iter().filter(|&&it| it == host).count();
        (2 * own > addresses.len() && 2 * own < self.held.len()).then_some(host)
    }

    fn pps_of_each_host(&self, review: &Review, period_ms: Ms) -> f32 {
        // Only a released host is held against it.
        if self.released.0.is_empty() {
            return self.share.pps;
        }
        let entries = self.held.iter().map(|observation| &observation.entry);
        let kept = entries.filter(|entry| {
            review.group.counts(&review.routers[entry.router])
                && !self.has_released(review.now, entry.destination)
        });
        let Reviewed { packets, seconds, .. } = Reviewed::of(kept, period_ms, review.liars());
        let released: f64 = self.released.0.iter().map(|release| release.prefix.addresses()).sum();
        packets / seconds / (review.carpet.addresses() - released).max(1.0) as f32
    }

    /// A backlog reaches beyond the window in which the carpet was found, and may hold other floods there.
    pub fn review_backlog<'e>(&mut self, review: &Review, entries: impl Iterator<Item = &'e Entry> + Clone) {
        let entries = entries.filter(|entry| review.group.counts(&review.routers[entry.router]));
        let apart = Reviewed::of(entries, BURST_MS, review.liars()).apart(review, review.liars());
        self.release(review.now, apart);
    }

    /// A release lasts as long as the rule can need to name a flood.
    pub fn release(&mut self, now: Ms, prefixes: Vec<Prefix>) {
        self.lapsed.0.retain(|release| now < release.until + LONGEST_WINDOW_MS);
        self.lapsed.add(self.released.0.extract_if(.., |release| release.until <= now));
        self.released
            .add(prefixes.into_iter().map(|prefix| Release { prefix, until: now + LONGEST_WINDOW_MS }));
    }

    /// The part's own flood is over. In the hits so far, the part would pass for one that is spared.
    pub fn take_back(&mut self, part: Prefix) {
        [&mut self.released, &mut self.lapsed]
            .iter_mut()
            .for_each(|it| it.0.retain(|it| !part.contains(it.prefix)));
        self.earlier = Reviewed::default();
    }

    pub fn check_invariants(&self, carpet: Prefix) {
        let prefixes = self.released.0.iter().map(|release| release.prefix);
        assert!(prefixes.clone().all(|it| carpet.contains(it) && it != carpet), "only a part is released");
        assert!(prefixes.is_sorted_by(|one, next| one.last() < next.first()), "releases lie apart");
    }
}

fn hosts_among(apart: &[Prefix]) -> Vec<Prefix> {
    outermost(apart.iter().copied().filter(|it| it.is_host()))
}

/// In a long backlog, a short flood's mean rate is under its floor.
fn apart_in_slices(review: &Review, mut entries: Vec<&Entry>) -> Vec<Prefix> {
    let (liars, slice_of) = (review.liars(), |it: &&Entry| it.at.div_euclid(SLICE_MS));
    entries.sort_by_key(slice_of);
    let slices = entries.chunk_by(|one, next| slice_of(one) == slice_of(next));
    slices
        .flat_map(|slice| Reviewed::of(slice.iter().copied(), SLICE_MS, liars).apart(review, liars))
        .collect()
}

impl Reviewed {
    /// Every so-manieth sample of each router is taken. The honest routers set that stride, so a liar crowds out nothing.
    fn of<'e>(entries: impl Iterator<Item = &'e Entry> + Clone, period_ms: Ms, liars: usize) -> Self {
        let mut totals = ByRouter::with_capacity(entries.size_hint().1.unwrap_or(0));
        for entry in entries.clone() {
            let total = totals.entry(entry.router.into(), || RouterTotal::at(entry.at));
            total.samples += 1;
            total.packets += entry.weight;
            total.bits += entry.bits();
            (total.first_at, total.last_at) = (total.first_at.min(entry.at), total.last_at.max(entry.at));
        }
        let samples = trimmed(totals.values().iter().map(|total| total.samples as f32), liars) as usize;
        let is_taken = |entry: &&Entry| {
            totals.entry(entry.router.into(), || RouterTotal::at(entry.at)).take_next(entry.router, samples)
        };
        let hits = entries.filter(is_taken).copied().collect();
        // A cache's export covers more time than has passed since the last review.
        let seconds_of = |total: &RouterTotal| seconds(period_ms.max(total.last_at - total.first_at));
        let sum = |figure: &dyn Fn(&RouterTotal) -> f32| trimmed(totals.values().iter().map(figure), liars);
        let (packets, pps) = (sum(&|total| total.packets), sum(&|total| total.packets / seconds_of(total)));
        let seconds = if pps > 0.0 { packets / pps } else { seconds(period_ms) };
        Self {
            hits,
            samples: sum(&|total| total.taken as f32),
            packets,
            bits: sum(&|total| total.bits),
            seconds,
        }
    }

    fn append(&mut self, mut later: Self) {
        self.hits.0.append(&mut later.hits.0);
        self.samples += later.samples;
        self.packets += later.packets;
        self.bits += later.bits;
        self.seconds += later.seconds;
    }

    fn apart(&self, review: &Review, liars: usize) -> Vec<Prefix> {
        if self.samples == 0.0 {
            return Vec::new();
        }
        let mut hits = Vec::from_iter(self.hits.0.iter().map(|&(_, hit)| hit));
        hits.sort_unstable();
        let floor_s = f32::max(self.packets / review.floor.pps, self.bits / review.floor.bps);
        let scope = Scope {
            block: review.carpet,
            liars,
            floors_per_sample: floor_s / self.seconds / self.samples,
            age: Age::Settled,
            calm: &|prefix| (review.calm_pps)(prefix) * self.seconds * self.samples / self.packets,
            open: &[review.carpet],
            holes: review.holes,
            fringes: &[],
            taken_victims: 0.0,
        };
        names::open::apart_from(&scope, &hits)
    }
}

impl RouterTotal {
    fn at(time: Ms) -> Self {
        Self { samples: 0, packets: 0.0, bits: 0.0, first_at: time, last_at: time, passed: 0, taken: 0 }
    }

    /// Routers begin their strides at different places, or each would give its first sample however few it has.
    fn take_next(&mut self, router: RouterIndex, honest_samples: usize) -> bool {
        let stride = honest_samples.max(self.samples).div_ceil(REVIEWED_SAMPLES);
        let is_taken = (self.passed + usize::from(router)).is_multiple_of(stride);
        self.passed += 1;
        self.taken += usize::from(is_taken);
        is_taken
    }
}
