//! Each router's state and totals at one moment, for the log, the metrics and `/routers`.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_config::RouterEntry;
use floodwatch_flow::Description;
use floodwatch_model::link::{Abstention, LinkReport};
use floodwatch_model::time::LEASE;

use super::clock;
use super::shared::{Cells, Shared};
use crate::tracking::RouterFigures;

#[derive(Default)]
pub(super) struct Survey {
    pub(super) routers: Vec<RouterSurvey>,
    pub(super) datagrams: u64,
    pub(super) samples: u64,
    /// Datagrams that were refused, and samples that were lost or left out, by reason.
    pub(super) refused: BTreeMap<&'static str, u64>,
    pub(super) missed: BTreeMap<&'static str, u64>,
}

pub(super) struct RouterSurvey {
    pub(super) entry: RouterEntry,
    pub(super) state: State,
    pub(super) description: Option<Description>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Calm,
    Witness,
    Late,
    Abstaining(Abstention),
}

impl Survey {
    pub(super) fn of(shared: &Shared) -> Self {
        let (mut survey, Cells { revision, collector, .. }) = (Self::default(), shared.cells());
        let entry = |cell: usize, router: usize| &revision.plan.cells[cell].routers[router];
        for cell in 0..collector.cell_count() {
            let add = |router, figures: RouterFigures| survey.add(entry(cell, router), &figures);
            let thinned = collector.survey(clock::now().mono, cell, add);
            *survey.missed.entry("thinned").or_default() += thinned;
        }
        *survey.missed.entry("thinned").or_default() += collector.relayed().thinned;
        let load = |count: &std::sync::atomic::AtomicU64| count.load(std::sync::atomic::Ordering::Relaxed);
        let unread = [
            ("unknown_exporter", load(&shared.strange_datagrams)),
            ("overflow", load(&shared.overflowed)),
            ("not_forwarded", load(&shared.unforwarded)),
        ];
        survey.refused.extend(unread);
        survey
    }

    fn add(&mut self, entry: &RouterEntry, &RouterFigures { decoder, report, over_share }: &RouterFigures) {
        let (counters, description) = (decoder.counters(), decoder.describe(clock::now().mono));
        self.routers.push(RouterSurvey { entry: entry.clone(), state: report.into(), description });
        self.datagrams += counters.datagrams;
        self.samples += counters.samples;
        add(&mut self.refused, counters.refused().chain([("over_share", over_share)]));
        add(&mut self.missed, counters.missed());
    }
}

fn add(totals: &mut BTreeMap<&'static str, u64>, counts: impl Iterator<Item = (&'static str, u64)>) {
    // Zeros count only once, to make the reason known: most are zero, and the cell is locked meanwhile.
    let is_first = totals.is_empty();
    counts
        .filter(|&(_, count)| is_first || count > 0)
        .for_each(|(why, count)| *totals.entry(why).or_default() += count);
}

impl From<(Duration, LinkReport)> for State {
    fn from((age, report): (Duration, LinkReport)) -> Self {
        match report {
            LinkReport::Abstaining(why) => Self::Abstaining(why),
            _ if age >= LEASE => Self::Late,
            LinkReport::Voting { anomalous: 0, .. } => Self::Calm,
            LinkReport::Voting { .. } => Self::Witness,
        }
    }
}

impl State {
    /// A label, and for a router that gives no vote, the reason in words.
    pub(super) fn words(self) -> (&'static str, Option<&'static str>) {
        let (label, reason) = match self {
            Self::Calm => return ("calm", None),
            Self::Witness => return ("witness", None),
            Self::Late => ("late", "the newest samples are over a second old"),
            Self::Abstaining(why) => why.words(),
        };
        (label, Some(reason))
    }
}

impl RouterSurvey {
    pub(super) fn name(&self) -> String {
        self.entry
            .name
            .as_ref()
            .map_or_else(|| format!("vantage {}", self.entry.vantage), |name| name.to_string())
    }
}
