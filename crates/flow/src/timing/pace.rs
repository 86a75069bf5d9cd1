//! Gives each of one sender's datagrams its span of time as it arrives, and says what a silence means.
//!
//! A datagram holds the traffic since the one before. But some senders save up, and send a lump of datagrams
//! at once. Counted so, a lump would be a spike and the gap before it calm. Waiting for its end would delay
//! every flood, whose start looks the same. So the gap is given room for the sender's usual rate, and
//! datagrams that follow closely fill that room, in order.
//!
//! What does not fit is placed where a single burst would have put it, for as long as one burst explains it:
//! at the end of the first such lump, and within a tick from there. So a flood's start is not smeared back,
//! and a short burst is not stretched into a flood.

use std::ops::Range;

use floodwatch_model::link::Abstention;

use super::{Departure, MAX_GAP, MILLISECOND, Micros, SECOND, SPARE, TICK, seconds};
use crate::unheard::Unheard;
use crate::watermark::Sender;

/// The usual rate is that of about this many seconds.
const MEMORY_S: f32 = 2.0;
/// A lump holds more than usual beyond this factor, plus this many deviations of sampling noise.
const USUAL_FACTOR: f32 = 1.25;
const DEVIATIONS: f32 = 3.0;
/// Skipped datagrams are taken for full ones, so their samples are sure to be too many only beyond this factor.
const FAR_MORE: f32 = 3.0;

/// Nothing says how far back the first lump reaches, so what arrives in this time is not counted.
const FIRST_LUMP: Micros = 25 * MILLISECOND;
/// After a longer silence a busy sender starts afresh.
pub const MAX_SILENCE: Micros = 3 * SECOND;
/// The longest gap that a lease of one second bridges, with room for the report's own way.
const BRIDGED: Micros = 750 * MILLISECOND;
/// How long a sender that cannot hold a lease abstains, so that its status is steady.
const HOLD_DOWN: Micros = 30 * SECOND;
/// So many lapses, each within half of that of the last, are a habit, where one or two are a fault.
const HABIT: u8 = 3;
/// A sender that has not paused for this long in all of `MAX_SILENCE` has shed its habit.
const PROMPT: Micros = BRIDGED / 4;
/// A sender is starved if it pauses, and then one datagram stands for this many times its own samples.
const STARVED: f32 = 8.0;
/// A dead sender's traffic is remembered this long, so that a quiet neighbour cannot vouch in its place.
const DEAD_MEMORY_S: f32 = 60.0;

#[derive(Default)]
pub struct Pace {
    /// When its latest datagram was sent.
    last: Micros,
    lump: Lump,
    /// Sums that fade over `MEMORY_S`.
    samples: f32,
    seconds: f32,
    /// The packets that a recent sample stood for.
    weight: f32,
    /// The most samples that one datagram has held.
    fill: f32,
    /// The rate of the lump before, if it had several datagrams.
    lumpy_rate: Option<f32>,
    /// Since when every lump has held more than usual.
    raised_since: Option<Micros>,
    /// When its latest datagram arrived, and how late.
    arrived: Micros,
    lag: Micros,
    /// Whether nothing was lost just before it.
    is_unbroken: bool,
    /// When its latest pause of over `PROMPT` ended.
    prompt_since: Micros,
    /// Lapses of the lease in a row, and when the last one ended.
    lapses: (u8, Micros),
    held_down: Option<(Micros, Abstention)>,
    /// So few of its datagrams arrive that a flood takes seconds to confirm. A fresh one then proves no calm.
    starved_until: Micros,
    /// The time before `last` that its samples do not cover.
    unheard: Unheard,
    /// The start of the coarse clock's tick that late datagrams are filling.
    filling: Option<Micros>,
    /// The samples that they have put into it.
    filled: f32,
    /// When its first datagram arrived.
    began: Option<Micros>,
    /// When the first datagram after its latest outage was sent.
    resumed_at: Micros,
    refill: Refill,
    /// The longest of its recent pauses that a backlog followed, and when that is forgotten.
    stall: Option<(Micros, Micros)>,
}

