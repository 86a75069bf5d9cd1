//! What one cell's judges found over a run. Times are seconds from t0.

use std::collections::BTreeSet;
use std::fmt;

use floodwatch_model::finding::Finding;
use floodwatch_model::status::Status;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, UnixMs};
use floodwatch_model::topology::JUDGES_PER_CELL;
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling};
use floodwatch_synth::Spell;
use ipnet::IpNet;

/// Attack findings come every tick, so a longer gap ends an alarm.
const GAP_S: f64 = 0.2;
/// A server may open an alarm with any of the findings that come within this time of the first.
const OPENING_S: f64 = 0.2;

/// An unbroken run of attack findings from any of the judges.
#[derive(Clone, Debug, Default)]
pub struct Alarm {
    pub start_s: f64,
    pub end_s: f64,
    pub targets: BTreeSet<IpNet>,
    pub kinds: BTreeSet<FloodKind>,
    pub most_pps: u64,
}

impl fmt::Display for Alarm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3} to {:.3} s:", self.start_s, self.end_s)?;
        self.kinds.iter().try_for_each(|kind| write!(f, " {}", format!("{kind:?}").to_lowercase()))?;
        self.targets.iter().try_for_each(|target| write!(f, " {target}"))
    }
}

/// The findings that a verdict could be made of: those that open an alarm, and those that add a target.
#[derive(Clone, Debug, Default)]
pub struct Recordable {
    opened_s: f64,
    closes_s: Option<f64>,
    named: BTreeSet<IpNet>,
    kinds: Vec<(f64, Option<FloodKind>)>,
}

impl Recordable {
    fn on_attack(&mut self, at_s: f64, evidence: &Evidence) {
        if self.closes_s.replace(at_s + CALM_BEFORE_CLEAR.as_secs_f64()).is_none_or(|it| at_s > it) {
            (self.opened_s, self.named) = (at_s, BTreeSet::new());
        }
        let named = self.named.len();
        self.named.extend(&evidence.targets);
        if at_s <= self.opened_s + OPENING_S || self.named.len() > named {
            self.kinds.push((at_s, evidence.kind));
        }
    }

    pub fn kinds(&self, span: Spell) -> impl Iterator<Item = Option<FloodKind>> {
        self.kinds.iter().filter(move |(at_s, _)| (span.start_s..span.end_s).contains(at_s)).map(|it| it.1)
    }
}

#[derive(Clone, Debug)]
pub struct Trace {
    t0: UnixMs,
    latest: [Option<(Ruling, UnixMs)>; JUDGES_PER_CELL],
    holds_until: UnixMs,
    /// Attack while any judge's latest finding is a valid attack; otherwise clear while any is a valid clear.
    changes: Vec<(f64, Status)>,
    pub alarms: Vec<Alarm>,
    pub recordable: Recordable,
    /// The highest gauges in any clear finding: how near the cell came to an alarm.
    pub nearest: Evidence,
}

impl Trace {
    pub fn new(t0: UnixMs) -> Self {
        Self {
            t0,
            latest: Default::default(),
            holds_until: UnixMs(0),
            changes: vec![(f64::NEG_INFINITY, Status::Unknown)],
            alarms: Vec::new(),
            recordable: Recordable::default(),
            nearest: Evidence::default(),
        }
    }

    pub fn on_finding(&mut self, time: UnixMs, judge: usize, finding: Finding) {
        let Finding { ruling, valid_until, evidence, .. } = finding;
        self.latest[judge] = Some((ruling, valid_until));
        self.update(time);
        if ruling == Ruling::Clear {
            self.nearest.witnesses = self.nearest.witnesses.max(evidence.witnesses);
            self.nearest.distance = self.nearest.distance.max(evidence.distance);
            return;
        }
        let at_s = self.seconds(time);
        self.recordable.on_attack(at_s, &evidence);
        if self.alarms.last().is_none_or(|alarm| at_s > alarm.end_s + GAP_S) {
            self.alarms.push(Alarm { start_s: at_s, ..Alarm::default() });
        }
        let alarm = self.alarms.last_mut().expect("one is open");
        alarm.end_s = at_s;
        alarm.targets.extend(evidence.targets);
        alarm.kinds.extend(evidence.kind);
        alarm.most_pps = alarm.most_pps.max(evidence.pps);
    }

    pub fn expire(&mut self, time: UnixMs) {
        if time >= self.holds_until {
            self.update(time);
        }
    }

    pub fn status(&self) -> Status {
        self.changes.last().expect("it starts with one").1
    }

    /// The stretches of `span` in which the cell read `status`.
    pub fn stretches(&self, status: Status, span: Spell) -> impl Iterator<Item = Spell> {
        let ends = self.changes[1..].iter().map(|&(at_s, _)| at_s).chain([f64::INFINITY]);
        (self.changes.iter().zip(ends).filter(move |((_, read), _)| *read == status))
            .map(move |(&(at_s, _), end_s)| Spell {
                start_s: at_s.max(span.start_s),
                end_s: end_s.min(span.end_s),
            })
            .filter(|stretch| stretch.start_s < stretch.end_s)
    }

    pub fn seconds_of(&self, status: Status, span: Spell) -> f64 {
        self.stretches(status, span).fold(0.0, |sum, stretch| sum + stretch.end_s - stretch.start_s)
    }

    fn update(&mut self, time: UnixMs) {
        let valid = || self.latest.iter().flatten().filter(|(_, until)| time < *until);
        let rules = |wanted| valid().any(|(ruling, _)| *ruling == wanted);
        let status = match (rules(Ruling::Attack), rules(Ruling::Clear)) {
            (true, _) => Status::Attack,
            (_, true) => Status::Clear,
            _ => Status::Unknown,
        };
        self.holds_until = valid().map(|(_, until)| *until).min().unwrap_or(UnixMs(u64::MAX));
        if status != self.status() {
            self.changes.push((self.seconds(time), status));
        }
    }

    fn seconds(&self, time: UnixMs) -> f64 {
        (time.0 as f64 - self.t0.0 as f64) / 1000.0
    }
}
