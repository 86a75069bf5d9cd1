//! A collector that reports its floods as runs. It does no I/O, starts no thread, and is handed the time.
//!
//! ```text
//!           read                          weighed
//! datagram --> decoder --+--> stream -+-> tracker --runs--> outbox --batches--> servers
//!                        |            '-> relay, ring ------ pages -----------> owners, in the judges
//!                        '--> link scores ------------------ pages -----------> judges
//! ```
//!
//! A cell that is heard whole has two halves, each behind a lock of its own, so that different threads can read and weigh.
//! Each region has an outbox. The two paths meet in one place: every link page says until when the tracker has looked, and
//! which batch holds the last run that it found. So no calm counts while a flood is on its way to the ledger.
//!
//! Any other cell's stream is relayed, and so are the samples of guards that span cells.

mod baselines;
mod cell;
mod decoding;
mod evidence;
mod exporter;
mod feeds;
mod meter;
mod plan;
mod region;
mod relay;
mod stall;
mod succession;
mod survey;
mod tapes;
mod weigher;

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_daemon::hops;
use floodwatch_evidence::publisher::Batch;
use floodwatch_flow::Scratch;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Incarnation, OwnerClock, Receipt, RunIds};
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::note::Note;
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_model::wire::{DropReason, Envelope, Kind};
pub use floodwatch_owner::{Baselines, Normals};
use floodwatch_relay::{Ring, Statistics};
use floodwatch_runs::MachineBoot;
use floodwatch_score::Counts;
pub use floodwatch_tracker::Haste;
use floodwatch_tracker::Report;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

pub use self::baselines::{Saved, are_enough_answers};
use self::cell::TrackedCell;
pub use self::exporter::Arrival;
pub use self::feeds::LONGEST_PATIENCE;
use self::meter::Meter;
pub use self::plan::{CellPlan, Plan, Threads};
use self::region::Region;
pub use self::survey::RouterFigures;
use self::weigher::{Notice, Outcome, Weigher};

/// Sends a datagram to each of these judges. It may be dropped.
pub trait Uplinks: FnMut(&[usize], &[u8]) {}

impl<F: FnMut(&[usize], &[u8])> Uplinks for F {}

/// Its calls name a cell by its place in the plan, and a router by its place in that cell.
pub struct Collector {
    me: Incarnation,
    clock: OwnerClock,
    machine: Option<MachineBoot>,
    ids: RunIds,
    cells: Vec<TrackedCell>,
    regions: BTreeMap<RegionName, Mutex<Region>>,
    /// Those whose last cell has gone. Their outboxes may still hold runs.
    left_regions: Vec<RegionName>,
    places: BTreeMap<VantageId, (usize, usize)>,
    ring: Mutex<Ring>,
    /// The figures of relays that have been replaced.
    past_relays: Statistics,
    /// What the recorders of former revisions held, until it is taken.
    last_batches: Mutex<Vec<Batch>>,
    rng: Mutex<StdRng>,
}

impl Collector {
    /// `seed` must be secret, and drawn anew for each start.
    pub fn new(plan: &Plan, now: Now, seed: u64) -> Self {
        Self::on_machine(None, plan, now, seed)
    }

    /// Until that machine starts again, no wrong wall clock misdates what its files hold.
    pub fn on_machine(machine: Option<MachineBoot>, plan: &Plan, now: Now, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let me = plan.incarnation(rng.next_u64());
        let mut collector = Self {
            me,
            clock: OwnerClock::new(now),
            machine,
            ids: RunIds::new(me),
            cells: Vec::new(),
            regions: BTreeMap::new(),
            left_regions: Vec::new(),
            places: BTreeMap::new(),
            ring: Ring::new(now, machine.unwrap_or(MachineBoot(me.boot.0)), u64::MAX).into(),
            past_relays: Statistics::default(),
            last_batches: Mutex::default(),
            rng: rng.into(),
        };
        collector.revise(now.mono, plan);
        collector
    }

