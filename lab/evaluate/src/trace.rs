//! What one cell's judges found over a run. Times are seconds from t0.

use std::collections::BTreeSet;
use std::fmt;

use floodwatch_model::finding::Finding;
use floodwatch_model::status::Status;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::JUDGES_PER_CELL;
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling};
use floodwatch_synth::Spell;
use ipnet::IpNet;

/// Attack findings come every tick, so a longer gap ends an alarm.
const GAP_S: f64 = 0.2;

/// An unbroken run of attack findings from any of the judges, or of open attacks on victims.
#[derive(Clone, Debug, Default)]
pub struct Alarm {
    pub start_s: f64,
    pub end_s: f64,
    pub targets: BTreeSet<IpNet>,
    pub kinds: BTreeSet<FloodKind>,
}

impl fmt::Display for Alarm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3} to {:.3} s:", self.start_s, self.end_s)?;
        self.kinds.iter().try_for_each(|kind| write!(f, " {}", format!("{kind:?}").to_lowercase()))?;
        self.targets.iter().try_for_each(|target| write!(f, " {target}"))
    }
}

#[derive(Clone, Debug)]
pub struct Trace {
    t0: UnixMs,
    latest: [Option<(Ruling, UnixMs)>; JUDGES_PER_CELL],
    holds_until: UnixMs,
    /// Attack while one is open, or any judge's latest finding is a valid attack; otherwise
    /// clear while any is a valid clear.
    changes: Vec<(f64, Status)>,
    pub alarms: Vec<Alarm>,
    /// How many attacks on victims are open.
    victims: usize,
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
            victims: 0,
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
        self.alarm_at(time).kinds.extend(evidence.kind);
    }

    pub fn on_flood(&mut self, time: UnixMs, victim: IpNet, seen: UnixMs, is_new: bool) {
        // A flood is repeated until its end is recorded, which is some seconds after it was last seen.
        self.alarm_at(if is_new { time } else { seen }).targets.insert(victim);
        self.victims += usize::from(is_new);
        self.update(time);
    }

    pub fn on_end(&mut self, time: UnixMs) {
        self.victims -= 1;
        self.update(time);
    }

    fn alarm_at(&mut self, time: UnixMs) -> &mut Alarm {
        let at_s = self.seconds(time);
        if self.victims == 0 && self.alarms.last().is_none_or(|alarm| at_s > alarm.end_s + GAP_S) {
            self.alarms.push(Alarm { start_s: at_s, end_s: at_s, ..Alarm::default() });
        }
        let alarm = self.alarms.last_mut().expect("one is open");
        alarm.end_s = alarm.end_s.max(at_s);
        alarm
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
        let status = match (self.victims > 0 || rules(Ruling::Attack), rules(Ruling::Clear)) {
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
