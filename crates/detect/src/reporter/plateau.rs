//! Tells a lasting step, such as a rerouted link, from a fresh anomaly.
//!
//! At first the baseline stays where it was, as the anchor. A vantage whose volume alone has risen
//! only says that it has settled, and the judge excuses so many such vantages and no more. So a flood
//! cannot take a cell a part at a time, three judges cannot each spend the budget, and a link that is
//! routed back needs no unlearning. Much later, any step may become the baseline by a judge's leave.

use floodwatch_model::report::Axes;

/// Seconds of high volume with the normal mix before a vantage says that it has settled.
const SETTLE_S: u32 = 60;
/// Seconds of any anomaly before it takes a judge's leave to relearn.
const LASTING_S: u32 = 1800;
/// Sampling makes the odd second look calm, so it takes several to end the step.
const CALM_S: u32 = 10;
/// More than this multiple of the plateau is a new anomaly.
const NEW_STEP: f32 = 1.8;

#[derive(Clone, Debug, Default)]
pub(super) struct Plateau {
    anomalous_s: u32,
    steady_s: u32,
    calm_s: u32,
    /// In a second.
    packets: f32,
}

impl Plateau {
    /// `anomalous` is the slow view's word at the end of a second with so many `packets`.
    pub fn on_second(&mut self, anomalous: Axes, packets: f32) {
        if anomalous.is_empty() {
            self.calm_s += 1;
            if self.calm_s == CALM_S {
                *self = Self::default();
            }
            return;
        }
        let is_steady = is_volume(anomalous) && packets <= NEW_STEP * self.packets;
        self.calm_s = 0;
        self.anomalous_s = self.anomalous_s.saturating_add(1);
        self.steady_s = if is_steady { self.steady_s.saturating_add(1) } else { 1 };
        self.packets += (packets - self.packets) / self.steady_s.min(LASTING_S) as f32;
    }

    pub fn explains(&self, anomalous: Axes) -> bool {
        self.steady_s >= SETTLE_S && is_volume(anomalous)
    }

    pub fn has_lasted(&self) -> bool {
        self.anomalous_s >= LASTING_S
    }
}

fn is_volume(axes: Axes) -> bool {
    axes.without(Axes::VOLUME).is_empty()
}
