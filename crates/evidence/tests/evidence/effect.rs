use std::time::Duration;

use floodwatch_evidence::effect::{effect, passage};
use floodwatch_evidence::subscriber::{Progress, Reading, Senders};
use floodwatch_evidence::wire::{AttackKey, Item, Subject};
use floodwatch_model::attack::{Attack, Entrance, Vector};
use floodwatch_model::effect::Effect;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::bench::{Bench, LONE, Station, Stream, WEIGHT, assert_near, collector, download, syn};

const VICTIM: &str = "10.0.0.7";
/// Of one SYN's sample a second.
const BPS: f64 = 64.0 * 8.0 * WEIGHT as f64;

fn dropped(sample: Sample) -> Sample {
    Sample { flags: sample.flags | Sample::DISCARDED, ..sample }
}

fn read(bench: &mut Bench, attack: &Attack) -> Effect {
    let Reading { whole, rates, .. } = bench.ask(attack, &[Subject::Steps, Subject::Rates]);
    effect(&whole, &rates, attack, &Senders::of(bench.topology.clone()))
}

/// As the servers' disks have it.
fn saved(bench: &Bench, attack: &Attack) -> Effect {
    let attack = Attack { ended_ms: Some(bench.now.wall), ..attack.clone() };
    let senders = Senders::of(bench.topology.clone());
    effect(&bench.saved[&AttackKey::of(&attack)], &Default::default(), &attack, &senders)
}

/// Each step is near so many SYNs' samples a second.
#[track_caller]
fn assert_steps(steps: &[Option<u64>], per_s: f64, share: f64) {
    for step in steps {
        let found = step.unwrap_or_else(|| panic!("a step is not known: {steps:?}")) as f64 / BPS;
        assert!((found - per_s).abs() <= share * per_s, "{found} is not near {per_s}: {steps:?}");
    }
}

fn leaking(effect: &Effect) -> Vec<u32> {
    effect.leaking.iter().map(|leak| leak.vantage.0).collect()
}

#[test]
fn each_bit_counts_once_through_twins_overlapping_collectors_and_a_lone_vantage_and_the_leak_is_named() {
    let (mut bench, flood) = (Bench::new(), syn(VICTIM, 80));
    bench.play(&[1, 2, 3, 5, 6], 1000, download(VICTIM));
    let attack = bench.begin(VICTIM, &[1, 3, 6]);
    bench.play(&[1, 3, 6], 500, flood);
    bench.run(5.0);
    assert_eq!(read(&mut bench, &attack).leaking, []);
    bench.streams.pop();
    bench.play(&[1, 6], 500, dropped(flood));
    bench.play(&[3], 2000, flood);
    bench.run(6.0);
    let found = read(&mut bench, &attack);
    assert_eq!((found.from_ms, found.step_ms, found.offered_bps.len()), (attack.began_ms, 1000, 10));
    assert_eq!(leaking(&found), [3]);
    assert_near(found.leaking[0].bps as f64, 2000.0 * BPS, 0.1);
    assert!(found.leaking[0].note.as_ref().unwrap().contains("never marked"));
    bench.end_all();
    bench.run(1.0);
    for own in [found, saved(&bench, &attack)] {
        assert_steps(&own.offered_bps[..5], 1500.0, 0.1);
        assert_steps(&own.discarded_bps[..5], 0.0, 0.0);
        assert_steps(&own.offered_bps[6..10], 3000.0, 0.1);
        assert_steps(&own.discarded_bps[6..10], 1000.0, 0.1);
    }
}

#[test]
fn a_host_inside_a_carpet_counts_once_from_its_onset_whichever_is_named_first() {
    for is_host_first in [false, true] {
        let mut bench = Bench::new();
        let (carpet, host) = (bench.attack("10.0.0.0/24", &[1, 2]), bench.attack(VICTIM, &[1, 2]));
        bench.play(&[1, 2], 300, syn("10.0.0.200", 80));
        bench.play(&[1, 2], 600, syn(VICTIM, 80));
        for attack in if is_host_first { [&host, &carpet] } else { [&carpet, &host] } {
            bench.open.push(attack.clone());
            bench.run(3.0);
        }
        assert_steps(&read(&mut bench, &carpet).offered_bps[..5], 600.0, 0.2);
        assert_steps(&read(&mut bench, &host).offered_bps[..5], 1200.0, 0.2);
    }
}

