//! Which routers count towards the quorum for clear, and which are suspects.

use floodwatch_judge::{AttackEntrances, Entrances};
use floodwatch_model::attack::{Attack, AttackId, Basis, Entrance};
use floodwatch_model::link::{Abstention, LinkReport};
use floodwatch_model::run::{Run, Witness};
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::verdict::Ruling;
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::{Envelope, Kind};

use crate::bench::{Bench, STEP, judges_tolerating};

/// As the ledger would show it.
fn attack_of(run: &Run) -> Attack {
    let entrance = |it: &Witness| Entrance { vantage: it.vantage, pps: it.pps, bps: 0 };
    Attack {
        id: AttackId { region: "r0".parse().unwrap(), seq: 1, place: 0 },
        region: "r0".parse().unwrap(),
        victim: run.victim,
        customer: None,
        vectors: Vec::new(),
        source_ports: Vec::new(),
        basis: Basis::Cell,
        slow: false,
        began_ms: run.first_seen_at,
        ended_ms: None,
        pps: 0,
        bps: 0,
        peak_pps: 0,
        peak_bps: 0,
        reported_pps: 0,
        reported_bps: 0,
        peak_reported_pps: 0,
        peak_reported_bps: 0,
        routers: run.routers,
        entrances: run.witnesses.iter().map(|it| it.vantage).collect(),
        trimmed: Default::default(),
        measured_bps: 0,
        entrance_rates: run.witnesses.iter().map(entrance).collect(),
        first_began_ms: None,
        explained_by: None,
        dismissed: None,
    }
}

#[test]
fn the_entrances_of_a_flood_are_suspects_only_if_too_few_to_confirm_it() {
    for (entrances, routers, suspects) in [(1, 50, 1), (3, 50, 0), (35, 350, 0)] {
        let mut bench = Bench { entrances, ..Bench::new(routers, routers, Budget::MOST) };
        bench.plan.tolerance.most = Some(1);
        bench.judges = judges_tolerating(bench.plan.tolerance, routers, routers);
        bench.restart_collector(false);
        bench.play(8, 0);
        bench.play(3, 1);
        let mut known = Entrances::default();
        bench.ledger.runs.last().into_iter().for_each(|run| known.add(&AttackEntrances::of(&attack_of(run))));
        bench.judges.regions()[0].set_entrances(known);
        bench.play(5, 1);
        let view = bench.judges.regions()[0].views(bench.now).next().unwrap();
        assert_eq!((view.anomalous as usize, view.suspect_count), (entrances, suspects));
    }
}

#[test]
fn a_new_judge_tells_of_flooded_links_as_soon_as_the_ledger_holds_their_victims() {
    let mut bench = Bench::new(8, 8, Budget::MOST);
    bench.play(20, 0);
    bench.play(1, 1);
    bench.restart_judge();
    bench.play_steps(25, 1);
    assert!(bench.rulings().contains(&Ruling::Attack), "it is late");
}

#[test]
fn stray_packets_on_a_dead_mirror_vouch_for_nothing() {
    // The packets of each two seconds, and where they go.
    for (packets, to, is_calm) in
        [(1, "10.0.0.1", false), (50, "224.0.0.251", false), (50, "fe80::1", false), (9, "10.0.0.1", true)]
    {
        let mut bench = Bench::new(1, 1, Budget::MOST);
        let destination = Sample::destination_of(to.parse().unwrap());
        let sample = Sample { destination, weight: 1, ..Sample::default() };
        for step in 0..6000 {
            let (from, samples) = (bench.now.mono, vec![sample; if step % 200 == 0 { packets } else { 0 }]);
            let delivery = Delivery { from, to: from + STEP, samples: &samples, is_slow: false };
            bench.collector.on_counted(0, &[(0, delivery, None)]);
            bench.step();
        }
        let report = bench.collector.link_report(bench.now.mono, 0, 0);
        assert_eq!(report != LinkReport::Abstaining(Abstention::NoSamples), is_calm, "{packets} to {to}");
    }
}

#[test]
fn among_hundreds_of_liars_only_a_wave_of_witnesses_is_news() {
    let has_sent_news = |bench: &Bench| {
        let mut headers = bench.sent.iter().map(|page| Envelope::parse(page).unwrap().header);
        headers.any(|header| header.kind == Kind::Links && header.is_urgent)
    };
    for (routers, is_one_news) in [(400, true), (600, false)] {
        let mut bench = Bench::new(routers, routers, Budget::MOST);
        bench.play(8, 0);
        for entrances in 1..=24 {
            bench.entrances = entrances;
            bench.play_steps(20, 1);
            assert_eq!(has_sent_news(&bench), is_one_news, "entrance {entrances} of {routers}");
        }
        bench.entrances = usize::MAX;
        bench.play_steps(25, 1);
        assert!(has_sent_news(&bench));
        assert!(!bench.ledger.active.is_empty(), "a rise that was old must still be named soon");
    }
}
