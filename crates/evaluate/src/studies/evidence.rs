//! Whether an alarm gives the whole truth about its flood, and nothing else, while liars try to steer it.

use super::Effort;
use super::grid::{Demand, Measure, grid};
use super::targets::sampled;
use crate::case::Case;
use crate::table::Results;

pub fn run(effort: &Effort) -> Results {
    let mut results = Results::default();
    let demands: Vec<_> = [1, 1000].into_iter().flat_map(demands).collect();
    grid("Evidence: the rate given, as a share of the true one", &demands, effort, &mut results);
    results
}

fn demands(sampling: u32) -> Vec<Demand> {
    let floods = [
        ("udp", "'192.0.2.0/24', '198.51.100.0/24'"),
        ("syn", "'2001:db8:5::/48'"),
        ("amplification", "'192.0.2.0/24'"),
        ("carpet", "'198.18.16.0/20'"),
        ("carpet", "'198.19.0.0/16'"),
        ("carpet", "'2001:db8::/32'"),
        ("mimic", "'192.0.2.0/24'"),
    ];
    let demand = |(kind, targets): (&'static str, &'static str)| {
        let what = sampled(&format!("{kind} on {}", targets.replace('\'', "")), sampling);
        let cases = move |case: Case| {
            let keys = format!("targets = [{targets}]; at_s = 1.021; for_s = 3");
            let case = case.sampled(sampling).lasting(6.0).flood(kind, 4.0, keys);
            ["search steer", "suppress"].map(|strategy| case.clone().liars(strategy)).into()
        };
        Demand { measure: Measure::Evidence, ..Demand::new(what, 2000.0, cases) }
    };
    floods.map(demand).into()
}
