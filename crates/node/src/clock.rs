//! The server's one estimate of time: the interval that a majority of the members' clocks allow.
//!
//! Every message carries its sender's clocks, and echoes the last that it heard, as NTP does. That bounds
//! the peer's monotonic clock against ours on both sides, whatever the delay. With those bounds each
//! member's wall clock is an interval. True time is no earlier than the majority-th latest lower end, and
//! no later than the majority-th earliest upper end, so long as a majority of the clocks are right. That
//! is Marzullo's rule, with a member that is not heard counted as a wrong one.
//!
//! While the clocks in reach disagree, the last time that a majority agreed on is carried on by the monotonic clock.
//! It dates things, within what those clocks allow, and grants nothing.
//!
//! A peer whose monotonic clock passes its upper bound shows that ours stood still: this machine was paused,
//! or restored from a snapshot. A restarted peer that is ahead may just be wrong, so it shows that only if no
//! other speaks for us. A short pause is missed, so no upper bound is kept for a second, and a read is answered by those that were taken after it began.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::names::ServerName;
use floodwatch_model::time::{Mono, Now, UnixMs};
use serde::{Deserialize, Serialize};

/// A wider interval is not known time. A round trip of this much is a lost quorum anyway.
const MAX_WIDTH_MS: i64 = 700;
/// How far ahead of the time an honest stamp can be.
const MAX_AHEAD: Duration = Duration::from_millis(250);
/// How far our clock must have lost against a peer's for a pause, beyond drift.
const PAUSE_MS: i64 = 250;
/// A bound on a peer's wall clock adds up three differences of readings that were cut to milliseconds.
const ROUNDING_MS: i64 = 3;
/// Two crystals part by less than one millisecond in this many.
const DRIFT_ONE_IN: i64 = 1000;
/// A wall clock that moves this far against the monotonic one has been stepped.
const STEP_MS: i64 = 100;
/// How long a silent member's clock still counts. It outlasts any lease that the member helped to give, and no more:
/// a wrong clock that lingered could make a majority with the next to go wrong.
const REMEMBERED_MS: i64 = 1000;
/// How long the other peers have to speak for our clock, when a restarted one is ahead of it.
const DOUBT_MS: i64 = 150;
/// An upper bound is the tightest of this long, or up to twice that.
const HIGH_LIFE_MS: i64 = 300;

/// One reading of the estimate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Time {
    pub mono: Mono,
    /// Leases are granted from this. Zero while a majority's clocks are not heard.
    pub earliest: UnixMs,
    /// Leases run out by this. The end of time while a majority's clocks are not heard.
    pub latest: UnixMs,
    /// Verdicts and orders are dated by this, and orders expire by it.
    pub best: UnixMs,
    /// The last known time, carried on by the monotonic clock. It is behind if the machine has been paused since.
    pub(crate) carried: Option<UnixMs>,
    /// Whether this machine is known to have been paused or restored since the process started.
    pub(crate) has_stood_still: bool,
}

impl Time {
    /// Whether a majority's clocks are heard, and agree.
    pub fn is_known(self) -> bool {
        self.latest.0 - self.earliest.0.min(self.latest.0) <= MAX_WIDTH_MS as u64
    }

    /// Whether a majority's clocks are heard, though they may disagree.
    pub fn is_heard(self) -> bool {
        self.earliest > UnixMs(0)
    }

    /// The latest that it can be, if no member remembers a known time.
    pub(crate) fn at_most(self) -> UnixMs {
        if self.carried.is_some() || self.latest.0 == i64::MAX as u64 { self.best } else { self.latest }
    }

    /// Whether only a wrong clock can have made `stamp`.
    pub(crate) fn is_future(self, stamp: UnixMs) -> bool {
        stamp > self.latest + MAX_AHEAD
    }
}

/// A sender's clocks. Times are milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// Changes whenever `mono` stops being comparable with its earlier values.
    life: u32,
    sent: Moment,
    wall: i64,
    /// How far `wall` has been stepped since a majority last agreed with it.
    stepped: i64,
    /// How far the time that it carries is ahead of `wall`.
    carried: Option<i64>,
    echo: Option<Echo>,
}

/// A reading of the monotonic clock, and how many reads had begun in its millisecond. So it is ordered against each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Moment {
    mono: i64,
    reads: u32,
}

/// The receiver's last stamp that the sender heard, and for how long it has held it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Echo {
    life: u32,
    sent: Moment,
    held: i64,
}

