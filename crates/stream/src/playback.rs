//! The clock that a tracker runs on.
//!
//! As a rule it is the present, and a turn takes all that has come. After a stall it stays where it stopped, and the
//! backlog is played from there in turns of the usual length. So the tracker finds in it what it would have found
//! without the stall.
//!
//! New floods wait meanwhile. If the backlog would outlast a lease, its turns are made longer, and the stream thins those.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::time::{LEASE, Mono};

use crate::{Stream, Survivor, Told};

/// A longer wait is a stall. A shorter one makes no sample late.
pub const STALL: Duration = Duration::from_millis(500);
/// A backlog's turns are about as long as a calm tracker's.
const SLICE: Duration = Duration::from_millis(20);
/// The clock jumps over a longer time in which nothing has come, and the tracker then knows that it has stood still.
const LONGEST_LULL: Duration = Duration::from_secs(10);

pub struct Playback {
    clock: Mono,
    /// What has come since the last turn began.
    arrived: Stream,
    /// None while the clock keeps up.
    backlog: Option<Backlog>,
}

struct Backlog {
    /// When it was found, and how far behind the clock was then.
    found_at: Mono,
    lag: Duration,
    /// By their ends.
    slices: BTreeMap<Mono, Stream>,
}

impl Playback {
    pub fn new(now: Mono) -> Self {
        Self { clock: now, arrived: Stream::default(), backlog: None }
    }

    /// The end of the last turn.
    pub fn clock(&self) -> Mono {
        self.clock
    }

    pub fn is_behind(&self) -> bool {
        self.backlog.is_some()
    }

    /// Empties `stream`. It takes no time if a turn has followed the last call, so a reader never waits for it.
    pub fn take(&mut self, stream: &mut Stream) {
        if self.arrived.is_empty() {
            stream.thinned += std::mem::take(&mut self.arrived.thinned);
            std::mem::swap(&mut self.arrived, stream);
        } else {
            self.arrived.append(stream);
        }
    }

    /// How many samples overload has thinned out since the last call.
    pub fn take_thinned(&mut self) -> u64 {
        std::mem::take(&mut self.arrived.thinned)
    }

    /// Moves the clock on, and gives the events up to there. Each comes with the clock, with its samples, and with the
    /// place of a router that follows soon. A backlog waits for a tracker that `is_busy`, while there is time for that.
    pub fn turn(&mut self, now: Mono, is_busy: bool, mut take: impl FnMut(Mono, Told, &[Survivor], usize)) {
        let lag = now.since(self.clock);
        if lag > STALL && self.backlog.is_none() {
            self.backlog = Some(Backlog { found_at: now, lag, slices: BTreeMap::new() });
        }
        self.clock = match &mut self.backlog {
            Some(backlog) => backlog.cut(self.clock, now, is_busy, &mut self.arrived),
            None => now.max(self.clock),
        };
        self.backlog.take_if(|_| self.clock >= now);
        self.arrived.drain(|told, samples, soon| take(self.clock, told, samples, soon));
    }
}

impl Backlog {
    /// Takes what has `arrived`, leaves the next turn's events in its place, and gives the end of that turn.
    fn cut(&mut self, clock: Mono, now: Mono, is_busy: bool, arrived: &mut Stream) -> Mono {
        arrived.deal(&mut self.slices, |slices, at| slices.entry(end_of_slice(at)).or_default());
        let next_event = self.slices.first_key_value().map_or(now, |(&end, _)| end);
        let unhurried = match next_event.since(clock) > LONGEST_LULL {
            _ if is_busy => clock,
            true => next_event,
            false => end_of_slice(clock + Duration::from_nanos(1)),
        };
        let time_left = LEASE.saturating_sub(now.since(self.found_at));
        let most_lag = self.lag.mul_f64(time_left.div_duration_f64(LEASE));
        let until = unhurried.max(Mono(now.0.saturating_sub(most_lag))).min(now);
        while let Some(slice) = self.slices.first_entry().filter(|it| *it.key() <= until || until == now) {
            arrived.append(&mut slice.remove());
        }
        until.max(clock)
    }
}

fn end_of_slice(at: Mono) -> Mono {
    Mono(Duration::from_nanos_u128(at.0.as_nanos().next_multiple_of(SLICE.as_nanos())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Event;
    use crate::time::{Ms, millis, mono};

    /// Plays two routers' backlogs, read one after the other, from 10 s. Gives each turn's end, and its events' arrivals.
    fn play(arrivals: &[Ms], woke_at: Ms, turn_ms: Ms) -> Vec<(Ms, Vec<Ms>)> {
        let (mut playback, mut stream, mut turns) =
            (Playback::new(mono(10_000)), Stream::default(), Vec::new());
        (0..2).for_each(|router| arrivals.iter().for_each(|&at| stream.push(router, mono(at), Event::Grown)));
        playback.take(&mut stream);
        while turns.is_empty() || playback.is_behind() {
            let (now, mut given) = (mono(woke_at + turns.len() as Ms * turn_ms), Vec::new());
            playback.turn(now, false, |_, told, _, _| given.push(millis(told.at)));
            turns.push((millis(playback.clock()), given));
        }
        assert_eq!(turns.iter().map(|(_, given)| given.len()).sum::<usize>(), 2 * arrivals.len());
        turns
    }

    #[test]
    fn a_backlog_is_played_in_the_order_of_its_arrival() {
        let turns = play(&Vec::from_iter((10_001..15_000).step_by(7)), 15_000, 0);
        assert_eq!(turns.len(), 250);
        assert!(turns.iter().all(|(end, given)| given.iter().all(|at| (end - 19..=*end).contains(at))));
    }

    #[test]
    fn a_slow_tracker_catches_up_within_a_lease() {
        assert_eq!(play(&Vec::from_iter((10_001..70_000).step_by(7)), 70_000, 100).len(), 11);
    }

    #[test]
    fn a_short_wait_is_one_turn_and_a_day_without_events_is_skipped() {
        assert_eq!(play(&[10_100, 10_300], 10_400, 0).len(), 1);
        assert_eq!(play(&[10_100], 86_400_000, 0).len(), 6);
    }
}
