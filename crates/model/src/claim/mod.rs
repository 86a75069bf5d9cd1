//! What a sender says about the destinations that may be flooded. A liar may put anything in any field.
//!
//! A page is a list of the routers that the sender cannot hear, and then claims, each in postcard's
//! encoding. Times are ages behind the page's stamp.

mod shape;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

pub use self::shape::{CLASSES, Class, FULL_SEGMENT, Shape};
use crate::attack::Vector;
use crate::groups::Guard;
use crate::names::VantageId;

/// The longest page of claims.
pub const MAX_PAGE: usize = 1200;
/// The lengths of time in which samples are counted. The clock sets them, so no liar can stretch one.
pub const WINDOWS_MS: [u32; 4] = [150, 600, 2400, 9600];
pub const LONGEST_MS: u32 = WINDOWS_MS[WINDOWS_MS.len() - 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a page of claims cannot be read")]
pub struct BadPage;

/// All that one sender has to say about one destination. It replaces the sender's last claim on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// A host, or a block of addresses in which carpets are sought.
    pub key: IpNet,
    /// For how long the sender has watched it and seen no flood that it could confirm.
    pub calm_ms: u32,
    /// How long ago it last saw one, if it has since its start. That dates an end which no judge was there for.
    pub flooded_ms: Option<u32>,
    /// Those two are about all of the key. This is how long ago it last saw each narrower carpet in it.
    pub carpets: Vec<(IpNet, u32)>,
    /// Whether the sender has no normal for it, and so may take a standing service for a flood.
    pub is_cold: bool,
    /// None, if no router shows anything. In a block, a group has one for each carpet.
    pub parts: Vec<Part>,
}

/// A set of routers whose samples are added up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Group {
    /// Named by a digest of its members, since a sender and a judge can be a revision apart.
    Guard(u32),
    /// The sender's own.
    Cell,
}

impl Group {
    pub fn of(guard: &Guard) -> Self {
        let fold =
            |sum: u32, vantage: &VantageId| (sum.rotate_left(13) ^ vantage.0).wrapping_mul(0x9e37_79b1);
        Self::Guard(guard.vantages.iter().fold(1, fold))
    }
}

/// What the sender's members of one group show.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub group: Group,
    /// What the rule says of those members alone.
    pub finding: Option<Finding>,
    /// Only if the group has members elsewhere, so that the judge can add them up.
    pub tables: Vec<Table>,
    /// The rise in the destination's traffic, over all of those members.
    pub size: Size,
    /// How many of them see a rise.
    pub routers: u32,
    /// The loudest of them. A guard's members that carry the prefix and see no rise are listed too.
    pub entrances: Vec<(VantageId, Size)>,
    pub is_slow: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    #[serde(with = "coarse")]
    pub pps: f32,
    #[serde(with = "coarse")]
    pub bps: f32,
}

/// A flood that passes the rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    /// The key, or the part of it that a carpet covers.
    pub victim: IpNet,
    /// Whether it passes without the f loudest routers.
    pub is_confirmed: bool,
    /// How many of the sender's loudest routers it passes without.
    pub left_out: u32,
    pub vectors: Vec<Vector>,
    pub source_ports: Vec<u16>,
    pub first_ms: u32,
    pub latest_ms: u16,
    /// How long it must be gone before that is no longer chance.
    pub hold_ms: u16,
}

/// Each router's samples of one shape, in one window.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub shape: Shape,
    /// A place in [`WINDOWS_MS`].
    pub window: u8,
    pub rows: Vec<Row>,
    /// The normal that belongs to no row, in samples.
    #[serde(with = "coarse")]
    pub normal: f32,
    /// What other traffic explains outside the rows, in samples.
    #[serde(with = "coarse")]
    pub explained: f32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub vantage: VantageId,
    pub samples: u32,
    /// How many samples this router takes of such traffic in a calm window.
    #[serde(with = "coarse")]
    pub normal: f32,
    /// How many more would come with the rise in its other traffic, if all were one harmless service.
    #[serde(with = "coarse")]
    pub explained: f32,
    /// What the samples stand for, above the normal.
    #[serde(with = "coarse")]
    pub packets: f32,
    #[serde(with = "coarse")]
    pub bits: f32,
    /// The traffic had surely begun this long ago.
    pub first_ms: u16,
    /// It surely went on until this long ago.
    pub last_ms: u16,
    /// It was last delivered this long ago.
    pub latest_ms: u16,
    /// A bit for each of [`crate::attack::REFLECTORS`] that it comes from.
    pub reflectors: u32,
    /// Whether the router's export has no TCP flags, so that what passes for acknowledgements may be any TCP.
    pub lacks_flags: bool,
    /// The sources of some of its samples, as digests.
    pub sources: Vec<u16>,
    /// For a block: how many addresses it hits that no other row counts. For a host: how many of its samples have
    /// a source and ports that none of its others has.
    pub spread: u32,
    /// The destinations of some of its samples, each as the 16 bits that follow the key.
    pub hosts: Vec<u16>,
    /// The destinations of its other samples, which only the sender knows.
    #[serde(skip)]
    pub unsent_hosts: Vec<u16>,
}

