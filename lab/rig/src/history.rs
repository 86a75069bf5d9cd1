//! What a reader of every server saw. Times are the scene's seconds.

use std::collections::BTreeMap;
use std::fmt;

use floodwatch_model::attack::{AttackId, Basis, Rate, Unwatched, Vector};
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::{LEASE, TICK, UnixMs};
use floodwatch_model::verdict::{Ruling, Verdict};
use ipnet::IpNet;

use crate::spans::{Span, joined, overlap_s};

/// Statuses come more often than this, so a longer pause in a listing is a real one.
const LISTING_GAP_S: f64 = 0.5;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    /// In the order in which they were first shown, each with that time.
    pub verdicts: Vec<(f64, Verdict)>,
    /// In the order of their first verdicts.
    pub attacks: Vec<Attack>,
    /// When each victim was listed as unconfirmed.
    pub unconfirmed: BTreeMap<IpNet, Vec<Span>>,
    /// When each region read clear, and when it read attack. At other times it read unknown.
    pub clear: BTreeMap<RegionName, Vec<Span>>,
    pub alarmed: BTreeMap<RegionName, Vec<Span>>,
    /// Each reason that a server gave for unknown, with the first and the last time.
    pub reasons: BTreeMap<String, Span>,
    /// The times that any server lists as unwatched at the end.
    pub unwatched: Vec<Span>,
    /// The times in which a paused sender's sockets were full, so that they dropped what came. Readers are not told these.
    pub overflows: Vec<Span>,
    /// Each promise to readers that was broken, with the first case.
    pub broken: BTreeMap<&'static str, String>,
    pub until_s: f64,
}

/// An attack, as its verdicts tell it.
#[derive(Clone, Debug, PartialEq)]
pub struct Attack {
    pub id: AttackId,
    /// None for a flood on whole links.
    pub victim: Option<IpNet>,
    pub customer: Option<String>,
    pub vectors: Vec<Vector>,
    pub source_ports: Vec<u16>,
    pub basis: Basis,
    pub is_slow: bool,
    pub routers: u32,
    pub entrances: Vec<VantageId>,
    /// From when its begin was shown until its end was. That is infinite while it is open.
    pub shown: Span,
    /// The same, as the record dates them.
    pub dated: Span,
    /// Its size in its first verdict.
    pub first: Rate,
    pub peak: Rate,
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, victim, vectors, shown, dated, peak, .. } = self;
        let victim = victim.map_or("whole links".into(), |net| net.to_string());
        write!(f, "{id} {victim} {vectors:?}, shown {shown:.2?}, dated {dated:.2?}, {} pps", peak.pps)
    }
}

impl History {
    /// When the record says that all of `net` was flooded, with pauses of up to `gap_s` closed.
    pub fn flooded(&self, net: IpNet, gap_s: f64) -> Vec<Span> {
        let around = self.attacks.iter().filter(|attack| attack.victim.is_some_and(|it| it.contains(&net)));
        joined(around.map(|attack| attack.dated.clone()), gap_s)
    }

    /// For how many seconds of `span` the region read clear.
    pub fn clear_s(&self, region: &RegionName, span: &Span) -> f64 {
        self.clear.get(region).map_or(0.0, |spans| overlap_s(spans, span))
    }

    pub fn unknown_s(&self, region: &RegionName, span: &Span) -> f64 {
        let alarmed_s = self.alarmed.get(region).map_or(0.0, |spans| overlap_s(spans, span));
        // Whole microseconds, so that a region which was always known reads exactly 0.
        ((span.end - span.start - alarmed_s - self.clear_s(region, span)) * 1e6).round().abs() / 1e6
    }
}

/// Takes each verdict from whichever server shows it first, and shows a status by the rule for two streams.
pub(crate) struct Reader {
    pub history: History,
    /// The true time at the scene's second 0.
    zero: UnixMs,
    regions: BTreeMap<RegionName, Region>,
    /// The places in the history of the attacks that are open.
    open: BTreeMap<AttackId, usize>,
}

#[derive(Default)]
struct Region {
    /// The place in the history of each of its verdicts, by `seq`.
    verdicts: BTreeMap<u64, usize>,
    /// What the statuses with the highest `seq` say, and until when.
    lease: Option<(Ruling, f64)>,
}

impl Reader {
    pub fn new(zero: UnixMs) -> Self {
        Self { history: History::default(), zero, regions: BTreeMap::new(), open: BTreeMap::new() }
    }

    pub fn advance(&mut self, now_s: f64) {
        let before_s = std::mem::replace(&mut self.history.until_s, now_s);
        for (name, region) in &self.regions {
            let Some((ruling, until_s)) = region.lease.filter(|&(_, until_s)| until_s > before_s) else {
                continue;
            };
            let spans =
                if ruling == Ruling::Clear { &mut self.history.clear } else { &mut self.history.alarmed };
            extend(spans.entry(name.clone()).or_default(), before_s..until_s.min(now_s), 0.0);
        }
    }

