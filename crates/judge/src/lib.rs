//! Decides from reports and claims whether a flood is real.
