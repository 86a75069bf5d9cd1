//! The bounds within which small clusters are checked exhaustively.
//!
//! Each event listed happens at most once, at any moment and in any order. Every message may be
//! lost, or overtaken by any number of others.

use crate::server::Change;

/// The members are numbered from 0, and the learners after them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// Each member's proposal differs, and a higher member's outbids.
    Propose(usize),
    Force(usize, Change),
    Read(usize),
    Tick(usize),
    /// Restarts with its disk whole.
    Crash(usize),
    /// Restarts with an empty disk.
    Wipe(usize),
    /// Restarts with its disk as it was when all were first ready.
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
    /// Otherwise all servers are ready, with only the founding slot.
    pub first_boot: bool,
    /// A change that every server has learned before the first event.
    pub after: Option<Change>,
    pub members: usize,
    /// Members whose syncs are steps of their own, so that a crash can undo them. Others sync at once.
    pub slow_disks: &'static [usize],
    /// Members to which every message comes at once. They make room for more members, or more recoveries.
    pub prompt: &'static [usize],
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
            after: None,
            members: 3,
            slow_disks: &[],
            prompt: &[],
            learners: 0,
            slots: 1,
            rounds: 2,
            link_capacity: 2,
        }
    }
}

use Change::{Add, Fence, Remove};
use Event::{Crash, CrashAll, Force, Propose, Read, Repeat, Rollback, Wipe};

const ALL: &[usize] = &[0, 1, 2];

/// Quick enough for every test run.
pub const SMALL: &[Bounds] = &[
    Bounds {
        rounds: 4,
        link_capacity: 4,
        ..Bounds::new("three rivals", &[Propose(0), Propose(1), Propose(2)])
    },
    Bounds { slow_disks: ALL, ..Bounds::new("two rivals, slow disks", &[Propose(0), Propose(1)]) },
    Bounds::new("a read, a repeated message", &[Propose(0), Read(2), Repeat]),
    Bounds { link_capacity: 1, ..Bounds::new("a wipe, two rivals", &[Propose(0), Propose(2), Wipe(1)]) },
    Bounds { link_capacity: 1, ..Bounds::new("a rollback, a read", &[Propose(0), Read(2), Rollback(1)]) },
    Bounds {
        slow_disks: &[1],
        link_capacity: 1,
        ..Bounds::new("a crash before a sync, a read", &[Propose(0), Read(2), Crash(1)])
    },
    Bounds {
        slots: 2,
        link_capacity: 1,
        ..Bounds::new("a fence, a rival, a read", &[Force(0, Fence(2)), Propose(1), Read(2)])
    },
];

pub const LARGE: &[Bounds] = &[
    Bounds {
        slow_disks: ALL,
        rounds: 4,
        link_capacity: 3,
        ..Bounds::new("three rivals, slow disks", &[Propose(0), Propose(1), Propose(2)])
    },
    Bounds {
        slots: 2,
        ..Bounds::new("three rivals, two slots, a read", &[Propose(0), Propose(1), Propose(2), Read(2)])
    },
    Bounds::new("two rivals, the lower wiped", &[Propose(0), Propose(2), Wipe(0)]),
    Bounds::new("two rivals, the higher rolled back", &[Propose(0), Propose(2), Rollback(2)]),
    Bounds::new("two rivals, the third wiped", &[Propose(0), Propose(2), Wipe(1)]),
    Bounds {
        slow_disks: &[0],
        ..Bounds::new("two rivals, one crashes before a sync", &[Propose(0), Propose(2), Crash(0)])
    },
    Bounds {
        learners: 1,
        link_capacity: 1,
        ..Bounds::new("two rivals, a wipe, a learner", &[Propose(0), Propose(2), Wipe(1)])
    },
    Bounds {
        link_capacity: 1,
        ..Bounds::new("two wipes in turn, a read", &[Propose(0), Wipe(0), Wipe(1), Read(2)])
    },
    Bounds { first_boot: true, prompt: &[1], ..Bounds::new("first boot", &[Propose(0)]) },
    Bounds { first_boot: true, prompt: &[0], ..Bounds::new("first boot, the founder prompt", &[Propose(0)]) },
    Bounds { prompt: &[1], ..Bounds::new("total restart, two rivals", &[Propose(0), Propose(2), CrashAll]) },
    Bounds {
        slots: 2,
        link_capacity: 1,
        ..Bounds::new("a fence, a rival, a wipe", &[Force(0, Fence(2)), Propose(1), Wipe(0)])
    },
    Bounds {
        slots: 2,
        link_capacity: 1,
        ..Bounds::new("rival fences, a wipe", &[Force(0, Fence(2)), Force(2, Fence(1)), Wipe(0)])
    },
    Bounds {
        after: Some(Fence(2)),
        slots: 2,
        link_capacity: 1,
        ..Bounds::new(
            "a readmission, a proposal, a wipe, a read",
            &[Force(0, Add(2)), Propose(2), Wipe(0), Read(1)],
        )
    },
    Bounds {
        after: Some(Fence(2)),
        slots: 2,
        link_capacity: 1,
        ..Bounds::new(
            "a readmission, a proposal, a rollback, a read",
            &[Force(0, Add(2)), Propose(2), Rollback(0), Read(1)],
        )
    },
    Bounds {
        learners: 1,
        slots: 2,
        link_capacity: 1,
        ..Bounds::new("a fourth member added, a rival", &[Force(0, Add(3)), Propose(1)])
    },
    Bounds {
        members: 4,
        link_capacity: 1,
        prompt: &[1],
        ..Bounds::new("four members, two rivals", &[Propose(0), Propose(3)])
    },
    Bounds {
        members: 4,
        link_capacity: 1,
        prompt: &[2],
        ..Bounds::new("four members, a removal, a wipe", &[Force(0, Remove(3)), Wipe(1)])
    },
    Bounds {
        members: 5,
        link_capacity: 1,
        prompt: &[1, 2, 4],
        ..Bounds::new(
            "five members, a fence, a rival, two wipes",
            &[Force(0, Fence(4)), Propose(3), Wipe(0), Wipe(3)],
        )
    },
];
