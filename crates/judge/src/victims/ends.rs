//! When an open attack may end. Silence is not calm.

use std::time::Duration;

use floodwatch_model::attack::{Calm, Entrance, Flood};
use floodwatch_model::claim::Group;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, Mono, UnixMs};
use ipnet::IpNet;
use rustc_hash::{FxHashMap, FxHashSet};

use super::groups::{Groups, Members, Owner};
use super::rule::hold_ms;
use super::words::{self, FRESH, Sighting, Word};

/// A router that falls silent keeps its last figures for this long.
const KEPT: Duration = Duration::from_secs(600);
const LISTED: Duration = Duration::from_secs(4);
/// Few routers sample more coarsely. It bounds how seldom a recorded flood was sampled.
const COARSEST: f32 = 32_768.0;

/// The last that was seen of a flood.
pub struct Trace {
    pub victim: IpNet,
    /// None until a restarted judge first has the time.
    seen: Option<Mono>,
    /// None unless this judge has seen it.
    stamp: Option<UnixMs>,
    hold: Duration,
    witnesses: Vec<Entrance>,
    /// When each of those was last listed.
    listed: Vec<Mono>,
    /// Whether more routers saw it than are listed.
    is_cut: bool,
    /// The routers that have since been heard, for long enough.
    heard: FxHashSet<VantageId>,
    /// The witnesses among those that still saw the flood when they were last heard.
    seeing: FxHashSet<VantageId>,
}

impl Trace {
    pub fn seen(victim: IpNet, sighting: &Sighting) -> Self {
        let ago = Duration::from_millis(sighting.finding.latest_ms.into());
        Self {
            victim,
            seen: Some(Mono(sighting.at.0.saturating_sub(ago))),
            stamp: Some(sighting.stamp - ago),
            hold: Duration::from_millis(sighting.finding.hold_ms.min(hold_ms(0.0, 0.0)).into()),
            witnesses: sighting.entrances.clone(),
            listed: vec![sighting.at; sighting.entrances.len()],
            is_cut: sighting.routers as usize > sighting.entrances.len(),
            heard: FxHashSet::default(),
            seeing: FxHashSet::default(),
        }
    }

    /// As a flood slides out of the windows, they show it older and thinner than it was.
    pub fn renew(&mut self, sighting: &Sighting) {
        let mut next = Self::seen(self.victim, sighting);
        // A router that falls silent leaves the list of entrances before it leaves the longest window.
        let places: FxHashMap<_, _> = next.witnesses.iter().map(|witness| witness.vantage).zip(0..).collect();
        for (&witness, &listed) in self.witnesses.iter().zip(&self.listed) {
            match places.get(&witness.vantage) {
                Some(&place) => {
                    next.witnesses[place] = std::cmp::max_by_key(witness, next.witnesses[place], |it| it.pps)
                }
                None if sighting.at.since(listed) < LISTED => {
                    next.witnesses.push(witness);
                    next.listed.push(listed);
                }
                None => {}
            }
        }
        // Until now a new judge had only its own start to count from.
        self.seen = self.stamp.and(self.seen);
        match (self.seen, next.seen) {
            (Some(seen), Some(again)) if again < seen + Duration::from_secs(1) && next.hold > self.hold => {}
            _ => *self = Self { seen: self.seen.max(next.seen), stamp: self.stamp.max(next.stamp), ..next },
        }
        self.heard.clear();
        self.seeing.clear();
    }

    pub fn recorded(victim: IpNet, flood: &Flood) -> Self {
        Self {
            victim,
            seen: None,
            stamp: None,
            hold: Duration::from_millis(hold_ms(flood.rate.pps as f32 / COARSEST, 0.0).into()),
            witnesses: flood.entrances.clone(),
            listed: Vec::new(),
            is_cut: flood.routers as usize > flood.entrances.len(),
            heard: FxHashSet::default(),
            seeing: FxHashSet::default(),
        }
    }

    /// Whether it is of this attack. An earlier flood on its victim may have come through other routers.
    pub fn is_of(&self, victim: IpNet, began: UnixMs) -> bool {
        self.victim == victim && self.stamp.is_some_and(|stamp| stamp + LEASE >= began)
    }

