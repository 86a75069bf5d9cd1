//! The levels of a grid's areas, or of a key's lengths, side by side.
//!
//! Each round of learning changes all of them alike. So each figure has an array, and a round reads four cache lines in
//! place of ten.

use serde::{Deserialize, Serialize};

use super::level::{BEFORE_YESTERDAY, DAYS, Level, lengthen, shorten};

pub const LEVELS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "[Level; LEVELS]", into = "[Level; LEVELS]")]
pub struct Levels {
    recent: [f32; LEVELS],
    /// The peaks of today, and the highest of the days before.
    today: [u16; LEVELS],
    earlier: [u16; LEVELS],
    /// Each level's peaks on those days. None while only the day before yesterday has any, as on a key's first day.
    days: Option<Box<[[u16; DAYS - 1]; LEVELS]>>,
}

impl Levels {
    pub fn all(&self) -> [Level; LEVELS] {
        std::array::from_fn(|place| {
            let mut peaks = [0; DAYS];
            match &self.days {
                Some(days) => peaks[1..].copy_from_slice(&days[place]),
                None => peaks[BEFORE_YESTERDAY] = self.earlier[place],
            }
            peaks[0] = self.today[place];
            Level { recent: self.recent[place], peaks }
        })
    }

    /// For any change that is rare.
    pub fn change(&mut self, change: impl FnOnce(&mut [Level; LEVELS])) {
        let mut all = self.all();
        change(&mut all);
        *self = all.into();
    }

    /// As [`Level::usual`].
    #[inline]
    pub fn usual_of(&self, place: usize) -> f32 {
        self.recent[place].max(lengthen(self.today[place].max(self.earlier[place])) / 2.0)
    }

    #[inline]
    pub fn usual(&self) -> [f32; LEVELS] {
        std::array::from_fn(|place| self.usual_of(place))
    }

    #[inline]
    pub fn recent_mut(&mut self) -> &mut [f32; LEVELS] {
        &mut self.recent
    }

    /// Each recent mean keeps that share of itself.
    #[inline]
    pub fn fade(&mut self, share: f32) {
        self.recent.iter_mut().for_each(|recent| *recent *= share);
    }

    /// As [`Level::note_peak`].
    pub fn note_peaks(&mut self, is_young: bool) {
        let peaks = self.recent.map(shorten);
        match (is_young, &self.days) {
            (false, _) => {
                self.today.iter_mut().zip(peaks).for_each(|(today, peak)| *today = peak.max(*today))
            }
            (true, None) => self.earlier = peaks,
            (true, Some(_)) => self.change(|all| all.iter_mut().for_each(|level| level.note_peak(true))),
        }
    }
}

impl From<[Level; LEVELS]> for Levels {
    fn from(all: [Level; LEVELS]) -> Self {
        let days = all.map(|Level { peaks: [_, days @ ..], .. }| days);
        let has_others =
            |days: &[u16; _]| (1..).zip(days).any(|(day, &it)| it > 0 && day != BEFORE_YESTERDAY);
        Self {
            recent: all.map(|level| level.recent),
            today: all.map(|level| level.peaks[0]),
            earlier: days.map(|days| days.into_iter().fold(0, u16::max)),
            days: days.iter().any(has_others).then(|| Box::new(days)),
        }
    }
}

impl From<Levels> for [Level; LEVELS] {
    fn from(levels: Levels) -> Self {
        levels.all()
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn they_change_just_as_single_levels_do(
        rounds in proptest::collection::vec((0..LEVELS, 0.0..1e6f32, 0..8usize), 0..40),
    ) {
        let (mut levels, mut single) = (Levels::default(), [Level::default(); LEVELS]);
        for (place, added, event) in rounds {
            let (is_young, days) = (event < 2, event.saturating_sub(5));
            levels.fade(0.5);
            levels.recent_mut()[place] += added;
            levels.note_peaks(is_young);
            levels.change(|all| all.iter_mut().for_each(|level| level.pass_days(days)));
            for (own, level) in single.iter_mut().enumerate() {
                level.recent = 0.5 * level.recent + if own == place { added } else { 0.0 };
                level.note_peak(is_young);
                level.pass_days(days);
            }
            assert_eq!((levels.all(), levels.usual()), (single, single.map(Level::usual)));
        }
    }
}
