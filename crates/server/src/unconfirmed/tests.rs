use floodwatch_model::attack::Rate;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use proptest::prelude::*;

use super::rows::Rows;
use super::*;

const DAY_S: u64 = 86_400;

fn at(s: u64) -> UnixMs {
    UnixMs(1_800_000_000_000 + 1000 * s)
}

fn row(host: u32, routers: &[u32], from_s: u64, until_s: u64) -> Row {
    Row {
        region: "r0".parse().unwrap(),
        victim: std::net::IpAddr::V4((10 << 24 | host).into()).into(),
        customer: None,
        first_seen_at: at(from_s),
        last_seen_at: at(until_s),
        entrances: routers.iter().copied().map(VantageId).collect(),
        main_entrances: Vec::new(),
        vectors: Default::default(),
        peak: Rate { pps: 1000, bps: 512_000 },
        confirmed_until: None,
        awaited_at: None,
    }
}

fn sight(
    history: &mut History,
    Row { region, victim, first_seen_at, last_seen_at, entrances, main_entrances, vectors, peak, .. }: Row,
) {
    let sighting = UnconfirmedSighting {
        victim,
        entrances,
        main_entrances,
        vectors,
        reported: peak,
        first_seen_at,
        last_seen_at,
    };
    history.on_sightings(last_seen_at, &region, &PrefixList::default(), vec![sighting]);
    history.end_trials(last_seen_at);
}

fn listed(history: &History) -> Vec<Row> {
    history.search(None, usize::MAX, |_| true)
}

fn open_attack(history: &mut History, victim: &str, region: &str, began_s: u64) {
    history.on_attacks([(&region.parse().unwrap(), victim.parse().unwrap(), at(began_s))].into_iter());
}

#[test]
fn a_flood_that_a_judge_awaits_between_exports_is_current_but_dated_by_its_sights() {
    let mut history = History::new(1);
    for s in 100..150 {
        let Row {
            region,
            victim,
            first_seen_at,
            last_seen_at,
            entrances,
            main_entrances,
            vectors,
            peak: reported,
            ..
        } = row(1, &[3], 100, s / 20 * 20);
        let sighting = UnconfirmedSighting {
            victim,
            entrances,
            main_entrances,
            vectors,
            reported,
            first_seen_at,
            last_seen_at,
        };
        history.on_sightings(at(s), &region, &PrefixList::default(), vec![sighting]);
        history.end_trials(at(s));
    }
    assert_eq!(listed(&history), [Row { awaited_at: Some(at(149)), ..row(1, &[3], 100, 140) }]);
}

#[test]
fn sightings_make_one_flood_until_it_pauses_and_it_is_kept_for_thirty_days() {
    let mut history = History::new(1);
    for s in (1..=60).chain(65..=66) {
        sight(&mut history, row(1, &[if s < 30 { 7 } else { 3 }], s - 1, s));
    }
    history.end_trials(at(80));
    assert_eq!(listed(&history), [row(1, &[3], 64, 66), row(1, &[3, 7], 0, 60)]);
    let counts = |now| [3, 7].map(|router| history.recent_counts(now)[&VantageId(router)]);
    assert_eq!([counts(at(100)), counts(at(DAY_S + 63))], [[2, 1], [1, 0]]);
    history.expire(at(30 * DAY_S + 63));
    assert_eq!(listed(&history), [row(1, &[3], 64, 66)]);
}

#[test]
fn the_first_moments_of_an_attack_are_not_kept() {
    for (victim, region, confirmed_s, is_kept) in [
        ("10.0.0.1/32", "r0", 3, false),
        ("10.0.0.0/24", "r0", 3, false),
        ("10.0.0.1/32", "r1", 3, true),
        ("10.0.0.2/32", "r0", 3, true),
        ("10.0.0.1/32", "r0", 30, true),
    ] {
        let mut history = History::new(1);
        (1..=confirmed_s).for_each(|s| sight(&mut history, row(1, &[3], 0, s)));
        open_attack(&mut history, victim, region, confirmed_s);
        history.end_trials(at(100));
        assert_eq!(listed(&history).len(), usize::from(is_kept), "{victim} {region} {confirmed_s}");
    }
}

#[test]
fn a_long_attack_stands_for_a_sighting_of_its_own_victim_alone() {
    for (victim, is_kept) in [("10.0.0.1/32", false), ("10.0.0.0/24", true)] {
        let mut history = History::new(1);
        sight(&mut history, row(1, &[3], 60, 61));
        open_attack(&mut history, victim, "r0", 0);
        assert_eq!(listed(&history).len(), usize::from(is_kept), "{victim}");
    }
}

#[test]
fn the_last_moments_of_an_attack_are_not_kept_but_a_flood_that_outlasts_it_is() {
    for (seen_until_s, is_kept) in [(60, false), (65, true)] {
        let mut history = History::new(1);
        history.on_ended(&"r0".parse().unwrap(), "10.0.0.1/32".parse().unwrap(), at(60));
        (60..=seen_until_s).for_each(|s| sight(&mut history, row(1, &[3, 4], 59, s)));
        history.end_trials(at(75));
        assert_eq!(listed(&history).len(), usize::from(is_kept));
    }
}

#[test]
fn the_first_moments_of_an_attack_that_is_recorded_late_are_listed_by_no_server() {
    for (victim, began_s, is_kept) in [
        ("10.0.0.1/32", 0, false),
        ("10.0.0.0/24", 0, false),
        ("10.0.0.2/32", 0, true),
        ("10.0.0.1/32", 15, true),
    ] {
        let (mut history, mut peer) = (History::new(1), History::new(2));
        sight(&mut history, row(1, &[3], 0, 1));
        history.end_trials(at(20));
        peer.add_copy(&row(1, &[3], 0, 1));
        history.on_recorded(&"r0".parse().unwrap(), victim.parse().unwrap(), at(began_s));
        history.add_copy(&row(1, &[3], 0, 1));
        history.changes_for_peer(Mark::default()).rows.iter().for_each(|row| peer.add_copy(row));
        for own in [history, peer] {
            assert_eq!(
                (listed(&own).len(), own.recent_counts(at(30))[&VantageId(3)]),
                (is_kept.into(), is_kept.into())
            );
        }
    }
}

