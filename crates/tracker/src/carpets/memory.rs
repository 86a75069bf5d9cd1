//! What a block remembers of its names from one weighing to the next.

use floodwatch_model::claim::Shape;
use floodwatch_rule::sieve;

use crate::classes::ClassSet;
use crate::flood::Flood;
use crate::flood::selector::{Mark, Selector};
use crate::onset::finding::Kind;
use crate::prefix::Prefix;
use crate::time::{LONGEST_WINDOW_MS, Ms, WINDOWS_MS};

/// Prefixes that more samples may yet make carpets.
#[derive(Clone, Debug, Default)]
pub struct Undecided {
    prefixes: Vec<Prefix>,
    until: Ms,
}

impl Undecided {
    /// A block is weighed again by the time that its flood is half as old again, unless that has stopped.
    pub fn new(prefixes: Vec<Prefix>, now: Ms, age_ms: Ms) -> Self {
        Self { prefixes, until: now + age_ms.max(WINDOWS_MS[1]) / 2 }
    }

    /// Adds what another shape or group of the same weighing has found.
    pub fn extend(&mut self, other: Self) {
        self.prefixes.extend(other.prefixes);
        self.until = self.until.max(other.until);
    }
}

/// No part of a carpet usually has more of its classes than the whole had.
#[derive(Clone, Copy, Debug)]
pub struct BaselineAround {
    classes: ClassSet,
    pps: f32,
}

impl BaselineAround {
    /// None if the carpet has no baseline either.
    pub fn of(carpet: &Flood) -> Option<Self> {
        let Kind { selector, vectors, source_ports, .. } = &carpet.facts.kind;
        let Selector { classes, mark, .. } = Selector::of_vectors(selector.victim, *vectors, source_ports);
        let pps = carpet.facts.baseline.for_run?.pps as f32;
        (mark == Mark::Any).then_some(Self { classes, pps })
    }

    /// None if the shape draws on other classes.
    fn most_pps(self, shape: Shape) -> Option<f32> {
        sieve::classes(shape).iter().all(|&class| self.classes.has(class)).then_some(self.pps)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Naming {
    pub undecided: Undecided,
    /// The open carpets in the block, as of this weighing.
    pub carpets: Vec<Selector>,
    /// For a cold key, the baseline of an open carpet around it, as of this weighing.
    pub baseline_around: Option<BaselineAround>,
    /// The floods that have begun on narrower keys. Each fades as the samples that it took would have aged.
    taken_victims: f32,
    taken_at: Ms,
}

impl Naming {
    /// Whether a carpet on `victim` may turn out to be a part of a wider one.
    pub fn may_contain(&self, now: Ms, victim: Prefix) -> bool {
        let Undecided { prefixes, until } = &self.undecided;
        !victim.is_host() && now < *until && prefixes.iter().any(|&it| it != victim && it.contains(victim))
    }

    /// The most that a cold key usually has of a shape, if that is known.
    pub fn most_usual_pps(&self, shape: Shape) -> Option<f32> {
        self.baseline_around?.most_pps(shape)
    }

    pub fn taken_victims(&self, now: Ms) -> f32 {
        self.taken_victims * ((self.taken_at - now) as f32 / LONGEST_WINDOW_MS as f32).exp()
    }

    pub fn on_narrower_victim(&mut self, now: Ms) {
        (self.taken_victims, self.taken_at) = (self.taken_victims(now) + 1.0, now);
    }
}
