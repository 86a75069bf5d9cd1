//! What a study hands back: Markdown tables, plots, and the scenarios that missed a target.

use std::fmt::Write;

use crate::case::Case;

#[derive(Default)]
pub struct Results {
    pub markdown: String,
    /// File names with their SVG.
    pub plots: Vec<(&'static str, String)>,
    pub misses: Vec<Miss>,
}

pub struct Miss {
    pub what: String,
    /// None if no scenario file can say it.
    pub case: Option<Case>,
}

impl Results {
    pub fn table(
        &mut self,
        title: &str,
        head: &[impl AsRef<str>],
        rows: impl IntoIterator<Item = Vec<String>>,
    ) {
        let head: Vec<_> = head.iter().map(|name| name.as_ref().to_owned()).collect();
        let rule = vec!["---".to_owned(); head.len()];
        self.markdown += &format!("### {title}\n\n");
        for row in [head, rule].into_iter().chain(rows) {
            writeln!(self.markdown, "| {} |", row.join(" | ")).expect("a string takes any text");
        }
        self.markdown.push('\n');
    }

    /// Records a miss if there are faults.
    pub fn note(&mut self, what: &str, case: &Case, faults: &[String]) {
        if !faults.is_empty() {
            let (roster, threat) = (case.roster, case.threat.name);
            let what = format!("{what}, cell of {roster} at {threat}: {}", faults.join(", "));
            self.misses.push(Miss { what, case: Some(case.clone()) });
        }
    }
}

/// A table's entry: the figure, and after it any faults, in bold.
pub fn entry(figure: String, faults: &[String]) -> String {
    if faults.is_empty() { figure } else { format!("{figure} **{}**", faults.join(", ")).trim().to_owned() }
}

pub fn milliseconds(ms: f64) -> String {
    match ms {
        f64::INFINITY => "never".into(),
        10_000.0.. => format!("{:.0} s", ms / 1000.0),
        _ => format!("{ms:.0} ms"),
    }
}

pub fn percent(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}
