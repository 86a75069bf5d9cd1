//! What is named, and how soon.

use floodwatch_model::attack::{Basis, Vector};
use floodwatch_model::groups::{Limits, Listing};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use rand::Rng;

use crate::network::{ALWAYS, Network, Setup, Stream, WARM, layouts, net, stream};
use crate::packets::{ACK, DOWNLOADS, FLOODS, GAME, NTP, Packet, SPRAY, SYN, WEB};

const HOST: &str = "10.1.2.3";

#[test]
fn each_shape_is_named_within_100_ms_sized_and_ended() {
    for setup in layouts() {
        for (packet, vector) in FLOODS {
            let mut network = Network::new(setup.clone(), [stream(packet, HOST, 5e6, 0..8, WARM..34.0)]);
            let flood = network.run(40.0).assert_one(HOST, WARM..30.1, 36.0..37.0);
            assert_eq!(flood.vectors, [vector]);
            assert!((4e6..6.25e6).contains(&(flood.rate.pps as f64)), "{flood:?}");
            assert!((29_950..30_050).contains(&flood.since.0), "{flood:?}");
            assert_eq!(flood.entrances.len(), 8);
        }
    }
}

#[test]
fn one_burst_of_50_ms_raises_nothing() {
    for setup in layouts() {
        for (place, (packet, _)) in FLOODS.into_iter().enumerate() {
            // A little of the same before and after must not pass for its start or its end.
            let trickle = stream(packet, HOST, 2e3, 0..8, ALWAYS);
            let burst = stream(packet, HOST, 5e7, 0..8, WARM..30.05);
            let streams = [burst].into_iter().chain((place % 2 == 0).then_some(trickle));
            Network::new(setup.clone(), streams).run(42.0).assert_calm();
        }
    }
}

#[test]
fn a_flood_that_no_router_samples_twice_a_second_is_found() {
    let setup = Setup { routers: 64, weight: 16_384, ..Setup::default() };
    let mut network = Network::new(setup, [stream(NTP, HOST, 50e3, 0..64, 60.0..90.0)]);
    network.run(110.0).assert_one(HOST, 60.0..66.0, 102.0..106.0);
}

#[test]
fn a_mix_is_named_by_each_part_even_on_a_busy_host() {
    let flood = |packet| stream(packet, HOST, 2e6, 0..8, WARM..34.0);
    let streams = [stream(WEB, HOST, 3e5, 0..8, ALWAYS), flood(SYN), flood(NTP), flood(SPRAY)];
    let mut network = Network::new(Setup::default(), streams);
    let flood = network.run(44.0).assert_one(HOST, WARM..30.1, 36.0..41.0);
    assert_eq!(
        (&flood.vectors[..], &flood.source_ports[..]),
        (&[Vector::Syn, Vector::Udp, Vector::Ntp][..], &[123][..])
    );
}

#[test]
fn a_carpet_gets_its_narrowest_name() {
    for setup in layouts() {
        for carpet in
            ["10.1.2.64/26", "10.1.2.0/24", "10.1.4.0/22", "10.1.16.0/20", "10.1.0.0/16", "2001:db8:5::/48"]
        {
            let streams = [
                stream(DOWNLOADS, "10.1.0.0/16", 2e6, 0..8, ALWAYS),
                stream(NTP, carpet, 2e6, 0..8, WARM..34.0),
            ];
            Network::new(setup.clone(), streams).run(40.0).assert_one(carpet, WARM..30.3, 36.0..37.0);
        }
    }
}

#[test]
fn a_drowning_routers_calm_samples_do_not_make_a_carpet() {
    let drowned = |stream| Stream { weight: Some(1 << 22), ..stream };
    let mix: Packet = |rng| if rng.random_ratio(1, 20) { SYN(rng) } else { DOWNLOADS(rng) };
    let calm = |when| stream(mix, "10.1.0.0/16", 2e6, 0..1, when);
    let streams =
        [calm(0.0..60.0), drowned(calm(60.0..70.0)), drowned(stream(SYN, HOST, 1e8, 0..1, 60.0..70.0))];
    for seed in 0..10 {
        let setup = Setup { routers: 1, liars: 0, weight: 32_768, seed, ..Setup::default() };
        assert_eq!(Network::new(setup, streams.clone()).run(65.0).victims(), [net(HOST)]);
    }
}

