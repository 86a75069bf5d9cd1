//! The certificates and secrets that a server's file can hold.

use std::path::PathBuf;

use anyhow::Result;
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::ServerName;
use serde::{Deserialize, Serialize};

use crate::{Secret, read_text};

/// PEM text. A certificate of the cluster's own holds the server's `peer_tls_name` and its API's host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerTls {
    pub ca: String,
    pub identity: Identity,
}

/// PEM text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    pub chain: String,
    pub key: Secret,
}

/// PEM files on the server's own machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    pub chain: PathBuf,
    pub key: PathBuf,
}

impl CertificateFiles {
    pub(crate) fn read(&self) -> Result<Identity> {
        Ok(Identity { key: Secret::new(read_text(&self.key)?), chain: read_text(&self.chain)? })
    }
}

/// The secrets that a rotation brings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NextSecrets {
    pub fleet_secret: FleetSecret,
    pub tls: Option<PeerTls>,
}

/// The DNS name by which a certificate of the cluster's own says which server holds it.
pub fn peer_tls_name(server: &ServerName) -> String {
    format!("{server}.floodwatch.invalid")
}
