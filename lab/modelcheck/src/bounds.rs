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
    /// A member to which every message comes at once. It makes room for three recoveries together.
    pub prompt: Option<usize>,
    pub learners: usize,
    pub slots: u64,
    /// Messages about later rounds are lost. No algorithm can keep a hostile network from opening more.
    pub rounds: u32,
    /// A link that is full loses its oldest message.
    pub link_capacity: usize,
}

impl Bounds {
    pub const fn new(name: &'static str, events: &'static [Event]) -> Self {
        Self {
            name,
            events,
            first_boot: false,
            slow_disks: &[],
            prompt: None,
            learners: 0,
            slots: 1,
            rounds: 2,
            link_capacity: 2,
        }
    }
}

use Event::{Attack, Clear, Crash, CrashAll, Read, Repeat, Rollback, Tick, Wipe};

const ALL: &[usize] = &[0, 1, 2];

/// Quick enough for every test run.
pub const SMALL: &[Bounds] = &[
    Bounds { rounds: 4, link_capacity: 4, ..Bounds::new("three rivals", &[Attack(0), Attack(1), Attack(2)]) },
    Bounds { slow_disks: ALL, ..Bounds::new("two rivals, slow disks", &[Attack(0), Attack(1)]) },
    Bounds::new("an attack against two clears", &[Attack(0), Clear(1), Clear(2), Tick(0)]),
    Bounds::new("a clear that outdates another", &[Clear(0), Clear(1), Clear(2), Tick(0)]),
    Bounds::new("a read, a repeated message", &[Attack(0), Read(2), Repeat]),
    Bounds { link_capacity: 1, ..Bounds::new("a wipe, two rivals", &[Attack(0), Attack(2), Wipe(1)]) },
    Bounds { link_capacity: 1, ..Bounds::new("a rollback, a read", &[Attack(0), Read(2), Rollback(1)]) },
    Bounds {
        slow_disks: &[1],
        link_capacity: 1,
        ..Bounds::new("a crash before a sync, a read", &[Attack(0), Read(2), Crash(1)])
    },
];

pub const LARGE: &[Bounds] = &[
    Bounds {
        slow_disks: ALL,
        rounds: 4,
        link_capacity: 3,
        ..Bounds::new("three rivals, slow disks", &[Attack(0), Attack(1), Attack(2)])
    },
    Bounds {
        slots: 2,
        ..Bounds::new("three rivals, two slots, a read", &[Attack(0), Attack(1), Attack(2), Read(2)])
    },
    Bounds::new("two rivals, the lower wiped", &[Attack(0), Attack(2), Wipe(0)]),
    Bounds::new("two rivals, the higher rolled back", &[Attack(0), Attack(2), Rollback(2)]),
    Bounds::new("two rivals, the third wiped", &[Attack(0), Attack(2), Wipe(1)]),
    Bounds {
        slow_disks: &[0],
        ..Bounds::new("two rivals, one crashes before a sync", &[Attack(0), Attack(2), Crash(0)])
    },
    Bounds {
        learners: 1,
        link_capacity: 1,
        ..Bounds::new("two rivals, a wipe, a learner", &[Attack(0), Attack(2), Wipe(1)])
    },
    Bounds {
        link_capacity: 1,
        ..Bounds::new("two wipes in turn, a read", &[Attack(0), Wipe(0), Wipe(1), Read(2)])
    },
    Bounds { first_boot: true, ..Bounds::new("first boot", &[Attack(0)]) },
    Bounds { prompt: Some(1), ..Bounds::new("total restart, two rivals", &[Attack(0), Attack(2), CrashAll]) },
];
