//! Attacks: one victim, in the region whose group confirmed the flood.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::names::{CellName, RegionName, VantageId};
use crate::remarks::Dismissal;
use crate::run::Size;
use crate::time::UnixMs;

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
    /// Present if its end has moved `began_ms` back: the date that it had while it was open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_began_ms: Option<UnixMs>,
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
    /// Its size now without each group's f loudest routers, or zero if that is not known. The API has only its peak, in
    /// `/v1/growth`.
    #[serde(skip)]
    pub trimmed: Rate,
    /// `reported_bps` before it was cut down to the recorded peak, or zero if that is not known. A thin flood's peak is a
    /// lower bound for its first 20 s, so only this figure adds up to a campaign's size.
    #[serde(skip)]
    pub measured_bps: u64,
    pub routers: u32,
    /// The loudest first, and 32 at most.
    pub entrances: Vec<VantageId>,
    /// Each entrance's own figure now. Empty once no judge sees the flood.
    pub entrance_rates: Vec<Entrance>,
    /// For an alarm on whole links that only came before its victim's name: the attack on that victim. Both are one flood.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub explained_by: Option<AttackId>,
    /// Who has called it a false alarm, and when. Absent if nobody has, or if it has outgrown that dismissal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dismissed: Option<Dismissal>,
}

impl Attack {
    /// The date in its first verdict. That never changes, so with the id it names the attack across restored ledgers.
    pub fn first_began(&self) -> UnixMs {
        self.first_began_ms.unwrap_or(self.began_ms)
    }

    /// Takes the start that its end gives, if it gives one.
    pub fn restate(&mut self, began_ms: Option<UnixMs>) {
        if let Some(began_ms) = began_ms {
            (self.first_began_ms, self.began_ms) = (Some(self.first_began()), began_ms);
        }
    }

    /// Both of its sizes now.
    pub fn size(&self) -> Size {
        Size::of_figures((self.pps, self.bps), (Some(self.reported_pps), Some(self.reported_bps)))
    }

    /// Its reported size now, for sums over many attacks.
    pub fn measured(&self) -> Rate {
        self.size().reported.at_least(Rate { pps: 0, bps: self.measured_bps })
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
    /// At a hub: for each region of a zone that it cannot vouch for, the `seq` of the last verdict that it has copied.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub copied: BTreeMap<RegionName, u64>,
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

/// The most entrances that a flood lists, loudest first.
pub const MAX_ENTRANCES: usize = 32;

/// For how long silent witnesses hold an attack open.
pub const SILENCE_HOLDS: Duration = Duration::from_secs(600);

/// A flood that is there only with its group's loudest routers. Liars can make one, so it is never recorded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Unconfirmed {
    #[schema(value_type = String)]
    pub victim: IpNet,
    /// How many routers see it.
    pub vantages: u32,
    pub bps: u64,
}
