//! How attacks begin, change and end.

use std::collections::BTreeSet;

use floodwatch_ledger::{Link, MemoryStore, Slot, Write};
use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::status::Status;
use floodwatch_model::time::TICK;
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling, Verdict};
use floodwatch_record::{Entry, Record, Revision, State};

use crate::cluster::{A, B, C, Cluster, LEDGER, NET, START, ms, story, topology};
use crate::judge::{CELLS, east, net};

#[test]
fn one_judge_begins_an_attack_on_every_server_without_waiting_for_a_tick() {
    let mut cluster = Cluster::calm();
    cluster.run(20);
    cluster.flood(3, A, 100_000);
    assert!((0..4).all(|host| cluster.east_on(host).status == Status::Attack));
    cluster.run(100);
    let [verdict] = &cluster.history()[..] else { panic!("one verdict") };
    let (began, evidence) = (&verdict.began[0], &verdict.evidence);
    assert_eq!((began.id.to_string(), began.began_ms), ("east-2-1".into(), cluster.time() - ms(100)));
    assert_eq!(verdict.epoch, began.began_ms.epoch());
    assert_eq!(
        (evidence.kind, &evidence.targets, evidence.pps),
        (Some(FloodKind::Syn), &vec![net(NET)], 100_000)
    );
}

#[test]
fn an_attack_ends_two_seconds_after_its_flood_and_is_dated_by_it() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(3200);
    cluster.stop(0, A);
    let stopped = cluster.time();
    cluster.run(1950);
    assert_eq!(cluster.story(), story(&["+A"]));
    cluster.run(250);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
    assert_eq!(cluster.history()[1].ended[0].ended_ms, stopped);
}

#[test]
fn a_new_victim_waits_a_tick_at_most_while_the_alarm_is_open() {
    let mut cluster = Cluster::calm();
    cluster.run(10);
    cluster.flood(0, A, 100_000);
    cluster.flood(3, B, 100_000);
    cluster.flood(0, C, 900_000);
    assert_eq!(cluster.feed(2).head(&east()), 2);
    cluster.run(40);
    assert_eq!(cluster.feed(2).head(&east()), 3);
    cluster.run(100);
    assert_eq!(cluster.story(), story(&["+A", "+B +C"]));
    assert_eq!(cluster.history()[1].evidence.targets, [net(NET), net("2001:db8:7::/48")]);
}

#[test]
fn each_victim_ends_alone_and_takes_its_target_along() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, C, 100_000);
    cluster.run(100);
    cluster.pulse(0, A, 500);
    assert_eq!(cluster.story(), story(&["+C", "+A", "-A"]));
    assert_eq!(cluster.history()[2].evidence.targets, [net("2001:db8:7::/48")]);
}

#[test]
fn a_judge_that_finds_calm_overrules_no_one() {
    let mut cluster = Cluster::calm();
    cluster.flood(3, A, 100_000);
    cluster.run(10_000);
    assert_eq!(cluster.story(), story(&["+A"]));
}

#[test]
fn silence_ends_nothing() {
    let mut cluster = Cluster::calm();
    cluster.hosts[0].judge.is_deaf = true;
    cluster.pulse(0, A, 500);
    cluster.run(20_000);
    assert_eq!(cluster.story(), story(&["+A"]));
}

#[test]
fn one_member_that_does_not_hear_the_flood_cannot_end_it() {
    let mut cluster = Cluster::calm();
    cluster.flood(3, A, 100_000);
    cluster.cut_link = Some((3, 0));
    cluster.run(10_000);
    assert_eq!(cluster.story(), story(&["+A"]));
    cluster.stop(3, A);
    cluster.run(2500);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
}

#[test]
fn the_verdict_that_ends_a_carpet_begins_what_is_left() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, NET, 900_000);
    cluster.flood(0, A, 100_000);
    cluster.run(1000);
    cluster.stop(0, NET);
    cluster.run(3000);
    assert_eq!(cluster.story(), story(&["+NET", "+A", "-NET"]));
}

#[test]
fn a_carpet_over_an_open_attack_neither_merges_nor_renames_it() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(100);
    cluster.pulse(0, NET, 1000);
    assert_eq!(cluster.story(), story(&["+A", "+NET", "-NET"]));
}

#[test]
fn a_restarted_judge_is_told_what_is_open() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(500);
    (0..4).for_each(|host| cluster.restart(host));
    cluster.stop(0, A);
    cluster.run(1900);
    assert_eq!(cluster.story(), story(&["+A"]));
    cluster.run(600);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
}

#[test]
fn an_alarm_that_format_1_left_open_becomes_attacks_which_then_end() {
    for (targets, told) in [(vec![net(NET)], ["+NET", "-NET clear"]), (vec![], ["+links", "-links clear"])] {
        let evidence = Evidence { kind: Some(FloodKind::Syn), targets, pps: 5000, ..Evidence::default() };
        let epoch = (START - ms(60_000)).epoch();
        let entry = Entry::Verdict(Record::migrated(&Verdict::plain(
            east(),
            1,
            epoch,
            Ruling::Attack,
            evidence.clone(),
        )));
        let (slot, mut state) =
            (Slot::after(Link::default(), None, &[entry.encode().into()]), State::default());
        state.apply(&entry);
        let (topology, mut store) = (topology(3, &CELLS), MemoryStore::default());
        store.write(&Write::found(
            LEDGER,
            topology.members().cloned(),
            (slot.link(), state.checkpoint().into()),
            &[],
        ));
        store.slots.insert(1, slot);

        let mut cluster = Cluster::on(topology, &store);
        cluster.run(2000);
        let mut cluster = cluster.calmed();
        cluster.run(1000);
        assert_eq!(cluster.story(), story(&told));
        let first = &cluster.history()[0];
        assert_eq!((first.began[0].began_ms, first.evidence.kind), (epoch.start(), evidence.kind));
        assert_eq!(first.evidence.targets, evidence.targets);
    }
}

