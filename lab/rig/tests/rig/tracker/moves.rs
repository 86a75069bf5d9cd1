//! Liars that change their move each second, against a host's flood, a carpet or a service.
//!
//! `LIAR_SEEDS=2000` searches for longer.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

/// The first four of sixteen routers lie.
const LIARS: Range<usize> = 0..4;
const HONEST: Range<usize> = 4..16;
const VICTIMS: [&str; 4] = [HOST, HOST, "10.1.2.64/26", "10.1.16.0/21"];
const VECTORS: [Vector; 7] =
    [Vector::Syn, Vector::Ack, Vector::Rst, Vector::Ntp, Vector::Udp, Vector::Icmp, Vector::Gre];

/// What the liars sample in one second, each at a rate of its own.
fn draw_move(rng: &mut SmallRng, victim: &str, from_s: f64) -> Vec<Traffic> {
    let near = *["10.1.2.0/24", "10.1.0.0/16", "10.1.2.192/27", "10.1.2.65"].choose(rng).unwrap();
    let moves = [
        (true, "10.128.0.0/9", 1e4),
        (false, victim, 2e3),
        (true, victim, 1e3),
        (true, near, 2e3),
        (false, "10.1.0.0/16", 2e3),
    ];
    let ((is_flood, to, samples), vector) = (*moves.choose(rng).unwrap(), *VECTORS.choose(rng).unwrap());
    let own = |liar| {
        let times = 1 << rng.random_range(0..20);
        let pps = samples * 1024.0 * f64::from(times);
        let lie = if is_flood { forgery(vector, to, pps) } else { web(to, pps) };
        lie.coarser(times).through([liar]).during(from_s..from_s + 1.0)
    };
    LIARS.map(own).collect()
}

#[test]
fn decoys_forged_services_silence_and_rates_change_nothing() {
    for seed in 0..std::env::var("LIAR_SEEDS").map_or(6, |count| count.parse().unwrap()) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (victim, is_flood) = (*VICTIMS.choose(rng).unwrap(), rng.random_ratio(2, 3));
        let truth = match is_flood {
            true => flood(*[Vector::Syn, Vector::Ntp].choose(rng).unwrap(), victim, 4e6),
            false => [web, game].choose(rng).unwrap()(victim, 1.2e5),
        };
        let mut scene = in_each_layout()[seed as usize % 3](42.0).seed(seed).routers(16).tolerating(4);
        for from_s in (27..42).map(f64::from) {
            scene = scene.with_all(draw_move(rng, victim, from_s));
            if rng.random_ratio(1, 8) {
                scene = scene.fault(from_s..from_s + 2.0, Fault::Silence(LIARS));
            }
        }
        let outcome = run(scene.with(truth.through(HONEST).during(WARM..35.0)));
        if is_flood {
            let attack = outcome.assert_one(victim, WARM..30.6, 37.0..41.0);
            assert!(attack.vectors.len() == 1 && attack.peak.pps < 16_000_000, "{outcome}");
        } else {
            outcome.assert_victims([]);
        }
    }
}

#[test]
fn nor_do_they_beside_more_decoys_than_there_is_room_for() {
    for seed in 0..2 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (victim, vector) = (*VICTIMS.choose(rng).unwrap(), *VECTORS.choose(rng).unwrap());
        let scene = in_each_layout()[seed as usize](42.0).seed(seed).routers(16).tolerating(4);
        let moves = Vec::from_iter((27..42).flat_map(|from_s| draw_move(rng, victim, from_s.into())));
        let decoys = forgery(Vector::Ntp, "32.0.0.0/3", 1.2e4 * 131_072.0).coarser(128).through(LIARS);
        // The hub finds no room. If it began after the first five seconds, it would be a rise like any flood of GRE.
        let honest =
            [gre_hub("10.7.0.1", 4e5).during(4.0..42.0), flood(vector, victim, 1.6e7).during(WARM..35.0)];
        let scene = scene.with_all(moves).with(decoys).with_all(honest.map(|it| it.through(HONEST)));
        run(scene.checked_every(1999)).assert_one(victim, WARM..31.0, 37.0..41.0);
    }
}
