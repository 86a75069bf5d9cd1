//! Counts a roster's fresh reports. Every count is against the roster, never against those heard.

use floodwatch_model::link::{AXES, Axis};

use super::Bounds;
use super::seat::Word;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Count {
    /// The roster, less those that cannot show a flood.
    pub serving: usize,
    pub calm: usize,
    /// Witnesses on any axis.
    pub anomalous: usize,
    /// Voters whose scores lie far from normal.
    pub outlying: usize,
    pub witnesses: [usize; AXES],
}

impl Count {
    #[inline]
    pub fn add(&mut self, word: &Word) {
        self.outlying += usize::from(word.is_outlying());
        if word.anomalous == 0 {
            self.calm += 1;
            return;
        }
        self.anomalous += 1;
        for (axis, witnesses) in self.witnesses.iter_mut().enumerate() {
            *witnesses += usize::from(word.anomalous >> axis & 1);
        }
    }

    pub fn heard(&self) -> usize {
        self.calm + self.anomalous
    }

    /// The class of packets with the most witnesses, and how many it has. One that has enough goes first.
    pub fn loudest_class(&self, bounds: &Bounds) -> (Axis, usize) {
        let classes = Axis::ALL.into_iter().skip(1).map(|axis| (axis, self.witnesses[axis as usize]));
        let rank = |&(class, witnesses): &_| (witnesses >= bounds.witnesses_needed_on(class), witnesses);
        classes.rev().max_by_key(rank).expect("there are classes")
    }

    pub fn most_witnesses(&self) -> usize {
        self.witnesses.into_iter().max().unwrap_or_default()
    }
}
