//! A run on whole links that only carries on an earlier run's flood.
//!
//! A campaign explains a flood on whole links because its victims' attacks began with that flood. A judge that starts
//! later, or hears its cell again after a silence, dates the same flood by that moment. So its run inherits the onset.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::run::Run;
use floodwatch_model::time::UnixMs;
use floodwatch_record::folded::{Admission, HeldRun};

use super::context::Context;
use super::leg::{Extent, Standing, is_replayed};
use super::nesting::coinciding_with;
use super::senders::Senders;

/// When the links' flood began, which may be long before this run did.
pub(super) fn flood_onset(held: &HeldRun) -> UnixMs {
    match held.admission {
        Admission::Continues { after_ms } => held.run.first_seen_at - Duration::from_millis(after_ms.into()),
        _ => held.run.first_seen_at,
    }
}

/// Whether the open attacks that began with the run's flood come, together, through half of its witnesses. Less may be
/// a small attack that began then by chance, which must not hide a flood that began in a silence.
pub(super) fn began_with_open_campaign(context: &Context, held: &HeldRun) -> bool {
    let keys = context.begun_in(coinciding_with(flood_onset(held)));
    let attacks = keys.map(|key| &context.state.open()[&key]).filter(|attack| attack.victim.is_some());
    let mut routers = 0;
    attacks.into_iter().any(|attack| {
        routers += u64::from(attack.profile.routers);
        2 * routers >= u64::from(held.run.routers)
    })
}

/// For a new run on whole links, beside `all` the others. It inherits nothing if its cell was heard calm before it.
pub(super) fn admission_on_links(
    context: &Context,
    run: &Run,
    all: &[Arc<HeldRun>],
    senders: &Senders,
    now: UnixMs,
) -> Admission {
    if run.hearing.listened_ms > 0 || is_replayed(run) {
        return Admission::Admitted;
    }
    let lasts_into_it = |earlier: &HeldRun| {
        let extent = Extent::of(earlier, all, senders, now, true);
        run.first_seen_at <= extent.sure_until
            || extent.standing != Standing::Over && earlier.run.sizes.stopped_at().is_none()
    };
    let earlier = all.iter().filter(|held| {
        held.run.group == run.group
            && held.admission != Admission::Refused
            && held.run.first_seen_at < run.first_seen_at
    });
    let continued = earlier.filter(|held| lasts_into_it(held) && began_with_open_campaign(context, held));
    continued.map(|held| flood_onset(held)).min().map_or(Admission::Admitted, |onset| Admission::Continues {
        after_ms: run.first_seen_at.since(onset).as_millis().try_into().unwrap_or(u32::MAX),
    })
}