    pub fn cell_count(&self) -> usize {
        self.cells.len()
    }

    /// A router's cell, and its place there.
    pub fn place_of(&self, vantage: VantageId) -> Option<(usize, usize)> {
        self.places.get(&vantage).copied()
    }

    /// `on_new` is given the place of each arrival that is neither a copy of an earlier one, nor beyond its share.
    pub fn on_datagrams(
        &self,
        now: Now,
        cell: usize,
        arrivals: &[Arrival],
        scratch: &mut Scratch,
        on_new: impl FnMut(usize),
    ) {
        let Some(oldest) = arrivals.iter().map(|arrival| arrival.at).min() else { return };
        let (mut decoding, feeds) = (self.cells[cell].free_decoding(), &self.cells[cell].feeds);
        let (missed_tick, links) = {
            let mut feeds = feeds.lock();
            decoding.checked_clock = feeds.checked_clock;
            (feeds.begin_batch(now.mono, oldest), feeds.links.whereabouts())
        };
        decoding.on_datagrams(now, missed_tick, links, arrivals, scratch, on_new);
        feeds.lock().end_batch(oldest, &mut decoding.harvest);
    }

    /// For a sender that counts packets itself. Each delivery comes with its router, and with counts if its samples
    /// describe only some of the packets.
    pub fn on_counted(&self, cell: usize, batch: &[(usize, Delivery, Option<&Counts>)]) {
        let mut decoding = self.cells[cell].free_decoding();
        decoding.harvest.date =
            batch.first().map(|(_, delivery, _)| self.clock.date(delivery.to)).unwrap_or_default();
        let links = self.cells[cell].feeds.lock().links.whereabouts();
        for (router, delivery, counts) in batch {
            links.prefetch(*router);
            decoding.on_counted(*router, delivery, *counts);
        }
        let mut feeds = self.cells[cell].feeds.lock();
        for (router, delivery, _) in batch {
            feeds.meters[*router].get_or_insert(Meter::new(delivery.from)).on_delivery(delivery);
        }
        feeds.take(&mut decoding.harvest);
    }

    /// Such a sender can count nothing at present.
    pub fn on_blind(&self, cell: usize, router: usize) {
        self.cells[cell].feeds.lock().meters[router].iter_mut().for_each(|meter| meter.on_blind());
    }

    /// Takes what a judge has sent: a note, a receipt, an ack or a recall. It waits for no weighing.
    pub fn on_answer(&self, now: Now, judge: usize, datagram: &[u8]) -> Result<(), DropReason> {
        let answer = Envelope::parse(datagram)?;
        let cell = self.cells.iter().find(|cell| cell.plan.tag == answer.header.cell);
        let cell = cell.ok_or(DropReason::UnknownKey)?;
        let room = &mut [0; _];
        let open = |kind, room| cell.channel.lock().open(now, kind, &answer, room);
        if answer.header.kind == Kind::Receipt {
            let ReceiptPage { region, receipt, handovers } = ReceiptPage::read(open(Kind::Receipt, room)?)?;
            for cell in self.cells.iter().filter(|cell| cell.plan.region.as_ref() == Some(&region)) {
                handovers.iter().for_each(|handover| cell.tell_weigher(Notice::Handover(handover.clone())));
            }
            if self.regions.contains_key(&region) {
                cell.feeds.lock().notices.push(Notice::Receipt(region, receipt));
            }
        } else if answer.header.kind == Kind::RelayAck {
            let ack = open(Kind::RelayAck, room)?;
            // No share of such a lesson is normal.
            let spoil =
                |router: usize| cell.feeds.lock().links.vantages[router].link.on_flooded(|| f32::INFINITY);
            cell.with_sender(judge, |sender, owner| sender.on_ack(owner, ack, spoil))?;
            self.ring().on_ack(now.mono, cell.plan.id);
        } else if answer.header.kind == Kind::Recall {
            let recall = open(Kind::Recall, room)?;
            self.ring().on_true_time(now);
            cell.with_sender(judge, |sender, owner| sender.on_recall(owner, recall))?;
        } else {
            let (mut note, mut awaits_ack) = (Note::read(open(Kind::Note, room)?)?, false);
            self.ring().on_true_time(now);
            _ = cell.with_sender(judge, |sender, owner| {
                sender.on_note(owner, !note.owns_nothing);
                awaits_ack = cell.weigher.is_none() && sender.awaits_ack(now.mono, owner);
                Ok(())
            });
            let mut feeds = cell.feeds.lock();
            // A cold link learns on the word that no alarm is open. Only an ack would say that it carries a victim's flood.
            let is_any_cold = || feeds.links.vantages.iter().any(|it| !it.link.is_warm());
            note.alarm.take_if(|alarm| awaits_ack && *alarm == Alarm::Closed && is_any_cold());
            feeds.checked_clock = Some(now);
            feeds.links.spells.on_true_time(now);
            if feeds.links.is_forced_by(&note) {
                feeds.exporters.iter().for_each(|exporter| exporter.lock().decoder.forgive_lag());
            }
            if feeds.links.on_note(now.mono, &note) && cell.weigher.is_some() {
                feeds.notices.push(Notice::Maintenance(now.mono, note.maintenance));
            }
        }
        Ok(())
    }