/// How datagrams that were overtaken fill the latest outage.
#[derive(Default)]
struct Refill {
    filled: Range<Micros>,
    /// The watermark stays at `complete_until` for as long as more of them are expected.
    complete_until: Micros,
    expected_until: Micros,
}

/// How a datagram came, and what it holds.
pub struct Came {
    pub departure: Departure,
    /// How long it waited on its way, which may be longer than it is dated back.
    pub lag: Micros,
    /// Its own samples. With those that were lost or dropped they are `samples`, each of `weight` packets.
    pub count: usize,
    pub samples: f32,
    pub weight: f32,
    /// Whether its sender's numbers show that samples were lost just before it.
    pub follows_loss: bool,
    /// Whether datagrams were lost just before it, and `samples` does not make up for them.
    pub is_cut: bool,
}

/// One datagram, and those that came close behind it. The default is the time before the first.
#[derive(Default)]
struct Lump {
    /// The gap before it, which is empty if unknown.
    gap: Range<Micros>,

    /// At the usual rate, if there is one yet.
    expected: Option<f32>,
    samples: f32,
    datagrams: u32,
}

impl Lump {
    /// Whether a datagram belongs to it. A backlog that is sent at three times the usual speed takes half
    /// as long as its stall, and a slower one looks like no flood.
    #[inline]
    fn takes(&self, at: Micros, last: Micros) -> bool {
        match self.gap.end - self.gap.start {
            0 => self.datagrams > 0 && at < self.gap.end + FIRST_LUMP,
            gap => at - last <= gap / 8 && at - self.gap.end <= gap / 2,
        }
    }
}

impl Pace {
    /// The time since the latest datagram.
    #[inline]
    pub fn gap(&self, now: Micros) -> Micros {
        now.saturating_sub(self.last)
    }

    /// The span of a datagram that arrived `now`. `None` if nobody can say when its samples passed.
    #[inline]
    pub fn place(&mut self, now: Micros, came: Came) -> Option<Range<Micros>> {
        let Came { departure, lag, count, samples, weight, follows_loss, is_cut } = came;
        self.began.get_or_insert(now);
        let has_overtaken = is_cut && self.has_overtaken(departure.at_latest(now)..now, lag);
        let (at, pause) =
            (departure.at_latest(now).max(self.last), now - std::mem::replace(&mut self.arrived, now));
        (self.lag, self.is_unbroken) = (lag, !follows_loss);
        if pause > MAX_SILENCE && now > at + pause / 2 {
            self.stall = Some((pause.max(self.patience(now) - MAX_GAP), now + pause + HOLD_DOWN));
        }
        if pause > PROMPT {
            self.prompt_since = now;
        }
        if (follows_loss && pause > BRIDGED / 2) || now > self.prompt_since + MAX_SILENCE {
            // What was lost in a pause may have been a flood, so the pause says nothing of the sender.
            self.held_down = None;
        } else if pause > BRIDGED / 2 && samples < 2.0 * count as f32 {
            self.after_pause(now);
        }
        if !follows_loss {
            self.starved_until = 0;
        } else if pause > BRIDGED / 2 && count > 0 && (is_cut || samples > STARVED * count as f32) {
            self.starved_until = now + MAX_SILENCE;
        }
        if !self.lump.takes(at, self.last) {
            let before = self.lump.gap.end - self.lump.gap.start;
            self.next_lump(at, follows_loss, has_overtaken);
            if is_cut {
                self.leave_out_cut(before, samples);
            }
        }
        if count > 0 {
            (self.fill, self.weight) = (self.fill.max(count as f32), weight);
        }
        let (last, before) = (std::mem::replace(&mut self.last, at), self.lump.samples);
        self.lump.samples += samples;
        self.lump.datagrams = self.lump.datagrams.saturating_add(1);
        let tick = match departure {
            Departure::Within(tick) => Some(self.fill_tick(tick, now, last, samples)),
            _ => {
                self.filling = None;
                None
            }
        };
        if self.lump.gap.is_empty() {
            self.unheard.add(last..at);
            return tick;
        }
        self.unheard.add(last..self.lump.gap.start);
        tick.or_else(|| Some(self.span(last..at, before)))
    }

