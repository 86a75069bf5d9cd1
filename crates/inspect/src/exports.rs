//! Counts routers' datagrams, each record at its stated rate.

use std::net::{IpAddr, SocketAddr};

use anyhow::bail;
use floodwatch_flow::netflow::{Decoder, Flow, Message, Part};
use floodwatch_flow::sflow::{Datagram, Record};
use floodwatch_flow::{Refused, TunnelEnds};
use rustc_hash::FxHashMap;

use crate::tally::Tally;

const MAX_ROUTERS: usize = 20_000;
/// Records that come before their template or their rate wait for it, up to this much.
const MAX_WAITING_BYTES: usize = 64 << 20;

pub struct Exports<'a> {
    wants_flows: bool,
    tunnels: &'a TunnelEnds,
    routers: FxHashMap<IpAddr, Router>,
    waiting_bytes: usize,
    has_any: bool,
    /// What the file seems to hold instead.
    advice: Option<String>,
}

#[derive(Default)]
struct Router {
    decoder: Decoder,
    unread: Vec<Unread>,
    unrated: Vec<Flow>,
}

/// A datagram, and those of its sets whose templates had not come.
struct Unread {
    port: u16,
    bytes: Vec<u8>,
    sets: Option<Vec<u8>>,
}

impl<'a> Exports<'a> {
    pub fn new(wants_flows: bool, tunnels: &'a TunnelEnds) -> Self {
        Self {
            wants_flows,
            tunnels,
            routers: FxHashMap::default(),
            waiting_bytes: 0,
            has_any: false,
            advice: None,
        }
    }

    pub fn on_datagram(&mut self, sender: SocketAddr, bytes: &[u8], tally: &mut Tally) {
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

    fn on_flows(&mut self, sender: SocketAddr, bytes: &[u8], tally: &mut Tally) {
        if self.routers.len() == MAX_ROUTERS && !self.routers.contains_key(&sender.ip()) {
            return tally.sums.ignored += 1;
        }
        self.has_any = true;
        let router = self.routers.entry(sender.ip()).or_default();
        let learned = router.decoder.templates_learned();
        let datagram = Unread { port: sender.port(), bytes: bytes.to_vec(), sets: None };
        router.read(datagram, self.tunnels, &mut self.waiting_bytes, tally);
        // At once, since a later template may have the same number.
        if router.decoder.templates_learned() != learned {
            for unread in std::mem::take(&mut router.unread) {
                self.waiting_bytes -= unread.bytes.len();
                router.read(unread, self.tunnels, &mut self.waiting_bytes, tally);
            }
        }
    }

    pub fn finish(self, frames: u64, tally: &mut Tally) -> anyhow::Result<()> {
        if !self.has_any {
            let (format, option) = if self.wants_flows {
                ("NetFlow or IPFIX", "--flows")
            } else {
                ("sFlow version 5", "--sflow")
            };
            let advice = self.advice.unwrap_or_else(|| format!("leave out {option} for plain traffic"));
            bail!("none of its {frames} frames holds {format}: {advice}");
        }
        for Router { decoder, unread, unrated } in self.routers.values() {
            tally.sums.no_template += unread.len() as u64;
            unrated.iter().for_each(|flow| count(flow, decoder.rate_of(flow), tally));
        }
        Ok(())
    }
}

impl Router {
    fn read(&mut self, datagram: Unread, tunnels: &TunnelEnds, waiting_bytes: &mut usize, tally: &mut Tally) {
        let Ok(whole) = Message::open(&datagram.bytes) else { return tally.sums.malformed += 1 };
        let message = datagram.sets.as_deref().map_or(whole, |sets| whole.with_sets(sets));
        let mut sets: Option<Vec<u8>> = None;
        let each = |part| match part {
            Part::Unread(set) => sets.get_or_insert_default().extend(set),
            Part::Flow(flow) if flow.rate.is_none() && *waiting_bytes < MAX_WAITING_BYTES => {
                *waiting_bytes += size_of::<Flow>();
                self.unrated.push(flow);
            }
            Part::Flow(flow) => count(&flow, flow.rate, tally),
        };
        let admitted = self.decoder.admit(0, datagram.port, &message);
        let result = admitted.and_then(|it| self.decoder.decode(0, it, &message, tunnels, each).records);
        tally.sums.malformed += u64::from(result.is_err_and(|why| why != Refused::NoTemplate));
        if sets.is_none() && result != Err(Refused::NoTemplate) {
            return;
        }
        if *waiting_bytes >= MAX_WAITING_BYTES {
            return tally.sums.no_template += 1;
        }
        *waiting_bytes += datagram.bytes.len();
        self.unread.push(Unread { sets: sets.or(datagram.sets), ..datagram });
    }
}

fn count(flow: &Flow, rate: Option<u32>, tally: &mut Tally) {
    tally.sums.unrated += u64::from(rate.is_none());
    let rate = rate.map_or(1, u64::from);
    tally.add_vrfs(flow.vrfs, flow.packets.saturating_mul(rate));
    tally.add(
        &flow.sample,
        flow.packets.saturating_mul(rate),
        flow.bytes.saturating_mul(rate),
        flow.is_readable,
    );
}
