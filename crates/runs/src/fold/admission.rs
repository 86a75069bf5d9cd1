//! Holds a run against the maintenance and the configuration that its owner did not know of, because it was cut off.

use std::collections::BTreeMap;

use floodwatch_model::ids::GroupId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Owner, Run, Witness};
use floodwatch_model::time::UnixMs;

use super::context::Context;
use crate::DATING_ERROR;

/// What one fold has found out about each group and version, so that a run costs no walk over its roster.
#[derive(Default)]
pub(super) struct Groups(BTreeMap<(GroupId, u64), Group>);

struct Group {
    /// Sorted.
    members: Vec<VantageId>,
    /// Those that have ever been out of service, or have had a key withdrawn.
    doubtful: Vec<VantageId>,
}

impl Group {
    fn of(context: &Context, run: &Run) -> Self {
        let members = context.roster_of(run).members(run);
        let is_doubtful = |&vantage: &VantageId| {
            context.ledger.absences().has(vantage)
                || revocation(context, vantage).is_some()
                || has_no_key(context, vantage)
        };
        Self { doubtful: members.iter().copied().filter(is_doubtful).collect(), members }
    }
}

/// Whether the flood, which lasted until `last_seen_at`, stands without the routers that do not count.
pub(super) fn admits(context: &Context, groups: &mut Groups, run: &Run, last_seen_at: UnixMs) -> bool {
    if context.was_exempt_until(run, last_seen_at) {
        return false;
    }
    let known = run.judged_under;
    let Group { members, doubtful } = groups
        .0
        .entry((run.group, context.roster_of(run).version()))
        .or_insert_with(|| Group::of(context, run));
    // A collector reads its routers itself, so only a judge's evidence can rest on a key that has been replaced.
    let is_rekeyed = |vantage| {
        matches!(run.id.by.owner, Owner::Judge(_))
            && revocation(context, vantage)
                .is_some_and(|(version, at)| known.config < version && at <= run.confirmed_at + DATING_ERROR)
    };
    let is_revoked = |vantage| {
        (members.binary_search(&vantage).is_err() && !context.predates_known_versions(run))
            || (doubtful.binary_search(&vantage).is_ok()
                && (is_rekeyed(vantage) || has_no_key(context, vantage)))
    };
    // A flood can be dated a moment before the maintenance in which it began.
    let begun_by =
        run.confirmed_at.min(last_seen_at).clamp(run.first_seen_at, run.first_seen_at + DATING_ERROR);
    let is_absent =
        |vantage| context.ledger.absences().of(vantage, begun_by, last_seen_at) > Some(known.maintenance);
    let is_out = |vantage| is_revoked(vantage) || is_absent(vantage);

    // The routers that the run does not list may be any of its group.
    let is_listed = |vantage| run.entrances().iter().any(|witness| witness.vantage == vantage);
    let unlisted = (run.routers as usize).saturating_sub(run.entrances().len());
    let out = run.entrances().iter().filter(|witness| is_out(witness.vantage)).count()
        + doubtful.iter().filter(|&&vantage| is_out(vantage) && !is_listed(vantage)).take(unlisted).count();
    if out == 0 && known.config >= context.roster.routers_version() {
        return true;
    }
    let liars = context.roster.topology().tolerance().liars(members.len());
    let trusted = run.entrances().iter().filter(|witness| !is_revoked(witness.vantage));
    unlisted + run.entrances().len() - out > liars
        && trimmed_pps(trusted, liars) >= trimmed_pps(run.entrances().iter(), liars) / 2
}

fn revocation(context: &Context, vantage: VantageId) -> Option<(u64, UnixMs)> {
    let seen_here = context.roster.revoked(context.region).and_then(|revoked| revoked.get(&vantage).copied());
    // Until a fold has logged it, it has no date.
    seen_here.map(|version| (version, UnixMs(0))).max(context.folds().revocation(vantage))
}

fn has_no_key(context: &Context, vantage: VantageId) -> bool {
    context.roster.topology().seat(vantage).is_none_or(|(_, seat)| seat.keys.is_empty())
}

/// The witnesses come loudest first.
fn trimmed_pps<'a>(witnesses: impl Iterator<Item = &'a Witness>, liars: usize) -> u64 {
    witnesses.skip(liars).fold(0, |sum, witness| sum.saturating_add(witness.pps))
}
