//! Follows one router's sFlow.

use floodwatch_model::export::Direction;
use floodwatch_model::sample::Sample;

use super::ports::Ports;
use super::run::{self, with_samples};
use super::samplers::{DropTrail, Samplers};
use super::stream::Streams;
use super::ways::Way;
use super::wire::{Datagram, Origin, PortCount, Record};
use crate::batch::Batch;
use crate::entrances::{Entrances, is_no_port};
use crate::habits::{SenderName, Timing};
use crate::health::{Counters, Format, Refused};
use crate::interfaces::InterfaceNames;
use crate::scratch::Scratch;
use crate::settings::Settings;
use crate::timing::{Arrival, Came, ClockMark, MAX_GAP, Micros, Pace};
use crate::watermark::Sender;

#[derive(Default)]
pub struct Feed {
    streams: Streams,
    pub samplers: Samplers,
    entrances: Entrances,
    /// Only by samples that were surely taken on the way in.
    sure_entrances: Entrances,
    ports: Option<Box<Ports>>,
    /// As those last gave it. They are seldom in the cache.
    outrun_until: Micros,
    pub(crate) names: InterfaceNames,
}

impl Feed {
    pub fn paces(&self) -> impl Iterator<Item = &Pace> + Clone {
        self.streams.iter().map(|stream| &stream.pace)
    }

    pub fn senders(&mut self, now: Micros) -> impl Iterator<Item = &mut dyn Sender> {
        self.streams.current(now).map(|stream| &mut stream.pace as _)
    }

    pub fn marks(&self) -> impl Iterator<Item = (SenderName, ClockMark)> {
        self.streams.iter().filter_map(|it| Some(((Format::Sflow, it.sub_agent), it.clock.mark()?)))
    }

