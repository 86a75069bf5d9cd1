//! Which of its certificates a server shows to a peer.
//!
//! During a rotation its file holds two, and its revision says which. But one that starts with an empty disk knows only
//! its own `cluster.toml`, which may be ahead of its peers or far behind. So the peer's list of authorities decides.

use std::sync::Arc;

use anyhow::Result;
use floodwatch_config::{Identity, PeerTls, ServerFile};
use floodwatch_daemon::certificate::{certified_key, roots};
use rustls::client::ResolvesClientCert;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{DistinguishedName, SignatureScheme};

#[derive(Debug)]
pub struct Shown {
    pub usual: Arc<CertifiedKey>,
    /// Each generation's, with its authority. The usual one is first.
    generations: Vec<(Vec<DistinguishedName>, Arc<CertifiedKey>)>,
}

impl Shown {
    pub fn new(usual: &Identity, file: &ServerFile) -> Result<Self> {
        let held = file.tls.iter().chain(file.next.iter().flat_map(|next| &next.tls));
        let read = |tls: &PeerTls| Ok((roots(&tls.ca)?.subjects(), Arc::new(certified_key(&tls.identity)?)));
        let mut generations: Vec<_> =
            held.filter(|_| file.certificate.is_none()).map(read).collect::<Result<_>>()?;
        let usual = Arc::new(certified_key(usual)?);
        generations.sort_by_key(|(_, key)| key.cert != usual.cert);
        Ok(Self { usual, generations })
    }

    fn to(&self, is_trusted: impl Fn(&[u8]) -> bool) -> Arc<CertifiedKey> {
        let found =
            self.generations.iter().find(|(names, _)| names.iter().any(|name| is_trusted(name.as_ref())));
        found.map_or(&self.usual, |(_, key)| key).clone()
    }
}

impl ResolvesServerCert for Shown {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let trusted = hello.certificate_authorities().unwrap_or_default();
        Some(self.to(|name| trusted.iter().any(|other| other.as_ref() == name)))
    }
}

impl ResolvesClientCert for Shown {
    fn resolve(&self, trusted: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.to(|name| trusted.contains(&name)))
    }

    fn has_certs(&self) -> bool {
        true
    }
}
