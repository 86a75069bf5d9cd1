//! The stretches of history that a disk lacks.

use serde::{Deserialize, Serialize};

use crate::slot::{Link, Slot};

/// With more, the two lowest are joined, and what lies between them is fetched again.
const MAX_GAPS: usize = 256;
/// They are written with every vote, so they are few. The oldest has had the most time to be copied.
const MAX_SPARES: usize = 4;

/// The slots from `first` to `last`. The hash of the last vouches for them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gap {
    pub first: u64,
    pub last: Link,
}

/// A server's gaps, in few bytes. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lack {
    pub slots: u64,
    fingerprint: u64,
}

impl Lack {
    /// Whether its server is known to hold every slot that the other's does. To lack fewer proves nothing.
    pub fn is_within(self, other: Self) -> bool {
        self.slots == 0 || self == other
    }
}

/// In ascending order, and apart from each other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gaps {
    gaps: Vec<Gap>,
    /// Heads that we jumped from. Whatever fills the gap above one must continue it.
    seams: Vec<Link>,
    /// What we had voted for when we jumped. If it was chosen, ours is one of the copies that made it durable.
    spares: Vec<Slot>,
}

impl Gaps {
    pub fn as_slice(&self) -> &[Gap] {
        &self.gaps
    }

    /// What is missing from either.
    pub fn lack_with(&self, other: &Self) -> Lack {
        let mut both = Self { gaps: self.gaps.clone(), ..Self::default() };
        other.gaps.iter().for_each(|gap| both.add(*gap));
        both.gaps.iter().fold(Lack::default(), |Lack { slots, fingerprint }, gap| {
            let hash =
                blake3::hash([fingerprint, gap.first, gap.last.number].map(u64::to_le_bytes).as_flattened());
            let fingerprint = u64::from_le_bytes(std::array::from_fn(|k| hash.as_bytes()[k]));
            Lack { slots: slots + (gap.last.number - gap.first + 1), fingerprint }
        })
    }

    pub fn add(&mut self, mut gap: Gap) {
        gap.first = gap.first.max(1);
        if gap.first > gap.last.number {
            return;
        }
        self.gaps.retain(|other| {
            let is_apart = other.last.number < gap.first - 1 || gap.last.number < other.first - 1;
            if !is_apart {
                gap = Gap { first: gap.first.min(other.first), last: gap.last.max(other.last) };
            }
            is_apart
        });
        self.gaps.insert(self.gaps.partition_point(|other| other.first < gap.first), gap);
        if self.gaps.len() > MAX_GAPS {
            self.gaps[1].first = self.gaps[0].first;
            self.gaps.remove(0);
        }
    }

    /// We go on from `to` without the slots after `from`.
    pub fn jump(&mut self, from: Link, to: Link, voted: Option<Slot>) {
        self.spares.extend(voted);
        self.spares.drain(..self.spares.len().saturating_sub(MAX_SPARES));
        self.add(Gap { first: from.number + 1, last: to });
        if from.number < to.number && self.seams.len() < MAX_GAPS {
            self.seams.push(from);
        }
        self.drop_settled();
    }

    /// Whether the history that we hold has another slot under this number.
    pub fn contradicts(&self, link: Link) -> bool {
        self.seams.iter().any(|seam| seam.number == link.number && *seam != link)
    }

    pub fn fill_up_to(&mut self, number: u64, but_for: &[Gap]) {
        let overlap = |a: &Gap, b: &Gap| Gap { first: a.first.max(b.first), last: a.last.min(b.last) };
        let left: Vec<_> = but_for.iter().flat_map(|a| self.gaps.iter().map(|b| overlap(a, b))).collect();
        self.gaps.retain(|gap| gap.last.number > number);
        self.gaps.iter_mut().for_each(|gap| gap.first = gap.first.max(number + 1));
        left.into_iter().for_each(|gap| self.add(gap));
        self.drop_settled();
    }

    /// The gap that ends at `last` now ends at `rest`, or is closed.
    pub fn shrink(&mut self, last: Link, rest: Link) {
        self.gaps.iter_mut().filter(|gap| gap.last == last).for_each(|gap| gap.last = rest);
        self.gaps.retain(|gap| gap.first <= gap.last.number);
        self.drop_settled();
    }

    /// Takes a slot out of the middle of a gap, unless that would make too many. Whatever fills the rest must continue it.
    pub fn split(&mut self, slot: &Slot) -> bool {
        let is_around = |gap: &Gap| (gap.first..gap.last.number).contains(&slot.number());
        let has_room = self.gaps.len().max(self.seams.len()) < MAX_GAPS;
        let Some(at) =
            self.gaps.iter().position(is_around).filter(|_| has_room && !self.contradicts(slot.prev()))
        else {
            return false;
        };
        let first = std::mem::replace(&mut self.gaps[at].first, slot.number() + 1);
        self.add(Gap { first, last: slot.prev() });
        self.seams.push(slot.link());
        self.drop_settled();
        true
    }

    /// The slot at the end of a gap, if we kept it.
    pub fn spare(&self, last: Link) -> Option<Slot> {
        self.spares.iter().find(|spare| spare.link() == last).cloned()
    }

    fn drop_settled(&mut self) {
        let is_missing = |number| self.gaps.iter().any(|gap| (gap.first..=gap.last.number).contains(&number));
        self.seams.retain(|seam| is_missing(seam.number + 1));
        self.spares.retain(|spare| is_missing(spare.number()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gap(first: u64, last: u64) -> Gap {
        Gap { first, last: Link { number: last, ..Link::default() } }
    }

    #[test]
    fn gaps_that_touch_are_joined() {
        let mut gaps = Gaps::default();
        [gap(20, 29), gap(1, 4), gap(10, 12), gap(5, 6), gap(12, 21), gap(9, 8)]
            .into_iter()
            .for_each(|g| gaps.add(g));
        assert_eq!(gaps.as_slice(), [gap(1, 6), gap(10, 29)]);
        gaps.fill_up_to(15, &[gap(6, 10)]);
        assert_eq!(gaps.as_slice(), [gap(6, 6), gap(10, 10), gap(16, 29)]);
        gaps.fill_up_to(15, &[]);
        assert_eq!(gaps.as_slice(), [gap(16, 29)]);
    }

    #[test]
    fn no_damage_is_forgotten_however_scattered() {
        let (mut gaps, damaged) = (Gaps::default(), (1..2000).map(|nth| nth * 7));
        damaged.clone().for_each(|number| gaps.add(gap(number, number)));
        assert_eq!(gaps.as_slice().len(), MAX_GAPS);
        for number in damaged {
            assert!(gaps.as_slice().iter().any(|gap| (gap.first..=gap.last.number).contains(&number)));
        }
    }

    #[test]
    fn a_slot_that_was_voted_for_outlives_a_jump_until_its_gap_is_filled() {
        let voted = Slot::after(Link::default(), None, &[]);
        let (mut gaps, checkpoint) = (Gaps::default(), gap(9, 9).last);
        gaps.jump(Link::default(), checkpoint, Some(voted.clone()));
        gaps.shrink(checkpoint, voted.link());
        assert_eq!(gaps.spare(voted.link()), Some(voted.clone()));
        gaps.shrink(voted.link(), voted.prev());
        assert_eq!(gaps, Gaps::default());
    }
}
