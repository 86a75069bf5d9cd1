//! Copies a few thousand of a cell's samples a second. That and the [`Tally`] are all that evidence costs the threads
//! that detect floods.
//!
//! *Picks* are drawn from all traffic, and a packet that is passed over is never read. *Hits* are the samples of victims
//! that some server watches. While there is an attack, each sample pays for a bit test, and only one that is about to be
//! copied for a lookup.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;
use rand::distr::Open01;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::victims::Victims;
use crate::traffic::blocks::prefetch;
use crate::traffic::tally::{Counting, Counts, Tally};

/// Chances follow the routers' rates over about this long.
const RATE_MEMORY: Duration = Duration::from_secs(1);
/// In a burst, a router's chance halves each time that it has added so many picks to the batch, and each time that all
/// routers have added so many. So a batch grows only with the logarithm of a storm, and a loud router mostly thins itself.
const OWN_PICKS_PER_HALVING: usize = 2048;
const PICKS_PER_HALVING: usize = 8192;
/// Victims share this many counters, by router. So neither a large flood nor a loud router thins another's hits.
const SLOTS: usize = 4096;
/// The slots of a bank share this many hits in each round, within these bounds for each.
const HITS: usize = 4096;
const HITS_EACH: [usize; 2] = [4, 128];
const ROUND: Duration = Duration::from_millis(200);

pub struct Recorder {
    /// By the routers' places in the cell.
    gauges: Vec<Gauge>,
    /// The second is for the detailed victims, so that a campaign does not thin theirs.
    banks: [Bank; 2],
    tally: Tally,
    orders: Orders,
    batch: Batch,
    changed_at: Mono,
    settled_at: Mono,
    rng: SmallRng,
}

/// What is to be recorded.
#[derive(Clone)]
pub struct Orders {
    /// Quiet routers may get as many again between them.
    pub picks_per_s: f32,
    pub victims: Arc<Victims>,
    /// Some of those.
    pub detailed: Arc<Victims>,
    pub(super) counting: Counting,
}

/// What a recorder has copied since it was last asked.
#[derive(Default)]
pub struct Batch {
    pub(super) picks: Vec<Copied>,
    pub(super) hits: Vec<Copied>,
    pub(super) counts: Vec<Counts>,
}

#[derive(Clone, Copy)]
pub(super) struct Copied {
    pub sample: Sample,
    pub vantage: VantageId,
    pub chance: f32,
    /// The best guess at when it passed. For a cached flow, the end of its span.
    pub at: Mono,
    /// The length of a cached flow's span.
    pub cached_for: Option<Duration>,
}

/// It takes one cache line.
#[derive(Default)]
#[repr(align(64))]
struct Gauge {
    vantage: VantageId,
    /// Its samples, and the packets of its cached flows, with the older ones fading.
    seen: f32,
    flows_packets: f32,
    usual_chance: f32,
    /// The chance in force, and how many samples are still to be passed over before the next pick.
    next: Option<(f32, usize)>,
    picked: usize,
}

#[derive(Clone)]
struct Bank {
    slots: Vec<Slot>,
    hits_each: usize,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    hits: u16,
    halvings: u8,
}

