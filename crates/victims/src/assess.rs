//! Weighs one key for each of its groups, and words the claim.

mod carpets;
mod gather;
mod later;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use floodwatch_judge::victims::rule::{BURST_MS, Case, ROWS, combine, tables_add_up, unexplained};
use floodwatch_judge::victims::split::depths;
use floodwatch_judge::victims::tiers::{self, Demand};
use floodwatch_judge::victims::trim::{self, excess};
use floodwatch_model::attack::{MAX_ENTRANCES, Vector};
use floodwatch_model::claim::{Class, Finding, Group, Part, Shape, Size, Table, WINDOWS_MS};
use floodwatch_model::groups::Tolerance;
use floodwatch_model::names::VantageId;
use floodwatch_model::wire::note::Kinds;

use crate::classes::Care;
use crate::key::Key;
use crate::load::faded;
use crate::prefixes::Prefixes;
use crate::routers::{Millis, Router};
use crate::tables::{Strand, View, class_bits};
use crate::watch::{Entry, Watch};

/// A flood that needs a longer window than these is too thin for any deadline.
const SUSPECT_WINDOWS: usize = 2;

/// A host that triples a link's packets has two thirds of them. The rest is for uneven links and for sampling.
const FILLED: f32 = 0.72;
/// To find an open attack again after a restart, whatever the noise of sampling.
const STILL_FILLED: f32 = 0.4;

/// What the tracker lends to an assessment.
pub struct Assessor<'a> {
    pub now: Millis,
    pub routers: &'a [Router],
    /// Those in maintenance.
    pub out: &'a BTreeSet<VantageId>,
    pub cell_roster: usize,
    pub tolerance: Tolerance,
    pub prefixes: &'a Prefixes,
    pub cares: &'a [Care],
    /// As [`crate::intake::Intake::attacks_around`].
    pub around: Option<Kinds>,
    pub weight: f32,
    pub finer: f32,
    pub doubt: f32,
    pub is_warm: bool,
    /// Whether only a confirmed flood would be news.
    pub is_probing: bool,
    /// Whether a router has lately carried traffic for a guard's prefixes.
    pub is_active: &'a dyn Fn(u32, VantageId) -> bool,
    /// Set if a flood lacks only time: how much more.
    pub unripe_ms: Cell<Option<u16>>,
    /// Set if only the lack of a normal keeps a flood from being confirmed: the shortest such window, in ms.
    pub doubted_ms: Cell<Option<u32>>,
    /// The routers in each window that shows a flood which is going on, as far as this tracker can. With its length.
    pub shown: RefCell<Vec<(VantageId, u32)>>,
    /// Set if a flood lacks only more samples like those that have come.
    pub is_suspect: Cell<bool>,
    /// The routers whose samples are an unconfirmed flood all by themselves.
    pub flooded: RefCell<Vec<VantageId>>,
}

/// A group, as far as this tracker has it.
struct Team<'a> {
    group: Group,
    /// A guard's place and members.
    guard: Option<(u32, &'a [VantageId])>,
    roster: usize,
    here: usize,
}

