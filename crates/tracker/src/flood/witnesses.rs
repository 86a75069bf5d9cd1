//! The routers that have lately shown a flood. Only their calm can end it, and their watermarks are its clock.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::ops::Range;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::{self, MAX_WITNESSES};
use floodwatch_rule::trim::{honest_most, listed};

use super::TrackScope;
use super::stretch::{RouterSum, Stretch};
use super::tallies::{Tallies, Tally};
use crate::routers::{Router, RouterIndex, Standing};
use crate::thresholds::{FAULT_EDGE_MS, GRACE_MS, LISTED_MS, SILENCE_HOLDS_MS};
use crate::time::{LONG_AGO, Ms};

#[derive(Clone, Copy, Debug)]
pub struct Witness {
    pub router: RouterIndex,
    pub pps: f32,
    pub shown_at: Ms,
    /// What one of its samples stood for then. None if another owner heard that.
    pub weight: Option<f32>,
    /// The same for this flood's own samples, which may have been thinned more than the router's others.
    pub flood_weight: Option<f32>,
    /// Whether it has shown the flood since some of its records became unreadable. Those then hide nothing.
    pub outlasts_fault: bool,
    /// If it has a flow cache, it counts as silent until then.
    pub cache_known_at: Ms,
}

impl Witness {
    pub fn new(router: RouterIndex, pps: f32, shown_at: Ms) -> Self {
        Self {
            router,
            pps,
            shown_at,
            weight: None,
            flood_weight: None,
            outlasts_fault: false,
            cache_known_at: LONG_AGO,
        }
    }

    /// The part of a span in which the flood cannot have gone on in records that were not read.
    fn readable(&self, scope: &TrackScope, span: Range<Ms>) -> Range<Ms> {
        if scope.now < self.cache_known_at && scope.routers[self.router].is_slow {
            return span.end..span.end;
        }
        let unread_until = scope.routers[self.router].coverage.unread.end + FAULT_EDGE_MS;
        if self.outlasts_fault { span } else { span.start.max(unread_until)..span.end }
    }
}

/// How well the witnesses were heard in one stretch.
#[derive(Clone, Debug)]
pub struct Hearing {
    /// All but f of them were heard for this long.
    pub heard_ms: Ms,
    /// And for this long, if no lost record is taken to have held the flood.
    pub covered_ms: Ms,
    /// And for this long none of those was wholly silent.
    pub unbroken_ms: Ms,
    /// Those of the other f that have hardly been heard, sorted. They may carry the flood as before.
    pub silent: Vec<RouterIndex>,
    /// How many others have yet to tell of the stretch, as a cache with a long timeout has.
    pub behind: usize,
}

/// Only the loudest are kept: enough that those beyond the liars fill a run's list.
#[derive(Default)]
pub struct Witnesses {
    /// The loudest first.
    list: Vec<Witness>,
    /// How many there were before the list was cut.
    pub count: usize,
    /// How many a former owner had beyond those that it could hand over. They may be any others of the group.
    unlisted: usize,
}

impl Witnesses {
    pub fn new(list: Vec<Witness>, liars: usize) -> Self {
        let (count, kept) = (list.len(), list.len().min(MAX_WITNESSES + 2 * liars));
        // Plain numbers sort several times faster than witnesses do.
        let rank = |(place, it): (u64, &Witness)| {
            u128::from(!it.pps.max(0.0).to_bits()) << 96 | u128::from(it.router) << 64 | u128::from(place)
        };
        let mut ranks = Vec::from_iter((0..).zip(&list).map(rank));
        if kept < count {
            ranks.select_nth_unstable(kept);
        }
        ranks[..kept].sort_unstable();
        Self { list: ranks[..kept].iter().map(|&rank| list[rank as usize]).collect(), count, unlisted: 0 }
    }

    /// Those of a run that had `count` of them. Liars can fill its `list`.
    pub fn handed_over(list: Vec<Witness>, count: usize, liars: usize) -> Self {
        let unlisted = if count > MAX_WITNESSES { most_unreported(count) - MAX_WITNESSES } else { 0 };
        Self { unlisted, ..Self::new(list, liars) }
    }

