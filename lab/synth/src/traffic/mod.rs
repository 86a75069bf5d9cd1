//! Turns a scenario's traffic into one vantage's counts, and a thin stream of its packets.
//!
//! Every count is drawn as a sample of packets would give it, so the noise of 1-in-N sampling is the
//! real one. Only some packets are described, so that one machine can play 100,000 vantages.

mod attack;
mod link;
mod packets;
mod weather;

use std::time::Duration;

pub(crate) use self::attack::Attack;
pub(crate) use self::link::{Link, Load};
pub(crate) use self::packets::customers;
pub use self::weather::Spike;
pub(crate) use self::weather::Weather;

/// The span that one set of counts covers.
pub const SLOT: Duration = Duration::from_millis(SLOT_MS);
pub(crate) const SLOT_MS: u64 = 10;

/// Factors on the normal values of everything that wanders.
#[derive(Clone, Copy, Debug, Default)]
struct Wander {
    rate: f32,
    udp: f32,
    syn: f32,
    reflected: f32,
}

impl Wander {
    fn from_fn(mut factor: impl FnMut() -> f32) -> Self {
        let [rate, udp, syn, reflected] = std::array::from_fn(|_| factor().max(0.0));
        Self { rate, udp, syn, reflected }
    }

    fn zip(self, other: Self, join: impl Fn(f32, f32) -> f32) -> Self {
        Self {
            rate: join(self.rate, other.rate),
            udp: join(self.udp, other.udp),
            syn: join(self.syn, other.syn),
            reflected: join(self.reflected, other.reflected),
        }
    }
}
