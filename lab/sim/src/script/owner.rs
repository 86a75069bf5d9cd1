//! One of a cell's collectors: a scripted tracker and scripted links, with the real outbox and its file.

use std::time::Duration;

use floodwatch_audit::UnixUs;
use floodwatch_model::attack::Rate;
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::keys::CollectorId;
use floodwatch_model::link::Axis;
use floodwatch_model::names::CellName;
use floodwatch_model::run::{
    self, Boot, Incarnation, OwnerClock, Period, Run, RunId, Versions, Watch, Witness,
};
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::wire::calm::Calm;
use floodwatch_model::wire::runs::{News, ReceiptPage, RunsPage, page_of};
use floodwatch_runs::Outbox;

use super::tracker::{Sights, Tracker};
use crate::time::ms;

const SIZES_EVERY: Duration = ms(500);

/// One datagram of a collector.
#[derive(Clone, Debug)]
pub struct Page {
    pub cell: CellName,
    pub stamp: UnixMs,
    pub body: Body,
}

#[derive(Clone, Debug)]
pub enum Body {
    /// All the cell's links say the same: on which axis they are flooded.
    Links {
        twin: usize,
        axis: Option<Axis>,
        calm: Calm,
    },
    Runs(RunsPage),
}

pub struct Owner {
    pub id: CollectorId,
    pub cell: Cell,
    pub cell_id: CellId,
    /// Those of its cell in any revision.
    pub judges: Vec<usize>,
    pub skew_ms: i64,
    pub file: Vec<u8>,
    pub life: Option<Life>,
}

/// All that a crash takes.
pub struct Life {
    pub me: Incarnation,
    started_at: UnixUs,
    clock: OwnerClock,
    config: u64,
    tracker: Tracker,
    outbox: Outbox,
    sizes_due: Mono,
    receipt_due: Mono,
}

impl Owner {
    pub fn start(&mut self, at: UnixUs, wall: UnixMs, boot: Boot, judged_under: Versions) {
        let me = Incarnation { owner: run::Owner::Collector(self.id), boot };
        let clock = OwnerClock::new(Now { wall, mono: Mono::default() });
        let witness = |vantage| Witness { vantage, pps: 0, baseline_pps: 0 };
        let mut tracker = Tracker::new(Run {
            routers: self.cell.roster.len() as u32,
            witnesses: self.cell.roster.iter().map(|seat| witness(seat.vantage)).collect(),
            baseline: Some(Rate::default()),
            judged_under,
            ..Run::new(RunId { by: me, number: 0 }, GroupId::Cell(self.cell_id), None, wall)
        });
        let outbox =
            Outbox::restore(me, clock, Mono::default(), &self.file).expect("it wrote the file itself");
        outbox.handovers().for_each(|handover| tracker.adopt(wall, &handover));
        let (sizes_due, receipt_due) = Default::default();
        self.life = Some(Life {
            me,
            started_at: at,
            clock,
            config: judged_under.config,
            tracker,
            outbox,
            sizes_due,
            receipt_due,
        });
    }

    /// `sights` is none while it hears no router.
    pub fn hear(&mut self, at: UnixUs, sights: Option<&Sights>) {
        let Some(life) = &mut self.life else { return };
        let now = life.mono(at);
        let (date, put) = (life.clock.date(now), |run| life.outbox.put(now, run));
        let Some(sights) = sights else { return life.tracker.hear_nothing(put) };
        life.tracker.hear(date, sights, put);
        life.outbox.watch(Watch::new(self.cell_id, Period { from: date - TICK, until: date }, life.config));
    }

    pub fn on_receipt(&mut self, at: UnixUs, page: &ReceiptPage) {
        let Some(life) = &mut self.life else { return };
        let now = life.mono(at);
        life.outbox.on_receipt(now, page.receipt);
        page.handovers.iter().for_each(|handover| life.tracker.adopt(life.clock.date(now), handover));
    }

    /// Gives the pages of runs that are due, and brings the file up to date.
    pub fn poll(&mut self, at: UnixUs) -> Vec<Body> {
        let Some(life) = &mut self.life else { return Vec::new() };
        let now = life.mono(at);
        let mut news: Vec<_> = life.outbox.poll(now).into_iter().map(News::Batch).collect();
        if now >= life.receipt_due && news.is_empty() {
            news.push(News::Idle(life.me));
        }
        if !news.is_empty() {
            life.receipt_due = now + LEASE;
        }
        if now >= life.sizes_due && life.tracker.sizes().next().is_some() {
            life.sizes_due = now + SIZES_EVERY;
            news.push(News::Sizes { sender: life.me, sizes: page_of(life.tracker.sizes()) });
        }
        life.outbox.take_write(now).into_iter().for_each(|write| write.encode().apply_to(&mut self.file));
        life.outbox.check_invariants();
        news.into_iter().map(|news| Body::Runs(RunsPage { region: self.cell.region.clone(), news })).collect()
    }

    /// The head of its next page of links.
    pub fn calm(&self) -> Calm {
        let needs = self.life.as_ref().and_then(|life| life.outbox.calm_needs());
        needs.map_or(Calm::Unknown, |needs| Calm::Tracked { age_ms: 0, needs, list: Default::default() })
    }

    pub fn has_runs(&self) -> bool {
        self.life.as_ref().is_some_and(|life| life.outbox.runs().len() > 0)
    }
}

impl Life {
    fn mono(&self, at: UnixUs) -> Mono {
        Mono(at.since(self.started_at))
    }
}
