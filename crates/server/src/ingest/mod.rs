//! The report plane: the port, the threads that read it, and this server's judges.
//!
//! It shares no thread, socket or queue with verdicts but the channel that carries its findings, whose
//! rate the judges bound. However much arrives here, the most that can happen is that reports are lost.

mod baselines;
mod borrowing;
mod explain;
mod judges;
mod owners;
mod parts;
mod reader;
mod shelf;
mod sorter;
mod texts;
mod uptake;
mod weighers;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use floodwatch_config::ServerConfig;
use floodwatch_judge::Entrances;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, RegionName, VantageId};
use floodwatch_model::run::{Owner, Period};
use floodwatch_model::wire;
use floodwatch_model::wire::note::Relearn;
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_node::HeldBatches;
use floodwatch_owner::LedgerView;
use floodwatch_udp::Rhythm;
use parking_lot::{Mutex, RwLock};
use tokio::sync::mpsc;

pub use self::baselines::Baselines;
pub use self::borrowing::keep_borrowing;
use self::judges::{Judges, Order};
use self::owners::Owners;
use self::parts::Parts;
use self::reader::{Reader, Shared};
use self::weighers::Weighers;
use crate::host::Clock;
use crate::input::Input;
use crate::lists::Lists;
use crate::metrics::IngestMetrics;
use crate::unconfirmed::Sightings;

const RHYTHM: Rhythm = Rhythm {
    waking_lanes: sorter::WAKING_LANES,
    gather: Duration::from_millis(1),
    step: Duration::from_millis(10),
    longest: wire::MAX_LEN,
};

/// The node's way to this server's judges. Only `reconfigure` waits for one.
pub struct Ingest(Arc<Shared>);

impl Ingest {
    pub fn start(
        config: &ServerConfig,
        baselines: Arc<Baselines>,
        clock: Clock,
        metrics: IngestMetrics,
        inputs: mpsc::Sender<Input>,
        unconfirmed: mpsc::Sender<Sightings>,
    ) -> Result<Arc<Self>> {
        let address = config.listen.reports;
        let port = sorter::bind(address, rand::random())
            .with_context(|| format!("cannot listen for reports on {address}"))?;
        port.stamp_arrivals()?;
        let port = Arc::new(port);
        let parts = Parts::start(config, port.clone(), baselines.clone(), metrics.senders_behind.clone())?;
        let judges = RwLock::new(Judges::new(config, baselines.all()));
        // Half the cores stay free for verdicts, and for the kernel's share of the work.
        let readers = (thread::available_parallelism()?.get() / 2).clamp(1, sorter::TURNS);
        let shared = Arc::new(Shared {
            port,
            parts,
            judges,
            owners: Owners::default(),
            weighers: Weighers::default(),
            baselines,
            are_owners_ready: false.into(),
            orders: Mutex::default(),
            explains_from: Instant::now().into(),
            clock,
            inputs,
            unconfirmed,
            metrics,
        });
        shared.baselines.start_writing()?;
        shared.start_weighers(readers)?;
        floodwatch_udp::start(
            &shared.port,
            RHYTHM,
            (0..readers).map(|_| Reader::new(shared.clone())).collect(),
        )?;
        Ok(Arc::new(Self(shared)))
    }

    /// Why the server is not ready. None from the first time at which each of its owners had the best baselines that there are, or heard no router.
    pub fn trouble(&self) -> Option<&'static str> {
        (!self.0.are_owners_ready.load(Relaxed))
            .then_some("fetching or learning the baselines of the cells that are relayed to it")
    }

    /// Returns the port, on which senders are answered.
    pub fn pass_evidence_to(&self, inlet: Arc<crate::profiles::Inlet>) -> Arc<floodwatch_udp::Port> {
        self.0.parts.evidence.get_or_init(|| inlet);
        self.0.port.clone()
    }

    pub fn set_held(&self, held: &Arc<HeldBatches>) {
        self.0.owners.held.lock().clone_from(held);
    }

    /// Tells the judges which routers carry these attacks.
    pub fn set_entrances(&self, entrances: HashMap<RegionName, Entrances>) {
        self.0.orders.lock().push(Order::Entrances(entrances));
    }

    pub fn send_receipts(&self, pages: &[ReceiptPage]) {
        let Shared { owners, port, metrics, .. } = &*self.0;
        for page in pages.iter().filter(|page| matches!(page.receipt.to.owner, Owner::Judge(_))) {
            self.0.orders.lock().push(Order::Receipt(page.clone()));
        }
        metrics.notes.inc_by(pages.iter().filter(|page| owners.send(port, page)).count() as u64);
    }

    pub fn tell_owners(&self, views: Vec<LedgerView>) {
        views.into_iter().for_each(|view| self.0.orders.lock().push(Order::Ledger(view)));
    }

    pub fn relearn(&self, cell: &CellName, order: Relearn) {
        self.0.orders.lock().push(Order::Relearn(cell.clone(), order));
    }

    pub fn set_alarm(&self, region: &RegionName, alarm: Alarm) {
        self.0.orders.lock().push(Order::Alarm(region.clone(), alarm));
    }

    /// Call it with each feed, since a new revision's judges do not know it.
    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.0.orders.lock().push(Order::CutOff(is_cut_off));
    }

    pub fn set_maintenance(&self, out: BTreeMap<VantageId, Period>) {
        self.0.orders.lock().push(Order::Maintenance(out.into()));
    }

    /// Blocks while it builds the judges of a new revision. Reports are read meanwhile. With no `age`, the routers
    /// that it adds may have been there for long.
    pub fn reconfigure(&self, config: &ServerConfig, age: Option<Duration>) {
        self.0.approach(config.topology.prefixes());
        let next = Judges::new(config, self.0.baselines.all());
        self.0.judges.write().revise(self.0.clock.now().mono, next, age);
        self.0.parts.reconfigure(config);
    }

    pub fn lists(&self) -> &Mutex<Lists> {
        &self.0.parts.lists
    }

    /// The log names the revision that this server runs, so senders may have it.
    pub fn offer_revision(&self) {
        self.0.parts.offer();
    }

    /// None without a quorum.
    pub fn confirm_revision(&self, number: Option<u64>) {
        *self.0.parts.confirmed.lock() = number.map(|number| (number, Instant::now()));
    }

    /// Senders with an earlier one are behind from now on.
    pub fn expect_revision(&self, number: u64) {
        self.0.parts.uptake.lock().expect(Instant::now(), number);
    }
}
