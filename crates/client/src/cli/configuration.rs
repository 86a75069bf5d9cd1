//! `floodwatch export` and `floodwatch changes`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwatch_config::{ClusterFile, LEDGER_HEADER, parse_toml};
use floodwatch_model::expected::{ExpectationPage, LIST_PATH};
use floodwatch_model::listed::{ChangePage, ListedChange};
use floodwatch_model::names::ZoneName;
use floodwatch_setup::{Exported, ZonedFolder, expected};
use reqwest::Method;

use super::admin::in_turn;
use super::write_json_line;
use super::zones::ZoneArgs;
use crate::words::printable;
use crate::{Client, Error};

#[derive(clap::Args)]
pub struct ExportArgs {
    /// The deployment's folder, or a new one
    dir: PathBuf,
    /// Even if that drops changes which have not been applied
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    cluster: ZoneArgs,
}

#[derive(clap::Args)]
pub struct ChangesArgs {
    /// The most changes to print
    #[arg(long, value_name = "N", default_value_t = 50)]
    limit: usize,
    /// One JSON object a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ZoneArgs,
}

pub async fn export(ExportArgs { dir, force, cluster }: ExportArgs) -> Result<()> {
    let to_one = async |dir: &Path, client: Client| {
        export_one(dir, client.clone(), force).await?;
        let ExpectationPage { expectations, .. } = client.fetch(LIST_PATH).await?;
        expected::write(dir, &expectations)
    };
    cluster.in_folders(&dir, to_one).await?;
    ZonedFolder::open(&dir)?.map_or(Ok(()), |folder| folder.issue())
}

async fn export_one(dir: &Path, client: Client, force: bool) -> Result<()> {
    let (server, (ledger, text)) = in_force(&client).await?;
    let written = match floodwatch_setup::export(dir, &text, &ledger, force)? {
        Exported::AllFiles => "cluster.toml and the hosts' files",
        Exported::OnlyClusterFile => "cluster.toml",
    };
    Ok(writeln!(io::stdout(), "wrote {written} in {}, as {server} has it in force", dir.display())?)
}

/// The server that has answered, with its ledger's identity and the `cluster.toml` in force there.
pub(super) async fn file_in_force(client: &Client) -> Result<ClusterFile> {
    parse_toml(&in_force(client).await?.1.1)
}

async fn in_force(client: &Client) -> Result<(&str, (String, String))> {
    in_turn(client, async |server| {
        tokio::select! {
            fetched = fetch(client, server) => fetched,
            error = client.until_dead(server) => Err(error.into()),
        }
    })
    .await
}

async fn fetch(client: &Client, server: usize) -> Result<(String, String)> {
    let response = client.send(server, client.request(server, Method::GET, "/v1/admin/cluster")).await?;
    let ledger = response.headers().get(LEDGER_HEADER).and_then(|value| value.to_str().ok());
    let ledger = ledger.with_context(|| format!("the answer lacks the header {LEDGER_HEADER}"))?.to_owned();
    let text = response.text().await.map_err(|error| Error::unavailable(&client.servers()[server], error))?;
    Ok((ledger, text))
}

#[derive(serde::Serialize)]
struct InZone<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    zone: Option<&'a ZoneName>,
    #[serde(flatten)]
    change: &'a ListedChange,
}

pub async fn changes(ChangesArgs { limit, json, cluster }: ChangesArgs) -> Result<()> {
    cluster.on_ledgers(async |zone, client| list_changes(zone, &client, limit, json).await).await
}

async fn list_changes(zone: Option<&ZoneName>, client: &Client, mut limit: usize, json: bool) -> Result<()> {
    let (mut out, mut query) = (io::stdout(), Some(String::new()));
    zone.filter(|_| !json).map_or(Ok(()), |zone| writeln!(out, "zone {zone}:"))?;
    while let Some(from) = query.filter(|_| limit > 0) {
        let ChangePage { changes, next } = client.fetch(&format!("/v1/admin/changes{from}")).await?;
        for change in changes.iter().take(limit) {
            if json {
                write_json_line(&mut out, &InZone { zone, change })
            } else {
                write_change(&mut out, change)
            }?;
        }
        limit = limit.saturating_sub(changes.len());
        query = next.map(|next| format!("?from={next}"));
    }
    Ok(())
}

fn write_change(out: &mut impl Write, change: &ListedChange) -> io::Result<()> {
    let ListedChange { version, revision, at_ms, by, changes } = change;
    let when = if at_ms.0 == 0 { String::new() } else { format!(" at {}", at_ms.plain()) };
    writeln!(out, "version {version} (revision {revision}), by {}{when}", printable(by))?;
    changes.iter().try_for_each(|line| writeln!(out, "  {}", printable(line)))
}
