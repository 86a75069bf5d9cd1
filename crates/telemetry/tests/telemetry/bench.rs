//! One cell of six routers. Routers 1 and 2 send to collectors 1 and 2, routers 3 to 5 send to collectors 2 and 3, and
//! router 6 has a lone vantage. Router 5 guards the customer `shop`.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_config::{ClusterFile, parse_toml};
use floodwatch_model::attack::{Attack, Basis, Vector};
use floodwatch_model::keys::{CollectorId, Sender};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::shape::Class;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::wire::budget::Budget;
use floodwatch_telemetry::publisher::{Publisher, Recorder, Routers, Setup};
use floodwatch_telemetry::subscriber::Subscriber;
use floodwatch_telemetry::survey::Survey;
use floodwatch_telemetry::wire::{Interface, Query, Request, RouterSet};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const CLUSTER: &str = r#"
name = "bench"
revision = 1
max_liars = 1
server = [{ name = "s0", member = true, reports = "127.0.0.1:1", peer = "127.0.0.1:2", api = "http://127.0.0.1:3" }]
cell = [{ name = "c0", region = "r0", vantages = "1-6" }]
collector = [
    { id = 1, address = "127.0.0.1:11", vantages = "1-2" },
    { id = 2, address = "127.0.0.1:12", vantages = "1-5" },
    { id = 3, address = "127.0.0.1:13", vantages = "3-5" },
]
router = [
    { vantage = 1, exporter = "127.0.1.1" },
    { vantage = 2, exporter = "127.0.1.2" },
    { vantage = 3, exporter = "127.0.1.3" },
    { vantage = 4, exporter = "127.0.1.4" },
    { vantage = 5, exporter = "127.0.1.5" },
]
"#;
const TICK: Duration = Duration::from_millis(20);
pub const LONE: Sender = Sender::Vantage(VantageId(6));
/// Each sample stands for this many packets.
pub const WEIGHT: u32 = 1000;

pub fn collector(id: u32) -> Sender {
    Sender::Collector(CollectorId(id))
}

/// So many samples a second at each of these routers.
pub struct Stream {
    pub routers: Vec<u32>,
    pub per_s: u32,
    pub sample: Box<dyn Fn(&mut SmallRng) -> Sample>,
}

pub struct Bench {
    pub now: Now,
    pub server: Subscriber,
    pub senders: BTreeMap<Sender, Station>,
    pub streams: Vec<Stream>,
    pub open: Vec<Attack>,
    /// Of the datagrams each way.
    pub loss: f64,
    rng: SmallRng,
}

pub struct Station {
    routers: Vec<VantageId>,
    setup: Setup,
    recorder: Recorder,
    publisher: Publisher<()>,
    due: Mono,
    pub is_deaf: bool,
    pub pages_sent: usize,
}

struct Decoders;

impl Routers for Decoders {
    fn interface(&self, vantage: VantageId, ifindex: u32) -> Option<Interface> {
        Some(Interface { vantage, ifindex, name: Some(format!("et-{ifindex}")), marks_discards: true })
    }

    fn baselines(&self, _: IpAddr) -> Vec<(VantageId, Class, f32)> {
        vec![(VantageId(1), Class::Download, 100_000.0)]
    }
}

pub fn address(text: &str) -> u128 {
    Sample::destination_of(text.parse().unwrap())
}

pub fn download(to: &str) -> Sample {
    let (destination, source) = (address(to), address("192.0.2.1"));
    let plain = Sample { destination, source, weight: WEIGHT, input_interface: 7, ..Sample::default() };
    Sample {
        length: 1500,
        source_port: 443,
        destination_port: 40_000,
        protocol: Sample::TCP,
        flags: Sample::ACK,
        ..plain
    }
}

pub fn syn(to: &str, destination_port: u16) -> Sample {
    Sample { length: 64, source_port: 40_000, destination_port, flags: Sample::SYN, ..download(to) }
}

#[track_caller]
pub fn assert_near(found: impl Into<f64>, wanted: f64, share: f64) {
    let found = found.into();
    assert!((found / wanted - 1.0).abs() <= share, "{found} is not near {wanted}");
}

