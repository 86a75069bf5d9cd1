//! Runs the errands that peers ask of this server.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use floodwatch_node::Feed;
use floodwatch_owner::Saved;
use floodwatch_tables::LoadError;
use tokio::sync::watch;

use crate::api::Controllers;
use crate::copying::Stores;
use crate::ingest::{Baselines, Ingest};
use crate::peers::{Desk, Errand, Outcome};
use crate::revisions::Revisions;
use crate::upgrade::Upgrade;

pub fn desk(
    revisions: Arc<Revisions>,
    upgrade: Arc<Upgrade>,
    feeds: watch::Receiver<Option<Arc<Feed>>>,
    stores: Stores,
    controllers: Arc<Controllers>,
    (baselines, ingest): (Arc<Baselines>, Arc<Ingest>),
) -> impl Desk {
    move |errand| {
        Ok(match errand {
            Errand::HoldVersion(parcel) => match revisions.open_parcel(parcel) {
                Err(why) if why.downcast_ref() == Some(&LoadError::Missing) => {
                    Outcome::Lacking(revisions.inventory())
                }
                opened => Outcome::Held(revisions.hold(&opened?)?),
            },
            Errand::FetchVersion { digest, known } => {
                let held = revisions.held(&digest).context("it does not hold that version")?;
                Outcome::Version(held.parcel().without(&known))
            }
            Errand::Yield(to, time) => {
                revisions.yields.grant(to, time);
                Outcome::Ready
            }
            Errand::CheckReady => {
                let is_ready = feeds.borrow().as_ref().is_some_and(|feed| feed.is_confirmed());
                ensure!(is_ready, "it answers, but does not vote yet: its /v1/regions gives the reason");
                Outcome::Ready
            }
            Errand::FetchBaselines(known) => {
                Outcome::Baselines(baselines.newer_than(&known).iter().map(Saved::to_bytes).collect())
            }
            Errand::CheckDownloads => bail!("only the links know that"),
            Errand::NameRevision => Outcome::Running(revisions.config().cluster.revision),
            Errand::Copy(wants) => Outcome::Copies(stores.page_for(wants)),
            Errand::FetchLastReport(known) => Outcome::LastReport(controllers.later_than(&known)),
            Errand::FetchProposals(attack) => Outcome::Proposals(controllers.proposed_for(&attack)),
            Errand::Profiles(lookup) => Outcome::Profiles(stores.profiles.archive.look_up(lookup)),
            Errand::Traffic(lookup) => Outcome::Traffic(stores.profiles.look_up_traffic(lookup)),
            Errand::Explain(address) => Outcome::Explained(ingest.explain(address)),
            Errand::Upgrade(question) => Outcome::Upgrade(upgrade.answer(question)?),
        })
    }
}
