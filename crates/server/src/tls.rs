//! TLS for the API, and mutual TLS for the links between servers.

use std::sync::Arc;
use std::thread;
use std::time::SystemTime;

use anyhow::{Context, Result};
use floodwatch_config::{Identity, PeerTls, ServerFile, peer_tls_name};
use floodwatch_daemon::certificate::{certificates, certified_key, check_fits, expiry, provider};
use floodwatch_daemon::signals::{Signal, Signals};
use floodwatch_model::names::ServerName;
use parking_lot::RwLock;
use prometheus_client::metrics::gauge::Gauge;
use rustls::client::verify_server_name;
use rustls::pki_types::{self, CertificateDer};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tracing::{error, info, warn};

/// A connection, with or without TLS.
pub type Stream = Box<dyn Duplex>;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// None for plain HTTP. At each SIGHUP it reads the certificate again; open connections are not disturbed.
pub fn api_acceptor(config: &floodwatch_config::ServerConfig, expires: Gauge) -> Result<Option<TlsAcceptor>> {
    let (path, host) =
        (config.path.clone(), config.cluster.server(&config.name)?.api_address()?.host.to_string());
    let load = move |identity: &Identity| {
        let key = certified_key(identity).context("in the API's certificate")?;
        // The ledger needs this server whether or not readers can use it.
        _ = check_fits(&key.cert[0], &host, SystemTime::now())
            .inspect_err(|why| warn!("readers will refuse the API: {why}"));
        expires.set(expiry(&key.cert[0])?);
        anyhow::Ok(Arc::new(key))
    };
    let current = config.api_tls.as_ref().map(&load).transpose()?.map(|key| Arc::new(Renewable(key.into())));
    let (mut signals, renewable) = (Signals::listen()?, current.clone());
    thread::Builder::new().name("reload".into()).spawn(move || {
        while signals.wait() == Signal::Reload {
            let Some(renewable) = &renewable else { continue };
            match ServerFile::load(&path).and_then(|file| load(&file.api_identity()?)) {
                Ok(key) => {
                    *renewable.0.write() = key;
                    info!("the API's certificate has been read again");
                }
                Err(why) => error!("the API keeps its old certificate: {why:#}"),
            }
        }
    })?;
    let builder = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(current.map(|key| Arc::new(builder.with_no_client_auth().with_cert_resolver(key)).into()))
}

#[derive(Debug)]
struct Renewable(RwLock<Arc<CertifiedKey>>);

impl ResolvesServerCert for Renewable {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }
}

/// Both ends of a link show a certificate from the cluster's own authority.
pub struct MutualTls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl MutualTls {
    pub fn new(PeerTls { ca, identity }: &PeerTls) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        for certificate in certificates(ca.as_bytes()).context("in ca")? {
            roots.add(certificate).context("in ca")?;
        }
        let roots = Arc::new(roots);
        let key = Arc::new(SingleCertAndKey::from(certified_key(identity)?));
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build()?;
        let server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(key.clone());
        let client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_cert_resolver(key);
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }

    pub async fn connect(&self, peer: &ServerName, tcp: TcpStream) -> Result<Stream> {
        Ok(Box::new(self.connector.connect(tls_name(peer)?, tcp).await?))
    }

    pub async fn accept(&self, tcp: TcpStream) -> Result<(Stream, Credential)> {
        let stream = self.acceptor.accept(tcp).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let credential = Credential(chain.first().context("it showed no certificate")?.clone());
        Ok((Box::new(stream), credential))
    }
}

/// The certificate of a server that has dialled this one.
pub struct Credential(CertificateDer<'static>);

impl Credential {
    /// Without this, any server could vote under a member's name.
    pub fn check_holder(&self, server: &ServerName) -> Result<()> {
        verify_server_name(&ParsedCertificate::try_from(&self.0)?, &tls_name(server)?)
            .with_context(|| format!("its certificate is not that of {server}"))
    }
}

fn tls_name(server: &ServerName) -> Result<pki_types::ServerName<'static>> {
    Ok(peer_tls_name(server).try_into()?)
}
