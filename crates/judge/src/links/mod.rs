//! The judge of one cell's whole links. It keeps nothing worth saving: a new one has caught up after a tick, except that it
//! leaves the clear to its peers during a failover that it did not see begin.
//!
//! Why liars cannot move it, with f liars and a margin of e:
//! - The witness test needs more than f + e reports on one class of packets, so more than e honest
//!   ones. Liars cannot take an honest report away, so that many honest witnesses always pass it.
//! - The distance test passes only if as many reports lie far from normal, and they move the geometric
//!   median. Traffic with the normal mix needs that, since a failover triples some links too.
//! - A rise that is in doubt denies the clear, and needs more than f + e witnesses as well.
//! - A clear quorum is larger than f and no larger than the honest part of the roster.

mod caches;
mod count;
mod failover;
mod median;
mod normals;
mod past;
mod rises;
mod seat;
mod view;

use std::time::Duration;

use floodwatch_model::finding::Finding;
use floodwatch_model::groups::Tolerance;
use floodwatch_model::link::{AXES, Abstention, Alarm, Axis, LinkReport, Rise};
use floodwatch_model::names::{CellName, RegionName, VantageId};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::verdict::{Evidence, Ruling};

use self::count::Count;
use self::failover::Load;
pub use self::median::{geometric_median, length};
use self::normals::Normals;
pub(crate) use self::past::PastFlood;
use self::rises::Showing;
use self::seat::{Seat, Word};
use self::view::Gauges;
pub use floodwatch_model::link_bounds::Bounds;

/// How far ahead of a judge's clock a report may be stamped.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_millis(100);
/// A new flood is held back this long. Most have a victim, and a verdict that names it is the better
/// one. The test for victims is seldom 30 ms behind.
const VICTIM_WAIT: Duration = Duration::from_millis(40);
/// One that is aimed, on under a quarter of the links, is nearly always a victim's. It gives so few samples that a carpet's name can
/// take 300 ms more. No lease on calm is renewed meanwhile.
const NARROW_WAIT: Duration = Duration::from_millis(500);
/// A flood that may have the normal mix often has no victim, and its test is the slower one.
const VOLUME_WAIT: Duration = Duration::from_millis(20);
/// With more, nothing is held back. A victim must then show at more routers than may lie, both as its flood begins
/// and a burst later. That takes from 10 ms to seconds longer, and its verdict does not wait for this one's tick.
const FEW_LIARS: usize = 24;
/// An open alarm stays open down to this part of the distance, so that a flood at the threshold does not flap.
const HOLD: f32 = 0.85;
/// It also stays open down to this part of its own greatest distance. Chance opens a slow ramp's alarm early, and
/// only a real fall shows that the flood is over.
const FALL: f32 = 0.7;

/// In a flood of the kind `volume`, all packets make up this part of the distance.
const VOLUME_PART: f32 = 0.9;

/// An unbroken series of findings with one ruling.
#[derive(Clone, Copy, Debug)]
struct Run {
    ruling: Ruling,
    since: UnixMs,
    valid_until: UnixMs,
}

/// The rule that holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ground {
    Witnesses(Axis),
    Distance,
    Quorum,
}

/// Turns one cell's reports into findings and views.
#[derive(Clone, Debug)]
pub struct Judge {
    region: RegionName,
    cell: CellName,
    tolerance: Tolerance,
    bounds: Bounds,
    vantages: Vec<VantageId>,
    seats: Vec<Seat>,
    is_serving: Vec<bool>,
    loads: Vec<Load>,
    /// New seats that have not voted yet, and when each is missed all the same.
    joining: Vec<(usize, Mono)>,
    /// The words that counted at the last count.
    words: Vec<Word>,
    count: Count,
    /// The axis of a rise that was neither a flood nor calm at the last count, and since when there has been one.
    doubted: Option<(Axis, UnixMs)>,
    /// As the last distance test found it.
    median: [f32; AXES],
    /// Reports since the last count that may have added a witness.
    news: usize,
    next_tick: Mono,
    run: Option<Run>,
    /// Kept until enough links have been heard to show that the flood is gone.
    last_attack: Option<(Mono, Alarm)>,
    /// The greatest distance of the open alarm.
    peak_distance: f32,
    normals: Normals,
    /// The first finding of a new flood, and when it is due.
    held: Option<(Mono, Finding)>,
    gauges: Gauges,
    scratch: Vec<u32>,
}

