//! Decides from reports and claims whether a flood is real.

pub mod links;
pub mod victims;
