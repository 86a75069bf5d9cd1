//! Reads certificates and keys in one way, so that `check` refuses whatever a server would.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use floodwatch_config::{ClusterFile, Identity, PeerTls, peer_tls_name};
use rustls::RootCertStore;
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, as the threat model says")]
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// At least one.
pub fn certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>> {
    let found: Vec<_> = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
    ensure!(!found.is_empty(), "found no PEM certificate");
    Ok(found)
}

pub fn roots(pem: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    certificates(pem.as_bytes())?
        .into_iter()
        .try_for_each(|certificate| Ok(roots.add(certificate)?))
        .map(|()| roots.into())
}

/// The names by which a certificate may show that it is that server's. A company's authority issues real ones.
pub fn peer_names(cluster: &ClusterFile, server: &floodwatch_model::names::ServerName) -> Vec<String> {
    let host =
        cluster.server(server).ok().filter(|_| cluster.ca.is_some()).map(|it| it.peer.host.to_string());
    host.into_iter().chain([peer_tls_name(server)]).collect()
}

pub fn check_name(certificate: &CertificateDer, names: &[String]) -> Result<()> {
    let parsed = ParsedCertificate::try_from(certificate)?;
    let has = |name: &String| {
        ServerName::try_from(name.trim_matches(['[', ']']))
            .is_ok_and(|name| verify_server_name(&parsed, &name).is_ok())
    };
    ensure!(
        names.iter().any(has),
        "the certificate is not for {}: its subjectAltName must name it",
        names[0]
    );
    Ok(())
}

/// Fails unless peers that trust the same authorities would take it, at either end of a link.
pub fn check_for_peers(PeerTls { ca, identity }: &PeerTls, names: &[String]) -> Result<()> {
    let (key, roots, now) = (
        certified_key(identity)?,
        roots(ca).context("in ca, which for a [certificate] is set by `init --update --ca FILE`")?,
        UnixTime::now(),
    );
    let (own, chain) = (&key.cert[0], &key.cert[1..]);
    check_name(own, names)?;
    let algorithms = provider().signature_verification_algorithms.all;
    let as_client = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build()?;
    verify_server_cert_signed_by_trust_anchor(
        &ParsedCertificate::try_from(own)?,
        &roots,
        chain,
        now,
        algorithms,
    )
    .and_then(|()| as_client.verify_client_cert(own, chain, now).map(drop))
    .context(
        "peers would refuse it: it must be current, lead to `ca`, and allow both serverAuth and clientAuth",
    )
}

/// Fails unless the key is that of the chain's first certificate.
pub fn certified_key(Identity { chain, key }: &Identity) -> Result<CertifiedKey> {
    let pem = key.expose();
    ensure!(
        !pem.contains("ENCRYPTED"),
        "the key is encrypted: write it without a passphrase, with `openssl pkey`"
    );
    let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).context("found no PEM private key")?;
    CertifiedKey::from_der(certificates(chain.as_bytes())?, key, &provider()).map_err(|error| match error {
        rustls::Error::InconsistentKeys(_) => anyhow!("the key is not that of the chain's first certificate"),
        other => other.into(),
    })
}

/// Fails unless a client that trusts it, and asks for `host`, would take it at `now`. An IPv6 address may be
/// in brackets.
pub fn check_fits(certificate: &CertificateDer, host: &str, now: SystemTime) -> Result<()> {
    check_name(certificate, &[host.into()])?;
    let (validity, now) = (validity(certificate)?, now.duration_since(UNIX_EPOCH)?.as_secs() as i64);
    ensure!(
        now >= validity.not_before.timestamp(),
        "the certificate is not valid until {}",
        validity.not_before
    );
    ensure!(
        now <= validity.not_after.timestamp(),
        "the certificate expired on {}: renew it",
        validity.not_after
    );
    Ok(())
}

/// In Unix seconds.
pub fn expiry(certificate: &CertificateDer) -> Result<i64> {
    Ok(validity(certificate)?.not_after.timestamp())
}

fn validity(certificate: &CertificateDer) -> Result<x509_parser::certificate::Validity> {
    Ok(x509_parser::parse_x509_certificate(certificate)?.1.validity().clone())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use floodwatch_config::Secret;
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    use super::*;

    #[test]
    fn names_what_is_wrong_with_a_certificate() {
        let (mut params, key) =
            (CertificateParams::new(["a.test".into()]).unwrap(), KeyPair::generate().unwrap());
        (params.not_before, params.not_after) = (date_time_ymd(1980, 1, 1), date_time_ymd(1990, 1, 1));
        let chain = params.self_signed(&key).unwrap().pem();
        let check = |key: String, host, year: u64| {
            let key = certified_key(&Identity { chain: chain.clone(), key: Secret::new(key) })?;
            check_fits(&key.cert[0], host, UNIX_EPOCH + Duration::from_secs((year - 1970) * 365 * 86_400))
        };
        let (own, other) = (key.serialize_pem(), KeyPair::generate().unwrap().serialize_pem());
        check(own.clone(), "a.test", 1985).unwrap();
        for (refusal, cause) in [
            (check(other, "a.test", 1985), "the key is not that of"),
            (check(own.replace("PRIVATE", "ENCRYPTED PRIVATE"), "a.test", 1985), "the key is encrypted"),
            (check(own.clone(), "b.test", 1985), "not for b.test"),
            (check(own.clone(), "a.test", 1975), "not valid until"),
            (check(own, "a.test", 1995), "expired on Jan  1 00:00:00 1990"),
        ] {
            let refusal = refusal.unwrap_err().to_string();
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
}
