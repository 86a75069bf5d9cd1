//! Senders and a receiver, joined in memory.

mod fuzz;
mod liars;
mod loss;
mod path;
mod thinning;
mod twins;
