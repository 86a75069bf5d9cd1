use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use floodwatch_model::attack::Attack;
use floodwatch_model::headers::Header;
use floodwatch_model::names::VantageId;
use floodwatch_model::profile::AttackProfile;
use floodwatch_model::sample::Sample;
use floodwatch_model::traffic::TrafficSeries;
use floodwatch_telemetry::archive::{AttackFile, Part};
use floodwatch_telemetry::profile::{Profile, packets};
use floodwatch_telemetry::wire::{Item, RouterSet, Sighting};
use rand::Rng;

use crate::bench::{Bench, LONE, Stream, assert_near, collector, download, syn};

const VICTIM: &str = "10.0.0.1";

fn summary(bench: &mut Bench, attack: &Attack) -> AttackProfile {
    let gathered = bench.server.gathered(bench.now, attack).unwrap();
    gathered.profile.summary(&gathered.present)
}

#[test]
fn each_packet_counts_once_whatever_the_twins_and_the_guard_also_when_a_collector_dies() {
    let (mut bench, victim) = (Bench::new(), "203.0.113.9");
    bench.play(&[1, 2, 3, 4, 5, 6], 1000, download(victim));
    bench.run(3.0);
    for (router, per_s, port) in [(1, 6000, 80), (3, 3000, 443), (6, 1000, 22)] {
        bench.play(&[router, 5], per_s, syn(victim, port));
    }
    let attack = bench.begin(victim, 1);
    bench.run(5.0);
    bench.senders.remove(&collector(2));
    bench.run(5.0);
    assert_near(packets(&bench.server.gathered(bench.now, &attack).unwrap().profile.sightings), 1e8, 0.05);
    let profile = summary(&mut bench, &attack);
    assert_eq!(
        [profile.destination_ports.len(), profile.interfaces.len(), profile.tcp_flags.len()],
        [3, 3, 1]
    );
    for (place, (router, port, share)) in [(1, 80, 0.6), (3, 443, 0.3), (6, 22, 0.1)].into_iter().enumerate()
    {
        assert_eq!(
            (profile.interfaces[place].vantage.0, profile.destination_ports[place].port),
            (router, port)
        );
        assert_near(profile.destination_ports[place].share, share, 0.1);
    }
}

#[test]
fn a_thin_flood_beside_a_storm_keeps_all_of_its_samples_once_it_is_watched() {
    let mut bench = Bench::new();
    bench.play(&[1, 2], 200_000, syn("10.0.0.2", 80));
    bench.play(&[1, 2], 50, syn(VICTIM, 80));
    let [storm, thin] = ["10.0.0.2", VICTIM].map(|victim| bench.begin(victim, 1));
    bench.run(4.0);
    assert!(summary(&mut bench, &thin).samples >= 330);
    assert_near(packets(&bench.server.gathered(bench.now, &storm).unwrap().profile.sightings), 1.6e9, 0.1);
}

#[test]
fn a_miner_soon_has_the_flood_and_the_calm_without_an_earlier_pulse_and_follows_a_change() {
    let mut bench = Bench::new();
    bench.play(&[1, 2, 3, 4], 100, download(VICTIM));
    bench.run(20.0);
    bench.play(&[1, 2, 3, 4], 1000, syn(VICTIM, 80));
    bench.begin(VICTIM, 1);
    bench.run(5.0);
    let pulse = bench.streams.pop().unwrap();
    bench.run(2.0);
    bench.open.clear();
    bench.run(10.0);

    bench.streams.push(pulse);
    let attack = bench.begin(VICTIM, 1);
    bench.run(0.1);
    bench.server.on_asked(bench.now.mono, &attack);
    bench.run(0.12);
    assert!(bench.server.is_answered(&attack));
    let headers = bench.server.headers(bench.now, &attack).unwrap();
    assert_eq!((headers.liars, headers.routers.len()), (1, 4));
    for router in &headers.routers {
        assert!(
            router.recent.len() >= 60 && router.calm.len() >= 200,
            "{} {}",
            router.recent.len(),
            router.calm.len()
        );
        assert!(router.calm.iter().all(|header| header.source_port == 443));
        assert_near(router.calm_pps, 1e5, 0.1);
        assert_near(router.recent_pps, 1.1e6, 0.25);
    }

    bench.streams.pop();
    bench.play(&[1, 2, 3, 4], 1000, Sample { flags: Sample::SYN | Sample::DISCARDED, ..syn(VICTIM, 25) });
    bench.run(1.1);
    let routers = bench.server.headers(bench.now, &attack).unwrap().routers;
    assert!(routers.iter().flat_map(|router| &router.recent).all(|header| header.destination_port != 80));
    assert_eq!(summary(&mut bench, &attack).discarded_share, Some(1.0));
}

