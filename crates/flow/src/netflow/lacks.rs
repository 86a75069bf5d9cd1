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
        // With no rate it was counted 1 in 1.
        if self.end(now, lack) && rate > 1 {
            self.has_ended = true;
            // The sampler's quiet interfaces would each end theirs later.
            self.open.retain(
                |it, _| !matches!(*it, Lack::Rate(own, by, ..) if (own, by) == (domain, origin.sampler)),
            );
        }
    }

    fn note(&mut self, now: Micros, lack: Lack) {
        if self.open.len() < MOST || self.open.contains_key(&lack) {
            self.open.entry(lack).or_insert([now; 2])[1] = now;
        }
    }

    /// Whether it was open, and for long enough to spoil a normal.
    fn end(&mut self, now: Micros, lack: Lack) -> bool {
        self.open
            .remove(&lack)
            .is_some_and(|[since, _]| now >= since + HARMLESS || Some(now) < self.young_until)
    }
}
