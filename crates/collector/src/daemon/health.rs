//! A running collector's regular check. It corrects for a slew of the clock, and logs changes at a bounded rate.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use floodwatch_daemon::systemd::Pulse;
use floodwatch_model::link::Abstention;
use floodwatch_model::names::list;
use tokio::time::sleep;
use tracing::{info, warn};

use super::clock::Slew;
use super::shared::Shared;
use super::survey::{State, Survey};

const CHECK_EVERY: Duration = Duration::from_millis(1500);
/// After a line about lost datagrams, so that they add up meanwhile.
const CHECKS_OF_REST: u32 = 6;
/// A collector then counts as started, whatever its routers and judges do.
const START_WITHIN: Duration = Duration::from_secs(20);
const MOST_NAMED: usize = 5;

pub(super) async fn watch(shared: &Shared) {
    let (mut last, mut logged, mut rest) = (None, BTreeMap::new(), 0_u32);
    let (began, mut pulse, mut pages) = (Instant::now(), Pulse::default(), 0);
    let mut slew = Slew::default();
    loop {
        sleep(CHECK_EVERY).await;
        if let Some(gain) = slew.gain() {
            shared.cells().collector.on_clock_gain(gain);
        }
        if let Some(awaited) = shared.revision.read().plan.awaited() {
            let trouble = format!("waiting for a server to send {awaited}");
            pulse.beat(Some(trouble.as_str()).filter(|_| began.elapsed() < START_WITHIN));
            continue;
        }
        let survey = Survey::of(shared);
        let uplinks = shared.revision.read().uplinks.clone();
        let is_learning = survey.routers.iter().any(|it| it.state == State::Abstaining(Abstention::Learning));
        let is_starting =
            (is_learning || !uplinks.iter().any(|it| it.is_up())) && began.elapsed() < START_WITHIN;
        // Pages leave for as long as the traffic's threads run.
        let tried = uplinks.iter().map(|it| it.sent.load(Relaxed) + it.failed.load(Relaxed)).sum();
        if std::mem::replace(&mut pages, tried) != tried || uplinks.is_empty() {
            pulse.beat(is_starting.then_some("learning, or waiting for a judge"));
        }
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
        // Sampling in both directions is no fault, and nor is a VPN.
        let totals = totals.iter().filter(|(why, _)| !matches!(**why, "seen_twice" | "other_vrf"));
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
