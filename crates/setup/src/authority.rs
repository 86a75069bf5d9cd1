//! The cluster's own certificate authority.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use floodwatch_config::{Identity, PeerTls, Secret, ServerEntry, peer_tls_name};
use floodwatch_model::names::ClusterName;
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, NameConstraints, date_time_ymd,
};
use serde::{Deserialize, Serialize};
use url::Host;

const PUBLIC_YEARS: i32 = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Authority {
    name: String,
    pub certificate: String,
    key: Secret,
}

impl Authority {
    pub fn new(cluster: &ClusterName, generation: u32) -> Result<Self> {
        let (name, key) = (format!("Floodwatch {cluster} {generation}"), KeyPair::generate()?);
        let certificate = authority_params(&name).self_signed(&key)?.pem();
        Ok(Self { name, certificate, key: Secret::new(key.serialize_pem()) })
    }

    /// The authority as a browser may trust it: for these servers' APIs alone, and for ten years. It has the
    /// same name and key, so it vouches for the same certificates, and a new one leaves the old one good.
    pub fn for_browsers(&self, servers: &[ServerEntry]) -> Result<String> {
        let mut names = NameConstraints { permitted_subtrees: Vec::new(), excluded_subtrees: Vec::new() };
        let subnet = |ip, length| GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(ip, length));
        for server in servers {
            let host = match server.api_address()?.host {
                Host::Domain(name) => GeneralSubtree::DnsName(name),
                Host::Ipv4(ip) => subnet(ip.into(), 32),
                Host::Ipv6(ip) => subnet(ip.into(), 128),
            };
            names.permitted_subtrees.extend([GeneralSubtree::DnsName(peer_tls_name(&server.name)), host]);
        }
        // A kind of name that no constraint mentions is free.
        if !names.permitted_subtrees.iter().any(|name| matches!(name, GeneralSubtree::IpAddress(_))) {
            names.excluded_subtrees = vec![subnet([0; 4].into(), 0), subnet([0; 16].into(), 0)];
        }
        let year = 1970 + (SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs() / 31_556_952) as i32;
        let mut params = authority_params(&self.name);
        params.name_constraints = Some(names);
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.not_after = date_time_ymd(year + PUBLIC_YEARS + 1, 1, 1);
        // Firefox refuses two certificates with one issuer and serial number.
        params.serial_number = Some((rand::random::<u64>() | 1 << 62).into());
        Ok(params.self_signed(&KeyPair::from_pem(self.key.expose())?)?.pem())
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

#[cfg(test)]
mod tests {
    use floodwatch_daemon::certificate::{certificates, provider};
    use rustls::RootCertStore;
    use rustls::client::WebPkiServerVerifier;
    use rustls::client::danger::ServerCertVerifier;
    use rustls::pki_types::UnixTime;

    use super::*;
    use crate::layout::{entries, on_hosts, parse_host};

    fn server(host: &str) -> ServerEntry {
        entries(on_hosts(&[parse_host(host).unwrap()], 7400).unwrap(), 1).unwrap().remove(0)
    }

    #[test]
    fn a_stolen_key_can_sign_no_other_name_that_a_browser_takes() {
        let authority = Authority::new(&"test".parse().unwrap(), 0).unwrap();
        let hosts = ["a.test", "192.0.2.1", "2001:db8::1", "bank.test", "192.0.2.2"];
        for own in &hosts[..3] {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(
                certificates(authority.for_browsers(&[server(own)]).unwrap().as_bytes()).unwrap(),
            );
            let browser =
                WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build().unwrap();
            for host in hosts {
                let chain =
                    certificates(authority.issue(&server(host)).unwrap().identity.chain.as_bytes()).unwrap();
                let taken = browser.verify_server_cert(
                    &chain[0],
                    &[],
                    &host.try_into().unwrap(),
                    &[],
                    UnixTime::now(),
                );
                assert_eq!(taken.is_ok(), host == *own, "{host} under {own}: {taken:?}");
            }
        }
    }
}
