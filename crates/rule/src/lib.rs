//! The statistics that tell a flood from a service and from a lie. Nothing here keeps any state.
//!
//! [`trim`] has the sums that f liars cannot raise, [`poisson`] says whether a count is beyond chance, and
//! [`tiers`] says what each shape of traffic must show before it is an attack.

pub mod poisson;
pub mod tiers;
pub mod trim;
