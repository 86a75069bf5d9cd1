//! What evidence costs a collector for each sample: in the threads that read, and in its own.
//!
//! `cargo run --release -p floodwatch-evidence --example evidence_cost` plays 6 million samples a second of 1,250 routers.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use floodwatch_evidence::publisher::{Batch, Orders, Publisher, Recorder, Routers, Setup};
use floodwatch_evidence::traffic::Heard;
use floodwatch_evidence::wire::{AttackKey, Request, Watch};
use floodwatch_model::attack::Vector;
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::{Mono, Now, UnixMs};
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const ROUTERS: usize = 1250;
const SAMPLES_IN_DATAGRAM: usize = 8;
/// These are still in the cache when they are recorded, as after decoding.
const DATAGRAMS_IN_STEP: usize = 75;
const STEP: Duration = Duration::from_micros(100);
/// It covers a whole step of the customers' traffic.
const STEPS: u32 = 110_000;
const START_MS: u64 = 9_900;
const FIRST_VICTIM: u32 = 0x0a00_0000;

/// Its recorder, and how far its routers have been heard.
struct Cell(RefCell<Option<Recorder>>, RefCell<Heard>);

impl Routers for Cell {
    fn take_batches(&self, now: Mono, orders: &Orders) -> Vec<Batch> {
        let new =
            || Recorder::new(now, &Vec::from_iter((0..ROUTERS as u32).map(VantageId)), orders.clone(), 1);
        vec![self.0.borrow_mut().get_or_insert_with(new).take_batch(now, orders.clone())]
    }

    fn heard(&self) -> Vec<(VantageId, Heard)> {
        (0..ROUTERS as u32).map(|router| (VantageId(router), *self.1.borrow())).collect()
    }

    fn interface_name(&self, _: VantageId, _: u32) -> Option<String> {
        None
    }
}

fn main() {
    println!("hosts  carpets  of the samples  ns to record  ns in its own thread");
    for (hosts, carpets, flooded) in [
        (0, 0, 0.0),
        (1, 0, 0.01),
        (1, 0, 0.9),
        (10_000, 0, 0.01),
        (10_000, 0, 0.9),
        (10_000, 9, 0.01),
        (10_000, 9, 0.9),
    ] {
        let [reading, own] = play(hosts, carpets, flooded, PrefixList::default());
        println!("{hosts:5}  {carpets:7}  {:13.0}%  {reading:12.2}  {own:20.2}", 100.0 * flooded);
    }
    println!("\nprefixes  customers  guarded  ns to record  ns in its own thread");
    for (prefixes, customers, is_guarded) in
        [(10, 10, false), (20_000, 20_000, false), (20_000, 20_000, true), (1_000_000, 20_000, true)]
    {
        let [reading, own] = play(0, 0, 0.0, list(prefixes, customers, is_guarded));
        println!("{prefixes:8}  {customers:9}  {is_guarded:7}  {reading:12.2}  {own:20.2}");
    }
}

/// So many /24s, with gaps between them. A guard has four routers.
fn list(prefixes: u32, customers: u32, is_guarded: bool) -> PrefixList {
    let guard = |customer: u32| (0..4).map(|k| VantageId(customer % (ROUTERS as u32 / 4) * 4 + k)).collect();
    let listing = |k: u32| Listing {
        net: IpNet::new_assert(listed_address(k).to_be_bytes().into(), 24),
        customer: Some(format!("c{}", k % customers).into()),
        guards: is_guarded.then(|| guard(k % customers)).into_iter().collect(),
        ..Listing::default()
    };
    PrefixList::new((0..prefixes).map(listing).collect()).unwrap()
}

fn listed_address(row: u32) -> u32 {
    FIRST_VICTIM + 3 * (row << 8)
}

fn watch(place: u32, victim: IpNet) -> Request {
    Request::Watch(Watch {
        attack: AttackKey { began: UnixMs(0), id: format!("r0-1-{place}").parse().unwrap() },
        ended: None,
        victim,
        customer: None,
        vectors: Vector::Syn.into(),
        source_ports: Vec::new(),
        is_detailed: place < 64,
    })
}

fn play(hosts: u32, carpets: u8, flooded: f64, list: PrefixList) -> [f64; 2] {
    let (cell, mut rng) = (Cell(None.into(), RefCell::default()), SmallRng::seed_from_u64(1));
    let rows = list.len() as u32;
    let setup = Setup { pages_per_s: 1024.0, cells: 1, regions: Default::default(), prefixes: list.into() };
    let mut publisher = Publisher::new(Mono::default(), setup, 1);
    publisher.set_servers([()]);
    let net = |address: u32, length| IpNet::new_assert(address.to_be_bytes().into(), length);
    let victims = (0..hosts).map(|k| net(FIRST_VICTIM + 97 * k, 32));
    let victims = victims.chain((0..carpets).map(|k| net(u32::from(100 + k) << 24, 16 + k)));
    victims
        .zip(1..)
        .for_each(|(victim, place)| publisher.on_request(Mono::default(), &(), watch(place, victim)));
    let (mut times, mut due) = ([Duration::ZERO; 2], Mono::default());
    let syn =
        Sample { weight: 1000, length: 64, protocol: Sample::TCP, flags: Sample::SYN, ..Sample::default() };
    for step in 0..STEPS {
        let (from, to) = (Mono(STEP * step), Mono(STEP * (step + 1)));
        let mut sample = |_| {
            let is_flood = rng.random_bool(flooded);
            let address = match (is_flood, rows) {
                (true, _) => FIRST_VICTIM + 97 * rng.random_range(0..hosts),
                (false, 0) => rng.random(),
                (false, _) => listed_address(rng.random_range(0..rows)) + rng.random_range(0..256),
            };
            Sample { destination: Sample::ipv4(address), ..syn }
        };
        let datagrams: [[Sample; SAMPLES_IN_DATAGRAM]; DATAGRAMS_IN_STEP] =
            std::array::from_fn(|_| std::array::from_fn(&mut sample));
        let began = Instant::now();
        if from >= due {
            let now = Now { wall: UnixMs(START_MS + from.0.as_millis() as u64), mono: from };
            cell.1.replace(Heard { watermark: from, seconds: from.0.as_secs_f64() });
            publisher.gather(now, &cell);
            due = from + publisher.until_next_batch(from);
            times[1] += began.elapsed();
        }
        let (began, mut recorder) = (Instant::now(), cell.0.borrow_mut());
        for (samples, number) in datagrams.iter().zip(step as usize * DATAGRAMS_IN_STEP..) {
            let delivery = Delivery { from, to, samples, is_slow: false };
            recorder.iter_mut().for_each(|it| it.record(number * 571 % ROUTERS, &delivery));
        }
        times[0] += began.elapsed();
    }
    times.map(|time| {
        time.as_nanos() as f64 / (STEPS as usize * DATAGRAMS_IN_STEP * SAMPLES_IN_DATAGRAM) as f64
    })
}