    /// The span of a datagram that was overtaken, if it left in an outage. No other samples stand for that time.
    #[cold]
    pub fn fill_outage(&mut self, now: Micros, departure: &Departure) -> Option<Range<Micros>> {
        let Refill { filled, complete_until, expected_until } = &mut self.refill;
        let span = match *departure {
            Departure::At(at) => Some(filled.end..at).filter(|_| (filled.end..self.resumed_at).contains(&at)),
            Departure::Within(Range { start, end }) => {
                Some(start.max(filled.start)..end.min(self.resumed_at))
                    .filter(|_| filled.start < end && start < self.resumed_at)
            }
            Departure::JustNow => None,
        }?;
        (filled.end, *complete_until) = (filled.end.max(span.end), span.start);
        self.unheard.fill_until(span.end);
        if now < *expected_until {
            *expected_until = now + BRIDGED;
        }
        Some(span)
    }

    /// Whether a datagram that has skipped others has shed all their lateness, so that they are still on their way.
    /// `journey` runs from its departure to its arrival.
    #[inline]
    fn has_overtaken(&self, journey: Range<Micros>, lag: Micros) -> bool {
        lag < SPARE && self.gap(journey.start) > journey.end - self.arrived + SPARE
    }

    /// Whether the time before a datagram can take the `skipped` samples, if its own are to make up for them. A first
    /// loss of far more than that time usually holds is the end of a delay which no clock has shown.
    ///
    /// Nor is a long loss after an unbroken run made up for, as when a socket overflows. One datagram would outweigh
    /// all of that run, and its few samples would set a flood's size.
    #[inline]
    pub fn has_room(&self, journey: Range<Micros>, lag: Micros, skipped: f32, is_first_loss: bool) -> bool {
        let gap = self.gap(journey.start);
        let usual =
            self.rate().unwrap_or(0.0) * seconds(gap.max(self.lump.gap.end - self.lump.gap.start).max(TICK));
        let is_burst = self.is_unbroken && skipped > STARVED * self.fill;
        let ends_delay = is_first_loss && skipped > FAR_MORE * most(usual) + self.fill;
        gap <= MAX_GAP && !(self.has_overtaken(journey, lag) || is_burst || ends_delay)
    }

    /// Whether the datagram that left `at` ends a silence in which nothing was held back.
    #[inline]
    pub fn is_silence_explained(&self, at: Micros, skipped: f32) -> bool {
        let is_lost = |rate: f32| most(skipped) >= rate * seconds(self.gap(at));
        self.began.is_none()
            || skipped > 0.0 && self.gap(at) > BRIDGED / 2 && self.rate().is_some_and(is_lost)
    }

    /// A tick that is not over yet is filled in order, at the usual rate. If each datagram reached back to its start,
    /// they would all pile up there.
    fn fill_tick(&mut self, tick: Range<Micros>, now: Micros, last: Micros, samples: f32) -> Range<Micros> {
        let before = if self.filling.replace(tick.start) == Some(tick.start) { self.filled } else { 0.0 };
        self.filled = before + samples;
        let taken = self.rate().filter(|_| tick.end == now).map_or(0, |rate| (before / rate * 1e6) as Micros);
        tick.start + taken.min(last.min(tick.end).saturating_sub(tick.start))..tick.end
    }

    /// Nothing was lost in the pause, so the sender or its path held the samples back, or it has too few
    /// to fill a datagram in time.
    fn after_pause(&mut self, now: Micros) {
        if self.lump.datagrams > 0 && self.gap(now) > BRIDGED {
            let (lapses, ended) = self.lapses;
            self.lapses = (if now < ended + HOLD_DOWN / 2 { lapses.saturating_add(1) } else { 1 }, now);
            // It takes a habit to begin abstaining, and one lapse to go on.
            match self.held_down.filter(|&(until, _)| now < until) {
                Some((_, Abstention::Sparse)) => {}
                None if self.lapses.0 < HABIT => {}
                _ => self.held_down = Some((now + HOLD_DOWN, Abstention::Slow)),
            }
        }
    }

