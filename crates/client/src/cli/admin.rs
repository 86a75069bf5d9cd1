//! `floodwatch relearn` and `floodwatch backup`.

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use floodwatch_config::Draft;
use floodwatch_model::names::CellName;
use reqwest::{Method, Response};
use tokio::time::timeout;

use crate::{Client, Error};

const PATIENCE: Duration = Duration::from_secs(30);

pub async fn relearn(client: &Client, cell: &CellName) -> Result<()> {
    let (server, _) = post(client, &format!("/v1/admin/cells/{cell}/relearn")).await?;
    Ok(writeln!(io::stdout(), "{server} is telling the vantages of {cell} to relearn")?)
}

/// The file appears only when it is whole and synced, so a cut-off copy never passes for a backup.
pub async fn backup(client: &Client, path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{} exists already: name a new file", path.display());
    let cannot_write = || format!("cannot write {}", path.display());
    let draft = Draft::new(path).with_context(cannot_write)?;
    let (server, mut response) = post(client, "/v1/admin/backup").await?;
    let cut_off = || format!("the copy from {server} was cut off; nothing was saved");
    let mut bytes = 0;
    while let Some(chunk) =
        timeout(PATIENCE, response.chunk()).await.with_context(cut_off)?.with_context(cut_off)?
    {
        draft.file().write_all(&chunk).with_context(cannot_write)?;
        bytes += chunk.len();
    }
    draft.create().with_context(cannot_write)?;
    Ok(writeln!(io::stdout(), "saved {bytes} bytes from {server} in {}", path.display())?)
}

/// Asks one server at a time, because these requests have effects or are costly.
async fn post<'a>(client: &'a Client, path: &str) -> Result<(&'a str, Response), Error> {
    let mut errors = Vec::new();
    for (server, url) in client.servers().iter().enumerate() {
        match timeout(PATIENCE, client.send(server, client.request(server, Method::POST, path))).await {
            Ok(Ok(response)) => return Ok((url, response)),
            Ok(Err(error)) if !error.is_transient() => return Err(error),
            Ok(Err(error)) => errors.push(error),
            Err(_) => errors.push(Error::unavailable(url, anyhow!("no answer"))),
        }
    }
    Err(Error::AllFailed(errors))
}
