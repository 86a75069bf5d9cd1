//! What a customer is shown of a carpet that covers another's prefix. `bank` has the upper half of `acme`'s 10.9.9.0/24.

use floodwatch_evidence::archive::{Archive, Limits};
use floodwatch_evidence::effect::effect;
use floodwatch_evidence::profile::{Profile, RouterSet, Side};
use floodwatch_evidence::series::{FloodSeries, Series, Step};
use floodwatch_evidence::subscriber::Senders;
use floodwatch_evidence::wire::{AttackKey, Subject};
use floodwatch_model::attack::Attack;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::sight::Sight;
use floodwatch_model::time::UnixMs;
use rand::prelude::*;
use tempfile::TempDir;

use crate::bench::{Bench, WEIGHT, assert_near, syn};

const CARPET: &str = "10.9.9.0/24";
/// Of one SYN's sample a second.
const BPS: f64 = 64.0 * 8.0 * WEIGHT as f64;

fn begin(bench: &mut Bench, victim: &str) -> Attack {
    let attack = Attack { customer: Some("acme".into()), ..bench.attack(victim, &[1, 3, 6]) };
    bench.open.push(attack.clone());
    attack
}

fn archive(masks: bool) -> (TempDir, Archive) {
    let dir = TempDir::new().unwrap();
    let archive =
        Archive::open(dir.path(), Limits { since: UnixMs(0), bytes: 1 << 30, masks, has_room: true }, 1);
    (dir, archive)
}

/// As a server's disk has it.
fn filed(bench: &Bench, attack: &Attack, masks: bool) -> Profile {
    let ((_dir, archive), key) = (archive(masks), AttackKey::of(attack));
    archive.add(&key, bench.saved[&key].clone()).unwrap();
    archive.profile(&key)
}

fn shown(bench: &Bench, attack: &Attack, mut profile: Profile) -> Profile {
    profile.narrow(Sight::of_attack(bench.topology.prefixes(), attack), attack.victim.unwrap(), false);
    profile
}

/// The known steps of what was offered and discarded, in SYNs' samples a second.
fn steps(bench: &Bench, attack: &Attack, profile: &Profile) -> [Vec<f64>; 2] {
    let effect = effect(profile, &Default::default(), attack, &Senders::of(bench.topology.clone()));
    let known = |all: Vec<Option<u64>>| all.into_iter().flatten().map(|bps| bps as f64 / BPS).collect();
    [effect.offered_bps, effect.discarded_bps].map(known)
}

#[test]
fn nothing_that_is_sent_to_one_customer_changes_what_another_is_shown() {
    for seed in 0..12 {
        let (mut bench, mut rng) = (Bench::new(), SmallRng::seed_from_u64(seed));
        let attack = begin(&mut bench, CARPET);
        bench.play(&[1, 3, 6], 200, syn("10.9.9.7", 80));
        for round in 0..4 {
            // The first seed's bank is left in peace.
            for _ in 0..if seed == 0 { 0 } else { rng.random_range(u32::from(round == 2)..3) } {
                let flags = Sample::SYN | (Sample::DISCARDED * rng.random_range(0..2));
                let flood = Sample { flags, ..syn(&format!("10.9.9.{}", rng.random_range(128..256)), 443) };
                bench.play(&[rng.random_range(1..=6), 6], rng.random_range(300..600), flood);
            }
            bench.run(2.0);
            bench.streams.truncate(1);
        }
        bench.loss = if seed % 3 == 2 { 0.1 } else { 0.0 };
        let live = bench.ask(&attack, &[Subject::Steps]).whole;
        bench.loss = 0.0;
        bench.end_all();
        bench.run(5.0);
        for profile in [live, filed(&bench, &attack, false), filed(&bench, &attack, true)] {
            let [all, _] = steps(&bench, &attack, &profile);
            assert_eq!(all.iter().any(|&step| step > 1000.0), seed > 0, "operators see it all: {all:?}");
            let own = shown(&bench, &attack, profile);
            let [offered, discarded] = steps(&bench, &attack, &own);
            assert!(offered.len() >= 4, "seed {seed}: {offered:?}");
            assert!(offered.iter().all(|&step| step < 780.0), "seed {seed}: {offered:?}");
            assert_near(offered[..4].iter().sum::<f64>() / 4.0, 600.0, 0.1);
            assert!(discarded.iter().all(|&step| step == 0.0), "seed {seed}: {discarded:?}");
            assert!(own.headers().all(|header| header.destination_port == 80));
            assert!(own.headers().count() >= 1000, "seed {seed}: {} headers", own.headers().count());
        }
    }
}

