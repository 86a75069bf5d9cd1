//! What an attack's changes cost in verdicts, messages and writes, and that no size which was shown is lost.

use std::collections::BTreeSet;

use floodwatch_model::attack::{Attack, Vector};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::TICK;
use floodwatch_model::verdict::{FloodKind, Ruling};
use floodwatch_model::wire;
use floodwatch_node::Message;
use floodwatch_runs::VERDICT_BYTES;

use crate::cluster::{A, Cluster, story};
use crate::judge::{east, flood, net};
use crate::nested::{attacks_on, begin, told};

fn open_on(cluster: &Cluster, host: usize) -> Attack {
    cluster.hosts[host].node.open_attacks().unwrap().newest(None, 1).remove(0)
}

#[test]
fn a_new_vector_and_each_higher_peak_are_recorded_and_the_end_has_the_true_peak() {
    let mut cluster = Cluster::calm();
    for pps in [100_000, 150_000, 210_000, 300_000, 120_000] {
        cluster.flood(0, A, pps);
        cluster.run(1000);
    }
    cluster.hosts[0].judge.floods.get_mut(&net(A)).unwrap().vectors = vec![Vector::Ntp];
    cluster.run(1000);
    let open = open_on(&cluster, 2);
    assert_eq!((open.pps, open.peak_pps, open.entrance_rates[0].pps), (120_000, 300_000, 60_000));
    cluster.stop(0, A);
    cluster.run(2500);
    assert_eq!(cluster.story(), story(&["+A", "~A", "~A", "~A", "~A", "-A clear"]));
    let history = cluster.history();
    assert_eq!([1, 2, 3].map(|seq| history[seq].changed[0].peak_pps), [150_000, 210_000, 300_000]);
    assert_eq!(history[4].changed[0].vectors, [Vector::Syn, Vector::Ntp]);
    assert_eq!(history[4].evidence.kind, Some(FloodKind::Amplification));
    assert_eq!(history[5].ended[0].peak_pps, 300_000);
}

#[test]
fn five_thousand_attacks_begin_and_end_in_bounded_verdicts_a_tick_apart() {
    let mut cluster = Cluster::calm();
    let (now, victim) = (cluster.time(), |k: u64| net(&format!("10.{}.{}.1/32", k / 250, k % 250)));
    cluster.hosts[0].judge.floods = (0..5000).map(|k| (victim(k), flood(1000 + k, now))).collect();
    cluster.run(500);
    let history = cluster.history();
    assert!(history[0].began.iter().any(|attack| attack.victim == Some(victim(4999))));
    assert_eq!(history.iter().map(|verdict| verdict.began.len()).sum::<usize>(), 5000);
    let oldest: BTreeSet<_> = history.iter().flat_map(|verdict| &verdict.began).take(256).collect();
    let targets = &history.last().unwrap().evidence.targets;
    assert!(
        targets.len() == 256 && oldest.iter().all(|a| targets.iter().any(|t| t.contains(&a.victim.unwrap())))
    );

    cluster.flood(3, A, 1);
    assert_eq!(cluster.feed(1).head(&east()), history.len() as u64 + 2);
    assert_eq!(cluster.hosts[1].node.open_attacks().unwrap().newest(None, 9999).len(), 5001);
    cluster.hosts.iter_mut().for_each(|host| host.judge.floods.clear());
    cluster.run(3000);
    let history = cluster.history();
    assert_eq!(history.iter().map(|verdict| verdict.ended.len()).sum::<usize>(), 5001);
    assert_eq!(history.last().unwrap().status, Ruling::Clear);
    let mut entries = cluster.hosts[0].store.slots.values().flat_map(|slot| slot.entries());
    assert!(entries.all(|entry| entry.len() <= VERDICT_BYTES));
    assert!(history.last().unwrap().epoch.start() <= cluster.time() + TICK);
}

#[test]
fn each_message_fits_a_datagram_or_is_an_owners_page_and_other_news_splits_into_far_smaller_ones() {
    let length = |message: &Message| postcard::to_stdvec(message).unwrap().len();
    let mut cluster = Cluster::calm();
    cluster.tap = Some(Vec::new());
    cluster.find(3, "e1", Some(Ruling::Attack));
    cluster.run(500);
    for message in cluster.tap.replace(Vec::new()).unwrap() {
        assert!(length(&message) <= 1200);
        assert!(!message.may_wait() || message.split(160).iter().all(|part| length(part) <= 160));
    }
    (0..200).for_each(|k| _ = begin(&mut cluster, 0, &format!("10.0.0.{k}/32"), (Vector::Syn, 0, 1000)));
    cluster.run(500);
    assert!(cluster.tap.unwrap().iter().all(|message| length(message) <= wire::MAX_LEN));
}

#[test]
fn no_alarm_waits_for_its_outboxs_file_which_is_empty_again_after_the_floods() {
    let mut cluster = Cluster::calm();
    for (k, is_stuck) in (0..100).map(|k| (k, k < 50)) {
        cluster.are_keeps_stuck = is_stuck;
        cluster.flood(3, &format!("10.0.0.{k}/32"), 100_000);
        cluster.run(100);
        assert_eq!(cluster.history().len(), k + 1);
    }
    cluster.hosts[3].judge.floods.clear();
    cluster.run(3000);
    assert!(cluster.hosts.iter().all(|host| host.kept.is_empty()));
}

