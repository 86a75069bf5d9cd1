//! Reads one router's data records, by the templates and rates that it has announced.
//!
//! Work is linear in a datagram's length, and everything that a router can announce has a bound.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::clock::{Clock, ExportTime};
use super::fields::{Field, Values};
use super::flow::{Flow, TRAFFIC_FIELDS};
use super::message::{Domain, Message, is_padding, next_set, take_u16};
use super::rates::{self, RATE_FIELDS, Rates};
use super::template::{FIRST_ID, Template, V5};
use crate::headers::TunnelEnds;
use crate::health::{Format, Refused};
use crate::timing::{Micros, SECOND};

const MAX_TEMPLATES: usize = 512;
pub const MAX_DOMAINS: usize = 64;
/// A jumbo datagram of the smallest useful records holds fewer.
const MAX_RECORDS: u32 = 2048;
/// When there is no room, a template that has been neither used nor announced for this long makes way.
const MEMORY: Micros = 60 * SECOND;
/// An exporter that has given no sign of sampling for this long, or for a round of its templates, does not sample.
const RATE_WAIT: Micros = 20 * SECOND;

#[derive(Default)]
pub struct Decoder {
    templates: HashMap<(Domain, u16), Known>,
    rates: Rates,
    /// No flow's counts go back further. Some routers repeat a long flow's first start in each of its records.
    active_timeout_s: Option<u32>,
    clocks: HashMap<Domain, Clock>,
    swept: Micros,
}

struct Known {
    template: Template,
    /// As it was announced.
    bytes: Box<[u8]>,
    used: Micros,
    unsampled_from: Micros,
}

/// What is kept across a restart. A new layout needs a new variant.
#[derive(Serialize, Deserialize)]
enum Saved<R> {
    First { templates: Vec<SavedTemplate>, rates: R, active_timeout_s: Option<u32> },
}

#[derive(Serialize, Deserialize)]
struct SavedTemplate {
    domain: Domain,
    id: u16,
    is_options: bool,
    bytes: Box<[u8]>,
}

/// What the sets of one datagram share.
struct Reading<'a> {
    now: Micros,
    message: &'a Message<'a>,
    export: ExportTime,
    tunnels: &'a TunnelEnds,
    records: u32,
}

impl Decoder {
    /// Gives each record that counts traffic, and returns the number of all data records.
    /// A bad set is the error, but spoils no other.
    #[inline(always)]
    pub fn decode(
        &mut self,
        now: Micros,
        message: &Message,
        tunnels: &TunnelEnds,
        mut each: impl FnMut(Flow),
    ) -> Result<u32, Refused> {
        let Domain { format, .. } = message.domain;
        if self.clocks.len() > MAX_DOMAINS {
            self.clocks.clear();
        }
        let export = self.clocks.entry(message.domain).or_default().on_message(now, message);
        let mut reading = Reading { now, message, export, tunnels, records: 0 };
        let (mut rest, mut result) = (message.body, Ok(()));
        while !is_padding(rest) {
            let set = if format == Format::Netflow5 {
                Some((FIRST_ID, std::mem::take(&mut rest)))
            } else {
                next_set(&mut rest)
            };
            let (id, set) = set.ok_or(Refused::Malformed)?;
            result = result.and(match (format, id) {
                (Format::Netflow9, 0 | 1) | (Format::Ipfix, 2 | 3) => {
                    self.learn(now, message.domain, id % 2 == 1, set)
                }
                (_, FIRST_ID..) => self.read_set(&mut reading, id, set, &mut each),
                _ => Ok(()),
            });
        }
        result.map(|()| reading.records)
    }