/// The first and the last of a run of the sender's routers.
pub type Run = (VantageId, VantageId);
/// The most that a page lists.
pub const MOST_RUNS: usize = 32;

/// Tells one set of routers from another. A sender can be a revision ahead of its judge, or behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RosterTag([u8; 4]);

impl RosterTag {
    pub fn of(routers: impl IntoIterator<Item = VantageId>) -> Self {
        let hash = |router: VantageId| SipHasher13::new().hash(&router.0.to_le_bytes()) as u32;
        Self(routers.into_iter().map(hash).fold(0, u32::wrapping_add).to_le_bytes())
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Page {
    /// The routers that its sender has.
    pub roster: RosterTag,
    /// The claims say nothing for these.
    pub unheard: Vec<Run>,
    pub claims: Vec<Claim>,
}

impl Page {
    pub fn decode(bytes: &[u8]) -> Result<Self, BadPage> {
        if bytes.len() > MAX_PAGE {
            return Err(BadPage);
        }
        let ((roster, unheard), mut rest) = postcard::take_from_bytes(bytes).map_err(|_| BadPage)?;
        let mut page = Self { roster, unheard, claims: Vec::new() };
        while !rest.is_empty() {
            let (claim, after): (Claim, _) = postcard::take_from_bytes(rest).map_err(|_| BadPage)?;
            let mut tables = claim.parts.iter().flat_map(|part| &part.tables);
            if claim.key != claim.key.trunc() || tables.any(|t| usize::from(t.window) >= WINDOWS_MS.len()) {
                return Err(BadPage);
            }
            page.claims.push(claim);
            rest = after;
        }
        Ok(page)
    }
}

/// Fills a page.
pub struct Writer<'a> {
    page: &'a mut [u8],
    len: usize,
}

impl<'a> Writer<'a> {
    pub fn new(page: &'a mut [u8], roster: RosterTag, unheard: &[Run]) -> Option<Self> {
        let room = page.len().min(MAX_PAGE);
        let len = postcard::to_slice(&(roster, unheard), &mut page[..room]).ok()?.len();
        Some(Self { page: &mut page[..room], len })
    }

    /// False if the claim does not fit.
    pub fn push(&mut self, claim: &Claim) -> bool {
        let written = postcard::to_slice(claim, &mut self.page[self.len..]).map(|bytes| bytes.len());
        self.len += written.as_ref().unwrap_or(&0);
        written.is_ok()
    }

    pub fn written(&self) -> usize {
        self.len
    }
}

/// A float's upper 16 bits, which are within 0.4% of it. What is read back is always a modest number.
mod coarse {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    const MOST: f32 = 1e15;

    pub fn serialize<S: Serializer>(value: &f32, to: S) -> Result<S::Ok, S::Error> {
        ((value.to_bits().saturating_add(0x8000) >> 16) as u16).to_le_bytes().serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<f32, D::Error> {
        let value = f32::from_bits(u32::from(u16::from_le_bytes(Deserialize::deserialize(from)?)) << 16);
        Ok(if value.is_nan() { 0.0 } else { value.clamp(-MOST, MOST) })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn page(pps: f32) -> Vec<u8> {
        let row = Row { samples: 9, packets: pps, sources: vec![1, 60_000], ..Row::default() };
        let table =
            Table { shape: Shape::Spray(1400), window: 3, rows: vec![row], normal: 0.5, explained: -2.0 };
        let (group, size) = (Group::Cell, Size { pps, bps: 0.0 });
        let part = Part {
            group,
            finding: None,
            tables: vec![table],
            size,
            routers: 1,
            entrances: Vec::new(),
            is_slow: false,
        };
        let claim = Claim {
            key: "2001:db8::/48".parse().unwrap(),
            calm_ms: 7,
            flooded_ms: Some(7),
            carpets: Vec::new(),
            is_cold: false,
            parts: vec![part],
        };
        let mut bytes = vec![0; 2 * MAX_PAGE];
        let mut writer =
            Writer::new(&mut bytes, RosterTag::default(), &[(VantageId(3), VantageId(5))]).unwrap();
        while writer.push(&claim) {}
        let length = writer.written();
        bytes.truncate(length);
        bytes
    }

    proptest! {
        #[test]
        fn a_full_page_reads_back_with_modest_figures(bits: u32) {
            let pps = f32::from_bits(bits);
            let read = Page::decode(&page(pps)).unwrap();
            prop_assert_eq!((read.unheard.len(), read.claims.len() > 10), (1, true));
            let read = read.claims[0].parts[0].size.pps;
            prop_assert!(read.abs() <= 1e15);
            prop_assert!(!(1e-9..1e14).contains(&pps.abs()) || (read / pps - 1.0).abs() < 0.004);
        }

        #[test]
        fn a_damaged_page_is_refused_or_well_formed(place: prop::sample::Index, byte: u8) {
            let mut bytes = page(1.0);
            *place.get_mut(&mut bytes) = byte;
            for claim in Page::decode(&bytes).into_iter().flat_map(|page| page.claims) {
                prop_assert_eq!(claim.key, claim.key.trunc());
                prop_assert!(claim.parts.iter().flat_map(|part| &part.tables).all(|table| table.window < 4));
            }
        }
    }
}
