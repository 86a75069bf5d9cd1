//! Lets a command that works on one ledger go to each zone, through the hubs.

use std::io::{self, Write};
use std::path::Path;

use anyhow::{Result, ensure};
use floodwatch_model::names::{ZoneName, list};
use floodwatch_model::view::ClusterView;
use floodwatch_setup::ZonedFolder;
use futures_util::future::join_all;

use super::ClusterArgs;
use crate::Client;

#[derive(clap::Args)]
pub struct ZoneArgs {
    /// Through a hub: only this zone [default: every zone]
    #[arg(long, value_name = "NAME")]
    pub zone: Option<ZoneName>,
    #[command(flatten)]
    pub cluster: ClusterArgs,
}

impl ZoneArgs {
    /// None unless the folder has zones, and the command is for all of them.
    pub fn whole_folder(&self, dir: &Path) -> Result<Option<(ZonedFolder, Client)>> {
        let folder = ZonedFolder::open(dir)?.filter(|_| self.zone.is_none());
        folder.map(|folder| Ok((folder, self.cluster.client()?))).transpose()
    }

    /// Runs `work` on the folder, or on each zone's if it has zones.
    pub async fn in_folders(
        &self,
        dir: &Path,
        work: impl AsyncFn(&Path, Client) -> Result<()>,
    ) -> Result<()> {
        let client = self.cluster.client()?;
        let Some(folder) = ZonedFolder::open(dir)? else {
            return work(dir, self.zone.iter().fold(client, Client::for_zone)).await;
        };
        let zones = self
            .zone
            .clone()
            .map_or_else(|| folder.zones().map(|(zone, _)| zone.clone()).collect(), |it| vec![it]);
        each(zones, async |zone| {
            writeln!(io::stdout(), "zone {zone}:")?;
            work(&dir.join(zone.as_str()), client.clone().for_zone(zone)).await
        })
        .await
    }

    /// Runs `work` on the cluster, or at a hub on each zone. It is given the zone's name if none was asked for.
    pub async fn on_ledgers(
        &self,
        work: impl AsyncFn(Option<&ZoneName>, Client) -> Result<()>,
    ) -> Result<()> {
        let client = self.cluster.client()?;
        if let Some(zone) = &self.zone {
            return work(None, client.for_zone(zone)).await;
        }
        match client.fetch::<ClusterView>("/v1/cluster").await {
            Ok(ClusterView { zones, .. }) if !zones.is_empty() => {
                let names = zones.into_iter().map(|zone| zone.name).collect();
                each(names, async |zone| work(Some(zone), client.clone().for_zone(zone)).await).await
            }
            _ => work(None, client).await,
        }
    }

    /// Only the hubs with the longest copy of the zone, if the command is for one. A zone that is gone must be rebuilt
    /// from such a copy, or a verdict that a hub has shown would be lost.
    pub async fn with_longest_copy(&self, named: Option<&ZoneName>, client: Client) -> Result<Client> {
        let Some(zone) = named.or(self.zone.as_ref()) else { return Ok(client) };
        let hubs = self.cluster.client()?;
        let ask = async |hub| {
            let view: ClusterView = hubs.only(&[hub]).fetch("/v1/cluster").await.ok()?;
            view.zones.into_iter().find(|own| own.name == *zone)
        };
        let copies = join_all((0..hubs.servers().len()).map(ask)).await;
        let hubs_where =
            |test: &dyn Fn(usize) -> bool| Vec::from_iter((0..copies.len()).filter(|&hub| test(hub)));
        let (silent, current) = (
            hubs_where(&|hub| copies[hub].is_none()),
            hubs_where(&|hub| copies[hub].as_ref().is_some_and(|copy| copy.trouble.is_none())),
        );
        if silent.len() == copies.len() {
            return Ok(client);
        }
        let slots = |hub: usize| copies[hub].as_ref().map(|copy| copy.slots_received);
        let longest = hubs_where(&|hub| slots(hub) == (0..copies.len()).map(slots).max().flatten());
        ensure!(
            silent.is_empty() || !current.is_empty(),
            "zone {zone} is out of reach, and {} may have a longer copy of it, but does not answer. Start that hub. To \
             do without it, name the other hubs with --server",
            list(silent.iter().map(|&hub| &hubs.servers()[hub]))
        );
        Ok(client.only(if current.is_empty() { &longest } else { &current }))
    }
}

/// A zone that fails holds up no other.
pub async fn each(zones: Vec<ZoneName>, work: impl AsyncFn(&ZoneName) -> Result<()>) -> Result<()> {
    let mut missed = Vec::new();
    for zone in &zones {
        if let Err(error) = work(zone).await {
            writeln!(io::stderr(), "error: zone {zone}: {error:#}")?;
            missed.push(zone);
        }
    }
    ensure!(missed.is_empty(), "these zones were missed: {}. It is safe to run this again", list(missed));
    Ok(())
}
