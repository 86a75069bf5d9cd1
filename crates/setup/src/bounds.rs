//! What each cell and guard tolerates, what that costs, and whom it trusts alone.

use std::collections::BTreeMap;
use std::io::{self, Write};

use floodwatch_config::VantageIds;
use floodwatch_model::link_bounds::Bounds;
use floodwatch_model::names::{CellName, RegionName, ServerName, VantageId};
use floodwatch_model::topology::Topology;
use ipnet::IpNet;
use serde::Serialize;

use crate::changes::{ranges, some_of};
use crate::relayed::SpanningGuards;

/// The text names this many sets of routers that are trusted alone. JSON has them all.
const TRUSTED_SHOWN: usize = 40;

#[derive(Serialize)]
pub struct Groups<'a> {
    cells: Vec<CellBounds<'a>>,
    /// By size.
    guards: Vec<GuardBounds>,
    spanning_guards: Vec<SpanningGuards<'a>>,
    prefixes: usize,
    exempt_prefixes: usize,
    /// Those that are not exempt either.
    unguarded_prefixes: usize,
    /// Those that reach the most first.
    trusted_alone: Vec<Trusted>,
}

#[derive(Serialize)]
struct CellBounds<'a> {
    region: &'a RegionName,
    cell: &'a CellName,
    roster: usize,
    liars_tolerated: usize,
    /// A victim's flood that enters through fewer is only unconfirmed, unless a guard sees it.
    entrances_needed: usize,
    /// For a flood that moves whole links.
    witnesses_needed: usize,
    clear_quorum: usize,
    judges: &'a [ServerName],
}

#[derive(Serialize)]
struct GuardBounds {
    routers: usize,
    guards: usize,
    liars_tolerated: usize,
    /// This many must carry the flood, if the liars among them are not to hide it.
    active_needed: usize,
}

/// Routers in a group that tolerates no liar. Each can begin an attack on its own word.
#[derive(Serialize)]
struct Trusted {
    vantages: VantageIds,
    /// None for any protected address.
    prefixes: Option<Vec<IpNet>>,
}

impl<'a> Groups<'a> {
    pub fn of(topology: &'a Topology) -> Self {
        let (tolerance, list) = (topology.tolerance(), topology.prefixes());
        let cells = topology.cells().iter().map(|cell| {
            let (roster, liars) = (cell.roster.len(), tolerance.liars(cell.roster.len()));
            let links = Bounds::new(roster, tolerance);
            CellBounds {
                region: &cell.region,
                cell: &cell.name,
                roster,
                liars_tolerated: liars,
                entrances_needed: liars + 1,
                witnesses_needed: links.witnesses_needed,
                clear_quorum: links.clear_quorum,
                judges: &cell.judges,
            }
        });
        let mut sizes = BTreeMap::new();
        list.guards().iter().for_each(|guard| *sizes.entry(guard.vantages.len()).or_default() += 1);
        let guards = sizes.into_iter().map(|(routers, guards)| {
            let liars = tolerance.liars(routers);
            GuardBounds { routers, guards, liars_tolerated: liars, active_needed: 2 * liars + 1 }
        });
        let protected = || list.iter().filter(|prefix| !prefix.limits.is_exempt);
        Self {
            cells: cells.collect(),
            guards: guards.collect(),
            spanning_guards: SpanningGuards::of(topology),
            prefixes: list.len(),
            exempt_prefixes: list.len() - protected().count(),
            unguarded_prefixes: protected().filter(|prefix| prefix.guards.is_empty()).count(),
            trusted_alone: trusted_alone(topology),
        }
    }

    pub fn print_prefixes(&self, out: &mut impl Write) -> io::Result<()> {
        let Self { prefixes, exempt_prefixes: exempt, unguarded_prefixes: unguarded, .. } = self;
        match prefixes {
            0 => {
                writeln!(out, "There is no prefix list, so every address is protected, and none has a guard.")
            }
            _ => writeln!(out, "Prefixes: {prefixes}. With no guard: {unguarded}. Exempt: {exempt}."),
        }
    }

