//! Outboxes that a test fills by hand, joined to one server.

use std::sync::Arc;

use floodwatch_model::attack::Vector;
use floodwatch_model::run::{Incarnation, JudgeId, Owner, OwnerClock, Period, Run, RunIds, RunState};
use floodwatch_model::time::{Now, TICK_MS, UnixMs};
use floodwatch_model::topology::{Server, Topology};
use floodwatch_record::{Entry, Record, State};
use floodwatch_runs::{FoldTime, Inbox, Outbox, Roster, fold};

use crate::parts::{Attack, Ledger, ROSTER, collector, date, mono, run, time, topology};

/// The last of the owners.
pub const JUDGE: usize = 4;

pub struct Sender {
    pub me: Incarnation,
    pub ids: RunIds,
    pub outbox: Outbox,
    pub is_cut_off: bool,
    /// Its batches arrive, but it gets no receipt.
    pub is_unanswered: bool,
}

impl Sender {
    pub fn new(me: Incarnation) -> Self {
        let outbox = Outbox::new(me, OwnerClock::new(Now { wall: date(0), mono: mono(0) }));
        Self { me, ids: RunIds::new(me), outbox, is_cut_off: false, is_unanswered: false }
    }
}

pub struct Bench {
    pub now_ms: u64,
    pub senders: Vec<Sender>,
    pub ledger: Ledger,
    pub roster: Roster,
    pub server_error_ms: i64,
    pub do_clocks_agree: bool,
    /// The length of each entry.
    pub stored: Vec<usize>,
    pub verdicts: Vec<Record>,
    pub inbox: Inbox,
}

impl Bench {
    pub fn new() -> Self {
        let judge =
            Incarnation { owner: Owner::Judge(JudgeId::of(&"s".parse().unwrap())), ..collector(0, 1) };
        Self {
            now_ms: 0,
            senders: (0..JUDGE).map(|number| collector(number, 1)).chain([judge]).map(Sender::new).collect(),
            ledger: Ledger::default(),
            roster: ROSTER.clone(),
            server_error_ms: 0,
            do_clocks_agree: true,
            stored: Vec::new(),
            verdicts: Vec::new(),
            inbox: Inbox::default(),
        }
    }

    /// Gives its place among the senders.
    pub fn add_judge(&mut self, name: &str) -> usize {
        let server = Server { name: name.parse().unwrap(), domain: String::new(), member: false };
        self.roster = Roster::new(topology(|parts| parts.servers.push(server)), 1);
        let me = Incarnation { owner: Owner::Judge(JudgeId::of(&name.parse().unwrap())), ..collector(0, 1) };
        self.senders.push(Sender::new(me));
        self.senders.len() - 1
    }

    /// A run that begins now, and is not in the outbox yet. An empty victim stands for whole links.
    pub fn draft(&mut self, sender: usize, group: usize, victim: &str, pps: u64) -> Run {
        run(
            self.senders[sender].ids.next_id(),
            group,
            victim.parse().ok(),
            Vector::Syn,
            pps,
            date(self.now_ms),
        )
    }

    pub fn put(&mut self, run: Run) -> Run {
        let sender = self.senders.iter_mut().find(|sender| sender.me == run.id.by).unwrap();
        sender.outbox.put(mono(self.now_ms), run.clone());
        run
    }

    pub fn begin(&mut self, sender: usize, group: usize, victim: &str, pps: u64) -> Run {
        let run = self.draft(sender, group, victim, pps);
        self.put(run)
    }

    /// The last 2 s.
    pub fn calm(&self) -> Period {
        Period { from: date(self.now_ms - 2000), until: date(self.now_ms) }
    }

    /// Its flood ended 2 s ago.
    pub fn close(&mut self, run: &Run) {
        let calm = self.calm();
        self.put(Run { last_seen_at: calm.from, state: RunState::Closed { calm }, ..run.clone() });
    }

    /// The server that folds takes the version that follows its own.
    pub fn revise(&mut self, at: UnixMs, next: Arc<Topology>, version: u64) {
        self.roster = self.roster.followed_by(at, Some(at), next, version);
    }

    pub fn cut_all(&mut self, is_cut_off: bool) {
        for sender in &mut self.senders {
            sender.is_cut_off = is_cut_off;
        }
    }

    pub fn time(&self) -> FoldTime {
        let best = UnixMs(date(self.now_ms).0.saturating_add_signed(self.server_error_ms));
        FoldTime { best, latest: self.do_clocks_agree.then_some(best), ..time(self.now_ms) }
    }

    pub fn until(&mut self, ms: u64) {
        while self.now_ms < ms {
            self.tick();
        }
        // Whatever a test goes on to do, it does after a restart from a checkpoint.
        self.ledger.state = State::restore(&self.ledger.state.checkpoint()).unwrap();
    }

    pub fn tick(&mut self) {
        let time = self.time();
        for sender in &mut self.senders {
            for batch in sender.outbox.poll(time.mono).into_iter().filter(|_| !sender.is_cut_off) {
                self.inbox.add(time.mono, self.ledger.folds(), batch);
            }
        }
        self.fold_and_answer(time);
        self.now_ms += TICK_MS;
    }

    pub fn fold_and_answer(&mut self, time: FoldTime) {
        if let Some(fold) = fold(&self.ledger.context(&self.roster, time), &self.inbox) {
            self.verdicts.extend(fold.verdict.clone());
            let entry = Entry::Folded(fold.into());
            self.stored.push(entry.encode().len());
            self.ledger.apply(&entry);
            self.ledger.region().check_invariants();
            self.inbox.prune(time.mono, self.ledger.folds());
        }
        for sender in self.senders.iter_mut().filter(|sender| !sender.is_cut_off && !sender.is_unanswered) {
            sender.outbox.on_receipt(time.mono, self.ledger.receipt(sender.me, time));
        }
    }

    /// In the order of their dates.
    pub fn attacks_on(&self, victim: &str) -> Vec<&Attack> {
        let mut attacks =
            Vec::from_iter(self.ledger.attacks.iter().filter(|attack| attack.victim == victim.parse().ok()));
        attacks.sort_by_key(|attack| attack.began_ms);
        attacks
    }

    pub fn dates(&self, victim: &str) -> Vec<(i64, Option<i64>)> {
        self.attacks_on(victim).iter().map(|attack| (attack.began_ms, attack.ended_ms)).collect()
    }
}
