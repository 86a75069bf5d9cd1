//! What has been read of one cell's traffic, and waits to be weighed.
//!
//! The weigher takes all of it in each turn. If more has gathered than a turn should hold, the loudest routers'
//! samples are sampled again, and those that stay weigh as much more. So overload costs precision, but no time and no
//! size, and a router that sends too much thins only its own samples.

use floodwatch_model::sample::{Coverage, Delivery};
use floodwatch_model::time::Mono;
use floodwatch_tracker::{Intake, Summary, Survivor};

/// The most samples of one turn. A new flood waits for two turns at most.
const TURN_SAMPLES: usize = 1 << 16;
/// Caches send in sweeps, with rest between them, so a turn holds more of their flows.
const TURN_FLOWS: usize = 1 << 18;
/// While the weigher is held up, the reader thins the queue whenever it has reached 64 MB.
const MOST_HELD: usize = 1 << 20;
/// A router's state is fetched from memory this many events before its own.
const AHEAD: usize = 8;

/// What one router has told, in the order in which it did.
#[derive(Clone, Copy)]
pub(super) enum Event {
    Delivery {
        summary: Summary,
        /// Such a link must be told how much of its traffic goes to victims.
        is_link_cold: bool,
        tally: Tally,
    },
    Coverage(Coverage),
    /// Its baselines were learned from only a part of its traffic.
    Grown,
}

/// How many samples a delivery came with, how many of those the intake kept, and how many it has now.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    delivered: u32,
    kept: u32,
    held: u32,
    /// How many times coarser overload has made them.
    factor: u32,
}

#[derive(Default)]
pub(super) struct Queue {
    /// Each with its router's place.
    events: Vec<(usize, Event)>,
    samples: Vec<Survivor>,
    /// When the oldest of the samples arrived.
    pub since: Option<Mono>,
    /// How many samples were thinned out.
    pub thinned: u64,
}

impl Queue {
    #[inline]
    pub fn push_delivery(&mut self, intake: &mut Intake, router: usize, arrived: Mono, delivery: &Delivery) {
        let before = self.samples.len();
        intake.thin(delivery, &mut self.samples);
        let Some(summary) = Summary::of(delivery) else { return };
        let [delivered, kept] = [delivery.samples.len(), self.samples.len() - before].map(|it| it as u32);
        let tally = Tally { delivered, kept, held: kept, factor: 1 };
        self.push(router, Event::Delivery { summary, is_link_cold: false, tally });
        self.since = Some(self.since.map_or(arrived, |since| since.min(arrived)));
    }

    /// Empties `later` into it.
    pub fn append(&mut self, later: &mut Self, is_warm: impl Fn(usize) -> bool) {
        if self.samples.len() >= MOST_HELD {
            self.thin();
        }
        for (router, event) in &mut later.events {
            if let Event::Delivery { summary, is_link_cold, .. } = event {
                *is_link_cold = !(summary.is_slow || is_warm(*router));
            }
        }
        self.events.append(&mut later.events);
        self.samples.append(&mut later.samples);
        self.since = self.since.into_iter().chain(later.since.take()).min();
    }

    pub fn samples(&self) -> usize {
        self.samples.len()
    }

    #[inline]
    pub fn push(&mut self, router: usize, event: Event) {
        self.events.push((router, event));
    }

    /// Empties it, and gives one turn's worth at most. Each event comes with its router's place, with its samples, and
    /// with the place of a router that follows soon.
    pub fn drain(&mut self, mut take: impl FnMut(usize, Event, &[Survivor], usize)) {
        if self.samples.len() > TURN_SAMPLES {
            self.thin();
        }
        let mut rest = &self.samples[..];
        for (place, &(router, event)) in self.events.iter().enumerate() {
            let held = if let Event::Delivery { tally, .. } = event { tally.held } else { 0 };
            let samples = rest.split_off(..held as usize).expect("each delivery has its samples");
            take(router, event, samples, self.events.get(place + AHEAD).map_or(router, |soon| soon.0));
        }
        self.events.clear();
        self.samples.clear();
        self.samples.shrink_to(TURN_FLOWS);
        self.since = None;
    }

    /// Each sample stays by its own chance, so what stays is what a coarser sampling rate would have given.
    fn thin(&mut self) {
        let factors = [self.factors(false, TURN_SAMPLES), self.factors(true, TURN_FLOWS)];
        let (mut read, mut kept) = (0, 0);
        for (router, event) in &mut self.events {
            let Event::Delivery { summary, tally, .. } = event else { continue };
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
        for &(router, event) in &self.events {
            if let Event::Delivery { summary, tally, .. } = event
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
        let (mut queue, mut intake) = (Queue::default(), Intake::new(Default::default(), 1));
        let samples =
            [floodwatch_model::sample::Sample { destination: 1, weight: 100, ..Default::default() }; 2000];
        let sent = [2000, 500, 2];
        for (router, count) in (0..rounds).flat_map(|_| sent.into_iter().enumerate()) {
            let (from, to) = Default::default();
            let delivery = Delivery { from, to, samples: &samples[..count], is_slow: false };
            let mut one = Queue::default();
            one.push_delivery(&mut intake, router, to, &delivery);
            queue.append(&mut one, |_| true);
        }
        let (mut counts, mut packets) = ([0; 3], [0.0; 3]);
        queue.drain(|router, _, samples, _| {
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
