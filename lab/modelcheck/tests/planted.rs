//! Each planted bug breaks a promise on a schedule that the real ledger survives.
//!
//! The searches find most of them unaided, but not quickly. So the schedules are written out here; the
//! judge is the same.

use std::time::Duration;

use floodwatch_ledger::{Bug, MemoryStore, Standing};
use floodwatch_modelcheck::cluster::{Cluster, Pace};
use floodwatch_modelcheck::promises::Breach;
use floodwatch_modelcheck::server::{Change, Input, Shape};

/// Long enough for any number of instant steps, and too short for a tick.
const INSTANT: Duration = Duration::from_nanos(1);

/// A ready cluster in which nothing moves unless the script says so.
/// The numbers count restarts, and the first members.
struct Script(Cluster, u64, usize);

impl Script {
    fn new(members: usize, bug: Option<Bug>) -> Self {
        let shape = Shape { bug, ..Shape::new(members, 1) };
        let mut this = Self(Cluster::ready(shape, Pace::default(), Pace::default(), 0), 0, members);
        this.0.run_for(Duration::from_secs(1));
        this.settle();
        this
    }

    fn play(members: usize, bug: Option<Bug>, script: fn(&mut Self)) -> Option<Breach> {
        let mut this = Self::new(members, bug);
        script(&mut this);
        this.0.promises.breach
    }

    fn settle(&mut self) {
        self.0.run_for(INSTANT);
        self.0.open_only(Pace::default(), |_, _| false);
    }

    fn propose(&mut self, member: usize, mark: u32) {
        self.0.apply(member, Input::Propose(mark));
        self.settle();
    }

    fn force(&mut self, member: usize, change: Change) {
        self.0.apply(member, Input::Force(change));
        self.settle();
    }

    /// In turn, each first server tells the second its open slot.
    fn tell(&mut self, pairs: &[(usize, usize)]) {
        for &pair in pairs {
            self.0.open_only(Pace::default(), |from, to| (from, to) == pair);
            self.0.apply(pair.0, Input::Tick);
            self.settle();
        }
    }

    /// These talk freely, and the first of them reads.
    fn meet(&mut self, group: &[usize]) {
        self.0.open_only(Pace::default(), |from, to| group.contains(&from) && group.contains(&to));
        self.0.apply(group[0], Input::Read);
        for _ in 0..3 {
            group.iter().for_each(|&server| self.0.apply(server, Input::Tick));
            self.0.run_for(INSTANT);
        }
        self.settle();
    }

    /// Restarts a member, which merges the state of `helpers` and is then cut off again.
    fn restart(&mut self, member: usize, disk: Option<MemoryStore>, helpers: &[usize]) {
        self.0.open_only(Pace::default(), |from, to| {
            [from, to].iter().all(|k| *k == member || helpers.contains(k))
        });
        self.1 += 1;
        self.0.apply(member, Input::Restart { disk, nonce: self.1 });
        self.0.run_until(INSTANT, |cluster| cluster.servers[member].ledger.has_merged());
        self.0.open_only(Pace::default(), |_, _| false);
        self.settle();
    }

    /// A starting member asks `helpers`, who say nothing to one another.
    fn ask(&mut self, member: usize, helpers: &[usize]) {
        let is_link = |one, other| one == member && helpers.contains(&other);
        self.0.open_only(Pace::default(), |from, to| is_link(from, to) || is_link(to, from));
        self.0.apply(member, Input::Tick);
        self.settle();
    }

    fn wipe(&mut self, member: usize, helpers: &[usize]) {
        let disk = Shape::new(self.2, 1).founded_disk(self.0.promises.members().ledger);
        self.restart(member, Some(disk), helpers);
    }

    /// Time passes with every link cut, until no heartbeat is fresh.
    fn wait(&mut self) {
        self.0.run_for(Duration::from_secs(3));
    }
}

