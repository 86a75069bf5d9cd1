//! The API's certificate.

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use floodwatch_config::ServerConfig;
use floodwatch_daemon::certificate::{certified_key, check_fits, expiry, provider};
use floodwatch_daemon::systemd::bad_configuration;
use parking_lot::RwLock;
use prometheus_client::metrics::gauge::Gauge;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tracing::{error, warn};

/// None for plain HTTP.
pub fn api_acceptor(
    mut configs: watch::Receiver<Arc<ServerConfig>>,
    expires: Gauge,
) -> Result<Option<TlsAcceptor>> {
    let Some(first) = load(&configs.borrow_and_update(), &expires).map_err(bad_configuration)? else {
        return Ok(None);
    };
    let current = Renewable::new(first);
    let renewable = current.clone();
    tokio::spawn(async move {
        while configs.changed().await.is_ok() {
            match load(&configs.borrow_and_update(), &expires) {
                Ok(Some(key)) => renewable.renew(key),
                Ok(None) => {}
                Err(why) => error!("the API keeps its old certificate: {why:#}"),
            }
        }
    });
    current.acceptor().map(Some)
}

fn load(config: &ServerConfig, expires: &Gauge) -> Result<Option<Arc<CertifiedKey>>> {
    let Some(identity) = &config.api_tls else { return Ok(None) };
    let key = certified_key(identity).context("in the API's certificate")?;
    if let Ok(own) = config.cluster.server(&config.name) {
        let host = own.api_address()?.host.to_string();
        // The ledger needs this server whether or not readers can use it.
        _ = check_fits(&key.cert[0], &host, SystemTime::now())
            .inspect_err(|why| warn!("readers will refuse the API: {why}"));
    }
    expires.set(expiry(&key.cert[0])?);
    Ok(Some(key.into()))
}

#[derive(Debug)]
pub struct Renewable(RwLock<Arc<CertifiedKey>>);

impl Renewable {
    pub fn new(key: Arc<CertifiedKey>) -> Arc<Self> {
        Arc::new(Self(key.into()))
    }

    /// Open connections are not disturbed.
    pub fn renew(&self, key: Arc<CertifiedKey>) {
        *self.0.write() = key;
    }

    pub fn acceptor(self: Arc<Self>) -> Result<TlsAcceptor> {
        let builder =
            rustls::ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
        Ok(Arc::new(builder.with_no_client_auth().with_cert_resolver(self)).into())
    }
}

impl ResolvesServerCert for Renewable {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }
}
