//! sFlow from one router.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use anyhow::Context;
use floodwatch_model::time::Mono;
use nix::sys::socket::SockaddrStorage;

use super::entrances::Entrances;
use super::ports::Ports;
use super::samplers::Samplers;
use super::{Inbox, Source};
use crate::packet::Packet;
use crate::sflow::{Agent, Datagram, Sample};
use crate::timeline::{MAX_GAP, Timeline};

const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// Agents that are alive at once. A chassis has one for each line card.
const MAX_AGENTS: usize = 64;
/// More datagrams than an agent can send in `MAX_GAP`, so a longer jump is not loss.
const MAX_SEQUENCE_JUMP: u32 = 1 << 20;

/// Follows one exporter's datagrams. It does no I/O, so recordings can be replayed through it.
#[derive(Default)]
pub struct Exporter {
    agents: Vec<Heard>,
    entrances: Entrances,
    packets: Vec<Packet>,
    last_sampled: Option<Mono>,
    drops: Drops,
}

struct Heard {
    agent: Agent,
    sequence: u32,
    at: Mono,
    /// Datagrams that went missing since its last delivery.
    lost: u64,
    /// Of its newest sample.
    sampling_rate: u32,
    samplers: Samplers,
    ports: Ports,
}

impl Heard {
    fn new(agent: Agent, sequence: u32, at: Mono) -> Self {
        let (samplers, ports) = Default::default();
        Self { agent, sequence, at, lost: 0, sampling_rate: 1, samplers, ports }
    }
}

/// Datagrams by reason, and samples that never left the router.
#[derive(Default)]
struct Drops {
    lost: u64,
    out_of_sequence: u64,
    malformed: u64,
    past_agent_limit: u64,
    foreign: u64,
    last_foreign: Option<IpAddr>,
    unsampled: u64,
    samples: f64,
}

impl Exporter {
    pub fn on_datagram(&mut self, now: Mono, bytes: &[u8], timeline: &mut Timeline) {
        let Ok(datagram) = Datagram::open(bytes) else { return self.drops.malformed += 1 };
        let Some(sender) = self.admit(now, datagram.agent, datagram.sequence) else { return };
        let heard = &mut self.agents[sender];
        self.packets.clear();
        let mut sampled = false;
        let decoded = datagram.samples(|sample| match sample {
            Sample::Counters(count) => heard.ports.on_count(now, count),
            // Hosts send samples of their applications' requests in the same form.
            Sample::Flow(Packet { length: 0, .. }, _) => {}
            Sample::Flow(packet, sampler) => {
                (sampled, heard.sampling_rate) = (true, packet.weight);
                let samples = heard.samplers.stands_for(now, sampler, packet.weight);
                self.drops.samples += samples - 1.0;
                if self.entrances.counts(now, heard.agent, sampler) {
                    let weight = (f64::from(packet.weight) * samples) as u32;
                    self.packets.push(Packet { weight, ..packet });
                }
            }
        });
        self.drops.malformed += u64::from(decoded.is_err());
        // Delivering nothing vouches for an idle link, which takes proof.
        if sampled {
            self.last_sampled = Some(now);
        } else if decoded.is_err() {
            return;
        } else if !heard.ports.are_idle(now, heard.sampling_rate) {
            self.drops.unsampled += u64::from(self.last_sampled.is_none_or(|at| now.since(at) > MAX_GAP));
            return;
        }
        let per_datagram = if sampled { self.packets.len() as u64 } else { 1 };
        timeline.deliver(now, sender, &self.packets, std::mem::take(&mut heard.lost) * per_datagram);
    }

    /// The agent's number as a sender, unless the datagram must not count.
    fn admit(&mut self, now: Mono, agent: Agent, sequence: u32) -> Option<usize> {
        let is_alive = |known: &Heard| now.since(known.at) <= MAX_GAP;
        let own = self.agents.iter().position(|known| known.agent == agent);
        if let Some(index) = own.filter(|&index| is_alive(&self.agents[index])) {
            // A repeated or overtaken datagram was counted already, as itself or as lost. An agent that
            // restarts its numbering is taken for dead, and then for a new one.
            let known = &mut self.agents[index];
            let lost = sequence.wrapping_sub(known.sequence).wrapping_sub(1);
            if lost > MAX_SEQUENCE_JUMP {
                self.drops.out_of_sequence += 1;
                return None;
            }
            (known.sequence, known.at) = (sequence, now);
            known.lost += u64::from(lost);
            self.drops.lost += u64::from(lost);
            return Some(index);
        }
        let unused = Some(self.agents.len()).filter(|&count| count < MAX_AGENTS);
        let Some(index) = own.or(unused).or_else(|| self.agents.iter().position(|known| !is_alive(known)))
        else {
            self.drops.past_agent_limit += 1;
            return None;
        };
        let heard = Heard::new(agent, sequence, now);
        match self.agents.get_mut(index) {
            Some(dead) => *dead = heard,
            None => self.agents.push(heard),
        }
        Some(index)
    }
}

/// Listens for sFlow, and takes it from one address only.
pub struct SflowListener {
    inbox: Inbox,
    address: IpAddr,
    exporter: Exporter,
}

impl SflowListener {
    pub fn bind(listen: SocketAddr, exporter: IpAddr) -> anyhow::Result<Self> {
        let socket =
            UdpSocket::bind(listen).with_context(|| format!("cannot listen for sFlow on {listen}"))?;
        tracing::info!("listening on {} for sFlow from {exporter}", socket.local_addr()?);
        let inbox = Inbox::new(socket.into(), MAX_DATAGRAM_BYTES)?;
        Ok(Self { inbox, address: exporter.to_canonical(), exporter: Exporter::default() })
    }
}

impl AsFd for SflowListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.inbox.socket.as_fd()
    }
}

impl Source for SflowListener {
    fn read(&mut self, now: Mono, timeline: &mut Timeline) -> io::Result<bool> {
        Ok(self.inbox.receive(|message| match message.from.as_ref().and_then(ip_of) {
            Some(from) if from == self.address => self.exporter.on_datagram(now, message.bytes, timeline),
            from => {
                self.exporter.drops.foreign += 1;
                self.exporter.drops.last_foreign = from;
            }
        })?)
    }

    fn take_drops(&mut self) -> Option<String> {
        let drops = std::mem::take(&mut self.exporter.drops);
        let foreign =
            drops.last_foreign.map(|from| format!("from {from} or others, not from {}", self.address));
        let reasons = [
            (drops.lost, "lost before they were read"),
            (drops.out_of_sequence, "repeated or out of order"),
            (drops.malformed, "malformed"),
            (drops.past_agent_limit, "from too many agents"),
            (drops.foreign, foreign.as_deref().unwrap_or_default()),
            (drops.unsampled, "with no flow sample and no sign of an idle link"),
            (drops.samples as u64, "samples dropped by the router"),
        ];
        let reasons =
            reasons.iter().filter(|(count, _)| *count > 0).map(|(count, why)| format!("{count} {why}"));
        let reasons: Vec<_> = reasons.collect();
        (!reasons.is_empty()).then(|| format!("sFlow datagrams: {}", reasons.join("; ")))
    }
}

fn ip_of(address: &SockaddrStorage) -> Option<IpAddr> {
    let v4 = address.as_sockaddr_in().map(|v4| v4.ip().into());
    v4.or_else(|| Some(address.as_sockaddr_in6()?.ip().to_canonical()))
}
