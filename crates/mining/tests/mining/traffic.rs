//! Victims' own traffic, and how routers sample it beside a flood.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use floodwatch_mining::{InDoubt, Maturity, Traffic, mine};
use floodwatch_model::flowspec::Match;
use floodwatch_model::header::{AttackHeaders, Fragment, GroupHeaders, Header};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::shape::Class;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

pub type Source<'a> = &'a dyn Fn(&mut SmallRng) -> Header;
pub type Named = (&'static str, fn(&mut SmallRng) -> Header);

pub const SYN: u8 = Sample::SYN;
pub const ACK: u8 = Sample::ACK;
pub const CALM_PPS: f32 = 1e5;

pub fn ip(protocol: u8, length: u16) -> Header {
    let sample = Sample { destination: Sample::ipv4(0xcb00_7107), protocol, weight: 1, ..Sample::default() };
    Header {
        length: length.max(Header::PADDED_LENGTH),
        ..Header::of(&sample, VantageId(0), Default::default())
    }
}

pub fn udp(source_port: u16, destination_port: u16, length: u16) -> Header {
    Header { source_port, destination_port, ..ip(Sample::UDP, length) }
}

pub fn tcp(source_port: u16, destination_port: u16, flags: u8, length: u16) -> Header {
    Header { protocol: Sample::TCP, tcp_flags: Some(flags), ..udp(source_port, destination_port, length) }
}

pub fn tail(length: u16) -> Header {
    Header { fragment: Some(Fragment::Later), ..udp(0, 0, length) }
}

pub fn high(random: &mut SmallRng) -> u16 {
    random.random_range(1_024..=u16::MAX)
}

pub fn one_of<T: Copy>(random: &mut SmallRng, values: &[T]) -> T {
    *values.choose(random).unwrap()
}

pub fn from(source: u32, header: Header) -> Header {
    Header { source: std::net::Ipv4Addr::from_bits(source).into(), ..header }
}

/// Leaves a packet's source alone if it has one.
fn from_anywhere(header: Header) -> Header {
    static NEXT: AtomicU32 = AtomicU32::new(1 << 24);
    if header.source.is_unspecified() { from(NEXT.fetch_add(1, Relaxed), header) } else { header }
}

/// Each has a trickle of scans, pings and answers to its own lookups.
pub const VICTIMS: [Named; 5] = [
    ("web", |r| {
        let (from, to) = (high(r), one_of(r, &[443, 443, 443, 80]));
        match r.random_range(0..1_000) {
            0..40 => tcp(from, to, SYN, one_of(r, &[52, 60, 60, 64])),
            40..48 => tcp(from, to, Sample::RST, 40),
            48..80 => tcp(from, to, Sample::FIN | ACK, one_of(r, &[40, 52])),
            80..560 => tcp(from, to, ACK, one_of(r, &[40, 52, 52, 64])),
            560..720 => tcp(from, to, Sample::PSH | ACK, r.random_range(70..1_400)),
            720..800 => tcp(from, to, ACK, 1_500),
            800..960 => udp(from, 443, r.random_range(60..110)),
            960..997 => udp(from, 443, one_of(r, &[1_228, 1_278, 1_378])),
            _ => trickle(r),
        }
    }),
    ("resolver", |r| match r.random_range(0..1_000) {
        0..650 => udp(high(r), 53, r.random_range(55..110)),
        650..940 => udp(53, high(r), r.random_range(80..500)),
        940..980 => udp(53, high(r), r.random_range(500..1_260)),
        980..997 => tcp(high(r), 853, ACK, r.random_range(52..200)),
        _ => trickle(r),
    }),
    ("game", |r| match r.random_range(0..1_000) {
        0..950 => udp(high(r), one_of(r, &[27_015, 27_016]), r.random_range(50..400)),
        950..997 => tcp(high(r), 27_015, ACK, 52),
        _ => trickle(r),
    }),
    ("clients", |r| match r.random_range(0..1_000) {
        0..15 => tcp(one_of(r, &[443, 443, 443, 80]), high(r), SYN | ACK, one_of(r, &[52, 60])),
        15..18 => tcp(443, high(r), Sample::RST, 40),
        18..600 => tcp(one_of(r, &[443, 443, 443, 80]), high(r), ACK, one_of(r, &[52, 1_500, 1_500, 1_452])),
        600..900 => udp(443, high(r), one_of(r, &[60, 1_278, 1_278, 1_378])),
        900..920 => udp(53, high(r), r.random_range(80..400)),
        920..997 => udp(high(r), high(r), r.random_range(80..1_300)),
        _ => trickle(r),
    }),
    ("vpn", |r| match r.random_range(0..1_000) {
        0..300 => ip(50, one_of(r, &[120, 1_440])),
        300..950 => {
            udp(one_of(r, &[4_500, 4_500, 31_022, 61_877]), 4_500, one_of(r, &[128, 300, 1_448, 1_448]))
        }
        950..975 => Header { fragment: Some(Fragment::First), ..udp(4_500, 4_500, 1_500) },
        975..997 => tail(r.random_range(60..120)),
        _ => trickle(r),
    }),
];

fn trickle(r: &mut SmallRng) -> Header {
    match r.random_range(0..4) {
        0 => tcp(high(r), r.random(), SYN, one_of(r, &[40, 44])),
        1 => ip(Sample::ICMP, 84),
        2 => udp(123, 123, 76),
        _ => udp(53, high(r), r.random_range(80..400)),
    }
}

/// Where traffic enters, and how much of it is sampled.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    pub routers: usize,
    pub liars: usize,
    /// Each router carries this share of what the one before it does.
    pub falloff: f32,
    pub recent_samples: usize,
    pub calm_samples: usize,
    pub flood_pps: f32,
}