#[test]
fn the_first_flood_of_an_outage_is_written_in_200_ms() {
    let mut cluster = Cluster::calm();
    cluster.cut_off(&[0]);
    cluster.run(1500);
    cluster.flood(0, A, 100_000);
    cluster.run(200);
    cluster.stop(0, A);
    cluster.restart(0);
    cluster.cut_off(&[]);
    cluster.run(5000);
    assert_eq!(cluster.story(), story(&["+A -A clear"]));
}

#[test]
fn a_flood_that_returns_while_its_end_waits_for_the_disks_has_its_own_dates_and_size() {
    let mut cluster = Cluster::calm();
    let first = begin(&mut cluster, 0, A, (Vector::Syn, 0, 100_000));
    cluster.run(500);
    cluster.stop(0, A);
    cluster.are_disks_stuck = true;
    cluster.run(3500);
    let second = begin(&mut cluster, 0, A, (Vector::Ntp, 0, 70_000));
    cluster.run(500);
    cluster.stop(0, A);
    cluster.run(2300);
    cluster.free_disks();
    cluster.run(3000);
    let floods = [told(first, 500, Vector::Syn, 100_000), told(second, 500, Vector::Ntp, 70_000)];
    assert_eq!(attacks_on(&cluster, A), floods);
}

#[test]
fn a_peak_that_was_shown_outlasts_restarts() {
    for are_files_lost in [false, true] {
        let mut cluster = Cluster::calm();
        for pps in [100_000, 170_000, 80_000] {
            cluster.flood(0, A, pps);
            cluster.run(1000);
        }
        // One at a time with nothing kept, or all at once.
        for host in 0..4 {
            if are_files_lost {
                cluster.hosts[host].kept.clear();
            }
            cluster.restart(host);
            cluster.run(if are_files_lost { 1000 } else { 0 });
        }
        cluster.run(1000);
        assert!((0..4).all(|host| open_on(&cluster, host).peak_pps == 170_000));
        cluster.stop(0, A);
        cluster.run(3000);
        assert_eq!(cluster.story(), story(&["+A", "~A", "-A clear"]));
        assert_eq!(cluster.history()[2].ended[0].peak_pps, 170_000);
        assert!(cluster.hosts.iter().all(|host| host.kept.is_empty()));
    }
}

#[test]
fn no_size_is_shown_that_the_death_of_every_server_could_take_back() {
    let moments = (0..300).step_by(10).map(|millis| (millis, 150_000));
    for (dies_after_ms, least) in moments.chain([(1100, 170_000)]) {
        let mut cluster = Cluster::calm();
        for (pps, millis) in [(100_000, 1000), (150_000, 60), (170_000, dies_after_ms)] {
            cluster.flood(0, A, pps);
            cluster.run(millis);
        }
        let shown =
            (0..4).map(|host| open_on(&cluster, host)).map(|it| it.pps.max(it.peak_pps)).max().unwrap();
        cluster.flood(0, A, 100_000);
        cluster.hosts[0].kept.clear();
        (0..4).for_each(|host| cluster.restart(host));
        cluster.run(1000);
        assert!(shown >= least && open_on(&cluster, 1).peak_pps >= shown, "{dies_after_ms} {shown}");
    }
}

#[test]
fn the_parts_that_judges_of_different_cells_see_are_added_once_each_and_a_verdict_tells_of_each_new_cell() {
    let mut cluster = Cluster::calm();
    for (host, router, pps, verdicts) in [(0, 0, 900_000, 1), (3, 1, 50_000, 2), (2, 1, 50_000, 2)] {
        begin(&mut cluster, host, A, (Vector::Syn, router, pps));
        cluster.run(1000);
        assert_eq!(cluster.history().len(), verdicts);
    }
    assert_eq!(cluster.history()[1].changed[0].entrances, [0, 1].map(VantageId));
    // A heartbeat must first show that the flood has not just moved.
    cluster.run(2100);
    for _ in 0..20 {
        cluster.run(50);
        for attack in (0..4).map(|host| open_on(&cluster, host)) {
            assert_eq!((attack.pps, attack.peak_pps, attack.routers), (950_000, 950_000, 4));
        }
    }
    cluster.stop(0, A);
    cluster.run(1600);
    assert_eq!(open_on(&cluster, 1).pps, 50_000);
}

#[test]
fn a_judge_writes_no_more_for_many_steady_floods_than_for_few() {
    let [few, many] = [20, 200].map(|floods| {
        let mut cluster = Cluster::calm();
        (0..floods)
            .for_each(|k| _ = begin(&mut cluster, 0, &format!("10.0.0.{k}/32"), (Vector::Syn, 0, 1000)));
        cluster.run(1000);
        cluster.kept_bytes = 0;
        cluster.run(1000);
        cluster.kept_bytes
    });
    assert!(few > 0 && many == few, "{few} and {many} bytes");
}

#[test]
fn the_open_attack_of_a_noisy_flood_has_the_peak_that_its_end_records() {
    let mut cluster = Cluster::calm();
    for (pps, millis) in
        [(100_000, 2000), (60_000, 3000), (100_000, 5000), (60_000, 9000), (100_000, 1000), (120_000, 1500)]
    {
        cluster.flood(0, A, pps);
        cluster.run(millis);
    }
    assert_eq!(open_on(&cluster, 2).peak_pps, 120_000);
}
