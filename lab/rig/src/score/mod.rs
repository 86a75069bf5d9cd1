//! Holds what a reader saw against the truth of its scene.
//!
//! A name **fits** a flood if it lies inside the flood's target, or around it and no wider than a /24, a /48 or
//! four bits more. A flood is **caught** if an attack that fits it is shown by 2 s after its end. A flood is
//! **plain** if it gives 40 samples a second beyond its f loudest routers, and only a plain one is held to its
//! dates, vectors and size.

mod attacks;
mod floods;
mod truth;

use std::fmt;

use floodwatch_synth::World;
use ipnet::IpNet;

use self::truth::Truth;
use crate::Outcome;

/// A flood that gives this many samples beyond its f loudest routers should be caught.
pub const ENOUGH_SAMPLES: f64 = 15.0;

#[derive(Clone, Debug, Default)]
pub struct Score {
    /// In the order of their onsets.
    pub floods: Vec<Catch>,
    pub wrong: Vec<Wrong>,
    /// The seconds of all regions together from the end of the warm-up, and those in which they read unknown.
    pub region_s: f64,
    pub unknown_s: f64,
}

/// What came of one flood.
#[derive(Clone, Debug)]
pub struct Catch {
    /// The flood, in words.
    pub what: String,
    pub bps: f64,
    /// Beyond its f loudest routers.
    pub samples_per_s: f64,
    pub samples: f64,
    /// From its onset until its victim was named. None if it was missed.
    pub took_s: Option<f64>,
    /// Whether it was caught, or else listed as unconfirmed.
    pub is_noticed: bool,
    /// Whether a host was named as itself, or over half of a carpet was named and nothing beyond it.
    pub is_exact: bool,
    /// By how many bits the widest of its own names is wider than it.
    pub extra_bits: u8,
    /// Its recorded peak in bits as a share of the truth, if it is a plain and steady flood on one host.
    pub size: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct Wrong {
    pub flaw: Flaw,
    /// The attack's name, or the flood's target.
    pub victim: Option<IpNet>,
    /// The attack and the flood, in words.
    pub what: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    /// An attack had no flood.
    False,
    /// A name is too wide to fit any flood inside it.
    Wide,
    /// An attack was first shown over 3 s after its plain flood had ended.
    Stale,
    /// An attack was still open 10 s after its flood, or 23 s if that was not plain.
    LeftOpen,
    /// An attack is dated over 1 s before its plain flood, over 1 s after it, or after its own verdict.
    Misdated,
    /// An attack names a vector that its plain flood did not have.
    Vector,
    /// A plain flood's peak is over twice the truth.
    Oversized,
    /// It is under half of what its routers carry without the f loudest.
    Undersized,
    /// A flood that must be caught was not.
    Missed,
    /// A part of a plain carpet that must be caught was never named.
    Partial,
    /// A plain flood was left with no open attack.
    EndedEarly,
    /// An address was recorded in two attacks for one plain flood with no pause.
    Twice,
    /// A region read clear over 1.2 s into a plain flood that must be caught.
    Clear,
    /// Verdicts or statuses broke a promise to readers.
    Broken,
}

impl fmt::Display for Wrong {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.flaw, self.what)
    }
}

impl Score {
    pub(crate) fn of(outcome: &Outcome) -> Self {
        let (truth, history, mut score) = (Truth::of(outcome), &outcome.history, Self::default());
        let mut named = vec![Vec::new(); truth.floods.len()];
        for attack in &history.attacks {
            let review = attacks::review(attack, &truth);
            for &place in &review.fitting {
                named[place].push(floods::Name { attack, is_own: review.is_for(place, &truth) });
            }
            let cause = || attacks::cause(attack, &outcome.script).map_or("calm".into(), ToString::to_string);
            let wrong = |flaw| Wrong {
                flaw,
                victim: attack.victim,
                what: format!(
                    "{attack} | {}{}",
                    cause(),
                    outcome.plot.around(&(attack.dated.start..attack.shown.end))
                ),
            };
            score.wrong.extend(review.flaws.into_iter().map(wrong));
        }
        for (flood, names) in truth.floods.iter().zip(&named) {
            let case = floods::Case { flood, names, truth: &truth, history };
            let attacks: Vec<_> =
                names.iter().filter(|name| name.is_own).take(3).map(|name| name.attack.to_string()).collect();
            let wrong = |flaw| Wrong {
                flaw,
                victim: Some(flood.target),
                what: format!("{} | {flood}{}", attacks.join("; "), outcome.plot.around(&flood.span)),
            };
            score.wrong.extend(case.flaws().map(wrong));
            score.floods.push(case.catch());
        }
        let broken =
            |(promise, case)| Wrong { flaw: Flaw::Broken, victim: None, what: format!("{promise} {case}") };
        score.wrong.extend(history.broken.iter().map(broken));
        for region in (0..outcome.script.carrier.cells.len()).map(World::region_name) {
            score.region_s += history.until_s;
            score.unknown_s += history.unknown_s(&region, &(0.0..history.until_s));
        }
        score
    }

    pub fn count(&self, flaw: Flaw) -> usize {
        self.wrong.iter().filter(|wrong| wrong.flaw == flaw).count()
    }

    /// Adds another run's.
    pub fn add(&mut self, other: Self) {
        self.floods.extend(other.floods);
        self.wrong.extend(other.wrong);
        self.region_s += other.region_s;
        self.unknown_s += other.unknown_s;
    }
}
