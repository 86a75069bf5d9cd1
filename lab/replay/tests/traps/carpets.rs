//! A carpet gets no less visible from more flood, wherever the two lie.
//!
//! `CARPET_SEEDS=2000` searches for longer.

use floodwatch_model::attack::Vector;
use floodwatch_model::sample::Sample;
use ipnet::{IpNet, Ipv4Subnets};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::network::{ALWAYS, Network, Setup, Stream, WARM, layouts, net, stream};
use crate::packets::{GAME, GRE_HUB, ICMP, NTP, Packet, SYN, WEB};

pub fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("CARPET_SEEDS").map_or(40, |count| count.parse().unwrap())
}

/// How much of `prefix` the attacks that are open at `time` cover.
pub fn covered(network: &Network, prefix: IpNet, time: f64) -> f64 {
    let open = network.attacks.iter().filter(|it| it.began <= time && it.ended.is_none_or(|end| end >= time));
    let victims = IpNet::aggregate(&open.filter_map(|attack| attack.flood.victim).collect());
    let share = |victim: &IpNet| match victim.contains(&prefix) {
        true => 1.0,
        false if prefix.contains(victim) => 0.5f64.powi((victim.prefix_len() - prefix.prefix_len()).into()),
        false => 0.0,
    };
    victims.iter().map(share).sum()
}

/// Every tenth of a second.
pub fn times(from_s: u32, until_s: u32) -> impl Iterator<Item = f64> {
    (10 * from_s..10 * until_s).map(|tenths| f64::from(tenths) / 10.0)
}

pub fn draw_inside(rng: &mut SmallRng, block: IpNet, bits: u8) -> IpNet {
    block.subnets(block.prefix_len() + bits).unwrap().nth(rng.random_range(0..1 << bits)).unwrap()
}

#[test]
fn a_second_flood_in_its_block_neither_ends_a_carpet_nor_goes_unnamed() {
    let blocks = [
        ("10.1.2.0/24", 5),
        ("10.1.16.0/20", 5),
        ("10.1.0.0/16", 5),
        ("2001:db8:7::/48", 10),
        ("2001:db8::/32", 12),
    ];
    for seed in seeds() {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let &(block, deepest) = blocks.choose(rng).unwrap();
        let [first, second] = [(); 2].map(|()| {
            let bits = rng.random_range(1..=deepest);
            draw_inside(rng, net(block), bits)
        });
        let second = if rng.random_ratio(1, 4) { second.addr().into() } else { second };
        let (packet, times_louder) =
            (*[SYN, NTP].choose(rng).unwrap(), *[0.5, 1.0, 40.0].choose(rng).unwrap());
        let streams = [
            Stream { to: first, ..stream(SYN, block, 1e6, 0..8, WARM..42.0) },
            Stream { to: second, ..stream(packet, block, 1e6 * times_louder, 0..8, 32.0..42.0) },
        ];
        let setup = Setup { weight: 2048, seed, ..layouts().choose(rng).unwrap().clone() };
        let mut network = Network::new(setup.clone(), streams);
        network.run(48.0);
        let all: Vec<_> = network.attacks.iter().map(|it| (it.flood.victim, it.began, it.ended)).collect();
        let story = format!(
            "seed {seed}: {first}, then {second} x{times_louder}, {} senders: {all:?}",
            setup.senders
        );
        assert!(times(31, 42).all(|time| covered(&network, first, time) == 1.0), "{story}");
        assert!(times(34, 42).all(|time| covered(&network, second, time) == 1.0), "{story}");
        assert!(network.attacks.iter().all(|attack| attack.ended.is_some()), "{story}");
    }
}

#[test]
fn a_carpet_on_any_run_of_addresses_is_named_throughout() {
    for seed in seeds() {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (first, count) =
            if seed == 0 { (108, 36) } else { (rng.random_range(0..1024), rng.random_range(24..300)) };
        let ends = [first, first + count - 1].map(|at: u32| (0x0a01_1000 + at).into());
        let pieces: Vec<IpNet> = Ipv4Subnets::new(ends[0], ends[1], 0).map(IpNet::from).collect();
        let size = |piece: &IpNet| f64::from(1 << (32 - piece.prefix_len()));
        let flood = |piece: &IpNet| stream(SYN, &piece.to_string(), 11e3 * size(piece), 0..8, WARM..45.0);
        let mut network = Network::new(Setup { seed, ..Setup::default() }, pieces.iter().map(flood));
        network.run(45.0);
        let all: Vec<_> = network.attacks.iter().map(|it| (it.flood.victim, it.began, it.ended)).collect();
        for time in times(32, 45) {
            let named: f64 = pieces.iter().map(|&piece| size(&piece) * covered(&network, piece, time)).sum();
            // Under eight addresses at either end are hosts, and these are under their floor.
            assert!(named >= f64::from(count - 14), "seed {seed}: {ends:?} at {time}: {all:?}");
        }
    }
}

