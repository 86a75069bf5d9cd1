//! One router's export, in whatever format it comes.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::link::Abstention;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::Mono;

use crate::batch::Batch;
use crate::headers::TunnelEnds;
use crate::health::{Counters, Description, Format, Refused};
use crate::quality::Quality;
use crate::scratch::Scratch;
use crate::sflow;
use crate::timing::{Micros, Pace, micros, mono};

/// Only a line card with this share of the busiest one's traffic can vouch for the router.
const MAJOR_SHARE: f32 = 1.0 / 8.0;

/// The agent's address in an sFlow datagram, which tells routers apart behind a replicator or NAT.
pub fn agent_of(datagram: &[u8]) -> Option<IpAddr> {
    sflow::Datagram::open(datagram).ok().map(|datagram| datagram.agent.to_canonical())
}

/// Turns one router's datagrams into deliveries, at once.
#[repr(C)] // What every datagram touches lies together.
pub struct Router {
    tunnels: Arc<TunnelEnds>,
    /// The latest time that it was handed, so that it never sees time run backwards.
    now: Micros,
    quality: Quality,
    sflow: sflow::Feed,
    counters: Counters,
}

impl Router {
    pub fn new(tunnels: Arc<TunnelEnds>) -> Self {
        let (quality, sflow, counters) = Default::default();
        Self { tunnels, now: 0, quality, sflow, counters }
    }

    /// Takes a datagram that arrived at `now`. An error may follow a delivery of its good samples.
    ///
    /// A delivery without samples says that the link was idle. A sender's first 25 ms are not delivered,
    /// since nothing says how far back they reach.
    #[inline]
    pub fn on_datagram(
        &mut self,
        now: Mono,
        datagram: &[u8],
        scratch: &mut Scratch,
        mut deliver: impl FnMut(Delivery),
    ) -> Result<(), Refused> {
        self.now = self.now.max(micros(now));
        scratch.samples.clear();
        let mut batch = Batch::default();
        let result = self.sflow.on_datagram(
            self.now,
            datagram,
            &self.tunnels,
            scratch,
            &mut self.counters,
            &mut batch,
        );
        self.count(&batch, result);
        if let Some(span) = batch.span {
            deliver(Delivery {
                from: mono(span.start),
                to: mono(span.end),
                samples: &scratch.samples,
                is_slow: false,
            });
        }
        result
    }

    #[inline]
    fn count(&mut self, batch: &Batch, result: Result<(), Refused>) {
        self.quality.on_batch(batch);
        self.counters.datagrams += 1;
        self.counters.samples += u64::from(batch.read);
        if batch.unreadable + batch.unrated > 0 {
            self.counters.unreadable += u64::from(batch.unreadable);
            self.counters.unrated += u64::from(batch.unrated);
        }
        if let Err(reason) = result {
            self.counters.refuse(reason);
        }
    }

    /// The time up to which the deliveries would have shown a flood, or why their calm proves nothing.
    /// A flood that they do show is one either way.
    pub fn known_until(&self, now: Mono) -> Result<Mono, Abstention> {
        let now = self.now.max(micros(now));
        let mut known = Err(Abstention::NoSamples);
        for pace in self.major_paces(now) {
            known = match (known, pace.known_until(now)) {
                (Ok(one), Ok(other)) => Ok(other.max(one)),
                (Ok(_), Err(_)) | (Err(_), Err(Abstention::NoSamples)) => known,
                (Err(_), other) => other,
            };
        }
        if known != Err(Abstention::NoSamples) {
            self.quality.check()?;
        }
        if known.is_ok() && self.sflow.is_outrun(now) { Err(Abstention::NoRate) } else { known.map(mono) }
    }

    fn major_paces(&self, now: Micros) -> impl Iterator<Item = &Pace> {
        let paces = self.sflow.paces();
        let major = MAJOR_SHARE * paces.clone().map(|pace| pace.volume(now)).fold(0.0, f32::max);
        paces.filter(move |pace| pace.volume(now) >= major)
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// `None` until it has sent samples for a moment.
    pub fn describe(&self, now: Mono) -> Option<Description> {
        let now = self.now.max(micros(now));
        let busiest = self.major_paces(now).max_by(|a, b| a.volume(now).total_cmp(&b.volume(now)))?;
        busiest.rate()?;
        let heard = self.sflow.paces().filter(|pace| pace.known_until(now) != Err(Abstention::NoSamples));
        Some(Description {
            format: Format::Sflow,
            is_cached: false,
            sampling_rate: busiest.weight().round() as u32,
            samples_per_second: heard.filter_map(Pace::rate).sum::<f32>().into(),
            delay: Duration::from_micros(busiest.delay()),
        })
    }
}
