//! One router's export, in whatever format it comes.

use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::export::ExportSettings;
use floodwatch_model::link::Abstention;
use floodwatch_model::sample::{Coverage, Delivery};
use floodwatch_model::time::{Mono, Now};
use smallvec::SmallVec;

use crate::background::Background;
use crate::batch::Batch;
use crate::habits::{Clocks, Habits, OwnClock};
use crate::headers::TunnelEnds;
use crate::health::{Counters, Description, Format, Refused};
use crate::prefetch::Extent;
use crate::quality::Quality;
use crate::scratch::Scratch;
use crate::settings::Settings;
use crate::timing::{ExportClock, MAX_SILENCE, Micros, Pace, SECOND, micros, mono};
use crate::watermark::{MAJOR_SHARE, Sender, Watermark};
use crate::{evenness, netflow, sflow};

/// Twice the longest timeout of a flow cache. A tunnel that has not shown by then carries no standing traffic.
const TUNNELS_SHOW_WITHIN: Micros = 120 * SECOND;

/// The agent's address in an sFlow datagram, which tells routers apart behind a replicator or NAT.
pub fn agent_of(datagram: &[u8]) -> Option<IpAddr> {
    sflow::Datagram::open(datagram).ok().map(|datagram| datagram.agent.to_canonical())
}

#[inline]
pub fn is_netflow(datagram: &[u8]) -> bool {
    netflow::Message::begins(datagram)
}

/// Turns one router's datagrams into deliveries, at once.
pub struct Router {
    settings: Settings,
    /// The latest time that it was handed, so that it never sees time run backwards.
    now: Micros,
    /// A reading of our own clocks from when its latest datagram was read.
    clock: Now,
    checked_clock: Option<Now>,
    /// Its senders' clocks as of before a restart, for as long as those are needed.
    former_clocks: Option<Box<Clocks>>,
    quality: Quality,
    background: Background,
    evenness: (evenness::Quick, evenness::Slow),
    /// Apart, since it is larger than all the rest, and a fleet's state must stay in few pages.
    netflow: Option<Box<netflow::Feed>>,
    sflow: sflow::Feed,
    counters: Counters,
    watermark: Watermark,
    rescaling: Rescaling,
    /// Since when it has been read by tunnel ends that are new.
    retunnelled_at: Option<Micros>,
    /// Whether its latest datagram was the first in which those gave a packet another victim.
    has_new_tunnel: bool,
    has_no_backlog: bool,
}

/// A change of how its samples are counted makes all that was learned wrong.
#[derive(Clone, Copy, PartialEq)]
enum Rescaling {
    None,
    /// No sample has needed the roster's rate since it changed.
    Pending,
    /// The next datagram is counted in another way, whatever it holds.
    Due,
    /// The latest datagram was the first that was counted in another way.
    Now,
}

impl Router {
    pub fn new(tunnels: Arc<TunnelEnds>) -> Self {
        let (quality, background, evenness, netflow, sflow, counters) = Default::default();
        Self {
            settings: Settings { tunnels, roster: ExportSettings::default() },
            now: 0,
            clock: Now::default(),
            checked_clock: None,
            former_clocks: None,
            quality,
            background,
            evenness,
            netflow,
            sflow,
            counters,
            watermark: Watermark::default(),
            rescaling: Rescaling::None,
            retunnelled_at: None,
            has_new_tunnel: false,
            has_no_backlog: false,
        }
    }

    /// What the roster says of it.
    pub fn set_export(&mut self, roster: ExportSettings) {
        let has_history = self.counters.datagrams > 0 || self.netflow.is_some();
        let before = std::mem::replace(&mut self.settings.roster, roster);
        let counting = |it: ExportSettings| (it.imposed_rate(), it.imposed_direction(), it.vrfs);
        if has_history && counting(roster) != counting(before) {
            self.rescaling = Rescaling::Due;
            self.netflow.iter_mut().for_each(|feed| feed.seen = Default::default());
        } else if has_history
            && roster.sampling_rate != before.sampling_rate
            && self.rescaling != Rescaling::Due
        {
            self.rescaling = Rescaling::Pending;
        }
    }

    pub fn export(&self) -> ExportSettings {
        self.settings.roster
    }

    /// If they open or close a tunnel that the router carries, it [has grown](Self::has_grown) once that shows.
    pub fn set_tunnel_ends(&mut self, tunnels: &Arc<TunnelEnds>) {
        // Routers share them where they can, or each datagram would miss the cache for its router's copy.
        let own = Some(self.settings.tunnels.followed_by(tunnels)).filter(|it| it.has_differed().is_some());
        (self.settings.tunnels, self.retunnelled_at) = (own.map_or_else(|| tunnels.clone(), Arc::new), None);
    }