#[test]
fn two_carpets_do_not_make_the_prefix_around_them_one() {
    let carpets = ["10.1.2.0/24", "10.1.200.0/24"];
    let mut network =
        Network::new(Setup::default(), carpets.map(|carpet| stream(NTP, carpet, 1e5, 0..8, WARM..40.0)));
    let mut victims = network.run(40.0).victims();
    victims.sort();
    assert_eq!(victims, carpets.map(net));
}

#[test]
fn acknowledgements_or_data_of_mixed_sizes_are_a_flood_if_nothing_else_comes() {
    let bare: Packet = |rng| Sample { length: rng.random_range(64..100), ..ACK(rng) };
    let pushed: Packet =
        |rng| Sample { length: rng.random_range(100..1400), flags: Sample::ACK | Sample::PSH, ..ACK(rng) };
    for packet in [bare, pushed] {
        let mut network = Network::new(Setup::default(), [stream(packet, HOST, 5e6, 0..8, WARM..34.0)]);
        network.run(40.0).assert_one(HOST, WARM..30.4, 36.0..37.0);
    }
}

#[test]
fn floods_that_border_on_services_are_named_and_ended_like_any_other() {
    let segments: Packet = |rng| Sample {
        source: Sample::ipv4(rng.random_range(0..500)),
        source_port: 40_000,
        length: 1458,
        ..ACK(rng)
    };
    let answers: Packet = |rng| Sample { source_port: 53, length: rng.random_range(1000..1500), ..NTP(rng) };
    for packet in [segments, answers] {
        let setup = Setup { weight: 4096, ..Setup::default() };
        let mut network = Network::new(setup, [stream(packet, HOST, 1.7e6, 0..8, WARM..33.0)]);
        network.run(40.0).assert_one(HOST, WARM..30.6, 35.0..36.0);
    }
}

#[test]
fn many_flooded_hosts_are_not_a_carpet() {
    let hosts: Vec<_> = (0..40).map(|at| format!("10.1.{}.{}", at * 37 % 256, 1 + at * 53 % 250)).collect();
    let floods = hosts.iter().map(|host| stream(SYN, host, 2e6, 0..8, WARM..32.0));
    let mut victims = Network::new(Setup::default(), floods).run(36.0).victims();
    victims.sort();
    let mut hosts: Vec<_> = hosts.iter().map(|host| net(host)).collect();
    hosts.sort();
    assert_eq!(victims, hosts);
}

#[test]
fn a_few_samples_of_many_flooded_hosts_are_not_a_carpet_either() {
    let many = Stream { stride: 1021, ..stream(NTP, "10.0.0.0/12", 1027.0 * 2e4, 0..8, WARM..36.0) };
    let victims = Network::new(Setup { weight: 4096, ..Setup::default() }, [many]).run(36.0).victims();
    assert!(
        victims.len() > 1000 && victims.iter().all(|victim| victim.prefix_len() == 32),
        "{:?}",
        &victims[..9]
    );
}

#[test]
fn thousands_of_hosts_that_are_hit_at_once_are_each_named_and_delay_no_new_victim() {
    let setup = Setup { routers: 32, weight: 4096, ..Setup::default() };
    let many = Stream { stride: 3355, ..stream(SYN, "10.0.0.0/8", 5001.0 * 1.5e5, 0..32, WARM..33.0) };
    let mut network = Network::new(setup, [many, stream(NTP, "11.1.2.3", 4e6, 0..32, 32.0..33.0)]);
    let victims = network.run(34.5).victims();
    assert_eq!(victims.iter().find(|victim| victim.prefix_len() < 32), None);
    assert_eq!((victims.len(), victims.last()), (5002, Some(&net("11.1.2.3"))));
    assert!(network.attacks[5001].began < 32.1, "{:?}", network.attacks[5001]);
    assert!(network.attacks.iter().all(|attack| attack.ended.is_none()));
}

#[test]
fn a_carpet_hides_no_flood_beside_it_and_what_is_left_of_it_begins_anew() {
    for setup in layouts() {
        let streams = [
            stream(NTP, "10.1.4.0/22", 4e6, 0..8, WARM..34.0),
            stream(SYN, "10.1.9.9", 2e6, 0..8, 31.0..33.0),
            stream(NTP, "10.1.5.5", 1e6, 0..8, 33.0..50.0),
        ];
        let mut network = Network::new(setup, streams);
        assert_eq!(network.run(55.0).victims(), ["10.1.4.0/22", "10.1.9.9", "10.1.5.5"].map(net));
        assert!(
            network.attacks[1].began < 31.15 && network.attacks[0].ended < Some(37.5),
            "{:#?}",
            network.attacks
        );
        let gap = network.attacks[2].began - network.attacks[0].ended.unwrap();
        assert!(gap < 0.5 && network.attacks[2].ended > Some(50.0), "{:#?}", network.attacks);
    }
}

