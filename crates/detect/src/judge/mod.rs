//! The judge of one cell. It keeps nothing worth saving: a new one has caught up after three ticks.
//!
//! Why liars cannot move it, with f liars and a margin of e:
//! - The witness test needs f + e + 1 reports on one axis, so more than e honest ones. Liars cannot
//!   take an honest report away, so that many honest witnesses always pass it.
//! - The distance test passes only if f + e + 1 reports lie outside the honest radius.
//! - A remnant, which only keeps an alarm open, needs f + e + 1 reports above normal on one axis.
//! - A clear quorum is larger than f and no larger than the honest part of the roster.

mod count;
mod evidence;
mod hold;
mod hush;
mod line;
mod notes;
mod seat;
mod view;

use std::time::Duration;

use floodwatch_model::finding::Finding;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::report::{DropReason, Verified};
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::verdict::{Deviations, Evidence, FloodKind, Ruling};

use self::count::Count;
use self::evidence::Bench;
use self::hold::Hold;
use self::notes::Post;
use self::seat::{Seat, Vote};
use crate::Bounds;

/// How far ahead of a judge's clock a report may be stamped.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_millis(100);
/// Liars can bring an alarm forward while withholding its kind and targets. It waits this long for
/// honest reports to supply them, which is no later than it would have come had the liars kept quiet.
const EVIDENCE_WAIT: Duration = TICK;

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
    Witnesses,
    Distance,
    /// As many voters as an alarm needs are still above normal on this axis.
    Remnant(usize),
    Quorum,
}

/// Turns one cell's reports into findings, views and notes.
#[derive(Clone, Debug)]
pub struct Judge {
    region: RegionName,
    cell: CellName,
    bounds: Bounds,
    seats: Vec<Seat>,
    bench: Bench,
    count: Count,
    /// Anomalous reports since the last count that may have added a witness.
    news: usize,
    next_tick: Mono,
    /// Set while an alarm waits for its evidence.
    wait_until: Option<Mono>,
    run: Option<Run>,
    shown_distance: Deviations,
    shown_until: Mono,
    post: Post,
    hold: Hold,
    /// On the honest radius, and so on the distance threshold.
    distance_scale: f32,
}

impl Judge {
    pub fn new(cell: &Cell, tolerated_liars: f64) -> Self {
        Self {
            region: cell.region.clone(),
            cell: cell.name.clone(),
            bounds: Bounds::new(cell.roster.len(), tolerated_liars),
            seats: cell.roster.iter().map(|seat| Seat::new(seat.vantage)).collect(),
            bench: Bench::default(),
            count: Count::default(),
            news: 0,
            next_tick: Mono::default(),
            wait_until: None,
            run: None,
            shown_distance: Deviations::default(),
            shown_until: Mono::default(),
            post: Post::default(),
            hold: Hold::default(),
            distance_scale: 1.0,
        }
    }