    #[inline]
    fn span(&self, since_last: Range<Micros>, before: f32) -> Range<Micros> {
        let Lump { ref gap, expected, samples, datagrams, .. } = self.lump;
        let whole = gap.start..since_last.end;
        let Some(expected) = expected else { return whole };
        let length = seconds(gap.end - gap.start);
        if let Some(rate) = self.lumpy_rate {
            // After a flood the usual rate is too high, and would squeeze calm traffic into another.
            let usual = expected.min(rate * length);
            let room = usual - usual.sqrt();
            let at = |samples: f32| {
                gap.start + ((samples / room * length * 1e6) as Micros).min(gap.end - gap.start)
            };
            if before < room && (datagrams > 1 || 2.0 * samples < room) {
                return at(before)..at(samples);
            }
        }
        let room =
            if self.lumpy_rate.is_some() || expected > 2.0 * self.fill { most(expected) } else { expected };
        match self.raised_since {
            _ if datagrams == 1 || (before + samples) / 2.0 <= room => whole,
            None => since_last,
            Some(since) if since + TICK > gap.start => gap.start..whole.end.min(since + TICK),
            Some(_) => whole,
        }
    }

    #[inline]
    fn next_lump(&mut self, at: Micros, follows_loss: bool, has_overtaken: bool) {
        let (is_first, was_placed) = (self.lump.datagrams == 0, !self.lump.gap.is_empty());
        if was_placed {
            self.learn();
        }
        let silence = at - self.last;
        let expected = self.rate().map(|rate| rate * seconds(silence));
        let is_long = silence > MAX_SILENCE;
        // One long silence of a busy sender is an outage. Two in a row, with nothing lost, are its new habit.
        let is_busy = was_placed && expected.is_some_and(|samples| samples > self.surely_full());
        let is_outage = has_overtaken || is_long && (follows_loss || is_busy);
        if is_first || is_outage {
            let from = if is_first { at } else { self.last };
            self.resume(from..at, if has_overtaken { self.arrived + BRIDGED } else { 0 });
            self.lump = Lump { gap: at..at, ..Lump::default() };
            return;
        }
        if is_long {
            self.held_down = Some((at + HOLD_DOWN, Abstention::Sparse));
        }
        let gap = at - silence.min(MAX_SILENCE)..at;
        self.lump = Lump { gap, expected, ..Lump::default() };
    }

    /// The silence was no stall, so no backlog will fill it. The lump gets only the time that it usually takes,
    /// which is at least the gap `before` the last.
    #[cold]
    fn leave_out_cut(&mut self, before: Micros, samples: f32) {
        let Some(rate) = self.rate() else { return };
        let Range { start, end } = self.lump.gap;
        let length = before.max((samples / rate * 1e6) as Micros).min(end - start);
        (self.lump.gap.start, self.lump.expected) = (end - length, Some(rate * seconds(length)));
        if end - length > start + SPARE {
            self.resume(start..end - length, 0);
        }
    }

    /// Datagrams that were overtaken in the outage are expected until the given time.
    fn resume(&mut self, outage: Range<Micros>, expected_until: Micros) {
        self.refill =
            Refill { filled: outage.start..outage.start, complete_until: outage.start, expected_until };
        self.resumed_at = outage.end;
    }

    #[inline]
    fn learn(&mut self) {
        let Lump { ref gap, expected, samples, datagrams, .. } = self.lump;
        let length = seconds(self.last - gap.start);
        let expected = expected.unwrap_or(samples);
        self.raised_since = (samples > most(expected)).then(|| self.raised_since.unwrap_or(gap.end));
        self.lumpy_rate = (datagrams > 1).then(|| samples / length);
        // A burst is not learned, or its own tail would pass for usual. A flood that has ended is soon forgotten.
        let is_burst = self.raised_since.is_some_and(|since| since + TICK > gap.start);
        let fading = if expected > 4.0 * most(samples) { 0.25 } else { 1.0 };
        let kept = fading * MEMORY_S / (MEMORY_S + length);
        self.samples = self.samples * kept + if is_burst { most(expected) } else { samples };
        self.seconds = self.seconds * kept + length;
    }

