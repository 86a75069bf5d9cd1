//! Confirmation rules on one axis, the SYN share, with the true baseline given.

use std::collections::VecDeque;

use floodwatch_detect::fast_view;
use floodwatch_model::report::Axis;

pub const SYN_SHARE: f64 = 0.03;
const BURST_MS: u64 = 50;
const WINDOW_MS: u64 = 160;
const REFERENCE: f64 = fast_view::REFERENCE as f64;
const ENOUGH: f64 = fast_view::ENOUGH as f64;

#[derive(Clone, Copy, Debug)]
pub enum Rule {
    /// So many slots in a row are each above the boundary by this many deviations.
    InARow(usize, f64),
    /// Enough evidence is left after the slots that a burst could touch are taken out.
    BeyondBurst,
}

pub struct Confirmer {
    rule: Rule,
    slot_ms: u64,
    /// In a slot.
    usual_samples: f64,
    /// Newest first.
    evidence: VecDeque<f64>,
}

impl Confirmer {
    pub fn new(rule: Rule, slot_ms: u64, samples_per_ms: f64) -> Self {
        Self { rule, slot_ms, usual_samples: samples_per_ms * slot_ms as f64, evidence: VecDeque::new() }
    }

    /// Takes one slot's samples, and says whether the rule holds.
    pub fn push(&mut self, syn: f64, others: f64) -> bool {
        let others = others.max((1.0 - SYN_SHARE) * self.usual_samples);
        let rise = 2.0 * (((1.0 - SYN_SHARE) * syn).sqrt() - (SYN_SHARE * others).sqrt());
        let least_rise = f64::from(fast_view::LEAST_RISE.to_array()[Axis::Syn as usize]);
        let boundary = (2.0 * least_rise * others.max(self.usual_samples).sqrt()).max(REFERENCE);
        self.evidence.push_front((rise - boundary).clamp(-ENOUGH, ENOUGH));
        self.evidence.truncate((WINDOW_MS / self.slot_ms) as usize);
        match self.rule {
            Rule::InARow(slots, above) => {
                self.evidence.iter().take_while(|&&slot| slot > above).count() >= slots
            }
            Rule::BeyondBurst => self.beyond_burst(),
        }
    }

    fn beyond_burst(&self) -> bool {
        let touched = BURST_MS.div_ceil(self.slot_ms) as usize + 1;
        let (mut sums, mut burst) = (vec![0.0], 0f64);
        self.evidence.iter().any(|slot| {
            let sum = sums[sums.len() - 1] + slot;
            burst = sums.iter().rev().take(touched).fold(burst, |burst, newer| burst.max(sum - newer));
            sums.push(sum);
            sum - burst >= 0.999 * ENOUGH
        })
    }
}
