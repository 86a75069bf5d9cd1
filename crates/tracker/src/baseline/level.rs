//! One rate that is learned: its recent mean, and its peak on each day of the last week.

use serde::{Deserialize, Serialize, Serializer};

/// Today, and the seven days before.
pub(super) const DAYS: usize = 8;
/// The first day whose peak a ramp of today or yesterday cannot have raised.
pub(super) const BEFORE_YESTERDAY: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "&[u8]")]
pub struct Level {
    /// The mean of about five minutes.
    pub recent: f32,
    /// The highest that the mean has been on each day, today first. Each is a float's upper 16 bits.
    pub(super) peaks: [u16; DAYS],
}

impl Level {
    /// A level that has stood for days.
    pub fn standing(rate: f32) -> Self {
        let mut level = Self { recent: rate, ..Self::default() };
        level.peaks[BEFORE_YESTERDAY] = shorten(rate);
        level
    }

    /// A level that has these three figures.
    pub fn with(recent: f32, usual: f32, settled: f32) -> Self {
        let mut level = Self { recent, ..Self::standing(settled) };
        level.peaks[0] = shorten(2.0 * usual);
        level
    }

    /// What a rise is measured against. A flood must be three times this, so a service that pauses can return
    /// with half as much again as it ever had.
    #[inline]
    pub fn usual(self) -> f32 {
        self.recent.max(highest(&self.peaks) / 2.0)
    }

    /// The highest mean from before yesterday. For the first two days it is the mean at the end of the cold start.
    #[inline]
    pub fn settled(self) -> f32 {
        highest(&self.peaks[BEFORE_YESTERDAY..])
    }

    /// Counts the recent mean towards the peaks. While it `is_young`, it is too noisy to leave a peak behind, and
    /// stands in for the history that is missing.
    #[inline]
    pub fn note_peak(&mut self, is_young: bool) {
        match is_young {
            true => self.peaks[BEFORE_YESTERDAY] = shorten(self.recent),
            false => self.peaks[0] = self.peaks[0].max(shorten(self.recent)),
        }
    }

    pub fn pass_days(&mut self, days: usize) {
        let days = days.min(DAYS);
        self.peaks.copy_within(..DAYS - days, days);
        self.peaks[..days].fill(0);
    }

    pub fn times(self, factor: f32) -> Self {
        self.blend(factor, Self::default(), 0.0)
    }

    /// Takes in other traffic, of whose mean it has lacked this `share`. Their peaks may have been counted here before.
    pub fn absorb(&mut self, other: Self, share: f32) {
        self.recent += share * other.recent;
        self.peaks = std::array::from_fn(|day| self.peaks[day].max(other.peaks[day]));
    }

    /// What it has now is no ramp.
    pub fn settle(&mut self) {
        self.peaks[BEFORE_YESTERDAY] = self.peaks[BEFORE_YESTERDAY].max(shorten(self.recent));
    }

    /// `own` times this level, and `others` times the other.
    pub fn blend(self, own: f32, other: Self, others: f32) -> Self {
        let peak =
            |day: usize| shorten(own * lengthen(self.peaks[day]) + others * lengthen(other.peaks[day]));
        Self { recent: own * self.recent + others * other.recent, peaks: std::array::from_fn(peak) }
    }

    /// Whether every figure is a modest number, as it must be in a saved level.
    pub fn is_sane(self) -> bool {
        self.peaks.into_iter().map(lengthen).chain([self.recent]).all(|rate| (0.0..1e15).contains(&rate))
    }
}

/// The mean and then the peaks, without the zeroes at the end. Most levels of a block's areas and lengths are all zero.
impl Serialize for Level {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = [0; size_of::<Self>()];
        bytes[..4].copy_from_slice(&self.recent.to_le_bytes());
        bytes[4..].copy_from_slice(self.peaks.map(u16::to_le_bytes).as_flattened());
        let days = self.peaks.iter().rposition(|&peak| peak != 0).map_or(0, |day| day + 1);
        serializer.serialize_bytes(if *self == Self::default() { &[] } else { &bytes[..4 + 2 * days] })
    }
}

impl TryFrom<&[u8]> for Level {
    type Error = &'static str;

    fn try_from(saved: &[u8]) -> Result<Self, Self::Error> {
        let mut bytes = [0; size_of::<Self>()];
        bytes.get_mut(..saved.len()).ok_or("a level is too long")?.copy_from_slice(saved);
        let peaks = std::array::from_fn(|day| u16::from_le_bytes([bytes[4 + 2 * day], bytes[5 + 2 * day]]));
        Ok(Self { recent: f32::from_le_bytes(std::array::from_fn(|place| bytes[place])), peaks })
    }
}

/// Floats that are not negative sort as their bits do.
#[inline]
fn highest(peaks: &[u16]) -> f32 {
    lengthen(peaks.iter().fold(0, |most: i16, &peak| most.max(peak.cast_signed())).cast_unsigned())
}

#[inline]
pub(super) fn shorten(rate: f32) -> u16 {
    (rate.abs().to_bits() >> 16) as u16
}

#[inline]
pub(super) fn lengthen(bits: u16) -> f32 {
    f32::from_bits(u32::from(bits) << 16)
}

#[test]
fn a_peak_counts_for_half_for_a_week_and_is_settled_after_two_days() {
    let mut level = Level { recent: 1024.0, ..Level::standing(16.0) };
    level.note_peak(false);
    level.recent = 0.0;
    let mut after = |days| {
        level.pass_days(days);
        (level.usual(), level.settled())
    };
    assert_eq!(
        [after(1), after(1), after(5), after(1)],
        [(512.0, 16.0), (512.0, 1024.0), (512.0, 1024.0), (0.0, 0.0)]
    );
}
