//! One server's judges of scripted reports. Victims are told at the real judge's pace, and by its rules for
//! late stamps, ends and restarts.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_judge::links::{self, MAX_CLOCK_SKEW};
use floodwatch_judge::{Output, Vouched};
use floodwatch_model::attack::{Basis, Calm, CellSize, Entrance, Flood, Hold, Rate, Recorded, VictimNews};
use floodwatch_model::link::{AXES, Axis, FULL_SCORE, LinkReport, pack_scores};
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::run::BatchId;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_model::view::CellView;
use floodwatch_model::wire::CellTag;
use ipnet::IpNet;

use super::owner::{Body, Page};
use super::site::{Claim, Report};
use crate::time::ms;

const FLOOD_EVERY: Duration = ms(450);
const CALM_EVERY: Duration = ms(240);

#[derive(Clone, Default)]
pub struct Judges {
    cells: Vec<(Cell, links::Judge)>,
    vouched: BTreeMap<(CellName, usize), Vouched>,
    dossiers: BTreeMap<(RegionName, IpNet), Dossier>,
    news: Vec<VictimNews>,
}

#[derive(Clone, Default)]
struct Dossier {
    /// The flood as the ledger holds it open.
    open: Option<Flood>,
    /// When it was last seen here, by both clocks. A restarted judge counts from its first report.
    seen: Option<(Mono, UnixMs)>,
    was_seen: bool,
    next_word: Mono,
    ended: UnixMs,
}

impl Judges {
    /// Keeps the judges of cells that have not changed.
    pub fn configure(&mut self, topology: &Topology, me: &ServerName) {
        let old = std::mem::take(&mut self.cells);
        let judge = |cell: &Cell| {
            let same = old.iter().find(|(own, _)| own.roster == cell.roster).map(|(_, judge)| judge.clone());
            (cell.clone(), same.unwrap_or_else(|| links::Judge::new(cell, topology.tolerance())))
        };
        self.cells = topology.cells_judged_by(me).map(judge).collect();
    }

    pub fn has(&self, cell: &CellName) -> bool {
        self.cells.iter().any(|(own, _)| own.name == *cell)
    }

    /// `is_held` says whether the ledger holds a batch of a region.
    pub fn on_page(&mut self, now: Now, page: &Page, is_held: impl Fn(&RegionName, BatchId) -> bool) {
        let Body::Links { twin, axis, calm } = page.body else { return };
        let Some((place, stamp)) = self.admit(now, &page.cell, page.stamp) else { return };
        let vouched = self.vouched.entry((page.cell.clone(), twin)).or_default();
        let calm_until = vouched.on_page(stamp, calm, |batch| is_held(&self.cells[place].0.region, batch));
        self.on_links(now, place, twin, if axis.is_some() { stamp } else { stamp.min(calm_until) }, axis);
    }

    /// Gives the cell's place, and the time from which a fresh report counts.
    fn admit(&self, now: Now, cell: &CellName, stamp: UnixMs) -> Option<(usize, UnixMs)> {
        let is_fresh = now.wall.since(stamp) < LEASE && stamp.since(now.wall) <= MAX_CLOCK_SKEW;
        let place = self.cells.iter().position(|(own, _)| own.name == *cell)?;
        is_fresh.then_some((place, stamp.min(now.wall)))
    }

    fn on_links(&mut self, now: Now, place: usize, twin: usize, end: UnixMs, axis: Option<Axis>) {
        let mut scores = [0; AXES];
        axis.into_iter().for_each(|axis| scores[axis as usize] = FULL_SCORE);
        let word =
            LinkReport::Voting { anomalous: axis.map_or(0, |axis| axis.bit()), scores: pack_scores(scores) };
        let (cell, links) = &mut self.cells[place];
        (0..cell.roster.len()).for_each(|seat| links.on_report(now, twin, seat, end, word));
    }

    pub fn on_report(&mut self, now: Now, report: &Report) {
        let Some((place, stamp)) = self.admit(now, &report.cell, report.stamp) else { return };
        self.on_links(now, place, 0, stamp, report.axis);
        let (cell, _) = &self.cells[place];
        let mut news = VictimNews {
            region: cell.region.clone(),
            floods: vec![],
            calms: vec![],
            holds: Vec::new(),
            unconfirmed: None,
        };
        for claim in report.claims.iter().filter(|claim| claim.latest < TICK) {
            let dossier = self.dossiers.entry((cell.region.clone(), claim.victim)).or_default();
            news.floods.extend(dossier.on_claim(now.mono, stamp, cell, claim));
        }
        for ((_, victim), dossier) in &mut self.dossiers {
            let enters_here =
                |flood: &Flood| flood.entrances.first().is_none_or(|it| it.vantage == cell.roster[0].vantage);
            let latest = report.claims.iter().filter(|it| it.victim == *victim).map(|it| it.latest).min();
            let Some(open) = &dossier.open else { continue };
            if enters_here(open) {
                news.calms.extend(dossier.calm(now.mono, stamp, *victim, latest));
            } else if latest.is_some_and(|latest| latest + LEASE < CALM_BEFORE_CLEAR) {
                // Another cell that carried it holds the attack. That lapses as its own calm is complete.
                let (began, cell) = (open.since, CellTag::of(&cell.name));
                news.holds.push(Hold { victim: *victim, began, cell, carried: latest.map(|it| stamp - it) });
            }
        }
        self.news.extend(
            Some(news)
                .filter(|news| !news.floods.is_empty() || !news.calms.is_empty() || !news.holds.is_empty()),
        );
    }