fn only_the_bug_breaks(members: usize, bug: Bug, breach: Breach, script: fn(&mut Script)) {
    assert_eq!(Script::play(members, Some(bug), script), Some(breach));
    assert_eq!(Script::play(members, None, script), None);
}

#[test]
fn a_merged_vote_is_no_proof() {
    only_the_bug_breaks(5, Bug::MergedVoteCounts, Breach::Changed, |script| {
        // Members 1 and 2 vote for a low ballot. Member 3 votes for a high one, on a promise from 0.
        script.propose(1, 1);
        script.tell(&[(1, 2), (1, 0), (2, 1), (0, 1), (1, 2)]);
        script.propose(3, 9);
        script.tell(&[(3, 0), (3, 4), (0, 3), (4, 3)]);
        // Member 0 merges the low vote, against its promise, and makes it the third.
        script.restart(0, None, &[1, 2, 4]);
        script.tell(&[(1, 0), (2, 0)]);
        script.meet(&[1, 3, 4]);
    });
}

#[test]
fn an_owned_ballot_is_used_twice() {
    only_the_bug_breaks(5, Bug::OwnedBallot, Breach::Changed, |script| {
        script.propose(0, 9);
        script.tell(&[(0, 1)]);
        script.wipe(0, &[2, 3, 4]);
        script.propose(0, 1);
        script.tell(&[(0, 2), (0, 3), (2, 0), (3, 0)]);
        script.meet(&[1, 2, 4]);
    });
}

/// The learner, server 3, adds a vote that member 1 has since lost to one cast after the loss.
fn count_a_lost_vote(script: &mut Script) {
    script.propose(0, 1);
    script.tell(&[(0, 1), (1, 3)]);
    script.wipe(1, &[0, 2]);
    script.tell(&[(1, 0), (0, 3)]);
    script.propose(2, 9);
    script.meet(&[1, 2]);
}

#[test]
fn an_incarnation_from_the_disk_repeats() {
    only_the_bug_breaks(3, Bug::IncarnationFromDisk, Breach::Changed, count_a_lost_vote);
}

#[test]
fn a_counted_vote_must_be_purged() {
    only_the_bug_breaks(3, Bug::NoPurge, Breach::Changed, count_a_lost_vote);
}

#[test]
fn two_wiped_members_cannot_vouch_for_each_other() {
    only_the_bug_breaks(5, Bug::StartersVouch, Breach::StaleRead, |script| {
        script.propose(0, 1);
        script.meet(&[0, 1, 2]);
        script.wipe(0, &[]);
        script.wipe(1, &[]);
        script.meet(&[3, 4, 0, 1]);
        script.meet(&[3, 4, 0, 1]);
    });
}

#[test]
fn answers_from_different_moments_prove_nothing() {
    only_the_bug_breaks(5, Bug::NoRollCall, Breach::StaleRead, |script| {
        script.propose(0, 1);
        script.meet(&[0, 1, 2]);
        script.wipe(0, &[]);
        script.wipe(1, &[]);
        // In each of member 0's two rounds, one holder of the verdict answers with an empty disk and
        // recovers, and then the other loses its disk. No more than two are ever lost.
        for (first, second) in [(1, 2), (2, 1)] {
            script.ask(0, &[first, 3, 4]);
            script.ask(first, &[second, 3, 4]);
            assert_eq!(script.0.servers[first].standing(), Standing::Ready);
            script.wipe(second, &[]);
            script.ask(0, &[second]);
        }
        script.meet(&[0, 3, 4]);
    });
}

#[test]
fn a_verdict_shown_before_its_sync_is_lost_with_the_power() {
    only_the_bug_breaks(3, Bug::ShowBeforeSync, Breach::StaleRead, |script| {
        script.0.disks.fill(Pace::new(Duration::from_secs(1), Duration::ZERO));
        script.propose(0, 1);
        script.meet(&[0, 1, 2]);
        script.0.disks.fill(Pace::default());
        (0..3).for_each(|member| script.restart(member, None, &[]));
        script.meet(&[0, 1, 2]);
    });
}

