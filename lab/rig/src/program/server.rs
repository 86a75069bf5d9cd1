//! A server: the real judges, node and ledger.

mod owners;
mod weigher;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_judge::{Judges, Output, RegionJudge, Reply};
use floodwatch_ledger::{LedgerId, MemoryStore};
use floodwatch_model::ids::CellId;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Owner, Period};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_node::{Action, Feed, Node, Start};
use floodwatch_owner::Saved;
use floodwatch_record::{Schedule, Window};

use super::{Disk, Machine, Message, Program, SECRET, Shell};

const VIEWS_EVERY: Duration = Duration::from_millis(400);

pub(crate) struct Server {
    node: Node,
    judges: Judges,
    weigher: weigher::Weigher,
    /// When the monotonic clock read zero, by a majority's clocks. The judges go by it.
    origin: Option<UnixMs>,
    polled_at: Mono,
    views_due: Mono,
    /// What the node has told the judges, for those that a revision brings.
    alarms: BTreeMap<RegionName, Alarm>,
    maintenance: Arc<BTreeMap<VantageId, Period>>,
    /// The `seq` of each region's last verdict that the reader was given.
    shown: BTreeMap<RegionName, u64>,
    /// The way back to each owner of runs.
    replies: BTreeMap<(RegionName, Owner), (Machine, Reply)>,
    /// What waits for a disk that is stuck.
    unwritten: Vec<Action>,
}

#[derive(Default)]
struct Files {
    store: MemoryStore,
    kept: Vec<u8>,
    shelf: owners::Shelf,
    baselines: BTreeMap<(RegionName, Option<CellId>), Saved>,
}

impl Server {
    /// What a restore from a backup leaves of a disk.
    pub fn keep_only_ledger(disk: &mut Disk) {
        let files: &mut Files = disk.files();
        *files = Files { store: std::mem::take(&mut files.store), ..Files::default() };
    }

    pub fn start(shell: &mut Shell, nonce: u64) -> Self {
        let (topology, name) = (&shell.config.topology, shell.config.name_of(shell.me));
        let Files { store, kept, .. } = shell.disk.files();
        // The founding token is spent once the ledger has shown anything.
        let token = shell.reader.history.verdicts.is_empty().then_some(LedgerId([7; 16]));
        let start = Start { stored: store.stored(), kept: kept.clone(), token, nonce };
        let mut node = Node::new(topology.clone(), name.clone(), start, shell.now);
        node.remember(shell.config.former.clone());
        let mut judges = Judges::new(topology, name, &SECRET);
        judges.regions().iter_mut().for_each(|judge| judge.set_lockstep_seed(shell.config.lockstep_seed));
        let saved = Arc::from_iter(shell.disk.files::<Files>().baselines.values().cloned());
        judges.regions().iter_mut().for_each(|judge| judge.set_saved(saved.clone()));
        Self {
            node,
            judges,
            weigher: Default::default(),
            origin: None,
            polled_at: Mono::default(),
            views_due: Mono::default(),
            alarms: BTreeMap::new(),
            maintenance: Arc::default(),
            shown: BTreeMap::new(),
            replies: BTreeMap::new(),
            unwritten: Vec::new(),
        }
    }

    fn judges_clock(&self, now: Now) -> Now {
        Now { wall: self.origin.map_or(now.wall, |origin| origin + now.mono.0), ..now }
    }

    fn poll_judges(&mut self, own: Now) {
        let now = self.judges_clock(own);
        self.judges.poll(now, |output| match output {
            Output::Finding(finding) => self.node.on_finding(own, finding),
            Output::Unconfirmed(region, list) => self.node.on_unconfirmed(own, region, list),
        });
        if now.mono >= self.views_due {
            self.views_due = now.mono + VIEWS_EVERY;
            let views = self.judges.regions().iter_mut().flat_map(|judge| judge.views(now));
            views.for_each(|view| self.node.on_view(own, view));
        }
    }

    /// Proposes what the operator wants, and tells the judges what the ledger holds.
    fn follow_maintenance(&mut self, shell: &Shell) {
        let (schedule, wanted) = (self.node.maintenance(), &shell.config.maintenance);
        let out: BTreeSet<_> = schedule.out(shell.now.wall).collect();
        if out.iter().ne(wanted.keys()) {
            let window = |(&vantage, &until)| Window {
                vantages: [vantage].into(),
                until,
                by: "rig".into(),
                note: None,
            };
            let windows = wanted.iter().map(window).collect();
            self.node.propose_maintenance(shell.now, Schedule { number: schedule.number + 1, windows });
        }
        if out.iter().ne(self.maintenance.keys()) {
            self.maintenance = self.node.out_of_service(shell.now.mono, shell.now.wall).into();
            self.judges.regions().iter_mut().for_each(|judge| judge.set_maintenance(&self.maintenance));
        }
    }

