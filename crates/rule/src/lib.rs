//! The statistics that tell a flood from a service and from a lie. Nothing here keeps any state.
//!
//! [`trim`] has the sums that f liars cannot raise, [`poisson`] says whether a count is beyond chance, and
//! [`tiers`] says what each shape of traffic must show before it is an attack. [`sieve`] picks out a shape's samples
//! and what explains them, by a [`survey`] of their ports, and [`sources`] says how many senders it takes.

pub mod by_router;
pub mod poisson;
pub mod sieve;
pub mod sources;
pub mod spread;
pub mod survey;
pub mod tiers;
pub mod trim;
