//! Which time an owner has watched: that which its tracker has weighed, for all but f of its routers.
//!
//! It goes by the tracker's own account of what was heard. So behind flow caches it lags by their timeout.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::run::{LeftOut, OwnerClock, Period, Watch, Watches};
use floodwatch_model::time::{Mono, TICK_MS};
use floodwatch_rule::trim::honest_most;
use floodwatch_stream::STALL;
use floodwatch_stream::time::{Ms, millis, mono};
use floodwatch_tracker::{Thinning, Tracker};

/// Time is judged in slices of this length at most.
const SLICE_MS: Ms = 2 * TICK_MS as Ms;
/// A carpet is in doubt from its first samples until a second after it has its name. A longer doubt breaks a current watch.
const NAMED_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Watcher {
    pub cell: CellId,
    /// The time up to here has been judged.
    judged_until: Ms,
    /// Whether the last slice before that was heard.
    was_heard: bool,
    /// A watermark, and when it stood there. The time before it is judged once the samples of then have been weighed.
    unweighed: Option<(Ms, Mono)>,
    /// What had come by then has been weighed.
    pub weighed_at: Mono,
    /// The versions of the configuration, and the routers in maintenance.
    configs: Changes<u64>,
    left_out: Changes<LeftOut>,
    /// For each router, until when it was read from a sender whose list lacked addresses.
    stale_until: Vec<Ms>,
    /// Until then the owner lacked the newest baselines.
    outdated_until: Ms,
}

/// The values that something has had, each with when it took that, as far back as time can still be judged.
#[derive(Default)]
struct Changes<T>(VecDeque<(Ms, T)>);

impl<T: Copy + Default + PartialEq> Changes<T> {
    fn set(&mut self, now: Ms, value: T) {
        if self.0.back().is_none_or(|&(_, last)| last != value) {
            self.0.push_back((now, value));
            self.at(now - Tracker::LATEST_SAMPLE_MS);
        }
    }

    /// It forgets the values before that one.
    fn at(&mut self, time: Ms) -> T {
        while self.0.get(1).is_some_and(|&(taken_at, _)| taken_at <= time) {
            self.0.pop_front();
        }
        self.0.front().map(|&(_, value)| value).unwrap_or_default()
    }
}

impl Watcher {
    /// The routers' places may have changed.
    pub fn set_routers(&mut self, count: usize) {
        self.stale_until = vec![Ms::MIN; count];
    }

    pub fn set_config(&mut self, now: Mono, version: u64) {
        self.configs.set(millis(now), version);
    }

    pub fn set_left_out(&mut self, now: Mono, routers: LeftOut) {
        self.left_out.set(millis(now), routers);
    }

    pub fn on_stale_senders(&mut self, now: Mono, routers: &[usize]) {
        routers.iter().for_each(|&router| self.stale_until[router] = millis(now));
    }

    pub fn on_outdated(&mut self, now: Mono) {
        self.outdated_until = millis(now);
    }

    /// Call it in each tick, after the tracker's poll.
    pub fn poll(&mut self, now: Mono, clock: OwnerClock, tracker: &Tracker, watches: &mut Watches) {
        let calm_until = tracker.calm_until();
        let unweighed_since = tracker.waiting_since().into_iter().chain(calm_until).min();
        let (watermark, at) = *self.unweighed.get_or_insert_with(|| (watermark(now, tracker), now));
        let awaits_name = tracker.unnamed_block().is_some() && now.since(at) < NAMED_WITHIN;
        if awaits_name || unweighed_since.is_some_and(|since| millis(since) < millis(at)) {
            return;
        }
        (self.unweighed, self.weighed_at) = (None, at);
        self.judged_until = self.judged_until.max(millis(now) - Tracker::LATEST_SAMPLE_MS);
        while self.judged_until < watermark {
            let slice = self.judged_until..watermark.min(self.judged_until + SLICE_MS);
            let missed_routers = self.missed_routers(tracker, &slice);
            if missed_routers.is_none() && self.may_yet_be_heard(now, tracker, &slice) {
                return;
            }
            self.judged_until = slice.end;
            // The first slice after a silence may hold the end of that.
            let was_heard = std::mem::replace(&mut self.was_heard, missed_routers.is_some());
            let Some(missed_routers) = missed_routers.filter(|_| was_heard) else { continue };
            watches.add(Watch {
                cell: self.cell,
                period: Period { from: clock.date(mono(slice.start)), until: clock.date(mono(slice.end)) },
                weighed_at: clock.date(now),
                config: self.configs.at(slice.start),
                is_current: calm_until.is_some() && self.outdated_until <= slice.start,
                missed_routers,
                left_out: self.left_out.at(slice.start),
            });
        }
    }

    /// Whether all but f routers will have been heard, if those that are still behind bring that time. Beside f dead
    /// routers, a flow cache is waited for although the watermark leaves it out.
    fn may_yet_be_heard(&self, now: Mono, tracker: &Tracker, slice: &Range<Ms>) -> bool {
        let (mut behind, mut unheard) = (0, 0);
        for (_, coverage, _) in tracker.coverage(now) {
            let is_behind =
                (millis(now) - Tracker::LATEST_SAMPLE_MS..=slice.start).contains(&coverage.complete_until());
            behind += usize::from(is_behind);
            unheard += usize::from(!is_behind && coverage.heard_ms(slice.clone()) == 0);
        }
        behind > 0 && unheard <= tracker.liars()
    }

    /// How many routers were heard badly or not at all. None if a flood may have entered through unheard ones alone.
    fn missed_routers(&self, tracker: &Tracker, slice: &Range<Ms>) -> Option<u32> {
        let (mut heard, mut unheard, mut missed) = (0, 0, 0);
        for (place, coverage, thinning) in tracker.coverage(mono(slice.start)) {
            let is_heard = self.stale_until[place] <= slice.start
                && coverage.heard_ms(slice.clone()) > 0
                && thinning != Thinning::Blinding;
            let is_whole = 4 * coverage.vouched_ms(slice.clone()) >= 3 * (slice.end - slice.start);
            *if is_heard { &mut heard } else { &mut unheard } += 1;
            missed += u32::from(!is_heard || !is_whole || thinning != Thinning::None);
        }
        (unheard <= tracker.liars() && heard > tracker.liars()).then_some(missed)
    }
}

/// That of all but f routers. The others are waited for a little, so that they do not count as missed for being last.
fn watermark(now: Mono, tracker: &Tracker) -> Ms {
    let each = tracker.coverage(now).map(|(_, coverage, _)| std::cmp::Reverse(coverage.complete_until()));
    let (Some(lowest), Some(most)) = (each.clone().max(), honest_most(each, tracker.liars())) else {
        return 0;
    };
    lowest.0.max(most.0 - millis(Mono(STALL))).min(millis(now))
}
