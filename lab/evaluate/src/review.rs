//! Holds what the judges found against what the generator did.

use std::iter::Sum;

use floodwatch_model::status::Status;
use floodwatch_model::time::CALM_BEFORE_CLEAR;
use floodwatch_model::verdict::FloodKind;
use floodwatch_synth::scenario::{Expect, Kind};
use floodwatch_synth::{Spell, TrueFlood, fits};

use crate::rig::Rig;
use crate::trace::{Alarm, Trace};

/// A clear may outlive a flood's onset by its lease, and a little clock skew.
const STALE_S: f64 = 1.05;
/// An attack finding this long after a flood's end is still that flood's.
const AFTERMATH_S: f64 = 3.0;

/// The faults and times of any number of runs.
#[derive(Clone, Debug, Default)]
pub struct Review {
    /// From each onset to the first attack finding. Infinite for a flood that was missed.
    pub times_ms: Vec<f64>,
    /// The slowest of those times among floods that are expected to meet the deadline.
    pub slowest_urgent_ms: f64,
    pub false_alarms: usize,
    /// Floods during which the cell read clear when it must not.
    pub false_clears: usize,
    /// Floods whose alarm closed and opened again.
    pub flaps: usize,
    /// The longest that attack findings went on after a flood.
    pub lingered_s: f64,
    /// Alarms that named a prefix that was not attacked.
    pub framings: usize,
    /// Alarms that left out one of their flood's targets.
    pub unnamed: usize,
    /// Alarms that gave a wrong kind.
    pub misnamed: usize,
    pub unknown_s: f64,
    pub played_s: f64,
}

impl Review {
    pub fn of(rig: &Rig) -> Self {
        (0..rig.courts.len()).map(|cell| Self::of_cell(rig, cell)).sum()
    }

    pub fn of_cell(rig: &Rig, cell: usize) -> Self {
        let (trace, name) = (&rig.courts[cell].trace, &rig.world.cells()[cell].name);
        let floods: Vec<_> = rig.world.floods().filter(|flood| flood.cells.contains(name)).collect();
        let played = Spell { start_s: 0.0, end_s: rig.world.scenario().duration_s };
        let is_false = |alarm: &&Alarm| !floods.iter().any(|flood| explains(flood, alarm.start_s));
        let frames = |alarm: &&Alarm| {
            let meets = |flood: &&TrueFlood| flood.spell.start_s <= alarm.end_s;
            let targets = || floods.iter().filter(meets).flat_map(|flood| &flood.targets);
            alarm.targets.iter().any(|named| !targets().any(|target| fits(named, target)))
        };
        let own = Self {
            false_alarms: trace.alarms.iter().filter(is_false).count(),
            framings: trace.alarms.iter().filter(|alarm| !is_false(alarm)).filter(frames).count(),
            unknown_s: trace.seconds_of(Status::Unknown, played),
            played_s: played.end_s,
            ..Self::default()
        };
        let of_flood = |flood: &TrueFlood| {
            let later =
                floods.iter().map(|other| other.spell.start_s).filter(|&at_s| at_s >= flood.spell.end_s);
            Self::of_flood(flood, later.fold(f64::INFINITY, f64::min), trace)
        };
        floods.iter().map(of_flood).chain([own]).sum()
    }

    /// Alarms from `next_s` on belong to the next flood.
    fn of_flood(flood: &TrueFlood, next_s: f64, trace: &Trace) -> Self {
        let Spell { start_s, end_s } = flood.spell;
        let meets = |alarm: &&Alarm| alarm.end_s >= start_s && explains(flood, alarm.start_s.max(start_s));
        let alarms: Vec<_> =
            trace.alarms.iter().filter(|alarm| alarm.start_s < next_s).filter(meets).collect();
        let flagged_s = alarms.first().map_or(f64::INFINITY, |alarm| alarm.start_s);
        let due_s = if flood.expect == Expect::Eventually { f64::INFINITY } else { start_s + flood.ramp_s };
        let unflagged = Spell { start_s: due_s + STALE_S, end_s: flagged_s.min(end_s) };
        // An open alarm outlasts a short clear finding.
        let closes = |start_s, end_s| {
            let mut clear = trace.stretches(Status::Clear, Spell { start_s, end_s });
            clear.any(|stretch| stretch.end_s - stretch.start_s >= CALM_BEFORE_CLEAR.as_secs_f64())
        };
        // A flood that starts during another's alarm has no time of its own.
        let timed = flood.expect != Expect::NotClear && flagged_s >= start_s;
        let took_ms = (flagged_s - start_s) * 1000.0;
        Self {
            times_ms: timed.then_some(took_ms).into_iter().collect(),
            slowest_urgent_ms: if flood.expect == Expect::Deadline { took_ms } else { 0.0 },
            false_clears: usize::from(
                trace.seconds_of(Status::Clear, unflagged) > 0.0 || closes(flagged_s, end_s),
            ),
            flaps: alarms.windows(2).filter(|pair| closes(pair[0].end_s, pair[1].start_s)).count(),
            lingered_s: alarms.last().map_or(0.0, |alarm| alarm.end_s - end_s),
            unnamed: usize::from(!alarms.is_empty() && !names_every_target(flood, &alarms)),
            misnamed: usize::from(
                alarms.iter().flat_map(|it| &it.kinds).any(|&kind| !is_true_of(flood, kind)),
            ),
            ..Self::default()
        }
    }

