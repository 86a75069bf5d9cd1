//! When an open attack may end. Silence is not calm.

use std::time::Duration;

use floodwatch_model::attack::{Calm, Entrance, Flood, Hold, SILENCE_HOLDS, Vouch};
use floodwatch_model::claim::Group;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, Mono, UnixMs};
use ipnet::IpNet;
use rustc_hash::{FxHashMap, FxHashSet};

use super::groups::{Groups, Members, Owner};
use super::rule::hold_ms;
use super::words::{self, FRESH, Sighting, Word};

/// A router that is heard, and has not been listed as an entrance for this long, is no witness.
const LISTED: Duration = Duration::from_secs(4);
/// From then on a judge says that it holds an attack. Servers believe no calm for twice as long.
const OVERDUE: Duration = Duration::from_millis(700);
/// Few routers sample more coarsely. It bounds how seldom a recorded flood was sampled.
const COARSEST: f32 = 32_768.0;

#[derive(Clone, Copy)]
struct Witness {
    vantage: VantageId,
    pps: u64,
    /// When it was last listed. None if only the ledger lists it.
    listed: Option<Mono>,
}

/// A group that has confirmed the flood while no other did. So it has a flood of its own, which may be too thin to
/// be seen in the calm that ends a heavier one beside it.
#[derive(Clone, Copy)]
struct Alone {
    group: (Group, VantageId),
    hold: Duration,
    seen: Mono,
}

/// The last that was seen of a flood.
#[derive(Clone)]
pub struct Trace {
    pub victim: IpNet,
    /// None until a restarted judge first has the time.
    seen: Option<Mono>,
    /// When this judge first and last saw it, if it has.
    watched: Option<(UnixMs, UnixMs)>,
    hold: Duration,
    alone: Option<Alone>,
    witnesses: Vec<Witness>,
    /// Whether more routers saw it than are listed.
    is_cut: bool,
    /// The routers that have since been heard, for long enough.
    heard: FxHashSet<VantageId>,
    /// The witnesses that see the flood now, and those that still did when they were last heard.
    live: FxHashSet<VantageId>,
    seeing: FxHashSet<VantageId>,
}

/// What an open attack is held against.
#[derive(Clone, Copy)]
pub struct Hearing<'a> {
    pub now: Mono,
    pub groups: &'a Groups,
    pub owner: Owner,
    /// The attack's date.
    pub began: UnixMs,
}

impl Trace {
    pub fn seen(victim: IpNet, sighting: &Sighting) -> Self {
        let ago = Duration::from_millis(sighting.finding.latest_ms.into());
        let (seen, hold) = (Mono(sighting.at.0.saturating_sub(ago)), bounded(sighting.finding.hold_ms));
        let only = sighting.holds_ms.first().filter(|_| sighting.holds_ms.len() == 1);
        Self {
            seen: Some(seen),
            alone: only.map(|&(group, _)| Alone { group, hold, seen }),
            watched: Some((sighting.stamp - ago, sighting.stamp - ago)),
            ..Self::new(victim, hold, sighting.routers, &sighting.entrances, Some(sighting.at))
        }
    }

    pub fn recorded(victim: IpNet, flood: &Flood) -> Self {
        let hold = bounded(hold_ms(flood.rate.pps as f32 / COARSEST, 0.0));
        Self::new(victim, hold, flood.routers, &flood.entrances, None)
    }

    fn new(
        victim: IpNet,
        hold: Duration,
        routers: u32,
        entrances: &[Entrance],
        listed: Option<Mono>,
    ) -> Self {
        let (seen, watched, alone, heard, live, seeing) = Default::default();
        let witness = |&Entrance { vantage, pps, .. }| Witness { vantage, pps, listed };
        let (witnesses, is_cut) =
            (entrances.iter().map(witness).collect(), routers as usize > entrances.len());
        Self { victim, seen, watched, hold, alone, witnesses, is_cut, heard, live, seeing }
    }

    /// One that the ledger lists.
    pub fn add_witness(&mut self, &Entrance { vantage, pps, .. }: &Entrance) {
        if self.witnesses.iter().all(|witness| witness.vantage != vantage) {
            self.witnesses.push(Witness { vantage, pps, listed: None });
        }
    }