impl Assessor<'_> {
    fn is_warm(&self, watch: &Watch) -> bool {
        self.is_warm && watch.is_warm()
    }

    fn is_guard(&self, watch: &Watch, vantage: VantageId) -> bool {
        let mut guards = self.prefixes.owner(watch.owner).guards.iter();
        guards.any(|&place| self.prefixes.guard(place).1.binary_search(&vantage).is_ok())
    }

    /// What the first `windows` show.
    pub fn parts(&self, watch: &Watch, windows: usize) -> Vec<Part> {
        let candidates = self.candidates(watch, windows, true);
        let is_limited = watch.key.is_host() && watch.owner.has_ceiling;
        if !is_limited && candidates[..windows].iter().all(|&classes| classes == 0) {
            return Vec::new();
        }

        let is_here = |vantage: &&VantageId| {
            self.routers.binary_search_by_key(vantage, |router| &router.vantage).is_ok()
        };
        let guard = |&place: &u32| {
            let (group, members) = self.prefixes.guard(place);
            Team {
                group,
                guard: Some((place, members)),
                roster: members.len(),
                here: members.iter().filter(is_here).count(),
            }
        };
        let guards = self.prefixes.owner(watch.owner).guards.iter().map(guard);
        let mut teams: Vec<_> = guards.filter(|team| team.here > 0).collect();
        let rosters = teams.iter().map(|team| team.roster).chain([self.cell_roster]);
        let is_spread =
            self.routers.len() < self.cell_roster || teams.iter().any(|team| team.here < team.roster);
        let liars = rosters
            .map(|roster| self.tolerance.liars(roster))
            .min()
            .filter(|_| self.is_probing && !is_spread);
        let is_guard = |router: usize| self.is_guard(watch, self.routers[router].vantage);
        let Some(mut entries) = self.gather(watch, windows, liars.unwrap_or(0), &is_guard, |_| true) else {
            return Vec::new();
        };
        self.backdate(&mut entries);
        let strands = self.strands(watch, &entries);
        // A cell can add nothing to a guard that has all its samples, and no more liars.
        let is_covered = |team: &Team| {
            team.roster <= self.cell_roster
                && strands.iter().all(|strand| strand.entries.is_empty() || team.has(strand.router.vantage))
        };
        if self.routers.len() < self.cell_roster || !teams.iter().any(is_covered) {
            teams.push(Team {
                group: Group::Cell,
                guard: None,
                roster: self.cell_roster,
                here: self.routers.len(),
            });
        }
        let (candidates, mut parts) = (&candidates[..windows], Vec::new());
        for team in &teams {
            let whole = self.part(watch, team, &strands, candidates, None);
            match watch.key.is_host() {
                true => parts.extend(whole),
                false => parts.extend(self.carpets(watch, team, candidates, whole, &entries)),
            }
        }
        parts
    }

    /// A log is in the order of arrival, and a backlog is read router by router. So each sample gets its own time
    /// back. A cached flow's belongs at the start of its span.
    fn backdate(&self, entries: &mut [Entry]) {
        for own in entries.chunk_by_mut(|a, b| a.router == b.router) {
            let is_cached = self.routers[own[0].router as usize].sweeps.is_recent(self.now);
            for entry in own.iter_mut() {
                let by = if is_cached { entry.span_ms } else { entry.moved_ms };
                (entry.at, entry.span_ms, entry.moved_ms) =
                    (entry.at.wrapping_sub(by.into()), entry.span_ms - by, 0);
            }
            own.sort_unstable_by_key(|entry| entry.age(self.now));
        }
    }

    fn strands<'a>(&'a self, watch: &'a Watch, entries: &'a [Entry]) -> Vec<Strand<'a>> {
        let mut samples = entries.chunk_by(|a, b| a.router == b.router).peekable();
        let mut normals = watch.normals.chunk_by(|a, b| a.router == b.router).peekable();
        let next = || {
            let heads = [samples.peek().map(|run| run[0].router), normals.peek().map(|run| run[0].router)];
            let router = heads.into_iter().flatten().min()?;
            Some(Strand {
                router: &self.routers[router as usize],
                entries: samples.next_if(|run| run[0].router == router).unwrap_or_default(),
                normals: normals.next_if(|run| run[0].router == router).unwrap_or_default(),
            })
        };
        std::iter::from_fn(next).filter(|strand| !self.out.contains(&strand.router.vantage)).collect()
    }

    fn view<'a>(&'a self, watch: &'a Watch, team: &Team, strands: &[Strand<'a>], window: usize) -> View<'a> {
        let cut = |strand: &Strand<'a>| {
            let inside = strand.entries.partition_point(|entry| entry.age(self.now) <= WINDOWS_MS[window]);
            Strand { entries: &strand.entries[..inside], ..*strand }
        };
        let mut strands: Vec<_> =
            strands.iter().filter(|strand| team.has(strand.router.vantage)).map(cut).collect();
        let most_trimmed = self.tolerance.liars(team.roster).min(strands.len() / 3);
        // A cold key is weighed for every shape, and most of its routers have nothing in a short window.
        strands.retain(|strand| self.is_warm(watch) || !strand.entries.is_empty());
        View {
            watch,
            cares: self.cares,
            now: self.now,
            window,
            strands,
            most_trimmed,
            liars: self.tolerance.liars(team.roster),
            part: team.here as f32 / team.roster as f32,
            routers_here: team.here,
            is_pooled: team.guard.is_none(),
            weight: self.weight,
            finer: self.finer,
            // A key that was picked as the tracker started has a shorter history than the tracker has.
            doubt: self.doubt.max(if watch.is_warm() {
                2e3 / watch.exposure_ms.max(1600) as f32
            } else {
                0.0
            }),
            is_warm: self.is_warm(watch),
        }
    }

    fn note_flooded(&self, case: &Case, table: &Table) {
        let (mut flooded, alone) = (self.flooded.borrow_mut(), Case { liars: 0, ..*case });
        for row in table.rows.iter().filter(|row| unexplained(row) >= Demand::of(table.shape).samples) {
            let own = || Table { rows: vec![row.clone()], explained: 0.0, ..*table };
            if flooded.len() < MAX_ENTRANCES
                && !flooded.contains(&row.vantage)
                && alone.weigh(&own()).is_some()
            {
                flooded.push(row.vantage);
            }
        }
    }

    /// Whether one host has most of the packets on most of the cell's links. Traffic of the usual mix is then a flood
    /// on it, as it is on those links. A cache or a NAT pool fills only a few.
    fn fills_links(&self, watch: &Watch, strands: &[Strand], liars: usize) -> bool {
        let share = if watch.open.is_some() { STILL_FILLED } else { FILLED };
        let is_filled = |strand: &&Strand| {
            let packets = strand.entries.iter().map(|entry| faded(entry.weight, entry.age(self.now).into()));
            !strand.router.is_slow && packets.sum::<f32>() > share * strand.router.load.packets(self.now)
        };
        let most = (self.cell_roster / 2).max(liars);
        strands.len() > most && strands.iter().filter(is_filled).count() > most
    }

    /// None if the team shows nothing. `inside` is a carpet that has all of the samples.
    fn part(
        &self,
        watch: &Watch,
        team: &Team,
        strands: &[Strand],
        candidates: &[u32],
        inside: Option<&Finding>,
    ) -> Option<Part> {
        let open: Vec<_> = watch.lately_named(self.now).map(Key::net).collect();
        let limits = &self.prefixes.owner(watch.owner).limits;
        let case = Case {
            key: watch.key.net(),
            limits,
            liars: self.tolerance.liars(team.roster),
            has_whole_group: team.here == team.roster,
            selection: 0.0,
            is_ongoing: watch.is_attacked,
            open: &open,
            inside: inside.map(|carpet| carpet.victim),
        };
        let is_limited = watch.key.is_host() && watch.owner.has_ceiling;
        let is_spread = team.here < team.roster && tables_add_up(team.here, team.roster, case.liars);
        let is_filled = watch.key.is_host()
            && team.guard.is_none()
            && (watch.is_volume || self.fills_links(watch, strands, case.liars));
        let depths = depths(team.here, team.roster, case.liars);
        let loudest = if self.is_probing { depths.first().copied().unwrap_or(case.liars) } else { 0 };
        let (mut finding, mut tables, mut settled, mut first_ms) =
            (None::<Finding>, Vec::new(), Vec::new(), [None; WINDOWS_MS.len()]);
        let (mut confirmed, mut shown) = (Vec::new(), Vec::new());
        for (window, &risen) in candidates.iter().enumerate().filter(|&(_, &risen)| risen != 0 || is_limited)
        {
            let view = self.view(watch, team, strands, window);
            let mut shapes = view.shapes(risen, is_limited);
            shapes.extend(is_filled.then_some(Shape::Only(Class::Download)));
            shapes.retain(|shape| !settled.contains(shape));
            for shape in shapes {
                let demand = Demand::of(shape);
                let may_suspect = window < SUSPECT_WINDOWS && !watch.is_attacked;
                let lowest = demand.for_suspicion().filter(|_| may_suspect).unwrap_or(demand);
                let (least, unexplained) =
                    if is_spread { (2.0, f32::MIN) } else { (3.0, lowest.samples - 0.5) };
                // A cold tracker must not call an open attack calm, so it weighs its kinds with no normal.
                let mut kinds = [watch.open, watch.outlasted, self.around].into_iter().flatten();
                let is_open = watch.open.is_some();
                let is_told = kinds.any(|it| is_among(shape, risen, it));
                let presumed = (!is_told).then(|| tiers::presumed(shape, case.key, limits));
                let is_wide = inside.is_none_or(|carpet| is_vector_of(shape, carpet));
                let mut is_doubted = false;
                // Among so many keys with no normal, some always fill a short window by chance.
                let is_long = window + 1 == WINDOWS_MS.len();
                let is_missed = |strand: &Strand| strand.router.missed(watch.picked, self.now).is_some();
                if !is_open && (!view.is_warm || is_long && view.strands.iter().any(is_missed)) {
                    // A presumed normal can only lower what stands without one.
                    let table = view.table(shape, least, unexplained, None);
                    let table = table.filter(|table| is_spread || case.could_stand(table, loudest, lowest));
                    let Some(mut table) = table else { continue };
                    // Nearly every busy block would be suspect.
                    let is_wary = may_suspect && watch.key.is_host();
                    let demand = if is_wary { lowest } else { demand };
                    if self.doubted_ms.get().is_none() && case.could_stand(&table, case.liars, demand) {
                        view.complete(&mut table, is_wide);
                        self.is_suspect.set(self.is_suspect.get() || is_wary && case.is_suspect(&table));
                        is_doubted = case.weigh(&table).is_some_and(|found| found.is_confirmed);
                    }
                }
                let table = view.table(shape, least, unexplained, presumed);
                let table = table.filter(|table| is_spread || case.could_stand(table, loudest, lowest));
                let own_liars = case.liars.min(team.here - 1);
                let stands_here = is_spread && table.iter().any(|it| case.could_stand(it, own_liars, demand));
                let table = table.map(|mut table| {
                    view.complete(&mut table, is_wide);
                    table
                });
                let found = table.as_ref().and_then(|table| case.weigh_part(table, &depths));
                let is_confirmed = found.as_ref().is_some_and(|found| found.is_confirmed);
                if is_doubted && !is_confirmed {
                    self.doubted_ms.set(Some(WINDOWS_MS[window]));
                }
                let Some(table) = table else { continue };
                if may_suspect && !is_confirmed && case.is_suspect(&table) {
                    self.is_suspect.set(true);
                }
                let is_promising = is_spread && case.is_promising(&table, view.part / 2.0);
                let is_recent = |latest_ms: u16| u32::from(latest_ms) <= WINDOWS_MS[window] / 2;
                let is_shown = match &found {
                    Some(found) if is_confirmed => is_recent(found.latest_ms),
                    _ => {
                        is_promising
                            && stands_here
                            && table.rows.iter().any(|row| row.samples > 0 && is_recent(row.latest_ms))
                    }
                };
                let witnesses =
                    table.rows.iter().filter(|row| is_shown && row.samples as f32 > 2.0 * row.normal);
                self.shown.borrow_mut().extend(witnesses.map(|row| (row.vantage, WINDOWS_MS[window])));
                if let Some(mut found) = found.clone() {
                    // Whichever shape shows a reflection first, it has one name.
                    if let Some(port) =
                        (found.vectors == [Vector::Udp]).then(|| view.one_port(shape)).flatten()
                    {
                        (found.vectors, found.source_ports) = (vec![Vector::Reflection], vec![port]);
                    }
                    // A longer window can only add an earlier start, which no longer matters.
                    settled.extend((is_confirmed && is_shown && found.hold_ms <= 2000).then_some(shape));
                    first_ms[window] = first_ms[window].max(Some(stretched(found.first_ms as u16, window)));
                    shown.push(shape);
                    confirmed.extend(is_confirmed.then_some(shape));
                    combine(&mut finding, found);
                }
                // One router may need a longer window than all of them do.
                if finding.as_ref().is_some_and(|it| !it.is_confirmed) && inside.is_none() {
                    self.note_flooded(&case, &table);
                }
                if window == 0 && !is_confirmed {
                    self.unripe_ms.set(
                        [self.unripe_ms.get(), case.unripe_ms(&table, is_spread || !depths.is_empty())]
                            .into_iter()
                            .flatten()
                            .min(),
                    );
                }
                if is_promising {
                    first_ms[window] = table
                        .rows
                        .iter()
                        .map(|row| stretched(row.first_ms, window))
                        .max()
                        .max(first_ms[window]);
                    shown.push(shape);
                    tables.push(abridge(table, case.liars));
                }
            }
        }
        if finding.is_none() && tables.is_empty() {
            return None;
        }
        let mut views = (0..candidates.len()).map(|window| self.view(watch, team, strands, window));
        let (shapes, fewest) = if confirmed.is_empty() { (shown, 0) } else { (confirmed, case.liars) };
        let shaped = shapes.iter().fold(0, |bits, &shape| bits | class_bits(shape));
        let view = views.find(|view| view.is_sized(shaped, fewest) || view.window + 1 == candidates.len())?;
        let first_ms = first_ms[..=view.window].iter().rev().find_map(|&first| first);
        // An operator's ceiling is on all traffic, which need not have risen.
        let must_rise = shapes.iter().any(|&shape| shape != Shape::Volume)
            || watch.open.is_some_and(|kinds| kinds != Kinds::of(&[Vector::Volume]));
        let mut entrances = view.sizes(shaped, first_ms.unwrap_or(u16::MAX), must_rise);
        let routers = entrances.len() as u32;
        let is_slow = view.strands.iter().all(|strand| strand.entries.is_empty() || strand.router.is_slow);
        // A member that carries the prefix and sees no flood may be hiding it. A standby is not.
        if let Some((place, members)) = team.guard {
            let unlisted =
                members.iter().filter(|&&member| entrances.iter().all(|entrance| entrance.0 != member));
            let hiding: Vec<_> =
                unlisted.filter(|&&it| (self.is_active)(place, it) && !self.out.contains(&it)).collect();
            entrances.extend(hiding.into_iter().map(|&member| (member, Size::default())));
        }
        let left_out = finding.as_ref().map(|it| it.left_out as usize).filter(|&left_out| left_out > 0);
        let sizes = entrances.iter().map(|&(vantage, size)| (self.is_guard(watch, vantage), size));
        // As a confirmed flood stops, the liars may be all who are left.
        let liars = left_out.unwrap_or(case.liars);
        let is_sized = entrances.len() > liars || !finding.as_ref().is_some_and(|it| it.is_confirmed);
        let size = if is_sized { trim::size(sizes, liars) } else { Size::default() };
        entrances.sort_unstable_by(|a, b| b.1.pps.total_cmp(&a.1.pps));
        entrances.truncate(MAX_ENTRANCES);
        Some(Part { group: team.group, finding, tables, size, routers, entrances, is_slow })
    }
}

