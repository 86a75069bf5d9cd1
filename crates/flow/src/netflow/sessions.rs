//! The exporting processes inside one router, such as its line cards.
//!
//! Templates, rates and numbers belong to a domain and a source port (RFC 7011, section 8.4). But NAT, a replicator
//! or a second path can change a process's port, so a datagram from a new port may go on with an old session.

use smallvec::SmallVec;

use super::clock::Clock;
use super::long_flows::LongFlows;
use super::message::{Domain, Message};
use super::numbering::Numbering;
use super::rates::Rates;
use super::sampler_counts::SamplerCounts;
use super::shown::Shown;
use crate::health::Refused;
use crate::timing::{MILLISECOND, Micros, SECOND};

pub const MAX_SESSIONS: usize = 64;
/// A process that has been silent for the longest cache timeout has gone.
const MEMORY: Micros = 60 * SECOND;
/// Numbers that are this close can be one process's, after some loss or out of order.
const NEAR: u32 = 1024;
/// How far an uptime may be from our own count.
const UPTIME_SLACK_MS: u32 = 3000;

pub struct Session {
    /// Never used again by this router, so that nothing outlives its session.
    pub id: u32,
    pub domain: Domain,
    /// Unknown if an earlier release saved it.
    pub port: Option<u16>,
    pub heard: Micros,
    /// Its longest recent pause, and when that ended.
    pause: (Micros, Micros),
    uptime_ms: Option<u32>,
    /// Whether it has announced a template for traffic, and whether it has sent any since we started.
    pub describes_traffic: bool,
    pub has_traffic: bool,
    /// Whether any of its records must have waited in a cache.
    pub has_shown_cache: bool,
    pub numbering: Numbering,
    pub clock: Clock,
    pub rates: Rates,
    pub sampler_counts: SamplerCounts,
    pub shown: Shown,
    pub long_flows: LongFlows,
}

#[derive(Default)]
pub struct Sessions {
    pub all: SmallVec<[Session; 1]>,
    made: u32,
}

/// The session that a datagram belongs to.
#[derive(Clone, Copy)]
pub struct Admitted {
    pub(super) place: usize,
    pub(super) id: u32,
    /// Whether the same datagram has just come, perhaps by another way.
    pub is_copy: bool,
    /// Whether it is known to have been overtaken.
    pub(super) is_overtaken: bool,
}

impl Sessions {
    /// `has_template` says whether a session could read the datagram's first set.
    #[inline]
    pub fn admit(
        &mut self,
        now: Micros,
        port: u16,
        message: &Message,
        has_template: impl Fn(u32) -> bool,
    ) -> Result<Admitted, Refused> {
        let fingerprint = message.fingerprint();
        let own = self.all.iter().position(|it| it.domain == message.domain && it.port == Some(port));
        // Two processes can send the very same templates, above all if they start together.
        let is_original = |it: &Session| {
            it.domain == message.domain
                && it.numbering.has_seen(now, message, fingerprint)
                && (it.port == Some(port)
                    || (!message.is_first() && (own.is_none() || message.has_records())))
        };
        if let Some(place) = self.all.iter().position(is_original) {
            let id = self.all[place].id;
            // One process that comes by two ways is one session, or each would take the other's share for lost.
            let twin = own.filter(|&own| own != place).inspect(|&own| drop(self.all.remove(own)));
            let place = place - usize::from(twin.is_some_and(|twin| twin < place));
            return Ok(Admitted { place, id, is_copy: true, is_overtaken: false });
        }
        let place = match own {
            Some(place) if !self.all[place].has_restarted(now, message) => place,
            _ => self.find(now, own, message, has_template)?,
        };
        let session = &mut self.all[place];
        let pause = now.saturating_sub(session.heard);
        if pause > session.pause.0 || now > session.pause.1 + MEMORY {
            session.pause = (pause, now);
        }
        (session.port, session.heard, session.uptime_ms) = (Some(port), now, message.uptime_ms);
        session.numbering.remember(now, message, fingerprint);
        Ok(Admitted { place, id: session.id, is_copy: false, is_overtaken: false })
    }

    #[cold]
    fn find(
        &mut self,
        now: Micros,
        restarted: Option<usize>,
        message: &Message,
        has_template: impl Fn(u32) -> bool,
    ) -> Result<usize, Refused> {
        if let Some(place) = restarted {
            self.all.remove(place);
            return self.add(now, message.domain);
        }
        let goes_on = |it: &Session| match message.announces() {
            true => !message.is_first() && (it.port.is_none() || it.numbering.is_next(message)),
            // It is no other process's, or that one is not at work.
            false => {
                has_template(it.id)
                    && (it.is_near(message)
                        || !it.has_traffic
                        || it.has_gone(now)
                        || it.resumes(now, message))
            }
        };
        let siblings =
            self.all.iter().enumerate().filter(|(_, it)| it.domain == message.domain && goes_on(it));
        match siblings.max_by_key(|(_, it)| (it.is_near(message), it.heard)) {
            Some((place, _)) => Ok(place),
            None if message.has_only_records() => Err(Refused::NoTemplate),
            None => self.add(now, message.domain),
        }
    }

    pub fn add(&mut self, now: Micros, domain: Domain) -> Result<usize, Refused> {
        if self.all.len() == MAX_SESSIONS {
            let oldest = (0..MAX_SESSIONS).min_by_key(|&place| self.all[place].heard);
            let gone =
                oldest.filter(|&place| self.all[place].has_gone(now)).ok_or(Refused::TooManyStreams)?;
            self.all.remove(gone);
        }
        self.made = self.made.wrapping_add(1);
        let (numbering, clock, rates, shown, long_flows) = Default::default();
        self.all.push(Session {
            id: self.made,
            domain,
            port: None,
            heard: now,
            pause: (0, now),
            uptime_ms: None,
            describes_traffic: false,
            has_traffic: false,
            has_shown_cache: false,
            numbering,
            clock,
            rates,
            sampler_counts: SamplerCounts::default(),
            shown,
            long_flows,
        });
        Ok(self.all.len() - 1)
    }

    /// Changes whenever a session comes or goes.
    #[inline]
    pub fn revision(&self) -> (u32, usize) {
        (self.made, self.all.len())
    }

    pub fn place_of(&self, id: u32) -> Option<usize> {
        self.all.iter().position(|session| session.id == id)
    }
}

impl Session {
    fn has_gone(&self, now: Micros) -> bool {
        now > self.heard + MEMORY
    }

    /// Whether it has fallen silent against its habit, and these numbers go on from its own, as after an outage.
    fn resumes(&self, now: Micros, message: &Message) -> bool {
        now > self.heard + SECOND.max(4 * self.pause.0) && self.numbering.is_beyond(message)
    }

    fn is_near(&self, message: &Message) -> bool {
        self.numbering.distance(message).is_some_and(|distance| distance <= NEAR)
    }

    /// Whether its uptime or its numbers have begun again. It may then no longer sample as it did.
    #[inline]
    fn has_restarted(&self, now: Micros, message: &Message) -> bool {
        let is_rebooted = |(uptime, before): (u32, u32)| {
            uptime.wrapping_sub(before).cast_signed() < -UPTIME_SLACK_MS.cast_signed()
                && Micros::from(uptime.saturating_sub(UPTIME_SLACK_MS)) * MILLISECOND
                    <= now.saturating_sub(self.heard)
        };
        message.uptime_ms.zip(self.uptime_ms).is_some_and(is_rebooted)
            || (message.is_first()
                && !self.numbering.is_next(message)
                && self.numbering.distance(message).is_some_and(|distance| distance > 1))
    }
}
