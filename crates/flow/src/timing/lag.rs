//! How long a sender's datagrams wait on their way, by its own uptime. Their calm is that much older.
//!
//! A standing queue looks just like a clock that has lost as much time at once. It is taken for the queue, which
//! costs that router's calm, where the other guess would vouch for traffic that nobody has seen yet. Only a wall
//! clock that now shows the right time is taken to have been corrected, or one whose long second held more
//! datagrams than those around it. A queue only spaces them out.

use serde::{Deserialize, Serialize};

use super::{MILLISECOND, Micros, SECOND};

/// A clock is believed once it has run this long, and is surely slower than ours by no more than `PROVEN`.
pub(super) const PROBATION: Micros = 3 * SECOND;
const PROVEN: f64 = 1.0 / 128.0;
/// A lag that a lease can spare may be drift or a longer path, and fades at `FADING`. That outruns any believed clock.
pub const SPARE: Micros = 250 * MILLISECOND;
const FADING: f64 = 2.0 * PROVEN;
/// A longer one fades only by the clock's measured drift, and by what a crystal can wander.
const WANDER: f64 = 1e-4;
/// From this lag on no wander is allowed for, or a standing queue would in time pass for none, and support clear.
const STANDING: Micros = SECOND;
/// A wall clock that never goes back can be slewed by up to a tenth, and lose a second at once, as at a leap second.
const SLEW: f64 = 1.0 / 8.0;
const LEAP: Micros = 1100 * MILLISECOND;
/// With less lag than this, the clock's drift is being measured.
const IN_STEP: Micros = 12 * MILLISECOND;
/// No network holds a datagram for longer (RFC 793), so the clock has stood still.
pub const LONGEST: Micros = 120 * SECOND;

/// Where a believed clock stood.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockMark {
    reading_ms: u32,
    grain_ms: u32,
    /// When that reading would have shown by the quickest path.
    due: Micros,
    /// The part of its lag that was not taken off any date.
    pub(super) undated: Micros,
    /// The largest part of the time that the clock may lose, by what has been measured.
    most_drift: f64,
}

pub struct Lag {
    is_wall_clock: bool,
    uptime_ms: u32,
    /// Every step of the uptime has been a multiple of this. Many move in whole seconds.
    grain_ms: u32,
    arrived: Micros,
    /// When the uptime last stepped, and how much later that was than by the quickest path.
    stepped: Option<Micros>,
    behind: f64,
    /// What our own clock has gained, and has not been taken off that yet.
    own_gain: f64,
    /// The part of that lag which came faster than a slew.
    sudden: f64,
    /// The part that came while a busy sender's datagrams paused. A clock that is corrected lets them flow on.
    queued: f64,
    /// The longest pause between datagrams in the time before this one, and in this one.
    pauses: [Micros; 2],
    /// The datagrams of each of the last three times, and what the clock lost in the middle one if that was sudden.
    datagrams: [u32; 3],
    leap: f64,
    /// How long before the datagram that showed it the latest step may have come.
    unsure: Micros,
    /// The uptime over which the drift was measured, and how much more time we counted.
    kept: f64,
    slip: f64,
    /// The most that a step on probation may have come before the datagram that showed it.
    doubt: Micros,
    is_believed: bool,
    /// Whether its latest step took about as long to arrive. In a backlog it does not.
    pub is_steady: bool,
    lag: Micros,
}

impl Lag {
    pub fn new(now: Micros, uptime_ms: u32) -> Self {
        let (grain_ms, stepped, behind, sudden, unsure, kept, slip, doubt, is_believed, lag) =
            Default::default();
        Self {
            is_wall_clock: false,
            uptime_ms,
            grain_ms,
            arrived: now,
            stepped,
            behind,
            sudden,
            own_gain: 0.0,
            queued: 0.0,
            pauses: [0; 2],
            datagrams: [0; 3],
            leap: 0.0,
            unsure,
            kept,
            slip,
            doubt,
            is_believed,
            is_steady: true,
            lag,
        }
    }

    /// For a sender that has no uptime.
    pub fn by_wall_clock(now: Micros, time_ms: u32) -> Self {
        Self { is_wall_clock: true, ..Self::new(now, time_ms) }
    }

    /// How late the latest datagram was at least.
    pub fn latest(&self) -> Micros {
        self.lag
    }

