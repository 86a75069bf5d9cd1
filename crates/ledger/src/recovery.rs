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
    pub roll: Roll,
}

impl Recovery {
    pub fn second_round(life: u64) -> Self {
        Self { numbered: true, roll: Roll::of_incarnation(life), ..Self::default() }
    }

    pub fn on_welcome(&mut self, member: &ServerName, welcome: Welcome) {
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
        self.welcomes.values().chain(self.roll.agreed().into_iter().flatten())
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
        let awaited = || awaited(roles, ours).into_iter();
        let missing: Vec<_> = awaited().filter(|member| !self.welcomes.contains_key(member)).collect();
        if !missing.is_empty() {
            return Quorum::Missing(missing);
        }
        let joined =
            self.welcomes.values().filter(|welcome| welcome.joined).count() + usize::from(ours.tenure.joined);
        let mut tips =
            self.welcomes().flat_map(|welcome| welcome.regions.values()).chain(ours.regions.values());
        if joined < roles.overlap() && tips.any(|tip| tip.reach() > 0) {
            Quorum::Lost
        } else if needs_roll(roles, ours) && self.roll.agreed().is_none() && !planted.has(Bug::NoRollCall) {
            Quorum::Unconfirmed(awaited().filter(|member| !self.roll.has_answer(member)).collect())
        } else {
            Quorum::Reached
        }
    }

    /// The pass of the roll call to ask about now, if the quorum rests on starting members.
    pub fn take_roll_call(&mut self, roles: &Roles, ours: &Stored, planted: Planted) -> Option<u64> {
        let all_answered = matches!(self.quorum(roles, ours, planted), Quorum::Unconfirmed(_));
        (all_answered || self.roll.agreed().is_some()).then(|| self.roll.take_question())?
    }
}

/// The other members, but for those that an operator has declared dead.
pub fn awaited(roles: &Roles, ours: &Stored) -> Vec<ServerName> {
    roles.other_members().filter(|member| !ours.tenure.excused.contains(*member)).cloned().collect()
}

/// Where only one disk may be lost, either ours is intact or all the others are, whenever they answer.
/// And a single answer is of one moment.
fn needs_roll(roles: &Roles, ours: &Stored) -> bool {
    roles.overlap() > 2 && awaited(roles, ours).len() > 1
}
