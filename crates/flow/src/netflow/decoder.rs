//! Reads one router's data records, by the templates and rates that it has announced.
//!
//! Work is linear in a datagram's length, and everything that a router can announce has a bound.

use floodwatch_model::export::{Direction, ExportSettings};

use super::clock::ExportTime;
use super::fields::{Field, Values};
use super::flow::{Counting, Flow, TRAFFIC_FIELDS};
use super::message::{Message, is_padding, next_set, take_u16};
use super::numbering::Step;
use super::rates::{self, Origin, RATE_FIELDS};
use super::sampler_counts::SamplerSet;
use super::sessions::{Admitted, Sessions};
use super::template::{FIRST_ID, Template, V5};
use super::templates::Templates;
use crate::headers::TunnelEnds;
use crate::health::{Format, Refused};
use crate::interfaces::InterfaceNames;
use crate::timing::Micros;

/// A jumbo datagram of the smallest useful records holds fewer.
const MAX_RECORDS: u32 = 2048;
/// A set may be padded to a multiple of this (RFC 7011, section 3.3.1), and not every exporter pads with zeros.
const ALIGNMENT: usize = 8;

#[derive(Default)]
pub struct Decoder {
    pub(super) templates: Templates,
    pub(super) sessions: Sessions,
    pub(crate) roster: ExportSettings,
    /// How long the datagram in hand has been on its way. Its flows' ages count from its export.
    pub(super) transit: Micros,
    /// The samplers that its records have named.
    samplers_in_use: SamplerSet,
    /// The highest sampling rate that their own counts show, or zero.
    pub(super) counted_rate: f32,
    /// Changes with anything that a record's rate depends on.
    revision: u64,
    pub(crate) names: InterfaceNames,
}

/// A part of a datagram.
pub enum Part<'a> {
    /// A record that counts traffic.
    Flow(Flow),
    /// A whole set whose template has not come.
    Unread(&'a [u8]),
}

/// A datagram that has been read.
pub struct Decoded {
    /// The number of all data records. A bad set is the error, but spoils no other.
    pub records: Result<u32, Refused>,
    pub(super) step: Step,
}

/// What the sets of one datagram share.
#[derive(Clone, Copy)]
struct Reading<'a> {
    now: Micros,
    message: &'a Message<'a>,
    /// Of its session.
    place: usize,
    export: ExportTime,
    tunnels: &'a TunnelEnds,
    records: u32,
}

impl Decoder {
    /// Finds the process that sent a datagram from this UDP port.
    #[inline]
    pub fn admit(&mut self, now: Micros, port: u16, message: &Message) -> Result<Admitted, Refused> {
        let Self { templates, sessions, revision, .. } = self;
        let before = sessions.revision();
        let has_template = |session| message.first_template().is_none_or(|id| templates.has((session, id)));
        let admitted = sessions.admit(now, port, message, has_template);
        if sessions.revision() != before {
            templates.retain(|session| sessions.place_of(session).is_some());
            *revision += 1;
        }
        admitted
    }

    /// Reads the datagram that has just been admitted.
    #[inline(always)]
    pub fn decode<'a>(
        &mut self,
        now: Micros,
        Admitted { place, is_overtaken, .. }: Admitted,
        message: &Message<'a>,
        tunnels: &TunnelEnds,
        mut each: impl FnMut(Part<'a>),
    ) -> Decoded {
        let export = self.sessions.all[place].clock.on_message(now - self.transit, message);
        let mut reading = Reading { now, message, place, export, tunnels, records: 0 };
        let (format, mut rest, mut result) = (message.domain.format, message.body, Ok(()));
        while !is_padding(rest) {
            let whole = rest;
            let set = match format {
                Format::Netflow5 => Some((FIRST_ID, std::mem::take(&mut rest))),
                _ => next_set(&mut rest),
            };
            let Some((id, set)) = set else {
                result = Err(Refused::Malformed);
                break;
            };
            let read = match (format, id) {
                (Format::Netflow9, 0 | 1) | (Format::Ipfix, 2 | 3) => {
                    self.learn(now, place, id % 2 == 1, set)
                }
                (_, FIRST_ID..) => match self.read_set::<false>(&mut reading, id, set, &mut each) {
                    Ok(true) => self.read_reverse_halves(reading, id, set, &mut each),
                    read => read.map(drop),
                },
                _ => Ok(()),
            };
            if read == Err(Refused::NoTemplate) {
                each(Part::Unread(&whole[..whole.len() - rest.len()]));
            }
            self.revision += u64::from(self.sessions.all[place].rates.settle());
            result = result.and(read);
        }
        let (session, records) = (&mut self.sessions.all[place], result.map(|()| reading.records));
        let step = match is_overtaken {
            true => session.numbering.on_overtaken(message, records.ok()),
            false => session.numbering.on_read(message, records.ok()),
        };
        session.rates.has_lost |= step.follows_loss;
        Decoded { records, step }
    }

