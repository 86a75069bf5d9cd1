//! What the fresh reports say together, in ways that the tolerated liars cannot steer.

use floodwatch_model::report::{AXES, Report};
use floodwatch_model::target::Target;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::FloodKind;

use super::seat::{Seat, Vote};
use crate::median::{geometric_median, length};

/// Room to sort in, kept so that judging allocates nothing for each report.
#[derive(Clone, Debug, Default)]
pub(super) struct Bench {
    numbers: Vec<u64>,
    points: Vec<[f32; AXES]>,
}

fn voters(seats: &[Seat]) -> impl Iterator<Item = &Seat> {
    seats.iter().filter(|seat| seat.vote != Vote::None)
}

impl Bench {
    /// Of the voters' geometric median from normal. Scores are never negative, so it is one-sided.
    pub fn distance(&mut self, seats: &[Seat]) -> f32 {
        // A point that holds most of the votes is the median, and in a calm cell normal nearly always does.
        if voters(seats).map(|seat| if seat.distance == 0.0 { 1 } else { -1 }).sum::<i32>() > 0 {
            return 0.0;
        }
        self.points.clear();
        self.points.extend(voters(seats).map(Seat::scores));
        length(geometric_median(&mut self.points))
    }

    /// The stamps of the supporting reports at each rank, the newest being 1.
    pub fn stamps(
        &mut self,
        seats: &[Seat],
        supports: impl Fn(&Seat) -> bool,
        ranks: [usize; 2],
    ) -> [UnixMs; 2] {
        self.fill(voters(seats).filter(|seat| supports(seat)).map(|seat| seat.at.0));
        ranks.map(|rank| UnixMs(*self.numbers.select_nth_unstable_by(rank - 1, |a, b| b.cmp(a)).1))
    }

    /// The prefixes that `needed` voters name, but none that lies inside another of them.
    pub fn targets(&mut self, seats: &[Seat], needed: usize) -> Vec<Target> {
        self.fill(voters(seats).flat_map(|seat| {
            let named = &seat.report.targets;
            // A report that names a prefix twice has one vote all the same.
            let first = named.iter().enumerate().filter(|&(place, target)| !named[..place].contains(target));
            first.filter_map(|(_, target)| target.map(Target::to_bits))
        }));
        self.numbers.sort_unstable();
        let agreed = self.numbers.chunk_by(u64::eq).filter(|votes| votes.len() >= needed);
        let agreed: Vec<_> = agreed.filter_map(|votes| Target::from_bits(votes[0])).collect();
        let covered = |target: &Target| agreed.iter().any(|wide| wide != target && wide.contains(*target));
        agreed.iter().copied().filter(|target| !covered(target)).collect()
    }

    /// The sum of what voters claim, less the `liars` largest claims: at most what the honest ones see.
    pub fn lower_bound(&mut self, seats: &[Seat], liars: usize, claim: impl Fn(&Report) -> u32) -> u64 {
        self.fill(voters(seats).map(|seat| claim(&seat.report).into()));
        match self.numbers.len().checked_sub(liars + 1) {
            Some(last) => {
                self.numbers.select_nth_unstable(last);
                self.numbers[..=last].iter().sum()
            }
            None => 0,
        }
    }

    fn fill(&mut self, numbers: impl Iterator<Item = u64>) {
        self.numbers.clear();
        self.numbers.extend(numbers);
    }
}

/// The kind that `needed` voters name. If several have that many, the order here decides, not the
/// count, which liars could tip.
pub(super) fn kind(seats: &[Seat], needed: usize) -> Option<FloodKind> {
    const AGREEING: [&[FloodKind]; 4] = [
        &[FloodKind::Amplification],
        &[FloodKind::Syn],
        &[FloodKind::Udp, FloodKind::Carpet],
        &[FloodKind::Volume],
    ];
    AGREEING.into_iter().find(|kinds| votes(seats, kinds) >= needed).map(|kinds| kinds[0])
}

/// How many voters name one of these kinds.
pub(super) fn votes(seats: &[Seat], kinds: &[FloodKind]) -> usize {
    voters(seats).filter(|seat| seat.report.kind.is_some_and(|kind| kinds.contains(&kind))).count()
}
