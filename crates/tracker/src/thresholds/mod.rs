//! Every number that decides what is named, when it ends and how large it is.
//!
//! A name ends in its unit: milliseconds, seconds, samples, samples a second, a share of one, a factor, deviations of
//! sampling, or nats. Evidence of n nats comes by chance at most once in e^n tries. What bounds only work or memory
//! stands beside its mechanism, and the windows are in [`crate::time`].

mod baselines;
mod carpets;
mod ending;
mod gauges;
mod onset;
mod services;
mod sizes;

pub use self::baselines::*;
pub use self::carpets::*;
pub use self::ending::*;
pub use self::gauges::*;
pub use self::onset::*;
pub use self::services::*;
pub use self::sizes::*;
