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
use crate::entrances::Entrances;
use crate::headers::TunnelEnds;
use crate::health::{Counters, Refused};
use crate::quality::MOST_LOST;
use crate::scratch::Scratch;
use crate::settings::Settings;
use crate::timing::{Arrival, Came, Dating, Departure, MAX_GAP, Micros, Pace};
use crate::watermark::Sender;

#[derive(Default)]
pub struct Feed {
    streams: Streams,
    samplers: Samplers,
    entrances: Entrances,
    /// Only by samples that were surely taken on the way in.
    sure_entrances: Entrances,
    ports: Option<Box<Ports>>,
}

impl Feed {
    pub fn paces(&self) -> impl Iterator<Item = &Pace> + Clone {
        self.streams.iter().map(|stream| &stream.pace)
    }

    pub fn senders(&mut self, now: Micros) -> impl Iterator<Item = &mut dyn Sender> {
        self.streams.current(now).map(|stream| &mut stream.pace as _)
    }

    #[inline]
    pub fn only_pace(&self) -> Option<&Pace> {
        let mut paces = self.paces();
        paces.next().filter(|_| paces.next().is_none())
    }

    /// Whether a port's own counter shows far more traffic than its samples do.
    pub fn is_outrun(&self, now: Micros) -> bool {
        self.ports.as_ref().is_some_and(|ports| ports.outrun_samples(now))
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
        let lost = match stream.numbers.admit(datagram.sequence, datagram.fingerprint()) {
            Arrival::Duplicate => return Err(Refused::Duplicate),
            Arrival::WrittenOff => return Ok(()),
            Arrival::Late => None,
            Arrival::Next(lost) => Some(lost),
        };
        let recently = stream.uptime.sent(now, datagram.uptime_ms);
        let departure = match settings.dating {
            Dating::Recent => Departure::At(recently),
            Dating::Exact => stream.clock.departure(now, datagram.uptime_ms),
        };
        let rate = stream.pace.weight().max(1.0);
        let listed_rate = settings.roster.sampling_rate.map_or(0, u32::from);
        let decoded = read_samples(&datagram, &settings.tunnels, listed_rate, scratch, batch, &mut |count| {
            let sampled = self.samplers.on_count(now, stream.id, count);
            self.ports.get_or_insert_default().on_count(now, count, sampled, rate);
        });
        let (read, mut repeats, mut all_rated) = (scratch.samples.len(), 0, true);
        let mut trail = DropTrail { latest: stream.drops, only_grew: true, lost: lost.unwrap_or(0) };
        scratch.samplers.clear();
        for run in &mut scratch.runs {
            let Origin { sampler, input, rate, .. } = run.origin;
            trail = DropTrail {
                latest: run.last.drops,
                only_grew: trail.only_grew && run.first.drops >= trail.latest,
                ..trail
            };
            run.place = self.samplers.note(now, stream.id, run, &mut scratch.samplers);
            let lag = || self.ports.as_ref()?.lag_of(sampler);
            run.is_repeat =
                match self.samplers.way(now, run, settings.roster.direction == Some(Direction::Both), lag) {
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
        stream.clock.on_datagram(now, datagram.uptime_ms, None, follows_loss);
        // After a long outage the numbers are so far on that they begin a new stream.
        let is_new =
            stream.id > 1 && stream.heard == now && stream.pace.fill() == 0.0 && datagram.sequence > 1;
        batch.lost_datagrams = if is_new { MOST_LOST } else { lost.filter(|_| follows_loss).unwrap_or(0) };
        // Each port notices a loss only at its own next sample, so the bound lingers. After an outage, a few
        // samples would stand for too much.
        let most_lost = 2.0 * lost.unwrap_or(0) as f32 * stream.pace.fill().max(read as f32);
        stream.missing =
            if now > stream.heard + MAX_GAP { 0.0 } else { (0.875 * stream.missing + most_lost).floor() };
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
        if read > 0 || (stream.pace.gap(departure.at_latest(now)) > MAX_GAP / 4 && is_idle()) {
            let samples = read as f32 + missed;
            let weight =
                scratch.samples.last().map_or(rate, |last| last.weight as f32 * read as f32 / samples);
            let is_cut = most_lost > 0.0 && missed == 0.0;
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
    tunnels: &TunnelEnds,
    listed_rate: u32,
    scratch: &mut Scratch,
    batch: &mut Batch,
    on_count: &mut dyn FnMut(PortCount),
) -> Result<(), Refused> {
    scratch.runs.clear();
    datagram.records(
        tunnels,
        #[inline(always)]
        |record| match record {
            Record::Flow(mut flow) => {
                if flow.origin.rate == 0 {
                    (flow.origin.rate, batch.lacks_rate) = (listed_rate, true);
                }
                batch.unreadable += u32::from(!flow.reading.is_readable);
                scratch.samples.push(Sample { weight: flow.origin.rate, ..flow.reading.sample });
                run::extend(&mut scratch.runs, flow.origin, flow.counts);
            }
            Record::Counters(count) => on_count(count),
        },
    )
}