    fn act(&mut self, shell: &mut Shell, action: Action) {
        let Files { store, kept, .. } = shell.disk.files();
        match action {
            Action::Send { to, message } => shell.tell(Machine::Server(shell.config.server(&to)), message),
            Action::Write(_) | Action::Keep(_) if shell.config.are_disks_stuck => self.unwritten.push(action),
            Action::Write(write) => {
                store.write(&write);
                shell.work.has_logged = true;
                self.node.on_synced();
            }
            Action::Load { to, range } => self.node.on_loaded(&to, range.clone(), store.load(range)),
            Action::Keep(write) => write.apply_to(kept),
            Action::Publish(feed) => self.publish(shell, &feed),
            Action::Alarm(region, alarm) => {
                self.tell_judge(&region, |judge| judge.set_alarm(alarm));
                self.alarms.insert(region, alarm);
            }
            // The rig asks for no read, gives no order to relearn, and logs no revision.
            _ => {}
        }
    }

    fn tell_judge(&mut self, region: &RegionName, tell: impl FnMut(&mut RegionJudge)) {
        self.judges.region(region).into_iter().for_each(tell);
    }

    fn publish(&mut self, shell: &mut Shell, feed: &Feed) {
        self.judges.regions().iter_mut().for_each(|judge| judge.set_cut_off(feed.is_cut_off()));
        for status in &feed.statuses().regions {
            let shown = self.shown.insert(status.region.clone(), feed.head(&status.region)).unwrap_or(0);
            // What is only in the store, some server has shown before. If not, the reader finds a gap.
            let verdicts = (shown..).find_map(|after| feed.verdicts_after(&status.region, after));
            verdicts.iter().flatten().for_each(|verdict| shell.reader.on_verdict(verdict));
            shell.reader.on_status(status);
        }
    }
}

impl Program for Server {
    fn on_message(&mut self, shell: &mut Shell, arrived: Mono, message: Message) {
        match message {
            Message::Datagram { from, bytes } => _ = self.on_page(shell, arrived, from, &bytes),
            Message::Own { from, body } => match body.downcast() {
                Ok(message) => self.node.on_message(shell.now, shell.config.name_of(from), *message),
                Err(other) => match other.downcast() {
                    Ok(loan) => self.on_loan(shell, from, *loan),
                    Err(other) => {
                        owners::on_errand(shell, from, *other.downcast().expect("a collector's errand"))
                    }
                },
            },
            Message::Export { .. } => unreachable!("routers send to no server"),
        }
    }

    fn poll(&mut self, shell: &mut Shell) {
        if std::mem::replace(&mut self.polled_at, shell.now.mono) != shell.now.mono {
            self.weigh(shell);
            self.poll_judges(shell.now);
            self.follow_maintenance(shell);
        }
        std::mem::take(&mut self.unwritten).into_iter().for_each(|action| self.act(shell, action));
        while let Some(action) = self.node.poll(shell.now) {
            self.act(shell, action);
        }
        self.node.take_receipts().iter().for_each(|page| self.send_receipt(shell, page));
        for view in self.node.take_ledger_views() {
            self.tell_judge(&view.region, |judge| judge.on_ledger(&view));
        }
        let time = self.node.time(shell.now);
        self.origin = time.is_known().then(|| time.best - time.mono.0);
    }

    fn finish(&mut self, shell: &mut Shell) {
        shell.reader.on_unwatched(&self.node.unwatched(shell.now));
    }

    fn check_invariants(&self) {
        self.judges.check_invariants();
    }

    fn revise(&mut self, shell: &mut Shell, _seed: u64) {
        let topology = &shell.config.topology;
        let mut old = std::mem::replace(
            &mut self.judges,
            Judges::new(topology, shell.config.name_of(shell.me), &SECRET),
        );
        for judge in self.judges.regions() {
            let region = judge.assignment().region.clone();
            if let Some(same) = old.region(&region)
                && same.carries_on_with(judge.assignment())
            {
                std::mem::swap(judge, same);
                continue;
            }
            self.alarms.get(&region).into_iter().for_each(|&alarm| judge.set_alarm(alarm));
            judge.set_maintenance(&self.maintenance);
            old.region(&region).into_iter().for_each(|old| judge.succeed(old));
        }
        self.node.set_topology(shell.now, topology.clone());
    }
}