impl Judge {
    pub fn new(cell: &Cell, tolerance: Tolerance) -> Self {
        let roster = cell.roster.len();
        Self {
            region: cell.region.clone(),
            cell: cell.name.clone(),
            tolerance,
            bounds: Bounds::new(roster, tolerance),
            vantages: cell.roster.iter().map(|seat| seat.vantage).collect(),
            seats: vec![Seat::default(); roster],
            is_serving: vec![true; roster],
            loads: vec![Load::default(); roster],
            joining: Vec::new(),
            words: Vec::with_capacity(roster),
            count: Count::default(),
            doubted: None,
            median: [0.0; AXES],
            news: 0,
            next_tick: Mono::default(),
            run: None,
            last_attack: None,
            peak_distance: f32::MAX,
            normals: Normals::new(roster),
            held: None,
            gauges: Gauges::new(roster),
            scratch: Vec::with_capacity(roster),
        }
    }

    /// Takes what a judge of the revision before knew, if that had any of these vantages.
    pub fn succeed(&mut self, old: &Self) {
        for (seat, vantage) in self.vantages.iter().enumerate() {
            if let Some(was) = old.seat_of(*vantage) {
                old.normals.levels[was].into_iter().for_each(|level| self.normals.set(seat, level));
                self.loads[seat] = old.loads[was];
                self.last_attack = self.last_attack.into_iter().chain(old.last_attack).max_by_key(|it| it.1);
            }
        }
    }

    fn seat_of(&self, vantage: VantageId) -> Option<usize> {
        // Most rosters are numbered without a gap, and a search of a large one waits for memory at each step.
        let guess = vantage.0.wrapping_sub(self.vantages.first()?.0) as usize;
        (self.vantages.get(guess) == Some(&vantage))
            .then_some(guess)
            .or_else(|| self.vantages.binary_search(&vantage).ok())
    }

    /// Takes the vantages for which `is_out` holds out of service, from the next count on, and brings all
    /// others back.
    pub fn set_maintenance(&mut self, is_out: impl Fn(VantageId) -> bool) {
        self.is_serving = self.vantages.iter().map(|&vantage| !is_out(vantage)).collect();
    }

    /// A router that has just been added may not export yet, and must learn. So the cell does without it up to
    /// its first vote, or the time that `until` gives.
    pub fn set_joining(&mut self, until: impl Fn(VantageId) -> Option<Mono>) {
        let seats = self.vantages.iter().enumerate();
        self.joining = seats.filter_map(|(seat, &vantage)| Some((seat, until(vantage)?))).collect();
    }

    /// The routers that it still does without.
    pub fn joining(&self) -> impl Iterator<Item = VantageId> {
        self.joining.iter().map(|&(seat, _)| self.vantages[seat])
    }

    /// `copy` tells a vantage's two senders apart, and `seat` is its place on the roster. A report
    /// that is older than its sender's last, or stamped in the future, is ignored.
    #[inline]
    pub fn on_report(&mut self, now: Now, copy: usize, seat: usize, end: UnixMs, report: LinkReport) {
        self.on_vouched_report(now, copy, seat, end, report, end);
    }

    /// Calm counts no further than `calm_until`. That makes the vantage late only once its calm has lapsed.
    #[inline]
    pub fn on_vouched_report(
        &mut self,
        now: Now,
        copy: usize,
        seat: usize,
        sent_end: UnixMs,
        report: LinkReport,
        calm_until: UnixMs,
    ) {
        let is_calm = matches!(report, LinkReport::Voting { anomalous: 0, .. });
        let end = if is_calm { sent_end.min(calm_until) } else { sent_end };
        if sent_end < now.wall - LEASE / 2 || end < now.wall - LEASE {
            self.gauges.on_late(seat, now.mono);
        }
        self.news += usize::from(self.seats[seat].take(now.wall, copy, end, report));
    }

