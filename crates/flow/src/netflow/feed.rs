//! Follows one router's NetFlow or IPFIX.
//!
//! Packet sections, and records from a router with no cache, are samples like sFlow's. A cached flow is
//! spread over its own start and end, so that a long one exported in a lump is no spike.

use floodwatch_model::export::{Direction, Vrfs};
use floodwatch_model::link::Abstention;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::Now;
use smallvec::SmallVec;

use super::cache::{Cache, MAX_TIMEOUT, Window};
use super::coverage::Coverage;
use super::decoder::{Decoder, Part};
use super::flow::Flow;
use super::message::Message;
use super::spread::spread;
use super::stream::Stream;
use crate::batch::Batch;
use crate::entrances::{Entrances, is_no_port};
use crate::habits::{SenderName, Timing};
use crate::health::{Counters, Description, Format, Refused};
use crate::quality::COUNTER_SHORTFALL;
use crate::scratch::Scratch;
use crate::settings::Settings;
use crate::timing::{Came, ClockMark, MAX_GAP, Micros, Pace};
use crate::watermark::{Sender, without_replaced};

/// A usual length of a record, for sets that cannot be read.
const RECORD_BYTES: usize = 64;

#[derive(Default)]
pub struct Feed {
    pub decoder: Decoder,
    pub coverage: Coverage,
    /// A recent reading of our own clocks.
    pub clock: Now,
    streams: SmallVec<[Stream; 1]>,
    entrances: Entrances,
    cache: Option<Cache>,
    /// Whether halving has left a packet over.
    has_odd_packet: bool,
    pub seen: Seen,
}

/// What its records have had, since the roster last changed how they count.
#[derive(Clone, Copy, Default)]
pub struct Seen {
    coarsest_rate: u32,
    has_other_vrf: bool,
    has_listed_vrf: bool,
}

impl Feed {
    pub fn paces(&self) -> impl Iterator<Item = (Format, &Pace)> + Clone {
        self.streams.iter().map(|stream| (stream.domain.format, &stream.pace))
    }

    pub fn marks(&self) -> impl Iterator<Item = (SenderName, ClockMark)> {
        self.streams.iter().filter_map(|it| Some(((it.domain.format, it.domain.id), it.clock.mark()?)))
    }

