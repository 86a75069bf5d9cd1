//! One peer: the table that it is to hold, and what its session has yet to send.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use floodwatch_model::time::Mono;
use floodwatch_routes::{Family, PeerAddress, PeerSettings, Route, SessionState, Table, Target};

use crate::wire::{Advertisement, Closed, Session, SessionEvent};

/// A session may be this many changes behind, beyond replacing its largest table. Then a new session is quicker.
const MAX_BACKLOG: usize = 100_000;
/// How much is written ahead of the socket. A KEEPALIVE waits behind it.
const CHUNK_BYTES: usize = 64 << 10;
const REDIAL_AFTER: Duration = Duration::from_secs(1);
/// A router that is past its prefix limit would install and withdraw the whole table with each new session. So the
/// pause doubles from the first of these to the second (RFC 4486, section 4), until a session has lasted that long.
const FIRST_DAMPED_PAUSE: Duration = Duration::from_secs(5);
const LAST_DAMPED_PAUSE: Duration = Duration::from_secs(60);

/// The peer's address and ours. From another address we are another neighbor to it, with routes of its own.
pub type Neighbors = (PeerAddress, Option<IpAddr>);

pub fn neighbors(settings: &PeerSettings) -> Neighbors {
    (settings.address, settings.local_address)
}

pub struct Peer {
    settings: PeerSettings,
    /// `None` while nobody has said what the peer is to hold. It then keeps what an earlier process gave it.
    table: Option<Table>,
    /// The number of the controller's latest update.
    number: Option<u64>,
    /// Whether any session of this process has had the table.
    has_had_table: bool,
    connected_at: Mono,
    redial_after: Duration,
    state: State,
}

enum State {
    Down { reason: String },
    Opening(Box<Session>),
    Established(Box<Session>, Backlog),
}

/// Changes are never merged or reordered, so the peer passes through the controller's own tables. Those respect its
/// prefix limit, and cover a victim with a new route before they withdraw the old.
struct Backlog {
    families: BTreeSet<Family>,
    steps: VecDeque<Step>,
    /// Requests wait here until `steps` is empty, so that a peer cannot lengthen it by asking again and again.
    refreshes: BTreeSet<Family>,
    largest_table: usize,
    sent_number: Option<u64>,
}

enum Step {
    Send(Advertisement),
    EndOfUpdate(u64),
}

impl Peer {
    pub fn new(settings: PeerSettings) -> Self {
        let state = State::Down { reason: "connecting".into() };
        Self {
            settings,
            table: None,
            number: None,
            has_had_table: false,
            connected_at: Mono::default(),
            redial_after: REDIAL_AFTER,
            state,
        }
    }

    pub fn settings(&self) -> &PeerSettings {
        &self.settings
    }

    pub fn table(&self) -> Option<&Table> {
        self.table.as_ref()
    }

    pub fn is_established(&self) -> bool {
        matches!(self.state, State::Established(..))
    }

    /// How long to wait after a session has ended, or a connection has failed.
    pub fn redial_after(&self) -> Duration {
        self.redial_after
    }

    pub fn backlog(&self) -> usize {
        if let State::Established(_, backlog) = &self.state { backlog.steps.len() } else { 0 }
    }

    pub fn session_state(&self) -> SessionState {
        match &self.state {
            State::Down { reason } => SessionState::Down { reason: reason.clone() },
            State::Opening(_) => {
                SessionState::Down { reason: "connected, and waiting for the peer's answer".into() }
            }
            State::Established(_, backlog) => SessionState::Established {
                families: backlog.families.clone(),
                sent_number: backlog.sent_number,
            },
        }
    }

    /// Withdrawals go first, so the peer never holds more than the larger of the two tables.
    pub fn set_table(&mut self, new: Table) {
        let Some(old) = &self.table else {
            self.table = Some(new);
            return self.queue_whole_table();
        };
        for target in Vec::from_iter(old.targets().filter(|target| new.get(target).is_none())) {
            self.withdraw(target);
        }
        for route in new.routes() {
            self.announce(route.clone());
        }
    }

    pub fn announce(&mut self, route: Route) {
        let Some(table) = &mut self.table else { return };
        let is_new = table.insert(route.clone()).as_ref() != Some(&route);
        if is_new && let State::Established(_, backlog) = &mut self.state {
            backlog.largest_table = backlog.largest_table.max(table.len());
            backlog.push(Advertisement::Announce(route));
        }
    }

    pub fn withdraw(&mut self, target: Target) {
        let was_there = self.table.as_mut().is_some_and(|table| table.remove(&target).is_some());
        if was_there && let State::Established(_, backlog) = &mut self.state {
            backlog.push(Advertisement::Withdraw(target));
        }
    }

    pub fn end_update(&mut self, number: u64) {
        self.number = Some(number);
        if let State::Established(_, backlog) = &mut self.state {
            backlog.steps.pop_back_if(|step| matches!(step, Step::EndOfUpdate(_)));
            backlog.steps.push_back(Step::EndOfUpdate(number));
        }
    }