impl Stamp {
    pub(crate) fn sent_ms(self) -> u64 {
        self.sent.mono as u64
    }
}

#[derive(Clone, Copy, Debug)]
struct Peer {
    newest: Stamp,
    arrived: i64,
    /// When this life of it was first heard.
    met: i64,
    /// Its monotonic clock is ahead of ours by at least `low`, and at most `high`.
    low: i64,
    high: Option<i64>,
    /// Since when the next `high` has been gathered, and the tightest so far.
    next_high: (i64, Option<i64>),
    /// When the bounds were last widened for drift.
    aged: i64,
    /// The last of our stamps that it has echoed, and the `high` of that exchange alone.
    last_exchange: Option<(Moment, i64)>,
}

#[derive(Clone, Debug)]
pub(crate) struct Clock {
    life: u32,
    /// The wall clock less the monotonic one, at the last reading.
    offset: Option<i64>,
    stepped: i64,
    /// The time less the monotonic clock, when it was last known.
    carried: Option<i64>,
    last_read: Moment,
    doubted_since: Option<i64>,
    has_stood_still: bool,
    peers: BTreeMap<ServerName, Peer>,
}

fn millis(mono: Mono) -> i64 {
    mono.0.as_millis() as i64
}

impl Peer {
    fn age(&mut self, now: i64) {
        let drift = (now - self.aged) / DRIFT_ONE_IN;
        self.aged += drift * DRIFT_ONE_IN;
        (self.low, self.high) = (self.low - drift, self.high.map(|high| high + drift));
        self.next_high.1 = self.next_high.1.map(|high| high + drift);
    }

    /// Its wall clock at `now`, at least and at most.
    fn wall(&self, now: i64) -> (i64, Option<i64>) {
        let base = now + self.newest.wall - self.newest.sent.mono;
        (base + self.low - ROUNDING_MS, self.high.map(|high| base + high + ROUNDING_MS))
    }

    /// The same, by what no pause before `since` can have spoiled.
    fn wall_since(&self, now: i64, since: Moment) -> (i64, Option<i64>) {
        let exchange = self.last_exchange.filter(|&(sent, _)| sent >= since);
        Self { high: exchange.map(|(_, high)| high.max(self.low)), ..*self }.wall(now)
    }

    /// Whether its clock ran on further than ours allows.
    fn is_overtaken_by(&self, next: &Self) -> bool {
        self.newest.life == next.newest.life && self.high.is_some_and(|high| next.low > high + PAUSE_MS)
    }

    /// The same across a restart, when only its wall clock can tell.
    fn returns_ahead(&self, next: &Self, now: i64) -> bool {
        let is_ahead = self.wall(now).1.is_some_and(|high| next.wall(now).0 > high + PAUSE_MS);
        is_ahead && self.newest.life != next.newest.life
    }

    /// Keeps the tighter bounds, so that one late message widens nothing. Bounds that part mean that the
    /// peer's clock stood still, or drifted.
    fn update(&mut self, next: Self) {
        let tighter = |high: Option<i64>| high.into_iter().chain(next.high).min();
        let (since, gathered) = (self.next_high.0, tighter(self.next_high.1));
        let low = self.low.max(next.low);
        let is_usable = gathered.is_some_and(|high| is_narrow(&(low, high)));
        let (high, next_high) = match is_usable && next.arrived >= since + HIGH_LIFE_MS {
            true => (gathered, (next.arrived, None)),
            false => (tighter(self.high), (since, gathered)),
        };
        if self.newest.life != next.newest.life {
            *self = next;
        } else if high.is_some_and(|high| high < low) {
            *self = Self { met: self.met, ..next };
        } else {
            let newer = if next.newest.sent >= self.newest.sent { next } else { *self };
            let last_exchange = self.last_exchange.max(next.last_exchange);
            *self = Self { low, high, next_high, aged: self.aged, met: self.met, last_exchange, ..newer };
        }
    }
}

impl Clock {
    pub(crate) fn new(nonce: u64) -> Self {
        Self {
            life: nonce as u32,
            offset: None,
            stepped: 0,
            carried: None,
            last_read: Moment::default(),
            doubted_since: None,
            has_stood_still: false,
            peers: BTreeMap::new(),
        }
    }

    fn moment(&self, now: Mono) -> Moment {
        Moment { mono: millis(now), reads: 0 }.max(self.last_read)
    }

