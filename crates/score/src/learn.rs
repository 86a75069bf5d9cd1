//! How a link's normal comes to be, and how slowly it may change.
//!
//! Traffic is learned in lessons. A lesson counts only if the judges say that no flood is moving the
//! cell's links: a vantage cannot tell that by itself, least of all when it has no normal.

use std::time::Duration;

use floodwatch_model::link::{AXES, Alarm, Axis};
use floodwatch_model::time::Mono;
use wide::{CmpGt, f32x8};

use crate::baseline::{Limits, SHARES, all_of, unclassed};
use crate::confirm::lanes;
use crate::peaks::Peaks;

/// The length of a lesson, and so how long a link with no baseline abstains.
pub const WARM_UP: Duration = Duration::from_secs(3);
/// A limit moves by at most this part in a second: 1.2% a minute. That is five times a daily curve's
/// speed, and too slow for a ramp.
const SPEED: f32 = 2e-4;
/// Below this part of normal, traffic may be an outage, whose return must not look like a flood.
const OUTAGE: f32 = 0.5;
/// From this part of the way to its limit, it may be a flood that has yet to reach the rest of the cell.
const SUSPECT: f32 = 0.7;
/// But either is the new normal if it lasts, so it is followed as fast as a daily curve moves.
const WARY_SPEED: f32 = SPEED / 5.0;
/// A first normal is taken to be this many standard errors above what was seen.
const DOUBT: f32 = 1.0;
/// In a flood of another class, short UDP is taken for normal up to this part of the packets in no class. That
/// allows for a link that is half games and calls.
const SMALL_UDP: f32 = 0.25;
/// With more of its packets going to flooded victims, a lesson does not show what is normal.
const MOST_FLOODED: f32 = 0.25;

/// A link that carries under so many times its former normal is not flooded.
const RETURNED: f32 = 2.0;

/// The sum of some deliveries.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sum {
    pub packets: f32x8,
    pub samples: f32,
    pub seconds: f32,
}

impl Sum {
    #[inline]
    pub fn add(&mut self, other: &Self) {
        self.packets += other.packets;
        self.samples += other.samples;
        self.seconds += other.seconds;
    }

    fn pps(&self) -> f32x8 {
        self.packets / self.seconds
    }

    /// An upper bound, since a normal that is too low makes false witnesses.
    fn as_normal(&self) -> f32x8 {
        self.pps() * (1.0 + DOUBT / self.samples.max(1.0).sqrt())
    }

    fn small_udp_pps(&self) -> f32 {
        self.pps().as_array_ref()[Axis::SmallUdp as usize]
    }

    /// Short UDP stays, up to `small_udp` times the rest.
    fn without_classes(&self, small_udp: f32) -> Self {
        let (mut packets, rest) = ([0.0; AXES], unclassed(self.packets));
        let kept = (self.small_udp_pps() * self.seconds).min(small_udp * rest);
        (packets[Axis::Packets as usize], packets[Axis::SmallUdp as usize]) = (rest + kept, kept);
        Self { packets: packets.into(), ..*self }
    }
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(crate) struct Learner {
    lesson: Sum,
    /// The judges' last word, if they have spoken.
    word: Option<(Mono, Alarm)>,
    /// The last whole lesson, and the worst that the judges said during it.
    last: Option<(Sum, Alarm)>,
    /// The worst that they have said during this lesson.
    alarm: Alarm,
    /// The most packets a second in any lesson while the link had no normal.
    peak_pps: f32,
    /// The packets of this lesson that went to flooded victims, while the link has no normal.
    flooded: f32,
    /// The short UDP that its first normal left out, until that flood has gone.
    left_out_pps: f32,
    is_ordered: bool,
    /// Each class against the ordinary packets, in the last normal that was accepted whole.
    mix: f32x8,
    /// The packets a second of a normal that it has lost, if its judges know.
    pub former_pps: f32,
    pub peaks: Peaks,
    /// Its router is in maintenance until then, and what it carries meanwhile is no normal.
    pub out_until: Mono,
}

impl Learner {
    /// A block that ends no lesson needs only so many of its first bytes.
    pub const BUSY_BYTES: usize = std::mem::offset_of!(Self, last);

    pub fn on_word(&mut self, now: Mono, alarm: Alarm) {
        self.word = Some((now, alarm));
        self.alarm = self.alarm.max(alarm);
        self.is_ordered &= alarm == Alarm::Closed;
    }

    pub fn on_flooded(&mut self, packets: f32) {
        self.flooded += packets;
    }

    pub fn is_alarmed(&self) -> bool {
        self.word.is_some_and(|(_, alarm)| alarm != Alarm::Closed)
    }

    /// Whether the router was in maintenance at any time of a lesson that ends `now`.
    fn was_out(&self, now: Mono) -> bool {
        self.out_until > Mono::default() && now < self.out_until + WARM_UP
    }

    /// An order that comes while an alarm is open is dropped.
    pub fn order(&mut self) {
        self.is_ordered = !self.is_alarmed();
    }

    /// The last lesson, flood or not.
    pub fn latest(&mut self) -> Option<f32x8> {
        self.last.map(|(lesson, _)| self.accept(lesson.as_normal()))
    }

