//! What a fleet sends: the same however it is split, and what each table of a scenario says.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use floodwatch_judge::Judges;
use floodwatch_model::keys::{FleetSecret, Sender};
use floodwatch_model::link::{Alarm, LinkReport, unpack_scores};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::wire::{self, Envelope, Kind};
use floodwatch_synth::{Fleet, Scenario, World, body_of, parts_of_link_page, true_clocks};

const SECRET: FleetSecret = FleetSecret([3; 32]);
const T0: UnixMs = UnixMs(1_800_000_004_000);
const FLOOD: &str = "flood = [{regions = 'all', at_s = 2, for_s = 2, kind = 'syn', intensity = 5}]";

/// One vantage's report in one datagram.
#[derive(Debug, PartialEq)]
struct Sent {
    ms: i64,
    sender: Sender,
    vantage: VantageId,
    server: usize,
    delay: Duration,
    /// How far its end lies ahead of the time at which it was sent.
    lead_ms: i128,
    report: LinkReport,
}

fn world(tables: &str) -> World {
    let text = format!("duration_s = 6\nfleet = {{regions = 1, vantages = 40}}\n{tables}");
    World::new(&Scenario::parse(&text).unwrap())
}

/// A judge answers until t0, which gives the vantages their baselines.
fn play(world: &World, vantages: Range<usize>) -> Vec<Sent> {
    let topology = world.topology(3).unwrap();
    let mut judges = Judges::new(&topology, &topology.servers()[0].name, &SECRET);
    judges.regions()[0].set_alarm(Alarm::Closed);
    let mut fleet = Fleet::new(world, &topology, &SECRET, vantages, T0 - Duration::from_secs(5));
    fleet.set_t0(T0);
    let (mut sent, mut notes) = (Vec::new(), Vec::new());
    for ms in -5000..7000 {
        fleet.step(UnixMs(T0.0.saturating_add_signed(ms)), |it| {
            if ms < 0 && it.server == 0 {
                let answer = |note: &[u8]| notes.push(note.to_vec());
                _ = judges
                    .open(it.bytes)
                    .map(|(page, judge)| judge.on_page(true_clocks(it.sent), &page, |_| true, answer));
            }
            let page = Envelope::parse(it.bytes).unwrap();
            let (header, body) = (page.header, body_of(&page, &SECRET));
            let body = if header.kind == Kind::Links { parts_of_link_page(&body).1 } else { &[] };
            let read = wire::links::read(body, |vantage, age_ms, report| {
                let lead_ms = i128::from(header.stamp.0) - i128::from(age_ms + it.sent.0);
                sent.push(Sent {
                    ms,
                    sender: it.from,
                    vantage,
                    server: it.server,
                    delay: it.delay,
                    lead_ms,
                    report,
                });
            });
            read.unwrap();
        });
        notes.drain(..).for_each(|note| fleet.on_note(0, &note));
    }
    sent
}

fn vantages<'a>(sent: impl Iterator<Item = &'a Sent>) -> BTreeSet<VantageId> {
    sent.map(|it| it.vantage).collect()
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
    play(&world, 0..40).into_iter().filter(|it| liars.contains(&it.vantage)).collect()
}

fn is_witness(sent: &Sent) -> bool {
    matches!(sent.report, LinkReport::Voting { anomalous: 1.., .. })
}

#[test]
fn a_split_fleet_sends_what_a_whole_one_does() {
    for strategy in ["'equivocate'", "'search', goal = 'flap'"] {
        let world = world(&format!(
            "{FLOOD}
            liars = [{{regions = 'all', fraction = 0.25, strategy = 'invert'}},
                     {{regions = 'all', fraction = 0.1, strategy = {strategy}, at_s = 3}}]
            drowning = [{{regions = 'all', at_s = 1, for_s = 2, fraction = 0.5, loss = 0.3, delay_ms = [5, 90]}}]"
        ));
        let mut parts: Vec<_> = [0..1, 1..17, 17..40].into_iter().flat_map(|it| play(&world, it)).collect();
        let mut whole = play(&world, 0..40);
        [&mut parts, &mut whole].into_iter().for_each(|sent| sent.sort_by_key(|it| (it.ms, it.sender)));
        assert!(whole.len() > 5000 && parts == whole, "{strategy}");
    }
}

#[test]
fn each_vantage_has_two_collectors_unless_it_abuses_the_transport() {
    for (strategy, is_lone) in [("invert", false), ("silent", false), ("spam", true), ("replay", true)] {
        let sent = lies(strategy);
        let senders: BTreeSet<_> = sent.iter().map(|it| it.sender).collect();
        assert!(senders.iter().all(|sender| matches!(sender, Sender::Vantage(_)) == is_lone));
        assert_eq!(senders.len(), if is_lone { 10 } else { 2 });
    }
}