#[test]
fn a_guard_that_sees_what_has_passed_is_neither_added_nor_blamed() {
    let (mut bench, flood) = (Bench::new(), syn("203.0.113.7", 80));
    let attack = bench.begin("203.0.113.7", &[1, 3, 5]);
    bench.play(&[1, 3], 800, dropped(flood));
    bench.play(&[1, 3], 200, flood);
    bench.play(&[5], 400, flood);
    bench.run(6.0);
    let found = read(&mut bench, &attack);
    assert_steps(&found.offered_bps[..5], 2000.0, 0.1);
    assert_eq!(found.leaking, []);
}

#[test]
fn no_router_is_blamed_for_rules_that_fit_only_half_or_for_the_victims_own_traffic() {
    let (mut bench, flood) = (Bench::new(), syn(VICTIM, 80));
    let attack = bench.begin(VICTIM, &[1, 2, 3]);
    bench.play(&[1, 2], 300, dropped(flood));
    bench.play(&[1, 2], 250, flood);
    bench.play(&[3], 2, dropped(flood));
    bench.play(&[3], 2, flood);
    bench.play(&[5], 20, flood);
    for _ in 0..100 {
        bench.run(1.0);
        assert_eq!(read(&mut bench, &attack).leaking, []);
    }
}

#[test]
fn a_listed_entrance_that_has_only_the_victims_own_traffic_does_not_leak() {
    let (mut bench, flood) = (Bench::new(), syn(VICTIM, 80));
    let attack = bench.begin(VICTIM, &[1, 2, 3, 6]);
    bench.play(&[1, 2], 2000, dropped(flood));
    bench.play(&[3], 20, flood);
    bench.play(&[6], 100, flood);
    bench.run(5.0);
    assert_eq!(leaking(&read(&mut bench, &attack)), [6]);
}

#[test]
fn drops_are_unknown_where_exports_cannot_mark_them() {
    let mut bench = Bench::new();
    let attack = bench.begin(VICTIM, &[4]);
    bench.play(&[4], 500, syn(VICTIM, 80));
    bench.run(5.0);
    let found = read(&mut bench, &attack);
    assert_steps(&found.offered_bps[..4], 500.0, 0.1);
    assert_eq!(found.discarded_bps, [None; 4]);
}

#[test]
fn a_cached_flow_is_spread_over_its_span_and_a_step_waits_for_the_cache() {
    let mut bench = Bench::new();
    let (attack, flow) = (bench.begin(VICTIM, &[1, 2]), Sample { weight: 100 * WEIGHT, ..syn(VICTIM, 80) });
    bench.cache_timeout = Some(Duration::from_secs(10));
    bench.play(&[1], 1, dropped(flow));
    bench.play(&[2], 1, flow);
    bench.run(45.0);
    let found = read(&mut bench, &attack);
    assert_eq!((found.offered_bps.len(), leaking(&found)), (34, vec![2]));
    assert_steps(&found.offered_bps, 200.0, 0.01);
    assert_steps(&found.discarded_bps, 100.0, 0.01);
    assert_near(found.leaking[0].bps as f64, 100.0 * BPS, 0.3);
}

#[test]
fn a_new_vector_counts_from_its_onset_although_it_is_named_later() {
    let mut bench = Bench::new();
    let attack = bench.begin(VICTIM, &[1, 2]);
    bench.play(&[1, 2], 500, syn(VICTIM, 80));
    bench.run(3.0);
    bench.streams.clear();
    bench.play(&[1, 2], 500, Sample { protocol: Sample::ICMP, flags: 0, ..syn(VICTIM, 0) });
    bench.run(2.0);
    bench.open[0].vectors.push(Vector::Icmp);
    bench.run(3.0);
    assert_steps(&read(&mut bench, &attack).offered_bps[..7], 1000.0, 0.1);
}

