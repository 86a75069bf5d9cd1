//! What has been read of one group's traffic, and waits to be weighed or relayed.
//!
//! If more has gathered than a turn should hold, the loudest routers' samples are sampled again, and those that stay
//! weigh as much more. So overload costs precision, but no time and no size, and a router that sends too much thins only
//! its own samples.

use floodwatch_model::sample::{Coverage, Delivery};
use floodwatch_model::time::Mono;

use crate::{Intake, Summary, Survivor};

/// The most samples of one turn. A new flood waits for two turns at most.
const TURN_SAMPLES: usize = 1 << 16;
/// Caches send in sweeps, with rest between them, so a turn holds more of their flows.
const TURN_FLOWS: usize = 1 << 18;
/// While nobody takes from it, it is thinned to half whenever its samples have reached 64 MB.
const MOST_HELD: usize = 1 << 20;
/// Events cannot be thinned. Beyond so many all are dropped, and the tracker finds that time unheard.
const MOST_EVENTS: usize = 1 << 21;
/// A router's state is fetched from memory this many events before its own.
const AHEAD: usize = 8;

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Delivery {
        summary: Summary,
        /// Such a link must be told how much of its traffic goes to victims.
        is_link_cold: bool,
    },
    Coverage(Coverage),
    /// The router's baselines were learned from only a part of its traffic.
    Grown,
}

/// An event of one router.
#[derive(Clone, Copy, Debug)]
pub struct Told {
    /// The router's place in its roster.
    pub router: usize,
    /// When it arrived from the router.
    pub at: Mono,
    pub event: Event,
}

/// How many samples an event came with, how many of those the intake kept, and how many it has now.
#[derive(Clone, Copy)]
struct Tally {
    delivered: u32,
    kept: u32,
    held: u32,
    /// How many times coarser overload has made them.
    factor: u32,
}

/// Each router's events are in the order in which it told them.
#[derive(Clone, Default)]
pub struct Stream {
    events: Vec<(Told, Tally)>,
    samples: Vec<Survivor>,
    /// When the oldest of the samples arrived.
    pub since: Option<Mono>,
    /// How many samples were thinned out.
    pub thinned: u64,
}

impl Stream {
    #[inline]
    pub fn push_delivery(&mut self, intake: &mut Intake, router: usize, at: Mono, delivery: &Delivery) {
        let before = self.samples.len();
        intake.thin(delivery, &mut self.samples);
        let Some(summary) = Summary::of(delivery) else { return };
        let [delivered, kept] = [delivery.samples.len(), self.samples.len() - before].map(|it| it as u32);
        let event = Event::Delivery { summary, is_link_cold: false };
        self.note(Told { router, at, event }, Tally { delivered, kept, held: kept, factor: 1 });
    }

    /// For samples that have been through an intake.
    #[inline]
    pub fn push_thinned(&mut self, router: usize, at: Mono, summary: Summary, samples: &[Survivor]) {
        let kept = samples.len() as u32;
        self.make_room();
        self.samples.extend_from_slice(samples);
        let event = Event::Delivery { summary, is_link_cold: false };
        self.note(Told { router, at, event }, Tally { delivered: kept, kept, held: kept, factor: 1 });
    }

    /// For an event that has no samples.
    #[inline]
    pub fn push(&mut self, router: usize, at: Mono, event: Event) {
        self.note(Told { router, at, event }, Tally { delivered: 0, kept: 0, held: 0, factor: 1 });
    }

    #[inline]
    fn note(&mut self, told: Told, tally: Tally) {
        self.events.push((told, tally));
        if let Event::Delivery { .. } = told.event {
            self.since = Some(self.since.map_or(told.at, |since| since.min(told.at)));
        }
    }

    pub fn mark_cold_links(&mut self, is_warm: impl Fn(usize) -> bool) {
        for (Told { router, event, .. }, _) in &mut self.events {
            if let Event::Delivery { summary, is_link_cold } = event {
                *is_link_cold = !(summary.is_slow || is_warm(*router));
            }
        }
    }

    /// Empties `later` into it.
    pub fn append(&mut self, later: &mut Self) {
        self.make_room();
        self.events.append(&mut later.events);
        self.samples.append(&mut later.samples);
        self.since = self.since.into_iter().chain(later.since.take()).min();
        self.thinned += std::mem::take(&mut later.thinned);
    }

