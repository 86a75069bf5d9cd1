//! Attacks: one victim, in the region whose group confirmed the flood.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::names::{CellName, RegionName, VantageId};
use crate::run::Size;
use crate::time::{LEASE, UnixMs};
use crate::wire::CellTag;

/// Names an attack by the verdict that began it, and its place there: `r3-8-1`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct AttackId {
    pub region: RegionName,
    pub seq: u64,
    /// From 1.
    pub place: u32,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("an attack's id looks like r3-8-1")]
pub struct BadAttackId;

impl fmt::Display for AttackId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}-{}", self.region, self.seq, self.place))
    }
}

impl FromStr for AttackId {
    type Err = BadAttackId;

    fn from_str(text: &str) -> Result<Self, BadAttackId> {
        let parse = || {
            let (rest, place) = text.rsplit_once('-')?;
            let (region, seq) = rest.rsplit_once('-')?;
            Some(Self { region: region.parse().ok()?, seq: seq.parse().ok()?, place: place.parse().ok()? })
        };
        parse().ok_or(BadAttackId)
    }
}

impl utoipa::PartialSchema for AttackId {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        <String as utoipa::PartialSchema>::schema()
    }
}

impl ToSchema for AttackId {}

impl From<AttackId> for String {
    fn from(id: AttackId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for AttackId {
    type Error = BadAttackId;

    fn try_from(text: String) -> Result<Self, BadAttackId> {
        text.parse()
    }
}

/// An attack as `GET /v1/attacks` gives it: what its verdicts say, and its size now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Attack {
    pub id: AttackId,
    pub region: RegionName,
    /// Null if a cell's links show a flood with no victim.
    #[schema(value_type = Option<String>)]
    pub victim: Option<IpNet>,
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    pub vectors: Vec<Vector>,
    pub source_ports: Vec<u16>,
    pub basis: Basis,
    pub slow: bool,
    pub began_ms: UnixMs,
    /// Null while it is open.
    pub ended_ms: Option<UnixMs>,
    /// Its size now. Zero once no judge sees the flood.
    pub pps: u64,
    pub bps: u64,
    pub peak_pps: u64,
    pub peak_bps: u64,
    /// The plain sum of what its entrances report now. One router can inflate it, unlike `pps`, and it is never
    /// below that.
    #[serde(default)]
    pub reported_pps: u64,
    #[serde(default)]
    pub reported_bps: u64,
    #[serde(default)]
    pub peak_reported_pps: u64,
    #[serde(default)]
    pub peak_reported_bps: u64,
    pub routers: u32,
    /// The loudest first, and 32 at most.
    pub entrances: Vec<VantageId>,
    /// Each entrance's own figure now. Empty once no judge sees the flood.
    pub entrance_rates: Vec<Entrance>,
}

impl Attack {
    /// Both of its sizes now.
    pub fn size(&self) -> Size {
        Size::of_figures((self.pps, self.bps), (Some(self.reported_pps), Some(self.reported_bps)))
    }

    pub fn peak(&self) -> Size {
        Size::of_figures(
            (self.peak_pps, self.peak_bps),
            (Some(self.peak_reported_pps), Some(self.peak_reported_bps)),
        )
    }
}

/// The answer to `GET /v1/attacks`, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttackPage<A = Attack> {
    pub attacks: Vec<A>,
    /// A stream that is resumed from this goes on from the answer.
    pub cursor: String,
    /// Pass it as `before` for the next page. Null on the last.
    pub next: Option<AttackId>,
    /// Present, and true, if the page may lack attacks that began or ended in a slot which every server has lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
    /// On a search's first page: its newest 100 times in which a flood could have gone unseen. Absent if there is none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unwatched: Vec<Unwatched>,
}

/// A time in which no collector heard enough of some cells' routers to find a flood.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unwatched {
    pub region: RegionName,
    /// Each was unwatched for all of that time, or a part of it.
    pub cells: BTreeSet<CellName>,
    pub from_ms: UnixMs,
    /// Null while it lasts.
    pub until_ms: Option<UnixMs>,
}