    /// The exporter has numbered each record once, so these are not counted in the caller's `reading`.
    #[cold]
    fn read_reverse_halves<'a>(
        &mut self,
        reading: Reading,
        id: u16,
        set: &[u8],
        each: &mut impl FnMut(Part<'a>),
    ) -> Result<(), Refused> {
        self.read_set::<true>(&mut Reading { records: 0, ..reading }, id, set, each).map(drop)
    }

    /// Gives whether its records have a reverse half that is still to be read.
    #[inline(always)]
    fn read_set<'a, const IS_REVERSE: bool>(
        &mut self,
        reading: &mut Reading,
        id: u16,
        mut set: &[u8],
        each: &mut impl FnMut(Part<'a>),
    ) -> Result<bool, Refused> {
        let Reading { now, message, place, export, tunnels, .. } = *reading;
        let Self { templates, sessions: Sessions { all: sessions, .. }, revision, roster, transit, .. } =
            self;
        let (template, found, may_be_unsampled) = if message.domain.format == Format::Netflow5 {
            (&*V5, &mut None, true)
        } else {
            let known = templates.for_use(now, (sessions[place].id, id)).ok_or(Refused::NoTemplate)?;
            (
                known.template.reverse.as_deref().filter(|_| IS_REVERSE).unwrap_or(&known.template),
                &mut known.rate,
                now >= known.unsampled_from && !sessions[place].rates.is_promised,
            )
        };
        let Template { fields, time_unit, min_length, .. } = *template;
        // Records that do not fill their set were written by another template, whose announcement we missed.
        let left_over = &set[set.len() - set.len() % min_length..];
        if template.is_fixed() && left_over.len() >= ALIGNMENT && !is_padding(left_over) {
            return Err(Refused::Malformed);
        }
        let listed_timeout_ms = roster.active_timeout_s.map(|timeout_s| 1000 * u32::from(timeout_s.get()));
        let stated_timeout_ms = sessions[place].rates.timeout_ms(id);
        let timeout_ms =
            listed_timeout_ms.filter(|_| roster.overrule).or(stated_timeout_ms).or(listed_timeout_ms);
        let fixed_rate = roster.imposed_rate().or(message.rate(roster.sampling_rate));
        let is_direction_imposed = roster.imposed_direction().is_some();
        let (mut values, mut last_packets) = (Values::default(), 0);
        while set.len() >= min_length && (set.len() > ALIGNMENT || !is_padding(set)) {
            reading.records += 1;
            let digests = move || template.digests(set);
            if reading.records > MAX_RECORDS || template.read(&mut set, &mut values).is_none() {
                return Err(Refused::Malformed);
            }
            let session = &mut sessions[place];
            if template.is_options {
                self.names
                    .learn(values[Field::Input].max(values[Field::Output]) as u32, values.interface_name);
                session.rates.on_options(now, fields, &values);
                session.sampler_counts.on_options(now, fields, &values, digests);
                continue;
            }
            let mut flow = Flow::of(template, &values, tunnels, &mut session.shown);
            if !fields.has_any(TRAFFIC_FIELDS) || flow.packets == 0 {
                continue;
            }
            session.has_traffic = true;
            flow.timeout_ms = timeout_ms;
            flow.has_direction &= !is_direction_imposed;
            if !flow.has_direction {
                flow.is_egress = roster.direction == Some(Direction::Egress);
            }
            // Both halves pass the same port, one on its way in and one on its way out.
            flow.is_egress ^= IS_REVERSE && (flow.has_direction || roster.direction != Some(Direction::Both));
            let times = session.clock.times(now - *transit, export, time_unit, fields, &values);
            let times = session.clock.without_lag(now - *transit, times);
            let is_single = flow.packets == 1;
            flow.ages_ms = times.ages_ms(is_single);
            flow.rate = if fixed_rate.is_none() && fields.has_any(RATE_FIELDS) {
                rates::stated(fields, &values)
            } else {
                fixed_rate
            };
            if !session.clock.has_shown_duration {
                let rate = flow.rate.or(found.and_then(|(_, rate)| rate));
                let before = std::mem::replace(&mut last_packets, flow.packets);
                session.has_shown_cache |=
                    flow.shows_cache(rate.or(roster.sampling_rate.map(u32::from)), before);
            }
            if !is_single || matches!(flow.counting, Counting::Update | Counting::Teardown) {
                let written_ages_ms = flow.ages_ms.filter(|_| times.has_both());
                // A start that has never differed from its end says nothing, if the exporter is known to have a cache.
                let is_dubious = times.has_both()
                    && !session.clock.has_shown_duration
                    && flow.counting == Counting::Delta
                    && (timeout_ms.is_some() || session.has_shown_cache);
                let start = times.written_start.filter(|_| !is_dubious);
                let is_guessed = start.is_none() && timeout_ms.or(session.long_flows.interval_ms()).is_none();
                session.long_flows.since_record_before(now, &mut flow, &values, digests, start, timeout_ms);
                flow.lacks_usual_start = fields.has(Field::Start) && is_guessed;
                if flow.packets == 0 {
                    continue;
                }
                flow.has_packet_times = written_ages_ms.is_some() && flow.ages_ms == written_ages_ms;
            }
            flow.origin = Origin {
                session: session.id,
                template: id,
                sampler: fields.has(Field::Sampler).then(|| values[Field::Sampler]),
                interface: if flow.is_egress { values[Field::Output] } else { values[Field::Input] },
            };
            if flow.rate.is_none() {
                sessions[place].rates.on_packets(&flow.sample, flow.packets);
                let asked = (*revision, flow.origin);
                flow.rate = match *found {
                    Some((known, rate)) if known == asked => rate,
                    _ => found.insert((asked, rates::find(sessions, &sessions[place], flow.origin))).1,
                };
                let is_zero = |field| values[field] == 0;
                flow.seems_unsampled = flow.rate.is_none()
                    && may_be_unsampled
                    && is_zero(Field::Sampler)
                    && RATE_FIELDS.into_iter().all(is_zero);
            }
            self.samplers_in_use.add(flow.origin.sampler);
            each(Part::Flow(flow));
        }
        if template.is_options && fields.has(Field::PacketsObserved) {
            sessions[place].sampler_counts.forget_removed(now);
            self.counted_rate = sessions
                .iter()
                .map(|it| it.sampler_counts.coarsest_rate(self.samplers_in_use))
                .fold(0.0, f32::max);
        }
        Ok(template.reverse.is_some())
    }

