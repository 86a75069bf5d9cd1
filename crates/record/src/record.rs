//! A verdict as it is stored, and its conversion to what readers are sent.

use floodwatch_model::attack::{Attack, AttackId, Basis, Rate, Vector};
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{MAX_SOURCE_PORTS, Size};
use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::verdict::{Began, Changed, Ended, Evidence, FloodKind, Ruling, Verdict};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// An attack's id within its region. Older attacks sort first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub seq: u64,
    pub place: u32,
}

impl Key {
    pub fn of(id: &AttackId) -> Self {
        Self { seq: id.seq, place: id.place }
    }

    pub fn id(self, region: &RegionName) -> AttackId {
        AttackId { region: region.clone(), seq: self.seq, place: self.place }
    }
}

/// What may change while an attack lasts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub vectors: Vec<Vector>,
    pub source_ports: Vec<u16>,
    pub routers: u32,
    pub entrances: Vec<VantageId>,
    /// The figure that the tolerated liars cannot inflate.
    pub peak: Rate,
    /// The peak of the plain sum. Only a fold records it, behind the fields that earlier formats have.
    #[serde(skip)]
    pub reported_peak: Option<Rate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begin {
    pub victim: Option<IpNet>,
    pub customer: Option<SmolStr>,
    pub basis: Basis,
    pub is_slow: bool,
    pub began: UnixMs,
    pub profile: Profile,
    /// The attack on a wider prefix inside which it began. It is stored as [`Profile::reported_peak`] is.
    #[serde(skip)]
    pub within: Option<Key>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub key: Key,
    pub victim: Option<IpNet>,
    pub profile: Profile,
}

/// With its [`Begin`] it tells all about an attack, so no reader needs the changes between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    pub last: Change,
    /// When the flood began, if that was earlier than its [`Begin`] says. Only a fold records it, from format 8 on.
    #[serde(skip)]
    pub began: Option<UnixMs>,
    /// When the flood was last seen.
    pub ended: UnixMs,
    /// The end of the calm that was heard after that. Only newer evidence begins another attack here.
    pub calm_until: UnixMs,
}

/// The stored form of [`Evidence`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    kind: Option<FloodKind>,
    #[serde(with = "crate::targets")]
    targets: Vec<IpNet>,
    rate: Rate,
    witnesses: u32,
    heard: u32,
    roster: u32,
    hundredths_of_distance: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub region: RegionName,
    pub seq: u64,
    pub epoch: Epoch,
    pub status: Ruling,
    pub began: Vec<Begin>,
    pub changed: Vec<Change>,
    pub ended: Vec<End>,
    pub summary: Summary,
}

impl From<Evidence> for Summary {
    fn from(evidence: Evidence) -> Self {
        let Evidence { kind, targets, pps, bps, witnesses, heard, roster, distance } = evidence;
        let hundredths_of_distance = (f64::from(distance) * 100.0).round() as u32;
        Self { kind, targets, rate: Rate { pps, bps }, witnesses, heard, roster, hundredths_of_distance }
    }
}

impl From<Summary> for Evidence {
    fn from(summary: Summary) -> Self {
        let Summary { kind, targets, rate: Rate { pps, bps }, witnesses, heard, roster, .. } = summary;
        let distance = (f64::from(summary.hundredths_of_distance) / 100.0).into();
        Self { kind, targets, pps, bps, witnesses, heard, roster, distance }
    }
}

impl Summary {
    pub(crate) fn targets(&self) -> &[IpNet] {
        &self.targets
    }
}

impl Record {
    /// A verdict of format 1, which knew no attacks.
    pub fn migrated(verdict: &Verdict) -> Self {
        let Verdict { region, seq, epoch, status, evidence, .. } = verdict.clone();
        let (began, changed, ended) = Default::default();
        Self { region, seq, epoch, status, began, changed, ended, summary: evidence.into() }
    }

    /// The attacks that begin here.
    pub fn keyed_begins(&self) -> impl Iterator<Item = (Key, &Begin)> {
        self.began.iter().zip(1..).map(|(begin, place)| (Key { seq: self.seq, place }, begin))
    }

    pub fn begins(&self) -> impl Iterator<Item = (AttackId, UnixMs)> {
        self.keyed_begins().map(|(key, begin)| (key.id(&self.region), begin.began))
    }

    pub fn ends(&self) -> impl Iterator<Item = AttackId> {
        self.ended.iter().map(|end| end.last.key.id(&self.region))
    }

