//! sFlow from one router.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use anyhow::Context;
use floodwatch_model::time::Mono;
use nix::sys::socket::SockaddrStorage;

use super::{Inbox, Source};
use crate::packet::Packet;
use crate::sflow::{Agent, Datagram};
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
    packets: Vec<Packet>,
    drops: Drops,
}

struct Heard {
    agent: Agent,
    sequence: u32,
    at: Mono,
}

/// Datagrams, by reason.
#[derive(Default)]
struct Drops {
    lost: u64,
    out_of_sequence: u64,
    malformed: u64,
    past_agent_limit: u64,
    foreign: u64,
    last_foreign: Option<IpAddr>,
}

impl Exporter {
    pub fn on_datagram(&mut self, now: Mono, bytes: &[u8], timeline: &mut Timeline) {
        let Ok(datagram) = Datagram::open(bytes) else { return self.drops.malformed += 1 };
        let heard = Heard { agent: datagram.agent, sequence: datagram.sequence, at: now };
        self.packets.clear();
        if datagram.packets(|packet| self.packets.push(packet)).is_err() {
            self.drops.malformed += 1;
            // Delivering nothing would vouch for an idle link.
            if self.packets.is_empty() {
                return;
            }
        }
        if let Some((sender, lost)) = self.admit(heard) {
            self.drops.lost += lost;
            timeline.deliver(now, sender, &self.packets, lost * self.packets.len().max(1) as u64);
        }
    }

    /// The agent's number as a sender, and how many of its datagrams went missing before this one.
    fn admit(&mut self, heard: Heard) -> Option<(usize, u64)> {
        let is_alive = |known: &Heard| heard.at.since(known.at) <= MAX_GAP;
        let Some(index) = self.agents.iter().position(|known| known.agent == heard.agent && is_alive(known))
        else {
            let index = self.agents.iter().position(|known| !is_alive(known)).unwrap_or(self.agents.len());
            match self.agents.get_mut(index) {
                Some(dead) => *dead = heard,
                None if index < MAX_AGENTS => self.agents.push(heard),
                None => {
                    self.drops.past_agent_limit += 1;
                    return None;
                }
            }
            return Some((index, 0));
        };
        // A repeated or overtaken datagram was counted already, as itself or as lost. An agent that
        // restarts its numbering is taken for dead, and then for a new one.
        let lost = heard.sequence.wrapping_sub(self.agents[index].sequence).wrapping_sub(1);
        if lost > MAX_SEQUENCE_JUMP {
            self.drops.out_of_sequence += 1;
            return None;
        }
        self.agents[index] = heard;
        Some((index, lost.into()))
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
