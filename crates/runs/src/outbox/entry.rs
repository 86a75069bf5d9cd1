//! One run in an outbox, and when a change in it is worth sending.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::run::{Hearing, Lane, Owner, Run, RunState, Size, SizeNow, VectorSet};
use floodwatch_model::time::{Mono, UnixMs};

use super::sizes::SizeError;
use crate::{DATING_ERROR, Priority};

/// Growth by a quarter, or of the sure peak by a twentieth, is sent this long after the last version. A peak only rises, so
/// noise brings few such versions.
const GROWTH_EVERY: Duration = Duration::from_secs(1);
/// Each minor change waits twice as long as the last, up to this many times. So a noisy flood of any length costs
/// about nine versions, and then one in four minutes.
const MAX_DOUBLINGS: u32 = 8;
/// A thin flood has under so many samples a second, so its size takes seconds to settle anyway.
const THIN_SAMPLES_PER_S: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    /// The newest version. A write shares it until that is encoded.
    pub run: Arc<Run>,
    /// None until it is in a batch of this round.
    sent: Option<Sent>,
    pub queued: Queued,
    /// How many unacknowledged batches hold a version of it, in each lane.
    in_flight: [u16; 2],
    /// Since when the ledger may have believed too much of it: that it is active, or as large as it was.
    pub overstated_since: Option<Mono>,
    /// Its end went by one lane while an older version was in the other, and the older may be folded last.
    is_overtaken: bool,
    minor_changes: u32,
    /// Whether its owner's last look found the flood there.
    pub is_going_on: bool,
    pub unsent_size: Option<(SizeError, SizeNow)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Queued {
    No,
    AsNew(Priority),
    AsChange { due: Mono },
}

/// What matters of the version that was last sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sent {
    at: Mono,
    nature: Nature,
    peak: Size,
    latest: Size,
    paused_at: Option<UnixMs>,
    routers: u32,
    end_delay: Duration,
    weight: u64,
}

/// The parts of a run in which any change is sent at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Nature {
    state: RunState,
    vectors: VectorSet,
    source_ports: usize,
    is_cold: bool,
    is_end_overdue: bool,
    /// A judge's evidence rests on its senders' keys, so the fold may refuse it until it knows which are withdrawn.
    judged_by_config: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    Urgent,
    Growth,
    Minor,
}

impl Sent {
    fn of(run: &Run, at: Mono) -> Self {
        let nature = Nature {
            state: run.state,
            vectors: run.vectors,
            source_ports: run.source_ports.len(),
            is_cold: run.is_cold(),
            is_end_overdue: run.hearing.is_end_overdue,
            judged_by_config: matches!(run.id.by.owner, Owner::Judge(_)).then_some(run.judged_under.config),
        };
        Self {
            at,
            nature,
            peak: run.sizes.peak(),
            latest: run.sizes.latest(),
            paused_at: run.sizes.paused_at(),
            routers: run.routers,
            end_delay: run.end_delay(),
            weight: run.hearing.usual_weight(),
        }
    }

    /// The ledger takes a flood to have lasted until its end's delay before each heartbeat. That delay grows in a silence.
    fn is_outlasted_by(&self, run: &Run) -> bool {
        run.end_delay() > self.end_delay + DATING_ERROR
    }

    fn change_to(&self, run: &Run) -> Option<Change> {
        let new = Self::of(run, self.at);
        // A liar can double the reported size at will, so only the sure one is urgent.
        let sure = |size: Size| Size { reported: size.sure, ..size };
        // A flood's first figures are low, and policies wait for the true one.
        let urgent_percent = if run.last_seen_at < run.first_seen_at + GROWTH_EVERY { 25 } else { 100 };
        if new.nature != self.nature || sure(new.peak).exceeds(sure(self.peak), urgent_percent) {
            Some(Change::Urgent)
        } else if new.peak.exceeds(self.peak, 25)
            || sure(new.peak).exceeds(sure(self.peak), 5)
            || self.is_outlasted_by(run)
            || new.routers.saturating_sub(self.routers) > self.routers / 4
            || new.weight < self.weight / Hearing::FAR_BETTER
        {
            Some(Change::Growth)
        } else {
            let has_moved = new.latest.exceeds(self.latest, 25)
                || self.latest.exceeds(new.latest, 25)
                || new.paused_at > self.paused_at
                || new.weight / Hearing::FAR_BETTER > self.weight;
            (has_moved || new.peak.exceeds(self.peak, 5) || new.routers > self.routers)
                .then_some(Change::Minor)
        }
    }
}

