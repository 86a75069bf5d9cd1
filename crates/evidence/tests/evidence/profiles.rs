use floodwatch_evidence::header::packets;
use floodwatch_evidence::subscriber::Reading;
use floodwatch_evidence::summary::summary;
use floodwatch_evidence::wire::{BURST_PAGES, PROFILE_HEADERS};
use floodwatch_model::attack::Vector;
use floodwatch_model::flowspec::Rule;
use floodwatch_model::sample::Sample;
use rand::Rng;

use crate::bench::{
    Bench, PAGES_PER_S, Station, Stream, WEIGHT, address, assert_near, collector, download, share_of, syn,
};

const VICTIM: &str = "10.0.0.7";

#[test]
fn each_packet_counts_once_through_twins_overlapping_collectors_and_a_lone_vantage() {
    let mut bench = Bench::new();
    bench.play(&[1, 2, 3, 4, 5, 6], 2000, download(VICTIM));
    bench.run(3.0);
    let attack = bench.begin(VICTIM, &[1, 3, 6]);
    bench.play(&[1], 5000, Sample { source: address("198.51.100.9"), source_as: 64_500, ..syn(VICTIM, 80) });
    bench.play(&[3], 3000, Sample { length: 318, ..syn(VICTIM, 443) });
    bench.play(&[6], 2000, syn(VICTIM, 22));
    bench.run(10.0);
    let profile = bench.read(&attack);
    assert_eq!((profile.samples, profile.protocols.len(), profile.tcp_flags.len()), (PROFILE_HEADERS, 1, 1));
    for (router, port, share) in [(1, 80, 0.5), (3, 443, 0.3), (6, 22, 0.2)] {
        assert_near(share_of(&profile.interfaces, "vantage", router), share, 0.1);
        assert_near(share_of(&profile.destination_ports, "port", port), share, 0.1);
    }
    assert_near(share_of(&profile.sources, "prefix", "198.51.100.0/24"), 0.5, 0.1);
    assert_near(share_of(&profile.asns, "asn", 64_500), 0.5, 0.1);
    assert_near(share_of(&profile.lengths, "from", 256), 0.3, 0.1);
    assert_eq!((profile.interfaces[0].ifindex, profile.interfaces[0].name.as_deref()), (7, Some("et-7")));
    bench.end_all();
    bench.run(2.0);
    assert_near(packets(&bench.saved_flood(&attack)), 10.0 * 10_000.0 * f64::from(WEIGHT), 0.1);
}

#[test]
fn a_packet_that_passes_an_entrance_and_the_guard_counts_at_the_entrance() {
    let mut bench = Bench::new();
    let attack = bench.begin("203.0.113.7", &[1, 2, 5]);
    bench.play(&[1, 2], 500, syn("203.0.113.7", 80));
    bench.play(&[5], 1000, syn("203.0.113.7", 80));
    bench.run(3.0);
    assert_eq!(share_of(&bench.read(&attack).interfaces, "vantage", 5), 0.0);
}

#[test]
fn a_carpet_has_none_of_another_customers_packets() {
    let mut bench = Bench::new();
    let attack = bench.begin("10.9.9.0/24", &[1, 2]);
    bench.play(&[1, 2], 500, syn("10.9.9.1", 80));
    bench.play(&[1, 2], 500, syn("10.9.9.200", 443));
    bench.play(&[1, 2], 500, syn("10.9.8.1", 22));
    bench.run(3.0);
    assert_eq!(share_of(&bench.read(&attack).destination_ports, "port", 80), 1.0);
}

#[test]
fn a_new_vector_is_taken_in_and_a_service_beside_it_is_not() {
    let mut bench = Bench::new();
    let attack = bench.begin(VICTIM, &[1, 2]);
    let udp = |source_port, length| Sample {
        protocol: Sample::UDP,
        flags: 0,
        source_port,
        length,
        ..syn(VICTIM, 80)
    };
    bench.play(&[1, 2], 500, syn(VICTIM, 80));
    bench.play(&[1, 2], 500, udp(53, 100));
    bench.run(5.0);
    bench.play(&[1, 2], 1000, udp(123, 486));
    bench.open[0].vectors.push(Vector::Ntp);
    bench.run(5.0);
    let ports = bench.read(&attack).source_ports;
    assert_near(share_of(&ports, "port", 123), 0.5, 0.15);
    assert_eq!(share_of(&ports, "port", 53), 0.0);
}

