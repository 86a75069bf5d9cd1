//! Detection: a [`Reporter`] turns one vantage's counters into reports, and a [`Judge`] turns one
//! cell's reports into findings. Neither does I/O or reads a clock. `docs/detection.md` has the method.

mod baseline;
mod bounds;
mod judge;
mod reporter;

pub use baseline::{Baseline, WARM_UP};
pub use bounds::Bounds;
pub use judge::{Judge, MAX_CLOCK_SKEW};
pub use reporter::{Outgoing, Reporter, phase_of};
