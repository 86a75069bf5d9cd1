//! Some links spike by habit: a video chunk every two seconds is several times their usual volume, for
//! longer than a tick. Such a vantage would spend its cell's margin, so it leaves volume to the slow view.
//!
//! A spike counts only once a later note has said that the cell stayed quiet, so pulses that raise an
//! alarm teach nothing.

use floodwatch_model::report::Axes;

/// A longer anomaly is no spike.
const SPIKE_SLOTS: u32 = 30;
/// Each spike is remembered for this many slots after the one before it is forgotten.
const MEMORY_SLOTS: u32 = 6000;
/// A note that comes sooner after a spike may have left before the alarm.
const VERDICT_SLOTS: u32 = 30;
const HABIT_SPIKES: u32 = 2;
const MOST_SPIKES: u32 = 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Habit {
    anomalous_slots: u32,
    calm_slots: u32,
    /// Spikes that no note has spoken for yet.
    pending: u32,
    /// The slots that it takes to forget every spike.
    memory: u32,
}

impl Habit {
    /// Takes the fast view's axes for one slot, and gives those that count.
    pub fn filter(&mut self, confirmed: Axes) -> Axes {
        if confirmed.is_empty() {
            self.calm_slots = self.calm_slots.saturating_add(1);
            let was_spike = (1..=SPIKE_SLOTS).contains(&std::mem::take(&mut self.anomalous_slots));
            self.pending = (self.pending + u32::from(was_spike)).min(MOST_SPIKES);
        } else {
            (self.anomalous_slots, self.calm_slots) = (self.anomalous_slots.saturating_add(1), 0);
        }
        self.memory = self.memory.saturating_sub(1);
        if self.memory > (HABIT_SPIKES - 1) * MEMORY_SLOTS {
            confirmed.without(Axes::VOLUME)
        } else {
            confirmed
        }
    }

    pub fn on_note(&mut self, cell_is_quiet: bool) {
        if !cell_is_quiet {
            *self = Self::default();
        } else if self.calm_slots >= VERDICT_SLOTS {
            let spikes = std::mem::take(&mut self.pending);
            self.memory = (self.memory + spikes * MEMORY_SLOTS).min(MOST_SPIKES * MEMORY_SLOTS);
        }
    }
}
