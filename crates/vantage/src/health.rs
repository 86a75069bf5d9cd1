//! What the log says about a running vantage: changes only, and at a bounded rate.

use std::time::Duration;

use floodwatch_model::time::Mono;
use tracing::{info, warn};

use crate::timeline::Slot;

const DROPS_EVERY: Duration = Duration::from_secs(10);
/// A source that is later than this uses up the whole deadline of an alarm.
const LATE: Duration = Duration::from_millis(150);
/// So many checks in a row tell a slow source from a hiccup.
const LATE_CHECKS: u32 = 5;

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    Blind,
    Unproven,
    Learning,
    Vanished,
    Reporting,
}

#[derive(Default)]
pub struct Health {
    state: Option<State>,
    /// How late the latest of the known slots was, since the last check.
    worst_delay: Option<Duration>,
    late_checks: u32,
    quiet_until: Mono,
}

impl Health {
    pub fn on_slot(&mut self, now: Mono, slot: &Slot) {
        self.worst_delay = self.worst_delay.max(slot.counters.map(|_| now.since(slot.end)));
    }

    /// Call it at intervals that are longer than a living source's gaps.
    pub fn check(&mut self, unless_blind: State) {
        let delay = self.worst_delay.take();
        let state = if delay.is_some() { unless_blind } else { State::Blind };
        if self.state.replace(state) != Some(state) {
            match state {
                State::Blind => warn!("abstaining: the traffic source is silent or down"),
                State::Unproven => warn!("abstaining: no traffic has been seen yet"),
                State::Learning => info!("abstaining: learning the baseline"),
                State::Vanished => warn!("abstaining: under a hundredth of the usual traffic is left"),
                State::Reporting => info!("reporting"),
            }
        }
        self.late_checks = if delay > Some(LATE) { self.late_checks.saturating_add(1) } else { 0 };
        if let (LATE_CHECKS, Some(delay)) = (self.late_checks, delay) {
            warn!(
                "samples arrive up to {} ms late, and so will alarms: sample more densely",
                delay.as_millis()
            );
        }
    }

    /// Asks for problems only when it is ready to log some, so that they add up meanwhile.
    pub fn log_problems<const N: usize>(&mut self, now: Mono, take: impl FnOnce() -> [Option<String>; N]) {
        if now >= self.quiet_until {
            for problem in take().into_iter().flatten() {
                warn!("{problem}");
                self.quiet_until = now + DROPS_EVERY;
            }
        }
    }
}