    /// Renews the list after the flood was seen in a stretch that began at `from`. Each router is judged by its own
    /// last seconds, however far behind it is.
    pub fn renew(&mut self, scope: &TrackScope, tallies: &Tallies, from: Ms, kept_from: Ms) {
        let coverage = |router: RouterIndex| &scope.routers[router].coverage;
        let start = |router| from.min(coverage(router).complete_until() - LISTED_MS).max(kept_from);
        let duration_ms = |sum: &Tally| sum.at.max(coverage(sum.router).complete_until()) - start(sum.router);
        let own = tallies.within(from.min(scope.routers.all_complete_until - LISTED_MS)..Ms::MAX);
        let recent = Stretch::timed(scope, own.filter(|it| it.at > start(it.router)), duration_ms);
        let shown = recent.sums.iter().filter(|sum| {
            sum.carries_flood() && scope.is_beyond_chance(sum.tally.router, sum.excess_pps(), sum.seconds)
        });
        let witness = |sum: &RouterSum| Witness {
            flood_weight: Some(sum.tally.packets / sum.tally.samples),
            ..Witness::new(sum.tally.router, sum.excess_pps(), sum.tally.at)
        };
        self.add(scope, listed(shown.map(witness)), from);
    }

    /// From when [`Self::renew`] needs the tallies, to see that a slow witness still is one.
    pub fn needed_from(&self, scope: &TrackScope, last_seen: Ms) -> Ms {
        let marks = self.list.iter().map(|witness| scope.routers[witness.router].coverage.complete_until());
        marks.map(|mark| last_seen.min(mark - LISTED_MS)).min().unwrap_or(Ms::MAX)
    }

    /// Lists the routers that have shown the flood since `from`, which must be sorted, and drops those that have
    /// long been heard without it.
    pub fn add(&mut self, scope: &TrackScope, mut list: Vec<Witness>, from: Ms) {
        for new in &mut list {
            let coverage = &scope.routers[new.router].coverage;
            new.weight = Some(scope.weight_of(new.router));
            new.outlasts_fault = coverage.is_impaired(scope.now)
                && (new.shown_at > coverage.unread.start + FAULT_EDGE_MS
                    || self.list.iter().any(|old| old.router == new.router && old.outlasts_fault));
        }
        let is_still_one = |old: &&Witness| {
            list.binary_search_by_key(&old.router, |new| new.router).is_err()
                && scope.group.counts(&scope.routers[old.router])
                && scope.routers[old.router].coverage.heard_ms(old.readable(scope, old.shown_at..from))
                    < LISTED_MS
                && from < old.shown_at + SILENCE_HOLDS_MS
        };
        list.extend(Vec::from_iter(self.list.iter().filter(is_still_one)));
        *self = Self::new(list, scope.liars);
    }

