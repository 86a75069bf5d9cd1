//! Faults that once lost history or stopped alarms, and what an operator does about them. Time is virtual.

mod stage;

use std::time::Duration;

use bytes::Bytes;
use floodwatch_ledger::{Gap, Hash, LedgerId, Link, MemoryStore, Slot, Standing, Write};
use floodwatch_modelcheck::cluster::{Cluster, Pace, Traffic};
use floodwatch_modelcheck::server::{Input, Server, Shape, TOKEN, name};
use stage::*;

#[test]
fn shrinking_to_a_member_that_missed_a_slot_loses_nothing() {
    let mut cluster = ready(Shape::new(3, 0));
    cut_off(&mut cluster, &[0]);
    commit(&mut cluster, 1, 3);
    cluster.apply(1, Input::Want(0b001));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.servers[1].voters(), [0, 1, 2], "no step may leave the ledger without a quorum");
    cut_off(&mut cluster, &[]);
    assert!(cluster.run_until(SECOND, |c| c.servers[0].voters() == [0]));
    commit(&mut cluster, 0, 1);
    assert_whole(&mut cluster);
}

/// The longest wait for a slot, while the members move to `wanted` under a log that is never idle.
fn longest_pause(cluster: &mut Cluster, proposer: usize, wanted: &[usize]) -> Duration {
    let entry = vec![1, wanted.iter().fold(0, |bits, k| bits | 1 << k)];
    cluster.apply(proposer, Input::KeepProposing(entry.into()));
    let (deadline, mut longest) = (cluster.now + 10 * SECOND, Duration::ZERO);
    let mut slots_after = 0;
    while slots_after < 3 {
        let (began, before) = (cluster.now, cluster.promises.seq());
        assert!(cluster.run_until(SECOND, |c| c.promises.seq() > before) && cluster.now < deadline);
        longest = longest.max(cluster.now - began);
        slots_after += usize::from(cluster.servers[proposer].voters() == wanted);
    }
    cluster.servers[proposer].standing_entries.clear();
    longest
}

#[test]
fn members_grow_to_five_and_back_with_no_pause() {
    let mut cluster = Cluster::ready(Shape::new(3, 2), wan(), lan(), 1);
    for wanted in [&[0, 1, 2, 3, 4][..], &[0, 3, 4]] {
        assert!(longest_pause(&mut cluster, 0, wanted) < MS * 140);
    }
    assert_whole(&mut cluster);
}

#[test]
fn a_dead_member_is_replaced_under_another_name_with_no_pause() {
    let mut cluster = Cluster::ready(with_checkpoints(3, 1), wan(), lan(), 1);
    commit(&mut cluster, 0, 20);
    cluster.cut_links(2, 1.0);
    wipe(&mut cluster, 3);
    assert!(longest_pause(&mut cluster, 0, &[0, 1, 3]) < MS * 140);
    cluster.cut_links(1, 1.0);
    assert!(commits(&mut cluster, 3, SECOND));
}

/// A change that was proposed before it lost its disk may still add it. Until it has joined, that disk counts as lost.
#[test]
fn a_wanted_member_with_an_empty_disk_is_not_ready_before_it_has_recovered() {
    let mut cluster = ready(Shape::new(3, 1));
    cut_off(&mut cluster, &[3]);
    cluster.apply(0, Input::Want(0b1111));
    cluster.run_for(SECOND);
    cluster.disks[3] = Pace::new(100 * MS, Duration::ZERO);
    wipe(&mut cluster, 3);
    cut_off(&mut cluster, &[]);
    assert!(cluster.run_until(2 * SECOND, |c| c.servers[3].is_ready()));
    assert!(cluster.servers[3].ledger.has_recovered());
}

#[test]
fn a_wanted_member_that_never_comes_costs_no_voter() {
    let mut cluster = ready(Shape::new(3, 1));
    cut_off(&mut cluster, &[3]);
    cluster.apply(0, Input::Want(0b1011));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.servers[0].voters(), [0, 1, 2]);
}

/// What `floodwatch ledger recover` writes.
fn refound(cluster: &mut Cluster, server: usize, members: usize) {
    let mut disk = cluster.servers[server].disk.clone();
    let head = disk.meta.as_ref().unwrap().head();
    let write = Write::found(LedgerId([9; 16]), (0..members).map(name), (head, Bytes::new()), &[]);
    disk.write(&write);
    cluster.promises.shown.truncate(head.number as usize);
    cluster.promises.shown.extend(write.slots);
    restart(cluster, server, Some(disk));
}

