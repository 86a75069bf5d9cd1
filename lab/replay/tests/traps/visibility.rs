//! A flood gets no less visible from more flood, nor from ordinary traffic of another shape or to other addresses.
//!
//! `CARPET_SEEDS=2000` searches for longer.

use floodwatch_model::claim::Class;
use floodwatch_model::sample::Sample;
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::carpets::{covered, draw_inside, seeds, times};
use crate::network::{ALWAYS, Network, Setup, Stream, WARM, layouts, net, stream};
use crate::packets::{DOWNLOADS, FLOODS, Packet, SERVICES, SYN, VPN, WEB};

/// Each with the most bits that a carpet in it adds.
const BLOCKS: [(&str, u8); 6] = [
    ("10.1.2.0/24", 4),
    ("10.1.16.0/20", 4),
    ("10.1.0.0/16", 4),
    ("2001:db8:7:1::/64", 0),
    ("2001:db8:7::/48", 10),
    ("2001:db8::/32", 12),
];
const UNTIL: u32 = 40;

fn draw_host(rng: &mut SmallRng, mut prefix: IpNet) -> IpNet {
    while prefix.prefix_len() < prefix.max_prefix_len() {
        prefix = draw_inside(rng, prefix, 1);
    }
    prefix
}

/// A host or a carpet.
fn draw_target(rng: &mut SmallRng, (block, deepest): (&str, u8)) -> IpNet {
    let bits = rng.random_range(0..=deepest);
    if rng.random() { draw_host(rng, net(block)) } else { draw_inside(rng, net(block), bits) }
}

fn draw_routers(rng: &mut SmallRng) -> std::ops::Range<usize> {
    [0..8, 0..4, 3..8, 5..8].choose(rng).unwrap().clone()
}

fn share_a_class(rng: &mut SmallRng, packets: [Packet; 2]) -> bool {
    let [one, other] = packets.map(|packet| [(); 64].map(|()| Class::of(&packet(rng))));
    one.iter().any(|class| other.contains(class))
}

/// What goes on beside the `flood`, and what to call that.
fn draw_company(rng: &mut SmallRng, block: (&str, u8), flood: &Stream) -> (Stream, String) {
    let (kind, shape, service) =
        (rng.random_range(0..4), rng.random_range(0..FLOODS.len()), rng.random_range(0..SERVICES.len()));
    let from = *[WARM - 3.0, WARM, WARM + 4.0].choose(rng).unwrap();
    let times = *[0.3, 1.0, 10.0].choose(rng).unwrap();
    let base = Stream {
        pps: flood.pps * times,
        routers: draw_routers(rng),
        when: from..ALWAYS.end,
        ..flood.clone()
    };
    let other = draw_target(rng, block);
    let (company, what) = match kind {
        0 => (base, "more of it".to_owned()),
        1 => (
            Stream { packet: FLOODS[shape].0, to: *[flood.to, other].choose(rng).unwrap(), ..base },
            format!("flood {shape}"),
        ),
        2 if !share_a_class(rng, [flood.packet, SERVICES[service]]) => {
            (Stream { packet: SERVICES[service], when: ALWAYS, ..base }, format!("its own service {service}"))
        }
        _ => {
            let to =
                if flood.to.contains(&other) || other.contains(&flood.to) { net("10.9.0.1") } else { other };
            // A block has one normal for each class, which is a known bug.
            let is_standing = rng.random() && !share_a_class(rng, [flood.packet, SERVICES[service]]);
            let when = if is_standing { ALWAYS } else { base.when.clone() };
            (Stream { packet: SERVICES[service], to, when, ..base }, format!("service {service}"))
        }
    };
    let Stream { to, routers, when, .. } = &company;
    let story = format!("{what} x{times} on {to} by {routers:?} from {} s", when.start);
    (company, story)
}

/// None unless the company hides a flood that is named without it.
fn play(seed: u64) -> Option<String> {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (block, shape) = (*BLOCKS.choose(rng).unwrap(), rng.random_range(0..FLOODS.len()));
    let (to, routers) = (draw_target(rng, block), draw_routers(rng));
    let flood = Stream { to, ..stream(FLOODS[shape].0, block.0, 1e6, routers.clone(), WARM..ALWAYS.end) };
    let (company, story) = draw_company(rng, block, &flood);
    let setup = Setup { seed, ..layouts().choose(rng).unwrap().clone() };
    let gap = |streams: &[Stream], from_s| {
        let mut network = Network::new(setup.clone(), streams.to_vec());
        network.run(UNTIL.into());
        let all: Vec<_> =
            network.attacks.iter().map(|it| (it.flood.victim, it.began, it.ended)).take(6).collect();
        times(from_s, UNTIL).find(|&time| covered(&network, to, time) < 1.0).map(|time| (time, all))
    };
    let (time, all) = gap(&[flood.clone(), company], 34).filter(|_| gap(&[flood], 32).is_none())?;
    let senders = setup.senders;
    Some(format!(
        "seed {seed}, {senders} senders: flood {shape} on {to} by {routers:?}, {story}: at {time} s {all:?}"
    ))
}

#[test]
fn no_company_hides_a_flood() {
    // These once failed.
    let seeds = [1240, 1838, 2061, 2141].into_iter().chain(seeds());
    let finds: Vec<_> = seeds.filter_map(play).collect();
    assert!(finds.is_empty(), "{}", finds.join("\n"));
}

#[test]
#[should_panic(expected = "each carpet is hidden or late")]
fn known_bug_a_crowd_elsewhere_in_its_block_hides_a_new_carpet() {
    let finds: Vec<_> = [805, 852, 1593].into_iter().filter_map(play).collect();
    assert!(finds.len() < 3, "each carpet is hidden or late: {finds:#?}");
    assert!(finds.is_empty(), "{finds:#?}");
}

#[test]
#[should_panic(expected = "the carpet is hidden")]
fn known_bug_usual_traffic_of_its_class_elsewhere_in_its_block_hides_a_carpet() {
    let carpet = "10.1.2.192/26";
    let streams =
        [stream(WEB, "10.1.2.0/26", 5e6, 0..8, ALWAYS), stream(SYN, carpet, 4e5, 0..8, WARM..ALWAYS.end)];
    let mut network = Network::new(Setup { weight: 4096, ..Setup::default() }, streams);
    assert!(covered(network.run(40.0), net(carpet), 40.0) == 1.0, "the carpet is hidden");
}

#[test]
fn a_crowd_on_a_block_whose_halves_hold_different_services_is_no_carpet() {
    let media: Packet = |rng| Sample { source_port: 3478, length: rng.random_range(200..1200), ..VPN(rng) };
    let varied: Packet = |rng| Sample { length: rng.random_range(100..1100), ..VPN(rng) };
    let full: Packet = |rng| Sample { length: 1400, ..VPN(rng) };
    let mut finds = Vec::new();
    for (name, lower, pps, upper) in [("media", DOWNLOADS, 4e5, media), ("vpn", varied, 1.6e5, full)] {
        for setup in layouts() {
            let (senders, when) = (setup.senders, WARM..ALWAYS.end);
            let streams = [
                stream(lower, "10.1.2.0/25", pps, 0..8, when.clone()),
                stream(upper, "10.1.2.128/25", 4e4, 0..8, when),
            ];
            let mut network = Network::new(Setup { weight: 64, ..setup }, streams);
            network.run(UNTIL.into());
            finds.extend(network.attacks.iter().map(|it| (name, senders, it.flood.victim)));
        }
    }
    assert!(finds.is_empty(), "{finds:?}");
}