    /// Takes a normal as it is, whatever its mix.
    pub fn accept(&mut self, normal_pps: f32x8) -> f32x8 {
        (self.mix, self.peaks) = (normal_pps / ordinary(normal_pps).max(1.0), Peaks::default());
        normal_pps
    }

    /// Gives the next normal, at the end of a lesson that changes it.
    pub fn add(&mut self, now: Mono, block: &Sum, limits: Option<&Limits>) -> Option<f32x8> {
        self.lesson.add(block);
        if self.lesson.seconds < WARM_UP.as_secs_f32() - 1e-3 {
            return None;
        }
        let word = self.word.map(|(_, alarm)| alarm);
        let is_heard = self.word.is_some_and(|(at, _)| now.since(at) <= WARM_UP);
        // An open alarm stands until the judges take it back.
        let alarm = std::mem::replace(&mut self.alarm, word.unwrap_or_default());
        let lesson = std::mem::take(&mut self.lesson);
        // A link with no normal could not vote when it returns. It may be new, and is better off with any.
        if limits.is_some() && self.was_out(now) {
            self.last = None;
            return None;
        }
        if std::mem::take(&mut self.flooded) > MOST_FLOODED * all_of(lesson.packets) && limits.is_none() {
            self.last = None;
            return None;
        }
        let before = self.last.replace((lesson, alarm));
        let Some(limits) = limits else {
            return is_heard.then(|| self.first_normal(&lesson, alarm))?;
        };
        if alarm != Alarm::Closed {
            // What is left of the short UDP may be the usual, and would hold the alarm open for good.
            let has_gone = lesson.small_udp_pps() < OUTAGE * self.left_out_pps;
            self.left_out_pps = if has_gone { 0.0 } else { self.left_out_pps };
            return has_gone.then(|| lesson.without_classes(SMALL_UDP).as_normal());
        }
        self.left_out_pps = 0.0;
        match before {
            // The lesson before this one, since a flood may have begun too lately for the judges to say so.
            Some((before, Alarm::Closed)) if self.is_ordered && is_heard => {
                self.is_ordered = false;
                Some(self.accept(before.as_normal()))
            }
            _ => {
                // A peak takes two lessons, so that neither a burst nor a flood's onset sets one.
                let steady = before
                    .filter(|it| it.1 == Alarm::Closed)
                    .map_or(f32x8::ZERO, |it| it.0.pps().min(lesson.pps()));
                self.peaks.add(lesson.seconds, steady);
                Some(follow(limits, &lesson, self.mix).min(self.peaks.most_pps().max(limits.normal_pps)))
            }
        }
    }

    /// For a link that has none, as soon as the judges speak.
    pub fn catch_up(&mut self) -> Option<f32x8> {
        // An owner's word of flooded victims may come only after the lesson that they spoil.
        let (lesson, alarm) = self.last.filter(|_| self.flooded.is_finite())?;
        self.first_normal(&lesson, alarm.max(self.alarm))
    }

    fn first_normal(&mut self, lesson: &Sum, alarm: Alarm) -> Option<f32x8> {
        self.peak_pps = self.peak_pps.max(all_of(lesson.pps()));
        match alarm {
            // One link may always be so, and a cell is not. It is a witness until the judges have had a lesson's time
            // to hear the others.
            Alarm::Closed if 2.0 * ordinary(lesson.packets) < all_of(lesson.packets) => {
                (self.is_ordered, self.last) = (true, None);
                Some(lesson.without_classes(f32::MAX).as_normal())
            }
            Alarm::Closed => Some(self.accept(lesson.as_normal())),
            Alarm::Class => Some(lesson.without_classes(SMALL_UDP).as_normal()),
            Alarm::SmallUdp => {
                self.left_out_pps = lesson.small_udp_pps();
                Some(lesson.without_classes(0.0).as_normal())
            }
            // Only a fall, or the normal that it once had, shows that such a flood has ended.
            Alarm::Volume => (all_of(lesson.as_normal())
                < (OUTAGE * self.peak_pps).max(RETURNED * self.former_pps))
            .then(|| lesson.without_classes(SMALL_UDP).as_normal()),
        }
    }
}

/// The packets of the kinds that services have.
fn ordinary(packets: f32x8) -> f32 {
    unclassed(packets) + packets.as_array_ref()[Axis::SmallUdp as usize]
}

/// A day changes a link's volume far more than its mix. So a hostile class is followed only up to its share of the
/// ordinary packets, or what it has in `mix`, and no ramp of it is slow enough to be learned.
fn follow(limits: &Limits, lesson: &Sum, mix: f32x8) -> f32x8 {
    let (normal, seen) = (limits.normal_pps, lesson.pps());
    let is_suspect = (seen - normal).cmp_gt((limits.over(1.0, all_of(seen)) - normal) * SUSPECT).any();
    let speed = if is_suspect || all_of(seen) < OUTAGE * all_of(normal) { WARY_SPEED } else { SPEED };
    let step = limits.step(speed * lesson.seconds);
    let most =
        mix.max(SHARES) * ordinary(seen) + lanes(Axis::Packets.bit() | Axis::SmallUdp.bit(), f32::MAX, 0.0);
    seen.min(most.max(normal)).min(normal + step).max(normal - step)
}
