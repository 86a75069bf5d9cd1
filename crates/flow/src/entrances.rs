//! Counts a packet once, even if the router samples it on its way in and again on its way out.
//!
//! A sample taken on the way out is left out while its incoming port, or a member of that LAG, takes samples
//! itself. So a router that samples only what leaves is still counted in full.

use foldhash::HashMap;

use crate::timing::Micros;

pub const MAX_PORTS: usize = 4096;

/// Whether a sample's input is one that never samples: unknown, the device itself as sFlow writes it, or no ifIndex at all.
#[inline(always)]
pub fn is_no_port(input: u32) -> bool {
    matches!(input, 0 | 0xffff | 0x3fff_ffff | 0x8000_0000..)
}

/// When each port's incoming packets were last sampled, and by whom. It is kept only for a router that
/// samples on the way out too.
#[derive(Default)]
pub struct Entrances(Option<Box<HashMap<u32, (Micros, u32)>>>);

impl Entrances {
    /// A port that has taken no sample for `memory` has stopped.
    #[inline(always)]
    pub fn counts(&mut self, now: Micros, sampler: u32, input: u32, is_egress: bool, memory: Micros) -> bool {
        (self.0.is_none() && !is_egress) || input == 0 || self.follow(now, sampler, input, is_egress, memory)
    }

    #[inline(never)]
    fn follow(&mut self, now: Micros, sampler: u32, input: u32, is_egress: bool, memory: Micros) -> bool {
        let ports = self.0.get_or_insert_default();
        if is_egress {
            return ports.get(&input).is_none_or(|&(sampled, by)| by == sampler || now > sampled + memory);
        }
        // The ports that are still sampling are soon back.
        if ports.len() > MAX_PORTS {
            ports.clear();
        }
        ports.insert(input, (now, sampler));
        true
    }
}
