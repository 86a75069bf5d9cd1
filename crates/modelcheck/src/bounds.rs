//! The bounds within which three members are checked exhaustively.
//!
//! Each event listed happens at most once, at any moment and in any order. Every message may be
//! lost, or overtaken by any number of others.

/// Members are servers 0 to 2. Server 3, if an event names it, is a learner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// Each member's attack differs, and a higher member's outbids.
    Attack(usize),
    Clear(usize),
    Read(usize),
    Tick(usize),
    /// Restarts with its disk whole.
    Crash(usize),
    /// Restarts with an empty disk.
    Wipe(usize),
    /// Restarts with its disk as it was in the first state.
    Rollback(usize),
    /// All members restart at once.
    CrashAll,
    /// Some one message arrives twice.
    Repeat,
}

impl Event {
    pub fn restarts(self, server: usize) -> bool {
        self == CrashAll || matches!(self, Crash(k) | Wipe(k) | Rollback(k) if k == server)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub name: &'static str,
    pub events: &'static [Event],
    /// Otherwise all servers are ready, with no verdict yet.
    pub first_boot: bool,
    /// Members whose syncs are steps of their own, so that a crash can undo them. Others sync at once.
    pub slow_disks: &'static [usize],
    pub learners: usize,
    pub slots: u64,
    /// Messages about later rounds are lost. No algorithm can keep a hostile network from opening more.
    pub rounds: u32,
    /// A link that is full loses its oldest message.
    pub link_capacity: usize,
}

const fn bounds(name: &'static str, events: &'static [Event]) -> Bounds {
    Bounds {
        name,
        events,
        first_boot: false,
        slow_disks: &[],
        learners: 0,
        slots: 1,
        rounds: 2,
        link_capacity: 2,
    }
}

use Event::{Attack, Clear, Crash, CrashAll, Read, Repeat, Rollback, Tick, Wipe};

/// Quick enough for every test run.
pub const SMALL: &[Bounds] = &[
    bounds("a", &[Attack(0), Attack(1)]),
    bounds("b", &[Attack(0), Read(2)]),
    bounds("c", &[Attack(0), Wipe(0)]),
    Bounds { slow_disks: &[0, 1, 2], ..bounds("d", &[Attack(0), Attack(1)]) },
    bounds("e", &[Attack(0), Attack(1), Attack(2)]),
    bounds("f", &[Attack(0), Attack(1), Repeat, Read(2)]),
    bounds("g", &[Attack(0), Clear(1), Clear(2), Tick(0)]),
    bounds("h", &[Attack(0), Attack(2), Wipe(0)]),
    bounds("i", &[Attack(0), Read(2), Rollback(1)]),
    Bounds { learners: 1, ..bounds("j", &[Attack(0), Read(2), Wipe(0)]) },
    Bounds { first_boot: true, ..bounds("k", &[]) },
    Bounds { first_boot: true, ..bounds("l", &[Attack(0)]) },
    Bounds { slow_disks: &[0], ..bounds("m", &[Attack(0), Attack(2), Crash(0)]) },
    bounds("n", &[Attack(0), CrashAll]),
];

pub const LARGE: &[Bounds] = &[];
