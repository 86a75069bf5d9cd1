//! Which of a router's records go uncounted for want of a template or a rate, and when they begin to count.
//!
//! However small their share, they may be all of one service's traffic, which then has no normal.

use foldhash::HashMap;

use super::coverage::HARMLESS;
use super::message::Domain;
use super::rates::Origin;
use crate::timing::{Micros, SECOND};

const MOST: usize = 256;
/// Records that have not come for two of the longest timeouts are no longer sent.
const MEMORY: Micros = 120 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lack {
    Template(Domain, u16),
    /// For a sampler, a template and an interface.
    Rate(Domain, Option<u64>, u16, u64),
}

#[derive(Default)]
pub struct Lacks {
    /// When each was first and last noticed.
    open: HashMap<Lack, [Micros; 2]>,
    swept: Micros,
    /// Up to this time the router's normals are so young that any lack is harmful.
    young_until: Option<Micros>,
    /// Whether one that lasted has ended in the latest datagram.
    pub has_ended: bool,
}

impl Lacks {
    /// For a router whose normals were learned before a restart.
    pub fn restored() -> Self {
        Self { young_until: Some(0), ..Self::default() }
    }

    #[inline]
    pub fn on_datagram(&mut self, now: Micros) {
        self.young_until.get_or_insert(now + HARMLESS);
        self.has_ended = false;
        if !self.open.is_empty() && now > self.swept + SECOND {
            self.open.retain(|_, &mut [_, latest]| now <= latest + MEMORY);
            self.swept = now;
        }
    }

    pub fn on_unread(&mut self, now: Micros, domain: Domain, template: u16) {
        self.note(now, Lack::Template(domain, template));
    }

    /// Forgets the templates that have come in time. Their next records may be far off.
    #[inline]
    pub fn on_templates(&mut self, now: Micros, domain: Domain, has: impl Fn(u16) -> bool) {
        if !self.open.is_empty() {
            let young_until = self.young_until;
            self.open.retain(|lack, &mut [since, _]| {
                is_harmful(now, since, young_until)
                    || !matches!(*lack, Lack::Template(own, id) if own == domain && has(id))
            });
        }
    }

    #[inline(always)]
    pub fn on_record(&mut self, now: Micros, domain: Domain, origin: Origin, rate: Option<u32>) {
        if rate.is_none() || !self.open.is_empty() {
            self.follow(now, domain, origin, rate);
        }
    }

    #[inline(never)]
    fn follow(&mut self, now: Micros, domain: Domain, origin: Origin, rate: Option<u32>) {
        self.has_ended |= self.end(now, Lack::Template(domain, origin.template));
        let lack = Lack::Rate(domain, origin.sampler, origin.template, origin.interface);
        let Some(rate) = rate else { return self.note(now, lack) };
        if self.open.contains_key(&lack) {
            // Those of the sampler's quiet interfaces end now too, and not with their next records.
            let is_own =
                |it: &Lack| matches!(*it, Lack::Rate(own, by, ..) if (own, by) == (domain, origin.sampler));
            for lack in Vec::from_iter(self.open.keys().copied().filter(is_own)) {
                // With no rate it was counted 1 in 1.
                self.has_ended |= self.end(now, lack) && rate > 1;
            }
        }
    }

    fn note(&mut self, now: Micros, lack: Lack) {
        if self.open.len() < MOST || self.open.contains_key(&lack) {
            self.open.entry(lack).or_insert([now; 2])[1] = now;
        }
    }

    /// Whether it was open, and for long enough to spoil a normal.
    fn end(&mut self, now: Micros, lack: Lack) -> bool {
        self.open.remove(&lack).is_some_and(|[since, _]| is_harmful(now, since, self.young_until))
    }
}

fn is_harmful(now: Micros, since: Micros, young_until: Option<Micros>) -> bool {
    now >= since + HARMLESS || Some(now) < young_until
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_interfaces_lack_ends_when_its_samplers_rate_comes() {
        for (rated_s, is_harmful) in [(2, false), (32, true)] {
            let mut lacks = Lacks::restored();
            let mut play = |second: Micros, interface, rate| {
                lacks.on_datagram(second * SECOND);
                let origin = Origin { interface, ..Origin::default() };
                lacks.on_record(
                    second * SECOND,
                    Domain { format: crate::Format::Ipfix, id: 0 },
                    origin,
                    rate,
                );
                lacks.has_ended
            };
            assert!(!play(0, 1, None) && !play(rated_s - 1, 2, None));
            assert_eq!((play(rated_s, 2, Some(1000)), play(40, 1, Some(1000))), (is_harmful, false));
        }
    }
}
