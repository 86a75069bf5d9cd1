//! A real log on a disk in memory, under an application whose only state is the members that it wants.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use floodwatch_ledger::{
    Action, Bug, Gap, Ledger, LedgerId, Link, Members, MemoryStore, Message, Meta, Proposal, ReadId, Setup,
    Slot, Standing, Write,
};
use floodwatch_model::names::ServerName;
use floodwatch_model::time::Mono;

pub const TOKEN: LedgerId = LedgerId([7; 16]);
/// An entry that starts with this names the wanted members, one bit each.
const WANTED: u8 = 1;

/// The first members come first, and are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    pub members: usize,
    pub learners: usize,
    pub bug: Option<Bug>,
    /// In place of the rule by weight.
    pub slots_per_checkpoint: Option<u64>,
    /// Clocks stand still, and only [`Input::Tick`] fires timers.
    pub is_timeless: bool,
    /// Prints each input that changes a server's summary.
    pub is_traced: bool,
}

impl Shape {
    pub fn new(members: usize, learners: usize) -> Self {
        Self {
            members,
            learners,
            bug: None,
            slots_per_checkpoint: None,
            is_timeless: false,
            is_traced: false,
        }
    }

    pub fn servers(self) -> usize {
        self.members + self.learners
    }

    /// The disk of a server that has heard of the ledger, and of nothing in it.
    pub fn founded_disk(self, ledger: LedgerId) -> MemoryStore {
        let mut disk = MemoryStore::default();
        disk.write(&Write::found(ledger, (0..self.members).map(name), Default::default(), &[]));
        disk
    }
}

pub fn name(index: usize) -> ServerName {
    char::from(b'0' + index as u8).encode_utf8(&mut [0]).parse().expect("a digit is a name")
}

pub fn index(name: &ServerName) -> usize {
    usize::from(name.as_str().as_bytes()[0] - b'0')
}

/// A change of one server's place, proposed whether or not it is wise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    Add(usize),
    Remove(usize),
    Fence(usize),
}

