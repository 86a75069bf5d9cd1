//! An HTTP client that gives its secrets only to whom they were meant for, at whichever address answers.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::Address;
use floodwatch_daemon::certificate::{certificates, check_fits, provider};
use floodwatch_daemon::dns;
use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};

use crate::Error;

/// Under the 5 s after which servers close an idle connection, and far under a firewall's memory.
const KEEP_IDLE: Duration = Duration::from_secs(4);

/// What a client shows to its servers, and how it knows them.
pub struct Credentials {
    pub headers: HeaderMap,
    /// None if no URL has `https`.
    pub tls: Option<ClientConfig>,
}

impl Credentials {
    /// For requests to `urls`. `ca_pem` is an authority, or a server's own certificate, to trust besides the
    /// system's.
    pub fn new(urls: &[Url], token: Option<&str>, ca_pem: Option<&[u8]>) -> Result<Self> {
        urls.iter().try_for_each(|url| check(url, token.is_some()))?;
        let headers = token.map(bearer).transpose()?.unwrap_or_default();
        let given = ca_pem.map(certificates).transpose().context("in the CA file")?.unwrap_or_default();
        let tls = urls.iter().any(|url| url.scheme() == "https").then(|| tls(given)).transpose()?;
        Ok(Self { headers, tls })
    }
}

/// The arguments are those of [`Credentials::new`].
pub fn connector(urls: &[Url], token: Option<&str>, ca_pem: Option<&[u8]>) -> Result<reqwest::Client, Error> {
    let build = || {
        let Credentials { headers, tls } = Credentials::new(urls, token, ca_pem)?;
        let addresses =
            urls.iter().filter_map(Address::of_url).map(|address| (address.host.to_string(), address));
        // A proxy from the environment could see the token, and may buffer a stream.
        let mut builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .pool_idle_timeout(KEEP_IDLE)
            .dns_resolver(Arc::new(Resolver(addresses.collect())))
            .tls_built_in_root_certs(false)
            .default_headers(headers);
        if let Some(tls) = tls {
            builder = builder.use_preconfigured_tls(tls);
        }
        anyhow::Ok(builder.build()?)
    };
    build().map_err(|error| Error::Settings(format!("{error:#}")))
}

fn check(url: &Url, with_token: bool) -> Result<()> {
    let has_secret = with_token || url.password().is_some() || !url.username().is_empty();
    match (url.scheme(), Address::of_url(url)) {
        ("http", Some(address)) if has_secret && !address.is_loopback() => {
            bail!("{} would get the token or password unencrypted: use https", address.host)
        }
        ("http" | "https", _) => Ok(()),
        (other, _) => bail!("a URL starts with http:// or https://, not {other}:"),
    }
}

fn bearer(token: &str) -> Result<HeaderMap> {
    // As read from a file, it may come with a byte-order mark and a line ending.
    let token = token.trim_start_matches('\u{feff}').trim();
    let value = HeaderValue::try_from(format!("Bearer {token}")).ok();
    let mut value = value.context("the token must be one line of printable text")?;
    value.set_sensitive(true);
    Ok(HeaderMap::from_iter([(AUTHORIZATION, value)]))
}

/// The addresses that the client is for, by their hosts' names.
struct Resolver(HashMap<String, Address>);

impl Resolve for Resolver {
    /// The HTTP library tries addresses one after another, so one that drops packets would hide the rest.
    /// Where there are several, a race finds one that answers, and that goes first.
    fn resolve(&self, name: Name) -> Resolving {
        let address = self.0.get(name.as_str()).cloned();
        Box::pin(async move {
            let address = address.ok_or("the client was not made for that host")?;
            let mut found = dns::lookup(&address).await?;
            if found.len() > 1
                && let Ok(winner) = dns::connect(&address).await.and_then(|tcp| tcp.peer_addr())
            {
                found.sort_by_key(|&other| other != winner);
            }
            // With no port, the library takes the URL's.
            Ok(Box::new(found.into_iter().map(|at| SocketAddr::new(at.ip(), 0))) as Addrs)
        })
    }
}

fn tls(given: Vec<CertificateDer<'static>>) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    given.iter().try_for_each(|certificate| roots.add(certificate.clone())).context("in the CA file")?;
    ensure!(!roots.is_empty(), "this system trusts no authority: name a CA file");
    let chains = WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build()?;
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(builder
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Trust { given, chains }))
        .with_no_client_auth())
}

/// `openssl req -x509` marks a self-signed certificate as an authority, which the usual rules refuse from a
/// server. So one that is byte for byte in the CA file needs only the right name and dates.
#[derive(Debug)]
struct Trust {
    given: Vec<CertificateDer<'static>>,
    chains: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if !self.given.contains(shown) {
            return self.chains.verify_server_cert(shown, intermediates, name, ocsp, now);
        }
        let fits = check_fits(shown, &name.to_str(), UNIX_EPOCH + Duration::from_secs(now.as_secs()));
        fits.map(|()| ServerCertVerified::assertion()).map_err(|why| rustls::Error::General(why.to_string()))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.chains.verify_tls12_signature(message, shown, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.chains.verify_tls13_signature(message, shown, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chains.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair};

    use super::*;

    #[test]
    fn a_secret_travels_in_clear_only_on_loopback() {
        let allowed = |url: &str| check(&url.parse().unwrap(), true).is_ok();
        assert!(
            ["http://127.0.0.1:1", "http://[::1]:1", "http://localhost", "https://a.invalid"]
                .into_iter()
                .all(allowed)
        );
        assert!(
            !["http://192.0.2.1", "http://localhost.invalid", "ftp://localhost"].into_iter().any(allowed)
        );
        assert!(check(&"http://user:word@192.0.2.1".parse().unwrap(), false).is_err());
    }

    #[test]
    fn a_self_signed_certificate_is_trusted_for_itself_and_its_own_name_alone() {
        let [own, other] = [(); 2].map(|()| {
            let mut params = CertificateParams::new(["a.test".into()]).unwrap();
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            params.self_signed(&KeyPair::generate().unwrap()).unwrap().der().clone()
        });
        let mut roots = RootCertStore::empty();
        roots.add(own.clone()).unwrap();
        let chains = WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build().unwrap();
        let trust = Trust { given: vec![own.clone()], chains };
        let takes = |shown, name: &str| {
            trust.verify_server_cert(shown, &[], &name.try_into().unwrap(), &[], UnixTime::now()).is_ok()
        };
        assert_eq!(
            [takes(&own, "a.test"), takes(&own, "b.test"), takes(&other, "a.test")],
            [true, false, false]
        );
    }
}
