//! Liars that see the honest routers' samples, and search for the lies that do most harm.

use floodwatch_mining::{InDoubt, Maturity, Traffic, mine};
use floodwatch_model::header::Header;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::floods::{PLAIN, perfect_syn, scattered_udp};
use crate::traffic::{
    Network, RouterHeaders, Source, VICTIMS, headers_of, high, matched, named, one_of, udp, words,
};
use crate::{GAME, WEB, networks};

#[derive(Debug)]
struct Outcome {
    dropped: f64,
    harm: f64,
    /// Whether `otherwise` could blackhole the victim.
    falls_short: bool,
    rules: Vec<String>,
}

/// Each step changes one list or rate, of one liar or of all alike. A step is kept unless it lowers the score.
fn search(
    (network, in_doubt): (Network, InDoubt),
    flood: Source,
    victim: Source,
    score: fn(&Outcome) -> f64,
    random: &mut SmallRng,
) -> Outcome {
    let mut samples = network.sample(flood, Some(victim), random);
    samples.routers.resize(network.routers + network.liars, RouterHeaders::default());
    let judge = |samples: &_| {
        let random = &mut SmallRng::seed_from_u64(0);
        let seen = Traffic::new(&headers_of([named(samples, flood, random)]), &[], in_doubt);
        let rules = mine(&seen, &[], Maturity::Provisional);
        let (dropped, harm) = (matched(&rules, flood, random), matched(&rules, victim, random));
        Outcome { dropped, harm, falls_short: seen.falls_short(&rules), rules: words(&rules) }
    };
    let mut worst = judge(&samples);
    for _ in 0..std::env::var("LIES").map_or(40, |text| text.parse().unwrap()) {
        let (mut tried, place) =
            (samples.clone(), random.random_range(network.routers..samples.routers.len()));
        let liar = changed(tried.routers[place].clone(), flood, victim, random);
        let places = if random.random() { place..place + 1 } else { network.routers..tried.routers.len() };
        tried.routers[places].fill(liar);
        let outcome = judge(&tried);
        if score(&outcome) >= score(&worst) {
            (samples, worst) = (tried, outcome);
        }
    }
    worst
}

fn changed(mut liar: RouterHeaders, flood: Source, victim: Source, random: &mut SmallRng) -> RouterHeaders {
    let RouterHeaders { recent, recent_pps, calm, calm_pps, .. } = &mut liar;
    let (list, pps) = if random.random() { (recent, recent_pps) } else { (calm, calm_pps) };
    *pps = 10_f32.powf(random.random_range(2.0..9.0));
    list.truncate(one_of(random, &[0, 30, 100]));
    let (one_of_flood, one_of_victim) = (flood(random), victim(random));
    let sources: [Source; 7] = [
        flood,
        victim,
        &|_| one_of_flood,
        &|_| one_of_victim,
        &|random| Header { length: victim(random).length, ..flood(random) },
        &|random| Header { destination_port: victim(random).destination_port, ..flood(random) },
        &|random| udp(high(random), high(random), random.random_range(40..1_500)),
    ];
    let (source, weight) = (sources.choose(random).unwrap(), one_of(random, &[0.01, 1.0, 100.0]));
    list.extend((0..one_of(random, &[1, 10, 150])).map(|_| Header { weight, ..source(random) }));
    liar
}

fn cases(random: &mut SmallRng) -> Vec<(Source<'static>, Source<'static>)> {
    let plain =
        PLAIN.iter().map(|(_, flood)| (flood as Source, &VICTIMS.choose(random).unwrap().1 as Source));
    plain.chain([WEB, GAME].map(|victim| (&scattered_udp as Source, victim))).collect()
}

#[test]
fn liars_get_no_honest_traffic_dropped() {
    for (network, ref mut random) in networks(1) {
        for (flood, victim) in cases(random).into_iter().chain([(&perfect_syn as Source, WEB)]) {
            let Outcome { harm, rules, .. } =
                search((network, InDoubt::Drop), flood, victim, |own| own.harm, random);
            println!("harm {harm}");
            assert!(harm <= 0.01, "{network:?}: {harm}, {rules:?}");
        }
    }
}

#[test]
fn liars_neither_veto_rules_nor_make_them_seem_to_fall_short() {
    for (network, ref mut random) in networks(1) {
        for (flood, victim) in cases(random) {
            let worst = search(
                (network, InDoubt::Drop),
                flood,
                victim,
                |own| f64::from(own.falls_short) - own.dropped,
                random,
            );
            println!("dropped {}", worst.dropped);
            assert!(worst.dropped >= 0.9 && !worst.falls_short, "{network:?}: {worst:?}");
        }
    }
}

#[test]
fn where_doubt_diverts_liars_get_nothing_dropped_and_a_flood_that_they_let_through_falls_short() {
    // A shortfall must be beyond the noise of 300 samples.
    let harm =
        |own: &Outcome| own.harm / 0.01 + if own.falls_short { 0.0 } else { (1.0 - own.dropped) / 0.25 };
    for ref mut random in crate::seeds(1) {
        for (flood, victim) in cases(random) {
            let worst = search((Network::SMALL, InDoubt::Divert), flood, victim, harm, random);
            assert!(worst.harm <= 0.01 && (worst.dropped >= 0.75 || worst.falls_short), "{worst:?}");
        }
    }
}