    /// Later than every stamp so far, and no later than any to come.
    pub(crate) fn begin_read(&mut self, now: Mono) -> Moment {
        self.last_read = self.moment(now);
        self.last_read.reads += 1;
        self.last_read
    }

    /// Whether its sender has been silent or has restarted. Call it before `on_stamp`.
    pub(crate) fn is_return(&self, now: Mono, from: &ServerName, stamp: Stamp) -> bool {
        self.heard(now, from).is_none_or(|peer| peer.newest.life != stamp.life)
    }

    pub(crate) fn stamp(&self, now: Now, to: &ServerName) -> Stamp {
        let (mono, wall) = (millis(now.mono), now.wall.0 as i64);
        let echo =
            |peer: &Peer| Echo { life: peer.newest.life, sent: peer.newest.sent, held: mono - peer.arrived };
        let stepped = self.stepped + self.step(wall - mono);
        Stamp {
            life: self.life,
            sent: self.moment(now.mono),
            wall,
            stepped,
            carried: self.carried.map(|carried| carried + mono - wall),
            echo: self.peers.get(to).map(echo),
        }
    }

    /// Returns whether it shows that our clock stood still. All other bounds are then void.
    pub(crate) fn on_stamp(&mut self, now: Now, from: &ServerName, stamp: Stamp) -> bool {
        let stepped = self.stepped + self.step(now.wall.0 as i64 - millis(now.mono));
        let now = millis(now.mono);
        let echo = stamp.echo.filter(|echo| echo.life == self.life);
        let high = echo.map(|echo| stamp.sent.mono - echo.held - echo.sent.mono + echo.held / DRIFT_ONE_IN);
        let (low, last_exchange) = (stamp.sent.mono - now, echo.map(|echo| echo.sent).zip(high));
        let mut next = Peer {
            newest: stamp,
            arrived: now,
            met: now,
            low,
            high,
            next_high: (now, None),
            aged: now,
            last_exchange,
        };
        let round_trip = high.map(|high| high - next.low);
        next.high = high.map(|high| high.max(next.low));
        let is_overtaken = self.peers.get_mut(from).is_some_and(|peer| {
            peer.age(now);
            if peer.returns_ahead(&next, now) {
                self.doubted_since.get_or_insert(now);
            } else if peer.newest.life == stamp.life && peer.high.is_some() {
                self.doubted_since.take_if(|since| peer.met < *since);
            }
            peer.is_overtaken_by(&next)
        });
        // If our own wall clock has been put forward too, there is nothing to wait for.
        let is_unvouched =
            self.doubted_since.is_some_and(|since| now >= since + DOUBT_MS || stepped > PAUSE_MS);
        let was_paused = is_overtaken || is_unvouched || round_trip.is_some_and(|trip| trip < -PAUSE_MS);
        if was_paused {
            // A restored machine repeats itself, so the new life comes from what the peer said.
            self.start_again(stamp.sent.mono as u32);
            (next.high, next.last_exchange) = (None, None);
        }
        self.peers.entry(from.clone()).and_modify(|peer| peer.update(next)).or_insert(next);
        was_paused
    }

    /// Our monotonic clock stood still, which voids every bound on it.
    pub(crate) fn start_again(&mut self, salt: u32) {
        self.life = self.life.wrapping_add(salt | 1);
        self.peers.clear();
        (self.doubted_since, self.carried, self.has_stood_still) = (None, None, true);
    }

    /// Whether the next messages may yet show that this machine stood still.
    pub(crate) fn is_doubted(&self, now: Mono) -> bool {
        self.doubted_since.is_some_and(|since| millis(now) < since + 2 * DOUBT_MS)
    }

    /// A step since the last reading.
    fn step(&self, offset: i64) -> i64 {
        self.offset.map(|last| offset - last).filter(|step| step.abs() >= STEP_MS).unwrap_or(0)
    }