#[test]
fn a_thin_carpet_is_not_first_named_by_one_of_its_halves() {
    for setup in layouts() {
        for seed in 0..100 {
            let streams = [stream([SYN, NTP][seed as usize % 2], "10.1.0.0/24", 3e5, 0..8, 17.0..24.0)];
            let mut network = Network::new(Setup { seed, weight: 8192, ..setup.clone() }, streams);
            assert_eq!(network.run(24.0).victims(), [net("10.1.0.0/24")], "{:?}", network.setup);
        }
    }
}

#[test]
fn two_carpets_far_apart_keep_their_own_names_vectors_sizes_and_ends() {
    let pairs = [
        ["10.1.0.0/18", "10.1.192.0/19"],
        ["10.1.2.16/28", "10.1.2.192/28"],
        ["2001:db8:7:1000::/56", "2001:db8:7:c000::/56"],
    ];
    for setup in layouts() {
        for [first, second] in pairs {
            let streams =
                [stream(SYN, first, 3e5, 0..8, WARM..36.0), stream(ICMP, second, 3e5, 0..8, WARM..44.0)];
            let mut network = Network::new(Setup { weight: 256, ..setup.clone() }, streams);
            network.run(50.0).attacks.sort_by_key(|attack| attack.flood.victim);
            assert_eq!(network.victims(), [first, second].map(net), "{setup:?}");
            for (attack, (vector, until_ms)) in
                network.attacks.iter().zip([(Vector::Syn, 36_000), (Vector::Icmp, 44_000)])
            {
                let flood = &attack.flood;
                let is_right = flood.vectors == [vector] && flood.rate.pps < 450_000;
                assert!(is_right && flood.seen.0.abs_diff(until_ms) < 500, "{setup:?}: {attack:?}");
            }
        }
    }
}

#[test]
fn two_carpets_of_one_kind_are_not_named_by_the_prefix_around_them() {
    let carpets = ["10.1.0.0/18", "10.1.192.0/18"];
    let floods = carpets.map(|carpet| stream(SYN, carpet, 5e5, 0..8, WARM..40.0));
    let mut victims = Network::new(Setup::default(), floods).run(40.0).victims();
    victims.sort();
    assert_eq!(victims, carpets.map(net));
}

#[test]
fn a_carpet_that_narrows_inside_its_block_ends_and_what_is_left_begins() {
    for setup in layouts() {
        for (wide, narrow) in [("10.1.16.0/20", "10.1.16.0/23"), ("10.1.2.0/24", "10.1.2.64/26")] {
            let streams =
                [stream(SYN, wide, 6e5, 0..8, WARM..34.0), stream(SYN, narrow, 6e5, 0..8, 34.0..50.0)];
            let mut network = Network::new(setup.clone(), streams);
            assert_eq!(network.run(55.0).victims(), [wide, narrow].map(net), "{setup:?}");
            let (wide, narrow) = (&network.attacks[0], &network.attacks[1]);
            assert!(
                wide.ended < Some(40.0) && narrow.began < wide.ended.unwrap() + 0.5,
                "{wide:?} {narrow:?}"
            );
        }
    }
}

#[test]
fn a_flood_on_one_host_of_a_carpet_is_among_its_vectors() {
    for setup in layouts() {
        for carpet in ["10.1.2.0/24", "10.1.0.0/16"] {
            let streams =
                [stream(SYN, carpet, 8e5, 0..8, WARM..38.0), stream(NTP, "10.1.2.9", 4e6, 0..8, 33.0..38.0)];
            let mut network = Network::new(setup.clone(), streams);
            let flood = network.run(45.0).assert_one(carpet, WARM..30.5, 40.0..41.0);
            assert_eq!(flood.vectors, [Vector::Syn, Vector::Ntp], "{setup:?}");
        }
    }
}

