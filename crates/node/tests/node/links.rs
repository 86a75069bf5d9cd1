//! Floods that whole links show, and the attack with no victim.

use floodwatch_model::link::Alarm;
use floodwatch_model::verdict::Ruling::{Attack, Clear};
use floodwatch_node::RelearnError;

use crate::cluster::{A, B, Cluster, JUDGES, NET, ms, story};
use crate::judge::{Flood, east, flood, net};

#[test]
fn a_pulse_whose_news_was_skipped_still_puts_off_the_end() {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e1", Some(Attack));
    cluster.find(0, "e1", Some(Clear));
    cluster.run(1500);
    cluster.cut_off(&[3]);
    cluster.find(3, "e1", Some(Attack));
    cluster.run(100);
    cluster.find(3, "e1", Some(Clear));
    cluster.run(100);
    cluster.cut_off(&[]);
    cluster.run(1850);
    assert_eq!(cluster.story(), story(&["+links"]));
    cluster.run(600);
    assert_eq!(cluster.story(), story(&["+links", "-links clear"]));
}

#[test]
fn a_victims_attack_that_explains_the_links_stands_alone() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.find(0, "e1", Some(Attack));
    cluster.run(4000);
    cluster.stop(0, A);
    cluster.run(1000);
    cluster.find(0, "e1", Some(Clear));
    cluster.run(5000);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
}

#[test]
fn an_alarm_with_no_victim_gets_its_first_at_once_and_then_gives_way() {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e1", Some(Attack));
    cluster.flood(0, A, 100_000);
    assert_eq!(cluster.feed(2).head(&east()), 3);
    cluster.run(5000);
    assert_eq!(cluster.story(), story(&["+links", "+A -links"]));
}

#[test]
fn a_small_old_attack_hides_no_flood_of_whole_links() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.run(10_000);
    cluster.find(0, "e1", Some(Attack));
    cluster.run(5000);
    assert_eq!(cluster.story(), story(&["+A", "+links"]));
}

#[test]
fn the_region_never_clears_while_its_links_stay_flooded() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, A, 100_000);
    cluster.find(0, "e1", Some(Attack));
    cluster.run(1000);
    cluster.stop(0, A);
    cluster.run(6000);
    assert_eq!(cluster.story(), story(&["+A", "+links -A"]));
}

#[test]
fn relearning_reaches_the_cells_judges_but_needs_force_under_an_alarm() {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e1", Some(Attack));
    let now = cluster.now(1);
    let mut relearn = |cell: &str, force| cluster.hosts[1].node.relearn(now, &cell.parse().unwrap(), force);
    assert!(matches!(relearn("w9", false), Err(RelearnError::UnknownCell(_))));
    assert!(matches!(relearn("e1", false), Err(RelearnError::AlarmOpen(_))));
    assert_eq!(
        (relearn("w1", false).unwrap().len(), relearn("e1", true).unwrap().len()),
        (JUDGES.len(), JUDGES.len())
    );
    cluster.settle();
    assert_eq!(cluster.hosts.iter().map(|host| host.relearned.len()).collect::<Vec<_>>(), [2, 0, 2, 2]);
}

#[test]
fn a_flooded_cell_that_falls_silent_may_not_learn() {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e1", Some(Attack));
    cluster.find(0, "e1", None);
    cluster.run(30_000);
    assert_ne!(cluster.hosts[0].judge.alarm, Some(Alarm::Closed));
}

#[test]
fn an_order_to_relearn_keeps_its_date_however_late_it_comes() {
    let mut cluster = Cluster::calm();
    let (now, given) = (cluster.now(1), cluster.time());
    cluster.delay = ms(9000);
    cluster.hosts[1].node.relearn(now, &"w1".parse().unwrap(), true).unwrap();
    cluster.settle();
    cluster.run(9000);
    assert_eq!(cluster.hosts[0].relearned, [given]);
}

#[test]
fn what_is_left_of_a_carpet_takes_its_place_and_explains_the_links() {
    let mut cluster = Cluster::calm();
    cluster.flood(0, NET, 100_000);
    cluster.find(0, "e1", Some(Attack));
    cluster.flood(0, A, 100_000);
    cluster.run(1000);
    cluster.stop(0, NET);
    cluster.run(6000);
    assert_eq!(cluster.story(), story(&["+NET", "+A", "-NET"]));
}

#[test]
fn an_attack_that_began_unexplained_gives_way_once_however_long_a_commit_takes() {
    for delay_ms in [0, 20, 40] {
        let mut cluster = Cluster::calm();
        cluster.flood(0, A, 100_000);
        cluster.find(0, "e1", Some(Attack));
        cluster.run(1000);
        cluster.stop(0, A);
        cluster.delay = ms(delay_ms);
        cluster.run(6000);
        let wide = Flood { routers: 90, ..flood(100_000, cluster.time()) };
        cluster.hosts[0].judge.floods.insert(net(B), wide);
        cluster.run(5000);
        assert_eq!(cluster.story().join(" "), story(&["+A +links -A +B -links"])[0], "{delay_ms}");
        cluster.stop(0, B);
        cluster.run(6000);
        assert_eq!(cluster.story().last(), story(&["+links -B"]).last(), "{delay_ms}");
    }
}

