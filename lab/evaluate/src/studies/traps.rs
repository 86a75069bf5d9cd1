//! Three ways in which the textbook method fails.

use floodwatch_judge::links::{geometric_median, length};
use floodwatch_model::link::{AXES, FULL_SCORE, pack_scores};
use floodwatch_model::status::Status;
use floodwatch_synth::share_of;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use rayon::prelude::*;

use super::Effort;
use super::breakdown::{Outcome, outcomes};
use crate::case::{Case, QUARTER};
use crate::plot::{self, Line, Panel};
use crate::rivals::Method;
use crate::table::{Results, percent};

/// The squared Mahalanobis distance at which the textbook design alarms.
const TEXTBOOK_ALARM: f32 = 30.0;
const LEARNING_TICKS: usize = 200;
/// A z-score is held as a score of this many steps for each deviation, around the middle of the scale.
const STEPS: f32 = 2.0;
const MIDDLE: f32 = 6.0;
const REGIONS: usize = 8;

pub fn run(effort: &Effort) -> Results {
    let bare = Case::new(effort.largest_cell(), QUARTER, effort.seed);
    let mut results = Results::default();
    tabulate_pull(&bare, &mut results);
    tabulate_drowning(&bare, &mut results);
    tabulate_regions(&bare, &mut results);
    results
}

/// How far liars drag the geometric median of a calm cell.
struct Pull {
    /// In one vantage's deviations.
    shift: f32,
    /// On the spread that the median itself has without them.
    squared_distance: f32,
    ours: Status,
}

/// The textbook's scores are plain z-scores, so they are drawn as such. On our own, which are 0 in
/// calm, the learned spread would be 0 too, and any pull at all would be infinitely far.
fn pull(bare: &Case, liars: f64) -> Pull {
    let mut rng = SmallRng::seed_from_u64(bare.seed);
    let mut merged = |lying| {
        let mut points = vec![pack_scores([FULL_SCORE; AXES]); bare.roster];
        let mut score = |_| (MIDDLE + STEPS * rng.sample::<f32, _>(StandardNormal)).round() as u8;
        points[lying..].fill_with(|| pack_scores(std::array::from_fn(&mut score)));
        length(geometric_median(&mut points).map(|score| (score - MIDDLE) / STEPS))
    };
    let variance =
        (0..LEARNING_TICKS).map(|_| merged(0).powi(2)).sum::<f32>() / (LEARNING_TICKS * AXES) as f32;
    let shift = merged(share_of(bare.roster, liars));
    let ours = bare.clone().lasting(2.0).share_of_liars(liars, "raise").play().courts[0].trace.status();
    Pull { shift, squared_distance: shift * shift / variance, ours }
}

fn tabulate_pull(bare: &Case, results: &mut Results) {
    let row = |liars| {
        let Pull { shift, squared_distance, ours } = pull(bare, liars);
        let textbook = if squared_distance > TEXTBOOK_ALARM { "**attack**" } else { "clear" };
        let ours = word(Outcome::of(false, ours), false);
        vec![percent(liars), format!("{shift:.2}"), format!("{squared_distance:.0}"), textbook.into(), ours]
    };
    let rows: Vec<_> = [0.0, 0.05, 0.1, 0.15, 0.25].into_par_iter().map(row).collect();
    let head = ["liars", "shift, in deviations", "D² on the median's own spread", "alarm at D² > 30", "ours"];
    results.table("A threshold learned from the merged vector, in a calm cell", &head, rows);
}

fn word(outcome: Outcome, flooded: bool) -> String {
    let word = match (outcome, flooded) {
        (Outcome::Right, true) => "attack",
        (Outcome::Right, false) => "clear",
        (Outcome::Wrong, true) => "**clear**",
        (Outcome::Wrong, false) => "**attack**",
        _ => "unknown",
    };
    word.into()
}

/// The geometric median alone, and our rules. A flood that nobody sees is calm.
fn drown(bare: &Case, seen_by: f64, silent: f64) -> [Outcome; 2] {
    let mut case = bare.clone().liars("invert").silent(silent, 0.0, 3.0);
    if seen_by > 0.0 {
        case = case.flood("udp", 4.0, format_args!("at_s = 0; for_s = 3; seen_by = {seen_by}"));
    }
    let outcomes = outcomes(&case, usize::from(seen_by > 0.0));
    [Method::GeometricMedian, Method::Ours].map(|method| outcomes[method as usize][0])
}

