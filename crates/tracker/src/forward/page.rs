//! The bodies of the datagrams. Each is in postcard's encoding.

use std::sync::{Arc, LazyLock};

use floodwatch_model::names::VantageId;
use floodwatch_model::shape::Class;
use floodwatch_model::wire::runs::encoded_len;
use floodwatch_model::wire::{DropReason, MAX_BODY};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::tape::{Piece, Stage, Stock};
use crate::baseline::LENGTH_LEVELS;
use crate::baseline::areas::{AREAS, Grid};
use crate::claim::Mark;
use crate::classes::ClassSet;
use crate::prefix::Prefix;
use crate::time::{LATEST_MS, Ms};

/// So many of a key's levels of length are listed. The rest are taken to be as high as the highest of those.
pub const LISTED_LENGTHS: usize = 4;
/// The most that a page takes with one excerpt that has no samples and no areas.
const MOST_FIXED_BYTES: usize = 127 + Class::ALL.len();
const GRID_BYTES: usize = 2 + AREAS;
/// The most that a sample takes, apart from its destination.
const MOST_SAMPLE_BYTES: usize = 21;
/// A sample's span and lead take two bytes up to here.
pub const LONGEST_SPAN_MS: u16 = (1 << 14) - 1;

/// What a sender forwards in one datagram.
#[derive(Clone, Debug, PartialEq)]
pub struct SamplesPage {
    /// By the sender's monotonic clock. It only tells which samples an earlier page has had.
    pub(super) written_at: u32,
    /// It counts the sender's pages of samples, and wraps.
    pub(super) number: u32,
    pub(super) items: Arc<Vec<Item>>,
    /// Those that its sender speaks for, if it tells of tapes.
    pub(super) routers: Vec<VantageId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Progress(Progress),
    Excerpt(Excerpt),
    Reply {
        question: Question,
        carries: bool,
    },
    /// All of the sender's excerpts of the key last this much longer.
    Extension {
        key: IpNet,
        lasts_ms: u16,
    },
    Tape(Piece),
    Stock(Stock),
    Service(Service),
}

/// One router's baseline for one class of a busy key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Service {
    pub vantage: VantageId,
    pub key: IpNet,
    pub router_weight: Amount,
    pub baseline: KeyBaseline,
}

/// Whether a guard's router carries a victim's usual traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Question {
    pub vantage: VantageId,
    pub victim: IpNet,
}

/// How far one router has been heard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub vantage: VantageId,
    /// How many of its excerpts have been sent and still last.
    pub excerpts: u32,
    /// That of the last one sent.
    #[serde(with = "postcard::fixint::le")]
    pub serial: u16,
    /// The age of the oldest rise or sample that has yet to be sent.
    pub unsent_ms: u32,
    /// The age of its watermark.
    pub lag_ms: u32,
    /// How much of its time before that has not been heard. It wraps, and only differences count.
    pub missed_ms: u32,
    /// As in its latest coverage.
    pub longest_hole_ms: u32,
    pub inactive_timeout_ms: u32,
    /// The age of its last record that could not be read, while that fault may stand.
    pub unread_age_ms: Option<u32>,
    pub is_warm: bool,
}

/// One router's window of one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Excerpt {
    pub vantage: VantageId,
    /// It counts the router's excerpts of all keys, so that a judge can tell whether it has lost one.
    #[serde(with = "postcard::fixint::le")]
    pub serial: u16,
    pub key: IpNet,
    pub risen: ClassSet,
    /// Its new samples are surely sent, and it is counted among its router's excerpts, for this much longer.
    pub lasts_ms: u16,
    /// One in how many the router samples, and its recent packets to all destinations.
    pub router_weight: Amount,
    pub router_load: Amount,
    pub is_slow: bool,
    pub lacks_flags: bool,
    /// None if it is not whole: it then has only the samples that are new since the last.
    pub baseline: Option<KeyBaseline>,
    pub samples: Vec<Compact>,
}

/// One router's baselines for one key, in packets a second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyBaseline {
    /// Zero while the router or the key is cold.
    pub exposure_s: u8,
    /// Sorted by class.
    pub classes: Vec<ClassBaseline>,
    pub lengths: Vec<LengthLevel>,
    pub other_lengths: Rough,
    pub details: Vec<Detail>,
}

/// What few baselines have.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Detail {
    /// For one risen class of a block that has quiet areas. In any other grid, all of its class may lie in each area.
    Areas(Grid, [Rough; AREAS]),
    /// These classes are cold, although the key is not.
    Relearning(ClassSet),
}

