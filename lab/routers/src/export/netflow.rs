//! An exporter of IPFIX (RFC 7011, with packet sections as in RFC 7133), NetFlow 9 (RFC 3954) or NetFlow 5.

use std::net::IpAddr;

use floodwatch_synth::scenario::Format;
use rand::Rng;
use rand::rngs::SmallRng;

use super::cache::Flow;
use super::{MOST_BYTES, Send};
use crate::packet::{FCS, HEAD};

const TEMPLATES_EVERY_S: f64 = 10.0;
/// The routers' clocks read this at the player's start, give or take a second.
const UNIX_S: f64 = 1.8e9;
const LARGEST_RECORD: usize = 4 + 16 + HEAD;
const NETFLOW_5_BYTES: usize = 24 + 28 * 48;
const SAMPLER: u8 = 1;
const FORWARDED: u8 = 64;
const DROPPED: u8 = 129;

/// Templates' numbers.
const V4: u16 = 256;
const V6: u16 = 257;
const SECTION: u16 = 258;
const OPTIONS: u16 = 259;

/// Each is an element's number and its length.
type Fields = &'static [[u16; 2]];
const V4_FIELDS: Fields = &[[8, 4], [12, 4]];
const V6_FIELDS: Fields = &[[27, 16], [28, 16]];
/// Ports, protocol, TCP flags, forwarding status, input port, packets and bytes.
const FLOW_FIELDS: Fields = &[[7, 2], [11, 2], [4, 1], [6, 1], [89, 1], [10, 4], [2, 4], [1, 8]];
/// The selector, and the start and end in Unix milliseconds.
const IPFIX_FIELDS: Fields = &[[302, 1], [152, 8], [153, 8]];
/// The sampler, and the start and end in uptime.
const NETFLOW_9_FIELDS: Fields = &[[48, 1], [22, 4], [21, 4]];
/// The selector, forwarding status, input port, the frame's size, and its first bytes.
const SECTION_FIELDS: Fields = &[[302, 1], [89, 1], [10, 4], [312, 2], [315, u16::MAX]];

pub(crate) struct Exporter {
    format: Format,
    sampling: u32,
    flush_s: f64,
    unix_s: f64,
    uptime_s: f64,
    sequence: u32,
    templates_due_s: f64,
    /// The datagram in the making, without its header.
    body: Vec<u8>,
    /// The id and the place of its last set.
    set: Option<(u16, usize)>,
    records: u16,
    templates: u16,
    due_s: f64,
}

impl Exporter {
    pub fn new(format: Format, sampling: u32, flush_s: f64, rng: &mut SmallRng) -> Self {
        Self {
            format,
            sampling,
            flush_s,
            unix_s: UNIX_S + rng.random::<f64>(),
            uptime_s: rng.random_range(1e3..4e6),
            sequence: rng.random_range(0..1 << 30),
            // The collector starts while the router is running, so its first records have no template.
            templates_due_s: rng.random_range(0.0..TEMPLATES_EVERY_S),
            body: Vec::new(),
            set: None,
            records: 0,
            templates: 0,
            due_s: f64::INFINITY,
        }
    }

    pub fn add(&mut self, at_s: f64, flow: &Flow, send: Send) {
        self.poll(at_s, send);
        match (self.format, flow.packet.destination) {
            (Format::Netflow5, IpAddr::V6(_)) => return,
            (Format::Netflow5, IpAddr::V4(destination)) => self.add_netflow_5(flow, destination.to_bits()),
            (Format::IpfixSections, _) => self.add_section(flow),
            _ => self.add_flow(flow),
        }
        self.records += 1;
        self.due_s = self.due_s.min(at_s + self.flush_s);
        let most =
            if self.format == Format::Netflow5 { NETFLOW_5_BYTES } else { MOST_BYTES - LARGEST_RECORD };
        if self.body.len() + 24 >= most {
            self.flush(at_s, send);
        }
    }

    pub fn poll(&mut self, now_s: f64, send: Send) {
        if self.due_s <= now_s {
            self.flush(self.due_s, send);
        }
        if self.templates_due_s <= now_s && self.format != Format::Netflow5 {
            self.templates_due_s += TEMPLATES_EVERY_S;
            self.flush(now_s, send);
            self.add_templates();
            self.flush(now_s, send);
        }
    }

    fn uptime_ms(&self, at_s: f64) -> u32 {
        ((self.uptime_s + at_s) * 1e3) as u64 as u32
    }

    fn add_templates(&mut self) {
        let is_ipfix = self.format != Format::Netflow9;
        let own = if is_ipfix { IPFIX_FIELDS } else { NETFLOW_9_FIELDS };
        let templates = match self.format {
            Format::IpfixSections => vec![(SECTION, SECTION_FIELDS.to_vec())],
            _ => [(V4, V4_FIELDS), (V6, V6_FIELDS)]
                .map(|(id, ends)| (id, [ends, FLOW_FIELDS, own].concat()))
                .into(),
        };
        (self.templates, self.records) = (templates.len() as u16 + 1, 1);
        self.open_set(if is_ipfix { 2 } else { 0 });
        for (id, fields) in templates {
            self.put_shorts(&[id, fields.len() as u16]);
            self.put_shorts(fields.as_flattened());
        }
        if is_ipfix {
            // For a selector: its algorithm (1 in N by count), the packets taken, and those skipped.
            self.open_set(3);
            self.put_shorts(&[OPTIONS, 4, 1, 302, 1, 304, 2, 305, 4, 306, 4]);
            self.open_set(OPTIONS);
            self.body.extend([SAMPLER, 0, 1]);
            self.put_words(&[1, self.sampling - 1]);
        } else {
            // For the system: a sampler, its mode (random), and its interval.
            self.open_set(1);
            self.put_shorts(&[OPTIONS, 4, 12, 1, 4, 48, 1, 49, 1, 50, 4]);
            self.open_set(OPTIONS);
            self.body.extend([0, 0, 0, 0, SAMPLER, 2]);
            self.put_words(&[self.sampling]);
        }
    }