/// Members 0 and 1 fence 2, and all know of it.
fn fence(script: &mut Script) {
    script.wait();
    script.force(0, Change::Fence(2));
    script.meet(&[0, 1]);
    script.tell(&[(0, 2)]);
    assert_eq!(script.0.promises.members().voters.len(), 2);
}

/// Members 0 and 2 commit a slot that 1 knows nothing of. Then 0 comes back on `disk`, beside 1 alone.
fn commit_and_lose(script: &mut Script, disk: MemoryStore) {
    script.propose(0, 1);
    script.meet(&[0, 2]);
    script.restart(0, Some(disk), &[1]);
    script.meet(&[1, 0]);
}

#[test]
fn a_fenced_member_has_no_say_in_its_readmission() {
    only_the_bug_breaks(3, Bug::AnyMajorityReadmits, Breach::StaleRead, |script| {
        fence(script);
        let disk = script.0.servers[0].disk.clone();
        script.force(0, Change::Add(2));
        script.meet(&[0, 2]);
        commit_and_lose(script, disk);
    });
}

#[test]
fn a_vote_for_a_readmission_already_ends_the_pairs_shortcut() {
    only_the_bug_breaks(3, Bug::IgnoresVotedChange, Breach::Changed, |script| {
        fence(script);
        let disk = script.0.servers[0].disk.clone();
        // Member 1 votes for the readmission, and never hears that it was chosen.
        script.force(0, Change::Add(2));
        script.tell(&[(0, 1), (1, 0), (1, 0)]);
        script.meet(&[0, 2]);
        script.propose(0, 1);
        script.meet(&[0, 2]);
        script.restart(0, Some(disk), &[1]);
        script.meet(&[1, 0]);
        script.propose(0, 9);
        script.meet(&[1, 0]);
    });
}

#[test]
fn a_disk_from_when_the_fence_stood_is_not_believed() {
    only_the_bug_breaks(3, Bug::TrustsOwnMembers, Breach::StaleRead, |script| {
        fence(script);
        let disk = script.0.servers[0].disk.clone();
        script.force(0, Change::Add(2));
        script.meet(&[0, 1, 2]);
        commit_and_lose(script, disk);
    });
}

/// Members 0 and 1 commit, and 0 and 2 fence 1. Only by voting for the fence does 2 come to hold the first slot.
#[test]
fn a_fence_leaves_every_earlier_slot_with_both_of_the_pair() {
    let breach = Script::play(3, None, |script| {
        script.propose(0, 1);
        script.meet(&[0, 1]);
        script.wait();
        script.force(0, Change::Fence(1));
        script.meet(&[0, 2]);
        script.wipe(0, &[2]);
        script.meet(&[0, 2]);
        assert_eq!(script.0.servers[0].standing(), Standing::Ready);
        assert!(script.0.servers[0].disk.slots.values().eq(&script.0.promises.shown));
        assert_eq!(script.0.promises.seq(), 2);
    });
    assert_eq!(breach, None);
}

#[test]
fn a_start_among_four_heeds_a_voted_change_too() {
    only_the_bug_breaks(4, Bug::IgnoresVotedChange, Breach::Changed, |script| {
        // Members 0, 1 and 3 vote to add 4, and only 0, 3 and 4 learn of it.
        script.force(0, Change::Add(4));
        script.tell(&[(0, 1), (0, 3), (1, 0), (3, 0), (0, 1), (0, 3), (1, 0), (3, 0)]);
        script.meet(&[0, 3, 4]);
        script.ask(4, &[0, 2, 3]);
        script.propose(0, 1);
        script.meet(&[0, 3, 4]);
        script.wipe(0, &[1, 2]);
        script.meet(&[0, 1, 2]);
        script.propose(0, 9);
        script.meet(&[0, 1, 2]);
    });
}

