//! How a starting member earns the right to vote.
//!
//! An old disk looks like a current one, so every start takes two rounds. The first learns the highest
//! incarnation that this member has used. The second announces the next one, and collects the others'
//! state, which each sends only after syncing that number.
//!
//! Take any majority that counted a former life of ours. One of its other voters welcomes us. If it gave
//! its own promise or vote before that, we merge it. If after, it carried our new number, and whoever was
//! counting dropped our former life from the count. The same purge applies to the welcomes themselves,
//! since their senders can lose their disks too.
//!
//! The voters are those at the latest head that any welcome names, never those of our own disk alone.
//! The slot after that head may have been chosen unknown to them all, and may have changed the voters.
//! Then one of them holds a vote for it, so each change that has a vote needs its own quorum too.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::names::ServerName;

use crate::durable::Meta;
use crate::members::Members;
use crate::message::Welcome;
use crate::planted::{Bug, Planted};
use crate::roll::Roll;

/// In rising order of trouble.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quorum {
    Reached,
    /// All have answered, but perhaps not at one moment. These have yet to answer the roll call.
    Unconfirmed(Vec<ServerName>),
    /// All have answered, but most with disks that never held the history that exists.
    Lost,
    /// These voters have not answered.
    Missing(Vec<ServerName>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Recovery {
    /// In the second round: our new incarnation is chosen.
    pub numbered: bool,
    welcomes: BTreeMap<ServerName, Welcome>,
    asked: BTreeSet<ServerName>,
    roll: Roll,
    /// Members that an operator has declared dead.
    pub excused: BTreeSet<ServerName>,
}

impl Recovery {
    pub fn first_round(excused: BTreeSet<ServerName>) -> Self {
        Self { excused, ..Self::default() }
    }

    pub fn second_round(life: u64, excused: BTreeSet<ServerName>) -> Self {
        Self { numbered: true, roll: Roll::of_incarnation(life), excused, ..Self::default() }
    }

    /// `roll` has the pass and the sender's start, if it answers a roll call.
    pub fn on_welcome(&mut self, member: &ServerName, welcome: Welcome, roll: Option<(u64, u64)>) {
        if welcome.running {
            self.roll.forget(member);
        }
        self.welcomes.insert(member.clone(), welcome.clone());
        if let Some((pass, start)) = roll {
            let called = self.starters();
            self.roll.on_answer(member, pass, (start, welcome), &called);
        }
    }

    /// One that was declared dead may answer once and die again, so it is not among them.
    fn starters(&self) -> Vec<ServerName> {
        self.welcomes
            .iter()
            .filter(|(member, welcome)| !welcome.running && !self.excused.contains(*member))
            .map(|(member, _)| member.clone())
            .collect()
    }

    pub fn forget(&mut self, member: &ServerName) {
        self.welcomes.remove(member);
        self.asked.remove(member);
        self.roll.forget(member);
    }

    /// A member that answered while starting may be running by now, so it is asked again too.
    pub fn on_tick(&mut self) {
        self.roll.on_tick();
        self.asked.retain(|member| self.welcomes.get(member).is_some_and(|welcome| welcome.running));
    }

    /// Everything to merge.
    pub fn welcomes(&self) -> impl Iterator<Item = &Welcome> {
        self.welcomes.values().chain(self.roll.agreed().values())
    }

    /// The members at our head, and those that any vote after it would bring.
    fn memberships<'a>(&'a self, ours: &'a Meta, planted: Planted) -> impl Iterator<Item = &'a Members> {
        let theirs =
            self.welcomes().filter(|welcome| welcome.tip.head == ours.tip.head).filter_map(|welcome| {
                let voted = welcome.tip.voted()?.hash;
                welcome.bodies.iter().find(|body| body.link().hash == voted)
            });
        let voted = theirs.chain(ours.voted()).filter(move |_| !planted.has(Bug::IgnoresVotedChange));
        ours.members.iter().chain(voted.filter_map(|body| body.members()))
    }

    /// Also drops the starting servers that no longer matter, so that the roll call does not wait for them.
    pub fn take_unasked(&mut self, me: &ServerName, ours: &Meta, planted: Planted) -> Vec<ServerName> {
        let voters = self.memberships(ours, planted).flat_map(|members| &members.voters);
        let voters: BTreeSet<_> = voters.filter(|voter| *voter != me).cloned().collect();
        let is_past = |member: &ServerName| {
            !voters.contains(member) && self.welcomes[member].tip.reach() <= ours.tip.head.number
        };
        let past: Vec<_> = self.starters().into_iter().filter(is_past).collect();
        past.iter().for_each(|member| self.forget(member));
        voters.into_iter().filter(|voter| self.asked.insert(voter.clone())).collect()
    }

    pub fn quorum(&self, me: &ServerName, ours: &Meta, planted: Planted) -> Quorum {
        let quorums =
            self.memberships(ours, planted).map(|members| self.quorum_of(members, me, ours, planted));
        quorums.max().unwrap_or(Quorum::Missing(Vec::new()))
    }

    /// Starting members may have forgotten as much as we have, so they count only when nobody is
    /// missing: then every intact disk has spoken.
    fn quorum_of(&self, members: &Members, me: &ServerName, ours: &Meta, planted: Planted) -> Quorum {
        let others = || members.voters.iter().filter(|voter| *voter != me);
        let welcomes = || others().filter_map(|voter| self.welcomes.get(voter));
        let is_voter = members.voters.contains(me);
        // They must overlap every majority, and also those who will welcome our next start.
        let needed = if is_voter { members.overlap() } else { members.majority() };
        if welcomes().filter(|welcome| welcome.running || planted.has(Bug::StartersVouch)).count() >= needed {
            return Quorum::Reached;
        }
        let is_awaited =
            |voter: &&ServerName| !self.welcomes.contains_key(*voter) && !self.excused.contains(*voter);
        let missing: Vec<_> = others().filter(is_awaited).cloned().collect();
        if !missing.is_empty() {
            return Quorum::Missing(missing);
        }
        let joined =
            welcomes().filter(|welcome| welcome.joined).count() + usize::from(is_voter && ours.joined);
        let mut tips = self.welcomes().map(|welcome| &welcome.tip).chain([&ours.tip]);
        if joined < members.overlap() && tips.any(|tip| tip.reach() > members.founded) {
            return Quorum::Lost;
        }
        // Where only one disk may be lost, either ours is intact or all the others are, whenever they answer.
        let needs_roll = others().count() > 2 && !planted.has(Bug::NoRollCall);
        let mut unconfirmed = self.starters();
        unconfirmed.retain(|member| {
            needs_roll && members.voters.contains(member) && !self.roll.agreed().contains_key(member)
        });
        if unconfirmed.is_empty() { Quorum::Reached } else { Quorum::Unconfirmed(unconfirmed) }
    }

    /// Whom to ask about which pass of the roll call now, if the quorum rests on starting members.
    pub fn take_roll_call(&mut self, quorum: &Quorum) -> Vec<(ServerName, u64)> {
        let is_called = matches!(quorum, Quorum::Unconfirmed(_)) || !self.roll.agreed().is_empty();
        let Some(pass) = is_called.then(|| self.roll.take_question()).flatten() else { return Vec::new() };
        self.starters().into_iter().map(|member| (member, pass)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::durable::Write;
    use crate::members::LedgerId;

    #[test]
    fn the_roll_call_waits_for_no_member_that_was_declared_dead() {
        let names = ["s0", "s1", "s2", "s3", "s4"].map(|name| name.parse::<ServerName>().unwrap());
        let ours = Write::found(LedgerId([0; 16]), names.clone(), Default::default(), &[]).meta;
        let mut recovery = Recovery::first_round(names[3..].iter().cloned().collect());
        for (member, running) in [(1, true), (2, false), (4, false)] {
            recovery.on_welcome(
                &names[member],
                Welcome { running, joined: true, ..Welcome::default() },
                None,
            );
        }
        let quorum = recovery.quorum(&names[0], &ours, Planted::default());
        assert_eq!(quorum, Quorum::Unconfirmed(vec![names[2].clone()]));
    }
}