    pub fn timings(&mut self) -> impl Iterator<Item = Timing<'_>> {
        self.streams.iter_mut().map(|it| ((it.domain.format, it.domain.id), &mut it.clock, &mut it.pace))
    }

    /// An error may come with the good records of the same datagram.
    pub fn on_datagram(
        &mut self,
        now: Micros,
        (port, bytes): (u16, &[u8]),
        settings: &Settings,
        scratch: &mut Scratch,
        counters: &mut Counters,
        batch: &mut Batch,
    ) -> Result<(), Refused> {
        let lacks = &mut self.coverage.lacks;
        lacks.on_datagram(now);
        let message = Message::open(bytes)?;
        let unread = |bytes: &[u8]| bytes.len().div_ceil(RECORD_BYTES) as u32;
        let mut admitted = self.decoder.admit(now, port, &message).inspect_err(|_| {
            batch.unread = unread(message.body);
            message.set_ids().for_each(|id| lacks.on_unread(now, message.domain, id));
        })?;
        if admitted.is_copy {
            return Err(Refused::Duplicate);
        }
        let place =
            self.streams.iter().position(|stream| stream.session == admitted.id).unwrap_or_else(|| {
                self.streams.retain(|stream| self.decoder.sessions.place_of(stream.session).is_some());
                self.streams.push(Stream::new(now, admitted.id, &message));
                self.streams.len() - 1
            });
        let stream = &mut self.streams[place];
        (stream.port, admitted.is_overtaken) = (port, stream.is_overtaken(now, &message));
        let (mut cached, mut at_once, mut rate) = (Window::default(), 0, 0);
        let mut prompt_ages_ms = None::<[u32; 2]>;
        let departure = stream.departure(now, &message);
        let (sent, roster) = (departure.at_latest(now), settings.roster);
        self.decoder.roster = roster;
        self.decoder.transit = now - sent;
        let decoded = self.decoder.decode(
            now,
            admitted,
            &message,
            &settings.tunnels,
            #[inline(always)]
            |part| {
                let mut flow = match part {
                    Part::Flow(flow) => flow,
                    Part::Unread(set) => {
                        lacks.on_unread(now, message.domain, u16::from_be_bytes([set[0], set[1]]));
                        return batch.unread += unread(set);
                    }
                };
                batch.lacks_rate |= flow.rate.is_none();
                flow.rate = flow.rate.or(roster.sampling_rate.map(u32::from));
                lacks.on_record(now, message.domain, flow.origin, flow.rate);
                batch.read += 1;
                batch.unreadable += u32::from(!flow.is_readable);
                let is_cached = stream.is_cached(now, &flow);
                at_once += usize::from(!is_cached);
                // Caches often count every packet. Whatever supports clear needs its rate said.
                match flow.rate {
                    Some(rate) => batch.scaled += u32::from(rate > 1),
                    None if is_cached && flow.seems_unsampled => batch.guessed += 1,
                    None => batch.unrated += 1,
                }
                // With no rate a record stands for its own packets at least, which can show a flood but no calm.
                let mut weight = flow.rate.unwrap_or(1);
                self.seen.coarsest_rate = self.seen.coarsest_rate.max(weight);
                // A packet that is dropped never leaves.
                let is_dropped = flow.sample.flags & Sample::DISCARDED != 0;
                if !flow.has_direction && roster.direction == Some(Direction::Both) && !is_dropped {
                    halve(&mut flow, &mut weight, &mut self.has_odd_packet);
                }
                let memory = if is_cached { 2 * MAX_TIMEOUT } else { MAX_GAP };
                let input = flow.sample.input_interface;
                if !roster.vrfs.is_empty() && !is_chosen(&roster.vrfs, flow.vrfs, &mut self.seen) {
                    counters.other_vrf += 1;
                } else if flow.packets == 0
                    || flow.is_egress && is_no_port(input) && roster.direction == Some(Direction::Both)
                    || !self.entrances.counts(now, flow.is_egress.into(), input, flow.is_egress, memory)
                {
                    counters.seen_twice += 1;
                } else if is_cached || flow.rate.is_none() {
                    cached.add(&flow, weight);
                    spread(sent, &flow, weight, scratch);
                } else {
                    rate = weight;
                    if let Some([start, end]) = flow.ages_ms {
                        let [oldest, newest] = prompt_ages_ms.unwrap_or([start, end]);
                        prompt_ages_ms = Some([oldest.max(start), newest.min(end)]);
                    }
                    scratch.samples.push(Sample { weight, ..flow.sample });
                }
            },
        );
        let session = &mut self.decoder.sessions.all[admitted.place];
        batch.is_rescaled =
            std::mem::take(&mut session.rates.has_begun_sampling) && roster.imposed_rate().is_none();
        lacks.on_templates(now, message.domain, |id| self.decoder.templates.has((admitted.id, id)));
        let follows_loss = stream.has_skipped || decoded.step.follows_loss;
        let departure = match prompt_ages_ms {
            Some(ages_ms) => stream.date_by_records(now, departure, ages_ms),
            None => departure,
        };
        if !admitted.is_overtaken {
            let (left, lag) = (departure.at_latest(now), stream.lag(now, self.clock, &message, &decoded));
            let is_first_loss = stream.on_next(left, now, &message, &decoded);
            let lost = Some(stream.lost_before(now, &decoded) as f32)
                .filter(|&lost| lost > 0.0 && stream.pace.has_room(left..now, lag, lost, is_first_loss));
            (stream.heard, stream.has_skipped) = (now, follows_loss && batch.read == 0);
            if at_once > 0 {
                batch.made_up = lost.unwrap_or(0.0);
                let samples = at_once as f32 + batch.made_up;
                if let Some(lost) = lost {
                    counters.lost += lost as u64;
                    let factor = samples / at_once as f32;
                    scratch
                        .samples
                        .iter_mut()
                        .for_each(|it| it.weight = (it.weight as f32 * factor + 0.5) as u32);
                }
                let skipped = decoded.step.skipped_datagrams * stream.pace.fill();
                batch.has_no_backlog = stream.pace.is_silence_explained(left, skipped);
                let (weight, is_cut) = (rate as f32, follows_loss && lost.is_none());
                let came = Came { departure, lag, count: at_once, samples, weight, follows_loss, is_cut };
                batch.span = stream.pace.place(now, came);
            }
        } else if at_once > 0 {
            batch.span = stream.pace.fill_outage(now, &departure);
        }
        if at_once < batch.read as usize {
            let format = message.domain.format;
            self.cache.take_if(|cache| cache.is_forgotten(now));
            let cache = self.cache.get_or_insert_with(|| Cache::new(sent, format));
            cache.on_lost(decoded.step.skipped_datagrams);
            cache.on_datagram(sent..now, format, cached);
            cache.follows_loss = follows_loss;
        } else if let Some(cache) = self.cache.as_mut().filter(|_| at_once == 0) {
            // The loss may show only in a datagram of templates, and records without theirs are as good as lost.
            cache.on_lost(decoded.step.skipped_datagrams + f32::from(batch.unread > 0));
        }
        decoded.records.map(drop)
    }

    /// Why its records prove no calm, however promptly they come.
    pub fn check(&self) -> Result<(), Abstention> {
        let Seen { coarsest_rate, has_other_vrf, has_listed_vrf } = self.seen;
        if coarsest_rate > 0 && self.decoder.counted_rate > COUNTER_SHORTFALL * coarsest_rate as f32 {
            return Err(Abstention::NoRate);
        }
        // The roster is likelier to have a wrong number than the router no such traffic.
        if has_other_vrf && !has_listed_vrf { Err(Abstention::NoSamples) } else { Ok(()) }
    }

    pub fn makes_up_for_loss(&self, now: Micros) -> bool {
        !self.coverage.is_partial && self.streams.iter().all(|it| it.counts_records() && !it.has_cache(now))
    }

    /// Whether its cache's records are being lost, so that they may not show a flood.
    pub fn is_cache_cut(&self) -> bool {
        self.cache.as_ref().is_some_and(|cache| cache.follows_loss)
    }

    /// What its cache shows, if it has one that is still exporting.
    pub fn describe_cache(&self, now: Micros) -> Option<Description> {
        let cache = self.cache.as_ref().filter(|cache| self.has_cache(now) && !cache.is_overdue(now))?;
        Some(cache.describe(now))
    }

    fn has_cache(&self, now: Micros) -> bool {
        self.streams.iter().any(|stream| stream.has_cache(now))
    }

    pub fn senders(&mut self, now: Micros) -> impl Iterator<Item = &mut dyn Sender> {
        let has_cache = self.has_cache(now);
        let cache = self.cache.as_mut().filter(|_| has_cache);
        let current = without_replaced(&mut self.streams, move |old, new| {
            old.domain == new.domain && old.pace.has_given_way_to(&new.pace, now)
        });
        current
            .filter(move |stream| stream.has_pace(now))
            .map(|stream| &mut stream.pace as _)
            .chain(cache.map(|cache| cache as _))
    }
}

/// Whether each VRF that a record names is listed. Routers also write 0 for one that they do not know, as for a packet
/// that they drop, so that never leaves a record out.
#[inline(never)]
fn is_chosen(listed: &Vrfs, named: [u32; 2], seen: &mut Seen) -> bool {
    let is_chosen = named.iter().all(|vrf| *vrf == 0 || listed.contains(vrf));
    seen.has_other_vrf |= !is_chosen;
    seen.has_listed_vrf |= is_chosen && named.iter().any(|vrf| listed.contains(vrf));
    is_chosen
}

/// For a router that takes each packet on its way in and again on its way out, and does not say which is which.
#[cold]
fn halve(flow: &mut Flow, weight: &mut u32, has_odd_packet: &mut bool) {
    if weight.is_multiple_of(2) {
        *weight /= 2;
    } else {
        let packets = flow.packets.saturating_add((*has_odd_packet).into());
        (flow.packets, *has_odd_packet) = (packets / 2, packets % 2 == 1);
    }
}