#[test]
fn a_server_that_outlived_a_recovery_never_turns_ready() {
    let mut cluster = ready(Shape::new(3, 1));
    cut_off(&mut cluster, &[0]);
    commit(&mut cluster, 1, 3);
    cut_off(&mut cluster, &[3]);
    (1..3).for_each(|member| wipe(&mut cluster, member));
    refound(&mut cluster, 0, 3);
    assert!(commits(&mut cluster, 0, 2 * SECOND));
    cut_off(&mut cluster, &[]);
    cluster.apply(3, Input::Read);
    commit(&mut cluster, 0, 5);
    assert!(cluster.promises.is_reading(3));
    assert_eq!(cluster.servers[3].standing(), Standing::Foreign((0..3).map(name).collect()));
    wipe(&mut cluster, 3);
    assert_whole(&mut cluster);
}

#[test]
fn another_deployments_disk_is_refused_and_disturbs_nobody() {
    let mut cluster = ready(Shape::new(3, 0));
    commit(&mut cluster, 0, 2);
    let mut disk = MemoryStore::default();
    let base = Link { number: 50, hash: Hash([1; 32]) };
    disk.write(&Write::found(LedgerId([9; 16]), (0..3).map(name), (base, Bytes::new()), &[]));
    let mut judge = cluster.promises.clone();
    restart(&mut cluster, 2, Some(disk));
    std::mem::swap(&mut cluster.promises, &mut judge);
    commit(&mut cluster, 0, 2);
    assert_eq!(cluster.servers[2].standing(), Standing::Foreign((0..2).map(name).collect()));
    assert_eq!((cluster.promises.seq(), cluster.promises.breach), (4, None));
}

/// It breaks the promises, so only the learner's refusal is judged.
#[test]
fn a_learner_that_outlived_a_rollback_of_every_member_reads_nothing() {
    for (lost, later) in [(3, 0), (3, 2), (3, 3), (3, 5), (3, 40), (40, 2)] {
        let mut cluster = ready(with_checkpoints(3, 1));
        let disks: Vec<_> = cluster.servers.iter().map(|server| server.disk.clone()).collect();
        commit(&mut cluster, 0, lost);
        cut_off(&mut cluster, &[3]);
        (0..3).for_each(|member| restart(&mut cluster, member, Some(disks[member].clone())));
        cluster.run_for(SECOND);
        for mark in 0..later {
            cluster.apply(1, Input::Propose(100 + mark));
            cluster.run_for(MS * 20);
        }
        cut_off(&mut cluster, &[]);
        cluster.run_for(2 * SECOND);
        cluster.apply(3, Input::Read);
        cluster.run_for(2 * SECOND);
        // If the members have chosen nothing since, they take the learner's slots back.
        let is_mended = cluster.servers[0].ledger.head() == cluster.servers[3].ledger.head() && later == 0;
        assert!(cluster.promises.is_reading(3) != is_mended, "{lost} lost, {later} later");
        assert_eq!(standings(&cluster)[..3], [const { Standing::Ready }; 3], "{lost} lost, {later} later");
    }
}

#[test]
fn a_restored_machine_recovers_and_the_cluster_goes_on() {
    let mut cluster = ready(Shape::new(3, 0));
    let machine = cluster.snapshot(1);
    for _ in 0..2 {
        cut_off(&mut cluster, &[2]);
        commit(&mut cluster, 0, 1);
        cut_off(&mut cluster, &[0]);
        cluster.restore(1, &machine);
        assert!(!commits(&mut cluster, 2, 2 * SECOND));
        assert_eq!(cluster.servers[1].standing(), Standing::Waiting(vec![name(0)]));
        cut_off(&mut cluster, &[]);
        assert!(commits(&mut cluster, 1, SECOND));
        assert_whole(&mut cluster);
    }
}

