//! A run spans the lulls that are too short for its owner to tell. So it is no evidence against a short gap between two
//! floods, if another owner of its group listened to the whole gap. If none did, the run fills it.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::run::{Period, Run};
use floodwatch_model::time::UnixMs;
use floodwatch_record::folded::{Admission, EndedAttack, HeldRun, Listener};

use super::leg::{CALM_MARGIN, JOIN_WITHIN, LONGEST_CALM};

/// No run spans a longer lull.
pub(super) const LONGEST_LULL: Duration = LONGEST_CALM.saturating_add(JOIN_WITHIN);

pub(super) fn longest_lull(run: &Run) -> Duration {
    (run.end_delay() + JOIN_WITHIN).min(LONGEST_LULL)
}

/// What a run says of the time before an attack that began then. A cold owner would not have told a flood from calm.
/// Each pulse on whole links is a run of its own, so those have no lulls to tell of.
pub(super) fn listener(run: &Run, began: UnixMs) -> Option<Listener> {
    let listened = began.since(run.first_seen_at - Duration::from_millis(run.hearing.listened_ms.into()));
    let listened_ms = listened.as_millis().try_into().unwrap_or(u16::MAX);
    (run.victim.is_some() && !run.is_cold() && listened_ms > 0).then_some(Listener {
        group: run.group,
        owner: run.id.by.owner,
        listened_ms,
    })
}

/// The times in which one run's flood is known to have been missing. Each ends where a flood begins.
pub(super) struct Lulls {
    /// Those before other owners' runs of its vectors, and its own pauses.
    before_runs: Vec<Period>,
    /// Those before ended attacks, of whichever vector.
    before_attacks: Vec<Period>,
    longest: Duration,
}

impl Lulls {
    pub(super) fn of<'a>(
        run: &Run,
        all: &[Arc<HeldRun>],
        ended: impl Iterator<Item = &'a EndedAttack>,
    ) -> Self {
        let heard = |Listener { group, owner, listened_ms }, until: UnixMs| {
            let from = until - Duration::from_millis(listened_ms.into());
            (group == run.group && owner != run.id.by.owner).then_some(Period { from, until })
        };
        let alike = all.iter().filter(|held| {
            held.admission != Admission::Refused && (run.vectors - held.run.vectors).is_empty()
        });
        let twins = alike
            .filter_map(|held| heard(listener(&held.run, held.run.first_seen_at)?, held.run.first_seen_at));
        let steps = run.sizes.changes().zip(run.sizes.changes().skip(1));
        let pauses = steps.filter(|&(from, _)| run.sizes.has_pause_at(from));
        let recorded = ended.flat_map(|attack| attack.listeners.iter().map(|&it| (it, attack.flooded.from)));
        Self {
            before_runs: twins.chain(pauses.map(|(from, until)| Period { from, until })).collect(),
            before_attacks: recorded.filter_map(|(listener, began)| heard(listener, began)).collect(),
            longest: longest_lull(run),
        }
    }

    /// When the flood came back after that calm, if the time between was heard and the run may have spanned it.
    pub(super) fn back_after(&self, calm: Period) -> Option<UnixMs> {
        [&self.before_runs, &self.before_attacks].into_iter().find_map(|lulls| {
            // A calm in which the flood came back was heard only later, after a silence.
            let heard_until = |lull: &Period| if lull.until < calm.until { calm.from } else { calm.until };
            let unbroken = lulls.iter().filter(|lull| lull.from <= heard_until(lull) + CALM_MARGIN);
            unbroken
                .map(|lull| lull.until)
                .filter(|&at| calm.from < at && at <= calm.until + self.longest)
                .min()
        })
    }
}
