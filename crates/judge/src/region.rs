//! One server's judge of one region: verified pages in, findings and notes out.

mod forwarded;
mod tracked;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{Flood, Recorded, VictimNews};
use floodwatch_model::finding::Finding;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, VantageId};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::unconfirmed::UnconfirmedSighting;
use floodwatch_model::verdict::Ruling;
use floodwatch_model::view::{CellView, VantageState, VantageView};
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::note::{IN_TURN, Kinds, MAX_OUT, MAX_VICTIMS, Maintenance, Note, Relearn};
use floodwatch_model::wire::{self, DropReason, Kind};
use ipnet::IpNet;

use self::forwarded::Tracking;
pub use self::tracked::Vouched;
use crate::assignment::{Source, Span};
use crate::replays::Window;
use crate::twins::Twins;
use crate::unconfirmed::Sightings;
use crate::unheard::Unheard;
use crate::{Assignment, Entrances, Verified, links, victims};

/// How far ahead of a judge's clock a page may be stamped.
const MAX_CLOCK_SKEW: Duration = Duration::from_millis(100);
/// How long notes repeat an order to relearn.
const ORDER_LASTS: Duration = Duration::from_secs(10);
/// Senders repeat their claims within this time. Until then a new judge would take a known victim's flood for one on
/// whole links.
const CLAIMS_AWAITED: Duration = Duration::from_millis(450);
const NEWEST: usize = MAX_VICTIMS - IN_TURN;

/// What a judge tells its server's node.
#[derive(Debug)]
pub enum Output {
    Finding(Finding),
    Victims(VictimNews),
}

pub struct RegionJudge {
    assignment: Assignment,
    /// In the order of the assignment's cells.
    links: Vec<links::Judge>,
    orders: Vec<Option<(Relearn, Mono)>>,
    unheard: Vec<Unheard>,
    twins: Twins,
    entrances: Entrances,
    unconfirmed: Sightings,
    victims: victims::Judge,
    tracking: Tracking,
    /// In the order of the assignment's sources.
    sources: Vec<SourceState>,
    /// When it, or the judge before it, has heard its senders for that long.
    acquainted: Option<Mono>,
    /// What the ledger holds.
    alarm: Option<Alarm>,
    open: BTreeMap<IpNet, Kinds>,
    /// Whether that may be out of date.
    is_cut_off: bool,
    /// The last to be opened, which every note lists.
    newest: VecDeque<IpNet>,
}

struct SourceState {
    window: Window,
    /// Twice what any budget allows it, since a queue can bunch its pages.
    most_per_second: u32,
    /// The last victim that a note told it of.
    told: Option<IpNet>,
    /// Its vantages that are in maintenance, and where the next note starts among them.
    out: BTreeSet<VantageId>,
    out_from: VantageId,
    /// The place among its vantages at which the next note's levels start.
    levels_from: usize,
    vouched: Vouched,
    last_stamp: UnixMs,
}

impl RegionJudge {
    pub fn new(assignment: Assignment) -> Self {
        let Assignment { region, cells, elsewhere, division, sources, tolerance, prefixes, .. } = &assignment;
        let state = |source: &Source| SourceState {
            window: Window::default(),
            most_per_second: 2
                * Budget::MOST.per_second()
                * wire::links::pages(&source.vantages).len() as u32,
            told: None,
            out: BTreeSet::new(),
            out_from: VantageId::default(),
            levels_from: 0,
            vouched: Vouched::default(),
            last_stamp: UnixMs(0),
        };
        let by_reference: Vec<_> = cells.iter().collect();
        Self {
            links: cells.iter().map(|cell| links::Judge::new(cell, *tolerance)).collect(),
            orders: vec![None; cells.len()],
            unheard: cells.iter().map(|_| Unheard::default()).collect(),
            twins: Twins::new(sources.len()),
            entrances: Entrances::default(),
            unconfirmed: Sightings::default(),
            victims: victims::Judge::new(region.clone(), &by_reference, *tolerance, prefixes.clone())
                .beside(elsewhere.clone(), *division),
            tracking: Tracking::Unused,
            sources: sources.iter().map(state).collect(),
            acquainted: None,
            alarm: None,
            open: BTreeMap::new(),
            is_cut_off: false,
            newest: VecDeque::new(),
            assignment,
        }
    }

