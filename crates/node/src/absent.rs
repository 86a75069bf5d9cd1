//! Holds a finding against the maintenance that its judge did not know of, because its server was cut off.

use floodwatch_model::finding::Finding;
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_model::verdict::Ruling;
use floodwatch_record::State;

/// Whether it has more witnesses in service than may lie. It does not say which they are, so they may be any of the
/// region's routers whose absence `schedule` lacks.
pub(crate) fn finding_counts(topology: &Topology, state: &State, finding: &Finding, schedule: u64) -> bool {
    if finding.ruling == Ruling::Clear || schedule >= state.maintenance().number {
        return true;
    }
    let (absences, witnesses) = (state.absences(), finding.evidence.witnesses as usize);
    let is_unknown =
        |&it: &_| absences.of(it, finding.since.min(finding.seen), finding.seen) > Some(schedule);
    let homes = absences.vantages().filter(is_unknown).filter_map(|it| Some(topology.seat(it)?.0));
    let homes: Vec<&Cell> = homes.filter(|cell| cell.region == finding.region).take(witnesses).collect();
    let roster = homes.iter().map(|cell| cell.roster.len()).min();
    roster.is_none_or(|roster| witnesses - homes.len() > topology.tolerance().liars(roster))
}
