//! Reads certificates and keys in one way, so that `check` refuses whatever a server would.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use floodwatch_config::Identity;
use rustls::client::verify_server_name;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::ParsedCertificate;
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
    let name = ServerName::try_from(host.trim_matches(['[', ']']))?;
    verify_server_name(&ParsedCertificate::try_from(certificate)?, &name)
        .map_err(|_| anyhow!("the certificate is not for {host}: its subjectAltName must name it"))?;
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