    /// For how long its silence may still end in a backlog.
    fn patience(&self, now: Micros) -> Micros {
        self.stall.filter(|&(_, until)| now < until).map_or(MAX_SILENCE, |(pause, _)| pause + MAX_GAP)
    }

    /// Whether it fell silent before `other` began, and has stayed so.
    pub fn has_given_way_to(&self, other: &Self, now: Micros) -> bool {
        now > self.arrived + MAX_GAP && self.began.is_some() && other.began > Some(self.arrived)
    }

    /// Samples a second.
    #[inline]
    pub fn rate(&self) -> Option<f32> {
        (self.seconds > 0.0).then(|| self.samples / self.seconds)
    }

    pub fn fill(&self) -> f32 {
        self.fill
    }

    pub fn weight(&self) -> f32 {
        self.weight
    }

    /// How long it holds a sample even in a flood. A sender that does not lump sends each datagram when it is full.
    pub fn delay(&self) -> Micros {
        let own = if self.lumpy_rate.is_some() { self.lump.gap.end - self.lump.gap.start } else { 0 };
        if self.lapses.0 >= HABIT && self.arrived < self.lapses.1 + MAX_SILENCE {
            own.max(SECOND)
        } else {
            own
        }
    }

    /// With this many samples due, a datagram that is not full yet is not chance.
    fn surely_full(&self) -> f32 {
        most(self.fill.max(7.0)) + 8.0
    }

    /// The time up to which a flood would have shown. Silence proves nothing: a quiet sender's looks just like
    /// that of one which is dead, or cut off by the flood.
    #[inline]
    pub fn known_until(&self, now: Micros) -> Result<Micros, Abstention> {
        match self.held_down {
            Some((until, Abstention::Sparse)) if now < until => Err(Abstention::Sparse),
            Some((until, reason)) if now < until && self.gap(now) <= MAX_SILENCE => Err(reason),
            _ if now < self.starved_until => Err(Abstention::NoSamples),
            _ if self.lump.gap.is_empty() || self.gap(now) > MAX_GAP => Err(Abstention::NoSamples),
            _ => Ok(now.min(self.last).min(self.arrived.saturating_sub(self.lag))),
        }
    }
}

impl Sender for Pace {
    /// It fades while the sender is silent.
    #[inline]
    fn volume(&self, now: Micros) -> f32 {
        let fading = 1.0 + seconds(self.gap(now).saturating_sub(MAX_GAP)) / DEAD_MEMORY_S;
        self.rate().unwrap_or(0.0) * self.weight / fading.powi(4)
    }

    #[inline]
    fn is_starting(&self) -> bool {
        self.lump.datagrams > 0 && self.rate().is_none()
    }

    /// Datagrams that follow closely still fill the gap before their lump.
    #[inline]
    fn complete_until(&self, now: Micros) -> Micros {
        let silence = now.saturating_sub(self.arrived);
        if silence > self.patience(now) {
            return self.last + silence - self.patience(now);
        }
        let placed =
            if self.lump.takes(self.last + silence, self.last) { self.lump.gap.start } else { self.last };
        let refilling = (now < self.refill.expected_until).then_some(self.refill.complete_until);
        self.filling.into_iter().chain(refilling).fold(placed, Micros::min)
    }

    #[inline]
    fn next_edge(&self, from: Micros) -> Option<Micros> {
        self.unheard.next_edge(from).or(Some(self.last).filter(|&last| last > from))
    }

    #[inline]
    fn take_share(&mut self, stretch: &Range<Micros>) -> f32 {
        seconds(self.unheard.take_heard(stretch, self.last)) / seconds(stretch.end - stretch.start)
    }
}

/// The most samples that are still usual.
#[inline]
fn most(expected: f32) -> f32 {
    USUAL_FACTOR * expected + DEVIATIONS * expected.sqrt()
}