    /// Call after each batch of reports, and at [`Self::next_poll`]. Gives a finding in each tick in
    /// which a rule holds, and the first of a flood as soon as it is due. Between those it costs next to nothing.
    pub fn poll(&mut self, now: Now) -> Option<Finding> {
        if self.held.as_ref().is_none_or(|&(due, _)| due > now.mono + VICTIM_WAIT) {
            let is_new = self.held.is_some() || self.alarm(now) == Alarm::Closed;
            match self.judge(now)? {
                finding if is_new && finding.ruling == Ruling::Attack => {
                    let due =
                        self.held.iter().map(|&(due, _)| due).fold(now.mono + self.wait(now), Mono::min);
                    self.held = Some((due, finding));
                }
                finding => return self.held.is_none().then_some(finding),
            }
        }
        self.held.take_if(|(due, _)| *due <= now.mono).map(|(_, finding)| finding)
    }

    /// For how long a new flood's victim is awaited.
    fn wait(&self, now: Now) -> Duration {
        let is_narrow = self.count.most_witnesses().max(self.count.outlying) < self.bounds.witnesses_needed;
        let is_scattered = |word: &&Word| matches!(word.rises, [_, it] if it != Rise::NONE && !it.is_aimed());
        let scattered = self.words.iter().filter(is_scattered);
        match self.alarm(now) {
            _ if is_narrow && scattered.count() < self.bounds.fewest_witnesses() => NARROW_WAIT,
            _ if self.bounds.liars > FEW_LIARS => Duration::ZERO,
            Alarm::Volume => VOLUME_WAIT,
            _ => VICTIM_WAIT,
        }
    }

    fn judge(&mut self, now: Now) -> Option<Finding> {
        let is_tick = now.mono >= self.next_tick;
        if !is_tick && !self.may_alarm() {
            return None;
        }
        self.joining.retain(|&(seat, until)| now.mono < until && self.seats[seat].word(now.wall).is_none());
        self.recount(now.wall);
        self.run = self.run.filter(|run| now.wall < run.valid_until);
        let ground = self.ground(now);
        if is_tick {
            // Keeps the rhythm when called a little late, but does not catch up on ticks that were missed.
            self.next_tick = if now.mono < self.next_tick + TICK { self.next_tick } else { now.mono } + TICK;
            self.mark_dissent(now);
            if self.last_attack.is_some() && self.alarm(now) == Alarm::Closed && self.would_see_flood(now) {
                self.last_attack = None;
            }
        } else if ground.is_none_or(|ground| ground == Ground::Quorum) {
            return None;
        }
        let finding = ground.map(|ground| self.find(ground, now));
        self.run =
            finding.as_ref().map(|f| Run { ruling: f.ruling, since: f.since, valid_until: f.valid_until });
        finding
    }

    /// When `poll` has work even if no report comes.
    pub fn next_poll(&self) -> Mono {
        self.held
            .as_ref()
            .map(|&(due, _)| due)
            .filter(|&due| due <= self.next_tick + VICTIM_WAIT)
            .unwrap_or(self.next_tick)
    }

    /// Links that are silent, or have lost their normals, may be the flooded ones.
    fn would_see_flood(&self, now: Now) -> bool {
        let is_cold = |seat| self.abstention(now, seat) == Some(Abstention::Learning);
        self.count.calm >= self.bounds.clear_quorum
            || (self.count.heard() >= self.bounds.clear_quorum && !(0..self.seats.len()).any(is_cold))
    }

    /// The flood that may still be going on. Vantages are told the higher of this and what the ledger holds.
    pub fn word(&self) -> Alarm {
        self.last_attack.map_or(Alarm::Closed, |(_, alarm)| alarm)
    }

