//! Whether an alarm gives the whole truth about its flood, and nothing else, while liars try to steer it.

use super::Effort;
use super::grid::{Demand, Measure, grid};
use super::targets::sampled;
use crate::case::Case;
use crate::table::Results;

pub fn run(effort: &Effort) -> Results {
    let mut results = Results::default();
    let demands: Vec<_> = [1, 1000].into_iter().flat_map(demands).collect();
    grid("Evidence: the slowest alarm, with its victims named", &demands, effort, &mut results);
    results
}

fn demands(sampling: u32) -> Vec<Demand> {
    let scattered =
        |count| (0..count).map(|k| format!("'198.18.{}.0/24'", k * 256 / count)).collect::<Vec<_>>();
    let many = [8, 14].map(|count| ("syn", format!("{count} /24s of a /16"), scattered(count).join(", ")));
    let few = [
        ("udp", "'192.0.2.0/24', '198.51.100.0/24'"),
        ("syn", "'2001:db8:5::/48'"),
        ("amplification", "'192.0.2.0/24'"),
        ("carpet", "'198.18.16.0/20'"),
        ("carpet", "'198.19.0.0/16'"),
        ("carpet", "'2001:db8::/32'"),
        ("mimic", "'192.0.2.0/24'"),
        ("carpet", "'172.16.0.0/12'"),
        ("carpet", "'2001:db8::/29'"),
    ];
    let few = few.map(|(kind, targets)| (kind, targets.replace('\'', ""), targets.to_owned()));
    let demand = |(kind, name, targets): (&'static str, String, String)| {
        let what = sampled(&format!("{kind} on {name}"), sampling);
        // A small cell has too few samples to show each /16 or /32 of these, so they need only frame nobody.
        let is_vast = name.ends_with("/12") || name.ends_with("/29");
        let measure = if is_vast { Measure::Slowest } else { Measure::Evidence };
        let cases = move |case: Case| {
            let keys = format!("targets = [{targets}]; at_s = 1.021; for_s = 3");
            let case = case.sampled(sampling).lasting(6.0).flood(kind, 4.0, keys);
            ["search steer", "suppress"].map(|strategy| case.clone().liars(strategy)).into()
        };
        Demand { measure, ..Demand::new(what, 2000.0, cases) }
    };
    few.into_iter().chain(many).map(demand).collect()
}
