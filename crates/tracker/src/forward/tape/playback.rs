//! Plays tapes to a tracker whose clock stands in their past.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Period, Run, RunIds};

use super::spares::{Spare, Spares};
use super::{CALM_MS, LONGEST_MS, take_page};
use crate::forward::Assembler;
use crate::forward::forwarder::{SWEEP_MS, TAIL_MS};
use crate::forward::page::SamplesPage;
use crate::forward::received::Origin;
use crate::forward::rise::REPEAT_MS;
use crate::forward::services::Services;
use crate::report::Report;
use crate::time::{LONGEST_WINDOW_MS, Ms, mono};
use crate::tracker::Tracker;

/// The tracker is polled this often in the tapes' time.
const STEP_MS: Ms = 240;
/// So many pages or steps are played at once. No live page then waits for over a millisecond or so.
const AT_ONCE: usize = 32;
/// While an alarm waits for them, it is that many times more.
const URGENT_TURNS: usize = 8;

/// One sender's tape.
#[derive(Clone)]
pub struct Reel {
    /// A page that brought some of it, and so ties the sender's clock to the judge's.
    anchor: Origin,
    routers: Vec<VantageId>,
    bytes: Arc<Vec<u8>>,
    played_bytes: usize,
    next: Option<SamplesPage>,
}

impl Reel {
    pub fn new(anchor: Origin, routers: &[VantageId]) -> Self {
        Self { anchor, routers: routers.to_vec(), bytes: Arc::default(), played_bytes: 0, next: None }
    }

    pub fn extend(&mut self, bytes: &[u8], most_bytes: usize) {
        if self.bytes.len() < most_bytes {
            Arc::make_mut(&mut self.bytes).extend(bytes);
        }
    }

    /// Reads the next page, and gives its time by the judge's clock. A page that cannot be read ends the tape.
    fn wind(&mut self) -> Option<Ms> {
        let mut rest = &self.bytes[self.played_bytes..];
        let body = take_page(&mut rest)?;
        self.played_bytes = self.bytes.len() - rest.len();
        let page = self.next.insert(SamplesPage::read(body, &self.routers).ok()?);
        Arc::make_mut(&mut page.items).retain(|item| !item.is_about_tapes());
        let written_at = page.written_at;
        Some(self.time_of(written_at))
    }

    fn time_of(&self, written_at: u32) -> Ms {
        self.anchor.at - Ms::from(self.anchor.written_at.wrapping_sub(written_at))
    }

    fn page_times(&self) -> BTreeSet<Ms> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(|| Some(self.time_of(u32::from_le_bytes(*take_page(&mut rest)?.first_chunk()?))))
            .collect()
    }
}

/// The live pages from the time of the tapes, and of the calm that ends their last floods.
/// Each page of a tape has its own sender's samples since the sweep before.
fn spares_beside(reels: &[Reel], spares: &Spares) -> VecDeque<Spare> {
    let each = BTreeMap::from_iter(reels.iter().map(|reel| (reel.anchor.source(), reel.page_times())));
    let all = each.values().flatten().copied().collect();
    let is_wanted = |(origin, _): &&Spare| {
        let has_page = |times: &BTreeSet<Ms>, span| times.range(span).next().is_some();
        let is_on = |own| has_page(own, origin.at..origin.at + SWEEP_MS + REPEAT_MS);
        has_page(&all, origin.at - CALM_MS..origin.at + LONGEST_WINDOW_MS)
            && !each.get(&origin.source()).is_some_and(is_on)
    };
    spares.iter().filter(is_wanted).cloned().collect()
}

pub struct Playback {
    assembler: Assembler,
    ids: RunIds,
    reels: Vec<Reel>,
    spares: VecDeque<Spare>,
    /// A flood that none of these shows has been weighed live.
    taped_routers: BTreeSet<VantageId>,
    /// So has one that was over by then.
    taped_from: Ms,
    /// The number of the last run that has begun.
    newest: Option<u64>,
    /// Each reel's next page. These times are [`LONGEST_MS`] ahead of the judge's, whose clock may have begun later.
    due: BinaryHeap<(Reverse<Ms>, usize)>,
    now: Ms,
    last_page_at: Ms,
}

