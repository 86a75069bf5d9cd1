use floodwatch_evidence::header::{AttackHeaders, Header, packets};
use floodwatch_evidence::subscriber::{Progress, calm_of, traffic_of};
use floodwatch_evidence::wire::{AttackKey, Item, Search, Subject};
use floodwatch_model::attack::Attack;
use floodwatch_model::flowspec::Rule;
use floodwatch_model::sample::Sample;

use crate::bench::{Bench, LONE, Station, WEIGHT, assert_near, collector, download, syn};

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
fn the_calms_middle_halves_a_steady_services_headers_despite_thinning_and_an_earlier_attack() {
    for (flooded_s, calm_s) in [(0.0, 20.0), (0.0, 200.0), (60.0, 20.0)] {
        let mut bench = Bench::new();
        bench.play(&[1, 2], 200, download(VICTIM));
        if flooded_s > 0.0 {
            bench.begin(VICTIM, &[1, 2]);
            bench.run(flooded_s);
            bench.end_all();
            bench.play(&[1, 2], 200, download(VICTIM));
        }
        bench.run(calm_s);
        let attack = bench.begin(VICTIM, &[1, 2]);
        let cell = &read(&mut bench, &attack).0.groups["c0"];
        let early = cell.calm.iter().filter(|own| own.at_ms <= cell.calm_middles_ms[&own.vantage]).count();
        let share = early as f64 / cell.calm.len() as f64;
        assert!((0.4..0.8).contains(&share), "{share} after {flooded_s} s and {calm_s} s");
    }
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

fn snmp(to: &str) -> Sample {
    Sample { protocol: Sample::UDP, flags: 0, source_port: 161, ..download(to) }
}

fn try_snmp_rule(bench: &mut Bench) -> AttackHeaders {
    let rule: Rule = "discard udp from port 161".parse().unwrap();
    let search = Search { prefix: "10.0.0.0/16".parse().unwrap(), before: None, rule: Some(rule.filter) };
    bench.server.on_search(bench.now, search);
    bench.run(0.4);
    calm_of(bench.server.reading(bench.now, None, &[Subject::Search(search)]), search, &bench.topology)
}

#[test]
fn a_rule_on_a_prefix_is_tried_on_the_calm_of_each_address_however_quiet_and_whatever_other_flood_it_has() {
    let mut bench = Bench::new();
    bench.begin("10.0.2.2", &[1, 2]);
    bench.play(&[1, 2], 500, download("10.0.1.1"));
    bench.play(&[1, 2], 500, snmp("10.0.2.2"));
    bench.play(&[3, 6], 1, snmp("10.0.3.3"));
    bench.play(&[1, 2], 50, snmp("10.1.0.1"));
    bench.run(10.0);
    bench.begin("10.0.4.4", &[1, 2]);
    bench.open[1].vectors = vec![floodwatch_model::attack::Vector::Snmp];
    bench.play(&[1, 2], 100, snmp("10.0.4.4"));
    bench.run(15.0);
    bench.play(&[1, 2], 100, snmp("10.0.5.5"));
    bench.run(8.0);
    let answer = try_snmp_rule(&mut bench);
    let calm = &answer.groups["c0"].calm;
    let mut found = Vec::from_iter(calm.iter().map(|it| format!("{} at {}", it.destination, it.vantage)));
    found.sort();
    assert_eq!(found, ["10.0.2.2 at 1", "10.0.2.2 at 2", "10.0.3.3 at 3", "10.0.3.3 at 6"]);
    assert_near(samples_per_s(calm), 1000.0, 0.2);
    assert!(answer.is_calm_heard() && !answer.crowded);
    assert!(answer.groups.values().flat_map(|own| &own.calm).any(|header| header.samples == u8::MAX));
}

#[test]
fn a_trial_says_if_it_has_lost_a_piece_or_had_no_room_for_every_address() {
    for (hosts, loses_piece) in [(20, false), (20, true), (500, false)] {
        let mut bench = Bench::new();
        (0..hosts)
            .for_each(|host| bench.play(&[1, 2], 2, snmp(&format!("10.0.{}.{}", host / 250, host % 250))));
        bench.run(20.0);
        let is_kept =
            move |item: &Item| !(loses_piece && matches!(item, Item::Piece(piece) if piece.place == 1));
        bench.senders.values_mut().for_each(|own| own.lie = Box::new(move |page| page.retain(is_kept)));
        let answer = try_snmp_rule(&mut bench);
        assert_eq!((answer.is_calm_heard(), answer.crowded), (!loses_piece, hosts == 500));
    }
}

#[test]
fn routers_in_maintenance_keep_no_cell_unheard_and_excuse_no_others() {
    let mut bench = Bench::new();
    bench.play(&[1, 2, 3, 4, 5, 6], 20, download(VICTIM));
    bench.run(20.0);
    [collector(1), collector(2)].iter().for_each(|it| _ = bench.senders.remove(it));
    bench.run(2.0);
    let attack = bench.begin(VICTIM, &[3, 4]);
    for (out, is_heard) in [([1, 2], true), ([3, 4], false)] {
        let reading =
            bench.ask(&attack, &SUBJECTS).excusing(out.map(floodwatch_model::names::VantageId).into());
        assert_eq!(traffic_of(reading, &attack, &bench.topology).is_calm_heard(), is_heard, "{out:?}");
    }
}

#[test]
fn a_cell_is_unheard_if_over_f_of_its_routers_have_no_sender_that_knows_their_calm() {
    type Fault = fn(&mut Bench, floodwatch_model::keys::Sender);
    let die: Fault = |bench, sender| _ = bench.senders.remove(&sender);
    let restart: Fault =
        |bench, sender| _ = bench.senders.insert(sender, Station::start(bench.now.mono, sender));
    let go_deaf: Fault = |bench, sender| bench.senders.get_mut(&sender).unwrap().is_deaf = true;
    for (fault, is_early) in [(die, false), (restart, false), (go_deaf, true)] {
        for (senders, is_heard) in [([collector(1), LONE], true), ([collector(1), collector(2)], false)] {
            let mut bench = Bench::new();
            bench.play(&[1, 2, 3, 4, 5, 6], 20, download(VICTIM));
            bench.run(if is_early { 0.0 } else { 20.0 });
            senders.into_iter().for_each(|sender| fault(&mut bench, sender));
            bench.run(if is_early { 20.0 } else { 2.0 });
            let attack = bench.begin(VICTIM, &[3, 4]);
            let unheard = Vec::from_iter(read(&mut bench, &attack).0.unheard.unwrap());
            assert_eq!(unheard, if is_heard { &[][..] } else { &["c0"] }, "{senders:?}");
            assert_eq!(try_snmp_rule(&mut bench).is_calm_heard(), is_heard, "{senders:?}");
        }
    }
}

#[test]
fn a_cell_that_is_down_hides_no_calm_of_a_victim_whose_guards_are_heard() {
    for (dead, victim, is_heard) in
        [([1, 2], "203.0.113.9", true), ([1, 2], VICTIM, false), ([2, 3], "203.0.113.9", false)]
    {
        let mut bench = Bench::new();
        bench.play(&[1, 2, 3, 4, 5, 6], 20, download(victim));
        bench.run(20.0);
        dead.into_iter().for_each(|id| _ = bench.senders.remove(&collector(id)));
        bench.run(2.0);
        let attack = bench.begin(victim, &[3, 4]);
        assert_eq!(read(&mut bench, &attack).0.is_calm_heard(), is_heard, "{dead:?}, {victim}");
    }
}

#[test]
fn a_carpets_calm_has_a_quiet_customer_inside_it_and_its_profile_does_not() {
    let mut bench = Bench::new();
    bench.play(&[1, 2], 1_000, download("10.9.9.9"));
    bench.play(&[1, 2], 3, snmp("10.9.9.200"));
    bench.run(15.0);
    let attack = bench.begin("10.9.9.0/24", &[1, 2]);
    ["10.9.9.9", "10.9.9.200"].into_iter().for_each(|host| bench.play(&[1, 2], 100, syn(host, 80)));
    bench.run(2.0);
    let calm = &read(&mut bench, &attack).0.groups["c0"].calm;
    assert!(calm.iter().filter(|header| header.source_port == 161).count() >= 20);
    let mut profile = bench.reading(&attack).whole;
    assert!(
        !profile.is_empty()
            && profile.headers_mut().all(|header| header.destination.to_string() == "10.9.9.9")
    );
}

#[test]
fn a_victims_calm_comes_from_every_region_and_each_learns_when_the_attack_is_over() {
    let mut bench = Bench::new();
    bench.split_into_regions();
    bench.play(&[3, 4], 20, download(VICTIM));
    bench.run(10.0);
    let attack = bench.begin(VICTIM, &[1, 2]);
    bench.run(1.0);
    let nearby = traffic_of(bench.ask(&attack, &[Subject::NearbyCalm]), &attack, &bench.topology);
    let (everywhere, _) = read(&mut bench, &attack);
    assert!(
        !nearby.is_calm_heard() && everywhere.is_calm_heard() && everywhere.groups["c1"].calm.len() > 100
    );

    bench.end_all();
    bench.run(3.0);
    bench.play(&[3, 4], 20, snmp(VICTIM));
    bench.run(10.0);
    let attack = bench.begin(VICTIM, &[1, 2]);
    assert!(read(&mut bench, &attack).0.groups["c1"].calm.iter().any(|header| header.source_port == 161));
}