    pub fn to_verdict(&self) -> Verdict {
        let began = self.keyed_begins().map(|(key, begin)| {
            let Begin { victim, customer, basis, is_slow, began, profile, within } = begin.clone();
            let Profile { vectors, source_ports, routers, entrances, peak, reported_peak } = profile;
            Began {
                id: key.id(&self.region),
                victim,
                customer,
                vectors,
                source_ports,
                basis,
                routers,
                entrances,
                began_ms: began,
                pps: peak.pps,
                bps: peak.bps,
                slow: is_slow,
                reported_pps: reported_peak.map(|rate| rate.pps),
                reported_bps: reported_peak.map(|rate| rate.bps),
                within: within.map(|key| key.id(&self.region)),
            }
        });
        let changed = self.changed.iter().map(|Change { key, victim, profile }| {
            let Profile { vectors, source_ports, routers, entrances, peak, reported_peak } = profile.clone();
            let (id, peak_pps, peak_bps) = (key.id(&self.region), peak.pps, peak.bps);
            Changed {
                id,
                victim: *victim,
                vectors,
                source_ports,
                routers,
                entrances,
                peak_pps,
                peak_bps,
                peak_reported_pps: reported_peak.map(|rate| rate.pps),
                peak_reported_bps: reported_peak.map(|rate| rate.bps),
            }
        });
        let ended = self.ended.iter().map(|End { last, began, ended, .. }| Ended {
            id: last.key.id(&self.region),
            victim: last.victim,
            began_ms: *began,
            ended_ms: *ended,
            peak_pps: last.profile.peak.pps,
            peak_bps: last.profile.peak.bps,
            peak_reported_pps: last.profile.reported_peak.map(|rate| rate.pps),
            peak_reported_bps: last.profile.reported_peak.map(|rate| rate.bps),
        });
        Verdict {
            region: self.region.clone(),
            seq: self.seq,
            epoch: self.epoch,
            status: self.status,
            began: began.collect(),
            changed: changed.collect(),
            ended: ended.collect(),
            evidence: self.summary.clone().into(),
        }
    }
}

impl Begin {
    /// As readers are sent it, but without a size now.
    pub fn to_attack(&self, id: AttackId, profile: Profile, ended_ms: Option<UnixMs>) -> Attack {
        let reported_peak = profile.peaks().reported;
        let Profile { vectors, source_ports, routers, entrances, peak, .. } = profile;
        Attack {
            region: id.region.clone(),
            id,
            victim: self.victim,
            customer: self.customer.clone(),
            vectors,
            source_ports,
            basis: self.basis,
            slow: self.is_slow,
            began_ms: self.began,
            first_began_ms: None,
            ended_ms,
            pps: 0,
            bps: 0,
            peak_pps: peak.pps,
            peak_bps: peak.bps,
            reported_pps: 0,
            reported_bps: 0,
            peak_reported_pps: reported_peak.pps,
            peak_reported_bps: reported_peak.bps,
            routers,
            entrances,
            entrance_rates: Vec::new(),
            trimmed: Default::default(),
            measured_bps: 0,
            explained_by: None,
            dismissed: None,
        }
    }
}

impl Profile {
    /// Adds the other's vectors, and takes its size and entrances if it is at a new peak.
    pub fn merge(&mut self, other: &Self) {
        self.add(&other.vectors, &other.source_ports, other.peak, other.routers, || other.entrances.clone());
    }

    fn add(
        &mut self,
        vectors: &[Vector],
        source_ports: &[u16],
        rate: Rate,
        routers: u32,
        entrances: impl FnOnce() -> Vec<VantageId>,
    ) {
        add_sorted(&mut self.vectors, vectors, usize::MAX);
        add_sorted(&mut self.source_ports, source_ports, MAX_SOURCE_PORTS);
        // A flood's first samples come from few of its entrances, and may well give its largest size.
        if routers > self.routers || (routers == self.routers && rate.pps > self.peak.pps) {
            (self.routers, self.entrances) = (routers, entrances());
        }
        self.raise(rate);
    }

    /// Without a reported one, both are the sure one.
    pub fn peaks(&self) -> Size {
        Size { sure: self.peak, reported: self.reported_peak.unwrap_or(self.peak) }
    }

    pub fn raise(&mut self, rate: Rate) {
        self.peak = Rate { pps: self.peak.pps.max(rate.pps), bps: self.peak.bps.max(rate.bps) };
    }
}

fn add_sorted<T: Copy + Ord>(to: &mut Vec<T>, items: &[T], most: usize) {
    for item in items {
        if let Err(place) = to.binary_search(item)
            && to.len() < most
        {
            to.insert(place, *item);
        }
    }
}

/// An attack from the verdicts that began and ended it. None if `began` did not begin it.
pub fn attack(id: &AttackId, began: &Record, ended: Option<&Record>) -> Option<Attack> {
    let key = Key::of(id);
    let begin = began.began.get((key.place as usize).checked_sub(1)?);
    let begin = begin.filter(|_| began.seq == key.seq && began.region == id.region)?;
    let end = ended.and_then(|record| record.ended.iter().find(|end| end.last.key == key));
    let profile = end.map_or(&begin.profile, |end| &end.last.profile);
    let mut attack = begin.to_attack(id.clone(), profile.clone(), end.map(|end| end.ended));
    attack.restate(end.and_then(|end| end.began));
    let last = ended.filter(|_| begin.victim.is_none()).map(Record::to_verdict);
    Some(Attack { explained_by: last.and_then(|it| it.explanation(id, attack.began_ms).cloned()), ..attack })
}