    pub fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    /// `page` must be for this region. If it asks for a note, `answer` is given one, to send back the way it came.
    pub fn on_page(
        &mut self,
        now: Now,
        page: &Verified,
        answer: impl FnOnce(&[u8]),
    ) -> Result<(), DropReason> {
        let (header, place) = (&page.header, page.holder.source as usize);
        if matches!(header.kind, Kind::Runs | Kind::Samples) {
            return Err(DropReason::Malformed);
        }
        let stamp = self.admit(now, page)?;
        let Source { vantages, cell, .. } = &self.assignment.sources[place];
        if header.is_claiming {
            self.unheard[*cell].on_claiming(now.mono, vantages);
        }
        if header.kind == Kind::Claims {
            self.unheard[*cell].on_claims(now.mono, vantages);
            let taken = self.victims.on_page(now, place as u64, vantages, stamp, page.body);
            taken.map_err(|_| DropReason::Malformed)?;
        } else {
            self.on_links(now, place, stamp, |_, _| stamp, page.body)?;
        }
        self.answer(now, page, answer);
        Ok(())
    }

    /// Lets a fresh page count once, and gives the time from which it does.
    fn admit(&mut self, now: Now, page: &Verified) -> Result<UnixMs, DropReason> {
        let (header, place) = (&page.header, page.holder.source as usize);
        if now.wall.since(header.stamp) >= LEASE {
            return Err(DropReason::Late);
        }
        if header.stamp.since(now.wall) > MAX_CLOCK_SKEW {
            return Err(DropReason::Future);
        }
        let state = &mut self.sources[place];
        state.window.admit(now.mono, header, state.most_per_second)?;
        state.last_stamp = header.stamp;
        self.acquainted.get_or_insert(now.mono + CLAIMS_AWAITED);
        // A page from a clock that is a little ahead counts from its arrival.
        Ok(header.stamp.min(now.wall))
    }

    fn answer(&mut self, now: Now, page: &Verified, send: impl FnOnce(&[u8])) {
        if page.header.asks_for_note {
            let note = self.note(now, page.holder.source as usize);
            send(page.reply().seal(Kind::Note, &mut [0; wire::MAX_LEN], |body| note.write(body)));
        }
    }

    /// A sender's roster can be a revision ahead of ours or behind, so vantages that are not its own are skipped.
    /// No calm counts beyond the vantage's `calm_until`.
    fn on_links(
        &mut self,
        now: Now,
        place: usize,
        stamp: UnixMs,
        calm_until: impl Fn(&Tracking, VantageId) -> UnixMs,
        body: &[u8],
    ) -> Result<(), DropReason> {
        let source = &self.assignment.sources[place];
        let (links, mut span) = (&mut self.links[source.cell], Span::default());
        let level = wire::links::read(body, |vantage, age_ms, report| {
            let seat = span.seat(vantage).or_else(|| {
                span = source.span_near(vantage);
                span.seat(vantage)
            });
            if let Some(seat) = seat {
                let end = UnixMs(stamp.0.saturating_sub(age_ms));
                let calm_until = calm_until(&self.tracking, vantage);
                links.on_vouched_report(now, span.copy.into(), seat, end, report, calm_until);
            }
        })?;
        if let Some((vantage, level)) = level.filter(|it| source.span_near(it.0).seat(it.0).is_some()) {
            links.on_level(vantage, level);
        }
        Ok(())
    }

