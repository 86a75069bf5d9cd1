//! Tells each group's owners, in turn, of the runs that need one.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::ids::GroupId;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Handover, Incarnation, JudgeId, Owner, Run};
use floodwatch_model::time::Mono;
use floodwatch_record::folded::{FoldState, Victim};
use floodwatch_runs::Roster;

/// About eight datagrams for each owner. A dead collector's 10,000 victims are then handed over in 4 s.
const VICTIMS_PER_TICK: usize = 128;
/// The pause between two turns through all of them.
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default)]
pub(super) struct Handovers {
    /// Where the turn goes on.
    next: Option<(GroupId, Victim)>,
    paused_until: Mono,
}

impl Handovers {
    /// This tick's part of the turn. Of a flood on whole links, only this server's judges are told.
    pub(super) fn take(
        &mut self,
        now: Mono,
        region: &RegionName,
        state: &FoldState,
        roster: &Roster,
        me: Incarnation,
    ) -> BTreeMap<Incarnation, Vec<Handover>> {
        let (mut parts, mut owners) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let mut legs = state.unowned_legs(self.next).peekable();
        if now < self.paused_until || (self.next.is_none() && legs.peek().is_none()) {
            return parts;
        }
        for (group, victim) in legs.by_ref().take(VICTIMS_PER_TICK) {
            for run in state.handovers(group, victim).take_while(|run| run.victim == victim) {
                let moved = roster.after_move(region, run);
                let run = moved.as_ref().unwrap_or(run);
                let kind = (run.group, victim.is_some());
                for &owner in owners.entry(kind).or_insert_with(|| owners_of(state, roster, run, me)).iter() {
                    parts.entry(owner).or_default().push(run.to_handover());
                }
            }
        }
        self.next = legs.next();
        if self.next.is_none() {
            self.paused_until = now + PAUSE;
        }
        parts
    }
}

/// The newest boot of each collector of the run's group, and this server if it is one of its judges.
fn owners_of(state: &FoldState, roster: &Roster, run: &Run, me: Incarnation) -> Vec<Incarnation> {
    let (topology, members) = (roster.topology(), roster.members(run));
    let collectors = topology.collectors().iter().filter(|_| run.victim.is_some());
    let collectors = collectors
        .filter(|collector| members.iter().any(|member| collector.vantages.binary_search(member).is_ok()));
    let mut judges = members
        .first()
        .and_then(|&first| topology.seat(first))
        .into_iter()
        .flat_map(|(cell, _)| &cell.judges);
    let is_judge = judges.any(|judge| Owner::Judge(JudgeId::of(judge)) == me.owner);
    let owners = collectors.map(|collector| Owner::Collector(collector.id));
    let newest_boot = |owner| {
        let boots = state.senders().iter().filter(|(sender, _)| sender.owner == owner);
        boots.max_by_key(|(_, sender)| sender.current_at).map(|(&sender, _)| sender)
    };
    owners.filter_map(newest_boot).chain(is_judge.then_some(me)).collect()
}
