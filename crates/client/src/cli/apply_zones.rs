//! `floodwatch apply`, for a folder with zones.
//!
//! A zone gives a region up with its next revision. So that is held back until the new zone has the region's history and
//! hears its routers, and the region goes without a ledger only for a moment.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use floodwatch_config::{Base, ClusterFile, OWED_TOKENS_PATH, Outline, OwedTokens, read_text};
use floodwatch_model::names::{RegionName, ZoneName};
use floodwatch_model::view::{MoveStage, MoveView};
use floodwatch_setup::ZonedFolder;
use reqwest::Method;
use tokio::time::{Instant, sleep, timeout};

use super::admin::in_turn;
use super::zones::each;
use crate::Client;

/// A zone seals a region within a moment of taking the revision that moves it.
const SEALED_WITHIN: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(200);
const HUB_PATIENCE: Duration = Duration::from_secs(30);

pub async fn run(
    folder: &ZonedFolder,
    hubs: &Client,
    apply: impl AsyncFn(&Path, Client) -> Result<()>,
) -> Result<()> {
    let read = |(name, dir): (&ZoneName, PathBuf)| (name.clone(), Zone::read(dir));
    let mut zones: Vec<_> = folder.zones().map(read).collect();
    zones.sort_by_key(|(_, zone)| zone.as_ref().is_ok_and(|zone| !zone.departures.is_empty()));
    let applied = each(zones.iter().map(|(name, _)| name.clone()).collect(), async |name| {
        writeln!(io::stdout(), "zone {name}:")?;
        let (_, zone) = zones.iter().find(|(own, _)| own == name).expect("the names are from there");
        let zone = zone.as_ref().map_err(|why| anyhow::anyhow!("{why:#}"))?;
        for (region, number) in &zone.departures {
            advance(
                hubs,
                |moves| moves.iter().any(|it| it.region == *region && it.number == *number),
                Some(region),
            )
            .await?;
        }
        let outcome = apply(&zone.dir, hubs.clone().for_zone(name)).await;
        if outcome.as_ref().is_err_and(|why| why.downcast_ref().is_some_and(crate::Error::is_transient)) {
            zone.leave_tokens(name, hubs).await?;
        }
        outcome
    })
    .await;
    if zones.iter().flat_map(|(_, zone)| zone).any(|zone| !zone.file.moves.is_empty()) {
        let moved = advance(hubs, |moves| applied.is_err() || moves.is_empty(), None).await;
        return applied.and(moved);
    }
    applied
}

struct Zone {
    dir: PathBuf,
    /// With only the outline of a long prefix list.
    file: ClusterFile,
    /// The regions that its next revision gives up, each with the number of its move.
    departures: Vec<(RegionName, u32)>,
    has_new_tokens: bool,
}

impl Zone {
    fn read(dir: PathBuf) -> Result<Self> {
        let (text, base) = (read_text(&dir.join("cluster.toml"))?, Base::read(&dir)?);
        let outline = Outline::of(&dir, &[&text, base.as_ref().map_or(&text, |base| &base.text)]);
        let file = outline.parse(&text)?;
        let base = base.map_or_else(|| Ok(file.clone()), |base| base.file(&outline))?;
        let had = |region: &RegionName| base.cells.iter().any(|cell| cell.region == *region);
        let departures = file.moves.iter().filter(|(region, last)| last.to != file.name && had(region));
        let departures = departures.map(|(region, last)| (region.clone(), last.number)).collect();
        Ok(Self { dir, departures, has_new_tokens: file.tokens != base.tokens, file })
    }

    async fn leave_tokens(&self, name: &ZoneName, hubs: &Client) -> Result<()> {
        let owed = OwedTokens { revision: self.file.revision, tokens: self.file.tokens.clone() };
        for (hub, url) in hubs.servers().iter().enumerate().filter(|_| self.has_new_tokens) {
            match timeout(HUB_PATIENCE, hubs.only(&[hub]).post(&format!("{OWED_TOKENS_PATH}{name}"), &owed))
                .await
            {
                Ok(Ok(())) => writeln!(
                    io::stdout(),
                    "{url} goes by the tokens of revision {} meanwhile",
                    owed.revision
                )?,
                _ => writeln!(io::stderr(), "warning: {url} takes a new token only once zone {name} has it")?,
            }
        }
        Ok(())
    }
}

/// Has a hub carry the moving regions on, until the moves that are left are as wanted. Those of `only`, or else all, must be ready.
async fn advance(
    hubs: &Client,
    is_as_wanted: impl Fn(&[MoveView]) -> bool,
    only: Option<&RegionName>,
) -> Result<()> {
    let mut give_up_at = Instant::now() + SEALED_WITHIN;
    loop {
        let ask = async |hub| {
            let request = hubs.request(hub, Method::POST, "/v1/admin/moves").timeout(HUB_PATIENCE);
            Ok(hubs.send(hub, request).await?.json::<Vec<MoveView>>().await?)
        };
        let (_, mut moves) = in_turn(hubs, ask).await?;
        for MoveView { region, to, .. } in moves.extract_if(.., |it| it.stage == MoveStage::Arrived) {
            writeln!(io::stdout(), "region {region} has moved to zone {to}")?;
        }
        moves.retain(|it| only.is_none_or(|region| it.region == *region));
        match moves.iter().find(|it| it.stage != MoveStage::Ready) {
            Some(MoveView { stage: MoveStage::Copying, .. }) => give_up_at = Instant::now() + SEALED_WITHIN,
            Some(MoveView { stage: MoveStage::Unheard, region, to, .. }) => bail!(
                "zone {to} does not hear the routers of {region} yet. Give one collector of each of its pairs, and each \
                 of its lone vantages, its file from the folder {to}, and restart it"
            ),
            None if is_as_wanted(&moves) => return Ok(()),
            _ if Instant::now() >= give_up_at => {
                bail!("a region's move needs both its zones in reach, with their new revisions")
            }
            _ => sleep(PAUSE).await,
        }
    }
}