    /// The interval, and whether the clocks agree as they stand. When they do not, they are asked again without
    /// their recent steps. That settles a tie between two in favour of the one that ran steadily. Nor does a step back count
    /// if it is outvoted, or it could hand the middle place to another slow clock, and so revive a lease.
    fn interval<'a>(
        &self,
        now: Now,
        me: &ServerName,
        members: impl Iterator<Item = &'a ServerName> + Clone,
        bounds: impl Fn(&Peer) -> (i64, Option<i64>),
    ) -> ((i64, i64), bool) {
        let wall = now.wall.0 as i64;
        let interval = |is_undone: &dyn Fn(i64, Option<i64>) -> bool| {
            majority(members.clone().map(|member| {
                let peer = self.heard(now.mono, member).map(|peer| (bounds(peer), peer.newest.stepped));
                let own = (member == me).then_some(((wall, Some(wall)), self.stepped));
                let ((low, high), stepped) = own.or(peer)?;
                let undone = if is_undone(stepped, high) { stepped } else { 0 };
                Some((low - undone, high.map(|high| high - undone)))
            }))
        };
        let plain = interval(&|_, _| false);
        if self.stepped == 0 && self.peers.values().all(|peer| peer.newest.stepped == 0) {
            return (plain, is_narrow(&plain));
        }
        let is_outvoted = |high: Option<i64>| high.is_some_and(|high| high < plain.0);
        let steady = interval(&|stepped, high| !is_narrow(&plain) || stepped < 0 && is_outvoted(high));
        (Some(steady).filter(is_narrow).unwrap_or(plain), is_narrow(&plain))
    }

    fn heard(&self, now: Mono, member: &ServerName) -> Option<&Peer> {
        self.peers.get(member).filter(|peer| millis(now) - peer.arrived < REMEMBERED_MS)
    }

    /// The late end of the time even if this machine stood still before `since`, and whether a member that
    /// has yet to answer could bring it down. Call it just after `read`.
    pub(crate) fn latest_since<'a>(
        &self,
        now: Now,
        me: &ServerName,
        mut members: impl Iterator<Item = &'a ServerName> + Clone,
        since: Moment,
    ) -> (UnixMs, bool) {
        let bounds = |peer: &Peer| peer.wall_since(millis(now.mono), since);
        let ((_, high), _) = self.interval(now, me, members.clone(), bounds);
        let is_awaited = |member| self.heard(now.mono, member).is_some_and(|peer| bounds(peer).1.is_none());
        (UnixMs(high.max(0) as u64), members.any(is_awaited))
    }

    pub(crate) fn read<'a>(
        &mut self,
        now: Now,
        me: &ServerName,
        members: impl Iterator<Item = &'a ServerName> + Clone,
    ) -> Time {
        let (mono, wall) = (millis(now.mono), now.wall.0 as i64);
        self.stepped += self.step(wall - mono);
        self.offset = Some(wall - mono);
        let ((low, high), do_agree) = self.interval(now, me, members.clone(), |peer| peer.wall(mono));
        if do_agree && (low - STEP_MS..=high + STEP_MS).contains(&wall) {
            self.stepped = 0;
        }
        let is_known = is_narrow(&(low, high));
        if is_known {
            self.carried = Some(wall.clamp(low, high) - mono);
        }
        // A monotonic clock can only lose time, so the latest is the nearest.
        let peers = members.filter(|_| !is_known).filter_map(|member| self.heard(now.mono, member));
        let theirs = peers.filter_map(|peer| Some(peer.wall(mono).0 + peer.newest.carried?));
        let carried = theirs.chain(self.carried.map(|carried| carried + mono)).max();
        let best = if low > 0 { carried.unwrap_or(low).min(high).max(low) } else { wall };
        let [earliest, latest, best] = [low, high, best].map(|ms| UnixMs(ms.max(0) as u64));
        Time {
            mono: now.mono,
            earliest,
            latest,
            best,
            carried: carried.map(|ms| UnixMs(ms.max(0) as u64)),
            has_stood_still: self.has_stood_still,
        }
    }
}

fn is_narrow(&(low, high): &(i64, i64)) -> bool {
    high - low <= MAX_WIDTH_MS
}

/// The ends that a majority of the members' intervals allow. None stands for a member that is not heard.
fn majority(members: impl Iterator<Item = Option<(i64, Option<i64>)>>) -> (i64, i64) {
    let ends = members.map(|ends| ends.map_or((0, i64::MAX), |(low, high)| (low, high.unwrap_or(i64::MAX))));
    let (mut lows, mut highs): (Vec<_>, Vec<_>) = ends.unzip();
    lows.sort_unstable();
    highs.sort_unstable();
    let low = lows.get(lows.len().saturating_sub(1) / 2).copied().unwrap_or(0);
    (low.max(0), highs.get(highs.len() / 2).copied().unwrap_or(i64::MAX))
}