    #[inline(never)]
    fn learn(&mut self, now: Micros, place: usize, is_options: bool, mut set: &[u8]) -> Result<(), Refused> {
        let session = &mut self.sessions.all[place];
        while set.len() > 4 && !is_padding(set) {
            let key = (session.id, take_u16(&mut set).ok_or(Refused::BadTemplate)?);
            // A withdrawal, which has no meaning over UDP (RFC 7011, section 8.4).
            if let (Format::Ipfix, Some(rest)) = (session.domain.format, set.strip_prefix(&[0, 0])) {
                set = rest;
                continue;
            }
            if !is_options && self.templates.has(key) {
                session.rates.on_round(now);
            }
            let known = self.templates.learn(now, session.domain.format, key, is_options, &mut set)?;
            session.rates.is_promised |= is_options && known.template.fields.has_any(RATE_FIELDS);
            self.revision +=
                u64::from(!is_options && !std::mem::replace(&mut session.describes_traffic, true));
        }
        Ok(())
    }

    /// The rate that has been announced by now for an earlier record.
    pub fn rate_of(&self, flow: &Flow) -> Option<u32> {
        let all = &self.sessions.all;
        rates::find(all, &all[self.sessions.place_of(flow.origin.session)?], flow.origin)
    }

    /// Changes when a template becomes known.
    pub fn templates_learned(&self) -> u64 {
        self.templates.learned
    }
}