#[test]
fn no_delay_is_taken_for_a_restored_machine() {
    let mut cluster = ready(Shape::new(3, 0));
    cut_off(&mut cluster, &[2]);
    let nonces = |c: &Cluster| c.servers.iter().map(|server| server.ledger.nonce()).collect::<Vec<_>>();
    let before = nonces(&cluster);
    for (least, jitter) in [(3000, 0), (1, 0), (1, 900), (400, 10), (1, 1)] {
        cluster.open_only(Pace::new(MS * least, MS * jitter), |from, to| from < 2 && to < 2);
        assert!(commits(&mut cluster, 0, 30 * SECOND), "{least} ms and up to {jitter} more");
    }
    assert_eq!(nonces(&cluster), before);
}

#[test]
fn empty_disks_never_found_a_ledger_again() {
    let mut cluster = ready(Shape::new(3, 0));
    commit(&mut cluster, 0, 2);
    (0..3).for_each(|member| wipe(&mut cluster, member));
    cluster.run_for(5 * SECOND);
    assert_eq!(standings(&cluster), [const { Standing::Unfounded }; 3]);
}

#[test]
fn a_token_that_was_left_over_founds_nothing_beside_a_survivor() {
    for survivor in [2, 3] {
        let mut cluster = ready(Shape::new(3, 1));
        commit(&mut cluster, 0, 2);
        cluster.servers[0].token = Some(TOKEN);
        restart(&mut cluster, survivor, None);
        (0..3).filter(|member| *member != survivor).for_each(|member| wipe(&mut cluster, member));
        cluster.run_for(5 * SECOND);
        assert_eq!(
            standings(&cluster)[..3],
            [const { Standing::LostMajority }; 3],
            "server {survivor} survived"
        );
    }
}

#[test]
fn damaged_slots_on_two_servers_and_a_new_disk_in_the_third_are_mended() {
    let mut cluster = ready(with_checkpoints(3, 0));
    commit(&mut cluster, 0, 30);
    cut_off(&mut cluster, &[0, 1, 2]);
    cluster.apply(0, Input::Damage(7));
    cluster.apply(1, Input::Damage(19));
    wipe(&mut cluster, 2);
    cut_off(&mut cluster, &[]);
    assert!(commits(&mut cluster, 0, MS * 20));
    assert_whole(&mut cluster);
}

#[test]
fn damage_to_what_every_member_needs_for_a_start_is_mended() {
    let harms: [fn(&mut MemoryStore, u64); 3] = [
        |disk, k| _ = disk.slots.remove(&(4 + 3 * k)),
        |disk, k| _ = disk.checkpoint.take_if(|_| k > 0),
        |disk, k| _ = disk.meta.take_if(|_| k == 0),
    ];
    for harm in harms {
        let mut cluster = ready(Shape::new(3, 0));
        commit(&mut cluster, 0, 12);
        for member in 0..3 {
            harm(&mut cluster.servers[member].disk, member as u64);
            restart(&mut cluster, member, None);
        }
        assert!(commits(&mut cluster, 0, 5 * SECOND), "{:?}", standings(&cluster));
        assert_whole(&mut cluster);
    }
}

#[test]
fn a_slot_that_was_altered_is_neither_replayed_nor_copied() {
    let mut cluster = ready(with_checkpoints(3, 0));
    commit(&mut cluster, 0, 21);
    let last = cluster.promises.shown.len() as u64;
    for number in [3, last] {
        let forged =
            Slot::after(cluster.servers[0].disk.slots[&number].prev(), None, &[Bytes::from("other")]);
        cluster.servers[0].disk.slots.insert(number, forged);
    }
    restart(&mut cluster, 0, None);
    cluster.run_for(SECOND);
    wipe(&mut cluster, 2);
    assert!(cluster.run_until(10 * SECOND, Cluster::is_at_rest));
    assert!(cluster.servers[2].disk.slots.values().eq(&cluster.promises.shown));
    assert_eq!(cluster.promises.breach, None);
}

