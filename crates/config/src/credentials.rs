//! Which of a server's secrets and certificates count in a revision.
//!
//! A file holds one generation of the fleet secret and of the cluster's own authority, or two during a rotation.
//! The revision says which count, so that all servers change at once. A generation is trusted from the moment
//! that a server has it, and shown to peers only once a revision names it, so no two servers lose each other.

use anyhow::{Context, Result, ensure};
use floodwatch_model::keys::FleetSecret;
use serde::{Deserialize, Serialize};

use crate::{CertificateFiles, ClusterFile, Identity, PeerTls, ServerFile};

/// What `[certificate]` and `[api_certificate]` held at the start, or at the last reload that was sound.
#[derive(Clone, Debug)]
pub struct Certificates {
    own: Option<Identity>,
    api: Option<Identity>,
}

/// A generation's number, and a one-way function of its fleet secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretMark(String);

impl SecretMark {
    pub fn of(generation: u32, secret: &FleetSecret) -> Self {
        let hash = blake3::derive_key("floodwatch secret mark v1", &secret.0);
        Self(format!("{generation}:{}", hex::encode(&hash[..8])))
    }
}

impl ClusterFile {
    /// Whether it names another secret as that generation. The mark of a rotation that was called off names none
    /// that counts.
    pub fn disowns(&self, generation: u32, secret: &FleetSecret) -> bool {
        self.secret_mark.as_ref().is_some_and(|mark| {
            mark.0.starts_with(&format!("{generation}:")) && *mark != SecretMark::of(generation, secret)
        })
    }
}

impl ServerFile {
    /// Not for a server's own `cluster.toml`, which may be that of a rotation that was called off.
    pub(crate) fn check_secrets(&self, cluster: &ClusterFile) -> Result<()> {
        let newest = cluster.newest_generation();
        ensure!(
            !self
                .generations(cluster)
                .any(|(number, secret, _)| number == newest && cluster.disowns(number, secret)),
            "its file has generation {newest} of the secrets from another rotation: give it the server-{}.toml that \
             goes with revision {}",
            self.name,
            cluster.revision
        );
        Ok(())
    }

    /// Oldest first, without those that the revision has retired.
    fn generations(
        &self,
        cluster: &ClusterFile,
    ) -> impl Iterator<Item = (u32, &FleetSecret, Option<&PeerTls>)> {
        let next = self
            .next
            .iter()
            .map(|next| (self.generation.saturating_add(1), &next.fleet_secret, next.tls.as_ref()));
        let all = [(self.generation, &self.fleet_secret, self.tls.as_ref())].into_iter().chain(next);
        all.filter(|held| cluster.secret_generations.first().is_some_and(|&oldest| held.0 >= oldest))
    }

    fn newest(&self, cluster: &ClusterFile) -> Result<(&FleetSecret, Option<&PeerTls>)> {
        // A start begins from `cluster.toml`, which may be far behind the revision that was last applied.
        let newest = cluster.newest_generation().max(self.generation);
        let found = self.generations(cluster).find(|held| held.0 == newest);
        found.map(|held| (held.1, held.2)).with_context(|| {
            format!("its file lacks generation {newest} of the secrets: give it the server-{}.toml that goes with revision {}", self.name, cluster.revision)
        })
    }

    /// The one from which keys are issued, and during a rotation the one before.
    pub(crate) fn fleet_secrets(&self, cluster: &ClusterFile) -> Result<(FleetSecret, Option<FleetSecret>)> {
        let former = self.generations(cluster).find(|held| held.0 < cluster.newest_generation());
        Ok((self.newest(cluster)?.0.clone(), former.map(|held| held.1.clone())))
    }

    pub fn read_certificates(&self) -> Result<Certificates> {
        let read = |files: &Option<CertificateFiles>| files.as_ref().map(CertificateFiles::read).transpose();
        Ok(Certificates { own: read(&self.certificate)?, api: read(&self.api_certificate)? })
    }

    /// Its `ca` is every authority that counts.
    pub fn peer_tls(&self, cluster: &ClusterFile, read: &Certificates) -> Result<Option<PeerTls>> {
        let own = self.newest(cluster)?.1.map(|tls| tls.identity.clone());
        let identity = read.own.clone().or(own);
        let authorities = self.generations(cluster).filter_map(|held| Some(held.2?.ca.as_str()));
        let ca = authorities.chain(cluster.ca.as_deref()).collect::<Vec<_>>().join("\n");
        Ok(identity.map(|identity| PeerTls { ca, identity }))
    }

    /// Readers have until the end of a rotation to learn of the new authority.
    pub fn api_identity(&self, cluster: &ClusterFile, read: &Certificates) -> Result<Identity> {
        if let Some(identity) = read.api.as_ref().or(read.own.as_ref()) {
            return Ok(identity.clone());
        }
        let tls = self.generations(cluster).find_map(|held| held.2);
        Ok(tls.context("an https api needs [tls]: run `floodwatch init --update`")?.identity.clone())
    }
}
