//! What servers and senders say to each other. A datagram holds a list of [`Request`]s or of [`Item`]s.
//!
//! A sender greets every server about once a second, which tells the server where to send its requests. Each request and
//! each item stands by itself, so any datagram may be lost or repeated. An answer is a whole sample, never an addition to
//! an earlier one, so neither side need know what the other has.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::explain::GroupTrials;
use floodwatch_model::flowspec::Match;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Period, VectorSet};
use floodwatch_model::time::UnixMs;
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::runs::encoded_len;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::header::Header;
use crate::profile::{RouterSet, Side};
use crate::rates::RouterRate;
use crate::series::{Series, Step};
use crate::traffic::wire::{Ask, Part};

/// What a datagram has room for, beside its header, its encryption and the length of its list.
const PAGE_BYTES: usize = 1320;
/// A datagram counts only within this long of its stamp. The senders of a very large fleet greet once in 16 s.
pub const STAMP_LIFE: Duration = Duration::from_secs(40);
/// How far back a sender remembers its traffic.
pub const REACH: Duration = Duration::from_secs(660);
/// A sender drops an open attack's watch, with its headers, once no request has named it for this long.
pub const WATCH_LEASE: Duration = Duration::from_secs(120);
/// An attack's dates may be a little off, so its samples are taken from this much before and after.
pub const DATE_MARGIN: Duration = Duration::from_millis(250);
/// So a share is right to within 3 points, 19 times in 20.
pub const PROFILE_HEADERS: usize = 1024;
/// What a sender gives of a victim's present traffic, and of its calm. A service with 1% of that has some 8 headers.
pub const RECENT_HEADERS: usize = 300;
pub const CALM_HEADERS: usize = 840;
/// Several pieces fill a datagram, so small answers can share one.
pub const PIECE_HEADERS: usize = 6;
/// So many of each fit a datagram.
pub const STEPS_IN_ITEM: usize = 220;
pub const RATES_IN_ITEM: usize = 36;
pub const ROUTERS_IN_REQUEST: usize = 256;
/// An answer has the rates of so many routers at most.
pub const MOST_RATES: usize = 2048;
/// So many datagrams can be saved up, which is enough for a whole profile in IPv6.
pub const BURST_PAGES: u32 = 80;
/// An answer names so many of its interfaces at most.
pub const MOST_NAMES: usize = 32;
const MOST_PAGES_PER_S: f64 = 1024.0;
const MOST_SOURCE_PORTS: usize = 16;
/// About as many routers as a page of link reports holds.
const ROUTERS_IN_PAGE: usize = 168;

/// A restore can give an id to another attack, which then has another date.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttackKey {
    pub began: UnixMs,
    pub id: AttackId,
}

impl AttackKey {
    pub fn of(attack: &Attack) -> Self {
        Self { began: attack.first_began(), id: attack.id.clone() }
    }
}

/// Keep a sample of an attack's packets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    pub attack: AttackKey,
    pub ended: Option<UnixMs>,
    pub victim: IpNet,
    /// The one for whom the attack began.
    pub customer: Option<SmolStr>,
    pub vectors: VectorSet,
    pub source_ports: Vec<u16>,
    /// Keep a whole profile's worth, however many attacks there are.
    pub is_detailed: bool,
}

