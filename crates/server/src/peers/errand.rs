//! What one server may ask of another outside the log. These are rare, and may be large.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::Result;
use floodwatch_config::{Inventory, Parcel};
use floodwatch_evidence::archive::{Found, Lookup};
use floodwatch_migrate::ledger::upgrade;
use floodwatch_model::attack::AttackId;
use floodwatch_model::explain::GroupTrials;
use floodwatch_model::names::{ServerName, VantageId};
use floodwatch_model::time::UnixMs;
use floodwatch_tables::Digest;
use serde::{Deserialize, Serialize};

use crate::api::approval::Proposed;
use crate::copying::{Page, Wants};
use crate::profiles::{TrafficFound, TrafficLookup};

#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// Check a version that is about to be logged, and keep it on disk.
    HoldVersion(Parcel),
    FetchVersion {
        digest: Digest,
        known: Inventory,
    },
    Upgrade(upgrade::Question),
    /// Your owners' baselines of these routers, if they are newer than these dates.
    FetchBaselines(Vec<(VantageId, UnixMs)>),
    /// Say which revision you run.
    NameRevision,
    /// Refuse unless you are ready. A member is only once its vote counts.
    CheckReady,
    /// Send a page of what I lack of the stores beside the ledger.
    Copy(Wants),
    /// Start no change of the configuration for this long, so that mine can be logged.
    Yield(ServerName, Duration),
    /// The last report of a controller that is down, if you have a later one than these dates say.
    FetchLastReport(BTreeMap<String, UnixMs>),
    /// Say whether a large part of the ledger, the configuration or the stores beside them is on its way to you.
    CheckDownloads,
    /// What each controller last proposed for this attack.
    FetchProposals(AttackId),
    /// List or send the files of attacks' profiles.
    Profiles(Lookup),
    /// Read the record of customers' traffic.
    Traffic(TrafficLookup),
    /// What your owners make of this address.
    Explain(IpAddr),
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    /// With whether the server listens for reports where that revision says.
    Held(bool),
    Version(Parcel),
    Upgrade(upgrade::Answer),
    /// Each is a group's, in its stored form.
    Baselines(Vec<Vec<u8>>),
    Running(u64),
    Ready,
    Copies(Page),
    /// The parcel left out blobs that the server lacks. It has these.
    Lacking(Inventory),
    /// As JSON, like a verdict.
    LastReport(Option<String>),
    Downloading(bool),
    Proposals(Vec<Proposed>),
    Profiles(Found),
    Traffic(TrafficFound),
    Explained(Vec<GroupTrials>),
}

/// A refusal is in words for the operator.
pub type Answer = Result<Outcome, String>;

/// Runs the errands of peers. It may wait for the disk.
pub trait Desk: Fn(Errand) -> Result<Outcome> + Send + Sync + 'static {}

impl<F: Fn(Errand) -> Result<Outcome> + Send + Sync + 'static> Desk for F {}

pub fn run(desk: &dyn Desk, errand: Errand) -> Answer {
    desk(errand).map_err(|error| format!("{error:#}"))
}
