//! One server's judge of one region: verified pages in, findings and notes out.

mod relayed;
mod spells;
mod tracked;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::finding::Finding;
use floodwatch_model::link::{Alarm, Level};
use floodwatch_model::names::{CellName, RegionName, VantageId};
use floodwatch_model::run::{Period, TrackerNews};
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::unconfirmed::UnconfirmedSighting;
use floodwatch_model::verdict::Ruling;
use floodwatch_model::view::{CellView, Doubt, VantageState, VantageView};
use floodwatch_model::widenings::Widenings;
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::note::{MAX_LEVELS, MAX_OUT, Maintenance, Note, Relearn};
use floodwatch_model::wire::{self, DropReason, Kind};

use self::relayed::Owning;
use self::spells::{Pages, Past};
pub use self::tracked::Vouched;
use crate::assignment::{Source, Span};
use crate::owners::Order;
use crate::replays::Window;
use crate::unconfirmed::Sightings;
use crate::{Assignment, Entrances, Verified, links};

/// How far ahead of a judge's clock a page may be stamped.
const MAX_CLOCK_SKEW: Duration = Duration::from_millis(100);
/// How long notes repeat an order to relearn.
const ORDER_LASTS: Duration = Duration::from_secs(10);
/// Senders repeat their samples and runs within this time. A new judge that has yet to get them would take a known
/// victim's flood for one on whole links.
const VICTIMS_AWAITED: Duration = Duration::from_millis(450);

/// What a judge tells its server's node.
#[derive(Debug)]
pub enum Output {
    Finding(Finding),
    /// The best-supported floods that too few routers confirm. It replaces the region's last list.
    Unconfirmed(RegionName, Vec<Unconfirmed>),
}

pub struct RegionJudge {
    assignment: Assignment,
    /// In the order of the assignment's cells.
    links: Vec<links::Judge>,
    orders: Vec<Option<(Relearn, Mono)>>,
    entrances: Entrances,
    unconfirmed: Sightings,
    owning: Owning,
    past: Past,
    maintenance: Arc<BTreeMap<VantageId, Period>>,
    /// In the order of the assignment's sources.
    sources: Vec<SourceState>,
    /// When it, or the judge before it, has heard its senders for that long.
    acquainted: Option<Mono>,
    /// What the ledger holds.
    alarm: Option<Alarm>,
    /// Whether that may be out of date.
    is_cut_off: bool,
    widenings: Widenings,
    /// The normals in one page. It is empty between pages, and is kept for its memory.
    levels: Vec<(VantageId, Level)>,
}

struct SourceState {
    window: Window,
    /// Twice what any budget allows it, since a queue can bunch its pages.
    most_per_second: u32,
    /// The same for its relayed pages, of which the owners take no more than its own budget.
    relayed: Window,
    most_relayed_per_second: u32,
    /// The stamp of the last relayed page that was admitted.
    relayed_at: UnixMs,
    /// Its vantages that are in maintenance, and where the next note starts among them.
    out: BTreeSet<VantageId>,
    out_from: VantageId,
    /// The place among its vantages at which the next note's levels start.
    levels_from: usize,
    vouched: Vouched,
    spells: Pages,
    /// How many of its vantages may see a victim that this judge has yet to hear of. It is kept only while the judge is new.
    unvouched: usize,
}

impl RegionJudge {
    pub fn new(assignment: Assignment) -> Self {
        let Assignment { cells, sources, tolerance, .. } = &assignment;
        let state = |source: &Source| SourceState {
            window: Window::default(),
            most_per_second: 2
                * Budget::MOST.per_second()
                * wire::links::pages(&source.vantages).len() as u32,
            relayed: Window::default(),
            most_relayed_per_second: 3 * assignment.budget.spare_per_s(&source.vantages) as u32,
            relayed_at: UnixMs(0),
            out: BTreeSet::new(),
            out_from: VantageId::default(),
            levels_from: 0,
            vouched: Vouched::default(),
            spells: Pages::default(),
            unvouched: 0,
        };
        Self {
            links: cells.iter().map(|cell| links::Judge::new(cell, *tolerance)).collect(),
            orders: vec![None; cells.len()],
            entrances: Entrances::default(),
            unconfirmed: Sightings::default(),
            owning: Owning::default(),
            past: Past::default(),
            sources: sources.iter().map(state).collect(),
            acquainted: None,
            alarm: None,
            is_cut_off: false,
            widenings: Widenings::default(),
            levels: Vec::new(),
            maintenance: Arc::default(),
            assignment,
        }
    }

