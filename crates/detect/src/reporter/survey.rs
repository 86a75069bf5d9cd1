//! Finds carpets, and floods on many prefixes, among packets picked at random.
//!
//! The picks form a binary tree by destination, which is searched from the top. A wide prefix is named
//! only if the flood is shown to cover more than half of it. The test is the birthday problem: the fewer
//! prefixes a flood hits, the more pairs of picks share one. Too few picks show nothing, and name nothing.

use floodwatch_model::target::Target;

use super::picked::Picked;
use super::shares::Shares;

/// A prefix has grown if it has this many times its normal picks, and some sampling deviations more.
const GROWTH: f32 = 1.6;
const GROWTH_DEVIATIONS: f32 = 4.0;
const SPREAD_DEVIATIONS: f32 = 3.0;
/// Fewer could never pass that.
const FEWEST_PICKS: usize = 5;
/// In a narrower prefix the victims are few enough to name.
const LEAST_WIDTH: u8 = 4;
/// Pairs are too rare to tell any more parts of a prefix from this many.
const MOST_PARTS: f32 = 2048.0;
/// A very wide prefix must also be covered in its 256 largest parts.
const COARSE_BITS: u8 = 8;

/// The classes of packets that a flood has swollen.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Swollen {
    pub classes: u8,
    /// Their share of normal traffic.
    pub usual: f32,
    /// The share of all packets that their growth makes up.
    pub part: f32,
}

impl Swollen {
    /// Any packet may be part of a flood with the normal mix.
    fn includes(&self, pick: Picked) -> bool {
        pick.is_of(if self.classes == 0 { u8::MAX } else { self.classes })
    }

    /// Whether the chosen picks are nearer to the flood's mix than to the normal one. A burst of normal
    /// traffic that meets a flood makes a bystander grow too.
    pub fn dominates(&self, picks: &[Picked], is_chosen: impl Fn(Picked) -> bool) -> bool {
        // With no branch, since neither test can be predicted.
        let (chosen, included) = picks.iter().fold((0, 0), |(chosen, included), &pick| {
            (chosen + u32::from(is_chosen(pick)), included + u32::from(is_chosen(pick) & self.includes(pick)))
        });
        self.classes == 0 || included as f32 > chosen as f32 * (1.0 + self.usual) / 2.0
    }
}

pub(super) struct Survey<'a> {
    pub usual: &'a Shares,
    pub swollen: Swollen,
    /// How far the root of a usual share may be too low.
    pub baseline_doubt: f32,
    pub picks: &'a [Picked],
}

impl Survey<'_> {
    pub fn targets(&self) -> Vec<Target> {
        let mut picks = self.picks.to_vec();
        picks.sort_unstable();
        let mut found = Vec::new();
        for tree in picks.chunk_by(|a, &b| a.is_near(b, 1)) {
            self.search(tree, &mut found);
        }
        found
    }

    fn search(&self, picks: &[Picked], found: &mut Vec<Target>) {
        let Some(prefix) = (picks.len() >= FEWEST_PICKS).then(|| around(picks)).flatten() else { return };
        if !prefix.is_wide() {
            found.extend(self.is_hit(picks).then_some(prefix));
            return;
        }
        let is_low = |pick: &Picked| pick.is_near(picks[0], prefix.prefix_len() + 1);
        let halves: [_; 2] = picks.split_at(picks.partition_point(is_low)).into();
        let is_carpet = prefix.width() >= LEAST_WIDTH
            && halves.iter().all(|half| half.len() * 4 >= picks.len())
            && halves.iter().all(|half| self.is_hit(half))
            && self.is_covered(prefix, picks);
        if is_carpet {
            found.push(prefix);
        } else {
            halves.iter().for_each(|half| self.search(half, found));
        }
    }

    /// How many picks normal traffic would give the prefix around these.
    fn normal(&self, picks: &[Picked]) -> f32 {
        let inside = picks.iter().map(|pick| pick.target());
        let share = around(picks).map_or(0.0, |prefix| self.usual.of_any(prefix, inside));
        (share.sqrt() + self.baseline_doubt).powi(2).min(1.0)
            * (1.0 - self.swollen.part)
            * self.picks.len() as f32
    }

    fn is_hit(&self, picks: &[Picked]) -> bool {
        (picks.len() as f32).sqrt() - (GROWTH * self.normal(picks)).sqrt() > GROWTH_DEVIATIONS * 0.5
            && self.swollen.dominates(picks, |_| true)
    }

    /// Whether fewer pairs share a part of `prefix` than a flood on half of the parts would give.
    fn is_covered(&self, prefix: Target, picks: &[Picked]) -> bool {
        let flood = (1.0 - self.normal(picks) / picks.len() as f32).max(0.0);
        let mut suspects = picks.to_vec();
        suspects.retain(|&pick| self.swollen.includes(pick));
        let pairs = |count: usize| (count * count.saturating_sub(1) / 2) as f32;
        [0, prefix.width().saturating_sub(COARSE_BITS)].into_iter().all(|part_width| {
            let parts = f32::from(prefix.width() - part_width).exp2().min(MOST_PARTS);
            let part_len = prefix.prefix_len() + prefix.width() - part_width;
            let runs = suspects.chunk_by(|a, &b| a.is_near(b, part_len));
            let sharing: f32 = runs.map(|run| pairs(run.len())).sum();
            let on_half = pairs(suspects.len()) * (1.0 + flood * flood) / parts;
            on_half.sqrt() - sharing.sqrt() > SPREAD_DEVIATIONS * 0.5
        })
    }
}

/// The narrowest prefix that holds all of these sorted picks.
fn around(picks: &[Picked]) -> Option<Target> {
    picks.first()?.target().shared_with(picks.last()?.target())
}