#[test]
fn a_guard_confirms_what_its_cell_cannot_and_only_for_its_own_addresses() {
    let listing = |prefix, guard: &[u32]| Listing {
        net: net(prefix),
        customer: Some("acme".into()),
        guards: vec![guard.iter().copied().map(VantageId).collect()],
        ..Listing::default()
    };
    for setup in layouts() {
        let setup =
            Setup { listings: vec![listing("10.1.0.0/16", &[5]), listing("10.1.7.0/24", &[])], ..setup };
        let flood = |host| stream(SYN, host, 2e6, 5..6, WARM..33.0);
        let mut network = Network::new(setup, [flood(HOST), flood("10.1.7.7"), flood("10.2.0.1")]);
        let flood = network.run(38.0).assert_one(HOST, WARM..30.1, 35.0..36.0);
        assert_eq!((flood.basis, flood.customer.as_deref()), (Basis::Guard, Some("acme")));
        assert!(
            !network.unconfirmed.is_empty()
                && network.unconfirmed.iter().all(|it| it.victim == net("10.1.7.7"))
        );
    }
}

#[test]
fn a_customers_limits_replace_the_defaults() {
    let limits = Limits::default();
    for (limits, packet, pps, is_attack) in [
        (limits, SYN, 8e3, false),
        (Limits { floor_pps: Some(2000), ..limits }, SYN, 8e3, true),
        (Limits { floor_pps: Some(1_000_000), floor_bps: Some(1 << 40), ..limits }, SYN, 5e5, false),
        (Limits { is_exempt: true, ..limits }, SYN, 5e6, false),
        (Limits { floor_bps: Some(30_000_000), ..limits }, NTP, 5.5e3, false),
        (limits, GAME, 2e6, true),
        (Limits { ceiling_pps: Some(5_000_000), ..limits }, GAME, 2e6, false),
        (limits, DOWNLOADS, 1e5, false),
        (Limits { ceiling_bps: Some(300_000_000), ..limits }, DOWNLOADS, 1e5, true),
    ] {
        let listings = vec![Listing { net: net("10.1.0.0/16"), limits, ..Listing::default() }];
        let mut network = Network::new(
            Setup { listings, ..Setup::default() },
            [stream(packet, HOST, pps, 0..8, WARM..45.0)],
        );
        assert_eq!(network.run(45.0).victims(), [net(HOST)][..usize::from(is_attack)], "{limits:?} at {pps}");
    }
}

#[test]
fn unsampled_capture_is_enough() {
    let setup = Setup { routers: 1, liars: 0, weight: 1, ..Setup::default() };
    let mut network = Network::new(setup, [stream(SYN, HOST, 2e5, 0..1, WARM..32.0)]);
    network.run(36.0).assert_one(HOST, WARM..30.3, 34.0..35.0);
}

#[test]
fn calm_waits_for_a_flood_that_takes_long_to_be_sure_of_but_not_for_a_liar() {
    let segments: Packet = |rng| Sample { length: 1458, ..ACK(rng) };
    for (routers, is_flood) in [(0..8, true), (0..1, false)] {
        let setup = Setup { weight: 4096, ..Setup::default() };
        let mut network = Network::new(setup, [stream(segments, HOST, 8e5, routers, WARM..33.0)]);
        let since = network.run(30.4).region.trackers[0].1.suspects_since();
        network.assert_calm();
        assert_eq!(since.map(|since| since.0.as_secs_f64() < 30.2), is_flood.then_some(true), "{since:?}");
        assert_eq!(network.run(32.0).attacks.len(), usize::from(is_flood));
    }
}