    pub fn timings(&mut self) -> impl Iterator<Item = Timing<'_>> {
        self.streams.iter_mut().map(|it| ((Format::Sflow, it.sub_agent), &mut it.clock, &mut it.pace))
    }

    #[inline]
    pub fn only_pace(&self) -> Option<&Pace> {
        let mut paces = self.paces();
        paces.next().filter(|_| paces.next().is_none())
    }

    #[inline]
    pub fn only_pace_mut(&mut self) -> Option<&mut Pace> {
        let mut paces = self.streams.iter_mut().map(|stream| &mut stream.pace);
        paces.next().filter(|_| paces.next().is_none())
    }

    /// Whether a port's own counter shows far more traffic than its samples do.
    pub fn is_outrun(&self, now: Micros) -> bool {
        now < self.outrun_until
    }

    /// An error may come with the good samples of the same datagram.
    pub fn on_datagram(
        &mut self,
        now: Micros,
        bytes: &[u8],
        settings: &Settings,
        scratch: &mut Scratch,
        counters: &mut Counters,
        batch: &mut Batch,
    ) -> Result<(), Refused> {
        let datagram = Datagram::open(bytes)?;
        let stream = self.streams.of(now, &datagram)?;
        let departure = stream.clock.departure(now, datagram.uptime_ms);
        let (lost, own_past) = match stream.numbers.admit(now, datagram.fingerprint()) {
            Arrival::Duplicate => return Err(Refused::Duplicate),
            Arrival::Next(lost) => (Some(lost), None),
            late => match (late, stream.pace.fill_outage(now, &departure)) {
                (Arrival::WrittenOff, None) => return Ok(()),
                (_, own_past) => (None, own_past),
            },
        };
        let rate = stream.pace.weight().max(1.0);
        let roster = &settings.roster;
        let decoded = read_samples(&datagram, settings, scratch, batch, &mut |count, name| {
            self.names.learn(count.port, name);
            let sampled = self.samplers.on_count(now, stream.id, count);
            let ports = self.ports.get_or_insert_default();
            ports.on_count(now, count, sampled, rate);
            self.outrun_until = ports.outrun_samples_until();
        });
        self.samplers.prefetch_for(stream.id, &scratch.runs);
        let (read, mut repeats, mut all_rated) = (scratch.samples.len(), 0, true);
        let mut trail = DropTrail { latest: stream.drops, only_grew: true, lost: lost.unwrap_or(0) };
        scratch.samplers.clear();
        let are_both_listed = roster.direction == Some(Direction::Both);
        let is_one_way = roster.imposed_direction().is_some() && !are_both_listed;
        for run in &mut scratch.runs {
            let Origin { sampler, input, rate, .. } = run.origin;
            trail = DropTrail {
                latest: run.last.drops,
                only_grew: trail.only_grew && run.first.drops >= trail.latest,
                ..trail
            };
            run.place = self.samplers.note(now, stream.id, run, &mut scratch.samplers);
            let lag = || self.ports.as_ref()?.lag_of(sampler);
            run.is_repeat = match self.samplers.way(now, run, are_both_listed, lag) {
                _ if is_one_way => false,
                Way::Out | Way::CountedOut if are_both_listed && is_no_port(input) => true,
                Way::Either { is_repeat } => is_repeat,
                Way::CountedOut => !self.sure_entrances.counts(now, sampler, input, true, MAX_GAP),
                way => {
                    if way == Way::In {
                        self.sure_entrances.counts(now, sampler, input, false, MAX_GAP);
                    }
                    !self.entrances.counts(now, sampler, input, way == Way::Out, MAX_GAP)
                }
            };
            repeats += run.count * u32::from(run.is_repeat);
            all_rated &= rate > 0;
        }
        // Some agents' datagram numbers skip with nothing lost.
        stream.has_skipped |= lost > Some(0);
        let follows_loss = stream.has_skipped && !self.samplers.are_unbroken(&scratch.samplers);
        let mut is_first_loss = false;
        if let Some(lost) = lost {
            is_first_loss = stream.holes.on_next(now, datagram.stamp(), lost > 0);
            stream.uptime.observe(now, datagram.uptime_ms);
            stream.clock.on_datagram(now, datagram.uptime_ms, None);
        }
        // Each port notices a loss only at its own next sample, so the bound lingers. After an outage, a few
        // samples would stand for too much.
        let (sent, skipped) =
            (departure.at_latest(now), lost.unwrap_or(0) as f32 * stream.pace.fill().max(read as f32));
        let is_made_up = now <= stream.heard + MAX_GAP
            && (skipped == 0.0
                || stream.pace.has_room(sent..now, stream.clock.lag(), skipped, is_first_loss));
        stream.missing = if is_made_up { (0.875 * stream.missing + 2.0 * skipped).floor() } else { 0.0 };
        if skipped > 0.0 && !is_made_up {
            stream.cut_at = now;
        }
        let (missed, is_plain) = self.samplers.weigh(now, stream, lost.map(|_| trail), scratch, counters);
        stream.heard = now;
        (batch.read, batch.made_up) = (read as u32, missed);
        if repeats > 0 || !all_rated || !is_plain {
            let repeated = with_samples(&scratch.runs, &mut scratch.samples).filter(|(run, _)| run.is_repeat);
            repeated.flat_map(|(_, samples)| samples).for_each(|sample| sample.weight = 0);
            scratch.samples.retain(|sample| sample.weight > 0);
            batch.unrated = batch.read - repeats - scratch.samples.len() as u32;
            counters.seen_twice += u64::from(repeats);
        }

        // Delivering nothing vouches for an idle link, which takes proof.
        let mut is_idle =
            || decoded.is_ok() && self.ports.as_mut().is_some_and(|ports| ports.are_idle(now, rate));
        if own_past.is_some() {
            batch.span = own_past.filter(|_| read > 0);
        } else if read > 0 || (stream.pace.gap(sent) > MAX_GAP / 4 && is_idle()) {
            let samples = read as f32 + missed;
            let weight =
                scratch.samples.last().map_or(rate, |last| last.weight as f32 * read as f32 / samples);
            batch.has_no_backlog =
                stream.pace.is_silence_explained(sent, if follows_loss { skipped } else { 0.0 });
            let is_cut = skipped > 0.0 && missed == 0.0;
            let came = Came {
                departure,
                lag: stream.clock.lag(),
                count: read,
                samples,
                weight,
                follows_loss,
                is_cut,
            };
            (batch.span, stream.has_skipped) = (stream.pace.place(now, came), false);
        }
        decoded
    }
}

/// Puts the samples, at their stated rates, and their runs into `scratch`. Inlined, its loop runs out of registers.
#[inline(never)]
fn read_samples(
    datagram: &Datagram,
    Settings { tunnels, roster }: &Settings,
    scratch: &mut Scratch,
    batch: &mut Batch,
    on_count: &mut dyn FnMut(PortCount, &[u8]),
) -> Result<(), Refused> {
    scratch.runs.clear();
    let (listed_rate, imposed_rate) = (roster.sampling_rate.map_or(0, u32::from), roster.imposed_rate());
    datagram.records(
        tunnels,
        #[inline(always)]
        |record| match record {
            Record::Flow(mut flow) => {
                if let Some(rate) = imposed_rate.filter(|&rate| rate != flow.origin.rate) {
                    // An agent that has the rate wrong may reckon its pool by that.
                    (flow.origin.rate, flow.counts.pool) = (rate, 0);
                } else if flow.origin.rate == 0 {
                    (flow.origin.rate, batch.lacks_rate) = (listed_rate, true);
                }
                batch.unreadable += u32::from(!flow.reading.is_readable);
                scratch.samples.push(Sample { weight: flow.origin.rate, ..flow.reading.sample });
                run::extend(&mut scratch.runs, flow.origin, flow.counts);
            }
            Record::Counters(count, name) => on_count(count, name),
        },
    )
}
