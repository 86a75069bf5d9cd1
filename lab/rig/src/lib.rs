//! Runs the real parts from datagram to verdict, in virtual time. All of a run follows from its seed.
//!
//! A [`Scene`] says which routers there are, what crosses them, and what fails. A [`Cluster`] gives their
//! datagrams to collectors and servers, and a reader of every server writes down the [`History`]. [`score`] holds
//! that against the truth, which the cluster never sees. Times are seconds from the end of the warm-up.
//!
//! ```
//! use floodwatch_rig::prelude::*;
//!
//! let outcome = Scene::new(45.0)
//!     .with(flood(Vector::Syn, "10.1.2.3", 2e6).through(1..4).during(WARM..35.0))
//!     .fault(WARM..33.0, Fault::Kill(Collectors(0..1)))
//!     .run();
//! outcome.assert_right().assert_one("10.1.2.3", WARM..30.2, 37.0..38.0);
//! ```
//!
//! The rig stands in for the daemons' sockets, threads and disks. So it shows no overload: work takes no virtual
//! time, and a write is durable at once.

mod cluster;
mod comparison;
mod deployment;
mod fault;
pub mod gate;
mod history;
mod outcome;
mod program;
pub mod pulses;
mod scene;
pub mod score;
pub mod spans;

pub use cluster::{Cluster, Work};
pub use deployment::{Deployment, Layout, Lockstep, Placement};
pub use fault::{Change, Fault, Machines, Plot};
pub use history::{Attack, History};
pub use outcome::Outcome;
pub use scene::{Scene, WARM};

/// What a test of behaviour needs.
pub mod prelude {
    pub use floodwatch_model::attack::{Basis, Vector};
    pub use floodwatch_model::export::ExportSettings;
    pub use floodwatch_model::groups::{Limits, Listing};
    pub use floodwatch_routers::packet;
    pub use floodwatch_routers::shape::{Blend, EPHEMERAL, Port, Shape, bare, tcp, udp};
    pub use floodwatch_routers::traffic::{Traffic, flood, forgery, net, service};
    pub use floodwatch_synth::scenario::{Format, Role};

    pub use crate::Machines::{Collectors, Servers};
    pub use crate::deployment::{guard, listing};
    pub use crate::{Attack, Change, Fault, Layout, Outcome, Scene, WARM};
}
