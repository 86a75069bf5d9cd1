//! A sample in half the memory that its entry takes.

use floodwatch_model::shape::{CLASSES, Class};

use crate::intake::Entry;
use crate::routers::RouterIndex;
use crate::time::Ms;

/// A weight gives its lowest bits to the class. Any whole number up to half a million stays exact.
const CLASS_MASK: u32 = 31;

/// All of an address but its last 16 bits.
pub type Network = [u8; 14];

/// Whoever holds it must know its network, and its time to within some weeks.
#[derive(Clone, Copy, Default)]
pub struct Packed {
    /// The low bits of its time and of its destination.
    at: u32,
    host: u16,
    weight_and_class: u32,
    span_ms: u16,
    lead_ms: u16,
    router: RouterIndex,
    length: u16,
    source: u16,
    source_port: u16,
    destination_port: u16,
}

#[inline(always)]
pub fn network_of(address: u128) -> Network {
    let [_, _, network @ ..] = address.to_le_bytes();
    network
}

/// The time with those low bits that is closest to `near`.
#[inline(always)]
pub fn time_near(near: Ms, low_bits: u32) -> Ms {
    near + Ms::from(low_bits.wrapping_sub(near as u32).cast_signed())
}

impl Packed {
    /// All samples of a prefix that is at least this long have one network.
    pub const NETWORK_LENGTH: u8 = 112;

    #[inline(always)]
    pub fn of(entry: &Entry) -> Self {
        let &Entry { span_ms, lead_ms, router, length, source, source_port, destination_port, .. } = entry;
        let (at, host) = (entry.at as u32, entry.destination as u16);
        let weight_and_class = entry.weight.to_bits() & !CLASS_MASK | entry.class as u32;
        Self {
            at,
            host,
            weight_and_class,
            span_ms,
            lead_ms,
            router,
            length,
            source,
            source_port,
            destination_port,
        }
    }

    #[inline(always)]
    pub fn time(&self, near: Ms) -> Ms {
        time_near(near, self.at)
    }

    #[inline(always)]
    pub fn entry(&self, network: Network, near: Ms) -> Entry {
        let &Self { span_ms, lead_ms, router, length, source, source_port, destination_port, .. } = self;
        let mut address = [0; 16];
        address[2..].copy_from_slice(&network);
        Entry {
            destination: u128::from_le_bytes(address) | u128::from(self.host),
            at: self.time(near),
            weight: f32::from_bits(self.weight_and_class & !CLASS_MASK),
            class: Class::ALL[((self.weight_and_class & CLASS_MASK) as usize).min(CLASSES - 1)],
            span_ms,
            lead_ms,
            router,
            length,
            source,
            source_port,
            destination_port,
        }
    }
}