    fn note(&mut self, now: Now, source: usize) -> Note {
        let told = &mut self.sources[source].told;
        let after = self.open.range((told.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let in_turn = after.chain(&self.open).take(IN_TURN.min(self.open.len()));
        let mut victims: Vec<_> = in_turn.map(|(&victim, &kinds)| (victim, kinds)).collect();
        *told = victims.last().map(|last| last.0);
        if victims.len() < self.open.len() {
            victims.extend(self.newest.iter().filter_map(|victim| Some((*victim, *self.open.get(victim)?))));
        }
        let cell = self.assignment.sources[source].cell;
        // An order may have waited for this server. The page's stamp has just vouched for the time.
        let is_recent = |(order, came): &(Relearn, Mono)| {
            now.wall.since(order.at).max(now.mono.since(*came)) < ORDER_LASTS
        };
        let relearn = self.orders[cell].filter(is_recent).map(|(order, _)| order);
        let alarm = self.alarm.map(|alarm| alarm.max(self.links[cell].word()));
        let SourceState { out, out_from, .. } = &mut self.sources[source];
        let out = out.range(*out_from..).take(MAX_OUT).copied().collect();
        let maintenance = Maintenance { from: *out_from, out };
        *out_from = maintenance.next().unwrap_or_default();
        let (open, is_behind) = (self.open.len() as u32, alarm.is_none() || self.victims.has_unrecorded());
        let (hold_ms, has_twin) = (self.victims.hold_ms(), self.twins.has(now.mono, source));
        let (is_cut_off, levels) = (self.is_cut_off || alarm.is_none(), Vec::new());
        let mut note = Note {
            alarm,
            relearn,
            victims,
            open,
            hold_ms,
            is_behind,
            is_cut_off,
            has_twin,
            maintenance,
            levels,
        };
        if alarm == Some(Alarm::Volume) {
            let (vantages, from) =
                (&self.assignment.sources[source].vantages, &mut self.sources[source].levels_from);
            let turn = vantages.iter().skip(*from).take(note.room_for_levels());
            *from = Some(*from + turn.len()).filter(|&next| next < vantages.len()).unwrap_or(0);
            note.levels = turn.filter_map(|&it| Some((it, self.links[cell].level(it)?))).collect();
        }
        note
    }

    /// Call it after each batch of pages, and at least every 10 ms.
    pub fn poll(&mut self, now: Now, mut each: impl FnMut(Output)) {
        // First, so that a flood that both tests show is recorded with its victim.
        self.victims.poll(now).map(Output::Victims).into_iter().for_each(&mut each);
        if let unconfirmed @ Some(_) = self.unconfirmed.poll(now.mono) {
            let (region, (floods, calms, holds)) = (self.assignment.region.clone(), Default::default());
            each(Output::Victims(VictimNews { region, floods, calms, holds, unconfirmed }));
        }
        self.twins.poll(now, &self.assignment.sources, &self.links);
        let cells = self.links.iter_mut().zip(&mut self.unheard).zip(&self.assignment.cells);
        for ((judge, unheard), cell) in cells {
            let liars = self.assignment.tolerance.liars(cell.roster.len());
            let is_due = |finding: &Finding| match finding.ruling {
                Ruling::Attack => self.acquainted <= Some(now.mono),
                // With an attack open, calm renews no clear.
                Ruling::Clear => !self.open.is_empty() || unheard.count(now.mono) <= liars,
            };
            judge.poll(now).filter(is_due).map(Output::Finding).into_iter().for_each(&mut each);
        }
    }

    /// When a finding about links is next due. A flood that is held back should not wait for a later call.
    pub fn next_poll(&self) -> Mono {
        self.links.iter().map(links::Judge::next_poll).min().expect("an assignment has a cell")
    }

    pub fn on_recorded(&mut self, recorded: &Recorded) {
        self.victims.on_recorded(recorded);
        match recorded {
            &Recorded::Open(Flood { victim: Some(victim), ref vectors, .. })
                if self.open.insert(victim, Kinds::of(vectors)).is_none() =>
            {
                self.newest.push_front(victim);
                self.newest.truncate(NEWEST);
            }
            Recorded::Open(_) => {}
            Recorded::Ended { victim, .. } => _ = self.open.remove(victim),
        }
    }

    /// What the ledger holds about attacks on whole links. No cold vantage learns until this has been said.
    pub fn set_alarm(&mut self, alarm: Alarm) {
        self.alarm = Some(alarm);
    }

    /// These read as witnesses, and are no suspects.
    pub fn set_entrances(&mut self, entrances: Entrances) {
        self.entrances = entrances;
    }

    /// Whether its server has no quorum.
    pub fn set_cut_off(&mut self, is_cut_off: bool) {
        self.is_cut_off = is_cut_off;
    }

    /// Takes these vantages out of service, and brings all others back.
    pub fn set_maintenance(&mut self, out: &Arc<BTreeSet<VantageId>>) {
        self.links.iter_mut().for_each(|judge| judge.set_maintenance(|vantage| out.contains(&vantage)));
        self.victims.set_maintenance(out.clone());
        self.tracking.get_mut().into_iter().for_each(|trackers| trackers.set_maintenance(out));
        for (state, source) in self.sources.iter_mut().zip(&self.assignment.sources) {
            state.out = source.vantages.iter().filter(|vantage| out.contains(vantage)).copied().collect();
        }
    }

    /// As [`links::Judge::set_joining`].
    pub fn set_joining(&mut self, until: impl Fn(VantageId) -> Option<Mono>) {
        self.links.iter_mut().for_each(|judge| judge.set_joining(&until));
        self.victims.set_joining(until);
    }

    /// As [`links::Judge::joining`].
    pub fn joining(&self) -> Vec<VantageId> {
        self.links.iter().flat_map(links::Judge::joining).collect()
    }

    /// As [`victims::Judge::succeed`].
    pub fn succeed(&mut self, old: &mut Self) {
        self.victims.succeed(&mut old.victims);
        self.victims.recall(old.assignment.sources.iter().map(|source| &source.vantages[..]));
        self.acquainted = old.acquainted;
        self.take_trackers(old);
        self.links.iter_mut().for_each(|judge| old.links.iter().for_each(|old| judge.succeed(old)));
    }

    /// Takes `next` in place, if it differs in nothing but prefixes. A judge that is replaced must hear its senders
    /// anew, which would leave a region unknown for as long as its prefixes keep changing.
    pub fn carries_on_with(&mut self, next: &Assignment) -> bool {
        let can = next.region == self.assignment.region
            && *next
                == Assignment {
                    prefixes: next.prefixes.clone(),
                    version: next.version,
                    ..self.assignment.clone()
                }
            && self.victims.relist(&next.prefixes);
        if can {
            (self.assignment.prefixes, self.assignment.version) = (next.prefixes.clone(), next.version);
            self.tracking.get_mut().into_iter().for_each(|it| it.set_prefixes(Mono::default(), next));
        }
        can
    }

    /// Passes an operator's order on to the cell's senders, if the cell is judged here.
    pub fn relearn(&mut self, now: Mono, cell: &CellName, order: Relearn) {
        if let Some(place) = self.assignment.cells.iter().position(|known| known.name == *cell) {
            self.orders[place] = Some((order, now));
        }
    }

    pub fn views(&mut self, now: Now) -> impl Iterator<Item = CellView> {
        for judge in self.links.iter_mut() {
            judge.excuse(|vantage| {
                self.victims.may_be_entrance(vantage) || self.entrances.may_contain(vantage)
            });
        }
        self.links.iter_mut().map(move |judge| judge.view(now))
    }

    pub fn unconfirmed_sightings(&self) -> Vec<UnconfirmedSighting> {
        self.victims.unconfirmed_sightings().into_iter().chain(self.unconfirmed.iter().cloned()).collect()
    }

    /// For each cell, its vantages' states in the order of its roster.
    pub fn states(&self, now: Now) -> impl Iterator<Item = (CellName, Vec<VantageView>)> {
        self.assignment.cells.iter().zip(&self.links).map(move |(cell, judge)| {
            let states = judge.states(now).zip(&cell.roster).map(|(state, seat)| match state {
                VantageState::Calm
                    if self.victims.is_witness(seat.vantage) || self.entrances.contains(seat.vantage) =>
                {
                    VantageState::Witness
                }
                state => state,
            });
            let view = |(seat, state)| VantageView {
                state,
                why: judge.abstention(now, seat),
                is_suspect: judge.is_suspect(seat),
            };
            (cell.name.clone(), states.enumerate().map(view).collect())
        })
    }
}
