//! Counts a roster's fresh reports. Every count is against the roster, never against those heard.

use floodwatch_model::report::{AXES, Axes, Stance};
use floodwatch_model::time::UnixMs;

use super::seat::{RAISED_SCORE, Seat, Vote};
use crate::Bounds;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Count {
    pub calm: usize,
    pub anomalous: usize,
    /// The axis with the most witnesses, and how many it has.
    pub axis: usize,
    pub witnesses: usize,
    /// Voters whose scores lie outside the radius.
    pub outlying: usize,
    /// An axis on which as many voters as an alarm needs are above normal, however slightly.
    pub raised: Option<usize>,
    /// Calm voters that use the relearning budget.
    pub excused: usize,
}

impl Count {
    /// Also sets each seat's vote.
    pub fn of(seats: &mut [Seat], bounds: &Bounds, radius: f32, now: UnixMs) -> Self {
        let has_relearned = |seat: &&Seat| seat.report.stance == Stance::Relearned && seat.is_fresh(now);
        let mut count = Self { excused: seats.iter().filter(has_relearned).count(), ..Self::default() };
        let (mut witnesses, mut raised) = ([0; AXES], [0; AXES]);
        for seat in seats {
            seat.vote = match seat.report.stance {
                _ if !seat.is_fresh(now) => Vote::None,
                Stance::Abstaining => Vote::None,
                Stance::Voting if !seat.report.anomalous.is_empty() => Vote::Witness(seat.report.anomalous),
                Stance::Voting | Stance::Relearned => Vote::Calm,
                Stance::Settled if count.excused < bounds.relearn_budget => {
                    count.excused += 1;
                    Vote::Calm
                }
                Stance::Settled => Vote::Witness(Axes::VOLUME),
            };
            match seat.vote {
                Vote::None => continue,
                Vote::Calm => count.calm += 1,
                Vote::Witness(axes) => {
                    count.anomalous += 1;
                    (0..AXES).for_each(|axis| witnesses[axis] += usize::from(axes.has(axis)));
                }
            }
            count.outlying += usize::from(seat.distance > radius);
            if seat.distance > RAISED_SCORE {
                (0..AXES).for_each(|axis| raised[axis] += usize::from(seat.is_raised(axis)));
            }
        }
        count.raised = raised.iter().position(|&voters| voters >= bounds.witnesses_needed);
        count.axis = (0..AXES).max_by_key(|&axis| witnesses[axis]).unwrap_or_default();
        count.witnesses = witnesses[count.axis];
        count
    }

    pub fn heard(&self) -> usize {
        self.calm + self.anomalous
    }
}
