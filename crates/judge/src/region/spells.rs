//! Floods on whole links that were over before this judge could hear of them.
//!
//! Senders repeat their pages of spells until a note says that the ledger holds what those show. The judge keeps the
//! pages for longer, so that those of a sender which returns later still meet them.
//!
//! The unheard part of a flood that was heard too counts only while the ledger has an attack on whole links, which it then
//! extends. Otherwise that flood is a victim's, whose replay tells the rest.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use floodwatch_model::attack::Rate;
use floodwatch_model::link::{Alarm, Axis};
use floodwatch_model::run::{
    Boot, GroupId, Incarnation, JudgeId, Owner, Period, Receipt, Run, RunIds, RunState, TrackerNews, Versions,
};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, Mono, Now};
use floodwatch_model::wire::note::MAX_SETTLED;
use floodwatch_model::wire::spells::{Spell, SpellsPage, most_pages};
use floodwatch_model::wire::{DropReason, Kind};

use super::RegionJudge;
use crate::Verified;
use crate::links::PastFlood;

/// A page waits this long for those of the other senders, and for the replay of the victims that may explain it.
const GATHER_FOR: Duration = Duration::from_secs(10);
/// A page of parts must be weighed before calm has ended their attack.
const GATHER_PARTS_FOR: Duration = Duration::from_millis(500);

/// One sender's, the oldest first.
#[derive(Default)]
pub(super) struct Pages(VecDeque<Page>);

struct Page {
    id: u32,
    /// By [`TrackerNews::clock`].
    spells: Vec<Spell>,
    are_parts: bool,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Gathering {
        since: Mono,
    },
    Weighed {
        at: Mono,
    },
    Recorded,
    /// Its sender has been told so.
    Settled,
}

#[derive(Default)]
pub(super) struct Past {
    /// None until its first page.
    ids: Option<(Boot, RunIds)>,
    /// Set while any page is not recorded.
    next_turn: Option<Mono>,
    /// The floods that the pages show, and that have become runs. Each has its cell's place.
    given: Vec<(usize, Period)>,
}

impl Pages {
    pub fn take_settled(&mut self) -> Vec<u32> {
        let settle = |page: &mut Page| {
            page.stage = Stage::Settled;
            page.id
        };
        self.0.iter_mut().filter(|page| page.stage == Stage::Recorded).take(MAX_SETTLED).map(settle).collect()
    }
}

impl RegionJudge {
    pub(super) fn on_spells(&mut self, now: Now, page: &Verified) -> Result<(), DropReason> {
        let SpellsPage { id, sent_at, are_parts, mut spells } = SpellsPage::read(page.body)?;
        let written = TrackerNews::clock().date(now.mono) - now.wall.since(self.admit(now, page)?);
        let (place, boot) = (page.holder.source as usize, self.boot(now, Kind::Spells));
        // The node knows runs about the past by their series.
        let ids =
            || RunIds::new(Incarnation { owner: Owner::Judge(JudgeId::default()), boot }).another_series();
        self.past.ids.get_or_insert_with(|| (boot, ids()));
        let (own, Pages(pages)) = (&self.assignment.sources[place].vantages, &mut self.sources[place].spells);
        match pages.iter_mut().find(|page| page.id == id) {
            Some(Page { stage: stage @ Stage::Settled, .. }) => *stage = Stage::Recorded,
            None if !self.is_cut_off => {
                spells.retain(|spell| own.binary_search(&spell.vantage).is_ok());
                spells.iter_mut().for_each(|it| it.period = it.period.map(|at| written - sent_at.since(at)));
                pages.drain(..usize::from(pages.len() >= most_pages(own.len())));
                pages.push_back(Page { id, spells, are_parts, stage: Stage::Gathering { since: now.mono } });
                self.past.next_turn.get_or_insert(now.mono);
            }
            _ => {}
        }
        Ok(())
    }