#[test]
fn what_is_matched_and_discarded_is_of_the_last_seconds_and_unknown_if_the_export_cannot_say() {
    let mut bench = Bench::new();
    let (attack, unmarked) = (bench.begin(VICTIM, &[1, 2]), bench.begin("10.0.0.8", &[4]));
    bench.play(&[1, 2], 300, syn(VICTIM, 80));
    bench.play(&[4], 300, Sample { flags: Sample::SYN, ..syn("10.0.0.8", 80) });
    bench.run(20.0);
    assert_eq!([&attack, &unmarked].map(|it| bench.read(it).discarded_share), [Some(0.0), None]);
    bench.streams.clear();
    bench.play(&[1], 300, Sample { flags: Sample::SYN | Sample::DISCARDED, ..syn(VICTIM, 443) });
    bench.play(&[2], 100, syn(VICTIM, 80));
    bench.run(3.0);
    let Reading { whole, latest, .. } = bench.reading(&attack);
    let with = |prefix: &str, rule: &str| {
        let rules = [(prefix.parse().unwrap(), rule.parse::<Rule>().unwrap().filter)];
        summary((&whole, &latest), &attack, &bench.topology, Some(&rules))
    };
    let profile = with("10.0.0.0/24", "discard tcp to port 443");
    assert_near(profile.discarded_share.unwrap(), 0.75, 0.1);
    assert_eq!(profile.matched_share, profile.discarded_share);
    let others =
        [("10.0.1.0/24", "discard tcp"), ("10.0.0.7/32", "discard udp"), ("10.0.0.7/32", "discard tcp syn")];
    assert_eq!(others.map(|(net, rule)| with(net, rule).matched_share), [Some(0.0), Some(0.0), Some(1.0)]);
}

#[test]
fn an_attack_that_is_recorded_minutes_after_its_end_has_a_profile() {
    let mut bench = Bench::new();
    bench.play(&[1, 2], 500, syn(VICTIM, 22));
    bench.run(5.0);
    bench.streams.clear();
    bench.run(5.0);
    let mut attack = bench.attack(VICTIM, &[1, 2]);
    bench.play(&[1, 2], 500, syn(VICTIM, 80));
    bench.run(5.0);
    attack.ended_ms = Some(bench.now.wall);
    bench.streams.clear();
    bench.play(&[1, 2], 500, download("10.0.0.8"));
    bench.run(300.0);
    bench.server.on_attack(bench.now, &attack);
    bench.run(1.0);
    let flood = bench.saved_flood(&attack);
    assert!(flood.len() > 200 && flood.iter().all(|header| header.destination_port == 80));
    assert_near(packets(&flood), 5000.0 * f64::from(WEIGHT), 0.2);
}

#[test]
fn a_profile_covers_the_whole_attack_through_loss_and_restarts_of_its_server_and_senders() {
    let mut bench = Bench::new();
    let attack = bench.begin(VICTIM, &[1, 2]);
    bench.loss = 0.2;
    bench.play(&[1, 2], 1000, syn(VICTIM, 80));
    bench.run(32.0);
    bench.streams.clear();
    // The next save comes meanwhile.
    bench.run(10.0);
    bench.senders.remove(&collector(1));
    bench.senders.insert(collector(2), Station::start(bench.now.mono, collector(2)));
    bench.play(&[1, 2], 1000, syn(VICTIM, 443));
    bench.run(10.0);
    bench.restart_server();
    bench.run(22.0);
    bench.end_all();
    bench.run(10.0);
    let flood = bench.saved_flood(&attack);
    for port in [80, 443] {
        let own = flood.iter().filter(|header| header.destination_port == port);
        assert_near(packets(own), 32.0 * 2000.0 * f64::from(WEIGHT), 0.15);
    }
}

#[test]
fn a_reader_gets_a_whole_profile_at_once_while_the_archive_takes_all_of_the_budget() {
    let mut bench = Bench::new();
    let victims = Vec::from_iter((0..100).map(|k| format!("10.1.0.{k}")));
    let attacks = Vec::from_iter(victims.iter().map(|victim| bench.begin(victim, &[1, 2])));
    victims.iter().for_each(|victim| bench.play(&[1, 2], 200, syn(victim, 80)));
    bench.run(7.0);
    let asked_at = bench.now.mono;
    assert!(bench.read(&attacks[99]).samples > 500 && bench.saved.len() < 50);
    assert!(bench.now.mono.since(asked_at).as_millis() <= 80, "{:?}", bench.now.mono.since(asked_at));
}

#[test]
fn each_of_ten_thousand_attacks_gets_a_profile_within_the_budget_and_a_reader_does_not_wait_for_them() {
    let mut bench = Bench::new();
    let victim = |k: u32| format!("10.1.{}.{}", k / 256, k % 256);
    let (attacks, first) =
        (Vec::from_iter((0..10_000).map(|k| bench.begin(&victim(k), &[1, 2]))), syn(&victim(0), 80));
    let sample = move |rng: &mut rand::rngs::SmallRng| {
        let k = rng.random_range(0..10_000);
        Sample { destination: first.destination + u128::from(k), destination_port: k, ..first }
    };
    bench.streams.push(Stream { routers: vec![1, 2], per_s: 50_000, sample: Box::new(sample) });
    bench.run(8.0);
    let asked_at = bench.now.mono;
    assert!(bench.read(&attacks[9_999]).samples > 20 && bench.now.mono.since(asked_at).as_millis() <= 200);
    bench.end_all();
    bench.run(70.0);
    for (attack, port) in attacks.iter().zip(0..) {
        let flood = bench.saved_flood(attack);
        assert!(
            flood.len() >= 10 && flood.iter().all(|it| it.destination_port == port),
            "{port}: {}",
            flood.len()
        );
    }
    assert!(bench.senders[&collector(1)].pages_sent <= 81 * PAGES_PER_S + BURST_PAGES as usize);
}
