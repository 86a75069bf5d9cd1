//! What two servers tell each other first, and whether they may then talk.

use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::{ClusterName, ServerName, list};
use floodwatch_model::topology::Topology;
use serde::{Deserialize, Serialize};

use super::detour::Key;

/// Rises when the framing or the encoding of messages changes.
const PROTOCOL: u32 = 1;

/// Sent as JSON, so that any two versions can at least tell each other why they disagree.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    protocol: u32,
    cluster: ClusterName,
    pub server: ServerName,
    revision: u64,
    /// In the order of their ranks.
    members: Vec<ServerName>,
    servers: Vec<ServerName>,
    #[serde(with = "hex")]
    topology: [u8; 32],
    /// A one-way function of the fleet secret.
    #[serde(with = "hex")]
    secret: [u8; 32],
    /// Only from the server that dialled. A release without detours ignores it, and sends none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detour: Option<Key>,
}

/// Worded from the side of the server that logs it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Conflict {
    #[error(
        "it speaks version {0} of the peer protocol, and this server {PROTOCOL}: run one release on both"
    )]
    Protocol(u32),
    #[error("it belongs to cluster {theirs}, and this server to {ours}: check the peer addresses")]
    Cluster { ours: ClusterName, theirs: ClusterName },
    #[error("it has this server's name: give each server its own file, and check the peer addresses")]
    SameName,
    #[error("{found} answers at the address of {wanted}: check the peer addresses")]
    WrongServer { wanted: ServerName, found: ServerName },
    #[error(
        "its ledger members are [{theirs}], and this server's [{ours}]: list the same, in the same order"
    )]
    Members { ours: String, theirs: String },
    #[error(
        "its cluster.toml differs from this server's, but both say revision {0}: \
         copy one over the other, or raise `revision` in the newer"
    )]
    Topology(u64),
    #[error("its fleet_secret differs from this server's: write both files from one deployment folder")]
    Secret,
    #[error("revision {revision} of cluster.toml no longer lists {server}: stop that server")]
    Removed { server: ServerName, revision: u64 },
}

impl Hello {
    pub fn new(topology: &Topology, server: ServerName, secret: &FleetSecret) -> Self {
        Self {
            protocol: PROTOCOL,
            cluster: topology.cluster().clone(),
            server,
            revision: topology.revision(),
            members: topology.members().cloned().collect(),
            servers: topology.servers().iter().map(|s| s.name.clone()).collect(),
            topology: topology.digest(),
            secret: blake3::derive_key("floodwatch fleet secret fingerprint v1", &secret.0),
            detour: None,
        }
    }

    pub fn with_detour(&self, key: Key) -> Self {
        Self { detour: Some(key), ..self.clone() }
    }

    /// Both ends reach the same answer. Revisions may differ, so that a change can roll through the
    /// cluster, but never the members: two lists could make two majorities.
    pub fn check(&self, theirs: &Self) -> Result<(), Conflict> {
        let same_revision = self.revision == theirs.revision;
        let (older, newer) = if self.revision < theirs.revision { (self, theirs) } else { (theirs, self) };
        if theirs.protocol != self.protocol {
            Err(Conflict::Protocol(theirs.protocol))
        } else if theirs.cluster != self.cluster {
            Err(Conflict::Cluster { ours: self.cluster.clone(), theirs: theirs.cluster.clone() })
        } else if theirs.server == self.server {
            Err(Conflict::SameName)
        } else if theirs.members != self.members {
            Err(Conflict::Members { ours: list(&self.members), theirs: list(&theirs.members) })
        } else if same_revision && theirs.topology != self.topology {
            Err(Conflict::Topology(self.revision))
        } else if same_revision && theirs.secret != self.secret {
            Err(Conflict::Secret)
        } else if !newer.servers.contains(&older.server) {
            Err(Conflict::Removed { server: older.server.clone(), revision: newer.revision })
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const FIXTURE: &[u8] = include_bytes!("../../tests/fixtures/hello-v1.json");

    fn name(text: &str) -> ServerName {
        text.parse().unwrap()
    }

    /// What s0 and a changed s1 say of each other.
    fn meet(change: impl FnOnce(&mut Hello)) -> Result<(), Conflict> {
        let ours: Hello = serde_json::from_slice(FIXTURE).unwrap();
        let mut theirs = Hello { server: name("s1"), ..ours.clone() };
        change(&mut theirs);
        assert_eq!(ours.check(&theirs).is_ok(), theirs.check(&ours).is_ok());
        ours.check(&theirs)
    }

    #[test]
    fn version_1_is_what_this_release_speaks() {
        let hello: Hello = serde_json::from_slice(FIXTURE).unwrap();
        assert_eq!(hello.protocol, PROTOCOL);
        assert_eq!(serde_json::to_vec(&hello).unwrap(), FIXTURE.trim_ascii_end());
    }

    #[test]
    fn a_key_for_the_detour_leaves_the_greeting_at_version_1() {
        let key = format!(r#"{{"id":1,"secret":"{}","next":2}}"#, "ab".repeat(32));
        let plain: Hello = serde_json::from_slice(FIXTURE).unwrap();
        let keyed = serde_json::to_string(&plain.with_detour(serde_json::from_str(&key).unwrap())).unwrap();
        let fields = str::from_utf8(FIXTURE).unwrap().trim_end().strip_suffix('}').unwrap();
        assert_eq!(keyed, format!(r#"{fields},"detour":{key}}}"#));
        assert!(plain.detour.is_none() && serde_json::from_str::<Hello>(&keyed).unwrap().detour.is_some());
    }

    #[test]
    fn a_new_revision_may_change_all_but_the_members() {
        assert_eq!(meet(|_| ()), Ok(()));
        let added = |h: &mut Hello| {
            (h.revision, h.topology, h.secret, h.server) = (8, [1; 32], [2; 32], name("s9"));
            h.servers.push(name("s9"));
        };
        assert_eq!(meet(added), Ok(()));
        let reordered = |h: &mut Hello| {
            h.revision = 8;
            h.members.reverse();
        };
        assert!(matches!(meet(reordered), Err(Conflict::Members { .. })));
    }

    #[test]
    fn mistakes_are_refused_by_kind() {
        assert_eq!(meet(|h| h.protocol = 2), Err(Conflict::Protocol(2)));
        assert!(matches!(meet(|h| h.cluster = "other".parse().unwrap()), Err(Conflict::Cluster { .. })));
        assert_eq!(meet(|h| h.server = name("s0")), Err(Conflict::SameName));
        assert_eq!(meet(|h| h.topology = [1; 32]), Err(Conflict::Topology(7)));
        assert_eq!(meet(|h| h.secret = [1; 32]), Err(Conflict::Secret));
        let removed = meet(|h| (h.revision, h.server) = (6, name("s9")));
        assert_eq!(removed, Err(Conflict::Removed { server: name("s9"), revision: 7 }));
    }

    proptest! {
        #[test]
        fn a_damaged_hello_never_passes_for_another_server(at in 0..FIXTURE.len(), byte: u8) {
            let mut bytes = FIXTURE.to_vec();
            bytes[at] = byte;
            let ours: Hello = serde_json::from_slice(FIXTURE).unwrap();
            if let Ok(theirs) = serde_json::from_slice::<Hello>(&bytes) && ours.check(&theirs).is_ok() {
                prop_assert!(["s1", "s2"].contains(&theirs.server.as_str()));
            }
        }
    }
}