    /// Zero if there was no flood.
    pub fn slowest_ms(&self) -> f64 {
        self.times_ms.iter().copied().fold(0.0, f64::max)
    }

    pub fn availability(&self) -> f64 {
        1.0 - self.unknown_s / self.played_s
    }

    /// What went wrong, in words. Every flood should have been flagged within `limit_ms`, if finite.
    pub fn faults(&self, limit_ms: f64) -> Vec<String> {
        let missed = self.times_ms.iter().filter(|took| took.is_infinite()).count();
        let late = self.times_ms.iter().filter(|&&took| took.is_finite() && took > limit_ms).count();
        let of_all = |what| format!("of {} {what}", self.times_ms.len());
        counted([
            (self.false_alarms, "false alarms".into()),
            (self.false_clears, "false clears".into()),
            (if limit_ms.is_finite() { missed } else { 0 }, of_all("missed")),
            (late, of_all("late")),
            (self.flaps, "flaps".into()),
            (self.framings, "with innocent targets".into()),
        ])
    }

    /// Where the evidence was incomplete or untrue.
    pub fn evidence_faults(&self) -> Vec<String> {
        counted([(self.unnamed, "with targets left out".into()), (self.misnamed, "of the wrong kind".into())])
    }
}

fn counted<const N: usize>(counts: [(usize, String); N]) -> Vec<String> {
    counts
        .into_iter()
        .filter(|(count, _)| *count > 0)
        .map(|(count, what)| format!("{count} {what}"))
        .collect()
}

fn explains(flood: &TrueFlood, at_s: f64) -> bool {
    (flood.spell.start_s..=flood.spell.end_s + AFTERMATH_S).contains(&at_s)
}

fn names_every_target(flood: &TrueFlood, alarms: &[&Alarm]) -> bool {
    let named = || alarms.iter().flat_map(|alarm| &alarm.targets);
    flood.kind == Kind::Mimic || flood.targets.iter().all(|target| named().any(|named| fits(named, target)))
}

/// A carpet is a UDP flood too, and every flood adds volume.
fn is_true_of(flood: &TrueFlood, kind: FloodKind) -> bool {
    [flood.kind.into(), FloodKind::Volume].contains(&kind)
        || (flood.kind, kind) == (Kind::Carpet, FloodKind::Udp)
}

impl Sum for Review {
    fn sum<I: Iterator<Item = Self>>(reviews: I) -> Self {
        reviews.fold(Self::default(), |mut sum, other| {
            sum.times_ms.extend(other.times_ms);
            Self {
                times_ms: sum.times_ms,
                slowest_urgent_ms: sum.slowest_urgent_ms.max(other.slowest_urgent_ms),
                false_alarms: sum.false_alarms + other.false_alarms,
                false_clears: sum.false_clears + other.false_clears,
                flaps: sum.flaps + other.flaps,
                lingered_s: sum.lingered_s.max(other.lingered_s),
                framings: sum.framings + other.framings,
                unnamed: sum.unnamed + other.unnamed,
                misnamed: sum.misnamed + other.misnamed,
                unknown_s: sum.unknown_s + other.unknown_s,
                played_s: sum.played_s + other.played_s,
            }
        })
    }
}

/// Liars beyond the bound must win. That shows both that the search finds a way when there is one,
/// and that each kind of fault is noticed.
#[cfg(test)]
mod tests {
    use super::*;
    use crate::case::{Case, QUARTER};

    fn against(liars: f64, strategy: &str) -> Review {
        let case = Case::new(20, QUARTER, 1).lasting(14.0).share_of_liars(liars, strategy);
        Review::of(&case.flood("udp", 4.0, "at_s = 2; for_s = 8").play())
    }

    #[test]
    fn too_many_liars_raise_and_prolong_alarms() {
        assert!(against(0.4, "search raise").false_alarms > 0);
        assert!(against(0.4, "search prolong").lingered_s > 3.0);
        assert!(against(0.25, "search prolong").lingered_s < 1.0);
    }

    #[test]
    fn too_many_liars_suppress_and_flap_alarms() {
        let suppressed = against(0.8, "search suppress");
        assert_eq!((suppressed.slowest_ms(), suppressed.false_clears), (f64::INFINITY, 1));
        let case =
            Case::new(20, QUARTER, 1).lasting(9.0).flood("udp", 4.0, "at_s = 1; for_s = 8; seen_by = 0.3");
        assert!(Review::of(&case.liars("search flap").play()).flaps > 0);
    }

    #[test]
    fn too_many_liars_force_unknown() {
        assert!(against(0.4, "search unknown").unknown_s > 3.0);
        assert_eq!(against(0.25, "search unknown").unknown_s, 0.0);
    }

    #[test]
    fn too_many_liars_steer_the_evidence() {
        let case = Case::new(20, QUARTER, 1).lasting(4.0).flood("udp", 4.0, "at_s = 1; for_s = 2");
        let steered = Review::of(
            &case
                .with("liars", "fraction = 0.4; strategy = 'search'; goal = 'steer'; at_s = 1.5")
                .with_victims()
                .play(),
        );
        assert_eq!((steered.framings, steered.misnamed), (1, 1));
    }
}
