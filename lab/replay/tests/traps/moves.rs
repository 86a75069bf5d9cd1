//! Liars that change their move each second, against a host's flood, a carpet or a service.
//!
//! `LIAR_SEEDS=2000` searches for longer.

use std::net::IpAddr;

use floodwatch_model::claim::{Claim, MAX_PAGE, RosterTag, Writer};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Now, UnixMs};
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::liars::{draw_claim, seeds};
use crate::network::{Network, Setup, Stream, WARM, net, stream};
use crate::packets::{FLOODS, GRE_HUB, NTP, SERVICES, SYN};

const ROUTERS: usize = 16;
/// Every fourth router lies.
const APART: usize = 4;
const VICTIMS: [&str; 4] = ["10.1.2.3/32", "10.1.2.3/32", "10.1.2.64/26", "10.1.16.0/21"];

fn liars() -> impl Iterator<Item = usize> {
    (0..ROUTERS).step_by(APART)
}

/// A flood or a service on the honest routers. Returns whether it is a flood.
fn draw_truth(rng: &mut SmallRng, victim: &str) -> (Vec<Stream>, bool) {
    let is_flood = rng.random_ratio(2, 3);
    let (packet, pps) = match is_flood {
        true => (*[SYN, NTP].choose(rng).unwrap(), 1e6),
        false => (*SERVICES.choose(rng).unwrap(), 3e4),
    };
    (liars().map(|liar| stream(packet, victim, pps, liar + 1..liar + APART, WARM..35.0)).collect(), is_flood)
}

/// What the liars sample in one second, each at a rate of its own.
fn draw_move(rng: &mut SmallRng, victim: &str, from: f64) -> Vec<Stream> {
    let (flood, service) = (FLOODS.choose(rng).unwrap().0, *SERVICES.choose(rng).unwrap());
    let (packet, to, samples) = match rng.random_range(0..5) {
        0 => (flood, "10.128.0.0/9", 1e4),
        1 => (service, victim, 2e3),
        2 => (flood, victim, 1e3),
        3 => (flood, *["10.1.2.0/24", "10.1.0.0/16", "10.1.2.192/27", "10.1.2.65"].choose(rng).unwrap(), 2e3),
        _ => (service, "10.1.0.0/16", 2e3),
    };
    let own = |liar: usize| {
        let weight = 1 << rng.random_range(0..30);
        let pps = samples * f64::from(weight);
        Stream { weight: Some(weight), ..stream(packet, to, pps, liar..liar + 1, from..from + 1.0) }
    };
    liars().map(own).collect()
}

/// A page of claims on the victim's keys or on decoys, which also lies about who is unheard.
fn forge_page(rng: &mut SmallRng, network: &mut Network, liar: u32, victim: IpNet) {
    let (mono, mut page) = (network.now(), [0; MAX_PAGE]);
    let unheard = [(VantageId(rng.random_range(0..8)), VantageId(rng.random_range(0..99)))];
    let mut writer =
        Writer::new(&mut page, RosterTag::of([VantageId(liar)]), &unheard[..rng.random_range(0..2)]).unwrap();
    for _ in 0..4 {
        let block = IpNet::new(victim.addr(), *[32, 24, 20, 16].choose(rng).unwrap()).unwrap().trunc();
        let key = if rng.random() { block } else { IpAddr::V4(rng.random::<u32>().into()).into() };
        let mut parts: Vec<_> =
            (0..rng.random_range(1..4)).flat_map(|_| draw_claim(rng, liar).parts).collect();
        for finding in parts.iter_mut().filter_map(|part| part.finding.as_mut()) {
            let length = rng.random_range(key.prefix_len()..=32);
            finding.victim =
                *[victim, IpNet::new(key.broadcast(), length).unwrap().trunc()].choose(rng).unwrap();
        }
        writer.push(&Claim { key, parts, ..draw_claim(rng, liar) });
    }
    let (length, now) = (writer.written(), Now { wall: UnixMs(0) + mono.0, mono });
    network.region.judge.on_page(now, liar.into(), &[VantageId(liar)], now.wall, &page[..length]).unwrap();
}

#[test]
fn decoys_forged_services_silence_rates_and_pages_change_nothing() {
    for seed in 0..seeds().end / 4 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (victim, senders) = (*VICTIMS.choose(rng).unwrap(), *[1, 2, ROUTERS].choose(rng).unwrap());
        let (mut streams, is_flood) = draw_truth(rng, victim);
        (27..42).for_each(|second| streams.extend(draw_move(rng, victim, second.into())));
        let setup = Setup { routers: ROUTERS, liars: 4, senders, seed, ..Setup::default() };
        let mut network = Network::new(setup, streams);
        network.silent_step = APART;
        for step in 0..750 {
            network.run(27.0 + f64::from(step) * 0.02);
            if step % 100 == 0 {
                network.silent = 0..ROUTERS * usize::from(rng.random_ratio(1, 4));
            }
            for liar in liars().filter(|_| senders == ROUTERS) {
                forge_page(rng, &mut network, liar as u32, net(victim));
            }
        }
        if is_flood {
            let flood = network.assert_one(victim, WARM..30.6, 37.0..41.0);
            assert!(flood.vectors.len() == 1 && flood.rate.pps < 16_000_000, "{seed}: {flood:?}");
        } else {
            network.assert_calm();
        }
    }
}

/// The room is full from the start, so the flood and a standing service have only their own routers' shares.
#[test]
fn nor_do_they_beside_twice_as_many_decoys_as_there_is_room_for() {
    for seed in 0..seeds().end / 12 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (victim, senders) = (*VICTIMS.choose(rng).unwrap(), *[1, 2].choose(rng).unwrap());
        let packet = FLOODS.choose(rng).unwrap().0;
        let mut streams: Vec<_> = (27..42).flat_map(|second| draw_move(rng, victim, second.into())).collect();
        for liar in liars() {
            let decoys = stream(NTP, "10.128.0.0/9", 3e3 * 131_072.0, liar..liar + 1, 0.0..42.0);
            streams.push(Stream { weight: Some(131_072), stride: 256, ..decoys });
            streams.push(stream(GRE_HUB, "10.7.0.1", 1e5, liar + 1..liar + APART, 5.0..42.0));
            streams.push(stream(packet, victim, 4e6, liar + 1..liar + APART, WARM..35.0));
        }
        let mut network =
            Network::new(Setup { routers: ROUTERS, liars: 4, senders, seed, ..Setup::default() }, streams);
        network.run(42.0).assert_one(victim, WARM..31.0, 37.0..41.0);
    }
}
