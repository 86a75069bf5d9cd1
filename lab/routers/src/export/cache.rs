//! A router's flow cache. It is swept once a second, so its records leave in lumps.

use std::collections::BTreeMap;
use std::net::IpAddr;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::carrier::Router;
use crate::packet::{Fragment, Packet};

const SWEEP_S: f64 = 1.0;

#[derive(Clone, Copy)]
pub(crate) struct Flow {
    /// Its first, with the TCP flags of all.
    pub packet: Packet,
    pub packets: u32,
    pub bytes: u64,
    pub first_s: f64,
    pub last_s: f64,
}

impl Flow {
    pub fn of(at_s: f64, packet: &Packet, packets: u32) -> Self {
        let mut packet = *packet;
        if packet.fragment == Fragment::Later {
            (packet.source_port, packet.destination_port) = (0, 0);
        }
        Self {
            packet,
            packets,
            bytes: packet.ip_length() as u64 * u64::from(packets),
            first_s: at_s,
            last_s: at_s,
        }
    }
}

pub(crate) struct Cache {
    flows: BTreeMap<(u32, u16, u16, u8, IpAddr), Flow>,
    timeout_s: f64,
    inactive_timeout_s: f64,
    sweep_s: f64,
}

impl Cache {
    pub fn new(router: &Router, rng: &mut SmallRng) -> Self {
        let Router { timeout_s, inactive_timeout_s, .. } = *router;
        Self {
            flows: BTreeMap::new(),
            timeout_s,
            inactive_timeout_s,
            sweep_s: rng.random_range(0.0..SWEEP_S),
        }
    }

    pub fn add(&mut self, new: Flow) {
        let Packet { source, source_port, destination_port, protocol, destination, .. } = new.packet;
        let merge = |flow: &mut Flow| {
            flow.packet.tcp_flags |= new.packet.tcp_flags;
            flow.packets = flow.packets.saturating_add(new.packets);
            (flow.bytes, flow.last_s) = (flow.bytes + new.bytes, new.last_s);
        };
        self.flows
            .entry((source, source_port, destination_port, protocol, destination))
            .and_modify(merge)
            .or_insert(new);
    }

    pub fn expire(&mut self, now_s: f64, mut export: impl FnMut(f64, &Flow)) {
        if now_s < self.sweep_s {
            return;
        }
        let at_s = self.sweep_s;
        self.flows.retain(|_, flow| {
            let is_due =
                at_s - flow.first_s >= self.timeout_s || at_s - flow.last_s >= self.inactive_timeout_s;
            is_due.then(|| export(at_s, flow)).is_none()
        });
        self.sweep_s += SWEEP_S;
    }
}
