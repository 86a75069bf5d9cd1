//! Carries samples to a judge's tracker, for the groups that no collector hears whole.
//!
//! The sender's own tracker learns the baselines, and says which keys have risen. For each such key and each router,
//! the [`Forwarder`] sends an *excerpt*: the baseline, and the whole window's samples, thinned to the budget. Their
//! weights still add up to the packets of each class. While the judges answer, only its new samples follow.
//! Otherwise it is repeated whole, so any one that arrives makes up for all that were lost.
//!
//! The judge's [`Assembler`] gives each sample to its tracker once, and the one rule decides. It moves a router's
//! watermark only as far as it has all of that router's excerpts, so a loss is never taken for calm. Its answers tell
//! the sender which samples are a flood's, and must not be learned.
//!
//! A lone vantage may lie. All that it can say is what its router could have said by lying: samples, a baseline and a
//! watermark, all of them its own. Each is bounded, and the tracker trims them as it does any router's.

mod assembler;
mod carriers;
mod excerpt;
mod forwarder;
mod holdings;
mod line;
mod loss;
mod order;
mod page;
mod pager;
mod progress;
mod received;
mod rise;
mod round;
mod services;
mod tape;
#[cfg(test)]
mod tests;
mod thinning;
#[cfg(test)]
mod traffic_tests;
mod twins;
mod withheld;

pub use self::assembler::Assembler;
pub use self::forwarder::Forwarder;
pub use self::page::{SamplesPage, WeighedPage};
pub use self::pager::Outgoing;
pub use self::tape::Unsaved;
