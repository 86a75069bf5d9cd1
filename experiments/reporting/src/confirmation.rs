//! The honest vantages of one cell of 1,250, drawn as plain Poisson traffic so that slots can have any length.

use floodwatch_detect::Bounds;
use floodwatch_model::time::TICK_MS;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{LogNormal, Poisson};
use rayon::prelude::*;

use crate::rules::{Confirmer, Rule, SYN_SHARE};

const MEDIAN_PACKETS_PER_MS: f64 = 200.0;
const EARLIEST_ONSET_MS: f64 = 200.0;
const END_MS: u64 = 600;

#[derive(Clone, Copy)]
struct Design {
    rule: Rule,
    slot_ms: u64,
    staggered: bool,
    /// A vantage reports as soon as its rule holds, not at its next tick.
    prompt: bool,
}

#[derive(Clone, Copy)]
struct Flood {
    sampling: f64,
    /// SYNs added, as a multiple of the normal packets.
    size: f64,
    for_ms: f64,
}

impl Design {
    /// For each honest vantage that ever reports an anomaly, the milliseconds from the onset, in order.
    fn reports(self, flood: Flood, bounds: &Bounds, seed: u64) -> Vec<f64> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let onset = EARLIEST_ONSET_MS + rng.random::<f64>() * TICK_MS as f64;
        let honest = 0..bounds.roster - bounds.liars;
        let mut times: Vec<_> =
            honest.filter_map(|_| Some(self.first_report(flood, onset, &mut rng)? - onset)).collect();
        times.sort_by(f64::total_cmp);
        times
    }

    fn first_report(self, flood: Flood, onset: f64, rng: &mut SmallRng) -> Option<f64> {
        let sizes = LogNormal::new(MEDIAN_PACKETS_PER_MS.ln(), 1.2).expect("a positive deviation");
        let rate = rng.sample(sizes) / flood.sampling;
        let phase = if self.staggered { rng.random_range(0..TICK_MS) } else { 0 };
        let skew = rng.random_range(-2.0..2.0);
        let mut confirmer = Confirmer::new(self.rule, self.slot_ms, rate);
        (self.slot_ms..END_MS).step_by(self.slot_ms as usize).find_map(|since_phase| {
            let (end, span) = ((phase + since_phase) as f64 + skew, self.slot_ms as f64);
            let flooded = (end.min(onset + flood.for_ms) - onset.max(end - span)).max(0.0);
            let mut draw = |mean: f64| Poisson::new(rate * mean).map_or(0.0, |poisson| rng.sample(poisson));
            let syn = draw(SYN_SHARE * span + flood.size * flooded);
            let holds = confirmer.push(syn, draw((1.0 - SYN_SHARE) * span));
            (holds && (self.prompt || since_phase % TICK_MS == 0)).then_some(end)
        })
    }

    /// The median and the worst time to alarm, with the liars claiming calm.
    fn time_to_alarm(self, sampling: f64, size: f64, bounds: &Bounds, runs: u64) -> String {
        let flood = Flood { sampling, size, for_ms: f64::INFINITY };
        let time = |seed| self.reports(flood, bounds, seed).get(bounds.witnesses_needed - 1).copied();
        let mut times: Vec<_> =
            (0..runs).into_par_iter().map(|seed| time(seed).unwrap_or(f64::INFINITY)).collect();
        times.sort_by(f64::total_cmp);
        format!("{:.0} / {:.0}", times[times.len() / 2], times[times.len() - 1])
    }

    /// The most honest witnesses of any burst of one tick. With the liars' help, more than the margin alarm.
    fn burst_witnesses(self, sampling: f64, bounds: &Bounds, runs: u64) -> usize {
        let burst = Flood { sampling, size: 20.0, for_ms: TICK_MS as f64 };
        (0..runs)
            .into_par_iter()
            .map(|seed| self.reports(burst, bounds, seed).len())
            .max()
            .unwrap_or_default()
    }
}

const SHIPPED: Design = Design { rule: Rule::BeyondBurst, slot_ms: 10, staggered: true, prompt: true };

fn designs() -> Vec<Design> {
    let rows = [(2, 1.0, 50), (3, 1.0, 50), (4, 1.0, 25), (7, 0.0, 10), (7, 1.0, 10)];
    let in_a_row =
        rows.map(|(slots, above, slot_ms)| Design { rule: Rule::InARow(slots, above), slot_ms, ..SHIPPED });
    let lengths = [50, 25, 10, 5, 2].map(|slot_ms| Design { slot_ms, ..SHIPPED });
    let timings = [(false, true), (true, false), (false, false)];
    let timings = timings.map(|(staggered, prompt)| Design { staggered, prompt, ..SHIPPED });
    [&in_a_row[..], &lengths, &timings].concat()
}

pub fn compare(runs: u64) {
    let (bounds, runs) = (Bounds::new(1250, 0.25), runs.max(1));
    println!(
        "Milliseconds to alarm, median / worst. A burst alarms with over {} witnesses.\n",
        bounds.margin
    );
    println!("| rule | slot | ticks | reports | 5x | 5x at 1:1000 | 1x at 1:1000 | burst | at 1:1000 |");
    println!("{}|", "|---".repeat(9));
    for design in designs() {
        let Design { rule, slot_ms, staggered, prompt } = design;
        let ticks = if staggered { "staggered" } else { "aligned" };
        let reports = if prompt { "prompt" } else { "on the tick" };
        let times = [(1.0, 5.0), (1000.0, 5.0), (1000.0, 1.0)]
            .map(|(sampling, size)| design.time_to_alarm(sampling, size, &bounds, runs));
        let [burst, sampled] = [1.0, 1000.0].map(|sampling| design.burst_witnesses(sampling, &bounds, runs));
        println!(
            "| {rule:?} | {slot_ms} ms | {ticks} | {reports} | {} | {burst} | {sampled} |",
            times.join(" | ")
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_fools_two_ticks_in_a_row_but_not_the_shipped_rule() {
        let bounds = Bounds::new(100, 0.25);
        let two_ticks = Design { rule: Rule::InARow(2, 1.0), slot_ms: 50, ..SHIPPED };
        assert!(two_ticks.burst_witnesses(1.0, &bounds, 4) > bounds.margin);
        assert_eq!(SHIPPED.burst_witnesses(1.0, &bounds, 4), 0);
    }
}
