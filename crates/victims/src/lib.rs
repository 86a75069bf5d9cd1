//! Picks out the destinations that may be flooded.
