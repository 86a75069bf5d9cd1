//! TLS for the API, and mutual TLS for the links between servers. Both follow the configuration; open
//! connections are not disturbed.

mod api;
mod peers;
mod shown;

use anyhow::{Context, Result};
use floodwatch_config::ServerConfig;
use floodwatch_daemon::certificate::{certified_key, check_for_peers, peer_names};
use tokio::io::{AsyncRead, AsyncWrite};

pub use self::api::{Renewable, api_acceptor};
pub use self::peers::MutualTls;

/// A connection, with or without TLS.
pub type Stream = Box<dyn Duplex>;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// Fails if changing to its certificates would cut this server off.
pub fn check(config: &ServerConfig) -> Result<()> {
    let names = peer_names(&config.cluster, &config.name);
    config
        .peer_tls
        .iter()
        .try_for_each(|tls| check_for_peers(tls, &names))
        .context("in the certificate for peers")?;
    config.api_tls.iter().try_for_each(|api| certified_key(api).map(drop)).context("in the API's certificate")
}
