//! Which change of members to propose next.
//!
//! Safety needs only that a slot changes the voters by one, so that majorities on both sides of it overlap.
//! The rest of this file keeps commits going meanwhile, and the history on enough disks.
//!
//! Fencing is such a change, and needs no protocol of its own. Two of three who have fenced the third are
//! a ledger of two. Each has synced every slot up to the fence by voting for it, each can recover from
//! the other alone, and readmission is a slot that both must vote for.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::names::ServerName;

use crate::members::Members;
use crate::message::Beat;

/// A server that is further behind would hold up the commits that need it.
const MAX_LAG: u64 = 32;

/// `beats` are the fresh ones, ours included. `wanted` is None if the members are to stay. It last changed
/// when the head was `wanted_since`.
pub fn next(
    members: &Members,
    wanted: Option<&BTreeSet<ServerName>>,
    (head, wanted_since): (u64, u64),
    beats: &BTreeMap<&ServerName, &Beat>,
) -> Option<Members> {
    let all: BTreeSet<_> = members.all().cloned().collect();
    let wanted = wanted.unwrap_or(&all);
    let fit =
        |name: &ServerName| beats.get(name).filter(|beat| beat.fit && beat.head.number + MAX_LAG >= head);
    let voters = || members.voters.iter().filter_map(fit);
    let staying = |leaver: &ServerName| {
        members.voters.iter().filter(|voter| *voter != leaver).filter_map(fit).collect::<Vec<_>>()
    };
    let remaining = members.voters.len() - 1;
    // Those who stay must be able to commit, and be a majority of the members that the operator wants.
    let can_spare =
        |leaver: &ServerName| remaining > wanted.len() / 2 && staying(leaver).len() > remaining / 2;
    // What lies beside the log is kept only by the wanted members, and only since they were wanted.
    let has_copied =
        |name: &&ServerName| beats.get(*name).is_some_and(|beat| beat.copied_at >= Some(wanted_since));
    let have_most_copied = wanted.iter().filter(has_copied).count() > wanted.len() / 2;
    // A leaver that is not heard may be alive, and may hold anything.
    let has_handed_over = |leaver: &ServerName| {
        let lacked = beats.get(leaver).map(|beat| beat.missing).unwrap_or_default();
        let holders = staying(leaver).iter().filter(|beat| beat.missing.is_within(lacked)).count();
        have_most_copied && holders > members.voters.iter().filter(|voter| *voter != leaver).count() / 2
    };
    let is_silent = |name: &ServerName| staying(name).iter().all(|beat| beat.silent.contains(name));
    let can_retire = |leaver: &&ServerName| {
        (all.len() > wanted.len() || !beats.contains_key(*leaver))
            && can_spare(leaver)
            && has_handed_over(leaver)
    };
    // One that is fenced and still heard, as with a full disk, can still be copied from.
    let can_forget =
        |leaver: &&ServerName| has_handed_over(leaver) || (!beats.contains_key(*leaver) && is_silent(leaver));
    let can_join =
        |name: &&ServerName| fit(name).is_some() && voters().all(|beat| !beat.silent.contains(*name));
    let is_dead = |name: &&ServerName| can_spare(name) && is_silent(name);

    let mut next = members.clone();
    let unwanted = || members.voters.difference(wanted).filter(can_retire);
    if let Some(name) = members.fenced.difference(wanted).find(can_forget) {
        next.fenced.remove(name);
    } else if let Some(name) = unwanted().min_by_key(|name| fit(name).is_some()) {
        next.voters.remove(name);
    } else if let Some(name) = wanted.difference(&members.voters).find(can_join) {
        next.fenced.remove(name);
        next.voters.insert(name.clone());
    } else {
        let name = members.voters.iter().find(is_dead)?;
        next.voters.remove(name);
        next.fenced.insert(name.clone());
    }
    Some(next)
}
