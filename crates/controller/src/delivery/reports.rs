//! The verdicts that one output is owed. One that fails holds up only its region's later ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::names::RegionName;
use floodwatch_model::status::RegionStatus;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::verdict::{Ruling, Verdict};
use smol_str::SmolStr;

use super::timers::{Retry, Told};
use super::trail::{Start, Trail};
use crate::effects::Effects;
use crate::event::{ALERT_LIFETIME, Event, News};
use crate::planner::is_watched;
use crate::rules::Verdicts;

/// For an Alertmanager whose clock is behind, or a slower controller's alarm. Any longer would keep the alert's group
/// alive, and only a new group pages at once.
const CLEAR_IS_REPEATED_FOR: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct Reports {
    pub trail: Trail,
    pub which: Verdicts,
    regions: BTreeMap<RegionName, Region>,
}

#[derive(Debug, Default)]
struct Region {
    is_in_flight: bool,
    retry: Option<Retry>,
    /// The last that was acknowledged, for an output that must be reminded.
    told: Option<(Arc<Verdict>, Told)>,
    still_holds: bool,
    /// Whether it has been sent an alarm since it last acknowledged a clear.
    has_fired: bool,
}

impl Reports {
    pub fn new(output: SmolStr, which: Verdicts) -> Self {
        let start = if which == Verdicts::Latest { Start::AlwaysLatest } else { Start::Latest };
        Self { trail: Trail::new(Some(output), start), which, regions: BTreeMap::new() }
    }

    /// For another receiver, which has nothing under way.
    pub fn handed_over(self) -> Self {
        Self { regions: BTreeMap::new(), ..self }
    }

    /// An alarm is repeated until it is known to be over. A clear needs proof, since repeating an old one
    /// would end an alert that a better informed controller has raised.
    pub fn review(&mut self, statuses: &[RegionStatus], is_dropped: impl Fn(&RegionName) -> bool, now: Mono) {
        for (name, region) in &mut self.regions {
            let Some((verdict, told)) = &region.told else { continue };
            let status = statuses.iter().find(|status| status.region == *name);
            region.still_holds = match verdict.status {
                Ruling::Attack => !is_dropped(name) && status.is_none_or(|own| own.seq <= Some(verdict.seq)),
                Ruling::Clear if now.since(told.first) >= CLEAR_IS_REPEATED_FOR => false,
                Ruling::Clear if verdict.seq == 0 => {
                    status.is_some_and(|own| own.seq.is_none() && own.alarm_open == Some(false))
                }
                Ruling::Clear => status.is_some_and(|own| is_watched(own) && own.seq == Some(verdict.seq)),
            };
        }
    }

    /// Passes over each clear for which no alert can be firing. It too would make a group in Alertmanager.
    pub fn skip_idle_clears(&mut self, cluster_time: Option<UnixMs>, effects: &mut Effects) {
        let is_idle = |verdict: &&Arc<Verdict>| {
            let is_recent =
                cluster_time.is_none_or(|time| time.since(verdict.epoch.start()) < ALERT_LIFETIME);
            let has_fired = self.regions.get(&verdict.region).is_some_and(|own| own.has_fired);
            // An earlier run may have raised the alert.
            let may_fire = has_fired || is_recent && verdict.ended.iter().any(|own| own.id.seq < verdict.seq);
            self.which == Verdicts::Latest && verdict.status == Ruling::Clear && !may_fire
        };
        for verdict in Vec::from_iter(self.trail.next().filter(is_idle).cloned()) {
            self.trail.pass(&verdict, effects);
        }
    }

    /// The first that is due, with whether it has failed before and whether it is a reminder.
    pub fn first(&self, repeat: Duration) -> Option<(Mono, &Arc<Verdict>, bool, bool)> {
        let new = self.trail.next().map(|verdict| (Mono::default(), verdict, false));
        let reminders = self.regions.values().filter(|region| region.still_holds).filter_map(|region| {
            region.told.as_ref().map(|(verdict, told)| (told.due(repeat), verdict, true))
        });
        let all = new.chain(reminders).filter_map(|(due, verdict, is_reminder)| {
            let region = self.regions.get(&verdict.region);
            let retry = region.and_then(|region| region.retry);
            let due = retry.map_or(due, |retry| retry.due.max(due));
            region.is_none_or(|region| !region.is_in_flight).then_some((
                due,
                verdict,
                retry.is_some(),
                is_reminder,
            ))
        });
        all.min_by_key(|&(due, verdict, _, is_reminder)| (due, is_reminder, verdict.epoch))
    }

    pub fn start(&mut self, repeat: Duration) -> Option<Event> {
        let (_, verdict, _, repeat) = self.first(repeat)?;
        let verdict = verdict.clone();
        let region = self.regions.entry(verdict.region.clone()).or_default();
        region.is_in_flight = true;
        region.has_fired |= verdict.status == Ruling::Attack;
        Some(Event { repeat, ..Event::new(News::Verdict(verdict)) })
    }

    pub fn on_outcome(&mut self, verdict: &Arc<Verdict>, is_done: bool, effects: &mut Effects) {
        let (region, now) = (self.regions.entry(verdict.region.clone()).or_default(), effects.now.mono);
        (region.is_in_flight, region.retry) = (false, (!is_done).then(|| Retry::again(region.retry, now)));
        if is_done {
            self.trail.pass(verdict, effects);
            region.has_fired = verdict.status == Ruling::Attack;
        }
        if is_done && self.which == Verdicts::Latest {
            let before = region.told.take().filter(|(last, _)| Arc::ptr_eq(last, verdict));
            region.told = Some((verdict.clone(), Told::again(before.map(|(_, told)| told), now)));
        }
    }

    /// The output may not have what it was told, so its reminders start over.
    pub fn forget(&mut self, now: Mono) {
        let told = self.regions.values_mut().filter_map(|region| region.told.as_mut());
        told.for_each(|(_, told)| *told = Told::again(None, now));
    }

    pub fn is_failing(&self) -> bool {
        self.regions.values().any(|region| region.retry.is_some())
    }

    pub fn rewind(&mut self, region: &RegionName, effects: &mut Effects) {
        self.trail.rewind(region, effects);
        let own = self.regions.entry(region.clone()).or_default();
        // The new ledger may have no verdict with which to end the alert.
        own.told = own.told.take().map(|(verdict, _)| {
            let clear = Verdict::plain(region.clone(), 0, verdict.epoch, Ruling::Clear, Default::default());
            (Arc::new(clear), Told::again(None, effects.now.mono))
        });
        own.still_holds = false;
    }
}