impl Recorder {
    pub fn new(now: Mono, routers: &[VantageId], orders: Orders, seed: u64) -> Self {
        Self {
            gauges: routers
                .iter()
                .map(|&vantage| Gauge { vantage, usual_chance: 1.0, ..Gauge::default() })
                .collect(),
            banks: [(); 2].map(|()| Bank { slots: vec![Slot::default(); SLOTS], hits_each: HITS_EACH[1] }),
            tally: Tally::new(routers, orders.counting.clone()),
            orders,
            batch: Batch::default(),
            changed_at: now,
            settled_at: now,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// One with the same orders, for a cell of the next revision. It thins the hits alike, or each revision in a campaign
    /// would have every sample of the floods copied.
    pub fn successor(&self, now: Mono, routers: &[VantageId], seed: u64) -> Self {
        let fresh = Self::new(now, routers, self.orders.clone(), seed);
        Self { banks: self.banks.clone(), settled_at: self.settled_at, ..fresh }
    }

    /// All that it still holds.
    pub fn into_batch(mut self) -> Batch {
        Batch { counts: self.tally.take_all(), ..self.batch }
    }

    /// Asks for the memory that [`Self::record`] needs for each of the router's deliveries.
    #[inline]
    pub fn prefetch(&self, router: usize) {
        prefetch(&self.gauges, router);
        self.tally.prefetch(router);
    }

    /// `router` is a place in the cell.
    #[inline]
    pub fn record(&mut self, router: usize, delivery: &Delivery) {
        self.tally.count(router, delivery);
        let (gauge, count) = (&mut self.gauges[router], delivery.samples.len());
        gauge.seen += count as f32;
        match &mut gauge.next {
            _ if delivery.is_slow => self.pick_flows(router, delivery),
            Some((_, skip)) if *skip >= count => *skip -= count,
            _ => self.pick_packets(router, delivery),
        }
        if !self.orders.victims.is_empty() {
            self.find_hits(router, delivery);
        }
    }

    /// The gaps between independent picks are geometric.
    fn pick_packets(&mut self, router: usize, delivery: &Delivery) {
        let (gauge, picks) = (&mut self.gauges[router], &mut self.batch.picks);
        let mut draw = |chance: f32, first: usize| {
            let gap =
                if chance < 1.0 { self.rng.sample::<f32, _>(Open01).ln() / (-chance).ln_1p() } else { 0.0 };
            (chance, first.saturating_add(gap as usize))
        };
        let (mut chance, mut place) = gauge.next.unwrap_or_else(|| draw(gauge.chance(picks.len()), 0));
        while place < delivery.samples.len() {
            picks.push(Copied::of(gauge.vantage, delivery, place, chance));
            gauge.picked += 1;
            (chance, place) = draw(gauge.chance(picks.len()), place + 1);
        }
        gauge.next = Some((chance, place - delivery.samples.len()));
    }

    /// Cached flows do not weigh alike, so one that is larger than its router's usual flow has a better chance.
    fn pick_flows(&mut self, router: usize, delivery: &Delivery) {
        let (gauge, picks) = (&mut self.gauges[router], &mut self.batch.picks);
        for (place, flow) in delivery.samples.iter().enumerate() {
            gauge.flows_packets += flow.weight as f32;
            let size = (flow.weight as f32 * gauge.seen / gauge.flows_packets).max(1.0);
            let chance = (gauge.chance(picks.len()) * size).min(1.0);
            if self.rng.random::<f32>() < chance {
                picks.push(Copied::of(gauge.vantage, delivery, place, chance));
                gauge.picked += 1;
            }
        }
    }

    fn find_hits(&mut self, router: usize, delivery: &Delivery) {
        let victims = &*self.orders.victims;
        for (place, sample) in delivery.samples.iter().enumerate() {
            let Some(hash) = victims.suspect(sample.destination) else { continue };
            let bank =
                &mut self.banks[usize::from(self.orders.detailed.suspect(sample.destination).is_some())];
            let slot = &mut bank.slots[hash.wrapping_add(router) % SLOTS];
            let chance = halved(usize::from(slot.halvings));
            if self.rng.random::<f32>() < chance && victims.around(sample.destination).next().is_some() {
                self.batch.hits.push(Copied::of(self.gauges[router].vantage, delivery, place, chance));
                slot.hits = slot.hits.saturating_add(1);
                slot.halvings += u8::from(usize::from(slot.hits).is_multiple_of(bank.hits_each));
            }
        }
    }

    /// Gives what has been recorded since the last call, and sets the chances for what comes next.
    pub fn take_batch(&mut self, now: Mono, orders: Orders) -> Batch {
        let passed = now.since(std::mem::replace(&mut self.changed_at, now));
        let fading = RATE_MEMORY.div_duration_f32(RATE_MEMORY + passed);
        let blank = Batch { picks: Vec::with_capacity(self.batch.picks.len() * 5 / 4), ..Batch::default() };
        let (batch, mut total, mut routers) = (std::mem::replace(&mut self.batch, blank), 0.0, 0.0);
        for gauge in &mut self.gauges {
            (gauge.seen, gauge.flows_packets) = (gauge.seen * fading, gauge.flows_packets * fading);
            (total, routers) = (total + gauge.seen, routers + gauge.seen.min(1.0));
        }
        // A router has the better of two chances: that of all samples alike, and that from an even share of the picks.
        let room = orders.picks_per_s * RATE_MEMORY.as_secs_f32();
        for gauge in &mut self.gauges {
            (gauge.usual_chance, gauge.next, gauge.picked) =
                ((room / f32::min(total, gauge.seen * routers)).min(1.0), None, 0);
        }
        if now.since(self.settled_at) >= ROUND && !self.orders.victims.is_empty() {
            self.settled_at = now;
            self.banks.iter_mut().for_each(Bank::settle);
        }
        let counts = self.tally.take(orders.counting.clone());
        self.orders = orders;
        Batch { counts, ..batch }
    }
}

impl Bank {
    fn settle(&mut self) {
        // What quiet slots leave goes to the busy ones, so a large flood among small ones is measured well.
        let fits = |&each: &usize| {
            let wanted = self.slots.iter().map(|slot| usize::from(slot.hits) << slot.halvings.min(16));
            wanted.map(|hits| hits.min(each)).sum::<usize>() <= HITS
        };
        let mut quotas = (HITS_EACH[0].ilog2()..=HITS_EACH[1].ilog2()).rev().map(|power| 1 << power);
        self.hits_each = quotas.find(fits).unwrap_or(HITS_EACH[0]);
        for slot in &mut self.slots {
            let doublings = (self.hits_each / (usize::from(slot.hits) + 1)).checked_ilog2().unwrap_or(0);
            *slot = Slot { hits: 0, halvings: slot.halvings.saturating_sub(doublings as u8) };
        }
    }
}

impl Gauge {
    fn chance(&self, all_picked: usize) -> f32 {
        self.usual_chance * halved(self.picked / OWN_PICKS_PER_HALVING + all_picked / PICKS_PER_HALVING)
    }
}

/// It falls to nothing in the end, so a batch that nobody takes stops growing.
fn halved(times: usize) -> f32 {
    if times < 16 { 1.0 / (1 << times) as f32 } else { 0.0 }
}

impl Copied {
    fn of(vantage: VantageId, delivery: &Delivery, place: usize, chance: f32) -> Self {
        let &Delivery { from, to, samples, is_slow } = delivery;
        let progress = if is_slow { 1.0 } else { (place as f32 + 0.5) / samples.len() as f32 };
        let (sample, span) = (samples[place], to.since(from));
        Self {
            sample,
            vantage,
            chance,
            at: from + span.mul_f32(progress),
            cached_for: is_slow.then_some(span),
        }
    }
}

#[test]
fn a_successor_copies_no_more_of_a_flood_than_its_predecessor() {
    use floodwatch_model::time::{Now, UnixMs};

    let now = Now { mono: Mono::default(), wall: UnixMs(1_000_000) };
    let victim = "2001:db8::1".parse::<std::net::Ipv6Addr>().unwrap();
    let orders = Orders {
        picks_per_s: 1.0,
        victims: Arc::new([(0, std::net::IpAddr::from(victim).into())].into_iter().collect()),
        detailed: Arc::new([].into_iter().collect()),
        counting: crate::traffic::statements::Statements::new(Arc::default()).counting(now, Vec::new),
    };
    let routers = Vec::from_iter((1..=2000).map(VantageId));
    let samples = [Sample { destination: victim.into(), weight: 1, ..Sample::default() }; 100];
    let hits_in_round = |recorder: &mut Recorder, round: u32| {
        let delivery = Delivery { from: now.mono, to: now.mono, samples: &samples, is_slow: false };
        (0..routers.len()).for_each(|router| recorder.record(router, &delivery));
        recorder.take_batch(now.mono + ROUND * round, orders.clone()).hits.len()
    };
    let mut recorder = Recorder::new(now.mono, &routers, orders.clone(), 1);
    let hits = Vec::from_iter((1..=5).map(|round| hits_in_round(&mut recorder, round)));
    assert!(hits[0] > 10 * hits[4], "{hits:?}");
    let after = hits_in_round(&mut recorder.successor(now.mono + ROUND * 5, &routers, 2), 6);
    assert!(after < 2 * hits[4], "{after} after {hits:?}");
}