    pub fn samples(&self) -> usize {
        self.samples.len()
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    /// Each event with its samples.
    pub fn iter(&self) -> impl Iterator<Item = (Told, &[Survivor])> {
        self.tallied().map(|(told, _, samples)| (told, samples))
    }

    #[inline]
    fn tallied(&self) -> impl Iterator<Item = (Told, Tally, &[Survivor])> {
        let mut rest = &self.samples[..];
        self.events.iter().map(move |&(told, tally)| {
            (told, tally, rest.split_off(..tally.held as usize).expect("each delivery has its samples"))
        })
    }

    pub fn clear(&mut self) {
        self.events.clear();
        self.events.shrink_to(TURN_FLOWS);
        self.samples.clear();
        self.samples.shrink_to(TURN_FLOWS);
        self.since = None;
    }

    /// Empties it, and gives one turn's worth at most. Each event comes with its samples, and with the place of a router
    /// that follows soon.
    pub(crate) fn drain(&mut self, mut take: impl FnMut(Told, &[Survivor], usize)) {
        if self.samples.len() > TURN_SAMPLES {
            self.thin([TURN_SAMPLES, TURN_FLOWS]);
        }
        for (place, (told, samples)) in self.iter().enumerate() {
            take(told, samples, self.events.get(place + AHEAD).map_or(told.router, |soon| soon.0.router));
        }
        self.clear();
    }

    /// Moves the events that had arrived by then to `earlier`.
    pub fn move_until(&mut self, until: Mono, earlier: &mut Self) {
        let mut parts = [std::mem::take(earlier), Self::default()];
        self.deal(&mut parts, |parts, at| &mut parts[usize::from(at > until)]);
        [*earlier, *self] = parts;
    }

    /// Empties it into other streams. `slice_of` is given each event's arrival.
    pub(crate) fn deal<S>(&mut self, slices: &mut S, slice_of: impl Fn(&mut S, Mono) -> &mut Self) {
        for (told, tally, samples) in self.tallied() {
            let slice = slice_of(slices, told.at);
            slice.samples.extend_from_slice(samples);
            slice.note(told, tally);
        }
        self.clear();
    }

    #[inline]
    fn make_room(&mut self) {
        if self.events.len() >= MOST_EVENTS {
            self.clear();
        }
        if self.samples.len() >= MOST_HELD {
            self.thin([MOST_HELD / 4; 2]);
        }
    }

    /// Each sample stays by its own chance, so what stays is what a coarser sampling rate would have given. `room` is
    /// for prompt samples, and for cached flows.
    fn thin(&mut self, room: [usize; 2]) {
        let factors = [self.factors(false, room[0]), self.factors(true, room[1])];
        let (mut read, mut kept) = (0, 0);
        for (Told { router, event, .. }, tally) in &mut self.events {
            let Event::Delivery { summary, .. } = event else { continue };
            let (factor, first) = (tally.factor.max(factors[usize::from(summary.is_slow)][*router]), kept);
            let step = factor as f32 / tally.factor as f32;
            for place in read..read + tally.held as usize {
                if let Some(sample) = self.samples[place].coarser(step) {
                    self.samples[kept] = sample;
                    kept += 1;
                }
            }
            read += tally.held as usize;
            (*summary, tally.held, tally.factor) = (summary.coarser(step), (kept - first) as u32, factor);
        }
        self.thinned += (read - kept) as u64;
        self.samples.truncate(kept);
    }

    /// For each router, one in how many of its prompt or slow samples stay.
    fn factors(&self, is_slow: bool, room: usize) -> Vec<u32> {
        let mut counts: Vec<[usize; 2]> = Vec::new();
        for &(Told { router, event, .. }, tally) in &self.events {
            if let Event::Delivery { summary, .. } = event
                && summary.is_slow == is_slow
            {
                counts.resize(counts.len().max(router + 1), [0; 2]);
                counts[router][0] += tally.delivered as usize;
                counts[router][1] += tally.kept as usize;
            }
        }
        let share = fair_share(counts.iter().map(|&[_, kept]| kept).collect(), room);
        // The intake thins coarse samples less, so only the number that was delivered bounds what stays.
        counts
            .iter()
            .map(|&[delivered, kept]| if kept > share { delivered.div_ceil(share) as u32 } else { 1 })
            .collect()
    }
}

/// The most that each may have, if what the quiet ones leave is divided evenly among the others.
fn fair_share(mut counts: Vec<usize>, mut room: usize) -> usize {
    counts.sort_unstable();
    for (place, &count) in counts.iter().enumerate() {
        let even = room / (counts.len() - place);
        if count > even {
            return even.max(1);
        }
        room -= count;
    }
    usize::MAX
}

#[test]
fn overload_keeps_each_routers_packets_and_thins_only_the_loudest() {
    // The longer one also fills the queue while nobody drains it.
    for rounds in [100, 2000] {
        let (mut queue, mut intake) = (Stream::default(), Intake::new(Default::default(), 1));
        let samples =
            [floodwatch_model::sample::Sample { destination: 1, weight: 100, ..Default::default() }; 2000];
        let sent = [2000, 500, 2];
        for (router, count) in (0..rounds).flat_map(|_| sent.into_iter().enumerate()) {
            let (from, to) = Default::default();
            let delivery = Delivery { from, to, samples: &samples[..count], is_slow: false };
            let mut one = Stream::default();
            one.push_delivery(&mut intake, router, to, &delivery);
            queue.append(&mut one);
        }
        let (mut counts, mut packets) = ([0; 3], [0.0; 3]);
        queue.drain(|Told { router, .. }, samples, _| {
            counts[router] += samples.len();
            packets[router] += samples.iter().map(|it| f64::from(it.packets())).sum::<f64>();
        });
        assert!(counts.iter().sum::<usize>() < TURN_SAMPLES * 21 / 20, "{counts:?}");
        assert_eq!(counts[2], rounds * sent[2]);
        for (packets, sent) in packets.into_iter().zip(sent) {
            assert!((packets / (100 * rounds * sent) as f64 - 1.0).abs() < 0.03, "{packets} of {sent}");
        }
    }
}