#[test]
fn some_vantages_drown_before_packing_and_liars_never() {
    let world = world(
        "liars = [{regions = 'all', fraction = 0.25, strategy = 'raise'}]
        drowning = [{regions = 'all', at_s = 1, for_s = 1, fraction = 0.5, loss = 1},
                    {regions = 'all', at_s = 3, for_s = 1, fraction = 0.4, delay_ms = [200, 300]}]",
    );
    let sent = play(&world, 0..40);
    assert!(sent.iter().all(|it| it.delay.is_zero()));
    let behind = |ms| vantages(during(&sent, ms).filter(|it| it.lead_ms < -150));
    assert_eq!([0..1000, 1500..2000, 2500..3000, 3500..4000].map(|ms| behind(ms).len()), [0, 15, 0, 12]);
    assert!(world.liars(0, 0.0).iter().all(|liar| !behind(0..6000).contains(liar)));
}

#[test]
fn a_whole_region_drowns_after_packing() {
    let table = "{regions = 'all', at_s = 1, for_s = 4, fraction = 1, loss = 0.8, delay_ms = [200, 300]}";
    let sent = play(&world(&format!("drowning = [{table}]")), 0..40);
    let share = during(&sent, 1000..5000).count() as f64 / during(&sent, 0..1000).count() as f64 / 4.0;
    assert!((0.16..0.24).contains(&share), "{share}");
    assert!(
        during(&sent, 1000..5000).all(|it| it.lead_ms > -30 && (200..=300).contains(&it.delay.as_millis()))
    );
}

#[test]
fn a_flood_reaches_its_share_of_a_cell_in_stages() {
    let world = world(
        "flood = [{regions = 'all', at_s = 1, for_s = 4, kind = 'syn', intensity = 5, seen_by = 0.5, \
         stages = 2, stage_s = 2}]",
    );
    let sent = play(&world, 0..40);
    let witnesses = |ms| vantages(during(&sent, ms).filter(|it| is_witness(it))).len();
    assert_eq!([0..1000, 1000..3000, 3000..5000].map(witnesses), [0, 10, 20]);
}

#[test]
fn vantages_restarted_in_a_flood_still_see_it() {
    let fault = "fault = [{regions = 'all', action = 'restart-vantages', at_s = 2.5, for_s = 0.5}]";
    let sent = play(&world(&format!("{FLOOD}\n{fault}")), 0..40);
    assert_eq!(during(&sent, 2500..3000).count(), 0);
    assert_eq!(vantages(during(&sent, 3500..4000).filter(|it| is_witness(it))).len(), 40);
}

#[test]
fn the_later_table_sets_the_strategy() {
    let world = world(
        "liars = [{regions = 'all', fraction = 0.25, strategy = 'raise', at_s = -1},
                  {regions = 'all', fraction = 0.1, strategy = 'suppress', at_s = 1, for_s = 1}]",
    );
    let sent = play(&world, 0..40);
    let raising = |ms| vantages(during(&sent, ms).filter(|it| is_witness(it))).len();
    assert_eq!([-500..0, 1100..2000, 2000..3000, 6100..7000].map(raising), [10, 6, 10, 0]);
}

#[test]
fn liars_claim_what_their_strategy_says() {
    let claims = |strategy| {
        let sent = lies(strategy);
        let share = |ms: Range<i64>| {
            during(&sent, ms.clone()).filter(|it| is_witness(it)).count() as f64
                / during(&sent, ms).count() as f64
        };
        [300..1900, 2100..3900].map(|ms| match share(ms) {
            0.0 => "calm",
            0.95.. => "flood",
            _ => "both",
        })
    };
    assert_eq!(["raise", "suppress"].map(claims), [["flood"; 2], ["calm"; 2]]);
    assert_eq!(["invert", "future", "spam"].map(claims), [["flood", "calm"]; 3]);
    assert_eq!(["edge", "equivocate"].map(claims), [["calm"; 2], ["both"; 2]]);
}

#[test]
fn liars_play_with_time() {
    assert!(during(&lies("future"), 0..6000).all(|it| it.lead_ms > 80));
    assert!(during(&lies("replay"), 2000..4000).all(|it| it.lead_ms < 0));
    assert!(
        during(&lies("silent"), 1100..6000)
            .all(|it| it.lead_ms <= -1000 || matches!(it.report, LinkReport::Abstaining(_)))
    );
    assert_eq!(during(&lies("spam"), 1000..1050).filter(|it| it.server == 0).count(), 10 * 20);
}

#[test]
fn edge_and_creeping_liars_rise_without_being_witnesses() {
    let height = |sent: &[Sent], ms| -> u32 {
        let scores = during(sent, ms).filter_map(|it| match it.report {
            LinkReport::Voting { anomalous: 0, scores, .. } => unpack_scores(scores).into_iter().max(),
            _ => None,
        });
        scores.max().unwrap().into()
    };
    let creep = lies("creep");
    assert!(height(&creep, 0..500) < height(&creep, 5500..6000));
    assert!(height(&lies("edge"), 500..1900) >= 4);
}
