//! What two servers tell each other first, and whether they may then talk.

use std::collections::BTreeSet;

use floodwatch_config::{Address, ServerConfig, Voucher};
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::{ClusterName, ServerName};
use floodwatch_record::Revision;
use serde::{Deserialize, Serialize};

use super::datagrams::Key;

/// What the log says of the configuration.
#[derive(Clone, Debug, Default)]
pub struct Logged {
    /// The number of the newest version, or 0.
    pub version: u64,
    pub revision: Option<Revision>,
    /// With those that are fenced, or not yet safely removed.
    pub members: BTreeSet<ServerName>,
}

/// Rises when the framing or the encoding of messages changes, or the state that follows from a log.
const PROTOCOL: u32 = 7;

/// Sent as JSON, so that any two versions can at least tell each other why they disagree.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    protocol: u32,
    cluster: ClusterName,
    pub server: ServerName,
    pub revision: u64,
    /// Where that revision says that it is.
    pub address: Option<Address>,
    /// With the members that are leaving, and any that the log wants and the file lacks.
    servers: Vec<ServerName>,
    /// The revision that the log names, if the file is ahead of it. Servers that run it are let in too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    logged: Option<u64>,
    /// The log names this revision, and has no member outside `servers`. A file alone removes nobody.
    #[serde(default)]
    applied: bool,
    #[serde(with = "hex")]
    topology: [u8; 32],
    /// A one-way function of the fleet secret.
    #[serde(with = "hex")]
    secret: [u8; 32],
    /// The same of every generation in its file. Servers of one deployment share one, also during a rotation.
    #[serde(default)]
    secrets: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub voucher: Option<Voucher>,
    /// Drawn at each start. It tells two machines with one name apart.
    #[serde(default)]
    pub process: u64,
    /// Only from the server that dialled.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub datagrams: Option<Key>,
    /// The connection is for one errand, and is no link.
    #[serde(default)]
    pub errand: bool,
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
        "its cluster.toml differs from this server's, but both say revision {0}: \
         run `floodwatch init --update` in the deployment's folder, and copy its cluster.toml to both"
    )]
    Topology(u64),
    #[error("its fleet_secret differs from this server's: write both files from one deployment folder")]
    Secret,
    #[error("revision {revision} of cluster.toml no longer lists {server}: stop that server")]
    Removed { server: ServerName, revision: u64 },
    #[error("another machine has taken the place of {0}: stop this one, and erase its data folder")]
    Replaced(ServerName),
}

impl Hello {
    pub fn new(config: &ServerConfig, process: u64) -> Self {
        let ServerConfig { name, topology, cluster, peers, fleet_secret, file, .. } = config;
        let fingerprint =
            |secret: &FleetSecret| blake3::derive_key("floodwatch fleet secret fingerprint v1", &secret.0);
        let secrets = file.next.iter().map(|next| &next.fleet_secret).chain([&file.fleet_secret]);
        Self {
            protocol: PROTOCOL,
            cluster: topology.cluster().clone(),
            server: name.clone(),
            revision: topology.revision(),
            address: cluster.server(name).ok().map(|own| own.peer.clone()),
            servers: peers.keys().chain([name]).cloned().collect(),
            logged: None,
            applied: false,
            topology: topology.digest_of_servers(),
            secret: fingerprint(fleet_secret),
            secrets: secrets.map(|secret| hex::encode(fingerprint(secret))).collect(),
            voucher: None,
            process,
            datagrams: None,
            errand: false,
        }
    }

    pub fn with_log(mut self, Logged { revision, members, .. }: &Logged) -> Self {
        let applied = revision.as_ref().is_some_and(|logged| logged.number == self.revision)
            && !members.is_empty()
            && members.iter().all(|member| self.servers.contains(member));
        let named = members.iter().chain(revision.iter().flat_map(|logged| &logged.members));
        let unlisted: BTreeSet<_> = named.filter(|name| !self.servers.contains(name)).cloned().collect();
        self.servers.extend(unlisted);
        let logged = revision.as_ref().map(|logged| logged.number).filter(|number| *number < self.revision);
        Self { applied, logged, ..self }
    }

    /// Whether the peer knows that the ledger has gone on without this server.
    pub fn is_removed_by(&self, theirs: &Self) -> bool {
        (theirs.protocol, &theirs.cluster) == (self.protocol, &self.cluster)
            && self.shares_a_secret(theirs)
            && theirs.applied
            && theirs.revision >= self.revision
            && !theirs.servers.contains(&self.server)
    }

    /// Names and revisions are no proof of one deployment, since most have the same.
    fn shares_a_secret(&self, theirs: &Self) -> bool {
        !self.secrets.is_disjoint(&theirs.secrets)
    }

    pub fn with_datagrams(self, key: Key) -> Self {
        Self { datagrams: Some(key), ..self }
    }

    pub fn for_errand(self) -> Self {
        Self { errand: true, ..self }
    }

