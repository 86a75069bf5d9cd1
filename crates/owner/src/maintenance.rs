//! The routers that an owner leaves out. A flow cache stays in its tracker until it has exported the time before its window.

use std::collections::BTreeMap;

use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;
use floodwatch_stream::Survivor;
use floodwatch_stream::time::Ms;
use floodwatch_tracker::Tracker;

#[derive(Default)]
pub(crate) struct Maintenance {
    /// Each router that is out, and when the owner heard of that.
    out_since: BTreeMap<VantageId, Ms>,
    /// The same for the flow caches that may still export earlier traffic, by their places in the roster.
    leaving: BTreeMap<usize, Ms>,
    earlier_samples: Vec<Survivor>,
}

impl Maintenance {
    /// `out` must be sorted. Says whether that is a change.
    pub fn set(&mut self, now: Ms, out: impl Iterator<Item = VantageId> + Clone) -> bool {
        let is_change = out.clone().ne(self.all());
        if is_change {
            self.out_since = out.map(|it| (it, self.out_since.get(&it).copied().unwrap_or(now))).collect();
        }
        is_change
    }

    pub fn all(&self) -> impl Iterator<Item = VantageId> {
        self.out_since.keys().copied()
    }

    pub fn has_leaving_routers(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// Call it after each change, and in each tick while routers are leaving.
    pub fn apply(&mut self, now: Mono, place_of: impl Fn(VantageId) -> Option<usize>, tracker: &mut Tracker) {
        let own = BTreeMap::from_iter(
            self.out_since.iter().filter_map(|(&it, &since)| Some((place_of(it)?, since))),
        );
        let leaving = tracker.coverage(now).filter_map(|(place, coverage, _)| {
            let since = *own.get(&place)?;
            (coverage.inactive_timeout_ms > 0 && coverage.complete_until() < since).then_some((place, since))
        });
        self.leaving = leaving.collect();
        let has_left =
            |&vantage: &VantageId| place_of(vantage).is_none_or(|it| !self.leaving.contains_key(&it));
        tracker.set_maintenance(&self.all().filter(has_left).collect());
    }

    /// Of a leaving router's samples, those that passed before its window. The tracker ignores the routers that have left.
    #[inline]
    pub fn in_service<'a>(&'a mut self, router: usize, samples: &'a [Survivor]) -> &'a [Survivor] {
        let Some(&since) = self.leaving.get(&router) else { return samples };
        self.earlier_samples.clear();
        self.earlier_samples.extend(samples.iter().filter(|it| it.entry.passed_at() < since));
        &self.earlier_samples
    }
}