#[test]
fn steps_outlast_a_server_and_one_twin_and_are_unknown_while_no_sender_has_heard_the_flood() {
    let mut bench = Bench::new();
    let attack = bench.begin(VICTIM, &[1, 6]);
    bench.play(&[1, 6], 500, syn(VICTIM, 80));
    // The second save comes meanwhile.
    bench.run(10.0);
    bench.senders.remove(&collector(1));
    bench.senders.remove(&LONE);
    bench.restart_server();
    bench.run(5.0);
    bench.senders.insert(LONE, Station::start(bench.now.mono, LONE));
    bench.run(25.0);
    bench.end_all();
    bench.run(1.0);
    let steps = saved(&bench, &attack).offered_bps;
    assert_steps(&steps[..7], 1000.0, 0.1);
    assert_eq!(steps[9..15], [None; 6]);
    assert_steps(&steps[16..40], 1000.0, 0.1);
}

#[test]
fn a_reader_need_not_wait_for_a_dead_twin() {
    let mut bench = Bench::new();
    let attack = bench.begin(VICTIM, &[1]);
    bench.play(&[1], 500, syn(VICTIM, 80));
    bench.run(2.0);
    bench.senders.remove(&collector(1));
    bench.server.on_reader(bench.now, &attack, &[Subject::Rates]);
    let progress = |bench: &Bench| bench.server.progress(&AttackKey::of(&attack), &[Subject::Rates]);
    assert_eq!(progress(&bench), Progress::Waiting);
    bench.run(0.06);
    assert_eq!(progress(&bench), Progress::Covered);
}

#[test]
fn a_long_attack_has_single_seconds_for_ten_minutes_and_then_longer_steps() {
    let mut bench = Bench::new();
    let attack = bench.begin(VICTIM, &[1, 6]);
    bench.play(&[1, 6], 50, syn(VICTIM, 80));
    bench.run(601.0);
    let found = read(&mut bench, &attack);
    assert_eq!((found.step_ms, found.offered_bps.len()), (1000, 600));
    bench.run(800.0);
    bench.end_all();
    bench.run(1.0);
    let found = saved(&bench, &attack);
    assert_eq!((found.step_ms, found.offered_bps.len()), (4000, 351));
    assert_steps(&found.offered_bps[..350], 100.0, 0.01);
}

#[test]
fn steps_from_before_a_watch_are_unknown_where_the_picks_are_too_few() {
    let mut bench = Bench::new();
    bench.play(&[1, 2], 100_000, download("10.0.0.8"));
    bench.run(3.0);
    let attack = bench.attack(VICTIM, &[1, 2]);
    bench.play(&[1, 2], 50, syn(VICTIM, 80));
    bench.run(2.0);
    bench.open.push(attack.clone());
    bench.run(4.0);
    let steps = read(&mut bench, &attack).offered_bps;
    assert_eq!(steps[..2], [None; 2]);
    assert_steps(&steps[3..5], 100.0, 0.01);
}

/// Ten thousand attacks, and so many samples a second for each of them at routers 1 and 2.
fn begin_campaign(bench: &mut Bench, per_s: u32) -> Vec<Attack> {
    let first = syn("10.1.0.0", 80);
    let sample = move |rng: &mut SmallRng| Sample {
        destination: first.destination + rng.random_range(0..10_000),
        ..first
    };
    bench.streams.push(Stream { routers: vec![1, 2], per_s: 10_000 * per_s, sample: Box::new(sample) });
    (0..10_000).map(|k| bench.begin(&format!("10.1.{}.{}", k / 256, k % 256), &[1, 2])).collect()
}

#[test]
fn an_attack_that_somebody_reads_is_sampled_in_full_amid_a_campaign() {
    let mut bench = Bench::new();
    bench.senders.remove(&collector(2));
    begin_campaign(&mut bench, 20);
    let attack = bench.begin(VICTIM, &[1, 2]);
    bench.play(&[1, 2], 50, syn(VICTIM, 80));
    bench.run(3.0);
    read(&mut bench, &attack);
    bench.run(6.0);
    assert_steps(&read(&mut bench, &attack).offered_bps[4..8], 100.0, 0.01);
}