    /// As a flood slides out of the windows, they show it older and thinner than it was.
    pub fn renew(&mut self, sighting: &Sighting, is_heard: impl Fn(VantageId) -> bool) {
        let mut next = Self::seen(self.victim, sighting);
        // A router that falls silent leaves the list of entrances, though it may carry the flood as before.
        let places: FxHashMap<_, _> = next.witnesses.iter().map(|witness| witness.vantage).zip(0..).collect();
        for &witness in &self.witnesses {
            let is_within = |span| witness.listed.is_some_and(|listed| sighting.at.since(listed) < span);
            match places.get(&witness.vantage) {
                Some(&place) => next.witnesses[place].pps = witness.pps.max(next.witnesses[place].pps),
                None if is_within(LISTED) || is_within(SILENCE_HOLDS) && !is_heard(witness.vantage) => {
                    next.witnesses.push(witness)
                }
                None if witness.listed.is_none() && !is_heard(witness.vantage) => {
                    next.witnesses.push(Witness { listed: Some(sighting.at), ..witness })
                }
                None => {}
            }
        }
        if let Some((alone, seen)) = self.alone.zip(next.seen).filter(|(it, seen)| *seen < it.seen + it.hold)
        {
            next.alone = match sighting.holds_ms.iter().find(|own| own.0 == alone.group) {
                Some(own) => {
                    next.alone.or(Some(Alone { hold: alone.hold.min(bounded(own.1)), seen, ..alone }))
                }
                None => Some(alone),
            };
        }
        // Until now a new judge had only its own start to count from.
        self.seen = self.watched.and(self.seen);
        let both = self.watched.zip(next.watched).map(|(was, is)| (was.0.min(is.0), was.1.max(is.1)));
        match (self.seen, next.seen) {
            (Some(seen), Some(again)) if again < seen + Duration::from_secs(1) && next.hold > self.hold => {}
            _ => *self = Self { seen: self.seen.max(next.seen), watched: both.or(next.watched), ..next },
        }
        self.heard.clear();
        self.seeing.clear();
    }

    /// The next revision's judge hears the routers anew. The last pages may have been of that revision's rosters.
    pub fn handed_over(&self) -> Self {
        Self { heard: FxHashSet::default(), ..self.clone() }
    }

    /// The calm that ends it.
    pub fn hold(&self) -> Duration {
        self.alone.map_or(self.hold, |alone| self.hold.max(alone.hold))
    }

    fn stamp(&self) -> Option<UnixMs> {
        self.watched.map(|(_, last)| last)
    }

    /// Whether it is of this attack. An earlier flood on its victim may have come through other routers.
    pub fn is_of(&self, victim: IpNet, began: UnixMs) -> bool {
        self.victim == victim && self.stamp().is_some_and(|stamp| stamp + LEASE >= began)
    }