impl Bench {
    pub fn new() -> Self {
        let listing = |(net, customer, guard): (&str, &str, &[u32])| floodwatch_model::groups::Listing {
            net: net.parse().unwrap(),
            customer: Some(customer.into()),
            guards: vec![guard.iter().copied().map(VantageId).collect()],
            limits: Default::default(),
        };
        let listings = [("10.0.0.0/8", "acme", &[][..]), ("203.0.113.0/24", "shop", &[5])].map(listing);
        let prefixes = Arc::new(floodwatch_model::groups::PrefixList::new(listings.into()).unwrap());
        let topology =
            ClusterFile { prefixes: prefixes.clone(), ..parse_toml(CLUSTER).unwrap() }.topology().unwrap();
        let now = Now { wall: UnixMs(1_800_000_009_000), mono: Mono(Duration::from_secs(1000)) };
        let station = |(sender, routers): (Sender, std::ops::RangeInclusive<u32>)| {
            let (seed, routers) =
                (routers.clone().sum::<u32>().into(), Vec::from_iter(routers.map(VantageId)));
            let sets =
                routers.iter().map(|&it| (it, RouterSet(VantageId([0, 1, 1, 3, 3, 3, 6][it.0 as usize]))));
            let setup = Setup { sets: sets.collect(), prefixes: prefixes.clone(), budget: Budget::MOST };
            let mut publisher = Publisher::new(seed);
            publisher.set_servers([()]);
            let recorder = Recorder::new(now.mono, &routers, publisher.orders(1), seed);
            (
                sender,
                Station { routers, setup, recorder, publisher, due: now.mono, is_deaf: false, pages_sent: 0 },
            )
        };
        Self {
            now,
            server: Subscriber::new(topology.into(), true, 1),
            senders: [(collector(1), 1..=2), (collector(2), 1..=5), (collector(3), 3..=5), (LONE, 6..=6)]
                .map(station)
                .into(),
            streams: Vec::new(),
            open: Vec::new(),
            loss: 0.0,
            rng: SmallRng::seed_from_u64(1),
        }
    }

    pub fn play(&mut self, routers: &[u32], per_s: u32, sample: Sample) {
        self.streams.push(Stream { routers: routers.into(), per_s, sample: Box::new(move |_| sample) });
    }

    /// Records a SYN flood that has just begun.
    pub fn begin(&mut self, victim: &str, peak_bps: u64) -> Attack {
        let (pps, bps, peak_pps, reported_pps, reported_bps, peak_reported_pps, peak_reported_bps) =
            Default::default();
        self.open.push(Attack {
            id: format!("r0-{}-{}", self.now.mono.0.as_secs(), self.open.len() + 1).parse().unwrap(),
            region: "r0".parse().unwrap(),
            victim: Some(victim.parse::<IpAddr>().unwrap().into()),
            customer: None,
            vectors: vec![Vector::Syn],
            source_ports: Vec::new(),
            basis: Basis::Cell,
            slow: false,
            began_ms: self.now.wall,
            ended_ms: None,
            pps,
            bps,
            peak_pps,
            peak_bps,
            reported_pps,
            reported_bps,
            peak_reported_pps,
            peak_reported_bps,
            routers: 6,
            entrances: (1..=6).map(VantageId).collect(),
            entrance_rates: Vec::new(),
        });
        self.open[self.open.len() - 1].clone()
    }

    pub fn deliver(&mut self, router: u32, delivery: &Delivery) {
        for station in self.senders.values_mut().filter(|station| !station.is_deaf) {
            if let Ok(place) = station.routers.binary_search(&VantageId(router)) {
                station.recorder.record(place, delivery);
            }
        }
    }

    pub fn run(&mut self, seconds: f64) {
        for _ in 0..(seconds / TICK.as_secs_f64()).round() as u32 {
            let from = self.now.mono;
            self.now = self.now + TICK;
            for router in 1..=6 {
                let own = self.streams.iter().filter(|stream| stream.routers.contains(&router));
                let makers =
                    own.flat_map(|stream| std::iter::repeat_n(&stream.sample, stream.per_s as usize / 50));
                let samples = Vec::from_iter(makers.map(|make| make(&mut self.rng)));
                self.deliver(
                    router,
                    &Delivery { from, to: self.now.mono, samples: &samples, is_slow: false },
                );
            }
            if self.now.wall.0.is_multiple_of(500) {
                self.server.on_open_attacks(self.now, &self.open);
            }
            self.exchange();
        }
    }

    fn exchange(&mut self) {
        let (now, mut requests) = (self.now, Vec::<(Sender, Vec<Request>)>::new());
        self.server.request(now.mono, |sender, page| requests.push((sender, page)));
        for (&sender, own) in self.senders.iter_mut().filter(|(_, own)| own.due <= now.mono) {
            let tape = own.recorder.change_tape(now.mono, own.publisher.orders(1));
            let pause = own.publisher.poll(now, &own.setup, vec![tape], &Decoders, |(), items| {
                own.pages_sent += 1;
                if !self.rng.random_bool(self.loss) {
                    let items = postcard::from_bytes(&postcard::to_stdvec(&items).unwrap()).unwrap();
                    requests.extend(self.server.on_items(now, sender, items).map(|page| (sender, page)));
                }
            });
            own.due = now.mono + pause;
        }
        for (sender, page) in requests.into_iter().filter(|_| !self.rng.random_bool(self.loss)) {
            let Some(own) = self.senders.get_mut(&sender) else { continue };
            page.into_iter().for_each(|request| own.publisher.on_request(now, &(), request));
            own.due = now.mono;
        }
    }

    pub fn survey(&mut self, query: Query) -> Survey {
        let number = self.server.begin_poll(self.now.mono, query, self.senders.keys().copied()).unwrap();
        self.run(0.1);
        assert!(self.server.is_poll_complete(number));
        self.server.survey(number).unwrap()
    }
}
