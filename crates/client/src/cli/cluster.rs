//! The options that point a command at a cluster.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use floodwatch_config::{ClientFile, read_text};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Client;

const FILES_EVERY: Duration = Duration::from_secs(1);
/// There is no `--token`, since every user of a machine can read a command line.
pub const TOKEN_VARIABLE: &str = "FLOODWATCH_TOKEN";

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterArgs {
    /// A client file, such as the reader.toml that `init` writes. The options below override it
    #[arg(long, value_name = "FILE", env = "FLOODWATCH_CONFIG")]
    config: Option<PathBuf>,
    /// A server's API; repeat it for each server
    #[arg(long = "server", value_name = "URL", env = "FLOODWATCH_SERVERS", value_delimiter = ',')]
    servers: Vec<String>,
    /// A file that holds the token [default: $FLOODWATCH_TOKEN, then the client file's]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A private authority's certificate, in PEM
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl ClusterArgs {
    pub fn client(&self) -> anyhow::Result<Client> {
        let file = self.config.as_deref().map(ClientFile::load).transpose()?.unwrap_or_default();
        let servers = match self.servers.is_empty() {
            true => file.servers.iter().map(ToString::to_string).collect(),
            false => self.servers.clone(),
        };
        ensure!(!servers.is_empty(), "name the cluster with --config FILE or --server URL");
        let token = (self.token_file.as_deref().map(read_text).transpose()?)
            .or_else(|| std::env::var(TOKEN_VARIABLE).ok().filter(|token| !token.is_empty()))
            .or_else(|| file.token.map(|token| token.expose().to_owned()));
        let ca = self.ca.as_deref().map(read_text).transpose()?.or(file.ca);
        Ok(Client::new(&servers, token.as_deref(), ca.as_deref().map(str::as_bytes))?)
    }

    /// A client from files that have changed since `old`, if the cluster answers it. A server that is out of reach
    /// may have been replaced, or have a certificate of a new authority. It pauses first.
    pub async fn reread(self: Arc<Self>, old: Client) -> Option<Client> {
        sleep(FILES_EVERY).await;
        let client =
            spawn_blocking(move || self.client()).await.ok()?.ok().filter(|new| !new.is_like(&old))?;
        client.confirmed_statuses(&None).await.map(|_| client)
    }
}
