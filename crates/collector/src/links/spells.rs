//! The times in which links showed a flood that no judge may have recorded.
//!
//! A spell is kept if the notes of judges with a quorum paused while it lasted, or said that they heard too few links.
//! If any of them told of an alarm, or it outlasts the pause, it is sent only as a part of a flood that they know.

use std::hash::BuildHasher;
use std::time::Duration;

use floodwatch_model::link::{AXES, Alarm, Axis, Rise};
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{OwnerClock, Period};
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::wire::note::Note;
use floodwatch_model::wire::spells::{MAX_SPELLS, Spell, SpellsPage, most_pages};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// A shorter calm is only a flood that hovers around its limit.
const LULL: Duration = Duration::from_millis(250);
/// Older pages are given up. Their floods are beyond the memory in which the fold finds a flood that it has recorded,
/// and soon beyond the reach of a judge's clock.
const LONGEST_KEPT: Duration = Duration::from_secs(23 * 3600);

pub(crate) struct Spells {
    clock: OwnerClock,
    /// The latest of each link and axis, until it can no longer go on.
    open: FxHashMap<(VantageId, u8), (Spell, Hearing)>,
    /// Those that have ended since the last note.
    ended: Vec<(Spell, Hearing)>,
    pages: Vec<SpellsPage>,
    /// From before the machine's reboot, with true dates. They wait until the true time is known here.
    pub inherited: Vec<SpellsPage>,
    /// Whether `clock` was right when a judge last answered.
    pub is_clock_right: bool,
    /// When a judge with a quorum last answered.
    noted_at: Option<Mono>,
    /// How many pages have yet to go in this round, and when the next may begin.
    unsent: usize,
    next_round: Mono,
    next_page: Mono,
    /// When a link last showed a flood, and that time as of the last save.
    flooded_at: Mono,
    saved_until: Mono,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Hearing {
    /// The judges have heard all of it, as far as is known.
    Unbroken,
    Broken,
    /// They have raised its alarm.
    Alarmed,
}

impl Spells {
    pub fn new(clock: OwnerClock) -> Self {
        let (open, ended, pages, noted_at, unsent, next_round, next_page) = Default::default();
        let (flooded_at, saved_until, inherited, is_clock_right) = Default::default();
        Self {
            clock,
            open,
            ended,
            pages,
            noted_at,
            unsent,
            next_round,
            next_page,
            flooded_at,
            saved_until,
            inherited,
            is_clock_right,
        }
    }

    /// The link shows a flood on these `axes`. Its sender has so many `routers`.
    pub fn on_flooded(
        &mut self,
        at: Mono,
        vantage: VantageId,
        axes: u8,
        was_flooded: u8,
        rises: [Rise; 2],
        routers: usize,
    ) {
        self.flooded_at = self.flooded_at.max(at);
        let at = self.clock.date(at);
        for axis in (0..AXES as u8).filter(|axis| axes >> axis & 1 != 0) {
            let rise = Axis::ALL[usize::from(axis)].rise_in(rises);
            let new =
                (Spell { period: Period { from: at, until: at }, vantage, axis, rise }, Hearing::Unbroken);
            let open = self.open.entry((vantage, axis)).or_insert(new);
            if at > open.0.period.until + if was_flooded >> axis & 1 != 0 { 2 * LEASE } else { LULL } {
                let has_room = self.ended.len() < most_pages(routers) * MAX_SPELLS;
                self.ended.extend(has_room.then_some(std::mem::replace(open, new)));
            }
            let (spell, _) = open;
            spell.period.until = spell.period.until.max(at);
            spell.rise = if rise.pps() >= spell.rise.pps() { rise } else { spell.rise };
        }
    }

    /// A judge has answered, which it does only if the wall clock agrees with its own.
    pub fn on_true_time(&mut self, now: Now) {
        let date = self.clock.date(now.mono);
        self.is_clock_right = (now.wall - LEASE..now.wall + LEASE).contains(&date);
        self.pages.extend(self.inherited.drain(..).map(|page| redated(page, |at| date - now.wall.since(at))));
    }

