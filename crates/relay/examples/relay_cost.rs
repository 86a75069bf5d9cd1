//! What a relayed sample costs at each end, in time and in bytes. Sealing and opening each datagram count too.
//!
//! `cargo run --release -p floodwatch-relay --example relay_cost`

use std::time::{Duration, Instant};

use floodwatch_model::keys::{CollectorId, FleetSecret, Sender as Key};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Coverage, Delivery, Sample};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::wire::{self, CellTag, Envelope, Header, Kind};
use floodwatch_relay::{Outgoing, Receiver, Ring, Sender, SenderSettings, Source};
use floodwatch_runs::MachineBoot;
use floodwatch_stream::time::{Ms, mono};
use floodwatch_stream::{Event, Intake, Stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SECONDS: Ms = 20;

struct Case {
    name: &'static str,
    routers: usize,
    /// For each router.
    datagrams_per_s: f64,
    /// In each datagram, of those that the intake keeps.
    samples: usize,
    ipv6_share: f64,
    /// The share that goes to one host.
    flood_share: f64,
    pages_per_s: f64,
}

const CALM: Case = Case {
    name: "a calm collector",
    routers: 625,
    datagrams_per_s: 30.0,
    samples: 2,
    ipv6_share: 0.2,
    flood_share: 0.0,
    pages_per_s: 2730.0,
};

fn main() {
    println!(
        "| traffic | samples a second | relayed | bytes each | ns to send | ns to spool | ns to receive |"
    );
    println!("|---|---|---|---|---|---|---|");
    measure(CALM);
    measure(Case { name: "one sample in each datagram", samples: 1, ..CALM });
    measure(Case { name: "full datagrams, IPv4", samples: 7, ipv6_share: 0.0, ..CALM });
    measure(Case {
        name: "a flood beyond the budget",
        samples: 7,
        datagrams_per_s: 200.0,
        flood_share: 0.93,
        ..CALM
    });
    measure(Case { name: "a calm lone vantage", routers: 1, pages_per_s: 10.7, ..CALM });
}

fn measure(case: Case) {
    let (routers, pages_per_s) = (Vec::from_iter((1..=case.routers as u32).map(VantageId)), case.pages_per_s);
    let key = FleetSecret([7; 32]).sender_key(Key::Collector(CollectorId(1)), 0);
    let mut receiver = Receiver::new(&routers, 1, &[Source { routers: routers.clone(), pages_per_s }], 1);
    let mut sender =
        Sender::new(mono(1000), SenderSettings { routers, owners: 1, pages_per_s, boot: 1, seed: 2 });
    let (mut intake, mut rng) = (Intake::new(Default::default(), 3), SmallRng::seed_from_u64(4));
    let (mut stream, mut ring) =
        (Stream::default(), Ring::new(Now { wall: UnixMs(0), mono: mono(0) }, MachineBoot(1), 256 << 20));
    let ([mut sending, mut spooling, mut receiving], [mut offered, mut received, mut bytes]) =
        ([Duration::ZERO; 3], [0; 3]);
    let (mut pages, mut room) = (Vec::<([u8; wire::MAX_LEN], usize)>::new(), [0; _]);
    for now in (1005..=1000 + 1000 * SECONDS).step_by(5) {
        read(&case, now, &mut rng, &mut intake, &mut stream);
        offered += stream.samples();
        let (began, now, spooled_before) = (Instant::now(), mono(now), spooling);
        sender.take(now, &mut stream, |at, page| {
            let began = Instant::now();
            ring.push(Default::default(), at, page);
            spooling += began.elapsed();
        });
        sender.poll(now, |Outgoing { body, .. }| {
            let (kind, cell, stamp) = (Kind::Relayed, CellTag::default(), UnixMs(0));
            let header = Header { kind, cell, stamp, sequence: 0, is_urgent: false, asks_for_note: false };
            let mut buffer = [0; wire::MAX_LEN];
            buffer[wire::HEADER_LEN..][..body.len()].copy_from_slice(body);
            let len = header.seal_in_place(&key, &mut buffer, body.len()).len();
            pages.push((buffer, len));
        });
        let sent = Instant::now();
        for (buffer, len) in &pages {
            let body = Envelope::parse(&buffer[..*len])
                .and_then(|it| it.open(&key, &mut room))
                .expect("it was sealed");
            receiver
                .on_page(now, 0, now, body, |ack| sender.on_ack(0, ack, |_| {}).expect("a sound ack"))
                .expect("a sound page");
        }
        let output = receiver.poll(now).expect("it hears");
        received += output.samples();
        output.clear();
        (sending, receiving) =
            (sending + (sent - began) - (spooling - spooled_before), receiving + sent.elapsed());
        bytes += pages.drain(..).map(|(_, len)| len).sum::<usize>();
    }
    let each = |time: Duration, count: usize| time.as_nanos() as usize / count;
    println!(
        "| {} | {} | {:.0}% | {:.1} | {} | {} | {} |",
        case.name,
        offered / SECONDS as usize,
        100.0 * received as f64 / offered as f64,
        bytes as f64 / received as f64,
        each(sending, offered),
        each(spooling, received),
        each(receiving, received),
    );
}

/// Five milliseconds of the routers' datagrams and watermarks.
fn read(case: &Case, now: Ms, rng: &mut SmallRng, intake: &mut Intake, stream: &mut Stream) {
    for router in 0..case.routers {
        if rng.random_bool(case.datagrams_per_s / 200.0) {
            let sample = |_| {
                let destination = match (rng.random_bool(case.flood_share), rng.random_bool(case.ipv6_share))
                {
                    (true, _) => Sample::ipv4(1),
                    (_, true) => rng.random::<u128>() | 1 << 125,
                    _ => Sample::ipv4(rng.random()),
                };
                Sample { destination, weight: 2048, length: 64, protocol: Sample::ICMP, ..Sample::default() }
            };
            let samples = &Vec::from_iter((0..case.samples).map(sample));
            let delivery = Delivery { from: mono(now - 33), to: mono(now), samples, is_slow: false };
            stream.push_delivery(intake, router, mono(now), &delivery);
        }
        if now % 50 == 0 {
            // Lags differ, so that neighbours are seldom level.
            let until = now - 100 - (router * 7919 % 250) as Ms;
            let coverage = Coverage {
                from: mono(until - 50),
                complete_until: mono(until),
                share: 1.0,
                ..Coverage::default()
            };
            stream.push(router, mono(now), Event::Coverage(coverage));
        }
    }
}
