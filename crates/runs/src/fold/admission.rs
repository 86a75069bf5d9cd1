//! Holds a run against the maintenance and the configuration that its owner did not know of, because it was cut off.

use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Owner, Run, Witness};
use floodwatch_model::time::UnixMs;

use super::context::Context;

/// Whether the flood, which lasted until `last_seen_at`, stands without the routers that do not count.
pub(super) fn admits(context: &Context, run: &Run, last_seen_at: UnixMs) -> bool {
    let known = run.judged_under;
    if known.config >= context.roster.version() && known.maintenance >= context.ledger.maintenance().number {
        return true;
    }
    let members = context.roster.members(run);
    let is_revoked = |vantage| members.binary_search(&vantage).is_err() || is_revoked(context, run, vantage);
    let is_absent = |vantage| {
        context.ledger.absences().of(vantage, run.first_seen_at, last_seen_at) > Some(known.maintenance)
    };
    let is_out = |vantage| is_revoked(vantage) || is_absent(vantage);

    // The routers that the run does not list may be any of its group.
    let is_listed = |vantage| run.witnesses.iter().any(|witness| witness.vantage == vantage);
    let unlisted = (run.routers as usize).saturating_sub(run.witnesses.len());
    let out = run.witnesses.iter().filter(|witness| is_out(witness.vantage)).count()
        + members.iter().filter(|&&vantage| is_out(vantage) && !is_listed(vantage)).take(unlisted).count();
    let liars = context.roster.topology().tolerance().liars(members.len());
    let trusted = run.witnesses.iter().filter(|witness| !is_revoked(witness.vantage));
    unlisted + run.witnesses.len() - out > liars
        && trimmed_pps(trusted, liars) >= trimmed_pps(run.witnesses.iter(), liars) / 2
}

/// A collector reads its routers itself, so only a judge's evidence can rest on a key that has been replaced.
fn is_revoked(context: &Context, run: &Run, vantage: VantageId) -> bool {
    let seen_here = context.roster.revoked(context.region).and_then(|revoked| revoked.get(&vantage).copied());
    let is_rekeyed = seen_here.max(context.folds().revoked_in(vantage)) > Some(run.judged_under.config);
    context.roster.topology().seat(vantage).is_none_or(|(_, seat)| seat.keys.is_empty())
        || (is_rekeyed && matches!(run.id.by.owner, Owner::Judge(_)))
}

/// The witnesses come loudest first.
fn trimmed_pps<'a>(witnesses: impl Iterator<Item = &'a Witness>, liars: usize) -> u64 {
    witnesses.skip(liars).fold(0, |sum, witness| sum.saturating_add(witness.pps))
}