    pub fn on_verdict(&mut self, verdict: &Verdict) {
        let region = self.regions.entry(verdict.region.clone()).or_default();
        if let Some(&place) = region.verdicts.get(&verdict.seq) {
            if self.history.verdicts[place].1 != *verdict {
                self.on_broken("a verdict was shown in two forms", &verdict.region);
            }
            return;
        }
        let last = region.verdicts.last_key_value().map(|(_, &place)| &self.history.verdicts[place].1);
        let follows =
            last.map_or(verdict.seq == 1, |last| verdict.seq == last.seq + 1 && verdict.epoch > last.epoch);
        region.verdicts.insert(verdict.seq, self.history.verdicts.len());
        region.lease = None;
        if !follows {
            self.on_broken("a verdict does not follow the one before", &verdict.region);
        }
        self.history.verdicts.push((self.history.until_s, verdict.clone()));
        self.begin_attacks(verdict);
        if self.update_attacks(verdict).is_none() {
            self.on_broken("a verdict changes or ends an attack that is not open", &verdict.region);
        }
        let has_open = self
            .open
            .range(AttackId { region: verdict.region.clone(), seq: 0, place: 0 }..)
            .next()
            .is_some_and(|(id, _)| id.region == verdict.region);
        if has_open != (verdict.status == Ruling::Attack) {
            self.on_broken("a verdict's status contradicts its open attacks", &verdict.region);
        }
    }

    fn begin_attacks(&mut self, verdict: &Verdict) {
        for began in verdict.began.iter().cloned() {
            self.open.insert(began.id.clone(), self.history.attacks.len());
            let rate = Rate { pps: began.pps, bps: began.bps };
            self.history.attacks.push(Attack {
                id: began.id,
                victim: began.victim,
                customer: began.customer.map(Into::into),
                vectors: began.vectors,
                source_ports: began.source_ports,
                basis: began.basis,
                is_slow: began.slow,
                routers: began.routers,
                entrances: began.entrances,
                shown: self.history.until_s..f64::INFINITY,
                dated: self.seconds(began.began_ms)..f64::INFINITY,
                first: rate,
                peak: rate,
            });
        }
    }

    /// None if the verdict speaks of an attack that is not open.
    fn update_attacks(&mut self, verdict: &Verdict) -> Option<()> {
        for changed in verdict.changed.iter().cloned() {
            let attack = &mut self.history.attacks[*self.open.get(&changed.id)?];
            (attack.vectors, attack.source_ports) = (changed.vectors, changed.source_ports);
            (attack.routers, attack.entrances) = (changed.routers, changed.entrances);
            attack.peak = Rate { pps: changed.peak_pps, bps: changed.peak_bps };
        }
        for ended in &verdict.ended {
            let (shown_s, dated_s) = (self.history.until_s, self.seconds(ended.ended_ms));
            let began_s = ended.began_ms.map(|date| self.seconds(date));
            let attack = &mut self.history.attacks[self.open.remove(&ended.id)?];
            attack.dated.start = began_s.unwrap_or(attack.dated.start);
            (attack.shown.end, attack.dated.end) = (shown_s, dated_s);
            attack.peak = Rate { pps: ended.peak_pps, bps: ended.peak_bps };
        }
        Some(())
    }

    pub fn on_status(&mut self, status: &RegionStatus) {
        status.unconfirmed.iter().for_each(|listed| self.on_unconfirmed(listed.victim));
        let ruling = match status.status {
            Status::Attack => Ruling::Attack,
            Status::Clear => Ruling::Clear,
            Status::Unknown => {
                let (reason, now_s) = (status.reason.clone().unwrap_or_default(), self.history.until_s);
                return self.history.reasons.entry(reason).or_insert(now_s..now_s).end = now_s;
            }
        };
        let until_s = self.seconds(status.valid_until_ms.unwrap_or(UnixMs(u64::MAX)));
        if until_s > self.history.until_s + (LEASE + TICK).as_secs_f64() {
            return self.on_broken("a lease is longer than a second", &status.region);
        }
        let region = self.regions.entry(status.region.clone()).or_default();
        if status.seq == region.verdicts.keys().next_back().copied() {
            region.lease = Some((ruling, region.lease.map_or(until_s, |(_, held_s)| held_s.max(until_s))));
        }
        let verdict = status.seq.and_then(|seq| region.verdicts.get(&seq));
        if ruling != verdict.map_or(Ruling::Clear, |&place| self.history.verdicts[place].1.status) {
            self.on_broken("a status contradicts its verdict", &status.region);
        }
    }

    pub fn on_unwatched(&mut self, gaps: &[Unwatched]) {
        let span = |gap: &Unwatched| {
            self.seconds(gap.from_ms)..self.seconds(gap.until_ms.unwrap_or(UnixMs(u64::MAX)))
        };
        self.history.unwatched = joined(gaps.iter().map(span).chain(self.history.unwatched.clone()), 0.0);
    }

    fn on_unconfirmed(&mut self, victim: IpNet) {
        let now_s = self.history.until_s;
        extend(self.history.unconfirmed.entry(victim).or_default(), now_s..now_s, LISTING_GAP_S);
    }

    pub fn on_overflow(&mut self) {
        let now_s = self.history.until_s;
        extend(&mut self.history.overflows, now_s..now_s, LISTING_GAP_S);
    }

    fn on_broken(&mut self, promise: &'static str, region: &RegionName) {
        let at_s = self.history.until_s;
        self.history.broken.entry(promise).or_insert_with(|| format!("in {region} at {at_s:.2} s"));
    }

    fn seconds(&self, time: UnixMs) -> f64 {
        (time.0 as f64 - self.zero.0 as f64) / 1e3
    }
}

fn extend(spans: &mut Vec<Span>, next: Span, gap_s: f64) {
    match spans.last_mut() {
        Some(last) if next.start <= last.end + gap_s => last.end = next.end,
        _ => spans.push(next),
    }
}
