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
use std::mem;

use floodwatch_model::names::ServerName;

use crate::durable::Stored;
use crate::message::Welcome;
use crate::planted::{Bug, Planted};
use crate::roles::Roles;

#[derive(Debug, PartialEq, Eq)]
pub enum Quorum {
    Reached,
    /// These members have not answered.
    Missing(Vec<ServerName>),
    /// All have answered, but most with disks that never held the history that exists.
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Recovery {
    /// In the second round: our new incarnation is chosen.
    pub numbered: bool,
    welcomes: BTreeMap<ServerName, Welcome>,
    asked: BTreeSet<ServerName>,
}

impl Recovery {
    pub fn second_round() -> Self {
        Self { numbered: true, ..Self::default() }
    }

    pub fn on_welcome(&mut self, member: &ServerName, welcome: Welcome) {
        self.welcomes.insert(member.clone(), welcome);
    }

    pub fn forget(&mut self, member: &ServerName) {
        self.welcomes.remove(member);
        self.asked.remove(member);
    }

    /// A member that answered while starting may be running by now, so it is asked again too.
    pub fn on_tick(&mut self) {
        self.asked.retain(|member| self.welcomes.get(member).is_some_and(|welcome| welcome.running));
    }

    pub fn take_unasked(&mut self, roles: &Roles) -> Vec<ServerName> {
        roles.other_members().filter(|member| self.asked.insert((*member).clone())).cloned().collect()
    }

    pub fn welcomes(&self) -> impl Iterator<Item = &Welcome> {
        self.welcomes.values()
    }

    pub fn take_welcomes(&mut self) -> impl Iterator<Item = Welcome> + use<> {
        mem::take(&mut self.welcomes).into_values()
    }

    /// Enough other running members overlap every past majority in a member that
    /// remembers it. Starting members may have forgotten as much as we have, so they count only when
    /// nobody is missing: then every intact disk has spoken.
    pub fn quorum(&self, roles: &Roles, ours: &Stored, planted: Planted) -> Quorum {
        let vouching = self.welcomes().filter(|welcome| welcome.running || planted.has(Bug::StartersVouch));
        if vouching.count() >= roles.overlap() {
            return Quorum::Reached;
        }
        let is_awaited =
            |m: &&ServerName| !self.welcomes.contains_key(*m) && !ours.tenure.excused.contains(*m);
        let missing: Vec<_> = roles.other_members().filter(is_awaited).cloned().collect();
        if !missing.is_empty() {
            return Quorum::Missing(missing);
        }
        let joined =
            self.welcomes().filter(|welcome| welcome.joined).count() + usize::from(ours.tenure.joined);
        let mut tips =
            self.welcomes().flat_map(|welcome| welcome.regions.values()).chain(ours.regions.values());
        if joined < roles.overlap() && tips.any(|tip| tip.reach() > 0) {
            Quorum::Lost
        } else {
            Quorum::Reached
        }
    }
}