    pub fn reading_ms(&self) -> u32 {
        self.uptime_ms
    }

    /// The least step of the clock.
    pub fn tick(&self) -> Micros {
        Micros::from(self.grain_ms) * MILLISECOND
    }

    /// How late the latest step was at most.
    pub fn behind(&self) -> Micros {
        self.behind as Micros
    }

    /// When the clock's step to that reading would have shown by the quickest path, if the clock is believed.
    #[inline]
    pub fn due(&self, uptime_ms: u32) -> Option<Micros> {
        let step = i64::from(uptime_ms.wrapping_sub(self.uptime_ms).cast_signed()) * MILLISECOND as i64;
        self.stepped.filter(|_| self.is_believed)?.checked_add_signed(step - self.behind as i64)
    }

    /// None for a sender that is so young that its own restart could pass for a queue.
    pub fn mark(&self) -> Option<ClockMark> {
        let due =
            self.due(self.uptime_ms).filter(|_| Micros::from(self.uptime_ms) * MILLISECOND > LONGEST)?;
        let most_drift =
            ((self.slip + (IN_STEP + self.doubt) as f64) / self.kept).clamp(0.0, FADING) + WANDER;
        Some(ClockMark { reading_ms: self.uptime_ms, grain_ms: self.grain_ms, due, undated: 0, most_drift })
    }

    /// This clock as it would be had it been followed since the mark, if the mark can be its own. The mark's monotonic
    /// clock is `lead` ahead of ours.
    pub fn resumed(&self, mark: &ClockMark, lead: i64) -> Option<Self> {
        let (now, as_then) = (self.arrived, self.arrived.checked_add_signed(lead)?);
        let step = i64::from(self.uptime_ms.wrapping_sub(mark.reading_ms).cast_signed()) * MILLISECOND as i64;
        // Another machine may have had a quicker path. On this one, a reading that goes back has begun again.
        let due = mark.due.checked_add_signed(step).filter(|_| step >= 0 || lead != 0)?;
        let behind = as_then.saturating_sub(due + (step as f64 * mark.most_drift) as Micros);
        let unsure = Micros::from(mark.grain_ms) * MILLISECOND;
        (due.saturating_sub(PROBATION)..due + LONGEST).contains(&as_then).then(|| Self {
            is_wall_clock: self.is_wall_clock,
            grain_ms: mark.grain_ms,
            stepped: Some(now),
            behind: behind as f64,
            unsure,
            doubt: unsure,
            is_believed: true,
            lag: behind.saturating_sub(unsure),
            ..Self::new(now, self.uptime_ms)
        })
    }

    /// Our own clock has been slewed forward by so much, in which time no datagram has waited.
    pub fn on_own_gain(&mut self, gain: Micros) {
        self.own_gain += gain as f64;
    }

    /// All of the lag has turned out to be the clock's own.
    pub fn forgive(&mut self) {
        (self.behind, self.lag) = (0.0, 0);
    }

    #[inline]
    pub fn read(&mut self, now: Micros, uptime_ms: u32) {
        let step_ms = uptime_ms.wrapping_sub(self.uptime_ms).cast_signed();
        let gap = now - std::mem::replace(&mut self.arrived, now);
        self.pauses[1] = self.pauses[1].max(gap);
        if step_ms > 0 {
            self.uptime_ms = uptime_ms;
            self.on_step(now, step_ms.unsigned_abs(), gap);
        } else if let Some(stepped) = self.stepped.filter(|_| self.is_wall_clock && self.is_believed) {
            // Its next second is overdue.
            self.lag = self.lag.max((now - stepped).saturating_sub(SECOND));
        }
        self.datagrams[2] = self.datagrams[2].saturating_add(1);
        // Datagrams overtake each other by less than a clock is set back.
        if step_ms < -((SPARE / MILLISECOND) as i32) || self.lag > LONGEST {
            *self = Self { is_wall_clock: self.is_wall_clock, ..Self::new(now, uptime_ms) };
        }
    }