impl KeyBaseline {
    fn is_well_formed(&self) -> bool {
        self.classes.is_sorted_by(|one, next| one.class < next.class)
            && self.lengths.len() <= LISTED_LENGTHS
            && self.lengths.iter().all(|level| usize::from(level.place) < LENGTH_LEVELS)
    }

    pub fn areas_of(&self, grid: Grid) -> Option<[Rough; AREAS]> {
        self.details.iter().find_map(|&detail| match detail {
            Detail::Areas(own, each) if own == grid => Some(each),
            _ => None,
        })
    }

    pub fn is_relearning(&self, class: Class) -> bool {
        self.details.iter().any(|detail| matches!(detail, Detail::Relearning(classes) if classes.has(class)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassBaseline {
    pub class: Class,
    /// As its level gives them, with no ramp taken off.
    pub usual: Rough,
    pub recent: Rough,
    pub settled: Rough,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LengthLevel {
    pub place: u8,
    pub usual: Rough,
}

/// A sample in about 16 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Compact {
    /// How long ago it was first sent,
    pub sent_ms: u16,
    /// and how long before that it had surely passed.
    pub waited_ms: u32,
    pub span_ms: u16,
    pub is_late: bool,
    pub weight: Amount,
    pub class: Class,
    pub length: u16,
    /// The digest of its source, its source port and its destination port.
    pub ends: [[u8; 2]; 3],
    /// From the key's first address.
    pub offset: u128,
}

impl Compact {
    /// A judge then passes it over if an earlier page was written after it came.
    pub fn count_as_sent_at_once(&mut self) {
        if let Some(age_ms) = u16::try_from(self.waited_ms).ok().filter(|_| !self.is_late) {
            (self.sent_ms, self.waited_ms) = (self.sent_ms.saturating_add(age_ms), 0);
        }
    }
}

/// A number from 1 to 2^40, to within 0.03%.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amount(#[serde(with = "postcard::fixint::le")] pub u16);

impl Amount {
    const STEPS_PER_DOUBLING: f32 = 1638.0;

    pub fn of(value: f32) -> Self {
        Self((value.log2() * Self::STEPS_PER_DOUBLING).round() as u16)
    }

    pub fn value(self) -> f32 {
        (f32::from(self.0) / Self::STEPS_PER_DOUBLING).exp2()
    }
}

/// A number from 0 to 2^32, to within 5%.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rough(pub u8);

impl Rough {
    const STEPS_PER_DOUBLING: f32 = 8.0;

    pub fn of(value: f32) -> Self {
        Self(((1.0 + value).log2() * Self::STEPS_PER_DOUBLING).round() as u8)
    }

    pub fn value(self) -> f32 {
        static VALUES: LazyLock<[f32; 256]> = LazyLock::new(|| {
            std::array::from_fn(|step| (step as f32 / Rough::STEPS_PER_DOUBLING).exp2() - 1.0)
        });
        VALUES[usize::from(self.0)]
    }
}

impl Excerpt {
    /// So many samples of a key surely fit one page.
    pub fn most_samples(key: Prefix) -> usize {
        let offset_bytes = usize::from(128 - key.length()).div_ceil(7).max(1);
        let area_bytes = GRID_BYTES * Grid::all(Class::Syn, key).count();
        (MAX_BODY - MOST_FIXED_BYTES - area_bytes) / (MOST_SAMPLE_BYTES + offset_bytes)
    }

    fn is_well_formed(&self) -> bool {
        let key = Prefix::from(self.key);
        let is_in_range = |sample: &Compact| {
            sample.offset <= key.last() - key.first() && Ms::from(sample.waited_ms) <= 2 * LATEST_MS
        };
        self.baseline.iter().all(KeyBaseline::is_well_formed) && self.samples.iter().all(is_in_range)
    }
}

impl Item {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::Excerpt(excerpt) => excerpt.is_well_formed(),
            Self::Service(Service { key, baseline, .. }) => {
                let grids = Grid::all(Class::Udp, (*key).into()).count();
                baseline.is_well_formed() && baseline.classes.len() == 1 && baseline.details.len() <= grids
            }
            _ => true,
        }
    }

    pub fn is_about_tapes(&self) -> bool {
        matches!(self, Self::Tape(_) | Self::Stock(_))
    }

    fn vantage(&self) -> Option<VantageId> {
        match self {
            Self::Progress(progress) => Some(progress.vantage),
            Self::Excerpt(excerpt) => Some(excerpt.vantage),
            Self::Service(service) => Some(service.vantage),
            Self::Reply { question, .. } => Some(question.vantage),
            Self::Extension { .. } | Self::Tape(_) | Self::Stock(_) => None,
        }
    }
}

impl SamplesPage {
    /// `routers` are those that the sender speaks for, sorted. Its roster can be a revision ahead or behind, so what
    /// it says of others is passed over.
    pub fn read(body: &[u8], routers: &[VantageId]) -> Result<Self, DropReason> {
        let (&written_at, rest) = body.split_first_chunk().ok_or(DropReason::Malformed)?;
        let (&number, mut rest) = rest.split_first_chunk().ok_or(DropReason::Malformed)?;
        let mut items = Vec::new();
        while !rest.is_empty() {
            let item: Item;
            (item, rest) = postcard::take_from_bytes(rest).map_err(|_| DropReason::Malformed)?;
            if !item.is_well_formed() {
                return Err(DropReason::Malformed);
            }
            items.extend(item.vantage().is_none_or(|it| routers.binary_search(&it).is_ok()).then_some(item));
        }
        let routers = if items.iter().any(Item::is_about_tapes) { routers.to_vec() } else { Vec::new() };
        Ok(Self {
            written_at: u32::from_le_bytes(written_at),
            number: u32::from_le_bytes(number),
            items: items.into(),
            routers,
        })
    }

    pub(super) fn excerpts(&self) -> impl Iterator<Item = &Excerpt> {
        self.items
            .iter()
            .filter_map(|item| if let Item::Excerpt(excerpt) = item { Some(excerpt) } else { None })
    }

    /// The start of a body, to which items are appended.
    pub(super) fn head(now: Ms, number: u32) -> Vec<u8> {
        [now as u32, number].map(u32::to_le_bytes).concat()
    }
}

/// A judge's answer to a [`SamplesPage`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WeighedPage {
    /// The floods that have lately taken samples of the page's excerpts.
    pub(super) floods: Vec<FloodSelector>,
    pub(super) excerpts: Vec<Weighed>,
    pub(super) questions: Vec<Question>,
    pub(super) wanted: Vec<WantedKey>,
    /// The routers whose excerpts must all be repeated, since the judge has lost some.
    pub(super) lacking: Vec<VantageId>,
    pub(super) tape: Option<(u32, Stage)>,
    /// The judge's server has no quorum that can write, so what it has heard may never be recorded.
    pub is_cut_off: bool,
    /// The judge is short of time, so no repeat would help it.
    pub(super) is_busy: bool,
    /// As in the page that it answers.
    pub(super) written_at: u32,
}

/// A key that must be forwarded even if it has not risen, since a flood of these classes may still be on it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WantedKey {
    pub key: IpNet,
    pub classes: ClassSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FloodSelector {
    pub victim: IpNet,
    pub classes: ClassSet,
    pub mark: Mark,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weighed {
    pub vantage: VantageId,
    pub key: IpNet,
    pub judgment: Judgment,
}

/// What a judge has made of an excerpt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Judgment {
    Harmless,
    /// The router shows a flood all by itself.
    Unconfirmed,
    /// The key has a flood, which needs the router's samples until it ends.
    Flooded,
}

impl WeighedPage {
    /// The answer of a judge that lacks nothing, and has found no flood.
    pub fn harmless(page: &SamplesPage) -> Self {
        let weighed =
            |it: &Excerpt| Weighed { vantage: it.vantage, key: it.key, judgment: Judgment::Harmless };
        Self {
            excerpts: page.excerpts().map(weighed).collect(),
            written_at: page.written_at,
            ..Self::default()
        }
    }

    /// A judge that is short of time asks for nothing.
    pub fn into_busy(self) -> Self {
        Self { is_busy: true, lacking: Vec::new(), questions: Vec::new(), ..self }
    }

    /// It is then worth sending although the page did not ask for it.
    pub fn has_questions(&self) -> bool {
        !(self.questions.is_empty() && self.wanted.is_empty() && self.lacking.is_empty())
    }

    /// An excerpt is answered only if all the floods fit, or its sender would learn one of them.
    pub fn write(mut self, body: &mut [u8]) -> usize {
        while encoded_len(&self) > body.len() {
            if self.questions.pop().is_none()
                && self.wanted.pop().is_none()
                && self.lacking.pop().is_none()
                && self.excerpts.pop().is_none()
            {
                self.floods.pop();
            }
        }
        postcard::to_slice(&self, body).expect("it has been cut to fit").len()
    }

    pub fn read(body: &[u8]) -> Result<Self, DropReason> {
        postcard::from_bytes(body).map_err(|_| DropReason::Malformed)
    }
}
