//! The loop that feeds the node and carries out its actions. It never waits for a disk, a peer or a reader, and
//! for the recorder only if that is far behind.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Error, Result};
use floodwatch_config::{ServerConfig, ServerFile};
use floodwatch_daemon::hops;
use floodwatch_daemon::systemd::Pulse;
use floodwatch_model::names::CellName;
use floodwatch_model::time::{Now, TICK, UnixMs};
use floodwatch_node::{Action, Feed, Node, OpenAttacks, Ticket};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};
use tracing::{info, warn};

use crate::backlog;
use crate::cluster_clock::ClusterClock;
use crate::disk::{Disk, DiskEvent};
use crate::host::Clock;
use crate::ingest::Ingest;
use crate::input::Input;
use crate::metrics::Metrics;
use crate::peers::Peers;
use crate::recorder::RecorderHandle;
use crate::revisions::Revisions;
use crate::scribe::Scribe;
use crate::wakes::Wakes;

pub const QUEUE: usize = 4096;
/// How many requests are taken between two rounds of actions. Inputs are all taken, so that none waits two rounds.
const BURST: usize = 64;

/// From the API. Requests have their own queue, so that no number of readers can crowd out an input.
pub enum Request {
    Read(oneshot::Sender<Arc<Feed>>),
    Call(Call),
}

type Call = Box<dyn FnOnce(&mut Node, Now) + Send>;

/// The API's way to the node. Each call gives none once the server is stopping.
#[derive(Clone)]
pub struct NodeHandle {
    pub requests: mpsc::Sender<Request>,
    /// Empty until the server holds a ledger. They follow the feeds by one round of the recorder.
    pub open: watch::Receiver<Option<OpenAttacks>>,
    /// Empty only before the node's first tick.
    pub feeds: watch::Receiver<Option<Arc<Feed>>>,
}

impl NodeHandle {
    /// A linearizable read.
    pub async fn read(&self) -> Option<Arc<Feed>> {
        let (reply, answer) = oneshot::channel();
        self.requests.send(Request::Read(reply)).await.ok()?;
        answer.await.ok()
    }

    pub async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Node, Now) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        let call = Box::new(|node: &mut Node, now| _ = reply.send(call(node, now)));
        self.requests.send(Request::Call(call)).await.ok()?;
        answer.await.ok()
    }
}

pub struct Driver {
    pub node: Node,
    pub recorder: RecorderHandle,
    pub scribe: Scribe,
    pub clock: Clock,
    pub cluster_clock: ClusterClock,
    pub wakes: Wakes,
    /// The server's file, until its founding token has been spent.
    pub unspent: Option<Arc<ServerConfig>>,
    pub revisions: Arc<Revisions>,
    pub peers: Peers,
    pub disk: Disk,
    pub ingest: Arc<Ingest>,
    pub metrics: Arc<Metrics>,
    pub feeds: watch::Sender<Option<Arc<Feed>>>,
    /// The schedule that the judges were last told of, and how many of its windows were open.
    pub maintenance: (u64, usize),
    pub pulse: Pulse,
    pub reads: VecDeque<(Ticket, oneshot::Sender<Arc<Feed>>)>,
}

impl Driver {
    /// Ends only when the disk fails.
    pub async fn run(
        mut self,
        mut inputs: mpsc::Receiver<Input>,
        mut requests: mpsc::Receiver<Request>,
    ) -> Error {
        let (mut taken, mut asked) = (Vec::new(), Vec::new());
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        let (mut last_round, mut due) = (Instant::now(), None);
        loop {
            let is_free = !self.node.must_wait_for_recorder();
            tokio::select! {
                _ = inputs.recv_many(&mut taken, QUEUE), if is_free => {}
                _ = requests.recv_many(&mut asked, BURST), if is_free => {}
                Some(outcome) = self.recorder.outcomes.recv() => taken.push(Input::Outcome(outcome)),
                Some((link, state)) = self.scribe.next_checkpoint() => taken.push(Input::Checkpoint(link, state)),
                () = &mut timer, if is_free => due = None,
            }
            if std::mem::replace(&mut last_round, Instant::now()).elapsed() > TICK {
                // The timer or a request may have come first.
                taken.extend(std::iter::from_fn(|| inputs.try_recv().ok()).take(QUEUE));
                backlog::skip_superseded(&mut taken);
            }
            // After the inputs are in hand, so that none that came after a restore is met with old memory. An emulated
            // clock is slow to read, so rounds in which no vote is sent or counted, and no read served, go without.
            let is_at_stake = taken.iter().any(Input::is_for_the_log)
                || asked.iter().any(|request| matches!(request, Request::Read(_)));
            if is_at_stake && let Some(salt) = self.wakes.check() {
                self.node.on_woken(self.clock.now(), salt);
            }
            if let Err(error) = taken.drain(..).try_for_each(|input| self.take(input)) {
                return error;
            }
            asked.drain(..).for_each(|request| self.serve(request));
            // The clock is read for each action, so that a pause in between cannot stretch a lease.
            while let Some(action) = self.node.poll(self.clock.now()) {
                self.act(action);
            }
            if let Some(round) = self.node.take_round() {
                _ = self.recorder.rounds.send(round);
            }
            self.ingest.set_held(self.node.held_batches());
            self.revisions.on_logged(&self.node);
            let now = self.clock.now();
            let time = self.node.time(now);
            self.cluster_clock.set(time);
            self.follow_maintenance(time.best);
            let next = self.node.next_timer();
            if due.replace(next) != Some(next) {
                timer.as_mut().reset(Instant::now() + next.since(now.mono));
            }
            // The links run on this thread. Let them send before the next burst.
            if !(inputs.is_empty() && requests.is_empty()) {
                tokio::task::yield_now().await;
            }
        }
    }