    /// As [`Self::read`], for a wall clock. `own_ms` is ours.
    #[inline]
    pub fn read_beside(&mut self, now: Micros, time_ms: u32, own_ms: u32) {
        self.read(now, time_ms);
        let apart = f64::from(own_ms.wrapping_sub(time_ms).cast_signed()) * MILLISECOND as f64;
        let is_right = (-(SPARE as f64)..(SPARE + self.unsure) as f64).contains(&apart);
        if self.stepped == Some(now) && is_right && self.sudden < (LEAP + self.unsure) as f64 {
            self.behind = self.behind.min(apart.max(self.queued));
            self.lag = self.lag.min((self.behind as Micros).saturating_sub(self.unsure));
        }
    }

    #[inline]
    fn on_step(&mut self, now: Micros, step_ms: u32, gap: Micros) {
        let mut rest = if self.grain_ms == 1 { 0 } else { step_ms };
        while rest > 0 {
            (self.grain_ms, rest) = (rest, self.grain_ms % rest);
        }
        let [before, during, after] = self.datagrams;
        self.datagrams = [during, after, 0];
        let Some(stepped) = self.stepped.replace(now) else { return };
        let (step, elapsed) = (f64::from(step_ms) * MILLISECOND as f64, (now - stepped) as f64);
        let unsure = gap.min(Micros::from(self.grain_ms) * MILLISECOND);
        self.is_steady = (step / 2.0..step * 2.0).contains(&elapsed);
        let fading = match self.is_believed {
            false => 0.0,
            true if self.lag < SPARE => FADING,
            true => {
                let drift = ((self.slip - (IN_STEP + self.doubt) as f64) / self.kept).max(0.0);
                if self.lag < STANDING { drift + WANDER } else { drift }
            }
        };
        let own_gain = std::mem::take(&mut self.own_gain);
        self.behind = (self.behind + elapsed - own_gain - step * (1.0 + fading)).max(0.0);
        let noise = unsure.max(std::mem::replace(&mut self.unsure, unsure)) as f64;
        let is_sudden = (elapsed - step).abs() > SLEW * step + noise;
        let leap = std::mem::replace(&mut self.leap, f64::from(is_sudden) * (elapsed - step));
        let was_repeated = self.is_wall_clock
            && !is_sudden
            && (0.0..LEAP as f64 + noise).contains(&leap)
            && f64::from(during) >= (1.0 + leap / 2.0 / SECOND as f64) * f64::from(before.max(after));
        let leap = f64::from(was_repeated) * leap;
        self.behind = (self.behind - leap).max(0.0);
        self.sudden = (self.sudden + self.leap - leap).clamp(0.0, self.behind);
        let [usual_pause, pause] = self.pauses;
        self.pauses = [pause, 0];
        let queued =
            if usual_pause < SPARE && pause > 2 * SPARE { (elapsed - step).min(pause as f64) } else { 0.0 };
        self.queued = (self.queued + queued).clamp(0.0, self.behind);
        let lag = if self.is_believed { (self.behind as Micros).saturating_sub(unsure) } else { 0 };
        if lag.max(std::mem::replace(&mut self.lag, lag)) < IN_STEP {
            (self.kept, self.slip) = (self.kept + step, self.slip + elapsed - own_gain - step);
        }
        if !self.is_believed {
            self.doubt = self.doubt.max(unsure);
            // Unlike uptimes, wall clocks that run at all run at the right speed, so they get the benefit of the doubt.
            let doubt = self.doubt as f64 * if self.is_wall_clock { -1.0 } else { 1.0 };
            if self.kept >= PROBATION as f64 && self.behind + doubt <= PROVEN * self.kept {
                (self.is_believed, self.behind) = (true, 0.0);
            }
        }
    }
}

#[test]
fn a_standing_queue_stays_late_for_a_day_and_no_longer_than_it_stands() {
    // The clock loses 50 parts in a million, so over 4 s in that day.
    let mut lag = Lag::new(0, 0);
    let mut lag_after = |seconds: std::ops::Range<u64>, queue_ms: u64| {
        for tenth in 10 * seconds.start..10 * seconds.end {
            let uptime_ms = 100 * tenth + tenth % 2;
            let arrived = (uptime_ms + queue_ms) * MILLISECOND + 5 * tenth;
            lag.read(arrived.max(lag.arrived), uptime_ms as u32);
        }
        lag.latest()
    };
    assert_eq!(lag_after(1..3600, 0), 0);
    assert!(lag_after(3600..90_000, 2000) > 1900 * MILLISECOND);
    assert!(lag_after(90_000..90_010, 0) < 500 * MILLISECOND);
}
