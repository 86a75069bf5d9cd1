//! Brings each output to hold what the planner desires. Nothing here feeds back into that.
//!
//! An output's `register` compares what is desired with what the output may have. A `link` sends the difference to a
//! BGP speaker in batches. For any other output, the `outlet` sends it as events, among the verdicts of its `reports`.

mod alerts;
mod entry;
mod link;
mod outlet;
mod register;
mod reports;
mod timers;
mod trail;

use floodwatch_model::mitigation::Action;

pub use self::link::Link;
pub use self::outlet::{Delivery, Failure, Outlet};
pub use self::timers::Told;
pub use self::trail::{Start, Trail};
use crate::planner::{Ground, Wanted};

/// How much the controller has learned since its start. Its state folder may be old or empty, so that alone is no
/// reason to announce or to withdraw anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// It changes no route.
    #[default]
    Starting,
    /// The cluster does not answer. It withdraws only what its rules forbid, and orders that run out.
    Blind,
    /// The cluster still does not answer. It also sends its saved diversions and rules, but no blackhole.
    FallenBack,
    /// It knows the orders and the open attacks, and acts on those while it reads what it has missed.
    Reading,
    Current,
}

impl Stage {
    fn permits(self, wanted: &Wanted) -> bool {
        match self {
            Self::Starting | Self::Blind => false,
            Self::FallenBack => wanted.route.measure.action != Action::Blackhole,
            Self::Reading => wanted.ground != Ground::Grant,
            Self::Current => true,
        }
    }
}
