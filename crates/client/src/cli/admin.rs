//! `floodwatch relearn` and `floodwatch backup`.

use std::cell::Cell;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use floodwatch_config::Draft;
use floodwatch_model::names::{CellName, ZoneName};
use floodwatch_store::{Backup, StoreError};
use reqwest::{Method, RequestBuilder, Response};
use tokio::time::timeout;

use super::zones::ZoneArgs;
use crate::{Client, Error};

const PATIENCE: Duration = Duration::from_secs(30);

pub async fn relearn(client: &Client, cell: &CellName, force: bool) -> Result<()> {
    let path = format!("/v1/admin/cells/{cell}/relearn?force={force}");
    let (server, _) = in_turn(client, async |server| {
        Ok(send(client, server, client.request(server, Method::POST, &path)).await?)
    })
    .await?;
    Ok(writeln!(io::stdout(), "{server} is telling the vantages of {cell} to relearn")?)
}

/// It exits 1 if a backup was saved that lacks some traffic.
pub async fn backup(cluster: &ZoneArgs, path: &Path) -> Result<ExitCode> {
    let exit = Cell::new(ExitCode::SUCCESS);
    let of_ledger = async |zone: Option<&ZoneName>, client| {
        let path = zone.map_or(path.into(), |zone| path.with_added_extension(zone.as_str()));
        for why in save(&cluster.with_longest_copy(zone, client).await?, &path).await? {
            eprintln!("warning: no server gave a whole backup, so this one lacks some traffic: {why}");
            exit.set(ExitCode::FAILURE);
        }
        Ok(())
    };
    cluster.on_ledgers(of_ledger).await.map(|()| exit.get())
}

/// If no server has all the traffic, it still saves the ledger, and gives what the backup lacks.
async fn save(client: &Client, path: &Path) -> Result<Vec<String>> {
    ensure!(!path.exists(), "{} exists already: name a new file", path.display());
    let from_any =
        |is_lenient| in_turn(client, async move |server| copy(client, server, path, is_lenient).await);
    let (server, (bytes, lacks)) = match from_any(false).await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::AllFailed(_))) => from_any(true).await?,
        whole => whole?,
    };
    writeln!(io::stdout(), "saved {bytes} bytes from {server} in {}", path.display())?;
    Ok(lacks)
}

/// The file appears only when it is whole and synced, so a cut-off copy never passes for a backup.
async fn copy(client: &Client, server: usize, path: &Path, is_lenient: bool) -> Result<(usize, Vec<String>)> {
    let cannot_write = || format!("cannot write {}", path.display());
    let cut_off = || Error::unavailable(&client.servers()[server], anyhow!("the copy was cut off"));
    let draft = Draft::new(path).with_context(cannot_write)?;
    let request = client.request(server, Method::POST, "/v1/admin/backup");
    let request = request.header("prefer", if is_lenient { "handling=lenient" } else { "handling=strict" });
    let mut response = send(client, server, request).await?;
    let (mut bytes, mut lacks) = (0, Vec::new());
    while let Some(chunk) =
        timeout(PATIENCE, response.chunk()).await.ok().and_then(Result::ok).ok_or_else(cut_off)?
    {
        draft.file().write_all(&chunk).with_context(cannot_write)?;
        bytes += chunk.len();
    }
    // A proxy may end an answer in good order though its server has died.
    match Backup::of(draft.file().try_clone()?) {
        Ok(mut backup) => {
            if is_lenient {
                lacks = backup.lacks()?;
            }
            for hole in backup.holes {
                eprintln!("slots {} to {} are lost on every server", hole.first, hole.last.number);
            }
        }
        Err(StoreError::LaterFormat) => {}
        Err(_) => return Err(cut_off().into()),
    }
    draft.create().with_context(cannot_write)?;
    Ok((bytes, lacks))
}

async fn send(client: &Client, server: usize, request: RequestBuilder) -> Result<Response, Error> {
    let answer = timeout(PATIENCE, client.send(server, request)).await;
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