    /// What this judge has found lately.
    pub fn alarm(&self, now: Now) -> Alarm {
        let lately = self.last_attack.filter(|&(at, _)| now.mono.since(at) < CALM_BEFORE_CLEAR);
        lately.map_or(Alarm::Closed, |(_, alarm)| alarm)
    }

    fn ruling(&self) -> Option<Ruling> {
        self.run.map(|run| run.ruling)
    }

    /// Whether the news could complete either test. Only then is a count worth its time.
    fn may_alarm(&self) -> bool {
        let Self { count, news, bounds, .. } = self;
        *news > 0
            && self.ruling() != Some(Ruling::Attack)
            && (count.most_witnesses() + news >= bounds.fewest_witnesses()
                || count.outlying + news >= bounds.witnesses_needed.max(count.serving / 2))
    }

    fn recount(&mut self, now: UnixMs) {
        (self.count, self.news) = (Count::default(), 0);
        self.words.clear();
        let (mut serving, mut sparse) = (0, 0);
        for (place, seat) in self.seats.iter().enumerate() {
            let word = seat.word(now);
            // A link that is drained for maintenance has lost its traffic like any other.
            self.loads[place].follow(now, seat, word.as_ref());
            if !self.is_serving[place] {
                continue;
            } else if let Some(word) = word {
                self.count.add(&word);
                self.words.push(word);
            } else if seat.abstention(now) == Some(Abstention::Slow)
                || self.joining.binary_search_by_key(&place, |&(place, _)| place).is_ok()
            {
                // It cannot vote, so it is set aside as in maintenance. A liar gains no more than by claiming calm.
                continue;
            } else {
                sparse += usize::from(seat.abstention(now) == Some(Abstention::Sparse));
            }
            serving += 1;
        }
        self.count.serving = serving;
        // A sparse router cannot show calm, but a flood would make it a witness. It may well be sparse because
        // its traffic has moved to the others, so it leaves only the quorum.
        let bounds = |serving| Bounds::in_service(self.seats.len(), serving, self.tolerance);
        self.bounds = Bounds { clear_quorum: bounds(serving - sparse).clear_quorum, ..bounds(serving) };
    }

    fn ground(&mut self, now: Now) -> Option<Ground> {
        let Self { count, bounds, .. } = *self;
        let is_closed = self.alarm(now) == Alarm::Closed;
        if is_closed {
            self.peak_distance = 0.0;
        }
        let witnesses = |axis: Axis| count.witnesses[axis as usize];
        let doubted_since = self.doubted.take().map(|(_, since)| since);
        let showing = |judge: &Self, axis: Axis| {
            let is_held = !is_closed || doubted_since.is_some() && !axis.is_hostile();
            let rises = judge.rises_on(now.wall, axis).map(|(_, rise)| rise);
            judge.showing(axis, witnesses(axis), rises, if is_held { FALL } else { 1.0 })
        };
        let flooded = Axis::ALL.into_iter().skip(1).filter(|&class| showing(self, class) == Showing::Flood);
        if let Some(class) = flooded.rev().max_by_key(|&class| witnesses(class)) {
            self.peak_distance = f32::MAX;
            Some(Ground::Witnesses(class))
        } else if let Some(distance) = self.flooded_distance(now) {
            self.peak_distance = self.peak_distance.max(distance);
            Some(Ground::Distance)
        } else {
            let is_doubted = |&axis: &Axis| {
                showing(self, axis) == Showing::Doubt
                    && !(axis == Axis::Packets && self.has_failed_over(now.wall))
            };
            let axis = [Axis::SmallUdp, Axis::Packets].into_iter().find(is_doubted);
            self.doubted = axis.map(|axis| (axis, doubted_since.unwrap_or(now.wall)));
            (self.doubted.is_none() && count.calm >= bounds.clear_quorum).then_some(Ground::Quorum)
        }
    }

