//! Runs the errands that peers ask of this server.

use std::sync::Arc;

use anyhow::{Context, ensure};
use floodwatch_node::Feed;
use floodwatch_store::Store;
use tokio::sync::watch;

use crate::peers::{Desk, Errand, Outcome};
use crate::revisions::Revisions;
use crate::unconfirmed::SharedHistory;
use crate::upgrade::Upgrade;

pub fn desk(
    store: Store,
    revisions: Arc<Revisions>,
    upgrade: Arc<Upgrade>,
    feeds: watch::Receiver<Option<Arc<Feed>>>,
    unconfirmed: SharedHistory,
) -> impl Desk {
    move |errand| {
        Ok(match errand {
            Errand::HoldRevision(revision) => Outcome::Held(revisions.hold(&revision)?),
            Errand::FetchRevision { number, digest } => {
                Outcome::Revision(revisions.held(number, &digest).context("it does not hold that revision")?)
            }
            Errand::CheckReady => {
                let is_ready = feeds.borrow().as_ref().is_some_and(|feed| feed.is_confirmed());
                ensure!(is_ready, "it answers, but does not vote yet: its /v1/regions gives the reason");
                Outcome::Ready
            }
            Errand::NameRevision => Outcome::Running(revisions.config().cluster.revision),
            Errand::FetchUnconfirmed(mark) => Outcome::Unconfirmed(unconfirmed.lock().changes_for_peer(mark)),
            Errand::DescribeDisk => upgrade.describe(),
            Errand::FetchOld { region, after } => Outcome::Old(upgrade.old_page(&region, after)?),
            Errand::FetchSlots(last) => Outcome::Slots(store.load(1..=last)),
            Errand::FetchVerdict { region, seq } => {
                Outcome::Verdict(store.verdicts(&region, seq.saturating_sub(1), 1)?.pop())
            }
        })
    }
}
