//! A real ledger on a disk in memory.

use std::collections::VecDeque;

use floodwatch_ledger::{Action, Batch, Bug, Ledger, MemoryStore, Message, ReadId, Roles, Standing};
use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::{Evidence, Ruling, Verdict};

/// Members come first, and are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    pub members: usize,
    pub learners: usize,
    pub bug: Option<Bug>,
}

impl Shape {
    pub fn members(members: usize) -> Self {
        Self { members, learners: 0, bug: None }
    }

    pub fn servers(self) -> usize {
        self.members + self.learners
    }

    /// Whether `victim` may lose its disk: the ledger promises nothing once a majority is harmed at once.
    pub fn may_harm(self, victim: usize, is_harmed: impl Fn(usize) -> bool) -> bool {
        victim >= self.members
            || (0..self.members).filter(|&k| k == victim || is_harmed(k)).count() <= self.members / 2
    }
}

fn name(index: usize) -> ServerName {
    char::from(b'0' + index as u8).encode_utf8(&mut [0]).parse().expect("a digit is a name")
}

fn index(name: &ServerName) -> usize {
    usize::from(name.as_str().as_bytes()[0] - b'0')
}

/// Regions share nothing but writes and reads, so one is enough to break a promise.
fn region() -> RegionName {
    "r".parse().expect("a letter is a name")
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Message {
        from: usize,
        message: Message,
    },
    Sync,
    Tick,
    /// Proposals with different marks differ, and the greater mark outbids.
    Propose {
        status: Ruling,
        mark: u64,
    },
    Withdraw,
    Read,
    /// Crashes and starts again, on `disk` if it is given.
    Restart {
        disk: Option<MemoryStore>,
        nonce: u64,
    },
}

#[derive(Clone, Debug, Default)]
pub struct Effects {
    pub sent: Vec<(usize, Message)>,
    pub writes: usize,
    pub shown: Vec<Verdict>,
    pub restarted: bool,
    pub began_read: Option<ReadId>,
    /// With the head's seq at that moment.
    pub read_done: Option<(ReadId, u64)>,
}

impl Effects {
    pub fn concerns_callers(&self) -> bool {
        self.restarted || self.began_read.is_some() || self.read_done.is_some() || !self.shown.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Server {
    shape: Shape,
    index: usize,
    ledger: Ledger,
    pub disk: MemoryStore,
    /// Only a ledger that does not wait for its syncs ever has more than one.
    pub writing: VecDeque<Batch>,
    /// Its disk is new, empty or old, and it has not recovered since.
    pub harmed: bool,
}

impl Server {
    /// It does nothing until its first input.
    pub fn new(shape: Shape, index: usize) -> Self {
        let disk = MemoryStore::default();
        Self {
            shape,
            index,
            ledger: start(shape, index, &disk, 0),
            disk,
            writing: VecDeque::new(),
            harmed: true,
        }
    }

    pub fn standing(&self) -> Standing {
        self.ledger.standing()
    }

    pub fn seq(&self) -> u64 {
        self.ledger.head(&region()).map_or(0, |head| head.seq)
    }

    pub fn history(&self) -> Vec<Verdict> {
        self.disk.page(&region(), 0, usize::MAX)
    }

    pub fn step(&mut self, input: Input) -> Effects {
        let mut effects = Effects::default();
        match input {
            Input::Message { from, message } => self.ledger.on_message(&name(from), message),
            Input::Sync => self.sync(),
            Input::Tick => self.ledger.on_tick(),
            Input::Propose { status, mark } => {
                let (seq, evidence) = (self.seq() + 1, Evidence { pps: mark, ..Evidence::default() });
                // Clears are up to 75 ticks apart, so that some outdate others and some do not.
                let epoch = Epoch(100 * seq + if status == Ruling::Clear { mark % 4 * 25 } else { 0 });
                self.ledger.propose(Verdict { region: region(), seq, epoch, status, evidence });
            }
            Input::Withdraw => self.ledger.withdraw(&region()),
            Input::Read => effects.began_read = Some(self.ledger.read()),
            Input::Restart { disk, nonce } => {
                self.harmed |= disk.is_some();
                self.disk = disk.unwrap_or_else(|| self.disk.clone());
                self.ledger = start(self.shape, self.index, &self.disk, nonce);
                self.writing.clear();
                effects.restarted = true;
            }
        }
        while let Some(action) = self.ledger.poll() {
            self.perform(action, &mut effects);
        }
        self.harmed = self.harmed && self.standing() != Standing::Ready;
        effects
    }

    fn sync(&mut self) {
        if let Some(batch) = self.writing.pop_front() {
            self.disk.write(&batch);
            self.ledger.on_synced();
        }
    }

    fn perform(&mut self, action: Action, effects: &mut Effects) {
        match action {
            Action::Send { to, message } => effects.sent.push((index(&to), message)),
            Action::Write(batch) => {
                self.writing.push_back(batch);
                effects.writes += 1;
            }
            Action::Chosen(verdicts) => effects.shown.extend_from_slice(&verdicts),
            Action::ReadDone(id) => effects.read_done = Some((id, self.seq())),
            Action::SendHistory { to, region, after, limit } => {
                // Short pages, so that catching up takes several.
                let page = self.disk.page(&region, after, limit.min(8));
                effects.sent.push((index(&to), Message::history(page)));
            }
        }
    }
}

fn start(shape: Shape, index: usize, disk: &MemoryStore, nonce: u64) -> Ledger {
    let roles = Roles {
        me: name(index),
        members: (0..shape.members).map(name).collect(),
        learners: (shape.members..shape.servers()).map(name).collect(),
    };
    let mut ledger = Ledger::new(roles, disk.stored(), nonce);
    if let Some(bug) = shape.bug {
        ledger.plant(bug);
    }
    ledger
}
