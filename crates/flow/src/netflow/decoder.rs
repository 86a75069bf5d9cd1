//! Reads one router's data records, by the templates and rates that it has announced.
//!
//! Work is linear in a datagram's length, and everything that a router can announce has a bound.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::clock::{Clock, ExportTime};
use super::fields::{Field, Values};
use super::flow::{Flow, TRAFFIC_FIELDS};
use super::message::{Domain, Message, is_padding, next_set, take_u16};
use super::rates::{self, Found, RATE_FIELDS, Rates};
use super::template::{FIRST_ID, Template, V5};
use super::templates::{SavedTemplate, Templates};
use crate::headers::TunnelEnds;
use crate::health::{Format, Refused};
use crate::timing::Micros;

pub const MAX_DOMAINS: usize = 64;
/// A jumbo datagram of the smallest useful records holds fewer.
const MAX_RECORDS: u32 = 2048;

#[derive(Default)]
pub struct Decoder {
    templates: Templates,
    rates: Rates,
    pub(super) active_timeout_s: Option<u16>,
    clocks: SmallVec<[(Domain, Clock); 1]>,
}

/// What is kept across a restart. A new layout needs a new variant.
#[derive(Serialize, Deserialize)]
enum Saved<R> {
    First { templates: Vec<SavedTemplate>, rates: R, active_timeout_s: Option<u16> },
}

/// What the sets of one datagram share.
struct Reading<'a> {
    now: Micros,
    message: &'a Message<'a>,
    /// Its place in `clocks`.
    clock: usize,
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
        let (format, clock) = (message.domain.format, self.clock_of(message.domain));
        let export = self.clocks[clock].1.on_message(now, message);
        let mut reading = Reading { now, message, clock, export, tunnels, records: 0 };
        let (mut rest, mut result) = (message.body, Ok(()));
        while !is_padding(rest) {
            let (id, set) = match format {
                Format::Netflow5 => (FIRST_ID, std::mem::take(&mut rest)),
                _ => next_set(&mut rest).ok_or(Refused::Malformed)?,
            };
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

    #[inline]
    fn clock_of(&mut self, domain: Domain) -> usize {
        self.clocks.iter().position(|clock| clock.0 == domain).unwrap_or_else(|| {
            if self.clocks.len() == MAX_DOMAINS {
                self.clocks.remove(0);
            }
            self.clocks.push((domain, Clock::default()));
            self.clocks.len() - 1
        })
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
        let (template, found, may_be_unsampled) = if message.domain.format == Format::Netflow5 {
            (&*V5, &mut Found::default(), true)
        } else {
            let known = self.templates.for_use(now, (message.domain, id)).ok_or(Refused::NoTemplate)?;
            (&known.template, &mut known.rate, now >= known.unsampled_from && !self.rates.is_promised)
        };
        let Template { fields, time_unit, min_length, .. } = *template;
        // Records that do not fill their set were written by another template, whose announcement we missed.
        if template.is_fixed() && !is_padding(&set[set.len() - set.len() % min_length..]) {
            return Err(Refused::Malformed);
        }
        let (clock, mut values) = (&mut self.clocks[reading.clock].1, Values::default());

        let time = |own, other| if fields.has(own) { own } else { other };
        let times = [time(Field::Start, Field::End), time(Field::End, Field::Start)];
        while set.len() >= min_length && (set.len() > 8 || !is_padding(set)) {
            reading.records += 1;
            if reading.records > MAX_RECORDS || template.read(&mut set, &mut values).is_none() {
                return Err(Refused::Malformed);
            }
            if template.is_options {
                self.rates.on_options(message.domain, fields, &values);
                if let timeout @ 1.. = values[Field::ActiveTimeout] {
                    self.active_timeout_s = u16::try_from(timeout).ok();
                }
                continue;
            }
            let mut flow = Flow::of(fields, &values, tunnels);
            if !fields.has_any(TRAFFIC_FIELDS) || flow.packets == 0 {
                continue;
            }
            flow.rate =
                if fields.has_any(RATE_FIELDS) { rates::stated(fields, &values) } else { message.rate };
            if flow.rate.is_none() {
                flow.rate = self.rates.find((message.domain, id), &values, found);
                flow.seems_unsampled = may_be_unsampled && values[Field::Sampler] == 0;
            }
            if let Some(unit) = time_unit {
                let [start, end] = clock.ages_ms(now, export, unit, [values[times[0]], values[times[1]]]);
                flow.ages_ms = Some([start.max(end), end]);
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
            let template = self.templates.learn(now, (domain, id), is_options, &mut set)?;
            self.rates.is_promised |= is_options && template.fields.has_any(RATE_FIELDS);
        }
        Ok(())
    }

    /// `None` if there is nothing to keep.
    pub(crate) fn save(&self) -> Option<Vec<u8>> {
        let templates = Some(self.templates.save()).filter(|templates| !templates.is_empty())?;
        postcard::to_stdvec(&Saved::First {
            templates,
            rates: &self.rates,
            active_timeout_s: self.active_timeout_s,
        })
        .ok()
    }

    pub(crate) fn restore(bytes: &[u8]) -> Result<Self, Refused> {
        let Saved::First { templates, rates, active_timeout_s } =
            postcard::from_bytes(bytes).map_err(|_| Refused::Malformed)?;
        Ok(Self {
            templates: Templates::restore(templates)?,
            rates,
            active_timeout_s,
            clocks: SmallVec::new(),
        })
    }
}
