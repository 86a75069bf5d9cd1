//! The cluster's own certificate authority.

use anyhow::Result;
use floodwatch_config::{Identity, PeerTls, Secret, ServerEntry, peer_tls_name};
use floodwatch_model::names::ClusterName;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Authority {
    name: String,
    pub certificate: String,
    key: Secret,
}

impl Authority {
    pub fn new(cluster: &ClusterName) -> Result<Self> {
        let (name, key) = (format!("Floodwatch {cluster}"), KeyPair::generate()?);
        let certificate = authority_params(&name).self_signed(&key)?.pem();
        Ok(Self { name, certificate, key: Secret::new(key.serialize_pem()) })
    }

    /// The certificate does not expire: a wrong clock or a forgotten renewal must not split the ledger.
    pub fn issue(&self, server: &ServerEntry) -> Result<PeerTls> {
        let api_host = server.api_address()?.host.to_string().replace(['[', ']'], "");
        let mut params = CertificateParams::new([peer_tls_name(&server.name), api_host])?;
        params.distinguished_name.push(DnType::CommonName, server.name.as_str());
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(authority_params(&self.name), KeyPair::from_pem(self.key.expose())?);
        let key = KeyPair::generate()?;
        let chain = params.signed_by(&key, &issuer)?.pem();
        Ok(PeerTls {
            ca: self.certificate.clone(),
            identity: Identity { chain, key: Secret::new(key.serialize_pem()) },
        })
    }
}

fn authority_params(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}
