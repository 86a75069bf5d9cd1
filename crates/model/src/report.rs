//! What a vantage tells its judges, and the check that it was that vantage. See `docs/reports.md`.

use rustc_hash::FxHashMap;

pub use crate::datagram::DropReason;
use crate::datagram::{self, Envelope, OVERHEAD, Reader};
use crate::keys::{FleetSecret, VantageKey};
use crate::names::VantageId;
use crate::note::{self, Note};
use crate::target::Target;
use crate::time::UnixMs;
use crate::topology::Cell;
use crate::verdict::FloodKind;

/// The first bytes of every report; the last of them is the version.
pub const MAGIC: [u8; 4] = *b"FWR\x01";
/// The length of every report.
pub const LEN: usize = OVERHEAD + 20 + AXES + 8 * NAMED_TARGETS;
/// The length of a score vector.
pub const AXES: usize = 8;
/// How many prefixes one report can name.
pub const NAMED_TARGETS: usize = 6;

/// A way in which traffic can be above normal. `axis as usize` indexes a score vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Axis {
    Packets,
    Bits,
    Syn,
    Reflected,
    Udp,
    Icmp,
    Sources,
    Destination,
}

/// A set of axes: bit `axis as usize` for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Axes(pub u8);

impl Axes {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u8::MAX);
    /// The axes that more traffic of the normal mix moves.
    pub const VOLUME: Self = Self::NONE.with(Axis::Packets).with(Axis::Bits);

    pub const fn with(self, axis: Axis) -> Self {
        Self(self.0 | 1 << axis as u8)
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn has(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }
}

/// How far above normal one axis is, in sixteenths of the vantage's deviation. Every byte is in range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Score(pub u8);

impl Score {
    pub const MAX: Self = Self(u8::MAX);
    const STEPS: f32 = 16.0;

    /// Saturates at 0 and just under 16. NaN is 0.
    pub fn new(deviations: f32) -> Self {
        Self((deviations * Self::STEPS) as u8)
    }

    pub fn deviations(self) -> f32 {
        f32::from(self.0) / Self::STEPS
    }
}

/// Whether a report is a vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stance {
    /// Calm if no axis is anomalous; otherwise a witness on each that is.
    #[default]
    Voting,
    /// The vantage has no baseline or no traffic source. It is neither calm nor a witness.
    Abstaining,
    /// Volume has been steadily high for a long time with the normal mix, as after a rerouting.
    /// Counts as calm within the cell's relearning budget, and as a witness on the volume axes beyond it.
    Settled,
    /// Calm, against a baseline that the vantage replaced by itself within the last day. It uses up the budget.
    Relearned,
}

const STANCES: [Stance; 4] = [Stance::Voting, Stance::Abstaining, Stance::Settled, Stance::Relearned];
const KINDS: [Option<FloodKind>; 6] = [
    None,
    Some(FloodKind::Udp),
    Some(FloodKind::Syn),
    Some(FloodKind::Amplification),
    Some(FloodKind::Carpet),
    Some(FloodKind::Volume),
];

/// One vantage's word. A liar may put anything in any field. The default is a calm report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The end of the last slot measured, by the vantage's clock.
    pub end: UnixMs,
    pub stance: Stance,
    /// The axes on which the vantage has confirmed an anomaly that no single burst explains.
    pub anomalous: Axes,
    /// What the excess traffic consists of, if the vantage can tell.
    pub kind: Option<FloodKind>,
    /// Whether the vantage sends some judge more than its usual share of reports.
    pub repeating: bool,
    /// The last second or so, for the distance test.
    pub scores: [Score; AXES],
    /// Packets a second above normal.
    pub excess_pps: u32,
    /// Kilobits a second above normal.
    pub excess_kbps: u32,
    /// The destinations that grew.
    pub targets: [Option<Target>; NAMED_TARGETS],
}