#[test]
fn a_masked_header_is_hidden_once_any_address_that_it_may_stand_for_is_anothers() {
    let mut bench = Bench::new();
    let attack = begin(&mut bench, "10.1.0.0/23");
    ["10.1.0.7", "10.1.0.200", "10.1.1.7"].into_iter().for_each(|to| bench.play(&[1], 20, syn(to, 80)));
    bench.run(3.0);
    bench.end_all();
    bench.run(3.0);
    for (banks, plain, masked) in [
        ("10.2.0.0/24", &["10.1.0.200", "10.1.0.7", "10.1.1.7"][..], &["10.1.0.0", "10.1.1.0"][..]),
        ("10.1.0.128/25", &["10.1.0.7", "10.1.1.7"], &["10.1.1.0"]),
        ("10.1.1.0/30", &["10.1.0.200", "10.1.0.7", "10.1.1.7"], &["10.1.0.0"]),
    ] {
        bench.list(&[("10.0.0.0/8", "acme"), (banks, "bank")]);
        for (masks, expected) in [(false, plain), (true, masked)] {
            let own = shown(&bench, &attack, filed(&bench, &attack, masks));
            let hosts =
                std::collections::BTreeSet::from_iter(own.headers().map(|it| it.destination.to_string()));
            assert!(hosts.iter().eq(expected), "{banks}: {hosts:?}");
        }
    }
}

#[test]
fn a_former_customers_steps_end_when_the_prefix_changes_hands() {
    let mut bench = Bench::new();
    let attack = begin(&mut bench, "10.1.0.7");
    bench.play(&[1, 3, 6], 200, syn("10.1.0.7", 80));
    bench.run(4.0);
    bench.list(&[("10.1.0.0/24", "bank")]);
    bench.run(4.0);
    bench.end_all();
    bench.run(3.0);
    let profile = filed(&bench, &attack, false);
    assert_near(steps(&bench, &attack, &profile)[0][6], 600.0, 0.1);
    assert!(profile.headers().any(|it| it.at_ms.0 > attack.began_ms.0 + 6000));
    let own = shown(&bench, &attack, profile);
    let [offered, _] = steps(&bench, &attack, &own);
    assert_near(offered[2], 600.0, 0.1);
    assert_eq!((&offered[4..8], own.headers().count()), (&[0.0; 4][..], 0));
}

/// 0.8.0 wrote it, of 8 samples a second to `acme` and 500 to `bank`.
#[test]
fn a_carpet_of_version_1_opens_and_shows_its_steps_only_to_a_customer_that_had_all_of_it() {
    let (mut bench, (dir, archive)) = (Bench::new(), archive(false));
    let attack = Attack { entrances: Vec::new(), ..begin(&mut bench, CARPET) };
    let folder = dir.path().join("profiles/20833");
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join("1800000011000-r0-1-1"), include_bytes!("../fixtures/profile-v1-carpet"))
        .unwrap();
    archive.tidy();
    let profile = archive.profile(&AttackKey::of(&attack));
    let all = steps(&bench, &attack, &profile);
    assert_eq!((profile.headers().count(), profile.rank(), all[0].len()), (31, 1485, 5));
    assert_eq!([all[0][0], all[1][0]], [270_483_456.0 / BPS, 6.0]);
    let own = shown(&bench, &attack, profile.clone());
    assert_eq!((own.headers().count(), steps(&bench, &attack, &own)), (31, Default::default()));
    bench.list(&[(CARPET, "acme")]);
    let own = shown(&bench, &attack, profile.clone());
    assert_eq!(steps(&bench, &attack, &own), <[Vec<f64>; 2]>::default(), "bank has left since");
    bench.list(&[(CARPET, "beta")]);
    let mut own = profile;
    own.narrow(Sight::of_attack(bench.topology.prefixes(), &attack), attack.victim.unwrap(), true);
    assert_eq!(steps(&bench, &attack, &own), all);
}

/// The attack is open at the upgrade, and its prefix changes hands after that.
#[test]
fn a_host_keeps_its_steps_of_version_1_through_a_handover_and_gains_none() {
    let mut bench = Bench::new();
    let attack = begin(&mut bench, "10.1.0.7");
    bench.list(&[("10.1.0.0/24", "bank")]);
    let [flood, none] = [8e9, 0.0].map(|bps| Some(Step::new(bps, bps)));
    let series = |steps: &[_]| Series { step_s: 1, steps: steps.to_vec(), has_marks: true };
    let mut both = FloodSeries { all: series(&[flood]), own: Some(series(&[])) };
    both.merge(FloodSeries { all: series(&[None, flood, flood]), own: Some(series(&[None, flood, none])) });
    let mut profile = Profile::default();
    profile.series.insert((RouterSet(VantageId(1)), Side::Entering), both);
    let own = shown(&bench, &attack, profile).series.pop_first().unwrap().1;
    assert_eq!(own.all, series(&[flood, flood, none]));
}
