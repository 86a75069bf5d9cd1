//! A stream that is too much for its budget.

use floodwatch_model::sample::Sample;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::path::*;

const THIN: u32 = 0x0a01_0203;
const LOUD: u32 = 0x0a02_0000;
/// That of one of 10,000 lone vantages.
const PAGES_PER_S: f64 = 16.0 * 2.0 / 3.0;

/// 20,000 samples a second to addresses that differ in so many bits, beside a flood of 10 and a calm of 60.
fn beside_a_thin_flood(bits: u32) -> impl FnMut(&mut SmallRng, usize) -> Vec<Sample> {
    let mut step = 0;
    move |rng, _| {
        step += 1;
        let mut samples = Vec::from_iter((0..100).map(|_| syn(LOUD + rng.random_range(0..1 << bits))));
        samples.extend((step % 20 == 0).then(|| syn(THIN)));
        samples.extend(rng.random_bool(0.3).then(|| syn(rng.random::<u32>() | 1 << 31)));
        samples
    }
}

#[test]
fn a_loud_host_or_carpet_costs_a_thin_flood_nothing_and_keeps_its_size() {
    for bits in [0, 8, 12, 16] {
        let mut path = Path::new(1, 1, PAGES_PER_S);
        path.run(42_000, beside_a_thin_flood(bits));
        let thin = path
            .samples
            .iter()
            .filter(|(.., it)| it.destination() as u32 == THIN && it.entry.at > START + 2000);
        assert!(thin.clone().count() >= 390, "{} with {bits} bits", thin.count());
        assert!(
            thin.clone()
                .all(|(_, given_at, it)| it.packets() == WEIGHT as f32 && given_at - it.entry.at < 300)
        );
        assert_near(path.packets(0..40_000, |_, to| to >> 16 == LOUD >> 16), 8e5 * f64::from(WEIGHT), 0.06);
        assert_eq!(path.heard_ms(0, 0..40_000), 40_000.0);
        assert!(path.ends[0].sender.statistics().pages as f64 <= 42.0 * PAGES_PER_S + 8.0);
    }
}

#[test]
fn a_router_that_sprays_all_addresses_thins_only_its_own_samples() {
    let mut path = Path::new(8, 1, 100.0);
    let spray = |rng: &mut SmallRng| Vec::from_iter((0..200).map(|_| syn(rng.random())));
    path.run(21_000, |rng, router| if router == 0 { spray(rng) } else { steady(rng, router) });
    assert_near(path.packets(1000..20_000, |router, _| router == 0), 7.6e5 * f64::from(WEIGHT), 0.05);
    let others = path.samples.iter().filter(|(router, _, it)| *router > 0 && it.entry.at > START + 1000);
    assert!(others.clone().all(|(.., it)| it.packets() == WEIGHT as f32));
    assert_eq!(path.heard_ms(5, 0..20_000), 20_000.0);
}

#[test]
fn an_onset_is_not_thinned() {
    let mut path = Path::new(1, 1, PAGES_PER_S);
    path.idle(2000);
    path.run(200, |_, _| vec![syn(LOUD); 20]);
    assert!(
        path.samples[..100]
            .iter()
            .all(|(_, given_at, it)| it.packets() == WEIGHT as f32 && *given_at < START + 2060)
    );
}