impl Team<'_> {
    fn has(&self, vantage: VantageId) -> bool {
        self.guard.is_none_or(|guard| guard.1.binary_search(&vantage).is_ok())
    }
}

/// Whether an attack of these kinds can have the shape. Short answers of DNS and NTP are named as amplifiers'.
fn is_among(shape: Shape, risen: u32, kinds: Kinds) -> bool {
    let has_answers = risen >> Class::Service as u32 & 1 == 1;
    let is_answers = has_answers && matches!(shape, Shape::Surge | Shape::OneSize(Class::Service, _));
    kinds.has(tiers::vector(shape)) || is_answers && kinds.has(Vector::Dns)
}

fn is_vector_of(shape: Shape, flood: &Finding) -> bool {
    let is_reflected = |vector: &Vector| shape.is_amplified() && *vector > Vector::Reflection;
    flood.vectors.iter().any(|vector| *vector == tiers::vector(shape) || is_reflected(vector))
}

/// A flood's age, with the strays that were skipped. One that fills its window may be of any age.
fn stretched(first_ms: u16, window: usize) -> u16 {
    if u32::from(first_ms) > WINDOWS_MS[window] * 7 / 8 { u16::MAX } else { first_ms + first_ms / 31 }
}

/// Keeps the loudest rows. The others can only count against the flood, and the f worst by no more than a sample.
fn abridge(mut table: Table, liars: usize) -> Table {
    table
        .rows
        .sort_unstable_by(|a, b| (b.samples as f32 - b.normal).total_cmp(&(a.samples as f32 - a.normal)));
    let kept = table.rows.iter().take(ROWS).take_while(|row| row.samples as f32 > row.normal).count();
    let rest = table.rows.split_off(kept);
    let most_explained = Demand::of(table.shape).most_explained();
    let short =
        -excess(rest.iter().map(|row| row.samples as f32 / 3.0 - row.normal), 0, liars, 1.0 / 3.0).min(0.0);
    let unexplained = rest.iter().map(unexplained);
    let explained = -excess(unexplained, liars, liars, most_explained).min(0.0);
    table.explained += explained - short;
    table.normal += short;
    table
}

/// Grows with what a claim shows, in steps that are worth sending at once.
pub fn strength(parts: &[Part]) -> (usize, usize, u32) {
    let vectors = |is_confirmed: bool| {
        let findings = parts.iter().filter_map(|part| part.finding.as_ref());
        findings
            .filter(|finding| finding.is_confirmed == is_confirmed)
            .map(|finding| finding.vectors.len())
            .sum()
    };
    let step = |table: &Table| {
        let lasting = table.rows.iter().filter(|row| row.first_ms > row.last_ms.saturating_add(BURST_MS));
        let samples = table.rows.iter().map(|row| (1 + row.samples.min(1024)).ilog2());
        4 * lasting.count() as u32 + samples.sum::<u32>()
    };
    let depths = parts.iter().filter_map(|part| part.finding.as_ref()).filter(|it| !it.is_confirmed);
    let steps = parts.iter().flat_map(|part| &part.tables).map(step).max().unwrap_or(0);
    (vectors(true), vectors(false), steps + depths.map(|finding| finding.left_out).sum::<u32>())
}