#[test]
fn a_large_flood_is_measured_well_among_many_small_ones_that_are_detailed_too() {
    let mut bench = Bench::new();
    let attack = bench.begin(VICTIM, &[1, 2]);
    bench.play(&[1, 2], 2000, syn(VICTIM, 80));
    for victim in (0..500).map(|k| format!("10.1.{}.{}", k / 256, k % 256)) {
        let small = bench.attack(&victim, &[1, 2]);
        bench.server.on_reader(bench.now, &small, &[Subject::Steps]);
        bench.play(&[1, 2], 4, syn(&victim, 80));
        bench.run(0.02);
    }
    bench.run(10.0);
    assert_steps(&read(&mut bench, &attack).offered_bps[10..19], 4000.0, 0.1);
}

#[test]
fn a_campaign_keeps_its_last_steps_although_saving_it_takes_minutes() {
    let mut bench = Bench::new();
    bench.senders.remove(&collector(2));
    let attacks = begin_campaign(&mut bench, 1);
    bench.run(20.0);
    bench.end_all();
    bench.run(5.0);
    bench.loss = 1.0;
    bench.run(130.0);
    bench.loss = 0.0;
    bench.run(100.0);
    let is_whole =
        |attack: &&Attack| saved(&bench, attack).offered_bps.iter().skip(4).flatten().count() >= 16;
    assert_eq!(attacks.iter().filter(is_whole).count(), attacks.len());
}

/// Each router has so many samples a second of the flood dropped, and so many passing. All have marked some other drop,
/// but for router 3. The attack's sure size is 1,000 a second.
fn passes(routers: &[(u32, u32, u32)]) -> Option<bool> {
    passes_beside(VICTIM, 0, routers)
}

/// So many samples a second more pass each router, which are the victim's `own` and no rise.
fn passes_beside(victim: &str, own: u32, routers: &[(u32, u32, u32)]) -> Option<bool> {
    let (mut bench, flood) = (Bench::new(), syn(victim, 80));
    let rise = |&(router, discarded, passing): &(u32, u32, u32)| {
        let samples = u64::from(discarded + passing);
        Entrance { vantage: VantageId(router), pps: samples * u64::from(WEIGHT), bps: samples * BPS as u64 }
    };
    let entrance_rates = routers.iter().map(rise).collect();
    let (pps, bps) = (1000 * u64::from(WEIGHT), 1000 * BPS as u64);
    let attack = Attack {
        pps,
        bps,
        peak_pps: pps,
        peak_bps: bps,
        entrance_rates,
        ..bench.begin(victim, &[1, 2, 3, 6])
    };
    bench.play(&[1, 2, 5, 6], 10, dropped(download("10.0.0.8")));
    for &(router, discarded, passing) in routers {
        bench.play(&[router], discarded, dropped(flood));
        bench.play(&[router], passing + own, flood);
    }
    bench.run(5.0);
    let found = passage(&bench.ask(&attack, &[Subject::Rates]).rates, &attack, &bench.topology);
    assert!(found.passes.is_none() || (2..4).contains(&bench.now.wall.since(found.since_ms).as_secs()));
    found.passes
}

#[test]
fn rules_have_failed_only_if_the_flood_passes_marking_routers_without_the_worst() {
    assert_eq!(passes(&[(1, 0, 500), (2, 0, 500), (6, 0, 500)]), Some(true));
    assert_eq!(passes(&[(1, 250, 250), (2, 250, 250), (6, 0, 500)]), Some(true));
    assert_eq!(passes(&[(1, 450, 50), (2, 450, 50), (6, 450, 50)]), Some(false));
    // A liar can neither make it so, nor hide it.
    assert_eq!(passes(&[(1, 500, 0), (2, 500, 0), (6, 0, 50_000)]), Some(false));
    assert_eq!(passes(&[(1, 0, 500), (2, 0, 500), (6, 50_000, 0)]), Some(true));
    // Nor does a router count that may drop without saying so.
    assert_eq!(passes(&[(1, 0, 500), (3, 0, 5000)]), None);
    assert_eq!(passes(&[(1, 500, 0), (2, 500, 0), (3, 0, 5000), (6, 0, 5000)]), Some(false));
    // The flood has stopped, and the victim's own traffic passes.
    assert_eq!(passes(&[(1, 0, 30), (2, 0, 30), (6, 0, 30)]), Some(false));
}