    fn add_section(&mut self, flow: &Flow) {
        let mut head = [0; HEAD];
        let frame = flow.packet.write(None, &mut head) - FCS;
        let kept = frame.min(HEAD);
        self.open_set(SECTION);
        self.body.extend([SAMPLER, status(flow), 0, 0, 0, 1]);
        self.put_shorts(&[frame as u16]);
        self.body.push(kept as u8);
        self.body.extend(&head[..kept]);
    }

    fn add_flow(&mut self, flow @ Flow { packet, .. }: &Flow) {
        self.open_set(if packet.destination.is_ipv4() { V4 } else { V6 });
        match packet.destination {
            IpAddr::V4(destination) => self.put_words(&[packet.source, destination.to_bits()]),
            IpAddr::V6(destination) => {
                self.body.extend([packet.source_v6(), destination.octets()].as_flattened())
            }
        }
        self.put_shorts(&[packet.source_port, packet.destination_port]);
        self.body.extend([packet.ip_protocol(), packet.tcp_flags, status(flow)]);
        self.put_words(&[1, flow.packets]);
        self.body.extend(flow.bytes.to_be_bytes());
        self.body.push(SAMPLER);
        for at_s in [flow.first_s, flow.last_s] {
            match self.format {
                Format::Netflow9 => self.put_words(&[self.uptime_ms(at_s)]),
                _ => self.body.extend((((self.unix_s + at_s) * 1e3) as u64).to_be_bytes()),
            }
        }
    }

    fn add_netflow_5(&mut self, flow @ Flow { packet, .. }: &Flow, destination: u32) {
        // Output port 0 says that it was dropped.
        let ports = 1 << 16 | if packet.is_discarded { 0 } else { 100 };
        let (first, last) = (self.uptime_ms(flow.first_s), self.uptime_ms(flow.last_s));
        let bytes = flow.bytes.try_into().unwrap_or(u32::MAX);
        self.put_words(&[packet.source, destination, 0, ports, flow.packets, bytes, first, last]);
        self.put_shorts(&[packet.source_port, packet.destination_port]);
        self.body.extend([0, packet.tcp_flags, packet.protocol, 0]);
        self.put_words(&[0, 0]);
    }

    fn open_set(&mut self, id: u16) {
        if self.set.is_none_or(|(open, _)| open != id) {
            self.close_set();
            self.set = Some((id, self.body.len()));
            self.put_shorts(&[id, 0]);
        }
    }

    fn close_set(&mut self) {
        let Some((_, start)) = self.set.take() else { return };
        if self.format == Format::Netflow9 {
            self.body.resize(self.body.len().next_multiple_of(4), 0);
        }
        let length = (self.body.len() - start) as u16;
        self.body[start + 2..start + 4].copy_from_slice(&length.to_be_bytes());
    }

    fn flush(&mut self, at_s: f64, send: Send) {
        if self.body.is_empty() {
            return;
        }
        self.close_set();
        let (unix_s, uptime_ms, count) =
            (self.unix_s + at_s, self.uptime_ms(at_s), self.records + self.templates);
        let first = |version: u32, second: u16| version << 16 | u32::from(second);
        let header = match self.format {
            Format::Netflow5 => {
                let (nanoseconds, sampling) = ((unix_s.fract() * 1e9) as u32, 1 << 14 | self.sampling);
                vec![first(5, count), uptime_ms, unix_s as u32, nanoseconds, self.sequence, sampling]
            }
            Format::Netflow9 => vec![first(9, count), uptime_ms, unix_s as u32, self.sequence, 0],
            _ => vec![first(10, 16 + self.body.len() as u16), unix_s as u32, self.sequence, 0],
        };
        self.body.splice(..0, header.into_iter().flat_map(u32::to_be_bytes));
        send(at_s, &self.body);
        self.body.clear();
        // NetFlow 9 counts datagrams, and the others count records.
        self.sequence =
            self.sequence.wrapping_add(if self.format == Format::Netflow9 { 1 } else { self.records.into() });
        (self.records, self.templates, self.due_s) = (0, 0, f64::INFINITY);
    }

    fn put_shorts(&mut self, shorts: &[u16]) {
        self.body.extend(shorts.iter().flat_map(|short| short.to_be_bytes()));
    }

    fn put_words(&mut self, words: &[u32]) {
        self.body.extend(words.iter().flat_map(|word| word.to_be_bytes()));
    }
}

fn status(flow: &Flow) -> u8 {
    if flow.packet.is_discarded { DROPPED } else { FORWARDED }
}
