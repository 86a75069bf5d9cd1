//! Counts routers' datagrams, each record at its stated rate.

use std::net::IpAddr;

use anyhow::bail;
use floodwatch_flow::netflow::{Decoder, Flow, Message};
use floodwatch_flow::sflow::{Datagram, Record};
use floodwatch_flow::{Refused, TunnelEnds};
use rustc_hash::FxHashMap;

use crate::tally::Tally;

const MAX_ROUTERS: usize = 20_000;
/// Datagrams that come before their template or their rate are read again at the end, up to this much.
const MAX_WAITING_BYTES: usize = 64 << 20;

pub struct Exports<'a> {
    wants_flows: bool,
    tunnels: &'a TunnelEnds,
    decoders: FxHashMap<IpAddr, Decoder>,
    flows: Vec<Flow>,
    waiting: Vec<(IpAddr, Vec<u8>)>,
    waiting_bytes: usize,
    has_any: bool,
    /// What the file seems to hold instead.
    advice: Option<String>,
}

impl<'a> Exports<'a> {
    pub fn new(wants_flows: bool, tunnels: &'a TunnelEnds) -> Self {
        let (decoders, flows, waiting) = Default::default();
        Self {
            wants_flows,
            tunnels,
            decoders,
            flows,
            waiting,
            waiting_bytes: 0,
            has_any: false,
            advice: None,
        }
    }

    pub fn on_datagram(&mut self, sender: IpAddr, bytes: &[u8], tally: &mut Tally) {
        let advice = match (Message::begins(bytes), Datagram::open(bytes)) {
            (true, _) if self.wants_flows => return self.on_flows(sender, bytes, tally),
            (true, _) => Some("it holds NetFlow or IPFIX, so use --flows".into()),
            (_, Err(Refused::UnknownFormat)) => None,
            (_, Err(old @ Refused::OldSflow(_))) => Some(format!("it holds {old}")),
            _ if self.wants_flows => Some("it holds sFlow, so use --sflow".into()),
            (_, datagram) => return self.on_sflow(datagram, tally),
        };
        self.advice = self.advice.take().or(advice);
        tally.sums.ignored += 1;
    }

    fn on_sflow(&mut self, datagram: Result<Datagram, Refused>, tally: &mut Tally) {
        let count = |record| {
            let Record::Flow(flow) = record else { return };
            let (rate, reading) = (u64::from(flow.origin.rate), flow.reading);
            tally.sums.unrated += u64::from(rate == 0);
            tally.add(&reading.sample, rate, rate * u64::from(reading.length), reading.is_readable);
        };
        let result = datagram.and_then(|datagram| datagram.records(self.tunnels, count));
        tally.sums.malformed += u64::from(result.is_err());
        self.has_any = true;
    }

    fn on_flows(&mut self, sender: IpAddr, bytes: &[u8], tally: &mut Tally) {
        if self.decoders.len() == MAX_ROUTERS && !self.decoders.contains_key(&sender) {
            return tally.sums.ignored += 1;
        }
        self.has_any = true;
        self.flows.clear();
        let decoder = self.decoders.entry(sender).or_default();
        let result = Message::open(bytes)
            .and_then(|it| decoder.decode(0, &it, self.tunnels, |flow| self.flows.push(flow)));
        let is_early =
            result == Err(Refused::NoTemplate) || self.flows.iter().any(|flow| flow.rate.is_none());
        if is_early && self.waiting_bytes < MAX_WAITING_BYTES {
            self.waiting_bytes += bytes.len();
            return self.waiting.push((sender, bytes.to_vec()));
        }
        for flow in &self.flows {
            let rate = flow.rate.map_or(1, u64::from);
            tally.sums.unrated += u64::from(flow.rate.is_none());
            tally.add(
                &flow.sample,
                flow.packets.saturating_mul(rate),
                flow.bytes.saturating_mul(rate),
                flow.is_readable,
            );
        }
        match result {
            Ok(_) => {}
            Err(Refused::NoTemplate) => tally.sums.no_template += 1,
            Err(_) => tally.sums.malformed += 1,
        }
    }

    pub fn finish(mut self, frames: u64, tally: &mut Tally) -> anyhow::Result<()> {
        if !self.has_any {
            let (format, option) = if self.wants_flows {
                ("NetFlow or IPFIX", "--flows")
            } else {
                ("sFlow version 5", "--sflow")
            };
            let advice = self.advice.unwrap_or_else(|| format!("leave out {option} for plain traffic"));
            bail!("none of its {frames} frames holds {format}: {advice}");
        }
        self.waiting_bytes = MAX_WAITING_BYTES;
        for (sender, bytes) in std::mem::take(&mut self.waiting) {
            self.on_flows(sender, &bytes, tally);
        }
        Ok(())
    }
}
