//! Holds an owner's watch against the configuration and the maintenance that were in force, which it may have missed.

use floodwatch_model::run::{LeftOut, Period, Watch};
use floodwatch_model::topology::Cell;

use super::context::Context;
use crate::Roster;

/// An owner was not current once its version had been replaced, and did not watch once its list lacked addresses.
pub(super) fn borne_out(context: &Context, watch: Watch) -> impl Iterator<Item = Watch> {
    let Period { from, until } = watch.period;
    let until = context.roster.widenings().stale_from(watch.config).map_or(until, |it| it.min(until));
    let roster = context.roster.of_version(watch.config);
    let watched = (from <= until).then_some(Watch { period: Period { from, until }, config: 0, ..watch });
    let current_until = context.current_until(watch.config);
    watched
        .into_iter()
        .flat_map(|it| by_maintenance(context, roster, it))
        .flat_map(move |it| it.current_until(current_until))
}

/// Routers that were left out while they were in service count as missed. With over f of those, nobody watched.
/// The `roster` is the one that the owner went by, since a router in maintenance may have been removed since.
fn by_maintenance(context: &Context, roster: &Roster, watch: Watch) -> Vec<Watch> {
    if watch.left_out == LeftOut::default() {
        return vec![watch];
    }
    let (Period { from, until }, partial) = (watch.period, watch.missing_those_left_out());
    // The guards that span cells have no roster here. Their watch only ceases to be whole.
    let Some(cell) = roster.cell(watch.cell) else { return vec![partial] };
    let counts = partial.missed_routers as usize <= roster.topology().tolerance().liars(cell.roster.len());
    let out = time_out_of_service(context, cell, &watch).unwrap_or(Period { from, until: from });
    let [began, ended] = [out.from, out.until].map(|it| it.clamp(from, until.max(from)));
    let pieces = [
        counts.then_some(Watch { period: Period { from, until: began }, ..partial }),
        Some(Watch { period: Period { from: began, until: ended }, left_out: LeftOut::default(), ..watch }),
        counts.then_some(Watch { period: Period { from: ended, until }, ..partial }),
    ];
    pieces.into_iter().flatten().filter(|it| it.period.from < it.period.until).collect()
}

/// The time in which all the routers that the watch left out were in maintenance. None unless they were the cell's only
/// such routers as it began or ended.
fn time_out_of_service(context: &Context, cell: &Cell, watch: &Watch) -> Option<Period> {
    let Period { from, until } = watch.period;
    [from, from + Watch::GRAIN, until].into_iter().find_map(|at| {
        let absence_of = |vantage| Some((vantage, context.ledger.absences().around(vantage, at)?));
        let out = cell.roster.iter().filter_map(|seat| absence_of(seat.vantage));
        let is_named = LeftOut::from_iter(out.clone().map(|(vantage, _)| vantage)) == watch.left_out;
        let overlap = |one: Period, other: Period| Period {
            from: one.from.max(other.from),
            until: one.until.min(other.until),
        };
        out.map(|(_, period)| period).reduce(overlap).filter(|_| is_named)
    })
}
