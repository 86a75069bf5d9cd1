//! What a fleet sends: the same however it is split, and what each table of a scenario says.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use floodwatch_model::counters::SLOT_MS;
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::VantageId;
use floodwatch_model::report::{Authenticator, Report, Stance};
use floodwatch_model::time::UnixMs;
use floodwatch_synth::{Datagram, Fleet, Scenario, Share, World};

const SECRET: FleetSecret = FleetSecret([3; 32]);
const T0: UnixMs = UnixMs(1_800_000_004_000);
const FLOOD: &str = "flood = [{regions = 'all', at_s = 2, for_s = 2, kind = 'syn', intensity = 5}]";

#[derive(Debug, PartialEq)]
struct Sent {
    ms: i64,
    from: VantageId,
    server: usize,
    delay: Duration,
    report: Report,
}

fn world(tables: &str) -> World {
    let text = format!("duration_s = 6\nfleet = {{regions = 1, vantages = 40}}\n{tables}");
    World::new(&Scenario::parse(&text).unwrap())
}

type Step = fn(&mut Fleet, UnixMs, &mut dyn FnMut(Datagram<'_>));

fn play(world: &World, vantages: impl Into<Share>) -> Vec<Sent> {
    play_with(|fleet, now, send| fleet.step(now, send), world, vantages)
}

fn play_with(step: Step, world: &World, vantages: impl Into<Share>) -> Vec<Sent> {
    let topology = world.topology(3).unwrap();
    let authenticator = Authenticator::new(topology.cells(), &SECRET);
    let mut fleet = Fleet::new(world, &topology, &SECRET, vantages, T0 - Duration::from_secs(4));
    fleet.set_t0(T0);
    let mut sent = Vec::new();
    step(&mut fleet, T0 + Duration::from_secs(7), &mut |it| {
        let report = *authenticator.open(it.bytes).unwrap().report();
        let ms = it.sent.0 as i64 - T0.0 as i64;
        sent.push(Sent { ms, from: it.from, server: it.server, delay: it.delay, report });
    });
    sent
}

fn senders<'a>(sent: impl Iterator<Item = &'a Sent>) -> BTreeSet<VantageId> {
    sent.map(|it| it.from).collect()
}

fn during(sent: &[Sent], ms: Range<i64>) -> impl Iterator<Item = &Sent> {
    sent.iter().filter(move |it| ms.contains(&it.ms))
}

/// What a quarter of the cell sends, through calm and a flood.
fn lies(strategy: &str) -> Vec<Sent> {
    let world =
        world(&format!("{FLOOD}\nliars = [{{regions = 'all', fraction = 0.25, strategy = '{strategy}'}}]"));
    let liars = world.liars(0, 0.0);
    assert_eq!(liars.len(), 10);
    play(&world, 0..40).into_iter().filter(|it| liars.contains(&it.from)).collect()
}

fn is_witness(sent: &Sent) -> bool {
    !sent.report.anomalous.is_empty()
}

#[test]
fn a_split_fleet_sends_what_a_whole_one_does() {
    let world = world(&format!(
        "{FLOOD}
        liars = [{{regions = 'all', fraction = 0.25, strategy = 'invert'}},
                 {{regions = 'all', fraction = 0.1, strategy = 'search', goal = 'flap', at_s = 3}}]
        drowning = [{{regions = 'all', at_s = 1, for_s = 2, fraction = 0.5, loss = 0.3, delay_ms = [5, 90]}}]"
    ));
    let mut parts: Vec<_> = [0..1, 1..17, 17..40].into_iter().flat_map(|part| play(&world, part)).collect();
    let mut whole = play(&world, 0..40);
    [&mut parts, &mut whole].into_iter().for_each(|sent| sent.sort_by_key(|it| (it.ms, it.from)));
    assert!(whole.len() > 5000 && parts == whole);
}

#[test]
fn a_fleet_split_by_phase_sends_what_a_whole_one_does() {
    for liars in ["strategy = 'invert'", "strategy = 'search', goal = 'flap', at_s = 3"] {
        let world = world(&format!("{FLOOD}\nliars = [{{regions = 'all', fraction = 0.25, {liars}}}]"));
        let shares = (0..SLOT_MS).map(|phase| Share { vantages: 0..40, phase: Some(phase) });
        let mut parts: Vec<_> = shares.flat_map(|share| play(&world, share)).collect();
        let mut whole = play(&world, 0..40);
        [&mut parts, &mut whole].into_iter().for_each(|sent| sent.sort_by_key(|it| (it.ms, it.from)));
        assert!(whole.len() > 5000 && parts == whole, "{liars}");
    }
}

#[test]
fn playing_by_ticks_sends_the_same_and_less_than_a_tick_more() {
    let world = world(&format!(
        "{FLOOD}
        liars = [{{regions = 'all', fraction = 0.25, strategy = 'invert'}}]
        drowning = [{{regions = 'all', at_s = 1, for_s = 2, fraction = 0.5, loss = 0.3, delay_ms = [5, 90]}}]
        fault = [{{regions = 'all', action = 'restart-vantages', at_s = 2.5, for_s = 0.023}}]"
    ));
    let mut by_ticks = play_with(|fleet, now, send| fleet.step_by_ticks(now, send), &world, 0..40);
    let mut by_slots = play(&world, 0..40);
    [&mut by_ticks, &mut by_slots].into_iter().for_each(|sent| sent.sort_by_key(|it| (it.ms, it.from)));
    let (same, more) = by_ticks.split_at(by_slots.len());
    assert!(same == by_slots && more.iter().all(|it| (7001..7050).contains(&it.ms)));
}

#[test]
fn only_honest_vantages_drown() {
    let world = world(
        "liars = [{regions = 'all', fraction = 0.25, strategy = 'raise'}]
        drowning = [{regions = 'all', at_s = 1, for_s = 1, fraction = 1, loss = 1},
                    {regions = 'all', at_s = 3, for_s = 1, fraction = 0.4, delay_ms = [200, 300]}]",
    );
    let sent = play(&world, 0..40);
    assert!(senders(during(&sent, 1000..2000)).into_iter().eq(world.liars(0, 0.0)));
    let late = || sent.iter().filter(|it| !it.delay.is_zero());
    assert_eq!(senders(late()).len(), 12);
    assert!(late().all(|it| (3000..4000).contains(&it.ms) && (200..=300).contains(&it.delay.as_millis())));
}

#[test]
fn a_flood_reaches_its_share_of_a_cell_in_stages() {
    let world = world(
        "flood = [{regions = 'all', at_s = 1, for_s = 4, kind = 'syn', intensity = 5, seen_by = 0.5, \
         stages = 2, stage_s = 2}]",
    );
    let sent = play(&world, 0..40);
    let witnesses = |ms| senders(during(&sent, ms).filter(|it| is_witness(it))).len();
    assert_eq!([0..1000, 1000..3000, 3000..5000].map(witnesses), [0, 10, 20]);
}

#[test]
fn vantages_restarted_in_a_flood_still_see_it() {
    let fault = "fault = [{regions = 'all', action = 'restart-vantages', at_s = 2.5, for_s = 0.5}]";
    let sent = play(&world(&format!("{FLOOD}\n{fault}")), 0..40);
    assert_eq!(during(&sent, 2500..3000).count(), 0);
    assert_eq!(senders(during(&sent, 3500..4000).filter(|it| is_witness(it))).len(), 40);
}

#[test]
fn the_later_table_sets_the_strategy() {
    let world = world(
        "liars = [{regions = 'all', fraction = 0.25, strategy = 'raise', at_s = -1},
                  {regions = 'all', fraction = 0.1, strategy = 'silent', at_s = 1, for_s = 1}]",
    );
    let sent = play(&world, 0..40);
    let raising = |ms| senders(during(&sent, ms).filter(|it| is_witness(it))).len();
    assert_eq!([-4000..-3900, 1000..2000, 2000..3000, 6000..7000].map(raising), [10, 6, 10, 0]);
}

