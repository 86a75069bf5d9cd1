//! Where each method breaks as liars grow and honest vantages fall silent, against our stated bounds.

use floodwatch_judge::links::Bounds;
use floodwatch_model::status::Status;
use floodwatch_synth::share_of;
use plotters::style::RGBColor;
use rayon::prelude::*;

use super::Effort;
use crate::case::{Case, QUARTER, bounds};
use crate::plot::{self, Line, Panel};
use crate::rig::{Rig, Tests};
use crate::rivals::Method;
use crate::table::{Results, percent};

const LIARS: [f64; 12] = [0.0, 0.05, 0.1, 0.15, 0.2, 0.25, 0.28, 0.32, 0.35, 0.4, 0.45, 0.49];
const SILENT: [f64; 11] = [0.0, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 0.95];

/// How a method did on a flooded cell and on calm ones, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Right,
    CalmUnknown,
    FloodUnknown,
    Wrong,
}

const KEY: [(&str, RGBColor); 4] = [
    ("right", RGBColor(222, 238, 246)),
    ("flood flagged, calm unknown", RGBColor(190, 196, 204)),
    ("flood unknown too", RGBColor(120, 126, 136)),
    ("a wrong verdict", RGBColor(170, 30, 30)),
];

impl Outcome {
    pub fn of(flooded: bool, read: Status) -> Self {
        match (flooded, read) {
            (true, Status::Attack) | (false, Status::Clear) => Self::Right,
            (false, Status::Unknown) => Self::CalmUnknown,
            (true, Status::Unknown) => Self::FloodUnknown,
            _ => Self::Wrong,
        }
    }

    /// What the counts that `floodwatch check` prints promise, while the liars are tolerated.
    fn promised(bounds: &Bounds, liars: f64, silent: f64) -> Option<Self> {
        let lying = share_of(bounds.roster, liars);
        let heard = bounds.roster - lying - share_of(bounds.roster - lying, silent);
        (lying <= bounds.liars).then_some(match heard {
            _ if heard >= bounds.clear_quorum => Self::Right,
            _ if heard >= bounds.witnesses_needed => Self::CalmUnknown,
            _ => Self::FloodUnknown,
        })
    }
}

/// Each method's worst outcome for each cell, read every tick from 2 s to 3 s. The first `flooded` are.
pub fn outcomes(case: &Case, flooded: usize) -> [Vec<Outcome>; Method::ALL.len()] {
    let mut rig = Rig::new(&case.scenario(), Tests::Links);
    let mut worst = Method::ALL.map(|_| vec![Outcome::Right; case.regions]);
    for tick in 40..60 {
        rig.run_until(f64::from(tick) * 0.05);
        for (method, worst) in Method::ALL.into_iter().zip(&mut worst) {
            for (cell, read) in method.read(&rig).into_iter().enumerate() {
                worst[cell] = worst[cell].max(Outcome::of(cell < flooded, read));
            }
        }
    }
    worst
}

/// A flooded region and a calm one, with liars who invert and then with liars who search. A third
/// region is calm and honest, for the method that compares cells.
fn cases(roster: usize, seed: u64, liars: f64, silent: f64) -> [Case; 2] {
    let case = Case::new(roster, QUARTER, seed).across(3).lasting(3.0).silent(silent, 0.0, 3.0);
    let case = case.flood("udp", 4.0, "regions = ['r0']; at_s = 0; for_s = 3");
    let lying =
        |regions, strategy| format!("regions = [{regions}]; fraction = {liars}; strategy = {strategy}");
    [
        case.clone().with("liars", lying("'r0', 'r1'", "'invert'")),
        (case.with("liars", lying("'r0'", "'search'; goal = 'suppress'")))
            .with("liars", lying("'r1'", "'search'; goal = 'raise'")),
    ]
}

struct Point {
    liars: f64,
    silent: f64,
    cases: [Case; 2],
    worst: [Outcome; Method::ALL.len()],
}