    pub fn assignment(&self) -> &Assignment {
        &self.assignment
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
        self.acquainted.get_or_insert(now.mono + VICTIMS_AWAITED);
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
    /// No calm counts beyond `looked_until`.
    fn on_links(
        &mut self,
        now: Now,
        place: usize,
        stamp: UnixMs,
        looked_until: UnixMs,
        body: &[u8],
    ) -> Result<(), DropReason> {
        let source = &self.assignment.sources[place];
        let (links, mut span) = (&mut self.links[source.cell], Span::default());
        if self.acquainted > Some(now.mono) {
            self.sources[place].unvouched =
                if looked_until + TICK * 2 < stamp { source.vantages.len() } else { 0 };
        }
        let on_report = |vantage, age_ms, report, lag_ms: Option<u64>| {
            let seat = span.seat(vantage).or_else(|| {
                span = source.span_near(vantage);
                span.seat(vantage)
            });
            if let Some(seat) = seat {
                let end = UnixMs(stamp.0.saturating_sub(age_ms));
                links.on_vouched_report(now, span.copy.into(), seat, end, report, looked_until);
                if let Some(lag) = lag_ms.map(Duration::from_millis) {
                    links.on_cache((span.copy.into(), seat), stamp, stamp - lag, looked_until);
                    self.unconfirmed.on_cache(vantage, lag);
                }
            }
        };
        let read = wire::links::read_with_lags(body, on_report, |it, level| self.levels.push((it, level)));
        for (vantage, level) in self.levels.drain(..).filter(|it| source.span_near(it.0).seat(it.0).is_some())
        {
            links.on_level(vantage, level);
        }
        read
    }

    fn note(&mut self, now: Now, source: usize) -> Note {
        let cell = self.assignment.sources[source].cell;
        // An order may have waited for this server. The page's stamp has just vouched for the time.
        let is_recent = |(order, came): &(Relearn, Mono)| {
            now.wall.since(order.at).max(now.mono.since(*came)) < ORDER_LASTS
        };
        let relearn = self.orders[cell].filter(is_recent).map(|(order, _)| order);
        let alarm = self.alarm.map(|alarm| self.links[cell].word_beside(now, alarm));
        let SourceState { out, out_from, .. } = &mut self.sources[source];
        let left_ms = |vantage| {
            let left = self.maintenance[vantage].until.since(TrackerNews::clock().date(now.mono));
            left.as_millis().try_into().unwrap_or(u32::MAX)
        };
        let out = out.range(*out_from..).take(MAX_OUT).map(|it| (*it, left_ms(it))).collect();
        let maintenance = Maintenance { from: *out_from, out };
        *out_from = maintenance.next().unwrap_or_default();
        let is_cut_off = self.is_cut_off || alarm.is_none();
        let (median, settled) =
            (self.links[cell].median_level(now.mono), self.sources[source].spells.take_settled());
        let hears_too_few = self.links[cell].hears_too_few();
        let mut note = Note {
            alarm,
            relearn,
            is_cut_off,
            hears_too_few,
            maintenance,
            levels: Vec::new(),
            median,
            settled,
            owns_nothing: false,
        };
        if alarm == Some(Alarm::Volume) {
            let (vantages, from) =
                (&self.assignment.sources[source].vantages, &mut self.sources[source].levels_from);
            let turn = vantages.iter().skip(*from).take(MAX_LEVELS);
            *from = Some(*from + turn.len()).filter(|&next| next < vantages.len()).unwrap_or(0);
            note.levels = turn.filter_map(|&it| Some((it, self.links[cell].level(it)?))).collect();
        }
        note
    }

    /// Call it after each batch of pages, and at least every 10 ms.
    pub fn poll(&mut self, now: Now, mut each: impl FnMut(Output)) {
        if let Some(list) = self.unconfirmed.poll(now.mono) {
            each(Output::Unconfirmed(self.assignment.region.clone(), list));
        }
        for cell in 0..self.links.len() {
            let finding = self.links[cell]
                .poll(now)
                .filter(|it| it.ruling == Ruling::Clear || self.knows_victims(now.mono, cell));
            finding.map(Output::Finding).into_iter().for_each(&mut each);
        }
    }

    /// Whether every victim of the time that this judge has missed has reached it or the ledger.
    fn knows_victims(&self, now: Mono, cell: usize) -> bool {
        let own = self.assignment.sources.iter().zip(&self.sources).filter(|(source, _)| source.cell == cell);
        let liars = self.assignment.tolerance.liars(self.assignment.cells[cell].roster.len());
        self.acquainted <= Some(now) || own.map(|(_, state)| state.unvouched).sum::<usize>() <= liars
    }

    /// When a finding about links is next due. A flood that is held back should not wait for a later call.
    pub fn next_poll(&self) -> Mono {
        self.links.iter().map(links::Judge::next_poll).min().expect("an assignment has a cell")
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
    /// Each has the period of its absence, by the [owners' clock](TrackerNews::clock).
    pub fn set_maintenance(&mut self, out: &Arc<BTreeMap<VantageId, Period>>) {
        self.maintenance = out.clone();
        self.links.iter_mut().for_each(|judge| judge.set_maintenance(|vantage| out.contains_key(&vantage)));
        self.owners().into_iter().for_each(|owners| owners.post(Order::Maintenance(out.clone())));
        for (state, source) in self.sources.iter_mut().zip(&self.assignment.sources) {
            state.out = source.vantages.iter().filter(|vantage| out.contains_key(vantage)).copied().collect();
        }
    }

    /// As [`links::Judge::set_joining`].
    pub fn set_joining(&mut self, until: impl Fn(VantageId) -> Option<Mono>) {
        self.links.iter_mut().for_each(|judge| judge.set_joining(&until));
    }

    /// As [`links::Judge::joining`].
    pub fn joining(&self) -> Vec<VantageId> {
        self.links.iter().flat_map(links::Judge::joining).collect()
    }

    /// Takes over from the judge of the revision before.
    pub fn succeed(&mut self, old: &mut Self) {
        self.acquainted = old.acquainted;
        self.widenings = old.widenings.clone();
        self.take_owners(old);
        self.links.iter_mut().for_each(|judge| old.links.iter().for_each(|old| judge.succeed(old)));
    }

    /// Takes `next` in place, if it differs in nothing but prefixes and expected traffic. A judge that is replaced must
    /// hear its senders anew, which would leave a region unknown for as long as its prefixes keep changing.
    pub fn carries_on_with(&mut self, next: &Assignment) -> bool {
        let can = next.region == self.assignment.region
            && *next
                == Assignment {
                    prefixes: next.prefixes.clone(),
                    expected: next.expected.clone(),
                    version: next.version,
                    ..self.assignment.clone()
                };
        if can {
            (self.assignment.prefixes, self.assignment.version) = (next.prefixes.clone(), next.version);
            self.assignment.expected = next.expected.clone();
            self.revise_owners();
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
            judge.excuse(|vantage| self.entrances.may_contain(vantage));
        }
        let sources = self.assignment.sources.iter().zip(&self.sources);
        let (cell_ids, unnamed) = (&self.assignment.cell_ids, &self.owning.progress.unnamed);
        self.links.iter_mut().enumerate().map(move |(cell, judge)| {
            let owners =
                unnamed.iter().find(|(own, _)| *own == cell_ids[cell]).map(|&(_, block)| block.into());
            let view = judge.view(now);
            let mut own = sources.clone().filter(|(source, _)| source.cell == cell);
            // Its sender's links are late for as long as it vouches for no calm.
            match own.find_map(|(_, state)| state.vouched.unnamed(now.wall)).or(owners) {
                Some(prefix) if view.calm < view.clear_quorum => {
                    CellView { doubt: Some(Doubt::Block { prefix }), ..view }
                }
                _ => view,
            }
        })
    }

    pub fn unconfirmed_sightings(&self, now: Now) -> Vec<UnconfirmedSighting> {
        let on_links = self.links.iter().filter_map(|judge| judge.sighting(now.wall));
        self.unconfirmed.iter().cloned().chain(on_links).collect()
    }

    /// For each cell, its vantages' states in the order of its roster.
    pub fn states(&self, now: Now) -> impl Iterator<Item = (CellName, Vec<VantageView>)> {
        self.assignment.cells.iter().zip(&self.links).map(move |(cell, judge)| {
            let states = judge.states(now).zip(&cell.roster).map(|(state, seat)| match state {
                VantageState::Calm if self.entrances.contains(seat.vantage) => VantageState::Witness,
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
