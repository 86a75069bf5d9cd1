//! Some links spike by habit: a video chunk every two seconds is several times their usual volume, for
//! longer than a tick. Such a vantage would spend its cell's margin, so it leaves volume to the slow view.
//!
//! Only spikes that the cell did not share count. Pulses that raise an alarm teach nothing.

use floodwatch_model::report::Axes;

/// A longer anomaly is no spike.
const SPIKE_SLOTS: u32 = 30;
/// Each spike is remembered for this many slots after the one before it is forgotten.
const MEMORY_SLOTS: u32 = 6000;
const HABIT_SPIKES: u32 = 2;
const MOST_SPIKES: u32 = 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Habit {
    anomalous_slots: u32,
    /// The slots that it takes to forget every spike.
    memory: u32,
}

impl Habit {
    /// Takes the fast view's axes for one slot, and gives those that count.
    pub fn filter(&mut self, confirmed: Axes, cell_is_quiet: bool) -> Axes {
        if !confirmed.is_empty() {
            self.anomalous_slots = self.anomalous_slots.saturating_add(1);
        } else if (1..=SPIKE_SLOTS).contains(&std::mem::take(&mut self.anomalous_slots)) {
            self.memory = (self.memory + MEMORY_SLOTS).min(MOST_SPIKES * MEMORY_SLOTS);
        }
        self.memory = self.memory.saturating_sub(1);
        let is_habit = cell_is_quiet && self.memory > (HABIT_SPIKES - 1) * MEMORY_SLOTS;
        if is_habit { confirmed.without(Axes::VOLUME) } else { confirmed }
    }
}