impl Watch {
    /// None for an attack with no victim.
    pub fn of(attack: &Attack, is_detailed: bool) -> Option<Self> {
        Some(Self {
            attack: AttackKey::of(attack),
            ended: attack.ended_ms,
            victim: attack.victim?,
            customer: attack.customer.clone(),
            vectors: attack.vectors.iter().copied().collect(),
            source_ports: attack.source_ports.iter().copied().take(MOST_SOURCE_PORTS).collect(),
            is_detailed,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Watch(Watch),
    /// It sets up or renews that watch too.
    Ask(Watch, Question),
    /// Sum these routers apart from others. Only a collector whose routers have different twins is told that.
    Set(RouterSet, Vec<VantageId>),
    /// Send these parts of a statement of traffic, in place of any that are still to be sent.
    Statement(Ask),
    /// For a collector's trackers, and not for its publisher.
    Explain(IpAddr),
    /// Its subject is a [`Subject::Search`], which needs no watch.
    Search(Question),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// Each is higher than the server's last to that sender.
    pub number: u64,
    pub subject: Subject,
    pub most_headers: u16,
    /// Whether a reader waits for it.
    pub is_urgent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The flood from its beginning. For the archive, its steps come with it.
    Whole,
    /// The flood's last seconds.
    Latest,
    /// What was offered and discarded, step by step.
    Steps,
    /// What each router has lately offered and discarded.
    Rates,
    /// All that the victim gets now, flood or not.
    Recent,
    /// All that the victim got before the attack, in any region.
    Calm,
    /// The same, asked only in the attack's region, so that no distant sender holds up a flood's first rules.
    NearbyCalm,
    Search(Search),
}

/// Asks for the calm traffic to a prefix, whether or not an attack on it is known here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Search {
    pub prefix: IpNet,
    /// When a flood began. Without it, the calm ends [`TIME_TO_NAME`](crate::header::TIME_TO_NAME) ago.
    pub before: Option<UnixMs>,
    /// Asks for a header for each address and router at which this matches, in place of a sample of everything.
    #[serde(with = "in_words")]
    pub rule: Option<Match>,
}

/// A match leaves out the fields that are not set, which a format without names cannot read back.
mod in_words {
    use floodwatch_model::flowspec::{Match, Rule};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    pub fn serialize<S: Serializer>(filter: &Option<Match>, to: S) -> Result<S::Ok, S::Error> {
        filter.map(|filter| Rule { filter, rate_bps: None }.to_string()).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Match>, D::Error> {
        let parse = |words: String| words.parse().map(|rule: Rule| rule.filter).map_err(de::Error::custom);
        Option::deserialize(from)?.map(parse).transpose()
    }
}

impl Subject {
    /// In an answer about a victim's traffic, a header weighs the packets that it stands for in this long.
    pub const RATE_PERIOD: Duration = Duration::from_hours(1);

    /// How many headers a reader gets. Even an answer with none has a piece.
    pub(crate) fn headers(self) -> usize {
        match self {
            Self::Whole => PROFILE_HEADERS,
            Self::Latest => PROFILE_HEADERS / 4,
            Self::Steps | Self::Rates => 1,
            Self::Recent => RECENT_HEADERS,
            Self::Calm | Self::NearbyCalm | Self::Search(_) => CALM_HEADERS,
        }
    }

    pub(crate) fn is_traffic(self) -> bool {
        self == Self::Recent || self.is_calm()
    }

    pub(crate) fn is_calm(self) -> bool {
        matches!(self, Self::Calm | Self::NearbyCalm | Self::Search(_))
    }

    /// Whether its answer is a list, of which no part stands for another.
    pub(crate) fn is_trial(self) -> bool {
        matches!(self, Self::Search(Search { rule: Some(_), .. }))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    /// The name of an interface in that question's answer. It goes before the pieces.
    Interface {
        question: u64,
        vantage: VantageId,
        ifindex: u32,
        name: String,
    },
    Piece(Piece),
    /// These go before that question's pieces too.
    Steps(u64, Stretch),
    Rates(u64, Vec<RouterRate>),
    /// The steps for which the sender holds statements of traffic.
    ClosedSteps(Range<u64>),
    Statement(Part),
    /// For whoever has asked to explain that address, and not for the subscriber.
    Explained(IpAddr, GroupTrials),
    /// Routers whose calm traffic the sender has had. These go before that question's pieces.
    Heard(u64, Vec<VantageId>),
}

/// Some of the steps of one set of routers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stretch {
    /// Any router of the set.
    pub router: VantageId,
    pub side: Side,
    /// How many steps come before these.
    pub first: u16,
    pub series: Series,
    /// The same steps with only the attack's customer's traffic, unless that is all. They share a datagram, or the loss of
    /// one would pass the whole for the customer's.
    pub own: Option<Vec<Option<Step>>>,
}

/// An answer's headers are shuffled, so any of its pieces are a fair sample of all. An empty answer has one piece.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub question: u64,
    pub place: u8,
    pub count: u8,
    /// The time in which the sender was sampling the flood. For a calm, its later half.
    pub period: Period,
    pub headers: Vec<Header>,
}

/// What a sender may send to each server: an eighth as much again as its budget for reports.
pub fn pages_per_s(budget: Budget, routers: usize) -> f64 {
    let link_pages = routers.div_ceil(ROUTERS_IN_PAGE).max(1);
    (f64::from(budget.per_second()) * link_pages as f64 / 8.0).min(MOST_PAGES_PER_S)
}

/// Where the budget is small there are very many senders, so those greet less often.
pub fn greeting_period(pages_per_s: f64, servers: usize) -> Duration {
    Duration::from_secs_f64((16.0 / pages_per_s).max(servers as f64 / 16.0).clamp(1.0, 16.0))
}

/// Takes as many as fit one datagram.
pub fn next_page<T: Serialize>(queue: &mut VecDeque<T>) -> Vec<T> {
    let mut bytes = 0;
    let fitting = queue.iter().take_while(|&message| {
        bytes += encoded_len(message);
        bytes <= PAGE_BYTES
    });
    let count = fitting.count();
    assert!(count > 0 || queue.is_empty(), "each message fits a datagram");
    queue.drain(..count).collect()
}
