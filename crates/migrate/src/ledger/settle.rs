//! Decides where format 1's history ends, from what every member's disk holds.
//!
//! A verdict was shown once a majority had voted for it, perhaps before any disk held it as history. With every
//! member's answer at hand, Paxos allows one choice: the highest vote for the slot after the longest history.
//! A server moves on only from a chosen slot, so no later one can have had a vote.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::names::{RegionName, ServerName, list};

use super::{Summary, Verdict};

#[derive(Debug, PartialEq, Eq)]
pub struct Plan {
    /// The one member that converts the history. The others fetch the result, as empty disks do.
    pub founder: ServerName,
    pub ends: BTreeMap<RegionName, End>,
}

/// How one region's history ends.
#[derive(Debug, PartialEq, Eq)]
pub struct End {
    /// A member with the longest history.
    pub holder: ServerName,
    /// Its last `seq`.
    pub seq: u64,
    /// The verdict after that, which may have been chosen.
    pub voted: Option<Verdict>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsettled {
    #[error(
        "the ledger of {server} has the members {found}: name those in cluster.toml until the upgrade is \
         done, and then change them with `floodwatch apply`"
    )]
    OtherMembers { server: ServerName, found: String },
    #[error("most ledger members have lost their disks: see `floodwatch ledger recover --help`")]
    LostMajority,
}

/// `disks` has every member, with none for one whose disk is empty or damaged.
pub fn settle(disks: &BTreeMap<ServerName, Option<Summary>>) -> Result<Plan, Unsettled> {
    let members: BTreeSet<_> = disks.keys().cloned().collect();
    let held = || disks.iter().filter_map(|(server, disk)| Some((server, disk.as_ref()?)));
    if let Some((server, disk)) = held().find(|(_, disk)| disk.joined && disk.owner.members != members) {
        return Err(Unsettled::OtherMembers { server: server.clone(), found: list(&disk.owner.members) });
    }
    // With none that has served, this is a first start, perhaps on a restored backup.
    if (1..members.len().div_ceil(2)).contains(&held().filter(|(_, disk)| disk.joined).count()) {
        return Err(Unsettled::LostMajority);
    }
    let verdicts = |disk: &Summary| disk.heads().map(|head| head.seq).sum::<u64>();
    let (founder, _) = held().rev().max_by_key(|(_, disk)| verdicts(disk)).ok_or(Unsettled::LostMajority)?;
    let mut ends = BTreeMap::new();
    for region in held().flat_map(|(_, disk)| disk.tips.keys()) {
        let tips = || held().filter_map(|(server, disk)| Some((server, disk.tips.get(region)?)));
        let (holder, longest) = tips().max_by_key(|(_, tip)| tip.seq()).expect("a disk named the region");
        let votes =
            tips().filter(|(_, tip)| tip.seq() == longest.seq()).filter_map(|(_, tip)| tip.vote.as_ref());
        let voted = votes.map(|vote| &vote.ballot).max().map(|ballot| ballot.verdict.clone());
        ends.insert(region.clone(), End { holder: holder.clone(), seq: longest.seq(), voted });
    }
    Ok(Plan { founder: founder.clone(), ends })
}