    #[inline(always)]
    fn read_set(
        &mut self,
        reading: &mut Reading,
        id: u16,
        mut set: &[u8],
        each: &mut impl FnMut(Flow),
    ) -> Result<(), Refused> {
        let Reading { now, message, export, tunnels, .. } = *reading;
        let (template, may_be_unsampled) = if message.domain.format == Format::Netflow5 {
            (&*V5, true)
        } else {
            let known = self.templates.get_mut(&(message.domain, id)).ok_or(Refused::NoTemplate)?;
            known.used = now;
            (&known.template, now >= known.unsampled_from && !self.rates.is_promised)
        };
        let Template { fields, time_unit, min_length, .. } = *template;
        // Records that do not fill their set were written by another template, whose announcement we missed.
        if template.is_fixed() && !is_padding(&set[set.len() - set.len() % min_length..]) {
            return Err(Refused::Malformed);
        }
        let clock = self.clocks.entry(message.domain).or_default();
        let (mut values, mut announced) = (Values::default(), None);
        while set.len() >= min_length && (set.len() > 8 || !is_padding(set)) {
            reading.records += 1;
            template
                .read(&mut set, &mut values)
                .filter(|()| reading.records <= MAX_RECORDS)
                .ok_or(Refused::Malformed)?;
            if template.is_options {
                self.rates.on_options(message.domain, fields, &values);
                if let timeout @ 1.. = values[Field::ActiveTimeout] {
                    self.active_timeout_s = u16::try_from(timeout).ok().map(u32::from);
                }
                continue;
            }
            let mut flow = Flow::of(fields, &values, tunnels);
            if !fields.has_any(TRAFFIC_FIELDS) || flow.packets == 0 {
                continue;
            }
            let in_data =
                if fields.has_any(RATE_FIELDS) { rates::stated(fields, &values) } else { message.rate };
            flow.rate = in_data.or_else(|| {
                let (sampler, input) =
                    (values[Field::Sampler], values[Field::Input] * u64::from(self.rates.by_interface));
                let rate = match announced {
                    Some((scope, rate)) if scope == (sampler, input) => rate,
                    _ => self.rates.find(message.domain, id, sampler, input),
                };
                announced = Some(((sampler, input), rate));
                rate.or((may_be_unsampled && sampler == 0 && !flow.is_section).then_some(1))
            });
            if let Some(unit) = time_unit {
                let time = |own, other| values[if fields.has(own) { own } else { other }];
                let times = [time(Field::Start, Field::End), time(Field::End, Field::Start)];
                let [start, end] = clock.ages_ms(now, export, unit, times);
                let longest = self.active_timeout_s.map_or(u32::MAX, |timeout| timeout.saturating_mul(1000));
                flow.ages_ms = Some([start.clamp(end, end.saturating_add(longest)), end]);
            }
            each(flow);
        }
        Ok(())
    }

    #[inline(never)]
    fn learn(
        &mut self,
        now: Micros,
        domain: Domain,
        is_options: bool,
        mut set: &[u8],
    ) -> Result<(), Refused> {
        while set.len() > 4 && !is_padding(set) {
            let id = take_u16(&mut set).ok_or(Refused::BadTemplate)?;
            // A withdrawal, which has no meaning over UDP (RFC 7011, section 8.4).
            if let (Format::Ipfix, Some(rest)) = (domain.format, set.strip_prefix(&[0, 0])) {
                set = rest;
                continue;
            }
            self.learn_one(now, (domain, id), is_options, &mut set)?;
        }
        Ok(())
    }

    fn learn_one(
        &mut self,
        now: Micros,
        key: (Domain, u16),
        is_options: bool,
        set: &mut &[u8],
    ) -> Result<(), Refused> {
        // Whatever the new one is, the old one no longer holds.
        let (old, whole) = (self.templates.remove(&key), *set);
        let template = Template::parse(key.0.format, is_options, set).ok_or(Refused::BadTemplate)?;
        if self.templates.len() == MAX_TEMPLATES && now > self.swept + SECOND {
            self.templates.retain(|_, known| now <= known.used + MEMORY);
            self.swept = now;
        }
        if key.1 < FIRST_ID || self.templates.len() == MAX_TEMPLATES {
            return Err(Refused::BadTemplate);
        }
        self.rates.is_promised |= is_options && template.fields.has_any(RATE_FIELDS);
        // Exporters announce a template several times as they start, which is not yet a round.
        let is_next_round = |old: &Known| now + RATE_WAIT > old.unsampled_from + SECOND;
        let unsampled_from =
            old.map_or(now + RATE_WAIT, |old| if is_next_round(&old) { 0 } else { old.unsampled_from });
        let bytes = whole[..whole.len() - set.len()].into();
        self.templates.insert(key, Known { template, bytes, used: now, unsampled_from });
        Ok(())
    }

    /// `None` if there is nothing to keep.
    pub(crate) fn save(&self) -> Option<Vec<u8>> {
        let saved = |(&(domain, id), known): (&(Domain, u16), &Known)| SavedTemplate {
            domain,
            id,
            is_options: known.template.is_options,
            bytes: known.bytes.clone(),
        };
        let templates = self.templates.iter().map(saved).collect();
        let saved = Saved::First { templates, rates: &self.rates, active_timeout_s: self.active_timeout_s };
        postcard::to_stdvec(&saved).ok().filter(|_| !self.templates.is_empty())
    }

    pub(crate) fn restore(now: Micros, bytes: &[u8]) -> Result<Self, Refused> {
        let Saved::First { templates, rates, active_timeout_s } =
            postcard::from_bytes(bytes).map_err(|_| Refused::Malformed)?;
        let mut decoder = Self { rates, active_timeout_s, ..Self::default() };
        for SavedTemplate { domain, id, is_options, bytes } in templates {
            decoder.learn_one(now, (domain, id), is_options, &mut &bytes[..])?;
        }
        decoder.templates.values_mut().for_each(|known| known.unsampled_from = 0);
        Ok(decoder)
    }
}