    /// Gives the runs of the pages that have gathered, and asks for a receipt.
    pub(super) fn weigh_spells(&mut self, now: Mono) -> Option<TrackerNews> {
        self.past.next_turn.take_if(|due| *due <= now)?;
        let mut news = TrackerNews::blank(self.assignment.region.clone(), self.past.ids.as_ref()?.0);
        let mut due = BTreeSet::new();
        for (source, state) in self.assignment.sources.iter().zip(&mut self.sources) {
            for Page { stage, spells, are_parts, .. } in &mut state.spells.0 {
                match *stage {
                    Stage::Gathering { .. } if self.is_cut_off || self.links[source.cell].hears_too_few() => {
                        *stage = Stage::Gathering { since: now }
                    }
                    Stage::Gathering { since } if *are_parts && since + GATHER_FOR <= now => {
                        (*stage, *spells) = (Stage::Recorded, Vec::new())
                    }
                    Stage::Gathering { since } => {
                        let is_due = match are_parts {
                            true => since + GATHER_PARTS_FOR <= now && self.alarm > Some(Alarm::Closed),
                            false => since + GATHER_FOR <= now && self.links[source.cell].is_clear(),
                        };
                        if is_due {
                            *stage = Stage::Weighed { at: now };
                            due.insert((source.cell, *are_parts));
                        }
                    }
                    Stage::Weighed { .. } => _ = news.played_at_ms.get_or_insert(now.0.as_millis() as u64),
                    Stage::Recorded | Stage::Settled => continue,
                }
                self.past.next_turn = Some(now + GATHER_PARTS_FOR);
            }
        }
        for (cell, are_parts) in due {
            let floods = self.new_floods(cell, are_parts);
            news.runs.extend(floods.into_iter().filter_map(|flood| self.run_of(cell, flood)));
        }
        Some(news).filter(|news| !news.runs.is_empty() || news.played_at_ms.is_some())
    }

    fn new_floods(&mut self, cell: usize, are_parts: bool) -> Vec<PastFlood> {
        let sources = self.assignment.sources.iter().zip(&self.sources).filter(|(it, _)| it.cell == cell);
        let pages = sources.flat_map(|(_, state)| &state.spells.0);
        let spells = pages.filter(|page| page.are_parts == are_parts).flat_map(|page| &page.spells);
        let mut floods = self.links[cell].past_floods(spells.copied());
        let given: Vec<_> = self.past.given.extract_if(.., |(own, _)| *own == cell).collect();
        self.past.given.extend(floods.iter().map(|flood| (cell, flood.period)));
        floods.retain(|flood| given.binary_search(&(cell, flood.period)).is_err());
        floods
    }

    fn run_of(&mut self, cell: usize, PastFlood { period, axes, witnesses }: PastFlood) -> Option<Run> {
        // A flood of one class triples all packets too.
        let shown = Axis::ALL.into_iter().skip(usize::from(axes != Axis::Packets.bit()));
        let (id, group) =
            (self.past.ids.as_mut()?.1.next_id(), GroupId::Cell(self.assignment.cell_ids[cell]));
        let calm = if self.links[cell].is_clear() { CALM_BEFORE_CLEAR } else { Duration::ZERO };
        Some(Run {
            last_seen_at: period.until,
            vectors: shown.filter(|axis| axes & axis.bit() != 0).map(|axis| axis.kind().vector()).collect(),
            state: RunState::Closed { calm: Period { from: period.until, until: period.until + calm } },
            routers: witnesses as u32,
            baseline: Some(Rate::default()),
            is_group_calm: true,
            judged_under: Versions { config: self.assignment.version, maintenance: 0 },
            ..Run::new(id, group, None, period.from)
        })
    }

    /// See [`TrackerNews::played_at_ms`].
    pub(super) fn on_spells_recorded(&mut self, receipt: Receipt) {
        if self.past.ids.as_ref().is_none_or(|(boot, _)| *boot != receipt.to.boot) {
            return;
        }
        let until = Mono(Duration::from_millis(receipt.marks.new));
        for page in self.sources.iter_mut().flat_map(|state| &mut state.spells.0) {
            if matches!(page.stage, Stage::Weighed { at } if at < until) {
                page.stage = Stage::Recorded;
            }
        }
    }
}
