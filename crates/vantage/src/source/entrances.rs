//! Counts a packet once, even if the router samples it on its way in and again on its way out.
//!
//! A sample names the port that took it and the port by which the packet came in. One that was taken
//! elsewhere is left out while the incoming port takes samples itself. So a router that samples only what
//! leaves is still counted in full.

use std::net::IpAddr;

use floodwatch_model::time::Mono;
use foldhash::HashMap;

use super::ports::MAX_PORTS;
use crate::sflow::{Agent, Sampler};
use crate::timeline::MAX_GAP;

/// When each port last sampled an incoming packet. The line cards of a router share its port numbers.
#[derive(Default)]
pub struct Entrances(HashMap<(IpAddr, u32), Mono>);

impl Entrances {
    #[inline]
    pub fn counts(&mut self, now: Mono, agent: Agent, sampler: Sampler) -> bool {
        let Some(input) = sampler.input else { return true };
        let port = (agent.address, input);
        if sampler.id != u64::from(input) {
            return self.0.get(&port).is_none_or(|&sampled| now.since(sampled) > MAX_GAP);
        }
        // The ports that are still sampling are soon back.
        if self.0.len() > MAX_PORTS {
            self.0.clear();
        }
        self.0.insert(port, now);
        true
    }
}