    /// A recent reading of our own clocks, by which an exporter's clock that has been corrected is told from a queue.
    #[inline]
    pub fn set_clock(&mut self, clock: Now) {
        self.clock = clock;
        if let Some(feed) = &mut self.netflow {
            feed.clock = clock;
        }
    }

    /// A reading of our own clocks that a server has borne out. Without one, no [habits](Self::habits) show a queue
    /// at another machine, or after a boot.
    #[inline]
    pub fn set_checked_clock(&mut self, clock: Option<Now>) {
        self.checked_clock = clock;
    }

    /// The memory that its datagrams need beyond the router itself, as those of NetFlow and of several ports do.
    #[inline]
    pub fn annex(&self) -> Option<Extent> {
        self.netflow.as_deref().map(Extent::of).or_else(|| self.sflow.samplers.extent())
    }

    /// Takes a datagram that arrived at `now`, from that UDP port. An error may follow a delivery of its good samples.
    ///
    /// A delivery without samples says that the link was idle. A sender's first 25 ms are not delivered,
    /// since nothing says how far back they reach. Each sample of a slow delivery covers its whole span.
    #[inline]
    pub fn on_datagram(
        &mut self,
        now: Mono,
        port: u16,
        datagram: &[u8],
        scratch: &mut Scratch,
        mut deliver: impl FnMut(Delivery),
    ) -> Result<(), Refused> {
        let (span, result) = self.read(micros(now), port, datagram, scratch);
        let mut give = |span: &Range<Micros>, samples, is_slow| {
            deliver(Delivery { from: mono(span.start), to: mono(span.end), samples, is_slow });
        };
        if let Some(span) = span {
            give(&span, &scratch.samples, false);
        }
        let mut from = 0;
        for (span, until) in &scratch.flow_spans {
            give(span, &scratch.flows[std::mem::replace(&mut from, *until)..*until], true);
        }
        result
    }

    fn read(
        &mut self,
        now: Micros,
        port: u16,
        bytes: &[u8],
        scratch: &mut Scratch,
    ) -> (Option<Range<Micros>>, Result<(), Refused>) {
        let is_netflow = is_netflow(bytes);
        self.now = self.now.max(now);
        scratch.samples.clear();
        scratch.flows.clear();
        scratch.flow_spans.clear();
        let (now, settings, counters, mut batch) =
            (self.now, &self.settings, &mut self.counters, Batch::default());
        let result = if is_netflow {
            self.netflow.get_or_insert_default().on_datagram(
                now,
                (port, bytes),
                settings,
                scratch,
                counters,
                &mut batch,
            )
        } else {
            self.sflow.on_datagram(now, bytes, settings, scratch, counters, &mut batch)
        };
        self.former_clocks.take_if(|former| {
            let netflow = self.netflow.iter_mut().flat_map(|feed| feed.timings());
            !former.resume(
                now,
                OwnClock::new(self.clock, self.checked_clock),
                self.sflow.timings().chain(netflow),
            )
        });
        self.quality.on_batch(&batch);
        self.has_no_backlog = batch.has_no_backlog;
        let has_differed = self.settings.tunnels.has_differed();
        self.has_new_tunnel = has_differed == Some(true);
        if has_differed
            .is_some_and(|it| it || now - *self.retunnelled_at.get_or_insert(now) > TUNNELS_SHOW_WITHIN)
        {
            self.settings.tunnels = self.settings.tunnels.settled().into();
        }
        self.rescaling = match self.rescaling {
            _ if batch.is_rescaled => Rescaling::Now,
            Rescaling::Pending if batch.lacks_rate || self.settings.roster.overrule => Rescaling::Now,
            Rescaling::Due => Rescaling::Now,
            Rescaling::Pending => Rescaling::Pending,
            Rescaling::None | Rescaling::Now => Rescaling::None,
        };
        if let Some(feed) = self.netflow.as_mut().filter(|_| is_netflow) {
            feed.coverage.on_batch(now, &batch, self.quality.is_unscaled());
        }
        self.background.on_samples(now, &scratch.samples);
        self.evenness.0.on_samples(now, scratch.samples.len(), batch.made_up);
        self.evenness.1.on_samples(now, scratch.samples.len(), batch.made_up);
        counters.datagrams += 1;
        counters.samples += u64::from(batch.read);
        if batch.unreadable + batch.unrated > 0 {
            counters.unreadable += u64::from(batch.unreadable);
            counters.unrated += u64::from(batch.unrated);
            // Samples that all lack a rate are not an idle link.
            batch.span.take_if(|_| scratch.samples.is_empty());
        }
        (batch.span, result.inspect_err(|&reason| counters.refuse(reason)))
    }