    /// Call it only while no group confirms the flood. `live` is what the loudest routers still show.
    pub fn calm(&mut self, hearing: Hearing, words: &[&Word], live: &[Entrance]) -> Option<Calm> {
        let Hearing { now, groups, owner, began } = hearing;
        let seen = *self.seen.get_or_insert(now);
        let hold = self.alone.map_or(self.hold, |alone| self.hold.max((alone.seen + alone.hold).since(seen)));
        // A new judge need not watch for itself if a sender would see the flood alone: it has before, or it has
        // every member of its groups.
        let is_judged = |word: &Word| {
            let own = groups.of(owner, word.routers.first().copied().into_iter());
            let mut shares = own.iter().map(|members| (word.among(members).count(), members));
            self.watched.is_none()
                && (shares.clone().all(|(count, members)| count == 0 || count == members.vantages.len())
                    || remembered(word, began, self.victim).next().is_some()
                        && shares.any(|(count, members)| count > members.liars))
        };
        // A word that shows something counts only while it is among those that are added up.
        let is_calm = |word: &&Word| {
            let mut calms_ms = word.floods_on(self.victim).map(|flood| flood.1).chain([word.claim.calm_ms]);
            (word.is_roster_known || now.since(seen) >= SILENCE_HOLDS)
                && (word.arrived >= seen + hold || is_judged(word))
                && calms_ms.all(|calm_ms| u128::from(calm_ms) >= hold.as_millis())
                && (word.claim.parts.is_empty() || now.since(word.arrived) < FRESH)
        };
        let words: Vec<_> = words.iter().copied().filter(is_calm).collect();
        self.hear(&words, live);

        let mut own = self.groups(hearing);
        let is_elsewhere = self.witnesses.iter().any(|witness| groups.elsewhere.contains(&witness.vantage));
        // If the roster has lost all who saw it, any cell will do.
        if !is_elsewhere && own.iter().all(|members| members.group != Group::Cell) {
            own = groups.all(owner);
        }
        let is_quorum = |members: &Members| self.is_quorum(hearing, members);
        let is_held = self.holders(hearing).next().is_some();
        let quorum = own.into_iter().find(is_quorum).filter(|_| !is_held);
        let is_lapsed = quorum.is_none() && now.since(seen) >= SILENCE_HOLDS;
        let quorum =
            &quorum.or_else(|| is_lapsed.then(|| groups.all(owner).into_iter().find(is_quorum))?)?;
        let theirs = words.iter().copied().filter(|word| word.among(quorum).next().is_some());
        let at = theirs.clone().map(|word| word.arrived).max()?;
        let stamp = words::stamp(theirs, at, quorum)?;
        // The flood may have left the quorum's group long before it left another.
        let trusted = words.iter().copied().filter(|word| {
            let own = groups.of(owner, word.routers.first().copied().into_iter());
            own.iter().any(|members| word.among(members).count() > members.liars)
        });
        // A wider carpet may have been another flood, so that is only a last resort.
        let floods = || trusted.clone().flat_map(|word| remembered(word, began, self.victim));
        let last =
            floods().filter(|flood| flood.0 == self.victim).map(|flood| flood.1).max().max(self.stamp());
        let at_most = floods().map(|flood| flood.1).max();
        Some(Calm {
            victim: self.victim,
            began,
            since: last.or(at_most).unwrap_or(stamp - at.since(seen)).min(stamp),
            was_seen: last.is_some(),
            seen: stamp,
            vouches: self.vouches(hearing),
            is_lapsed,
        })
    }

    /// Takes the words that are calm.
    fn hear(&mut self, words: &[&Word], live: &[Entrance]) {
        let mut heard = FxHashSet::<VantageId>::default();
        for word in words {
            heard.extend(word.routers.iter().filter(|&&vantage| !word.leaves_out(vantage)));
        }
        let is_live =
            |was: &&Witness| live.iter().any(|is| is.vantage == was.vantage && is.pps >= was.pps / 4);
        self.live = self.witnesses.iter().filter(is_live).map(|witness| witness.vantage).collect();
        self.seeing.retain(|vantage| !heard.contains(vantage));
        self.seeing.extend(&self.live);
        self.heard.extend(heard);
    }

    /// What to tell the other judges while it finds no calm, since they may not know the witnesses.
    pub fn holds(&self, hearing: Hearing) -> Vec<Hold> {
        let Hearing { now, groups, began, .. } = hearing;
        // The server of a new judge knows of no sighting, and so believes a calm at once.
        let from = if self.watched.is_some() { OVERDUE } else { Duration::ZERO };
        let Some(seen) = self.seen.filter(|&seen| (from..SILENCE_HOLDS).contains(&now.since(seen))) else {
            return Vec::new();
        };
        let hold = |witness: Witness| {
            let carried = self.stamp().zip(witness.listed).map(|(stamp, listed)| stamp - seen.since(listed));
            Some(Hold { victim: self.victim, began, cell: groups.tag(witness.vantage)?, carried })
        };
        let mut holds: Vec<_> = self.holders(hearing).filter_map(hold).collect();
        holds.dedup();
        holds
    }