#[test]
fn a_restart_beside_a_member_dead_for_70_s_needs_no_command() {
    for (members, dead) in [(3, &[2][..]), (5, &[3, 4])] {
        let mut cluster = ready(Shape::new(members, 0));
        cut_off(&mut cluster, dead);
        cluster.run_for(55 * SECOND);
        assert_eq!(cluster.promises.members().voters.len(), members, "a reboot fences nobody");
        cluster.run_for(15 * SECOND);
        restart(&mut cluster, 0, None);
        assert!(commits(&mut cluster, 1, SECOND));
        wipe(&mut cluster, 1);
        assert!(commits(&mut cluster, 0, SECOND));
        (0..members - dead.len()).for_each(|member| restart(&mut cluster, member, None));
        assert!(commits(&mut cluster, 0, SECOND));

        dead.iter().for_each(|&member| wipe(&mut cluster, member));
        cut_off(&mut cluster, &[]);
        assert!(cluster.run_until(SECOND, |c| c.promises.members().voters.len() == members));
        assert_whole(&mut cluster);
    }
}

#[test]
fn a_member_that_one_other_still_hears_is_not_fenced() {
    let mut cluster = ready(Shape::new(3, 0));
    cluster.open_only(lan(), |from, to| from == 1 || to == 1);
    cluster.run_for(150 * SECOND);
    assert_eq!(cluster.promises.seq(), 0);
}

#[test]
fn a_start_without_a_dead_member_needs_the_operators_word_once() {
    let mut cluster = ready(Shape::new(3, 0));
    cut_off(&mut cluster, &[2]);
    restart(&mut cluster, 0, None);
    assert!(!commits(&mut cluster, 1, 100 * SECOND));
    cluster.servers[0].disk.meta.as_mut().unwrap().excuse([name(2)]);
    restart(&mut cluster, 0, None);
    assert!(commits(&mut cluster, 1, SECOND));
    restart(&mut cluster, 0, None);
    assert!(!commits(&mut cluster, 1, SECOND));
}

#[test]
fn a_wiped_member_votes_within_a_second_however_long_the_history() {
    let mut cluster = Cluster::new(Shape::new(3, 0), wan(), Pace::new(MS, MS), 1);
    let base = Link { number: 100_000_000, hash: Hash([1; 32]) };
    let state = Bytes::from(vec![0; 4 << 20]);
    let mut disk = MemoryStore::default();
    disk.write(&Write::found(TOKEN, (0..3).map(name), (base, state), &[Gap { first: 1, last: base }]));
    restart(&mut cluster, 0, Some(disk));
    assert!(cluster.run_until(5 * SECOND, |c| c.servers.iter().all(Server::is_ready)));
    cluster.run_for(SECOND);
    wipe(&mut cluster, 2);
    assert!(cluster.run_until(SECOND, |c| c.servers[2].ledger.is_voting()));
    assert_eq!(cluster.servers[2].ledger.missing().last().map(|gap| gap.first), Some(1));
}

#[test]
fn a_copy_of_the_history_fills_a_link_and_holds_up_no_commit() {
    for (mbit, rtt, slots) in [(10.0, MS * 20, 3000), (100.0, MS * 65, 30_000), (1000.0, MS, 30_000)] {
        let mut cluster = ready(Shape::new(3, 0));
        cluster.apply(0, Input::KeepProposing(vec![9; 700].into()));
        assert!(cluster.run_until(1000 * SECOND, |c| c.promises.seq() >= slots));
        cluster.servers[0].standing_entries.clear();
        cluster.run_for(SECOND);
        let link = Pace { bytes_per_second: Some(mbit * 125_000.0), ..Pace::new(rtt / 2, Duration::ZERO) };
        cluster.open_only(link, |_, _| true);
        wipe(&mut cluster, 2);
        assert!(cluster.run_until(5 * SECOND, |c| c.servers[2].is_ready()));
        // Now every commit needs the member that is copying, and the link that it copies over.
        cluster.cut_links(1, 1.0);
        let (began, mut slowest) = (cluster.now, Duration::ZERO);
        while !cluster.servers[2].ledger.missing().is_empty() {
            let (proposed, before) = (cluster.now, cluster.servers[0].seq());
            cluster.apply(0, Input::Propose(0));
            assert!(cluster.run_until(SECOND, |c| c.servers[0].seq() > before));
            slowest = slowest.max(cluster.now - proposed);
        }
        let least = Duration::from_secs_f64(slots as f64 * 740.0 / (mbit * 125_000.0));
        println!("{mbit} Mbit/s: {:?} against {least:?}, slowest commit {slowest:?}", cluster.now - began);
        assert!(cluster.now - began < least.mul_f64(1.3) + SECOND, "{mbit} Mbit/s");
        assert!(slowest < rtt + MS * 70, "{mbit} Mbit/s: {slowest:?}");
    }
}

