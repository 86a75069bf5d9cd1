//! `secrets.toml`, from which every key, token and certificate is issued.

use anyhow::{Context, Result};
use floodwatch_config::{ClusterFile, Secret, SecretMark, Version, ZoneKey};
use floodwatch_model::keys::FleetSecret;
use serde::{Deserialize, Serialize};

use crate::authority::Authority;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Secrets {
    version: Version,
    /// Of `fleet_secret` and `authority`.
    #[serde(default)]
    generation: u32,
    fleet_secret: FleetSecret,
    pub read_token: Secret,
    pub admin_token: Secret,
    /// Signs the servers' vouchers, once a company's authority issues certificates. No server has it.
    pub voucher_key: Option<Secret>,
    /// None if only a company's authority issues certificates.
    authority: Option<Authority>,
    /// What the last rotation brought. The generation before stays until the next, so that a step can be undone.
    next: Option<Next>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Next {
    fleet_secret: FleetSecret,
    authority: Option<Authority>,
}

pub struct Generation<'a> {
    pub fleet_secret: &'a FleetSecret,
    pub authority: Option<&'a Authority>,
}

pub fn random_token() -> Secret {
    Secret::new(hex::encode(rand::random::<[u8; 24]>()))
}

impl Secrets {
    pub fn new(cluster: &ClusterFile) -> Result<Self> {
        Ok(Self {
            version: Version,
            generation: cluster.newest_generation(),
            fleet_secret: FleetSecret(rand::random()),
            read_token: random_token(),
            admin_token: random_token(),
            voucher_key: cluster.ca.is_some().then(random_token),
            authority: cluster.ca.is_none().then(|| Authority::new(&cluster.name, 0)).transpose()?,
            next: None,
        })
    }

    pub fn generation(&self, number: u32) -> Result<Generation<'_>> {
        let found = match number.checked_sub(self.generation) {
            Some(0) => Some((&self.fleet_secret, &self.authority)),
            Some(1) => self.next.as_ref().map(|next| (&next.fleet_secret, &next.authority)),
            _ => None,
        };
        let found =
            found.map(|(fleet_secret, authority)| Generation { fleet_secret, authority: authority.as_ref() });
        found.with_context(|| format!("secret_generations names {number}, which secrets.toml does not hold"))
    }

    /// For the other zones: one for each generation that counts.
    pub fn zone_keys(&self, cluster: &ClusterFile) -> Result<Vec<ZoneKey>> {
        cluster
            .secret_generations
            .iter()
            .map(|&it| Ok(ZoneKey::of(self.generation(it)?.fleet_secret)))
            .collect()
    }

    /// Makes the generation after the cluster's newest, and forgets those before that. It takes the place of one
    /// that was called off, which may have leaked.
    pub fn add_generation(&mut self, cluster: &ClusterFile) -> Result<SecretMark> {
        let number = cluster.newest_generation();
        let Generation { fleet_secret, authority } = self.generation(number)?;
        (self.generation, self.fleet_secret, self.authority) =
            (number, fleet_secret.clone(), authority.cloned());
        let authority =
            self.authority.as_ref().map(|_| Authority::new(&cluster.name, number + 1)).transpose()?;
        self.voucher_key = cluster.ca.is_some().then(random_token);
        let next = self.next.insert(Next { fleet_secret: FleetSecret(rand::random()), authority });
        Ok(SecretMark::of(number + 1, &next.fleet_secret))
    }
}