#[test]
fn so_is_a_very_heavy_one() {
    for setup in layouts() {
        for (packet, vector) in [(SYN, Vector::Syn), (GAME, Vector::Udp)] {
            let streams = [
                stream(NTP, "10.1.2.0/24", 1.6e5, 0..8, WARM..38.0),
                stream(packet, "10.1.2.9", 2e7, 0..8, 33.0..37.0),
            ];
            let mut network = Network::new(setup.clone(), streams);
            let flood = network.run(45.0).assert_one("10.1.2.0/24", WARM..32.0, 39.0..41.0);
            assert_eq!(flood.vectors, [vector, Vector::Ntp], "{setup:?}");
        }
    }
}

#[test]
fn so_is_one_under_the_carpets_limits_unless_it_is_spread_too() {
    for setup in layouts() {
        for (packet, vector, pps) in [(GAME, Vector::Udp, 7.5e5), (SYN, Vector::Syn, 3.8e4)] {
            for (to, is_named) in [("10.1.2.9", true), ("10.1.0.0/16", false)] {
                let streams = [
                    stream(NTP, "10.1.0.0/16", 8e5, 0..8, WARM..45.0),
                    stream(packet, to, pps, 0..8, 33.0..44.0),
                ];
                let mut network = Network::new(setup.clone(), streams);
                let flood = network.run(50.0).assert_one("10.1.0.0/16", WARM..30.5, 47.0..48.0);
                assert_eq!(flood.vectors.contains(&vector), is_named, "{setup:?}: {vector:?} to {to}");
            }
        }
    }
}

#[test]
fn but_not_a_crowd_that_its_host_is_allowed() {
    for setup in layouts() {
        let game = |pps, when| stream(GAME, "10.1.2.9", pps, 0..8, when);
        let streams =
            [game(8e4, ALWAYS), game(5.2e5, 34.0..50.0), stream(SYN, "10.1.2.0/24", 4e5, 0..8, WARM..50.0)];
        let mut network = Network::new(setup, streams);
        assert_eq!(
            network.run(56.0).assert_one("10.1.2.0/24", WARM..31.0, 51.0..54.0).vectors,
            [Vector::Syn]
        );
    }
}

#[test]
fn a_crowd_at_one_host_hides_no_carpet_around_it() {
    let streams =
        [stream(WEB, "10.1.2.9", 3e6, 0..8, WARM..40.0), stream(SYN, "10.1.2.0/24", 4e5, 0..8, 32.0..40.0)];
    Network::new(Setup::default(), streams).run(46.0).assert_one("10.1.2.0/24", 32.0..33.0, 42.0..43.0);
}

#[test]
fn a_carpet_on_a_few_ipv6_sites_stays_named() {
    for carpet in ["2001:db8:10::/44", "2001:db8:10::/46"] {
        for (seed, pps) in (0..4).zip([3e5, 1e6, 4e6, 2e7]) {
            let setup = Setup { weight: 8192, seed, ..Setup::default() };
            let mut network = Network::new(setup, [stream(NTP, carpet, pps, 0..8, WARM..60.0)]);
            network.run(60.0);
            let all = network.story();
            assert!(all.iter().all(|it| it.2.is_none()), "{pps}: {all:?}");
            assert_eq!(covered(&network, net(carpet), 36.0), 1.0, "{pps}: {all:?}");
        }
    }
}

/// Eighteen gateways of one /24, which get small GRE packets all the time, and `flood` for over three minutes.
fn flooded_gateways(flood: Packet) -> Vec<IpNet> {
    let tunnels: Packet = |rng| Sample { length: rng.random_range(80..140), ..GRE_HUB(rng) };
    let each = |packet, pps, when| Stream { stride: 15, ..stream(packet, "10.1.2.0/24", pps, 0..8, when) };
    let mut network =
        Network::new(Setup::default(), [each(tunnels, 7.2e4, ALWAYS), each(flood, 1.6e6, 45.0..245.0)]);
    network.run(300.0).victims()
}

#[test]
fn long_floods_on_some_hosts_do_not_make_a_carpet_of_their_usual_traffic() {
    let victims = flooded_gateways(SYN);
    assert!(victims.len() == 18 && victims.iter().all(|victim| victim.prefix_len() == 32), "{victims:?}");
}

#[test]
fn nor_do_floods_of_the_same_kind() {
    let victims = flooded_gateways(GRE_HUB);
    assert!(victims.len() == 18 && victims.iter().all(|victim| victim.prefix_len() == 32), "{victims:?}");
}

#[test]
#[should_panic(expected = "has no name")]
fn known_bug_a_carpet_on_a_slash_12_that_is_under_the_floor_of_each_slash_16_has_no_name() {
    let mut network = Network::new(Setup::default(), [stream(SYN, "10.0.0.0/12", 6e5, 0..8, WARM..45.0)]);
    assert!(!network.run(45.0).attacks.is_empty(), "the carpet has no name");
}

