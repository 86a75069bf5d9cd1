//! Plays a script on real outboxes and the real fold. Two servers propose, and either may win a slot.

use std::collections::BTreeMap;

use floodwatch_model::run::{Batch, Handover, Incarnation, Lane, Receipt, Run, SenderClock};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_record::Entry;
use floodwatch_record::folded::Fold;
use floodwatch_runs::{Inbox, Write, fold};
use rand::prelude::*;

use super::owner::{Target, Tracker};
use super::script::{Disk, Kind, Mistake, OWNERS, Script};
use crate::parts::{GROUPS, Ledger, ROSTER, collector, date, mono, time};

pub const STEP_MS: u64 = 100;
const SERVERS: usize = 2;

#[derive(Clone)]
enum Datagram {
    ToServer(usize, Batch),
    ToOwner(usize, Receipt, Vec<Handover>),
}

#[derive(Default)]
struct Host {
    tracker: Option<Tracker>,
    /// Each state that its disk has had, by time.
    disks: BTreeMap<u64, DiskState>,
}

#[derive(Clone, Default)]
struct DiskState {
    outbox: Vec<u8>,
    boots: u64,
}

pub struct World<'a> {
    pub script: &'a Script,
    pub now_ms: u64,
    pub ledger: Ledger,
    hosts: [Host; OWNERS],
    inboxes: [Inbox; SERVERS],
    /// It is chosen in the next step that has servers, however late that is.
    proposal: Option<Fold>,
    network: BTreeMap<u64, Vec<Datagram>>,
    rng: SmallRng,
    highest_runs: BTreeMap<Incarnation, (u64, u64)>,
}

impl<'a> World<'a> {
    pub fn new(script: &'a Script) -> Self {
        Self {
            script,
            now_ms: 0,
            ledger: Ledger::default(),
            hosts: Default::default(),
            inboxes: Default::default(),
            proposal: None,
            network: BTreeMap::new(),
            rng: SmallRng::seed_from_u64(script.seed),
            highest_runs: BTreeMap::new(),
        }
    }

    pub fn trackers(&self) -> impl Iterator<Item = (usize, &Tracker)> {
        self.hosts.iter().enumerate().filter_map(|(owner, host)| Some((owner, host.tracker.as_ref()?)))
    }

    fn has(&self, kind: Kind) -> bool {
        self.script.has(kind, self.now_ms)
    }

    fn makes(&self, mistake: Mistake) -> bool {
        self.script.mistake == Some(mistake)
    }

    pub fn step(&mut self) {
        for owner in
            (0..OWNERS).filter(|owner| self.script.floods.iter().any(|flood| flood.group == owner / 2))
        {
            self.start_or_stop(owner);
            self.run_owner(owner);
        }
        for datagram in self.network.remove(&self.now_ms).unwrap_or_default() {
            self.deliver(datagram);
        }
        if self.has(Kind::Outage) {
            self.inboxes = Default::default();
        } else {
            self.run_servers();
        }
        self.now_ms += STEP_MS;
    }

    fn start_or_stop(&mut self, owner: usize) {
        let crash = [Disk::Empty, Disk::Restored, Disk::Kept]
            .into_iter()
            .find(|&disk| self.has(Kind::Down(owner, disk)));
        let counts_boots = self.makes(Mistake::BootIsACounter);
        let host = &mut self.hosts[owner];
        if let Some(disk) = crash {
            match host.tracker.take().map(|_| disk) {
                Some(Disk::Restored) => host.disks.retain(|&at_ms, _| at_ms + 10_000 <= self.now_ms),
                Some(Disk::Empty) => host.disks.clear(),
                Some(Disk::Kept) | None => {}
            }
        } else if host.tracker.is_none() {
            let mut disk = host.disks.values().next_back().cloned().unwrap_or_default();
            disk.boots += 1;
            let me = collector(owner, if counts_boots { disk.boots } else { self.rng.random() });
            let error_ms = self.script.faults.iter().find_map(|fault| match fault.kind {
                Kind::Clock(of, error_ms) if of == owner && fault.during_ms.contains(&self.now_ms) => {
                    Some(error_ms)
                }
                _ => None,
            });
            let wall = UnixMs(date(self.now_ms).0.saturating_add_signed(error_ms.unwrap_or(0)));
            host.tracker =
                Some(Tracker::start(me, owner / 2, Now { wall, mono: mono(self.now_ms) }, &disk.outbox));
            host.disks.insert(self.now_ms, disk);
        }
    }

    fn floods_at(&self, owner: usize) -> BTreeMap<Target, u64> {
        let floods = self.script.floods.iter().filter(|_| !self.has(Kind::Dull(owner)));
        let floods =
            floods.filter(|flood| flood.group == owner / 2 && flood.during_ms.contains(&self.now_ms));
        let mut floods_pps = BTreeMap::new();
        for flood in floods.clone() {
            *floods_pps.entry((flood.victim, flood.vector)).or_default() += flood.pps;
        }
        if self.makes(Mistake::HostAddsToItsCarpet) {
            for (_, pps) in floods_pps.iter_mut().filter(|((victim, _), _)| victim.unwrap().prefix_len() < 32)
            {
                *pps = floods.clone().map(|flood| flood.pps).sum();
            }
        }
        floods_pps
    }