    /// The price of the tolerance, in a few sentences.
    pub fn print_cost(&self, out: &mut impl Write) -> io::Result<()> {
        let Some(worst) = self.cells.iter().max_by_key(|cell| cell.liars_tolerated) else { return Ok(()) };
        let CellBounds { cell, roster, liars_tolerated: liars, entrances_needed: needed, .. } = worst;
        if *liars > 0 {
            writeln!(
                out,
                "Cell {cell} tolerates {liars} of {roster} routers lying. The cost: where no guard sees a flood, it must \
                 enter that cell\nthrough {needed} routers or more, or it is only shown as unconfirmed."
            )?;
        }
        if *liars > 1 {
            writeln!(out, "Most floods enter through few routers: add guards, or lower --max-liars.")?;
        }
        match self.trusted_alone.iter().map(|trusted| trusted.vantages.count()).sum() {
            0 => writeln!(out, "No router can get anything diverted alone."),
            count => writeln!(out, "Routers that can get something diverted on their own word: {count}."),
        }
    }

    pub fn print(&self, out: &mut impl Write) -> io::Result<()> {
        let width =
            self.cells.iter().map(|c| c.region.as_str().len().max(c.cell.as_str().len())).fold(6, usize::max);
        let (region, cell) = ("region", "cell");
        let counts = "roster  liars tolerated  entrances needed  witnesses needed  clear quorum";
        writeln!(out, "{region:width$}  {cell:width$}  {counts}  judges")?;
        for c in &self.cells {
            let judges = c.judges.iter().map(ServerName::as_str).collect::<Vec<_>>().join(" ");
            write!(out, "{:width$}  {:width$}  {:6}  {:15}", c.region, c.cell, c.roster, c.liars_tolerated)?;
            writeln!(
                out,
                "  {:16}  {:16}  {:12}  {judges}",
                c.entrances_needed, c.witnesses_needed, c.clear_quorum
            )?;
        }
        if !self.guards.is_empty() {
            writeln!(out, "\nguards  routers in each  liars tolerated  must carry traffic")?;
        }
        for GuardBounds { routers, guards, liars_tolerated, active_needed } in &self.guards {
            writeln!(out, "{guards:6}  {routers:15}  {liars_tolerated:15}  {active_needed:18}")?;
        }
        writeln!(out)?;
        self.print_prefixes(out)?;
        self.spanning_guards.iter().try_for_each(|region| region.print(out))?;
        self.print_cost(out)?;
        for Trusted { vantages, prefixes } in self.trusted_alone.iter().take(TRUSTED_SHOWN) {
            let reach = prefixes.as_deref().map_or("any protected address".into(), some_of);
            writeln!(out, "  vantages {}: {reach}", some_of(&ranges(vantages.iter())))?;
        }
        if self.trusted_alone.len() > TRUSTED_SHOWN {
            writeln!(out, "  --json lists the others")?;
        }
        Ok(())
    }
}

fn trusted_alone(topology: &Topology) -> Vec<Trusted> {
    let (is_trusting, list) = (|size| topology.tolerance().liars(size) == 0, topology.prefixes());
    let mut reach = BTreeMap::<VantageId, Option<Vec<IpNet>>>::new();
    for cell in topology.cells().iter().filter(|cell| is_trusting(cell.roster.len())) {
        reach.extend(cell.roster.iter().map(|seat| (seat.vantage, None)));
    }
    for prefix in list.iter().filter(|prefix| !prefix.limits.is_exempt) {
        let guards = prefix.guards.iter().filter(|guard| is_trusting(guard.vantages.len()));
        for &vantage in guards.flat_map(|guard| &guard.vantages) {
            if let Some(nets) = reach.entry(vantage).or_insert(Some(Vec::new()))
                && nets.last() != Some(&prefix.net)
            {
                nets.push(prefix.net);
            }
        }
    }
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    reach.into_iter().for_each(|(vantage, nets)| alike.entry(nets).or_default().push(vantage));
    let trusted =
        |(prefixes, vantages): (_, Vec<_>)| Trusted { vantages: vantages.into_iter().collect(), prefixes };
    let mut trusted: Vec<_> = alike.into_iter().map(trusted).collect();
    trusted.sort_by_key(|trusted| trusted.prefixes.as_ref().map(|nets| std::cmp::Reverse(nets.len())));
    trusted
}