#[test]
fn a_small_new_attack_does_not_explain_an_old_flood_whose_judge_dates_it_anew() {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e1", Some(Attack));
    cluster.run(12_000);
    cluster.find(0, "e1", Some(Attack));
    cluster.flood(0, A, 100_000);
    cluster.run(5000);
    assert_eq!(cluster.story(), story(&["+links", "+A"]));
}

#[test]
fn a_silence_after_the_flood_does_not_date_its_end() {
    let mut cluster = Cluster::calm();
    cluster.find(0, "e1", Some(Attack));
    cluster.run(3000);
    let stopped = cluster.time();
    for (ruling, millis) in [(Some(Clear), 500), (None, 15_000), (Some(Clear), 3000)] {
        cluster.find(0, "e1", ruling);
        cluster.run(millis);
    }
    assert_eq!(cluster.history()[1].ended[0].ended_ms, stopped);
}

#[test]
fn a_server_that_was_cut_off_records_no_flood_that_a_victims_attack_has_explained_meanwhile() {
    for (named_after_ms, goes_on) in [(100, false), (100, true), (8000, false), (8000, true)] {
        let mut cluster = Cluster::calm();
        cluster.cut_off(&[0]);
        cluster.find(3, "e2", Some(Clear));
        let set_links =
            |cluster: &mut Cluster, ruling| [0, 3].map(|host| cluster.find(host, "e1", Some(ruling)));
        set_links(&mut cluster, Attack);
        cluster.run(named_after_ms);
        let wide = Flood { routers: 90, ..flood(100_000, cluster.time()) };
        cluster.hosts[3].judge.floods.insert(net(A), wide);
        cluster.run(8000);
        if goes_on {
            cluster.cut_off(&[]);
            cluster.run(3000);
        }
        cluster.stop(3, A);
        set_links(&mut cluster, Clear);
        cluster.run(4000);
        cluster.cut_off(&[]);
        cluster.run(4000);
        assert_eq!(cluster.story().join(" "), story(&["+links +A -links -A clear"])[0], "{named_after_ms}");
    }
}

#[test]
fn a_server_that_was_cut_off_records_no_flood_that_an_earlier_large_attack_explained() {
    assert_an_earlier_large_attack_explains(0);
}

#[test]
fn nor_does_it_if_it_catches_up_from_a_checkpoint() {
    assert_an_earlier_large_attack_explains(10);
}

/// So many other attacks follow it before the server returns.
fn assert_an_earlier_large_attack_explains(others: usize) {
    let mut cluster = Cluster::calm();
    cluster.hosts.iter_mut().filter(|_| others > 0).for_each(|host| host.node.checkpoint_every(2));
    cluster.cut_off(&[0]);
    cluster.find(3, "e2", Some(Clear));
    cluster.run(1500);
    let wide = Flood { routers: 90, ..flood(100_000, cluster.time()) };
    cluster.hosts[3].judge.floods.insert(net(A), wide);
    for ruling in [Clear, Attack, Clear] {
        [0, 3].into_iter().for_each(|host| cluster.find(host, "e1", Some(ruling)));
        cluster.run(8000);
    }
    cluster.stop(3, A);
    cluster.run(4000);
    (0..others).for_each(|_| cluster.pulse(3, B, 100));
    cluster.cut_off(&[]);
    cluster.run(4000);
    assert_eq!(
        cluster.story(),
        story(&[["+A", "-A clear"].into(), ["+B", "-B clear"].repeat(others)].concat()),
        "it was explained"
    );
}

/// The processes stand still just after a victim's flood has stopped, and their clocks run on. A finding waits meanwhile.
#[test]
fn servers_that_stand_still_record_no_flood_in_the_calm() {
    for (has_restarted, pause_ms) in [false, true].into_iter().flat_map(|it| [(it, 3400), (it, 8000)]) {
        let mut cluster = Cluster::calm();
        cluster.flood(0, A, 100_000);
        cluster.find(0, "e1", Some(Attack));
        cluster.run(4000);
        let (held, stopped) = (cluster.hosts[0].judge.findings(cluster.time()), cluster.time());
        cluster.stop(0, A);
        if has_restarted {
            cluster.restart(0);
            cluster.cut_off(&[0]);
            cluster.find(0, "e1", Some(Attack));
            cluster.cut_off(&[]);
        }
        cluster.elapsed += ms(pause_ms);
        for finding in held {
            let now = cluster.now(0);
            cluster.hosts[0].node.on_finding(now, finding);
        }
        cluster.find(0, "e1", Some(Clear));
        cluster.run(10_000);
        let (records, story) = (cluster.records(), cluster.story());
        assert!(
            records.iter().flat_map(|it| &it.ended).all(|end| end.ended <= stopped + ms(500)),
            "{has_restarted}, {pause_ms} ms: {story:?}"
        );
        assert!(!story.concat().contains("links"), "{has_restarted}, {pause_ms} ms: {story:?}");
    }
}