impl Entry {
    pub(super) fn new(run: impl Into<Arc<Run>>) -> Self {
        Self {
            run: run.into(),
            sent: None,
            queued: Queued::No,
            in_flight: [0; 2],
            overstated_since: None,
            is_overtaken: false,
            minor_changes: 0,
            is_going_on: false,
            unsent_size: None,
        }
    }

    /// For a new round.
    pub(super) fn start_again(&mut self) {
        *self = Self { is_going_on: self.is_going_on, ..Self::new(self.run.clone()) };
    }

    pub(super) fn set_size(&mut self, size: SizeNow) {
        let told = self.sent.map_or_else(|| self.run.sizes.latest(), |sent| sent.latest);
        self.unsent_size = self.run.is_active().then(|| (SizeError::between(told, size.size), size));
    }

    /// The version before it stood until `looked_at`.
    pub(super) fn update(&mut self, now: Mono, looked_at: Mono, run: Run) {
        self.run = run.into();
        self.unsent_size.take_if(|_| !self.run.is_active());
        let is_due = !matches!(self.wanted_queue(), Queued::AsChange { due } if due > now);
        if self.sent.is_some() && (!self.run.is_active() || (self.has_shrunk() && is_due)) {
            self.overstated_since.get_or_insert(looked_at);
        } else if self.in_flight == [0; 2] && !self.has_shrunk() {
            self.overstated_since = None;
        }
    }

    /// In size, or in the time that it is sure to have lasted.
    fn has_shrunk(&self) -> bool {
        let sizes = &self.run.sizes;
        self.sent.is_some_and(|sent| {
            sent.latest.exceeds(sizes.latest(), 25)
                || sizes.paused_at() > sent.paused_at
                || sent.is_outlasted_by(&self.run)
        })
    }

    /// Where it belongs now. No change is sent before the run itself is acknowledged, since it could overtake the
    /// ends that travel with the run.
    pub(super) fn wanted_queue(&self) -> Queued {
        let Some(sent) = self.sent else { return Queued::AsNew(Priority::of(&self.run)) };
        if self.is_in(Lane::New) {
            return Queued::No;
        }
        let wait = match sent.change_to(&self.run) {
            _ if self.is_overtaken && !self.is_in(Lane::Changes) => Duration::ZERO,
            Some(Change::Growth) if self.run.is_active() => GROWTH_EVERY,
            Some(Change::Minor) if self.run.is_active() => GROWTH_EVERY * (1 << self.minor_changes),
            Some(_) => Duration::ZERO,
            None => return Queued::No,
        };
        Queued::AsChange { due: sent.at + wait }
    }

    /// Whether its change only refines a thin flood's figures, none of which the ledger has too high.
    pub(super) fn is_refinement(&self) -> bool {
        let (Queued::AsChange { due }, Some(sent), None) = (self.queued, self.sent, self.overstated_since)
        else {
            return false;
        };
        due > sent.at && self.run.sizes.peak().sure.pps / THIN_SAMPLES_PER_S < sent.weight
    }

    /// Whether the ledger may hold it as active, and the lane of new runs does not yet say otherwise.
    pub(super) fn has_untold_end(&self) -> bool {
        let is_told =
            self.is_in(Lane::New) && self.sent.is_some_and(|sent| sent.nature.state == self.run.state);
        self.overstated_since.is_some() && !self.run.is_active() && !is_told
    }

    pub(super) fn has_unsent_end(&self) -> bool {
        self.sent.is_some_and(|sent| sent.nature.state != self.run.state)
    }

    pub(super) fn is_lacked(&self) -> bool {
        self.sent.is_none() || self.is_in(Lane::New)
    }

    /// Whether the ledger has its last version, and will get no other.
    pub(super) fn is_done(&self) -> bool {
        !self.run.is_active() && self.queued == Queued::No && self.in_flight == [0; 2]
    }

    fn is_in(&self, lane: Lane) -> bool {
        self.in_flight[lane as usize] > 0
    }

    pub(super) fn on_sent(&mut self, now: Mono, lane: Lane) {
        if self.sent.and_then(|sent| sent.change_to(&self.run)) == Some(Change::Minor) {
            self.minor_changes = (self.minor_changes + 1).min(MAX_DOUBLINGS);
        }
        self.is_overtaken = lane == Lane::New && (self.is_overtaken || self.is_in(Lane::Changes));
        self.in_flight[lane as usize] += 1;
        self.sent = Some(Sent::of(&self.run, now));
    }

    pub(super) fn on_acknowledged(&mut self, lane: Lane) {
        self.in_flight[lane as usize] -= 1;
        if self.run.is_active() && self.in_flight == [0; 2] && (lane == Lane::Changes || !self.has_shrunk()) {
            self.overstated_since = None;
        }
    }
}
