//! Tells a lasting step in volume, such as a rerouted link, from a fresh anomaly.
//!
//! The baseline stays where it was, as the anchor. The vantage only says that it has settled, and the
//! judge excuses so many such vantages and no more. So a flood cannot take a cell a part at a time,
//! three judges cannot each spend the budget, and a link that is routed back needs no unlearning.

use floodwatch_model::report::Axes;

/// Seconds of high volume with the normal mix before a vantage says that it has settled.
const SETTLE_S: u32 = 60;
/// Seconds after which it takes a clear cell's leave to make the new level its baseline.
const ADOPT_S: u32 = 3600;
/// Sampling makes the odd second look calm, so it takes several to undo the settling.
const CALM_SECONDS_TO_FORGET: u32 = 10;
/// More than this multiple of the plateau is a new anomaly.
const NEW_STEP: f32 = 1.8;

#[derive(Clone, Debug, Default)]
pub(super) struct Plateau {
    seconds: u32,
    calm_seconds: u32,
    /// In a second.
    packets: f32,
}

impl Plateau {
    /// `anomalous` is the slow view's word at the end of a second with so many `packets`.
    pub fn on_second(&mut self, anomalous: Axes, packets: f32) {
        self.calm_seconds = if anomalous.is_empty() { self.calm_seconds.saturating_add(1) } else { 0 };
        if self.calm_seconds >= CALM_SECONDS_TO_FORGET || !is_volume(anomalous) {
            self.seconds = 0;
        } else if !anomalous.is_empty() {
            self.seconds = if packets > NEW_STEP * self.packets { 1 } else { self.seconds.saturating_add(1) };
            self.packets += (packets - self.packets) / self.seconds.min(ADOPT_S / 6) as f32;
        }
    }

    pub fn explains(&self, anomalous: Axes) -> bool {
        self.seconds >= SETTLE_S && is_volume(anomalous)
    }

    pub fn may_be_adopted(&self) -> bool {
        self.seconds >= ADOPT_S
    }
}

fn is_volume(axes: Axes) -> bool {
    axes.without(Axes::VOLUME).is_empty()
}