impl Report {
    pub fn seal(&self, key: &VantageKey) -> [u8; LEN] {
        let kind = KINDS.iter().position(|kind| *kind == self.kind).expect("every kind is listed");
        datagram::seal(MAGIC, key, |body| {
            body.put(self.end.0.to_le_bytes());
            body.put([self.stance as u8, self.anomalous.0, kind as u8, self.repeating.into()]);
            body.put(self.scores.map(|score| score.0));
            body.put(self.excess_pps.to_le_bytes());
            body.put(self.excess_kbps.to_le_bytes());
            for target in self.targets {
                body.put(target.map_or(0, Target::to_bits).to_le_bytes());
            }
        })
    }

    fn decode(mut body: Reader) -> Result<Self, DropReason> {
        let mut report = Self {
            end: UnixMs(u64::from_le_bytes(body.take())),
            stance: body.choice(&STANCES)?,
            anomalous: Axes(u8::from_le_bytes(body.take())),
            kind: body.choice(&KINDS)?,
            repeating: body.choice(&[false, true])?,
            scores: body.take().map(Score),
            excess_pps: u32::from_le_bytes(body.take()),
            excess_kbps: u32::from_le_bytes(body.take()),
            targets: [None; NAMED_TARGETS],
        };
        for target in &mut report.targets {
            let bits = u64::from_le_bytes(body.take());
            if bits != 0 {
                *target = Some(Target::from_bits(bits).ok_or(DropReason::Malformed)?);
            }
        }
        Ok(report)
    }
}

/// A report that came from the holder of a key on a roster. Only an [`Authenticator`] makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verified {
    cell: u32,
    seat: u32,
    generation: u16,
    report: Report,
}

impl Verified {
    /// The cell's position among those that the authenticator was given.
    pub fn cell(&self) -> usize {
        self.cell as usize
    }

    /// The vantage's position in its roster.
    pub fn seat(&self) -> usize {
        self.seat as usize
    }

    /// Of the key that sealed it.
    pub fn generation(&self) -> u16 {
        self.generation
    }

    pub fn report(&self) -> &Report {
        &self.report
    }
}

struct Holder {
    secret: [u8; 16],
    cell: u32,
    seat: u32,
}

/// The keys of some cells' rosters.
pub struct Authenticator {
    // Only the configuration inserts, so a fast hash is safe against chosen collisions.
    holders: FxHashMap<(VantageId, u16), Holder>,
}

impl Authenticator {
    pub fn new<'a>(cells: impl IntoIterator<Item = &'a Cell>, secret: &FleetSecret) -> Self {
        let mut holders = FxHashMap::default();
        for (cell, Cell { roster, .. }) in (0..).zip(cells) {
            for (seat, place) in (0..).zip(roster) {
                for &generation in &place.keys {
                    let secret = secret.key(place.vantage, generation).secret;
                    holders.insert((place.vantage, generation), Holder { secret, cell, seat });
                }
            }
        }
        Self { holders }
    }

    /// Looks up a batch's keys ahead of `open`, so that their cache misses overlap.
    pub fn prefetch<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) {
        let envelopes = datagrams.filter_map(|datagram| Envelope::parse(datagram, MAGIC, LEN).ok());
        let found =
            envelopes.filter(|envelope| self.holders.contains_key(&(envelope.vantage, envelope.generation)));
        std::hint::black_box(found.count());
    }

    pub fn open(&self, datagram: &[u8]) -> Result<Verified, DropReason> {
        let envelope = Envelope::parse(datagram, MAGIC, LEN)?;
        let generation = envelope.generation;
        let holder = self.holders.get(&(envelope.vantage, generation)).ok_or(DropReason::UnknownKey)?;
        let report = Report::decode(envelope.open(&holder.secret)?)?;
        Ok(Verified { cell: holder.cell, seat: holder.seat, generation, report })
    }

    /// None if the note's key is on no roster here.
    pub fn seal_note(&self, note: &Note) -> Option<[u8; note::LEN]> {
        let Note { vantage, generation, .. } = *note;
        let secret = self.holders.get(&(vantage, generation))?.secret;
        Some(note.seal(&VantageKey { vantage, generation, secret }))
    }
}