#[test]
fn a_full_disk_holds_bounded_memory_and_is_filled_in_afterwards() {
    let mut cluster = ready(Shape::new(3, 0));
    cluster.disks[2] = Pace::new(30 * SECOND, Duration::ZERO);
    cluster.apply(0, Input::KeepProposing(vec![9; 100_000].into()));
    assert!(cluster.run_until(20 * SECOND, |c| c.servers[2].seq() >= 600));
    cluster.servers[0].standing_entries.clear();
    cluster.disks[2] = lan();
    // All that waited for the disk is in its next write.
    assert!(
        cluster.run_until(31 * SECOND, |c| c.servers[2]
            .writing
            .iter()
            .any(|write| write.meta.head().number > 600))
    );
    let held: usize = cluster.servers[2].writing[0].slots.iter().map(|slot| slot.bytes().len()).sum();
    assert!(held < 20 << 20, "{held} bytes of 60 MB");
    assert_whole(&mut cluster);
}

#[test]
fn every_message_of_a_commit_fits_a_datagram() {
    for bytes in [10, 700, 800, 100_000] {
        let mut cluster = ready(Shape::new(5, 1));
        cluster.traffic = Some(Traffic::default());
        cluster.open_only(Pace { loss: 0.1, ..wan() }, |_, _| true);
        (0..5).for_each(|member| {
            cluster.apply(member, Input::ProposeEntries(vec![vec![2 + member as u8; bytes].into()]))
        });
        cluster.apply(5, Input::Read);
        assert!(cluster.run_until(SECOND, |c| c.promises.seq() == 1 && !c.promises.reads_open()));
        assert!(cluster.traffic.unwrap().largest <= 1100, "{:?}", cluster.traffic);
    }
}

#[test]
fn a_wiped_member_beside_many_learners_has_a_checkpoint_soon_after_a_cut() {
    for phase in 0..8 {
        let mut cluster = ready(with_checkpoints(3, 4));
        commit(&mut cluster, 0, 12);
        // It hears who is ahead, and its requests are lost.
        cluster.open_only(lan(), |from, _| from != 2);
        wipe(&mut cluster, 2);
        cluster.run_for(3 * SECOND + 800 * MS * phase);
        cut_off(&mut cluster, &[]);
        assert!(cluster.run_until(SECOND, |c| c.servers[2].is_ready()), "phase {phase}");
    }
}

#[test]
fn a_voter_whose_fellows_have_all_left_or_stopped_takes_a_learners_checkpoint() {
    let mut cluster = ready(with_checkpoints(3, 1));
    cut_off(&mut cluster, &[2]);
    commit(&mut cluster, 0, 12);
    // The others restart, and wait for it. They give no checkpoint until they vote.
    [0, 1].into_iter().for_each(|member| restart(&mut cluster, member, None));
    cluster.open_only(lan(), |from, to| (from < 2) == (to < 2));
    assert!(cluster.run_until(2 * SECOND, |c| c.servers[2].seq() == c.servers[3].seq()));
}

#[test]
fn a_restored_learner_counts_no_answer_to_its_former_reads() {
    let mut cluster = ready(Shape::new(1, 1));
    let machine = cluster.snapshot(1);
    for _ in 0..20 {
        cluster.apply(1, Input::Read);
        cluster.run_for(SECOND / 10);
    }
    cluster.open_only(wan(), |_, _| true);
    cluster.apply(1, Input::Read);
    cluster.run_for(20 * MS);
    cluster.restore(1, &machine);
    cluster.run_for(SECOND / 5);
    cluster.apply(1, Input::Read);
    assert!(cluster.run_until(SECOND, |c| !c.promises.is_reading(1)));
    assert_eq!(cluster.promises.breach, None);
}