#[test]
fn the_attacks_of_a_region_that_has_left_the_configuration_end() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.hosts[0].judge = Default::default();
    for host in 0..4 {
        let now = cluster.now(host);
        cluster.hosts[host].node.set_topology(now, topology(3, &["w1"]));
    }
    cluster.run(11_000);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
}

#[test]
fn an_unconfirmed_flood_is_shown_everywhere_and_never_recorded() {
    let mut cluster = Cluster::calm();
    let (now, claimed) = (cluster.now(3), vec![Unconfirmed { victim: net(A), vantages: 16, bps: 9 }]);
    cluster.hosts[3].node.on_unconfirmed(now, east(), claimed.clone());
    cluster.run(100);
    assert_eq!((cluster.east_on(1).status, cluster.east_on(1).unconfirmed), (Status::Clear, claimed));
    cluster.run(1100);
    assert!(cluster.east_on(1).unconfirmed.is_empty() && cluster.history().is_empty());
}

#[test]
fn a_revision_from_any_server_changes_the_members() {
    let mut cluster = Cluster::calm();
    let members: BTreeSet<_> = ["s1", "s2", "s3"].map(|name| name.parse().unwrap()).into();
    let revision = Revision { number: 2, digest: [2; 32], members: members.clone() };
    cluster.hosts[3].node.propose_version(revision.clone().into());
    cluster.revise(&[0, 1, 2, 3], 2, &crate::judge::CELLS);
    cluster.run(3000);
    for host in &cluster.hosts {
        assert_eq!((host.node.revision(), &host.node.members().unwrap().voters), (Some(&revision), &members));
    }
    cluster.pulse(0, A, 100);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
}

#[test]
fn a_server_that_jumps_to_a_checkpoint_takes_the_peak_from_it() {
    let mut cluster = Cluster::calm();
    cluster.hosts.iter_mut().for_each(|host| host.node.checkpoint_every(2));
    cluster.flood(0, A, 100_000);
    cluster.cut_off(&[3]);
    cluster.flood(0, A, 900_000);
    (0..10).for_each(|_| cluster.pulse(0, B, 100));
    cluster.stop(0, A);
    cluster.cut_off(&[]);
    cluster.run(1000);
    assert!(cluster.feed(3).verdicts_after(&east(), 2).is_none(), "it did not jump");
    let attack = cluster.hosts[3].node.open_attacks().unwrap().get(&"east-2-1".parse().unwrap());
    assert_eq!(attack.unwrap().peak_pps, 900_000);
}

#[test]
fn a_member_that_was_away_dates_the_end_by_the_judges_word() {
    let mut cluster = Cluster::calm();
    cluster.flood(3, A, 100_000);
    cluster.hosts[0].judge.is_deaf = true;
    cluster.find(3, "e1", Some(Ruling::Clear));
    cluster.run(1000);
    cluster.cut_off(&[3]);
    cluster.run(20_000);
    cluster.stop(3, A);
    let stopped = cluster.time();
    cluster.cut_off(&[]);
    cluster.run(3000);
    assert_eq!(cluster.history()[1].ended[0].ended_ms, stopped);
}

#[test]
fn a_member_that_missed_the_whole_flood_learns_its_end_from_the_others() {
    let mut cluster = Cluster::calm();
    cluster.flood(3, A, 100_000);
    cluster.find(3, "e1", Some(Ruling::Clear));
    cluster.cut_link = Some((3, 0));
    cluster.run(10_000);
    cluster.stop(3, A);
    let stopped = cluster.time();
    // So that `s0` is the last to agree, and proposes.
    cluster.cut_off(&[2]);
    cluster.hosts[0].judge.is_deaf = true;
    cluster.run(3000);
    cluster.hosts[0].judge.is_deaf = false;
    cluster.run(200);
    assert!(stopped.since(cluster.history()[1].ended[0].ended_ms) <= TICK);
}

#[test]
fn an_end_that_just_misses_a_begin_does_not_wait() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(500);
    cluster.stop(0, A);
    cluster.run(1950);
    cluster.flood(0, B, 100_000);
    cluster.run(250);
    assert_eq!(cluster.story(), story(&["+A", "+B", "-A"]));
}

#[test]
fn a_judge_that_missed_an_end_does_not_end_the_next_attack_with_its_old_calm() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.find(3, "e1", Some(Ruling::Clear));
    cluster.run(500);
    cluster.stop(0, A);
    cluster.deaf_to_all = Some(3);
    cluster.run(2500);
    cluster.flood(0, A, 100_000);
    cluster.stop(0, A);
    cluster.hosts[0].judge.is_deaf = true;
    cluster.run(5000);
    assert_eq!(cluster.story(), story(&["+A", "-A clear", "+A"]));
}

#[test]
fn a_shared_sighting_reaches_every_other_server_once() {
    let mut cluster = Cluster::calm();
    let sighting = floodwatch_model::unconfirmed::UnconfirmedSighting {
        victim: net(A),
        entrances: vec![floodwatch_model::names::VantageId(1)],
        main_entrances: Vec::new(),
        vectors: Default::default(),
        reported: Default::default(),
        first_seen_at: START,
        last_seen_at: START,
    };
    cluster.hosts[3].node.share_sightings(&east(), vec![sighting.clone()]);
    cluster.run(200);
    for host in &mut cluster.hosts[..3] {
        assert_eq!(host.node.take_shared_sightings(), [(east(), sighting.clone())]);
        assert_eq!(host.node.take_shared_sightings(), []);
    }
}
