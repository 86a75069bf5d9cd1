//! Telemetry that shares its links with the flood: each honest datagram is lost on its own.

use rayon::prelude::*;

use super::Effort;
use crate::case::{Case, QUARTER};
use crate::plot::{self, Line, Panel};
use crate::review::Review;
use crate::table::{Results, entry, milliseconds, percent};

const LOSSES: [f64; 8] = [0.0, 0.2, 0.4, 0.6, 0.7, 0.8, 0.9, 0.95];
const LIMIT_MS: f64 = 300.0;

pub fn run(effort: &Effort) -> Results {
    let case = |roster, loss| {
        let case =
            Case::new(roster, QUARTER, effort.seed).lasting(3.0 + 4.0 * effort.onsets as f64).liars("invert");
        let floods = format!("at_s = 3.011; for_s = 1; repeat = {}; every_s = 4.007", effort.onsets);
        case.flood("udp", 4.0, floods)
            .with("drowning", format_args!("fraction = 1; loss = {loss}; at_s = 0; for_s = inf"))
    };
    let sizes = || effort.cells.iter().map(|&(roster, _)| roster);
    let cases: Vec<_> = sizes().flat_map(|roster| LOSSES.map(|loss| case(roster, loss))).collect();
    let reviews: Vec<_> = cases.par_iter().with_max_len(1).map(|case| Review::of(&case.play())).collect();
    let mut results = Results::default();
    let mut rows = LOSSES.map(|loss| vec![percent(loss)]);
    for (k, (case, review)) in cases.iter().zip(&reviews).enumerate() {
        let faults = review.faults(LIMIT_MS);
        results.note("datagrams lost", case, &faults);
        let figure = format!("{}, {:.1}%", milliseconds(review.slowest_ms()), review.availability() * 100.0);
        rows[k % LOSSES.len()].push(entry(figure, &faults));
    }
    let names = || sizes().map(|roster| format!("cell of {roster}"));
    let head: Vec<_> = ["datagrams lost".to_owned()].into_iter().chain(names()).collect();
    results.table("Loss: the slowest alarm, and the share of the time with a finding", &head, rows);
    let line = |(name, reviews): (_, &[Review])| {
        let points = LOSSES.iter().zip(reviews).map(|(loss, review)| (loss * 100.0, review.slowest_ms()));
        Line { name, points: points.collect() }
    };
    let panel = Panel {
        title: "The slowest alarm, with 25% liars".into(),
        x: ("honest datagrams lost, %", 100.0),
        y: ("ms", LIMIT_MS),
        tiles: Vec::new(),
        lines: names().zip(reviews.chunks(LOSSES.len())).map(line).collect(),
    };
    results.plots.push(("loss.svg", plot::draw(&[panel], &[])));
    results
}
