//! Writes the routers' watermarks, in one record for all that are level.
//!
//! Each is rounded down to a multiple of the period, so that routers with about the same lag have the same stretch. A
//! stretch reaches back over those before it, as far as nothing has changed. So a lost mark costs no coverage.

use std::ops::Range;

use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Coverage;
use floodwatch_model::widenings::ListStamp;
use floodwatch_stream::time::{LONG_AGO, Ms, millis};

use crate::record::{self, Quality, Stretch};

/// Under heavy loss a mark arrives only every few seconds. Samples whose time none reaches would make rates too high.
const REACH_BACK_MS: Ms = 12_000;
const PERIODS_MS: Range<Ms> = 100..800;
/// So many of a router's stretches can end in one period. The rest are merged, which bounds what a liar's marks take.
const MOST_CHANGES: u8 = 2;
/// What a router takes in a period at worst.
const MOST_BYTES_EACH: f64 = 18.0 * (MOST_CHANGES + 1) as f64;

pub struct Marks {
    /// The prefix list by which samples are kept.
    pub list: ListStamp,
    period_ms: Ms,
    due_at: Ms,
    routers: Vec<Watermark>,
    /// The stretches of the next round, each with its router's place.
    round: Vec<(Stretch, usize)>,
}

#[derive(Clone)]
struct Watermark {
    /// Its newest stretch. Of that, the time up to `told_until` has been in a mark.
    open: Stretch,
    told_until: Ms,
    changes: u8,
}

impl Marks {
    /// The period is such that even unequal, changing routers leave three quarters of the budget.
    pub fn new(bytes_per_s: f64, routers: usize) -> Self {
        let period_ms = (4e3 * MOST_BYTES_EACH * routers as f64 / bytes_per_s) as Ms;
        let open = Stretch { span: LONG_AGO..LONG_AGO, quality: Quality::default() };
        Self {
            list: ListStamp::default(),
            period_ms: period_ms.clamp(PERIODS_MS.start, PERIODS_MS.end),
            due_at: LONG_AGO,
            routers: vec![Watermark { open, told_until: LONG_AGO, changes: 0 }; routers],
            round: Vec::new(),
        }
    }

    pub fn stop_rounding(&mut self) {
        self.period_ms = 1;
    }

    pub fn on_coverage(&mut self, router: usize, coverage: Coverage) {
        let [longest_hole_ms, inactive_timeout_ms] =
            [coverage.longest_hole, coverage.inactive_timeout].map(|it| it.as_millis() as u32);
        // Only silence has a share of zero.
        let share = ((coverage.share * 255.0).round() as u8).max((coverage.share > 0.0).into());
        let quality =
            Quality { share, longest_hole_ms, inactive_timeout_ms, has_unread: coverage.has_unread };
        let next = Stretch { span: millis(coverage.from)..millis(coverage.complete_until), quality };
        let Watermark { open, told_until, changes } = &mut self.routers[router];
        if open.span.end == next.span.start && open.quality == quality {
            open.span.end = next.span.end;
        } else if open.span.end <= *told_until {
            *open = next;
        } else if *changes < MOST_CHANGES {
            *changes += 1;
            self.round.push((reaching_back(open, *told_until, open.span.end, self.period_ms), router));
            (*told_until, *open) = (open.span.end, next);
        } else {
            open.span.start = open.span.start.max(*told_until);
            *open = merged(open, &next);
        }
    }

    /// A round has a record even if no watermark has moved, so that the owners hear a quiet sender.
    pub fn poll(&mut self, now: Ms, vantages: &[VantageId], mut emit: impl FnMut(&[u8])) {
        if now < self.due_at {
            return;
        }
        self.due_at = now + self.period_ms;
        for (router, Watermark { open, told_until, changes }) in self.routers.iter_mut().enumerate() {
            let until = open.span.end - open.span.end.rem_euclid(self.period_ms);
            if until > open.span.start.max(*told_until) {
                self.round.push((reaching_back(open, *told_until, until, self.period_ms), router));
                *told_until = until;
            }
            *changes = 0;
        }
        if self.round.is_empty() {
            let nothing = Stretch { span: now..now, quality: Quality::default() };
            record::write_mark(now, self.list, &nothing, std::iter::empty(), &mut emit);
        }
        self.round.sort_unstable_by_key(|(it, router)| (it.span.end, it.span.start, it.quality, *router));
        for level in self.round.chunk_by(|one, next| one.0 == next.0) {
            record::write_mark(
                now,
                self.list,
                &level[0].0,
                level.iter().map(|&(_, router)| vantages[router]),
                &mut emit,
            );
        }
        self.round.clear();
    }
}

fn reaching_back(open: &Stretch, told_until: Ms, until: Ms, period_ms: Ms) -> Stretch {
    let earliest = (open.span.start + (-open.span.start).rem_euclid(period_ms)).max(until - REACH_BACK_MS);
    Stretch { span: earliest.min(told_until).max(open.span.start)..until, quality: open.quality }
}

/// Any time between the two was not heard.
fn merged(one: &Stretch, next: &Stretch) -> Stretch {
    let heard = |it: &Stretch| (it.span.end - it.span.start) * Ms::from(it.quality.share);
    let span = one.span.start..next.span.end.max(one.span.end);
    let quality = Quality {
        share: ((heard(one) + heard(next)) / (span.end - span.start).max(1)).clamp(0, 255) as u8,
        longest_hole_ms: one.quality.longest_hole_ms.max(next.quality.longest_hole_ms),
        inactive_timeout_ms: next.quality.inactive_timeout_ms,
        has_unread: one.quality.has_unread || next.quality.has_unread,
    };
    Stretch { span, quality }
}