#[test]
fn an_upload_that_is_suspect_holds_calm_back_for_less_than_a_lease() {
    let upload: Packet = |rng| {
        let flags = Sample::ACK | if rng.random_ratio(1, 40) { Sample::PSH } else { 0 };
        Sample { source: Sample::ipv4(rng.random_range(0..20)), length: 1458, flags, ..ACK(rng) }
    };
    let mut network = Network::new(Setup::default(), [stream(upload, HOST, 1.7e6, 0..8, WARM..36.0)]);
    let held: Vec<_> = (0..120)
        .filter_map(|step| {
            let now = network.run(WARM + 0.05 * f64::from(step)).now();
            Some(now.since(network.region.trackers[0].1.suspects_since()?))
        })
        .collect();
    assert!((1..=11).contains(&held.len()) && held.iter().all(|it| it.as_millis() <= 510), "{held:?}");
    network.assert_calm();
}

#[test]
fn a_flood_of_the_usual_mix_is_not_ended_when_it_sinks_below_the_share_that_named_it() {
    let mix: Packet = |rng| if rng.random_ratio(1, 3) { WEB(rng) } else { DOWNLOADS(rng) };
    let streams = [
        stream(mix, "10.2.0.0/16", 4e6, 0..8, 0.0..45.0),
        stream(mix, HOST, 1.6e7, 0..8, WARM..33.0),
        stream(mix, HOST, 2e6, 0..8, 33.0..39.0),
    ];
    let mut network = Network::new(Setup { weight: 4096, ..Setup::default() }, streams);
    network.run(45.0).assert_one(HOST, WARM..32.0, 41.0..43.0);
}

#[test]
fn traffic_of_the_usual_mix_is_a_flood_on_the_host_that_fills_most_links() {
    let mix: Packet = |rng| if rng.random_ratio(1, 3) { WEB(rng) } else { DOWNLOADS(rng) };
    for (routers, pps, is_attack) in [(1..8, 2.8e7, true), (0..8, 1.52e7, false), (0..4, 2e7, false)] {
        let streams =
            [stream(mix, "10.2.0.0/16", 8e6, 0..8, 0.0..38.0), stream(mix, HOST, pps, routers, WARM..33.0)];
        let mut network = Network::new(Setup { weight: 4096, ..Setup::default() }, streams);
        network.streams.push(stream(mix, HOST, 1e7, 0..1, WARM..33.0));
        if is_attack {
            assert_eq!(network.run(38.0).assert_one(HOST, WARM..32.0, 33.0..36.0).vectors, [Vector::Volume]);
        } else {
            network.run(34.0).assert_calm();
        }
    }
}

/// The host has 75% of seven links' packets from the onset, but its share is a mean that fades over 0.6 s.
#[test]
#[should_panic(expected = "is named late")]
fn known_bug_a_host_that_fills_most_links_with_the_usual_mix_is_named_late() {
    let mix: Packet = |rng| if rng.random_ratio(1, 3) { WEB(rng) } else { DOWNLOADS(rng) };
    let streams =
        [stream(mix, "10.2.0.0/16", 8e6, 0..8, 0.0..38.0), stream(mix, HOST, 2.1e7, 1..8, WARM..33.0)];
    let mut network = Network::new(Setup { weight: 4096, ..Setup::default() }, streams);
    assert!(!network.run(30.5).attacks.is_empty(), "the host is named late");
}

#[test]
fn an_ntp_flood_is_also_udp_only_if_much_of_it_is_short() {
    const SHORT: Packet = |rng| Sample { length: rng.random_range(126..300), ..NTP(rng) };
    for (short, vectors) in [(6e5, &[Vector::Ntp][..]), (6e6, &[Vector::Ntp, Vector::Udp])] {
        let flood = |packet, pps| stream(packet, "10.1.2.3", pps, 0..8, WARM..35.0);
        let mut network = Network::new(Setup::default(), [flood(NTP, 2e7), flood(SHORT, short)]);
        let named = &network.run(42.0).assert_one("10.1.2.3", WARM..30.1, 36.0..41.0).vectors;
        assert!(
            named.len() == vectors.len() && vectors.iter().all(|it| named.contains(it)),
            "{short}: {named:?}"
        );
    }
}

#[test]
fn a_flood_of_udp_explains_no_flood_of_handshakes() {
    for setup in layouts() {
        let streams = [stream(SPRAY, HOST, 3e6, 0..8, WARM..40.0), stream(SYN, HOST, 2e5, 0..8, 32.0..40.0)];
        let mut network = Network::new(setup, streams);
        assert_eq!(
            network.run(45.0).assert_one(HOST, WARM..30.2, 41.0..43.0).vectors,
            [Vector::Syn, Vector::Udp]
        );
    }
}