/// Member 1's machine is restored to before it helped 0 to commit.
fn commit_and_restore(script: &mut Script) {
    let machine = script.0.snapshot(1);
    script.propose(0, 1);
    script.meet(&[0, 1]);
    script.wait();
    script.0.restore(1, &machine);
}

#[test]
fn a_restored_machine_has_forgotten_its_vote() {
    only_the_bug_breaks(3, Bug::NoClockCheck, Breach::Changed, |script| {
        commit_and_restore(script);
        script.propose(2, 9);
        script.tell(&[(2, 1), (1, 2), (1, 2)]);
    });
}

/// Member 2's machine is paused as 1's is saved, which is to restore it later with nothing lost. Their clocks then agree.
fn restore_beside_a_pause(script: &mut Script) {
    let paused = script.0.snapshot(2);
    commit_and_restore(script);
    script.0.restore(2, &paused);
}

#[test]
fn a_restored_machine_that_shows_it_does_not_vote_with_a_paused_one() {
    only_the_bug_breaks(3, Bug::NoClockCheck, Breach::Changed, |script| {
        restore_beside_a_pause(script);
        script.0.apply(1, Input::Woken(1));
        script.propose(2, 9);
        script.meet(&[2, 1]);
        script.0.open_only(Pace::default(), |_, _| true);
        let is_settled = |cluster: &Cluster| cluster.promises.breach.is_some() || cluster.is_caught_up();
        assert!(script.0.run_until(Duration::from_secs(1), is_settled));
    });
}

/// The limit of any design: with no sign, the two hold and hear just what they would if member 0 had died.
#[test]
fn machines_that_show_nothing_and_lost_the_same_time_count_as_restored_together() {
    let pair = |script: &mut Script| {
        script.propose(2, 9);
        script.meet(&[2, 1]);
        [1, 2].map(|k| script.0.servers[k].ledger.clone())
    };
    let [mut bereaved, mut restored] = [(); 2].map(|()| Script::new(3, None));
    restore_beside_a_pause(&mut restored);
    assert!(pair(&mut bereaved) == pair(&mut restored));
    assert_eq!([bereaved.0.promises.breach.is_some(), restored.0.promises.breach.is_some()], [false, true]);
}

#[test]
#[should_panic(expected = "a shown slot stays")]
fn limit_a_snapshot_that_is_resumed_with_no_sign_loses_a_shown_slot() {
    let mut script = Script::new(3, None);
    restore_beside_a_pause(&mut script);
    script.propose(2, 9);
    script.meet(&[2, 1]);
    assert_eq!(script.0.promises.breach, None, "a shown slot stays");
}

/// Of five, 0, 1 and 4 commit. Restored, 1 promises a rival, which lets 2 and 3 vote, and 4 follow them.
fn promise_before_hearing(script: &mut Script) {
    let machine = script.0.snapshot(1);
    script.propose(0, 1);
    script.tell(&[(0, 1), (0, 4), (1, 0), (4, 0), (0, 1), (0, 4), (1, 0), (4, 0)]);
    script.wait();
    script.0.restore(1, &machine);
    script.propose(1, 9);
    script.tell(&[(1, 2), (1, 3), (2, 3), (3, 2), (3, 4), (2, 3), (4, 3)]);
}

#[test]
fn a_restored_machine_speaks_before_it_hears() {
    only_the_bug_breaks(5, Bug::BelievesLateMessages, Breach::Changed, promise_before_hearing);
}

#[test]
fn a_restored_machine_speaks_to_those_who_never_heard_it() {
    only_the_bug_breaks(5, Bug::FirstHandClocks, Breach::Changed, |script| {
        script.restart(2, None, &[0, 3, 4]);
        script.restart(3, None, &[0, 2, 4]);
        promise_before_hearing(script);
    });
}
