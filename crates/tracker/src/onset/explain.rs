//! Weighs a key for an operator's question. It runs the rule itself, and notes each ruling.

use floodwatch_model::attack::REFLECTORS;
use floodwatch_model::explain::{Reason, Trial};
use floodwatch_model::shape::{Class, Shape, Size};
use floodwatch_rule::tiers::{self, Demand};

use super::by_products::NamedFloods;
use super::evidence::{Evidence, Trust};
use super::trial::Ruling;
use super::window::Window;
use super::{Outcome, Weighing, weigh_window};
use crate::classes::ClassSet;
use crate::report::rate_of;
use crate::thresholds::NAMED_AMPLIFIER_SHARE;
use crate::time::{Ms, WINDOWS_MS};

/// The tracker waits meanwhile, so no window is weighed that has more samples, unless it is the shortest. That is
/// eight times what the most exacting shape needs.
const MOST_SAMPLES: usize = 4096;

impl Weighing<'_> {
    /// Each shape's trial in each window and group. A block is costly, so only what passes its gate is tried.
    pub fn explain(&self, named: &impl NamedFloods) -> Vec<Trial> {
        let mut trials = Vec::new();
        for anchor in self.anchors() {
            let is_affordable = |&&length_ms: &&Ms| self.aged(&anchor, length_ms).nth(MOST_SAMPLES).is_none();
            let windows = WINDOWS_MS.iter().take_while(is_affordable).count().max(1);
            if !self.key.prefix.is_host() {
                trials
                    .extend(noted(|outcome| self.weigh_at(&anchor, windows, ClassSet::ALL, named, outcome)));
                continue;
            }
            let gathered = self.without_by_products(self.gather(&anchor, WINDOWS_MS[windows - 1]), named);
            for group in &self.terms.groups {
                for &length_ms in &WINDOWS_MS[..windows] {
                    let window = Window { ends_at: anchor.at, ..self.window(group, &gathered, length_ms) };
                    trials.extend(trials_of_a_host(&window));
                }
            }
        }
        trials
    }
}

fn noted(weigh: impl FnOnce(&mut Outcome)) -> Vec<Trial> {
    let mut outcome = Outcome { trials: Some(Vec::new()), ..Outcome::default() };
    weigh(&mut outcome);
    outcome.trials.unwrap_or_default()
}

fn trials_of_a_host(window: &Window) -> Vec<Trial> {
    let (key, entries) = (window.of.key, window.routers.iter().flat_map(|own| own.entries));
    let present = ClassSet::from_iter(entries.map(|entry| entry.class));
    let mut trials = noted(|outcome| weigh_window(window, present, outcome));
    for class in present.iter().filter(|&class| !key.policy().can_flood(class)) {
        let sieve = window.sieve(Shape::Only(class));
        trials.push(Evidence::new(window, &sieve, key.prefix).trial(window.liars, Reason::NeverAFlood));
    }
    trials
}

impl Evidence<'_> {
    /// `ruling` is its own, without the loudest routers. If its baseline is presumed, `plain` is the same without that.
    pub(super) fn explain(&self, ruling: Ruling, demand: &Demand, plain: Option<&Self>) -> Trial {
        let liars = self.window.liars;
        let trust = Trust { loudest: liars, liars };
        let reason = self.reason(ruling, trust, demand);
        if ruling.is_flood() {
            return self.trial(liars, reason);
        }
        let with_all = (liars > 0).then(|| self.judge(self.full_trust(), demand));
        match with_all.map(|ruling| self.reason(ruling, self.full_trust(), demand)) {
            Some(Reason::Passes) => self.trial(0, Reason::Unconfirmed),
            _ if plain.is_some_and(|it| it.judge(trust, demand).is_flood()) => {
                self.trial(liars, Reason::NoBaseline)
            }
            Some(further)
                if matches!(reason, Reason::FewSamples { .. }) && further.progress() > reason.progress() =>
            {
                self.trial(0, further)
            }
            _ => self.trial(liars, reason),
        }
    }

    fn reason(&self, ruling: Ruling, trust: Trust, demand: &Demand) -> Reason {
        match ruling {
            Ruling::Flood(_) => Reason::Passes,
            Ruling::Unripe(_) => Reason::Burst,
            // The rule takes the baseline off first, so what has not risen counts as explained too.
            Ruling::NoFlood(Reason::ExplainedByOthers) if self.rise_nats(trust) < demand.nats => {
                Reason::NoRise
            }
            Ruling::NoFlood(reason) | Ruling::Short(_, reason) => reason,
        }
    }

    /// The ports that have a good share of its samples.
    fn reflectors(&self) -> Vec<u16> {
        let mut counts = [0.0; REFLECTORS.len()];
        let entries = self.routers.iter().flat_map(|router| self.shaped(router));
        entries
            .filter_map(|entry| Class::reflector(entry.source_port))
            .for_each(|place| counts[place] += 1.0);
        let least = NAMED_AMPLIFIER_SHARE * counts.iter().sum::<f32>();
        let named = REFLECTORS.iter().zip(counts).filter(|&(_, count)| count > least);
        named.map(|(&(port, _), _)| port).take(Trial::MOST_PORTS).collect()
    }

    fn trial(&self, loudest: usize, reason: Reason) -> Trial {
        let (shape, victim, seconds) = (self.shape(), self.victim.into(), self.window.seconds());
        let [packets, bits] = [self.sum(loudest, |it| it.packets), self.sum(loudest, |it| it.bits)];
        Trial {
            victim,
            shape,
            reflectors: if shape.is_amplified() { self.reflectors() } else { Vec::new() },
            window_ms: self.window.length_ms as u32,
            with_loudest: loudest < self.window.liars,
            rate: rate_of(Size { pps: packets / seconds, bps: bits / seconds }),
            baseline_pps: (self.sum(loudest, |it| self.usual_packets(it)[0]) / seconds) as u64,
            limit: match reason {
                Reason::NeverAFlood => None,
                Reason::UnderLimit { limit, .. } => Some(limit),
                _ => Some(rate_of(tiers::limit(shape, victim, &self.window.of.terms.limits))),
            },
            reason,
        }
    }
}
