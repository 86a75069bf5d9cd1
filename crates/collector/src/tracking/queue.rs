//! What has been read of one cell's traffic, and waits to be weighed.
//!
//! The weigher takes all of it in each turn. If more has gathered than a turn should hold, the loudest routers'
//! samples are sampled again, and those that stay weigh as much more. So overload costs precision, but no time and no
//! size, and a router that sends too much thins only its own samples.

use floodwatch_model::sample::{Coverage, Delivery, Sample};
use floodwatch_model::time::Mono;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The most samples of one turn. A new flood waits for two turns at most.
const TURN_SAMPLES: usize = 1 << 16;
/// Caches send in sweeps, with rest between them, so a turn holds more of their flows.
const TURN_FLOWS: usize = 1 << 18;
/// While the weigher is held up, the reader thins the queue whenever it has reached 64 MB.
const MOST_HELD: usize = 1 << 20;

/// What one router has told, in the order in which it did.
pub(super) enum Event<'a> {
    Delivery {
        delivery: Delivery<'a>,
        /// Such a link must be told how much of its traffic goes to victims.
        is_link_cold: bool,
    },
    Coverage(Coverage),
    /// Its baselines were learned from only a part of its traffic.
    Grown,
}

struct Queued {
    router: usize,
    /// A delivery's samples lie apart from it.
    event: Event<'static>,
    /// How many samples it came with, how many it has now, and one in how many were kept.
    delivered: u32,
    held: u32,
    factor: u32,
}

pub(super) struct Queue {
    events: Vec<Queued>,
    samples: Vec<Sample>,
    /// When the oldest of the samples arrived.
    pub since: Option<Mono>,
    /// How many samples were thinned out.
    pub thinned: u64,
    rng: SmallRng,
}

impl Queue {
    pub fn new(seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        Self { events: Vec::new(), samples: Vec::new(), since: None, thinned: 0, rng }
    }

    #[inline]
    pub fn push_delivery(&mut self, router: usize, arrived: Mono, delivery: &Delivery, is_link_cold: bool) {
        let &Delivery { from, to, samples, is_slow } = delivery;
        if self.samples.len() >= MOST_HELD {
            self.thin();
        }
        let delivery = Delivery { from, to, samples: &[], is_slow };
        self.push(router, samples.len() as u32, Event::Delivery { delivery, is_link_cold });
        self.samples.extend_from_slice(samples);
        self.since = Some(self.since.map_or(arrived, |since| since.min(arrived)));
    }

    pub fn samples(&self) -> usize {
        self.samples.len()
    }

    pub fn push_coverage(&mut self, router: usize, coverage: Coverage) {
        self.push(router, 0, Event::Coverage(coverage));
    }

    pub fn push_grown(&mut self, router: usize) {
        self.push(router, 0, Event::Grown);
    }

    #[inline]
    fn push(&mut self, router: usize, delivered: u32, event: Event<'static>) {
        self.events.push(Queued { router, event, delivered, held: delivered, factor: 1 });
    }

    /// Empties it, and gives one turn's worth at most. Each event comes with its router's place.
    pub fn drain(&mut self, mut take: impl FnMut(usize, Event)) {
        if self.samples.len() > TURN_SAMPLES {
            self.thin();
        }
        let mut rest = &self.samples[..];
        for Queued { router, event, held, .. } in self.events.drain(..) {
            let mut event: Event = event;
            if let Event::Delivery { delivery, .. } = &mut event {
                (delivery.samples, rest) = rest.split_at(held as usize);
            }
            take(router, event);
        }
        self.samples.clear();
        self.samples.shrink_to(TURN_FLOWS);
        self.since = None;
    }

    /// Each sample stays by its own chance, so what stays is what a coarser sampling rate would have given.
    fn thin(&mut self) {
        let factors = [self.factors(false, TURN_SAMPLES), self.factors(true, TURN_FLOWS)];
        let (mut read, mut kept) = (0, 0);
        for Queued { router, event, held, factor, .. } in &mut self.events {
            let Event::Delivery { delivery, .. } = event else { continue };
            let (before, first) = (*factor, kept);
            *factor = before.max(factors[usize::from(delivery.is_slow)][*router]);
            for place in read..read + *held as usize {
                if self.rng.random_ratio(before, *factor) {
                    let sample = self.samples[place];
                    self.samples[kept] =
                        Sample { weight: (sample.weight / before).saturating_mul(*factor), ..sample };
                    kept += 1;
                }
            }
            (read, *held) = (read + *held as usize, (kept - first) as u32);
        }
        self.thinned += (read - kept) as u64;
        self.samples.truncate(kept);
    }

    /// For each router, one in how many of its prompt or slow samples stay.
    fn factors(&self, is_slow: bool, room: usize) -> Vec<u32> {
        let mut counts = Vec::new();
        for &Queued { router, ref event, delivered, .. } in &self.events {
            if matches!(event, Event::Delivery { delivery, .. } if delivery.is_slow == is_slow) {
                counts.resize(counts.len().max(router + 1), 0);
                counts[router] += delivered as usize;
            }
        }
        let share = fair_share(counts.clone(), room);
        counts.iter().map(|count| count.div_ceil(share).max(1) as u32).collect()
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
        let (mut queue, samples) = (Queue::new(1), [Sample { weight: 100, ..Sample::default() }; 2000]);
        let sent = [2000, 500, 2];
        for (router, count) in (0..rounds).flat_map(|_| sent.into_iter().enumerate()) {
            let (from, to) = Default::default();
            let delivery = Delivery { from, to, samples: &samples[..count], is_slow: false };
            queue.push_delivery(router, to, &delivery, false);
        }
        let (mut counts, mut packets) = ([0; 3], [0.0; 3]);
        queue.drain(|router, event| {
            let Event::Delivery { delivery, .. } = event else { unreachable!() };
            counts[router] += delivery.samples.len();
            packets[router] += delivery.samples.iter().map(|it| f64::from(it.weight)).sum::<f64>();
        });
        assert!(counts.iter().sum::<usize>() < TURN_SAMPLES * 21 / 20, "{counts:?}");
        assert_eq!(counts[2], rounds * sent[2]);
        for (packets, sent) in packets.into_iter().zip(sent) {
            assert!((packets / (100 * rounds * sent) as f64 - 1.0).abs() < 0.03, "{packets} of {sent}");
        }
    }
}