impl Change {
    /// Nothing, if it would change no voter or leave none.
    pub fn of(self, members: &Members) -> Option<Members> {
        let (Self::Add(server) | Self::Remove(server) | Self::Fence(server)) = self;
        let (mut next, server) = (members.clone(), name(server));
        next.fenced.remove(&server);
        let is_change = match self {
            Self::Add(_) => next.voters.insert(server),
            Self::Remove(_) => next.voters.remove(&server),
            Self::Fence(_) => next.voters.remove(&server) && next.fenced.insert(server),
        };
        (is_change && !next.voters.is_empty()).then_some(next)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[expect(clippy::large_enum_variant, reason = "the common input, a message, is over half as large")]
pub enum Input {
    Message {
        from: usize,
        message: Message,
    },
    Sync,
    /// Lets the timers that are due fire.
    Wake,
    /// Fires them all, due or not.
    Tick,
    /// Proposals with different marks differ, and the greater mark outbids.
    Propose(u32),
    /// The more entries, the higher their rank.
    ProposeEntries(Vec<Bytes>),
    /// Proposes this too, in every slot from now on.
    KeepProposing(Bytes),
    /// Proposes an entry that makes every server want these members, one bit each.
    Want(u8),
    Force(Change),
    Withdraw,
    Read,
    /// A stored slot becomes unreadable, and a scrub finds that.
    Damage(u64),
    /// The machine shows that it was paused or restored. With a salt.
    Woken(u64),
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
    pub shown: Vec<Slot>,
    pub restored: Vec<(Link, Members)>,
    pub restarted: bool,
    pub began_read: Option<ReadId>,
    /// With the head's number at that moment.
    pub read_done: Option<(ReadId, u64)>,
}

impl Effects {
    pub fn concerns_callers(&self) -> bool {
        let has_moved = !self.shown.is_empty() || !self.restored.is_empty();
        has_moved || self.restarted || self.began_read.is_some() || self.read_done.is_some()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Server {
    shape: Shape,
    index: usize,
    pub ledger: Ledger,
    pub disk: MemoryStore,
    /// Only a log that does not wait for its syncs ever has more than one.
    pub writing: VecDeque<Write>,
    /// Its disk is new, empty or old, or its memory is old, and it has not recovered since.
    pub harmed: bool,
    /// The nonce of a restored memory, until its server notices.
    restored: Option<u64>,
    pub token: Option<LedgerId>,
    /// How much time its clock has lost.
    pub lag: Duration,
    /// The application's state. Zero wants no change.
    pub wanted: u8,
    /// Proposed in every slot, if there are any.
    pub standing_entries: Vec<Bytes>,
}

impl Server {
    /// It does nothing until its first input. The first one holds the token.
    pub fn new(shape: Shape, index: usize) -> Self {
        let (disk, token) = (MemoryStore::default(), (index == 0).then_some(TOKEN));
        Self {
            shape,
            index,
            ledger: start(shape, index, &disk, token, index as u64, Mono::default()),
            disk,
            writing: VecDeque::new(),
            harmed: true,
            restored: None,
            token,
            lag: Duration::ZERO,
            wanted: 0,
            standing_entries: Vec::new(),
        }
    }

    /// The machine as it was, after its clock has lost this much more time.
    pub fn restored(&self, lost: Duration) -> Self {
        Self { lag: self.lag + lost, harmed: true, restored: Some(self.ledger.nonce()), ..self.clone() }
    }

    pub fn is_restored(&self) -> bool {
        self.restored.is_some()
    }

    pub fn standing(&self) -> Standing {
        self.ledger.standing()
    }

    pub fn is_ready(&self) -> bool {
        self.standing() == Standing::Ready
    }

    /// How many slots it knows of after the founding one.
    pub fn seq(&self) -> u64 {
        self.ledger.head().number.saturating_sub(1)
    }

    pub fn voters(&self) -> Vec<usize> {
        self.ledger.members().iter().flat_map(|members| &members.voters).map(index).collect()
    }

    /// The members that its ballots would bring.
    pub fn pending_members(&self) -> impl Iterator<Item = &Members> {
        let metas = self.disk.meta.iter().chain(self.writing.iter().map(|write| &write.meta));
        metas.flat_map(Meta::bodies).filter_map(Slot::members)
    }

    pub fn summary(&self) -> String {
        let Self { index, ledger, harmed, wanted, .. } = self;
        let (standing, head, tip) = (self.standing(), ledger.head(), self.disk.meta.as_ref().map(Meta::tip));
        let (voters, recovered, gaps) = (self.voters(), ledger.has_recovered(), ledger.missing().len());
        format!(
            "{index}: {standing:?} at {} {voters:?} wanted {wanted:b} recovered {recovered} harmed {harmed} gaps {gaps} {tip:?}",
            head.number
        )
    }

    pub fn is_traced(&self) -> bool {
        self.shape.is_traced
    }

    pub fn next_timer(&self) -> Duration {
        if self.shape.is_timeless { Duration::MAX } else { self.ledger.next_timer().0 + self.lag }
    }

    pub fn step(&mut self, now: Duration, input: Input) -> Effects {
        let now = Mono(if self.shape.is_timeless { Duration::ZERO } else { now - self.lag });
        let mut effects = Effects::default();
        match input {
            Input::Message { from, message } => self.ledger.on_message(now, &name(from), message),
            Input::Sync => self.sync(),
            Input::Wake => {}
            Input::Tick => self.ledger.force_timers(),
            Input::Propose(mark) => self.propose(mark, vec![Bytes::from(format!("mark {mark}"))]),
            Input::ProposeEntries(entries) => self.propose_entries(entries),
            Input::KeepProposing(entry) => {
                self.standing_entries.push(entry);
                self.propose_entries(self.standing_entries.clone());
            }
            Input::Want(members) => self.propose(u32::MAX, vec![vec![WANTED, members].into()]),
            Input::Force(change) => {
                let next = self.ledger.members().and_then(|members| change.of(members));
                next.into_iter().for_each(|next| self.ledger.force_members(next));
            }
            Input::Withdraw => self.ledger.withdraw(),
            Input::Read => effects.began_read = Some(self.ledger.read()),
            Input::Damage(number) => self.damage(number),
            Input::Woken(salt) => self.ledger.on_woken(salt),
            Input::Restart { disk, nonce } => {
                self.harmed |= disk.is_some();
                self.disk = disk.unwrap_or_else(|| self.disk.clone());
                self.ledger = start(self.shape, self.index, &self.disk, self.token, nonce, now);
                self.writing.clear();
                (self.wanted, self.restored, effects.restarted) = (0, None, true);
            }
        }
        while let Some(action) = self.ledger.poll(now) {
            self.perform(action, &mut effects);
        }
        self.restored.take_if(|nonce| *nonce != self.ledger.nonce());
        if self.harmed && !self.is_restored() && self.ledger.has_recovered() {
            (self.harmed, self.token) = (false, None);
        }
        effects
    }

    fn propose(&mut self, rank: u32, entries: Vec<Bytes>) {
        self.ledger.propose(Proposal { after: self.ledger.head(), rank, entries });
    }

    fn propose_entries(&mut self, entries: Vec<Bytes>) {
        self.propose(entries.len() as u32, entries);
    }

    fn damage(&mut self, number: u64) {
        if let Some(slot) = self.disk.slots.remove(&number) {
            self.ledger.on_damaged(Gap { first: number, last: slot.link() });
        }
    }

    fn sync(&mut self) {
        if let Some(write) = self.writing.pop_front() {
            self.disk.write(&write);
            self.ledger.on_synced();
        }
    }

    fn want(&mut self, wanted: u8) {
        self.wanted = wanted;
        self.ledger.set_members((0..8).filter(|k| wanted >> k & 1 == 1).map(name));
    }

    fn perform(&mut self, action: Action, effects: &mut Effects) {
        match action {
            Action::Send { to, message } => effects.sent.push((index(&to), message)),
            Action::Write(write) => {
                self.writing.push_back(write);
                effects.writes += 1;
            }
            Action::Restore(checkpoint) => {
                self.want(checkpoint.state.first().copied().unwrap_or(0));
                effects.restored.push((checkpoint.link, checkpoint.members));
            }
            Action::Chosen(slot) => {
                for entry in slot.entries().iter().filter(|entry| entry.first() == Some(&WANTED)) {
                    self.want(entry[1]);
                }
                effects.shown.push(slot);
                if !self.standing_entries.is_empty() {
                    self.propose_entries(self.standing_entries.clone());
                }
            }
            Action::TakeCheckpoint(link) => self.ledger.on_checkpoint(link, vec![self.wanted].into()),
            Action::ReadDone(id) => effects.read_done = Some((id, self.ledger.head().number)),
            Action::Load { to, range } => self.ledger.on_loaded(&to, range.clone(), self.disk.load(range)),
        }
    }
}

fn start(
    shape: Shape,
    index: usize,
    disk: &MemoryStore,
    token: Option<LedgerId>,
    nonce: u64,
    now: Mono,
) -> Ledger {
    let (members, servers) =
        ((0..shape.members).map(name).collect(), (0..shape.servers()).map(name).collect());
    let nonce = nonce.wrapping_mul(16).wrapping_add(index as u64);
    let mut ledger =
        Ledger::new(Setup { me: name(index), members, servers, token, nonce }, disk.stored(), now);
    let bugs = shape.bug.into_iter().chain(shape.is_timeless.then_some(Bug::NoClockCheck));
    bugs.for_each(|bug| ledger.plant(bug));
    shape.slots_per_checkpoint.into_iter().for_each(|slots| ledger.checkpoint_every(slots));
    ledger
}