#[test]
#[should_panic(expected = "ended in mid-flood")]
fn known_bug_behind_lone_vantages_two_carpets_that_fill_most_of_a_block_change_their_names() {
    for seed in 100..140 {
        let streams = [
            stream(SYN, "10.1.192.0/18", 1e6, 0..8, WARM..60.0),
            stream(SYN, "10.1.0.0/17", 4e7, 0..8, 32.0..60.0),
        ];
        let mut network = Network::new(Setup { senders: 8, weight: 2048, seed, ..Setup::default() }, streams);
        assert!(
            network.run(60.0).attacks.iter().all(|it| it.ended.is_none()),
            "an attack ended in mid-flood"
        );
    }
}

#[test]
fn a_host_that_outlasts_its_carpet_is_named_as_the_carpet_ends() {
    for Setup { senders, .. } in layouts() {
        for (seed, pps) in [(1, 4e4), (2, 6e4), (3, 1.2e5), (4, 2e5)] {
            let streams = [
                stream(NTP, "10.1.0.0/22", 1e6, 2..6, WARM..33.0),
                stream(NTP, "10.1.0.9", pps, 2..6, 31.0..39.0),
            ];
            let mut network = Network::new(Setup { seed, senders, ..Setup::default() }, streams);
            assert_eq!(network.run(45.0).victims(), ["10.1.0.0/22", "10.1.0.9"].map(net));
            let gap = network.attacks[1].began - network.attacks[0].ended.unwrap();
            // A judge repeats a flood in each tick. There is no node here to keep it for the carpet's end.
            assert!(gap < 0.05, "{senders} senders, {pps} pps: the host had no attack for {gap} s");
        }
    }
}

/// Floods `count` random prefixes of one `length` in `block` for three seconds, and checks their names.
fn assert_narrow_names(setup: Setup, block: &str, length: u8, count: usize, pps: f64) -> Network {
    let rng = &mut SmallRng::seed_from_u64(setup.seed);
    let victims = net(block).subnets(length).unwrap().choose_multiple(rng, count);
    let floods = victims.iter().map(|victim| stream(SYN, &victim.to_string(), pps, 0..8, 22.0..25.0));
    let mut network = Network::new(setup, []);
    network.run(22.0).streams = floods.collect();
    // Victims that fill most of a prefix may share its name, and so may hosts within one /24.
    let is_too_wide = |name: &IpNet| {
        let inside = victims.iter().filter(|victim| name.contains(*victim)).count();
        name.prefix_len() < length.min(name.max_prefix_len() - 8)
            && 2 * inside <= 1 << (length - name.prefix_len())
    };
    let wide: Vec<_> = network.run(28.0).victims().into_iter().filter(is_too_wide).collect();
    assert!(wide.is_empty(), "{count} /{length}s at {pps}, {:?}: {wide:?}", network.setup);
    network
}

#[test]
fn scattered_networks_are_each_named_and_the_block_around_them_is_not() {
    let campaigns = [
        ("10.1.0.0/16", 24, 41, 3e6),
        ("10.1.0.0/16", 24, 41, 2e5),
        ("10.1.0.0/16", 22, 12, 1e6),
        ("2001:db8:100::/40", 48, 41, 3e6),
    ];
    for (block, length, count, pps) in campaigns {
        // A judge may have the tables of only some senders, and then takes thin floods to be under their floor.
        for setup in layouts().into_iter().filter(|setup| setup.senders == 1 || pps >= 3e6) {
            let network = assert_narrow_names(Setup { weight: 4096, ..setup }, block, length, count, pps);
            assert!(network.streams.iter().all(|flood| covered(&network, flood.to, 25.0) == 1.0));
        }
    }
}

#[test]
fn scattered_hosts_just_over_their_floor_get_no_wide_name_even_as_their_floods_stop() {
    for seed in 0..4 {
        assert_narrow_names(Setup { weight: 8192, seed, ..Setup::default() }, "10.0.0.0/14", 32, 1024, 2.5e4);
    }
}

#[test]
fn scattered_networks_that_are_each_under_their_floor_are_named_together() {
    let each = |k: u32| stream(SYN, &format!("10.1.{}.0/24", 6 * k), 2.5e4, 0..8, 22.0..27.0);
    let mut network = Network::new(Setup::default(), (0..41).map(each));
    assert_eq!(covered(network.run(27.0), net("10.1.0.0/16"), 24.0), 1.0);
}
