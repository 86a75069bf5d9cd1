//! Runs the errands that peers ask of this server.

use std::sync::Arc;

use anyhow::Context;
use floodwatch_store::Store;

use crate::peers::{Desk, Errand, Outcome};
use crate::revisions::Revisions;
use crate::upgrade::Upgrade;

pub fn desk(store: Store, revisions: Arc<Revisions>, upgrade: Arc<Upgrade>) -> impl Desk {
    move |errand| {
        Ok(match errand {
            Errand::HoldRevision(revision) => revisions.hold(&revision).map(|()| Outcome::Held)?,
            Errand::FetchRevision { number, digest } => {
                Outcome::Revision(revisions.held(number, &digest).context("it does not hold that revision")?)
            }
            Errand::DescribeDisk => upgrade.describe(),
            Errand::FetchOld { region, after } => Outcome::Old(upgrade.old_page(&region, after)?),
            Errand::FetchSlots(last) => Outcome::Slots(store.load(1..=last)),
            Errand::FetchVerdict { region, seq } => {
                Outcome::Verdict(store.verdicts(&region, seq.saturating_sub(1), 1)?.pop())
            }
        })
    }
}