    /// The next stretch of time that has become complete. Take all of them on every tick, also while the router is silent.
    pub fn poll_coverage(&mut self, now: Mono) -> Option<Coverage> {
        let now = self.read_until(micros(now));
        // Each router is asked 40 times a second, and most have one sender.
        let coverage = match self.sflow.only_pace_mut().filter(|_| self.netflow.is_none()) {
            Some(pace) => self.watermark.advance(now, &mut [pace]),
            None => {
                let mut senders = SmallVec::<[_; 8]>::new();
                self.sflow.senders(now).for_each(|it| senders.push(it));
                self.netflow.iter_mut().for_each(|feed| feed.senders(now).for_each(|it| senders.push(it)));
                self.watermark.advance(now, &mut senders)
            }
        }?;
        let has_unread = std::mem::take(&mut self.quality.was_impaired);
        Some(Coverage { share: coverage.share * self.quality.usable_share(), has_unread, ..coverage })
    }

    /// While its datagrams are read late, the next ones are waiting in the socket, and their time is no silence.
    fn read_until(&self, now: Micros) -> Micros {
        match now.checked_sub(micros(self.clock.mono)) {
            Some(since_read @ ..=MAX_SILENCE) => now.min(self.now + since_read),
            _ => now,
        }
        .max(self.now)
    }

    /// The time up to which the deliveries would have shown a flood, or why their calm proves nothing.
    /// A flood that they do show is one either way.
    pub fn known_until(&self, now: Mono) -> Result<Mono, Abstention> {
        let now = self.now.max(micros(now));
        let known = match self.sflow.only_pace().filter(|_| self.netflow.is_none()) {
            Some(pace) => pace.known_until(now),
            None => self.known_by_major(now),
        };
        if known != Err(Abstention::NoSamples) {
            self.quality.check()?;
            self.netflow.iter().try_for_each(|feed| feed.check())?;
        }
        let is_capped = self.evenness.0.is_capped || self.evenness.1.is_capped;
        let is_short = || self.background.is_crowded_out || is_capped || self.sflow.is_outrun(now);
        if known.is_ok() && is_short() { Err(Abstention::NoRate) } else { known.map(mono) }
    }

    fn known_by_major(&self, now: Micros) -> Result<Micros, Abstention> {
        let major = MAJOR_SHARE * self.paces().map(|(_, pace)| pace.volume(now)).fold(0.0, f32::max);
        // A flood on the cache's ports would show only after its timeout, whatever the other ports say.
        if self.describe_cache(now).is_some_and(|cache| volume(Some(cache)) >= major) {
            let is_cut = self.netflow.as_ref().is_some_and(|feed| feed.is_cache_cut());
            return Err(if is_cut { Abstention::NoSamples } else { Abstention::Slow });
        }
        let mut known = Err(Abstention::NoSamples);
        for (_, pace) in self.paces().filter(|(_, pace)| pace.volume(now) >= major) {
            known = match (known, pace.known_until(now)) {
                (Ok(one), Ok(other)) => Ok(other.max(one)),
                (Ok(_), Err(_)) | (Err(_), Err(Abstention::NoSamples)) => known,
                (Err(_), other) => other,
            };
        }
        known
    }

    fn describe_cache(&self, now: Micros) -> Option<Description> {
        self.netflow.as_ref()?.describe_cache(now)
    }

    fn paces(&self) -> impl Iterator<Item = (Format, &Pace)> {
        self.sflow
            .paces()
            .map(|pace| (Format::Sflow, pace))
            .chain(self.netflow.iter().flat_map(|it| it.paces()))
    }

    /// Whether much of its traffic has lately been missing from its deliveries, for want of a template or a rate.
    /// What was learned from them would then make a flood of the whole.
    #[inline]
    pub fn is_partial(&self) -> bool {
        self.rescaling == Rescaling::Now || self.netflow.as_ref().is_some_and(|feed| feed.coverage.is_partial)
    }

    /// Whether the next datagram's weights would stand for one that is left out. That takes sFlow, or IPFIX that numbers
    /// its records, has no cache and awaits no template.
    pub fn makes_up_for_loss(&self) -> bool {
        self.netflow.as_ref().is_none_or(|feed| feed.makes_up_for_loss(self.now))
    }

