//! How a starting member earns the right to vote.
//!
//! An old disk looks like a current one, so every start takes two rounds. The first learns the highest
//! incarnation that this member has used. The second announces the next one, and collects the others'
//! state, which each sends only after syncing that number.
//!
//! Take any majority that counted a former life of ours. One of its other members welcomes us. If it
//! gave its own promise or vote before that, we merge it. If after, it carried our new number, and
//! whoever was counting dropped our former life from the count. The same purge applies to the welcomes
//! themselves, since their senders can lose their disks too.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::names::ServerName;

use crate::durable::Stored;
use crate::message::Welcome;
use crate::planted::{Bug, Planted};
use crate::roles::Roles;
use crate::roll::Roll;

#[derive(Debug, PartialEq, Eq)]
pub enum Quorum {
    Reached,
    /// These members have not answered.
    Missing(Vec<ServerName>),
    /// All have answered, but perhaps not at one moment. These have yet to answer the roll call.
    Unconfirmed(Vec<ServerName>),
    /// All have answered, but most with disks that never held the history that exists.
    Lost,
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

    /// An answer to the roll call, whose welcome `on_welcome` has had.
    pub fn on_present(&mut self, member: &ServerName, pass: u64, start: u64, welcome: Welcome) {
        let called = self.starters();
        self.roll.on_answer(member, pass, (start, welcome), &called);
    }

    /// One that was declared dead may answer once and die again, so it is not among them.
    fn starters(&self) -> Vec<ServerName> {
        self.welcomes
            .iter()
            .filter(|(member, welcome)| !welcome.running && !self.excused.contains(*member))
            .map(|(member, _)| member.clone())
            .collect()
    }

    pub fn on_welcome(&mut self, member: &ServerName, welcome: Welcome) {
        if welcome.running {
            self.roll.forget(member);
        }
        self.welcomes.insert(member.clone(), welcome);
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

    pub fn take_unasked(&mut self, roles: &Roles) -> Vec<ServerName> {
        roles.other_members().filter(|member| self.asked.insert((*member).clone())).cloned().collect()
    }

    /// Everything to merge.
    pub fn welcomes(&self) -> impl Iterator<Item = &Welcome> {
        self.welcomes.values().chain(self.roll.agreed().values())
    }

    /// Whether enough running members have answered to overlap every past majority.
    fn is_vouched_for(&self, roles: &Roles, planted: Planted) -> bool {
        let vouches = |welcome: &&Welcome| welcome.running || planted.has(Bug::StartersVouch);
        self.welcomes.values().filter(vouches).count() >= roles.overlap()
    }

    /// Starting members may have forgotten as much as we have, so they count only when nobody is
    /// missing: then every intact disk has spoken.
    pub fn quorum(&self, roles: &Roles, ours: &Stored, planted: Planted) -> Quorum {
        if self.is_vouched_for(roles, planted) {
            return Quorum::Reached;
        }
        let is_awaited = |m: &&ServerName| !self.welcomes.contains_key(*m) && !self.excused.contains(*m);
        let missing: Vec<_> = roles.other_members().filter(is_awaited).cloned().collect();
        if !missing.is_empty() {
            return Quorum::Missing(missing);
        }
        let joined =
            self.welcomes.values().filter(|welcome| welcome.joined).count() + usize::from(ours.tenure.joined);
        let mut tips =
            self.welcomes().flat_map(|welcome| welcome.regions.values()).chain(ours.regions.values());
        if joined < roles.overlap() && tips.any(|tip| tip.reach() > 0) {
            return Quorum::Lost;
        }
        // Where only one disk may be lost, either ours is intact or all the others are, whenever they answer.
        let needs_roll = roles.overlap() > 2 && !planted.has(Bug::NoRollCall);
        let mut unconfirmed = self.starters();
        unconfirmed.retain(|member| needs_roll && !self.roll.agreed().contains_key(member));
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

    #[test]
    fn the_roll_call_waits_for_no_member_that_was_declared_dead() {
        let members: Vec<ServerName> =
            ["s0", "s1", "s2", "s3", "s4"].map(|name| name.parse().unwrap()).into();
        let mut recovery = Recovery::first_round(members[3..].iter().cloned().collect());
        for (member, running) in [(1, true), (2, false), (4, false)] {
            recovery
                .on_welcome(&members[member], Welcome { running, joined: true, regions: BTreeMap::new() });
        }
        let roles = Roles { me: members[0].clone(), members, learners: Vec::new() };
        let quorum = recovery.quorum(&roles, &Stored::default(), Planted::default());
        assert_eq!(quorum, Quorum::Unconfirmed(vec![roles.members[2].clone()]));
    }
}