    /// Call it only while no group confirms the flood. `live` is what the loudest routers still show.
    pub fn calm(
        &mut self,
        now: Mono,
        words: &[&Word],
        live: &[Entrance],
        groups: &Groups,
        owner: Owner,
        began: UnixMs,
    ) -> Option<Calm> {
        let seen = *self.seen.get_or_insert(now);
        // A sender that saw the flood by itself would see it still, so a new judge need not watch for itself.
        let is_judged = |word: &Word| {
            let mut cells = groups.of(owner, word.routers.first().copied().into_iter()).into_iter();
            self.stamp.is_none()
                && remembered(word, began, self.victim).next().is_some()
                && cells.any(|members| word.among(&members).count() > members.liars)
        };
        // A word that shows something counts only while it is among those that are added up.
        let is_calm = |word: &&Word| {
            (word.arrived >= seen + self.hold || is_judged(word))
                && (word.floods_on(self.victim).map(|flood| flood.1).chain([word.claim.calm_ms]))
                    .all(|calm_ms| u128::from(calm_ms) >= self.hold.as_millis())
                && (word.claim.parts.is_empty() || now.since(word.arrived) < FRESH)
        };
        let words: Vec<_> = words.iter().copied().filter(is_calm).collect();
        let mut heard = FxHashSet::<VantageId>::default();
        for word in &words {
            let is_heard =
                |vantage: &&VantageId| word.unheard.iter().all(|run| !(run.0..=run.1).contains(vantage));
            heard.extend(word.routers.iter().filter(is_heard));
        }
        let is_live =
            |was: &&Entrance| live.iter().any(|is| is.vantage == was.vantage && is.pps >= was.pps / 4);
        self.seeing.retain(|vantage| !heard.contains(vantage));
        let live: FxHashSet<_> =
            self.witnesses.iter().filter(is_live).map(|witness| witness.vantage).collect();
        self.seeing.extend(&live);
        self.heard.extend(heard);
        let is_kept = now.since(seen) < KEPT;
        // Once the figures have lapsed, or if the roster has lost all who saw it, any cell will do.
        let mut all = groups.of(owner, self.witnesses.iter().map(|witness| witness.vantage));
        let is_elsewhere = self.witnesses.iter().any(|witness| groups.elsewhere.contains(&witness.vantage));
        if !is_kept || (!is_elsewhere && all.iter().all(|members| members.group != Group::Cell)) {
            all = groups.of(owner, self.heard.iter().copied());
        }
        if is_kept && all.iter().any(|members| self.is_held(members, &live)) {
            return None;
        }
        let quorum = all.iter().find(|members| self.is_quorum(members))?;
        let theirs = words.iter().copied().filter(|word| word.among(quorum).next().is_some());
        let at = theirs.clone().map(|word| word.arrived).max()?;
        let stamp = words::stamp(theirs.clone(), at, quorum)?;
        let trusted = theirs.filter(|word| word.among(quorum).count() > quorum.liars);
        // A wider carpet may have been another flood, so that is only a last resort.
        let floods = || trusted.clone().flat_map(|word| remembered(word, began, self.victim));
        let last = floods().filter(|flood| flood.0 == self.victim).map(|flood| flood.1).max().max(self.stamp);
        let at_most = floods().map(|flood| flood.1).max();
        Some(Calm {
            victim: self.victim,
            began,
            since: last.or(at_most).unwrap_or(stamp - at.since(seen)).min(stamp),
            was_seen: last.is_some(),
            seen: stamp,
        })
    }

    /// Whether the silent witnesses, with those that still see it, are more than the liars can be.
    fn is_held(&self, members: &Members, live: &FxHashSet<VantageId>) -> bool {
        let listed = || {
            self.witnesses
                .iter()
                .filter(|witness| members.has(witness.vantage) && !members.out.contains(&witness.vantage))
        };
        let is_silent = |vantage: &VantageId| {
            !self.heard.contains(vantage) || self.seeing.contains(vantage) && !live.contains(vantage)
        };
        if self.is_cut && members.group == Group::Cell && (1..=members.liars).contains(&listed().count()) {
            return members.serving().filter(|vantage| is_silent(vantage)).count() > members.liars;
        }
        let is_live = |witness: &&Entrance| live.contains(&witness.vantage);
        let (silent, heard): (Vec<_>, Vec<_>) = listed().partition(|witness| is_silent(&witness.vantage));
        !silent.is_empty() && silent.len() + heard.into_iter().filter(is_live).count() > members.liars
    }

    /// Half of a guard may stand by, with nothing to sample.
    fn is_quorum(&self, members: &Members) -> bool {
        let heard = members.serving().filter(|vantage| self.heard.contains(vantage)).count();
        heard > members.liars && (members.group != Group::Cell || 2 * heard >= members.serving().count())
    }
}

/// When the sender last saw each flood on all of `victim`, if that was in the attack which `began` then.
fn remembered(word: &Word, began: UnixMs, victim: IpNet) -> impl Iterator<Item = (IpNet, UnixMs)> {
    let floods =
        word.floods_on(victim).map(|(net, age)| (net, word.stamp - Duration::from_millis(age.into())));
    floods.filter(move |flood| flood.1 >= began)
}
