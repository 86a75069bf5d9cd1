//! What servers and senders say to each other. A datagram holds a list of [`Request`]s or of [`Item`]s.
//!
//! A sender greets every server about once a second, which tells the server where to send its requests. Each request and
//! each item stands by itself, so any datagram may be lost. A server asks again for whatever it still lacks.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use floodwatch_model::headers::Header;
use floodwatch_model::names::VantageId;
use floodwatch_model::shape::Class;
use floodwatch_model::time::UnixMs;
use floodwatch_model::traffic::Measure;
use floodwatch_model::wire::budget::Budget;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::load::{Account, Load};

/// What a datagram has room for, beside its header, its encryption and the length of its list.
const PAGE_BYTES: usize = 1320;
/// In IPv4.
const HEADERS_PER_PAGE: f32 = 28.0;
/// A datagram counts only within this long of its stamp. The senders of a very large fleet greet once in 16 s.
pub const STAMP_LIFE: Duration = Duration::from_secs(40);
/// How far back a sender remembers its traffic.
pub const REACH: Duration = Duration::from_secs(660);
/// A sender drops a watch that has not been repeated for this long.
pub const WATCH_LEASE: Duration = Duration::from_millis(2500);
/// Enough to tell a rule that matches 0.3% of the calm traffic from one that matches 1%.
pub const CALM_HEADERS: usize = 1024;
/// So many steps before an attack are in its chart.
pub const PRELUDE_STEPS: u64 = 60;
/// An attack's date may be a little late, so traffic counts as calm only up to this long before it.
pub const ONSET_MARGIN: Duration = Duration::from_secs(1);
/// A statement's or an answer's rows are sent in parts of this many, which fit a datagram whatever they hold.
pub const STATEMENT_ROWS: usize = 64;
pub const ANSWER_ROWS: usize = 32;
/// Traffic counts for the graphs until it is this old. Flow caches export it within two minutes.
pub const LATEST: Duration = Duration::from_secs(240);

/// The routers of one cell that send to the same collectors, named by the lowest of them. Twins both report on a set,
/// so a server takes one account of each set, and adds up only different sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RouterSet(pub VantageId);

/// A header, and the router that sampled it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub set: RouterSet,
    pub vantage: VantageId,
    pub header: Header,
}

/// A server's own number for one of its watches.
pub type WatchId = u16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Watch(Watch),
    /// Send these parts of a statement that was offered.
    Fetch {
        statement: u32,
        parts: Vec<u16>,
    },
    /// Offer that statement no more.
    Dismiss {
        statement: u32,
    },
    Ask {
        number: u32,
        query: Query,
    },
}

/// Send the headers of a victim's traffic.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    pub id: WatchId,
    pub victim: IpNet,
    pub began: UnixMs,
    pub ended: Option<UnixMs>,
    /// The server has this sender's headers from up to here.
    pub held_until: UnixMs,
    /// Send many, and at once: rules are mined from them.
    pub is_close: bool,
    pub lacks_prelude: bool,
    pub lacks_calm: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Query {
    Top(Measure),
    Address(IpAddr),
}

/// What a row of an answer counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Host(IpAddr),
    Prefix(IpNet),
    Customer(Account),
    /// These three are about the address that was asked for.
    Class(Class),
    Baseline(Class),
    Router(VantageId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Header(WatchId, Sighting),
    /// So many calm headers follow, which stand for that much time. They replace any earlier ones.
    Calm {
        watch: WatchId,
        count: u16,
        seconds: f32,
    },
    CalmHeader(WatchId, Sighting),
    /// The victim's traffic before the attack, the latest step first, as far back as the sender was running.
    Prelude {
        watch: WatchId,
        set: RouterSet,
        loads: Vec<Load>,
    },
    Interface(Interface),
    Offer(Offer),
    Statement {
        statement: u32,
        part: u16,
        rows: Vec<(Account, Load)>,
    },
    Answer {
        number: u32,
        part: u16,
        parts: u16,
        rows: Vec<(RouterSet, Subject, Load)>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interface {
    pub vantage: VantageId,
    pub ifindex: u32,
    pub name: Option<String>,
    /// Whether the router's export can say that a packet was dropped.
    pub marks_discards: bool,
}

/// Offers a statement: each customer's traffic through some routers in one step. Records that come late go into a further
/// statement for that step, which adds to the first.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub statement: u32,
    pub set: RouterSet,
    /// Unix time, in steps.
    pub step: u64,
    pub pps: u64,
    pub parts: u16,
}

/// What a sender may send to each server: an eighth as much again as its budget for reports.
pub fn pages_per_s(budget: Budget) -> f32 {
    budget.per_second() as f32 / 8.0
}

pub fn headers_per_s(budget: Budget) -> f32 {
    pages_per_s(budget) * HEADERS_PER_PAGE
}

/// Takes as many as fit one datagram.
pub fn next_page<T: Serialize>(queue: &mut VecDeque<T>) -> Vec<T> {
    let mut bytes = 0;
    let fitting = queue.iter().take_while(|&message| {
        bytes += floodwatch_model::wire::runs::encoded_len(message);
        bytes <= PAGE_BYTES
    });
    let count = fitting.count();
    assert!(count > 0 || queue.is_empty(), "each message fits a datagram");
    queue.drain(..count).collect()
}
