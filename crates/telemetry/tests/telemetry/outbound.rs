use floodwatch_model::outbound::OutboundFlood;
use floodwatch_model::run::Period;
use floodwatch_model::sample::Sample;
use floodwatch_telemetry::archive::Archive;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::bench::{Bench, Stream, address, assert_near, download, syn};

const VICTIM: &str = "198.51.100.7";

fn play(bench: &mut Bench, per_s: u32, sample: impl Fn(&mut SmallRng) -> Sample + 'static) {
    bench.streams.push(Stream { routers: vec![1], per_s, sample: Box::new(sample) });
}

fn recorded(bench: &mut Bench) -> Vec<OutboundFlood> {
    let dir = tempfile::tempdir().unwrap();
    let archive = Archive::open(dir.path(), 1);
    bench.server.take_outbound().into_iter().for_each(|(hour, log)| archive.add_outbound(hour, log).unwrap());
    archive.outbound(bench.now.wall, Period { from: Default::default(), until: bench.now.wall }).outbound
}

#[test]
fn a_botnet_behind_one_router_is_named_once_with_its_customer_sources_size_and_dates() {
    let udp = Sample { protocol: Sample::UDP, flags: 0, length: 1400, ..syn(VICTIM, 80) };
    for plain in [syn(VICTIM, 80), udp] {
        let mut bench = Bench::new();
        bench.play(&[1, 2], 500, download("10.0.0.1"));
        bench.run(30.0);
        let (began, bots) = (bench.now.wall, address("10.5.0.0"));
        play(&mut bench, 200, move |rng| Sample {
            source: bots + rng.random_range(0..512),
            source_port: rng.random_range(20_000..60_000),
            destination_port: if plain == udp { rng.random_range(1024..60_000) } else { 80 },
            ..plain
        });
        bench.run(10.0);
        bench.streams.pop();
        bench.run(15.0);
        let [flood] = &recorded(&mut bench)[..] else { panic!("not one flood of {plain:?}") };
        assert_eq!(
            (flood.customer.as_deref(), flood.victim.addr().to_string().as_str()),
            (Some("acme"), VICTIM)
        );
        assert_eq!(flood.sources.len(), 2);
        assert_near(flood.peak_reported_pps as f64, 2e5, 0.1);
        assert!(
            flood.began_ms.0.abs_diff(began.0) < 500
                && flood.ended_ms.unwrap().0.abs_diff(began.0 + 10_000) < 500,
            "{flood:?}"
        );
    }
}

#[test]
fn a_download_server_backups_and_floods_that_only_pass_through_or_come_in_are_none() {
    let (mut bench, source) = (Bench::new(), address("10.5.0.1"));
    bench.play(&[1], 500, download("10.0.0.1"));
    bench.run(30.0);
    let served = Sample { source, ..download(VICTIM) };
    play(&mut bench, 500, move |rng| Sample { destination_port: rng.random_range(1024..60_000), ..served });
    play(&mut bench, 500, move |rng| Sample {
        destination: address("198.18.0.0") + rng.random_range(0..65_536),
        ..served
    });
    let upload = Sample { source, source_port: 50_000, destination_port: 22, ..download("198.51.100.8") };
    bench.play(&[1], 800, upload);
    bench.play(
        &[1],
        800,
        Sample {
            destination: upload.destination + 1,
            protocol: Sample::UDP,
            flags: 0,
            destination_port: 51_820,
            ..upload
        },
    );
    for (from, to) in [("198.18.0.0", "192.0.2.9"), ("10.5.0.0", "10.0.0.1")] {
        play(&mut bench, 200, move |rng| Sample {
            source: address(from) + rng.random_range(0..512),
            ..syn(to, 80)
        });
    }
    bench.run(30.0);
    assert_eq!(recorded(&mut bench), []);
}
