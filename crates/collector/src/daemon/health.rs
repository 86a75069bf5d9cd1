//! What the log says about a running collector: changes only, and at a bounded rate.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::names::list;
use tokio::time::sleep;
use tracing::{info, warn};

use super::shared::Shared;
use super::survey::Survey;

const CHECK_EVERY: Duration = Duration::from_millis(1500);
/// After a line about lost datagrams, so that they add up meanwhile.
const CHECKS_OF_REST: u32 = 6;
const MOST_NAMED: usize = 5;

pub(super) async fn watch(shared: &Shared) {
    let (mut last, mut logged, mut rest) = (None, BTreeMap::new(), 0_u32);
    loop {
        sleep(CHECK_EVERY).await;
        let survey = Survey::of(shared);
        let abstaining = abstaining(&survey);
        if last.as_ref() != Some(&abstaining) {
            abstaining.iter().for_each(|line| warn!("{line}"));
            if abstaining.is_empty() {
                info!("reporting");
            }
            last = Some(abstaining);
        }
        rest = rest.saturating_sub(1);
        if rest == 0 && log_losses(shared, &survey, &mut logged) {
            rest = CHECKS_OF_REST;
        }
    }
}

/// A line for each reason.
fn abstaining(survey: &Survey) -> Vec<String> {
    let mut by_reason: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for router in &survey.routers {
        router
            .state
            .words()
            .1
            .into_iter()
            .for_each(|reason| by_reason.entry(reason).or_default().push(router));
    }
    let line = |(reason, routers): (&str, Vec<&super::survey::RouterSurvey>)| match survey.routers.len() {
        1 => format!("abstaining: {reason}"),
        all => format!(
            "{} of {all} routers abstaining: {reason}: {}",
            routers.len(),
            some(routers.iter().map(|it| it.name()))
        ),
    };
    by_reason.into_iter().map(line).collect()
}

/// Says whether there were any since the last line.
fn log_losses(shared: &Shared, survey: &Survey, logged: &mut BTreeMap<&'static str, u64>) -> bool {
    let mut any = false;
    for (what, totals) in [("datagrams refused", &survey.refused), ("samples missed", &survey.missed)] {
        // Sampling in both directions is no fault.
        let totals = totals.iter().filter(|(why, _)| **why != "seen_twice");
        let rises =
            totals.map(|(&why, &total)| (why, total.saturating_sub(logged.insert(why, total).unwrap_or(0))));
        let rises: Vec<_> =
            rises.filter(|&(_, rise)| rise > 0).map(|(why, rise)| format!("{rise} {why}")).collect();
        if !rises.is_empty() {
            warn!("{what}: {}", list(rises));
            any = true;
        }
    }
    let strangers = std::mem::take(&mut *shared.strangers.lock());
    if !strangers.is_empty() {
        let senders = strangers.into_iter().map(|((exporter, agent), _)| {
            match agent.filter(|agent| *agent != exporter) {
                Some(agent) => format!("{exporter} (agent {agent})"),
                None => exporter.to_string(),
            }
        });
        warn!("ignored datagrams from exporters that no roster names: {}", some(senders));
    }
    any
}

fn some(names: impl ExactSizeIterator<Item = String>) -> String {
    let more = names.len().saturating_sub(MOST_NAMED);
    list(names.take(MOST_NAMED).chain((more > 0).then(|| format!("and {more} more"))))
}
