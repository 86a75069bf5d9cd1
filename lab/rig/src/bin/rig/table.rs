//! The table of figures, with a row for each workload.

use std::collections::BTreeMap;

use floodwatch_rig::Outcome;
use floodwatch_rig::score::{Catch, ENOUGH_SAMPLES, Flaw, Score};
use floodwatch_routers::EventKind;

/// The bounds between the rows of [`Row::print_details`], in samples a second beyond the loudest routers.
const BANDS: [f64; 7] = [0.0, 1.0, 3.0, 10.0, 30.0, 100.0, f64::INFINITY];

#[derive(Default)]
pub struct Row {
    pub score: Score,
    collectors_s: f64,
    servers_s: f64,
    /// The events that must raise no alarm, by kind.
    harmless: BTreeMap<&'static str, usize>,
}

impl Row {
    pub fn of(outcome: &Outcome) -> Self {
        let mut harmless = BTreeMap::new();
        for event in &outcome.script.events {
            let kind = match event.kind {
                EventKind::Attack(_) => continue,
                EventKind::Service => "changes in services",
                EventKind::Reroute => "reroutes",
                EventKind::Forgery => "forgeries",
            };
            *harmless.entry(kind).or_default() += 1;
        }
        Self {
            harmless,
            score: outcome.score(),
            collectors_s: outcome.work.iter().map(|work| work.collectors.as_secs_f64()).sum(),
            servers_s: outcome.work.iter().map(|work| work.servers.as_secs_f64()).sum(),
        }
    }

    fn add(&mut self, other: Self) {
        self.score.add(other.score);
        self.collectors_s += other.collectors_s;
        self.servers_s += other.servers_s;
        other.harmless.into_iter().for_each(|(kind, count)| *self.harmless.entry(kind).or_default() += count);
    }

    /// The figures of the larger floods and of each band, and what else was played.
    fn print_details(&self) {
        self.print_part("from 1 Gbit/s", |flood| flood.bps >= 1e9);
        for band in BANDS.windows(2) {
            let name = format!("{} to {} samples/s", band[0], band[1]);
            self.print_part(&name, |flood| (band[0]..band[1]).contains(&flood.samples_per_s));
        }
        let harmless: String =
            self.harmless.iter().map(|(kind, count)| format!(", {count} {kind}")).collect();
        println!("  {:.2} region-days{harmless}", self.score.region_s / 86_400.0);
    }

    fn print_part(&self, name: &str, counts: impl Fn(&Catch) -> bool) {
        let floods = self.score.floods.iter().filter(|flood| counts(flood)).cloned().collect();
        let part = Self { score: Score { floods, ..Score::default() }, ..Self::default() };
        if !part.score.floods.is_empty() {
            println!("  {name:20} {}", part.flood_cells().map(|(_, cell)| format!("{cell:>7}")).join(" "));
        }
    }

    /// The share of the floods that pass `test`, of those to which it applies.
    fn share(&self, test: impl Fn(&Catch) -> Option<bool>) -> String {
        let results: Vec<_> = self.score.floods.iter().filter_map(test).collect();
        let passed = results.iter().filter(|&&has_passed| has_passed).count();
        if results.is_empty() {
            "-".into()
        } else {
            format!("{:.1}%", 100.0 * passed as f64 / results.len() as f64)
        }
    }

    /// A miss counts as infinite.
    fn quantile_ms(&self, share: f64) -> String {
        let mut times: Vec<_> =
            self.score.floods.iter().map(|it| it.took_s.unwrap_or(f64::INFINITY)).collect();
        times.sort_by(f64::total_cmp);
        let rank = (share * times.len() as f64).ceil() as usize;
        times.get(rank.saturating_sub(1)).map_or("-".into(), |took_s| format!("{:.0}", took_s * 1e3))
    }

    fn flood_cells(&self) -> [(&'static str, String); 9] {
        [
            ("floods", self.score.floods.len().to_string()),
            ("caught", self.share(|it| Some(it.took_s.is_some()))),
            ("15 smp", self.share(|it| (it.samples >= ENOUGH_SAMPLES).then_some(it.took_s.is_some()))),
            ("1 Gbit", self.share(|it| (it.bps >= 1e9).then_some(it.took_s.is_some()))),
            ("noticed", self.share(|it| Some(it.is_noticed))),
            ("exact", self.share(|it| it.took_s.map(|_| it.is_exact))),
            ("sized", self.share(|it| it.size.map(|size| (size - 1.0).abs() <= 0.25))),
            ("p50 ms", self.quantile_ms(0.5)),
            ("p99 ms", self.quantile_ms(0.99)),
        ]
    }

    fn cells(&self) -> Vec<(&'static str, String)> {
        let score = &self.score;
        let others = [
            ("unknown", format!("{:.2}%", 100.0 * score.unknown_s / score.region_s)),
            ("coll. s", format!("{:.1}", self.collectors_s)),
            ("serv. s", format!("{:.1}", self.servers_s)),
            ("false", score.count(Flaw::False).to_string()),
            ("wide", score.count(Flaw::Wide).to_string()),
        ];
        self.flood_cells().into_iter().chain(others).collect()
    }
}

pub fn print_heading() {
    let headings = Vec::from_iter(Row::default().cells().iter().map(|(heading, _)| format!("{heading:>7}")));
    println!("{:15} {}  otherwise wrong", "", headings.join(" "));
}

/// Prints the sum of the rows.
pub fn print(name: &str, rows: Vec<Row>, has_details: bool) {
    let mut sum = Row::default();
    rows.into_iter().for_each(|row| sum.add(row));
    let mut others = BTreeMap::<_, usize>::new();
    let flaws = sum.score.wrong.iter().map(|it| it.flaw).filter(|it| !matches!(it, Flaw::False | Flaw::Wide));
    flaws.for_each(|flaw| *others.entry(flaw).or_default() += 1);
    let cells = Vec::from_iter(sum.cells().iter().map(|(_, cell)| format!("{cell:>7}")));
    println!("{name:15} {}  {others:?}", cells.join(" "));
    if has_details {
        sum.print_details();
    }
}