/// What a flood is made of. Stored by its place in this list, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Vector {
    Syn,
    SynAck,
    Ack,
    Rst,
    /// Other TCP.
    Tcp,
    /// UDP that none of the reflectors below explains.
    Udp,
    Icmp,
    Gre,
    /// Another IP protocol.
    Other,
    /// Fragments that no reflector explains.
    Fragment,
    /// More of the normal mix.
    Volume,
    /// Many sources with one source port, which is none of those below.
    Reflection,
    Qotd,
    Chargen,
    Dns,
    Tftp,
    Portmap,
    Ntp,
    Netbios,
    Snmp,
    Cldap,
    Rip,
    Mssql,
    Ssdp,
    Ard,
    Rdp,
    WsDiscovery,
    Mdns,
    Coap,
    Ubiquiti,
    Memcached,
}

/// The UDP services that attackers use as amplifiers, by source port.
pub const REFLECTORS: [(u16, Vector); 19] = [
    (17, Vector::Qotd),
    (19, Vector::Chargen),
    (53, Vector::Dns),
    (69, Vector::Tftp),
    (111, Vector::Portmap),
    (123, Vector::Ntp),
    (137, Vector::Netbios),
    (161, Vector::Snmp),
    (389, Vector::Cldap),
    (520, Vector::Rip),
    (1434, Vector::Mssql),
    (1900, Vector::Ssdp),
    (3283, Vector::Ard),
    (3389, Vector::Rdp),
    (3702, Vector::WsDiscovery),
    (5353, Vector::Mdns),
    (5683, Vector::Coap),
    (10001, Vector::Ubiquiti),
    (11211, Vector::Memcached),
];

/// Which test confirmed an attack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Basis {
    /// The trimmed sum of the victim's guard.
    Guard,
    /// The trimmed sum of a cell.
    Cell,
    /// A cell's whole links, with no victim.
    Links,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct Rate {
    pub pps: u64,
    pub bps: u64,
}

impl Rate {
    /// The plain sum of some figures, each with whether it is of a guard. A guard sees again what has come in through
    /// the other routers, so the two kinds are added up apart, and the larger sum stands.
    pub fn reported(figures: impl IntoIterator<Item = (Self, bool)>) -> Self {
        let (mut entering, mut guarded) = (Self::default(), Self::default());
        for (Self { pps, bps }, is_of_guard) in figures {
            let sum = if is_of_guard { &mut guarded } else { &mut entering };
            *sum = Self { pps: sum.pps.saturating_add(pps), bps: sum.bps.saturating_add(bps) };
        }
        entering.at_least(guarded)
    }

    /// The larger of each figure.
    pub fn at_least(self, other: Self) -> Self {
        Self { pps: self.pps.max(other.pps), bps: self.bps.max(other.bps) }
    }
}

/// One router's own figure for a flood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
pub struct Entrance {
    pub vantage: VantageId,
    pub pps: u64,
    pub bps: u64,
}

impl Entrance {
    pub fn rate(&self) -> Rate {
        Rate { pps: self.pps, bps: self.bps }
    }
}

/// What enters through one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CellSize {
    /// The first vantage on its roster.
    pub cell: VantageId,
    /// A hash of how the region's routers are divided into cells. Only the cells of one division share no packet.
    pub division: u32,
    pub rate: Rate,
    pub routers: u32,
    /// When the flood was first and last seen there.
    pub since: UnixMs,
    pub seen: UnixMs,
}

/// By how much two cells can differ in dating one moment.
const DATING_ERROR: Duration = Duration::from_millis(100);

impl CellSize {
    /// The rates and the routers of the largest set that was flooded at once. A cell's figure outlasts its flood,
    /// which may have moved on to another.
    pub fn sum<'a>(cells: impl IntoIterator<Item = &'a Self, IntoIter: Clone>) -> (Rate, u32) {
        let cells = cells.into_iter();
        let beside = |last: &Self| Self::add(cells.clone().filter(|cell| cell.was_flooded_at(last.since)));
        cells.clone().map(beside).max().unwrap_or_default()
    }

    /// Whether its flood began about then, or lasted through it.
    fn was_flooded_at(&self, at: UnixMs) -> bool {
        self.since <= at && (at <= self.since + DATING_ERROR || at + DATING_ERROR < self.seen)
    }

    fn add<'a>(cells: impl Iterator<Item = &'a Self>) -> (Rate, u32) {
        cells.fold(Default::default(), |(Rate { pps, bps }, routers), cell| {
            let rate =
                Rate { pps: pps.saturating_add(cell.rate.pps), bps: bps.saturating_add(cell.rate.bps) };
            (rate, cell.routers.saturating_add(routers))
        })
    }
}