    /// The monotonic clock has been slewed forward by so much, which no router's exports have waited.
    pub fn on_clock_gain(&self, gain: Duration) {
        for cell in &self.cells {
            cell.feeds.lock().exporters.iter().for_each(|it| it.lock().decoder.on_own_clock_gain(gain));
        }
    }

    /// The readers' timed work: it moves the watermarks on, relays, and sends the link pages. Call it after each batch of
    /// datagrams, and as often as its [patience](Self::patience) says. It gives the cell's haste if that is due to be [weighed](Self::weigh).
    pub fn report(&self, clock: impl Fn() -> Now, cell: usize, mut send: impl Uplinks) -> Option<Haste> {
        let cell = &self.cells[cell];
        let (mut feeds, mut now) = (cell.feeds.lock(), clock());
        if let Some(is_overdue) = feeds.try_for_tick(now.mono) {
            drop(feeds);
            let halted = cell.halt_decoding(is_overdue);
            (feeds, now) = (cell.feeds.lock(), clock());
            if halted.is_some() {
                feeds.tick(now.mono);
            }
        }
        if feeds.is_relayed() {
            drop(feeds);
            self.relay(&clock, cell, &mut send);
            (feeds, now) = (cell.feeds.lock(), clock());
        }
        if feeds.links.is_due(now.mono) {
            feeds.report(now, &mut cell.channel.lock(), |datagram| send(&cell.plan.judges, datagram));
        }
        feeds.due_turn(now.mono).filter(|_| cell.weigher.is_some() || !self.regions.is_empty())
    }

    /// For how long the cell's next datagrams can wait to be read.
    pub fn patience(&self, now: Mono, cell: usize) -> Duration {
        self.cells[cell].feeds.lock().patience(now)
    }

