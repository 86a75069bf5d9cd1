//! `floodwatch apply`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_config::{ClusterFile, ServerFile, parse_toml, read_text};
use floodwatch_model::names::{ServerName, list};
use reqwest::Method;
use serde::Deserialize;

use super::ClusterArgs;
use super::admin::in_turn;
use crate::words::printable;
use crate::{Client, Error};

/// Longer than a server takes to give up.
const PATIENCE: Duration = Duration::from_secs(75);
const CHECK_PATIENCE: Duration = Duration::from_secs(10);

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
    if let Err(error) = file.servers.iter().try_for_each(|server| spend_token(&dir, &server.name)) {
        writeln!(io::stderr(), "warning: {error:#}")?;
    }
    Ok(())
}

async fn put(client: &Client, server: usize, text: &str, dry_run: bool) -> Result<Applied, Error> {
    let request = client.request(server, Method::PUT, &format!("/v1/admin/cluster?dry_run={dry_run}"));
    let request = request.body(text.to_owned()).timeout(if dry_run { CHECK_PATIENCE } else { PATIENCE });
    let answer = client.send(server, request).await?.json().await;
    answer.map_err(|error| Error::unavailable(&client.servers()[server], error))
}

/// The ledger stands, so no copy that is made of this file from now on may found another.
fn spend_token(dir: &Path, server: &ServerName) -> Result<()> {
    let path = dir.join(format!("server-{server}.toml"));
    if ServerFile::load(&path).is_ok_and(|file| file.founding_token.is_some()) {
        ServerFile::spend_founding_token(&path)?;
    }
    Ok(())
}
