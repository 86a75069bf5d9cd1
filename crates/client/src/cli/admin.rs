//! `floodwatch relearn` and `floodwatch backup`.

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use floodwatch_config::Draft;
use floodwatch_model::names::{CellName, ZoneName};
use floodwatch_store::{Backup, StoreError};
use reqwest::{Method, Response};
use tokio::time::timeout;

use super::zones::ZoneArgs;
use crate::{Client, Error};

const PATIENCE: Duration = Duration::from_secs(30);

pub async fn relearn(client: &Client, cell: &CellName, force: bool) -> Result<()> {
    let path = format!("/v1/admin/cells/{cell}/relearn?force={force}");
    let (server, _) = in_turn(client, async |server| Ok(post(client, server, &path).await?)).await?;
    Ok(writeln!(io::stdout(), "{server} is telling the vantages of {cell} to relearn")?)
}

pub async fn backup(cluster: &ZoneArgs, path: &Path) -> Result<()> {
    let of_ledger = async |zone: Option<&ZoneName>, client| {
        let path = zone.map_or(path.into(), |zone| path.with_added_extension(zone.as_str()));
        save(&cluster.with_longest_copy(zone, client).await?, &path).await
    };
    cluster.on_ledgers(of_ledger).await
}

async fn save(client: &Client, path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{} exists already: name a new file", path.display());
    let (server, bytes) = in_turn(client, async |server| copy(client, server, path).await).await?;
    Ok(writeln!(io::stdout(), "saved {bytes} bytes from {server} in {}", path.display())?)
}

/// The file appears only when it is whole and synced, so a cut-off copy never passes for a backup.
async fn copy(client: &Client, server: usize, path: &Path) -> Result<usize> {
    let cannot_write = || format!("cannot write {}", path.display());
    let cut_off = || Error::unavailable(&client.servers()[server], anyhow!("the copy was cut off"));
    let draft = Draft::new(path).with_context(cannot_write)?;
    let mut response = post(client, server, "/v1/admin/backup").await?;
    let mut bytes = 0;
    while let Some(chunk) =
        timeout(PATIENCE, response.chunk()).await.ok().and_then(Result::ok).ok_or_else(cut_off)?
    {
        draft.file().write_all(&chunk).with_context(cannot_write)?;
        bytes += chunk.len();
    }
    // A proxy may end an answer in good order though its server has died.
    match Backup::of(draft.file().try_clone()?) {
        Ok(backup) => {
            for hole in backup.holes {
                eprintln!("slots {} to {} are lost on every server", hole.first, hole.last.number);
            }
        }
        Err(StoreError::LaterFormat) => {}
        Err(_) => return Err(cut_off().into()),
    }
    draft.create().with_context(cannot_write)?;
    Ok(bytes)
}

async fn post(client: &Client, server: usize, path: &str) -> Result<Response, Error> {
    let answer = timeout(PATIENCE, client.send(server, client.request(server, Method::POST, path))).await;
    answer.map_err(|_| Error::unavailable(&client.servers()[server], anyhow!("no answer")))?
}

/// Asks one server at a time, because these requests have effects or are costly. It goes on to the next
/// only after a failure that is the server's, and begins with one that does not hang.
pub async fn in_turn<T>(client: &Client, ask: impl AsyncFn(usize) -> Result<T>) -> Result<(&str, T)> {
    let mut errors = Vec::new();
    for server in client.awake_first().await? {
        match ask(server).await {
            Ok(answer) => return Ok((&client.servers()[server], answer)),
            Err(error) => match error.downcast::<Error>()? {
                error if error.is_transient() => errors.push(error),
                error => {
                    // An earlier hub may have made a part of the change.
                    errors.iter().for_each(|earlier| eprintln!("warning: {earlier}"));
                    return Err(error.into());
                }
            },
        }
    }
    Err(Error::AllFailed(errors).into())
}