    /// The guards, and the cells of the witnesses.
    fn groups<'a>(&self, Hearing { groups, owner, .. }: Hearing<'a>) -> Vec<Members<'a>> {
        groups.of(owner, self.witnesses.iter().map(|witness| witness.vantage))
    }

    /// For each group that holds the attack, the witness that has been silent longest. A group does if its silent
    /// witnesses, with those that still see the flood, are more than its liars can be.
    fn holders(&self, hearing: Hearing) -> impl Iterator<Item = Witness> {
        let Hearing { groups, owner, began, .. } = hearing;
        // Before this judge's time the flood may have moved to any cell.
        let is_late = self.watched.is_none() && groups.judged_since.is_some_and(|since| began < since);
        let asked = if is_late { groups.all(owner) } else { self.groups(hearing) };
        asked.into_iter().filter_map(move |members| {
            let is_kept = |at: Option<Mono>| at.is_none_or(|at| hearing.now.since(at) < SILENCE_HOLDS);
            let counts = |witness: &&Witness| {
                members.has(witness.vantage)
                    && !members.out.contains(&witness.vantage)
                    && is_kept(witness.listed.or(self.seen))
            };
            let listed = self.witnesses.iter().filter(counts);
            let silent = listed.clone().filter(|witness| self.is_silent(witness.vantage));
            let count = listed.clone().count();
            // The ledger lists who carried the flood at its start. Since then it may have moved to anyone.
            let are_unknown = self.watched.is_none() || self.is_cut && count <= members.liars;
            let is_held = if are_unknown && members.group == Group::Cell {
                self.missing(hearing, &members) > members.liars
            } else {
                let is_unsettled =
                    |it: &&Witness| self.is_silent(it.vantage) || self.live.contains(&it.vantage);
                silent.clone().next().is_some() && listed.clone().filter(is_unsettled).count() > members.liars
            };
            let known = silent.min_by_key(|witness| witness.listed).or(listed.clone().next()).copied();
            let any = members.serving().next().map(|&vantage| Witness { vantage, pps: 0, listed: None });
            known.or(any.filter(|_| is_late)).filter(|_| is_held)
        })
    }

    fn is_silent(&self, vantage: VantageId) -> bool {
        !self.heard.contains(&vantage) || self.seeing.contains(&vantage) && !self.live.contains(&vantage)
    }

    /// How many of those that are in service, and are not new, are silent.
    fn missing(&self, Hearing { now, groups, .. }: Hearing, members: &Members) -> usize {
        let is_due = |vantage: &&VantageId| groups.joining.get(vantage).is_none_or(|&until| now >= until);
        members.serving().filter(|&&vantage| self.is_silent(vantage)).filter(is_due).count()
    }

    /// Half of a guard may stand by, with nothing to sample.
    fn is_quorum(&self, hearing: Hearing, members: &Members) -> bool {
        let heard = members.serving().filter(|vantage| self.heard.contains(vantage)).count();
        heard > members.liars && (members.group != Group::Cell || heard >= self.missing(hearing, members))
    }

    fn vouches(&self, hearing: Hearing) -> Vec<Vouch> {
        let (cells, guards): (Vec<_>, Vec<_>) =
            hearing.groups.all(hearing.owner).into_iter().partition(|members| members.group == Group::Cell);
        let is_whole = |members: &Members| self.missing(hearing, members) <= members.liars;
        let vouch = |cell: &Members| {
            let mut guards = guards.iter().filter(|guard| guard.vantages.iter().any(|&it| cell.has(it)));
            let watched = match is_whole(cell) && guards.clone().all(is_whole) {
                true => None,
                false if self.is_quorum(hearing, cell) || guards.any(|it| self.is_quorum(hearing, it)) => {
                    Some(self.watched?)
                }
                false => return None,
            };
            Some(Vouch { cell: hearing.groups.tag(*cell.vantages.first()?)?, watched })
        };
        cells.iter().filter_map(vouch).collect()
    }
}

/// No sender can ask for a longer calm than the thinnest flood needs.
fn bounded(asked_ms: u16) -> Duration {
    Duration::from_millis(asked_ms.min(hold_ms(0.0, 0.0)).into())
}

/// When the sender last saw each flood on all of `victim`, if that was in the attack which `began` then.
fn remembered(word: &Word, began: UnixMs, victim: IpNet) -> impl Iterator<Item = (IpNet, UnixMs)> {
    let floods =
        word.floods_on(victim).map(|(net, age)| (net, word.stamp - Duration::from_millis(age.into())));
    floods.filter(move |flood| flood.1 >= began)
}
