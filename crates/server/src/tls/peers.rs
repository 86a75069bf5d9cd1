//! Both ends of a link show a certificate from an authority of the cluster, for the name that they claim.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use floodwatch_config::{Address, PeerTls, Voucher, peer_tls_name};
use floodwatch_daemon::certificate::{certificates, check_name, expiry, peer_names, provider, roots};
use floodwatch_model::names::ServerName;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{self, CertificateDer, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{
    ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error, RootCertStore, ServerConfig,
    SignatureScheme,
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::Stream;
use super::shown::Shown;

pub struct MutualTls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
    names: HashMap<ServerName, Vec<String>>,
    takes_hosts: bool,
    /// Its own, under a company's authority.
    pub voucher: Option<Voucher>,
    /// When the first of its chain ends, or the last of its authorities if that is sooner. In Unix seconds.
    pub expiry: i64,
}

/// The certificate of a server at the other end.
pub struct Credential(CertificateDer<'static>);

impl MutualTls {
    /// None if the links have no TLS.
    pub fn new(config: &floodwatch_config::ServerConfig) -> Result<Option<Self>> {
        let Some(PeerTls { ca, identity }) = &config.peer_tls else { return Ok(None) };
        let (roots, key) = (roots(ca).context("in ca")?, Arc::new(Shown::new(identity, &config.file)?));
        let ends = |chain: &[CertificateDer]| chain.iter().map(expiry).collect::<Result<Vec<_>>>();
        let expiry = ends(&key.usual.cert)?
            .into_iter()
            .chain(ends(&certificates(ca.as_bytes())?)?.into_iter().max())
            .min();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build()?;
        let server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(key.clone());
        let client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(AnyName(
                roots.clone(),
                provider().signature_verification_algorithms,
                roots.subjects(),
            )))
            .with_client_cert_resolver(key);
        let names =
            config.cluster.servers.iter().map(|it| (it.name.clone(), peer_names(&config.cluster, &it.name)));
        // A member that is leaving is known by where it is dialled.
        let others = config.peers.iter().filter(|_| config.cluster.ca.is_some());
        let others = others.map(|(name, at)| (name.clone(), vec![at.host.to_string(), peer_tls_name(name)]));
        let mut names: HashMap<_, _> = others.chain(names).collect();
        for (server, at) in &config.moving {
            names.entry(server.clone()).and_modify(|names| names.push(at.host.to_string()));
        }
        Ok(Some(Self {
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
            names,
            takes_hosts: config.cluster.ca.is_some(),
            voucher: config.cluster.ca.as_ref().and(config.file.voucher.clone()),
            expiry: expiry.unwrap_or(0),
        }))
    }

    pub async fn connect(&self, peer: &ServerName, address: &Address, tcp: TcpStream) -> Result<Stream> {
        let stream = self.connector.connect(peer_tls_name(peer).try_into()?, tcp).await?;
        // A server that a revision adds is dialled before that is in force.
        let dialled = self.takes_hosts.then(|| address.host.to_string());
        let names: Vec<_> = self.names_of(peer).into_iter().chain(dialled).collect();
        check_name(&Credential::of(stream.get_ref().1)?.0, &names).context("invalid peer certificate")?;
        Ok(Box::new(stream))
    }

    pub async fn accept(&self, tcp: TcpStream) -> Result<(Stream, Credential)> {
        let stream = self.acceptor.accept(tcp).await?;
        let credential = Credential::of(stream.get_ref().1)?;
        Ok((Box::new(stream), credential))
    }

    /// Without this, any holder of a certificate could vote under a member's name.
    pub fn check_holder(&self, credential: &Credential, server: &ServerName) -> Result<()> {
        check_name(&credential.0, &self.names_of(server))
            .with_context(|| format!("its certificate is not that of {server}"))
    }

    /// Whether the administrator has put that server on the host that its certificate names.
    pub fn is_vouched_for(
        &self,
        credential: &Credential,
        server: &ServerName,
        at: &Address,
        shown: &Voucher,
    ) -> bool {
        check_name(&credential.0, &[at.host.to_string()]).is_ok()
            && self.voucher.as_ref().is_some_and(|own| own.confirms(shown, server, at))
    }

    fn names_of(&self, server: &ServerName) -> Vec<String> {
        self.names.get(server).cloned().unwrap_or_else(|| vec![peer_tls_name(server)])
    }
}

impl Credential {
    fn of(session: &CommonState) -> Result<Self> {
        Ok(Self(
            session
                .peer_certificates()
                .unwrap_or_default()
                .first()
                .context("it showed no certificate")?
                .clone(),
        ))
    }
}

/// Checks all but the name. A server may have either of two, so `connect` checks that before anything is sent.
#[derive(Debug)]
struct AnyName(Arc<RootCertStore>, WebPkiSupportedAlgorithms, Vec<DistinguishedName>);

impl ServerCertVerifier for AnyName {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        chain: &[CertificateDer],
        _: &pki_types::ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(own)?,
            &self.0,
            chain,
            now,
            self.1.all,
        )?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, own, signed, &self.1)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, own, signed, &self.1)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.1.supported_schemes()
    }

    fn root_hint_subjects(&self) -> Option<&[DistinguishedName]> {
        Some(&self.2)
    }
}
