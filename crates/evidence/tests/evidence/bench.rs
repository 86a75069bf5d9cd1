//! One cell of six routers. Routers 1 and 2 send to collectors 1 and 2, routers 3 to 5 send to collectors 2 and 3, and
//! router 6 has a lone vantage. Router 5 guards the customer `shop`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_config::{ClusterFile, parse_toml};
use floodwatch_evidence::header::Header;
use floodwatch_evidence::profile::Profile;
use floodwatch_evidence::publisher::{Batch, Orders, Publisher, Recorder, Routers, Setup};
use floodwatch_evidence::subscriber::{Progress, Reading, Senders, Subscriber};
use floodwatch_evidence::summary::{flood_of, summary};
use floodwatch_evidence::traffic::{Heard, Row};
use floodwatch_evidence::wire::{AttackKey, Item, Request, Subject};
use floodwatch_model::attack::Attack;
use floodwatch_model::groups::{Listing, PrefixList, prefix_or_address};
use floodwatch_model::keys::{CollectorId, Sender};
use floodwatch_model::names::VantageId;
use floodwatch_model::profile::AttackProfile;
use floodwatch_model::sample::{Coverage, Delivery, Sample};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::topology::Topology;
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
pub const PAGES_PER_S: usize = 256;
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
    pub topology: Arc<Topology>,
    pub server: Subscriber,
    pub senders: BTreeMap<Sender, Station>,
    pub streams: Vec<Stream>,
    pub open: Vec<Attack>,
    /// What the server would have written to its disk.
    pub saved: BTreeMap<AttackKey, Profile>,
    pub steps: BTreeMap<u64, Row>,
    /// Of the datagrams each way.
    pub loss: f64,
    /// Routers export what they have cached once in so long, if it is set.
    pub cache_timeout: Option<Duration>,
    delivered_at: Mono,
    verdicts: u64,
    rng: SmallRng,
}

/// It changes what a sender says.
type Lie = Box<dyn Fn(&mut Vec<Item>)>;

pub struct Station {
    decoders: Decoders,
    publisher: Publisher<()>,
    due: Mono,
    pub pages_sent: usize,
    pub requests: Vec<Request>,
    pub lie: Lie,
    /// Whether the routers' exports fail to reach it.
    pub is_deaf: bool,
}

struct Decoders {
    routers: Vec<VantageId>,
    /// One of them that has gone to another collector.
    lost: Option<VantageId>,
    recorder: RefCell<Option<Recorder>>,
    heard: Heard,
}

impl Routers for Decoders {
    fn take_batches(&self, now: Mono, orders: &Orders) -> Vec<Batch> {
        let new = || Recorder::new(now, &self.routers, orders.clone(), self.routers.len() as u64);
        vec![self.recorder.borrow_mut().get_or_insert_with(new).take_batch(now, orders.clone())]
    }

    fn heard(&self) -> Vec<(VantageId, Heard)> {
        self.routers.iter().filter(|&&it| Some(it) != self.lost).map(|&router| (router, self.heard)).collect()
    }

    fn interface_name(&self, _: VantageId, ifindex: u32) -> Option<String> {
        Some(format!("et-{ifindex}"))
    }
}

impl Station {
    pub fn start(now: Mono, sender: Sender) -> Self {
        let routers = match sender {
            Sender::Collector(CollectorId(id)) => [1..=2, 1..=5, 3..=5][id as usize - 1].clone(),
            Sender::Vantage(VantageId(own)) => own..=own,
        };
        let mut publisher = Publisher::new(now, setup(prefixes()), routers.clone().sum::<u32>().into());
        publisher.set_servers([()]);
        let decoders = Decoders {
            routers: routers.map(VantageId).collect(),
            lost: None,
            recorder: None.into(),
            heard: Heard::default(),
        };
        Self {
            decoders,
            publisher,
            due: now,
            pages_sent: 0,
            requests: Vec::new(),
            lie: Box::new(|_| {}),
            is_deaf: false,
        }
    }
}

