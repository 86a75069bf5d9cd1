//! Detection: a [`Reporter`] turns one vantage's counters into reports, and a [`Judge`] turns one
//! cell's reports into findings. Neither does I/O or reads a clock. `docs/detection.md` has the method.

mod bounds;
mod judge;
mod median;
mod reporter;

pub use bounds::Bounds;
pub use judge::{Judge, MAX_CLOCK_SKEW};
pub use median::{geometric_median, length};
pub use reporter::{Baseline, Outgoing, Reporter, WARM_UP, WITNESS_SCORE, fast_view, phase_of};