    /// The distance, if it passes its test.
    fn flooded_distance(&mut self, now: Now) -> Option<f32> {
        let to_open = self.bounds.distance_threshold(self.count.heard())?;
        let (least, outlying) = match self.alarm(now) {
            Alarm::Closed => (to_open, self.count.outlying),
            _ => (
                (HOLD * to_open).min(FALL * self.peak_distance),
                self.words.iter().filter(|it| it.is_raised()).count(),
            ),
        };
        (outlying >= self.bounds.witnesses_needed)
            .then(|| self.distance(now))
            .filter(|&distance| distance > least)
    }

    /// The length of the geometric median. Those not heard count as normal: when routers hand their
    /// traffic to others and fall silent, most of the rest can triple while the cell's sum stays the same.
    /// So do those in maintenance, if they may have handed on that much.
    fn distance(&mut self, now: Now) -> f32 {
        let drained = self.drained_links(self.rises_on(now.wall, Axis::Packets).map(|(_, rise)| rise));
        self.scratch.clear();
        self.scratch.extend(self.words.iter().map(|word| word.scores));
        self.scratch.resize(self.count.serving + drained, 0);
        self.median = geometric_median(&mut self.scratch);
        let distance = length(self.median);
        self.gauges.on_distance(now.mono, distance);
        distance
    }

    /// A flood of one class triples all packets too. As it comes and goes, its class may be short of the
    /// witnesses that liars lend to another axis. So it takes witnesses that see no class, and a median with little of any.
    fn is_volume(&self) -> bool {
        let witnesses = self.words.iter().filter(|word| word.anomalous == Axis::Packets.bit()).count();
        witnesses >= self.bounds.witnesses_needed
            && self.median[Axis::Packets as usize] > VOLUME_PART * length(self.median)
    }

    fn find(&mut self, ground: Ground, now: Now) -> Finding {
        let Bounds { witnesses_needed, clear_quorum, .. } = self.bounds;
        let (ruling, kind, [newest, seen, oldest]) = match ground {
            Ground::Quorum => (Ruling::Clear, None, self.stamps(now, clear_quorum, |it| it.anomalous == 0)),
            Ground::Witnesses(class) => {
                let stamps =
                    self.stamps(now, self.bounds.fewest_witnesses(), |it| it.anomalous & class.bit() != 0);
                (Ruling::Attack, Some(class.kind()), stamps)
            }
            Ground::Distance => {
                let supports =
                    if self.count.outlying >= witnesses_needed { Word::is_outlying } else { Word::is_raised };
                let stamps = self.stamps(now, witnesses_needed, supports);
                (Ruling::Attack, self.is_volume().then_some(Axis::Packets.kind()), stamps)
            }
        };
        if ruling == Ruling::Attack {
            self.last_attack = Some((now.mono, Alarm::of(kind)));
        }
        let run = self.run.filter(|run| run.ruling == ruling);
        // Liars' reports may be a lease old, and would date an attack before its flood.
        let first = if ruling == Ruling::Attack { newest } else { seen };
        let since = run.map_or(first, |run| run.since.min(first));
        Finding {
            region: self.region.clone(),
            cell: self.cell.clone(),
            ruling,
            since,
            seen: seen.max(since),
            valid_until: oldest + LEASE,
            evidence: Evidence { kind, ..self.head_count(now, run.is_none()) },
            normals: if ground == Ground::Distance { self.flooded_normals(now) } else { Vec::new() },
        }
    }

    /// The stamps of the first, the (f + 1)-th and the `needed`-th newest of the reports that support a ruling.
    fn stamps(&mut self, now: Now, needed: usize, supports: impl Fn(&Word) -> bool) -> [UnixMs; 3] {
        let horizon = now.wall + MAX_CLOCK_SKEW;
        self.scratch.clear();
        self.scratch
            .extend(self.words.iter().filter(|it| supports(it)).map(|it| (horizon.0 - it.at.0) as u32));
        let oldest = *self.scratch.select_nth_unstable(needed - 1).1;
        let seen = *self.scratch[..needed].select_nth_unstable(self.bounds.liars).1;
        let newest = self.scratch[..=self.bounds.liars].iter().fold(seen, |newest, &age| newest.min(age));
        [newest, seen, oldest].map(|age| UnixMs(horizon.0 - u64::from(age)))
    }
}
