//! `floodwatch apply`, for a folder with zones.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use floodwatch_config::{Base, ClusterFile, OWED_TOKENS_PATH, Outline, OwedTokens, read_text};
use floodwatch_model::names::ZoneName;
use floodwatch_setup::ZonedFolder;
use tokio::time::timeout;

use super::zones::each;
use crate::Client;

const HUB_PATIENCE: Duration = Duration::from_secs(30);

pub async fn run(
    folder: &ZonedFolder,
    hubs: &Client,
    apply: impl AsyncFn(&Path, Client) -> Result<()>,
) -> Result<()> {
    let dirs: BTreeMap<_, _> = folder.zones().collect();
    each(dirs.keys().copied().cloned().collect(), async |name| {
        writeln!(io::stdout(), "zone {name}:")?;
        let outcome = apply(&dirs[name], hubs.clone().for_zone(name)).await;
        if outcome.as_ref().is_err_and(|why| why.downcast_ref().is_some_and(crate::Error::is_transient))
            && let Some(owed) = changed_tokens(&dirs[name])?
        {
            leave_tokens(&owed, name, hubs).await?;
        }
        outcome
    })
    .await
}

/// None if the zone's folder has the tokens that were last in force.
fn changed_tokens(dir: &Path) -> Result<Option<OwedTokens>> {
    let Some(base) = Base::read(dir)? else { return Ok(None) };
    let text = read_text(&dir.join("cluster.toml"))?;
    let outline = Outline::of(dir, &[&text, &base.text]);
    let ClusterFile { revision, tokens, .. } = outline.parse(&text)?;
    Ok((tokens != base.file(&outline)?.tokens).then_some(OwedTokens { revision, tokens }))
}

async fn leave_tokens(owed: &OwedTokens, name: &ZoneName, hubs: &Client) -> Result<()> {
    for (hub, url) in hubs.servers().iter().enumerate() {
        match timeout(HUB_PATIENCE, hubs.only(&[hub]).post(&format!("{OWED_TOKENS_PATH}{name}"), owed)).await
        {
            Ok(Ok(())) => {
                writeln!(io::stdout(), "{url} goes by the tokens of revision {} meanwhile", owed.revision)?
            }
            _ => writeln!(io::stderr(), "warning: {url} takes a new token only once zone {name} has it")?,
        }
    }
    Ok(())
}