impl Playback {
    pub fn new(now: Ms, live: &Tracker, ids: RunIds, mut reels: Vec<Reel>, spares: &Spares) -> Self {
        let first = |(place, reel): (usize, &mut Reel)| Some((Reverse(reel.wind()? + LONGEST_MS), place));
        let due: BinaryHeap<_> = reels.iter_mut().enumerate().filter_map(first).collect();
        Self {
            assembler: Assembler::new(live.blank_copy(LONGEST_MS)),
            ids,
            spares: spares_beside(&reels, spares),
            taped_routers: reels.iter().flat_map(|reel| &reel.routers).copied().collect(),
            newest: None,
            taped_from: due.peek().map_or(Ms::MIN, |&(Reverse(at), _)| at),
            reels,
            due,
            now,
            last_page_at: Ms::MIN,
        }
    }

    /// Its assembler borrows the `services` of the live one.
    pub fn play_some(
        &mut self,
        is_urgent: bool,
        live: &Tracker,
        services: &mut Services,
        emit: &mut dyn FnMut(Run),
    ) -> ControlFlow<()> {
        let mut reports = Vec::new();
        std::mem::swap(services, &mut self.assembler.services);
        let flow =
            (0..if is_urgent { URGENT_TURNS } else { 1 }).try_for_each(|_| self.advance(live, &mut reports));
        std::mem::swap(services, &mut self.assembler.services);
        for report in reports {
            let Report::Run(run) = report else { continue };
            let number = run.id.number;
            // Nothing of the past may be shown as if it went on.
            if !run.is_active()
                && self.assembler.tracker.time_of(run.last_seen_at) >= self.taped_from
                && run.witnesses.iter().any(|it| self.taped_routers.contains(&it.vantage))
            {
                emit(run);
            } else if self.newest < Some(number)
                && let Some(calm) = self.calm_before(&run)
            {
                emit(run.to_handover().absent(self.ids.next_id(), calm));
            }
            self.newest = self.newest.max(Some(number));
        }
        flow
    }

    /// The tapes may have too little of a victim's earlier flood to name that. Without this, the time between the two would
    /// be silence, which joins them.
    fn calm_before(&self, run: &Run) -> Option<Period> {
        let tracker = &self.assembler.tracker;
        let calm = Period {
            from: run.first_seen_at - run.end_delay(),
            until: run.first_seen_at - run.end_delay() / 3,
        };
        (tracker.unheard_witnesses(run, Period { until: run.first_seen_at, ..calm }) == 0).then_some(calm)
    }

    fn advance(&mut self, live: &Tracker, reports: &mut Vec<Report>) -> ControlFlow<()> {
        for _ in 0..AT_ONCE {
            let mut emit = |report| reports.push(report);
            let is_silent = self.now > self.last_page_at + LONGEST_WINDOW_MS;
            let spare = self.spares.front().map(|(origin, _)| (origin.at + LONGEST_MS, None));
            let taped = self.due.peek().map(|&(Reverse(at), reel)| (at, Some(reel)));
            match spare.into_iter().chain(taped).min() {
                _ if self.assembler.tracker.has_backlog() => {
                    self.assembler.weigh(mono(self.now), &mut self.ids, &mut emit);
                    break;
                }
                Some((at, Some(reel))) if at <= self.now + STEP_MS => self.play_page(at, reel),
                Some((at, None)) if at <= self.now + STEP_MS => self.play_spare(at),
                None if self.now > self.last_page_at + TAIL_MS => {
                    self.assembler.tracker.abandon(mono(self.now), &mut self.ids, emit);
                    return ControlFlow::Break(());
                }
                next => {
                    self.now = next.filter(|_| is_silent).map_or(self.now + STEP_MS, |(at, _)| at);
                    let out = live.routers().iter().filter(|(_, it)| it.was_out_at(self.now - LONGEST_MS));
                    self.assembler.tracker.set_maintenance(&out.map(|(_, it)| it.vantage).collect());
                    self.assembler.weigh(mono(self.now), &mut self.ids, &mut emit);
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn play_spare(&mut self, at: Ms) {
        if let Some((origin, page)) = self.spares.pop_front() {
            if self.last_page_at + LONGEST_WINDOW_MS < at {
                self.assembler.tracker.routers_mut(mono(at)).heard_since = at;
            }
            self.last_page_at = self.last_page_at.max(at);
            self.assembler.take_in_order(mono(at), Origin { at, ..origin }, &page);
        }
    }

    fn play_page(&mut self, at: Ms, place: usize) {
        let reel = &mut self.reels[place];
        if let Some(page) = reel.next.take().filter(|_| at >= self.now) {
            self.last_page_at = at;
            let origin = Origin { at, written_at: page.written_at, ..reel.anchor };
            self.assembler.take_in_order(mono(at), origin, &page);
        }
        self.due.pop();
        self.due.extend(reel.wind().map(|at| (Reverse(at + LONGEST_MS), place)));
    }
}