    /// Both ends reach the same answer. Revisions may differ, members included: who votes is for the log to say.
    pub fn check(&self, theirs: &Self) -> Result<(), Conflict> {
        let same_revision = self.revision == theirs.revision;
        let (older, newer) = if self.revision < theirs.revision { (self, theirs) } else { (theirs, self) };
        if theirs.protocol != self.protocol {
            Err(Conflict::Protocol(theirs.protocol))
        } else if theirs.cluster != self.cluster {
            Err(Conflict::Cluster { ours: self.cluster.clone(), theirs: theirs.cluster.clone() })
        } else if !self.shares_a_secret(theirs) {
            Err(Conflict::Secret)
        } else if theirs.server == self.server {
            Err(Conflict::SameName)
        } else if same_revision && theirs.topology != self.topology {
            Err(Conflict::Topology(self.revision))
        } else if same_revision && theirs.secret != self.secret {
            Err(Conflict::Secret)
        } else if !newer.servers.contains(&older.server) && newer.logged != Some(older.revision) {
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

    const FIXTURE: &[u8] = include_bytes!("../../tests/fixtures/hello-v7.json");

    fn name(text: &str) -> ServerName {
        text.parse().unwrap()
    }

    fn logged_with(revision: Revision, members: &[&str]) -> Logged {
        let members = members.iter().map(|member| name(member)).collect();
        Logged { version: 100, revision: Some(revision), members }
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
    fn an_earlier_release_is_told_apart_by_its_version() {
        let old = serde_json::from_slice(include_bytes!("../../tests/fixtures/hello-v1.json")).unwrap();
        assert_eq!(meet(|theirs| *theirs = old), Err(Conflict::Protocol(1)));
        let old = serde_json::from_slice(include_bytes!("../../tests/fixtures/hello-v2.json")).unwrap();
        assert_eq!(meet(|theirs| *theirs = old), Err(Conflict::Protocol(2)));
        let old = serde_json::from_slice(include_bytes!("../../tests/fixtures/hello-v3.json")).unwrap();
        assert_eq!(meet(|theirs| *theirs = old), Err(Conflict::Protocol(3)));
        let old = serde_json::from_slice(include_bytes!("../../tests/fixtures/hello-v4.json")).unwrap();
        assert_eq!(meet(|theirs| *theirs = old), Err(Conflict::Protocol(4)));
        let old = serde_json::from_slice(include_bytes!("../../tests/fixtures/hello-v5.json")).unwrap();
        assert_eq!(meet(|theirs| *theirs = old), Err(Conflict::Protocol(5)));
        let old = serde_json::from_slice(include_bytes!("../../tests/fixtures/hello-v6.json")).unwrap();
        assert_eq!(meet(|theirs| *theirs = old), Err(Conflict::Protocol(6)));
    }

    #[test]
    fn version_7_is_what_this_release_speaks() {
        let hello: Hello = serde_json::from_slice(FIXTURE).unwrap();
        assert_eq!(hello.protocol, PROTOCOL);
        assert_eq!(serde_json::to_vec(&hello).unwrap(), FIXTURE.trim_ascii_end());
    }

    #[test]
    fn only_a_revision_that_the_log_has_carried_out_removes_a_server() {
        let theirs: Hello = serde_json::from_slice(FIXTURE).unwrap();
        let is_removed = |own_revision, logged, member| {
            let revision = Revision { number: logged, digest: [0; 32], members: BTreeSet::new() };
            let ours = Hello { server: name("s9"), revision: own_revision, ..theirs.clone() };
            ours.is_removed_by(&theirs.clone().with_log(&logged_with(revision, &[member])))
        };
        assert!(is_removed(6, 7, "s0") && is_removed(7, 7, "s0"));
        assert!(!is_removed(8, 7, "s0"), "it is being added");
        assert!(!is_removed(6, 6, "s0"), "the peer's file was never applied");
        assert!(!is_removed(6, 7, "s9"), "it still votes");
    }

    #[test]
    fn a_server_of_another_deployment_is_refused_and_removes_nobody() {
        let theirs: Hello = serde_json::from_slice(FIXTURE).unwrap();
        for (server, revision) in [("s9", 7), ("s9", 6), ("s1", 6), ("s1", 8)] {
            let secrets = ["another".to_owned()].into();
            let ours = Hello { server: name(server), revision, secret: [1; 32], secrets, ..theirs.clone() };
            assert!(!ours.is_removed_by(&theirs));
            assert_eq!(ours.check(&theirs), Err(Conflict::Secret));
        }
    }

    #[test]
    fn a_file_that_was_never_applied_keeps_out_nobody_that_the_log_has() {
        let stray: Hello = serde_json::from_slice(FIXTURE).unwrap();
        let revision = Revision { number: 5, digest: [0; 32], members: [name("s1"), name("s8")].into() };
        let stray = stray.with_log(&logged_with(revision, &["s0", "s7"]));
        let is_let_in = |server, revision| {
            let theirs = Hello { server: name(server), revision, logged: None, ..stray.clone() };
            assert_eq!(stray.check(&theirs), theirs.check(&stray));
            stray.check(&theirs).is_ok()
        };
        assert!(is_let_in("s7", 4), "a member");
        assert!(is_let_in("s8", 6), "a successor, though its file is stray too");
        assert!(is_let_in("s9", 5), "a learner of the revision in force");
        assert!(!is_let_in("s9", 4), "a server that was removed");
    }

    #[test]
    fn a_new_revision_may_change_anything() {
        assert_eq!(meet(|_| ()), Ok(()));
        let added = |h: &mut Hello| {
            (h.revision, h.topology, h.secret, h.server) = (8, [1; 32], [2; 32], name("s9"));
            h.servers.push(name("s9"));
        };
        assert_eq!(meet(added), Ok(()));
    }

    #[test]
    fn mistakes_are_refused_by_kind() {
        assert_eq!(meet(|h| h.protocol = PROTOCOL + 1), Err(Conflict::Protocol(PROTOCOL + 1)));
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