fn setup(prefixes: Arc<PrefixList>) -> Setup {
    Setup { pages_per_s: PAGES_PER_S as f64, cells: 1, regions: Default::default(), prefixes }
}

fn prefixes() -> Arc<PrefixList> {
    let listing = |(net, customer, guard): (&str, &str, &[u32])| Listing {
        net: net.parse().unwrap(),
        customer: Some(customer.into()),
        guards: vec![guard.iter().copied().map(VantageId).collect()],
        limits: Default::default(),
    };
    let listings =
        [("10.0.0.0/8", "acme", &[][..]), ("10.9.9.128/25", "bank", &[]), ("203.0.113.0/24", "shop", &[5])];
    Arc::new(PrefixList::new(listings.map(listing).into()).unwrap())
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
    /// Every sender has been heard.
    pub fn new() -> Self {
        let prefixes = prefixes();
        let topology = Arc::new(ClusterFile { prefixes, ..parse_toml(CLUSTER).unwrap() }.topology().unwrap());
        let now = Now { wall: UnixMs(1_800_000_009_000), mono: Mono(Duration::from_secs(1000)) };
        let mut bench = Self {
            now,
            server: Subscriber::new(Senders::of(topology.clone()).into(), true),
            topology,
            senders: [collector(1), collector(2), collector(3), LONE]
                .map(|it| (it, Station::start(now.mono, it)))
                .into(),
            streams: Vec::new(),
            open: Vec::new(),
            saved: BTreeMap::new(),
            steps: BTreeMap::new(),
            loss: 0.0,
            cache_timeout: None,
            delivered_at: now.mono,
            verdicts: 0,
            rng: SmallRng::seed_from_u64(1),
        };
        bench.run(2.0);
        bench
    }

    /// Routers 3 to 6 become the cell c1 of another region, and collector 2 is gone.
    pub fn split_into_regions(&mut self) {
        let cells = r#"vantages = "1-2" }, { name = "c1", region = "r1", vantages = "3-6" }]"#;
        let text = CLUSTER.replace(r#"vantages = "1-6" }]"#, cells);
        let text = Vec::from_iter(text.lines().filter(|line| !line.contains("id = 2"))).join("\n");
        self.topology =
            ClusterFile { prefixes: prefixes(), ..parse_toml(&text).unwrap() }.topology().unwrap().into();
        self.senders.remove(&collector(2));
        self.restart_server();
    }

    pub fn restart_server(&mut self) {
        self.server = Subscriber::new(Senders::of(self.topology.clone()).into(), true);
    }

    /// The server hears that collector 1 has left its routers to its twin, for two new ones.
    pub fn reassign_first_collector(&mut self) {
        let new_routers =
            r#"router = [{ vantage = 7, exporter = "127.0.1.7" }, { vantage = 8, exporter = "127.0.1.8" },"#;
        let text = CLUSTER.replace("1-2", "7-8").replace("1-6", "1-8").replace("router = [", new_routers);
        self.topology =
            ClusterFile { prefixes: prefixes(), ..parse_toml(&text).unwrap() }.topology().unwrap().into();
        self.server.reconfigure(Senders::of(self.topology.clone()).into(), true);
    }

    /// Collectors 1 and 2 become twins for routers 1 and 2 alone. Later each keeps one of those.
    pub fn set_twins(&mut self, are_divided: bool) {
        let [first, second] = if are_divided { ["1", "2"] } else { ["1-2"; 2] };
        let text = CLUSTER.replace("1-2", first).replace("1-5", second);
        self.topology =
            ClusterFile { prefixes: prefixes(), ..parse_toml(&text).unwrap() }.topology().unwrap().into();
        self.server.reconfigure(Senders::of(self.topology.clone()).into(), true);
        for (id, other) in [(1, 2), (2, 1)] {
            let own = &mut self.senders.get_mut(&collector(id)).unwrap().decoders;
            own.routers.truncate(2);
            own.lost = are_divided.then_some(VantageId(other));
        }
    }

    /// The list becomes the /24s from 11.0.0.0 on, of the customers `c0`, `c1` and so on.
    pub fn list_customers(&mut self, count: u32) {
        let listing = |k: u32| Listing {
            net: format!("11.{}.{}.0/24", k >> 8, k & 255).parse().unwrap(),
            customer: Some(format!("c{k}").into()),
            ..Listing::default()
        };
        self.set_list((0..count).map(listing).collect());
    }

    /// The list becomes these prefixes, each with its customer.
    pub fn list(&mut self, rows: &[(&str, &str)]) {
        let listing = |&(net, customer): &(&str, &str)| Listing {
            net: net.parse().unwrap(),
            customer: Some(customer.into()),
            ..Listing::default()
        };
        self.set_list(rows.iter().map(listing).collect());
    }

    pub fn set_list(&mut self, listings: Vec<Listing>) {
        let prefixes = Arc::new(PrefixList::new(listings).unwrap());
        self.senders.values_mut().for_each(|it| it.publisher.reconfigure(setup(prefixes.clone())));
        self.topology = ClusterFile { prefixes, ..parse_toml(CLUSTER).unwrap() }.topology().unwrap().into();
        self.server.reconfigure(Senders::of(self.topology.clone()).into(), true);
    }

    pub fn play(&mut self, routers: &[u32], per_s: u32, sample: Sample) {
        self.streams.push(Stream { routers: routers.into(), per_s, sample: Box::new(move |_| sample) });
    }

    /// The record of a SYN flood that begins now.
    pub fn attack(&mut self, victim: &str, entrances: &[u32]) -> Attack {
        self.verdicts += 1;
        let attack = serde_json::json!({
            "id": format!("r0-{}-1", self.verdicts), "region": "r0", "victim": prefix_or_address(victim).unwrap(),
            "vectors": ["syn"], "source_ports": [], "basis": "cell", "slow": false, "began_ms": self.now.wall,
            "pps": 0, "bps": 0, "peak_pps": 0, "peak_bps": 1, "routers": entrances.len(), "entrances": entrances,
            "entrance_rates": [],
        });
        serde_json::from_value(attack).unwrap()
    }

    pub fn begin(&mut self, victim: &str, entrances: &[u32]) -> Attack {
        let attack = self.attack(victim, entrances);
        self.open.push(attack.clone());
        attack
    }

    /// All floods stop, and their attacks end.
    pub fn end_all(&mut self) {
        self.streams.clear();
        for attack in std::mem::take(&mut self.open) {
            assert!(self.server.on_ended(self.now, &attack.id, self.now.wall));
        }
    }

    pub fn run(&mut self, seconds: f64) {
        for _ in 0..Duration::from_secs_f64(seconds).div_duration_f64(TICK).round() as u32 {
            self.now = Now { wall: self.now.wall + TICK, mono: self.now.mono + TICK };
            if self.now.mono.since(self.delivered_at) >= self.cache_timeout.unwrap_or(TICK) {
                self.deliver();
            }
            if self.now.wall.0.is_multiple_of(500) {
                self.server.on_changed_attacks(self.now, &self.open, |_| false);
            }
            self.exchange();
            self.steps.extend(std::iter::from_fn(|| self.server.take_unsaved_step()));
            while let Some((attack, profile)) = self.server.take_unsaved() {
                let saved = self.saved.entry(attack).or_default();
                saved.merge(profile);
                saved.thin();
            }
        }
    }

    fn deliver(&mut self) {
        let from = std::mem::replace(&mut self.delivered_at, self.now.mono);
        let (span, is_slow) = (self.now.mono.since(from), self.cache_timeout.is_some());
        for Station { decoders, is_deaf, .. } in self.senders.values_mut() {
            let share = f32::from(!*is_deaf);
            decoders.heard.add(&Coverage {
                from,
                complete_until: self.now.mono,
                share,
                ..Coverage::default()
            });
        }
        for Stream { routers, per_s, sample } in &self.streams {
            for &router in routers {
                let count = (f64::from(*per_s) * span.as_secs_f64() + self.rng.random::<f64>()) as usize;
                // Router 4 exports flows with no forwarding status, and so does router 2 in IPv6.
                let exported = |own: Sample| Sample {
                    has_status: router != 4 && (router != 2 || own.destination >> 64 == 0),
                    ..own
                };
                let samples = &Vec::from_iter((0..count).map(|_| exported(sample(&mut self.rng))));
                for Decoders { routers, lost, recorder, .. } in
                    self.senders.values().filter(|it| !it.is_deaf).map(|it| &it.decoders)
                {
                    let place = routers.iter().position(|&it| it.0 == router && Some(it) != *lost);
                    if let Some((place, recorder)) = place.zip(recorder.borrow_mut().as_mut()) {
                        recorder.record(place, &Delivery { from, to: self.now.mono, samples, is_slow });
                    }
                }
            }
        }
    }

    fn exchange(&mut self) {
        let (now, mut requests) = (self.now, Vec::new());
        self.server.poll(now, |to, page| requests.push((to, page)));
        for (&sender, own) in self.senders.iter_mut().filter(|(_, own)| now.mono >= own.due) {
            let mut pages = Vec::new();
            own.publisher.gather(now, &own.decoders);
            let pause = own.publisher.answer(now, &own.decoders, |(), page| pages.push(page));
            own.due = now.mono + pause.unwrap_or(own.publisher.until_next_batch(now.mono));
            own.pages_sent += pages.len();
            for mut page in pages.into_iter().filter(|_| !self.rng.random_bool(self.loss)) {
                (own.lie)(&mut page);
                self.server.on_items(now, sender, page, |to, page| requests.push((to, page)));
            }
        }
        for (to, page) in requests.into_iter().filter(|_| !self.rng.random_bool(self.loss)) {
            let Some(own) = self.senders.get_mut(&to) else { continue };
            own.requests.extend(page.iter().cloned());
            let page: Vec<Request> = postcard::from_bytes(&postcard::to_stdvec(&page).unwrap()).unwrap();
            page.into_iter().for_each(|request| own.publisher.on_request(now.mono, &(), request));
            own.due = now.mono;
        }
    }

    /// As a reader gets it.
    pub fn reading(&mut self, attack: &Attack) -> Reading {
        self.ask(attack, &[Subject::Whole, Subject::Latest])
    }

    pub fn ask(&mut self, attack: &Attack, subjects: &[Subject]) -> Reading {
        let key = AttackKey::of(attack);
        self.server.on_reader(self.now, attack, subjects);
        for _ in 0..20 {
            if self.server.progress(&key, subjects) != Progress::Answered {
                self.run(TICK.as_secs_f64());
            }
        }
        let mut reading = self.server.reading(self.now, &key, subjects);
        reading.whole.merge(self.saved.get(&key).cloned().unwrap_or_default());
        reading.whole.thin();
        reading
    }

    pub fn read(&mut self, attack: &Attack) -> AttackProfile {
        let Reading { whole, latest, .. } = self.reading(attack);
        summary((&whole, &latest), attack, &self.topology, None)
    }

    pub fn saved_flood(&self, attack: &Attack) -> Vec<Header> {
        flood_of(&self.saved.get(&AttackKey::of(attack)).cloned().unwrap_or_default(), attack, &self.topology)
    }
}

/// The share that a list gives the row with that key.
pub fn share_of(rows: &impl serde::Serialize, field: &str, key: impl Into<serde_json::Value>) -> f64 {
    let (rows, key) = (serde_json::json!(rows), key.into());
    rows.as_array()
        .unwrap()
        .iter()
        .filter(|row| row[field] == key)
        .map(|row| row["share"].as_f64().unwrap())
        .sum()
}