    /// Once for each session, as soon as there is both a session and a table.
    fn queue_whole_table(&mut self) {
        let (Some(table), State::Established(_, backlog)) = (&self.table, &mut self.state) else { return };
        self.has_had_table = true;
        backlog.largest_table = table.len();
        for family in Family::ALL {
            backlog.push_routes(table, family);
            backlog.push(Advertisement::EndOfRib(family));
        }
        backlog.steps.extend(self.number.map(Step::EndOfUpdate));
    }

    pub fn on_connected(&mut self, now: Mono) {
        self.connected_at = now;
        self.state = State::Opening(Box::new(Session::new(now, &self.settings, !self.has_had_table)));
    }

    /// Call it after any [`Closed`], and when a connection fails.
    pub fn on_closed(&mut self, reason: String) {
        self.state = State::Down { reason };
    }

    /// The peer drops our routes at once. With no session, it is told nothing.
    pub fn cease(&mut self, reason: &str) -> Closed {
        self.session().map_or_else(|| Closed::silently(reason), |session| session.cease(reason))
    }

    pub fn on_bytes(&mut self, now: Mono, bytes: &[u8]) -> Result<(), Closed> {
        let Some(session) = self.session() else { return Ok(()) };
        let events = session.on_bytes(now, bytes);
        if events.as_ref().is_err_and(|closed| closed.is_over_limit) {
            self.redial_after = (2 * self.redial_after).clamp(FIRST_DAMPED_PAUSE, LAST_DAMPED_PAUSE);
        }
        for event in events? {
            match (event, &mut self.state) {
                (SessionEvent::Established(families), _) => self.on_established(families),
                (SessionEvent::RefreshAsked(family), State::Established(_, backlog)) => {
                    backlog.refreshes.insert(family);
                }
                (SessionEvent::RefreshAsked(_), _) => {}
            }
        }
        Ok(())
    }

    fn on_established(&mut self, families: BTreeSet<Family>) {
        if let State::Opening(session) =
            std::mem::replace(&mut self.state, State::Down { reason: String::new() })
        {
            let (steps, refreshes) = (VecDeque::new(), BTreeSet::new());
            let backlog = Backlog { families, steps, refreshes, largest_table: 0, sent_number: None };
            self.state = State::Established(session, backlog);
            self.queue_whole_table();
        }
    }

    pub fn on_time(&mut self, now: Mono) -> Result<(), Closed> {
        if let State::Established(_, backlog) = &self.state
            && backlog.steps.len() > 2 * backlog.largest_table + MAX_BACKLOG
        {
            return Err(Closed::silently("the peer takes changes more slowly than they come"));
        }
        if self.is_established() && now.since(self.connected_at) >= LAST_DAMPED_PAUSE {
            self.redial_after = REDIAL_AFTER;
        }
        self.session().map_or(Ok(()), |session| session.on_time(now))
    }

    /// The bytes to write next. They stay the same until [`Self::on_written`] takes them.
    pub fn poll_output(&mut self) -> Result<&[u8], Closed> {
        if let (Some(table), State::Established(session, backlog)) = (&self.table, &mut self.state) {
            backlog.fill(session, table)?;
        }
        Ok(self.session().map_or(&[], |session| session.output()))
    }

    pub fn on_written(&mut self, now: Mono, bytes: usize) {
        if let Some(session) = self.session() {
            session.on_written(now, bytes);
        }
    }

    fn session(&mut self) -> Option<&mut Session> {
        match &mut self.state {
            State::Down { .. } => None,
            State::Opening(session) | State::Established(session, _) => Some(session),
        }
    }
}

impl Backlog {
    fn push(&mut self, advertisement: Advertisement) {
        if self.families.contains(&advertisement.family()) {
            self.steps.push_back(Step::Send(advertisement));
        }
    }

    fn push_routes(&mut self, table: &Table, family: Family) {
        for route in table.routes().filter(|route| route.target().family() == family) {
            self.push(Advertisement::Announce(route.clone()));
        }
    }

    fn fill(&mut self, session: &mut Session, table: &Table) -> Result<(), Closed> {
        while session.output().len() < CHUNK_BYTES {
            match self.steps.front() {
                Some(Step::Send(_)) => {
                    let count = session.advertise(self.steps.iter().map_while(|step| match step {
                        Step::Send(advertisement) => Some(advertisement),
                        Step::EndOfUpdate(_) => None,
                    }))?;
                    self.steps.drain(..count);
                }
                Some(&Step::EndOfUpdate(number)) if session.output().is_empty() => {
                    self.sent_number = Some(number);
                    self.steps.pop_front();
                }
                None if let Some(family) = self.refreshes.pop_first() => self.push_routes(table, family),
                _ => break,
            }
        }
        Ok(())
    }
}