    fn run_owner(&mut self, owner: usize) {
        let Some(mut tracker) = self.hosts[owner].tracker.take() else { return };
        let now = mono(self.now_ms);
        tracker.is_thinned = self.has(Kind::Thinned(owner));
        tracker.liars_weight =
            if (owner as u64 + self.script.seed / 8).is_multiple_of(2) { 1 } else { 1 << 20 };
        if self.has(Kind::Moved(owner)) {
            tracker.lose_group(now);
        } else if !self.has(Kind::Deaf(owner)) {
            tracker.hear(now, &self.floods_at(owner));
        } else if !self.makes(Mistake::RunSpansDeafness) {
            tracker.hear_nothing(now);
        }
        for batch in tracker.outbox.poll(now) {
            for server in 0..SERVERS {
                self.send(owner, self.now_ms, Datagram::ToServer(server, batch.clone()));
            }
        }
        if let Some(write) = tracker.outbox.take_write(now).map(|write| write.encode()) {
            let disks = &mut self.hosts[owner].disks;
            let mut disk = disks.values().next_back().cloned().unwrap();
            match write {
                Write::Append(bytes) => disk.outbox.extend(bytes),
                Write::Replace(bytes) => disk.outbox = bytes,
            }
            disks.insert(self.now_ms, disk);
        }
        tracker.outbox.check_invariants();
        if !self.has(Kind::Outage) && !self.has(Kind::Unanswered(owner)) {
            let handovers =
                self.ledger.folds().handovers(GROUPS[owner / 2], None).map(Run::to_handover).collect();
            let receipt = self.ledger.receipt(tracker.me, time(self.now_ms));
            self.send(owner, self.now_ms, Datagram::ToOwner(owner, receipt, handovers));
        }
        self.hosts[owner].tracker = Some(tracker);
    }

    fn send(&mut self, owner: usize, at_ms: u64, datagram: Datagram) {
        let delays_ms = match () {
            () if self.has(Kind::CutOff(owner)) => Vec::new(),
            () if self.has(Kind::BadNetwork) => {
                let copies = [0, 0, 1, 2][self.rng.random_range(0..4)];
                (0..copies).map(|_| STEP_MS * self.rng.random_range(0..=10)).collect()
            }
            () => vec![0],
        };
        for delay_ms in delays_ms {
            self.network.entry(at_ms + delay_ms).or_default().push(datagram.clone());
        }
    }

    fn deliver(&mut self, datagram: Datagram) {
        match datagram {
            Datagram::ToServer(server, batch) => {
                let batch = self.mistaken(batch);
                self.inboxes[server].add(mono(self.now_ms), self.ledger.folds(), batch);
            }
            Datagram::ToOwner(owner, receipt, handovers) => {
                let Some(tracker) = &mut self.hosts[owner].tracker else { return };
                tracker.outbox.on_receipt(mono(self.now_ms), receipt);
                for handover in handovers {
                    tracker.adopt(handover);
                }
            }
        }
    }

    /// The batch that makes the real fold do what the mistaken one would.
    fn mistaken(&mut self, mut batch: Batch) -> Batch {
        match self.script.mistake {
            Some(Mistake::StampsAreKept) => {
                batch.clock = SenderClock { sent_at: date(self.now_ms), not_before: None, not_after: None }
            }
            Some(Mistake::OneMarkOverRuns) if batch.id.lane == Lane::New => {
                let (highest, in_batch) = self.highest_runs.entry(batch.id.sender).or_default();
                let mut mark = if batch.id.number > *in_batch { *highest } else { 0 };
                batch.runs.retain(|run| std::mem::replace(&mut mark, run.id.number) < run.id.number);
                (*highest, *in_batch) = (mark, batch.id.number);
            }
            Some(Mistake::OneCloseEndsTheLeg) => {
                for closed in batch.runs.clone().into_iter().filter(|run| run.calm().is_some()) {
                    let held = self
                        .ledger
                        .folds()
                        .victims()
                        .get(&closed.victim)
                        .into_iter()
                        .flat_map(|state| &state.runs);
                    let leg =
                        held.map(|held| &held.run).filter(|run| run.group == closed.group && run.is_active());
                    batch.runs.extend(leg.map(|run| Run { id: run.id, ..closed.clone() }));
                }
            }
            _ => {}
        }
        batch
    }

    fn run_servers(&mut self) {
        if let Some(chosen) = self.proposal.take() {
            self.ledger.apply(&Entry::Folded(chosen.into()));
            self.ledger.region().check_invariants();
            for inbox in &mut self.inboxes {
                inbox.prune(mono(self.now_ms), self.ledger.folds());
            }
        }
        let context = self.ledger.context(&ROSTER, time(self.now_ms));
        let first = self.rng.random_range(0..SERVERS);
        self.proposal = (0..SERVERS).find_map(|turn| fold(&context, &self.inboxes[(first + turn) % SERVERS]));
    }
}
