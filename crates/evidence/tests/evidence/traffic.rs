use floodwatch_evidence::header::{AttackHeaders, Header, packets};
use floodwatch_evidence::subscriber::{Progress, traffic_of};
use floodwatch_evidence::wire::{AttackKey, Subject};
use floodwatch_model::attack::Attack;
use floodwatch_model::flowspec::Rule;
use floodwatch_model::sample::Sample;

use crate::bench::{Bench, WEIGHT, assert_near, collector, download, syn};

const VICTIM: &str = "10.0.0.7";
const SUBJECTS: [Subject; 2] = [Subject::Recent, Subject::Calm];

/// With how many ticks of 20 ms the reader has waited.
fn read(bench: &mut Bench, attack: &Attack) -> (AttackHeaders, usize) {
    let key = AttackKey::of(attack);
    bench.server.on_reader(bench.now, attack, &SUBJECTS);
    let is_covered = |bench: &Bench| bench.server.progress(&key, &SUBJECTS) >= Progress::Covered;
    let ticks = (1..20).find(|_| {
        // A twin gets one more tick.
        let was_covered = is_covered(bench);
        bench.run(0.02);
        was_covered || bench.server.progress(&key, &SUBJECTS) == Progress::Answered
    });
    (
        traffic_of(bench.server.reading(bench.now, &key, &SUBJECTS), attack, &bench.topology),
        ticks.unwrap_or(20),
    )
}

fn samples_per_s<'a>(headers: impl IntoIterator<Item = &'a Header>) -> f64 {
    packets(headers) / f64::from(WEIGHT)
}

#[test]
fn the_flood_the_other_traffic_and_the_calm_each_have_their_rate_and_count_once() {
    let mut bench = Bench::new();
    bench.play(&[1, 2, 3, 4, 5, 6], 50, download(VICTIM));
    bench.run(30.0);
    let attack = bench.begin(VICTIM, &[1, 3]);
    bench.play(&[1, 3], 300, syn(VICTIM, 80));
    bench.run(2.0);
    let (headers, _) = read(&mut bench, &attack);
    let cell = &headers.groups["c0"];
    assert_eq!((headers.groups.len(), cell.liars), (1, 1));
    assert_near(samples_per_s(&cell.flood), 600.0, 0.2);
    assert_near(samples_per_s(&cell.other), 300.0, 0.2);
    assert_near(samples_per_s(&cell.calm), 300.0, 0.15);
    assert!(cell.calm.iter().chain(&cell.other).all(|header| header.source_port == 443));
}

#[test]
fn an_earlier_attack_is_no_part_of_the_calm() {
    let mut bench = Bench::new();
    bench.begin(VICTIM, &[1, 2]);
    bench.play(&[1, 2], 500, syn(VICTIM, 80));
    bench.run(20.0);
    bench.end_all();
    bench.play(&[1, 2], 20, download(VICTIM));
    bench.run(150.0);
    let attack = bench.begin(VICTIM, &[1, 2]);
    let calm = &read(&mut bench, &attack).0.groups["c0"].calm;
    assert!(calm.iter().all(|header| header.source_port == 443));
    assert_near(samples_per_s(calm), 40.0, 0.1);
}

#[test]
fn a_long_attack_keeps_its_calm_and_a_dead_twin_delays_no_reader() {
    let mut bench = Bench::new();
    bench.play(&[1, 2], 20, download(VICTIM));
    bench.run(10.0);
    let attack = bench.begin(VICTIM, &[1, 2]);
    bench.run(700.0);
    bench.senders.remove(&collector(1));
    let (headers, ticks) = read(&mut bench, &attack);
    assert!(headers.groups["c0"].calm.len() > 300 && ticks <= 3, "{ticks}");
}

#[test]
fn a_loud_router_leaves_a_thin_flood_its_samples_and_a_guard_is_a_group() {
    let (mut bench, victim) = (Bench::new(), "203.0.113.7");
    let attack = bench.begin(victim, &[1, 2, 5]);
    bench.play(&[1], 20_000, Sample { weight: u32::MAX, ..syn(victim, 22) });
    bench.play(&[2, 5], 3, syn(victim, 80));
    bench.run(6.0);
    let (headers, _) = read(&mut bench, &attack);
    assert!(headers.groups["c0"].flood.iter().filter(|header| header.destination_port == 80).count() >= 10);
    assert_eq!((headers.groups["guard 1"].liars, headers.groups["guard 1"].flood.is_empty()), (0, false));
}

#[test]
fn a_rule_on_a_prefix_is_tried_on_the_calm_of_each_address_however_quiet() {
    let mut bench = Bench::new();
    let snmp = |to| Sample { protocol: Sample::UDP, flags: 0, source_port: 161, ..download(to) };
    bench.play(&[1, 2], 500, download("10.0.1.1"));
    bench.play(&[1, 2], 500, snmp("10.0.2.2"));
    bench.play(&[3, 6], 1, snmp("10.0.3.3"));
    bench.play(&[1, 2], 50, snmp("10.1.0.1"));
    bench.run(10.0);
    bench.begin("10.0.4.4", &[1, 2]);
    bench.play(&[1, 2], 100, snmp("10.0.4.4"));
    bench.run(5.0);
    let attack = bench.begin(VICTIM, &[1, 2]);
    bench.play(&[1, 2], 100, snmp("10.0.5.5"));
    bench.run(2.0);
    let rule: Rule = "discard udp from port 161".parse().unwrap();
    let reading = bench.ask(&attack, &[Subject::Matched("10.0.0.0/16".parse().unwrap(), rule.filter)]);
    let calm = &traffic_of(reading, &attack, &bench.topology).groups["c0"].calm;
    let mut found = Vec::from_iter(calm.iter().map(|it| format!("{} at {}", it.destination, it.vantage)));
    found.sort();
    assert_eq!(found, ["10.0.2.2 at 1", "10.0.2.2 at 2", "10.0.3.3 at 3", "10.0.3.3 at 6"]);
    assert_near(samples_per_s(calm), 1000.0, 0.2);
}
