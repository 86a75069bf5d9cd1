//! Withdrawn routes and old orders on their way into the log.
//!
//! Every member hears of each, so one may propose only what it has found missing from the log since the last such
//! entry. Each action is then recorded once.

use floodwatch_record::{Entry, PastAction, PastActions};

use super::Node;

#[derive(Clone, Default)]
pub(super) struct WantedPast {
    actions: Option<PastActions>,
    /// No later slot has past actions.
    last_slot: u64,
}

impl WantedPast {
    pub(super) fn on_recorded(&mut self, slot: u64) {
        *self = Self { actions: None, last_slot: slot };
    }

    pub(super) fn entry(&self) -> Option<Entry> {
        self.actions.clone().map(Entry::Past)
    }
}

impl Node {
    /// The slot up to which the log must be searched for past actions.
    pub fn past_recorded_up_to(&self) -> u64 {
        self.wanted_past.last_slot
    }

    /// The orders that have left the state, and that the log lacks in their final form.
    pub fn retired_orders(&self) -> Vec<PastAction> {
        self.orders().retired().map(|past| PastAction::Order(past.clone().into())).collect()
    }

    /// Proposes them from the next tick on, unless others have been recorded since [`Self::past_recorded_up_to`] gave
    /// `searched_up_to`.
    pub fn record_past(&mut self, actions: PastActions, searched_up_to: u64) {
        if self.wanted_past.last_slot == searched_up_to {
            self.wanted_past.actions = Some(actions);
        }
    }
}