/// The answer was given just after the snapshot, so its echo shows no loss of time.
#[test]
fn a_restored_learner_counts_no_answer_that_was_held_up_since_its_snapshot() {
    let mut cluster = ready(Shape::new(1, 1));
    cut_off(&mut cluster, &[1]);
    cluster.run_for(MS);
    let (machine, now) = (cluster.snapshot(1), cluster.now);
    let mut sent = |server: usize, input| cluster.servers[server].step(now, input).sent;
    let questions = sent(1, Input::Read).into_iter();
    let answers: Vec<_> =
        questions.flat_map(|(_, message)| sent(0, Input::Message { from: 1, message })).collect();
    commit(&mut cluster, 0, 1);

    cluster.restore(1, &machine);
    cluster.run_for(MS);
    cluster.apply(1, Input::Read);
    answers.into_iter().for_each(|(_, message)| cluster.apply(1, Input::Message { from: 0, message }));
    assert_eq!(cluster.promises.breach, None);
    cut_off(&mut cluster, &[]);
    assert!(cluster.run_until(SECOND, |c| !c.promises.is_reading(1)));
}

#[test]
fn a_read_ends_however_many_rounds_are_open() {
    let mut cluster = Cluster::ready(Shape::new(3, 0), wan(), Pace::default(), 1);
    for _ in 0..5000 {
        cluster.apply(0, Input::Read);
        cluster.run_for(MS / 100);
    }
    assert!(cluster.run_until(70 * MS, |c| !c.promises.is_reading(0)));
}

#[test]
fn a_machine_restored_in_mid_vote_shows_nothing_on_the_votes_that_it_remembers() {
    let mut cluster = ready(Shape::new(3, 0));
    cut_off(&mut cluster, &[0]);
    cluster.disks[2] = Pace::new(20 * MS, Duration::ZERO);
    cluster.apply(2, Input::Propose(1));
    cluster.run_for(30 * MS);
    // Member 1 has voted, and member 2 is syncing its vote. Both votes are lost, and another slot is chosen.
    let machine = cluster.snapshot(2);
    assert_eq!(cluster.promises.seq(), 0);
    restart(&mut cluster, 2, None);
    wipe(&mut cluster, 1);
    cluster.disks[2] = Pace::default();
    cut_off(&mut cluster, &[]);
    cluster.run_for(2 * SECOND);
    assert!(commits(&mut cluster, 0, SECOND));
    cut_off(&mut cluster, &[2]);
    cluster.restore(2, &machine);
    cluster.run_for(SECOND);
    assert_eq!(cluster.servers[2].seq(), 0);
    cut_off(&mut cluster, &[]);
    assert!(commits(&mut cluster, 2, 2 * SECOND));
}

#[test]
fn one_member_on_another_history_does_not_stop_the_rest() {
    let mut cluster = ready(Shape::new(3, 0));
    let mut other = cluster.clone();
    commit(&mut cluster, 0, 3);
    commit(&mut other, 1, 1);
    assert!(commits(&mut other, 2, SECOND));
    other.run_for(cluster.now.saturating_sub(other.now));
    cluster.run_for(other.now.saturating_sub(cluster.now));
    cluster.servers[2] = other.servers[2].clone();
    cluster.run_for(SECOND);
    assert!(commits(&mut cluster, 0, SECOND));
    assert!(cluster.servers[..2].iter().all(Server::is_ready));
    assert!(matches!(cluster.servers[2].standing(), Standing::Diverged(_)));
}

#[test]
fn a_long_slot_crosses_each_link_once_until_pieces_are_lost() {
    const BYTES: usize = 40_000;
    let link = Pace::new(MS * 8, Duration::ZERO);
    let mut cluster = Cluster::ready(Shape::new(3, 0), link, Pace::new(MS, MS), 1);
    let mut copies_of_a_slot = |mark: u8, loss| {
        cluster.open_only(Pace { loss, ..link }, |_, _| true);
        cluster.traffic = Some(Default::default());
        let before = cluster.promises.seq();
        cluster.apply(0, Input::ProposeEntries(vec![vec![mark; BYTES].into()]));
        assert!(cluster.run_until(SECOND, |c| c.servers.iter().all(|server| server.seq() > before)));
        let copies = cluster.traffic.unwrap().bytes / BYTES;
        cluster.run_for(SECOND);
        copies
    };
    assert_eq!(copies_of_a_slot(2, 0.0), 2);
    copies_of_a_slot(3, 0.2);
    assert!(copies_of_a_slot(4, 0.0) > 3);
    (5..16).for_each(|mark| _ = copies_of_a_slot(mark, 0.0));
    assert_eq!(copies_of_a_slot(16, 0.0), 2);
}
