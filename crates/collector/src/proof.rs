//! Whether a feed has ever shown a link's traffic.
//!
//! A mirror port with no session, or samples from the wrong ports, look just like an idle link. Such a port still
//! gets what a switch sends to every port, and a stray packet now and then.

use std::net::{Ipv4Addr, Ipv6Addr};

use floodwatch_model::sample::Sample;
use floodwatch_model::time::Mono;

/// It takes so many packets more than one a second.
const PACKETS: f32 = 16.0;

#[derive(Default)]
pub(crate) struct Proof {
    packets: f32,
    at: Mono,
}

impl Proof {
    #[inline]
    pub(crate) fn is_given(&self) -> bool {
        self.packets >= PACKETS
    }

    #[inline]
    pub(crate) fn add(&mut self, at: Mono, packets: f32) {
        if !self.is_given() {
            self.packets = (self.packets - at.since(self.at).as_secs_f32()).max(0.0) + packets;
            self.at = self.at.max(at);
        }
    }
}

/// The packets to addresses that a router would forward to, counted until they are proof.
#[inline]
pub(crate) fn routed(samples: &[Sample]) -> f32 {
    let is_routed = |address: u128| match (Ipv6Addr::from_bits(address), Ipv4Addr::from_bits(address as u32))
    {
        (_, it) if address >> 32 == 0xffff => !(it.is_multicast() || it.is_broadcast() || it.is_link_local()),
        (it, _) => !(address == 0 || it.is_multicast() || it.is_unicast_link_local()),
    };
    let mut packets = 0.0;
    for sample in samples.iter().filter(|it| is_routed(it.destination)) {
        packets += sample.weight as f32;
        if packets >= PACKETS {
            break;
        }
    }
    packets
}
