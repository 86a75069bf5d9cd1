//! Who holds the history while members and disks change, and how a server that is behind comes back.

mod stage;

use std::time::Duration;

use floodwatch_ledger::Standing;
use floodwatch_modelcheck::cluster::{Cluster, Pace};
use floodwatch_modelcheck::server::{Input, Shape, TOKEN, name};
use stage::*;

/// Member 0 alone has slot 3, and nobody hears it.
fn with_an_unheard_holder() -> Cluster {
    let mut cluster = ready(with_checkpoints(3, 1));
    commit(&mut cluster, 0, 12);
    cut_off(&mut cluster, &[0]);
    (1..4).for_each(|server| cluster.apply(server, Input::Damage(3)));
    cluster.run_for(3 * SECOND);
    cluster.apply(1, Input::Want(0b1110));
    cluster
}

#[test]
fn a_member_that_is_not_heard_yet_leaves_only_once_its_history_is_handed_over() {
    let mut cluster = with_an_unheard_holder();
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.servers[1].voters(), [0, 1, 2, 3]);
    cut_off(&mut cluster, &[]);
    assert!(cluster.run_until(5 * SECOND, |c| c.servers[1].voters() == [1, 2, 3]));
    assert!(cluster.servers[1..].iter().filter(|server| server.disk.slots.contains_key(&3)).count() >= 2);
}

#[test]
fn a_dead_member_is_replaced_though_it_takes_history_with_it() {
    let mut cluster = with_an_unheard_holder();
    let wanted = [1, 2, 3].map(name);
    assert!(cluster.run_until(65 * SECOND, |c| c.promises.members().all().eq(&wanted)));
}

#[test]
fn lacking_fewer_slots_than_a_leaver_is_no_proof_of_holding_its_own() {
    let mut cluster = ready(with_checkpoints(3, 1));
    commit(&mut cluster, 0, 12);
    // The others hear member 0, which does not hear their requests.
    cluster.open_only(lan(), |_, to| to != 0);
    [5, 6].into_iter().for_each(|slot| cluster.apply(0, Input::Damage(slot)));
    (1..4).for_each(|server| cluster.apply(server, Input::Damage(3)));
    cluster.run_for(SECOND);
    cluster.apply(1, Input::Want(0b1110));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.servers[1].voters(), [0, 1, 2, 3]);

    // A slot that the leaver lacks too keeps nobody.
    cluster.apply(0, Input::Damage(3));
    cut_off(&mut cluster, &[]);
    assert!(cluster.run_until(5 * SECOND, |c| c.servers[1].voters() == [1, 2, 3]));
}

#[test]
fn a_leaver_is_needed_until_the_others_can_start_without_it() {
    let mut cluster = ready(Shape::new(3, 1));
    cluster.apply(0, Input::Want(0b1111));
    cluster.run_for(SECOND);
    cluster.disks.fill(Pace::new(150 * MS, Duration::ZERO));
    cluster.apply(0, Input::Want(0b1011));
    let is_released =
        |c: &Cluster| c.servers.iter().any(|it| it.ledger.needed().all(|member| *member != name(2)));
    assert!(cluster.run_until(10 * SECOND, is_released));
    // Nothing that was on its way outlives the crash.
    let disks: Vec<_> = cluster.servers.iter().map(|server| server.disk.clone()).collect();
    cut_off(&mut cluster, &[0, 1, 2, 3]);
    cluster.run_for(MS);
    [0, 1, 3].into_iter().for_each(|member| restart(&mut cluster, member, Some(disks[member].clone())));
    cut_off(&mut cluster, &[2]);
    assert!(commits(&mut cluster, 0, 10 * SECOND), "{:?}", standings(&cluster));
}

#[test]
fn a_new_disk_counts_no_slot_missing_only_once_it_holds_them_all() {
    for server in [2, 3] {
        let mut cluster = ready(with_checkpoints(3, 1));
        commit(&mut cluster, 0, 30);
        cluster.open_only(wan(), |_, _| true);
        cluster.disks[server] = Pace::new(40 * MS, Duration::ZERO);
        wipe(&mut cluster, server);
        assert!(cluster.run_until(5 * SECOND, |c| c.servers[server].ledger.slots_missing() == 0));
        assert!(cluster.servers[server].disk.slots.values().eq(&cluster.promises.shown));
    }
}

