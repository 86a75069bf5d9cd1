//! TLS for the API, and mutual TLS for the links between servers.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{Identity, PeerTls, peer_tls_name};
use floodwatch_model::names::ServerName;
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{self, CertificateDer, PrivateKeyDer};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// A connection, with or without TLS.
pub type Stream = Box<dyn Duplex>;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub fn api_acceptor(identity: &Identity) -> Result<TlsAcceptor> {
    let config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates(&identity.chain)?, private_key(identity)?)?;
    Ok(Arc::new(config).into())
}

/// Both ends of a link show a certificate from the cluster's own authority.
pub struct MutualTls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl MutualTls {
    pub fn new(PeerTls { ca, identity }: &PeerTls) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        for certificate in certificates(ca).context("in ca")? {
            roots.add(certificate).context("in ca")?;
        }
        let roots = Arc::new(roots);
        let (chain, key) = (certificates(&identity.chain)?, private_key(identity)?);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build()?;
        let server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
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

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, as the threat model says")]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn tls_name(server: &ServerName) -> Result<pki_types::ServerName<'static>> {
    Ok(peer_tls_name(server).try_into()?)
}

fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let found: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    ensure!(!found.is_empty(), "found no PEM certificate");
    Ok(found)
}

fn private_key(identity: &Identity) -> Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_slice(identity.key.expose().as_bytes()).context("found no PEM private key")
}