    /// The witnesses that are in service. The least heard routers stand in for the unlisted ones, and the whole group
    /// does if maintenance has left too few.
    fn serving(&self, scope: &TrackScope) -> Cow<'_, [Witness]> {
        let counts = |witness: &Witness| scope.group.counts(&scope.routers[witness.router]);
        if self.unlisted == 0 && self.list.len() > scope.liars && self.list.iter().all(counts) {
            return Cow::Borrowed(&self.list);
        }
        let mut listed: Vec<_> = self.list.iter().copied().filter(counts).collect();
        let stand_in = |(router, _)| Witness { outlasts_fault: true, ..Witness::new(router, 0.0, LONG_AGO) };
        if self.unlisted > 0 {
            let mut others = Vec::from_iter(scope.routers.iter().map(stand_in).filter(counts));
            others.retain(|other| listed.iter().all(|it| it.router != other.router));
            let lately = scope.now - LISTED_MS..scope.now;
            others.sort_by_cached_key(|it| scope.routers[it.router].coverage.heard_ms(lately.clone()));
            listed.extend(others.into_iter().take(self.unlisted));
        }
        match listed.len() > scope.liars {
            true => listed.into(),
            false => scope.routers.iter().map(stand_in).filter(counts).collect(),
        }
    }

    /// The group's watermark. The liars can neither advance it, nor hold it back by more than [`GRACE_MS`].
    pub fn complete_until(&self, scope: &TrackScope) -> Ms {
        let serving = self.serving(scope);
        let marks = serving.iter().map(|it| scope.routers[it.router].coverage.complete_until());
        let Some(honest) = without_lowest(marks.clone(), scope.liars) else { return scope.now };
        marks.filter(|&mark| mark >= honest - GRACE_MS).min().unwrap_or(LONG_AGO)
    }

    /// Whether more than f of them were not heard at all.
    pub fn are_silent(&self, scope: &TrackScope, span: Range<Ms>) -> bool {
        self.covered_ms(scope, span) == Some(0)
    }

    /// Whether more than f of them were not heard for all of the span.
    pub fn are_partly_unheard(&self, scope: &TrackScope, span: Range<Ms>) -> bool {
        self.covered_ms(scope, span.clone()).is_some_and(|heard_ms| heard_ms < span.end - span.start)
    }

    pub fn has_any_departed(&self, scope: &TrackScope) -> bool {
        self.list.iter().any(|witness| scope.routers[witness.router].standing == Standing::Departed)
    }

    fn covered_ms(&self, scope: &TrackScope, span: Range<Ms>) -> Option<Ms> {
        let heard_ms =
            |it: &Witness| scope.routers[it.router].coverage.heard_ms(it.readable(scope, span.clone()));
        without_lowest(self.serving(scope).iter().map(heard_ms), scope.liars)
    }

    pub fn hearing(&self, scope: &TrackScope, span: Range<Ms>) -> Hearing {
        let (routers, length_ms) = (self.serving(scope), span.end - span.start);
        let is_whole = |it: &Witness| {
            it.readable(scope, span.clone()) == span && scope.routers[it.router].coverage.has_all_of(&span)
        };
        // That is the usual case, and takes one pass over the routers in place of six.
        if length_ms > 0 && routers.iter().all(is_whole) {
            let (heard_ms, silent) = (length_ms, Vec::new());
            return Hearing { heard_ms, covered_ms: heard_ms, unbroken_ms: heard_ms, silent, behind: 0 };
        }
        let readable = |witness: &Witness| witness.readable(scope, span.clone());
        let heard_ms_of = |it: &Witness| scope.routers[it.router].coverage.vouched_ms(readable(it));
        let heard_ms =
            without_lowest(routers.iter().map(heard_ms_of), scope.liars).unwrap_or(span.end - span.start);
        let covered_ms = self.covered_ms(scope, span.clone()).unwrap_or(heard_ms);
        let unbroken = |it: &Witness| {
            let span = readable(it).start.min(span.end)..span.end;
            span.end - span.start - scope.routers[it.router].coverage.silent_ms(span)
        };
        let unbroken_ms = without_lowest(routers.iter().map(unbroken), scope.liars).unwrap_or(heard_ms);
        let is_silent = |it: &Witness| {
            let Router { is_slow, coverage, .. } = &scope.routers[it.router];
            2 * if *is_slow { coverage.most_heard_ms(readable(it)) } else { heard_ms_of(it) } <= heard_ms
        };
        let is_behind = |it: &&Witness| !is_silent(it) && heard_ms_of(it) <= LISTED_MS.min(heard_ms / 2);
        let behind = routers.iter().filter(is_behind).count();
        let mut silent: Vec<_> = routers.iter().filter(|it| is_silent(it)).map(|it| it.router).collect();
        silent.truncate(scope.liars);
        silent.sort_unstable();
        Hearing { heard_ms, covered_ms, unbroken_ms, silent, behind }
    }

    /// Each one's packets a second above its baseline.
    pub fn rates(&self) -> impl Iterator<Item = (RouterIndex, f32)> {
        self.list.iter().map(|it| (it.router, it.pps))
    }

    /// With the loudest.
    pub fn total_pps(&self) -> f32 {
        self.list.iter().map(|witness| witness.pps).sum()
    }

    /// How many samples a second the f loudest take of the flood.
    pub fn loudest_samples_per_s(&self, scope: &TrackScope) -> f32 {
        let weight = |it: &Witness| it.flood_weight.unwrap_or_else(|| scope.weight_of(it.router));
        self.list.iter().take(scope.liars).map(|it| it.pps / weight(it)).sum()
    }

    /// What a sample of the median witness stands for now. Liars cannot lower it.
    pub fn typical_weight(&self, scope: &TrackScope) -> f32 {
        self.median_bounds(scope, |it| scope.weight_of(it.router))[1]
    }

    /// As [`Router::thinned_weight_since`], for the median witness. Liars cannot raise it.
    pub fn thinned_weight_since(&self, scope: &TrackScope, time: Ms) -> f32 {
        self.median_bounds(scope, |it| scope.routers[it.router].thinned_weight_since(time))[0]
    }

    /// How many times more coarsely they sample than when each last showed the flood. Liars alone cannot change it.
    pub fn back_off(&self, scope: &TrackScope) -> f32 {
        let [least, most] =
            self.median_bounds(scope, |it| it.weight.map_or(1.0, |then| scope.weight_of(it.router) / then));
        if self.list.len() > scope.liars { 1.0f32.clamp(least, most) } else { 1.0 }
    }

    /// A lower and an upper bound on the honest witnesses' figure. They differ where liars may be half of the list.
    fn median_bounds(&self, scope: &TrackScope, figure: impl Fn(&Witness) -> f32) -> [f32; 2] {
        let mut each = Vec::from_iter(self.list.iter().map(figure));
        let Some(last) = each.len().checked_sub(1) else { return [1.0; 2] };
        if each.iter().all(|&it| it == each[0]) {
            return [each[0]; 2];
        }
        let (middle, liars) = (each.len() / 2, scope.liars.min(last));
        [middle.min(last - liars), middle.max(liars)]
            .map(|place| *each.select_nth_unstable_by(place, f32::total_cmp).1)
    }

    pub fn vantages(&self, scope: &TrackScope) -> impl Iterator<Item = VantageId> {
        self.list.iter().map(|witness| scope.routers[witness.router].vantage)
    }

    pub fn are_all_slow(&self, scope: &TrackScope) -> bool {
        self.list.iter().all(|witness| scope.routers[witness.router].is_slow)
    }

    /// As [`run::Hearing::outlasts_faults`].
    pub fn outlast_faults(&self, scope: &TrackScope) -> bool {
        let is_impaired = |it: &&Witness| scope.routers[it.router].coverage.is_impaired(scope.now);
        let impaired = self.list.iter().filter(is_impaired).map(|witness| witness.outlasts_fault);
        impaired.reduce(|all, next| all && next).unwrap_or(false)
    }

    /// As [`run::Hearing::listened_ms`], for all but f of them.
    pub fn listened_ms(&self, scope: &TrackScope, onset: Ms) -> Ms {
        let listened_ms = |it: &Witness| scope.routers[it.router].coverage.listened_ms(onset);
        without_lowest(self.list.iter().map(listened_ms), scope.liars).unwrap_or(0)
    }

    /// As [`run::Weights`], for the few seconds up to `until`.
    pub fn heard_weight(&self, scope: &TrackScope, vantage: VantageId, until: Ms) -> u64 {
        let Some(router) = scope.routers.index_of(vantage) else { return u64::MAX };
        let shown = self.list.iter().find(|it| it.router == router).and_then(|it| it.flood_weight);
        let coverage = &scope.routers[router].coverage;
        let until = until.min(coverage.complete_until());
        let share = coverage.heard_ms(until - LISTED_MS..until) as f32 / LISTED_MS as f32;
        (shown.unwrap_or_else(|| scope.weight_of(router)) / share) as u64
    }

    pub fn for_run(&self, scope: &TrackScope) -> Vec<run::Witness> {
        let witness = |own: &Witness| run::Witness {
            vantage: scope.routers[own.router].vantage,
            pps: own.pps as u64,
            baseline_pps: scope.facts.baseline.pps_of(own.router) as u64,
        };
        self.list.iter().take(MAX_WITNESSES).map(witness).collect()
    }
}

/// To how many a run's witnesses may grow before that is reported, if they are more than it can list.
pub fn most_unreported(reported: usize) -> usize {
    reported + reported / 4
}

/// The lowest value once `liars` are left out, or the highest if there are no more than those.
fn without_lowest(values: impl ExactSizeIterator<Item = Ms>, liars: usize) -> Option<Ms> {
    let place = liars.min(values.len().checked_sub(1)?);
    honest_most(values.map(Reverse), place).map(|Reverse(value)| value)
}