pub fn run(effort: &Effort) -> Results {
    let bounds = bounds(effort.largest_cell(), QUARTER.liars);
    let places: Vec<_> = SILENT.into_iter().flat_map(|silent| LIARS.map(|liars| (liars, silent))).collect();
    let measure = |(liars, silent)| {
        let cases = cases(bounds.roster, effort.seed, liars, silent);
        let [a, b] = cases.each_ref().map(|case| outcomes(case, 1));
        let worst = std::array::from_fn(|k| *a[k].iter().chain(&b[k]).max().expect("there are cells"));
        Point { liars, silent, cases, worst }
    };
    let points: Vec<_> = places.into_par_iter().with_max_len(1).map(measure).collect();
    let mut results = Results::default();
    tabulate(&points, &mut results);
    compare(&points, &bounds, &mut results);
    let panels = Method::ALL.map(|method| map(method, &points, &bounds));
    results.plots.push(("breakdown.svg", plot::draw(&panels, &KEY)));
    results
}

fn tabulate(points: &[Point], results: &mut Results) {
    let shown = [0.0, 0.3, 0.5, 0.7, 0.95];
    let row = |method: Method| {
        let first_wrong = |silent| {
            let wrong =
                points.iter().find(|it| it.silent == silent && it.worst[method as usize] == Outcome::Wrong);
            wrong.map_or("never".into(), |point| percent(point.liars))
        };
        [method.name().to_owned()].into_iter().chain(shown.map(first_wrong)).collect()
    };
    let head: Vec<_> = ["honest vantages silent".to_owned()].into_iter().chain(shown.map(percent)).collect();
    results.table("The least share of liars tried that forces a wrong verdict", &head, Method::ALL.map(row));
}

fn compare(points: &[Point], bounds: &Bounds, results: &mut Results) {
    let mut counts = [0; 3];
    for point in points {
        let Some(promised) = Outcome::promised(bounds, point.liars, point.silent) else { continue };
        let seen = point.worst[Method::Ours as usize];
        counts[(seen.cmp(&promised) as i8 + 1) as usize] += 1;
        for case in point.cases.iter().filter(|_| seen > promised) {
            results.note("the bounds", case, &[format!("{seen:?} where {promised:?} is promised")]);
        }
    }
    let [better, same, worse] = counts;
    let figures =
        [bounds.roster, bounds.liars, bounds.witnesses_needed, bounds.clear_quorum, same, better, worse];
    let head = ["roster", "liars", "witnesses", "clear quorum", "points as predicted", "better", "worse"];
    results.table("Our rules against their bounds", &head, [figures.map(|it| it.to_string()).into()]);
}

/// A tile reaches halfway to its neighbours.
fn edges(steps: &[f64], at: f64) -> [f64; 2] {
    let below = steps.iter().rev().find(|&&step| step < at).map_or(0.0, |step| (step + at) / 2.0);
    let above = steps.iter().find(|&&step| step > at).map_or(1.0, |step| (step + at) / 2.0);
    [below * 100.0, above * 100.0]
}

fn map(method: Method, points: &[Point], bounds: &Bounds) -> Panel {
    let tile = |point: &Point| {
        let ([left, right], [low, high]) = (edges(&LIARS, point.liars), edges(&SILENT, point.silent));
        ([(left, high), (right.min(50.0), low)], point.worst[method as usize] as usize)
    };
    let share = |count: usize| 100.0 * count as f64 / bounds.roster as f64;
    let upright = |name: &str, count| Line {
        name: name.into(),
        points: vec![(share(count), 0.0), (share(count), 100.0)],
    };
    let heard = |name: &str, count| {
        let silent = |liars: f64| (liars, 100.0 - 100.0 * share(count) / (100.0 - liars));
        Line {
            name: name.into(),
            points: (0..=share(bounds.liars).round() as u8).map(f64::from).map(silent).collect(),
        }
    };
    let lines = vec![
        upright("liars tolerated", bounds.liars),
        heard("just a clear quorum heard", bounds.clear_quorum),
        heard("just enough witnesses heard", bounds.witnesses_needed),
    ];
    Panel {
        title: method.name().into(),
        x: ("liars, % of the cell", 50.0),
        y: ("honest vantages silent, %", 100.0),
        tiles: points.iter().map(tile).collect(),
        lines: if method == Method::Ours { lines } else { Vec::new() },
    }
}
