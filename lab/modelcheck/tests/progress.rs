//! Schedules after which a majority that is in touch must go on without the member that has died.

use std::time::Duration;

use floodwatch_ledger::Standing;
use floodwatch_modelcheck::cluster::{Cluster, Pace};
use floodwatch_modelcheck::server::{Input, Shape};

/// Long enough for any number of instant steps, and too short for a tick.
const INSTANT: Duration = Duration::from_nanos(1);
const PATIENCE: Duration = Duration::from_secs(10);

/// Ready, and with every link cut.
fn ready(members: usize) -> Cluster {
    let mut cluster = Cluster::ready(Shape::new(members, 0), Pace::default(), Pace::default(), 0);
    cluster.run_for(Duration::from_secs(1));
    cluster.open_only(Pace::default(), |_, _| false);
    cluster
}

/// Gives a member an input while only these links are open.
fn step(cluster: &mut Cluster, member: usize, input: Input, links: &[(usize, usize)]) {
    cluster.open_only(Pace::default(), |from, to| links.contains(&(from, to)));
    cluster.apply(member, input);
    cluster.run_for(INSTANT);
}

fn heal_without(cluster: &mut Cluster, dead: usize) {
    cluster.open_only(Pace::default(), |from, to| from != dead && to != dead);
}

#[test]
fn a_ballot_whose_body_died_with_its_author_holds_nobody_up() {
    let mut cluster = ready(3);
    // Its pieces go into cut links, and only its last repeat of the promise arrives.
    step(&mut cluster, 0, Input::ProposeEntries(vec![vec![9; 100_000].into(); 2]), &[]);
    step(&mut cluster, 0, Input::Tick, &[(0, 1), (0, 2)]);
    heal_without(&mut cluster, 0);
    cluster.apply(1, Input::Propose(0));
    assert!(cluster.run_until(INSTANT, |cluster| cluster.servers[2].seq() > 0));
}

#[test]
fn a_start_outlives_the_only_member_that_told_it_of_a_slot() {
    let mut cluster = ready(5);
    // Members 1, 2 and 3 vote, and only 1 hears all three votes.
    let star = [(1, 2), (2, 1), (1, 3), (3, 1)];
    step(&mut cluster, 1, Input::Propose(1), &[(1, 2), (1, 3)]);
    cluster.disks[1] = Pace::new(INSTANT * 10, Duration::ZERO);
    (2..4).for_each(|member| step(&mut cluster, member, Input::Tick, &star));
    cluster.run_for(INSTANT * 10);
    cluster.open_only(Pace::default(), |_, _| false);
    cluster.run_for(INSTANT * 10);
    assert_eq!(cluster.servers.iter().map(|server| server.seq()).collect::<Vec<_>>(), [0, 1, 0, 0, 0]);

    // Member 0 restarts and has all four welcomes of its second round, but 1 dies before it sends the slot.
    cluster.disks[1] = Pace::default();
    let hop = INSTANT * 1000;
    cluster.open_only(Pace::new(hop, Duration::ZERO), |from, to| from == 0 || to == 0);
    cluster.links[0][1] = Pace::CUT;
    cluster.apply(0, Input::Restart { disk: None, nonce: 1 });
    cluster.links[0][1] = cluster.links[1][0];
    cluster.run_for(hop * 5 / 2);
    cluster.links[0][1] = Pace::CUT;
    cluster.run_for(hop * 2);
    assert_eq!(cluster.servers[0].standing(), Standing::CatchingUp);

    // The other three finish the slot during a short cut.
    cluster.open_only(Pace::default(), |from, to| from > 1 && to > 1);
    cluster.run_for(Duration::from_millis(200));
    assert!(cluster.servers[2..].iter().all(|server| server.seq() == 1));
    heal_without(&mut cluster, 1);
    assert!(cluster.run_until(PATIENCE, |cluster| cluster.servers[0].standing() == Standing::Ready));
}

/// Two ballots cross, and meanwhile the loser's author comes by a better proposal.
fn slot_after_late_news(alive: usize) -> bytes::Bytes {
    let (mut cluster, hop) = (ready(3), Duration::from_millis(30));
    cluster.open_only(Pace::new(hop, Duration::ZERO), |from, to| from < alive && to < alive);
    cluster.run_for(Duration::from_secs(1));
    cluster.apply(0, Input::Propose(2));
    cluster.apply(1, Input::Propose(1));
    cluster.schedule(hop / 2, 1, Input::Propose(3));
    assert!(cluster.run_until(5 * hop, |cluster| (0..alive).all(|k| cluster.servers[k].seq() > 0)));
    cluster.promises.shown.last().unwrap().entries()[0].clone()
}

#[test]
fn late_news_joins_the_slot_in_flight_only_if_nobody_can_have_voted() {
    assert_eq!([2, 3].map(slot_after_late_news), ["mark 3", "mark 2"]);
}