    /// What a judge must never say: that it is calm wherever it has heard of no flood.
    pub fn take_silence_for_calm(&mut self, now: Now) {
        for ((region, victim), dossier) in
            self.dossiers.iter_mut().filter(|(_, dossier)| dossier.open.is_some())
        {
            let calms = dossier.calm(now.mono, now.wall, *victim, None).into_iter().collect();
            self.news.push(VictimNews {
                region: region.clone(),
                floods: vec![],
                calms,
                holds: Vec::new(),
                unconfirmed: None,
            });
        }
    }

    pub fn on_recorded(&mut self, region: RegionName, recorded: Recorded) {
        match recorded {
            Recorded::Open(flood) => {
                let victim = flood.victim.expect("judges are told only of victims");
                self.dossiers.entry((region, victim)).or_default().open = Some(flood);
            }
            Recorded::Ended { victim, at } => {
                self.dossiers.insert((region, victim), Dossier { ended: at, ..Dossier::default() });
            }
        }
    }

    pub fn poll(&mut self, now: Now, mut each: impl FnMut(Output)) {
        self.news.drain(..).map(Output::Victims).for_each(&mut each);
        self.cells.iter_mut().filter_map(|(_, judge)| judge.poll(now)).map(Output::Finding).for_each(each);
    }

    pub fn views(&mut self, now: Now) -> Vec<CellView> {
        self.cells.iter_mut().map(|(_, judge)| judge.view(now)).collect()
    }

    pub fn next_poll(&self) -> Option<Mono> {
        self.cells.iter().map(|(_, judge)| judge.next_poll()).min()
    }
}

impl Dossier {
    fn on_claim(&mut self, now: Mono, stamp: UnixMs, cell: &Cell, claim: &Claim) -> Option<Flood> {
        let seen = stamp - claim.latest;
        self.was_seen = true;
        let is_back = self.seen.replace((now, seen)).is_none_or(|(last, _)| now.since(last) > FLOOD_EVERY);
        if (now < self.next_word && !is_back) || seen <= self.ended {
            return None;
        }
        self.next_word = now + if self.open.is_some() { FLOOD_EVERY } else { TICK * 4 / 5 };
        let (routers, rate) = (cell.roster.len() as u64, Rate { pps: claim.pps, bps: 512 * claim.pps });
        let entrance = |vantage| Entrance { vantage, pps: rate.pps / routers, bps: rate.bps / routers };
        let first = stamp - claim.first;
        Some(Flood {
            victim: Some(claim.victim),
            customer: None,
            vectors: vec![claim.vector],
            source_ports: Vec::new(),
            basis: Basis::Cell,
            routers: routers as u32,
            entrances: cell.roster.iter().map(|seat| entrance(seat.vantage)).collect(),
            rate,
            cells: vec![CellSize {
                cell: cell.roster[0].vantage,
                division: 0,
                rate,
                routers: routers as u32,
                since: first,
                seen,
            }],
            is_slow: false,
            since: if first <= self.ended { seen } else { first },
            seen,
        })
    }

    /// `latest` is how long ago the site last saw a flood on it.
    fn calm(&mut self, now: Mono, stamp: UnixMs, victim: IpNet, latest: Option<Duration>) -> Option<Calm> {
        let (heard, since) = *self.seen.get_or_insert((now, stamp));
        let began = self.open.as_ref()?.since;
        let remembered = latest.map(|latest| stamp - latest).filter(|&last| last >= began);
        let has_waited = now >= heard + CALM_BEFORE_CLEAR || !self.was_seen && remembered.is_some();
        let last = remembered.max(self.was_seen.then_some(since));
        (has_waited && now >= self.next_word && latest.is_none_or(|it| it >= CALM_BEFORE_CLEAR)).then(|| {
            self.next_word = now + CALM_EVERY;
            Calm {
                victim,
                began,
                since: last.unwrap_or(since).min(stamp),
                was_seen: last.is_some(),
                seen: stamp,
                vouches: Vec::new(),
                is_lapsed: false,
            }
        })
    }
}