/// The most entrances that a flood lists, loudest first.
pub const MAX_ENTRANCES: usize = 32;

/// A flood that a judge has confirmed. Its times come from the senders' stamps, at a rank that the
/// tolerated liars cannot move, and never from a server's clock.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flood {
    /// None if the basis is `Links`.
    pub victim: Option<IpNet>,
    pub customer: Option<SmolStr>,
    /// Sorted, without repeats.
    pub vectors: Vec<Vector>,
    /// The source ports of the reflectors among `vectors`.
    pub source_ports: Vec<u16>,
    pub basis: Basis,
    /// How many routers see it.
    pub routers: u32,
    pub entrances: Vec<Entrance>,
    /// The best estimate of its size now.
    pub rate: Rate,
    /// The parts of that which may be added to those of other cells.
    pub cells: Vec<CellSize>,
    /// Whether only cached flows show it.
    pub is_slow: bool,
    /// When it began.
    pub since: UnixMs,
    /// The end of the newest evidence.
    pub seen: UnixMs,
}

/// A judge's word that an open attack may end: its groups' quorums were heard and showed no flood,
/// for as long as an end needs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Calm {
    pub victim: IpNet,
    /// The attack's date. A judge that is cut off may still speak of the last attack on that victim.
    pub began: UnixMs,
    /// When the flood was last seen, or when this judge began to watch.
    pub since: UnixMs,
    /// Whether this judge saw the flood, or a collector remembers it.
    pub was_seen: bool,
    /// The end of the newest evidence.
    pub seen: UnixMs,
    /// The cells in which it knows better than a judge that holds the attack.
    pub vouches: Vec<Vouch>,
    /// Whether it has only given up waiting for the witnesses. It may not know how lately others saw the flood.
    pub is_lapsed: bool,
}

/// For how long silent witnesses hold an attack open.
pub const SILENCE_HOLDS: Duration = Duration::from_secs(600);

/// A judge's word that an open attack must not end, since too many of its witnesses are not heard to be calm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hold {
    pub victim: IpNet,
    /// The attack's date.
    pub began: UnixMs,
    /// Where they are.
    pub cell: CellTag,
    /// When the first of them to fall silent carried the flood. None unless this judge has seen it.
    pub carried: Option<UnixMs>,
}

/// A judge has heard calm from those in a cell who carried a flood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vouch {
    pub cell: CellTag,
    /// From when until when it saw who did. None if it hears nearly the whole cell, and need not know.
    pub watched: Option<(UnixMs, UnixMs)>,
}

impl Vouch {
    /// Whether the judge that holds the attack must be deaf, and not its witnesses silent.
    pub fn lifts(&self, hold: &Hold) -> bool {
        let knows = |((from, until), carried): ((UnixMs, UnixMs), UnixMs)| {
            from <= carried + LEASE && carried <= until + LEASE
        };
        self.cell == hold.cell && self.watched.zip(hold.carried).is_none_or(knows)
    }
}

/// A flood that is there only with its group's loudest routers. Liars can make one, so it is never recorded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Unconfirmed {
    #[schema(value_type = String)]
    pub victim: IpNet,
    /// How many routers see it.
    pub vantages: u32,
    pub bps: u64,
}

/// What a judge has to say about one region's victims since it last spoke.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VictimNews {
    pub region: RegionName,
    /// A new flood or vector at once, and again in each tick until it is recorded. After that about
    /// twice a second, for as long as it lasts.
    pub floods: Vec<Flood>,
    /// As soon as one holds, and then about four times a second until the attack has ended.
    pub calms: Vec<Calm>,
    /// As often, from soon after a flood was last seen.
    pub holds: Vec<Hold>,
    /// The best-supported ones, about four times a second. None leaves the last list standing.
    pub unconfirmed: Option<Vec<Unconfirmed>>,
}

/// What the ledger holds about a victim, as the node tells its judges.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recorded {
    /// An attack is open, with this as its latest record. Said again when that changes.
    Open(Flood),
    Ended {
        victim: IpNet,
        at: UnixMs,
    },
}