#[test]
fn a_liar_pushes_out_only_its_own_floods_and_not_one_that_it_has_joined() {
    let (mut rows, honest) = (Rows::with_room(100), [row(1, &[1], 0, 1), row(2, &[1, 9], 0, 1)]);
    honest.iter().for_each(|row| rows.add(row));
    (10..1000).for_each(|host| rows.add(&row(host, &[9], 5, host.into())));
    let kept: Vec<_> = rows.after(0).map(|(_, row)| row.clone()).collect();
    assert_eq!((&kept[..2], kept.len(), &kept[99]), (&honest[..], 100, &row(999, &[9], 5, 999)));
}

#[test]
fn an_empty_server_copies_everything_and_does_so_again_after_its_peers_restart() {
    let (mut own, mut mark) = (History::new(1), Mark::default());
    for (boot, hosts) in [(2, 0..5000), (3, 5000..5010)] {
        let mut peer = History::new(boot);
        hosts.clone().for_each(|host| peer.add_copy(&row(host, &[1], 0, 1)));
        for _ in 0..3 {
            let Changes { rows, up_to } = peer.changes_for_peer(mark);
            rows.iter().for_each(|row| own.add_copy(row));
            mark = up_to;
        }
        assert_eq!((listed(&own).len(), peer.changes_for_peer(mark).rows), (hosts.end as usize, vec![]));
    }
}

#[test]
fn version_1_of_the_file_opens() {
    let dir = tempfile::tempdir().unwrap();
    let fixture = include_str!("../../tests/fixtures/unconfirmed-v1.jsonl");
    std::fs::write(dir.path().join("unconfirmed.jsonl"), fixture).unwrap();
    let expected = Row { customer: Some("acme".into()), ..row(1, &[3], 0, 20) };
    assert_eq!(listed(&Keeper::open(dir.path()).0.file.history.lock()), [expected]);
}

proptest! {
    #[test]
    fn the_order_of_copies_does_not_matter_and_a_repeat_changes_nothing(
        floods in prop::collection::vec((0..3_u32, 0..4_u32, 0..60_u64, 0..8_u64), 0..30),
    ) {
        let rows = floods.iter().map(|&(host, router, from, lasts)| row(host, &[router], from, from + lasts));
        let (mut one, mut other) = (History::new(1), History::new(2));
        rows.clone().for_each(|row| one.add_copy(&row));
        rows.rev().for_each(|row| other.add_copy(&row));
        prop_assert_eq!(listed(&one), listed(&other));
        let mark = one.changes_for_peer(Mark::default()).up_to;
        listed(&other).iter().for_each(|row| one.add_copy(row));
        prop_assert!(one.changes_for_peer(mark).rows.is_empty());
    }
}

#[test]
fn a_rise_on_links_is_kept_unless_an_attack_that_began_with_it_explains_it() {
    let victim = floodwatch_model::unconfirmed::NO_VICTIM;
    for (attacked, region, began_s, is_kept) in [
        ("10.0.0.1/32", "r0", 61, false),
        ("2001:db8::1/128", "r0", 61, false),
        ("10.0.0.1/32", "r1", 61, true),
        ("10.0.0.1/32", "r0", 0, true),
    ] {
        let mut history = History::new(1);
        sight(&mut history, Row { victim, ..row(1, &[3, 4, 5], 60, 61) });
        open_attack(&mut history, attacked, region, began_s);
        history.end_trials(at(100));
        assert_eq!(listed(&history).len(), usize::from(is_kept), "{attacked} {region} {began_s}");
    }
}

#[test]
fn a_flood_keeps_all_its_vectors_and_each_routers_peak() {
    use floodwatch_model::attack::{Entrance, Vector};

    let mut history = History::new(1);
    let entrance = |router, bps| Entrance { vantage: VantageId(router), pps: 1, bps };
    for (s, vector, router, bps) in
        [(1, Vector::Ntp, 7, 900), (2, Vector::Syn, 3, 50), (3, Vector::Ntp, 7, 80)]
    {
        let (vectors, main_entrances) = (vector.into(), vec![entrance(router, bps)]);
        sight(&mut history, Row { vectors, main_entrances, ..row(1, &[router], s - 1, s) });
    }
    let [flood] = &listed(&history)[..] else { panic!() };
    assert_eq!(Vec::from_iter(flood.vectors.iter()), [Vector::Syn, Vector::Ntp]);
    assert_eq!(flood.main_entrances, [entrance(3, 50), entrance(7, 900)]);
}

#[test]
fn a_pass_brings_all_that_the_peer_had_at_its_start_and_ends_though_a_liar_keeps_adding() {
    let (own, mut peer) = (parking_lot::Mutex::new(History::new(1)), History::new(2));
    (0..5000).for_each(|host| peer.add_copy(&row(host, &[1], 0, 1)));
    let mut progress = super::Progress::default();
    let step = |&second: &u64| {
        (5000..7000).for_each(|host| peer.add_copy(&row(host, &[2], second, second + 1)));
        progress.advance(&own, peer.changes_for_peer(progress.mark()));
        progress.is_complete()
    };
    assert!((0..60).find(step).is_some());
    assert_eq!(listed(&own.lock()).len(), 7000);
}