#[test]
fn the_ten_minutes_before_an_attack_arrive_through_loss_even_after_its_end() {
    let mut bench = Bench::new();
    bench.play(&[1, 3], 100, download(VICTIM));
    bench.run(400.0);
    bench.play(&[1, 3], 100, download(VICTIM));
    bench.run(301.0);
    bench.play(&[1, 3], 1000, syn(VICTIM, 80));
    let attack = bench.begin(VICTIM, 1);
    bench.open.clear();
    bench.run(1.0);
    let attack = Attack { ended_ms: Some(bench.now.wall), ..attack };
    (bench.loss, _) = (0.2, bench.streams.pop());
    bench.run(20.0);
    bench.server.on_asked(bench.now.mono, &attack);
    bench.run(5.0);
    let before = TrafficSeries::from(&bench.server.gathered(bench.now, &attack).unwrap().prelude);
    assert_eq!((attack.began_ms.0 - before.from_ms.0, before.pps.len()), (601_000, 60));
    for (step, pps) in before.pps.into_iter().enumerate() {
        assert_near(pps.unwrap() as f64, if step < 30 { 2e5 } else { 4e5 }, 0.1);
    }
    assert_eq!(summary(&mut bench, &attack).destination_ports[0].port, 80);
}

#[test]
fn a_campaign_takes_bounded_memory_and_bandwidth_and_its_largest_attacks_come_first() {
    const VICTIMS: u32 = 100_000;
    let mut bench = Bench::new();
    let plain = syn(VICTIM, 80);
    let sample = Box::new(move |rng: &mut rand::rngs::SmallRng| Sample {
        destination: Sample::ipv4(10 << 24 | rng.random_range(0..VICTIMS)),
        ..plain
    });
    bench.streams.push(Stream { routers: vec![1, 2], per_s: 200_000, sample });
    (0..VICTIMS).for_each(|n| _ = bench.begin(&Ipv4Addr::from_bits(10 << 24 | n).to_string(), n.into()));
    let mut samples_by_rank = BTreeMap::new();
    for _ in 0..16 {
        bench.run(0.5);
        assert!(bench.server.watched() <= 768);
        for attack in bench.server.due_for_saving(bench.now.mono) {
            samples_by_rank
                .insert(u64::from(VICTIMS) - attack.peak_bps, summary(&mut bench, &attack).samples);
            bench.server.on_saved(bench.now.mono, &attack.id);
        }
    }
    assert!(
        samples_by_rank.len() >= 1400 && samples_by_rank.keys().copied().eq(1..=samples_by_rank.len() as u64)
    );
    assert!(samples_by_rank.values().filter(|&&samples| samples == 0).count() < 20);
    assert!(bench.senders.values().all(|own| own.pages_sent <= 8 * 256 + 48));
}

#[test]
fn a_lone_vantage_is_believed_only_about_its_own_router_and_with_sane_weights() {
    let mut bench = Bench::new();
    let attack = bench.begin(VICTIM, 1);
    bench.run(1.0);
    let header = |(router, to, weight): (u32, &str, f32)| {
        let header = Header { weight, ..Header::of(&syn(to, 80), bench.now.wall) };
        Item::Header(0, Sighting { set: RouterSet(VantageId(6)), vantage: VantageId(router), header })
    };
    let told = [
        (6, VICTIM, 5.0),
        (1, VICTIM, 5.0),
        (6, "10.9.9.9", 5.0),
        (6, VICTIM, f32::NAN),
        (6, VICTIM, f32::MAX),
        (6, VICTIM, -1.0),
    ];
    bench.server.on_items(bench.now, LONE, told.map(header).into()).for_each(drop);
    assert_eq!(summary(&mut bench, &attack).samples, 1);
}

/// A server that has lost its disk asks the collectors again, which remember only a few headers.
#[test]
fn a_few_headers_do_not_replace_many_by_estimating_more_packets() {
    let sampling = |count, weight| {
        let header = Header::of(&Sample { weight, ..Sample::default() }, Default::default());
        let sighting = Sighting { set: RouterSet(VantageId(1)), vantage: VantageId(1), header };
        Profile { sightings: vec![sighting; count], ..Profile::default() }
    };
    let (full, coarse) = (sampling(1000, 100), sampling(100, 1200));
    let [mut extended, mut merged, peers] = [&full, &full, &coarse].map(|profile| {
        let mut file = AttackFile::default();
        file.extend(profile.clone(), &Default::default());
        file
    });
    extended.extend(coarse, &Default::default());
    merged.merge(peers);
    let headers = |file: AttackFile| file.get::<Profile>(Part::Profile).unwrap().sightings.len();
    assert_eq!([extended, merged].map(headers), [1000; 2]);
}
