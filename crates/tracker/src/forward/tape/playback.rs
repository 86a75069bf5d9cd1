//! Plays tapes to a tracker whose clock stands in their past.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::ControlFlow;
use std::sync::Arc;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Run, RunIds};

use super::{LONGEST_MS, take_page};
use crate::forward::Assembler;
use crate::forward::page::{Item, SamplesPage};
use crate::forward::received::Origin;
use crate::report::Report;
use crate::time::{LONGEST_WINDOW_MS, Ms, mono};
use crate::tracker::Tracker;

/// The tracker is polled this often in the tapes' time.
const STEP_MS: Ms = 240;
/// So many pages or steps are played at once. No live page then waits for over a millisecond or so.
const AT_ONCE: usize = 32;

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
        std::sync::Arc::make_mut(&mut page.items)
            .retain(|item| !matches!(item, Item::Tape(_) | Item::Stock(_)));
        Some(self.anchor.at - Ms::from(self.anchor.written_at.wrapping_sub(page.written_at)))
    }
}

pub struct Playback {
    assembler: Assembler,
    ids: RunIds,
    reels: Vec<Reel>,
    /// Each reel's next page. These times are [`LONGEST_MS`] ahead of the judge's, whose clock may have begun later.
    due: BinaryHeap<(Reverse<Ms>, usize)>,
    now: Ms,
    last_page_at: Ms,
}

impl Playback {
    pub fn new(now: Ms, live: &Tracker, ids: RunIds, mut reels: Vec<Reel>) -> Self {
        let first = |(place, reel): (usize, &mut Reel)| Some((Reverse(reel.wind()? + LONGEST_MS), place));
        let due = reels.iter_mut().enumerate().filter_map(first).collect();
        Self {
            assembler: Assembler::new(live.blank_copy(LONGEST_MS)),
            ids,
            reels,
            due,
            now,
            last_page_at: Ms::MIN,
        }
    }

    pub fn play_some(&mut self, live: &Tracker, emit: &mut dyn FnMut(Report)) -> ControlFlow<()> {
        for _ in 0..AT_ONCE {
            // Nothing of the past may be shown as if it went on. A flood that outlasts the tapes has had its verdict from
            // the live tracker, and an earlier date would make a second attack.
            let is_over = self.due.is_empty();
            let goes_on = |run: &Run| {
                is_over && run.calm().is_none() && run.victim.is_some_and(|it| live.has_flood_on(it.into()))
            };
            let mut emit = |report: Report| {
                _ = matches!(&report, Report::Run(run) if !run.is_active() && !goes_on(run))
                    .then(|| emit(report))
            };
            let is_silent = self.now > self.last_page_at + LONGEST_WINDOW_MS;
            match self.due.peek() {
                _ if self.assembler.tracker.has_backlog() => {
                    self.assembler.weigh(mono(self.now), &mut self.ids, &mut emit);
                    break;
                }
                Some(&(Reverse(at), reel)) if at <= self.now + STEP_MS => self.play_page(at, reel),
                None if is_silent => {
                    self.assembler.tracker.abandon(mono(self.now), &mut self.ids, emit);
                    return ControlFlow::Break(());
                }
                next => {
                    self.now = next.filter(|_| is_silent).map_or(self.now + STEP_MS, |&(Reverse(at), _)| at);
                    let out = live.routers().iter().filter(|(_, it)| it.was_out_at(self.now - LONGEST_MS));
                    self.assembler.tracker.set_maintenance(&out.map(|(_, it)| it.vantage).collect());
                    self.assembler.weigh(mono(self.now), &mut self.ids, &mut emit);
                }
            }
        }
        ControlFlow::Continue(())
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