#[test]
fn liars_claim_what_their_strategy_says() {
    let share = |strategy| {
        let sent = lies(strategy);
        let share = |ms: Range<i64>| {
            let witnesses = during(&sent, ms.clone()).filter(|it| is_witness(it)).count();
            (3.0 * witnesses as f64 / during(&sent, ms).count() as f64).round() as u8
        };
        [share(0..1900), share(2000..4000)]
    };
    let thirds = ["raise", "suppress", "invert", "edge", "equivocate", "future", "spam"].map(share);
    assert_eq!(thirds, [[3, 3], [0, 0], [3, 0], [0, 0], [2, 2], [3, 0], [3, 0]]);
}

#[test]
fn liars_play_with_time() {
    let lead_ms = |it: &Sent| it.report.end.0 as i128 - i128::from(T0.0) - i128::from(it.ms);
    assert!(during(&lies("future"), 0..6000).all(|it| lead_ms(it) > 80));
    assert!(during(&lies("replay"), 2000..4000).all(|it| lead_ms(it) < 0));
    assert_eq!(during(&lies("silent"), 0..6000).count(), 0);
    assert_eq!(during(&lies("spam"), 1000..1050).filter(|it| it.server == 0).count(), 10 * 20);
}

#[test]
fn creeping_liars_drift_up_and_ask_to_relearn() {
    let sent = lies("creep");
    let reports: Vec<_> = during(&sent, 0..6000).map(|it| it.report).collect();
    assert!(reports.is_sorted_by_key(|report| report.scores));
    assert_eq!([reports[0].stance, reports[reports.len() - 1].stance], [Stance::Voting, Stance::Settled]);
}