    /// Whether some of what was missing may count from its latest datagram on.
    #[inline]
    pub fn has_grown(&self) -> bool {
        self.has_new_tunnel
            || self.rescaling == Rescaling::Now
            || self.netflow.as_ref().is_some_and(|feed| feed.coverage.has_grown)
    }

    /// Whether its latest datagram ended a silence that no backlog can follow.
    #[inline]
    pub fn has_no_backlog(&self) -> bool {
        self.has_no_backlog
    }

    /// As its sFlow counters or its options records give it.
    pub fn interface_name(&self, ifindex: u32) -> Option<String> {
        self.sflow.names.get(ifindex).or_else(|| self.netflow.as_ref()?.decoder.names.get(ifindex))
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Its busiest export. `None` while nothing comes.
    pub fn describe(&self, now: Mono) -> Option<Description> {
        let now = self.now.max(micros(now));
        let heard = || self.paces().filter(|(_, pace)| pace.known_until(now) != Err(Abstention::NoSamples));
        let at_once =
            heard().max_by(|a, b| a.1.volume(now).total_cmp(&b.1.volume(now))).map(|(format, busiest)| {
                Description {
                    format,
                    is_cached: false,
                    sampling_rate: busiest.weight().round() as u32,
                    samples_per_second: heard().filter_map(|(_, pace)| pace.rate()).sum::<f32>().into(),
                    delay: Duration::from_micros(busiest.delay()),
                }
            });
        let cache = self.describe_cache(now);
        at_once.filter(|_| cache.is_none() || MAJOR_SHARE * volume(at_once) > volume(cache)).or(cache)
    }

    /// `None` for a router that has never been heard.
    pub fn habits(&self) -> Option<Habits> {
        let own = OwnClock::new(self.clock, self.checked_clock);
        let marks = self.sflow.marks().chain(self.netflow.iter().flat_map(|feed| feed.marks()));
        let heard = || (self.counters.datagrams > 0).then(|| Clocks::new(own, marks.collect()));
        Some(Habits {
            clocks: self.former_clocks.as_deref().cloned().or_else(heard)?,
            background: self.background.usual,
            rhythms: [self.evenness.0.usual, self.evenness.1.usual],
            sides: self.sflow.samplers.known_sides(),
        })
    }

    /// An operator says that its exports are not queued, so whatever lag they have is their clocks' own.
    pub fn forgive_lag(&mut self) {
        self.clocks().for_each(ExportClock::forgive);
    }

    /// The clock by which its datagrams are timed has been slewed forward by so much, which is no lag of theirs.
    pub fn on_own_clock_gain(&mut self, gain: Duration) {
        self.clocks().for_each(|clock| clock.on_own_gain(gain.as_micros() as Micros));
    }

    fn clocks(&mut self) -> impl Iterator<Item = &mut ExportClock> {
        let netflow = self.netflow.iter_mut().flat_map(|feed| feed.timings());
        self.sflow.timings().chain(netflow).map(|(_, clock, _)| clock)
    }

    /// Takes back what [`Self::habits`] gave, here or at another collector.
    pub fn restore_habits(&mut self, habits: &Habits) {
        // The first offer is the collector's own, which needs no checked clock.
        self.former_clocks.get_or_insert_with(|| habits.clocks.clone().into());
        self.background.usual = habits.background;
        [self.evenness.0.usual, self.evenness.1.usual] = habits.rhythms;
        self.sflow.samplers.recall_sides(&habits.sides);
    }

    /// Its templates and sampling rates, which a router may take half an hour to repeat. `None` if it has none.
    pub fn save(&self) -> Option<Vec<u8>> {
        self.netflow.as_ref()?.decoder.save()
    }

    /// Takes back what [`Self::save`] gave, before the first datagram. An error changes nothing.
    pub fn restore(&mut self, saved: &[u8]) -> Result<(), Refused> {
        let decoder = netflow::Decoder::restore(saved)?;
        if decoder.roster.sampling_rate != self.settings.roster.sampling_rate {
            self.rescaling = Rescaling::Pending;
        }
        let feed = self.netflow.get_or_insert_default();
        (feed.decoder, feed.coverage) = (decoder, netflow::Coverage::restored());
        Ok(())
    }
}

/// Packets a second.
fn volume(description: Option<Description>) -> f32 {
    description.map_or(0.0, Description::packets_per_second)
}