#[test]
fn a_fenced_member_that_starts_is_ready_only_once_its_vote_counts() {
    let mut cluster = ready(Shape::new(3, 0));
    cut_off(&mut cluster, &[2]);
    cluster.run_for(65 * SECOND);
    cluster.disks[2] = Pace::new(40 * MS, Duration::ZERO);
    restart(&mut cluster, 2, None);
    cut_off(&mut cluster, &[]);
    assert!(cluster.run_until(2 * SECOND, |c| c.servers[2].is_ready()));
    cut_off(&mut cluster, &[0]);
    assert!(commits(&mut cluster, 1, SECOND));
}

/// 8 Mbit/s, on which heartbeats stay on time whatever the stream carries.
fn narrow() -> Pace {
    Pace { bytes_per_second: Some(1e6), datagrams_overtake: true, ..wan() }
}

#[test]
fn a_member_catches_up_on_slots_that_come_much_later_than_heartbeats() {
    for shape in [Shape::new(3, 0), with_checkpoints(3, 0)] {
        let mut cluster = ready(shape);
        cut_off(&mut cluster, &[2]);
        for _ in 0..2 {
            cluster.apply(0, Input::ProposeEntries(vec![vec![9; 400_000].into()]));
            cluster.run_for(SECOND);
        }
        commit(&mut cluster, 0, 12);
        cluster.open_only(narrow(), |_, _| true);
        restart(&mut cluster, 2, None);
        assert_whole(&mut cluster);
    }
}

#[test]
fn a_member_is_welcomed_with_a_body_that_comes_much_later_than_heartbeats() {
    let mut cluster = ready(Shape::new(3, 0));
    cut_off(&mut cluster, &[0, 1, 2]);
    cluster.apply(0, Input::ProposeEntries(vec![vec![9; 400_000].into()]));
    cluster.run_for(SECOND);
    (0..3).for_each(|member| restart(&mut cluster, member, None));
    cluster.open_only(narrow(), |_, _| true);
    assert!(cluster.run_until(60 * SECOND, |c| c.promises.seq() == 1), "{:?}", standings(&cluster));
}

#[test]
fn one_token_never_founds_two_ledgers_of_one_identity() {
    for members in [1, 3] {
        let mut cluster = ready(Shape::new(members, 0));
        let identity = |c: &Cluster| c.servers[0].ledger.members().unwrap().ledger;
        let first = identity(&cluster);
        cut_off(&mut cluster, &[0, 1, 2]);
        cluster.run_for(SECOND);
        for member in 0..members {
            cluster.servers[member].token = Some(TOKEN);
            wipe(&mut cluster, member);
        }
        cut_off(&mut cluster, &[]);
        assert!(cluster.run_until(SECOND, |c| standings(c).iter().all(|it| *it == Standing::Ready)));
        assert_ne!(identity(&cluster), first);
    }
}

#[test]
fn slots_that_are_lost_everywhere_stop_the_copy_of_no_other() {
    let mut cluster = ready(with_checkpoints(3, 0));
    commit(&mut cluster, 0, 30);
    cut_off(&mut cluster, &[0, 1, 2]);
    for (server, slot) in [(0, 9), (1, 9), (0, 19), (0, 20), (1, 20), (1, 21)] {
        cluster.apply(server, Input::Damage(slot));
    }
    wipe(&mut cluster, 2);
    cut_off(&mut cluster, &[]);
    cluster.run_for(10 * SECOND);
    let left = || cluster.promises.shown.iter().filter(|slot| ![9, 20].contains(&slot.number()));
    for server in &cluster.servers {
        assert!(server.disk.slots.values().eq(left()), "{}", server.summary());
    }

    // A backup brings them back to one server.
    for number in [9, 20] {
        cluster.servers[0].disk.slots.insert(number, cluster.promises.shown[number as usize - 1].clone());
    }
    cluster.servers[0].disk.meta.as_mut().unwrap().fill_up_to(20, &[]);
    restart(&mut cluster, 0, None);
    assert_whole(&mut cluster);
}
