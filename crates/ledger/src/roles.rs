//! Who votes and who only learns.

use floodwatch_model::names::ServerName;
use floodwatch_model::topology::Topology;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Roles {
    pub me: ServerName,
    pub members: Vec<ServerName>,
    pub learners: Vec<ServerName>,
}

impl Roles {
    pub fn of(topology: &Topology, me: &ServerName) -> Self {
        let learners = topology.servers().iter().filter(|s| !s.member).map(|s| s.name.clone()).collect();
        Self { me: me.clone(), members: topology.members().cloned().collect(), learners }
    }

    pub(crate) fn majority(&self) -> usize {
        self.members.len() / 2 + 1
    }

    pub(crate) fn overlap(&self) -> usize {
        overlap(self.members.len())
    }

    pub(crate) fn is_member(&self, server: &ServerName) -> bool {
        self.members.contains(server)
    }

    pub(crate) fn other_members(&self) -> impl Iterator<Item = &ServerName> {
        self.members.iter().filter(|member| **member != self.me)
    }
}

/// This many of the members include one of every majority. It is less than a majority only with two members.
pub fn overlap(members: usize) -> usize {
    members.div_ceil(2)
}
