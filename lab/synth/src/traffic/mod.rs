//! Turns a scenario's traffic into the counters of one vantage's slots.
//!
//! Every count is drawn as a sample of packets would give it, so the noise of 1-in-N sampling is the
//! real one and the counts of a slot agree with each other.

mod attack;
mod link;
mod tally;
mod weather;

pub(crate) use self::attack::Attack;
pub(crate) use self::link::{Link, Scratch, customers};
pub use self::weather::Spike;
pub(crate) use self::weather::Weather;

/// Factors on the normal values of everything that wanders.
#[derive(Clone, Copy, Debug, Default)]
struct Wander {
    rate: f32,
    udp: f32,
    syn: f32,
    reflected: f32,
    size: f32,
    sources: f32,
    busiest: f32,
}

impl Wander {
    fn from_fn(mut factor: impl FnMut() -> f32) -> Self {
        let [rate, udp, syn, reflected, size, sources, busiest] = std::array::from_fn(|_| factor().max(0.0));
        Self { rate, udp, syn, reflected, size, sources, busiest }
    }

    fn zip(self, other: Self, join: impl Fn(f32, f32) -> f32) -> Self {
        Self {
            rate: join(self.rate, other.rate),
            udp: join(self.udp, other.udp),
            syn: join(self.syn, other.syn),
            reflected: join(self.reflected, other.reflected),
            size: join(self.size, other.size),
            sources: join(self.sources, other.sources),
            busiest: join(self.busiest, other.busiest),
        }
    }
}