    fn follow_maintenance(&mut self, now: UnixMs) {
        let schedule = self.node.maintenance();
        let open = (schedule.number, schedule.open(now).count());
        if std::mem::replace(&mut self.maintenance, open) != open {
            info!("{} vantages are in maintenance", schedule.out(now).count());
            self.ingest.set_maintenance(self.node.out_of_service(self.clock.now().mono, now));
        }
    }

    fn take(&mut self, input: Input) -> Result<()> {
        let now = self.clock.now();
        match input {
            Input::Finding(finding) => self.node.on_finding(now, finding),
            Input::Unconfirmed(region, list) => self.node.on_unconfirmed(now, region, list),
            Input::Tracked(news) => self.node.on_tracked(now, news),
            Input::Runs(stamp, page) => self.node.on_runs(now, stamp, page),
            Input::View(view) => {
                if self.judges(&view.cell) {
                    self.metrics.set_view(&view);
                }
                self.node.on_view(now, view);
            }
            Input::Message(from, message, _turn) => self.node.on_message(now, &from, message),
            Input::States(cell, states) => {
                if self.judges(&cell) {
                    self.metrics.set_states(&cell, &states);
                }
                self.node.on_states(now, &cell, &states);
            }
            Input::Checkpoint(link, state) => self.node.on_checkpoint(link, state),
            Input::Outcome(outcome) => self.node.on_outcome(now, *outcome),
            Input::Disk(DiskEvent::Synced) => self.node.on_synced(),
            Input::Disk(DiskEvent::Loaded(to, range, slots)) => self.node.on_loaded(&to, range, slots),
            Input::Disk(DiskEvent::Damaged(gap)) => self.node.on_damaged(gap),
            Input::Disk(DiskEvent::Failed(error)) => return Err(error),
        }
        Ok(())
    }

    /// A judge of the last revision may still speak, and its cell would stay in the metrics for good.
    fn judges(&self, cell: &CellName) -> bool {
        let found = self.node.topology().cells().iter().find(|own| own.name == *cell);
        found.is_some_and(|cell| cell.judges.contains(&self.revisions.config().name))
    }

    fn serve(&mut self, request: Request) {
        match request {
            Request::Read(reply) => self.reads.push_back((self.node.read(self.clock.now()), reply)),
            Request::Call(call) => call(&mut self.node, self.clock.now()),
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Send { to, message } => self.peers.send(&to, message),
            Action::Write(write) => self.disk.write(write),
            Action::Load { to, range } => self.disk.load(to, range),
            Action::Scribe(task) => self.scribe.run(task),
            Action::Keep(write) => self.disk.keep(write),
            Action::Publish(feed) => self.publish(feed),
            Action::Answer { up_to, feed } => {
                while let Some((_, reply)) = self.reads.pop_front_if(|(ticket, _)| *ticket <= up_to) {
                    _ = reply.send(feed.clone());
                }
            }
            Action::Relearn(cell, order) => {
                info!("an operator has told cell {cell} to relearn");
                self.ingest.relearn(&cell, order);
            }
            Action::Alarm(region, alarm) => self.ingest.set_alarm(&region, alarm),
            Action::Revision(revision) => {
                self.ingest.expect_revision(revision.number);
                self.revisions.named.lock().on_digest(revision.digest);
            }
        }
    }

    fn publish(&mut self, feed: Arc<Feed>) {
        self.metrics.disk.slots_missing.set(self.node.slots_missing() as i64);
        let (busy_for, dropped_items) = self.node.recorder_load(self.clock.now().mono);
        self.metrics.recorder_busy_seconds.set(busy_for.as_secs_f64());
        self.metrics.recorder_dropped.inc_by(dropped_items - self.metrics.recorder_dropped.get());
        self.disk.store().on_lost(self.node.lost_slots());
        self.ingest.set_cut_off(feed.is_cut_off());
        self.ingest.confirm_revision(feed.is_confirmed().then(|| feed.config_version()));
        self.pulse.beat(trouble(&feed).or(self.ingest.trouble()));
        let last = self.feeds.send_replace(Some(feed.clone()));
        hops::stamp("shown", || last.iter().flat_map(|last| feed.heads_since(last)));
        match trouble(&feed) {
            trouble_now if last.is_some_and(|last| trouble(&last) == trouble_now) => {}
            Some(trouble) => warn!("not ready: {trouble}"),
            None => info!("ready"),
        }
        if let Some(config) = self.unspent.take_if(|_| feed.is_confirmed()) {
            spawn_blocking(move || {
                ServerFile::spend_founding_token(&config.path).inspect_err(|error| warn!("{error:#}"))
            });
        }
    }
}

/// Why the ledger cannot confirm the feed. Every region then gives the same reason.
fn trouble(feed: &Feed) -> Option<&str> {
    feed.statuses().regions.first().filter(|_| !feed.is_confirmed())?.reason.as_deref()
}
