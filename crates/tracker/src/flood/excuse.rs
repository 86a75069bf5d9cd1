//! How much of an open flood its victim's other traffic accounts for.
//!
//! A crowd that comes during a flood brings packets of its kind, which must not hold it open. But an attacker can send
//! what looks like a crowd, and that explains nothing which was there before it. So a flood ends by falling under its
//! excuse, and never because the excuse has grown over it.

use floodwatch_model::shape::Shape;

use super::LASTING_SHARE;

/// Only this share of an excuse counts against a flood that is open, so that it does not end where it could begin.
const COUNTED_SHARE: f32 = 0.5;
/// If its kind of packet has grown so many times along with the excuse, the flood's own end would not show.
const DROWNING_GROWTH: f32 = 2.0;
/// So much of what plain DNS answers explain always counts. That is one large answer for 16 plain ones, which is just
/// a resolver, and which takes an attacker most of the way to the ceiling.
const RESOLVERS_SHARE: f32 = 0.5;

/// A flood's rate in its last few seconds, without the loudest routers.
#[derive(Clone, Copy)]
pub struct RecentRate {
    pub pps: f32,
    /// Beyond the noise of sampling.
    pub sure_pps: f32,
}

#[derive(Clone, Copy, Default)]
pub struct Excuse {
    pub pps: f32,
    /// The most that it has been. What is explained is noisy, and may dip just as the flood falls.
    highest_pps: f32,
    /// The flood's rate when that was last more than the other traffic would explain.
    unexplained_pps: Option<f32>,
}

impl Excuse {
    pub fn lasting_pps(pps: f32) -> f32 {
        COUNTED_SHARE * pps
    }

    /// The other traffic would explain so much now.
    pub fn follow(&mut self, explained_pps: f32, rate: RecentRate, shape: Shape) {
        self.unexplained_pps.take_if(|_| explained_pps < rate.pps);
        let is_drowned = rate.sure_pps > DROWNING_GROWTH * *self.unexplained_pps.get_or_insert(rate.pps);
        let most_pps = self.highest_pps.max(LASTING_SHARE * rate.sure_pps / COUNTED_SHARE);
        let most_pps = most_pps.max(f32::from(shape.is_amplified()) * RESOLVERS_SHARE * explained_pps);
        self.pps = if is_drowned { explained_pps } else { explained_pps.min(most_pps) };
        self.highest_pps = self.highest_pps.max(self.pps);
    }
}