    /// Weighs what has been read of a cell, and sends its runs. Its work is bounded, and it says whether some is left
    /// for another call at once.
    pub fn weigh(&self, clock: impl Fn() -> Now, cell: usize, mut send: impl Uplinks) -> bool {
        let cell @ TrackedCell { plan, weigher, feeds, .. } = &self.cells[cell];
        let Some(weigher) = weigher else {
            self.take_receipts(clock().mono, cell);
            plan.region
                .iter()
                .for_each(|name| self.regions[name].lock().poll(clock(), &self.cells, &mut send));
            self.poll_left_regions(clock, &mut send);
            return false;
        };
        let weigher = &mut *weigher.lock();
        // The clock is read once, so that no stall passes unnoticed between the question and the turn.
        let now @ Now { mono: began, .. } = clock();
        weigher.owner.set_wall_clock(now);
        if feeds.lock().stall.is_catching_up(began) {
            return false;
        }
        feeds.lock().hand_over(began, weigher);
        let Some(outcome) = weigher.turn(began) else {
            feeds.lock().take_back(weigher, None, Haste::Keen);
            return true;
        };
        self.file(clock().mono, plan, weigher, outcome);
        let (mut needs, mut haste) = (None, weigher.owner.haste());
        if let Some(mut region) = plan.region.as_ref().map(|name| self.regions[name].lock()) {
            region.poll(clock(), &self.cells, &mut send);
            needs = region.reporter.outbox.calm_needs();
            if region.reporter.outbox.is_pressed(clock().mono) {
                haste = haste.max(Haste::Keen);
            }
        }
        feeds.lock().take_back(weigher, needs, haste);
        self.poll_left_regions(clock, &mut send);
        weigher.owner.has_backlog()
    }

    /// All the work that is due, for a shell with one thread.
    pub fn poll(&self, now: Now, mut send: impl Uplinks) {
        // Runs leave first, so that a link page seldom names a batch that its judge has not seen.
        for (place, cell) in self.cells.iter().enumerate() {
            let mut feeds = cell.feeds.lock();
            feeds.tick(now.mono);
            let is_due = feeds.due_turn(now.mono).is_some();
            drop(feeds);
            while is_due && self.weigh(|| now, place, &mut send) {}
        }
        (0..self.cells.len()).for_each(|cell| _ = self.report(|| now, cell, &mut send));
    }

    /// The turn of a cell with no weigher.
    fn take_receipts(&self, now: Mono, cell: &TrackedCell) {
        let notices = cell.feeds.lock().take_notices(now);
        for notice in notices {
            if let Notice::Receipt(name, receipt) = notice {
                self.on_receipt(now, &name, receipt);
            }
        }
    }

    fn on_receipt(&self, now: Mono, region: &RegionName, receipt: Receipt) {
        self.regions
            .get(region)
            .into_iter()
            .for_each(|it| it.lock().reporter.outbox.on_receipt(now, receipt));
    }

    fn poll_left_regions(&self, clock: impl Fn() -> Now, send: &mut impl Uplinks) {
        for mut region in self.left_regions.iter().map(|name| self.regions[name].lock()) {
            if region.reporter.outbox.runs().len() > 0 {
                region.poll(clock(), &self.cells, send);
            }
        }
    }

    /// Puts what a cell's turn has found into the outboxes.
    fn file(&self, now: Mono, cell: &CellPlan, weigher: &mut Weigher, mut outcome: Outcome) {
        outcome.receipts.into_iter().for_each(|(name, receipt)| self.on_receipt(now, &name, receipt));
        let Some(name) = &cell.region else {
            let run = |report| if let Report::Run(run) = report { Some((run.id, run)) } else { None };
            return weigher.unplaced.extend(outcome.findings.reports.into_iter().filter_map(run));
        };
        let unplaced = std::mem::take(&mut weigher.unplaced).into_values().map(Report::Run);
        outcome.findings.reports.splice(..0, unplaced);
        let reports = outcome.findings.reports.iter();
        hops::stamp_runs(
            "named",
            reports.filter_map(|it| if let Report::Run(run) = it { Some(run) } else { None }),
        );
        self.regions[name].lock().reporter.take(now, cell.id, outcome.findings);
    }

    /// Panics if one is broken. It looks at everything, so it is for simulations.
    pub fn check_invariants(&self) {
        for weigher in self.cells.iter().flat_map(|cell| &cell.weigher) {
            weigher.lock().owner.tracker.iter().for_each(|tracker| tracker.check_invariants());
        }
        self.regions.values().for_each(|region| region.lock().reporter.outbox.check_invariants());
    }
}