    /// From a judge with a quorum. Such notes are due `every` so often.
    pub fn on_note(&mut self, now: Mono, note: &Note, every: Duration, routers: usize) {
        let has_paused = self.have_notes_paused(now, every);
        if has_paused {
            self.pages.extend(self.unheard_parts());
            (self.unsent, self.next_round) = (0, now);
        }
        self.noted_at = Some(now);
        let (date, hearing) = (
            self.clock.date(now),
            if has_paused || note.hears_too_few { Hearing::Broken } else { Hearing::Unbroken },
        );
        for (Spell { period, .. }, own) in self.open.values_mut() {
            let is_alarmed = note.alarm > Some(Alarm::Closed) && date < period.until + LEASE;
            *own = if is_alarmed { Hearing::Alarmed } else { hearing.max(*own) };
        }
        let over = self.open.extract_if(|_, (spell, _)| date > spell.period.until + 2 * LEASE);
        let over = over.map(|(_, over)| over);
        let kept = self.ended.drain(..).chain(over).filter(|&(_, own)| hearing.max(own) == Hearing::Broken);
        self.pages.extend(pages_of(kept, false));
        self.pages.retain(|page| !note.settled.contains(&page.id) && date < page.sent_at + LONGEST_KEPT);
        self.pages.drain(..self.pages.len().saturating_sub(most_pages(routers)));
        if self.unsent == 0 && now >= self.next_round {
            (self.unsent, self.next_round) = (self.pages.len(), now + LEASE);
        }
    }

    fn have_notes_paused(&self, now: Mono, every: Duration) -> bool {
        self.noted_at.is_none_or(|last| now.since(last) > 2 * every)
    }

    /// Since the last note.
    fn unheard_parts(&self) -> Vec<SpellsPage> {
        let heard_until = self.clock.date(self.noted_at.unwrap_or_default());
        let known = self.ended.iter().filter(|(_, own)| *own == Hearing::Alarmed).chain(self.open.values());
        pages_of(known.copied().filter(|(spell, _)| spell.period.until > heard_until), true)
    }

    /// Whether a crash would now lose some of a flood.
    pub fn is_save_due(&self, now: Mono, notes_every: Duration) -> bool {
        self.flooded_at > self.saved_until.max(self.noted_at.unwrap_or_default())
            && self.have_notes_paused(now, notes_every)
    }

    pub fn next_page(&mut self, now: Mono) -> Option<SpellsPage> {
        self.unsent = self.unsent.min(self.pages.len());
        self.unsent = self.unsent.checked_sub(1).filter(|_| now >= self.next_page)?;
        self.next_page = now + TICK / 4;
        Some(SpellsPage { sent_at: self.clock.date(now), ..self.pages[self.unsent].clone() })
    }

    /// All that a restart would leave unheard.
    pub fn save(&mut self) -> Vec<SpellsPage> {
        self.saved_until = self.flooded_at;
        let unsure =
            self.ended.iter().chain(self.open.values()).copied().filter(|&(_, own)| own != Hearing::Alarmed);
        [self.pages.clone(), pages_of(unsure, false), self.unheard_parts()].concat()
    }

    pub fn restore(&mut self, page: SpellsPage, redate: impl Fn(UnixMs) -> UnixMs) {
        self.pages.push(redated(page, redate));
    }
}

fn redated(mut page: SpellsPage, redate: impl Fn(UnixMs) -> UnixMs) -> SpellsPage {
    page.spells.iter_mut().for_each(|spell| spell.period = spell.period.map(&redate));
    SpellsPage { sent_at: redate(page.sent_at), ..page }
}

/// In the order of time, so that one flood's spells travel together. Until it is sent, a page has the date of its first.
fn pages_of(spells: impl Iterator<Item = (Spell, Hearing)>, are_parts: bool) -> Vec<SpellsPage> {
    let mut spells: Vec<_> = spells.map(|(spell, _)| spell).collect();
    spells.sort_unstable();
    let page = |spells: &[Spell]| SpellsPage {
        id: FxBuildHasher.hash_one((spells, are_parts)) as u32,
        sent_at: spells[0].period.from,
        are_parts,
        spells: spells.into(),
    };
    spells.chunks(MAX_SPELLS).map(page).collect()
}