    /// Touches a batch's seats ahead of [`Self::on_report`], so that their cache misses overlap.
    pub fn prefetch<'a>(&self, batch: impl Iterator<Item = &'a Verified>) {
        for verified in batch {
            let seat = &self.seats[verified.seat()];
            std::hint::black_box((seat.report.end, seat.report.targets[0], seat.at, seat.line));
        }
    }

    /// `verified` must be for this judge's cell.
    pub fn on_report(&mut self, now: Now, verified: &Verified) -> Result<(), DropReason> {
        let seat = &mut self.seats[verified.seat()];
        let taken = seat.take(now.wall, verified);
        // Behind a long queue every report is late, and only notes can end the repeats that fill it.
        self.post.has_heard |= matches!(taken, Ok(()) | Err(DropReason::Late));
        taken?;
        let axes = seat.report.anomalous;
        if !axes.is_empty() && (seat.vote != Vote::Witness(axes) || self.wait_until.is_some()) {
            self.news += 1;
        }
        Ok(())
    }

    /// Call after each batch of reports, and at [`Self::next_poll`]. Gives a finding in each tick in
    /// which a rule holds, and at once when an alarm begins. Between those it costs next to nothing.
    pub fn poll(&mut self, now: Now) -> Option<Finding> {
        let is_tick = now.mono >= self.next_tick;
        let may_alarm = self.news > 0
            && self.ruling() != Some(Ruling::Attack)
            && self.count.witnesses + self.news >= self.bounds.witnesses_needed;
        if now.mono < self.next_poll() && !may_alarm {
            return None;
        }
        self.distance_scale = self.hold.scale(now.mono);
        let radius = self.radius();
        self.count = Count::of(&mut self.seats, &self.bounds, radius, now.wall);
        self.news = 0;
        self.run = self.run.filter(|run| now.wall < run.valid_until);
        let ground = self.ground(now);
        let finding = match ground {
            Some(Ground::Quorum) if !is_tick => {
                self.wait_until = None;
                return None;
            }
            ground => self.find(ground, now),
        };
        self.run =
            finding.as_ref().map(|f| Run { ruling: f.ruling, since: f.since, valid_until: f.valid_until });
        if let Some(Finding { ruling: Ruling::Attack, seen, .. }) = finding {
            self.hold.on_attack(now.mono, seen, matches!(ground, Some(Ground::Remnant(_))));
        }
        if is_tick {
            self.next_tick = next_tick(self.next_tick, now.mono);
            let radii = f64::from(self.shown_distance) as f32 / self.bounds.honest_radius();
            self.hold.on_tick(radii, self.count.raised.is_some());
            self.mark_dissent();
        }
        finding
    }

    /// Whether witnesses are appearing faster than chance explains, so that an alarm may be moments away.
    pub fn is_stirring(&self) -> bool {
        self.news > self.bounds.margin / 4 && self.ruling() != Some(Ruling::Attack)
    }

    /// When `poll` has work even if no report comes.
    pub fn next_poll(&self) -> Mono {
        self.wait_until.map_or(self.next_tick, |until| until.min(self.next_tick))
    }

    fn ruling(&self) -> Option<Ruling> {
        self.run.map(|run| run.ruling)
    }

    fn radius(&self) -> f32 {
        self.bounds.honest_radius() * self.distance_scale
    }

    fn ground(&mut self, now: Now) -> Option<Ground> {
        let Self { count, bounds, .. } = *self;
        if count.witnesses >= bounds.witnesses_needed {
            Some(Ground::Witnesses)
        } else if count.outlying >= bounds.witnesses_needed
            && bounds
                .distance_threshold(count.heard())
                .is_some_and(|most| self.bench.distance(&self.seats) > most * self.distance_scale)
        {
            Some(Ground::Distance)
        } else if let Some(axis) = count.raised.filter(|_| self.hold.is_last_call(now)) {
            Some(Ground::Remnant(axis))
        } else {
            (count.calm >= bounds.clear_quorum).then_some(Ground::Quorum)
        }
    }

    fn find(&mut self, ground: Option<Ground>, now: Now) -> Option<Finding> {
        let waiting = self.wait_until.take();
        let ground = ground?;
        let Bounds { liars, witnesses_needed, clear_quorum, .. } = self.bounds;
        let (ruling, needed, evidence) = match ground {
            Ground::Quorum => (Ruling::Clear, clear_quorum, self.head_count()),
            _ => (Ruling::Attack, witnesses_needed, self.evidence(witnesses_needed)),
        };
        let run = self.run.filter(|run| run.ruling == ruling);
        if matches!(ground, Ground::Witnesses | Ground::Distance)
            && run.is_none()
            && self.may_learn_more(&evidence)
        {
            let until = waiting.unwrap_or(now.mono + EVIDENCE_WAIT);
            if now.mono < until {
                self.wait_until = Some(until);
                return None;
            }
        }
        let (axis, radius) = (self.count.axis, self.radius());
        let supports = |seat: &Seat| match ground {
            Ground::Witnesses => matches!(seat.vote, Vote::Witness(axes) if axes.has(axis)),
            Ground::Distance => seat.distance > radius,
            Ground::Remnant(axis) => seat.is_raised(axis),
            Ground::Quorum => seat.vote == Vote::Calm,
        };
        let [seen, oldest] = self.bench.stamps(&self.seats, supports, [liars + 1, needed]);
        let distance = self.shown_distance(now, run.is_none());
        Some(Finding {
            region: self.region.clone(),
            cell: self.cell.clone(),
            ruling,
            since: run.map_or(seen, |run| run.since.min(seen)),
            seen,
            valid_until: oldest + LEASE,
            evidence: Evidence { distance, ..evidence },
        })
    }

    /// Whether the evidence has gaps, and the witnesses may still be mostly liars. A carpet's
    /// extent takes longer to show than an alarm may wait.
    fn may_learn_more(&self, evidence: &Evidence) -> bool {
        (evidence.targets.is_empty() || evidence.kind.is_none())
            && self.count.witnesses < self.bounds.witnesses_needed + self.bounds.liars
            && evidence::votes(&self.seats, &[FloodKind::Carpet]) < self.bounds.witnesses_needed
    }

    fn head_count(&self) -> Evidence {
        Evidence {
            witnesses: self.count.witnesses as u32,
            heard: self.count.heard() as u32,
            roster: self.bounds.roster as u32,
            ..Evidence::default()
        }
    }

    /// With the kind and the targets that `needed` voters name.
    fn evidence(&mut self, needed: usize) -> Evidence {
        let agreed = self.bench.targets(&self.seats, needed);
        let kind = match evidence::kind(&self.seats, needed) {
            Some(FloodKind::Udp) if agreed.iter().any(|target| target.is_wide()) => Some(FloodKind::Carpet),
            kind => kind,
        };
        let mut targets: Vec<_> = agreed.into_iter().map(Into::into).collect();
        targets.sort_unstable();
        Evidence {
            kind,
            targets,
            pps: self.bench.lower_bound(&self.seats, self.bounds.liars, |report| report.excess_pps),
            bps: self.bench.lower_bound(&self.seats, self.bounds.liars, |report| report.excess_kbps) * 1000,
            ..self.head_count()
        }
    }
}

/// Keeps the rhythm when called a little late, but does not catch up on ticks that were missed.
fn next_tick(last: Mono, now: Mono) -> Mono {
    if now < last + TICK { last + TICK } else { now + TICK }
}
