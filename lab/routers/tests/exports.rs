//! What the routers send, as the shipping decoder reads it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_flow::{Router, Scratch};
use floodwatch_model::sample::Sample;
use floodwatch_model::time::Mono;
use floodwatch_routers::{Player, Script};
use floodwatch_synth::Scenario;

const VICTIM: &str = "10.0.9.9";

/// One region of eight entrances, and a flood of 1 million SYNs a second from 20 s to 30 s.
fn script(routers: &str, attack: &str) -> Arc<Script> {
    let text = format!(
        "duration_s = 60\nfleet = {{ regions = 1, vantages = 8 }}\n\
         routers = {{ warm_up_s = 0, size_sigma = 0, roughness = 0, customers = 1, {routers} }}\n\
         [[attack]]\nregions = 'all'\nat_s = 20\nfor_s = 10\nvictim = '{VICTIM}/32'\nvectors = ['syn']\n\
         packet_bytes = [46, 46]\ngbps = 0.512\n{attack}"
    );
    Script::new(&Scenario::parse(&text).unwrap()).unwrap().into()
}

fn datagrams(script: &Arc<Script>, routers: Range<usize>, until_s: f64) -> Vec<(f64, usize, Vec<u8>)> {
    let (mut player, mut all) = (Player::new(script.clone(), routers), Vec::new());
    player.set_t0(0.0);
    while player.clock_s() < until_s {
        player.step(|it| all.push((it.at_s, it.router, it.bytes.to_vec())));
    }
    all
}

fn is_syn(sample: &Sample) -> bool {
    (sample.protocol, sample.flags & !Sample::DISCARDED) == (Sample::TCP, Sample::SYN)
}

/// The victim's SYNs: when each arrived, and from which router.
fn samples(script: &Arc<Script>) -> Vec<(f64, usize, Sample)> {
    let count = script.carrier.routers.len();
    let mut decoders: Vec<_> = (0..count).map(|_| Router::new(Arc::default())).collect();
    let (mut scratch, mut found) = (Scratch::default(), Vec::new());
    let victim = Sample::destination_of(VICTIM.parse().unwrap());
    for (at_s, router, bytes) in datagrams(script, 0..count, 75.0) {
        let read = decoders[router].on_datagram(
            Mono(Duration::from_secs_f64(at_s)),
            0,
            &bytes,
            &mut scratch,
            |it| {
                found.extend(
                    it.samples
                        .iter()
                        .filter(|it| it.destination == victim && is_syn(it))
                        .map(|&it| (at_s, router, it)),
                );
            },
        );
        assert!(read.is_ok() || at_s < 10.0, "{read:?} at {at_s} s, when every template has been sent");
    }
    found
}

fn millions<'a>(samples: impl IntoIterator<Item = &'a (f64, usize, Sample)>) -> f64 {
    samples.into_iter().map(|(.., sample)| f64::from(sample.weight)).sum::<f64>() / 1e6
}

#[track_caller]
fn assert_near(millions: f64, expected: f64) {
    assert!((millions / expected - 1.0).abs() < 0.1, "{millions} million packets, not {expected}");
}

#[test]
fn a_flood_has_its_size_and_shape_in_every_format() {
    for format in ["sflow", "ipfix-sections", "ipfix-packets", "ipfix", "netflow9", "netflow5"] {
        let samples = samples(&script(&format!("formats = ['{format}']"), ""));
        assert_near(millions(&samples), 10.0);
        let is_cached = format == "ipfix" || format.starts_with("netflow");
        let first_s = samples[0].0 - if is_cached { 10.0 } else { 0.0 };
        assert!((20.0..21.0).contains(&first_s), "{format}: {first_s}");
    }
}

#[test]
fn a_router_keeps_to_its_limit_and_owns_up_to_the_rest() {
    let samples = samples(&script("limit = 100, sampling = 128, median_gbps = 0.02", ""));
    for router in 0..8 {
        let own: Vec<_> = samples.iter().filter(|it| it.1 == router).collect();
        assert!((900..1020).contains(&own.len()), "{}", own.len());
    }
    assert_near(millions(&samples), 10.0);
}

#[test]
fn a_guard_sees_the_flood_until_it_is_discarded_and_its_standby_never() {
    let samples = samples(&script("guards = 2, standby = 1", "discarded_after_s = 6"));
    let of = |routers: Range<usize>| samples.iter().filter(move |it| routers.contains(&it.1));
    assert_near(millions(of(0..8).filter(|it| it.2.flags & Sample::DISCARDED != 0)), 4.0);
    assert!((millions(of(8..9)) - 6.0).abs() < 1.0 && of(9..10).count() == 0);
}

#[test]
fn each_lie_changes_only_what_the_liars_send() {
    for (lie, least, most) in [("hide", 0.0, 0.01), ("hold", 39.0, 46.0), ("inflate", 2000.0, 3000.0)] {
        let script = script("liars = 0.25", &format!("lie = '{lie}'"));
        let (lies, honest): (Vec<_>, Vec<_>) =
            samples(&script).into_iter().partition(|it| script.carrier.routers[it.1].lies);
        assert_near(millions(&honest), 7.5);
        assert!((least..=most).contains(&millions(&lies)), "{lie}: {}", millions(&lies));
    }
}

#[test]
fn drowning_loses_datagrams_and_pulses_pause() {
    let count = |attack| samples(&script("flush_ms = 20", attack)).len() as f64;
    assert_near(count("loss = 0.6") / count(""), 0.4);
    assert_near(count("pulse_s = [1, 1]") / count(""), 0.5);
}

#[test]
fn routers_send_the_same_in_order_however_they_are_split() {
    let script = script("guards = 2", "loss = 0.2\ndelay_ms = [0, 300]");
    let whole = datagrams(&script, 0..10, 25.0);
    assert!(whole.is_sorted_by(|a, b| a.0 <= b.0) && whole.iter().all(|it| it.2.len() <= 1400));
    let part: Vec<_> = whole.into_iter().filter(|it| (3..9).contains(&it.1)).collect();
    assert!(!part.is_empty() && part == datagrams(&script, 3..9, 25.0));
}
