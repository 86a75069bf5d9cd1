//! What evidence costs a collector for each sample: in the threads that read, and in its own.
//!
//! `cargo run --release -p floodwatch-evidence --example evidence_cost` plays 6 million samples a second of 1,250 routers.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use floodwatch_evidence::publisher::{Batch, Orders, Publisher, Recorder, Routers, Setup};
use floodwatch_evidence::wire::{AttackKey, Request, Watch};
use floodwatch_model::attack::Vector;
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
const STEPS: u32 = 50_000;
const FIRST_VICTIM: u32 = 0x0a00_0000;

struct Cell(RefCell<Option<Recorder>>);

impl Routers for Cell {
    fn take_batches(&self, now: Mono, orders: &Orders) -> Vec<Batch> {
        let new =
            || Recorder::new(now, &Vec::from_iter((0..ROUTERS as u32).map(VantageId)), orders.clone(), 1);
        vec![self.0.borrow_mut().get_or_insert_with(new).take_batch(now, orders.clone())]
    }

    fn marks_discards(&self, _: VantageId) -> bool {
        true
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
        let [reading, own] = play(hosts, carpets, flooded);
        println!("{hosts:5}  {carpets:7}  {:13.0}%  {reading:12.2}  {own:20.2}", 100.0 * flooded);
    }
}

fn watch(place: u32, victim: IpNet) -> Request {
    Request::Watch(Watch {
        attack: AttackKey { began: UnixMs(0), id: format!("r0-1-{place}").parse().unwrap() },
        ended: None,
        victim,
        vectors: Vector::Syn.into(),
        source_ports: Vec::new(),
        is_detailed: place < 64,
    })
}

fn play(hosts: u32, carpets: u8, flooded: f64) -> [f64; 2] {
    let (cell, mut rng) = (Cell(None.into()), SmallRng::seed_from_u64(1));
    let setup =
        Setup { pages_per_s: 1024.0, cells: 1, regions: Default::default(), prefixes: Default::default() };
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
            let address =
                if is_flood { FIRST_VICTIM + 97 * rng.random_range(0..hosts) } else { rng.random() };
            Sample { destination: Sample::ipv4(address), ..syn }
        };
        let datagrams: [[Sample; SAMPLES_IN_DATAGRAM]; DATAGRAMS_IN_STEP] =
            std::array::from_fn(|_| std::array::from_fn(&mut sample));
        let began = Instant::now();
        if from >= due {
            let now = Now { wall: UnixMs(from.0.as_millis() as u64), mono: from };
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
