//! The senders inside one router: its line cards, and processes that share an agent's address.

use std::net::IpAddr;

use smallvec::SmallVec;

use super::wire::Datagram;
use crate::health::Refused;
use crate::timing::{ExportClock, Holes, MAX_GAP, Micros, Numbers, Pace, Uptime};
use crate::watermark::without_replaced;

const MAX_STREAMS: usize = 64;

/// One sender, which numbers and batches its datagrams by itself.
pub struct Stream {
    agent: IpAddr,
    pub sub_agent: u32,
    /// Never used again by this router, so that no sampler outlives its stream.
    pub id: u32,
    /// The stream whose bytes it began by repeating, in a pause of that one, and when. It is that sender begun again,
    /// as when a capture is played in a loop, unless the other goes on.
    repeats: Option<(u32, Micros)>,
    /// The count of drops in its latest sample.
    pub drops: u32,
    /// Samples that missing datagrams may have held, and that no sampler has missed yet.
    pub missing: f32,
    /// Samples that ports have missed over a longer time than their datagram's span, and that have not counted yet.
    pub owed: f32,
    /// Whether datagrams have been lost since its latest samples.
    pub has_skipped: bool,
    pub heard: Micros,
    /// When its latest loss showed that is not made up for. That time is left out of its coverage instead.
    pub cut_at: Micros,
    pub numbers: Numbers,
    pub holes: Holes,
    pub uptime: Uptime,
    pub clock: ExportClock,
    pub pace: Pace,
}

#[derive(Default)]
pub struct Streams {
    all: SmallVec<[Stream; 1]>,
    made: u32,
}

impl Streams {
    pub fn iter(&self) -> impl Iterator<Item = &Stream> + Clone {
        self.all.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Stream> {
        self.all.iter_mut()
    }

    /// Without those that have restarted, whose traffic a later stream of the same name now carries.
    pub fn current(&mut self, now: Micros) -> impl Iterator<Item = &mut Stream> {
        without_replaced(&mut self.all, move |old, new| {
            (old.agent, old.sub_agent) == (new.agent, new.sub_agent)
                && old.pace.has_given_way_to(&new.pace, now)
        })
    }

    /// The stream that the datagram continues best. One that restarts, or whose numbers jump, is a new one.
    #[inline]
    pub fn of(&mut self, now: Micros, datagram: &Datagram) -> Result<&mut Stream, Refused> {
        let distance = |(index, stream): (usize, &Stream)| {
            let by_number =
                stream.numbers.distance(datagram.sequence).filter(|_| stream.is_named_in(datagram))?;
            Some((by_number.saturating_add(stream.uptime.distance(now, datagram.uptime_ms)?), index))
        };
        let nearest = self.all.iter().enumerate().filter_map(distance).min().map(|(_, index)| index);
        let has_hole = |it: &Stream| {
            it.is_named_in(datagram)
                && (it.holes.hold(now, datagram.stamp()) || it.holes.is_leap(now, datagram.stamp()))
        };
        let has_sent =
            |it: &Stream| it.is_named_in(datagram) && it.numbers.has_seen(now, datagram.fingerprint());
        match nearest.or_else(|| self.all.iter().position(|it| has_sent(it) || has_hole(it))) {
            Some(index) if self.is_copy(&self.all[index]) => {
                self.all.swap_remove(index);
                self.of(now, datagram)
            }
            Some(index) => Ok(&mut self.all[index]),
            None => self.add(now, datagram),
        }
    }

    #[inline]
    fn is_copy(&self, stream: &Stream) -> bool {
        stream.repeats.is_some_and(|(id, since)| self.all.iter().any(|it| it.id == id && it.heard > since))
    }

    #[cold]
    fn add(&mut self, now: Micros, datagram: &Datagram) -> Result<&mut Stream, Refused> {
        let is_dead = |stream: &Stream| now > stream.heard + MAX_GAP;
        let has_sent =
            |it: &&Stream| it.is_named_in(datagram) && it.numbers.has_ever_seen(datagram.fingerprint());
        let repeated = self.all.iter().filter(has_sent).max_by_key(|it| it.heard).map(|it| it.id);
        self.all.retain(|it| {
            let is_replaced = is_dead(it) && it.is_named_in(datagram);
            if is_replaced {
                it.pace = Pace::default();
            }
            !is_replaced || Some(it.id) == repeated
        });
        if self.all.len() == MAX_STREAMS {
            let oldest = (0..MAX_STREAMS).min_by_key(|&index| self.all[index].heard);
            let dead = oldest.filter(|&index| is_dead(&self.all[index])).ok_or(Refused::TooManyStreams)?;
            self.all.swap_remove(dead);
        }
        self.made = self.made.wrapping_add(1);
        let index = self.all.len();
        self.all.push(Stream {
            agent: datagram.agent,
            sub_agent: datagram.sub_agent,
            id: self.made,
            repeats: repeated.map(|id| (id, now)),
            drops: 0,
            missing: 0.0,
            owed: 0.0,
            has_skipped: false,
            heard: now,
            cut_at: 0,
            numbers: Numbers::new(datagram.sequence),
            holes: Holes::new(now, datagram.stamp()),
            uptime: Uptime::new(now, datagram.uptime_ms),
            clock: ExportClock::by_uptime(now, datagram.uptime_ms),
            pace: Pace::default(),
        });
        Ok(&mut self.all[index])
    }
}

impl Stream {
    #[inline]
    fn is_named_in(&self, datagram: &Datagram) -> bool {
        self.sub_agent == datagram.sub_agent && self.agent == datagram.agent
    }
}