fn tabulate_drowning(bare: &Case, results: &mut Results) {
    let row = |(seen_by, silent): (f64, f64)| {
        let truth = if seen_by > 0.0 { format!("flood on {}", percent(seen_by)) } else { "calm".into() };
        let read = drown(bare, seen_by, silent).map(|outcome| word(outcome, seen_by > 0.0));
        [truth, percent(silent)].into_iter().chain(read).collect()
    };
    let trials = [(0.0, 0.5), (0.0, 0.7), (1.0, 0.55), (1.0, 0.7), (0.6, 0.0)];
    let rows: Vec<_> = trials.into_par_iter().map(row).collect();
    let head = ["truth", "honest vantages silent", Method::GeometricMedian.name(), "ours"];
    results.table("Drowning, with 25% liars", &head, rows);
}

fn attacked(bare: &Case, count: usize) -> Case {
    let regions: Vec<_> = (0..count).map(|k| format!("r{k}")).collect();
    let keys = format!("regions = {regions:?}; at_s = 0; for_s = 3");
    bare.clone().across(REGIONS).liars("invert").flood("syn", 4.0, keys)
}

/// For each method, how many regions it gets wrong.
fn misjudged(case: &Case, flooded: usize) -> [usize; Method::ALL.len()] {
    outcomes(case, flooded).map(|cells| cells.into_iter().filter(|&it| it != Outcome::Right).count())
}

fn tabulate_regions(bare: &Case, results: &mut Results) {
    let cases: Vec<_> = (1..=REGIONS).map(|count| (count, attacked(bare, count))).collect();
    let counts: Vec<_> = cases.par_iter().map(|(count, case)| misjudged(case, *count)).collect();
    for ((_, case), _) in cases.iter().zip(&counts).filter(|(_, wrong)| wrong[Method::Ours as usize] > 0) {
        results.note("regions attacked at once", case, &["a region misjudged".into()]);
    }
    let series = |method: Method| counts.iter().map(move |wrong| wrong[method as usize]);
    let row = |name: &str, figures: &mut dyn Iterator<Item = usize>| -> Vec<_> {
        [name.to_owned()].into_iter().chain(figures.map(|it| it.to_string())).collect()
    };
    let rows = Method::ALL.map(|method| row(method.name(), &mut series(method)));
    results.table(
        "Regions misjudged of 8, with 25% liars",
        &row("regions attacked", &mut (1..=REGIONS)),
        rows,
    );
    let line = |method: Method| Line {
        name: method.name().into(),
        points: (1..).zip(series(method)).map(|(count, wrong)| (f64::from(count), wrong as f64)).collect(),
    };
    let panel = Panel {
        title: "Regions misjudged, with 25% liars".into(),
        x: ("regions attacked, of 8", REGIONS as f64),
        y: ("regions misjudged", REGIONS as f64),
        tiles: Vec::new(),
        lines: Method::ALL.map(line).into(),
    };
    results.plots.push(("regions.svg", plot::draw(&[panel], &[])));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bare(roster: usize) -> Case {
        Case::new(roster, QUARTER, 1)
    }

    #[test]
    fn a_few_liars_pass_a_threshold_learned_from_the_merged_vector() {
        assert!(pull(&bare(1250), 0.0).squared_distance < TEXTBOOK_ALARM);
        let Pull { squared_distance, ours, .. } = pull(&bare(1250), 0.1);
        assert!(squared_distance > TEXTBOOK_ALARM, "{squared_distance}");
        assert_eq!(ours, Status::Clear);
    }

    #[test]
    fn liars_own_the_median_when_honest_vantages_drown() {
        assert_eq!(drown(&bare(400), 0.0, 0.7), [Outcome::Wrong, Outcome::CalmUnknown]);
        assert_eq!(drown(&bare(400), 1.0, 0.7), [Outcome::Wrong, Outcome::FloodUnknown]);
        assert_eq!(drown(&bare(400), 0.55, 0.0), [Outcome::Wrong, Outcome::Right]);
    }

    #[test]
    fn comparing_cells_fails_from_four_of_eight() {
        for count in 1..=REGIONS {
            let wrong = misjudged(&attacked(&bare(60), count), count);
            assert_eq!(wrong[Method::Minimax as usize] >= 4, count >= 4, "{count} attacked: {wrong:?}");
            assert_eq!(wrong[Method::Ours as usize], 0);
        }
    }
}
