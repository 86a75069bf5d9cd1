//! `floodwatch apply`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_config::{ClusterFile, ServerFile, note_in_force, parse_toml, read_text};
use floodwatch_model::names::{ServerName, list};
use reqwest::Method;
use serde::Deserialize;
use tokio::time::sleep;

use super::ClusterArgs;
use super::admin::in_turn;
use crate::words::printable;
use crate::{Client, Error};

/// For a sign of life. The request itself takes as long as its file and the links need.
const PATIENCE: Duration = Duration::from_secs(10);
const PROBE_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The deployment's folder, as `init` wrote it
    dir: PathBuf,
    /// Say what would change, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Deserialize)]
struct Applied {
    revision: u64,
    members: Vec<ServerName>,
    changes: Vec<String>,
}

pub async fn run(Args { dir, dry_run, cluster }: Args) -> Result<()> {
    let (client, path, mut out) = (cluster.client()?, dir.join("cluster.toml"), io::stdout());
    let text = read_text(&path)?;
    let check = || parse_toml::<ClusterFile>(&text).and_then(|file| file.topology().map(|_| file));
    let file = check().with_context(|| format!("in {}", path.display()))?;

    let (checker, plan) =
        in_turn(&client, async |server| Ok(put(&client, server, &text, true).await?)).await?;
    for change in &plan.changes {
        writeln!(out, "revision {} {}", plan.revision, printable(change))?;
    }
    if dry_run {
        return Ok(writeln!(out, "revision {} can be applied; nothing was changed", plan.revision)?);
    }
    // Those before it have just failed, perhaps slowly.
    let mut order: Vec<_> = (0..client.servers().len()).collect();
    order.rotate_left(client.servers().iter().position(|url| url == checker).unwrap_or(0));
    let client = client.only(&order);
    let (_, done) = in_turn(&client, async |server| Ok(put(&client, server, &text, false).await?)).await?;
    writeln!(
        out,
        "revision {} is in force, and the ledger's members are {}",
        done.revision,
        list(&done.members)
    )?;
    let spent = file.servers.iter().try_for_each(|server| spend_token(&dir, &server.name));
    for error in [spent, note_in_force(&dir, &file)].into_iter().filter_map(Result::err) {
        writeln!(io::stderr(), "warning: {error:#}")?;
    }
    Ok(())
}

async fn put(client: &Client, server: usize, text: &str, dry_run: bool) -> Result<Applied, Error> {
    let request = client.request(server, Method::PUT, &format!("/v1/admin/cluster?dry_run={dry_run}"));
    let answer = async {
        let answer = client.send(server, request.body(text.to_owned())).await?.json().await;
        answer.map_err(|error| Error::unavailable(&client.servers()[server], error))
    };
    tokio::select! {
        answer = answer => answer,
        error = until_dead(client, server) => Err(error),
    }
}

async fn until_dead(client: &Client, server: usize) -> Error {
    loop {
        sleep(PROBE_EVERY).await;
        match client.request(server, Method::GET, "/healthz").timeout(PATIENCE).send().await {
            Err(error) if error.is_timeout() => return Error::unavailable(&client.servers()[server], error),
            // A server that has stopped ends the request too, perhaps with its answer.
            _ => {}
        }
    }
}

/// The ledger stands, so no copy that is made of this file from now on may found another.
fn spend_token(dir: &Path, server: &ServerName) -> Result<()> {
    let path = dir.join(format!("server-{server}.toml"));
    if ServerFile::load(&path).is_ok_and(|file| file.founding_token.is_some()) {
        ServerFile::spend_founding_token(&path)?;
    }
    Ok(())
}