#[test]
fn the_victims_own_traffic_makes_no_rule_fail_and_hides_no_failure() {
    assert_eq!(passes_beside(VICTIM, 400, &[(1, 330, 0), (2, 330, 0), (6, 330, 0)]), Some(false));
    assert_eq!(passes_beside(VICTIM, 400, &[(1, 0, 330), (2, 0, 330), (6, 0, 330)]), Some(true));
}

#[test]
fn a_router_that_marks_drops_only_in_other_records_than_the_floods_makes_no_rule_fail() {
    assert_eq!(passes_beside("2001:db8::9", 0, &[(1, 0, 500), (2, 0, 500)]), None);
    assert_eq!(passes_beside("2001:db8::9", 0, &[(1, 0, 500), (6, 0, 500)]), Some(true));
}

#[test]
fn a_lone_vantage_cannot_speak_for_others_or_stretch_the_steps() {
    let with = |lie: fn(&mut Item)| {
        let mut bench = Bench::new();
        bench.senders.get_mut(&LONE).unwrap().lie = Box::new(move |page| page.iter_mut().for_each(lie));
        let attack = bench.begin(VICTIM, &[1]);
        bench.open[0].entrances.push(VantageId(6));
        bench.play(&[1], 500, dropped(syn(VICTIM, 80)));
        bench.play(&[6], 5000, syn(VICTIM, 80));
        bench.run(6.0);
        read(&mut bench, &attack)
    };
    let lies: [fn(&mut Item); 3] = [
        |item| match item {
            Item::Steps(_, stretch) => stretch.router = VantageId(1),
            Item::Rates(_, rates) => rates[0].vantage = VantageId(1),
            _ => {}
        },
        |item| match item {
            Item::Steps(_, stretch) => stretch.series.step_s = 1 << 20,
            Item::Rates(_, rates) => rates[0].per_second.offered.bits = f32::NAN,
            _ => {}
        },
        |item| match item {
            Item::Steps(_, stretch) => stretch.series.step_s = 0,
            Item::Rates(_, rates) => rates[0].per_second.discarded.bits = -1.0,
            _ => {}
        },
    ];
    for found in lies.map(with) {
        assert_eq!((found.step_ms, found.offered_bps.len(), leaking(&found)), (1000, 5, vec![]));
        assert_steps(&found.offered_bps, 500.0, 0.1);
    }
}

#[test]
fn a_campaigns_profiles_come_at_a_steady_pace_and_a_large_floods_goes_first() {
    let mut bench = Bench::new();
    bench.senders.remove(&collector(2));
    let attacks = begin_campaign(&mut bench, 5);
    bench.run(10.0);
    let large = Attack { peak_bps: u64::MAX, ..bench.attack(VICTIM, &[1, 2]) };
    bench.open.push(large.clone());
    bench.play(&[1, 2], 50, syn(VICTIM, 80));
    let before = bench.saved.len();
    bench.run(10.0);
    assert!(!bench.saved_flood(&large).is_empty());
    let headers: usize = attacks
        .iter()
        .filter(|it| bench.saved.contains_key(&AttackKey::of(it)))
        .map(|it| bench.saved_flood(it).len())
        .sum();
    assert!(
        before < bench.saved.len() && bench.saved.len() < attacks.len() && headers < 20 * 8000,
        "{headers}"
    );
    bench.run(100.0);
    assert_eq!(bench.saved.len(), attacks.len() + 1);
}