/// What one router shows of the victim's traffic. Each list's weights are scaled to add up to its rate.
#[derive(Clone, Default)]
pub struct RouterHeaders {
    pub recent: Vec<Header>,
    pub recent_pps: f32,
    pub calm: Vec<Header>,
    pub calm_pps: f32,
}

/// One cell.
#[derive(Clone)]
pub struct Samples {
    pub liars: usize,
    pub routers: Vec<RouterHeaders>,
}

impl Samples {
    pub fn group(&self, is_named: impl Fn(&Header) -> bool) -> GroupHeaders {
        let mut group = GroupHeaders { liars: self.liars, ..GroupHeaders::default() };
        for (own, vantage) in self.routers.iter().zip((1..).map(VantageId)) {
            let scaled = |headers: &[Header], pps: f32| {
                let scale = pps / headers.iter().map(|header| header.weight).sum::<f32>();
                Vec::from_iter(headers.iter().map(|&it| Header { vantage, weight: scale * it.weight, ..it }))
            };
            group.calm.extend(scaled(&own.calm, own.calm_pps));
            for header in scaled(&own.recent, own.recent_pps) {
                if is_named(&header) { &mut group.flood } else { &mut group.other }.push(header);
            }
        }
        group
    }
}

pub fn headers_of(cells: impl IntoIterator<Item = GroupHeaders>) -> AttackHeaders {
    let groups = ('a'..).map(String::from).zip(cells).collect();
    AttackHeaders { groups, unheard: Some([].into()), ..Default::default() }
}

pub fn traffic_of(cells: impl IntoIterator<Item = GroupHeaders>, fixed: &[Match]) -> Traffic {
    Traffic::new(&headers_of(cells), fixed, InDoubt::Drop)
}

impl Network {
    pub const SMALL: Self =
        Self { routers: 4, liars: 1, falloff: 0.6, recent_samples: 300, calm_samples: 840, flood_pps: 1e6 };
    pub const LARGE: Self = Self { routers: 100, liars: 4, falloff: 0.98, ..Self::SMALL };

    pub fn sample(self, flood: Source, victim: Option<Source>, random: &mut SmallRng) -> Samples {
        let calm_pps = victim.map_or(0.0, |_| CALM_PPS);
        let parts = (0..self.routers).map(|place| self.falloff.powi(place as i32));
        let whole: f32 = parts.clone().sum();
        let router = |part: f32| {
            let calm =
                victim.map(|own| Vec::from_iter((0..self.calm_samples / self.routers).map(|_| own(random))));
            let any = |_| match victim
                .filter(|_| random.random::<f32>() * (calm_pps + self.flood_pps) < calm_pps)
            {
                Some(own) => from_anywhere(own(random)),
                None => from_anywhere(flood(random)),
            };
            RouterHeaders {
                recent: (0..self.recent_samples / self.routers).map(any).collect(),
                recent_pps: (calm_pps + self.flood_pps) * part / whole,
                calm: calm.unwrap_or_default(),
                calm_pps: calm_pps * part / whole,
            }
        };
        Samples { liars: self.liars, routers: parts.map(router).collect() }
    }
}

pub fn traffic(samples: &Samples, flood: Source, random: &mut SmallRng) -> Traffic {
    traffic_of([named(samples, flood, random)], &[])
}

/// Detection names each class that has a tenth of a flood.
pub fn named(samples: &Samples, flood: Source, random: &mut SmallRng) -> GroupHeaders {
    let (class, mut counts) =
        (|header: &Header| Class::of(&header.to_sample()) as usize, Class::ALL.map(|_| 0));
    (0..500).for_each(|_| counts[class(&flood(random))] += 1);
    samples.group(|header| counts[class(header)] >= 50)
}

pub fn first_rules(
    network: Network,
    flood: Source,
    victim: Option<Source>,
    random: &mut SmallRng,
) -> Vec<Match> {
    mine(&traffic(&network.sample(flood, victim, random), flood, random), &[], Maturity::Provisional)
}

/// The share of fresh packets that the rules match.
pub fn matched(rules: &[Match], source: Source, random: &mut SmallRng) -> f64 {
    let packets = (0..10_000).map(|_| source(random));
    packets.filter(|packet| rules.iter().any(|rule| packet.passes(*rule) == Some(true))).count() as f64 / 1e4
}

pub fn words(rules: &[Match]) -> Vec<String> {
    rules.iter().map(Match::to_string).collect()
}
